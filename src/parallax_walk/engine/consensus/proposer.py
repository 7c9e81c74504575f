"""Sending a proposal and its diff to the receiver, the acceptors and the upcoming sites."""

import math
from collections.abc import Iterable, Sequence

from parallax_walk.adapter.update import Update
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine import events, timeouts
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import Propose
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.diff_sender import UpdatePush, send_proposal
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY, TOKEN_PRIORITY, Branch
from parallax_walk.protocol.chain import Proposal
from parallax_walk.protocol.records import Record, Voter

MAX_REPEAT_COUNT = 8
# Time that an upcoming site needs to request weights and to warm up its trainer.
PREFETCH_SETUP_S = 0.4
# An upcoming site downloads a snapshot while newer diffs compete for its link.
PREFETCH_SNAPSHOT_FACTOR = 2.0


class Proposer:
    def __init__(self, context: Context, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        self._push: UpdatePush | None = None
        self._pending: Proposal | None = None
        self._sent_at = 0.0
        self._repeat_count = 0
        # The sites that were reachable when the pending proposal was last sent.
        self._reachable: frozenset[int] = frozenset()
        self._planned_key: tuple[object, ...] | None = None
        self._planned_tree: list[Branch] = []

    @property
    def is_busy(self) -> bool:
        return self._pending is not None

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
        self, proposal: Proposal, route: Sequence[int], update: CachedWeights | None = None
    ) -> None:
        """Send `proposal`, and repeat it until it is committed or superseded."""
        context, record = self._context, proposal.chain.tail
        tree = self.plan_tree(record, proposal.chain.get_voters(), route)
        send_proposal(context, proposal, tree, update, self._push)
        self._planned_key = self._push = None
        self._pending, self._sent_at, self._repeat_count = proposal, context.get_time(), 0
        self._reachable = context.topology.get_view().reachable
        context.log_event(
            events.Proposed(
                slot=record.slot,
                kind=record.kind.value,
                epoch=record.epoch,
                step=record.step,
                receiver=context.get_site_id(record.next_holder.site)
                if record.next_holder
                else None,
                hops=record.hop_count,
                loss=record.visit.loss if record.visit else None,
                diff_size=record.diff_size,
            )
        )

    def repeat_proposal(self, proposal: Proposal) -> None:
        destinations = {voter.site for voter in proposal.chain.get_voters()}
        if proposal.chain.tail.next_holder is not None:
            destinations.add(proposal.chain.tail.next_holder.site)
        self._context.network.multicast(destinations, Propose(proposal, is_repeat=True))

    def poll(self) -> None:
        if self._pending is None:
            return
        self._pending = pending = self._pending.rebase(self._replica.committed)
        now = self._context.get_time()
        if (
            pending is None
            or not pending.chain.uncommitted_count
            or self._repeat_count >= MAX_REPEAT_COUNT
        ):
            self._pending = None
            return
        reachable = self._context.topology.get_view().reachable
        if now - self._sent_at >= timeouts.PROPOSAL_REPEAT_INTERVAL_S:
            self._sent_at = now
            self._repeat_count += 1
        elif reachable is self._reachable or self._reachable <= reachable:
            return
        # A lost site may have been the relay to the acceptors, which then suspect nobody.
        self._reachable = reachable
        self.repeat_proposal(pending)

    def _get_prefetch_depth(self, record: Record, site: int) -> int:
        """Return how many visits ahead of its turn `site` must start to follow the weights."""
        view = self._context.topology.static_view
        rate = max((edge.bytes_per_s for edge in view.edges[site]), default=math.inf)
        lead_s = PREFETCH_SETUP_S + PREFETCH_SNAPSHOT_FACTOR * self._context.snapshot_size / rate
        manifest = self._context.manifest
        depth = manifest.training.lookahead_depth
        period_s = max(record.typical_visit_ms / 1000 / (depth + 1), record.diff_size / rate, 0.001)
        return depth + min(math.ceil(lead_s / period_s), manifest.walk.max_prefetch_depth)
