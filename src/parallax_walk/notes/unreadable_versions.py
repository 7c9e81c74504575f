"""Refuses to keep a note whose latest row has no usable text."""

from parallax_walk.notes.answers import UncertainSourcesError
from parallax_walk.notes.note import NoteRecord
from parallax_walk.notes.retractions import compare_record
from parallax_walk.notes.source_answers import SourceAnswers
from parallax_walk.notes.tables import NoteTables

UNREADABLE_REASON = (
    "a note with an earlier text has no usable text in this export; correct the export, erase "
    "the note with `parallax data remove --note-id`, or keep the earlier text with --skip-bad-rows"
)
_SELECT_STORED_VERSIONS = """
SELECT unreadable.version, source_index, position, notes.version
FROM unreadable CROSS JOIN notes USING (id_digest)"""


class UnreadableVersions:
    """Valid for one import, whose rows may list the versions of a note in any order."""

    def __init__(self, tables: NoteTables) -> None:
        self._tables = tables
        self._source_indices: dict[tuple[str, SourceAnswers], int] = {}
        tables.execute(
            "CREATE TEMPORARY TABLE unreadable (id_digest, version, source_index, position)"
        )

    def add_record(self, record: NoteRecord, id_digest: bytes) -> None:
        indices = self._source_indices
        index = indices.setdefault((record.file, record.answers), len(indices))
        row = (id_digest, record.version, index, record.position)
        self._tables.execute("INSERT INTO unreadable VALUES (?, ?, ?, ?)", row)

    def check_stored_notes(self) -> None:
        """Call it after the last row."""
        sources = list(self._source_indices)
        rows = self._tables.execute(_SELECT_STORED_VERSIONS).fetchall()
        for version, index, position, stored_version in rows:
            file, answers = sources[index]
            record = NoteRecord(b"", version=version, file=file, position=position, answers=answers)
            if compare_record(record, stored_version) > 0:
                raise UncertainSourcesError(record.format_location(), UNREADABLE_REASON)
