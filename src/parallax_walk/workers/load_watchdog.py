"""Detects a worker that hangs in a load or a visit. A long download still wakes a thread."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable

import psutil

CHECK_INTERVAL_S = 5.0
# A worker has hung if it uses less than `MIN_CPU_S` in this time, and its threads wake
# fewer than `MIN_WAKEUP_COUNT` times. A progress bar's timer wakes one every 10 s.
STALL_TIMEOUT_S = 60.0
MIN_CPU_S = 0.05
MIN_WAKEUP_COUNT = 30
LOAD_TIMEOUT_S = 12 * 3600.0
# The interval of the checks of a deadline. One that is this late shows a suspension of the node.
DEADLINE_CHECK_INTERVAL_S = 1.0


async def wait_for_load_failure(get_process_id: Callable[[], int | None]) -> str:
    """Return the reason to kill the worker."""
    if await _wait_for_stall(get_process_id, STALL_TIMEOUT_S, LOAD_TIMEOUT_S):
        return f"made no progress for {STALL_TIMEOUT_S:g} s while loading"
    return f"did not finish loading in {LOAD_TIMEOUT_S:g} s"


async def wait_for_visit_failure(get_process_id: Callable[[], int | None], sleep_s: float) -> str:
    """Return the reason to kill a worker whose visit may sleep for `sleep_s`.

    This never returns for a worker whose CPU time cannot be read.
    """
    timeout_s = STALL_TIMEOUT_S + sleep_s
    while True:
        await _wait_for_stall(get_process_id, timeout_s, math.inf)
        if await asyncio.to_thread(_read_cpu_seconds, get_process_id()):
            return f"used no CPU time for {timeout_s:g} s of a visit"


async def wait_for_running_time(duration_s: float) -> None:
    """Sleep for `duration_s` without counting suspensions, so that a healthy worker outlives one.

    At least one interval follows a suspension, in which a result that has arrived is read.
    """
    while duration_s > 0:
        started_at, sleep_s = time.monotonic(), min(duration_s, DEADLINE_CHECK_INTERVAL_S)
        await asyncio.sleep(sleep_s)
        if (elapsed_s := time.monotonic() - started_at) < sleep_s + DEADLINE_CHECK_INTERVAL_S:
            duration_s -= elapsed_s
        else:
            duration_s = max(duration_s - sleep_s, DEADLINE_CHECK_INTERVAL_S)


async def _wait_for_stall(
    get_process_id: Callable[[], int | None], stall_timeout_s: float, timeout_s: float
) -> bool:
    """Return False after `timeout_s`. Time is counted in checks, so a host's pause is not."""
    progress_cpu_s = stalled_s = elapsed_s = 0.0
    progress_wakeup_count = 0
    while elapsed_s < timeout_s:
        await asyncio.sleep(CHECK_INTERVAL_S)
        elapsed_s += CHECK_INTERVAL_S
        stalled_s += CHECK_INTERVAL_S
        cpu_s = await asyncio.to_thread(_read_cpu_seconds, get_process_id())
        wakeup_count = await asyncio.to_thread(_count_wakeups, get_process_id())
        # The count falls when a thread exits.
        has_woken = abs(wakeup_count - progress_wakeup_count) >= MIN_WAKEUP_COUNT
        if has_woken or cpu_s >= progress_cpu_s + MIN_CPU_S:
            progress_cpu_s, progress_wakeup_count, stalled_s = cpu_s, wakeup_count, 0.0
        elif stalled_s >= stall_timeout_s:
            return True
    return False


def _count_wakeups(process_id: int | None) -> int:
    """Linux has no per-process count of received bytes, but each arrival wakes a thread."""
    count = 0
    if process_id is not None:
        with contextlib.suppress(psutil.Error):
            for thread in psutil.Process(process_id).threads():
                with contextlib.suppress(psutil.Error):
                    count += psutil.Process(thread.id).num_ctx_switches().voluntary
    return count


def _read_cpu_seconds(process_id: int | None) -> float:
    """Return 0 for a worker of a fork server in another container, whose model is preloaded."""
    if process_id is not None:
        with contextlib.suppress(psutil.Error):
            times = psutil.Process(process_id).cpu_times()
            return times.user + times.system
    return 0.0
