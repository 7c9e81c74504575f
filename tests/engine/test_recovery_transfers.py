"""Weight transfers that compete with a recovery, on a simulated clock."""

import msgspec
import pytest
from msgspec.structs import replace

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.messages import (
    WeightsChunk,
    WeightsMissing,
    decode_message,
    encode_message,
)
from parallax_walk.engine.weights.cache import CachedWeights, WeightCache
from parallax_walk.engine.weights.diff_inbox import DiffInbox
from parallax_walk.engine.weights.server import WeightServer
from parallax_walk.overlay.router import PUBLICATION_PRIORITY
from parallax_walk.protocol.messages import Message
from parallax_walk.storage.layout import find_snapshot_name
from parallax_walk.testbed.scenario import create_scenario
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation

SITE_COUNT = 24


def start_simulation(seed, train_ms=300, slow_sites=(), slow_mbit_s=1, **walk_settings):
    scenario = create_scenario(SITE_COUNT, train_ms=train_ms)
    sites = tuple(
        replace(site, uplink_mbit_s=slow_mbit_s if index in slow_sites else 100)
        for index, site in enumerate(scenario.sites)
    )
    links = tuple(replace(link, mbit_s=100, rtt_ms=10) for link in scenario.links)
    scenario = replace(scenario, sites=sites, links=links)
    schedule = Schedule(seed, scenario, WalkSettings(**walk_settings), parameter_count=200_000)
    simulation = Simulation(schedule)
    simulation.start()
    assert simulation.loop.run_until(lambda: simulation.event_counts["saved"] >= 2, 120)
    return simulation


def get_newest_record(simulation):
    return next(reversed(simulation.checker.proposed.values()))


@pytest.mark.parametrize("seed", range(3))
def test_stopped_holder_is_replaced_while_the_acceptors_receive_weights(monkeypatch, seed):
    simulation = start_simulation(seed, train_ms=2000)
    simulation.loop.run_for(0.5)
    record = get_newest_record(simulation)
    monkeypatch.setattr(DiffInbox, "get_progress_time", lambda inbox: inbox._context.get_time())
    simulation.stop_site(record.next_holder.site, is_silent=False)
    assert simulation.loop.run_until(lambda: simulation.event_counts["regenerated"], 2)


@pytest.mark.parametrize("seed", range(3))
def test_update_in_transit_survives_the_stop_of_its_receiver(monkeypatch, seed):
    slow_site = 5
    # Another neighbor than the receiver relays the diff to the acceptors.
    monkeypatch.setattr(
        "parallax_walk.engine.routing.network.choose_distributor",
        lambda view, source, preferred: next(
            (edge.neighbor for edge in view.edges[source] if edge.neighbor != preferred), None
        ),
    )
    simulation = start_simulation(seed, slow_sites=[slow_site])
    assert simulation.loop.run_until(lambda: get_newest_record(simulation).author == slow_site, 120)
    record = get_newest_record(simulation)
    simulation.stop_site(record.next_holder.site, is_silent=False)
    assert simulation.loop.run_until(lambda: simulation.event_counts["regenerated"], 30)
    assert simulation.checker.chosen[record.slot].hash == record.hash


@pytest.mark.parametrize("seed", range(3))
def test_slow_author_sends_a_lost_diff_once_per_priority(monkeypatch, seed):
    slow_site, lost_authors = 5, set()
    receive_chunk = DiffInbox.receive_chunk
    monkeypatch.setattr(
        DiffInbox,
        "receive_chunk",
        lambda inbox, author, chunk: author in lost_authors or receive_chunk(inbox, author, chunk),
    )
    simulation = start_simulation(seed, slow_sites=[slow_site])
    lost_authors.add(slow_site)
    network, sent_hashes = simulation.hosts[slow_site].engine.context.network, []
    send_on_tree = network.send_on_tree

    def record_reply(tree, header, chunks):
        if chunks and isinstance(chunks[0], WeightsChunk):
            sent_hashes.append(chunks[0].weights_hash)
        send_on_tree(tree, header, chunks)

    monkeypatch.setattr(network, "send_on_tree", record_reply)
    assert simulation.loop.run_until(lambda: get_newest_record(simulation).author == slow_site, 120)
    record = get_newest_record(simulation)
    assert simulation.loop.run_until(lambda: len(simulation.checker.chosen) > record.slot, 30)
    assert simulation.checker.chosen[record.slot].hash == record.hash
    # The holder, the site after it and the acceptors each have their own priority.
    assert 1 <= sent_hashes.count(record.weights_hash) <= 3


