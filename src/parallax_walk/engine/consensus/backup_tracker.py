"""Up to which step the sites outside the log can rebuild the weights, and closing their gaps.

The author and the receiver of a diff store it, and tell the coordinator. If neither does, or both
are log sites, the coordinator asks another site. See journal/diff-backups.md.
"""

import math
from collections import deque
from collections.abc import Set
from dataclasses import dataclass
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.diff_log import MAX_LAG_COUNT
from parallax_walk.engine.log.diff_pool import DiffPool
from parallax_walk.engine.log.messages import BackupStored, DiffBackupRequest, WeightsBackupRequest
from parallax_walk.engine.log.recipients import has_log, list_log_sites
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY
from parallax_walk.protocol.messages import Commit
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.saves import get_diff_hash

# The wait for a receipt, beside the time of the transfer. It doubles with each request.
RECEIPT_TIMEOUT_S, MAX_BACKOFF_EXPONENT = 0.3, 4
# After this long without a backup of one diff, a site stores complete weights instead.
MAX_DIFF_WAIT_S = 3.0
# The oldest updates without a backup for which requests are sent at a time.
MAX_REQUEST_COUNT = 64
# The requests are spread over this many of the nearest sites.
BACKUP_SITE_COUNT = 4
# Sites learn of a new coordinator from its first round. The old one forwards receipts this recent.
FORWARDING_TIMEOUT_S = 3.0


@dataclass(slots=True)
class _Update:
    record: Record
    # None if this site has missed it, or the update has no staged diff.
    parent: Record | None
    committed_at: float
    waiting_since: float
    request_count: int = 0


class _Receipt(NamedTuple):
    step: int
    base_hash: bytes | None
    sites: set[int]


