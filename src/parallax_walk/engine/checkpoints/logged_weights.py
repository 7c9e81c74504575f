"""An acceptor's copy of recent weights, which it advances by sums of logged diffs."""

import math
from collections import deque
from functools import partial
from itertools import takewhile
from typing import NamedTuple

from parallax_walk.adapter.update_batch import UpdateSum
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.diff_log import DiffLog
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.weights.cache import CachedWeights, verify_weights
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.forks import is_ancestor
from parallax_walk.protocol.records import Record

# While sites wait, the diffs are added in batches of this size, so that few are left when a cohort
# falls due. journal/running-sum.md has the measurements.
ADDITION_BATCH_SIZE = 4
# The sum becomes verified weights at least this often. That costs as much as twelve diffs.
MAX_BACKLOG = 64
# The log of a slow acceptor may have reached only an earlier one of these records.
MAX_CANDIDATE_COUNT = 32
RETRY_INTERVAL_S = 0.5


class Checkpoint(NamedTuple):
    """`weights` are those of `record`, rounded to `grid_multiple` grid steps."""

    record: Record
    weights: Weights
    grid_multiple: int = 1


class _RunningSum(NamedTuple):
    """`total` has the diffs up to `record`, and is not verified yet."""

    record: Record
    total: UpdateSum


