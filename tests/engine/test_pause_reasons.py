"""A walk that has a quorum and does not learn must not be reported as running."""

from msgspec.structs import replace

from parallax_walk.engine.reporting import get_node_status
from parallax_walk.testbed.simulator.schedule import draw_schedule
from parallax_walk.testbed.simulator.simulation import Simulation


def start_simulation():
    schedule = draw_schedule(3, 8)
    readers = replace(schedule.scenario.readers, count=0)
    scenario = replace(schedule.scenario, train_ms=500.0, readers=readers)
    walk = replace(schedule.walk, policy="sweep", visit_deadline_s=1.0)
    simulation = Simulation(replace(schedule, scenario=scenario, walk=walk, faults=()))
    simulation.start()
    assert get_pause_reason_after(simulation, 10) is None
    return simulation


def get_pause_reason_after(simulation, duration_s):
    simulation.loop.run_for(duration_s)
    return get_node_status(simulation.hosts[0].engine).pause_reason


def test_status_reports_skipped_visits_until_a_site_trains():
    simulation = start_simulation()
    for machine in simulation.machines:
        machine.is_trainer_hung = True
    assert "sites skip their visits" in get_pause_reason_after(simulation, 60)
    simulation.machines[5].is_trainer_hung = False
    assert get_pause_reason_after(simulation, 40) is None


def test_status_reports_a_stall_when_all_weights_are_lost():
    simulation = start_simulation()
    for site, machine in enumerate(simulation.machines):
        simulation.stop_site(site, is_silent=False)
        machine.disk.blobs.clear()
    for site in simulation.hosts:
        simulation.start_site(site)
    assert "run `parallax recover`" in get_pause_reason_after(simulation, 180)


def test_removed_site_says_that_it_was_removed():
    simulation = start_simulation()
    first, *others = simulation.manifest.sites
    sites = (replace(first, removed=True), *others)
    simulation.sign_manifest(replace(simulation.manifest, serial=2, sites=sites))
    simulation.install_newest_manifest()
    assert "was removed" in get_pause_reason_after(simulation, 10)
