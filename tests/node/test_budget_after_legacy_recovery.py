"""After a recovery by a release before 0.5.0, every private site declares its spending once."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.config.recovery_histories import get_legacy_generation
from parallax_walk.engine.consensus.recovery import _create_choices
from parallax_walk.node.budget_backup import BudgetBackup
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.spending import Spending
from parallax_walk.storage.layout import RestoreEvidence
from parallax_walk.training.privacy.budget import PrivacyBudget
from tests.node.budget_consortium import REPORT, STEP, BudgetConsortium
from tests.simulator.scripted import ScriptedSimulation

SETTINGS = PrivacySettings()
REQUEST = ExchangeRequest(Spending(), SETTINGS, b"a", 1, *[True] * 4, legacy_generation=1)
LEGACY_CAUSE = "a release before 0.5.0 recovered"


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
    budget.declare_spending({"training": 0.0, "held_out": 0.0}, SETTINGS)
    for _ in range(3):
        result = run_exchange(budget, has_all_replies=False)
        assert result.status == expected and not result.needs_declaration
    budget.path.write_bytes(backup)
    assert run_exchange(budget, RestoreEvidence.LOST_STATE, known=result.changes).status == expected


@pytest.mark.parametrize("generation", [0, 2**60])
def test_upgraded_site_needs_no_declaration_without_a_legacy_recovery(budget, generation):
    assert run_exchange(budget, generation=generation, legacy_generation=0).status.error is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an intact site has the same files")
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
