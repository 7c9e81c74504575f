"""Turns that meet the end of the training hours, a stop, or a trainer that never answers."""

from collections import Counter

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.protocol.records import Kind
from parallax_walk.walk.state import decode_walk_state
from tests.simulator.scripted import ScriptedSimulation


def set_trainers_ready(simulation, is_ready):
    for host in simulation.hosts.values():
        host.trainer.is_ready = lambda: is_ready
        host.engine.request_poll()


def wait_for_event(simulation, name, **expected_fields):
    """Return the site that logs the next such event."""
    sites = []

    def observe_event(now, site, event, fields):
        if event == name and expected_fields.items() <= fields.items():
            sites.append(site)

    simulation.listeners.append(observe_event)
    assert simulation.loop.run_until(lambda: bool(sites), 120)
    return sites[0]


def stop_gracefully(simulation, site, timeout_s):
    engine = simulation.hosts[site].engine
    engine.drain()
    assert simulation.loop.run_until(lambda: engine.is_drained, timeout_s)
    simulation.stop_sites([site])


def test_idle_holder_hands_the_token_on_before_it_stops():
    simulation = ScriptedSimulation(5)
    set_trainers_ready(simulation, False)
    simulation.loop.run_for(5)
    stop_gracefully(simulation, simulation.checker.chosen[-1].next_holder.site, 2)
    simulation.loop.run_for(15)
    set_trainers_ready(simulation, True)
    simulation.wait_for_saves(8)
    assert simulation.event_counts["regenerated"] == 0


def test_author_is_not_drained_before_its_slow_handoff_is_committed():
    simulation = ScriptedSimulation(5, parameter_count=20_000, walk=WalkSettings())
    author = wait_for_event(simulation, "visit_started")
    for endpoint in simulation.links.endpoints[author].values():
        # Bulk frames wait, and control frames pass.
        endpoint.is_sending = True
        simulation.loop.call_later(9.8, None, simulation.links._send_bulk_frame, endpoint)
    wait_for_event(simulation, "proposed", kind="update")
    engine = simulation.hosts[author].engine
    record = engine.replica.latest.chain.tail
    simulation.loop.run_for(4)
    assert engine.is_handing_off
    stop_gracefully(simulation, author, 30)
    assert simulation.checker.chosen[-1].slot >= record.slot


def test_last_holder_before_a_gap_in_the_training_hours_has_one_update_in_its_round():
    simulation = ScriptedSimulation(3)
    turn_counts = Counter()

    def count_turn(now, site, event, fields):
        if event == "proposed" and fields["kind"] == Kind.UPDATE:
            parent = simulation.hosts[site].engine.replica.latest.chain.entries[-2]
            turn_counts[decode_walk_state(parent.walk_state).round, site] += 1

    simulation.listeners.append(count_turn)
    wait_for_event(simulation, "visit_started")
    set_trainers_ready(simulation, False)
    simulation.loop.run_for(5)
    set_trainers_ready(simulation, True)
    simulation.wait_for_saves(9)
    assert set(turn_counts.values()) == {1}


def test_holder_does_not_replace_a_dropped_early_visit_outside_its_training_hours():
    simulation = ScriptedSimulation(5, lookahead_depth=2)
    site = wait_for_event(simulation, "early_visit_started")
    host, lookahead = simulation.hosts[site], simulation.hosts[site].engine._lookahead
    chain = host.engine.replica.latest.chain
    host.trainer.is_ready, host.trainer.has_removed_notes = lambda: False, lambda: True
    assert lookahead.require_visit(chain) is None


@pytest.mark.parametrize("lookahead_depth", [0, 2])
def test_holder_gives_up_a_visit_that_never_ends(lookahead_depth):
    simulation = ScriptedSimulation(4, walk=WalkSettings(), lookahead_depth=lookahead_depth)
    trainer = simulation.hosts[0].trainer
    # Only the next visit is lost, which the checker cannot know.
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    trainer.start_visit = lambda *arguments, **options: delattr(trainer, "start_visit")
    assert wait_for_event(simulation, "visit_failed") == 0
    simulation.wait_for_saves(8, timeout_s=10)


def test_lossy_recovery_repeats_only_the_turns_that_it_lost():
    simulation, turns = ScriptedSimulation(7), {}

    def record_turn(now, site, event, fields):
        if event == "proposed" and fields["kind"] == Kind.UPDATE:
            parent, entry = simulation.hosts[site].engine.replica.latest.chain.entries[-2:]
            turns[entry.record.hash] = decode_walk_state(parent.walk_state).round, site

    simulation.listeners.append(record_turn)
    simulation.wait_for_saves(8)
    backups = simulation.create_backups()
    simulation.wait_for_saves(10)
    simulation.restore_sites(simulation.sites, backups, "file_copy")
    simulation.start_sites(simulation.sites)
    assert simulation.expect_recovery()
    simulation.wait_for_saves(14)
    kept_turns = [turns[item.hash] for item in simulation.checker.chosen if item.hash in turns]
    assert len(set(turns.values())) < len(turns)
    assert len(set(kept_turns)) == len(kept_turns) > 20
