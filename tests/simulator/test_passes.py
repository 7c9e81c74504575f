"""Slow sites under lookahead, which start early or pass the token on."""

from collections import Counter
from itertools import pairwise
from statistics import fmean, median

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.visits import schedule
from parallax_walk.overlay.topology import Topology
from parallax_walk.protocol.records import Kind
from parallax_walk.testbed.simulator.schedule import SimulatedFault
from parallax_walk.walk.state import decode_walk_state
from tests.simulator.scripted import ScriptedSimulation

VISIT_S = 0.4


def create_simulation(site_count, depth, slowdown=1.0, seed=0, is_private=False, **options):
    """Site 0 has `slowdown` from the end of the start-up on."""
    options["privacy"] = PrivacySettings(enabled=is_private)
    simulation = ScriptedSimulation(
        site_count, seed, lookahead_depth=depth, walk=WalkSettings(), **options
    )
    simulation.get_visit_s = lambda site: VISIT_S * (slowdown if site == 0 else 1)
    return simulation


def collect_records(simulation, duration_s):
    first_slot = len(simulation.checker.chosen)
    simulation.loop.run_for(duration_s)
    return simulation.checker.chosen[first_slot:]


def list_authors(records, kind):
    return [record.author for record in records if record.kind is kind]


def get_age(record):
    return record.step - 1 - record.visit.ancestor.step


@pytest.mark.parametrize("depth", [1, 4, 12])
def test_like_sites_never_pass_and_their_mean_age_is_the_depth(depth):
    simulation = create_simulation(24, depth, is_private=depth == 4)
    simulation.loop.run_for(3)
    records = collect_records(simulation, 6)
    updates = [record for record in records if record.visit]
    assert list_authors(records, Kind.PASS) == []
    assert fmean(map(get_age, updates)) == pytest.approx(depth, rel=0.2)
    assert len(updates) * VISIT_S / 6 >= 0.7 * (depth + 1)


@pytest.mark.parametrize(("slowdown", "seed"), [(2.0, 0), (2.0, 4), (4.0, 0)])
def test_site_known_to_be_slow_starts_early_instead_of_passing(slowdown, seed):
    simulation = create_simulation(24, 3, slowdown, seed)
    simulation.wait_for_saves(72)
    records = collect_records(simulation, 12)
    ages = [get_age(record) for record in records if record.visit and record.author == 0]
    assert list_authors(records, Kind.PASS) == []
    assert len(ages) >= 3 and min(ages) >= 0.7 * slowdown * 4 - 1
    assert fmean(get_age(item) for item in records if item.visit) == pytest.approx(3.5, abs=0.5)
    assert simulation.event_counts["early_visit_dropped"] == 0


@pytest.mark.parametrize("slowdown", [30.0, 1000.0])
def test_very_slow_or_hung_site_leaves_the_others_their_rate(slowdown):
    rates = []
    for item in (1.0, slowdown):
        simulation = create_simulation(16, 4, item)
        simulation.machines[0].is_trainer_hung = item == 1000
        duration_s = 6 if item == 1 else 18
        simulation.loop.run_for(1 if item == 1 else 8)
        records = collect_records(simulation, duration_s)
        rates.append(len(list_authors(records, Kind.UPDATE)) / duration_s)
    assert rates[1] >= 0.95 * rates[0]
    assert set(list_authors(records, Kind.PASS)) == {0}
    assert (0 in list_authors(records, Kind.UPDATE)) == (slowdown == 30)
    assert simulation.event_counts["early_visit_dropped"] == 0


@pytest.mark.parametrize(("site_count", "depth"), [(5, 4), (8, 64), (16, 12)])
def test_site_that_is_eight_times_slower_has_a_quarter_of_the_updates(site_count, depth):
    simulation = create_simulation(site_count, depth, 8.0)
    simulation.loop.run_for(4)
    counts = Counter(list_authors(collect_records(simulation, 20), Kind.UPDATE))
    assert counts[0] >= median(counts.values()) // 4 > 3
    assert simulation.event_counts["early_visit_dropped"] == 0


def test_hung_sites_do_not_fill_the_ledger_with_passes():
    simulation = create_simulation(6, 5)
    for machine in simulation.machines:
        machine.is_trainer_hung = True
    simulation.loop.run_for(8)
    assert 0 < len(collect_records(simulation, 10)) <= 10 * 6 / VISIT_S


