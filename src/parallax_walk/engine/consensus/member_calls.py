"""Calling every reachable member on a tree, in which the replies merge on their way back.

A call costs each site one request and, unless part of its subtree is slow, one reply. Nothing is
repeated: a caller that lacks replies makes a new call, on a new tree.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import TreeReply, TreeRequest
from parallax_walk.engine.routing.network import CONTROL_SIZE
from parallax_walk.errors import InvalidMessageError
from parallax_walk.overlay.framing import CONTROL_PRIORITY
from parallax_walk.protocol import replacement, witnessing
from parallax_walk.protocol.inputs import Receive
from parallax_walk.protocol.messages import (
    MemberReply,
    MemberRequest,
    ReplacementReply,
    WitnessReply,
    WitnessRequest,
)
from parallax_walk.protocol.outputs import AnswerCall, CallMembers

# The oldest calls are forgotten, since a member that has stopped never answers.
MAX_OPEN_CALL_COUNT = 64
# Further witness requests would only queue on a slow link, or before a slow disk.
# One for a witnessed certificate renews leases and needs no write, so it has a higher limit.
MAX_UNANSWERED_COUNT, MAX_UNANSWERED_RENEWAL_COUNT = 2, 4

# The caller's site, and its id for the call.
CallKey = tuple[int, int]


@dataclass(slots=True)
class _Call:
    parent: int
    # This site and the children whose subtrees have yet to answer.
    awaited_sites: set[int]
    empty_reply: MemberReply
    unsent_reply: MemberReply | None = None


class MemberCalls:
    def __init__(self, context: Context, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        self._calls: dict[CallKey, _Call] = {}
        # By neighbor, the number of requests since its last reply, and the time of the newest.
        self._unanswered: dict[int, tuple[int, float]] = {}
        self._listeners: list[Callable[[int, MemberRequest], None]] = []
        context.network.subscribe(TreeRequest, self._receive_request)
        context.network.subscribe(TreeReply, self._receive_reply)
        replica.subscribe(CallMembers, self._start_call)
        replica.subscribe(AnswerCall, self._add_own_reply)

    def add_request_listener(self, listener: Callable[[int, MemberRequest], None]) -> None:
        """`listener` gets the caller and the request of every call that reaches this site."""
        self._listeners.append(listener)

    def is_complete(self, call_id: int) -> bool:
        """Return whether every member in the tree of this site's call has answered."""
        return (self._context.site, call_id) not in self._calls

    def reset_link(self, neighbor: int) -> None:
        """A new connection has an empty queue."""
        self._unanswered.pop(neighbor, None)

    def _reserve_link(self, neighbor: int, request: WitnessRequest) -> bool:
        """Return whether `neighbor` may get another witness request, and count it if so."""
        now = self._context.get_time()
        count, sent_at = self._unanswered.get(neighbor, (0, now))
        is_renewal = request.committed.anchor.rank <= self._replica.state.witnessed.rank
        max_count = MAX_UNANSWERED_RENEWAL_COUNT if is_renewal else MAX_UNANSWERED_COUNT
        if count >= max_count and now - sent_at < timeouts.SILENT_CHILD_INTERVAL_S:
            return False
        self._unanswered[neighbor] = count + 1, now
        return True

    def _start_call(self, output: CallMembers) -> None:
        context = self._context
        priorities = dict.fromkeys(sorted(context.topology.get_view().reachable), CONTROL_PRIORITY)
        tree = context.network.plan_multicast(priorities, CONTROL_SIZE)
        self._receive_request(context.site, TreeRequest(context.site, tree, output.request))

    def _receive_request(self, origin: int, message: TreeRequest) -> None:
        context, caller, request = self._context, message.caller, message.request
        if (key := (caller, request.call_id)) in self._calls:
            return
        is_round = isinstance(request, WitnessRequest)
        neighbors = {edge.neighbor for edge in context.topology.static_view.edges[context.site]}
        branches = [
            branch
            for branch in message.branches
            if branch.site in neighbors
            and (
                not isinstance(request, WitnessRequest) or self._reserve_link(branch.site, request)
            )
        ]
        children = {branch.site for branch in branches}
        reply_type = WitnessReply if is_round else ReplacementReply
        self._calls[key] = _Call(origin, {context.site, *children}, reply_type(request.call_id))
        if len(self._calls) > MAX_OPEN_CALL_COUNT:
            del self._calls[next(iter(self._calls))]
        for branch in branches:
            forwarded = TreeRequest(caller, branch.children, request)
            context.network.send_to_neighbors([branch.site], forwarded)
        self._replica.apply_input(Receive(caller, request))
        for listener in self._listeners:
            listener(caller, request)

    def _add_own_reply(self, output: AnswerCall) -> None:
        self._receive_reply(self._context.site, TreeReply(output.caller, True, output.reply))

    def _receive_reply(self, origin: int, message: TreeReply) -> None:
        context, key = self._context, (message.caller, message.reply.call_id)
        self._unanswered.pop(origin, None)
        if (call := self._calls.get(key)) is None:
            return
        if message.caller == context.site:
            self._replica.apply_input(Receive(origin, message.reply))
        elif call.unsent_reply is not None:
            call.unsent_reply = _merge_replies(call.unsent_reply, message.reply)
        else:
            call.unsent_reply = _merge_replies(call.empty_reply, message.reply)
            send_reply = partial(self._send_reply, key, call)
            context.host.clock.call_later(timeouts.PARTIAL_REPLY_INTERVAL_S, send_reply)
        if message.is_last:
            call.awaited_sites.discard(origin)
        if not call.awaited_sites:
            self._calls.pop(key, None)
            self._send_reply(key, call)

    def _send_reply(self, key: CallKey, call: _Call) -> None:
        if (reply := call.unsent_reply) is not None:
            call.unsent_reply = None
            message = TreeReply(key[0], not call.awaited_sites, reply)
            self._context.network.send_to_neighbors([call.parent], message)


def _merge_replies(first: MemberReply, second: MemberReply) -> MemberReply:
    if isinstance(first, WitnessReply) and isinstance(second, WitnessReply):
        return witnessing.merge_replies(first, second)
    if isinstance(first, ReplacementReply) and isinstance(second, ReplacementReply):
        return replacement.merge_replies(first, second)
    raise InvalidMessageError(f"call {first.call_id} has replies of two types")
