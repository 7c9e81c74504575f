"""The diffs that authors push, applied segment by segment as soon as their base is here."""

from dataclasses import dataclass, field
from functools import partial

from parallax_walk.adapter.codec import is_encoded_update
from parallax_walk.adapter.update_codec import UpdateDecoder
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import DiffChunk, DiffEnd
from parallax_walk.engine.weights.assembly import Assembly
from parallax_walk.engine.weights.cache import (
    CachedWeights,
    WeightCache,
    decode_and_verify,
    verify_weights,
)
from parallax_walk.errors import CorruptDataError, ParallaxError
from parallax_walk.protocol.records import Record

MAX_DIFF_COUNT = 64
STALL_TIMEOUT_S = 1.0
# Applies once the author, or any site that may have been a relay, has become unreachable.
LOST_SITE_TIMEOUT_S = 0.2
UNUSED_TIMEOUT_S = 30.0

# The author and the diff id.
DiffKey = tuple[int, int]


@dataclass(slots=True)
class IncomingDiff:
    base_hash: bytes
    author: int
    updated_at: float
    # The sites that were reachable when the diff began.
    reachable: frozenset[int]
    assembly: Assembly = field(default_factory=Assembly)
    # These three come with the proposal.
    weights_hash: bytes | None = None
    size: int = 0
    trailer: bytes = b""
    decoder: UpdateDecoder | None = None
    decoded_chunk_count: int = 0
    has_new_input: bool = True


