"""Copying the ledger between sites. The protocol never waits for it.

A site stores the rows that it sees committed, and asks its neighbors for the slots in between.
A slot that no reachable site holds delays no other, and is asked for until retention passes it.
"""

import math
from collections.abc import Callable
from itertools import dropwhile
from typing import TypeVar

from parallax_walk.config.manifest import Manifest
from parallax_walk.config.recovery_histories import is_history_ambiguous, select_history
from parallax_walk.engine import events, timeouts
from parallax_walk.engine.context import Context
from parallax_walk.engine.disk_queue import DiskBusyError
from parallax_walk.engine.ledger.replies import decode_reply, encode_reply
from parallax_walk.engine.ledger.stored_rows import (
    CERTIFICATE_INTERVAL,
    MAX_ROW_COUNT,
    BrokenLink,
    LedgerScanner,
    RunLinks,
    check_links,
    read_requested_rows,
)
from parallax_walk.engine.messages import LedgerRequest, LedgerRows
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.errors import InvalidMessageError, ParallaxError
from parallax_walk.overlay.framing import CONTROL_PRIORITY
from parallax_walk.overlay.router import LEDGER_PRIORITY, TOKEN_PRIORITY
from parallax_walk.protocol.forks import is_same_history
from parallax_walk.protocol.messages import Message
from parallax_walk.protocol.records import LedgerRow, Record
from parallax_walk.protocol.verification import check_child
from parallax_walk.storage.layout import MANIFEST_KEY

T = TypeVar("T")

REQUEST_INTERVAL_S = 3.0
# Idle sites poll when a witness round reaches them. From this size on, each scans at a random time
# after it, so that sites on one machine do not all copy rows at once.
MIN_STAGGERED_MEMBER_COUNT = 50
MAX_GAP_COUNT = 64
# An urgent reply delays the token's weights.
MAX_URGENT_ROW_COUNT = 64
# An estimate of the encoded size of a row with its certificate, in bytes.
ROW_SIZE = 1000
# A reply counts as lost after the time in which the site's links carry this many bytes.
MAX_QUEUED_SIZE = 4 * MAX_ROW_COUNT * ROW_SIZE
# A slot that is missing for this long is also requested from a site that is not a neighbor.
NEIGHBOR_TIMEOUT_S = 8.0
# After this long without progress, `ledger_end` passes the slots that are still missing.
GAP_TIMEOUT_S = 30.0
# The interval between requests while a version is downloaded, which their replies would delay.
DEFERRED_INTERVAL_S = 20.0


