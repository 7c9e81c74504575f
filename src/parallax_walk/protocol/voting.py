"""An acceptor: who may promise and vote, and where the votes go."""

from msgspec.structs import replace

from parallax_walk.protocol.acceptor import accept_proposal, promise_ballot
from parallax_walk.protocol.chain import Proposal, get_term_id
from parallax_walk.protocol.committees import is_committee_too_small
from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.learning import learn_unrequested_chain
from parallax_walk.protocol.messages import Commit, Promise, PromiseRequest, Reject
from parallax_walk.protocol.outputs import Ready, RecordHeartbeat, Send, SendVotes
from parallax_walk.protocol.records import Ballot, Record
from parallax_walk.protocol.state import ReplicaState, is_active, observe_proposal

# Records that follow each other within about this time share one certificate.
BATCH_DURATION_MS, MAX_BATCH_LENGTH = 100, 8


def ends_batch(record: Record) -> bool:
    """Return whether every acceptor signs `record`. A vote covers the records before it too."""
    interval_ms = record.typical_interval_ms or BATCH_DURATION_MS
    max_length = min(BATCH_DURATION_MS // interval_ms, MAX_BATCH_LENGTH)
    # The lengths are powers of two, so a change of the estimate leaves the batches aligned.
    length = 1 << max(1, max_length).bit_length() - 1
    return record.slot % length == 0 or record.closes_term or record.slot == record.election_slot


def may_vote(state: ReplicaState, ballot: Ballot) -> bool:
    """Return whether this process is an acceptor in `ballot` of the open term."""
    return state.is_acceptor or state.resumption == (get_term_id(state.anchor), ballot)


def can_answer(state: ReplicaState, environment: Environment) -> bool:
    """Return False also while answers would only pile up behind a failed write."""
    return environment.can_write and is_active(state, environment)


def is_record_refused(record: Record, ballot: Ballot, environment: Environment) -> bool:
    """Return whether `record` gets no vote in `ballot`, because it names too few acceptors.

    A later ballot adopts such a record only if an acceptor has accepted it. It may then be
    committed, and no other record can have its slot.
    """
    return record.ballot == ballot and is_committee_too_small(record, environment)


def receive_proposal(
    ready: Ready, environment: Environment, origin: int, proposal: Proposal, is_repeat: bool
) -> None:
    """Remember `proposal`. As an acceptor, reject it if it is fenced, or repeat its votes."""
    if not learn_unrequested_chain(ready, environment, proposal.chain):
        return
    ready.state = state = observe_proposal(ready.state, proposal)
    rebased = proposal.rebase(state.committed)
    if proposal.chain.anchor.rank < state.anchor.rank and (is_repeat or rebased is None):
        ready.send_now([origin], Commit(state.committed))
    if rebased is None or not may_vote(state, rebased.ballot) or not is_active(state, environment):
        return
    if rebased.ballot < state.acceptor.promised_ballot:
        _send_rejection(ready, origin)
        return
    ready.immediate_outputs.append(RecordHeartbeat(origin, rebased))
    if is_repeat and environment.can_write and rebased.ballot == state.acceptor.accepted_ballot:
        ready.durable_outputs += _create_votes(state, 0, origin)


def accept_latest(
    ready: Ready, environment: Environment, collector: int | None, is_batching: bool
) -> None:
    """Accept the newest record before the first gap whose weights are on disk, and vote."""
    proposal, old = ready.state.latest, ready.state.acceptor
    if not may_vote(ready.state, proposal.ballot) or not can_answer(ready.state, environment):
        return
    for index in range(proposal.chain.get_linked_prefix().uncommitted_count, 0, -1):
        record = proposal.chain.entries[index].record
        if not environment.has_stored_weights(record.weights_hash):
            continue
        if is_batching and not ends_batch(record):
            continue
        if is_record_refused(record, proposal.ballot, environment):
            continue
        acceptor = accept_proposal(old, proposal, index)
        if acceptor is old:
            return
        if acceptor is not None:
            voted_slot = old.chain.tail.slot if old.accepted_ballot == proposal.ballot else 0
            ready.update_state(acceptor=acceptor)
            ready.durable_outputs += _create_votes(ready.state, voted_slot, collector, True)
            return


def repeat_votes(ready: Ready, environment: Environment, collector: int) -> None:
    state = ready.state
    if may_vote(state, state.acceptor.accepted_ballot) and can_answer(state, environment):
        ready.durable_outputs += _create_votes(state, 0, collector, True)


def receive_promise_request(
    ready: Ready, environment: Environment, origin: int, request: PromiseRequest
) -> None:
    """Promise a ballot of the open term to its candidate, unless a higher one was promised.

    A resumption admits exactly the processes that it names as participants.
    """
    if request.ballot.site != origin:
        return
    if not learn_unrequested_chain(ready, environment, request.committed):
        return
    state = ready.state
    # The ballot of a candidate that is behind may belong to a closed term.
    if request.committed.anchor.rank < state.anchor.rank:
        ready.send_now([origin], Commit(state.committed))
        return
    if not can_answer(state, environment):
        return
    acceptor = promise_ballot(state.acceptor, request.ballot)
    if acceptor is None:
        _send_rejection(ready, origin)
        return
    ready.immediate_outputs.append(RecordHeartbeat(origin, None))
    promised = replace(state, acceptor=acceptor)
    if state.voter in request.participants:
        promised = replace(promised, resumption=(get_term_id(state.anchor), request.ballot))
    if may_vote(promised, request.ballot):
        ready.state = promised
        ready.durable_outputs.append(Send([origin], Promise(state.identity.voter_id, acceptor)))


def _send_rejection(ready: Ready, destination: int) -> None:
    state = ready.state
    ready.send_now([destination], Reject(get_term_id(state.anchor), state.acceptor.promised_ballot))


def _create_votes(
    state: ReplicaState, after_slot: int, destination: int | None, is_collector: bool = False
) -> tuple[SendVotes, ...]:
    """Vote for the accepted records after `after_slot`, by default to their receivers.

    A collector gets the votes for the newest record and for the ends of batches.
    """
    accepted = state.acceptor.accepted
    hashes_by_site: dict[int, list[bytes]] = {}
    for entry in accepted.chain.entries[:0:-1]:
        record = entry.record
        if record.slot > after_slot and accepted.is_votable(record):
            if destination is not None:
                if is_collector and not (record is accepted.chain.tail or ends_batch(record)):
                    continue
                site = destination
            elif record.ballot == accepted.ballot and record.next_holder is not None:
                site = record.next_holder.site
            else:
                site = accepted.ballot.site
            hashes_by_site.setdefault(site, []).append(record.hash)
    return tuple(
        SendVotes(site, accepted.ballot, tuple(hashes), state.identity.voter_id)
        for site, hashes in hashes_by_site.items()
    )
