"""A site's queue of disk operations: its bound, its deadline, and whether the disk is slow."""

import math
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from parallax_walk.engine import timeouts
from parallax_walk.engine.host import Host
from parallax_walk.errors import ParallaxError, StorageError

T = TypeVar("T")

MAX_PENDING_COUNT = 256
# A disk is slow after this many consecutive writes that each exceed the time and the rate below.
SLOW_WRITE_COUNT = 2
SLOW_WRITE_S, SLOW_BYTES_PER_S = 2.0, 10e6
# An idle disk counts as slow for this long after such a write.
SLOW_LIFETIME_S = 60.0
# After a write that took the first time, the next batch waits for the second.
COSTLY_WRITE_S, BATCH_DELAY_S = 0.5, 0.1
HUNG_MESSAGE = f"a disk operation has not completed within {timeouts.WRITE_TIMEOUT_S:g} s"
SLOW_MESSAGE = "disk writes take seconds each, so this site trains less often and votes late"


class DiskBusyError(StorageError):
    """The operation was refused or abandoned, which says nothing about its file."""


class DiskQueue:
    """Operations run one at a time, in the order of the calls."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._pending_count = 0
        # The callbacks of unanswered reads, by a key for each read.
        self._read_callbacks: dict[object, Callable[[ParallaxError], None]] = {}
        # For how long the current operation has run, excluding suspensions of the process.
        self._running_s = 0.0
        self._measured_at = self._written_at = host.clock.get_time()
        self._slow_write_count = 0
        # The duration of the last write, beyond that of its bytes on a slow disk.
        self._write_delay_s = 0.0
        self._batch_callback: Callable[[], None] | None = None
        # The operations that follow the batch, while that waits for a poll.
        self._deferred: list[Callable[[], None]] | None = None

    @property
    def is_hung(self) -> bool:
        return self._running_s > timeouts.WRITE_TIMEOUT_S

    @property
    def is_slow(self) -> bool:
        is_recent = self._measured_at - self._written_at < SLOW_LIFETIME_S
        return self._slow_write_count >= SLOW_WRITE_COUNT and is_recent

    @property
    def has_costly_writes(self) -> bool:
        return self._write_delay_s > COSTLY_WRITE_S

    @property
    def is_write_late(self) -> bool:
        """Whether the last write or the running operation shows that the next will take long."""
        return self.has_costly_writes or self._running_s > COSTLY_WRITE_S

    def schedule_batch(self, callback: Callable[[], None]) -> None:
        """Call `callback`, which starts a write, as late as possible if writes are costly.

        The write then includes the changes that come meanwhile, such as answers to the last one.
        """
        if not self.has_costly_writes:
            callback()
        elif self._batch_callback is None:
            self._batch_callback = callback
            if not self._pending_count:
                self._host.clock.call_later(BATCH_DELAY_S, self._start_batch)

    def _start_batch(self) -> None:
        if not self._pending_count and (callback := self._batch_callback):
            self._batch_callback = None
            callback()

    def run_write(
        self,
        function: Callable[[], T],
        callback: Callable[[T | ParallaxError], None],
        byte_count: int = 0,
    ) -> None:
        """Run a write, which is never refused. Each caller has at most one at a time."""

        def finish_write(result: T | ParallaxError, duration_s: float) -> None:
            self._write_delay_s = duration_s - byte_count / SLOW_BYTES_PER_S
            is_slow = self._write_delay_s > SLOW_WRITE_S
            self._slow_write_count = self._slow_write_count + 1 if is_slow else 0
            self._written_at = self._measured_at
            callback(result)

        self._submit_operation(function, finish_write)

    def run_io(
        self, function: Callable[[], T], callback: Callable[[T | ParallaxError], None]
    ) -> None:
        """Run `function`, or report DiskBusyError if the disk hangs or the queue is full."""
        if self.is_hung or self._pending_count >= MAX_PENDING_COUNT:
            full_message = f"{self._pending_count} disk operations are waiting"
            error = DiskBusyError(HUNG_MESSAGE if self.is_hung else full_message)
            self._host.clock.call_later(timeouts.BUSY_TICK_S, lambda: callback(error))
        else:
            self._submit_operation(function, lambda result, _: callback(result))

    def run_read(
        self, function: Callable[[], T], callback: Callable[[T | ParallaxError], None]
    ) -> None:
        """Like `run_io`, and also report DiskBusyError if the disk hangs while the read waits."""
        key = object()

        def finish_read(result: T | ParallaxError) -> None:
            if self._read_callbacks.pop(key, None) is not None:
                callback(result)

        self._read_callbacks[key] = callback
        self.run_io(function, finish_read)

    def record_suspension(self) -> None:
        self._measure_time(max_elapsed_s=0.0)

    def poll(self) -> None:
        self._measure_time(max_elapsed_s=math.inf)
        if self.is_hung:
            callbacks, self._read_callbacks = self._read_callbacks, {}
            for callback in callbacks.values():
                callback(DiskBusyError(HUNG_MESSAGE))

    def _measure_time(self, max_elapsed_s: float = timeouts.IDLE_TICK_S) -> None:
        """Between polls, a longer gap than the default is an unrecorded suspension."""
        now = self._host.clock.get_time()
        if self._pending_count:
            self._running_s += min(now - self._measured_at, max_elapsed_s)
        self._measured_at = now

    def _submit_operation(
        self, function: Callable[[], T], callback: Callable[[T | ParallaxError, float], None]
    ) -> None:
        def finish_operation(result: T | ParallaxError) -> None:
            self._measure_time()
            duration_s, self._running_s = self._running_s, 0.0
            self._pending_count -= 1
            # The batch goes next, but after the poll that acts on `result`, such as with a vote.
            if self._batch_callback is not None and self._deferred is None:
                self._deferred = []
            # It would wait for the submitted operations anyway, and lack what they bring.
            is_batch_next = self._deferred is not None and self._pending_count == len(
                self._deferred
            )
            callback(result, duration_s)
            if is_batch_next:
                self._host.clock.call_later(0, self._start_batch_first)

        self._measure_time()
        self._pending_count += 1
        if self._deferred is None:
            self._host.disk.run_io(function, finish_operation)
        else:
            self._deferred.append(partial(self._host.disk.run_io, function, finish_operation))

    def _start_batch_first(self) -> None:
        deferred, self._deferred = self._deferred or [], None
        if callback := self._batch_callback:
            self._batch_callback = None
            callback()
        for submit in deferred:
            submit()