class LedgerSync:
    def __init__(
        self,
        context: Context,
        replica: ReplicaView,
        neighbors: Neighbors,
        report_fork: Callable[[LedgerRow, LedgerRow], None],
        is_downloading_version: Callable[[], bool],
    ) -> None:
        self._context = context
        self._replica = replica
        self._neighbors = neighbors
        self._report_fork = report_fork
        self._is_downloading_version = is_downloading_version
        self._store = context.host.disk.store
        self._scanner = LedgerScanner(self._store)
        self._scanned_at = float("-inf")
        self._is_scanning = False
        # The slots of the open request, and the sites to ask for them, last first.
        self._gaps: list[range] = []
        self._sources: list[int] = []
        # Whether that request is for rows to replace those of an abandoned branch.
        self._is_replacing = False
        # The oldest missing slot, and since when it has been that.
        self._oldest_gap = (0, context.get_time())
        # The time of the first request since the last reply.
        self._unanswered_since = math.inf
        # One for each missing reply. An urgent reply overtakes those that are still queued.
        self._reply_deadlines: list[float] = []
        self._requested_at = self._witnessed_at = -math.inf
        replica.add_commit_listener(self._record_round)
        self._record_progress()
        context.network.subscribe(LedgerRequest, self._receive_request)
        context.network.subscribe(LedgerRows, self._receive_rows)

    def poll(self) -> None:
        context = self._context
        if context.get_time() - self._scanned_at < REQUEST_INTERVAL_S or self._is_scanning:
            return
        self._scanned_at = context.get_time()
        if len(context.topology.static_view.members) < MIN_STAGGERED_MEMBER_COUNT:
            self._start_scan()
        else:
            delay_s = context.random.uniform(0, timeouts.MAX_ROUND_INTERVAL_S)
            context.host.clock.call_later(delay_s, self._start_scan)

    def _start_scan(self) -> None:
        """The random delay does not lengthen the interval between scans."""
        if not self._is_scanning:
            scanned_at = self._scanned_at
            self._skip_stalled_gaps()
            self._scan_ledger(None)
            self._scanned_at = scanned_at
            self._run_io(self._scanner.find_unlinked_rows, self._report_unlinked_rows)

    def _report_unlinked_rows(self, rows: tuple[LedgerRow, LedgerRow] | None) -> None:
        if rows is not None:
            self._report_fork(*rows)

    def _record_round(self, records: list[Record]) -> None:
        self._witnessed_at = self._context.get_time()

    def _record_progress(self) -> None:
        self._progress_at = self._context.get_time()
        self._progress_slots = (self._replica.writer.ledger_end, self._replica.anchor.slot)

    def _skip_stalled_gaps(self) -> None:
        context, replica = self._context, self._replica
        ledger_end, anchor_slot = self._progress_slots
        is_stalled = replica.writer.ledger_end == ledger_end < anchor_slot <= replica.anchor.slot
        if (
            not is_stalled
            or replica.writer.storage_error
            or not context.topology.get_view().has_majority
        ):
            self._record_progress()
        elif context.get_time() - self._progress_at > GAP_TIMEOUT_S:
            self._run_io(lambda: self._store.skip_ledger_gap(anchor_slot), self._set_ledger_end)

    def _set_ledger_end(self, ledger_end: int) -> None:
        self._replica.writer.ledger_end = ledger_end

    def _get_manifest(self) -> Manifest:
        return select_history(self._context.manifest, self._replica.anchor)

    def _is_history_ambiguous(self) -> bool:
        """If so, no row is deleted or copied until the next recovery has chosen a history."""
        return is_history_ambiguous(self._context.manifest, self._replica.anchor)

    def _scan_ledger(self, preferred_source: int | None) -> None:
        if self._is_history_ambiguous():
            return
        manifest, last_slot = self._get_manifest(), self._replica.writer.last_final_slot
        # Rows that were in memory when a recovery arrived must not be written after the pruning.
        if self._is_scanning or (
            manifest.recovery and not self._replica.writer.is_value_stored(MANIFEST_KEY)
        ):
            return

        def finish_scan(result: tuple[list[range], int] | ParallaxError) -> None:
            self._is_scanning = False
            if not isinstance(result, ParallaxError):
                self._set_ledger_end(result[1])
                self._is_replacing = False
                if result[0] and not self._replica.writer.storage_error:
                    self._request_gaps(result[0], preferred_source)

        self._is_scanning, self._scanned_at = True, self._context.get_time()
        self._context.disk.run_io(
            lambda: (self._scanner.find_gaps(last_slot, manifest), self._store.get_ledger_end()),
            finish_scan,
        )

    def _request_gaps(self, gaps: list[range], preferred_source: int | None) -> None:
        context, replica, now = self._context, self._replica, self._context.get_time()
        if gaps[0].start != self._oldest_gap[0]:
            self._oldest_gap = (gaps[0].start, now)
        sampled = context.random.sample(gaps[1:], min(len(gaps), MAX_GAP_COUNT) - 1)
        self._gaps = [gaps[0], *sorted(sampled, key=lambda gap: gap.start)]
        self._is_replacing = self._scanner.suspect_slots is not None
        if self._scanner.suspect_slots is not None:
            self._gaps = [self._scanner.suspect_slots]
        ranks = {
            site: (site == preferred_source, status.ledger_end > replica.writer.ledger_end)
            for site, status in self._neighbors.list_statuses()
            if status.committed.anchor.generation == replica.anchor.generation
        }
        self._sources = sorted(ranks, key=lambda site: (ranks[site], context.random.random()))
        distant_sites = sorted(context.topology.get_view().durable - {context.site, *ranks})
        if preferred_source in distant_sites:
            self._sources.append(preferred_source)
        elif distant_sites and self._is_gap_overdue():
            # Neighbors with full disks pass no rows on.
            self._sources.insert(0, context.random.choice(distant_sites))
        self._ask_next_source()

    def _is_reply_in_transit(self) -> bool:
        """Return whether a second reply would only queue behind the first on a slow link."""
        context = self._context
        if self._unanswered_since == math.inf:
            return False
        transfer_s = MAX_URGENT_ROW_COUNT * ROW_SIZE / context.network.get_path_rate(context.site)
        return context.get_time() - self._requested_at < transfer_s

    def _is_deferred(self) -> bool:
        elapsed_s = self._context.get_time() - self._requested_at
        return elapsed_s < DEFERRED_INTERVAL_S and self._is_downloading_version()

    def _ask_next_source(self) -> None:
        if (
            self._gaps
            and self._sources
            and not (self._is_reply_in_transit() or self._is_deferred())
        ):
            context, now = self._context, self._context.get_time()
            self._unanswered_since = min(self._unanswered_since, now)
            is_urgent = now - self._unanswered_since > NEIGHBOR_TIMEOUT_S
            self._reply_deadlines = [item for item in self._reply_deadlines if item > now]
            if self._reply_deadlines and not is_urgent:
                return
            rate = context.network.get_path_rate(context.site)
            self._reply_deadlines.append(now + MAX_QUEUED_SIZE / rate)
            self._requested_at = now
            gaps = [(gap.start, gap.stop) for gap in self._gaps]
            request = LedgerRequest(gaps, self._replica.anchor, is_urgent)
            self._send_message(self._sources.pop(), request, CONTROL_PRIORITY)

    def _send_message(self, site: int, message: Message, priority: int) -> None:
        if site in self._neighbors.statuses:
            self._context.network.send_to_neighbors([site], message, priority)
        else:
            self._context.network.send_bulk(site, message, priority)

    def _run_io(self, function: Callable[[], T], callback: Callable[[T], None]) -> None:
        def finish_io(result: T | ParallaxError) -> None:
            if not isinstance(result, ParallaxError):
                callback(result)
            elif not isinstance(result, DiskBusyError):
                self._context.log_event(events.LedgerUnreadable(str(result)))

        self._context.disk.run_io(function, finish_io)

    def _receive_request(self, origin: int, request: LedgerRequest) -> None:
        """Send only rows that are shown to be of the history of `request.anchor`."""
        anchor, manifest = self._replica.anchor, self._get_manifest()
        is_shown = is_same_history(anchor, request.anchor) and not self._is_history_ambiguous()
        requested = request.gaps[:MAX_GAP_COUNT] if is_shown else []
        last_slot = self._replica.writer.last_final_slot
        limit = MAX_URGENT_ROW_COUNT if request.is_urgent else MAX_ROW_COUNT
        priority = TOKEN_PRIORITY if request.is_urgent else LEDGER_PRIORITY

        def read_reply() -> LedgerRows:
            first_slot = self._scanner.get_first_verified_slot(manifest)
            gaps = [
                range(max(start, first_slot), min(stop, last_slot + 1))
                for start, stop in requested
                if 0 < start <= anchor.slot
            ]
            return encode_reply(read_requested_rows(self._store, gaps, limit))

        self._run_io(read_reply, lambda reply: self._send_message(origin, reply, priority))

    def _receive_rows(self, origin: int, message: LedgerRows) -> None:
        self._unanswered_since = math.inf
        del self._reply_deadlines[-1:]
        received = decode_reply(message)
        rows = self._select_expected(received)
        if self._is_replacing:
            self._replace_rows(origin, list(filter(self._is_intact, rows)))
        else:
            self._link_rows(origin, rows, is_truncated=len(received) == MAX_ROW_COUNT)

    def _link_rows(self, origin: int, rows: list[LedgerRow], is_truncated: bool) -> None:
        runs = _split_into_runs(rows, self._replica.anchor.generation)

        def store_runs(links: list[RunLinks]) -> None:
            kept_runs = [
                _drop_redundant_certificates(run) if link == (None, True) else run
                for run, link in zip(runs, links, strict=True)
            ]
            if damaged := [row for run in kept_runs for row in run if not self._is_intact(row)]:
                self._link_rows(origin, [row for row in rows if row not in damaged], is_truncated)
                return
            linked_rows = [
                row
                for run, (conflict, has_child) in zip(kept_runs, links, strict=True)
                if conflict is None or self._resolve_conflict(run, conflict)
                for row in (run if has_child else self._drop_unverified_rows(run))
            ]
            self._store_rows(origin, self._select_expected(linked_rows), is_truncated)

        if runs:
            self._run_io(lambda: [check_links(self._store, run) for run in runs], store_runs)
        else:
            self._ask_next_source()

    def _replace_rows(self, origin: int, rows: list[LedgerRow]) -> None:
        runs = _split_into_runs(rows, self._replica.anchor.generation)

        def store_run(is_ancestry: bool) -> None:
            if is_ancestry:
                self._is_replacing = False
                self._replica.writer.add_rows(self._select_expected(runs[-1]))
                self._replica.writer.call_when_stored(lambda: self._scan_ledger(origin))
            else:
                self._ask_next_source()

        if runs:
            self._run_io(lambda: self._scanner.remove_displaced_rows(runs[-1]), store_run)
        else:
            self._ask_next_source()

    def _select_expected(self, rows: list[LedgerRow]) -> list[LedgerRow]:
        anchor, positions = self._replica.anchor, self._get_manifest().recovery_positions
        for generation, slot in positions:
            rows = [x for x in rows if x.record.generation >= generation or x.record.slot < slot]
        return [
            row
            for row in rows
            if 0 < row.record.slot <= anchor.slot and row.record.generation <= anchor.generation
        ]

    def _resolve_conflict(self, run: list[LedgerRow], link: BrokenLink) -> bool:
        """Return whether to store `run` despite `link`.

        Below a recovery record the later row is the one to believe, and the scanner removes the
        other. Within a generation the two rows belong to different histories.
        """
        stored, received = link.stored, link.received
        if link.is_confirmed or any(map(_has_votes, run[run.index(received) :])):
            self._report_fork(stored, received)
        return stored.record.slot < received.record.slot and (
            stored.record.generation < self._replica.anchor.generation
        )

    def _drop_unverified_rows(self, run: list[LedgerRow]) -> list[LedgerRow]:
        """Return `run`, which has no stored child, up to its last row with a valid certificate.

        If the child is lost everywhere, the later rows are the only copy of that part of the
        history. So they are accepted once the neighbors have failed to close the oldest gap.
        """
        if self._is_gap_overdue():
            return run
        return [*dropwhile(lambda row: not _has_votes(row), reversed(run))][::-1]

    def _is_gap_overdue(self) -> bool:
        return self._context.get_time() - self._oldest_gap[1] > NEIGHBOR_TIMEOUT_S

    def _is_intact(self, row: LedgerRow) -> bool:
        """A child's hash covers the record of `row`, but not its certificate."""
        if row.signed_certificate is not None:
            try:
                self._context.verify_certificate(row.record, row.signed_certificate)
            except InvalidMessageError:
                return False
        return True

    def _store_rows(self, origin: int, rows: list[LedgerRow], is_truncated: bool) -> None:
        replica = self._replica
        replica.writer.add_rows(rows)
        if rows and is_truncated:
            self._record_progress()
            replica.writer.call_when_stored(lambda: self._scan_ledger(origin))
            return
        if rows:
            # While the walk advances, the write of the next witness round stores them.
            if self._context.get_time() - self._witnessed_at > 2 * timeouts.MAX_ROUND_INTERVAL_S:
                replica.writer.call_when_stored(self._context.request_poll)
            # The next source is asked only for what this one lacks of the older slots.
            stop = rows[0].record.slot
            self._gaps = [range(g.start, min(g.stop, stop)) for g in self._gaps if g.start < stop]
        self._ask_next_source()


