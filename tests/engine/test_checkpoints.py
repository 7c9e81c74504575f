"""How upcoming sites get their starting weights under lookahead, on a simulated clock."""

from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.checkpoints import cohorts, distributor
from parallax_walk.engine.checkpoints.cohorts import group_by_base
from parallax_walk.engine.checkpoints.delivery import Delivery
from parallax_walk.engine.checkpoints.messages import CheckpointRequest, DeltaChunk, Timing
from parallax_walk.engine.messages import Propose
from parallax_walk.engine.visits.schedule import Schedule as TurnSchedule
from parallax_walk.testbed.scenario import create_scenario
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.testbed.simulator.trainer import SimulatedTrainer

SITE_COUNT, DEPTH = 32, 12


@pytest.fixture(params=["tail", "no tail"])
def has_tail(request, monkeypatch):
    monkeypatch.setattr(cohorts, "MAX_TAIL_DEPTH", DEPTH if request.param == "tail" else 0)
    return request.param == "tail"


@pytest.fixture
def no_tail(monkeypatch):
    monkeypatch.setattr(cohorts, "MAX_TAIL_DEPTH", 0)


class RecordedSimulation(Simulation):
    """Records the chunks that sites receive, and the weights on which they start."""

    def __init__(
        self,
        monkeypatch,
        depth=DEPTH,
        scenario=None,
        parameter_count=4000,
        is_private=True,
        **settings,
    ):
        scenario = scenario or create_scenario(SITE_COUNT, train_ms=800)
        links = tuple(replace(link, mbit_s=100, rtt_ms=4) for link in scenario.links)
        schedule = Schedule(0, replace(scenario, links=links), WalkSettings(**settings))
        schedule = replace(schedule, privacy=replace(schedule.privacy, enabled=is_private))
        super().__init__(replace(schedule, parameter_count=parameter_count, lookahead_depth=depth))
        self.chunks, self.start_weights = [], {}
        start_visit = SimulatedTrainer.start_visit

        def record_start(trainer, manifest, weights, step, position, *arguments, **keywords):
            self.start_weights[trainer._host.site, position] = weights
            start_visit(trainer, manifest, weights, step, position, *arguments, **keywords)

        monkeypatch.setattr(SimulatedTrainer, "start_visit", record_start)
        self.start()
        for site, host in self.hosts.items():
            host.engine.context.network.subscribe(
                DeltaChunk, lambda origin, chunk, site=site: self.chunks.append((site, chunk))
            )

    def run_updates(self, count, timeout_s=60):
        """Return the next `count` updates, each checked against the weights that it trained on."""
        chosen, first_slot = self.checker.chosen, self.checker.chosen[-1].slot
        step = chosen[-1].step + count
        assert self.loop.run_until(lambda: self.checker.chosen[-1].step >= step, timeout_s)
        updates = [item for item in self.checker.chosen if item.visit and item.slot > first_slot]
        for record in updates:
            weights = self.start_weights[record.author, record.visit.data_position]
            ancestor = record.visit.ancestor
            exact = self.checker.history._weights[ancestor.weights_hash]
            errors = weights.values - exact.values
            assert np.abs(errors).max() <= ancestor.grid_multiple // 2
            assert weights.grid_step == exact.grid_step
        return updates

    def list_acceptors(self):
        return [voter.site for voter in self.checker.chosen[-1].child_acceptors]


def get_mean_age(updates):
    return sum(item.step - 1 - item.visit.ancestor.step for item in updates) / len(updates)