class DiffInbox:
    def __init__(self, context: Context, cache: WeightCache) -> None:
        self._context = context
        self._cache = cache
        # In order of arrival.
        self._diffs: dict[DiffKey, IncomingDiff] = {}
        # The weights that the trainer was given. It gets the pages of their child as they decode.
        self.preloaded_hash = b""
        self._is_decoding = False
        self._progress_at = -UNUSED_TIMEOUT_S
        context.network.subscribe(DiffChunk, self.receive_chunk)

    def get_progress_time(self) -> float:
        """Return when bytes of the token last arrived at this site."""
        return self._context.get_time() if self._is_decoding else self._progress_at

    def record_progress(self, up_to: IncomingDiff | None = None) -> None:
        """Restart the stall timeouts of `up_to` and of the diffs that may be queued behind it.

        Only its own bytes revive a stalled diff. Otherwise the first chunk of the fetch that
        replaces it would cancel that fetch.
        """
        self._progress_at = now = self._context.get_time()
        for diff in reversed(self._diffs.values()):
            if diff is up_to or not self._is_stalled(diff):
                diff.updated_at = now
            if diff is up_to:
                break

    def expect_diff(self, author: int, end: DiffEnd, parent: Record, record: Record) -> None:
        """Name the diff that leads from `parent` to `record`. Its chunks may have arrived."""
        diff = self._get_diff(author, end.diff_id, parent.weights_hash)
        diff.weights_hash, diff.size = record.weights_hash, record.diff_size
        diff.updated_at = self._context.get_time()
        diff.assembly.count, diff.trailer = end.chunk_count, end.trailer
        self.poll()

    def add_diff(self, parent: Record, record: Record, blob: bytes) -> None:
        """Apply the complete diff of `record` once the weights of `parent` are in memory."""
        diff_id = self._context.create_id()
        self.expect_diff(record.author, DiffEnd(diff_id, 1, b""), parent, record)
        chunk = DiffChunk(diff_id, parent.weights_hash, 0, memoryview(blob))
        self.receive_chunk(record.author, chunk)

    def receive_chunk(self, author: int, chunk: DiffChunk) -> None:
        diff = self._get_diff(author, chunk.diff_id, chunk.base_hash)
        diff.assembly.add_chunk(chunk.index, chunk.data)
        self.record_progress(diff)
        self.poll()

    def get_lineage(self, weights_hash: bytes) -> list[bytes]:
        """Return the versions from which the diffs here or on their way lead to `weights_hash`.

        The list starts with `weights_hash`, and ends early at a version that is in memory.
        """
        lineage = [weights_hash]
        if weights_hash in self._cache:
            return lineage
        live_diffs = (diff for diff in reversed(self._diffs.values()) if not self._is_stalled(diff))
        base_hashes = {diff.weights_hash: diff.base_hash for diff in live_diffs}
        while lineage[-1] not in self._cache:
            base_hash = base_hashes.get(lineage[-1])
            if base_hash is None or base_hash in lineage:
                break
            lineage.append(base_hash)
        return lineage

    def is_expecting(self, weights_hash: bytes) -> bool:
        diff = self._find_live_diff(weights_hash)
        return diff is not None and not diff.assembly.is_complete

    def has_stalled_diff(self, weights_hash: bytes) -> bool:
        is_known = any(diff.weights_hash == weights_hash for diff in self._diffs.values())
        return is_known and self._find_live_diff(weights_hash) is None

    def poll(self) -> None:
        deadline = self._context.get_time() - UNUSED_TIMEOUT_S
        for key, diff in list(self._diffs.items()):
            if self._is_decoding:
                return
            if (diff.weights_hash or b"") in self._cache or diff.updated_at < deadline:
                del self._diffs[key]
            elif diff.has_new_input and (base := self._cache.get(diff.base_hash)):
                diff.has_new_input = False
                self._decode_new_chunks(key, diff, base.weights)

    def _get_diff(self, author: int, diff_id: int, base_hash: bytes) -> IncomingDiff:
        if (author, diff_id) not in self._diffs:
            now, reachable = self._context.get_time(), self._context.topology.get_view().reachable
            self._diffs[author, diff_id] = IncomingDiff(base_hash, author, now, reachable)
            if len(self._diffs) > MAX_DIFF_COUNT:
                del self._diffs[next(iter(self._diffs))]
        diff = self._diffs[author, diff_id]
        diff.has_new_input = True
        return diff

    def _find_live_diff(self, weights_hash: bytes) -> IncomingDiff | None:
        """A visit that is repeated without privacy gives a second diff for the same hash."""
        for diff in self._diffs.values():
            if diff.weights_hash == weights_hash and not self._is_stalled(diff):
                return diff
        return None

    def _is_stalled(self, diff: IncomingDiff) -> bool:
        if diff.assembly.is_complete:
            return False
        idle_s = self._context.get_time() - diff.updated_at
        if idle_s < LOST_SITE_TIMEOUT_S:
            return False
        reachable = self._context.topology.get_view().reachable
        if diff.author not in reachable or not diff.reachable <= reachable:
            return True
        if idle_s <= STALL_TIMEOUT_S:
            return False
        transfer_s = self._context.network.estimate_transfer_s(diff.author, diff.size)
        return idle_s > STALL_TIMEOUT_S + 3 * transfer_s

    def _decode_new_chunks(self, key: DiffKey, diff: IncomingDiff, base: Weights) -> None:
        chunks, weights_hash = diff.assembly.prefix, diff.weights_hash or b""
        if chunks and is_encoded_update(chunks[0]):
            try:
                weights = self._decode_segment(diff, base)
                if weights is not None:
                    blob = b"".join([*chunks, diff.trailer])
                    self._finish_diff(key, verify_weights(weights, blob, base, weights_hash))
            except CorruptDataError as error:
                self._finish_diff(key, error)
        elif diff.assembly.is_complete:
            self._is_decoding, blob = True, b"".join([*chunks, diff.trailer])
            self._context.host.run_compute(
                lambda: decode_and_verify(blob, base, weights_hash), partial(self._finish_diff, key)
            )

    def _decode_segment(self, diff: IncomingDiff, base: Weights) -> Weights | None:
        """Decode about one segment in this turn of the event loop, and return the result if any."""
        decoder = diff.decoder = diff.decoder or UpdateDecoder(base)
        chunks, size = diff.assembly.prefix, 0
        for index in range(diff.decoded_chunk_count, len(chunks)):
            size += len(chunks[index])
            if size >= decoder.missing_size:
                decoder.feed_bytes(b"".join(chunks[diff.decoded_chunk_count : index + 1]))
                diff.decoded_chunk_count = index + 1
                is_preloaded = diff.base_hash == self.preloaded_hash
                is_last = index + 1 == diff.assembly.count
                if is_preloaded and not is_last and (pages := decoder.take_changed_pages()):
                    self._context.host.trainer.preload_pages(pages)
                if index + 1 < len(chunks):
                    self._is_decoding = diff.has_new_input = True
                    self._context.host.clock.call_later(0, self._resume_decoding)
                    return None
        if not diff.assembly.is_complete:
            return None
        decoder.feed_bytes(b"".join([*chunks[diff.decoded_chunk_count :], diff.trailer]))
        return decoder.get_result()

    def _resume_decoding(self) -> None:
        self._is_decoding = False
        self.poll()

    def _finish_diff(self, key: DiffKey, result: CachedWeights | ParallaxError) -> None:
        self._is_decoding, self._progress_at = False, self._context.get_time()
        self._diffs.pop(key, None)
        if isinstance(result, ParallaxError):
            self._context.log_event(events.DiffRejected(cause=str(result)))
        else:
            self._cache.add(result)
        self._context.request_poll()
