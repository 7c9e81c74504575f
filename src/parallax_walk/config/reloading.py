"""A value that is loaded from files, and loaded again when one of them is replaced."""

import os
import threading
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

T = TypeVar("T")

# The callers run on the event loop, which a hung file system delays once by this much.
RELOAD_TIMEOUT_S = 1.0


class ReloadedValue(Generic[T]):
    def __init__(self, paths: Sequence[str], load_value: Callable[[], T]) -> None:
        self._paths = paths
        self._load_value = load_value
        self._file_versions = self._get_file_versions()
        self._thread: threading.Thread | None = None
        self.value = load_value()

    def reload_value(self) -> T:
        """Return the value. If loading raises, `value` is kept and the next call tries again.

        While an earlier call's file access is outstanding, `value` is returned at once.
        """
        errors: list[Exception] = []

        def load_changed_files() -> None:
            try:
                if (versions := self._get_file_versions()) != self._file_versions:
                    self.value, self._file_versions = self._load_value(), versions
            except Exception as error:
                errors.append(error)

        if self._thread is None or not self._thread.is_alive():
            self._thread = threading.Thread(target=load_changed_files, daemon=True)
            self._thread.start()
            self._thread.join(RELOAD_TIMEOUT_S)
        if errors:
            raise errors.pop()
        return self.value

    def _get_file_versions(self) -> list[tuple[int, int, int] | None]:
        return [_get_file_version(path) for path in self._paths]


def _get_file_version(path: str) -> tuple[int, int, int] | None:
    try:
        stat = os.stat(path)
    except OSError:
        return None
    return stat.st_ino, stat.st_ctime_ns, stat.st_size
