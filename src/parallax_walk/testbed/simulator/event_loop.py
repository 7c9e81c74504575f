"""The simulated clock, and the queue of everything that is due to happen."""

from collections import deque
from collections.abc import Callable, Iterator
from heapq import heappop, heappush
from itertools import count
from typing import Any

from parallax_walk.protocol.records import Record

MAX_SIMULTANEOUS_EVENT_COUNT = 200_000


class ViolationError(Exception):
    """A promise or an invariant does not hold. It ends the schedule.

    `conflicting_records` are those that two histories do not share, if the violation is a conflict.
    """

    def __init__(self, message: str, *conflicting_records: Record) -> None:
        super().__init__(message)
        self.conflicting_records = conflicting_records


class ProcessCrash(BaseException):
    """Unwinds a callback of a process that has been killed in the middle of it."""


class Process:
    """The owner of callbacks. They are dropped once it is dead, and held while it is paused."""

    def __init__(self) -> None:
        self.is_alive = True
        self.backlog: list[tuple[Callable[..., None], tuple[Any, ...]]] | None = None
        # The CPU time of each callback, and those that wait for the CPU.
        self.callback_s = 0.0
        # With a model of the CPU, when the work of the last callback ends.
        self.busy_until = 0.0
        self.run_queue: deque[tuple[Callable[..., None], tuple[Any, ...]]] = deque()

    @property
    def is_running(self) -> bool:
        return self.is_alive and self.backlog is None


class EventLoop:
    def __init__(self) -> None:
        self.now = 0.0
        self.event_count = 0
        self._queue: list[tuple[float, int, Process | None, Callable[..., None], tuple]] = []
        self._sequence = count()

    def call_later(
        self, delay_s: float, process: Process | None, callback: Callable[..., None], *args: Any
    ) -> None:
        heappush(self._queue, (self.now + delay_s, next(self._sequence), process, callback, args))

    def call_at(
        self, time: float, process: Process | None, callback: Callable[..., None], *args: Any
    ) -> None:
        heappush(self._queue, (time, next(self._sequence), process, callback, args))

    def run_script(self, script: Iterator[float]) -> None:
        """Run a generator that yields the seconds to wait before each of its further steps."""
        if (delay_s := next(script, None)) is not None:
            self.call_later(delay_s, None, self.run_script, script)

    def run_for(self, duration_s: float) -> None:
        queue, end = self._queue, self.now + duration_s
        simultaneous_count = 0
        while queue and queue[0][0] <= end:
            due_at, _, process, callback, args = heappop(queue)
            simultaneous_count = simultaneous_count + 1 if due_at == self.now else 0
            if simultaneous_count > MAX_SIMULTANEOUS_EVENT_COUNT:
                raise ViolationError(f"liveness: busy loop in {callback.__qualname__}")
            self.now = due_at
            self.event_count += 1
            if process is not None and (
                process.callback_s or process.run_queue or process.busy_until > due_at
            ):
                process.run_queue.append((callback, args))
                if len(process.run_queue) == 1:
                    self.call_later(process.callback_s, None, self._run_queued_callback, process)
            elif process is None or (process.is_alive and process.backlog is None):
                try:
                    callback(*args)
                except ProcessCrash:
                    continue
            elif process.is_alive and process.backlog is not None:
                process.backlog.append((callback, args))
        self.now = end

    def _run_queued_callback(self, process: Process) -> None:
        if not process.is_running:
            if process.backlog is not None:
                process.backlog += process.run_queue
            process.run_queue.clear()
            return
        if process.busy_until > self.now:
            self.call_at(process.busy_until, None, self._run_queued_callback, process)
            return
        callback, args = process.run_queue.popleft()
        if process.run_queue:
            self.call_later(process.callback_s, None, self._run_queued_callback, process)
        callback(*args)

    def run_until(self, condition: Callable[[], object], timeout_s: float) -> bool:
        """Return whether `condition`, evaluated ten times a second, held within `timeout_s`."""
        deadline = self.now + timeout_s
        while not condition():
            if self.now >= deadline:
                return False
            self.run_for(0.1)
        return True