def test_cohort_shares_one_delta_from_its_previous_checkpoint(monkeypatch, no_tail):
    simulation = RecordedSimulation(monkeypatch)
    # The tour is redrawn for the third round, and its cohorts need two rounds for a common base.
    simulation.run_updates(3 * SITE_COUNT)
    simulation.chunks.clear()
    simulation.run_updates(2 * SITE_COUNT)
    earlier = {(site, chunk.weights_hash) for site, chunk in simulation.chunks}
    simulation.chunks.clear()
    simulation.run_updates(SITE_COUNT)
    chunks = simulation.chunks
    assert all(chunk.is_checkpoint for _, chunk in chunks)
    assert max(Counter(site for site, _ in chunks).values()) <= 2
    assert len({(chunk.weights_hash, chunk.base_hash) for _, chunk in chunks}) < len(chunks) / 2
    for site, chunk in chunks:
        assert (site, chunk.base_hash) in earlier
        earlier.add((site, chunk.weights_hash))


@pytest.mark.parametrize("is_private", [True, False])
def test_only_private_checkpoints_are_rounded_and_by_less_than_their_age(
    monkeypatch, no_tail, is_private
):
    simulation = RecordedSimulation(monkeypatch, is_private=is_private)
    first_updates = simulation.run_updates(SITE_COUNT)
    assert first_updates[0].visit.ancestor.grid_multiple == 1
    acceptors = simulation.list_acceptors()
    updates = [item for item in simulation.run_updates(SITE_COUNT) if item.author not in acceptors]
    multiples = {record.visit.ancestor.grid_multiple for record in updates}
    # The stand-in's update has a variance of 2/3, so half of 12 allows a multiple of about 7.
    assert max(multiples) in ((5, 7) if is_private else (1,))


@pytest.mark.parametrize("publish_interval_s", [600.0, 2.0])
def test_large_base_is_kept_as_a_snapshot_unless_a_version_is_recent(
    monkeypatch, no_tail, publish_interval_s
):
    monkeypatch.setattr(cohorts, "MAX_SMALL_BASE_SIZE", 0)
    scenario, is_kept = create_scenario(12, train_ms=800), publish_interval_s > 2
    simulation = RecordedSimulation(monkeypatch, 6, scenario, publish_interval_s=publish_interval_s)
    simulation.run_updates(36)
    simulation.chunks.clear()
    simulation.run_updates(24)
    versions = {record.published.weights_hash for record in simulation.checker.chosen}
    assert bool({chunk.base_hash for _, chunk in simulation.chunks} - {*versions, None}) == is_kept
    bases = [host.engine._start_weights._base for host in simulation.hosts.values()]
    assert any(isinstance(base[1], bytes) for base in bases if base) == is_kept
    assert not simulation.event_counts["weights_rejected"]


def test_mean_age_is_the_depth_and_no_barrier_forms(monkeypatch, has_tail):
    simulation = RecordedSimulation(monkeypatch)
    simulation.run_updates(2 * SITE_COUNT)
    updates = simulation.run_updates(2 * SITE_COUNT)
    assert 0.75 * DEPTH <= get_mean_age(updates) <= 1.25 * DEPTH
    for start in range(len(updates) - DEPTH):
        assert len({item.visit.ancestor.step for item in updates[start : start + DEPTH + 1]}) >= 3
    assert any(not chunk.is_checkpoint for _, chunk in simulation.chunks) == has_tail
    assert not simulation.event_counts["early_visit_dropped"]
    assert not simulation.event_counts["fetch_timed_out"]


def test_sites_leave_an_acceptor_whose_checkpoints_are_lost(monkeypatch, has_tail):
    simulation = RecordedSimulation(monkeypatch)
    simulation.run_updates(SITE_COUNT)
    started_at = simulation.loop.now
    simulation.run_updates(2 * SITE_COUNT)
    duration_s, silent_sites = simulation.loop.now - started_at, simulation.list_acceptors()[:3]
    send_delta = Delivery._send_delta

    def drop_delta(delivery, *arguments):
        if delivery._context.site not in silent_sites:
            send_delta(delivery, *arguments)

    monkeypatch.setattr(Delivery, "_send_delta", drop_delta)
    updates = simulation.run_updates(4 * SITE_COUNT)
    assert len({record.author for record in updates}) == SITE_COUNT
    simulation.run_updates(2 * SITE_COUNT, timeout_s=1.5 * duration_s)


