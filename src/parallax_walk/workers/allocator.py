"""Allocator policy of nodes and workers: reuse large buffers, and release them when idle.

By default glibc maps and unmaps large buffers one by one, so each handoff and each training step
pays page faults, and yet it keeps freed memory in per-thread arenas. See journal/node-footprint.md.
"""

import asyncio
import ctypes
import math
import mmap
import resource
import time
from collections.abc import Callable

CHECK_INTERVAL_S, IDLE_RELEASE_INTERVAL_S = 3.0, 20.0
# Memory is released sooner after a burst of work, such as decoding a checkpoint: once the process
# has mapped this many pages, and has then used at most this share of a core for one interval.
MIN_FAULT_COUNT, MAX_IDLE_CPU_SHARE = 2000, 0.06

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_MADV_WIPEONFORK, _MADV_POPULATE_WRITE = 18, 23
_LIBC = ctypes.CDLL(None)


def configure_allocator(max_free_bytes: int, max_arena_count: int | None = None) -> None:
    """Keep up to `max_free_bytes` of freed memory for reuse."""
    if max_arena_count is not None:
        _LIBC.mallopt(_M_ARENA_MAX, max_arena_count)
    _LIBC.mallopt(_M_MMAP_THRESHOLD, 32 << 20)
    _LIBC.mallopt(_M_TRIM_THRESHOLD, max_free_bytes)


def release_free_memory() -> None:
    _LIBC.malloc_trim(0)


def zero_in_forks(address: int, size: int) -> None:
    """Give a child new pages for a buffer that it overwrites, instead of a copy of each."""
    _advise_pages(address, size, _MADV_WIPEONFORK)


def populate_pages(address: int, size: int) -> None:
    """Map a buffer in one call instead of one fault per page. It needs Linux 5.14."""
    _advise_pages(address, size, _MADV_POPULATE_WRITE)


def _advise_pages(address: int, size: int, advice: int) -> None:
    padding = -address % mmap.PAGESIZE
    length = max(0, size - padding) // mmap.PAGESIZE * mmap.PAGESIZE
    _LIBC.madvise(ctypes.c_void_p(address + padding), ctypes.c_size_t(length), advice)


async def release_memory_when_idle(is_idle: Callable[[], bool]) -> None:
    released_at, released_fault_count = -math.inf, 0
    while True:
        start_cpu_s = time.process_time()
        await asyncio.sleep(CHECK_INTERVAL_S)
        fault_count = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
        is_after_burst = fault_count - released_fault_count >= MIN_FAULT_COUNT and (
            time.process_time() - start_cpu_s <= MAX_IDLE_CPU_SHARE * CHECK_INTERVAL_S
        )
        if not is_idle():
            released_at = -math.inf
        elif is_after_burst or time.monotonic() - released_at > IDLE_RELEASE_INTERVAL_S:
            released_at, released_fault_count = time.monotonic(), fault_count
            release_free_memory()
