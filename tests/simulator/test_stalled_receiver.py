"""A receiver that keeps its process owes its `saved` event, also after a stall or an election."""

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.messages import TreeRequest
from tests.engine.test_diff_log import Traffic
from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation


@pytest.mark.parametrize("suspension_s", [0.8, 1.8])
def test_committed_update_is_saved_after_its_receiver_resumes(suspension_s):
    simulation = ScriptedSimulation(7, walk=WalkSettings())
    checker, loop = simulation.checker, simulation.loop
    loop.run_for(2)
    site, first_slot = simulation.get_route()[1], len(checker.chosen)
    simulation.set_paused(site, True)
    loop.run_for(suspension_s)
    simulation.set_paused(site, False)
    record = checker.chosen[first_slot]
    assert record.visit and record.next_holder.site == site
    simulation.wait_for_saves(25)
    assert record.hash in checker.history.witnessed_hashes
    assert record.hash in checker.saved


def test_updates_are_saved_although_a_regeneration_precedes_their_round():
    simulation = ScriptedSimulation(20, walk=WalkSettings(), lookahead_depth=6)
    checker, traffic = simulation.checker, Traffic(simulation)
    simulation.loop.run_for(1)
    traffic.is_lost = lambda site, neighbor, message: isinstance(message, TreeRequest)
    first_slot = len(checker.chosen)
    assert simulation.loop.run_until(lambda: len(checker.chosen) > first_slot + 2, 5)
    epoch = checker.chosen[-1].epoch
    site = max(checker.proposed.values(), key=lambda record: record.slot).next_holder.site
    simulation.stop_sites([site])
    assert simulation.loop.run_until(lambda: checker.chosen[-1].epoch > epoch, 10)
    traffic.is_lost = lambda site, neighbor, message: False
    updates = [x for x in checker.chosen[first_slot:] if x.visit and x.next_holder.site != site]
    assert updates[0].epoch == epoch and updates[0].hash not in checker.saved
    assert simulation.loop.run_until(lambda: all(x.hash in checker.saved for x in updates), 20)


@expect_failure("a receiver that is cut off until a regeneration never learns of its token")
def test_receiver_that_missed_its_token_saves_the_update_after_it_returns():
    simulation = ScriptedSimulation(7, walk=WalkSettings())
    checker = simulation.checker
    simulation.loop.run_for(2)
    site, first_slot = simulation.get_route()[1], len(checker.chosen)
    simulation.set_isolated([site], True)
    simulation.loop.run_for(8)
    simulation.set_isolated([site], False)
    record = checker.chosen[first_slot]
    assert record.visit and record.next_holder.site == site
    simulation.wait_for_saves(25)
    assert record.hash in checker.history.witnessed_hashes
    check_known_bug(record.hash in checker.saved, f"slot {record.slot}")
