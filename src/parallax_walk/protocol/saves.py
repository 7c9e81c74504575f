"""Counting the votes for a record, and acknowledging a received update as saved."""

from parallax_walk.protocol.backups import has_full_log
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.forks import is_on_line
from parallax_walk.protocol.learning import commit_chain, learn_unrequested_chain
from parallax_walk.protocol.messages import MissedToken, Votes, WitnessRequest
from parallax_walk.protocol.outputs import AcknowledgeSave, AnnounceCommit, Ready
from parallax_walk.protocol.records import (
    Certificate,
    Kind,
    Record,
    Signature,
    compute_hash,
    encode_vote,
)
from parallax_walk.protocol.state import PendingSave
from parallax_walk.protocol.verification import is_valid_vote

# An update that is still unacknowledged this many slots later is left to its descendants.
MAX_PENDING_SLOT_COUNT = 4096
# A missed token that is older than this many of the process's saves may repeat an earlier one.
MAX_SAVED_RANK_COUNT = 64
# As many disks as four voters and a receiver. The loss of a quorum of acceptors then leaves one.
WEIGHT_COPY_COUNT = 5


def get_diff_hash(record: Record) -> bytes | None:
    """Return the hash of the diff of `record` if that was staged, as with lookahead."""
    return record.visit.diff_hash if record.visit else None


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


def receive_missed_token(ready: Ready, environment: Environment, message: MissedToken) -> None:
    """Start the save of a committed update that this process has not taken with its token."""
    if not learn_unrequested_chain(ready, environment, message.committed):
        return
    state, entry, record = ready.state, message.entry, message.entry.record
    ranks = state.saved_ranks
    is_saved = record.rank in ranks or (
        len(ranks) == MAX_SAVED_RANK_COUNT and record.rank < ranks[0]
    )
    if (
        (record.hash, record.walk_state_hash)
        == (message.record_hash, compute_hash(entry.walk_state))
        and (record.kind, record.next_holder) == (Kind.UPDATE, state.holder)
        and record.epoch < state.anchor.epoch
        and is_on_line(record, state.anchor)
        and not (is_saved or record.hash in state.pending_saves)
    ):
        save = PendingSave(entry, is_committed=True, is_missed=True)
        ready.update_state(pending_saves={**state.pending_saves, record.hash: save})


def get_kept_step(request: WitnessRequest) -> int:
    """Return the last step whose update is on enough disks by `request`, or 0."""
    has_keepers = request.keeper_count >= WEIGHT_COPY_COUNT
    return request.committed.anchor.step if has_keepers else request.kept_step


def record_keepers(ready: Ready, environment: Environment, request: WitnessRequest) -> None:
    """Note the saves for which `request` shows weights on enough disks.

    In a small consortium, no other disk stands in for the receiver's.
    """
    if (
        ready.state.pending_saves
        and (kept_step := get_kept_step(request))
        and not has_full_log(environment.get_membership().members)
    ):
        anchor = request.committed.anchor
        saves = {
            record_hash: save._replace(kept_slot=anchor.slot)
            for record_hash, save in ready.state.pending_saves.items()
            if save.kept_slot is None
            and save.entry.record.step <= kept_step
            and is_on_line(save.entry.record, anchor)
        }
        saves = {**ready.state.pending_saves, **saves}
        ready.update_state(pending_saves=saves, kept_step=kept_step)


def acknowledge_saves(ready: Ready, environment: Environment, fetched: Record | None) -> None:
    """An update is saved once it is witnessed, protected, and its certificate is on this disk."""
    state, witnessed = ready.state, ready.state.witnessed
    remaining = {}
    for record_hash, save in state.pending_saves.items():
        record = save.entry.record
        is_displaced = record.epoch < witnessed.epoch and not is_on_line(record, witnessed)
        if is_displaced or record.slot + MAX_PENDING_SLOT_COUNT < witnessed.slot:
            continue
        is_witnessed = save.is_committed and record.slot <= witnessed.slot
        if not (is_witnessed and _is_protected(save, witnessed, fetched, environment)):
            remaining[record_hash] = save
        elif state.fork is None:
            ready.durable_outputs.append(AcknowledgeSave(save.entry))
            ranks = sorted((*ready.state.saved_ranks, record.rank))
            ready.update_state(saved_ranks=tuple(ranks[-MAX_SAVED_RANK_COUNT:]))
    if len(remaining) != len(state.pending_saves):
        ready.update_state(pending_saves=remaining)


def _is_protected(
    save: PendingSave, witnessed: Record, fetched: Record | None, environment: Environment
) -> bool:
    """This disk needs weights with the update, or its diff if enough others have such weights."""
    record = save.entry.record
    if environment.has_stored_weights(record.weights_hash):
        return True
    if get_diff_hash(record) is None and not save.is_missed:
        return False
    is_kept = save.kept_slot is not None and save.kept_slot <= witnessed.slot
    return (is_kept and environment.has_stored_diff(record.weights_hash)) or any(
        is_on_line(record, item)
        and item.slot <= witnessed.slot
        and environment.has_stored_weights(item.weights_hash)
        for item in filter(None, (witnessed, fetched))
    )
