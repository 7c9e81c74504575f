"""Obtaining the weights on which this site trains for its next turn."""

import math
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from parallax_walk.adapter.codec import Base, encode_weights
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine import events
from parallax_walk.engine.checkpoints.cohorts import (
    is_base_kept,
    is_base_small,
    measure_interval_s,
    plan_timing,
    rank_sources,
)
from parallax_walk.engine.checkpoints.delivery import DELTA_CHUNK_SIZE
from parallax_walk.engine.checkpoints.logged_weights import Checkpoint
from parallax_walk.engine.checkpoints.messages import (
    CheckpointRefused,
    CheckpointRequest,
    DeltaChunk,
    PathLost,
    StartNotice,
    Timing,
    verify_start_notice,
)
from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.timeouts import MAX_ROUND_INTERVAL_S
from parallax_walk.engine.visits.schedule import Schedule
from parallax_walk.engine.weights.assembly import Assembly
from parallax_walk.engine.weights.cache import CachedWeights, apply_and_verify, decode_and_verify
from parallax_walk.engine.weights.fetcher import ENCODED_BYTES_PER_S
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.forks import is_ancestor
from parallax_walk.protocol.records import Record

# A site knows the token's position only from certificates, which can be seconds old, and the token
# can pass whole cohorts at once. It asks this long and this many cohorts before its own is due.
REQUEST_LEAD_S, REQUEST_LEAD_COHORT_COUNT = 3.0, 2
# The token may become this many times faster during that time, but no faster than planned.
MAX_SPEEDUP = 2
REPEAT_INTERVAL_S = 2.0
# A second request adds to an overload, so long visits wait longer for the first. Before the first
# update, the turnaround is not known.
STALL_TIMEOUT_S, STALL_TURNAROUND_SHARE, FIRST_TURNAROUND_S = 1.5, 0.5, 10.0
# A late answer still comes in time while the site's turn is more than this many turnarounds and the
# age of its certificate away. It waits for one for at most this long, before it asks elsewhere.
SLACK_TURNAROUND_COUNT, MAX_SLACK_WAIT_S = 1.5, 15.0
# An acceptor that has failed this site is asked last for this long.
SOURCE_PENALTY_S = 60.0
# The diffs of a tail are summed once this many wait, or when they are complete.
MIN_TAIL_BATCH_SIZE = 12
MAX_DELTA_COUNT = 512
# Weights that will be this many times older than planned have missed their turn. They are replaced,
# but not twice in a row, so that a site on a very slow link still trains.
LATE_AGE_RATIO = 2
# An attempt ends if its caller has not asked for this long.
UNUSED_TIMEOUT_S = 5.0


class _DeltaKey(NamedTuple):
    is_checkpoint: bool
    weights_hash: bytes
    base_hash: bytes | None
    chunk_count: int


@dataclass(slots=True)
class _Attempt:
    """One request to one acceptor, and what has arrived from it."""

    request_id: int
    source: int
    timing: Timing
    # The site's newest record, and the time of the last request or progress.
    known: Record
    progress_at: float
    sent_at: float = -math.inf
    # The bases that the request and its repeats have named.
    base_hashes: set[bytes] = field(default_factory=set)
    deltas: dict[_DeltaKey, Assembly] = field(default_factory=dict)
    # The checkpoint with the diffs that have been applied to it, and the weights to reach.
    weights: Weights | None = None
    target: StartNotice | None = None
    is_decoding: bool = False

    @property
    def has_begun(self) -> bool:
        return bool(self.deltas or self.weights or self.target or self.is_decoding)

    @property
    def result(self) -> Checkpoint | None:
        if self.target and self.weights and self.weights.weights_hash == self.target.weights_hash:
            return Checkpoint(self.target.record, self.weights, self.target.grid_multiple)
        return None


def _has_slack(schedule: Schedule, distance: int) -> bool:
    """In an overload the token is slow too, and a second request would double the work."""
    needed_s = SLACK_TURNAROUND_COUNT * schedule.turnaround_s + MAX_ROUND_INTERVAL_S
    return distance * schedule.record.typical_interval_ms / 1000 > needed_s


