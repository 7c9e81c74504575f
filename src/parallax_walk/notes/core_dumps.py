"""Keeps note text out of core dumps."""

import ctypes
import sys

_PR_SET_DUMPABLE = 4


def disable_core_dumps() -> None:
    """Linux ignores RLIMIT_CORE if kernel.core_pattern pipes dumps to a program."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_DUMPABLE, ctypes.c_ulong(0))
