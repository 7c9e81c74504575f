"""After an upgrade from a release before 0.5.0, every private site declares its spending once."""

import time
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.config.recovery_histories import get_legacy_generation
from parallax_walk.engine.consensus.recovery import _create_choices
from parallax_walk.engine.reservations.client import Reservations
from parallax_walk.migrations.spending import Spending, decode_spending, may_have_unrecorded_period
from parallax_walk.node.budget_exchange import BudgetExchange, ExchangeRequest
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.reservation_table import SiteEntry
from parallax_walk.protocol.reservations import Reading
from parallax_walk.storage.layout import WITNESS_KEY, RestoreEvidence
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget
from parallax_walk.training.privacy.history import compute_release_cost
from tests.node.budget_consortium import REPORT, STEP, BudgetConsortium
from tests.simulator.scripted import ScriptedSimulation

SETTINGS = PrivacySettings()
REQUEST = ExchangeRequest(Reading(None), SETTINGS, b"a")
LARGE_STEP = Mechanism("training", 1.5, 1.0)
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
    exchange = BudgetExchange(budget, Continuity.CONTINUOUS, evidence, time.time())
    return exchange.exchange_spending(REQUEST._replace(**fields), False)


@pytest.mark.parametrize("is_declared_before_start", [False, True])
def test_declaration_of_zero_keeps_the_spending_and_is_needed_once(
    budget, is_declared_before_start
):
    expected, backup = budget.read_status(SETTINGS), budget.path.read_bytes()
    if not is_declared_before_start:
        assert run_exchange(budget).needs_declaration
    budget.declare_spending(ZERO_SHARES, SETTINGS)
    for _ in range(3):
        result = run_exchange(budget)
        assert result.status == expected and not result.needs_declaration
    budget.path.write_bytes(backup)
    assert (
        run_exchange(
            budget, RestoreEvidence.LOST_STATE, reading=Reading(result.forecast.spent)
        ).status
        == expected
    )


@pytest.mark.parametrize("step_offset", [0, 2**60])
def test_upgraded_site_declares_once_without_a_legacy_recovery(budget, step_offset):
    expected, reading = budget.read_status(SETTINGS), Reading(None, step_offset)
    for item in (None, reading, reading):
        result = run_exchange(budget, reading=item)
        assert result.needs_declaration and result.forecast is None
        assert LEGACY_CAUSE in result.status.error == budget.read_status(SETTINGS).error
    budget.declare_spending(ZERO_SHARES, SETTINGS)
    for _ in range(3):
        result = run_exchange(budget, reading=reading, has_legacy_state=True)
        assert result.status == expected and not result.needs_declaration


def test_site_whose_legacy_spending_only_the_members_know_needs_a_declaration(tmp_path):
    known = decode_spending(msgspec.msgpack.encode(Spending(costs={(1, (4, "training")): 0.1})))
    result = run_exchange(PrivacyBudget(tmp_path / "new"), reading=Reading(known.reservation))
    assert result.needs_declaration and result.status.spent_share > 0


def test_backup_from_before_the_upgrade_needs_no_second_declaration_after_a_release(budget):
    backup = budget.path.read_bytes()
    budget.declare_spending(ZERO_SHARES, SETTINGS)
    run_exchange(budget)
    budget.charge_release(STEP, SETTINGS)
    expected = run_exchange(budget)
    budget.path.write_bytes(backup)
    result = run_exchange(budget, RestoreEvidence.LOST_STATE, reading=None)
    assert result.status.error and not result.needs_declaration
    assert run_exchange(budget, reading=Reading(expected.forecast.spent)).status == expected.status


@pytest.mark.parametrize("is_declared_before_start", [False, True])
def test_declaration_of_intact_files_waives_no_missing_steps(budget, is_declared_before_start):
    for is_declared in (is_declared_before_start, True):
        if is_declared:
            budget.declare_spending(ZERO_SHARES, SETTINGS)
        result = run_exchange(budget, token_position=3)
        assert result.needs_declaration and result.forecast is None
        assert "committed steps" in result.status.error and "with 0" not in result.status.error
    budget.declare_spending({"training": 0.2}, SETTINGS)
    assert run_exchange(budget, token_position=3).forecast


@pytest.mark.parametrize("is_first_start_interrupted", [False, True])
def test_upgraded_site_without_charges_needs_a_declaration(
    tmp_path, monkeypatch, is_first_start_interrupted
):
    consortium = BudgetConsortium(tmp_path, monkeypatch)
    consortium.stop_sites([0])
    for path in (consortium.budget.path, *consortium.budget.copy_paths):
        path.unlink()
    del consortium.machines[0].disk.values[WITNESS_KEY]
    # The members know nothing of the site either.
    monkeypatch.setattr(Reservations, "own_entry", SiteEntry())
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
    assert run_exchange(restored).needs_declaration


@pytest.mark.parametrize("legacy_generation", [0, 1, 2])
def test_later_recoveries_record_the_legacy_generation(legacy_generation):
    manifest = ScriptedSimulation(3).manifest
    for generation in range(1, 5):
        details = _create_choices(manifest, None, []) if generation > legacy_generation else None
        record = manifest.genesis.replace_fields(generation=generation, recovery=details)
        manifest = replace(manifest, recovery=Mock(record=record))
        assert get_legacy_generation(manifest) == min(generation, legacy_generation)
        assert may_have_unrecorded_period(manifest, False) == bool(legacy_generation)


@pytest.mark.parametrize(
    ("phases", "max_ratio"),
    [
        ([(6.0, [STEP, LARGE_STEP])], 1.000001),
        ([(8.0, [STEP]), (6.0, [LARGE_STEP])], 1.9),
        ([(8.0, [LARGE_STEP]), (6.0, [STEP])], 1.9),
        ([(6.0, [STEP]), (8.0, [LARGE_STEP] * 3)], 1.9),
    ],
)
def test_totals_that_0_4_0_announced_under_several_limits_bound_the_spending(
    tmp_path, phases, max_ratio
):
    """The totals do not show which of their orders is the newest."""
    settings, costs, releases = PrivacySettings(epsilon=6.0), {}, []
    for epsilon, mechanisms in phases:
        releases += mechanisms
        order = create_filter(epsilon, settings.delta).order
        costs[1, (order, "training")] = sum(compute_release_cost(item, order) for item in releases)
    reading = Reading(decode_spending(msgspec.msgpack.encode(Spending(costs=costs))).reservation)
    result = run_exchange(PrivacyBudget(tmp_path / "new"), reading=reading, settings=settings)
    order, limit, _ = create_filter(settings.epsilon, settings.delta)
    true_share = sum(compute_release_cost(item, order) for item in releases) / limit
    assert 0.999999 <= result.status.spent_share / true_share <= max_ratio


def test_legacy_recovery_that_a_new_process_learns_of_needs_a_declaration(tmp_path, monkeypatch):
    consortium = BudgetConsortium(tmp_path, monkeypatch)
    consortium.stop_sites([0])
    for path in (consortium.budget.path, *consortium.budget.copy_paths):
        path.unlink()
    monkeypatch.setattr(Reservations, "own_entry", SiteEntry())
    consortium.start_node(0)
    monkeypatch.setattr("parallax_walk.migrations.spending.get_legacy_generation", lambda _: 1)
    consortium.loop.run_for(4)
    assert LEGACY_CAUSE in consortium.backup.get_refusal()
