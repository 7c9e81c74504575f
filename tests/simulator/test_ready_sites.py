"""Under lookahead, sites with a finished visit take their turns before the others of the round."""

import math
from collections import Counter
from dataclasses import replace
from statistics import fmean, median

import pytest

from parallax_walk.engine.routing import link_state
from parallax_walk.engine.visits.messages import ReadyNotice, ReadySites
from parallax_walk.engine.visits.pass_time import get_pass_time
from parallax_walk.engine.visits.schedule import Schedule
from parallax_walk.overlay.topology import AdvertisementExtensions
from parallax_walk.protocol.records import Entry, Kind
from parallax_walk.walk.ready_sites import promote_site
from parallax_walk.walk.state import encode_walk_state
from tests.simulator.test_passes import collect_records, create_simulation, get_age, list_authors

MEAN_VISIT_S = 4.0


def measure_unequal_visits(site_count, depth, prepare=lambda simulation: None):
    """Return the sites computing and the records, if each visit has a random length."""
    simulation = create_simulation(site_count, depth, link_offsets=(1, 5))
    prepare(simulation)
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    simulation.get_visit_s = lambda site: MEAN_VISIT_S * simulation.random.uniform(0.4, 1.6)
    simulation.loop.run_for(5 * MEAN_VISIT_S)
    records = collect_records(simulation, 8 * MEAN_VISIT_S)
    return sum(x.visit.train_s for x in records if x.visit) / (8 * MEAN_VISIT_S), records


def test_visits_of_unpredictable_length_use_the_depth_and_keep_their_shares():
    computing_count, records = measure_unequal_visits(40, 16)
    assert computing_count >= 0.85 * 17
    assert fmean(get_age(record) for record in records if record.visit) <= 1.1 * 17
    counts = Counter(list_authors(records, Kind.UPDATE))
    assert len(counts) == 40 and max(counts.values()) - min(counts.values()) <= 2


def test_site_whose_turn_was_announced_awaits_its_receipts():
    """An overestimated slowdown must not make a site pass with its diff on the way."""
    simulation = create_simulation(24, 10, link_offsets=(1, 5))
    simulation.get_visit_s = lambda site: 2.0 * (1, 1, 1.4, 2, 2.8)[site % 5]
    finished_pass_count = 0

    def count_pass(now, site, event, fields):
        nonlocal finished_pass_count
        lookahead = simulation.hosts[site].engine._lookahead
        if event == "proposed" and fields["kind"] == "pass":
            finished_pass_count += lookahead.has_result and lookahead.stager.is_leaving_site

    for host in simulation.hosts.values():
        host.engine.stager._may_append_in_transit = lambda: False
    simulation.listeners.append(count_pass)
    assert len(list_authors(collect_records(simulation, 30), Kind.UPDATE)) > 60
    assert finished_pass_count == 0


def test_notices_that_an_acceptor_loses_go_to_another():
    def drop_notices(simulation):
        for site in simulation.list_acceptors()[:3]:
            simulation.hosts[site].engine.context.network._handlers[ReadyNotice] = []

    computing_count, _ = measure_unequal_visits(40, 16, drop_notices)
    assert computing_count >= 0.6 * 17


@pytest.mark.parametrize("has_old_site", [False, True])
def test_turns_follow_the_tour_while_a_site_lacks_the_notices(monkeypatch, has_old_site):
    extensions = iter([AdvertisementExtensions()] * has_old_site)
    monkeypatch.setattr(
        link_state,
        "AdvertisementExtensions",
        lambda **fields: next(extensions, AdvertisementExtensions(**fields)),
    )
    _, records = measure_unequal_visits(12, 8)
    authors = [record.author for record in records if record.kind in (Kind.UPDATE, Kind.PASS)]
    assert len(authors) > 24
    assert (authors[12:] == authors[:-12]) == has_old_site


def create_schedule(change_walk):
    """Return the schedule early in a round of 24 like sites, with its walk state changed."""
    simulation = create_simulation(24, 8, link_offsets=(1, 5))
    engine = simulation.hosts[simulation.list_acceptors()[0]].engine
    entry = engine.replica.latest.chain.entries[-1]
    walk = Schedule(engine.context, entry).walk
    order = engine.context.tour_orders.get_order(walk.tours[0])
    route = tuple(sorted(order.indexes, key=order.indexes.get)[:16])
    walk = replace(
        walk, route=route, route_rounds=(1,) * 16, planned=sum(1 << site for site in route)
    )
    walk_state = encode_walk_state(change_walk(replace(walk, tours=walk.tours[:1])))
    return Schedule(engine.context, Entry(entry.record, walk_state)), route


@pytest.mark.parametrize(("ready_indexes", "expected_index"), [((1, 6), 6), ((1, 7), 1), ((7,), 7)])
def test_holder_prefers_its_successor_on_the_tour(ready_indexes, expected_index):
    def change_walk(walk):
        mask = sum(1 << walk.route[index] for index in ready_indexes)
        return replace(promote_site(walk, walk.route[5]), ready_sites=mask)

    schedule, route = create_schedule(change_walk)
    child = schedule.plan_walk(schedule.walk, schedule.view, ends_turn=True)
    assert child.route[0] == route[expected_index]


def test_slow_holder_passes_only_for_waiting_results():
    schedule, route = create_schedule(lambda walk: replace(walk, slowdown_levels=bytes([8] * 24)))

    def get_wait_s(unblocking_at):
        return get_pass_time(schedule, route[0], 0.0, 0.0, True, 0, False, unblocking_at)

    assert get_wait_s(math.inf) >= schedule.turnaround_s > 0
    assert get_wait_s(0.01) == 0.01


def test_predecessors_hear_of_a_result_before_its_receipts():
    simulation, is_staged = create_simulation(24, 8, link_offsets=(1, 5)), []
    simulation.wait_for_saves(30)

    def record_notice(origin, message):
        visit = simulation.hosts[origin].engine._lookahead._visit
        if visit is not None and origin not in simulation.list_acceptors():
            is_staged.append(visit.ready_at < math.inf)

    for host in simulation.hosts.values():
        host.engine.context.network.subscribe(ReadySites, record_notice)
    simulation.wait_for_saves(24)
    assert is_staged.count(False) >= 5


@pytest.mark.parametrize("seed", range(2))
def test_sites_that_need_two_rounds_leave_the_others_their_rate(seed):
    simulation = create_simulation(24, 10, seed=seed, link_offsets=(1, 5))
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    simulation.get_visit_s = ([2] * 18 + [4] * 3 + [8] * 2 + [15]).__getitem__
    simulation.loop.run_for(30)
    # In the tour's order, these sites make about 5.3 updates a second.
    assert len(list_authors(collect_records(simulation, 40), Kind.UPDATE)) >= 0.9 * 5.3 * 40


def test_last_sites_of_a_tour_keep_their_share():
    simulation = create_simulation(20, 8, link_offsets=(1, 5))
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    simulation.get_visit_s = lambda site: 2.0 * simulation.random.uniform(0.4, 1.6)
    simulation.loop.run_for(10)
    counts = Counter(list_authors(collect_records(simulation, 100), Kind.UPDATE))
    assert min(counts.values()) >= 0.85 * median(counts.values())
