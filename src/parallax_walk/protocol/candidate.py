"""Regeneration: choosing a ballot, and the chain that it must continue."""

from collections.abc import Iterable, Mapping

from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.records import Ballot, Holder, Record, Voter, get_quorum_size


def has_quorum(anchor: Record, voters: Iterable[Voter]) -> bool:
    """Return whether `voters` include a quorum of the term that follows `anchor`."""
    committee = anchor.child_acceptors
    return len(set(voters).intersection(committee)) >= get_quorum_size(len(committee))


def create_ballot(candidate: Holder, seen_ballots: Iterable[Ballot]) -> Ballot:
    """Return a ballot above `seen_ballots`, which must include the candidate's previous one."""
    return Ballot(max(ballot.number for ballot in seen_ballots) + 1, *candidate)


def select_chain(committed: Chain, promises: Mapping[Voter, AcceptorState]) -> Chain:
    """Return the chain that a new ballot must extend, given a quorum of `promises`.

    `committed` is at least as new as the anchor of every promise. Any record that may have been
    committed after it is in the accepted chain with the highest ballot and, within it, slot.
    """
    proposals = [
        Proposal(state.accepted_ballot, chain)
        for state in promises.values()
        if (chain := state.chain.rebase(committed)) is not None and chain.uncommitted_count
    ]
    if not proposals:
        return committed.get_prefix(1)
    return max(proposals, key=lambda proposal: proposal.rank).chain
