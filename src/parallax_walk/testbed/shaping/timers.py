"""Timers with microsecond resolution. Those of uvloop round to a millisecond."""

import asyncio
import ctypes
import heapq
import itertools
import math
import os
import struct
import time
from collections.abc import Callable

TFD_TIMER_ABSTIME = 1


class PreciseTimers:
    """Calls back at `time.monotonic()` deadlines, never early, through one timerfd."""

    def __init__(self) -> None:
        self._libc = ctypes.CDLL(None, use_errno=True)
        self._descriptor = self._libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_NONBLOCK)
        if self._descriptor < 0:
            raise OSError(ctypes.get_errno(), "timerfd_create failed")
        self._heap: list[tuple[float, int, Callable[[float], None]]] = []
        self._sequence = itertools.count()
        self._armed_deadline = math.inf
        asyncio.get_running_loop().add_reader(self._descriptor, self._run_due_callbacks)

    def call_at(self, deadline: float, callback: Callable[[float], None]) -> None:
        """Schedule `callback(deadline)`."""
        heapq.heappush(self._heap, (deadline, next(self._sequence), callback))
        if deadline < self._armed_deadline:
            self._arm_timer(deadline)

    def _arm_timer(self, deadline: float) -> None:
        """Set the expiry, which also clears the descriptor's readiness. Zero disarms it."""
        self._armed_deadline = deadline
        nanoseconds = 0 if deadline == math.inf else math.ceil(deadline * 1e9)
        timer_spec = struct.pack("4l", 0, 0, *divmod(nanoseconds, 10**9))
        self._libc.timerfd_settime(self._descriptor, TFD_TIMER_ABSTIME, timer_spec, None)

    def _run_due_callbacks(self) -> None:
        self._armed_deadline = -math.inf
        now = time.monotonic()
        try:
            while self._heap and self._heap[0][0] <= now:
                deadline, _, callback = heapq.heappop(self._heap)
                callback(deadline)
        finally:
            self._arm_timer(self._heap[0][0] if self._heap else math.inf)
