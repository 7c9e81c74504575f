"""Lookahead on the real engine, with simulated trainers and links."""

from collections import Counter
from itertools import pairwise

import pytest
from msgspec.structs import replace

from parallax_walk.engine.messages import Advertisements
from parallax_walk.engine.visits.lookahead import LIFETIME_DEADLINE_COUNT
from parallax_walk.testbed.checks.checker import check_age_limits
from parallax_walk.walk.state import decode_walk_state
from tests.simulator.scripted import ScriptedSimulation


def measure_update_rate(simulation, duration_s=8):
    start_step = simulation.checker.chosen[-1].step
    simulation.loop.run_for(duration_s)
    return (simulation.checker.chosen[-1].step - start_step) / duration_s


def list_ancestors(simulation, count):
    return [record.visit.ancestor for record in simulation.checker.chosen if record.visit][-count:]


def count_events(simulation):
    counts = Counter()
    simulation.listeners.append(lambda now, site, event, fields: counts.update([event]))
    return counts


def test_depth_changes_while_the_walk_runs():
    simulation = ScriptedSimulation(10)
    sequential_rate = measure_update_rate(simulation)
    assert not any(list_ancestors(simulation, 10))
    simulation.authority.set_lookahead_depth(4)
    assert measure_update_rate(simulation) > 3.5 * sequential_rate
    assert all(0 < ancestor.max_age <= 4 for ancestor in list_ancestors(simulation, 20))
    simulation.authority.set_lookahead_depth(0)
    assert measure_update_rate(simulation) < 1.2 * sequential_rate
    assert not any(list_ancestors(simulation, 10))


def test_automatic_depth_rises_as_the_rate_falls():
    simulation = ScriptedSimulation(12, lookahead_depth="auto")
    first_rate = measure_update_rate(simulation)
    assert not any(list_ancestors(simulation, 10))
    while simulation.checker.chosen[-1].step < 70:
        simulation.loop.run_for(0.1)
    assert max(ancestor.max_age for ancestor in list_ancestors(simulation, 10)) == 1
    while simulation.checker.chosen[-1].step < 120:
        simulation.loop.run_for(1)
    assert measure_update_rate(simulation) > 3.4 * first_rate
    # A site that receives two diffs at once starts on the newer weights.
    assert sum(ancestor.max_age >= 3 for ancestor in list_ancestors(simulation, 30)) >= 24


def create_simulation_with_slow_site(slowdown, depth=2, seed=0):
    simulation = ScriptedSimulation(24, seed, lookahead_depth=depth)
    scenario = simulation.schedule.scenario
    sites = (replace(scenario.sites[0], slowdown=slowdown), *scenario.sites[1:])
    simulation.schedule = replace(simulation.schedule, scenario=replace(scenario, sites=sites))
    return simulation


def list_ages(simulation):
    """Return the author and the age of every update."""
    return [
        (record.author, record.step - 1 - record.visit.ancestor.step)
        for record in simulation.checker.chosen
        if record.visit
    ]


def test_slow_site_is_overtaken_and_still_trains_once_a_round():
    simulation = create_simulation_with_slow_site(4.0)
    counts = count_events(simulation)
    simulation.wait_for_saves(140)
    authors, ages = zip(*list_ages(simulation), strict=True)
    for start in range(0, 5 * 24, 24):
        assert sorted(authors[start : start + 24]) == simulation.sites
    assert max(age for author, age in list_ages(simulation) if author == 0) > 5
    assert sum(ages) <= 2 * len(ages)
    assert counts["early_visit_dropped"] == 0


