"""Confirming the published step with one round trip to the acceptors.

A record that raised the published step or closed the term before a read arrived was accepted by
a quorum. So if a quorum, asked after the read arrived, has accepted no such record beyond the
reader's newest certificate, that certificate names the current published step. The
reader or one acceptor needs a lease, which shows that no other committee can have published.
"""

from collections.abc import Mapping

from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.learning import learn_chain
from parallax_walk.protocol.messages import ReadIndexReply, ReadIndexRequest
from parallax_walk.protocol.outputs import Ready
from parallax_walk.protocol.records import Voter, get_quorum_size
from parallax_walk.protocol.state import ReplicaState, get_remaining_lease_s, is_active


def start_round(ready: Ready, round_id: int) -> None:
    ready.update_state(read_round_id=round_id)
    sites = [voter.site for voter in ready.state.anchor.child_acceptors]
    ready.send_now(sites, ReadIndexRequest(round_id))


def receive_request(
    ready: Ready, environment: Environment, origin: int, request: ReadIndexRequest
) -> None:
    state = ready.state
    if is_active(state, environment):
        has_lease = get_remaining_lease_s(state, environment) > 0
        accepted = state.acceptor.chain.keep_slots(0, 0)
        reply = ReadIndexReply(request.round_id, state.identity.voter_id, accepted, has_lease)
        ready.send_now([origin], reply)


def receive_reply(
    ready: Ready, environment: Environment, origin: int, reply: ReadIndexReply
) -> None:
    state, voter = ready.state, Voter(origin, reply.voter_id)
    known_round_id = state.read_replies[voter].round_id if voter in state.read_replies else 0
    is_needed = known_round_id < reply.round_id <= state.read_round_id
    if is_needed and learn_chain(ready, environment, reply.accepted):
        ready.update_state(read_replies={**state.read_replies, voter: reply})
        if state.needs_rejoin:
            _record_rejoin_rank(ready)


def _record_rejoin_rank(ready: Ready) -> None:
    """An acceptor that has accepted the end of its term gives no bound: the next may have begun."""
    state, anchor = ready.state, ready.state.anchor
    committee, replies = anchor.child_acceptors, state.read_replies
    tails = [replies[voter].accepted.tail for voter in committee if voter in replies]
    ranks = sorted(tail.rank for tail in tails if tail.rank <= anchor.rank or not tail.closes_term)
    if len(ranks) >= (quorum_size := get_quorum_size(len(committee))):
        rank = max(anchor.rank, ranks[quorum_size - 1])
        ready.update_state(rejoin_rank=min(rank, state.rejoin_rank or rank))


def is_read_confirmed(state: ReplicaState, environment: Environment, arrival_id: int) -> bool:
    """Only the replies to rounds that began after the read's `arrival_id` count."""
    fresh = {key: item for key, item in state.read_replies.items() if item.round_id > arrival_id}
    has_lease = get_remaining_lease_s(state, environment) > 0 or any(
        reply.has_lease and reply.accepted.anchor.rank[:2] == state.anchor.rank[:2]
        for reply in fresh.values()
    )
    accepted = {voter: reply.accepted for voter, reply in fresh.items()}
    return (
        has_lease and not state.is_fenced and is_published_step_confirmed(state.committed, accepted)
    )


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
