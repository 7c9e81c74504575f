"""Confirming the published step with one round trip to the acceptors.

A record that raised the published step or closed the term before a read arrived was accepted by
a quorum. So if a quorum, asked after the read arrived, has accepted no such record beyond the
reader's newest certificate, that certificate names the current published step.
"""

from collections.abc import Mapping

from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.learning import learn_chain
from parallax_walk.protocol.messages import ReadIndexReply, ReadIndexRequest
from parallax_walk.protocol.outputs import Ready
from parallax_walk.protocol.records import Voter
from parallax_walk.protocol.state import ReplicaState, is_active


def start_round(ready: Ready, round_id: int) -> None:
    ready.update_state(read_round_id=round_id)
    sites = [voter.site for voter in ready.state.anchor.child_acceptors]
    ready.send_now(sites, ReadIndexRequest(round_id))


def receive_request(
    ready: Ready, environment: Environment, origin: int, request: ReadIndexRequest
) -> None:
    state = ready.state
    if is_active(state, environment) and environment.has_lease:
        reply = ReadIndexReply(request.round_id, state.identity.voter_id, state.acceptor.chain)
        ready.send_now([origin], reply)


def receive_reply(
    ready: Ready, environment: Environment, origin: int, reply: ReadIndexReply
) -> None:
    state, voter = ready.state, Voter(origin, reply.voter_id)
    known_round_id = state.read_replies[voter].round_id if voter in state.read_replies else 0
    is_needed = known_round_id < reply.round_id <= state.read_round_id
    if is_needed and learn_chain(ready, environment, reply.accepted):
        ready.update_state(read_replies={**state.read_replies, voter: reply})


def is_read_confirmed(state: ReplicaState, arrival_id: int) -> bool:
    """Only the replies to rounds that began after the read's `arrival_id` count."""
    replies = state.read_replies.items()
    fresh = {voter: reply.accepted for voter, reply in replies if reply.round_id > arrival_id}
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
