"""Whether a write-ahead log continues the database file beside it, which SQLite does not check.

The backup of a stopped node has no log, so copying it into a directory leaves that directory's.
"""

import sqlite3
import struct
from contextlib import closing, suppress
from pathlib import Path

from parallax_walk.storage.checksums import get_table_query, has_valid_checksum

# The page size and the salt.
_HEADER = struct.Struct(">8xI4x8s8x")
# The database's size in pages, which only the last frame of a transaction has, and the salt.
_FRAME_HEADER = struct.Struct(">4xI8s8x")


def has_foreign_log(path: Path) -> bool:
    """Return whether the identity in the file at `path` shows that its log is from another time."""
    identities = [_read_identity(path, option) for option in ("immutable=1", "mode=ro")]
    if identities[0] is None or identities[1] is None or identities[0] == identities[1]:
        return False
    (file_id, file_count), (log_id, log_count) = identities[0], identities[1]
    return file_id != log_id or not 0 <= log_count - file_count <= _count_transactions(path)


def _read_identity(path: Path, option: str) -> tuple[int, int] | None:
    """Return the store id and the count of writes, which every transaction raises by one."""
    with (
        suppress(sqlite3.DatabaseError, UnicodeDecodeError),
        closing(sqlite3.connect(f"{path.resolve().as_uri()}?{option}", uri=True)) as database,
    ):
        row = database.execute(get_table_query("identity")).fetchone()
        if row and has_valid_checksum(row):
            return row[0], row[2]
    return None


def _count_transactions(path: Path) -> int:
    """Return an upper limit, because no frame's checksum is verified."""
    log = path.with_name(f"{path.name}-wal").read_bytes()
    page_size, salt = _HEADER.unpack_from(log)
    offsets = range(_HEADER.size, len(log) - _FRAME_HEADER.size, _FRAME_HEADER.size + page_size)
    frames = (_FRAME_HEADER.unpack_from(log, offset) for offset in offsets)
    return sum(page_count > 0 and frame_salt == salt for page_count, frame_salt in frames)
