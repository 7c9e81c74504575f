"""Links that carry less than the walk produces, on a simulated clock."""

from itertools import combinations

import pytest
from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.messages import LedgerRequest, LedgerRows
from parallax_walk.overlay.router import LEDGER_PRIORITY
from parallax_walk.testbed.scenario import Scenario, ScenarioLink, ScenarioSite
from tests.simulator.scripted import ScriptedSimulation


def test_diffs_do_not_queue_for_a_slow_acceptor_that_does_not_train():
    simulation = ScriptedSimulation(
        5, link_mbit_s=100, uplinks={4: 0.03}, parameter_count=20_000, walk=WalkSettings()
    )
    simulation.hosts[4].trainer.is_ready = lambda: False
    simulation.wait_for_saves(100)
    endpoints = simulation.links.endpoints[4].values()
    assert sum(len(endpoint.peer.bulk_queue) for endpoint in endpoints) == 0
    # It votes again when the quorum needs it.
    simulation.stop_sites([0])
    simulation.wait_for_saves(3, timeout_s=120)


def test_slow_backup_link_causes_no_regeneration():
    sites = tuple(
        ScenarioSite(f"s{index}", f"r{index % 4}", note_count=1000) for index in range(12)
    )
    rates = {pair: 100 for pair in combinations(range(12), 2) if pair[0] // 6 == pair[1] // 6}
    rates |= {(0, 6): 100, (5, 11): 0.05}
    links = tuple(
        ScenarioLink(sites[a].id, sites[b].id, mbit_s=rate, rtt_ms=2)
        for (a, b), rate in rates.items()
    )
    scenario = Scenario(duration_s=1.0, adapter_mb=1.0, train_ms=1000.0, sites=sites, links=links)
    simulation = ScriptedSimulation(
        12, scenario=scenario, parameter_count=20_000, lookahead_depth=6, walk=WalkSettings()
    )
    simulation.wait_for_saves(20)
    endpoint = simulation.links.endpoints[0][6]
    simulation.links.set_cut([endpoint, endpoint.peer], True)
    simulation.loop.run_for(10)
    election_count = simulation.event_counts["regeneration_started"]
    simulation.wait_for_saves(60, timeout_s=300)
    assert simulation.event_counts["regeneration_started"] == election_count
    assert simulation.event_counts["fetch_timed_out"] == 0
    simulation.links.set_cut([endpoint, endpoint.peer], False)
    simulation.loop.run_for(3)
    assert simulation.hosts[1].engine.weights.get_stall_timeout_s() < 3


@pytest.mark.parametrize("seed", [0, 14, 20])
def test_saves_of_a_slow_site_do_not_pile_up_under_lookahead(seed):
    """The diffs take 0.5 Mb/s, and the ledger alone would fill the link."""
    simulation = ScriptedSimulation(
        7,
        seed,
        link_mbit_s=100,
        uplinks={6: 0.1},
        parameter_count=20_000,
        lookahead_depth=6,
        walk=WalkSettings(publish_interval_s=10),
    )
    engine = simulation.hosts[6].engine
    assert not simulation.loop.run_until(lambda: len(engine.replica.state.pending_saves) > 3, 60)
    published = simulation.checker.chosen[-1].published
    assert not simulation.loop.run_until(lambda: len(engine.replica.state.pending_saves) > 3, 10)
    queues = [end.peer.bulk_queue for end in simulation.links.endpoints[6].values()]
    frames = (
        frame for queue in queues for priority, _, frame in queue if priority < LEDGER_PRIORITY
    )
    assert sum(map(len, frames)) < 200_000
    assert published.step > 100
    assert engine.publisher.list_published()[-1].step >= published.step


def test_site_whose_downloads_outlast_many_publications_keeps_storing_versions():
    simulation = ScriptedSimulation(
        6,
        link_mbit_s=100,
        uplinks={5: 0.1},
        parameter_count=100_000,
        walk=WalkSettings(publish_interval_s=1.0, visit_deadline_s=0.6),
    )
    publisher = simulation.hosts[5].engine.publisher
    simulation.authority._push_manifest(replace(simulation.manifest, evaluation_texts=("Text.",)))
    simulation.loop.run_for(20)
    for _ in range(2):
        published = simulation.checker.chosen[-1].published
        simulation.loop.run_for(40)
        assert publisher.list_published()[-1].step >= published.step > 10
        queues = [end.peer.bulk_queue for end in simulation.links.endpoints[5].values()]
        assert sum(len(frame) for queue in queues for _, _, frame in queue) < 3 * 100_000


def test_ledger_replies_do_not_pile_up_on_a_slow_link():
    simulation = ScriptedSimulation(5, uplinks={4: 0.03}, walk=WalkSettings())
    simulation.stop_sites([4])
    simulation.wait_for_saves(150, timeout_s=120)
    simulation.start_site(4)
    requests, replies = [], []
    for site in range(4):
        network = simulation.hosts[site].engine.context.network
        network.subscribe(LedgerRequest, lambda origin, _: requests.append(origin))
    network = simulation.hosts[4].engine.context.network
    network.subscribe(LedgerRows, lambda origin, _: replies.append(origin))
    assert not simulation.loop.run_until(lambda: requests.count(4) - len(replies) > 3, 90)
    assert simulation.machines[4].disk.rows.keys() >= set(range(1, 150))


def test_site_with_undeclared_slow_links_leaves_half_of_the_updates():
    for seed in range(6):
        simulation = ScriptedSimulation(8, seed, parameter_count=60_000, walk=WalkSettings())
        site = simulation.list_others(simulation.list_acceptors())[0]
        for endpoint in simulation.links.endpoints[site].values():
            endpoint.bytes_per_s = endpoint.peer.bytes_per_s = 3000
        simulation.loop.run_for(135)
        # 45 s hold 112 visits.
        simulation.wait_for_saves(56, timeout_s=45)
