"""A member whose link cannot carry the diffs gets neither them nor a stream of complete weights."""

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.log.messages import DiffBackupRequest, StagedChunk
from parallax_walk.engine.messages import WeightsRequest
from parallax_walk.overlay.router import PUBLICATION_PRIORITY
from tests.engine.test_diff_log import Traffic
from tests.simulator.scripted import ScriptedSimulation


class ServingMemberSimulation(ScriptedSimulation):
    """The last site never has the token, and so asks for no diff of a save of its own."""

    def _create_host(self, machine):
        host = super()._create_host(machine)
        if machine is self.machines[-1]:
            host.trainer.get_error = lambda: "the trainer is starting"
        return host


def create_simulation(site_count, depth):
    """The last site only serves. Return the simulation and that site."""
    site = site_count - 1
    simulation = ServingMemberSimulation(
        site_count,
        link_mbit_s=100,
        uplinks={site: 0.1},
        parameter_count=20_000,
        lookahead_depth=depth,
        walk=WalkSettings(publish_interval_s=1000),
    )
    simulation.wait_for_saves(3 * site_count)
    return simulation, site


def test_only_member_outside_the_log_gets_no_backups():
    simulation, site = create_simulation(9, depth=6)
    traffic = Traffic(simulation)
    simulation.wait_for_saves(30)
    messages = [message for _, neighbor, message in traffic.frames if neighbor == site]
    assert not [x for x in messages if isinstance(x, StagedChunk)]
    assert not [x for x in messages if isinstance(x, DiffBackupRequest) and x.parent]


@pytest.mark.parametrize("site_count", [7, 10])
def test_gaps_between_bursts_of_updates_cause_no_download(site_count):
    simulation, site = create_simulation(site_count, depth=site_count)
    simulation.get_visit_s = lambda site: 3.0
    simulation.wait_for_saves(2 * site_count)
    traffic = Traffic(simulation)
    simulation.wait_for_saves(3 * site_count)
    requests = traffic.list_messages(WeightsRequest, site)
    assert not [x for x in requests if x.priority < PUBLICATION_PRIORITY]
