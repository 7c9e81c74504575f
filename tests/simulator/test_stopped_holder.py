"""A private holder without lookahead that is told to stop during its visit."""

import pytest

from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation

ABANDONED_VISIT_BUG = expect_failure("the whole walk would wait for the holder's stop")


@pytest.mark.parametrize("is_stopped", [False, pytest.param(True, marks=ABANDONED_VISIT_BUG)])
def test_charged_visit_is_committed(is_stopped):
    simulation = ScriptedSimulation(3, lookahead_depth=0)
    simulation.wait_for_saves(4)
    host = simulation.hosts[0]
    trainer, positions = host.trainer, []
    charge_visit = trainer._charge_visit

    def record_charge(settings, data_position):
        positions.append(data_position)
        return charge_visit(settings, data_position)

    trainer._charge_visit = record_charge
    assert simulation.loop.run_until(lambda: positions, 60)
    first_index = len(simulation.checker.chosen)
    if is_stopped:
        host.engine.drain()
    simulation.wait_for_saves(6)
    records = simulation.checker.chosen[first_index:]
    check_known_bug(any(record.visit and record.author == 0 for record in records))
