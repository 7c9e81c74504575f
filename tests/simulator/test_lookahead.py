"""Lookahead on the real engine, with simulated trainers and links."""

from collections import Counter
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.messages import Advertisements, Propose
from parallax_walk.engine.visits.lookahead import LIFETIME_DEADLINE_COUNT
from parallax_walk.protocol import backups
from parallax_walk.testbed.checks.checker import check_age_limits
from parallax_walk.testbed.simulator import copies
from parallax_walk.walk.bounds import get_max_delay_updates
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
    while simulation.checker.chosen[-1].step < 160:
        simulation.loop.run_for(1)
    assert measure_update_rate(simulation) > 3.4 * first_rate
    # A site that receives two diffs at once starts on the newer weights.
    assert sum(ancestor.max_age >= 3 for ancestor in list_ancestors(simulation, 30)) >= 24


def get_newest_route(simulation):
    chains = [host.engine.replica.latest.chain for host in simulation.hosts.values()]
    chain = max(chains, key=lambda chain: chain.tail.slot)
    return decode_walk_state(chain.entries[-1].walk_state).route


@patch.object(backups, "MAX_FULL_LOG_MEMBER_COUNT", 8)
@patch.object(copies, "MAX_FULL_LOG_MEMBER_COUNT", 8)
def test_work_on_a_discarded_ancestor_is_dropped():
    simulation = ScriptedSimulation(16, lookahead_depth=2, privacy=PrivacySettings(enabled=False))
    counts, engines = count_events(simulation), [simulation.hosts[s].engine for s in range(16)]

    def is_next_start_outside_acceptors():
        route = get_newest_route(simulation)
        attempt = engines[route[3]]._lookahead._weights._attempt
        sites = {route[0], route[1], route[3]}
        return attempt and attempt.weights and not sites & set(simulation.list_acceptors())

    assert simulation.loop.run_until(is_next_start_outside_acceptors, 60)
    # Of the acceptors, only the one that sends the upcoming site its weights hears of the update.
    holder, _, _, upcoming = get_newest_route(simulation)[:4]
    lookahead = engines[upcoming]._lookahead
    others = set(simulation.list_acceptors()) - {lookahead._weights._attempt.source}
    handlers = {site: engines[site].context.network._handlers for site in others}
    receivers = {site: items[Propose] for site, items in handlers.items()}
    for items in handlers.values():
        items[Propose] = []
    assert simulation.loop.run_until(lambda: lookahead._visit is not None, 5)
    ancestor = lookahead._visit.ancestor
    assert ancestor.author == holder and ancestor.slot == len(simulation.checker.chosen)
    simulation.stop_sites(
        [
            site
            for site in range(16)
            if site != upcoming and engines[site].replica.latest.chain.tail.slot >= ancestor.slot
        ]
    )
    simulation.loop.run_for(0.05)
    for site, items in handlers.items():
        items[Propose] = receivers[site]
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


def test_site_that_missed_many_turns_drops_its_work():
    simulation = ScriptedSimulation(8, lookahead_depth=4)
    simulation.wait_for_saves(10)
    site, counts = get_newest_route(simulation)[2], count_events(simulation)
    simulation.set_isolated([site], True)
    simulation.wait_for_saves(get_max_delay_updates(8) + 8)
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
            and lookahead._visit.ancestor.slot <= simulation.checker.chosen[-1].slot
            and get_newest_route(simulation)[0] != 0
        ),
        30,
    )
    simulation.listeners.append(lambda now, site, event, fields: causes.append(fields.get("cause")))
    simulation.set_isolated([0], True)
    simulation.wait_for_saves(get_max_delay_updates(8) + 8)
    simulation.set_isolated([0], False)
    position = simulation.checker.chosen[-1].position
    assert simulation.loop.run_until(
        lambda: simulation.checker.last_update_positions[0] > position, 30
    )
    assert "the token did not arrive" in causes


@pytest.mark.parametrize("is_private", [False, True])
def test_stalled_walk_keeps_only_charged_results_and_trains_no_more(is_private):
    privacy = PrivacySettings(enabled=is_private)
    simulation = ScriptedSimulation(7, lookahead_depth=4, privacy=privacy)
    simulation.wait_for_saves(10)
    survivors = get_newest_route(simulation)[2:5]
    simulation.stop_sites(simulation.list_others(survivors))
    simulation.loop.run_for(5)
    assert any(simulation.hosts[site].engine.context.has_early_visit for site in survivors)
    counts = count_events(simulation)
    simulation.loop.run_for(LIFETIME_DEADLINE_COUNT * simulation.manifest.walk.visit_deadline_s + 5)
    has_visit = any(simulation.hosts[site].engine.context.has_early_visit for site in survivors)
    assert has_visit == is_private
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
    for age, max_age, violation_count in [(142, 96, 0), (143, 96, 1), (0, 97, 1)]:
        ancestor = replace(record.visit.ancestor, step=0, max_age=max_age, overtaken_count=age)
        changed = record.replace_fields(
            step=age + 1, visit=replace(record.visit, ancestor=ancestor)
        )
        assert len(list(check_age_limits(changed, simulation.manifest))) == violation_count
