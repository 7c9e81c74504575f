"""The members' entry of a site stays small across reboots, and combining runs refunds nothing."""

import itertools
from functools import reduce

import pytest

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.protocol.spending import Account, RunCost, Spending
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.history import History, compute_release_cost
from parallax_walk.training.privacy.lost_costs import combine_runs, describe_spending, restore_costs
from tests.node.budget_consortium import REPORT, STEP, BudgetConsortium
from tests.node.test_budget_backup import LARGE_STEP, LAST_SITE, lose_release

SETTINGS = PrivacySettings()
FILTER = create_filter(SETTINGS.epsilon, SETTINGS.delta)


def add_runs(consortium, run_count):
    for _ in range(run_count):
        assert consortium.release_result(STEP) and consortium.release_result(REPORT)
        consortium.reboot_machine()
        consortium.start_node()


def test_restore_to_the_middle_of_combined_runs_is_exact(tmp_path, monkeypatch):
    """Two of the nine members are no acceptors, so only a request makes them answer."""
    monkeypatch.setattr("tests.node.budget_consortium.SITE_COUNT", 9)
    consortium = BudgetConsortium(tmp_path, monkeypatch)
    add_runs(consortium, 1)
    assert consortium.release_result(STEP)
    backup = consortium.back_up_machine()
    add_runs(consortium, 2)
    consortium.loop.run_for(4)
    assert consortium.backup.restore_count == 0
    for host in consortium.hosts.values():
        assert len(host.engine.spendings.get_spending(0).runs) == 2
    consortium.restore_machine(backup, "block_and_reboot")
    consortium.start_node()
    consortium.check_recorded_spending()


def test_runs_stay_separate_until_every_member_has_answered(tmp_path, monkeypatch):
    consortium = BudgetConsortium(tmp_path, monkeypatch)
    assert consortium.release_result(STEP)
    lose_release(consortium, LARGE_STEP, "block_and_reboot")
    add_runs(consortium, 2)
    consortium.start_site(LAST_SITE)
    consortium.loop.run_for(8)
    consortium.check_recorded_spending()


def announce_and_combine(history):
    known = describe_spending(history, Spending(), SETTINGS)
    return known.merge_copy(combine_runs(history, known, SETTINGS))


@pytest.mark.parametrize("charge_count", [1, 2, 3])
def test_unannounced_charges_of_a_backup_offset_no_combined_release(charge_count):
    known = announce_and_combine(History({(1, STEP): 1, (2, LARGE_STEP): 1}, run_id=3))
    restored = History({(1, STEP): charge_count}, run_id=4)
    assert len(known.runs) == 1 and restore_costs(restored, known)
    expected = sum(compute_release_cost(item, FILTER.order) for item in (STEP, LARGE_STEP))
    assert restored.compute_cost("training", FILTER) == pytest.approx(expected)
    [run] = known.merge_copy(describe_spending(restored, known, SETTINGS)).runs.values()
    assert run.costs[FILTER.order] == pytest.approx(expected)


def test_runs_are_not_combined_across_a_declaration():
    declared = Spending(declarations={(3, Account(FILTER.order, "training")): 1.0})
    history = History({(run_id, STEP): 1 for run_id in range(1, 5)}, declared, run_id=5)
    known, restored = announce_and_combine(history), History()
    assert len(known.runs) == 3 and restore_costs(restored, known)
    expected = 1 + 2 * compute_release_cost(STEP, FILTER.order)
    assert restored.compute_cost("training", FILTER) == pytest.approx(expected)


def test_new_run_follows_combined_runs_if_the_clock_has_gone_back():
    charges = {(1, STEP): 1, (2**61, STEP): 1}
    restored = History(charges, run_id=2)
    restore_costs(restored, announce_and_combine(History(charges, run_id=2**61 + 1)))
    assert restored.run_id > 2**61


def test_combined_and_separate_entries_merge_in_any_order():
    entries = [(1, 9, 0), (2, 1, 0), (1, 2, 2), (2, 2, 3), (1, 3, 3), (4, 1, 0)]
    copies = [
        Spending(runs={(first_id, "training"): RunCost(count, {4: float(count)}, last_id)})
        for first_id, count, last_id in entries
    ]
    expected = Spending(runs=copies[-2].runs | copies[-1].runs)
    for permutation in itertools.permutations(copies):
        assert reduce(Spending.merge_copy, permutation) == expected
    assert all(expected.select_changes(copy) == Spending() for copy in copies)
