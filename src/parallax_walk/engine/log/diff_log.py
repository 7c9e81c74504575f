"""Extending the weights on disk by staged diffs, without applying them.

A diff is appended once a record names it and the linear hashes agree. The log then needs real
weights only to start, after a missed record, for a change without a linear name, and for the
checkpoints that keep it short. See journal/diff-log.md.
"""

import math
from collections.abc import Callable, Iterable

from parallax_walk.adapter.linear_hash import is_linear_hash
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.diff_pool import DiffPool
from parallax_walk.engine.log.diff_summary import DiffSummary
from parallax_walk.engine.log.lag import MAX_CURRENT_LAG_MS, LagMonitor
from parallax_walk.engine.log.recipients import (
    get_spare_timeout_s,
    has_log,
    is_follower,
    is_spare_acceptor,
    list_log_sites,
)
from parallax_walk.engine.log.weight_target import WeightTarget
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.files import MAX_LOG_LENGTH
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.forks import is_on_line
from parallax_walk.protocol.holder import MAX_UNCOMMITTED_COUNT
from parallax_walk.protocol.records import Kind, Record, get_quorum_size
from parallax_walk.protocol.saves import get_diff_hash

# A checkpoint is due once the diffs after the last one are this many times its size.
CHECKPOINT_SIZE_RATIO = 8
MIN_CHECKPOINT_INTERVAL, MAX_CHECKPOINT_INTERVAL = 24, 256
# A site that is further behind the newest record fetches weights instead of diffs.
MAX_LAG_COUNT = 4 * MAX_UNCOMMITTED_COUNT
# Below both, MAX_LOG_LENGTH diffs and a halving of the grid cannot take a weight beyond int32.
MAX_DELTA, MAX_MAGNITUDE = 2**17, 2**28
# The wait for a record that is committed before it arrives, and that while no link has changed.
RECORD_TIMEOUT_S, LATE_RECORD_TIMEOUT_S = 0.2, 1.0
# After this long without a commit, a log may start from the weights of an uncommitted election.
STALL_TIMEOUT_S = 2.0
FETCH_PURPOSE = "log"

DiffsCallback = Callable[[list[tuple[bytes, bytes]] | ParallaxError], None]


