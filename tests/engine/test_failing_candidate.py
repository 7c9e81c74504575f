"""An acceptor that receives small messages but no whole weights cannot block elections."""

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.log.messages import StagedChunk
from parallax_walk.engine.messages import DiffChunk, WeightsChunk, WeightsRequest
from parallax_walk.overlay.router import TOKEN_PRIORITY
from parallax_walk.protocol.records import Kind
from tests.simulator.scripted import ScriptedSimulation
from tests.simulator.test_turn_endings import wait_for_event


def drop_weights(simulation, site, shows_progress):
    engine = simulation.hosts[site].engine
    simulation.checker.faults.faulty_sites.add(site)
    for message_type in (DiffChunk, WeightsChunk):
        engine.context.network._handlers[message_type].clear()
    engine.weights.observe_proposal = lambda *_: None
    if shows_progress:
        engine.weights.get_progress_time = lambda: engine.context.get_time() - 0.5


@pytest.mark.parametrize("shows_progress", [False, True])
@pytest.mark.parametrize("is_blackout", [False, True])
def test_other_acceptors_replace_a_candidate_without_weights(is_blackout, shows_progress):
    simulation = ScriptedSimulation(7)
    site = simulation.list_acceptors()[0]
    simulation.stop_sites([site])
    simulation.wait_for_saves(3)
    (simulation.cut_power if is_blackout else simulation.stop_sites)(simulation.sites)
    simulation.start_sites(simulation.sites)
    drop_weights(simulation, site, shows_progress)
    simulation.wait_for_saves(20, timeout_s=240)


def test_holder_without_weights_does_not_cause_regenerations_in_every_round():
    simulation = ScriptedSimulation(7)
    drop_weights(simulation, simulation.list_acceptors()[-1], shows_progress=False)
    simulation.wait_for_saves(150, timeout_s=120)
    assert simulation.event_counts["regenerated"] <= 4


def test_acceptor_without_weights_does_not_delay_a_regeneration():
    simulation = ScriptedSimulation(7)
    site = simulation.list_acceptors()[0]
    drop_weights(simulation, site, shows_progress=True)
    simulation.hosts[site].trainer.is_ready = lambda: False
    simulation.wait_for_saves(10)
    assert simulation.list_acceptors()[0] == site
    simulation.stop_sites([simulation.checker.chosen[-1].next_holder.site])
    simulation.wait_for_saves(2, timeout_s=5)


@pytest.mark.parametrize("trainers", ["all", "holder", "none"])
def test_holder_that_cannot_receive_a_version_leaves_the_rollback_to_another(trainers):
    simulation = ScriptedSimulation(7)
    simulation.wait_for_saves(10)
    simulation.authority.pause_walk()
    for host in () if trainers == "all" else simulation.hosts.values():
        host.trainer.is_ready = lambda: False
    simulation.loop.run_for(30)
    holder = simulation.checker.chosen[-1].next_holder.site
    simulation.hosts[holder].trainer.is_ready = lambda: trainers != "none"
    simulation.hosts[holder].engine.publisher.archive.require_weights = lambda _: None
    assert simulation.authority.order_rollback(simulation.list_others([holder])[0])
    assert simulation.loop.run_until(lambda: simulation.checker.chosen[-1].rollback_serial, 60)


def drop_sent_weights(simulation, site):
    simulation.checker.faults.faulty_sites.add(site)
    for other in simulation.list_others([site]):
        for message_type in (DiffChunk, StagedChunk, WeightsChunk):
            handlers = simulation.hosts[other].engine.context.network._handlers[message_type]
            handlers[:] = [
                lambda origin, message, handler=handler: origin == site or handler(origin, message)
                for handler in handlers
            ]


def test_acceptor_that_cannot_send_weights_gives_way():
    simulation = ScriptedSimulation(7)
    drop_sent_weights(simulation, simulation.list_acceptors()[0])
    simulation.wait_for_saves(200, timeout_s=300)


def test_request_for_a_discarded_update_does_not_delay_the_next_fetch(monkeypatch):
    simulation = ScriptedSimulation(7)
    simulation.hosts[1].engine.context.network._handlers[WeightsRequest].clear()
    weights, requests = simulation.hosts[0].engine.weights, []
    discarded_hash, next_hash, parent_hash = (bytes([value]) * 32 for value in range(3))
    lineages = {item: [item, parent_hash] for item in (discarded_hash, next_hash)}
    get_lineage = weights._inbox.get_lineage
    monkeypatch.setattr(
        weights._inbox, "get_lineage", lambda item: lineages.get(item) or get_lineage(item)
    )
    simulation.hosts[2].engine.context.network.subscribe(
        WeightsRequest, lambda _, request: requests.append(request)
    )
    for weights_hash, sources, poll_count in ((discarded_hash, [1], 200), (next_hash, [2], 5)):
        for _ in range(poll_count):
            weights.require("test", weights_hash, [sources].copy, TOKEN_PRIORITY)
            simulation.loop.run_for(0.1)
    assert any(next_hash in request.weights_hashes for request in requests)


@pytest.mark.parametrize("lookahead_depth", [0, 3])
@pytest.mark.parametrize("role", ["first_acceptor", "last_acceptor", "other"])
def test_site_that_cannot_send_weights_costs_at_most_two_regenerations(role, lookahead_depth):
    simulation = ScriptedSimulation(8, walk=WalkSettings(), lookahead_depth=lookahead_depth)
    acceptors = simulation.list_acceptors()
    sites = {"first_acceptor": acceptors[:1], "last_acceptor": acceptors[-1:]}
    (site,) = sites.get(role, simulation.list_others(acceptors))
    drop_sent_weights(simulation, site)
    simulation.wait_for_saves(15 * 7, timeout_s=300)
    regenerations = [item for item in simulation.checker.chosen if item.kind is Kind.REGENERATE]
    if lookahead_depth:
        # Its diff is never staged, so it passes.
        assert {item.author for item in simulation.checker.chosen if item.kind is Kind.PASS} == {
            site
        }
        assert regenerations == []
        assert simulation.hosts[site].engine.context.event_counts["visit_failed"] == 1
    else:
        assert simulation.event_counts["regenerated"] == 2
        assert simulation.list_excluded_sites() == [site]
        assert regenerations[-1].next_holder.site != site


def test_update_that_an_outage_discards_is_no_failed_visit():
    simulation = ScriptedSimulation(8, walk=WalkSettings())
    site = wait_for_event(simulation, "visit_started")
    simulation.set_isolated([site], True)
    assert wait_for_event(simulation, "proposed", kind="update") == site
    simulation.wait_for_saves(3)
    simulation.set_isolated([site], False)
    simulation.wait_for_saves(30)
    assert simulation.event_counts["regenerated"] == 1
    assert simulation.event_counts["visit_failed"] == 0
    assert simulation.list_excluded_sites() == []
