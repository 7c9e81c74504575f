"""Threads for calls that can hang, and for a process that can reach its limit of threads."""

import asyncio
import logging
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

Result = TypeVar("Result")

logger = logging.getLogger(__name__)

THREAD_RETRY_INTERVAL_S = 1.0
THREAD_LIMIT_MESSAGE = "cannot start a thread; check TasksMax, ulimit -u and the memory limit"


def call_with_timeout(function: Callable[[], Result], timeout_s: float) -> Result:
    """Raise TimeoutError after `timeout_s`, and leave `function` running in a daemon thread."""
    return start_call(function).result(timeout_s)


def start_call(function: Callable[[], Result]) -> Future[Result]:
    """Run `function` in a daemon thread, so that a call that hangs does not delay the exit."""
    future: Future[Result] = Future()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


class RetryingExecutor(ThreadPoolExecutor):
    """Keeps a job queued while no thread can start. Only the event loop may submit jobs."""

    _is_retry_scheduled = False

    def _adjust_thread_count(self) -> None:
        # `submit` has already queued the job, so an exception would not keep it from running.
        try:
            super()._adjust_thread_count()
        except RuntimeError:
            if not self._is_retry_scheduled:
                self._is_retry_scheduled = True
                fields = {"cause": THREAD_LIMIT_MESSAGE}
                logger.warning("thread_not_started", extra={"fields": fields})
                asyncio.get_running_loop().call_later(THREAD_RETRY_INTERVAL_S, self._retry_start)

    def _retry_start(self) -> None:
        self._is_retry_scheduled = False
        if not self._shutdown and not self._work_queue.empty():
            self._adjust_thread_count()
