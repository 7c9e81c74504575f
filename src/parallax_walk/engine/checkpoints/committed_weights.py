"""An acceptor's copy of recently committed weights, which it advances by sums of logged diffs."""

from collections import deque
from functools import partial
from typing import NamedTuple

from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.diff_log import DiffLog
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.weights.cache import CachedWeights, apply_and_verify
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.chain import Chain

# A sum costs about as much as sixteen diffs, besides its diffs. The weights fall behind by up to
# the first count while a cohort will soon need them, and otherwise by up to the second.
MAX_BUSY_BACKLOG, MAX_IDLE_BACKLOG = 16, 64
# The log of a slow acceptor may have reached only an earlier one of these certificates.
MAX_CANDIDATE_COUNT = 32
RETRY_INTERVAL_S = 0.5


class Checkpoint(NamedTuple):
    committed: Chain
    entry: CachedWeights


class CommittedWeights:
    def __init__(
        self, context: Context, replica: ReplicaView, weights: WeightStore, diff_log: DiffLog
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._diff_log = diff_log
        self._checkpoint: Checkpoint | None = None
        # The certificates after that of the checkpoint, oldest first.
        self._candidates: deque[Chain] = deque(maxlen=MAX_CANDIDATE_COUNT)
        self._is_building = False
        self._retry_at = float("-inf")

    def require(self, committed: Chain) -> Checkpoint | None:
        """Return the weights of `committed` or of a later certificate, or work toward that."""
        if self._count_backlog(committed) > 0:
            self._advance()
        return None if self._count_backlog(committed) > 0 else self._checkpoint

    def poll(self, has_requests: bool) -> None:
        replica, diff_log = self._replica, self._diff_log
        if diff_log.is_checkpoint_due:
            self._advance()
        elif has_requests or diff_log.is_following:
            max_backlog = MAX_BUSY_BACKLOG if has_requests else MAX_IDLE_BACKLOG
            if self._count_backlog(replica.committed) >= max_backlog:
                self._advance()
        elif self._checkpoint is not None:
            self._checkpoint = None
            self._candidates.clear()

    def _count_backlog(self, committed: Chain) -> float:
        """Return the number of slots from the checkpoint to `committed`."""
        if self._checkpoint is None:
            return float("inf")
        old, new = self._checkpoint.committed.anchor, committed.anchor
        if old.rank[:2] == new.rank[:2]:
            return new.slot - old.slot
        return float("inf") if old.rank < new.rank else 0

    def _advance(self) -> None:
        context, weights, newest = self._context, self._weights, self._replica.committed
        candidates = self._candidates
        if not candidates or candidates[-1] is not newest:
            candidates.append(newest)
        if self._is_building or context.get_time() < self._retry_at:
            return
        for committed in reversed(candidates):
            weights_hash = committed.anchor.weights_hash
            if committed.anchor.rank[:2] != newest.anchor.rank[:2]:
                return
            if entry := self._find_in_memory(weights_hash):
                self._finish_build(committed, entry)
                return
            if self._checkpoint is not None and weights.is_stored(weights_hash):
                base = self._checkpoint.entry
                self._is_building = True
                apply_diffs = partial(self._apply_diffs, committed, base)
                if self._diff_log.read_diffs(base.weights_hash, weights_hash, apply_diffs):
                    return
            if weights.has_file(weights_hash):
                self._is_building = True
                weights.load(weights_hash, partial(self._finish_build, committed))
                return
            self._is_building = False

    def _find_in_memory(self, weights_hash: bytes) -> CachedWeights | None:
        if self._checkpoint is not None and self._checkpoint.entry.weights_hash == weights_hash:
            return self._checkpoint.entry
        return self._weights.get(weights_hash)

    def _apply_diffs(
        self,
        committed: Chain,
        base: CachedWeights,
        result: list[tuple[bytes, bytes]] | ParallaxError,
    ) -> None:
        if isinstance(result, ParallaxError):
            self._finish_build(committed, result)
            return
        diffs, weights_hash = [diff for _, diff in result], committed.anchor.weights_hash
        self._context.host.run_compute(
            partial(apply_and_verify, diffs, base.weights, weights_hash),
            partial(self._finish_build, committed),
        )

    def _finish_build(self, committed: Chain, result: CachedWeights | ParallaxError) -> None:
        context, was_building, self._is_building = self._context, self._is_building, False
        if isinstance(result, ParallaxError):
            # The next attempt reads the files, which also finds the damaged one.
            self._checkpoint, self._retry_at = None, context.get_time() + RETRY_INTERVAL_S
            context.log_event(events.WeightsRejected(cause=str(result)))
            return
        self._checkpoint = Checkpoint(committed, result)
        while self._candidates and self._candidates[0].anchor.rank < committed.anchor.rank:
            self._candidates.popleft()
        if was_building:
            self._weights.add(result)
        if self._diff_log.is_checkpoint_due:
            self._diff_log.store_checkpoint(result)
