"""Asks about an amendment whose time is within the less precise time of the stored note."""

from collections.abc import Callable

from parallax_walk.notes.answers import UncertainSourcesError
from parallax_walk.notes.note import NoteRecord
from parallax_walk.notes.retractions import Retractions, compare_record
from parallax_walk.notes.tables import NoteTables, StoredNote
from parallax_walk.notes.versions import TimeVersion

# In the table `retractions`, this precedes the identifier and the version of a note. The row has
# the exclusive end of that version's interval.
_ROW_TAG = b"interval"
_REASON = (
    "this row differs from the stored note, whose less precise time may precede or follow this "
    "row's; omit the row if it is from an older export, or pass --ignore-versions to replace the "
    "stored note"
)


class NoteIntervals:
    """Valid for one import. In a file with more precise times, a time has only omitted zeros."""

    def __init__(
        self,
        tables: NoteTables,
        retractions: Retractions,
        is_moved: Callable[[NoteRecord, StoredNote], bool],
    ) -> None:
        self._tables, self._retractions, self._is_moved = tables, retractions, is_moved
        self._file_index = -1
        # By file index, the resolution of its most precise time.
        self._resolutions_s: dict[int, float] = {}
        # By identifier, the location of a row in doubt and the note that it replaced.
        self._amendments: dict[bytes | None, tuple[str, StoredNote]] = {}
        tables.execute("CREATE TEMPORARY TABLE intervals (digest, interval_end, resolution_s)")

    def track_row(self, record: NoteRecord) -> None:
        """Call it first for every row."""
        if record.file_index != self._file_index:
            self._store_intervals()
            self._file_index = record.file_index
        if version := _get_table_time(record):
            resolution_s = self._resolutions_s.get(self._file_index, version.resolution_s)
            self._resolutions_s[self._file_index] = min(resolution_s, version.resolution_s)

    def add_version(
        self, record: NoteRecord, id_digest: bytes | None, stored: StoredNote | None
    ) -> None:
        """Call it when `record` becomes the stored version of its note."""
        version = _get_table_time(record)
        if not (id_digest and version) or (stored and stored.version == version):
            return
        if 1 <= version.resolution_s <= self._resolutions_s[record.file_index]:
            digest, end = _ROW_TAG + id_digest + version, version.encode_interval_end()
            query = "INSERT INTO intervals VALUES (?, ?, ?)"
            self._tables.execute(query, (digest, end, version.resolution_s))

    def review_row(self, record: NoteRecord, text_digest: bytes, stored: StoredNote) -> None:
        """Call it before the current `record` changes `stored`."""
        _, note = self._amendments.pop(stored.id_digest, ("", stored))
        is_changed = note.text_digest != text_digest or self._is_moved(record, note)
        if not (is_changed and note.id_digest and isinstance(note.version, bytes)):
            return
        for end in self._retractions.read_versions(_ROW_TAG + note.id_digest + note.version):
            if compare_record(record, note.version) > 0 > compare_record(record, end):
                self._amendments[note.id_digest] = (record.format_location(), note)

    def check_amendments(self) -> None:
        """Call it after the last row. Raise UncertainSourcesError unless a later row decided."""
        self._store_intervals()
        for id_digest, (location, _) in self._amendments.items():
            if self._tables.find_note("id_digest = ?", id_digest):
                raise UncertainSourcesError(location, _REASON)

    def _store_intervals(self) -> None:
        if resolution_s := self._resolutions_s.get(self._file_index):
            query = """REPLACE INTO retractions
                SELECT digest, interval_end FROM intervals WHERE resolution_s = ?"""
            self._tables.execute(query, (resolution_s,))
            self._tables.execute("DELETE FROM intervals")


def _get_table_time(record: NoteRecord) -> TimeVersion | None:
    version = record.version
    return version if isinstance(version, TimeVersion) and record.answers.stored.key.names else None
