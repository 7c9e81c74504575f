"""The bound on a process's compute jobs, which hold their diffs and weights while they wait."""

from collections.abc import Callable
from functools import partial
from typing import Any

from parallax_walk.engine.host import Clock
from parallax_walk.errors import ParallaxError

# An acceptor has about one job for each visit in progress, and other sites have a few.
MAX_JOB_COUNT = 1024
# Callers repeat a failed job, so a refusal takes this long.
REFUSAL_DELAY_S = 0.25
FULL_MESSAGE = f"{MAX_JOB_COUNT} compute jobs are waiting; this machine is short of CPU time"

Job = Callable[[], Any]
JobCallback = Callable[[Any], None]


class ComputeQueue:
    """A refused job fails like one that runs out of memory, which is no verdict on its data."""

    def __init__(self, clock: Clock, start_job: Callable[[Job, JobCallback], None]) -> None:
        self._clock = clock
        self._start_job = start_job
        self._job_count = 0

    def submit_job(self, function: Job, callback: JobCallback) -> None:
        if self._job_count >= MAX_JOB_COUNT:
            self._clock.call_later(REFUSAL_DELAY_S, partial(callback, ParallaxError(FULL_MESSAGE)))
        else:
            self._job_count += 1
            self._start_job(function, partial(self._finish_job, callback))

    def _finish_job(self, callback: JobCallback, result: object) -> None:
        self._job_count -= 1
        callback(result)
