"""Who may promise and vote, where the votes go, and when they make a certificate."""

from collections.abc import Callable

from msgspec.structs import replace

from parallax_walk.protocol.acceptor import AcceptorState, accept_proposal, promise_ballot
from parallax_walk.protocol.chain import get_term_id
from parallax_walk.protocol.records import Ballot, Certificate, Committee, Record, Signature
from parallax_walk.protocol.replica import (
    AcknowledgeSave,
    Ready,
    ReplicaState,
    SendPromise,
    SendVotes,
)


def may_vote(state: ReplicaState, ballot: Ballot) -> bool:
    """Return whether this process is an acceptor in `ballot` of the open term."""
    anchor = state.anchor
    return not state.is_fenced and (
        state.voter in anchor.child_acceptors or state.resumption == (get_term_id(anchor), ballot)
    )


def receive_prepare(state: ReplicaState, ballot: Ballot, participants: Committee) -> Ready:
    """Promise `ballot` of the open term to its candidate, unless a higher one was promised.

    `participants` is empty except in a resumption, which admits exactly the processes it names.
    """
    acceptor = promise_ballot(state.acceptor, ballot)
    if acceptor is None:
        return Ready(state)
    promised = replace(state, acceptor=acceptor)
    if state.voter in participants:
        promised = replace(promised, resumption=(get_term_id(state.anchor), ballot))
    if not may_vote(promised, ballot):
        return Ready(state)
    return Ready(promised, outputs=(SendPromise(ballot.site, state.identity.voter_id, acceptor),))


def accept_latest(state: ReplicaState, has_stored_weights: Callable[[bytes], bool]) -> Ready:
    """Accept the newest record of the latest proposal whose weights are on disk, and vote."""
    proposal, old = state.latest, state.acceptor
    if not may_vote(state, proposal.ballot):
        return Ready(state)
    for index in range(proposal.chain.uncommitted_count, 0, -1):
        if not has_stored_weights(proposal.chain.entries[index].record.weights_hash):
            continue
        acceptor = accept_proposal(old, proposal, index)
        if acceptor is old:
            break
        if acceptor is not None:
            voted_slot = old.chain.tail.slot if old.accepted_ballot == proposal.ballot else 0
            votes = _create_votes(acceptor, voted_slot, None)
            return Ready(replace(state, acceptor=acceptor), outputs=votes)
    return Ready(state)


def repeat_votes(state: ReplicaState, ballot: Ballot, destination: int) -> Ready:
    """Send the votes of `ballot` again, all to `destination`."""
    if ballot != state.acceptor.accepted_ballot or not may_vote(state, ballot):
        return Ready(state)
    return Ready(state, outputs=_create_votes(state.acceptor, 0, destination))


def acknowledge_save(state: ReplicaState, record: Record, walk_round: int) -> Ready:
    """Acknowledge the committed `record`, whose weights must already be on disk."""
    return Ready(state, outputs=() if state.fork else (AcknowledgeSave(record, walk_round),))


def _create_votes(
    acceptor: AcceptorState, after_slot: int, destination: int | None
) -> tuple[SendVotes, ...]:
    """Vote for the accepted records after `after_slot`, by default to their receivers."""
    accepted = acceptor.accepted
    hashes_by_site: dict[int, list[bytes]] = {}
    for entry in acceptor.chain.entries[:0:-1]:
        record = entry.record
        if record.slot > after_slot and accepted.is_votable(record):
            if destination is not None:
                site = destination
            elif record.ballot == accepted.ballot and record.next_holder is not None:
                site = record.next_holder.site
            else:
                site = accepted.ballot.site
            hashes_by_site.setdefault(site, []).append(record.hash)
    return tuple(
        SendVotes(site, accepted.ballot, tuple(hashes)) for site, hashes in hashes_by_site.items()
    )


class Tally:
    """The verified votes for one record."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self._votes: dict[Ballot, dict[int, Signature]] = {}

    def has_vote(self, ballot: Ballot, site: int) -> bool:
        return site in self._votes.get(ballot, ())

    def add_vote(self, ballot: Ballot, vote: Signature) -> Certificate | None:
        """Return the certificate once `ballot` has a quorum."""
        votes = self._votes.setdefault(ballot, {})
        votes[vote.site] = vote
        if len(votes) < self.record.required_vote_count:
            return None
        return Certificate(ballot, tuple(votes.values()))
