"""Diffs of several chunks that arrive only in part, on a simulated clock."""

import gc
from collections import defaultdict

import pytest
from msgspec.structs import replace

from parallax_walk.adapter.chunk_codec import CHUNK_LENGTH
from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.weights.diff_inbox import DiffInbox
from parallax_walk.engine.weights.diff_sender import UpdatePush
from parallax_walk.testbed.scenario import create_scenario
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation

SITE_COUNT = 16


class InterruptedHandoff:
    """Runs until a handoff, whose diff loses all but its first chunk where `is_dropped_at`."""

    def __init__(self, monkeypatch, seed, mbit_s, is_dropped_at):
        # Splits a diff of 40 kB into several chunks also on a direct link.
        monkeypatch.setattr("parallax_walk.engine.routing.network.CHUNK_DURATION_S", 0.005)
        scenario = create_scenario(SITE_COUNT, train_ms=300)
        sites = tuple(replace(site, uplink_mbit_s=mbit_s) for site in scenario.sites)
        links = tuple(replace(link, mbit_s=mbit_s, rtt_ms=10) for link in scenario.links)
        scenario = replace(scenario, sites=sites, links=links)
        schedule = Schedule(seed, scenario, WalkSettings(), parameter_count=200_000)
        self.simulation = simulation = Simulation(schedule)
        self.record = None
        self.dropped_count = 0
        receive_chunk = DiffInbox.receive_chunk

        def filter_chunk(inbox, author, chunk):
            tail = simulation.hosts[author].engine.replica.latest.chain.tail
            if self.record is None and tail.step == 10 and tail.author == author:
                self.record, self.diff_id = tail, chunk.diff_id
            if (
                self.record is not None
                and (author, chunk.diff_id) == (self.record.author, self.diff_id)
                and chunk.index > 0
                and is_dropped_at(inbox._context.site, self.record)
            ):
                self.dropped_count += 1
            else:
                receive_chunk(inbox, author, chunk)

        monkeypatch.setattr(DiffInbox, "receive_chunk", filter_chunk)
        simulation.start()
        while not self.dropped_count and simulation.loop.now < 60:
            simulation.loop.run_for(0.05)
        assert self.dropped_count

    def assert_committed_within(self, duration_s):
        self.simulation.loop.run_for(duration_s)
        assert self.simulation.checker.chosen[-1].step >= self.record.step + 2
        assert not self.simulation.event_counts["regeneration_started"]


@pytest.mark.parametrize("seed", range(3))
def test_receiver_fetches_a_diff_that_broke_off(monkeypatch, seed):
    # At 2 Mb/s the reply spans several polls of the fetcher.
    handoff = InterruptedHandoff(
        monkeypatch, seed, 2, lambda site, record: site == record.next_holder.site
    )
    handoff.assert_committed_within(10)


@pytest.mark.parametrize("seed", range(3))
def test_diff_that_only_the_receiver_has_is_committed_after_its_author_stops(monkeypatch, seed):
    handoff = InterruptedHandoff(
        monkeypatch, seed, 20, lambda site, record: site != record.next_holder.site
    )
    handoff.simulation.loop.run_for(0.2)
    handoff.simulation.stop_site(handoff.record.author, is_silent=False)
    handoff.assert_committed_within(2.5)


def test_no_site_gets_a_diff_twice_when_the_acceptors_change(monkeypatch):
    diff_ids, receive_chunk = defaultdict(set), DiffInbox.receive_chunk

    def record_chunk(inbox, author, chunk):
        diff_ids[inbox._context.site, chunk.base_hash].add(chunk.diff_id)
        receive_chunk(inbox, author, chunk)

    monkeypatch.setattr(DiffInbox, "receive_chunk", record_chunk)
    scenario = create_scenario(SITE_COUNT, train_ms=300)
    simulation = Simulation(Schedule(0, scenario, WalkSettings(placement="route")))
    simulation.start()
    assert simulation.loop.run_until(lambda: simulation.event_counts["saved"] >= 30, 60)
    assert sum(record.closes_term for record in simulation.checker.chosen) > 4
    assert {len(ids) for ids in diff_ids.values()} == {1}


def test_diffs_of_several_segments_are_applied_and_saved():
    scenario = create_scenario(8, train_ms=300)
    schedule = Schedule(0, scenario, WalkSettings(), parameter_count=3 * CHUNK_LENGTH + 1)
    simulation = Simulation(schedule)
    simulation.start()
    assert simulation.loop.run_until(lambda: simulation.event_counts["saved"] >= 4, 10)
    assert not simulation.event_counts["diff_rejected"] + simulation.event_counts["visit_failed"]


def test_a_finished_turn_frees_its_weights_without_a_garbage_collection():
    simulation = Simulation(Schedule(0, create_scenario(8, train_ms=300), WalkSettings()))
    gc.collect()
    gc.disable()
    try:
        simulation.start()
        assert simulation.loop.run_until(lambda: simulation.event_counts["saved"] >= 6, 10)
        assert sum(type(item) is UpdatePush for item in gc.get_objects()) <= 1
    finally:
        gc.enable()
