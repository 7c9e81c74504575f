"""The walk's clock, which times versions, terms and pacing."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from parallax_walk.engine.visits.walk_clock import WalkClock
from tests.simulator.scripted import ScriptedSimulation

DURATION_S = 4


@pytest.mark.parametrize("extra_delay_s", [0, 0.05])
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


def observe_hops(hop_s, stated_s, count=20):
    """Return the lag at a site off the route after hops of `hop_s`, recorded as `stated_s`."""
    simulation = ScriptedSimulation(4)
    entry, now = simulation.hosts[0].engine.replica.committed.entries[0], 0.0
    clock = WalkClock(SimpleNamespace(site=99, get_time=lambda: now))
    for index in range(count):
        record = entry.record.replace_fields(walk_time_ms=round(1000 * stated_s * index))
        now = hop_s * index
        clock.observe_entry(replace(entry, record=record))
    return clock.take_parent_time(record).lag_s


@pytest.mark.parametrize(
    ("hop_s", "stated_s", "expected_s"), [(0.1, 0.1, 0), (0.1, 0.2, 0), (0.2, 0.1, 1.7)]
)
def test_lag_never_exceeds_the_omitted_time(hop_s, stated_s, expected_s):
    assert observe_hops(hop_s, stated_s) == pytest.approx(expected_s)


def test_outage_or_jump_of_the_local_clock_is_no_lag():
    assert observe_hops(3600, 0.1) == 0
