"""A token that keeps moving without training must not be reported as a running walk."""

from msgspec.structs import replace

from parallax_walk.engine.reporting import get_node_status
from parallax_walk.testbed.simulator.schedule import draw_schedule
from parallax_walk.testbed.simulator.simulation import Simulation


def test_status_reports_skipped_visits_until_a_site_trains():
    schedule = draw_schedule(3, 8)
    scenario = replace(schedule.scenario, train_ms=500.0)
    walk = replace(schedule.walk, policy="sweep", visit_deadline_s=1.0)
    simulation = Simulation(replace(schedule, scenario=scenario, walk=walk, faults=()))
    simulation.start()

    def get_pause_reason_after(duration_s):
        simulation.loop.run_for(duration_s)
        return get_node_status(simulation.hosts[0].engine).pause_reason

    assert get_pause_reason_after(10) is None
    for machine in simulation.machines:
        machine.is_trainer_hung = True
    assert "sites skip their visits" in get_pause_reason_after(60)
    simulation.machines[5].is_trainer_hung = False
    assert get_pause_reason_after(40) is None
