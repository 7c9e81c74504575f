"""The choice of the learner beside a region whose links cannot carry the diffs."""

from itertools import combinations, pairwise

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.testbed.scenario import Scenario, ScenarioLink, ScenarioSite
from tests.simulator.scripted import ScriptedSimulation

SLOW_MBIT_S, TERM_S = 0.25, 4.0


def create_simulation(region_count):
    """Region 0 has three of 18 sites, behind one slow link."""
    regions = [0, 0, 0, *(1 + index % (region_count - 1) for index in range(15))]
    sites = tuple(ScenarioSite(f"s{i}", f"r{x}", note_count=1000) for i, x in enumerate(regions))
    rates = {(a, b): 100 for a, b in combinations(range(len(sites)), 2) if (a < 3) == (b < 3)}
    links = tuple(
        ScenarioLink(sites[a].id, sites[b].id, mbit_s=rate, rtt_ms=2)
        for (a, b), rate in (rates | {(0, 3): SLOW_MBIT_S}).items()
    )
    return ScriptedSimulation(
        len(sites),
        scenario=Scenario(duration_s=1.0, adapter_mb=1.0, train_ms=400.0, sites=sites, links=links),
        parameter_count=40_000,
        lookahead_depth=3,
        walk=WalkSettings(visit_deadline_s=TERM_S / 2),
    )


@pytest.mark.parametrize("region_count", [6, 7])
def test_slow_region_neither_stops_nor_hastens_the_rotation(region_count):
    simulation = create_simulation(region_count)
    simulation.loop.run_for(12)
    first_slot = len(simulation.checker.chosen)
    simulation.loop.run_for(4 * TERM_S)
    records = simulation.checker.chosen[first_slot:]
    end_times_ms = [record.walk_time_ms for record in records if record.closes_term]
    assert len(end_times_ms) >= 3
    assert all(later - earlier >= 1000 * TERM_S for earlier, later in pairwise(end_times_ms))
