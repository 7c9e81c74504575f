"""A disk whose writes never return must count as failed, like one that reports errors."""

from msgspec.structs import replace

from parallax_walk.engine.reporting import get_node_status
from parallax_walk.testbed.simulator.schedule import draw_schedule
from parallax_walk.testbed.simulator.simulation import Simulation

HUNG_SITES = (1, 4, 6)


def test_sites_with_hung_disks_leave_the_committee_and_report_it():
    schedule = draw_schedule(3, 10)
    readers = replace(schedule.scenario.readers, count=0)
    scenario = replace(schedule.scenario, train_ms=500.0, readers=readers)
    simulation = Simulation(replace(schedule, scenario=scenario, faults=()))
    simulation.start()
    simulation.loop.run_for(3)
    for site in HUNG_SITES:
        simulation.machines[site].disk_slowdown = 1e9
        simulation.loop.run_for(45)
    step = simulation.checker.chosen[-1].step
    simulation.loop.run_for(20)
    assert simulation.checker.chosen[-1].step > step
    assert dict(simulation.checker.chosen[-1].acceptors).keys().isdisjoint(HUNG_SITES)
    for site in HUNG_SITES:
        assert "not completed" in get_node_status(simulation.hosts[site].engine).storage_error