def has_staged_version(engine):
    staged = engine.replica.anchor.staged
    return staged.step > 0 and engine.weights.has_snapshot(staged.weights_hash)


def test_redirect_is_compatible_with_release_0_1_0():
    class OldWeightsMissing(Message, frozen=True, tag=14):
        request_id: int

    old = OldWeightsMissing(7)
    assert msgspec.msgpack.decode(encode_message(WeightsMissing(7, 3)), type=type(old)) == old
    assert decode_message(memoryview(msgspec.msgpack.encode(old))) == WeightsMissing(7)


def test_version_is_stored_without_entering_the_cache_of_an_idle_site(monkeypatch):
    simulation = start_simulation(0, train_ms=1000, publish_interval_s=5.0)
    cached_sites = {}
    add_entry = WeightCache.add

    def record_entry(cache, entry):
        cached_sites.setdefault(entry.weights.weights_hash, set()).add(cache._context.site)
        add_entry(cache, entry)

    monkeypatch.setattr(WeightCache, "add", record_entry)
    assert simulation.loop.run_until(lambda: simulation.checker.chosen[-1].published.step, 60)
    version = simulation.checker.chosen[-1].published
    simulation.loop.run_for(1)
    assert all(
        host.engine.weights.has_snapshot(version.weights_hash) for host in simulation.hosts.values()
    )
    assert len(cached_sites[version.weights_hash]) < SITE_COUNT * 2 / 3


def measure_version_uploads(monkeypatch, pairs):
    """Return the times at which site 0 sent the first staged version to its neighbors."""
    scenario = create_scenario(SITE_COUNT, train_ms=1000)
    links = tuple(
        replace(scenario.links[0], a=f"s{a:03}", b=f"s{b:03}", mbit_s=2, rtt_ms=10)
        for a, b in pairs
    )
    walk = WalkSettings(publish_interval_s=20.0)
    schedule = Schedule(0, replace(scenario, links=links), walk, parameter_count=200_000)
    simulation, upload_times = Simulation(schedule), []
    send_blob = WeightServer._send_blob

    def record_upload(server, origin, request, *arguments):
        is_staged = request.weights_hashes != [simulation.initial_weights.weights_hash]
        if server._context.site == 0 and request.priority == PUBLICATION_PRIORITY and is_staged:
            upload_times.append(simulation.loop.now)
        send_blob(server, origin, request, *arguments)

    monkeypatch.setattr(WeightServer, "_send_blob", record_upload)
    simulation.start()
    engines = [host.engine for host in simulation.hosts.values()]
    assert simulation.loop.run_until(
        lambda: all(has_staged_version(engine) for engine in engines), 120
    )
    return upload_times


def test_hub_limits_its_uploads_to_sites_that_have_other_neighbors(monkeypatch):
    spokes = [(0, site) for site in range(1, SITE_COUNT)]
    ring = [(site, site % (SITE_COUNT - 1) + 1) for site in range(1, SITE_COUNT)]
    upload_times = measure_version_uploads(monkeypatch, spokes + ring)
    assert 1 <= sum(time < upload_times[0] + 0.5 for time in upload_times) <= 4


def test_hub_of_a_star_uploads_to_all_sites_at_once(monkeypatch):
    upload_times = measure_version_uploads(monkeypatch, [(0, i) for i in range(1, SITE_COUNT)])
    assert len(upload_times) > 8
    assert upload_times[-1] - upload_times[0] < 0.5


def record_replies(monkeypatch):
    replies, send_blob = [], WeightServer._send_blob

    def record_reply(server, origin, request, weights_hash, base_hash, blob):
        replies.append((origin, request.priority, base_hash))
        send_blob(server, origin, request, weights_hash, base_hash, blob)

    monkeypatch.setattr(WeightServer, "_send_blob", record_reply)
    return replies


