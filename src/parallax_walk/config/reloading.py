"""A value that is loaded from files, and loaded again when one of them is replaced."""

import os
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

T = TypeVar("T")


class ReloadedValue(Generic[T]):
    def __init__(self, paths: Sequence[str], load_value: Callable[[], T]) -> None:
        self._paths = paths
        self._load_value = load_value
        self._file_versions = self._get_file_versions()
        self.value = load_value()

    def reload_value(self) -> T:
        """Return the value. If loading raises, `value` is kept and the next call tries again."""
        if (versions := self._get_file_versions()) != self._file_versions:
            self.value, self._file_versions = self._load_value(), versions
        return self.value

    def _get_file_versions(self) -> list[tuple[int, int, int] | None]:
        return [_get_file_version(path) for path in self._paths]


def _get_file_version(path: str) -> tuple[int, int, int] | None:
    try:
        stat = os.stat(path)
    except OSError:
        return None
    return stat.st_ino, stat.st_ctime_ns, stat.st_size
