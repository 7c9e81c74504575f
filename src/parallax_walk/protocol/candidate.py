"""Quorums, and the chain that a new ballot must continue."""

from collections.abc import Iterable, Mapping, Set

from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.records import Committee, Record, Voter, get_quorum_size


def has_quorum(anchor: Record, voters: Iterable[Voter]) -> bool:
    """Return whether `voters` include a quorum of the term that follows `anchor`."""
    committee = anchor.child_acceptors
    return len(set(voters).intersection(committee)) >= get_quorum_size(len(committee))


def get_blocking_count(committee: Committee) -> int:
    """Return the smallest number of acceptors that includes a member of every quorum."""
    return len(committee) - get_quorum_size(len(committee)) + 1


def select_participants(committee: Committee, processes: Iterable[Voter]) -> Committee:
    """Return the voters that may close the term of `committee` in a resumption, or none.

    `processes` are the current voters of its sites. Those that it names must intersect every
    quorum without being one, which takes fewer than seven acceptors. There is no spare participant,
    so the certificate needs the vote of each of them.
    """
    quorum_size = get_quorum_size(len(committee))
    participants = sorted(processes, key=lambda voter: voter not in committee)[:quorum_size]
    continuous_count = sum(voter in committee for voter in participants)
    is_possible = get_blocking_count(committee) <= continuous_count < quorum_size
    return tuple(participants) if is_possible and len(participants) == quorum_size else ()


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


def select_resumed_chain(
    committed: Chain,
    participants: Committee,
    promises: Mapping[Voter, AcceptorState],
    avoided_voters: Set[Voter],
) -> Chain | None:
    """Return the chain that a resumption continues, or None until all `participants` promised."""
    if not promises.keys() >= set(participants):
        return None
    committee = committed.anchor.child_acceptors
    usable = [voter for voter in participants if voter not in avoided_voters]
    is_blocking = sum(voter in committee for voter in usable) >= get_blocking_count(committee)
    voters = usable if is_blocking else participants
    return select_chain(committed, (promises[voter].accepted for voter in voters))
