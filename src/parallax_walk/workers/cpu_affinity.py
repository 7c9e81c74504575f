"""Keeps the stages of a handoff on different CPUs.

A write to a socket wakes its reader on the writer's CPU, because the kernel expects the writer to
sleep. The stages then run in turn, however many CPUs are idle. See journal/paged-weights.md.
"""

import contextlib
import ctypes
import os

_LIBC = ctypes.PyDLL(None)


def set_affinity(thread_id: int, cpus: set[int]) -> None:
    """`thread_id` 0 is the caller. Only speed depends on this, so a refusal is ignored."""
    with contextlib.suppress(OSError):
        os.sched_setaffinity(thread_id, cpus)


def exclude_current_cpu(thread_id: int, cpus: set[int]) -> None:
    """Restrict `thread_id` to `cpus` without the caller's CPU, unless that is the only one."""
    set_affinity(thread_id, cpus - {_LIBC.sched_getcpu()} or cpus)


def leave_current_cpu() -> None:
    """Move the caller to another CPU, and keep its affinity."""
    cpus = os.sched_getaffinity(0)
    exclude_current_cpu(0, cpus)
    set_affinity(0, cpus)
