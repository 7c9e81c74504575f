"""Holders learn from each other's diffs whether regions differ."""

from itertools import combinations, groupby

import numpy as np
import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.protocol.records import Kind
from parallax_walk.testbed.scenario import ScenarioLink, create_scenario
from parallax_walk.testbed.simulator import history, trainer
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation

REGION_COUNT = 3


@pytest.mark.parametrize(
    ("has_skew", "lookahead_depth", "min_length", "max_length"),
    [(True, 0, 1, 1.4), (True, 4, 1, 1.4), (False, 0, 3, 7)],
)
def test_run_length_follows_the_updates(
    monkeypatch, has_skew, lookahead_depth, min_length, max_length
):
    create_update = trainer.create_update

    def create_regional_update(weights, site, data_position):
        update = create_update(weights, site, data_position)
        if has_skew:
            generator = np.random.default_rng(site % REGION_COUNT)
            update.deltas[::2] = generator.integers(-1, 2, update.deltas[::2].size)
        return update

    for module in (history, trainer):
        monkeypatch.setattr(module, "create_update", create_regional_update)
    links = tuple(
        ScenarioLink(a.id, b.id, rtt_ms=4 if a.region == b.region else 40)
        for a, b in combinations(create_scenario(18, REGION_COUNT).sites, 2)
    )
    scenario = create_scenario(18, REGION_COUNT, links=links)
    simulation = Simulation(
        Schedule(0, scenario, WalkSettings(), parameter_count=512, lookahead_depth=lookahead_depth)
    )
    simulation.start()
    records = simulation.checker.chosen
    assert simulation.loop.run_until(lambda: records and records[-1].step >= 190, 60)
    regions = [record.author % REGION_COUNT for record in records if record.kind is Kind.UPDATE]
    lengths = [len(list(run)) for _, run in groupby(regions[100:])]
    assert min_length <= np.mean(lengths) <= max_length
