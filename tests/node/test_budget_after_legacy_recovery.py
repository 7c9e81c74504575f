"""After an upgrade from a release before 0.5.0, every private site declares its spending once."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.config.recovery_histories import get_legacy_generation
from parallax_walk.engine.consensus.recovery import _create_choices
from parallax_walk.errors import PrivacyBudgetError
from parallax_walk.node.budget_backup import BudgetBackup
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.spending import Account, Spending
from parallax_walk.storage.layout import UPGRADE_REMOVED_COUNT_KEY, RestoreEvidence
from parallax_walk.training.privacy.budget import PrivacyBudget
from tests.node.budget_consortium import REPORT, STEP, BudgetConsortium
from tests.simulator.scripted import ScriptedSimulation

SETTINGS = PrivacySettings()
REQUEST = ExchangeRequest(Spending(), SETTINGS, b"a", 1, *[True] * 4, legacy_generation=1)
NO_RECOVERY = {"generation": 0, "legacy_generation": 0}
ZERO_SHARES = {"training": 0.0, "held_out": 0.0}
LEGACY_CAUSE = "a release before 0.5.0 did not record"


@pytest.fixture
def budget(tmp_path):
    """Its charges belong to run 0, as those of release 0.4.0 do."""
    budget = PrivacyBudget(tmp_path / "budget")
    for mechanism in (STEP, REPORT):
        budget.charge_release(mechanism, SETTINGS)
    return budget


def run_exchange(budget, evidence=None, **fields):
    """Return the first result of a new process."""
    exchange = BudgetExchange(budget, Continuity.CONTINUOUS, evidence)
    return exchange.exchange_spending(REQUEST._replace(**fields), False)


@pytest.mark.parametrize("generation", [1, 2, 2**60], ids=["upgraded", "moved", "recovered_again"])
def test_site_that_was_restored_and_recovered_under_0_4_0_needs_a_declaration(budget, generation):
    backup = budget.path.read_bytes()
    budget.charge_release(STEP, SETTINGS)
    budget.path.write_bytes(backup)
    # The node rejoined under release 0.4.0, so its state directory shows no restore.
    for _ in range(2):
        assert run_exchange(budget, generation=generation).needs_declaration


@pytest.mark.parametrize("is_declared_before_start", [False, True])
def test_declaration_of_zero_keeps_the_spending_and_is_needed_once(
    budget, is_declared_before_start
):
    expected, backup = budget.read_status(SETTINGS), budget.path.read_bytes()
    if not is_declared_before_start:
        assert run_exchange(budget).needs_declaration
    budget.declare_spending(ZERO_SHARES, SETTINGS)
    for _ in range(3):
        result = run_exchange(budget, has_all_replies=False)
        assert result.status == expected and not result.needs_declaration
    budget.path.write_bytes(backup)
    assert run_exchange(budget, RestoreEvidence.LOST_STATE, known=result.changes).status == expected


@pytest.mark.parametrize("generation", [0, 2**60])
def test_upgraded_site_declares_once_without_a_legacy_recovery(budget, generation):
    expected, fields = budget.read_status(SETTINGS), NO_RECOVERY | {"generation": generation}
    for is_caught_up in (False, True, True):
        assert run_exchange(budget, is_caught_up=is_caught_up, **fields).needs_declaration
        with pytest.raises(PrivacyBudgetError, match=LEGACY_CAUSE):
            budget.charge_release(STEP, SETTINGS)
    budget.declare_spending(ZERO_SHARES, SETTINGS)
    for _ in range(3):
        result = run_exchange(budget, has_all_replies=False, has_legacy_state=True, **fields)
        assert result.status == expected and not result.needs_declaration


def test_site_whose_legacy_spending_only_the_members_know_needs_a_declaration(tmp_path):
    known = Spending(costs={(1, Account(4, "training")): 0.1})
    result = run_exchange(PrivacyBudget(tmp_path / "new"), known=known, **NO_RECOVERY)
    assert result.needs_declaration and not result.is_restore_assumed


def test_backup_from_before_the_upgrade_needs_no_second_declaration_after_a_release(budget):
    backup = budget.path.read_bytes()
    budget.declare_spending(ZERO_SHARES, SETTINGS)
    run_exchange(budget, **NO_RECOVERY)
    budget.charge_release(STEP, SETTINGS)
    expected = run_exchange(budget, **NO_RECOVERY)
    budget.path.write_bytes(backup)
    result = run_exchange(budget, RestoreEvidence.LOST_STATE, is_caught_up=False, **NO_RECOVERY)
    assert result.needs_all_replies and not result.needs_declaration
    assert run_exchange(budget, known=expected.changes, **NO_RECOVERY).status == expected.status


def test_announced_legacy_charges_replace_no_declaration(budget):
    known = run_exchange(budget, generation=2**60, legacy_generation=0).changes
    assert known.runs
    assert run_exchange(
        budget, known=known, generation=2**60, legacy_generation=0
    ).needs_declaration


def test_declaration_of_intact_files_waives_no_missing_steps(budget):
    budget.declare_spending(ZERO_SHARES, SETTINGS)
    run_exchange(budget, **NO_RECOVERY)
    with pytest.raises(PrivacyBudgetError, match="lack 3 of"):
        budget.verify_history(3)


def test_missing_steps_are_named_instead_of_the_advice_to_declare_zero(budget):
    with pytest.raises(PrivacyBudgetError):
        budget.verify_history(3)
    error = run_exchange(budget).status.error
    assert "lack 3 of" in error and "with 0" not in error


@pytest.mark.parametrize("is_first_start_interrupted", [False, True])
def test_upgraded_site_without_charges_needs_a_declaration(
    tmp_path, monkeypatch, is_first_start_interrupted
):
    consortium = BudgetConsortium(tmp_path, monkeypatch)
    consortium.stop_sites([0])
    for path in (consortium.budget.path, *consortium.budget.copy_paths):
        path.unlink()
    del consortium.machines[0].disk.values[UPGRADE_REMOVED_COUNT_KEY]
    if is_first_start_interrupted:
        consortium.run_node_without_budget_files("hung")
    consortium.start_node()
    assert not consortium.release_result(STEP)
    assert LEGACY_CAUSE in consortium.backup.get_refusal()
    consortium.budget.declare_spending(ZERO_SHARES, consortium.settings)
    consortium.loop.run_for(2)
    assert consortium.release_result(STEP)
    consortium.check_recorded_spending()


def test_site_that_0_4_0_resumed_from_an_enrolment_backup_needs_a_declaration(budget):
    for path in budget.path.parent.glob("budget*"):
        path.unlink()
    restored = PrivacyBudget(budget.path)
    restored.charge_release(STEP, SETTINGS)
    assert run_exchange(restored, generation=0, legacy_generation=0).needs_declaration


def test_legacy_recovery_that_a_verified_run_learns_of_needs_a_declaration(budget):
    exchange = BudgetExchange(budget, Continuity.CONTINUOUS, None)
    exchange.exchange_spending(REQUEST._replace(generation=0, legacy_generation=0), False)
    assert exchange.exchange_spending(REQUEST, False).needs_declaration


def test_detected_restore_is_named_instead_of_the_legacy_recovery(budget):
    result = run_exchange(budget, RestoreEvidence.LOST_STATE)
    assert result.needs_declaration and "after a restore" in result.status.error


@pytest.mark.parametrize("has_legacy_charges", [False, True])
def test_node_and_budget_file_name_the_legacy_recovery(tmp_path, monkeypatch, has_legacy_charges):
    consortium = BudgetConsortium(tmp_path, monkeypatch)
    engine = consortium.hosts[0].engine
    # Release 0.4.0 stored no details, no `lossy_generation` and no step offset.
    entry = Mock(record=Mock(generation=1, lossy_generation=0, recovery=None))
    site = Mock(replica=engine.replica, spendings=Mock(get_own_spending=Spending))
    site.context = Mock(site=0, manifest=replace(consortium.manifest, recovery=entry))
    site.context.host.disk = engine.context.host.disk
    site.spending_quorum = Mock(is_confirmed=True, list_unanswered=list)
    budget = PrivacyBudget(tmp_path / "upgraded")
    if has_legacy_charges:
        budget.charge_release(STEP, consortium.settings)
    backup = BudgetBackup(budget, site, lambda function, callback: callback(function()))
    assert LEGACY_CAUSE in backup.get_refusal() and not backup.is_awaiting_replies
    assert budget.read_status(consortium.settings).error == backup.get_status().error


@pytest.mark.parametrize("legacy_generation", [0, 1, 2])
def test_later_recoveries_record_the_legacy_generation(legacy_generation):
    manifest = ScriptedSimulation(3).manifest
    for generation in range(1, 5):
        details = _create_choices(manifest, None, []) if generation > legacy_generation else None
        record = manifest.genesis.replace_fields(generation=generation, recovery=details)
        manifest = replace(manifest, recovery=Mock(record=record))
        assert get_legacy_generation(manifest) == min(generation, legacy_generation)
