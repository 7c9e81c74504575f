"""An acceptor's copy of recent weights, which it advances by sums of logged diffs."""

import math
from collections import deque
from functools import partial
from itertools import takewhile
from typing import NamedTuple

from parallax_walk.adapter.weights import Weights
from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.diff_log import DiffLog
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.weights.cache import CachedWeights, apply_and_verify
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.forks import is_ancestor
from parallax_walk.protocol.records import Record

# A sum costs about as much as sixteen diffs, besides its diffs. The weights fall behind by up to
# the first count while a cohort will soon need them, and otherwise by up to the second.
MAX_BUSY_BACKLOG, MAX_IDLE_BACKLOG = 16, 64
# The log of a slow acceptor may have reached only an earlier one of these records.
MAX_CANDIDATE_COUNT = 32
RETRY_INTERVAL_S = 0.5


class Checkpoint(NamedTuple):
    """`weights` are those of `record`, rounded to `grid_multiple` grid steps."""

    record: Record
    weights: Weights
    grid_multiple: int = 1


class LoggedWeights:
    def __init__(
        self, context: Context, replica: ReplicaView, weights: WeightStore, diff_log: DiffLog
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._diff_log = diff_log
        self._checkpoint: Checkpoint | None = None
        # The records after that of the checkpoint, oldest first.
        self._candidates: deque[Record] = deque(maxlen=MAX_CANDIDATE_COUNT)
        self._is_building = False
        self._retry_at = -math.inf

    def find_head(self) -> Record:
        """Return the newest record that a checkpoint may have: the last logged one, or the anchor.

        A wait for the commit would add its latency to the age of every update.
        """
        chain, weights = self._replica.latest.chain, self._weights
        if self._diff_log.is_checkpoint_due or weights.update_check.has_refused_update(chain):
            return chain.anchor
        records = (entry.record for entry in chain.get_linked_prefix().entries)
        return [chain.anchor, *takewhile(lambda x: weights.is_logged(x.weights_hash), records)][-1]

    def require(self, record: Record) -> Checkpoint | None:
        """Return the weights of `record` or of a later one, or work toward that."""
        if self._count_backlog(record) > 0:
            self._advance()
        return None if self._count_backlog(record) > 0 else self._checkpoint

    def poll(self, has_requests: bool) -> None:
        diff_log = self._diff_log
        if diff_log.is_checkpoint_due:
            self._advance()
        elif has_requests or diff_log.is_following:
            max_backlog = MAX_BUSY_BACKLOG if has_requests else MAX_IDLE_BACKLOG
            if self._count_backlog(self._replica.anchor) >= max_backlog:
                self._advance()
        elif self._checkpoint is not None:
            self._checkpoint = None
            self._candidates.clear()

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
        candidates = self._candidates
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
            if self._checkpoint is not None and weights.is_logged(weights_hash):
                base = self._checkpoint.weights
                self._is_building = True
                apply_diffs = partial(self._apply_diffs, record, base)
                if self._diff_log.read_diffs(base.weights_hash, weights_hash, apply_diffs):
                    return
            if weights.has_file(weights_hash):
                self._is_building = True
                weights.load(weights_hash, partial(self._finish_build, record))
                return
            self._is_building = False

    def _find_in_memory(self, weights_hash: bytes) -> CachedWeights | None:
        if self._checkpoint is not None and self._checkpoint.weights.weights_hash == weights_hash:
            return CachedWeights(self._checkpoint.weights)
        return self._weights.get(weights_hash)

    def _apply_diffs(
        self, record: Record, base: Weights, result: list[tuple[bytes, bytes]] | ParallaxError
    ) -> None:
        if isinstance(result, ParallaxError):
            self._finish_build(record, result)
            return
        self._context.host.run_compute(
            partial(apply_and_verify, [diff for _, diff in result], base, record.weights_hash),
            partial(self._finish_build, record),
        )

    def _finish_build(self, record: Record, result: CachedWeights | ParallaxError) -> None:
        context, was_building, self._is_building = self._context, self._is_building, False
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
        if self._diff_log.is_checkpoint_due and is_ancestor(record, self._replica.anchor):
            self._diff_log.store_checkpoint(result)
