"""Sending a proposal and its diff to the receiver, the acceptors and the upcoming sites."""

from collections.abc import Sequence
from typing import NamedTuple

from parallax_walk.adapter.update import Update
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Propose
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.routing.network import CONTROL_SIZE
from parallax_walk.engine.weights.cache import ChildWeights
from parallax_walk.engine.weights.diff_sender import UpdatePush, send_proposal
from parallax_walk.engine.weights.recipients import FollowerPolicy
from parallax_walk.overlay.router import Branch
from parallax_walk.protocol.chain import Chain


class Trees(NamedTuple):
    with_diff: list[Branch]
    without_diff: list[Branch]


class HandoffSender:
    def __init__(self, context: Context, replica: ReplicaView) -> None:
        self._context = context
        self._replica = replica
        self._push: UpdatePush | None = None
        self._planned_key: tuple[object, ...] | None = None
        self._planned_trees = Trees([], [])

    def plan_handoff(self, route: Sequence[int]) -> list[Branch]:
        """Return the diff's tree for the child of the latest record, unless it closes a term.

        The holder calls this during its visit, and the handoff then reuses the result.
        """
        return self._plan_trees(self._replica.latest.chain, route).with_diff

    def start_push(self, parent: Weights, update: Update, route: Sequence[int]) -> UpdatePush:
        """Return the transmission of `update`, which the next proposal completes.

        Only the receiver's branch is served meanwhile. The others follow the proposal.
        """
        self._push = UpdatePush(self._context, parent, update, self.plan_handoff(route)[:1])
        return self._push

    def send_proposal(
        self, header: Propose, route: Sequence[int], update: ChildWeights | None
    ) -> None:
        context, proposal = self._context, header.proposal
        if route and self._has_lookahead(proposal.chain) and route[0] != context.site:
            # The receiver needs no weights for its turn, and the diff's path may be longer.
            context.network.send(route[0], header)
        trees = self._plan_trees(proposal.chain, route)
        send_proposal(context, header, trees.with_diff, update, self._push)
        if trees.without_diff:
            context.network.send_on_tree(trees.without_diff, header, [])
        self._planned_key = self._push = None
        context.network.discard_shared_tree()

    def _has_lookahead(self, chain: Chain) -> bool:
        return self._context.manifest.training.get_lookahead_depth(chain.tail.update_count) > 0

    def _plan_trees(self, chain: Chain, route: Sequence[int]) -> Trees:
        context, network = self._context, self._context.network
        policy = FollowerPolicy(context, chain)
        # A chain without a diff, as at the start of the walk, gives no estimate of the size.
        key = (chain.get_voters(), route, policy.diff_size > 0, context.topology.digest)
        if key != self._planned_key:
            recipients = policy.list_recipients(route)
            fast_sites = policy.list_starting_sites(route)
            if route and policy.depth:
                network.get_path(route[0], CONTROL_SIZE)
                recipients.without_diff.pop(route[0], None)
            self._planned_key = key
            self._planned_trees = Trees(
                network.plan_shared_multicast(recipients.with_diff, policy.diff_size, fast_sites),
                network.plan_shared_multicast(
                    recipients.without_diff, policy.diff_size, fast_sites
                ),
            )
        return self._planned_trees
