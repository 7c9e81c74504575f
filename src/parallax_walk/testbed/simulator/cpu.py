"""The CPU time of a simulated process: its event loop, and its compute threads.

The costs are fixed, so a run is repeatable. They follow the numbers of frames, polls and jobs and
their sizes, and not the speed of the code. See journal/simulated-cpu-time.md.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable
from functools import partial
from inspect import getclosurevars
from types import FunctionType
from typing import Any, NamedTuple

from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.testbed.simulator.event_loop import EventLoop, Process

THREAD_COUNT = 3
# The threads of a process share one interpreter lock, which large NumPy calls release.
MAX_CORE_COUNT = 1.3
# A job's share of the cores is determined again after this much of its CPU time.
TIME_SLICE_S = 0.01


class CpuCosts(NamedTuple):
    """Seconds of CPU time. The defaults fit journal/where-the-time-goes.md."""

    received_frame_s: float = 450e-6
    sent_frame_s: float = 170e-6
    frame_byte_s: float = 2e-9
    poll_s: float = 500e-6
    # What a poll adds at a site that keeps the log, and a proposal at its author.
    log_poll_s: float = 600e-6
    proposal_s: float = 2e-3
    disk_job_s: float = 1.2e-3
    # A compute job costs this, and these for each encoded byte and weight that it reads or returns.
    job_s: float = 1.5e-3
    job_byte_s: float = 13e-9
    job_parameter_s: float = 3e-9

    def scale_sizes(self, scale: float) -> "CpuCosts":
        """Return the costs for an adapter that stands for one of `scale` times its size."""
        return self._replace(
            frame_byte_s=scale * self.frame_byte_s,
            job_byte_s=scale * self.job_byte_s,
            job_parameter_s=scale * self.job_parameter_s,
        )

    def estimate_data_s(self, value: object) -> float:
        """Return the cost of the data in `value`, which may be a job's function or its result."""
        if isinstance(value, bytes | memoryview):
            return len(value) * self.job_byte_s
        if isinstance(value, Weights):
            return value.parameter_count * self.job_parameter_s
        return sum(map(self.estimate_data_s, _list_parts(value)))


def _list_parts(value: object) -> list[object]:
    if isinstance(value, CachedWeights):
        return [value.weights]
    if isinstance(value, partial):
        return [value.func, *value.args]
    if isinstance(value, list | tuple):
        return list(value)
    if isinstance(owner := getattr(value, "__self__", None), CachedWeights):
        return [owner]
    if not isinstance(value, FunctionType):
        return []
    return [item for item in getclosurevars(value).nonlocals.values() if not callable(item)]


class Cpu:
    """The event loop and each running job get equal shares of `core_count` cores."""

    def __init__(self, costs: CpuCosts, loop: EventLoop, process: Process) -> None:
        self.costs = costs
        self.core_count = math.inf
        self._loop = loop
        self._process = process
        self._jobs: deque[tuple[Callable[[], Any], Callable[[], Any], Callable[[Any], None]]]
        self._jobs = deque()
        self._running_count = 0
        # CPU seconds by kind of work.
        self.used_s: dict[str, float] = defaultdict(float)

    def charge_loop(self, kind: str, cost_s: float) -> float:
        """Keep the event loop busy for `cost_s` of CPU time, and return when it is free again."""
        process, duration_s = self._process, self._get_duration_s(cost_s, self._running_count + 1)
        self.used_s[kind] += cost_s
        process.busy_until = max(process.busy_until, self._loop.now) + duration_s
        return process.busy_until

    def submit_job(
        self, function: Callable[[], Any], run: Callable[[], Any], callback: Callable[[Any], None]
    ) -> None:
        """`run` returns the result of `function`, whose arguments determine the cost."""
        self._jobs.append((function, run, callback))
        self._start_job()

    def _get_duration_s(self, cost_s: float, thread_count: int) -> float:
        return cost_s * max(1.0, thread_count / min(self.core_count, MAX_CORE_COUNT))

    def _start_job(self) -> None:
        if self._jobs and self._running_count < THREAD_COUNT:
            function, run, callback = self._jobs.popleft()
            self._running_count += 1
            result, costs = run(), self.costs
            cost_s = costs.job_s + costs.estimate_data_s([function, result])
            self._continue_job(cost_s, partial(callback, result))

    def _continue_job(self, remaining_s: float, finish: Callable[[], None]) -> None:
        process, loop = self._process, self._loop
        if not process.is_alive:
            return
        if remaining_s <= 0:
            self._running_count -= 1
            loop.call_later(0, process, finish)
            self._start_job()
            return
        cost_s = min(remaining_s, TIME_SLICE_S)
        self.used_s["jobs"] += cost_s
        is_loop_busy = bool(process.run_queue) or process.busy_until > loop.now
        duration_s = self._get_duration_s(cost_s, self._running_count + is_loop_busy)
        loop.call_later(duration_s, None, self._continue_job, remaining_s - cost_s, finish)
