"""Which upcoming sites get diffs and versions, and how they apply them, on a simulated clock."""

from collections import Counter

from msgspec.structs import replace

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.versions import archive
from parallax_walk.engine.weights import diff_inbox
from parallax_walk.engine.weights.diff_inbox import DiffInbox
from parallax_walk.engine.weights.recipients import FollowerPolicy
from parallax_walk.overlay.router import LEDGER_PRIORITY, TOKEN_PRIORITY
from parallax_walk.testbed.scenario import create_scenario
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.walk.state import MAX_ROUTE_LENGTH, decode_walk_state

SITE_COUNT, SLOW_SITE = 40, 21


def start_simulation(slow_mbit_s=None, lookahead_depth=10, publish_interval_s=120.0):
    scenario = create_scenario(SITE_COUNT, train_ms=400)
    sites = list(scenario.sites)
    sites[SLOW_SITE] = replace(sites[SLOW_SITE], uplink_mbit_s=slow_mbit_s)
    links = tuple(replace(link, mbit_s=100, rtt_ms=4) for link in scenario.links)
    scenario = replace(scenario, sites=tuple(sites), links=links)
    settings = WalkSettings(publish_interval_s=publish_interval_s)
    schedule = Schedule(0, scenario, settings, parameter_count=20_000)
    simulation = Simulation(replace(schedule, lookahead_depth=lookahead_depth))
    simulation.start()
    return simulation


def run_to_step(simulation, step):
    assert simulation.loop.run_until(lambda: simulation.checker.chosen[-1].step >= step, 60)


def test_followers_are_more_urgent_than_the_ledger_and_versions():
    for depth in (0, 10):
        simulation = start_simulation(lookahead_depth=depth)
        engine = simulation.hosts[0].engine
        policy = FollowerPolicy(engine.context, engine.replica.latest.chain)
        for get_priority in (policy.get_diff_priority, policy.get_fetch_priority):
            priorities = [get_priority(distance) for distance in range(MAX_ROUTE_LENGTH)]
            assert min(priorities) >= TOKEN_PRIORITY and max(priorities) < LEDGER_PRIORITY


def test_site_too_slow_for_the_diffs_gets_none_and_still_trains_and_saves(monkeypatch):
    chunk_counts, receive_chunk = Counter(), DiffInbox.receive_chunk

    def count_chunk(inbox, author, chunk):
        chunk_counts[inbox._context.site] += author != inbox._context.site
        receive_chunk(inbox, author, chunk)

    monkeypatch.setattr(DiffInbox, "receive_chunk", count_chunk)
    simulation = start_simulation(slow_mbit_s=0.6)
    run_to_step(simulation, SITE_COUNT)
    chunk_counts.clear()
    events = Counter()
    simulation.listeners.append(lambda now, site, event, fields: events.update([(site, event)]))
    run_to_step(simulation, 4 * SITE_COUNT)
    assert chunk_counts[SLOW_SITE] == 0 < min(chunk_counts[site] for site in range(SLOW_SITE))
    assert events[SLOW_SITE, "early_visit_started"] >= 2 and events[SLOW_SITE, "saved"] >= 2


def test_site_without_diffs_fetches_again_after_an_election():
    simulation = start_simulation(slow_mbit_s=0.6)
    run_to_step(simulation, SITE_COUNT)
    engine = simulation.hosts[SLOW_SITE].engine
    follower, chosen = engine.weights._follower, simulation.checker.chosen

    def get_newest_route():
        entries = [
            host.engine.replica.latest.chain.entries[-1] for host in simulation.hosts.values()
        ]
        return decode_walk_state(max(entries, key=lambda item: item.record.slot).walk_state).route

    def has_unused_weights():
        target = follower._target and follower._target[0]
        is_recent = target and target.step > chosen[-1].step - 15
        has_weights = is_recent and target.weights_hash in follower._cache
        # A proposal that is still in flight must not start the visit before the election.
        is_distant = follower._distance > 10 and SLOW_SITE in get_newest_route()[11:]
        return has_weights and not engine.context.has_early_visit and is_distant

    while not has_unused_weights():
        assert simulation.loop.now < 60
        simulation.loop.run_for(0.01)
    start_tails = []
    simulation.listeners.append(
        lambda now, site, event, fields: (
            (site, event) == (SLOW_SITE, "early_visit_started")
            and start_tails.append(engine.replica.latest.chain.tail)
        )
    )
    simulation.stop_site(get_newest_route()[0], is_silent=False)
    assert simulation.loop.run_until(lambda: start_tails, 10)
    tail = start_tails[0]
    assert tail.epoch > 0 and tail.next_holder.site != SLOW_SITE


def test_training_site_applies_its_diffs_in_one_batch(monkeypatch):
    batch_sizes, apply_updates = [], diff_inbox.apply_encoded_updates

    def record_batch(parent, streams):
        batch_sizes.append(len(streams))
        return apply_updates(parent, streams)

    monkeypatch.setattr(diff_inbox, "apply_encoded_updates", record_batch)
    simulation = start_simulation()
    run_to_step(simulation, 2 * SITE_COUNT)
    assert sum(size >= 6 for size in batch_sizes) > SITE_COUNT
    assert not simulation.event_counts["diff_rejected"]


def test_wrong_result_of_a_batch_is_rejected_and_fetched_again(monkeypatch):
    apply_updates = diff_inbox.apply_encoded_updates

    def damage_result(parent, streams):
        values = apply_updates(parent, streams).values.copy()
        values[7] += 1
        return Weights(values, parent.grid_step)

    monkeypatch.setattr(diff_inbox, "apply_encoded_updates", damage_result)
    simulation = start_simulation()
    run_to_step(simulation, 2 * SITE_COUNT)
    assert simulation.event_counts["diff_rejected"] > SITE_COUNT
    assert simulation.event_counts["saved"] > 1.5 * SITE_COUNT


def test_staggered_version_reaches_every_site_before_it_is_published(monkeypatch):
    monkeypatch.setattr(archive, "MIN_STAGGERED_SITE_COUNT", 0)
    simulation, times = start_simulation(lookahead_depth=0, publish_interval_s=8.0), {}
    simulation.listeners.append(
        lambda now, site, event, fields: (
            fields.get("step") and times.setdefault(event, []).append(now)
        )
    )
    assert simulation.loop.run_until(lambda: "version_published" in times, 30)
    stored_times = times["version_stored"]
    assert len(stored_times) == SITE_COUNT
    assert stored_times[-1] - stored_times[0] > archive.STAGGER_S_PER_SITE * SITE_COUNT / 2
