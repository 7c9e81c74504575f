"""Detects a worker that hangs while it loads. A download may take hours, but it uses the CPU."""

import asyncio
import contextlib
from collections.abc import Callable

import psutil

CHECK_INTERVAL_S = 5.0
# A loading worker has hung if it uses less than `MIN_CPU_S` in this time.
STALL_TIMEOUT_S = 60.0
MIN_CPU_S = 0.05
LOAD_TIMEOUT_S = 12 * 3600.0


async def wait_for_load_failure(get_process_id: Callable[[], int | None]) -> str:
    """Return the reason to kill the worker. Time is counted in checks, so a host's pause is not."""
    progress_cpu_s = stalled_s = elapsed_s = 0.0
    while elapsed_s < LOAD_TIMEOUT_S:
        await asyncio.sleep(CHECK_INTERVAL_S)
        elapsed_s += CHECK_INTERVAL_S
        stalled_s += CHECK_INTERVAL_S
        cpu_s = await asyncio.to_thread(_read_cpu_seconds, get_process_id())
        if cpu_s >= progress_cpu_s + MIN_CPU_S:
            progress_cpu_s, stalled_s = cpu_s, 0.0
        elif stalled_s >= STALL_TIMEOUT_S:
            return f"made no progress for {STALL_TIMEOUT_S:g} s while loading"
    return f"did not finish loading in {LOAD_TIMEOUT_S:g} s"


def _read_cpu_seconds(process_id: int | None) -> float:
    """Return 0 for a worker of a fork server in another container, whose model is preloaded."""
    if process_id is not None:
        with contextlib.suppress(psutil.Error):
            times = psutil.Process(process_id).cpu_times()
            return times.user + times.system
    return 0.0
