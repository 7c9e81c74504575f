"""A receiver that keeps its process owes its `saved` event, also after a stall or an election."""

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.consensus import receiver_role
from parallax_walk.engine.log.backup_messages import SnapshotChunk
from parallax_walk.engine.messages import Propose, TreeRequest
from tests.engine.test_diff_log import Traffic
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
    assert record.hash in checker.saved


def create_large_simulation(depth):
    simulation = ScriptedSimulation(
        18, link_offsets=(1, 2, 5), walk=WalkSettings(), lookahead_depth=depth
    )
    simulation.get_visit_s = lambda site: 1.0
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    return simulation


def intercept_token(simulation, min_site=0):
    """Drop the next token for a site outside the log from `min_site` on, and return its update."""
    records = []

    def is_lost(site, neighbor, message):
        if isinstance(message, Propose) and not records:
            record = message.proposal.chain.tail
            log_sites = {*record.child_acceptor_sites, record.learner, record.author}
            if record.visit and min_site <= neighbor == record.next_holder.site not in log_sites:
                records.append(record)
                return True
        return False

    Traffic(simulation).is_lost = is_lost
    while not records:
        assert simulation.loop.now < 100
        simulation.loop.run_for(0.002)
    return records[0]


@pytest.mark.parametrize("depth", [0, 4])
def test_receiver_outside_the_log_saves_an_update_whose_token_it_missed(depth):
    simulation = create_large_simulation(depth)
    record, checker = intercept_token(simulation), simulation.checker
    simulation.set_isolated([record.next_holder.site], True)
    simulation.loop.run_for(15)
    simulation.set_isolated([record.next_holder.site], False)
    assert checker.chosen[record.slot] == record
    assert checker.chosen[record.slot + 1].epoch > record.epoch
    assert simulation.loop.run_until(lambda: record.hash in checker.saved, 12)


def test_receiver_without_the_diff_does_not_wait_for_the_downloads_of_later_receivers(monkeypatch):
    """A large adapter spaces the downloads, in the order of the sites."""
    monkeypatch.setattr(receiver_role, "ENCODED_BYTES_PER_S", 1)
    simulation = create_large_simulation(depth=4)
    record = intercept_token(simulation, min_site=9)
    site, checker = record.next_holder.site, simulation.checker
    pool = simulation.hosts[site].engine.diff_pool
    pool.add_diff, pool.has_failed = lambda *arguments: None, lambda diff_hash: True
    simulation.hosts[site].trainer.is_ready = lambda: False
    Traffic(simulation).is_lost = lambda _, neighbor, message: (
        neighbor == site and isinstance(message, SnapshotChunk)
    )
    assert simulation.loop.run_until(lambda: record.hash in checker.saved, 12)


def test_receiver_keeps_the_diff_of_an_update_whose_token_it_missed():
    simulation = create_large_simulation(depth=4)
    record, checker = intercept_token(simulation), simulation.checker
    site = record.next_holder.site
    engine = simulation.hosts[site].engine
    # A diff is stored only beside its parent's record, and later weights would release it.
    engine.diff_log.observe_records([checker.proposed[record.parent_hash]])
    engine.weights.files.save = engine.weights.files.save_snapshot = lambda *_, **__: None
    simulation.hosts[site].trainer.is_ready = lambda: False
    simulation.set_isolated([site], True)
    simulation.loop.run_for(8)
    simulation.set_isolated([site], False)
    assert simulation.loop.run_until(lambda: record.hash in checker.saved, 20)
    simulation.loop.run_for(5)
    assert engine.weights.files.has_diff(record.weights_hash)
