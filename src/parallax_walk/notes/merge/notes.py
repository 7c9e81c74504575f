"""Makes the stored notes agree with the heads that a run has changed."""

from parallax_walk.notes.changes import Action
from parallax_walk.notes.merge import truncations
from parallax_walk.notes.merge.conflicts import Conflict
from parallax_walk.notes.merge.heads import ConflictList, write_heads
from parallax_walk.notes.merge.lines import is_first_row
from parallax_walk.notes.merge.options import MergeCounts
from parallax_walk.notes.merge.rule import UNKNOWN_VERSION, Head
from parallax_walk.notes.merge.staging import Row, Stage
from parallax_walk.notes.merge.units import retract_linked_copies
from parallax_walk.notes.note import is_example
from parallax_walk.notes.store.database import DIGEST_INDICES, NUMBER_INDICES
from parallax_walk.notes.store.tables import StoredNote

# The unit of a staged row's patient, or else of its text.
_UNIT = """(SELECT coalesce(successor_id, unit_id) FROM units
    WHERE digest = iif(staged.patient = x'', staged.text_digest, staged.patient))"""
_DELETE_UNCHANGED_ROWS = f"""
DELETE FROM current_rows WHERE (SELECT iif(staged.id_digest IS NULL,
    EXISTS (SELECT 1 FROM notes WHERE text_digest = staged.text_digest AND unit_id = {_UNIT}
        AND patient = staged.patient),
    (SELECT min(text_digest = staged.text_digest AND patient = staged.patient) FROM notes
        WHERE id_digest = staged.key))
FROM staged WHERE row_id = current_rows.row_id)"""
_ADD_NOTES = (
    """INSERT OR IGNORE INTO units (digest, is_patient, is_held_out) SELECT text_digest, 0,
        coalesce((SELECT is_held_out FROM units WHERE digest = key), text_split)
    FROM added CROSS JOIN staged USING (row_id) WHERE patient = x''""",
    f"""INSERT INTO notes SELECT :last_note_id + added.rowid, {_UNIT}, text_digest, id_digest,
        patient, (SELECT is_held_out FROM units WHERE digest = key), NULL, NULL
    FROM added CROSS JOIN staged USING (row_id)""",
    """INSERT INTO texts SELECT :last_note_id + added.rowid, text
    FROM added CROSS JOIN staged_texts USING (row_id)""",
    "DROP TABLE added",
)
# A row of each kind is a duplicate of an equal text from an earlier kind.
_ROW_KINDS = (
    "id_digest IS NOT NULL",
    "id_digest IS NULL AND patient != x''",
    "id_digest IS NULL AND patient = x''",
)
_MAY_BE_STORED = """(EXISTS (SELECT 1 FROM notes WHERE id_digest = staged.key)
    OR EXISTS (SELECT 1 FROM notes WHERE text_digest = staged.text_digest))"""
_SELECT_LINKED_UNITS = f"""
SELECT DISTINCT successor_id FROM units WHERE successor_id IS NOT NULL AND +successor_id IN (
    SELECT {_UNIT} FROM staged WHERE id_digest IS NULL)"""
# A new note without an identifier may have been retracted under another number of unit ?1.
_INHERIT_LINKED_SPLITS = """
UPDATE notes SET is_held_out = (SELECT former.is_held_out FROM units CROSS JOIN units AS former
    ON former.digest = CAST(notes.text_digest || units.digest AS BLOB)
    WHERE units.unit_id = ?1 OR units.successor_id = ?1)
WHERE unit_id = ?1 AND +is_held_out IS NULL AND +id_digest IS NULL"""


