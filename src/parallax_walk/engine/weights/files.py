"""Weights on disk: snapshots, and chains of diffs on top of them."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from parallax_walk.adapter.update_batch import apply_encoded_updates
from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.disk_queue import HUNG_MESSAGE, SLOW_BYTES_PER_S, DiskBusyError
from parallax_walk.engine.weights.cache import (
    CachedWeights,
    WeightCache,
    apply_and_verify,
    decode_and_verify,
)
from parallax_walk.errors import CorruptDataError, ParallaxError, StorageError
from parallax_walk.protocol.inventory import WeightLabel
from parallax_walk.storage.layout import get_blob_name, parse_blob_name
from parallax_walk.storage.store import MissingBlobError

# Weights that are at hand are written as a snapshot after this many diffs.
MAX_DIFF_CHAIN_LENGTH = 24
# No more committed diffs are appended to one snapshot, or kept while their snapshot is missing.
MAX_LOG_LENGTH = 2048
MAX_QUEUED_DIFF_COUNT = 256
COLLECTION_INTERVAL_S = 2.0
WRITE_RETRY_INTERVAL_S = 2.0
# After a failed write that no caller repeats, a file of its size tests the disk at this interval.
PROBE_INTERVAL_S, PROBE_NAME = 5.0, "probe.partial"
# Writes are behind once one has waited this long, plus the time to write a snapshot.
MAX_QUEUE_WAIT_S = 10.0
# Other sites wait this long for a file that fails to be read, before they do without it.
UNREADABLE_TIMEOUT_S = 60.0
# Callers cannot judge whether unreadable weights are needed, so this many stay without a pin.
MAX_UNREADABLE_COUNT = 32


class QueuedWrite(NamedTuple):
    entry: CachedWeights | bytes
    as_snapshot: bool
    overdue_at: float
    label: WeightLabel | None


class QueuedDiff(NamedTuple):
    name: str
    base_hash: bytes
    blob: bytes
    is_linked: bool


class WeightFiles:
    """A pinned file is deleted only if it was read and does not match its hash."""

    def __init__(self, context: Context, cache: WeightCache) -> None:
        self._context = context
        self._cache = cache
        self._host = context.host
        # The base of each stored version, or None for a snapshot.
        self._bases: dict[bytes, bytes | None] = {}
        self._names: dict[bytes, str] = {}
        self.get_label: Callable[[bytes], WeightLabel | None] = lambda weights_hash: None
        # Gets the names of files that were on the disk at the start, and were listed only later.
        self.on_files_found: Callable[[list[str]], None] = lambda names: None
        # Set once the walk has gone beyond the files that were on the disk at the start.
        self.are_initial_files_obsolete = False
        # The weights of the last snapshot that was written, and the files that failed to be read.
        self.last_snapshot_hash, self.read_failure_count = b"", 0
        # Versions written or read back by this process.
        self._verified: set[bytes] = set()
        # The files that fail to be read, each with the time of its first failure.
        self._unreadable_since: dict[bytes, float] = {}
        # The versions that depend on an unreadable or missing file.
        self._unusable: set[bytes] = set()
        self._garbage: list[str] = []
        self._queue: dict[bytes, QueuedWrite] = {}
        # The staged diffs that await the next write, and those of the running one.
        self._queued_diffs: dict[bytes, QueuedDiff] = {}
        self._writing_diffs: dict[bytes, QueuedDiff] = {}
        # Those that this process has written, each with whether it is known to give its result.
        self._appended: dict[bytes, bool] = {}
        self._pins_of_write: tuple[bytes | None, ...] = ()
        # The queued weights that a commit waits for. They get every second write.
        self._urgent_hash: bytes | None = None
        self._was_write_urgent = False
        self._collected_at = context.get_time()
        self._failed_at = -WRITE_RETRY_INTERVAL_S + context.get_time()
        self._write_error: str | None = None
        self._last_write_size = 1
        self._is_probing = False
        self._reread_at = -math.inf
        # Further files that the disk had at the start, with their hash and base. One replaces the
        # indexed file of its hash if that is corrupt, so it stays until that is verified.
        self._duplicates: dict[str, tuple[bytes, bytes | None]] = {}
        self._index_stored_files(self._host.disk.store.list_blobs())

    def __contains__(self, weights_hash: bytes) -> bool:
        return weights_hash in self._bases and weights_hash not in self._unusable

    @property
    def storage_error(self) -> str | None:
        return HUNG_MESSAGE if self._context.disk.is_hung else self._write_error

    @property
    def is_disk_slow(self) -> bool:
        if self._queue and self._context.get_time() > next(iter(self._queue.values())).overdue_at:
            return True
        return self._context.disk.is_slow

    @property
    def queue_length(self) -> int:
        return len(self._queue)

    def is_verified(self, weights_hash: bytes) -> bool:
        return weights_hash in self._verified

    def is_queued(self, weights_hash: bytes) -> bool:
        return weights_hash in self._queue

    def is_appending(self, weights_hash: bytes) -> bool:
        return weights_hash in self._queued_diffs or weights_hash in self._writing_diffs

    def has_diff(self, weights_hash: bytes) -> bool:
        """Return whether this process has appended the diff, with or without its base."""
        return weights_hash in self._appended and weights_hash not in self._unreadable_since

    def has_snapshot(self, weights_hash: bytes) -> bool:
        return weights_hash in self and self._bases[weights_hash] is None

    def get_bases(self) -> Mapping[bytes, bytes | None]:
        """Return the base of every file, usable or not. That of a snapshot is None."""
        return self._bases

    def list_hashes(self) -> list[bytes]:
        """Include the versions whose files have only recently failed to be read."""
        min_time = self._context.get_time() - UNREADABLE_TIMEOUT_S
        lost = {item for item, since in self._unreadable_since.items() if since < min_time}
        rooted = self._list_rooted(lost)
        return [item for item in self._bases if item in rooted]

    def list_detached_diffs(self) -> dict[bytes, bytes]:
        """Return the base of each readable diff whose result this disk cannot rebuild."""
        hashes = self._unusable - self._unreadable_since.keys()
        return {item: base for item, base in self._bases.items() if base and item in hashes}

    def count_unreadable_files(self) -> int:
        return len(self._unreadable_since) + self._host.disk.store.count_unlisted_files()

    def append_diff(
        self, weights_hash: bytes, base_hash: bytes, blob: bytes, is_linked: bool
    ) -> None:
        """Queue a diff. With `is_linked`, its result is verified as soon as its base is."""
        if self._can_queue() and len(self._queued_diffs) < MAX_QUEUED_DIFF_COUNT:
            name = self._get_name(weights_hash, base_hash, self.get_label(weights_hash))
            self._queued_diffs[weights_hash] = QueuedDiff(name, base_hash, blob, is_linked)
            # The diffs of one poll share a write.
            self._host.clock.call_later(0, self._write_diffs)

    def save(self, entry: CachedWeights, as_snapshot: bool = False) -> None:
        """Queue `entry` for writing, unless it is stored and verified. Callers repeat the call."""
        self._enqueue_write(entry.weights.weights_hash, entry, as_snapshot)

    def save_urgently(self, entry: CachedWeights) -> None:
        """Like `save`, but ahead of the queue. Does nothing while another such write is queued."""
        if self._urgent_hash not in self._queue:
            self._urgent_hash = entry.weights.weights_hash
            self.save(entry)

    def save_snapshot(self, weights_hash: bytes, blob: bytes) -> None:
        """Queue a verified snapshot for writing."""
        self._enqueue_write(weights_hash, blob, as_snapshot=True)

    def _enqueue_write(
        self, weights_hash: bytes, entry: CachedWeights | bytes, as_snapshot: bool
    ) -> None:
        is_stored = weights_hash in self._verified and (
            not as_snapshot or self.has_snapshot(weights_hash)
        )
        context, now = self._context, self._context.get_time()
        if not is_stored and self._can_queue() and weights_hash not in self._queue:
            overdue_at = now + MAX_QUEUE_WAIT_S + context.snapshot_size / SLOW_BYTES_PER_S
            label = self.get_label(weights_hash)
            self._queue[weights_hash] = QueuedWrite(entry, as_snapshot, overdue_at, label)
            self._write_next()

    def _can_queue(self) -> bool:
        is_backing_off = self._context.get_time() - self._failed_at < WRITE_RETRY_INTERVAL_S
        return not (is_backing_off or self._context.disk.is_hung)

    def load(
        self,
        weights_hash: bytes,
        callback: Callable[[CachedWeights | ParallaxError], None],
        reads_all_files: bool = False,
    ) -> None:
        """Read and verify stored weights. If a file fails, they no longer count as stored.

        Unless `reads_all_files`, a long log that is verified already is replayed from its newest
        weights in memory.
        """
        lineage = self.get_lineage(weights_hash)
        is_long = weights_hash in self._verified and len(lineage) > MAX_DIFF_CHAIN_LENGTH + 1
        base = next(filter(None, map(self._cache.peek_weights, lineage)), None) if is_long else None
        if base is None or reads_all_files:
            self._load_from_snapshot(weights_hash, callback)
            return

        def finish_read(result: list[bytes] | ParallaxError) -> None:
            if isinstance(result, ParallaxError):
                callback(result)
            else:
                job = partial(apply_and_verify, result, base, weights_hash)
                self._host.run_compute(job, finish_sum)

        def finish_sum(result: CachedWeights | ParallaxError) -> None:
            # The damage may be in `base`, so only a replay of the files can condemn one of them.
            if isinstance(result, CorruptDataError) and self.get_lineage(weights_hash):
                self._load_from_snapshot(weights_hash, callback)
            else:
                callback(result)

        self.read_blobs(reversed(lineage[: lineage.index(base.weights_hash)]), finish_read)

    def _load_from_snapshot(
        self, weights_hash: bytes, callback: Callable[[CachedWeights | ParallaxError], None]
    ) -> None:
        lineage = self.get_lineage(weights_hash)[::-1]
        names = [self._names[item] for item in lineage]
        # The index of the file that is being read or decoded.
        index = 0

        def read_blobs() -> list[bytes]:
            nonlocal index
            blobs: list[bytes] = []
            for index in range(len(names)):
                blobs.append(self._host.disk.store.read_blob(names[index]))
            return blobs

        def decode_blobs(blobs: list[bytes]) -> CachedWeights:
            nonlocal index
            index = 0
            entry = decode_and_verify(blobs[0], None, lineage[0])
            if len(blobs) > MAX_DIFF_CHAIN_LENGTH + 1:
                # Summing is faster, but does not tell which file is damaged.
                with suppress(CorruptDataError):
                    result = apply_encoded_updates(entry.weights, blobs[1:])
                    if weights := result.match_hash(weights_hash):
                        return CachedWeights(weights)
            for index in range(1, len(blobs)):
                entry = decode_and_verify(blobs[index], entry.weights, lineage[index])
            return entry

        def finish_read(result: list[bytes] | ParallaxError) -> None:
            if isinstance(result, ParallaxError):
                finish_load(result)
            else:
                self._host.run_compute(lambda: decode_blobs(result), finish_load)

        def finish_load(result: CachedWeights | ParallaxError) -> None:
            if not isinstance(result, ParallaxError):
                self._verified.update(item for item in lineage if item in self)
                self._extend_verified()
            else:
                self._record_read_failure(lineage[index], names[index], result)
            callback(result)

        self._context.disk.run_read(read_blobs, finish_read)

    def load_queued(
        self, weights_hash: bytes, callback: Callable[[CachedWeights | ParallaxError], None]
    ) -> None:
        """Pass weights for which `is_queued` is true to `callback`, without using the disk."""
        entry = self._queue[weights_hash].entry
        if isinstance(entry, bytes):
            self._host.run_compute(lambda: decode_and_verify(entry, None, weights_hash), callback)
        else:
            callback(entry)

    def read_snapshot(
        self, weights_hash: bytes, callback: Callable[[bytes | ParallaxError], None]
    ) -> None:
        """Read a stored snapshot without decoding it. Its recipient verifies it."""
        name = self._get_name(weights_hash, None, None)
        self._context.disk.run_read(lambda: self._host.disk.store.read_blob(name), callback)

    def read_blobs(
        self, hashes: Iterable[bytes], callback: Callable[[list[bytes] | ParallaxError], None]
    ) -> None:
        """Read the files of `hashes`, which are in `get_bases`, without decoding them."""
        files, blobs = [(item, self._names[item]) for item in hashes], list[bytes]()

        def read_files() -> list[bytes]:
            blobs.extend(self._host.disk.store.read_blob(name) for _, name in files)
            return blobs

        def finish_read(result: list[bytes] | ParallaxError) -> None:
            if isinstance(result, ParallaxError) and len(blobs) < len(files):
                self._record_read_failure(*files[len(blobs)], result)
            callback(result)

        self._context.disk.run_read(read_files, finish_read)

    def record_damage(self, weights_hash: bytes) -> None:
        """Drop the file of `weights_hash`, whose bytes a caller of `read_blobs` has found wrong."""
        if name := self._names.get(weights_hash):
            error = CorruptDataError(f"the file of weights {weights_hash.hex()[:16]} is damaged")
            self._record_read_failure(weights_hash, name, error)

    def collect_garbage(self, get_pinned_hashes: Callable[[], Iterable[bytes]]) -> None:
        """Delete the files that no pinned version depends on."""
        now = self._context.get_time()
        if now - self._collected_at < COLLECTION_INTERVAL_S:
            return
        self._collected_at = now
        for name, (weights_hash, _) in list(self._duplicates.items()):
            if weights_hash in self._verified or weights_hash not in self._bases:
                del self._duplicates[name]
                self._garbage.append(name)
        needed: set[bytes] = set()
        rooted = self._list_rooted(set())
        unreadable = [item for item in self._bases if item not in self and item in rooted]
        appending = self._writing_diffs | self._queued_diffs
        for item in {
            *get_pinned_hashes(),
            *self._pins_of_write,
            *(diff.base_hash for diff in appending.values()),
            *unreadable[:MAX_UNREADABLE_COUNT],
            *(base for _, base in self._duplicates.values()),
        }:
            max_count = math.inf if item in rooted else len(needed) + MAX_LOG_LENGTH
            while item is not None and item not in needed and len(needed) < max_count:
                needed.add(item)
                item = self._bases.get(item)
        for weights_hash in [item for item in self._bases if item not in needed]:
            self._remove_from_index(weights_hash)
        self._queue = {
            item: write
            for item, write in self._queue.items()
            if item in needed or now < write.overdue_at
        }
        self._delete_garbage()
        if self._write_error and not self._queue and now - self._failed_at > PROBE_INTERVAL_S:
            self._probe_disk()
        if self.count_unreadable_files() and now >= self._reread_at:
            self._reread_files()

    def _record_read_failure(self, weights_hash: bytes, name: str, error: ParallaxError) -> None:
        if isinstance(error, DiskBusyError) or not self._is_indexed(name):
            return
        self._context.log_event(events.WeightsUnreadable(cause=str(error)))
        self.read_failure_count += isinstance(error, CorruptDataError | StorageError)
        # An idle site would revoke its receipts only at its next tick.
        self._context.request_poll()
        if isinstance(error, CorruptDataError | MissingBlobError):
            self._remove_from_index(weights_hash)
            for duplicate, (item, _) in self._duplicates.items():
                if item == weights_hash:
                    self._add_to_index(duplicate, *self._duplicates.pop(duplicate))
                    break
        else:
            self._unreadable_since.setdefault(weights_hash, self._context.get_time())
        self._update_unusable()

    def _reread_files(self) -> None:
        """Return the unreadable files to use that can be read again, or that are missing."""
        names = {item: self._names[item] for item in self._unreadable_since}
        store, deletes_damaged = self._host.disk.store, self.are_initial_files_obsolete

        def is_unreadable(name: str) -> bool:
            try:
                store.read_blob(name)
            except ParallaxError as error:
                return not isinstance(error, MissingBlobError)
            return False

        def read_files() -> tuple[list[bytes], list[str]]:
            hashes = [item for item, name in names.items() if not is_unreadable(name)]
            has_unlisted = store.count_unlisted_files()
            return hashes, store.reread_unlisted_files(deletes_damaged) if has_unlisted else []

        def finish_reads(result: tuple[list[bytes], list[str]] | ParallaxError) -> None:
            # A bad sector can take seconds to fail, which must not keep the disk from writes.
            now = self._context.get_time()
            self._reread_at = now + min(10 * (now - started_at), UNREADABLE_TIMEOUT_S)
            if not isinstance(result, ParallaxError) and any(result):
                hashes, found_names = result
                for weights_hash in hashes:
                    self._unreadable_since.pop(weights_hash, None)
                self._index_stored_files(found_names)
                self.on_files_found(found_names)
                self._context.request_poll()

        started_at, self._reread_at = self._context.get_time(), math.inf
        # Unlike `run_read`, this delivers the result of a hung disk too. Names are found only once.
        self._context.disk.run_io(read_files, finish_reads)

    def _probe_disk(self) -> None:
        store, size = self._host.disk.store, self._last_write_size

        def write_probe() -> None:
            store.write_blob(PROBE_NAME, bytes(size))
            store.delete_blobs([PROBE_NAME])

        def finish_probe(result: ParallaxError | None) -> None:
            self._is_probing = False
            if result is None:
                self._write_error = None
                self._context.request_poll()
            else:
                self._failed_at = self._context.get_time()

        if not self._is_probing:
            self._is_probing = True
            self._context.disk.run_write(write_probe, finish_probe, size)

    def _delete_garbage(self) -> None:
        """Queue the deletions. Those that fail are repeated at the next call."""
        if not self._garbage:
            return
        # The file that is being written may have the name of one whose deletion failed.
        writing = (*self._pins_of_write[:1], *self._writing_diffs)
        busy_prefixes = tuple(item.hex() for item in writing if item)
        garbage = [name for name in dict.fromkeys(self._garbage) if not self._is_indexed(name)]
        self._garbage = [name for name in garbage if name.startswith(busy_prefixes)]
        names = [name for name in garbage if name not in self._garbage]

        def finish_deletion(result: ParallaxError | None) -> None:
            if result is not None:
                self._garbage += names

        if names:
            store = self._host.disk.store
            self._context.disk.run_io(lambda: store.delete_blobs(names), finish_deletion)

    def _write_next(self) -> None:
        if self._pins_of_write or not self._queue:
            return
        weights_hash = next(iter(self._queue))
        if self._urgent_hash in self._queue and not self._was_write_urgent:
            weights_hash = self._urgent_hash
        self._was_write_urgent = weights_hash == self._urgent_hash
        entry, as_snapshot, _, label = self._queue[weights_hash]
        base_hash, diff = (
            (None, None) if isinstance(entry, bytes) else (entry.base_hash, entry.diff)
        )
        if (
            as_snapshot
            or diff is None
            or base_hash is None
            or base_hash not in self._verified
            or weights_hash in self._bases
            or len(self.get_lineage(base_hash)) > MAX_DIFF_CHAIN_LENGTH
        ):
            base_hash = diff = None
        self._pins_of_write = (weights_hash, base_hash)
        name = self._get_name(weights_hash, base_hash, label)

        def write_blob(blob: bytes | ParallaxError) -> None:
            if isinstance(blob, ParallaxError):
                finish_write(blob)
                return
            self._delete_garbage()
            self._last_write_size = len(blob)
            self._context.disk.run_write(
                lambda: self._host.disk.store.write_blob(name, blob), finish_write, len(blob)
            )

        def finish_write(result: ParallaxError | None) -> None:
            self._pins_of_write = ()
            del self._queue[weights_hash]
            if result is None:
                self._write_error = None
                self._add_to_index(name, weights_hash, base_hash)
                self._verified.add(weights_hash)
                self.last_snapshot_hash = self.last_snapshot_hash if base_hash else weights_hash
                self._unreadable_since.pop(weights_hash, None)
                if self._unusable or (base_hash is not None and base_hash not in self):
                    self._update_unusable()
                self._extend_verified()
            else:
                self._record_write_failure([name], result)
                self._queue.clear()
            self._write_next()
            self._context.request_poll()

        if isinstance(entry, bytes):
            write_blob(entry)
        elif blob := diff or entry.snapshot:
            write_blob(blob)
        else:
            self._host.run_compute(entry.get_snapshot, write_blob)

    def _write_diffs(self) -> None:
        """Write all queued diffs as one segment. Those that come meanwhile form the next."""
        if self._writing_diffs or not self._queued_diffs:
            return
        self._delete_garbage()
        self._writing_diffs, self._queued_diffs = diffs, _ = self._queued_diffs, {}
        blobs = {diff.name: diff.blob for diff in diffs.values()}
        self._last_write_size = size = sum(map(len, blobs.values()))

        def finish_write(result: ParallaxError | None) -> None:
            self._writing_diffs = {}
            if result is None:
                self._write_error = None
                has_bases = True
                for weights_hash, diff in diffs.items():
                    # Afterwards, a diff that changes nothing would count as its own base.
                    has_bases &= diff.base_hash in self
                    self._add_appended_diff(weights_hash, diff)
                if self._unusable or not has_bases:
                    self._update_unusable()
                self._extend_verified()
            else:
                self._record_write_failure(blobs, result)
                self._queued_diffs.clear()
            self._write_diffs()
            self._context.request_poll()

        store = self._host.disk.store
        self._context.disk.run_write(lambda: store.write_blobs(blobs), finish_write, size)

    def _add_appended_diff(self, weights_hash: bytes, diff: QueuedDiff) -> None:
        if weights_hash in self._unusable and self._names[weights_hash] != diff.name:
            self._remove_from_index(weights_hash)
        self._add_to_index(diff.name, weights_hash, diff.base_hash)
        if self._names[weights_hash] == diff.name:
            self._appended[weights_hash] = diff.is_linked
            self._unreadable_since.pop(weights_hash, None)

    def _extend_verified(self) -> None:
        """Verify the results of the linked diffs whose bases are verified."""
        children = defaultdict(list)
        for item in self._appended.keys() - self._verified - self._unusable:
            if self._appended[item]:
                children[self._bases[item]].append(item)
        hashes = [item for item in children if item in self._verified]
        for item in hashes:
            hashes += children.pop(item, ())
        self._verified.update(filter(None, hashes))

    def _record_write_failure(self, names: Iterable[str], error: ParallaxError) -> None:
        self._context.log_event(events.StorageFailed(cause=str(error)))
        self._write_error, self._failed_at = str(error), self._context.get_time()
        # The write may have failed after its rename.
        self._garbage += names

    def get_lineage(self, weights_hash: bytes) -> list[bytes]:
        """Return `weights_hash` and its bases, ending with a snapshot. Empty if one is missing."""
        lineage: list[bytes] = []
        item: bytes | None = weights_hash
        while item is not None:
            if item not in self._bases or len(lineage) > len(self._bases):
                return []
            lineage.append(item)
            item = self._bases[item]
        return lineage

    def _get_name(
        self, weights_hash: bytes, base_hash: bytes | None, label: WeightLabel | None
    ) -> str:
        """A file that is written again keeps its name, which a running backup may have listed."""
        if (weights_hash, base_hash) in self._bases.items():
            return self._names[weights_hash]
        return get_blob_name(weights_hash, base_hash, label)

    def _index_stored_files(self, names: list[str]) -> None:
        """Backups that share a directory can have several diffs for one hash, not all usable."""
        remaining = {name: parsed for name in names if (parsed := parse_blob_name(name))}
        hashes = [*self._bases, *(weights_hash for weights_hash, _ in remaining.values())]
        garbage, self._garbage = self._garbage, []
        # Snapshots come first, then the diffs that lead back to one, and then the others.
        children = defaultdict(list)
        for name, (_, base) in remaining.items():
            children[base].append(name)
        level = children.pop(None, [])
        while remaining:
            level = level or list(remaining)
            results = [remaining[name][0] for name in level]
            for name in reversed(level):
                self._add_to_index(name, *remaining.pop(name))
            level = [name for item in results for name in children.pop(item, ())]
        # In the order of writing.
        self._bases = {item: self._bases[item] for item in hashes}
        duplicates, self._garbage = self._garbage, garbage
        self._duplicates |= {x: parsed for x in duplicates if (parsed := parse_blob_name(x))}
        self._update_unusable()

    def _add_to_index(self, name: str, weights_hash: bytes, base_hash: bytes | None) -> None:
        """Index one file. Of two files for the same weights, a snapshot is kept."""
        known_base = self._bases.setdefault(weights_hash, base_hash)
        known_name = self._names.setdefault(weights_hash, name)
        if base_hash is None and known_base is not None:
            self._bases[weights_hash], self._names[weights_hash] = None, name
            self._garbage.append(known_name)
        elif known_name != name:
            self._garbage.append(name)

    def _remove_from_index(self, weights_hash: bytes) -> None:
        del self._bases[weights_hash]
        self._garbage.append(self._names.pop(weights_hash))
        self._verified.discard(weights_hash)
        self._appended.pop(weights_hash, None)
        self._unusable.discard(weights_hash)
        self._unreadable_since.pop(weights_hash, None)

    def _is_indexed(self, name: str) -> bool:
        parsed = parse_blob_name(name)
        return parsed is not None and self._names.get(parsed[0]) == name

    def _list_rooted(self, excluded: set[bytes]) -> set[bytes]:
        """Return the weights whose files are all present, and not among `excluded`."""
        children = defaultdict(list)
        for item, base in self._bases.items():
            if item not in excluded:
                children[base].append(item)
        hashes = children.pop(None, [])
        for item in hashes:
            hashes += children.pop(item, ())
        return set(hashes)

    def _update_unusable(self) -> None:
        self._unusable = self._bases.keys() - self._list_rooted(set(self._unreadable_since))
        self._verified -= self._unusable