class StartWeights:
    def __init__(self, context: Context, replica: ReplicaView, weights: WeightStore) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._attempt: _Attempt | None = None
        self._required_at = -math.inf
        # The attempts for the next turn, and those of them that timed out or brought damaged data.
        self._attempt_count = self._failure_count = 0
        self._was_late = False
        self._failed_at: dict[int, float] = {}
        # After a delta has failed to verify, the next request names no base.
        self._is_after_damage = False
        # The hash of the last checkpoint, and its weights or their snapshot.
        self._base: tuple[bytes, Weights | bytes] | None = None
        context.network.subscribe(DeltaChunk, self._receive_chunk)
        context.network.subscribe(StartNotice, self._receive_notice)
        context.network.subscribe(PathLost, self._receive_path_loss)
        context.network.subscribe(CheckpointRefused, self._receive_refusal)

    @property
    def is_busy(self) -> bool:
        return self._attempt is not None and self._attempt.has_begun

    def require(self, schedule: Schedule) -> Checkpoint | None:
        """Return the weights for this site's next turn, or work toward that.

        Callers repeat the call in every poll. The record can be newer than that of `schedule`.
        """
        context, attempt = self._context, self._attempt
        self._required_at = context.get_time()
        if (distance := schedule.get_distance(context.site)) is None:
            self._attempt = None
            return None
        timing = plan_timing(context, schedule, attempt.timing if attempt else None)
        if attempt is not None and (result := attempt.result):
            age = schedule.record.slot + distance - result.record.slot
            max_age = LATE_AGE_RATIO * (timing.checkpoint_distance + timing.cohort_size)
            if timing.tail_distance is not None:
                # The checkpoint is older than the weights at the end of its tail.
                max_age = LATE_AGE_RATIO * (timing.tail_distance + 1)
            self._was_late = age > max_age and not self._was_late
            if not self._was_late:
                return result
            self.release()
        elif attempt is not None:
            self._check_attempt(attempt, schedule, timing, distance)
        remaining = distance - timing.checkpoint_distance
        remaining -= REQUEST_LEAD_COHORT_COUNT * timing.cohort_size
        interval_s = max(schedule.interval_s, measure_interval_s(schedule.record) / MAX_SPEEDUP)
        if self._attempt or remaining <= 0 or 0 < remaining * interval_s <= REQUEST_LEAD_S:
            self._send_request(schedule.record, timing)
        return None

    def release(self) -> None:
        """Call this after starting a visit on the result of `require`, or after refusing it."""
        attempt, self._attempt = self._attempt, None
        self._attempt_count = self._failure_count = 0
        weights = self._base and self._base[1]
        if not isinstance(weights, Weights) or is_base_small(weights):
            return
        if not is_base_kept(self._context, self._replica.anchor, weights):
            self._base = None
        else:
            result = attempt and attempt.result
            multiple = result.grid_multiple if result and result.weights is weights else 1
            self._context.host.run_compute(
                partial(encode_weights, weights, None, multiple),
                partial(self._replace_base, weights.weights_hash),
            )

    def receive_own(self, weights: Weights) -> None:
        """Take a checkpoint from this site's own distributor."""
        if self._attempt is not None and self._attempt.source == self._context.site:
            self._attempt.weights = weights

    def poll(self) -> None:
        if self._attempt and self._context.get_time() > self._required_at + UNUSED_TIMEOUT_S:
            self.release()

    def _replace_base(self, weights_hash: bytes, snapshot: bytes | ParallaxError) -> None:
        if self._base and self._base[0] == weights_hash:
            self._base = None if isinstance(snapshot, ParallaxError) else (weights_hash, snapshot)

    def _check_attempt(
        self, attempt: _Attempt, schedule: Schedule, timing: Timing, distance: int
    ) -> None:
        """End `attempt` if its source is gone, or has been silent although the weights are due."""
        context, now, tail = self._context, self._context.get_time(), schedule.record
        due_distance = timing.tail_distance
        if due_distance is None:
            due_distance = max(0, timing.checkpoint_distance - timing.cohort_size)
        is_arriving = attempt.target or not all(
            item.is_complete for item in attempt.deltas.values()
        )
        if attempt.is_decoding or not (is_arriving or distance <= due_distance):
            attempt.progress_at = now
        is_acceptor = attempt.source in dict(self._replica.anchor.child_acceptors)
        if (
            attempt.source not in context.topology.get_view().reachable
            or not (is_acceptor or is_arriving)
            or (not is_arriving and self._has_better_source(attempt))
            or (attempt.has_begun and not attempt.target and not is_ancestor(attempt.known, tail))
            # The source ends a tail without notice if an election has discarded a part of it.
            or (attempt.weights and not is_arriving and tail.epoch > attempt.known.epoch)
        ):
            self._attempt = None
        elif (idle_s := now - attempt.progress_at) > STALL_TIMEOUT_S and (
            idle_s > self._get_timeout_s(attempt, schedule)
            and (idle_s > MAX_SLACK_WAIT_S or not _has_slack(schedule, distance))
        ):
            context.log_event(events.FetchTimedOut(source=context.get_site_id(attempt.source)))
            self._fail_attempt(attempt)

    def _has_better_source(self, attempt: _Attempt) -> bool:
        """A source that reports a lagging log gets no more diffs, and so will not answer."""
        is_lagging = self._context.topology.has_lagging_log
        source = self._choose_source(attempt.timing) if is_lagging(attempt.source) else None
        return source is not None and not is_lagging(source)

    def _choose_source(self, timing: Timing) -> int | None:
        """Return the best acceptor without a recent failure, or else that with the oldest."""
        context = self._context
        min_time = context.get_time() - SOURCE_PENALTY_S
        self._failed_at = {site: at for site, at in self._failed_at.items() if at > min_time}
        sources = rank_sources(context, self._replica.anchor, timing.cohort)
        return min(sources, key=lambda site: self._failed_at.get(site, -math.inf), default=None)

    def _get_timeout_s(self, attempt: _Attempt, schedule: Schedule) -> float:
        """Allow for the encoding, and for one chunk on a slow or congested path."""
        network, size = self._context.network, self._context.snapshot_size
        turnaround_s = schedule.turnaround_s or FIRST_TURNAROUND_S
        timeout_s = max(STALL_TIMEOUT_S, STALL_TURNAROUND_SHARE * turnaround_s)
        timeout_s += size / ENCODED_BYTES_PER_S
        timeout_s += network.estimate_transfer_s(attempt.source, min(size, DELTA_CHUNK_SIZE))
        timeout_s *= 1.5 ** min(self._failure_count, 8)
        if attempt.target is None:
            return timeout_s
        # The source has sent the weights, and another's would join the same queue.
        return max(timeout_s, network.estimate_bottleneck_delay_s(attempt.source, size))

    def _fail_attempt(self, attempt: _Attempt) -> None:
        self._attempt = None
        self._failure_count += 1
        self._failed_at[attempt.source] = self._context.get_time()
        self._context.request_poll()

    def _send_request(self, tail: Record, timing: Timing) -> None:
        context, now = self._context, self._context.get_time()
        if self._attempt is None:
            if (source := self._choose_source(timing)) is None:
                return
            self._attempt = _Attempt(context.create_id(), source, timing, tail, now)
            self._attempt_count += 1
        attempt = self._attempt
        # Without a tail, whatever has arrived before the notice may be a prefetch.
        has_tail = attempt.has_begun and attempt.timing.tail_distance is not None
        if not (attempt.target or has_tail) and now >= attempt.sent_at + REPEAT_INTERVAL_S:
            attempt.sent_at, attempt.known, attempt.timing = now, tail, timing
            bases, is_retry = self._list_bases(), self._attempt_count > 1
            attempt.base_hashes.update(bases)
            request = CheckpointRequest(
                attempt.request_id, tail.slot, timing, bases, is_retry, accepts_prefetch=True
            )
            context.network.send(attempt.source, request)

    def _list_bases(self) -> list[bytes]:
        if self._is_after_damage:
            return []
        versions = (
            self._replica.witnessed.anchor.published,
            self._context.manifest.genesis.published,
        )
        stored = filter(self._weights.has_snapshot, (item.weights_hash for item in versions))
        return [*(self._base[:1] if self._base else ()), *stored]

    def _receive_notice(self, origin: int, notice: StartNotice) -> None:
        attempt, notice = self._attempt, verify_start_notice(notice)
        if attempt is not None and attempt.source == origin and attempt.result is None:
            attempt.target, attempt.progress_at = notice, self._context.get_time()
            self._decode_deltas(attempt)

    def _receive_path_loss(self, origin: int, message: PathLost) -> None:
        attempt = self._attempt
        if attempt and attempt.request_id == message.request_id and attempt.result is None:
            self._attempt = None
            self._context.request_poll()

    def _receive_refusal(self, origin: int, message: CheckpointRefused) -> None:
        attempt = self._attempt
        if attempt and attempt.request_id == message.request_id and attempt.target is None:
            self._attempt, self._failed_at[origin] = None, self._context.get_time()
            self._context.request_poll()

    def _receive_chunk(self, origin: int, chunk: DeltaChunk) -> None:
        if (attempt := self._attempt) is None:
            return
        # The answer may be queued behind one that this site has given up.
        attempt.progress_at = self._context.get_time()
        key = _DeltaKey(chunk.is_checkpoint, chunk.weights_hash, chunk.base_hash, chunk.count)
        if origin != attempt.source or len(attempt.deltas) >= MAX_DELTA_COUNT:
            return
        assembly = attempt.deltas.setdefault(key, Assembly(chunk.count))
        assembly.add_chunk(chunk.index, chunk.data)
        if assembly.is_complete:
            self._decode_deltas(attempt)

    def _decode_deltas(self, attempt: _Attempt) -> None:
        if attempt.result is not None:
            self._context.request_poll()
        if attempt.result is not None or attempt.is_decoding:
            return
        keys = [key for key, assembly in attempt.deltas.items() if assembly.is_complete]
        # A checkpoint can overtake the prefetch that is its base.
        bases = {None, *attempt.base_hashes, *(self._base[:1] if self._base else ())}
        if checkpoints := [key for key in keys if key.is_checkpoint and key.base_hash in bases]:
            self._decode_checkpoint(attempt, checkpoints[-1])
        elif attempt.weights is not None:
            self._apply_tail(
                attempt, attempt.weights, {x.base_hash: x for x in keys if not x.is_checkpoint}
            )

    def _decode_checkpoint(self, attempt: _Attempt, key: _DeltaKey) -> None:
        delta, attempt.is_decoding = b"".join(attempt.deltas.pop(key).prefix), True
        # The whole cohort has the prefetch, so that is the base for the next round.
        is_prefetched = attempt.weights and attempt.weights.weights_hash == key.base_hash
        finish_decoding = partial(self._finish_decoding, attempt, not is_prefetched)

        def decode_delta(base: Base | ParallaxError) -> None:
            if isinstance(base, ParallaxError):
                finish_decoding(base)
            else:
                self._context.host.run_compute(
                    partial(decode_and_verify, delta, base, key.weights_hash), finish_decoding
                )

        if key.base_hash is None:
            decode_delta(None)
        elif self._base is not None and self._base[0] == key.base_hash:
            decode_delta(self._base[1])
        elif self._weights.has_snapshot(key.base_hash):
            self._weights.files.read_snapshot(key.base_hash, decode_delta)
        else:
            self._attempt = None
            self._context.request_poll()

    def _apply_tail(
        self, attempt: _Attempt, base: Weights, keys: dict[bytes | None, _DeltaKey]
    ) -> None:
        target_hash = attempt.target.weights_hash if attempt.target else None
        batch, weights_hash = [], base.weights_hash
        while weights_hash != target_hash and (key := keys.pop(weights_hash, None)):
            batch.append(key)
            weights_hash = key.weights_hash
        if weights_hash != target_hash and len(batch) < MIN_TAIL_BATCH_SIZE:
            return
        diffs = [b"".join(attempt.deltas.pop(key).prefix) for key in batch]
        attempt.is_decoding = True
        self._context.host.run_compute(
            partial(apply_and_verify, diffs, base, batch[-1].weights_hash),
            partial(self._finish_decoding, attempt, False),
        )

    def _finish_decoding(
        self, attempt: _Attempt, is_new_base: bool, result: CachedWeights | ParallaxError
    ) -> None:
        attempt.is_decoding, attempt.progress_at = False, self._context.get_time()
        if attempt is not self._attempt:
            return
        if isinstance(result, ParallaxError):
            self._context.log_event(events.WeightsRejected(cause=str(result)))
            self._is_after_damage = True
            self._fail_attempt(attempt)
            return
        attempt.weights = result.weights
        if is_new_base:
            self._base, self._is_after_damage = (result.weights_hash, result.weights), False
        self._decode_deltas(attempt)
