"""A site that forgets a recovery must not let the generation before it save again."""

import pytest

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.testbed.simulator.faults import FaultInjector
from parallax_walk.testbed.simulator.interventions import resolve_pauses
from tests.simulator.scripted import ScriptedSimulation


def recover_without_minority(site_count, image_age_s=0, **options):
    """Return a site of the bare majority that recovered, and the cut-off acceptors' side."""
    simulation = ScriptedSimulation(site_count, **options)
    acceptors = simulation.list_acceptors()
    minority = [*acceptors, *simulation.list_others(acceptors)][: (site_count - 1) // 2]
    backups = simulation.create_backups()
    simulation.loop.run_for(image_age_s)
    simulation.set_isolated(minority, True)
    simulation.loop.run_for(15)
    simulation.run_recover(waits_for_leases=True)
    simulation.wait_for_saves(3)
    return simulation, simulation.list_others(minority)[-1], minority, backups


def count_revived_saves(simulation, site, minority):
    """Start `site` on the side of `minority`, with the first manifest."""
    simulation.set_isolated([*minority, site], True)
    simulation.set_isolated(minority, False)
    saves = []
    simulation.listeners.append(
        lambda time, origin, event, fields: event == "saved" and saves.append(origin)
    )
    simulation.start_site(site)
    simulation.loop.run_for(40)
    assert simulation.get_status(site).manifest_serial == 1
    return sum(origin in (*minority, site) for origin in saves)


@pytest.mark.parametrize("site_count", [9, 13, 17])
def test_wiped_site_does_not_revive_the_generation_that_a_recovery_ended(site_count):
    simulation, site, minority, _ = recover_without_minority(site_count)
    simulation.wipe_sites([site])
    assert count_revived_saves(simulation, site, minority) == 0


def test_image_from_before_the_partition_is_exposed_by_the_neighbors():
    simulation, site, minority, backups = recover_without_minority(9, image_age_s=10)
    simulation.restore_sites([site], backups, "block_and_reboot")
    assert count_revived_saves(simulation, site, minority) == 0
    assert simulation.get_status(site).counters["restore_detected"] == 1
    simulation.set_isolated([*minority, site], False)
    simulation.wait_for_saves(20)
    assert {simulation.get_status(item).generation for item in simulation.sites} == {1}


def test_rebooted_site_still_completes_a_bare_majority():
    simulation = ScriptedSimulation(9)
    acceptors = simulation.list_acceptors()
    site, other = simulation.list_others(acceptors)
    simulation.loop.run_for(10)
    simulation.cut_power([site, other, *acceptors[4:]])
    simulation.loop.run_for(60)
    simulation.start_site(site)
    simulation.expect_resumption()
    assert not simulation.event_counts["restore_detected"]


def revive_generation(monkeypatch):
    """Return a simulation in which a recovery has dropped the saves of the returned sites."""
    # With privacy, the checker would raise because the image has also forgotten its spending.
    privacy = PrivacySettings(enabled=False)
    simulation, site, minority, backups = recover_without_minority(9, privacy=privacy)
    revived_sites, loop = [*minority, site], simulation.loop
    simulation.restore_sites([site], backups, "block_and_reboot")
    # The checker would raise at the first read of the earlier generation.
    monkeypatch.setattr(simulation, "send_read", lambda *_: None)
    loop.run_for(10)
    assert count_revived_saves(simulation, site, minority)
    return simulation, revived_sites


def test_simulated_operator_empties_the_sites_that_report_dropped_saves(monkeypatch):
    simulation, revived_sites = revive_generation(monkeypatch)
    simulation.set_isolated(revived_sites, False)
    simulation.loop.run_for(20)
    monkeypatch.undo()
    pauses = list(resolve_pauses(simulation, FaultInjector(simulation)))
    assert pauses == ["fork", "needs_recovery"]


def test_saves_of_a_revived_generation_are_kept_and_raise_the_alarm(monkeypatch):
    simulation, revived_sites = revive_generation(monkeypatch)
    loop = simulation.loop
    states = [simulation.hosts[item].engine.replica.state for item in revived_sites]
    simulation.set_isolated(revived_sites, False)
    loop.run_for(20)
    for item, state in zip(revived_sites, states, strict=True):
        status, engine = simulation.get_status(item), simulation.hosts[item].engine
        assert (status.has_fork, status.has_dropped_saves, status.generation) == (True, True, 0)
        assert status.step >= state.witnessed.step
        assert engine.weights.has_file(engine.replica.state.witnessed.published.weights_hash)
    # The runbook empties those sites, which leaves less than a majority with its state.
    simulation.wipe_sites(revived_sites)
    simulation.start_sites(revived_sites)
    loop.run_for(15)
    simulation.run_recover(waits_for_leases=True)
    simulation.wait_for_saves(3)


@pytest.mark.xfail(strict=True, reason="no site knows of a write that such an image lacks")
def test_image_from_the_partition_does_not_revive_the_generation_that_a_recovery_ended():
    simulation, site, minority, backups = recover_without_minority(17)
    simulation.restore_sites([site], backups, "block_and_reboot")
    assert count_revived_saves(simulation, site, minority) == 0


def test_rows_that_a_restarted_site_has_fetched_do_not_count_as_lost():
    simulation = ScriptedSimulation(9)
    acceptors = simulation.list_acceptors()
    site, other = simulation.list_others(acceptors)
    simulation.stop_sites([site])
    simulation.wait_for_saves(10)
    simulation.stop_sites([other, *acceptors[3:]])
    simulation.loop.run_for(15)
    simulation.start_site(site)
    simulation.loop.run_for(15)
    state = simulation.hosts[site].engine.replica.state
    assert state.start_position < state.witnessed.position and not state.has_rejoined
    for is_isolated in (True, False):
        simulation.set_isolated([site], is_isolated)
        simulation.loop.run_for(15)
    assert not simulation.event_counts["restore_detected"]
    simulation.start_site(acceptors[3])
    simulation.expect_resumption()
