"""Polling for a condition, in coroutines and in blocking code."""

import asyncio
import time
from collections.abc import Callable

POLL_INTERVAL_S = 0.01


async def wait_until(condition: Callable[[], object], timeout_s: float = 120.0) -> None:
    """Raise TimeoutError unless `condition` returns a true value within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() >= deadline:
            raise TimeoutError(f"the condition did not hold within {timeout_s} s")
        await asyncio.sleep(POLL_INTERVAL_S)


def poll_condition(
    condition: Callable[[], object], timeout_s: float, interval_s: float = POLL_INTERVAL_S
) -> bool:
    """Block until `condition` returns a true value. Return False after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() >= deadline:
            return False
        time.sleep(interval_s)
    return True
