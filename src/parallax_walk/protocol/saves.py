"""The receiver of a record: counting its votes, and acknowledging its update as saved."""

from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.learning import commit_chain
from parallax_walk.protocol.messages import Votes
from parallax_walk.protocol.outputs import AcknowledgeSave, AnnounceCommit, Ready
from parallax_walk.protocol.records import Certificate, Signature, encode_vote
from parallax_walk.protocol.verification import is_valid_vote

# An update that is still unacknowledged this many slots later is left to its descendants.
MAX_PENDING_SLOT_COUNT = 1024


def receive_votes(ready: Ready, environment: Environment, origin: int, votes: Votes) -> None:
    """A certificate is a quorum of the record's acceptors, all in one ballot."""
    keys = environment.site_keys[origin]
    for record_hash, value in votes.signatures:
        state, tally_key = ready.state, (record_hash, votes.ballot)
        entry, tally = state.uncommitted.get(record_hash), state.tallies.get(tally_key, ())
        if entry is None or any(vote.site == origin for vote in tally):
            continue
        vote = Signature(origin, value, votes.voter_id)
        data = encode_vote(record_hash, votes.ballot)
        if not is_valid_vote(entry.record, vote, data, keys, environment.verify_signature):
            continue
        tally = (*tally, vote)
        if len(tally) < entry.record.required_vote_count:
            ready.update_state(tallies={**state.tallies, tally_key: tally})
        else:
            committed = Chain(Certificate(votes.ballot, tally), (entry,))
            commit_chain(ready, committed)
            ready.immediate_outputs.append(AnnounceCommit(committed))


def acknowledge_saves(ready: Ready, environment: Environment) -> None:
    """An update is saved once it is witnessed, and its weights and certificate are on this disk."""
    state, witnessed = ready.state, ready.state.witnessed
    remaining = {}
    for record_hash, save in state.pending_saves.items():
        record = save.entry.record
        if record.epoch < witnessed.epoch or record.slot + MAX_PENDING_SLOT_COUNT < witnessed.slot:
            continue
        is_witnessed = save.is_committed and record.slot <= witnessed.slot
        if not (is_witnessed and environment.has_stored_weights(record.weights_hash)):
            remaining[record_hash] = save
        elif state.fork is None:
            ready.durable_outputs.append(AcknowledgeSave(save.entry))
    if len(remaining) != len(state.pending_saves):
        ready.update_state(pending_saves=remaining)
