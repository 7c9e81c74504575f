"""Collecting the receipts that `protocol.backups` needs, and asking for the missing backups.

The author and the receiver of a diff store it, and tell the coordinator. If no such receipt
counts, or one stops counting, the coordinator asks another site. See journal/diff-backups.md.
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from parallax_walk.engine import events
from parallax_walk.engine.consensus.backup_snapshots import (
    MAX_BACKOFF_EXPONENT,
    SnapshotRequester,
    get_weights_timeout_s,
)
from parallax_walk.engine.consensus.backup_transfer import list_outside_sites
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.backup_messages import BackupCheckRequest
from parallax_walk.engine.log.diff_log import MAX_LAG_COUNT
from parallax_walk.engine.log.diff_pool import DiffPool
from parallax_walk.engine.log.messages import BackupStored, DiffBackupRequest, WeightsBackupRequest
from parallax_walk.engine.log.recipients import has_full_log, has_log, is_outpaced, list_log_sites
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY
from parallax_walk.protocol.backups import find_evidence, needs_backups, trace_backups
from parallax_walk.protocol.inputs import RecordBackup
from parallax_walk.protocol.learning import get_row
from parallax_walk.protocol.messages import BackupsRevoked
from parallax_walk.protocol.records import Holder, LedgerRow, Record
from parallax_walk.protocol.saves import get_diff_hash
from parallax_walk.protocol.state import Backup

# The wait for a receipt, beside the time of the transfer. It doubles with each request.
RECEIPT_TIMEOUT_S = 0.3
# After this long without a backup of one diff, a site stores complete weights instead.
MAX_DIFF_WAIT_S = 3.0
# The oldest updates without a backup for which requests are sent at a time.
MAX_REQUEST_COUNT = 64
# The requests are spread over this many of the nearest sites. Further attempts go beyond them.
BACKUP_SITE_COUNT = 4
# Sites learn of a new coordinator from its first round. The old one forwards receipts this recent.
FORWARDING_TIMEOUT_S = 3.0
# Without a new certificate, the evidence is searched for gaps at most this often.
SEARCH_INTERVAL_S = 0.05
# The backups on which the witnessed record depends are reread at this interval.
CHECK_INTERVAL_S = 5.0
# A witness round carries at most this many ledger rows.
MAX_ROW_COUNT = 64


class _Update(NamedTuple):
    parent: Record
    record: Record


@dataclass(slots=True)
class _Gap:
    """A step for which no backup counts."""

    opened_at: float
    waiting_since: float
    request_count: int = 0


class BackupTracker:
    """Every log site follows the updates, so that any of them can become the coordinator."""

    def __init__(self, context: Context, replica: Replica, pool: DiffPool) -> None:
        self._context = context
        self._replica = replica
        self._pool = pool
        # By step, oldest first: the recent committed updates with a staged diff and a known
        # parent, and the hashes of the recent weights.
        self._updates: dict[int, _Update] = {}
        self._hashes: dict[int, bytes] = {}
        # By step, newest first.
        self._gaps: dict[int, _Gap] = {}
        self._searched_at, self._checked_at = -math.inf, context.get_time()
        self.snapshots = SnapshotRequester(context, replica)
        # The recent rows that no author or receiver outside the log stores.
        self._rows: deque[LedgerRow] = deque(maxlen=MAX_ROW_COUNT)
        # The steps of the anchor's line whose weights had backups at the last search.
        self.backed_up_steps = range(0)
        # The receipts that came from their own sites, each with its time of arrival.
        self._unforwarded: deque[tuple[float, BackupStored]] = deque(maxlen=MAX_LAG_COUNT)
        self._last_record, self._is_coordinator = replica.anchor, False
        self._weights_requested_at, self._weights_request_count = -math.inf, 0
        self._weights_site: int | None = None
        self.on_receipt: Callable[[], None] = lambda: None
        replica.add_commit_listener(self._record_commits)
        context.network.subscribe(BackupStored, self._receive_receipt)
        context.network.subscribe(BackupsRevoked, self._receive_revocation)

    @property
    def has_unforwarded_receipts(self) -> bool:
        return bool(self._unforwarded)

    def list_rows(self, record: Record) -> list[LedgerRow]:
        """Return the rows that a round for `record` must carry, to survive the loss of the log."""
        slots = range(self._replica.state.witnessed.slot + 1, record.slot)
        return [row for row in self._rows if row.record.slot in slots]

    def forward_receipts(self, coordinator: int) -> None:
        """Each receipt is forwarded once, so sites that disagree on `coordinator` form no loop."""
        if coordinator == self._context.site:
            return
        min_time = self._context.get_time() - FORWARDING_TIMEOUT_S
        self._is_coordinator = False
        while self._unforwarded:
            received_at, receipt = self._unforwarded.popleft()
            if received_at > min_time:
                self._context.network.send(coordinator, receipt)

    def request_backups(self, is_coordinator: bool) -> None:
        """Ask for at most MAX_REQUEST_COUNT diffs and one set of weights, at growing intervals."""
        replica, now = self._replica, self._context.get_time()
        was_coordinator, self._is_coordinator = self._is_coordinator, is_coordinator
        is_needed = is_coordinator and needs_backups(replica.state, replica.environment)
        if not (is_needed and was_coordinator):
            # A new coordinator first waits for the receipts that the sites repeat to it.
            self._gaps, self.backed_up_steps = {}, range(0)
            self.snapshots.cancel_request()
        if not is_needed or now - self._searched_at < SEARCH_INTERVAL_S:
            return
        if now - self._checked_at >= CHECK_INTERVAL_S:
            self._request_checks()
        self._searched_at, are_diffs_enough = now, self._search_gaps()
        if not self._gaps:
            self._weights_requested_at, self._weights_request_count = -math.inf, 0
            return
        if not (sites := list_outside_sites(self._context, replica)):
            return
        waited_s = now - self._gaps[min(self._gaps)].opened_at
        if waited_s > (MAX_DIFF_WAIT_S if are_diffs_enough else RECEIPT_TIMEOUT_S):
            self._request_weights(sites)
        else:
            self._weights_requested_at, self._weights_request_count = -math.inf, 0
        min_step = 0 if are_diffs_enough else replica.state.witnessed.step
        steps = [step for step in reversed(self._gaps) if step > min_step and step in self._updates]
        for step in steps[:MAX_REQUEST_COUNT]:
            self._request_diff(self._updates[step], self._gaps[step], sites)

    def _request_checks(self) -> None:
        state, self._checked_at = self._replica.state, self._context.get_time()
        if evidence := find_evidence(state, self._replica.environment, state.witnessed):
            sites = {holder.site for holder in evidence.holders}
            self._context.network.multicast(sites, BackupCheckRequest(evidence.min_step))

    def _search_gaps(self) -> bool:
        """Update `_gaps`, and return whether diffs close them at less cost than all weights."""
        replica, now = self._replica, self._context.get_time()
        state, old_gaps = replica.state, self._gaps
        self._gaps, self.backed_up_steps, reopened_size = {}, range(0), 0
        for step, backups in trace_backups(state, replica.environment, state.anchor, self._hashes):
            if any(item.base_hash is None for item in backups):
                self.backed_up_steps = range(step, min(self._gaps, default=state.anchor.step + 1))
                return self._gaps.keys() <= self._updates.keys()
            if backups:
                continue
            self._gaps[step] = old_gaps.get(step) or _Gap(now, now)
            if step <= state.witnessed.step:
                update = self._updates.get(step)
                if update is None or not self._pool.can_serve_diff(update.record):
                    return False
                if (
                    reopened_size := reopened_size + update.record.diff_size
                ) > self._context.snapshot_size:
                    return False
        # The base of the oldest diff has no receipt.
        if backups:
            self._gaps[step - 1] = old_gaps.get(step - 1) or _Gap(now, now)
        return False

    def _request_diff(self, update: _Update, gap: _Gap, outside_sites: set[int]) -> None:
        context, (parent, record), now = self._context, update, self._context.get_time()
        # The author and the receiver of a witnessed update have long sent their receipts.
        is_new = record.step > self._replica.state.witnessed.step
        sites = (
            {record.author, *(record.next_holder or ())[:1]} & outside_sites if is_new else set()
        )
        timeout_s = RECEIPT_TIMEOUT_S + 2 * record.diff_size / context.network.slowest_bytes_per_s
        timeout_s *= 2 ** min(max(0, gap.request_count - 1), MAX_BACKOFF_EXPONENT)
        if (sites or gap.request_count) and now - gap.waiting_since < timeout_s:
            return
        # The first request finds a receipt that was lost, or that went to another coordinator.
        if gap.request_count or not sites:
            sites = {self._choose_site(outside_sites, record.step, gap.request_count)}
            diff_hash = get_diff_hash(record) or b""
            if diff := self._pool.get_diff(diff_hash):
                priorities = dict.fromkeys(sites, ACCEPTOR_PRIORITY)
                self._pool.send_diff(diff_hash, diff.blob, priorities, needs_receipt=False)
        context.network.multicast(sites, DiffBackupRequest(parent, record, record.hash))
        gap.waiting_since, gap.request_count = now, gap.request_count + 1

    def _add_rows(self, records: list[Record]) -> None:
        """The row at the end of a term needs its certificate, which its author may never get."""
        for record in records:
            log_sites = {*dict(record.acceptors), record.learner}
            if record.closes_term and record is records[-1]:
                self._rows.append(get_row(self._replica.committed))
            elif (
                not record.closes_term
                and {record.author, *(record.next_holder or ())[:1]} <= log_sites
            ):
                self._rows.append(LedgerRow(record, None))

    def _request_weights(self, outside_sites: set[int]) -> None:
        context, now, count = self._context, self._context.get_time(), self._weights_request_count
        timeout_s = get_weights_timeout_s(context, max(0, count - 1))
        if now - self._weights_requested_at >= timeout_s or self._weights_site not in outside_sites:
            self._weights_requested_at, self._weights_request_count = now, count + 1
            self._weights_site = site = self._choose_site(outside_sites, 0, count)
            context.network.send(site, WeightsBackupRequest(self._replica.committed))
            context.log_event(events.BackupRequested(context.get_site_id(site), min(self._gaps)))

    def _choose_site(self, sites: set[int], index: int, attempt: int = 0) -> int:
        """Return one of the nearest `sites`. Impaired and slow ones come after all others."""
        context, chain, size = (
            self._context,
            self._replica.latest.chain,
            self._context.snapshot_size,
        )
        ranked = sorted(sites, key=lambda site: (context.network.get_cost_s(site, size), site))
        slow = [
            x for x in ranked if context.topology.is_impaired(x) or is_outpaced(context, chain, x)
        ]
        healthy = [site for site in ranked if site not in slow]
        if attempt < BACKUP_SITE_COUNT:
            nearest = (healthy or slow)[:BACKUP_SITE_COUNT]
            return nearest[(index + attempt) % len(nearest)]
        return [*healthy, *slow][attempt % len(ranked)]

    def _record_commits(self, records: list[Record]) -> None:
        parent, self._last_record = self._last_record, records[-1]
        last, chain = records[-1], self._replica.latest.chain
        is_log_site = has_log(self._context, chain) and self._context.site in list_log_sites(chain)
        # A replacement or a recovery can abandon updates, and use their steps again.
        if parent.rank[:2] != last.rank[:2] or not is_log_site:
            self._updates, self._hashes, self._gaps = {}, {}, {}
            self._rows.clear()
        if not is_log_site:
            return
        for record in records:
            self._hashes[record.step] = record.weights_hash
            if record.parent_hash == parent.hash and get_diff_hash(record) is not None:
                self._updates[record.step] = _Update(parent, record)
            parent = record
        if not has_full_log(self._context):
            self._add_rows(records)
        for known in (self._updates, self._hashes):
            while len(known) > MAX_LAG_COUNT:
                del known[next(iter(known))]
        self._searched_at = -math.inf

    def _receive_revocation(self, origin: int, message: BackupsRevoked) -> None:
        """The backups that count instead may not have been read for a long time."""
        self._checked_at = -math.inf

    def _receive_receipt(self, origin: int, receipt: BackupStored) -> None:
        site = origin if receipt.site is None else receipt.site
        if (advertisement := self._context.topology.advertisements.get(site)) is None:
            return
        # Release 0.6.0 does not name its process.
        boot_id = advertisement.boot_id if receipt.boot_id is None else receipt.boot_id
        if receipt.site is None:
            forwarded = replace(receipt, site=site, boot_id=boot_id)
            self._unforwarded.append((self._context.get_time(), forwarded))
            if not self._is_coordinator:
                self._context.request_poll()
        backup = Backup(receipt.base_hash, frozenset([Holder(site, boot_id)]))
        self._replica.apply_input(RecordBackup(receipt.step, receipt.weights_hash, backup))
        if receipt.base_hash is None:
            self.snapshots.observe_receipt(receipt.weights_hash)
        self.on_receipt()
