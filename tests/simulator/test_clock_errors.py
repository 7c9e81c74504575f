"""The error of one site's clock must not change the walk's time, which times versions."""

import pytest

from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation

DURATION_S = 10
CLOCK_BUG = expect_failure("the walk's time follows the fastest clock")


@pytest.mark.parametrize("clock_rate", [1, pytest.param(2, marks=CLOCK_BUG)])
def test_walk_time_ignores_one_fast_clock(clock_rate):
    simulation = ScriptedSimulation(6, lookahead_depth=3)
    loop, host, machine = simulation.loop, simulation.hosts[0], simulation.machines[0]
    # The offset keeps the clock continuous when its rate changes.
    host.clock_offset_s -= loop.now * (clock_rate - machine.clock_rate)
    machine.clock_rate = clock_rate
    start_ms = simulation.checker.chosen[-1].walk_time_ms
    loop.run_for(DURATION_S)
    elapsed_s = (simulation.checker.chosen[-1].walk_time_ms - start_ms) / 1000
    assert elapsed_s > 0.8 * DURATION_S
    check_known_bug(elapsed_s < 1.2 * DURATION_S, f"{elapsed_s} s in {DURATION_S} s")
