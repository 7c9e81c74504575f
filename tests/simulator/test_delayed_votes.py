"""Votes that wait for a failed write."""

import pytest

from parallax_walk.protocol.chain import Proposal
from parallax_walk.protocol.holder import create_child
from parallax_walk.protocol.inputs import AcceptLatest, InstallManifest, ReceiveProposal
from parallax_walk.protocol.messages import Votes
from parallax_walk.protocol.outputs import SendVotes
from parallax_walk.protocol.records import Ballot, Kind
from tests.simulator.scripted import ScriptedSimulation


@pytest.mark.parametrize(("has_recovery", "expected_vote_count"), [(False, 1), (True, 0)])
def test_delayed_vote_is_sent_unless_a_recovery_replaced_its_state(
    monkeypatch, has_recovery, expected_vote_count
):
    simulation = ScriptedSimulation(4)
    site = simulation.list_acceptors()[0]
    engine, disk = simulation.hosts[site].engine, simulation.machines[site].disk
    replica, sent_messages = engine.replica, []
    assert simulation.loop.run_until(
        lambda: (
            replica.writer.is_idle
            and replica.environment.has_stored_weights(replica.anchor.weights_hash)
        ),
        10,
    )
    # No quorum chooses the records that this test commits, so the checker must not see the commits.
    replica._commit_listeners.pop()
    replica._witness_listeners.pop()
    monkeypatch.setattr(simulation, "send_read", lambda *arguments: None)
    monkeypatch.setattr(disk, "observe_batch", lambda values, rows: list(rows))
    monkeypatch.setattr(engine.context.network, "send", lambda _, item: sent_messages.append(item))
    simulation.stop_sites(simulation.list_others([site]))

    walk_state = replica.committed.entries[0].walk_state
    disk.is_full = True
    ballot = Ballot(100, simulation.list_others([site])[0], 1)
    entry = create_child(replica.anchor, Kind.REGENERATE, ballot.site, walk_state, ballot=ballot)
    proposal = Proposal(ballot, replica.committed.append_entry(entry))
    replica.apply_input(ReceiveProposal(ballot.site, proposal, False))
    replica.apply_input(AcceptLatest())
    assert replica.state.acceptor.accepted_ballot == ballot
    simulation.checker._note_records(simulation.hosts[site])
    assert simulation.loop.run_until(lambda: replica.writer.storage_error is not None, 5)
    if has_recovery:
        recovery = create_child(entry.record, Kind.RECOVER, ballot.site, walk_state, generation=1)
        replica.apply_input(InstallManifest(1, recovery))
    disk.is_full = False
    assert simulation.loop.run_until(lambda: replica.writer.storage_error is None, 5)

    votes = [item for item in sent_messages if isinstance(item, Votes) and item.ballot == ballot]
    assert len(votes) == expected_vote_count


@pytest.mark.parametrize("has_replacement", [False, True])
def test_delayed_vote_is_sent_unless_the_committee_was_replaced(monkeypatch, has_replacement):
    simulation = ScriptedSimulation(14, link_offsets=(1, 3))
    acceptors = simulation.list_acceptors()
    site = acceptors[0]
    replica, disk = simulation.hosts[site].engine.replica, simulation.machines[site].disk
    apply_input, configuration, votes = replica.apply_input, replica.anchor.configuration, []

    def fill_disk_before_vote(event):
        ready = apply_input(event)
        disk.is_full |= any(isinstance(item, SendVotes) for item in ready.durable_outputs)
        return ready

    with monkeypatch.context() as patch:
        patch.setattr(replica, "apply_input", fill_disk_before_vote)
        assert simulation.loop.run_until(lambda: replica.writer.storage_error is not None, 10)
    if has_replacement:
        simulation.cut_power(acceptors[1:5])
        simulation.start_sites(acceptors[1:5])
        assert simulation.loop.run_until(lambda: replica.anchor.configuration > configuration, 60)
    replica._handlers[SendVotes], disk.is_full = votes.append, False
    assert simulation.loop.run_until(lambda: replica.writer.storage_error is None, 5)

    records = [simulation.checker.proposed[x] for item in votes for x in item.record_hashes]
    assert any(item.configuration == configuration for item in records) != has_replacement
