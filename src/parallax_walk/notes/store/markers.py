"""Tells a change of the notes' owner or mode from a restore, although both give new change times.

Each transaction replaces an empty file by one with a new random name, and records that name and the
file's birth time in the store. A restore brings back an earlier record, whose file is then missing
or created anew.

Release 0.6.0 ignores the marker, but each of its transactions replaces the file of revisions. So
the marker is valid only while its modification time is the birth time of that file.
"""

import contextlib
import ctypes
import os
import secrets
import struct
from collections.abc import Iterator
from pathlib import Path

from parallax_walk.notes.store.database import DATABASE_NAME, NotesDatabase
from parallax_walk.notes.store.log_revisions import get_revisions_path

MARKER_SETTING, _PREFIX = "command_marker", "marker-"
_AT_FDCWD, _STATX_BTIME, _STATX_BYTES = -100, 0x800, 256
# The fields `stx_mask` and `stx_btime` of `struct statx`.
_STATX_FIELDS = struct.Struct("=I76xqI")


def replace_marker(directory: Path) -> str:
    """Return the new value of MARKER_SETTING. With none, the store relies on its change times."""
    with contextlib.suppress(OSError):
        for path in _list_markers(directory):
            path.unlink()
        (path := directory / f"{_PREFIX}{secrets.token_hex(8)}").touch(mode=0o600)
        _record_revisions_file(path)
        return _describe_marker(path)
    return ""


@contextlib.contextmanager
def preserve_marker(directory: Path) -> Iterator[None]:
    """Keep a valid marker valid, while the block replaces the file of revisions."""
    paths = [path for path in _list_markers(directory) if _matches_revisions_file(path)]
    yield
    for path in paths:
        with contextlib.suppress(OSError):
            _record_revisions_file(path)


def has_latest_marker(store: NotesDatabase) -> bool:
    with contextlib.suppress(OSError):
        paths = _list_markers(store.directory)
        is_recorded = list(map(_describe_marker, paths)) == [store.read_setting(MARKER_SETTING)]
        return is_recorded and _matches_revisions_file(paths[0])
    return False


def is_restored_after_marker(path: Path, directory: Path) -> bool:
    """Whether `path` was created after the marker in `directory`, and has older content."""
    with contextlib.suppress(OSError):
        marker_ns = _read_marker_time_ns(directory)
        return max(marker_ns, path.stat().st_mtime_ns) < _read_birth_time_ns(path)
    return False


def is_changed_after_marker(path: Path, directory: Path) -> bool:
    with contextlib.suppress(OSError):
        return _read_marker_time_ns(directory) < path.stat().st_ctime_ns
    return False


def _read_marker_time_ns(directory: Path) -> int:
    return max(map(_read_birth_time_ns, _list_markers(directory)), default=0)


def _list_markers(directory: Path) -> list[Path]:
    return list(directory.glob(f"{_PREFIX}*"))


def _record_revisions_file(path: Path) -> None:
    time_ns = _read_revisions_time_ns(path.parent)
    os.utime(path, ns=(time_ns, time_ns))


def _matches_revisions_file(path: Path) -> bool:
    with contextlib.suppress(OSError):
        return path.stat().st_mtime_ns == _read_revisions_time_ns(path.parent)
    return False


def _read_revisions_time_ns(directory: Path) -> int:
    return _read_birth_time_ns(get_revisions_path(directory / DATABASE_NAME))


def _describe_marker(path: Path) -> str:
    return f"{path.name} {_read_birth_time_ns(path)}"


def _read_birth_time_ns(path: Path) -> int:
    """`os.stat` lacks this time on Linux. Raise OSError if the system or the file system does."""
    statx, buffer = (
        getattr(ctypes.CDLL(None), "statx", None),
        ctypes.create_string_buffer(_STATX_BYTES),
    )
    if statx and statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer) == 0:
        mask, seconds, nanoseconds = _STATX_FIELDS.unpack_from(buffer.raw)
        if mask & _STATX_BTIME and seconds:
            return seconds * 10**9 + nanoseconds
    raise OSError(f"{path} has no birth time")
