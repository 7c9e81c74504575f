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
# A tool copies the 8 bytes of the count file within this time of creating it.
MAX_COPY_DURATION_NS = 500_000_000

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
    """`count_path` is a file beside `database_path` that every write modifies."""

    def __init__(self, database_path: Path, count_path: Path, blob_directory: Path) -> None:
        self.directory = directory = database_path.parent
        self._database_path = database_path
        self._blob_directory = blob_directory
        self._marker_path = directory / MARKER_NAME
        self._count_path = count_path
        # The count in the name of the second file, once that is known to be the original.
        self._write_count: int | None = None

    def is_ahead_of(self, write_count: int) -> bool:
        """The rename follows a commit, so the name may lag but never lead."""
        return any(count > write_count for count in self._list_counts())

    def check_fingerprint(self, fingerprint: list[int] | None) -> bool:
        """Return whether the directory has the files of `fingerprint`, and no copies of them."""
        counts = self._list_counts()
        if len(counts) != 1:
            return False
        self._write_count = counts[0]
        return self._marker_path.exists() and fingerprint == self._get_fingerprint(counts[0])

    def check_0_3_0(self, fingerprint: list[int] | None) -> bool:
        """Check the fingerprint of release 0.3.0, which had only the first file.

        A new owner, mode or access time changes `st_ctime` as an overwrite does, and fails too.
        """
        with suppress(FileNotFoundError):
            marker, count = self._marker_path.stat(), self._count_path.stat()
            is_unchanged = fingerprint == [marker.st_ino, marker.st_ctime_ns, count.st_ino]
            return is_unchanged and count.st_mtime_ns == count.st_ctime_ns
        return False

    def check_unmarked(self, write_count: int) -> bool:
        """Return whether file times prove that a directory without a fingerprint is no copy.

        Releases before 0.3.0 stored none, and those before 0.5.0 none until the first start.
        """
        created_at = get_birth_time_ns(self._count_path)
        has_run_0_3_0 = self._marker_path.exists() and not self._list_counts()
        if not created_at or has_run_0_3_0 or self._is_backdated():
            return False
        if write_count:
            return self._count_path.stat().st_mtime_ns - created_at > MAX_COPY_DURATION_NS
        # Enrolment created the count file while the database was open. A tool copies one by one.
        path = self._database_path
        return get_birth_time_ns(path) < created_at <= path.stat().st_mtime_ns

    def create_files(self, write_count: int) -> list[int]:
        """Return the fingerprint. Originals stay, so that a crash here is no sign of a restore."""
        if self._write_count is None:
            self._delete_count_markers()
            self._write_count = write_count
        for path in (self._marker_path, self._get_count_marker_path(self._write_count)):
            _sync_file(path, os.O_WRONLY | os.O_CREAT)
        _sync_file(self.directory, os.O_RDONLY)
        return self._get_fingerprint(self._write_count)

    def delete_files(self) -> None:
        """Make every check fail until `create_files`. For `check_unmarked`, backdate a file."""
        os.utime(self._count_path, (0, 0))
        self._marker_path.unlink(missing_ok=True)
        self._delete_count_markers()

    def record_write_count(self, write_count: int) -> None:
        if self._write_count is not None:
            # A deleted marker must not fail a write. It counts as a restore at the next start.
            with suppress(FileNotFoundError):
                os.rename(*map(self._get_count_marker_path, (self._write_count, write_count)))
            self._write_count = write_count

    def sync_write_count(self) -> None:
        _sync_file(self.directory, os.O_RDONLY)

    def _is_backdated(self) -> bool:
        """Return whether a tool has restored the modification time of a file or of the weights.

        A file is then modified before its creation, or created after its directory's last change.
        """
        blob_paths = list(self._blob_directory.iterdir())
        paths = (self._database_path, self._count_path, *blob_paths)
        modified_at = self._blob_directory.stat().st_mtime_ns
        return any(get_birth_time_ns(path) > path.stat().st_mtime_ns for path in paths) or any(
            get_birth_time_ns(path) > modified_at for path in blob_paths
        )

    def _get_count_marker_path(self, write_count: int) -> str:
        """Return a string, because pathlib would intern every new name, which grows the heap."""
        return os.path.join(self.directory, f"{COUNT_MARKER_PREFIX}{write_count}")

    def _list_counts(self) -> list[int]:
        paths = self.directory.glob(f"{COUNT_MARKER_PREFIX}*")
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
