"""The members keep the start of a run's share for a site that loses its budget files."""

import pytest
from msgspec.structs import replace

from parallax_walk.engine.reservations import collector
from tests.node.budget_consortium import REPORT, STEP, BudgetConsortium


@pytest.fixture
def consortium(tmp_path, monkeypatch):
    return BudgetConsortium(tmp_path, monkeypatch)


def start_later_run(consortium):
    assert consortium.release_result(STEP, 1) and consortium.release_result(REPORT)
    consortium.set_privacy(run_id=5, budget_share=0.5)
    assert consortium.release_result(REPORT)
    assert consortium.release_result(STEP, 2) and consortium.release_result(STEP, 3)


def list_end_shares(consortium):
    splits, settings = ("training", "held_out"), consortium.settings
    return [consortium.budget.get_run_budget(split, settings).end_share for split in splits]


@pytest.mark.parametrize("method", ["empty_state", "block_and_reboot"])
def test_later_run_gets_no_new_share_after_a_restore(consortium, method):
    backup = consortium.back_up_machine()
    start_later_run(consortium)
    expected = list_end_shares(consortium)
    consortium.restore_machine(backup, method)
    consortium.start_node()
    assert list_end_shares(consortium) == pytest.approx(expected)


@pytest.mark.parametrize("epsilon", [3.0, 20.0])
def test_restored_start_holds_under_another_epsilon(consortium, epsilon):
    backup = consortium.back_up_machine()
    start_later_run(consortium)
    settings = replace(consortium.settings, epsilon=epsilon)
    expected = consortium.budget.get_run_budget("training", settings).end_share
    consortium.restore_machine(backup, "empty_state")
    consortium.start_node()
    assert consortium.budget.get_run_budget("training", settings).end_share == pytest.approx(
        expected
    )


def test_reservation_is_witnessed_if_an_earlier_release_drops_the_start(consortium, monkeypatch):
    create_batch = collector.Batch

    def drop_starts(*fields):
        entries = {key: replace(entry, share_start=None) for key, entry in fields[-1].items()}
        return create_batch(*fields[:-1], entries)

    monkeypatch.setattr(collector, "Batch", drop_starts)
    start_later_run(consortium)
    reservations = consortium.host.engine.reservations
    assert reservations.share_start is not None and reservations.own_entry.share_start is None
    assert reservations._request is None
