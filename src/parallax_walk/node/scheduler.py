"""Runs the engine's callbacks on the event loop, and its blocking jobs on threads."""

import asyncio
import logging
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

from parallax_walk.errors import ParallaxError
from parallax_walk.threads import THREAD_LIMIT_MESSAGE, THREAD_RETRY_INTERVAL_S

logger = logging.getLogger(__name__)

T = TypeVar("T")


class Scheduler:
    """Implements `Clock`."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self.is_closed = False
        # The job queue of each daemon thread that waits for a job.
        self._idle_queues: list[SimpleQueue[tuple[Any, Any]]] = []

    def get_time(self) -> float:
        """Count suspended time too, so that no lease outlasts a suspension of the machine."""
        return time.clock_gettime(time.CLOCK_BOOTTIME)

    def get_unix_time(self) -> float:
        return time.time()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        if delay_s > 0:
            self._loop.call_later(delay_s, self.invoke_callback, callback)
        else:
            self._loop.call_soon(self.invoke_callback, callback)

    def submit_job(
        self,
        executor: ThreadPoolExecutor,
        function: Callable[[], T],
        callback: Callable[[T | ParallaxError], None],
    ) -> None:
        if not self.is_closed:
            executor.submit(self._run_job, function, callback)

    def start_daemon_job(
        self, function: Callable[[], T], callback: Callable[[T | ParallaxError], None]
    ) -> None:
        """Run `function` on a thread for which the process does not wait when it exits."""
        if self.is_closed:
            return
        if self._idle_queues:
            self._idle_queues.pop().put((function, callback))
            return
        jobs: SimpleQueue[tuple[Any, Any]] = SimpleQueue()
        jobs.put((function, callback))
        try:
            threading.Thread(target=self._serve_jobs, args=[jobs], daemon=True).start()
        except RuntimeError:
            error = ParallaxError(THREAD_LIMIT_MESSAGE)
            self.call_later(THREAD_RETRY_INTERVAL_S, lambda: callback(error))

    def invoke_callback(self, callback: Callable[..., None], *arguments: Any) -> None:
        """Call into the engine. If that raises, exit at once, as in a crash.

        The engine's state is then undefined, so nothing more may be stored or sent.
        """
        if self.is_closed:
            return
        try:
            callback(*arguments)
        except Exception:
            logger.critical("node_crashed", exc_info=True)
            os._exit(1)

    def _serve_jobs(self, jobs: SimpleQueue[tuple[Any, Any]]) -> None:
        def run_function(function: Callable[[], Any]) -> Any:
            try:
                return function()
            finally:
                self._idle_queues.append(jobs)

        while not self.is_closed:
            function, callback = jobs.get()
            self._run_job(partial(run_function, function), callback)

    def _run_job(
        self, function: Callable[[], T], callback: Callable[[T | ParallaxError], None]
    ) -> None:
        result: T | ParallaxError
        try:
            result = function()
        except Exception as error:
            result = convert_error(error)
        if not self.is_closed:
            self._loop.call_soon_threadsafe(self.invoke_callback, callback, result)


def convert_error(error: Exception) -> ParallaxError:
    """Return `error` as an operating error, so that the job's callback always runs."""
    if isinstance(error, ParallaxError):
        return error
    logger.error("job_failed", exc_info=error)
    return ParallaxError(f"unexpected {type(error).__name__}")
