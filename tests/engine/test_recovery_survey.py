"""A recovery plan never leaves out a reachable site without naming it."""

import pytest
from msgspec.structs import replace

from parallax_walk.engine.consensus.election_history import ElectionHistory
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol import surveys
from parallax_walk.protocol.holder import MAX_EARLIER_ELECTION_COUNT
from tests.simulator.scripted import ScriptedSimulation


def fence_generation(simulation):
    manifest = simulation.manifest
    simulation.sign_manifest(replace(manifest, serial=manifest.serial + 1, generation=1))
    simulation.install_newest_manifest(0)
    simulation.loop.run_for(5)


def request_plan(simulation, site):
    results = []
    simulation.hosts[site].engine.recovery_planner.plan_recovery(results.append)
    assert simulation.loop.run_until(lambda: results, 60)
    return results[0]


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_site_that_cannot_verify_a_newer_ledger_refuses_to_plan(is_abandoned, monkeypatch):
    # Neither a row nor a stored election links the backups to the newer ledger.
    monkeypatch.setattr(ElectionHistory, "get_election_id", lambda self, slot: None)
    simulation, restored, intact = ScriptedSimulation(5, ledger_retention_slots=8), range(4), 4
    backups = simulation.create_backups()
    for _ in range(MAX_EARLIER_ELECTION_COUNT + 2):
        simulation.stop_sites(simulation.sites)
        simulation.start_sites(simulation.sites)
        simulation.wait_for_saves(3)
    simulation.loop.run_for(30)
    saved_step = next(reversed(simulation.checker.saved.values())).step
    simulation.wait_for_saves(10)
    simulation.restore_sites(restored, backups, "file_copy")
    simulation.start_sites(restored)
    simulation.loop.run_for(10)
    fence_generation(simulation)
    error = request_plan(simulation, 0)
    assert isinstance(error, ConfigurationError)
    assert f"--url of {simulation.get_site_id(intact)}" in str(error)

    if is_abandoned:
        simulation.stop_sites([intact])
    simulation.loop.run_for(10)
    plan = request_plan(simulation, 0 if is_abandoned else intact)
    assert (plan.entry.record.recovery.source_step >= saved_step) != is_abandoned


def test_lossy_plan_names_a_reachable_site_that_did_not_answer(monkeypatch):
    simulation, receive_request = ScriptedSimulation(5), surveys.receive_request
    backups = simulation.create_backups()
    simulation.wait_for_saves(5)
    simulation.restore_sites(range(4), backups, "file_copy")
    simulation.start_sites(range(4))
    simulation.loop.run_for(10)
    fence_generation(simulation)
    assert "did not answer" not in request_plan(simulation, 0).explanation

    def drop_request_at_site_4(ready, *arguments):
        if ready.state.holder.site != 4:
            receive_request(ready, *arguments)

    monkeypatch.setattr(surveys, "receive_request", drop_request_at_site_4)
    expected = f"may have newer weights: {simulation.get_site_id(4)}."
    assert expected in request_plan(simulation, 0).explanation
