"""One direction of a proxied connection: a bounded queue, the bottlenecks, and a delay line."""

import asyncio
import math
import time
from collections import deque
from typing import NamedTuple

from parallax_walk.testbed.shaping.bottlenecks import Bottlenecks
from parallax_walk.testbed.shaping.plan import ChannelTable, Direction
from parallax_walk.testbed.shaping.timers import PreciseTimers

SLICE_DURATION_S = 0.002
MIN_SLICE_SIZE = 8 * 1024
MAX_SLICE_SIZE = 256 * 1024
MAX_IN_FLIGHT_SIZE = 64 * 1024 * 1024
CUT_POLL_INTERVAL_S = 0.05
END_OF_STREAM = memoryview(b"")


class WorkerContext(NamedTuple):
    bottlenecks: Bottlenecks
    channels: ChannelTable
    timers: PreciseTimers


def get_slice_size(bottlenecks: Bottlenecks, direction: Direction) -> int:
    rate = min((bottlenecks.bytes_per_s[i] for i in direction.bottlenecks), default=math.inf)
    return int(min(max(rate * SLICE_DURATION_S, MIN_SLICE_SIZE), MAX_SLICE_SIZE))


class Flow:
    """Reserves one slice at a time, so that flows take turns at a shared bottleneck.

    Departure times follow from arrival times and not from when a timer fired, so a late timer
    delays a slice but does not reduce the throughput.
    """

    def __init__(self, context: WorkerContext, direction: Direction) -> None:
        self.source: asyncio.Transport | None = None
        self.destination: asyncio.Transport | None = None
        self._context = context
        self._direction = direction
        self._slice_size = get_slice_size(context.bottlenecks, direction)
        # Reserving this late delays no delivery, and lets one timer both deliver and reserve.
        self._reservation_slack_s = min(direction.delay_s, SLICE_DURATION_S)
        self._queue: deque[tuple[float, memoryview]] = deque()
        self._queue_size = 0
        self._in_flight: deque[tuple[float, memoryview]] = deque()
        self._in_flight_size = 0
        self._departure_time = 0.0
        self._timer_deadline = math.inf
        self._is_writable = False
        self._is_reading = True

    @property
    def is_cut(self) -> bool:
        return self._context.channels.cut_counts[self._direction.channel] > 0

    def push_data(self, data: memoryview) -> None:
        now = time.monotonic()
        is_idle = self._is_writable and not (self._queue or self._in_flight or self.is_cut)
        if is_idle and self._direction.delay_s and len(data) <= self._slice_size:
            # Most traffic is single short messages, which need none of the other steps.
            self._send_slice(data, now)
            self._schedule_timer(self._in_flight[0][0])
            return
        self._queue.append((now, data))
        self._queue_size += len(data)
        self._advance_flow()

    def set_writable(self, is_writable: bool) -> None:
        self._is_writable = is_writable
        if is_writable:
            self._departure_time = max(self._departure_time, time.monotonic())
            self._schedule_timer(time.monotonic())

    def _handle_timer(self, deadline: float) -> None:
        if deadline == self._timer_deadline:
            self._timer_deadline = math.inf
            self._advance_flow()

    def _schedule_timer(self, deadline: float) -> None:
        if deadline < self._timer_deadline:
            self._timer_deadline = deadline
            self._context.timers.call_at(deadline, self._handle_timer)

    def _advance_flow(self) -> None:
        now = time.monotonic()
        if self.is_cut:
            self._departure_time = max(self._departure_time, now + CUT_POLL_INTERVAL_S)
            if self.destination is not None:
                self._schedule_timer(now + CUT_POLL_INTERVAL_S)
        elif not self._queue:
            self._deliver_slices(now)
            if self._in_flight:
                self._schedule_timer(self._in_flight[0][0])
            return
        else:
            while self._can_reserve() and self._departure_time <= now:
                self._reserve_slice()
            self._deliver_slices(now)
            if self._can_reserve():
                self._schedule_timer(self._departure_time + self._reservation_slack_s)
            if self._in_flight:
                self._schedule_timer(self._in_flight[0][0])
        self._update_backpressure()

    def _can_reserve(self) -> bool:
        return self._is_writable and bool(self._queue) and self._in_flight_size < MAX_IN_FLIGHT_SIZE

    def _reserve_slice(self) -> None:
        arrival_time, data = self._queue.popleft()
        if len(data) > self._slice_size:
            self._queue.appendleft((arrival_time, data[self._slice_size :]))
            data = data[: self._slice_size]
        self._queue_size -= len(data)
        self._send_slice(data, arrival_time)

    def _send_slice(self, data: memoryview, arrival_time: float) -> None:
        self._departure_time = self._context.bottlenecks.reserve_bytes(
            self._direction.bottlenecks, len(data), max(arrival_time, self._departure_time)
        )
        self._in_flight.append((self._departure_time + self._direction.delay_s, data))
        self._in_flight_size += len(data)

    def _deliver_slices(self, now: float) -> None:
        while self.destination is not None and self._in_flight and self._in_flight[0][0] <= now:
            _, data = self._in_flight.popleft()
            self._in_flight_size -= len(data)
            if data is END_OF_STREAM:
                self.destination.close()
            elif not self.destination.is_closing():
                if self._direction.is_counted:
                    self._context.channels.byte_counts[self._direction.channel] += len(data)
                self.destination.write(data)

    def _update_backpressure(self) -> None:
        has_space = self._queue_size < 2 * self._slice_size
        if has_space != self._is_reading and self.source and not self.source.is_closing():
            self._is_reading = has_space
            if has_space:
                self.source.resume_reading()
            else:
                self.source.pause_reading()
