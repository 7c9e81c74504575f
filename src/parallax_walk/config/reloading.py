"""A value that is loaded from files, and loaded again when one of them is replaced."""

import os
import threading
import time
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

T = TypeVar("T")

# The callers run on the event loop, which a hung file system delays once by this much.
RELOAD_TIMEOUT_S = 1.0
# Beyond that, a slow file system delays it for at most this share of the time.
_MAX_WAIT_SHARE = 0.05


class ReloadedValue(Generic[T]):
    def __init__(self, paths: Sequence[str], load_value: Callable[[], T]) -> None:
        self._paths = paths
        self._load_value = load_value
        self._file_versions = self._get_file_versions()
        self._thread: threading.Thread | None = None
        self._errors: list[Exception] = []
        self._wait_budget_s, self._refill_time = RELOAD_TIMEOUT_S, time.monotonic()
        self.value = load_value()

    def reload_value(self) -> T:
        """Return the value. If loading raises, `value` is kept and the next call tries again.

        While file access is outstanding or has used up the wait budget, `value` is returned at
        once, and a later call gets the result.
        """
        if self._thread is None or not self._thread.is_alive():
            now = time.monotonic()
            refill_s = (now - self._refill_time) * _MAX_WAIT_SHARE
            timeout_s = min(RELOAD_TIMEOUT_S, self._wait_budget_s + refill_s)
            self._wait_budget_s, self._refill_time = timeout_s, now
            self._thread = threading.Thread(target=self._load_changed_files, daemon=True)
            self._thread.start()
            self._thread.join(timeout_s)
        if errors := self._errors:
            raise errors.pop()
        return self.value

    def _load_changed_files(self) -> None:
        start_time = time.monotonic()
        try:
            if (versions := self._get_file_versions()) != self._file_versions:
                self.value, self._file_versions = self._load_value(), versions
            self._errors = []
        except Exception as error:
            self._errors = [error]
        self._wait_budget_s = max(0.0, self._wait_budget_s - (time.monotonic() - start_time))

    def _get_file_versions(self) -> list[tuple[int, int, int] | None]:
        return [_get_file_version(path) for path in self._paths]


def _get_file_version(path: str) -> tuple[int, int, int] | None:
    try:
        stat = os.stat(path)
    except OSError:
        return None
    return stat.st_ino, stat.st_ctime_ns, stat.st_size