def _has_votes(row: LedgerRow) -> bool:
    return row.signed_certificate is not None


def _drop_redundant_certificates(run: list[LedgerRow]) -> list[LedgerRow]:
    """The stored child of `run` vouches for it, and each certificate costs four signature checks.

    An audit needs those that close a term, and the proof of a fork one of the rows after it.
    """
    rows, certified_slot = [], run[0].record.slot - 1
    for row in run:
        record = row.record
        is_due = record.slot - certified_slot >= CERTIFICATE_INTERVAL
        if is_due or record.closes_term or record.election_slot == record.slot:
            certified_slot = record.slot if row.certificate else certified_slot
            rows.append(row)
        else:
            rows.append(LedgerRow(record, None))
    return rows


def _split_into_runs(rows: list[LedgerRow], generation: int) -> list[list[LedgerRow]]:
    """Group `rows` by consecutive slots, or raise InvalidMessageError if a run is no chain."""
    if len(rows) > MAX_ROW_COUNT:
        raise InvalidMessageError(f"a reply has {len(rows)} rows; the limit is {MAX_ROW_COUNT}")
    runs: list[list[LedgerRow]] = []
    for row in rows:
        if runs and row.record.slot == runs[-1][-1].record.slot + 1:
            parent = runs[-1][-1].record
            if parent.generation < generation and parent.hash != row.record.parent_hash:
                # The sender has not yet removed the branch that a recovery abandoned.
                runs[-1].clear()
            else:
                check_child(parent, row.record)
            runs[-1].append(row)
        else:
            runs.append([row])
    return runs
