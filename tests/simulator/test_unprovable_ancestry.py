"""The final checks require a row or a certificate to spread exactly if a disk can prove it."""

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.consensus.election_history import ElectionHistory
from parallax_walk.engine.ledger import stored_rows
from parallax_walk.engine.timeouts import LAZY_WRITE_INTERVAL_S
from parallax_walk.protocol import startup
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.faults import FaultInjector
from parallax_walk.testbed.simulator.interventions import resolve_pauses
from tests.engine.test_hidden_forks import HIDING_ELECTION_COUNT, delete_all_rows
from tests.simulator.scripted import ScriptedSimulation

STALE_SITE = 0


def run_elections(simulation, sites, count):
    for _ in range(count):
        simulation.stop_sites(sites)
        simulation.start_sites(sites)
        simulation.wait_for_saves(2)


def list_pause_causes(simulation):
    return list(resolve_pauses(simulation, FaultInjector(simulation)))


def create_gap_before_recovery(election_count):
    """Return a simulation whose ledgers lack the rows of `election_count` elections.

    Only site 0 lacks the older rows too.
    """
    simulation = ScriptedSimulation(5)
    simulation.loop.run_for(2 * LAZY_WRITE_INTERVAL_S)
    gap_start = len(simulation.checker.chosen)
    run_elections(simulation, simulation.sites, election_count)
    gap_stop = simulation.run_recover().entry.record.slot
    simulation.loop.run_for(2 * LAZY_WRITE_INTERVAL_S)
    simulation.stop_sites(simulation.sites)
    for machine in simulation.machines:
        machine.disk.delete_rows(list(range(gap_start if machine.site else 1, gap_stop)))
        machine.disk.sync()
    simulation.start_sites(simulation.sites)
    return simulation


@pytest.mark.parametrize(
    ("election_count", "is_copied"), [(1, True), (HIDING_ELECTION_COUNT, False)]
)
def test_rows_below_a_gap_are_copied_only_if_they_provably_lead_to_the_recovery(
    election_count, is_copied
):
    simulation = create_gap_before_recovery(election_count)
    assert list_pause_causes(simulation) == []
    assert [1 in machine.disk.rows for machine in simulation.machines] == [is_copied, *[True] * 4]


def test_provable_rows_below_a_gap_that_are_not_copied_are_a_violation(monkeypatch):
    monkeypatch.setattr(stored_rows, "has_same_election", lambda first, second: False)
    simulation = create_gap_before_recovery(1)
    with pytest.raises(ViolationError, match=r"site 0 lacks slot 1$"):
        list_pause_causes(simulation)


def create_stale_site(has_linking_rows, is_walk_paused, policy="sweep", keeps_elections=False):
    """Return a simulation in which STALE_SITE has missed more elections than a record lists."""
    simulation = ScriptedSimulation(5, walk=WalkSettings(policy=policy))
    others = simulation.list_others([STALE_SITE])
    simulation.loop.run_for(2 * LAZY_WRITE_INTERVAL_S)
    simulation.stop_sites([STALE_SITE])
    run_elections(simulation, others, HIDING_ELECTION_COUNT)
    if not has_linking_rows:
        delete_all_rows(simulation, others, keeps_elections)
    if is_walk_paused:
        simulation.restore_sites(others, simulation.create_backups(), "file_copy")
    simulation.start_sites(simulation.sites)
    return simulation


CASES = [(True, "sweep"), (False, "sweep"), (False, "simple")]


@pytest.mark.parametrize(("is_walk_paused", "policy"), CASES)
def test_stale_site_without_linking_rows_trains_after_the_runbook(is_walk_paused, policy):
    simulation = create_stale_site(False, is_walk_paused, policy)
    assert list_pause_causes(simulation)
    assert simulation.hosts[STALE_SITE].engine.replica.has_rejoined


@pytest.mark.parametrize(("is_walk_paused", "policy"), CASES)
def test_stale_site_that_ignores_linking_rows_is_a_violation(is_walk_paused, policy, monkeypatch):
    simulation = create_stale_site(True, is_walk_paused, policy)
    monkeypatch.setattr(startup, "is_same_history", lambda first, second: False)
    monkeypatch.setattr(ElectionHistory, "get_election_id", lambda self, slot: None)
    with pytest.raises(ViolationError, match=r"site 0\b"):
        list_pause_causes(simulation)
    assert "has the ledger rows" in simulation.get_pause(STALE_SITE).reason


@pytest.mark.parametrize(("is_walk_paused", "policy"), CASES)
def test_stale_site_that_ignores_election_lists_is_a_violation(is_walk_paused, policy, monkeypatch):
    simulation = create_stale_site(False, is_walk_paused, policy, keeps_elections=True)
    monkeypatch.setattr(ElectionHistory, "get_election_id", lambda self, slot: None)
    with pytest.raises(ViolationError, match=r"site 0\b"):
        list_pause_causes(simulation)
    assert "has the ledger rows" in simulation.get_pause(STALE_SITE).reason
