"""Detects a database file that was restored beside the write-ahead log of a later state.

SQLite would apply that log and corrupt the file. So each transaction writes a random revision to
the header field `application_id`, and a file lists the revisions to which the log may be applied.
That file also lists the log's latest revision, unless it was restored with the database.
Earlier releases wrote no such file. Without one, the result of applying the log must be consistent.
"""

import contextlib
import os
import secrets
import sqlite3
import struct
from collections.abc import Iterator
from pathlib import Path

from parallax_walk.errors import StorageError
from parallax_walk.storage.files import write_file

_REVISION_OFFSET, _REVISION_BYTES = 68, 4
# The page size and the salts. See https://sqlite.org/fileformat.html#wal_file_format.
_LOG_HEADER = struct.Struct(">8xI4x8s8x")
# The page number, the page count if the frame commits, the salts, and for page 1 the revision.
_FRAME_START = struct.Struct(f">II8s8x{_REVISION_OFFSET}xI")
_FRAME_HEADER_BYTES = 24
# SQLite never writes the page at this offset.
_LOCK_PAGE_OFFSET = 1 << 30
_CHECK_CACHE_KIB = 128 * 1024
# A row shows that the tables are from different transactions.
_ANY_MISMATCH = """
SELECT 1 FROM notes WHERE note_id NOT IN (SELECT note_id FROM texts)
    OR unit_id NOT IN (SELECT unit_id FROM units)
UNION ALL SELECT 1 FROM units
WHERE note_count != (SELECT count(ordinal) FROM notes WHERE notes.unit_id = units.unit_id)
UNION ALL SELECT 1 FROM texts
WHERE note_id NOT IN (SELECT note_id FROM notes) AND text != zeroblob(length(text))"""


def add_revision(connection: sqlite3.Connection, path: Path, is_log_applied: bool) -> None:
    """Call it in each write transaction. With `is_log_applied`, SQLite starts a new log."""
    [(current_revision,)] = connection.execute("PRAGMA application_id")
    new_revision = secrets.randbits(31)
    revisions = {current_revision, new_revision, *(() if is_log_applied else _read_revisions(path))}
    content = b"".join(revision.to_bytes(_REVISION_BYTES) for revision in revisions)
    try:
        write_file(get_revisions_path(path), content, mode=0o600)
    except OSError as error:
        raise StorageError(f"cannot use {get_revisions_path(path)}: {error}") from None
    connection.execute(f"PRAGMA application_id = {new_revision}")


def check_revision(path: Path) -> None:
    """Call it only without a connection to `path`: closing a file releases the process's locks."""
    # A concurrent writer lists a revision before the header has it, and drops it afterwards.
    revisions = _read_revisions(path)
    try:
        if not Path(f"{path}-wal").stat().st_size:
            return
        with path.open("rb") as file:
            file.seek(_REVISION_OFFSET)
            revision = int.from_bytes(file.read(_REVISION_BYTES))
        if revisions:
            log_revisions = _read_log_revisions(path)
            is_log_listed = not (log_revisions and log_revisions.isdisjoint(revisions))
            is_log_valid = revision in revisions and is_log_listed
        else:
            is_log_valid = _is_consistent_with_log(path)
    except (FileNotFoundError, PermissionError):
        return
    if not is_log_valid and _read_revisions(path) == revisions:
        raise StorageError(
            f"{path} was replaced after {path.name}-wal was written, and that log would corrupt "
            "it; stop the node, and restore the backup into an empty directory"
        )


def _is_consistent_with_log(path: Path) -> bool:
    """Check what applying the log would give. A read-only connection does not apply it."""
    uri = f"{path.absolute().as_uri()}?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as connection:
        try:
            connection.executescript(f"PRAGMA cache_size = -{_CHECK_CACHE_KIB}; BEGIN")
            [(page_size, page_count, format_version)] = connection.execute(
                "SELECT * FROM pragma_page_size, pragma_page_count, pragma_user_version"
            )
            page_numbers = {frame[0] for frame in _read_frames(path)}
            page_numbers.add(_LOCK_PAGE_OFFSET // page_size + 1)
            new_page_numbers = range(path.stat().st_size // page_size + 1, page_count + 1)
            return (
                page_numbers.issuperset(new_page_numbers)
                and connection.execute("PRAGMA integrity_check(1)").fetchone() == ("ok",)
                and not (format_version > 2 and connection.execute(_ANY_MISMATCH).fetchone())
            )
        except sqlite3.DatabaseError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_CORRUPT:
                raise
            return False


def _read_log_revisions(path: Path) -> set[int]:
    """Return the revisions of the log's committed transactions. Opening it in SQLite applies it."""
    revisions, revision = set(), None
    for page_number, committed_page_count, value in _read_frames(path):
        if page_number == 1:
            revision = value
        if committed_page_count and revision is not None:
            revisions.add(revision)
    return revisions


def _read_frames(path: Path) -> Iterator[tuple[int, int, int]]:
    """Yield the fields of _FRAME_START other than the salts, for each frame of the log."""
    with open(f"{path}-wal", "rb") as file:
        header = file.read(_LOG_HEADER.size)
        if len(header) < _LOG_HEADER.size:
            return
        page_size, log_salts = _LOG_HEADER.unpack(header)
        offset = _LOG_HEADER.size
        while len(frame := os.pread(file.fileno(), _FRAME_START.size, offset)) == _FRAME_START.size:
            page_number, committed_page_count, salts, value = _FRAME_START.unpack(frame)
            if salts != log_salts:
                return
            yield page_number, committed_page_count, value
            offset += _FRAME_HEADER_BYTES + page_size


def get_revisions_path(path: Path) -> Path:
    return path.with_name(f"{path.name}-revisions")


def _read_revisions(path: Path) -> set[int]:
    try:
        content = get_revisions_path(path).read_bytes()
    except (FileNotFoundError, PermissionError):
        return set()
    offsets = range(0, len(content), _REVISION_BYTES)
    return {int.from_bytes(content[offset : offset + _REVISION_BYTES]) for offset in offsets}
