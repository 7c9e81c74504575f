"""Allocator policy: reuse weight buffers while the token is near, and release them afterwards.

By default glibc maps and unmaps large buffers one by one, so each handoff pays page faults, and
yet it keeps freed memory in per-thread arenas. See journal/node-footprint.md.
"""

import asyncio
import ctypes
from collections.abc import Callable

RELEASE_INTERVAL_S = 1.0

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_LIBC = ctypes.CDLL(None)


def configure_allocator() -> None:
    _LIBC.mallopt(_M_ARENA_MAX, 1)
    _LIBC.mallopt(_M_MMAP_THRESHOLD, 32 << 20)
    _LIBC.mallopt(_M_TRIM_THRESHOLD, 256 << 20)


async def release_memory_when_idle(is_idle: Callable[[], bool]) -> None:
    while True:
        await asyncio.sleep(RELEASE_INTERVAL_S)
        if is_idle():
            _LIBC.malloc_trim(0)
