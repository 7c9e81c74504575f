"""A private holder without lookahead that is told to stop during its visit."""

import pytest

from parallax_walk.testbed.simulator.faults import FaultInjector
from parallax_walk.testbed.simulator.schedule import SimulatedFault
from tests.simulator.scripted import ScriptedSimulation

# Longer than the acceptors' silence timeout, and than a stop without a visit.
LONG_VISIT_S = 20.0


def wait_for_charge(simulation):
    """Return the data position of the visit that site 0 has just charged."""
    trainer, positions = simulation.hosts[0].trainer, []
    charge_visit = trainer._charge_visit

    def record_charge(settings, data_position):
        positions.append(data_position)
        return charge_visit(settings, data_position)

    trainer._charge_visit = record_charge
    assert simulation.loop.run_until(lambda: positions, 60)
    return positions[0]


def start_long_visit(site_count):
    simulation = ScriptedSimulation(site_count, lookahead_depth=0)
    get_visit_s = simulation.get_visit_s
    simulation.get_visit_s = lambda site: get_visit_s(site) if site else LONG_VISIT_S
    return simulation, wait_for_charge(simulation)


@pytest.mark.parametrize("is_stopped", [False, True])
def test_charged_visit_is_committed(is_stopped):
    simulation = ScriptedSimulation(3, lookahead_depth=0)
    simulation.wait_for_saves(4)
    wait_for_charge(simulation)
    first_index = len(simulation.checker.chosen)
    if is_stopped:
        simulation.hosts[0].engine.drain()
    simulation.wait_for_saves(6)
    records = simulation.checker.chosen[first_index:]
    assert any(record.visit and record.author == 0 for record in records)


def test_process_outlasts_a_long_visit_and_then_closes_its_reservation():
    simulation, position = start_long_visit(8)
    host = simulation.hosts[0]
    FaultInjector(simulation).fire_fault(SimulatedFault(0.0, "terminate", "holder", 1.0), 0)
    assert simulation.loop.run_until(lambda: not host.is_alive, LONG_VISIT_S + 5)
    visits = [x.visit for x in simulation.checker.chosen if x.visit and x.author == 0]
    assert visits[-1].data_position == position
    assert host.budget.files.read_history().reservation_use.is_closed
    simulation.wait_for_saves(4)
    assert simulation.event_counts["regenerated"] == 0


def test_stop_does_not_wait_for_a_visit_that_no_quorum_can_witness():
    simulation, _ = start_long_visit(5)
    host = simulation.hosts[0]
    host.engine.drain()
    simulation.loop.run_for(1)
    assert host.budget_backup.awaits_result
    simulation.stop_sites([1, 2])
    assert simulation.loop.run_until(lambda: not host.budget_backup.awaits_result, 2)
    simulation.start_sites([1, 2])
    simulation.wait_for_saves(2, timeout_s=LONG_VISIT_S / 2)
