"""Notices a snapshot that is cut between two rows, by the last rows of the earlier exports."""

import msgspec

from parallax_walk.notes.merge.rule import LIVE_ACTIONS
from parallax_walk.notes.merge.snapshots import is_absent
from parallax_walk.notes.store.tables import NoteTables

_LAST_ROW_COUNT = 8
_SELECT_ROWS = f"""SELECT key, row_id IN new_rows FROM staged
WHERE +source_id = ? AND +action IN {LIVE_ACTIONS} ORDER BY row_id {{}} LIMIT ?"""


class LastRows:
    """Valid for one source of one run, from its `HeadMerger` until a snapshot erases notes."""

    def __init__(self, tables: NoteTables, source_id: int) -> None:
        self._tables, self._source_id = tables, source_id
        self._mark_key = b"last rows %d" % source_id
        rows = tables.execute(_SELECT_ROWS.format("DESC"), (source_id, _LAST_ROW_COUNT)).fetchall()
        # Each list of keys starts with the last row.
        self._keys = [key for key, _ in rows]
        first_row = tables.execute(_SELECT_ROWS.format("ASC"), (source_id, 1)).fetchone()
        # Such an export ends in its oldest notes, which a retention period deletes every night.
        self._is_newest_first = bool(first_row and first_row[1] and not rows[0][1])
        row = tables.execute("SELECT value FROM marks WHERE key = ?", (self._mark_key,)).fetchone()
        # Those of the latest full export, and then those of any later run.
        self._stored_keys: list[list[bytes]] = msgspec.msgpack.decode(row[0]) if row else []

    def is_cut(self) -> bool:
        """Whether the run, as a snapshot, stops before the end of an earlier export."""
        return not self._is_newest_first and any(map(self._lacks_end, self._stored_keys))

    def record_keys(self, is_snapshot: bool) -> None:
        """Only a run with a new note shows the order of its rows."""
        query = "SELECT 1 FROM new_rows CROSS JOIN staged USING (row_id) WHERE +source_id = ?"
        if self._tables.writer.read_integer(query, self._source_id):
            keys = [] if self._is_newest_first else self._keys
            value = msgspec.msgpack.encode(
                [keys] if is_snapshot else [*self._stored_keys[:1], keys]
            )
            self._tables.execute("DELETE FROM marks WHERE key = ?", (self._mark_key,))
            self._tables.execute("INSERT INTO marks VALUES (?, ?)", (self._mark_key, value))

    def _lacks_end(self, keys: list[bytes]) -> bool:
        """Whether the run has none of `keys`, or ends in one and lacks all that followed it."""
        has_absent_key = False
        for key in keys:
            if self._tables.writer.read_integer("SELECT 1 FROM staged WHERE key = ?", key):
                return has_absent_key and [key] == self._keys[:1]
            has_absent_key |= is_absent(self._tables, self._source_id, key)
        return has_absent_key and len(keys) == _LAST_ROW_COUNT
