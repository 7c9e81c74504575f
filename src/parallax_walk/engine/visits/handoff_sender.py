"""Sending a proposal and its diff to the receiver, the acceptors and the upcoming sites."""

import math
from collections.abc import Iterable, Sequence

from parallax_walk.adapter.update import Update
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Propose
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.weights.cache import ChildWeights
from parallax_walk.engine.weights.diff_sender import UpdatePush, send_proposal
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY, TOKEN_PRIORITY, Branch
from parallax_walk.protocol.chain import Proposal
from parallax_walk.protocol.records import Record, Voter

# Time that an upcoming site needs to request weights and to warm up its trainer.
PREFETCH_SETUP_S = 0.4
# An upcoming site downloads a snapshot while newer diffs compete for its link.
PREFETCH_SNAPSHOT_FACTOR = 2.0


class HandoffSender:
    def __init__(self, context: Context, replica: ReplicaView) -> None:
        self._context = context
        self._replica = replica
        self._push: UpdatePush | None = None
        self._planned_key: tuple[object, ...] | None = None
        self._planned_tree: list[Branch] = []

    def plan_tree(
        self, record: Record, voters: Iterable[Voter], route: Sequence[int]
    ) -> list[Branch]:
        """Return the multicast tree for a record like `record` whose walk has `route`.

        The holder calls this during its visit, and the handoff then reuses the result.
        """
        voter_sites = sorted({voter.site for voter in voters})
        # A record without a diff, as at the start of the walk, gives no estimate of the size.
        key = (voter_sites, route, record.diff_size > 0, self._context.topology.digest)
        if key == self._planned_key:
            return self._planned_tree
        priorities = dict.fromkeys(voter_sites, ACCEPTOR_PRIORITY)
        for distance, site in enumerate(route):
            if distance <= self._get_prefetch_depth(record, site):
                priority = TOKEN_PRIORITY + distance
                priorities[site] = min(priority, priorities.get(site, priority))
        receiver = route[0] if route else None
        tree = self._context.network.plan_multicast(priorities, record.diff_size, receiver)
        self._planned_key, self._planned_tree = key, tree
        return tree

    def plan_handoff(self, route: Sequence[int]) -> list[Branch]:
        """Return the tree for the child of the latest record, unless that child closes a term."""
        chain = self._replica.latest.chain
        return self.plan_tree(chain.tail, chain.get_voters(), route)

    def start_push(self, parent: Weights, update: Update, route: Sequence[int]) -> UpdatePush:
        """Return the transmission of `update`, which the next proposal completes."""
        self._push = UpdatePush(self._context, parent, update, self.plan_handoff(route))
        return self._push

    def send_proposal(
        self, proposal: Proposal, route: Sequence[int], update: ChildWeights | None
    ) -> None:
        record = proposal.chain.tail
        if route and self._context.manifest.training.get_lookahead_depth(record.step):
            # The receiver needs no diff, so the token leaves first, on the path of least delay.
            self._context.network.send(route[0], Propose(proposal, is_repeat=False))
        tree = self.plan_tree(record, proposal.chain.get_voters(), route)
        send_proposal(self._context, proposal, tree, update, self._push)
        self._planned_key = self._push = None

    def _get_prefetch_depth(self, record: Record, site: int) -> int:
        """Return how many visits ahead of its turn `site` must start to follow the weights."""
        view = self._context.topology.static_view
        rate = max((edge.bytes_per_s for edge in view.edges[site]), default=math.inf)
        lead_s = PREFETCH_SETUP_S + PREFETCH_SNAPSHOT_FACTOR * self._context.snapshot_size / rate
        manifest = self._context.manifest
        depth = manifest.training.get_lookahead_depth(record.step)
        period_s = max(record.typical_visit_ms / 1000 / (depth + 1), record.diff_size / rate, 0.001)
        return depth + min(math.ceil(lead_s / period_s), manifest.walk.max_prefetch_depth)