def test_walk_continues_when_acceptors_and_bases_are_lost(monkeypatch, has_tail):
    simulation = RecordedSimulation(monkeypatch)
    simulation.run_updates(SITE_COUNT)
    acceptors = simulation.list_acceptors()
    others = [site for site in range(SITE_COUNT) if site not in acceptors]
    for site in (*acceptors[:2], *others[:3]):
        simulation.stop_site(site, is_silent=False)
    simulation.run_updates(SITE_COUNT // 2)
    for site in (*acceptors[:2], *others[:3]):
        simulation.start_site(site)
    updates = simulation.run_updates(3 * SITE_COUNT)
    assert len({record.author for record in updates}) == SITE_COUNT


@pytest.mark.parametrize("damages_checkpoint", [True, False])
def test_damaged_delta_is_rejected_and_requested_again(monkeypatch, damages_checkpoint):
    monkeypatch.setattr(cohorts, "MAX_TAIL_DEPTH", DEPTH)
    simulation, send_delta, damaged = RecordedSimulation(monkeypatch), Delivery._send_delta, []
    simulation.run_updates(SITE_COUNT)

    def damage_delta(delivery, is_checkpoint, weights_hash, base_hash, delta):
        if is_checkpoint == damages_checkpoint and len(damaged) < 3:
            damaged.append(weights_hash)
            middle = len(delta) // 2
            delta = delta[:middle] + bytes([delta[middle] ^ 4]) + delta[middle + 1 :]
        send_delta(delivery, is_checkpoint, weights_hash, base_hash, delta)

    monkeypatch.setattr(Delivery, "_send_delta", damage_delta)
    updates = simulation.run_updates(3 * SITE_COUNT)
    assert simulation.event_counts["weights_rejected"]
    assert len({record.author for record in updates}) == SITE_COUNT


def test_site_too_slow_for_a_tail_gets_none_and_trains_also_after_an_election(monkeypatch):
    scenario, site, events = create_scenario(40, train_ms=400), 21, Counter()
    sites = list(scenario.sites)
    sites[site] = replace(sites[site], uplink_mbit_s=0.6)
    simulation = RecordedSimulation(monkeypatch, 10, replace(scenario, sites=tuple(sites)), 20_000)
    simulation.run_updates(40)
    # The visit that is under way may have been planned before the walk's rate was known.
    position = simulation.checker.chosen[-1].position
    positions = simulation.checker.last_update_positions
    assert simulation.loop.run_until(lambda: positions[site] > position, 10)
    simulation.chunks.clear()
    simulation.listeners.append(lambda now, origin, event, fields: events.update([(origin, event)]))
    simulation.run_updates(120)
    tail_sites = {item for item, chunk in simulation.chunks if not chunk.is_checkpoint}
    assert site not in tail_sites and tail_sites >= set(range(site))
    assert events[site, "early_visit_started"] >= 2 and events[site, "saved"] >= 2
    # The holder stops while the slow site's checkpoint is on its way.
    while not simulation.hosts[site].engine._start_weights.is_busy:
        assert simulation.loop.now < 60
        simulation.loop.run_for(0.01)
    tails = (host.engine.replica.latest.chain.tail for host in simulation.hosts.values())
    tail = max(tails, key=lambda record: record.slot)
    simulation.stop_site(tail.next_holder.site, is_silent=False)
    record = next(item for item in simulation.run_updates(80) if item.author == site)
    assert record.epoch > tail.epoch and not events[site, "early_visit_dropped"]
    assert record.step - record.visit.ancestor.step <= 40


def test_published_version_is_the_base_if_the_acceptors_keep_none(monkeypatch, no_tail):
    monkeypatch.setattr(distributor, "BASE_BUDGET_BYTES", 0)
    simulation = RecordedSimulation(monkeypatch, publish_interval_s=2.0)
    simulation.run_updates(2 * SITE_COUNT)
    simulation.chunks.clear()
    simulation.run_updates(SITE_COUNT)
    published = {record.published.weights_hash for record in simulation.checker.chosen}
    assert {chunk.base_hash for _, chunk in simulation.chunks} <= published
    assert simulation.checker.chosen[-1].published.step > SITE_COUNT


def test_acceptors_forget_the_bases_of_earlier_rounds(monkeypatch, no_tail):
    simulation = RecordedSimulation(monkeypatch)
    simulation.run_updates(6 * SITE_COUNT)
    counts = [len(host.engine._distributor._bases) for host in simulation.hosts.values()]
    assert 0 < sum(counts) <= SITE_COUNT


def test_few_sites_with_different_bases_share_an_older_one():
    bases = {0: [b"a", b"version", None], 1: [b"b", b"version", None], 2: [None]}
    assert group_by_base(bases) == {b"version": [0, 1], None: [2]}
    bases = {site: [b"a", b"version", b"version", None] for site in range(3)}
    assert group_by_base(bases) == {b"a": [0, 1, 2]}
    bases = {site: [b"a" if site else b"b", b"version", None] for site in range(9)}
    assert group_by_base(bases) == {b"a": [*range(1, 9)], b"version": [0]}


def test_only_sites_near_their_start_prepare_a_trainer(monkeypatch, has_tail):
    sites = set()
    monkeypatch.setattr(
        SimulatedTrainer, "prepare_visit", lambda trainer, *_: sites.add(trainer._host.site)
    )
    simulation = RecordedSimulation(monkeypatch, 4, create_scenario(SITE_COUNT, train_ms=4000))
    assert simulation.loop.run_until(lambda: simulation.checker.chosen[-1].step, 60)
    assert 5 <= len(sites) <= 12
    simulation.run_updates(4)
    assert len(sites) <= 20


def test_site_behind_a_slow_link_starts_its_first_visit_early(monkeypatch, no_tail):
    simulation = RecordedSimulation(monkeypatch, 6)
    simulation.run_updates(8)
    engine = simulation.hosts[simulation.list_acceptors()[0]].engine
    context, record = engine.context, engine.replica.latest.chain.entries[-1]
    schedule = TurnSchedule(context, record)
    monkeypatch.setattr(cohorts, "get_data_position", lambda *_: 0)
    monkeypatch.setattr(cohorts, "measure_interval_s", lambda _: 0)
    fast = cohorts.plan_timing(context, schedule)
    rate = cohorts.CHECKPOINT_SIZE_SHARE * context.snapshot_size / schedule.turnaround_s
    monkeypatch.setattr(context.network, "get_path_rate", lambda _: rate)
    slow = cohorts.plan_timing(context, schedule)
    assert fast.checkpoint_distance == 6 and slow.checkpoint_distance == 12
    assert (fast.cohort - slow.cohort) % (SITE_COUNT // 2) == slow.lead_cohort_count == 3
    # A site stays in the cohort for which it has asked.
    assert cohorts.plan_timing(context, schedule, fast) == fast


def test_base_that_another_group_evicts_is_not_loaded(monkeypatch, no_tail):
    simulation = RecordedSimulation(monkeypatch, 4, create_scenario(9, train_ms=800))
    simulation.run_updates(18)
    create_delivery = distributor.Distributor._create_delivery

    def evict_bases(source, *arguments):
        source._bases.clear()
        return create_delivery(source, *arguments)

    monkeypatch.setattr(distributor.Distributor, "_create_delivery", evict_bases)
    simulation.run_updates(18)


def test_checkpoint_does_not_wait_for_its_commit(monkeypatch, no_tail):
    simulation = RecordedSimulation(monkeypatch, 6, create_scenario(16, train_ms=800))
    simulation.run_updates(16)
    records, send_checkpoint = [], Delivery.send_checkpoint

    def record_checkpoint(delivery, *arguments):
        records.append((delivery._record, simulation.checker.chosen[-1]))
        send_checkpoint(delivery, *arguments)

    monkeypatch.setattr(Delivery, "send_checkpoint", record_checkpoint)
    simulation.run_updates(8)
    assert any(record.slot > chosen.slot for record, chosen in records)
    assert not simulation.event_counts["early_visit_dropped"]


def test_overdue_retries_of_a_cohort_share_one_checkpoint(monkeypatch, no_tail):
    simulation = RecordedSimulation(monkeypatch, 4, create_scenario(16, train_ms=800))
    simulation.run_updates(8)
    acceptors = simulation.list_acceptors()
    source, counts = simulation.hosts[acceptors[0]].engine._distributor, []
    sites = [site for site in simulation.hosts if site not in acceptors][:4]
    send_deltas = source._send_deltas

    def record_deltas(checkpoint, items, *arguments, **keywords):
        counts.append(sum(item.request.request_id == -1 for item in items.values()))
        send_deltas(checkpoint, items, *arguments, **keywords)

    source._send_deltas = record_deltas
    for site in sites:
        source._receive_request(site, CheckpointRequest(-1, 0, Timing(99, 4, 64, None), [], True))
        simulation.loop.run_for(0.03)
    simulation.loop.run_for(0.2)
    assert [count for count in counts if count] == [4]


def test_acceptor_leaves_a_checkpoint_that_an_election_discards(monkeypatch, no_tail):
    simulation = RecordedSimulation(monkeypatch, 6, create_scenario(16, train_ms=800))
    simulation.run_updates(16)
    site, links = simulation.list_acceptors()[-1], simulation.links
    engine = simulation.hosts[site].engine
    # The acceptor is cut off when it gets the token, so only its own log has its update.
    engine.context.network.subscribe(Propose, lambda *_: cut_off_holder())
    directions = []

    def cut_off_holder():
        is_holder = engine.replica.latest.chain.tail.next_holder.site == site
        if is_holder and engine._lookahead.has_result and not directions:
            directions.extend(x for end in links.list_crossing([site]) for x in (end, end.peer))
            links.set_cut(directions, True)

    logged = engine._distributor._logged
    assert simulation.loop.run_until(lambda: directions and logged.find_head().author == site, 30)
    discarded = logged.find_head()
    assert simulation.loop.run_until(lambda: logged.require(discarded), 5)
    assert simulation.loop.run_until(lambda: simulation.checker.chosen[-1].epoch, 30)
    links.set_cut(directions, False)
    assert simulation.loop.run_until(lambda: engine.replica.anchor.epoch, 30)
    assert discarded not in simulation.checker.chosen
    # The discarded record is later than this one, and must not stand in for it.
    earlier = simulation.checker.chosen[discarded.slot - 1]
    assert simulation.loop.run_until(lambda: logged.require(earlier), 10)
    assert logged.require(earlier).record.hash != discarded.hash
    simulation.run_updates(16)


def test_site_gets_a_tail_if_its_link_carries_the_planned_rate(monkeypatch):
    simulation = RecordedSimulation(monkeypatch, 6, create_scenario(12, train_ms=800))
    simulation.run_updates(8)
    engine = simulation.hosts[simulation.list_acceptors()[0]].engine
    context, entry = engine.context, engine.replica.latest.chain.entries[-1]
    schedule = TurnSchedule(context, entry)
    for share, has_tail in ((1.0, False), (0.65, True)):
        rate = entry.record.diff_size / schedule.interval_s / share
        monkeypatch.setattr(context.network, "get_path_rate", lambda _, rate=rate: rate)
        assert (cohorts.plan_timing(context, schedule).tail_distance is not None) == has_tail
