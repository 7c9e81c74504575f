"""Sending most of a checkpoint before it is due, on a simulated clock."""

import math
from functools import partial
from statistics import fmean

import pytest
from msgspec.structs import replace

from parallax_walk.engine.checkpoints import cohorts, start_weights, waiting
from parallax_walk.engine.checkpoints.delivery import PREFETCH_PRIORITY, Delivery
from parallax_walk.engine.checkpoints.messages import CheckpointRequest, DeltaChunk
from parallax_walk.testbed.scenario import create_scenario
from tests.engine.test_checkpoints import RecordedSimulation

SITE_COUNT, DEPTH = 24, 6


class PrefetchSimulation(RecordedSimulation):
    """By default, a download takes 40 ms on each link."""

    def __init__(self, monkeypatch, train_ms=200, mbit_s=2.0):
        monkeypatch.setattr(cohorts, "MAX_TAIL_DEPTH", 0)
        monkeypatch.setattr(cohorts, "MIN_PREFETCH_COHORT_SIZE", 2)
        # With equal links and cohorts of two, a download that is long enough would fill the links.
        monkeypatch.setattr(cohorts, "MIN_PREFETCH_DOWNLOAD_SHARE", 0)
        scenario = create_scenario(SITE_COUNT, train_ms=train_ms)
        sites = tuple(replace(site, uplink_mbit_s=mbit_s) for site in scenario.sites)
        super().__init__(monkeypatch, DEPTH, replace(scenario, sites=sites), 20_000)
        self.run_updates(SITE_COUNT, timeout_s=200)
        # The sites, the size and the send time of each delta.
        self.prefetches, self.checkpoints, send_delta = [], [], Delivery._send_delta

        def record_delta(delivery, *arguments):
            deltas = self.prefetches if is_prefetch(delivery) else self.checkpoints
            deltas.append((set(delivery._sites), len(arguments[-1]), self.loop.now))
            send_delta(delivery, *arguments)

        monkeypatch.setattr(Delivery, "_send_delta", record_delta)


def is_prefetch(delivery):
    return delivery._priority == PREFETCH_PRIORITY


def get_mean_size(deltas):
    return fmean(size for _, size, _ in deltas)


def test_most_of_a_checkpoint_is_sent_before_it_is_due(monkeypatch):
    simulation = PrefetchSimulation(monkeypatch)
    updates = simulation.run_updates(2 * SITE_COUNT)
    assert len(simulation.prefetches) >= 0.5 * len(simulation.checkpoints)
    assert get_mean_size(simulation.checkpoints) <= 0.75 * get_mean_size(simulation.prefetches)
    assert fmean(record.visit.ancestor.max_age for record in updates) <= DEPTH + 1
    for name in ("fetch_timed_out", "weights_rejected", "early_visit_dropped"):
        assert not simulation.event_counts[name]


def test_no_prefetch_is_sent_with_long_visits(monkeypatch):
    simulation = PrefetchSimulation(monkeypatch, train_ms=1500)
    simulation.run_updates(SITE_COUNT)
    assert simulation.checkpoints and not simulation.prefetches


def test_no_prefetch_is_sent_with_full_links(monkeypatch):
    """A checkpoint for two sites takes 0.4 s, which is 40% of a link at 0.5 s between updates.

    The first round is slower than that, and its estimates last into the second.
    """
    simulation, min_interval_s = PrefetchSimulation(monkeypatch, mbit_s=0.2), 0.5
    full_link_leads = []

    def record_lead(context, schedule, *arguments):
        lead = cohorts.plan_prefetch_lead(context, schedule, *arguments)
        if cohorts.measure_interval_s(schedule.record) < min_interval_s:
            full_link_leads.append(lead)
        return lead

    monkeypatch.setattr(waiting, "plan_prefetch_lead", record_lead)
    simulation.run_updates(SITE_COUNT)
    assert not any(full_link_leads)
    for items in (simulation.checkpoints, simulation.prefetches):
        items.clear()
    simulation.run_updates(SITE_COUNT)
    assert simulation.checkpoints and not simulation.prefetches
    # The limit on the links' share must suffice, although the walk is also slower than planned.
    monkeypatch.setattr(cohorts, "MAX_PREFETCH_INTERVAL_RATIO", math.inf)
    decision_count = len(full_link_leads)
    assert simulation.loop.run_until(lambda: len(full_link_leads) >= decision_count + 50, 60)
    assert not any(full_link_leads)


def test_no_prefetch_is_sent_while_the_token_is_the_limit(monkeypatch):
    simulation = PrefetchSimulation(monkeypatch)
    monkeypatch.setattr(cohorts, "measure_interval_s", lambda record: 0.15)
    simulation.run_updates(SITE_COUNT // 2)
    simulation.prefetches.clear()
    simulation.run_updates(SITE_COUNT)
    assert not simulation.prefetches


def test_site_of_release_0_6_0_gets_no_prefetch(monkeypatch):
    simulation = PrefetchSimulation(monkeypatch)
    monkeypatch.setattr(
        start_weights,
        "CheckpointRequest",
        lambda *fields, accepts_prefetch: CheckpointRequest(*fields),
    )
    simulation.run_updates(SITE_COUNT)
    simulation.prefetches.clear()
    simulation.run_updates(SITE_COUNT)
    assert not simulation.prefetches


@pytest.mark.parametrize("fault", ["lost", "damaged"])
def test_site_asks_again_after_a_faulty_prefetch(monkeypatch, fault):
    simulation = PrefetchSimulation(monkeypatch)
    send_delta, faulty_sites = Delivery._send_delta, []

    def send_faulty_delta(delivery, *arguments):
        *fields, delta = arguments
        if is_prefetch(delivery) and len(faulty_sites) < 4:
            faulty_sites.extend(delivery._sites)
            if fault == "lost":
                return
            delta = delta[:1000] + bytes([delta[1000] ^ 4]) + delta[1001:]
        send_delta(delivery, *fields, delta)

    monkeypatch.setattr(Delivery, "_send_delta", send_faulty_delta)
    # The timeout for a lost prefetch is about as long as a round.
    updates = simulation.run_updates(4 * SITE_COUNT)
    assert faulty_sites and len({record.author for record in updates}) == SITE_COUNT
    assert simulation.event_counts["fetch_timed_out" if fault == "lost" else "weights_rejected"]


def test_checkpoint_that_overtakes_its_prefetch_waits_for_it(monkeypatch):
    simulation = PrefetchSimulation(monkeypatch)
    held, are_attempts_kept = {}, []

    def reorder_chunks(receiver, origin, chunk):
        """Hold a prefetch back until the checkpoint has arrived. Each is one chunk."""
        attempt = receiver._attempt
        if attempt and not attempt.target:
            held[receiver] = origin, chunk
            return
        receiver._receive_chunk(origin, chunk)
        if receiver in held:
            receiver._receive_chunk(*held.pop(receiver))
            are_attempts_kept.append(receiver._attempt is attempt)

    for host in simulation.hosts.values():
        handler = partial(reorder_chunks, host.engine._start_weights)
        host.engine.context.network._handlers[DeltaChunk] = [handler]
    simulation.run_updates(SITE_COUNT)
    assert are_attempts_kept and all(are_attempts_kept)
