"""The send scheduler: priority across all links, paced to the declared rates.

Pacing keeps the queue in this process, where an urgent frame can still overtake. Each rate is
modeled by the time at which the bytes written so far will have left; the scheduler keeps that
time between _LOW_BACKLOG_S and _HIGH_BACKLOG_S ahead of the clock.
"""

import itertools
import math
from collections import Counter, deque
from collections.abc import Callable
from typing import Protocol

from parallax_walk.overlay.background_share import (
    DUE_PRIORITY,
    MIN_BACKGROUND_PRIORITY,
    BackgroundShare,
)
from parallax_walk.overlay.framing import (
    CONTROL_PRIORITY,
    MAX_FRAGMENT_SIZE,
    MAX_FRAME_SIZE,
    PRIORITY_COUNT,
    encode_fragment,
)

# Per link.
MAX_QUEUED_CONTROL_SIZE = 2 * MAX_FRAME_SIZE
# For all links together.
MIN_BULK_LIMIT = 64 * 10**6
# At that limit, a link that holds more than this share of it displaces no frame of the others.
MAX_LINK_SHARE = 0.25

_LOW_BACKLOG_S = 0.002
_HIGH_BACKLOG_S = 0.005
_MIN_BURST_S = 0.0005
_MIN_FRAGMENT_SIZE = 512
# Transmission time lost to a late timer is made up, to this limit. The network queue that this
# can leave behind then absorbs the next late timer.
_MAX_CATCH_UP_S = 0.010
_TIMER_RESOLUTION_S = 0.001
# The scheduler yields to the event loop after writing this much.
_MAX_BATCH_SIZE = 2**20
# Memory of a queued frame beyond its payload, so that empty frames are bounded too.
_FRAME_OVERHEAD_SIZE = 128


class Writer(Protocol):
    is_writable: bool

    def write_fragment(self, fragment: bytes) -> int: ...


class Timer(Protocol):
    def cancel(self) -> None: ...


class RateLimit:
    """A link or an uplink. An undeclared rate is infinite."""

    def __init__(self, mbit_s: float | None = None) -> None:
        self.idle_at = -math.inf
        self.bytes_per_s = math.inf
        self.set_rate(mbit_s, 0.0)

    def set_rate(self, mbit_s: float | None, now: float) -> None:
        """The bytes that are charged beyond `now` leave at the new rate, if it is higher."""
        bytes_per_s = mbit_s * 125_000 if mbit_s else math.inf
        if self.idle_at > now and bytes_per_s > self.bytes_per_s:
            self.idle_at = now + (self.idle_at - now) * self.bytes_per_s / bytes_per_s
        self.bytes_per_s = bytes_per_s

    def get_allowance(self, now: float, earliest_start: float) -> float:
        available_s = now + _HIGH_BACKLOG_S - max(self.idle_at, earliest_start)
        return available_s * self.bytes_per_s if available_s >= _MIN_BURST_S else 0.0

    def charge_bytes(self, size: int, earliest_start: float) -> None:
        self.idle_at = max(self.idle_at, earliest_start) + size / self.bytes_per_s


class _QueuedFrame:
    __slots__ = ("data", "offset", "sequence")

    def __init__(self, data: bytes, sequence: int) -> None:
        self.data = data
        self.sequence = sequence
        self.offset = 0


class SendQueue:
    """The unsent frames of one connection, by priority. It holds no empty deque."""

    def __init__(self, writer: Writer, rate: RateLimit) -> None:
        self.writer = writer
        self.rate = rate
        self.frames: dict[int, deque[_QueuedFrame]] = {}
        self.control_size = self.bulk_size = 0
        self.background = BackgroundShare()

    def choose_priority(self) -> tuple[float, int]:
        """Return the rank and the priority of the next fragment."""
        priority = min(self.frames)
        if self.background.is_due and priority > DUE_PRIORITY:
            priorities = (item for item in self.frames if item >= MIN_BACKGROUND_PRIORITY)
            if (background_priority := min(priorities, default=None)) is not None:
                return DUE_PRIORITY, background_priority
        return priority, priority

    def get_urgency(self) -> tuple[float, int]:
        rank, priority = self.choose_priority()
        return rank, self.frames[priority][0].sequence


