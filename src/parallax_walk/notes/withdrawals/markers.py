"""Tells a change of the notes' owner or mode from a restore, although both give new change times.

Each transaction replaces an empty file by one with a new random name, and records that name and the
file's birth time in the store. A restore brings back an earlier record, whose file is then missing
or created anew.
"""

import contextlib
import ctypes
import os
import secrets
import struct
from pathlib import Path

from parallax_walk.notes.store.database import NotesDatabase
from parallax_walk.notes.store.writer import StoreWriter

_SETTING, _PREFIX = "command_marker", "marker-"
_AT_FDCWD, _STATX_BTIME, _STATX_BYTES = -100, 0x800, 256
# The fields `stx_mask` and `stx_btime` of `struct statx`.
_STATX_FIELDS = struct.Struct("=I76xqI")


def create_marker(writer: StoreWriter) -> None:
    """Call it in a transaction on a store that has every withdrawal."""
    # If the transaction fails, the store has no marker, and relies on its change times.
    value = ""
    with contextlib.suppress(OSError):
        for path in _list_markers(writer):
            path.unlink()
        (path := writer.directory / f"{_PREFIX}{secrets.token_hex(8)}").touch(mode=0o600)
        value = _describe_marker(path)
    writer.write_setting(_SETTING, value)


def has_latest_marker(store: NotesDatabase) -> bool:
    with contextlib.suppress(OSError):
        return list(map(_describe_marker, _list_markers(store))) == [store.read_setting(_SETTING)]
    return False


def _list_markers(store: NotesDatabase) -> list[Path]:
    return list(store.directory.glob(f"{_PREFIX}*"))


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
