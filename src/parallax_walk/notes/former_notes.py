"""The owners of a replaced directory's notes, which show a changed number in the new one."""

from parallax_walk.notes.database import NotesDatabase
from parallax_walk.notes.tables import NoteTables, Unit
from parallax_walk.notes.writer import StoreWriter

_SELECT_OWNERS = """
SELECT coalesce(id_digest, text_digest), text_digest, unit_id
FROM notes CROSS JOIN units USING (unit_id) WHERE is_patient GROUP BY 1 HAVING count(*) = 1"""


def inherit_note_owners(writer: StoreWriter, previous: NotesDatabase) -> None:
    """Create the table. `digest` is a note's `id_digest`, or without one its `text_digest`."""
    writer.execute(
        """CREATE TABLE former_notes (
        digest BLOB PRIMARY KEY, text_digest BLOB, unit_id INTEGER) WITHOUT ROWID"""
    )
    query = "INSERT INTO former_notes VALUES (?, ?, ?)"
    writer.execute_many(query, previous.read_rows(_SELECT_OWNERS))
    writer.execute("CREATE INDEX former_notes_by_unit ON former_notes (unit_id)")


class FormerNotes:
    """Valid for one import. A note's row stays until the note is imported again."""

    def __init__(self, tables: NoteTables) -> None:
        self._tables = tables
        query = "SELECT 1 FROM sqlite_master WHERE name = 'former_notes'"
        self._has_table = tables.writer.read_integer(query)
        self._source_ids: set[int] = set()

    def find_other_owner(
        self, patient: Unit, id_digest: bytes | None, text_digest: bytes
    ) -> Unit | None:
        """Call it for each new note of `patient`. Return any other patient who had that note."""
        if not self._has_table:
            return None
        tables, digest = self._tables, id_digest or text_digest
        query = "SELECT text_digest, unit_id FROM former_notes WHERE digest = ?"
        if (row := tables.execute(query, (digest,)).fetchone()) is None:
            return None
        owner = tables.get_survivor(tables.get_unit(row[1]))
        # A note without an identifier does not move, so its owner keeps it.
        if id_digest or owner.unit_id == patient.unit_id:
            self.delete_row(digest)
        if owner.unit_id == patient.unit_id or row[0] != text_digest:
            return None
        self._source_ids.add(owner.unit_id)
        return owner

    def is_new_note(self, patient: Unit, id_digest: bytes | None, text_digest: bytes) -> bool:
        """Whether there is a replaced directory, and no row for this note of `patient`."""
        if not self._has_table:
            return False
        tables, query = self._tables, "SELECT unit_id FROM former_notes WHERE digest = ?"
        unit_id = tables.writer.read_integer(query, id_digest or text_digest)
        if id_digest or not unit_id:
            return not unit_id
        return tables.get_survivor(tables.get_unit(unit_id)).unit_id != patient.unit_id

    def delete_row(self, digest: bytes) -> None:
        if self._has_table:
            self._tables.execute("DELETE FROM former_notes WHERE digest = ?", (digest,))

    def count_notes(self, unit_id: int) -> int:
        """Return 0 unless `find_other_owner` has returned the unit: exports may omit old notes."""
        query = "SELECT count(*) FROM former_notes WHERE unit_id = ?"
        return (
            self._tables.writer.read_integer(query, unit_id) if unit_id in self._source_ids else 0
        )
