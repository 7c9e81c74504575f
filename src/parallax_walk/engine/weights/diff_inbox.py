"""The diffs that authors push after their proposals, applied as soon as their base is here."""

from dataclasses import dataclass, field
from functools import partial

from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import WeightsChunk
from parallax_walk.engine.weights.cache import CachedWeights, WeightCache, decode_and_verify
from parallax_walk.errors import ParallaxError

MAX_DIFF_COUNT = 64
STALL_TIMEOUT_S = 1.0
# Applies once the author, or any site that may have been a relay, has become unreachable.
LOST_SITE_TIMEOUT_S = 0.2
UNUSED_TIMEOUT_S = 30.0
# Weights up to this size decode in under a millisecond, to which a thread would add a half.
MAX_INLINE_DECODE_BYTES = 1 << 20


@dataclass(slots=True)
class Assembly:
    """The chunks of one blob, which may arrive repeated or out of order."""

    count: int = 0
    chunks: dict[int, memoryview] = field(default_factory=dict)

    @property
    def is_complete(self) -> bool:
        return len(self.chunks) == self.count > 0

    def add_chunk(self, chunk: WeightsChunk) -> None:
        if self.count in (0, chunk.count) and 0 <= chunk.index < chunk.count:
            self.count = chunk.count
            self.chunks[chunk.index] = chunk.data

    def join_chunks(self) -> bytes:
        return b"".join([self.chunks[index] for index in range(self.count)])


@dataclass(slots=True)
class IncomingDiff:
    base_hash: bytes
    author: int
    size: int
    updated_at: float
    # The sites that were reachable when the diff was announced.
    reachable: frozenset[int]
    assembly: Assembly = field(default_factory=Assembly)


class DiffInbox:
    def __init__(self, context: Context, cache: WeightCache) -> None:
        self._context = context
        self._cache = cache
        # By the hash of the resulting weights, in order of announcement.
        self._diffs: dict[bytes, IncomingDiff] = {}
        self._is_decoding = False
        self._progress_at = -UNUSED_TIMEOUT_S

    def get_progress_time(self) -> float:
        """Return when bytes of the token last arrived at this site."""
        return self._context.get_time() if self._is_decoding else self._progress_at

    def note_progress(self, up_to: IncomingDiff | None = None) -> None:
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

    def expect_diff(self, weights_hash: bytes, base_hash: bytes, author: int, size: int) -> None:
        """Expect a new transmission. A visit that is repeated produces the same `weights_hash`."""
        if self.has_stalled_diff(weights_hash):
            del self._diffs[weights_hash]
        self._add_diff(weights_hash, base_hash, author, size)

    def _add_diff(self, weights_hash: bytes, base_hash: bytes, author: int, size: int) -> None:
        if weights_hash not in self._diffs and weights_hash not in self._cache:
            now, reachable = self._context.get_time(), self._context.topology.get_view().reachable
            self._diffs[weights_hash] = IncomingDiff(base_hash, author, size, now, reachable)
            if len(self._diffs) > MAX_DIFF_COUNT:
                del self._diffs[next(iter(self._diffs))]

    def receive_chunk(self, author: int, chunk: WeightsChunk) -> None:
        if chunk.base_hash is None:
            return
        self._add_diff(chunk.weights_hash, chunk.base_hash, author, chunk.count * len(chunk.data))
        diff = self._diffs.get(chunk.weights_hash)
        if diff is None or (diff.author, diff.base_hash) != (author, chunk.base_hash):
            return
        diff.assembly.add_chunk(chunk)
        self.note_progress(diff)
        if diff.assembly.is_complete:
            self.poll()

    def get_lineage(self, weights_hash: bytes) -> list[bytes]:
        """Return the versions from which the diffs here or on their way lead to `weights_hash`.

        The list starts with `weights_hash`, and ends early at a version that is in memory.
        """
        lineage = [weights_hash]
        while lineage[-1] not in self._cache:
            diff = self._diffs.get(lineage[-1])
            if diff is None or diff.base_hash in lineage or self._is_stalled(diff):
                break
            lineage.append(diff.base_hash)
        return lineage

    def is_expecting(self, weights_hash: bytes) -> bool:
        diff = self._diffs.get(weights_hash)
        return diff is not None and not diff.assembly.is_complete and not self._is_stalled(diff)

    def has_stalled_diff(self, weights_hash: bytes) -> bool:
        diff = self._diffs.get(weights_hash)
        return diff is not None and self._is_stalled(diff)

    def poll(self) -> None:
        if self._is_decoding or not self._diffs:
            return
        deadline = self._context.get_time() - UNUSED_TIMEOUT_S
        for weights_hash, diff in list(self._diffs.items()):
            if weights_hash in self._cache or diff.updated_at < deadline:
                del self._diffs[weights_hash]
            elif (base := self._cache.get(diff.base_hash)) and diff.assembly.is_complete:
                self._apply_diff(weights_hash, diff, base)
                return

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

    def _apply_diff(self, weights_hash: bytes, diff: IncomingDiff, base: CachedWeights) -> None:
        def finish_decoding(result: CachedWeights | ParallaxError) -> None:
            self._is_decoding = False
            self._progress_at = self._context.get_time()
            self._diffs.pop(weights_hash, None)
            if isinstance(result, ParallaxError):
                self._context.log_event(events.DiffRejected(cause=str(result)))
            else:
                self._cache.add(result)
            self._context.request_poll()

        self._is_decoding = True
        blob = diff.assembly.join_chunks()
        decode_diff = partial(decode_and_verify, blob, base.weights, weights_hash)
        if base.weights.nbytes > MAX_INLINE_DECODE_BYTES:
            self._context.host.run_compute(decode_diff, finish_decoding)
            return
        result: CachedWeights | ParallaxError
        try:
            result = decode_diff()
        except ParallaxError as error:
            result = error
        finish_decoding(result)
