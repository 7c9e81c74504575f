"""Grouping the sites' requests in batches. Any site can do it, and several at once are safe.

A batch is announced only once a majority of the acceptors has it on disk, because no table could be
completed beyond a batch that a record names and no site has.
"""

import math
from functools import partial

from msgspec.structs import replace

from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.reservations.messages import (
    BatchAnnouncement,
    BatchProposal,
    BatchStored,
    ReservationRequest,
)
from parallax_walk.engine.reservations.stored_table import StoredTable
from parallax_walk.engine.retries import RetryTimer
from parallax_walk.protocol.reservation_table import Batch

# An announcement costs every member a frame, so a larger consortium has fewer of them.
BATCH_INTERVAL_PER_SITE_S, MAX_BATCH_INTERVAL_S = 0.002, 1.0
RETRY_INTERVAL_S, MAX_RETRY_INTERVAL_S = 1.0, 8.0
# The limit of announced batches that no record names. It keeps a stalled walk from adding more.
MAX_UNNAMED_BATCH_COUNT = 24


class Collector:
    def __init__(self, context: Context, replica: ReplicaView, stored: StoredTable) -> None:
        self._context = context
        self._replica = replica
        self._stored = stored
        self._requests: dict[int, ReservationRequest] = {}
        # Those of the pending batch.
        self._batched_requests: dict[int, ReservationRequest] = {}
        # The newest announcement from any site, and this site's next one.
        self._announcement: BatchAnnouncement | None = None
        self._pending: BatchAnnouncement | None = None
        self._stored_sites: set[int] = set()
        self._sent_at = -math.inf
        # The timer of the pending batch's proposals, and their recipients.
        self._timer = RetryTimer(context.network, RETRY_INTERVAL_S, MAX_RETRY_INTERVAL_S)
        self._recipients: set[int] = set()
        context.network.subscribe(ReservationRequest, self._receive_request)
        context.network.subscribe(BatchProposal, self._receive_proposal)
        context.network.subscribe(BatchStored, self._receive_acknowledgement)

    def poll(self) -> None:
        if not (self._pending or self._requests):
            return
        elapsed_s = self._context.get_time() - self._sent_at
        self._requeue_displaced_requests()
        if self._pending is not None:
            if elapsed_s >= RETRY_INTERVAL_S:
                self._propose_batch(self._pending.batch)
        elif self._requests and elapsed_s >= self._get_interval_s():
            ancestor_ids = self._list_ancestor_ids()
            if not self._stored.table.check_completeness(ancestor_ids[0]):
                # The line could otherwise outgrow every complete table, and never be completed.
                self._stored.request_table(self._stored.table.list_lineage(ancestor_ids[0]))
            elif len(ancestor_ids) <= MAX_UNNAMED_BATCH_COUNT:
                self._start_batch(ancestor_ids)
            elif elapsed_s >= RETRY_INTERVAL_S:
                self._sent_at = self._context.get_time()
                self.remind_holder()

    def remind_holder(self) -> None:
        """Ask the holder to name the newest announced batch without waiting for its turn's end."""
        holder = self._replica.latest.chain.tail.next_holder
        if holder is not None and self._announcement is not None:
            self._context.network.send(holder.site, replace(self._announcement, is_urgent=True))

    def _requeue_displaced_requests(self) -> None:
        """Another collector's batch can take the position of the pending one."""
        if self._pending and self._pending.batch.parent_id != self._list_ancestor_ids()[0]:
            self._pending, self._requests = None, self._batched_requests | self._requests
            self._context.request_poll()

    def _get_interval_s(self) -> float:
        member_count = len(self._context.topology.static_view.members)
        return min(MAX_BATCH_INTERVAL_S, BATCH_INTERVAL_PER_SITE_S * member_count)

    def _list_ancestor_ids(self) -> tuple[int, ...]:
        """Return the ancestors of a new batch, up to the one that the latest record names."""
        lineage = self._context.announced_batch_ids
        named_id = self._replica.latest.chain.tail.reservation_batch_id
        return lineage[: lineage.index(named_id) + 1] if named_id in lineage else (named_id,)

    def _start_batch(self, ancestor_ids: tuple[int, ...]) -> None:
        context, requests = self._context, self._requests
        entries = {context.get_site_id(site): item.entry for site, item in requests.items()}
        step_offset = self._replica.anchor.step_offset
        batch = Batch(context.create_id(), ancestor_ids[0], step_offset, entries)
        is_urgent = any(item.is_urgent for item in requests.values())
        self._pending = BatchAnnouncement(batch, ancestor_ids, is_urgent)
        self._batched_requests, self._requests, self._stored_sites = requests, {}, set()
        self._recipients = set()
        self._propose_batch(batch)
        context.host.clock.call_later(1.01 * self._get_interval_s(), context.request_poll)

    def _propose_batch(self, batch: Batch) -> None:
        self._sent_at = now = self._context.get_time()
        sites = {voter.site for voter in self._replica.anchor.child_acceptors}
        if sites != self._recipients:
            self._recipients = sites
            self._timer.reset_attempts()
        if self._timer.is_attempt_due(now):
            self._timer.record_attempt(now)
            self._context.network.multicast(sites - self._stored_sites, BatchProposal(batch))

    def _receive_request(self, origin: int, request: ReservationRequest) -> None:
        pending, site_id = self._pending, self._context.get_site_id(origin)
        if pending is not None and pending.batch.entries.get(site_id) == request.entry:
            self._pending = replace(pending, is_urgent=pending.is_urgent or request.is_urgent)
        elif origin in self._context.topology.static_view.members:
            self._requests[origin] = request
            self._context.request_poll()

    def _receive_proposal(self, origin: int, proposal: BatchProposal) -> None:
        writer, reply = self._replica.writer, BatchStored(proposal.batch.batch_id)
        if writer.storage_error is None and self._stored.merge_batch(proposal.batch):
            writer.call_when_stored(partial(self._context.network.send, origin, reply))

    def _receive_acknowledgement(self, origin: int, message: BatchStored) -> None:
        self._requeue_displaced_requests()
        if self._pending is None or message.batch_id != self._pending.batch.batch_id:
            return
        self._stored_sites.add(origin)
        if len(self._stored_sites) > len(self._replica.anchor.child_acceptors) // 2:
            announcement, self._pending = self._pending, None
            self.record_announcement(announcement)
            self._context.network.multicast(self._context.topology.get_view().members, announcement)

    def record_announcement(self, announcement: BatchAnnouncement) -> None:
        batch = announcement.batch
        is_merged = self._stored.merge_batch(batch)
        if is_merged and batch.batch_id not in self._context.announced_batch_ids[1:]:
            self._announcement = announcement
            self._context.announced_batch_ids = (batch.batch_id, *announcement.ancestor_ids)
