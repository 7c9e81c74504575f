"""Storing diffs outside the log sites: as their author, as their receiver, or on request.

The catalog keeps each one until this disk has witnessed weights that contain it.
See journal/diff-backups.md.
"""

import math
from collections import deque

from parallax_walk.engine.consensus.backup_checker import BackupChecker
from parallax_walk.engine.consensus.backup_snapshots import supports_snapshots
from parallax_walk.engine.consensus.backup_transfer import (
    SnapshotReceiver,
    SnapshotSender,
    list_outside_sites,
)
from parallax_walk.engine.consensus.coordinator import Coordinator
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.diff_log import MIN_CHECKPOINT_INTERVAL, DiffLog
from parallax_walk.engine.log.messages import BackupStored, DiffBackupRequest, WeightsBackupRequest
from parallax_walk.engine.log.recipients import has_log, list_log_sites
from parallax_walk.engine.log.weight_target import WeightTarget
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY, LEDGER_PRIORITY
from parallax_walk.protocol.backups import needs_backups
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.forks import is_on_line
from parallax_walk.protocol.holder import MAX_UNCOMMITTED_COUNT
from parallax_walk.protocol.inventory import Provenance, create_label
from parallax_walk.protocol.messages import BackupsRevoked
from parallax_walk.protocol.records import LedgerRow, Record
from parallax_walk.protocol.saves import get_diff_hash

# A diff that is not stored within this time is left to another site.
STORE_TIMEOUT_S = 10.0
# The diffs that a new snapshot contains are deleted within this time.
RELEASE_DELAY_S = 5.0
# This many receipts are repeated to a new coordinator, for up to this long.
MAX_UNCONFIRMED_COUNT, RECEIPT_LIFETIME_S = 32, 60.0
# Unless the coordinator requests snapshots, the receiver of every such update after a version
# stores complete weights. A lost diff then costs at most this many updates.
SNAPSHOT_INTERVAL = 128
# A receipt of complete weights is repeated this often, until their step is witnessed.
REPEAT_COUNT, REPEAT_INTERVAL_S = 4, 0.3
# After a failed read, a site revokes its receipts this often, since a message can be lost.
REVOCATION_COUNT, REVOCATION_INTERVAL_S = 3, 2.0


