"""Two empty files that tell a state directory from any copy of it, also after a reboot.

A copy has other inodes and creation times, which no program can set, and which reading, linking
or a change of owner leaves alone. A tool that overwrites files in place keeps both, so the name of
one file holds the database's count of writes: a backup has it under an older name.
"""

import ctypes
import os
import struct
from contextlib import suppress
from pathlib import Path

MARKER_NAME = "restore-marker"
COUNT_MARKER_PREFIX = f"{MARKER_NAME}-"

_AT_FDCWD = -100
_STATX_BTIME = 0x800
_STATX_SIZE = 256
# `stx_mask`, and the seconds and nanoseconds of `stx_btime`, in `struct statx`.
_STATX_FIELDS = struct.Struct("=I76xqI")
_libc = ctypes.CDLL(None)


def get_birth_time_ns(path: str | Path) -> int:
    """Return the time at which the file was created, or 0 if its file system stores none."""
    buffer = ctypes.create_string_buffer(_STATX_SIZE)
    _libc.statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer)
    mask, seconds, nanoseconds = _STATX_FIELDS.unpack_from(buffer)
    return seconds * 10**9 + nanoseconds if mask & _STATX_BTIME else 0


class MarkerFiles:
    """`count_path` is a file of `directory` that every write modifies."""

    def __init__(self, directory: Path, count_path: Path) -> None:
        self._directory = directory
        self._marker_path = directory / MARKER_NAME
        self._count_path = count_path
        # The count in the name of the second file, once that is known to be the original.
        self._write_count: int | None = None

    def is_ahead_of(self, write_count: int) -> bool:
        """The rename follows a commit and is not synced, so the name may lag but never lead."""
        return any(count > write_count for count in self._list_counts())

    def check_fingerprint(self, fingerprint: list[int] | None) -> bool:
        """Return whether the directory has the files of `fingerprint`, and no copies of them."""
        counts = self._list_counts()
        if len(counts) != 1:
            return False
        self._write_count = counts[0]
        return self._marker_path.exists() and fingerprint == self._get_fingerprint(counts[0])

    def check_0_3_0(self, fingerprint: list[int] | None) -> bool:
        """Check the fingerprint of release 0.3.0, which had only the first file."""
        with suppress(FileNotFoundError):
            marker, count = self._marker_path.stat(), self._count_path.stat()
            is_backdated = count.st_mtime_ns != count.st_ctime_ns
            return not is_backdated and fingerprint == [
                marker.st_ino,
                marker.st_ctime_ns,
                count.st_ino,
            ]
        return False

    def create_files(self, write_count: int) -> list[int]:
        """Return the fingerprint. Originals stay, so that a crash here is no sign of a restore."""
        if self._write_count is None:
            self._delete_count_markers()
            self._write_count = write_count
        for path in (self._marker_path, self._get_count_marker_path(self._write_count)):
            _sync_file(path, os.O_WRONLY | os.O_CREAT)
        _sync_file(self._directory, os.O_RDONLY)
        return self._get_fingerprint(self._write_count)

    def delete_files(self) -> None:
        self._marker_path.unlink(missing_ok=True)
        self._delete_count_markers()

    def record_write_count(self, write_count: int) -> None:
        if self._write_count is not None:
            # A deleted marker must not fail a write. It counts as a restore at the next start.
            with suppress(FileNotFoundError):
                os.rename(*map(self._get_count_marker_path, (self._write_count, write_count)))
            self._write_count = write_count

    def _get_count_marker_path(self, write_count: int) -> str:
        """Return a string, because pathlib would intern every new name, which grows the heap."""
        return os.path.join(self._directory, f"{COUNT_MARKER_PREFIX}{write_count}")

    def _list_counts(self) -> list[int]:
        paths = self._directory.glob(f"{COUNT_MARKER_PREFIX}*")
        suffixes = [path.name.removeprefix(COUNT_MARKER_PREFIX) for path in paths]
        return [int(suffix) for suffix in suffixes if suffix.isdecimal()]

    def _delete_count_markers(self) -> None:
        self._write_count = None
        for count in self._list_counts():
            os.unlink(self._get_count_marker_path(count))

    def _get_fingerprint(self, write_count: int) -> list[int]:
        """Without creation times, the change time shows a new file that reuses an inode."""
        marker, count_marker_path = (
            self._marker_path.stat(),
            self._get_count_marker_path(write_count),
        )
        return [
            marker.st_ino,
            get_birth_time_ns(self._marker_path) or marker.st_ctime_ns,
            os.stat(count_marker_path).st_ino,
            get_birth_time_ns(count_marker_path),
            self._count_path.stat().st_ino,
        ]


def _sync_file(path: str | Path, flags: int) -> None:
    descriptor = os.open(path, flags, 0o600)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
