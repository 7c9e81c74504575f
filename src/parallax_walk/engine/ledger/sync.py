"""Copying the ledger from neighbors. The protocol never waits for it.

Neighbors pass on only the gapless prefix. Where the committee has moved on faster than that, the
rows are scattered, and a former acceptor collects them from one committee after the other.
"""

from parallax_walk.engine import events
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import LedgerRequest, LedgerRows, Message
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.errors import InvalidMessageError, ParallaxError
from parallax_walk.overlay.framing import CONTROL_PRIORITY
from parallax_walk.overlay.router import LEDGER_PRIORITY
from parallax_walk.protocol.records import LedgerRow, Record
from parallax_walk.protocol.verification import check_child

REQUEST_INTERVAL_S = 3.0
MAX_ROW_COUNT = 256
NEIGHBOR_TIMEOUT_S = 10.0
# After this long without progress, rows before a recovery record count as lost.
RECOVERY_GAP_TIMEOUT_S = 30.0


class LedgerSync:
    def __init__(self, context: Context, replica: Replica, neighbors: Neighbors) -> None:
        self._context = context
        self._replica = replica
        self._neighbors = neighbors
        self._requested_at = float("-inf")
        self._progress = (replica.ledger_end, context.get_time())
        # The slot at which a collection ends, its last record, and the sites still to be asked.
        self._collection_end = 0
        self._collected: Record | None = None
        self._collection_sources: list[int] = []
        context.network.subscribe(LedgerRequest, self._receive_request)
        context.network.subscribe(LedgerRows, self._receive_rows)

    def apply_recovery(self, record: Record) -> None:
        """Remove the rows of older generations that `record` replaces."""
        host = self._context.host
        # Rows that are still in memory are written first, so that none outlives the truncation.
        self._replica.call_when_stored(
            lambda: host.disk.run_io(
                lambda: host.disk.store.truncate_ledger(record.slot, record.generation),
                self._set_end,
            )
        )

    def poll(self) -> None:
        context, replica, now = self._context, self._replica, self._context.get_time()
        if now - self._requested_at < REQUEST_INTERVAL_S:
            return
        self._requested_at = now
        if replica.ledger_end != self._progress[0]:
            self._progress = (replica.ledger_end, now)
        sources = [
            site
            for site, status in self._neighbors.list_statuses()
            if status.ledger_end > replica.ledger_end
            and status.committed.anchor.generation == replica.anchor.generation
        ]
        recovery = context.manifest.recovery
        if sources:
            self._request_rows(context.random.choice(sources))
        elif (
            recovery
            and replica.ledger_end < recovery.record.slot - 1
            and now - self._progress[1] > RECOVERY_GAP_TIMEOUT_S
        ):
            self._skip_gap(recovery.record.slot - 1)
        elif not replica.storage_error and (
            context.voter not in replica.anchor.child_acceptors or self._is_blocked()
        ):
            self._collection_end = replica.anchor.slot
            self._collect_rows(is_continuation=False)

    def _is_blocked(self) -> bool:
        """Return whether the ledger has stalled beside a neighbor that cannot write rows."""
        stalled_s = self._context.get_time() - self._progress[1]
        return stalled_s > NEIGHBOR_TIMEOUT_S and self._neighbors.has_any_outside(
            self._context.topology.get_view().durable
        )

    def _collect_rows(self, is_continuation: bool) -> None:
        """Ask the acceptors of the first missing slot for their rows."""
        context, end = self._context, self._replica.ledger_end

        def find_sources(result: list[LedgerRow] | ParallaxError) -> None:
            if isinstance(result, ParallaxError) or (end and not result):
                return
            last = result[0].record if end else context.manifest.genesis
            durable = context.topology.get_view().durable
            is_blocked = self._is_blocked()
            if is_continuation or is_blocked or context.voter in last.acceptors:
                voters = (
                    {*last.child_acceptors, *self._replica.anchor.child_acceptors}
                    if is_blocked
                    else set(last.child_acceptors)
                )
                sites = {voter.site for voter in voters} & durable - {context.site}
                self._collected = last
                self._collection_sources = context.random.sample(sorted(sites), len(sites))
                self._ask_next_source()

        if end < self._collection_end:
            context.host.disk.run_io(
                lambda: context.host.disk.store.read_rows(end, 1), find_sources
            )

    def _ask_next_source(self) -> None:
        if self._collection_sources:
            self._request_rows(self._collection_sources.pop())

    def _request_rows(self, source: int) -> None:
        self._requested_at = self._context.get_time()
        self._send_message(source, LedgerRequest(self._replica.ledger_end + 1), CONTROL_PRIORITY)

    def _send_message(self, site: int, message: Message, priority: int) -> None:
        if site in self._neighbors.statuses:
            self._context.network.send_to_neighbors([site], message, priority)
        else:
            self._context.network.send_bulk(site, message, priority)

    def _skip_gap(self, slot: int) -> None:
        host = self._context.host
        host.disk.run_io(lambda: host.disk.store.skip_ledger_gap(slot), self._set_end)

    def _set_end(self, result: int | ParallaxError) -> None:
        if not isinstance(result, ParallaxError):
            self._replica.ledger_end = result

    def _receive_request(self, origin: int, request: LedgerRequest) -> None:
        host, end = self._context.host, self._replica.ledger_end

        def send_rows(result: list[LedgerRow] | ParallaxError) -> None:
            if isinstance(result, ParallaxError):
                self._context.log_event(events.LedgerUnreadable(cause=str(result)))
                return
            # Within the prefix, rows that start late tell the requester to skip a gap.
            if request.first_slot <= end:
                rows = [row for row in result if row.record.slot <= end]
            else:
                rows = [
                    row
                    for slot, row in enumerate(result, request.first_slot)
                    if row.record.slot == slot
                ]
            self._send_message(origin, LedgerRows(request.first_slot, rows), LEDGER_PRIORITY)

        if 0 < request.first_slot <= self._replica.anchor.slot + MAX_ROW_COUNT:
            host.disk.run_io(
                lambda: host.disk.store.read_rows(request.first_slot, MAX_ROW_COUNT), send_rows
            )

    def _receive_rows(self, origin: int, message: LedgerRows) -> None:
        replica, recovery = self._replica, self._context.manifest.recovery
        parent = self._collected
        if parent is not None and parent.slot + 1 != message.first_slot:
            parent = None
        if message.first_slot > replica.ledger_end + 1:
            return
        first = message.rows[0].record if message.rows else None
        if first is None or (
            parent and first.slot == parent.slot + 1 and first.parent_hash != parent.hash
        ):
            self._ask_next_source()
            return
        # Skipping a gap beyond the newest certificate would make retention delete the ledger.
        if first.slot > max(message.first_slot, replica.anchor.slot):
            return
        rows: list[LedgerRow] = []
        for row in message.rows:
            record = row.record
            if (
                recovery
                and record.generation < recovery.record.generation
                and record.slot >= recovery.record.slot
            ):
                break
            if rows and record.slot != rows[-1].record.slot + 1:
                break
            if rows:
                check_child(rows[-1].record, record)
            elif record.slot < message.first_slot:
                raise InvalidMessageError(f"ledger rows start before slot {message.first_slot}")
            rows.append(row)
        if rows and rows[0].record.slot > message.first_slot:
            # The neighbor's retention rule has removed the rows in between.
            self._skip_gap(rows[0].record.slot - 1)
        replica.add_rows(rows)
        if len(rows) == MAX_ROW_COUNT:
            replica.call_when_stored(lambda: self._request_rows(origin))
        elif parent and rows:
            self._collected, self._collection_sources = None, []
            replica.call_when_stored(lambda: self._collect_rows(is_continuation=True))
        else:
            replica.call_when_stored(self._context.request_poll)