class DiffLog:
    def __init__(
        self, context: Context, replica: ReplicaView, weights: WeightStore, pool: DiffPool
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._files = weights.files
        self._pool = pool
        # By hash, oldest first: the recent records, and those whose diffs are still to be appended.
        self._records: dict[bytes, Record] = {}
        self._unlogged: dict[bytes, Record] = {}
        # The base and the diff's hash of recent weights.
        self._links: dict[bytes, tuple[bytes, bytes]] = {}
        # The weights that only an applied diff can verify.
        self._unlinked_hashes: set[bytes] = set()
        self._observed_chain: Chain | None = None
        self._committed_at = self._connected_at = context.get_time()
        # The newest slot on disk and the number of live links, at `_connected_at`.
        self._connected_slot = self._link_count = 0
        # The last slot whose diff may have been staged before this site began to follow.
        self._backlog_slot = 0
        self._uncommitted_since = math.inf
        self.lag, self._lag_ms = LagMonitor(), math.inf
        self._target = WeightTarget(context, weights, FETCH_PURPOSE, ACCEPTOR_PRIORITY)
        self._appended_hash = b""
        self._chain_length = self._magnitude_bound = 0
        self._chain_key: object = None
        self.is_following = False
        replica.add_commit_listener(self._record_commits)

    @property
    def is_checkpoint_due(self) -> bool:
        return self._chain_length > self.get_checkpoint_interval() and not self._files.queue_length

    @property
    def is_lagging(self) -> bool:
        return self.lag.is_lagging(self._context.get_time())

    @property
    def is_behind(self) -> bool:
        """Whether the log lacks committed records that a quorum has long had."""
        return self._lag_ms > MAX_CURRENT_LAG_MS * self._context.overload.slowdown

    def store_checkpoint(self, entry: CachedWeights) -> None:
        """Write committed weights as a snapshot, which releases the diffs before them."""
        self._magnitude_bound = entry.weights.magnitude_bound
        self._files.save(entry, as_snapshot=True)

    def list_pinned_hashes(self) -> list[bytes]:
        target = self._target.committed
        hashes = [self._appended_hash, *([target.anchor.weights_hash] if target else ())]
        return hashes if self.is_following else []

    def read_diffs(self, base_hash: bytes, weights_hash: bytes, callback: DiffsCallback) -> bool:
        """Pass the hash of each result and its diff to `callback`, oldest first, or return False.

        The callback may run before this returns. Diffs from the disk can be damaged.
        """
        hashes: list[bytes] = []
        blobs: list[bytes] = []
        item = weights_hash
        while item != base_hash and (link := self._links.get(item)):
            if (diff := self._pool.get_diff(link[1])) is None or len(hashes) > len(self._links):
                break
            hashes.insert(0, item)
            blobs.insert(0, diff.blob)
            item = link[0]

        def finish_read(result: list[bytes] | ParallaxError) -> None:
            if isinstance(result, ParallaxError):
                callback(result)
            else:
                callback(list(zip(older + hashes, result + blobs, strict=True)))

        lineage = [item] if item == base_hash else self._files.get_lineage(item)
        if base_hash not in lineage:
            return False
        if older := lineage[: lineage.index(base_hash)][::-1]:
            self._files.read_blobs(older, finish_read)
        else:
            finish_read([])
        return True

    def observe_chain(self, chain: Chain) -> None:
        """Call this for every valid proposal. One that is committed on arrival is needed too."""
        self.observe_records(entry.record for entry in chain.entries)

    def lacks_diff(self, record: Record) -> bool:
        return not (self.is_logged(record) or self._pool.get_diff(get_diff_hash(record) or b""))

    def keeps_weights(self, record: Record) -> bool:
        """Return whether `record` is known to have the weights of its parent."""
        parent = self._records.get(record.parent_hash)
        return parent is not None and parent.weights_hash == record.weights_hash

    def get_logged_diff_hash(self, record: Record) -> bytes | None:
        """The file of the weights of `record` may be the diff of another record that has them."""
        link = self._links.get(record.weights_hash)
        return link[1] if link else get_diff_hash(record)

    def require_diff(self, record: Record) -> bool:
        """Work toward storing the diff of a received `record`, or return False if that fails."""
        if self.is_logged(record):
            return self._files.has_diff(record.weights_hash)
        is_refused = not self.is_following and self._append_diff(record)
        has_failed = self._pool.has_failed(get_diff_hash(record) or b"")
        return record.parent_hash in self._records and not (is_refused or has_failed)

    def poll(self) -> None:
        chain = self._replica.latest.chain
        context, now = self._context, self._context.get_time()
        is_log_site = has_log(context, chain) and is_follower(context, chain)
        is_log_site = is_log_site and self._replica.is_caught_up
        was_following, self.is_following = (
            self.is_following,
            is_log_site and not self._is_spare(chain),
        )
        if self.is_following and not was_following:
            self._backlog_slot = chain.tail.slot + self._count_waiting_diffs(chain.tail)
        if self.is_following:
            self._follow_chain(chain)
        else:
            self._target.committed = self._observed_chain = self._chain_key = None
            self._chain_length, self._lag_ms, self._pool.is_log_current = 0, math.inf, False
            self._unlogged.clear()
            if chain.tail.next_holder == context.holder:
                self.observe_chain(chain)
        download_s = context.snapshot_size / context.network.slowest_bytes_per_s
        has_backlog = self.is_following and chain.anchor.slot < self._backlog_slot
        slowdown = math.inf if has_backlog else context.overload.slowdown
        self.lag.record_state(
            self._lag_ms if is_log_site else 0,
            self._committed_at,
            now,
            download_s,
            slowdown,
        )
        self._pool.poll()

    def find_missing_author(self) -> int | None:
        """Return the author of the first uncommitted record that has not arrived, or its diff."""
        chain = self._replica.latest.chain
        prefix = chain.get_linked_prefix()
        for record in (entry.record for entry in prefix.entries[1:]):
            if record.hash in self._unlogged and not self._files.is_verified(record.weights_hash):
                is_missing = self._pool.get_diff(get_diff_hash(record) or b"") is None
                return record.author if is_missing else None
        holder = prefix.tail.next_holder
        return holder.site if holder and chain.has_gap else None

    def has_unobtainable_diff(self) -> bool:
        """Return whether no source, the author included, has delivered an uncommitted diff."""
        return bool(self._list_unobtainable_records())

    def has_undelivered_diff(self) -> bool:
        """Return whether the acceptors that deny having such a diff leave it no quorum.

        Unlike a timeout, an overload does not cause this for a diff that had its receipts.
        """
        for record in self._list_unobtainable_records():
            sites = self._pool.list_lacking_sites(get_diff_hash(record) or b"")
            count = sum(voter.site not in sites for voter in record.acceptors)
            if count < get_quorum_size(len(record.acceptors)):
                return True
        return False

    def _list_unobtainable_records(self) -> list[Record]:
        anchor_slot = self._replica.anchor.slot
        return [
            record
            for record in self._unlogged.values()
            if record.slot > anchor_slot
            and self.lacks_diff(record)
            and self._pool.has_failed(get_diff_hash(record) or b"")
        ]

    def _count_waiting_diffs(self, tail: Record) -> int:
        """Their authors send them all to a new site of the log, which is then late but not slow."""
        depth = self._context.manifest.training.get_lookahead_depth(tail.update_count)
        return min(depth, len(self._context.manifest.sites), tail.update_count)

    def _is_spare(self, chain: Chain) -> bool:
        """Only a voter can end a stall, and a gap between two bursts of updates is no stall."""
        context, now = self._context, self._context.get_time()
        self._uncommitted_since = (
            min(self._uncommitted_since, now) if chain.uncommitted_count else math.inf
        )
        stalled_s = now - max(self._committed_at, self._uncommitted_since)
        is_needed = stalled_s > get_spare_timeout_s(chain) and chain.has_voter_site(context.site)
        return not is_needed and is_spare_acceptor(context, chain, context.site)

    def _record_commits(self, records: list[Record]) -> None:
        self._committed_at, tail = self._context.get_time(), self._replica.latest.chain.tail
        self._context.overload.record_commit(tail.walk_time_ms - records[-1].walk_time_ms)
        if self.is_following:
            self.observe_records(records)

    def observe_records(self, records: Iterable[Record]) -> None:
        for record in records:
            self._records[record.hash] = record
            if self.is_following and get_diff_hash(record) and not self.is_logged(record):
                self._unlogged[record.hash] = record
        max_count = 2 * MAX_LAG_COUNT if self.is_following else MAX_UNCOMMITTED_COUNT
        for known in (self._records, self._unlogged, self._links):
            while len(known) > max_count:
                del known[next(iter(known))]

    def is_logged(self, record: Record) -> bool:
        """A file from an earlier process counts, because a load verifies it."""
        return record.weights_hash in self._files or self._files.has_diff(record.weights_hash)

    def _follow_chain(self, chain: Chain) -> None:
        if chain is not self._observed_chain:
            self._observed_chain = chain
            self.observe_chain(chain)
        anchor, tail = chain.anchor, chain.tail
        has_anchor = self._files.is_verified(anchor.weights_hash)
        min_slot = anchor.slot if has_anchor else tail.slot - MAX_LAG_COUNT
        for record in list(self._unlogged.values()):
            is_needed = record.slot > min_slot and (
                is_on_line(record, tail) or any(record == item.record for item in chain.entries)
            )
            if not is_needed or self._append_diff(record):
                del self._unlogged[record.hash]
        if not self._unlogged and self._files.is_verified(tail.weights_hash):
            self._unlinked_hashes.clear()
        self._require_weights(chain)

    def _append_diff(self, record: Record) -> bool:
        """Return whether the diff of `record` needs nothing more."""
        files, weights_hash, diff_hash = self._files, record.weights_hash, get_diff_hash(record)
        assert diff_hash is not None
        if self.is_logged(record):
            return True
        parent = self._records.get(record.parent_hash)
        if parent is None or files.is_appending(weights_hash):
            return False
        diff = self._pool.require_diff(diff_hash, record, lambda: self._list_sources(record))
        if diff is None or weights_hash in self._unlinked_hashes:
            return False
        self._pool.mark_logged(diff_hash)
        check, summary = self._weights.update_check, diff.summary
        if not isinstance(summary, DiffSummary):
            check.refuse_record(record, str(summary))
            return True
        name = summary.name_result(parent)
        if name not in (None, weights_hash) and is_linear_hash(weights_hash):
            check.refuse_record(record, "the update does not lead to the hash in its record")
            return True
        check.check_norm(record, summary.norm)
        if weights_hash == parent.weights_hash and self.is_following:
            # Its file would displace the diff that leads to these weights.
            return False
        self._links[weights_hash] = parent.weights_hash, diff_hash
        is_in_range = summary.delta_bound <= MAX_DELTA and self._magnitude_bound <= MAX_MAGNITUDE
        is_linked = name == weights_hash and is_in_range
        if is_linked or not self.is_following:
            if self._chain_length < MAX_LOG_LENGTH:
                files.append_diff(weights_hash, parent.weights_hash, diff.blob, is_linked)
                self._appended_hash = weights_hash
        else:
            self._unlinked_hashes.add(weights_hash)
            self._weights.add_diff(parent, record, diff.blob)
        return False

    def _list_sources(self, record: Record) -> list[int]:
        """An author's uplink may be slow, and is the only one that a receiver is next to."""
        network, chain = self._context.network, self._replica.latest.chain
        sites = {*list_log_sites(chain), *dict(record.acceptors)}
        acceptors = sorted(
            sites, key=lambda site: (network.get_cost_s(site, record.diff_size), site)
        )
        return [*acceptors, record.author] if self.is_following else [record.author, *acceptors]

    def _require_weights(self, chain: Chain) -> None:
        """Obtain real weights where diffs alone do not lead from this disk to the newest record."""
        files, now, anchor = self._files, self._context.get_time(), chain.anchor
        entries = chain.get_linked_prefix().entries
        # No descendant can stand in for the last record of a term.
        stop = next((i for i, e in enumerate(entries) if i and e.record.closes_term), len(entries))
        if not files.is_verified(entries[: stop + 1][-1].record.weights_hash):
            entries = entries[: stop + 1]
        missing: list[Record] = []
        record: Record | None = entries[-1].record
        while record is not None and record.weights_hash not in files:
            missing.append(record)
            record = self._records.get(record.parent_hash) if len(missing) < MAX_LAG_COUNT else None
        if record is not None:
            self._connected_at, self._link_count = now, self._context.network.count_links()
            self._connected_slot = record.slot
            self._measure_chain(record)
        lag_ms = anchor.walk_time_ms - missing[-1].walk_time_ms if missing else 0
        self._pool.is_log_current = record is not None and lag_ms <= MAX_CURRENT_LAG_MS
        self._lag_ms = self._measure_gap_ms(anchor) if record is None else lag_ms
        if record is not None and not files.is_verified(record.weights_hash):
            # Weights that are in memory already are not loaded, so only a write verifies the file.
            if self._weights.require(FETCH_PURPOSE, record.weights_hash, list, ACCEPTOR_PRIORITY):
                self._weights.store(record.weights_hash)
        elif record is None:
            if now - self._connected_at > self._get_record_timeout_s():
                self._restart_log(chain)
        elif missing and self._needs_weights(missing[-1]):
            if missing[-1].slot <= anchor.slot:
                self._restart_log(chain)
            else:
                self._store_weights(chain.get_prefix(missing[-1].slot - anchor.slot + 1))
        elif self._chain_length > 2 * self.get_checkpoint_interval() and not files.queue_length:
            self._store_committed_weights()
        else:
            self._target.committed = None

    def _measure_gap_ms(self, anchor: Record) -> float:
        """Return the lag of a log that lacks records, or infinity if it has stopped advancing.

        If all records are later than their commits, the newest gap never closes.
        """
        now, files = self._context.get_time(), self._files
        if now - self._connected_at > self._get_record_timeout_s():
            return math.inf
        stored = (x for x in self._records.values() if files.is_verified(x.weights_hash))
        newest = max(stored, key=lambda record: record.rank, default=None)
        if newest is None or not is_on_line(newest, anchor):
            return math.inf
        if newest.slot > self._connected_slot:
            self._connected_at, self._connected_slot = now, newest.slot
        return anchor.walk_time_ms - newest.walk_time_ms

    def _get_record_timeout_s(self) -> float:
        """Without a failed link the record waits at a busy relay, as a download would."""
        context = self._context
        is_late = context.network.count_links() == self._link_count
        return LATE_RECORD_TIMEOUT_S * context.overload.slowdown if is_late else RECORD_TIMEOUT_S

    def _measure_chain(self, newest: Record) -> None:
        """Count the committed diffs after the last checkpoint, given the newest weights on disk."""
        files, anchor = self._files, self._replica.anchor
        key = newest.weights_hash, anchor.step, files.queue_length
        if key != self._chain_key:
            self._chain_key, uncommitted_count = key, max(0, newest.step - anchor.step)
            self._chain_length = len(files.get_lineage(newest.weights_hash)) - uncommitted_count

    def _needs_weights(self, record: Record) -> bool:
        """Return whether no diff that is on its way will give the weights of `record`."""
        return (
            record.hash not in self._unlogged
            or record.weights_hash in self._unlinked_hashes
            or self._pool.has_failed(get_diff_hash(record) or b"")
        )

    def _restart_log(self, chain: Chain) -> None:
        """No acceptor may have the committed weights, but a candidate has those of its record."""
        entries, is_fetching = chain.get_linked_prefix().entries, self._target.committed is not None
        counts = [i + 1 for i, e in enumerate(entries) if i and e.record.kind is Kind.REGENERATE]
        is_stalled = self._context.get_time() - self._committed_at > STALL_TIMEOUT_S
        is_arriving = is_fetching and self._weights.is_transferring(FETCH_PURPOSE)
        if counts and is_stalled and not is_arriving:
            self._target.committed = None
            self._store_weights(chain.get_prefix(counts[-1]))
        else:
            self._store_committed_weights()

    def _store_weights(self, chain: Chain) -> None:
        if self._weights.require_tail(FETCH_PURPOSE, chain, ACCEPTOR_PRIORITY):
            self._weights.store(chain.tail.weights_hash)

    def _store_committed_weights(self) -> None:
        if entry := self._target.require_weights(self._replica.committed):
            self.store_checkpoint(entry)

    def get_checkpoint_interval(self) -> int:
        diff_size = self._replica.anchor.diff_size or math.inf
        count = int(CHECKPOINT_SIZE_RATIO * self._context.snapshot_size / diff_size)
        return max(MIN_CHECKPOINT_INTERVAL, min(count, MAX_CHECKPOINT_INTERVAL))
