"""Detects a database file that was restored beside the write-ahead log of a later state.

SQLite would apply that log and corrupt the file. So each transaction writes a random revision to
the header field `application_id`, and a file lists the revisions to which the log may be applied.
That file also lists the log's latest revision, unless it was restored with the database.
"""

import os
import secrets
import sqlite3
import struct
from pathlib import Path

from parallax_walk.errors import StorageError
from parallax_walk.storage.files import write_file

_REVISION_OFFSET, _REVISION_BYTES = 68, 4
# The page size and the salts. See https://sqlite.org/fileformat.html#wal_file_format.
_LOG_HEADER = struct.Struct(">8xI4x8s8x")
# The page number, the page count if the frame commits, the salts, and for page 1 the revision.
_FRAME_START = struct.Struct(f">II8s8x{_REVISION_OFFSET}xI")
_FRAME_HEADER_BYTES = 24


def add_revision(connection: sqlite3.Connection, path: Path, is_log_applied: bool) -> None:
    """Call it in each write transaction. With `is_log_applied`, SQLite starts a new log."""
    [(current_revision,)] = connection.execute("PRAGMA application_id")
    new_revision = secrets.randbits(31)
    revisions = {current_revision, new_revision, *(() if is_log_applied else _read_revisions(path))}
    content = b"".join(revision.to_bytes(_REVISION_BYTES) for revision in revisions)
    try:
        write_file(_get_revisions_path(path), content, mode=0o600)
    except OSError as error:
        raise StorageError(f"cannot use {_get_revisions_path(path)}: {error}") from None
    connection.execute(f"PRAGMA application_id = {new_revision}")


def check_revision(path: Path) -> None:
    """Call it only without a connection to `path`: closing a file releases the process's locks."""
    # A concurrent writer lists a revision before the header has it, and drops it afterwards.
    revisions = _read_revisions(path)
    try:
        if not (revisions and Path(f"{path}-wal").stat().st_size):
            return
        with path.open("rb") as file:
            file.seek(_REVISION_OFFSET)
            revision = int.from_bytes(file.read(_REVISION_BYTES))
        log_revisions = _read_log_revisions(path)
    except (FileNotFoundError, PermissionError):
        return
    is_log_unlisted = log_revisions and log_revisions.isdisjoint(revisions)
    if (revision not in revisions or is_log_unlisted) and _read_revisions(path) == revisions:
        raise StorageError(
            f"{path} was replaced after {path.name}-wal was written, and that log would corrupt "
            "it; stop the node, and restore the backup into an empty directory"
        )


def _read_log_revisions(path: Path) -> set[int]:
    """Return the revisions of the log's committed transactions. Opening it in SQLite applies it."""
    revisions: set[int] = set()
    with open(f"{path}-wal", "rb") as file:
        header = file.read(_LOG_HEADER.size)
        if len(header) < _LOG_HEADER.size:
            return revisions
        page_size, log_salts = _LOG_HEADER.unpack(header)
        offset, revision = _LOG_HEADER.size, None
        while len(frame := os.pread(file.fileno(), _FRAME_START.size, offset)) == _FRAME_START.size:
            page_number, committed_page_count, salts, value = _FRAME_START.unpack(frame)
            if salts != log_salts:
                break
            if page_number == 1:
                revision = value
            if committed_page_count and revision is not None:
                revisions.add(revision)
            offset += _FRAME_HEADER_BYTES + page_size
    return revisions


def _get_revisions_path(path: Path) -> Path:
    return path.with_name(f"{path.name}-revisions")


def _read_revisions(path: Path) -> set[int]:
    try:
        content = _get_revisions_path(path).read_bytes()
    except (FileNotFoundError, PermissionError):
        return set()
    offsets = range(0, len(content), _REVISION_BYTES)
    return {int.from_bytes(content[offset : offset + _REVISION_BYTES]) for offset in offsets}
