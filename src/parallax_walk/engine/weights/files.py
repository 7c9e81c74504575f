"""Weights on disk: snapshots, and short chains of diffs on top of them."""

from collections.abc import Callable, Iterable

from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.weights.cache import CachedWeights, decode_and_verify
from parallax_walk.errors import CorruptDataError, ParallaxError
from parallax_walk.storage.layout import get_blob_name, parse_blob_name

MAX_DIFF_CHAIN_LENGTH = 24
COLLECTION_INTERVAL_S = 2.0
WRITE_RETRY_INTERVAL_S = 2.0


class WeightFiles:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._host = context.host
        # The base of each stored version, or None for a snapshot.
        self._bases: dict[bytes, bytes | None] = {}
        # Versions written or read back by this process.
        self._verified: set[bytes] = set()
        self._garbage: list[str] = []
        self._queue: dict[bytes, tuple[CachedWeights | bytes, bool]] = {}
        self._pins_of_write: tuple[bytes | None, ...] = ()
        self._collected_at = context.get_time()
        self._failed_at = -WRITE_RETRY_INTERVAL_S + context.get_time()
        self.storage_error: str | None = None
        for name in self._host.disk.store.list_blobs():
            if parsed := parse_blob_name(name):
                self._add_to_index(*parsed)
        self._drop_orphans()

    def __contains__(self, weights_hash: bytes) -> bool:
        return weights_hash in self._bases

    @property
    def queue_length(self) -> int:
        return len(self._queue)

    def is_verified(self, weights_hash: bytes) -> bool:
        return weights_hash in self._verified

    def is_queued(self, weights_hash: bytes) -> bool:
        return weights_hash in self._queue

    def has_snapshot(self, weights_hash: bytes) -> bool:
        return weights_hash in self._bases and self._bases[weights_hash] is None

    def get_diff_count(self, weights_hash: bytes) -> int:
        """Return the number of diffs between the stored weights and their snapshot."""
        return len(self._get_lineage(weights_hash)) - 1

    def list_hashes(self) -> list[bytes]:
        return list(self._bases)

    def save(self, entry: CachedWeights, as_snapshot: bool = False) -> None:
        """Queue `entry` for writing, unless it is stored and verified. Callers repeat the call."""
        self._enqueue_write(entry.weights.weights_hash, entry, as_snapshot)

    def save_snapshot(self, weights_hash: bytes, blob: bytes) -> None:
        """Queue a verified snapshot for writing."""
        self._enqueue_write(weights_hash, blob, as_snapshot=True)

    def _enqueue_write(
        self, weights_hash: bytes, entry: CachedWeights | bytes, as_snapshot: bool
    ) -> None:
        is_stored = weights_hash in self._verified and (
            not as_snapshot or self.has_snapshot(weights_hash)
        )
        is_backing_off = self._context.get_time() - self._failed_at < WRITE_RETRY_INTERVAL_S
        if not is_stored and not is_backing_off and weights_hash not in self._queue:
            self._queue[weights_hash] = (entry, as_snapshot)
            self._write_next()

    def load(
        self, weights_hash: bytes, callback: Callable[[CachedWeights | ParallaxError], None]
    ) -> None:
        """Read and verify stored weights. Unreadable ones are removed from the index."""
        lineage = self._get_lineage(weights_hash)[::-1]
        names = [get_blob_name(item, self._bases[item]) for item in lineage]

        def decode_blobs(blobs: list[bytes]) -> CachedWeights:
            entry = decode_and_verify(blobs[0], None, lineage[0])
            for blob, item in zip(blobs[1:], lineage[1:], strict=True):
                entry = decode_and_verify(blob, entry.weights, item)
            return entry

        def finish_read(result: list[bytes] | ParallaxError) -> None:
            if isinstance(result, ParallaxError):
                finish_load(result)
            else:
                self._host.run_compute(lambda: decode_blobs(result), finish_load)

        def finish_load(result: CachedWeights | ParallaxError) -> None:
            if not isinstance(result, ParallaxError):
                self._verified.update(item for item in lineage if item in self._bases)
            elif weights_hash in self._bases:
                self._context.log_event(events.WeightsUnreadable(cause=str(result)))
                self._remove_from_index(weights_hash)
                self._drop_orphans()
                self._verified.difference_update(lineage)
            callback(result)

        self._host.disk.run_io(
            lambda: [self._host.disk.store.read_blob(name) for name in names], finish_read
        )

    def read_snapshot(
        self, weights_hash: bytes, callback: Callable[[bytes | ParallaxError], None]
    ) -> None:
        """Read a stored snapshot without decoding it. Its recipient verifies it."""
        name = get_blob_name(weights_hash, None)
        self._host.disk.run_io(lambda: self._host.disk.store.read_blob(name), callback)

    def collect_garbage(self, get_pinned_hashes: Callable[[], Iterable[bytes]]) -> None:
        """Delete the files that no pinned version depends on."""
        now = self._context.get_time()
        if now - self._collected_at < COLLECTION_INTERVAL_S:
            return
        self._collected_at = now
        if now - self._failed_at > 5 * WRITE_RETRY_INTERVAL_S:
            self.storage_error = None
        needed: set[bytes] = set()
        for weights_hash in {*get_pinned_hashes(), *self._pins_of_write}:
            if weights_hash is not None and weights_hash in self._bases:
                needed.update(self._get_lineage(weights_hash))
        for weights_hash in [item for item in self._bases if item not in needed]:
            self._remove_from_index(weights_hash)
        self._delete_garbage()

    def _delete_garbage(self) -> None:
        """Queue the deletions now, so that they precede any later write of the same name."""
        if self._garbage:
            names, self._garbage = self._garbage, []
            self._host.disk.run_io(
                lambda: self._host.disk.store.delete_blobs(names), lambda result: None
            )

    def _write_next(self) -> None:
        if self._pins_of_write or not self._queue:
            return
        weights_hash, (entry, as_snapshot) = next(iter(self._queue.items()))
        base_hash, diff = (
            (None, None) if isinstance(entry, bytes) else (entry.base_hash, entry.diff)
        )
        if (
            as_snapshot
            or diff is None
            or base_hash is None
            or base_hash not in self._verified
            or weights_hash in self._bases
            or len(self._get_lineage(base_hash)) > MAX_DIFF_CHAIN_LENGTH
        ):
            base_hash = diff = None
        self._pins_of_write = (weights_hash, base_hash)
        name = get_blob_name(weights_hash, base_hash)

        def write_blob(blob: bytes | ParallaxError) -> None:
            if isinstance(blob, ParallaxError):
                finish_write(blob)
                return
            self._delete_garbage()
            self._host.disk.run_io(
                lambda: self._host.disk.store.write_blob(name, blob), finish_write
            )

        def finish_write(result: ParallaxError | None) -> None:
            self._pins_of_write = ()
            del self._queue[weights_hash]
            self._garbage = [item for item in self._garbage if item != name]
            if result is None and base_hash is not None and base_hash not in self._bases:
                result = CorruptDataError(f"the base of weights {weights_hash.hex()[:16]} is lost")
            if result is None:
                self.storage_error = None
                self._add_to_index(weights_hash, base_hash)
                self._verified.add(weights_hash)
            else:
                self._context.log_event(events.StorageFailed(cause=str(result)))
                self.storage_error, self._failed_at = str(result), self._context.get_time()
                self._queue.clear()
            self._write_next()
            self._context.request_poll()

        if isinstance(entry, bytes):
            write_blob(entry)
        elif blob := diff or entry.snapshot:
            write_blob(blob)
        else:
            self._host.run_compute(entry.get_snapshot, write_blob)

    def _get_lineage(self, weights_hash: bytes) -> list[bytes]:
        """Return `weights_hash` and its bases, ending with a snapshot. Empty if one is missing."""
        lineage: list[bytes] = []
        item: bytes | None = weights_hash
        while item is not None:
            if item not in self._bases or item in lineage:
                return []
            lineage.append(item)
            item = self._bases[item]
        return lineage

    def _add_to_index(self, weights_hash: bytes, base_hash: bytes | None) -> None:
        """Index one file. Of two files for the same weights, a snapshot is kept."""
        known_base = self._bases.setdefault(weights_hash, base_hash)
        if known_base != base_hash:
            if base_hash is None:
                self._bases[weights_hash], base_hash = None, known_base
            self._garbage.append(get_blob_name(weights_hash, base_hash))

    def _remove_from_index(self, weights_hash: bytes) -> None:
        self._garbage.append(get_blob_name(weights_hash, self._bases.pop(weights_hash)))
        self._verified.discard(weights_hash)

    def _drop_orphans(self) -> None:
        for weights_hash in [item for item in self._bases if not self._get_lineage(item)]:
            self._remove_from_index(weights_hash)
