"""The token ahead of its diffs, on the real engine with simulated trainers and links."""

import re
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from parallax_walk.adapter.linear_hash import is_linear_hash
from parallax_walk.adapter.update import Update
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.visits import early_update
from parallax_walk.engine.weights.cache import decode_and_verify
from parallax_walk.overlay.framing import CONTROL_PRIORITY
from parallax_walk.protocol.records import Kind, Visit, Voter, create_genesis_record
from tests.simulator.scripted import ScriptedSimulation
from tests.simulator.test_lookahead import count_events, get_newest_route


def create_simulation():
    simulation = ScriptedSimulation(16, lookahead_depth=6)
    walk = replace(simulation.manifest.walk, publish_interval_s=1000)
    simulation.sign_manifest(replace(simulation.manifest, serial=2, walk=walk))
    simulation.install_newest_manifest()
    simulation.wait_for_saves(30)
    return simulation


def lose_next_diff(simulation):
    """Let a non-acceptor propose a diff that never leaves it. Return it two updates later."""
    acceptors, send_frame = simulation.list_acceptors(), simulation.links.send_frame
    author = next(site for site in get_newest_route(simulation)[7:] if site not in acceptors)
    simulation.hosts[author].engine.stager._has_quorum = lambda: True

    def send_control_frame(site, neighbor, frame, priority):
        if site != author or priority == CONTROL_PRIORITY:
            send_frame(site, neighbor, frame, priority)

    def is_token_ahead():
        chain = simulation.hosts[acceptors[0]].engine.replica.latest.chain
        return any(
            entry.record.author == author and chain.tail.step >= entry.record.step + 2
            for entry in chain.entries[1:]
            if entry.record.kind is Kind.UPDATE
        )

    simulation.links.send_frame = send_control_frame
    assert simulation.loop.run_until(is_token_ahead, 5)
    return author


@pytest.mark.parametrize("has_recovery", [False, True])
def test_last_update_of_a_stopped_walk_is_published(has_recovery):
    simulation = create_simulation()
    if has_recovery:
        simulation.run_recover()
    resume_walk = simulation.authority.pause_walk()
    simulation.loop.run_for(10)
    chosen = simulation.checker.chosen
    last_update = next(record for record in reversed(chosen) if record.visit)
    assert is_linear_hash(last_update.weights_hash)
    assert chosen[-1].published.step == last_update.step
    for host in simulation.hosts.values():
        assert host.engine.publisher.list_published()[-1] == chosen[-1].published
    resume_walk()
    simulation.wait_for_saves(10)


def test_results_after_a_lost_diff_are_proposed_again_without_training():
    simulation = create_simulation()
    author = lose_next_diff(simulation)
    counts, epoch = count_events(simulation), simulation.checker.chosen[-1].epoch
    simulation.stop_sites([author])
    assert simulation.loop.run_until(lambda: simulation.checker.chosen[-1].epoch > epoch, 1.5)
    simulation.wait_for_saves(10)
    visits = Counter(
        (record.author, record.visit.data_position, record.visit.diff_hash)
        for record in simulation.checker.proposed.values()
        if record.visit
    )
    assert sum(count == 2 for count in visits.values()) >= 2
    assert counts["early_visit_dropped"] == 0


def test_acceptor_that_is_too_slow_for_the_diffs_still_gets_versions():
    simulation = ScriptedSimulation(
        7, link_offsets=(1, 2), uplinks={0: 1.2}, lookahead_depth=22, parameter_count=60_000
    )
    simulation.loop.run_for(10)
    step, publisher = simulation.checker.chosen[-1].step, simulation.hosts[0].engine.publisher
    assert simulation.loop.run_until(lambda: publisher.list_published()[-1].step > step, 6)


def test_update_with_a_wrong_hash_is_never_committed(monkeypatch):
    simulation = create_simulation()
    hash_deltas, counts = early_update.hash_deltas, count_events(simulation)

    def hash_other_deltas(deltas, *arguments):
        monkeypatch.undo()
        return hash_deltas(deltas + 1, *arguments)

    def record_faulty_author(now, site, event, fields):
        if event == "diff_rejected":
            author = int(re.search(r"of s(\d+):", fields["cause"])[1])
            simulation.checker.faults.faulty_sites.add(author)

    simulation.listeners.append(record_faulty_author)
    monkeypatch.setattr(early_update, "hash_deltas", hash_other_deltas)
    # The checker replays every chosen record.
    simulation.wait_for_saves(30, timeout_s=80)
    assert counts["diff_rejected"] > 0


@pytest.mark.parametrize("depth", [0, 6])
def test_walk_time_follows_the_real_time(depth):
    simulation = ScriptedSimulation(10, lookahead_depth=depth, link_mbit_s=1, parameter_count=5000)
    start = simulation.checker.chosen[-1]
    simulation.loop.run_for(6)
    elapsed_ms = simulation.checker.chosen[-1].walk_time_ms - start.walk_time_ms
    assert elapsed_ms == pytest.approx(6000, rel=0.1)


def test_late_update_moves_to_the_finer_grid_of_its_parent():
    weights = Weights(np.arange(-150, 150), 0.5).name_linearly()
    parent = create_genesis_record(b"", weights.weights_hash, (Voter(0, 0),))
    update, visit = Update(np.ones(300, np.int8), 1.0), Visit(0, 1, 1, 0.0, None, None)
    early = early_update.encode_early_update(update, visit, 300)
    assert early.attach_to_record(parent) is None
    child = early.refine_grid(parent).attach_to_record(parent)
    result = decode_and_verify(child.diff, weights, child.weights_hash).weights
    assert result == Weights(weights.values + 2, 0.5)