class LoggedWeights:
    def __init__(
        self, context: Context, replica: ReplicaView, weights: WeightStore, diff_log: DiffLog
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._diff_log = diff_log
        self._checkpoint: Checkpoint | None = None
        # None while a job owns it.
        self._running: _RunningSum | None = None
        # The checkpoint that becomes the log's next snapshot once its record is committed.
        self._unstored: Checkpoint | None = None
        # The records after that of the checkpoint, oldest first.
        self._candidates: deque[Record] = deque(maxlen=MAX_CANDIDATE_COUNT)
        self._is_building = False
        # Whether a caller has asked for a newer checkpoint than the last one.
        self._is_awaited = False
        self._retry_at = -math.inf

    def find_head(self) -> Record:
        """Return the newest record that a checkpoint may have: the last logged one, or the anchor.

        A wait for the commit would add its latency to the age of every update.
        """
        chain, weights = self._replica.latest.chain, self._weights
        if weights.update_check.has_refused_update(chain):
            return chain.anchor
        records = (entry.record for entry in chain.get_linked_prefix().entries)
        return [chain.anchor, *takewhile(lambda x: weights.is_logged(x.weights_hash), records)][-1]

    def require(self, record: Record) -> Checkpoint | None:
        """Return the weights of `record` or of a later one, or work toward that."""
        if self._count_backlog(record) > 0:
            self._advance()
        return None if self._count_backlog(record) > 0 else self._checkpoint

    def extend_sum(self, head: Record) -> None:
        """Add the diffs up to `head`, a result of `find_head`, once they fill a batch."""
        if self._is_building or (checkpoint := self._checkpoint) is None:
            return
        start = self._running.record if self._running else checkpoint.record
        is_due = head.slot - start.slot >= ADDITION_BATCH_SIZE and is_ancestor(start, head)
        if is_due and self._weights.is_logged(head.weights_hash):
            self._add_diffs(head, checkpoint, needs_result=False)

    def poll(self, has_requests: bool) -> None:
        diff_log = self._diff_log
        if not diff_log.is_checkpoint_due:
            self._unstored = None
        elif self._unstored is not None:
            self._store_snapshot(self._unstored)
        else:
            self._advance()
        if not has_requests and not diff_log.is_following:
            self._checkpoint = self._running = None
            self._candidates.clear()
        elif self._count_backlog(self._replica.anchor) >= MAX_BACKLOG:
            self._advance()

    def _store_snapshot(self, checkpoint: Checkpoint) -> None:
        """Only the snapshot waits for the commit. Cohorts get newer checkpoints meanwhile."""
        if is_ancestor(checkpoint.record, self._replica.anchor):
            self._unstored, weights = None, checkpoint.weights
            entry = self._weights.get(weights.weights_hash) or CachedWeights(weights)
            self._diff_log.store_checkpoint(entry)
        elif not is_ancestor(checkpoint.record, self._replica.latest.chain.tail):
            self._unstored = None

    def _count_backlog(self, record: Record) -> float:
        """Return the number of slots from the checkpoint to `record`."""
        checkpoint = self._checkpoint
        if checkpoint is None or not is_ancestor(
            checkpoint.record, self._replica.latest.chain.tail
        ):
            return math.inf
        return record.slot - checkpoint.record.slot

    def _advance(self) -> None:
        context, weights, head = self._context, self._weights, self.find_head()
        candidates, self._is_awaited = self._candidates, True
        if not candidates or candidates[-1].hash != head.hash:
            candidates.append(head)
        if (
            self._is_building
            or context.get_time() < self._retry_at
            or self._count_backlog(head) < 0
        ):
            return
        for record in reversed(candidates):
            weights_hash = record.weights_hash
            if not is_ancestor(record, head):
                return
            if entry := self._find_in_memory(weights_hash):
                self._finish_build(record, entry)
                return
            if (
                self._checkpoint is not None
                and weights.is_logged(weights_hash)
                and self._add_diffs(record, self._checkpoint, needs_result=True)
            ):
                return
            if weights.has_file(weights_hash):
                self._is_building = True
                weights.load(weights_hash, partial(self._finish_build, record))
                return

    def _find_in_memory(self, weights_hash: bytes) -> CachedWeights | None:
        if self._checkpoint is not None and self._checkpoint.weights.weights_hash == weights_hash:
            return CachedWeights(self._checkpoint.weights)
        return self._weights.get(weights_hash)

    def _add_diffs(self, record: Record, base: Checkpoint, needs_result: bool) -> bool:
        """Start a job that extends the sum to `record`, or return False if the log has no path."""
        running = previous = self._running
        if running is not None and not is_ancestor(running.record, record):
            running = None
        start, total = running or (base.record, UpdateSum(base.weights))

        def finish_read(result: list[tuple[bytes, bytes]] | ParallaxError) -> None:
            if isinstance(result, ParallaxError):
                self._finish_build(record, result)
                return
            run_compute, diffs = self._context.host.run_compute, [diff for _, diff in result]
            if needs_result:
                job = partial(_build_weights, total, diffs, base.weights, record.weights_hash)
                run_compute(job, partial(self._finish_build, record))
            else:
                finish_addition = partial(self._finish_addition, _RunningSum(record, total))
                run_compute(partial(total.add_diffs, diffs), finish_addition)

        self._is_building, self._running = True, None
        if self._diff_log.read_diffs(start.weights_hash, record.weights_hash, finish_read):
            return True
        self._is_building, self._running = False, previous
        return False

    def _finish_addition(self, running: _RunningSum, error: ParallaxError | None) -> None:
        if error is not None:
            self._finish_build(running.record, error)
            return
        self._is_building, self._running = False, running
        if self._is_awaited:
            self._context.request_poll()

    def _finish_build(self, record: Record, result: CachedWeights | ParallaxError) -> None:
        context, was_building, self._is_building = self._context, self._is_building, False
        self._running, self._is_awaited = None, False
        if isinstance(result, ParallaxError):
            # The next attempt reads the files, which also finds the damaged one.
            self._checkpoint, self._retry_at = None, context.get_time() + RETRY_INTERVAL_S
            context.log_event(events.WeightsRejected(cause=str(result)))
            return
        self._checkpoint = Checkpoint(record, result.weights)
        while self._candidates and self._candidates[0].rank < record.rank:
            self._candidates.popleft()
        if was_building:
            self._weights.add(result)
        if self._diff_log.is_checkpoint_due:
            self._unstored = self._unstored or self._checkpoint
            self._store_snapshot(self._unstored)


def _build_weights(
    total: UpdateSum, diffs: list[bytes], base: Weights, weights_hash: bytes
) -> CachedWeights:
    total.add_diffs(diffs)
    return CachedWeights(verify_weights(total.get_result(), b"", base, weights_hash).weights)
