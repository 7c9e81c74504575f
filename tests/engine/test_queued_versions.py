"""Many sites fetch their versions from one neighbor, whose replies wait in one queue."""

from itertools import combinations

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.messages import WeightsChunk, WeightsMissing, WeightsRequest
from parallax_walk.overlay.router import PUBLICATION_PRIORITY
from parallax_walk.testbed.scenario import Scenario, ScenarioLink, ScenarioSite
from tests.engine.test_diff_log import Traffic
from tests.simulator.scripted import ScriptedSimulation

SOURCE, LEAVES = 8, range(9, 15)
REPLY_S = 3.0


def queue_replies(simulation, site):
    """Send one reply with weights every REPLY_S. Return the list to which each is appended."""
    host, replies, idle_times = simulation.hosts[site], [], [0.0]
    network = host.engine.context.network
    send_on_tree = network.send_on_tree

    def send_later(tree, header, chunks):
        if not (chunks and isinstance(chunks[0], WeightsChunk)):
            return send_on_tree(tree, header, chunks)
        replies.append(chunks[0].weights_hash)
        idle_times.append(max(idle_times[-1], simulation.loop.now) + REPLY_S)
        return simulation.loop.call_at(idle_times[-1], host, send_on_tree, tree, header, chunks)

    network.send_on_tree = send_later
    return replies


@pytest.mark.parametrize("has_link_changes", [False, True])
def test_wiped_sites_get_all_versions_through_a_long_queue(has_link_changes):
    sites = tuple(ScenarioSite(f"s{index}", "r0", note_count=1000) for index in range(15))
    pairs = [*combinations(range(SOURCE + 1), 2), *((SOURCE, leaf) for leaf in LEAVES)]
    links = tuple(ScenarioLink(f"s{a}", f"s{b}", None, 10) for a, b in pairs)
    scenario = Scenario(duration_s=1.0, adapter_mb=1.0, train_ms=2000.0, sites=sites, links=links)
    simulation = ScriptedSimulation(15, scenario=scenario, walk=WalkSettings(publish_interval_s=4))

    def list_versions(site):
        return simulation.hosts[site].engine.publisher.archive.list_published()

    assert simulation.loop.run_until(lambda: len(list_versions(SOURCE)) >= 3, 60)
    simulation.authority.pause_walk()
    simulation.loop.run_for(10)
    simulation.wipe_sites(LEAVES)
    replies, versions = queue_replies(simulation, SOURCE), list_versions(SOURCE)
    simulation.start_sites(LEAVES)
    # The links of other sites come up after the first two requests of each, which may be repeated.
    reply_count = len(LEAVES) * (len(versions) + 2)
    for index in range(reply_count * (2 if has_link_changes else 1) + 3):
        if has_link_changes and index < 8:
            (simulation.start_sites if index % 2 else simulation.stop_sites)([0])
        simulation.loop.run_for(REPLY_S)
    assert [list_versions(site) for site in LEAVES] == [versions] * len(LEAVES), len(replies)


def test_all_requests_that_overtake_their_sites_advertisement_are_answered():
    simulation = ScriptedSimulation(8)
    simulation.stop_sites([1])
    simulation.loop.run_for(1)
    host, traffic = simulation.hosts[0], Traffic(simulation)
    weights_hash = simulation.manifest.genesis.weights_hash
    for request_id in (1, 2):
        request = WeightsRequest(request_id, [weights_hash], [], PUBLICATION_PRIORITY)
        host.engine.context.network._dispatch(1, request)
    simulation.start_site(1)
    simulation.loop.run_for(5)
    replies = traffic.list_messages(WeightsChunk | WeightsMissing, site=0)
    assert {1, 2} <= {reply.request_id for reply in replies}
