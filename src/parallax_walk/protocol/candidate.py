"""Quorums, and the chain that a new ballot must continue."""

from collections.abc import Iterable, Mapping, Set

from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.records import Record, Voter, get_quorum_size


def has_quorum(anchor: Record, voters: Iterable[Voter]) -> bool:
    """Return whether `voters` include a quorum of the term that follows `anchor`."""
    committee = anchor.child_acceptors
    return len(set(voters).intersection(committee)) >= get_quorum_size(len(committee))


def select_chain(committed: Chain, proposals: Iterable[Proposal]) -> Chain:
    """Return the chain that a new ballot must extend, given what a quorum has accepted.

    `committed` is at least as new as the anchor of every proposal of its history. Any record that
    may have been committed after it is in the chain with the highest ballot and, within it, slot.
    """
    rebased = [
        item
        for proposal in proposals
        if (item := proposal.rebase(committed)) is not None
        and item.chain.anchor == committed.anchor
        and item.chain.uncommitted_count
    ]
    return max(rebased, key=lambda item: item.rank).chain if rebased else committed.get_prefix(1)


def select_promised_chain(
    committed: Chain, promises: Mapping[Voter, AcceptorState], avoided_voters: Set[Voter]
) -> Chain | None:
    """Return the chain to continue, or None without a quorum. Any quorum is a safe basis."""
    for voters in (promises.keys() - avoided_voters, promises.keys()):
        if has_quorum(committed.anchor, voters):
            return select_chain(committed, (promises[voter].accepted for voter in sorted(voters)))
    return None