@pytest.mark.parametrize("seed", [0, 4])
def test_site_known_to_be_slow_starts_early_instead_of_yielding(seed):
    simulation = create_simulation_with_slow_site(2.0, depth=6, seed=seed)
    simulation.wait_for_saves(72)
    first_slot = len(simulation.checker.chosen)
    simulation.wait_for_saves(192)
    records = [record for record in simulation.checker.chosen[first_slot:] if record.author == 0]
    # A turn that closely follows the site's previous one enters the route too late to start early.
    turns = [
        (previous, record)
        for previous, record in pairwise(record for record in records if record.visit)
        if record.step - previous.step > simulation.manifest.walk.max_prefetch_depth
    ]
    assert len(turns) >= 4 and all(record.visit.ancestor.max_age > 9 for _, record in turns)
    # The others may start one update earlier while its visit runs.
    slots = {slot for previous, record in turns for slot in range(previous.slot, record.slot)}
    assert sum(record.kind == "yield" and record.slot in slots for record in records) <= 1
    # Every turn, however close to the previous one, has the bound of docs/walk.md: one yield that
    # makes its site late, and one to that site.
    chosen = simulation.checker.chosen
    turn_slots = [record.slot for record in records if record.visit]
    for start_slot, end_slot in pairwise([first_slot, *turn_slots, len(chosen)]):
        yields = [record for record in chosen[start_slot:end_slot] if record.kind == "yield"]
        assert sum(record.author == 0 for record in yields) <= 1
        assert sum(record.next_holder.site == 0 for record in yields) <= 1


def test_visit_that_starts_with_the_token_survives_a_yield_to_a_late_site():
    simulation = create_simulation_with_slow_site(3.5, depth=1)
    counts = count_events(simulation)
    simulation.wait_for_saves(72)
    assert sum(record.kind == "yield" for record in simulation.checker.chosen) >= 4
    assert counts["early_visit_dropped"] == 0


def test_token_waits_for_a_site_at_its_age_limit():
    simulation = create_simulation_with_slow_site(30.0)
    counts = count_events(simulation)
    simulation.wait_for_saves(140, timeout_s=200)
    ancestors = list_ancestors(simulation, 140)
    limit = simulation.manifest.training.get_max_overtaken_count(0)
    assert max(ancestor.overtaken_count for ancestor in ancestors) == limit
    assert counts["early_visit_dropped"] == 0


def get_newest_route(simulation):
    chains = [host.engine.replica.latest.chain for host in simulation.hosts.values()]
    chain = max(chains, key=lambda chain: chain.tail.slot)
    return decode_walk_state(chain.entries[-1].walk_state).route


def test_work_on_a_discarded_ancestor_is_dropped():
    simulation = ScriptedSimulation(16, lookahead_depth=2)
    counts = count_events(simulation)

    def is_next_start_outside_acceptors():
        route = get_newest_route(simulation)
        return not {route[0], route[3]} & set(simulation.list_acceptors())

    assert simulation.loop.run_until(is_next_start_outside_acceptors, 30)
    # The holder's update reaches only the site that starts to train on it.
    holder, _, _, upcoming = get_newest_route(simulation)[:4]
    links = simulation.links
    outbound = set(links.list_crossing([holder]))
    links.set_cut(outbound & set(links.list_crossing([holder, upcoming])), True)
    assert simulation.loop.run_until(lambda: get_newest_route(simulation)[0] != holder, 5)
    simulation.loop.run_for(0.05)
    simulation.stop_sites([holder])
    simulation.wait_for_saves(10)
    assert counts["early_visit_dropped"] > 0


def test_work_on_a_committed_ancestor_survives_a_regeneration():
    simulation = ScriptedSimulation(12, lookahead_depth=4)
    simulation.wait_for_saves(10)
    simulation.stop_sites(get_newest_route(simulation)[:2])
    simulation.wait_for_saves(10)
    epochs = {record.step: record.epoch for record in reversed(simulation.checker.chosen)}
    assert any(
        epochs[record.visit.ancestor.step] < record.epoch
        for record in simulation.checker.chosen
        if record.visit and record.visit.ancestor
    )


