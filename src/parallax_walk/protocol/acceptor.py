"""The acceptor's durable state and its three transitions."""

import msgspec
from msgspec.structs import replace

from parallax_walk.protocol.chain import Chain, Proposal, get_term_id
from parallax_walk.protocol.records import INITIAL_BALLOT, Ballot, Position


class AcceptorState(msgspec.Struct, frozen=True, array_like=True):
    """`chain` is the newest known certificate plus the records accepted in `accepted_ballot`.

    Both ballots belong to the term that follows the anchor. `accepted_position` is that of the
    newest record that this disk has ever accepted.
    """

    chain: Chain
    promised_ballot: Ballot = INITIAL_BALLOT
    accepted_ballot: Ballot = INITIAL_BALLOT
    accepted_position: Position = (0, 0)

    @property
    def accepted(self) -> Proposal:
        return Proposal(self.accepted_ballot, self.chain)


def learn_commit(state: AcceptorState, committed: Chain) -> AcceptorState:
    """Advance to the anchor of `committed`, keeping the accepted records that descend from it."""
    anchor = committed.anchor
    if anchor.rank <= state.chain.anchor.rank:
        return state
    ballot = anchor.child_ballot
    if get_term_id(anchor) != get_term_id(state.chain.anchor):
        return AcceptorState(committed.get_prefix(1), ballot, ballot, state.accepted_position)
    promised_ballot = max(state.promised_ballot, ballot)
    chain = state.chain.rebase(committed)
    if chain is None:
        return AcceptorState(
            committed.get_prefix(1), promised_ballot, ballot, state.accepted_position
        )
    return replace(state, chain=chain, promised_ballot=promised_ballot)


def promise_ballot(state: AcceptorState, ballot: Ballot) -> AcceptorState | None:
    """Fence every ballot below `ballot`. Return None if a higher one was promised."""
    if ballot < state.promised_ballot:
        return None
    return state if ballot == state.promised_ballot else replace(state, promised_ballot=ballot)


def accept_proposal(state: AcceptorState, proposal: Proposal, index: int) -> AcceptorState | None:
    """Accept `proposal` up to entry `index`, whose weights must already be on disk.

    Return None if that is not allowed, and `state` itself if it is already accepted.
    """
    chain = proposal.chain
    record = chain.entries[index].record
    if (
        chain.anchor.hash != state.chain.anchor.hash
        or proposal.ballot < state.promised_ballot
        or not proposal.is_votable(record)
    ):
        return None
    if proposal.ballot == state.accepted_ballot:
        shared_index = min(index, state.chain.uncommitted_count)
        if chain.entries[shared_index].record != state.chain.entries[shared_index].record:
            return None
        if index == shared_index:
            return state
    position = max(state.accepted_position, record.position)
    return AcceptorState(chain.get_prefix(index + 1), proposal.ballot, proposal.ballot, position)
