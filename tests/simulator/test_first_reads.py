"""At the first start, a query must not wait until the weights of step 0 have crossed every link."""

import numpy as np
import pytest

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import WalkSettings
from parallax_walk.testbed.scenario import Scenario, ScenarioLink, ScenarioSite
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation

SITE_COUNT, PARAMETER_COUNT = 30, 50_000
# The weights then take 4 s on each link.
LINK_MBIT_S = 0.2


class DenseSimulation(Simulation):
    """The initial weights do not compress."""

    def _enrol_first_sites(self):
        values = np.random.default_rng(0).integers(-(2**14), 2**14, PARAMETER_COUNT, np.int16)
        self.initial_weights = Weights(values)
        super()._enrol_first_sites()


@pytest.mark.parametrize("depth", [0, 3])
def test_every_site_answers_a_query_at_the_first_start(depth):
    sites = tuple(ScenarioSite(f"s{i}", f"r{i % 4}", note_count=1000) for i in range(SITE_COUNT))
    links = tuple(
        ScenarioLink(sites[i - 1].id, site.id, mbit_s=LINK_MBIT_S, rtt_ms=10)
        for i, site in enumerate(sites)
    )
    scenario = Scenario(duration_s=1.0, adapter_mb=1.0, train_ms=20_000.0, sites=sites, links=links)
    options = {"parameter_count": PARAMETER_COUNT, "lookahead_depth": depth}
    simulation = DenseSimulation(Schedule(0, scenario, WalkSettings(), **options))
    simulation.start()
    simulation.loop.run_for(3)
    counts = simulation.event_counts
    for site in range(SITE_COUNT):
        simulation.send_read(site, None)
    simulation.loop.run_for(7)
    assert counts["read"] >= SITE_COUNT and not counts["read_refused"]