class NoteUpdater:
    """Valid for one run, after its `HeadMerger`."""

    def __init__(self, stage: Stage, counts: MergeCounts, conflicts: ConflictList) -> None:
        self._stage, self._tables = stage, stage.tables
        self._counts, self._conflicts = counts, conflicts
        # The amendments that may have lost the end of their text.
        self.cut_row_ids: list[int] = []

    def apply_deletions(self) -> None:
        tables = self._tables
        for row in self._stage.read_rows("deleting_rows CROSS JOIN staged USING (row_id)"):
            deleted_count = tables.deleted_count
            for note in tables.drain_notes("id_digest = ?", row.key):
                tables.retire_note(note)
                self._mark_retracted_text(note, row)
            if tables.deleted_count == deleted_count:
                while copy := self._find_copy(row, "id_digest IS NULL"):
                    tables.retire_note(copy)
            self._counts.retracted_count += tables.deleted_count - deleted_count
            if row.id_digest is None and self._find_copy(row, "1"):
                self._conflicts.add_conflict(Conflict.RETRACTION_WITHOUT_KEY, row.row_id)

    def apply_current_rows(self) -> None:
        tables = self._tables
        if tables.find_note("1"):
            tables.execute(_DELETE_UNCHANGED_ROWS)
        for kind in _ROW_KINDS:
            source = f"current_rows CROSS JOIN staged USING (row_id) WHERE {kind}"
            for row in self._stage.read_rows(f"{source} AND {_MAY_BE_STORED}"):
                if self._update_note(row):
                    tables.execute("DELETE FROM current_rows WHERE row_id = ?", (row.row_id,))
            self._add_notes(source)
        for (unit_id,) in tables.execute(_SELECT_LINKED_UNITS).fetchall():
            tables.execute(_INHERIT_LINKED_SPLITS, (unit_id,))
            self._counts.retracted_count += retract_linked_copies(tables, unit_id)
        for row in self._stage.read_rows("unreadable_rows CROSS JOIN staged USING (row_id)"):
            if tables.find_note("id_digest = ?", row.key):
                self._conflicts.add_conflict(Conflict.UNREADABLE, row.row_id)

    def _mark_retracted_text(self, note: StoredNote, row: Row) -> None:
        """Make a source without identifiers ask before it stores this text again."""
        tables = self._tables
        if not tables.find_note("text_digest = ? AND unit_id = ?", note.text_digest, note.unit_id):
            key = note.text_digest + (note.patient or tables.key.digest_patient_id(""))
            values = (Action.DELETE, UNKNOWN_VERSION, UNKNOWN_VERSION, row.change.source_id)
            write_heads(tables, key, {Head(b"", note.text_digest, *values)}, ())

    def _add_notes(self, source: str) -> None:
        tables = self._tables
        tables.execute(f"CREATE TEMPORARY TABLE added AS SELECT row_id FROM {source}")
        added_count = tables.writer.read_integer("SELECT max(rowid) FROM added")
        with tables.rebuild_indices(DIGEST_INDICES | NUMBER_INDICES, added_count):
            for statement in _ADD_NOTES:
                tables.execute(statement, {"last_note_id": tables.last_note_id})
        tables.last_note_id += added_count
        self._counts.added_count += added_count

    def _find_copy(self, row: Row, condition: str) -> StoredNote | None:
        """Find a note with the text of `row`, and with its patient or none."""
        tables, (patient, text_digest, *_) = self._tables, row.change
        units = (tables.find_unit("digest = ?", digest) for digest in (patient, text_digest))
        condition = f"text_digest = ? AND unit_id = ? AND {condition}"
        notes = (tables.find_note(condition, text_digest, u.survivor_id) for u in units if u)
        return next(filter(None, notes), None)

    def _update_note(self, row: Row) -> bool:
        """Return False if `row` is a new note. It adopts a stored one that lacks its identity."""
        tables, (patient, text_digest, *_) = self._tables, row.change
        if row.id_digest is None and not patient:
            return tables.find_note("text_digest = ?", text_digest) is not None
        note = tables.find_note("id_digest = ? ORDER BY note_id DESC", row.key)
        note = note or self._find_copy(row, "id_digest IS NULL" if row.id_digest else "1")
        if note is None:
            return False
        if note.id_digest and not row.id_digest and note.patient:
            return True
        source = tables.get_unit(note.unit_id)
        if unit := tables.find_unit("digest = ?", patient):
            unit_id = unit.survivor_id
            self._counts.moved_count += unit_id != note.unit_id and source.is_patient
            if not source.is_patient:
                self._counts.linked_count += 1
                tables.mark_old_unit(unit_id)
        elif source.is_patient:
            unit_id, patient = note.unit_id, note.patient
        else:
            unit_id = tables.retain_split(text_digest, source.is_held_out)
        id_digest = row.id_digest or note.id_digest
        if text_digest == note.text_digest:
            query = "UPDATE notes SET id_digest = ?, patient = ? WHERE note_id = ?"
            tables.execute(query, (id_digest, patient, note_id := note.note_id))
            if unit_id != note.unit_id:
                tables.move_note(note, unit_id)
        else:
            text = self._stage.read_text(row.row_id)
            self._review_amendment(row, tables.read_text(note), text)
            tables.delete_note(note)
            tables.add_note(
                StoredNote(0, unit_id, text_digest, id_digest, patient, *note[5:]), text
            )
            note_id = tables.last_note_id
        # Format version 2 kept every amended copy.
        for copy in tables.drain_notes("id_digest = ? AND note_id != ?", row.key, note_id):
            tables.delete_note(copy)
        return True

    def _review_amendment(self, row: Row, stored_text: bytes, text: bytes) -> None:
        source = self._stage.get_source(row.change.source_id)
        if is_example(stored_text) != is_example(text) and not source.policy.trusts_note_ids:
            self._conflicts.add_conflict(Conflict.OTHER_TYPE, row.row_id)
        is_truncated = truncations.is_truncated(stored_text, text)
        if is_truncated and row.row_id in self._stage.unterminated_row_ids:
            self._conflicts.add_conflict(Conflict.UNTERMINATED, row.row_id)
        is_cut = truncations.is_cut(stored_text, text) or (
            source.has_lines and is_first_row(self._tables, row.key, stored_text, text)
        )
        if is_cut:
            self.cut_row_ids.append(row.row_id)
        self._counts.amended_count += 1
        self._counts.truncated_count += is_truncated
        self._counts.shortened_count += is_cut or is_truncated or 2 * len(text) < len(stored_text)
