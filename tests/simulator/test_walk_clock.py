"""The walk's clock, which times versions, terms and pacing."""

import pytest

from tests.simulator.scripted import ScriptedSimulation

DURATION_S = 4
UNCOUNTED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a handoff counts only its declared delay"
)


@pytest.mark.parametrize("extra_delay_s", [0, pytest.param(0.05, marks=UNCOUNTED)])
def test_walk_time_follows_true_time_when_the_token_limits_the_rate(extra_delay_s):
    simulation = ScriptedSimulation(64, lookahead_depth=32)
    simulation.get_visit_s = lambda site: 0.4
    simulation.wait_for_saves(5)
    for site in simulation.sites:
        for endpoint in simulation.links.endpoints[site].values():
            endpoint.delay_s += extra_delay_s
    start_ms = simulation.checker.chosen[-1].walk_time_ms
    simulation.loop.run_for(DURATION_S)
    elapsed_s = (simulation.checker.chosen[-1].walk_time_ms - start_ms) / 1000
    assert elapsed_s == pytest.approx(DURATION_S, rel=0.15)