def test_versions_and_prefetches_travel_as_diffs_from_a_stored_version(monkeypatch):
    simulation = start_simulation(0, publish_interval_s=5.0)
    simulation.loop.run_for(2)
    replies = record_replies(monkeypatch)
    simulation.loop.run_for(12)
    assert {priority < PUBLICATION_PRIORITY for _, priority, _ in replies} == {False, True}
    assert all(base_hash is not None for _, _, base_hash in replies)


def test_site_with_a_damaged_base_gets_the_next_version_in_full():
    simulation = start_simulation(0, publish_interval_s=5.0)
    simulation.loop.run_for(2)
    for host in list(simulation.hosts.values())[::2]:
        version = host.engine.publisher.list_published()[-1]
        name = find_snapshot_name(host.store.blobs, version.weights_hash)
        host.store.damage_blob(name, host.store.read_blob(name)[:-100])
    assert simulation.loop.run_until(lambda: simulation.checker.chosen[-1].published.step, 60)
    version = simulation.checker.chosen[-1].published
    simulation.loop.run_for(2)
    assert all(
        version in host.engine.publisher.list_published() for host in simulation.hosts.values()
    )


def test_one_slow_site_does_not_lengthen_the_timeouts_of_the_others():
    simulation = start_simulation(0, slow_sites=[5])
    timeouts_s = [host.engine.weights.get_stall_timeout_s() for host in simulation.hosts.values()]
    assert timeouts_s.pop(5) > 3.6
    assert max(timeouts_s) < 2.2


@pytest.mark.parametrize(("mbit_s", "is_visited"), [(0.2, True), (0.001, False)])
def test_walk_completes_rounds_beside_a_very_slow_site(mbit_s, is_visited):
    simulation = start_simulation(0, slow_sites=[5], slow_mbit_s=mbit_s)
    assert simulation.loop.run_until(lambda: simulation.event_counts["saved"] > 3 * SITE_COUNT, 240)
    authors = {record.author for record in simulation.checker.chosen if record.visit}
    assert authors | {5} == set(range(SITE_COUNT))
    assert (5 in authors) == is_visited


def test_source_of_a_damaged_snapshot_finds_the_damage_and_drops_its_file():
    simulation = start_simulation(0, publish_interval_s=1000.0)
    source, requester = simulation.hosts[0], simulation.hosts[1].engine
    weights = Weights(simulation.initial_weights.values + 1)
    source.engine.weights.add(CachedWeights(weights))
    source.engine.weights.collect_garbage = lambda get_pinned_hashes: None
    source.engine.weights.store(weights.weights_hash)
    simulation.loop.run_for(6)
    name = find_snapshot_name(source.store.blobs, weights.weights_hash)
    source.store.write_blob(name, source.store.read_blob(name)[:-1])
    requester.weights._fetcher._version_hashes.clear()
    requester.weights._fetcher.observe_versions = lambda *hashes: None

    def is_file_dropped():
        requester.weights.require("test", weights.weights_hash, lambda: [[0]], PUBLICATION_PRIORITY)
        return not source.engine.weights.has_file(weights.weights_hash)

    assert simulation.loop.run_until(is_file_dropped, 5)
    assert simulation.event_counts["weights_rejected"] == 1


@pytest.mark.parametrize("seed", range(3))
def test_receiver_that_stops_before_it_relays_the_proposal_is_replaced_at_once(monkeypatch, seed):
    # The receiver is the only relay to the acceptors.
    monkeypatch.setattr("parallax_walk.overlay.paths.EXTRA_COPY_PENALTY", 1000.0)
    monkeypatch.setattr(
        "parallax_walk.engine.routing.network.choose_distributor",
        lambda view, source, preferred: preferred,
    )
    simulation = start_simulation(seed)
    slot = get_newest_record(simulation).slot
    while get_newest_record(simulation).slot <= slot + 1:
        assert simulation.loop.now < 120
        simulation.loop.run_for(0.001)
    simulation.stop_site(get_newest_record(simulation).next_holder.site, is_silent=False)
    assert simulation.loop.run_until(lambda: simulation.event_counts["regenerated"], 0.9)