def test_adding_a_site_drops_no_visit():
    simulation = create_simulation(
        12, 8, is_private=True, faults=(SimulatedFault(0.0, "add_site", "random", None),)
    )
    simulation.wait_for_saves(20)
    assert simulation.authority.add_site()
    assert 11 in list_authors(collect_records(simulation, 8), Kind.UPDATE)
    assert simulation.event_counts["early_visit_dropped"] == 0


@pytest.mark.parametrize("slowdown", [5, 15])
def test_slowdown_of_all_sites_does_not_multiply_the_running_visits(slowdown):
    simulation, depth = create_simulation(32, 3, link_offsets=(1, 2, 7)), 3
    simulation.wait_for_saves(100)
    simulation.get_visit_s = lambda site: slowdown * VISIT_S
    records = collect_records(simulation, 12 * slowdown * VISIT_S)
    assert len(list_authors(records, Kind.PASS)) <= 3 * (depth + 1)
    assert fmean(get_age(record) for record in records if record.visit) <= 3 * depth
    assert simulation.event_counts["early_visit_dropped"] == 0


def test_overload_that_makes_all_links_seem_slow_does_not_multiply_the_visits(monkeypatch):
    simulation, depth = create_simulation(16, 3), 3
    simulation.wait_for_saves(20)
    monkeypatch.setattr(Topology, "get_measured_rate", lambda topology, site: 1e6)
    simulation.get_visit_s = lambda site: 5 * VISIT_S
    records = collect_records(simulation, 25 * VISIT_S)
    assert len(list_authors(records, Kind.PASS)) <= 3 * (depth + 1)


@pytest.mark.parametrize("seed", range(4))
def test_relay_with_undeclared_slow_links_leaves_the_others_their_rate(seed):
    options = {"link_offsets": (1, 2, 5), "link_mbit_s": 100, "parameter_count": 20_000}
    simulation = create_simulation(20, 4, seed=seed, **options)
    simulation.loop.run_for(4)
    healthy_count = len(list_authors(collect_records(simulation, 10), Kind.UPDATE))
    site = simulation.list_others(simulation.list_acceptors())[2]
    for endpoint in simulation.links.endpoints[site].values():
        endpoint.bytes_per_s = endpoint.peer.bytes_per_s = 3000
    counts = [len(list_authors(collect_records(simulation, 10), Kind.UPDATE)) for _ in range(3)]
    assert min(counts[1:]) >= 0.9 * healthy_count


def test_new_walk_doubles_its_running_visits_with_each_turnaround(monkeypatch):
    monkeypatch.setattr(schedule, "MAX_INITIAL_DEPTH", 2)
    simulation = create_simulation(16, 15)
    simulation.wait_for_saves(45)
    updates = [record for record in simulation.checker.chosen if record.visit]
    assert sum(record.visit.ancestor.step == 0 for record in updates) <= 4
    assert min(map(get_age, updates[-10:])) >= 12


def test_site_that_returns_shortly_before_its_turn_passes_at_once():
    simulation = create_simulation(48, 40, link_offsets=(1, 7))
    simulation.get_visit_s = lambda site: 3.0
    site, events = simulation.list_others(simulation.list_acceptors())[0], []

    def return_before_round_ends(time, author, event, fields):
        if event != "proposed" or not engine.context.is_draining:
            return
        entry = simulation.hosts[author].engine.replica.latest.chain.entries[-1]
        if 2 <= 48 - decode_walk_state(entry.walk_state).planned.bit_count() <= 5:
            engine.context.is_draining = False
            engine.request_poll()
            # A burst of turns would plan the rest of the round before the advertisement arrives.
            holder = simulation.hosts[entry.record.next_holder.site].engine._holder
            holder.poll = lambda: None
            simulation.loop.call_later(0.2, None, delattr, holder, "poll")

    def list_turns():
        return [(b[3]["kind"], b[0] - a[0]) for a, b in pairwise(events) if b[1] == site]

    simulation.stop_site(site, is_silent=False)
    simulation.start_site(site)
    engine = simulation.hosts[site].engine
    engine.context.is_draining = True
    simulation.wait_for_saves(100, timeout_s=60)
    simulation.listeners.append(return_before_round_ends)
    simulation.listeners.append(lambda *item: item[2] == "proposed" and events.append(item))
    assert simulation.loop.run_until(lambda: "update" in dict(list_turns()), 30)
    kind, held_s = list_turns()[0]
    assert kind == "pass" and held_s < 0.2
    assert len(list_turns()) <= 3
