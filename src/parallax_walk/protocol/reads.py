"""Confirming the published step with one round trip to the acceptors.

A record that raised the published step or closed the term before a read arrived was accepted by
a quorum. So if a quorum, asked after the read arrived, has accepted no such record beyond the
reader's newest certificate, that certificate names the current published step.
"""

from collections.abc import Mapping
from typing import NamedTuple

from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.records import Voter
from parallax_walk.protocol.replica import ReplicaState


class Reply(NamedTuple):
    round_id: int
    accepted: Chain


def is_read_confirmed(state: ReplicaState, arrival_id: int, replies: Mapping[Voter, Reply]) -> bool:
    """Only the replies to rounds that began after the read's `arrival_id` count."""
    fresh = {voter: item.accepted for voter, item in replies.items() if item.round_id > arrival_id}
    return not state.is_fenced and is_published_step_confirmed(state.committed, fresh)


def is_published_step_confirmed(committed: Chain, replies: Mapping[Voter, Chain]) -> bool:
    """`replies` are accepted chains, and `committed` is at least as new as their anchors."""
    return has_quorum(
        committed.anchor,
        (voter for voter, accepted in replies.items() if not _may_supersede(accepted, committed)),
    )


def _may_supersede(accepted: Chain, committed: Chain) -> bool:
    chain = accepted.rebase(committed)
    if chain is None or not chain.uncommitted_count:
        return False
    return chain.tail.closes_term or chain.tail.published.step > committed.anchor.published.step
