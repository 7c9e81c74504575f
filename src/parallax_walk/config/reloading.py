"""A value that is loaded from files, and loaded again when one of them is replaced."""

import asyncio
import os
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Generic, TypeVar

T = TypeVar("T")

# Callers wait for a check of the files until this long after its start.
RELOAD_TIMEOUT_S = 1.0


class ReloadedValue(Generic[T]):
    def __init__(self, paths: Sequence[str], load_value: Callable[[], T]) -> None:
        self._paths = paths
        self._load_value = load_value
        self._revision = 0
        self._file_versions = self._get_file_versions()
        self._check: Future[None] | None = None
        self._check_deadline = 0.0
        self._errors: list[Exception] = []
        self.value = load_value()

    def invalidate_value(self) -> None:
        """Make the next check load the value, whose other inputs have changed."""
        self._revision += 1

    async def reload_value(self) -> T:
        """Return the value. If loading raises, `value` is kept and the next call tries again.

        Concurrent callers share one thread. While it runs past RELOAD_TIMEOUT_S, `value` is
        returned at once, and a later call gets the result.
        """
        if self._check is None or self._check.done():
            check: Future[None] = Future()
            thread = threading.Thread(target=self._load_changed_files, args=(check,), daemon=True)
            try:
                thread.start()
            except RuntimeError:
                # The process is at its limit of threads. The next call checks the files.
                self._check = None
                return self.value
            self._check, self._check_deadline = check, time.monotonic() + RELOAD_TIMEOUT_S
        if (remaining_s := self._check_deadline - time.monotonic()) > 0:
            await asyncio.wait([asyncio.wrap_future(self._check)], timeout=remaining_s)
        if errors := self._errors:
            raise errors.pop()
        return self.value

    async def wait_for_check(self, timeout_s: float) -> bool:
        """Return whether the check of `reload_value` finishes within `timeout_s` of its start."""
        if (check := self._check) is None:
            return False
        remaining_s = self._check_deadline - RELOAD_TIMEOUT_S + timeout_s - time.monotonic()
        if not check.done() and remaining_s > 0:
            await asyncio.wait([asyncio.wrap_future(check)], timeout=remaining_s)
        return check.done()

    def _load_changed_files(self, check: Future[None]) -> None:
        try:
            if (versions := self._get_file_versions()) != self._file_versions:
                self.value, self._file_versions = self._load_value(), versions
            self._errors = []
        except Exception as error:
            # The next check loads again, also if the files return to their last valid version.
            self._errors, self._file_versions = [error], []
        check.set_result(None)

    def _get_file_versions(self) -> list[object]:
        return [self._revision, *map(_get_file_version, self._paths)]


def _get_file_version(path: str) -> tuple[int, int, int] | None:
    try:
        stat = os.stat(path)
    except OSError:
        return None
    return stat.st_ino, stat.st_ctime_ns, stat.st_size
