"""This site's own entry in the reservation table: reading it, and getting a new one witnessed."""

import math
from collections.abc import Callable

from msgspec.structs import replace

from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.reservations.collector import Collector
from parallax_walk.engine.reservations.messages import BatchAnnouncement, ReservationRequest
from parallax_walk.engine.reservations.stored_table import StoredTable
from parallax_walk.engine.retries import RetryTimer
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.protocol.reservation_table import MAX_BATCH_COUNT, SiteEntry, select_batch_id
from parallax_walk.protocol.reservations import (
    Guarantee,
    Reading,
    ReleasePermit,
    Reservation,
    ShareStart,
)

RETRY_INTERVAL_S, MAX_RETRY_INTERVAL_S = 2.0, 16.0
# Another site's result waits this long for the end of a turn, and then gets a record of its own.
MAX_TURN_WAIT_S = 1.0
_EMPTY_ENTRY = SiteEntry()


class Reservations:
    def __init__(self, context: Context, replica: ReplicaView, neighbors: Neighbors) -> None:
        self._context = context
        self._replica = replica
        self._site_id = context.get_site_id(context.site)
        self.stored = StoredTable(context, replica, neighbors)
        self._collector = Collector(context, replica, self.stored)
        self._permit, self._permit_offset = ReleasePermit(), 0
        self._serial = 0
        # Set while a result waits for a reservation.
        self.is_result_waiting = False
        # Sent with each request. A request counts as witnessed with or without it.
        self.share_start: ShareStart | None = None
        self.poll_listeners: list[Callable[[], None]] = []
        # The entry that is not witnessed yet, and this site's entries in the announced batches.
        self._request: SiteEntry | None = None
        self._batched_entries: dict[int, SiteEntry] = {}
        self._confirmed_key: object = None
        self._sent_at = -math.inf
        # The timer of the requests to one collector, and that site with their urgency.
        self._timer = RetryTimer(context.network, RETRY_INTERVAL_S, MAX_RETRY_INTERVAL_S)
        self._target: tuple[int, bool] | None = None
        self._urgent_batch_id: int | None = None
        context.network.subscribe(BatchAnnouncement, self._receive_announcement)

    @property
    def own_entry(self) -> SiteEntry:
        return self.stored.table.entries.get(self._site_id, _EMPTY_ENTRY)

    @property
    def permit(self) -> ReleasePermit:
        """A lossy recovery may have erased the reservations before it."""
        if (step_offset := self._replica.witnessed.anchor.step_offset) != self._permit_offset:
            self._permit, self._permit_offset = ReleasePermit(), step_offset
        return self._permit

    @property
    def awaits_witnesses(self) -> bool:
        """Whether a private visit must wait for a round, to start or to release its result."""
        is_read = self._replica.has_rejoined and self.stored.is_current
        is_private = self._context.manifest.training.privacy.enabled
        return self.is_result_waiting or (is_private and not is_read)

    @property
    def _is_request_urgent(self) -> bool:
        """A new enrolment on the same notes waits for it, also while this walk is paused."""
        reservation = self._request and self._request.reservation
        named_ids = reservation.other_enrolment_ids if reservation else frozenset()
        return self.is_result_waiting or not named_ids <= self.permit.witnessed_enrolment_ids

    def read_reservation(self) -> Reading | None:
        """Return None until the table is complete as of a round after this process's start."""
        if not self.stored.is_current:
            return None
        state, entry = self.stored.table.state, self.own_entry
        return Reading(
            entry.reservation, state.step_offset, state.has_earlier_entries, entry.share_start
        )

    def request_reservation(self, reservation: Reservation) -> None:
        """`reservation` must include all that `read_reservation` showed to be spent."""
        self._serial += 1
        record = self._replica.witnessed.anchor
        reservation = replace(
            reservation,
            step_offset=record.step_offset,
            position=record.position,
            serial=self._serial,
        )
        self.permit.record_request(reservation)
        self._set_request(replace(self._request or self.own_entry, reservation=reservation))

    def announce_guarantee(self, guarantee: Guarantee | None) -> None:
        known = self._request or replace(self.own_entry, reservation=None)
        if (merged := known.merge_copy(SiteEntry(guarantee=guarantee))) != known:
            self._set_request(merged)

    def is_record_due(self, parent: Record, turn_s: float) -> bool:
        """Return whether a holder, `turn_s` into its turn, should name a new batch at once."""
        lineage = self._context.announced_batch_ids
        # A growing chain of such records would keep the acceptors from noticing a stall.
        is_awaiting_commit = parent.kind is Kind.MEMBERSHIP and parent != self._replica.anchor
        if is_awaiting_commit or parent.reservation_batch_id not in lineage[1:]:
            return False
        is_urgent = self._urgent_batch_id in lineage[: lineage.index(parent.reservation_batch_id)]
        is_own = self._is_request_urgent and not self._is_request_in(parent.reservation_batch_id)
        return is_own or (is_urgent and turn_s >= MAX_TURN_WAIT_S)

    def poll(self) -> None:
        self.stored.poll()
        self._collector.poll()
        if self._batched_entries and self._get_confirmation_key() != self._confirmed_key:
            self._confirm_entries()
            self._confirmed_key = self._get_confirmation_key()
        for listener in self.poll_listeners:
            listener()
        if self._request and self._context.get_time() - self._sent_at >= RETRY_INTERVAL_S:
            self._send_request(self._request)

    def _set_request(self, entry: SiteEntry) -> None:
        self._request, self._sent_at = replace(entry, share_start=None), -math.inf
        self._target = None
        self._context.request_poll()

    def _is_request_in(self, batch_id: int) -> bool:
        lineage = self.stored.table.list_lineage(batch_id)
        return any(self._batched_entries.get(item) == self._request for item in lineage)

    def _send_request(self, entry: SiteEntry) -> None:
        """Repeat only the missing step, because each further batch would cost a record."""
        context, tail = self._context, self._replica.latest.chain.tail
        view, self._sent_at = context.topology.get_view(), context.get_time()
        acceptors = {voter.site for voter in self._replica.anchor.child_acceptors}
        previous, self._target = self._target, None
        if self._is_request_in(tail.reservation_batch_id):
            return
        if self._is_request_in(select_batch_id(tail, context.announced_batch_ids)):
            if self._is_request_urgent:
                self._collector.remind_holder()
        elif self._replica.has_rejoined and (sites := acceptors & view.durable):
            entry = replace(entry, share_start=self.share_start)
            # The sites agree on the committee even while their views of the network differ.
            self._target = site, is_urgent = min(sites), self._is_request_urgent
            if self._target != previous:
                self._timer.reset_attempts()
            if self._timer.is_attempt_due(self._sent_at):
                self._timer.record_attempt(self._sent_at)
                context.network.send(site, ReservationRequest(entry, is_urgent))
        else:
            self._sent_at = -math.inf

    def _get_confirmation_key(self) -> object:
        """Return what changes with each input of `_confirm_entries`. Both dicts grow at the end."""
        return (
            self._replica.witnessed.anchor.reservation_batch_id,
            next(reversed(self.stored.table.state.parent_ids), None),
            next(reversed(self._batched_entries), None),
        )

    def _confirm_entries(self) -> None:
        witnessed_id = self._replica.witnessed.anchor.reservation_batch_id
        for batch_id in self.stored.table.list_lineage(witnessed_id):
            if (entry := self._batched_entries.pop(batch_id, None)) is None:
                continue
            if entry.reservation is not None:
                self.permit.record_witnessed(entry.reservation)
            if entry == self._request:
                self._request = None
                self._batched_entries.clear()

    def _receive_announcement(self, origin: int, announcement: BatchAnnouncement) -> None:
        batch, entries = announcement.batch, self._batched_entries
        self._collector.record_announcement(announcement)
        if announcement.is_urgent:
            self._urgent_batch_id = batch.batch_id
        if self._request is not None and self._site_id in batch.entries:
            entries[batch.batch_id] = replace(batch.entries[self._site_id], share_start=None)
            if len(entries) > MAX_BATCH_COUNT:
                del entries[next(iter(entries))]
        if self._is_request_urgent or origin == self._context.site:
            self._context.request_poll()
