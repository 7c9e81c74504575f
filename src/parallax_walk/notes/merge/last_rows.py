"""Notices a snapshot that is cut between two rows, by the last rows of the earlier exports."""

import msgspec

from parallax_walk.notes.merge.rule import LIVE_ACTIONS
from parallax_walk.notes.merge.snapshots import is_absent
from parallax_walk.notes.store.tables import NoteTables

_LAST_ROW_COUNT = 4
# Whether the first row has the latest version of the source's rows, and the last an earlier one.
_HAS_DESCENDING_VERSIONS = """SELECT 1 FROM staged AS first, staged AS last
WHERE first.key = ?2 AND last.key = ?3 AND first.min_version > last.min_version AND NOT EXISTS (
    SELECT 1 FROM staged WHERE +source_id = ?1 AND +min_version > first.min_version)"""


class _RowOrder(msgspec.Struct):
    """Each list of keys starts with the last row."""

    # Of the latest snapshot, or else of the directory's first import.
    first_key: bytes = b""
    last_keys: list[bytes] = []
    # The newest notes of the runs since then.
    added_keys: list[bytes] = []
    # Such an export ends in its oldest notes, which a retention period deletes every night.
    is_newest_first: bool = False


class LastRows:
    """Valid for one source of one run, from its `HeadMerger` until a snapshot erases notes."""

    def __init__(self, tables: NoteTables, source_id: int) -> None:
        self._tables, self._source_id = tables, source_id
        self._mark_key = b"row order %d" % source_id
        self._first_key = b"".join(self._read_keys("ASC", 1))
        self._last_keys = self._read_keys("DESC", _LAST_ROW_COUNT)
        self._added_keys = self._read_keys("DESC", _LAST_ROW_COUNT, "row_id IN new_rows")
        row = tables.execute("SELECT value FROM marks WHERE key = ?", (self._mark_key,)).fetchone()
        self._stored = msgspec.msgpack.decode(row[0], type=_RowOrder) if row else _RowOrder()

    def is_cut(self) -> bool:
        """Whether the run, as a snapshot, stops before the end of an earlier export."""
        key_lists = (self._stored.last_keys, self._stored.added_keys)
        return not self._is_newest_first() and any(map(self._lacks_end, key_lists))

    def record_keys(self, is_full_export: bool) -> None:
        if is_full_export:
            order = _RowOrder(self._first_key, self._last_keys, [], self._is_newest_first())
        else:
            added_keys = [*self._added_keys, *self._stored.added_keys][:_LAST_ROW_COUNT]
            order = msgspec.structs.replace(self._stored, added_keys=added_keys)
        self._tables.execute("DELETE FROM marks WHERE key = ?", (self._mark_key,))
        values = (self._mark_key, msgspec.msgpack.encode(order))
        self._tables.execute("INSERT INTO marks VALUES (?, ?)", values)

    def _is_newest_first(self) -> bool:
        """It holds once versions descend or the first row moves down, until a new note is last."""
        values = (self._source_id, self._first_key, b"".join(self._last_keys[:1]))
        if self._tables.writer.read_integer(_HAS_DESCENDING_VERSIONS, *values):
            return True
        if self._stored.first_key != self._first_key and self._is_staged(self._stored.first_key):
            return True
        return self._stored.is_newest_first and self._added_keys[:1] != self._last_keys[:1]

    def _lacks_end(self, keys: list[bytes]) -> bool:
        """Whether the run has none of `keys`, or ends in one and lacks all that followed it."""
        has_absent_key = False
        for key in keys:
            if self._is_staged(key):
                return has_absent_key and [key] == self._last_keys[:1]
            has_absent_key |= is_absent(self._tables, self._source_id, key)
        return has_absent_key and len(keys) == _LAST_ROW_COUNT

    def _is_staged(self, key: bytes) -> bool:
        return bool(self._tables.writer.read_integer("SELECT 1 FROM staged WHERE key = ?", key))

    def _read_keys(self, direction: str, row_count: int, condition: str = "1") -> list[bytes]:
        query = f"""SELECT key FROM staged WHERE +source_id = ? AND +action IN {LIVE_ACTIONS}
            AND {condition} ORDER BY row_id {direction} LIMIT ?"""
        return [key for (key,) in self._tables.execute(query, (self._source_id, row_count))]