class BackupTracker:
    """Every log site follows the updates, so that any of them can become the coordinator."""

    def __init__(self, context: Context, replica: Replica, pool: DiffPool) -> None:
        self._context = context
        self._replica = replica
        self._pool = pool
        # Every site can derive the weights of step 0.
        self._backed_up_step = 0
        # The committed updates after that, by step.
        self._updates: dict[int, _Update] = {}
        # The newest that have a backup. They need another if its site joins the log.
        self._covered: deque[_Update] = deque(maxlen=MAX_REQUEST_COUNT)
        # By the hash of their weights, oldest first. A receipt can precede the commit.
        self._receipts: dict[bytes, _Receipt] = {}
        # The receipts that came from their own sites, each with its time of arrival.
        self._unforwarded: deque[tuple[float, BackupStored]] = deque(maxlen=MAX_LAG_COUNT)
        self._last_record, self._coordinating_since = replica.anchor, math.inf
        # The step at which a site joined the log, until another has stored weights from then on.
        self._joined_at_step: int | None = None
        # The acceptors that left last, each with the step up to which no backup relies on it.
        self._left_at_steps: dict[int | None, int] = {}
        self._weights_requested_at, self._weights_request_count = -math.inf, 0
        replica.add_commit_listener(self._record_commits)
        context.network.subscribe(BackupStored, self._receive_receipt)

    def has_backup(self, record: Record) -> bool:
        """Return whether the committed `record` survives the loss of every log site's disk."""
        members, chain = self._context.topology.static_view.members, self._replica.latest.chain
        return record.step <= self._backed_up_step or members <= list_log_sites(chain)

    def can_create_backup(self) -> bool:
        chain, durable = self._replica.latest.chain, self._context.topology.get_view().durable
        return has_log(self._context, chain) and not durable <= list_log_sites(chain)

    def record_backup(self, record: Record) -> None:
        """Note that the coordinator of a witness round has found a backup of `record`."""
        if record.rank[:2] == self._replica.anchor.rank[:2]:
            self._advance_step(record.step)

    @property
    def has_unforwarded_receipts(self) -> bool:
        return bool(self._unforwarded)

    def forward_receipts(self, coordinator: int) -> None:
        """Each receipt is forwarded once, so sites that disagree on `coordinator` form no loop."""
        if coordinator == self._context.site:
            return
        min_time = self._context.get_time() - FORWARDING_TIMEOUT_S
        self._coordinating_since = math.inf
        while self._unforwarded:
            received_at, receipt = self._unforwarded.popleft()
            if received_at > min_time:
                self._context.network.send(coordinator, receipt)

    def request_backups(self, is_coordinator: bool) -> None:
        """A new coordinator first waits for the receipts that the sites repeat to it."""
        now = self._context.get_time()
        self._coordinating_since = (
            min(self._coordinating_since, now) if is_coordinator else math.inf
        )
        if not is_coordinator:
            return
        if self._joined_at_step is not None and self.can_create_backup():
            self._request_weights()
        if self.has_backup(self._replica.anchor) or not self.can_create_backup():
            return
        first = next(iter(self._updates.values()), None)
        waited_s = now - max(first.committed_at, self._coordinating_since) if first else math.inf
        if waited_s > (MAX_DIFF_WAIT_S if first and first.parent else RECEIPT_TIMEOUT_S):
            self._request_weights()
        updates, stored = self._updates.values(), self._receipts
        missing = (x for x in updates if x.record.weights_hash not in stored)
        for update in islice(missing, MAX_REQUEST_COUNT):
            if update.parent is not None:
                self._request_diff(update, update.parent)

    def _request_diff(self, update: _Update, parent: Record) -> None:
        context, record, now = self._context, update.record, self._context.get_time()
        sites = {
            record.author,
            *(record.next_holder or ())[:1],
        } & context.topology.get_view().durable
        sites -= list_log_sites(self._replica.latest.chain)
        timeout_s = RECEIPT_TIMEOUT_S + 2 * record.diff_size / context.network.slowest_bytes_per_s
        timeout_s *= 2 ** min(max(0, update.request_count - 1), MAX_BACKOFF_EXPONENT)
        if (sites or update.request_count) and now - update.waiting_since < timeout_s:
            return
        # The first request finds a receipt that was lost, or that went to another coordinator.
        if update.request_count or not sites:
            sites = {self._choose_site(record.step + update.request_count)}
            diff_hash = get_diff_hash(record) or b""
            if diff := self._pool.get_diff(diff_hash):
                priorities = dict.fromkeys(sites, ACCEPTOR_PRIORITY)
                self._pool.send_diff(diff_hash, diff.blob, priorities, needs_receipt=False)
        context.network.multicast(sites, DiffBackupRequest(parent, record, record.hash))
        update.waiting_since, update.request_count = now, update.request_count + 1

    def _request_rows(self, records: list[Record]) -> None:
        """Copy the rows that only log sites have, and that no request for a diff carries."""
        log_sites, send = list_log_sites(self._replica.latest.chain), self._context.network.send
        for record in records:
            if record.closes_term and record is records[-1] and self.can_create_backup():
                send(self._choose_site(record.slot), Commit(self._replica.committed))
            elif (
                get_diff_hash(record) is None
                and {record.author, *(record.next_holder or ())[:1]} <= log_sites
                and self.can_create_backup()
            ):
                send(self._choose_site(record.slot), DiffBackupRequest(None, record, record.hash))

    def _request_weights(self) -> None:
        context, now, count = self._context, self._context.get_time(), self._weights_request_count
        download_s = context.snapshot_size / context.network.slowest_bytes_per_s
        timeout_s = (RECEIPT_TIMEOUT_S + download_s) * 2 ** min(count, MAX_BACKOFF_EXPONENT)
        if now - self._weights_requested_at >= timeout_s:
            self._weights_requested_at, self._weights_request_count = now, count + 1
            request = WeightsBackupRequest(self._replica.committed)
            context.network.send(self._choose_site(count), request)

    def _choose_site(self, index: int) -> int:
        """Return one of the nearest sites outside the log, preferring those without a fault."""
        context = self._context
        sites = context.topology.get_view().durable - list_log_sites(self._replica.latest.chain)
        # An acceptor that has just left is often the next learner.
        others = sites.difference(self._left_at_steps)
        healthy = [site for site in others if not context.topology.is_impaired(site)]
        size = context.snapshot_size
        nearest = sorted(healthy or sites, key=lambda x: (context.network.get_cost_s(x, size), x))
        return nearest[index % min(len(nearest), BACKUP_SITE_COUNT)]

    def _record_commits(self, records: list[Record]) -> None:
        parent, self._last_record = self._last_record, records[-1]
        last = records[-1]
        # A site takes its backups into the log. A new acceptor displaces a disk with the weights,
        # so saves need not wait for the next backup. A new learner may displace none.
        joined = {*dict(last.child_acceptors), last.learner} - {None, parent.learner}
        joined.difference_update(dict(parent.child_acceptors))
        if joined and last.step and has_log(self._context, self._replica.latest.chain):
            self._joined_at_step, self._weights_request_count = last.step, 0
        # A replacement or a recovery can abandon updates, and follow the loss of any disk.
        if parent.rank[:2] != last.rank[:2]:
            self._updates.clear()
            self._covered.clear()
            self._receipts.clear()
            self._unforwarded.clear()
            self._left_at_steps.clear()
        elif left := dict(parent.child_acceptors).keys() - dict(last.child_acceptors):
            self._left_at_steps = dict.fromkeys(left, min(self._backed_up_step, parent.step))
        chain = self._replica.latest.chain
        if parent.rank[:2] != last.rank[:2] or last.learner in joined:
            self._reopen_updates(
                self._left_at_steps.pop(last.learner, 0), list_log_sites(chain) | joined
            )
        if self._coordinating_since < math.inf and self._context.site in dict(last.acceptors):
            self._request_rows(records)
        if self._context.site not in list_log_sites(chain) or not has_log(self._context, chain):
            self._updates.clear()
            return
        for record in records:
            if record.step > self._backed_up_step and record.step not in self._updates:
                is_diff = record.parent_hash == parent.hash and get_diff_hash(record) is not None
                now = self._context.get_time()
                self._updates[record.step] = _Update(record, parent if is_diff else None, now, now)
            parent = record
        while len(self._updates) > MAX_LAG_COUNT:
            del self._updates[next(iter(self._updates))]
        self._advance_step(0)

    def _reopen_updates(self, valid_step: int, log_sites: Set[int | None]) -> None:
        """Disregard the receipts that only `log_sites` gave for the updates after `valid_step`."""
        self._backed_up_step, now = min(self._backed_up_step, valid_step), self._context.get_time()
        self._receipts = {k: x for k, x in self._receipts.items() if not x.sites <= log_sites}
        complete_steps = (x.step for x in self._receipts.values() if x.base_hash is None)
        min_step = max([self._backed_up_step, *complete_steps])
        reopened = {
            x.record.step: _Update(x.record, x.parent, now, now)
            for x in self._covered
            if x.record.step > min_step
        }
        self._updates = reopened | self._updates
        self._covered.clear()

    def _receive_receipt(self, origin: int, receipt: BackupStored) -> None:
        if receipt.site is None:
            self._unforwarded.append((self._context.get_time(), replace(receipt, site=origin)))
            if self._coordinating_since == math.inf:
                self._context.request_poll()
        else:
            origin = receipt.site
        if origin in list_log_sites(self._replica.latest.chain):
            return
        step, known = self._backed_up_step, self._receipts.get(receipt.weights_hash)
        if known is not None and (known.step, known.base_hash) == (receipt.step, receipt.base_hash):
            known.sites.add(origin)
        elif known is None or known.base_hash is not None:
            item = _Receipt(receipt.step, receipt.base_hash, {origin})
            self._receipts[receipt.weights_hash] = item
        if len(self._receipts) > 2 * MAX_LAG_COUNT:
            del self._receipts[next(iter(self._receipts))]
        if receipt.base_hash is None and receipt.step >= (self._joined_at_step or 0):
            self._joined_at_step = None
        update = self._updates.get(receipt.step)
        record = update.record if update else self._replica.anchor
        is_complete = receipt.base_hash is None and record.weights_hash == receipt.weights_hash
        self._advance_step(record.step if is_complete else 0)
        if step != self._backed_up_step:
            self._context.request_poll()

    def _advance_step(self, min_step: int) -> None:
        self._set_step(min_step)
        while update := next(iter(self._updates.values()), None):
            if not self._has_receipts(update.record):
                return
            self._set_step(update.record.step)
            self._covered.append(self._updates.pop(update.record.step))
            if self._joined_at_step is None:
                self._weights_request_count = 0

    def _set_step(self, step: int) -> None:
        """The first backup after a reset relies on no site that has joined the log."""
        if not self._backed_up_step and step >= (self._joined_at_step or math.inf):
            self._joined_at_step = None
        self._backed_up_step = max(self._backed_up_step, step)

    def _has_receipts(self, record: Record) -> bool:
        """Follow the bases of the diffs, since a certificate can overtake the records before it."""
        weights_hash: bytes | None = record.weights_hash
        for step in range(record.step, self._backed_up_step, -1):
            if weights_hash is None:
                break
            if (receipt := self._receipts.get(weights_hash)) is None or receipt.step != step:
                return False
            weights_hash = receipt.base_hash
        return True