def test_site_that_missed_its_turn_drops_its_work():
    simulation = ScriptedSimulation(8, lookahead_depth=4)
    simulation.wait_for_saves(10)
    site, counts = get_newest_route(simulation)[2], count_events(simulation)
    simulation.set_isolated([site], True)
    simulation.wait_for_saves(20)
    simulation.set_isolated([site], False)
    position = simulation.checker.chosen[-1].position
    assert simulation.loop.run_until(
        lambda: simulation.checker.last_update_positions[site] > position, 30
    )
    assert counts["early_visit_dropped"] > 0


def test_work_on_a_committed_ancestor_is_dropped_for_its_age():
    simulation = ScriptedSimulation(8, lookahead_depth=4)
    simulation.wait_for_saves(10)
    lookahead, causes = simulation.hosts[0].engine._lookahead, []
    assert simulation.loop.run_until(
        lambda: (
            lookahead._visit is not None
            and lookahead._visit.is_ancestor_committed
            and get_newest_route(simulation)[0] != 0
        ),
        30,
    )
    simulation.listeners.append(lambda now, site, event, fields: causes.append(fields.get("cause")))
    simulation.set_isolated([0], True)
    simulation.wait_for_saves(20)
    simulation.set_isolated([0], False)
    position = simulation.checker.chosen[-1].position
    assert simulation.loop.run_until(
        lambda: simulation.checker.last_update_positions[0] > position, 30
    )
    assert "the ancestor is too old" in causes


def test_stalled_walk_drops_its_results_and_trains_no_more():
    simulation = ScriptedSimulation(7, lookahead_depth=4)
    simulation.wait_for_saves(10)
    survivors = get_newest_route(simulation)[2:5]
    simulation.stop_sites(simulation.list_others(survivors))
    simulation.loop.run_for(5)
    assert any(simulation.hosts[site].engine.context.has_early_visit for site in survivors)
    counts = count_events(simulation)
    simulation.loop.run_for(LIFETIME_DEADLINE_COUNT * simulation.manifest.walk.visit_deadline_s + 5)
    assert not any(simulation.hosts[site].engine.context.has_early_visit for site in survivors)
    assert counts["early_visit_started"] == 0


def test_restored_site_spends_no_budget_at_its_old_data_position():
    simulation = ScriptedSimulation(8, lookahead_depth=4)
    simulation.wait_for_saves(10)
    site = next(
        site for site in get_newest_route(simulation)[3:] if site in simulation.list_acceptors()
    )
    backups, start_steps = simulation.create_backups(), []
    simulation.wait_for_saves(30)
    simulation.restore_sites([site], backups, "block_and_reboot")
    step = simulation.checker.chosen[-1].step

    def record_start(now, event_site, event, fields):
        if (event, event_site) == ("early_visit_started", site):
            start_steps.append(fields["step"])

    simulation.listeners.append(record_start)
    simulation.start_site(site)
    # The link state of a majority can arrive before any newer certificate.
    engine = simulation.hosts[site].engine
    network, handlers = engine.context.network, engine.context.network._handlers
    network._handlers = {
        key: item if key is Advertisements else [] for key, item in handlers.items()
    }
    assert simulation.loop.run_until(lambda: engine.replica.is_caught_up, 5)
    simulation.loop.run_for(2)
    network._handlers = handlers
    simulation.wait_for_saves(30)
    assert min(start_steps) >= step


def test_checker_holds_the_limits_that_an_author_states_against_the_depth():
    simulation = ScriptedSimulation(7, lookahead_depth=2)
    record = next(item for item in simulation.checker.chosen if item.visit and item.visit.ancestor)
    for age, max_age, violation_count in [(24, 8, 0), (25, 8, 1), (0, 9, 1)]:
        ancestor = replace(record.visit.ancestor, step=0, max_age=max_age, overtaken_count=age)
        changed = record.replace_fields(
            step=age + 1, visit=replace(record.visit, ancestor=ancestor)
        )
        assert len(list(check_age_limits(changed, simulation.manifest))) == violation_count
