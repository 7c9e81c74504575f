"""Pushing a diff with its proposal to the receiver, the acceptors and the upcoming sites."""

from collections.abc import Sequence

from parallax_walk.adapter.update import Update
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.recipients import list_log_sites
from parallax_walk.engine.messages import Propose
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.weights.cache import ChildWeights
from parallax_walk.engine.weights.diff_sender import UpdatePush, send_proposal
from parallax_walk.engine.weights.recipients import get_diff_size, list_recipients
from parallax_walk.overlay.router import Branch, list_destinations
from parallax_walk.protocol.chain import Chain


class HandoffSender:
    def __init__(self, context: Context, replica: ReplicaView) -> None:
        self._context = context
        self._replica = replica
        self._push: UpdatePush | None = None
        self._planned_key: tuple[object, ...] | None = None
        self._planned_tree: list[Branch] = []

    def plan_handoff(self, route: Sequence[int]) -> list[Branch]:
        """Return the diff's tree for the child of the latest record, unless it closes a term.

        The holder calls this during its visit, and the handoff then reuses the result.
        """
        return self._plan_tree(self._replica.latest.chain, route)

    def start_push(self, parent: Weights, update: Update, route: Sequence[int]) -> UpdatePush:
        """Return the transmission of `update`, which the next proposal completes.

        Only the receiver's branch is served meanwhile. The others follow the proposal.
        """
        self._push = UpdatePush(self._context, parent, update, self.plan_handoff(route)[:1])
        return self._push

    def send_proposal(
        self, header: Propose, route: Sequence[int], update: ChildWeights | None
    ) -> None:
        tree = self._plan_tree(header.proposal.chain, route)
        send_proposal(self._context, header, tree, update, self._push)
        sites = list_log_sites(header.proposal.chain) - {self._context.site}
        if spare_sites := sites.difference(list_destinations(tree)):
            self._context.network.multicast(spare_sites, header)
        self._planned_key = self._push = None
        self._context.network.discard_shared_tree()

    def _plan_tree(self, chain: Chain, route: Sequence[int]) -> list[Branch]:
        context, size = self._context, get_diff_size(chain)
        # A chain without a diff, as at the start of the walk, gives no estimate of the size.
        key = (chain.get_voters(), route, size > 0, context.topology.digest)
        if key != self._planned_key:
            priorities, self._planned_key = list_recipients(context, chain, route), key
            self._planned_tree = context.network.plan_shared_multicast(priorities, size, route[:1])
        return self._planned_tree