class Scheduler:
    def __init__(
        self,
        get_time: Callable[[], float],
        call_later: Callable[[float, Callable[[], None]], Timer],
        counters: Counter[str],
    ) -> None:
        self.uplink = RateLimit()
        self.bulk_limit = MIN_BULK_LIMIT
        self.bulk_size = 0
        self._get_time = get_time
        self._call_later = call_later
        self._counters = counters
        self._backlogged: set[SendQueue] = set()
        self._sequences = itertools.count()
        self._timer: Timer | None = None
        self._timer_due_at = math.inf

    def enqueue_frame(self, queue: SendQueue, frame: bytes, priority: int) -> None:
        size = len(frame) + _FRAME_OVERHEAD_SIZE
        if len(frame) > MAX_FRAME_SIZE or not 0 <= priority < PRIORITY_COUNT:
            self._counters["frames_dropped_invalid"] += 1
            return
        if priority != CONTROL_PRIORITY:
            has_capacity = self._evict_bulk(queue, size, priority)
        elif (
            len(frame) <= MAX_FRAGMENT_SIZE and queue.writer.is_writable and not queue.control_size
        ):
            self._counters["frames_sent"] += 1
            self._write_fragment(queue, encode_fragment(priority, frame), self._get_time())
            return
        else:
            has_capacity = queue.control_size + size <= MAX_QUEUED_CONTROL_SIZE
        if not has_capacity:
            self._counters["frames_dropped_queue_full"] += 1
            return
        was_idle = not queue.frames
        queue.frames.setdefault(priority, deque()).append(
            _QueuedFrame(frame, next(self._sequences))
        )
        self._account_size(queue, priority, size)
        self._backlogged.add(queue)
        if was_idle:
            self.send_backlog()

    def has_frames(self, max_priority: int) -> bool:
        return any(min(queue.frames) <= max_priority for queue in self._backlogged)

    def discard_frames(self, queue: SendQueue, min_priority: int = CONTROL_PRIORITY) -> None:
        """Drop the frames at `min_priority` and above, for a connection that is ending."""
        for priority in [priority for priority in queue.frames if priority >= min_priority]:
            while priority in queue.frames:
                self._remove_frame(queue, priority, -1)
                self._counters["frames_dropped_link_down"] += 1

    def send_backlog(self) -> None:
        """Write what the rates and sockets allow, most urgent first, and set the timer."""
        now = self._get_time()
        earliest_start = max(min(now, self._timer_due_at), now - _MAX_CATCH_UP_S)
        candidates = {queue for queue in self._backlogged if queue.writer.is_writable}
        batch_size = 0
        while candidates and batch_size < _MAX_BATCH_SIZE:
            uplink_allowance = self.uplink.get_allowance(now, earliest_start)
            if not uplink_allowance:
                break
            queue = min(candidates, key=SendQueue.get_urgency)
            allowance = min(uplink_allowance, queue.rate.get_allowance(now, earliest_start))
            if allowance:
                batch_size += self._send_fragment(queue, allowance, earliest_start)
            if not (allowance and queue.frames and queue.writer.is_writable):
                candidates.remove(queue)
        self._set_timer(now, is_batch_full=batch_size >= _MAX_BATCH_SIZE)

    def _send_fragment(self, queue: SendQueue, allowance: float, earliest_start: float) -> int:
        _, priority = queue.choose_priority()
        frame = queue.frames[priority][0]
        start = frame.offset
        frame.offset += int(max(_MIN_FRAGMENT_SIZE, min(MAX_FRAGMENT_SIZE, allowance)))
        is_final = frame.offset >= len(frame.data)
        if is_final:
            self._remove_frame(queue, priority, 0)
            self._counters["frames_sent"] += 1
        fragment = encode_fragment(priority, memoryview(frame.data)[start : frame.offset], is_final)
        self._write_fragment(queue, fragment, earliest_start)
        has_background = max(queue.frames, default=0) >= MIN_BACKGROUND_PRIORITY
        queue.background.record_bytes(priority, len(fragment), has_background)
        return len(fragment)

    def _write_fragment(self, queue: SendQueue, fragment: bytes, earliest_start: float) -> None:
        wire_size = queue.writer.write_fragment(fragment)
        queue.rate.charge_bytes(wire_size, earliest_start)
        self.uplink.charge_bytes(wire_size, earliest_start)

    def _set_timer(self, now: float, is_batch_full: bool) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._timer_due_at = None, math.inf
        idle_times = [queue.rate.idle_at for queue in self._backlogged if queue.writer.is_writable]
        if idle_times:
            refill_at = max(self.uplink.idle_at, min(idle_times)) - _LOW_BACKLOG_S
            delay_s = 0.0 if is_batch_full else max(refill_at - now, _TIMER_RESOLUTION_S)
            self._timer_due_at = now + delay_s
            self._timer = self._call_later(delay_s, self.send_backlog)

    def _evict_bulk(self, target: SendQueue, size: int, priority: int) -> bool:
        """Drop the newest frames less urgent than `priority`; return whether `size` then fits.

        Long queues give way first, so that one slow link does not take the memory of all.
        """
        while self.bulk_size + size > self.bulk_limit:
            max_size = MAX_LINK_SHARE * self.bulk_limit
            long_queues = {queue for queue in self._backlogged if queue.bulk_size > max_size}
            min_priority = (
                CONTROL_PRIORITY if long_queues and target not in long_queues else priority
            )
            # A partly sent frame must be completed.
            victims = [
                (victim_priority, frames[-1].sequence, queue)
                for queue in long_queues or self._backlogged
                for victim_priority, frames in queue.frames.items()
                if victim_priority > min_priority and not frames[-1].offset
            ]
            if not victims:
                return False
            victim_priority, _, queue = max(victims)
            self._remove_frame(queue, victim_priority, -1)
            self._counters["frames_dropped_queue_full"] += 1
        return True

    def _remove_frame(self, queue: SendQueue, priority: int, index: int) -> None:
        frames = queue.frames[priority]
        self._account_size(queue, priority, -len(frames[index].data) - _FRAME_OVERHEAD_SIZE)
        del frames[index]
        if not frames:
            del queue.frames[priority]
            if not queue.frames:
                self._backlogged.remove(queue)

    def _account_size(self, queue: SendQueue, priority: int, size: int) -> None:
        if priority == CONTROL_PRIORITY:
            queue.control_size += size
        else:
            self.bulk_size += size
            queue.bulk_size += size