class BackupWriter:
    def __init__(
        self,
        context: Context,
        replica: Replica,
        weights: WeightStore,
        log: DiffLog,
        coordinator: Coordinator,
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._log = log
        self._coordinator = coordinator
        self._sender = SnapshotSender(context, replica, weights, log)
        self._receiver = SnapshotReceiver(context, replica, weights)
        self._checker = BackupChecker(context, weights.files)
        self._requested_target = WeightTarget(context, weights, "backup", ACCEPTOR_PRIORITY)
        self._compaction_target = WeightTarget(context, weights, "compaction", LEDGER_PRIORITY - 1)
        # The records whose diffs are still to be stored, each with the end of its timeout.
        self._deadlines: dict[Record, float] = {}
        # Those of them that a coordinator has asked for. They are committed.
        self._requested_diffs: set[Record] = set()
        self._authored, self._saves = replica.state.authored, replica.state.pending_saves
        self._requested_until = self._compacted_at = -math.inf
        # The step that this site's next snapshot must include, if it has to store one.
        self._snapshot_step = math.inf
        # The records of requests. Their rows may otherwise be only at log sites for some seconds.
        self._requested_records: deque[Record] = deque(maxlen=MAX_UNCOMMITTED_COUNT)
        # The records whose receipts no round has confirmed, and where and when those were sent.
        self._unconfirmed: deque[Record] = deque(maxlen=MAX_UNCONFIRMED_COUNT)
        self._last_receipt: tuple[int | None, float] = None, -math.inf
        # The sender of the last request. It may be the coordinator only in its own view.
        self._requester: int | None = None
        self._reported_hash, self._read_failure_count = b"", 0
        self._revoked_at, self._pending_revocation_count = -math.inf, 0
        # After a failed read, the diffs that get no receipt until they have been read again.
        self._unchecked_hashes: list[bytes] = []
        self._checked_failure_count = 0
        replica.add_witness_listener(self._store_rows)
        replica.add_commit_listener(self._report_former_log)
        context.network.subscribe(DiffBackupRequest, self._receive_diff_request)
        context.network.subscribe(WeightsBackupRequest, self._receive_weights_request)

    def poll(self) -> None:
        self._sender.poll()
        self._receiver.poll()
        self._report_snapshot()
        self._revoke_receipts()
        self._start_file_check()
        self._add_own_records()
        if self._unconfirmed:
            self._repeat_receipts()
        now = self._context.get_time()
        for record, deadline in list(self._deadlines.items()):
            if self._has_backup(record) and record.weights_hash not in self._unchecked_hashes:
                del self._deadlines[record]
                self._send_receipt(record, is_requested=record in self._requested_diffs)
                self._unconfirmed.append(record)
            elif now > deadline:
                del self._deadlines[record]
            else:
                # A file without a label is not kept, and the catalog forgets unused labels.
                if record in self._requested_diffs:
                    self._replica.add_label(create_label(record, record))
                self._log.require_diff(record)
        self._requested_diffs.intersection_update(self._deadlines)
        target = self._requested_target
        if target.committed and self._is_under_way(target.committed.anchor.weights_hash):
            self._requested_until = now + self._weights.get_stall_timeout_s()
        if now < self._requested_until:
            if stored := self._store_snapshot(target, self._replica.committed):
                self._requested_until = -math.inf
                self._send_receipt(stored, is_requested=True)
        else:
            target.committed = None
        if self._replica.state.witnessed.step >= self._snapshot_step and self._log.is_following:
            self._delegate_snapshot()
        elif self._replica.state.witnessed.step >= self._snapshot_step or (
            now - self._compacted_at > RELEASE_DELAY_S and self._has_excess_diffs()
        ):
            if stored := self._store_snapshot(self._compaction_target, self._replica.witnessed):
                self._compacted_at = now
                if stored.step >= self._snapshot_step:
                    self._snapshot_step = math.inf
        else:
            self._compaction_target.committed = None

    def _delegate_snapshot(self) -> None:
        """A receiver that keeps the log would add no disk, so it asks a nearby other site."""
        context, self._snapshot_step = self._context, math.inf
        sites = sorted(list_outside_sites(context, self._replica))
        sites.sort(key=lambda site: context.network.get_cost_s(site, context.snapshot_size))
        if sites:
            site = context.random.choice(sites[: (len(sites) + 1) // 2])
            context.network.send(site, WeightsBackupRequest(self._replica.committed))

    def _is_under_way(self, weights_hash: bytes) -> bool:
        weights = self._weights
        is_at_hand = weights.get(weights_hash) or weights.has_version(weights_hash)
        return bool(is_at_hand) or weights.is_transferring("backup")

    def _has_excess_diffs(self) -> bool:
        """Without new versions, nothing else would release the diffs."""
        bases, chain = self._weights.get_file_bases(), self._replica.latest.chain
        return (
            len(bases) > MIN_CHECKPOINT_INTERVAL
            and self._context.site not in list_log_sites(chain)
            and has_log(self._context, chain)
            and not self._log.is_following
            and sum(map(bool, bases.values())) > self._log.get_checkpoint_interval()
        )

    def _add_own_records(self) -> None:
        state = self._replica.state
        if state.authored is not self._authored and state.authored is not None:
            self._authored = state.authored
            if self._add_record(state.authored.chain.tail):
                self._log.observe_chain(state.authored.chain)
        if state.pending_saves is not self._saves:
            for record_hash, save in state.pending_saves.items():
                record = save.entry.record
                if record_hash not in self._saves:
                    self._add_record(record)
                    if self._is_snapshot_due(record):
                        self._snapshot_step = record.step
            self._saves = state.pending_saves

    def _is_snapshot_due(self, record: Record) -> bool:
        update_count = record.step - record.staged.step
        return (
            update_count > 0
            and update_count % SNAPSHOT_INTERVAL == 0
            and get_diff_hash(record) is not None
            and needs_backups(self._replica.state, self._replica.environment)
            and not supports_snapshots(self._context, self._coordinator.find_coordinator())
        )

    def _add_record(self, record: Record) -> bool:
        is_added = (
            get_diff_hash(record) is not None
            and len(self._deadlines) < MAX_UNCOMMITTED_COUNT
            and self._context.site not in list_log_sites(self._replica.latest.chain)
        )
        if is_added:
            self._deadlines[record] = self._context.get_time() + STORE_TIMEOUT_S
        return is_added

    def _store_snapshot(self, target: WeightTarget, newest: Chain) -> Record | None:
        """Return the record of `target` once its weights are on this disk."""
        record, weights = (target.committed or newest).anchor, self._weights
        if weights.has_snapshot(record.weights_hash) and weights.is_stored(record.weights_hash):
            target.committed = None
            return record
        if entry := target.require_weights(newest):
            assert target.committed is not None
            record = target.committed.anchor
            self._replica.add_label(create_label(record, record))
            self._weights.files.save(entry, as_snapshot=True)
        return None

    def _report_former_log(self, records: list[Record]) -> None:
        """An acceptor that leaves is a backup of its term, which spares the next one a download."""
        site = self._context.site
        for record in records:
            has_left = record.closes_term and site not in dict(record.child_acceptors)
            has_log_files = self._log.is_following and self._weights.is_stored(record.weights_hash)
            if has_left and site in dict(record.acceptors) and has_log_files:
                self._report_file(record.step, record.weights_hash, None)

    def _report_snapshot(self) -> None:
        """After a version or other complete weights, no save depends on the older diffs."""
        replica, files = self._replica, self._weights.files
        if record := self._receiver.pop_stored_record():
            self._report_file(record.step, record.weights_hash, None)
            if files.last_snapshot_hash == record.weights_hash:
                self._reported_hash = record.weights_hash
        if (weights_hash := files.last_snapshot_hash) == self._reported_hash:
            return
        self._reported_hash = weights_hash
        if (
            needs_backups(replica.state, replica.environment)
            and not self._log.is_following
            and files.is_verified(weights_hash)
            and (label := files.get_label(weights_hash)) is not None
            and label.provenance is Provenance.COMMITTED
        ):
            self._report_file(label.step, weights_hash, None)

    def _revoke_receipts(self) -> None:
        context, replica, now = self._context, self._replica, self._context.get_time()
        if (count := self._weights.files.read_failure_count) != self._read_failure_count:
            self._read_failure_count, self._pending_revocation_count = count, REVOCATION_COUNT
        if self._pending_revocation_count and now - self._revoked_at >= REVOCATION_INTERVAL_S:
            self._revoked_at = now
            self._pending_revocation_count -= 1
            if needs_backups(replica.state, replica.environment):
                message = BackupsRevoked(context.holder.boot_id)
                context.network.multicast(list_log_sites(replica.latest.chain), message)

    def _start_file_check(self) -> None:
        """One fault often damages several files, which the index still lists."""
        files = self._weights.files
        if files.read_failure_count != self._checked_failure_count and not self._unchecked_hashes:
            self._unchecked_hashes = list(filter(files.has_diff, files.get_bases()))
            self._check_next_file()

    def _check_next_file(self) -> None:
        files, hashes = self._weights.files, self._unchecked_hashes

        def continue_check() -> None:
            hashes.pop()
            self._check_next_file()
            self._context.request_poll()

        while hashes and not files.has_diff(hashes[-1]):
            hashes.pop()
        self._checked_failure_count = files.read_failure_count
        if hashes:
            call_later = self._context.host.clock.call_later
            files.read_blobs(hashes[-1:], lambda result: call_later(0, continue_check))

    def _store_rows(self, witnessed: list[Record]) -> None:
        """A record enters the ledger only once it is shown to be final."""
        records, newest = list(self._requested_records), witnessed[-1]
        self._requested_records.clear()
        self._requested_records.extend(item for item in records if item.slot > newest.slot)
        final = (x for x in records if x.slot < newest.slot and is_on_line(x, newest))
        self._replica.writer.add_rows(LedgerRow(record, None) for record in final)

    def _repeat_receipts(self) -> None:
        """A new coordinator cannot ask for the receipts of records that it has missed."""
        records, (site, sent_at) = self._unconfirmed, self._last_receipt
        while records and records[0].rank <= self._replica.state.witnessed.rank:
            records.popleft()
        if self._context.get_time() - sent_at > RECEIPT_LIFETIME_S:
            records.clear()
        if records and site != self._coordinator.find_coordinator():
            for record in filter(self._has_backup, records):
                self._send_receipt(record)

    def _has_backup(self, record: Record) -> bool:
        """An update that changes nothing needs no file."""
        return self._log.is_logged(record) or self._log.keeps_weights(record)

    def _send_receipt(self, record: Record, is_requested: bool = False) -> None:
        if record.weights_hash in self._unchecked_hashes:
            return
        base_hash = self._weights.get_file_bases().get(record.weights_hash, record.weights_hash)
        if base_hash and self._log.keeps_weights(record):
            base_hash = record.weights_hash
        requester = self._requester if is_requested else None
        diff_hash = self._log.get_logged_diff_hash(record) if base_hash else None
        self._report_file(record.step, record.weights_hash, base_hash, diff_hash, requester)
        self._last_receipt = self._coordinator.find_coordinator(), self._context.get_time()

    def _report_file(
        self,
        step: int,
        weights_hash: bytes,
        base_hash: bytes | None,
        diff_hash: bytes | None = None,
        requester: int | None = None,
    ) -> None:
        if base_hash != weights_hash:
            self._checker.add_receipt(step, weights_hash, diff_hash)
        message = BackupStored(step, weights_hash, base_hash, boot_id=self._context.holder.boot_id)
        for site in dict.fromkeys((self._coordinator.find_coordinator(), requester)):
            if site is not None:
                self._context.network.send(site, message)
        if base_hash is None:
            self._schedule_repeat(message, REPEAT_COUNT)

    def _schedule_repeat(self, receipt: BackupStored, count: int) -> None:
        """A lost receipt of complete weights would cost a timeout and another download."""

        def repeat_receipt() -> None:
            site = self._coordinator.find_coordinator()
            is_awaited = receipt.step > self._replica.state.witnessed.step
            if is_awaited and site is not None and self._weights.is_stored(receipt.weights_hash):
                self._context.network.send(site, receipt)
                self._schedule_repeat(receipt, count - 1)

        if count and receipt.step > self._replica.state.witnessed.step:
            self._context.host.clock.call_later(REPEAT_INTERVAL_S, repeat_receipt)

    def _receive_diff_request(self, origin: int, request: DiffBackupRequest) -> None:
        parent, record = request.parent, request.record
        if record.hash != request.record_hash:
            return
        self._requester = origin
        # The row at the end of a term needs its certificate.
        if not record.closes_term:
            self._requested_records.append(record)
        if parent is not None and record.parent_hash == parent.hash and self._add_record(record):
            self._log.observe_records([parent, record])
            self._requested_diffs.add(record)
            self._context.request_poll()

    def _receive_weights_request(self, origin: int, request: WeightsBackupRequest) -> None:
        if self._replica.learn_chain(request.committed):
            self._requester = origin
            self._requested_until = self._context.get_time() + self._weights.get_stall_timeout_s()
            self._context.request_poll()
