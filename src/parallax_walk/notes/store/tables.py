"""Adds, moves and deletes notes, in time independent of the store's size."""

import contextlib
from collections.abc import Iterator
from typing import NamedTuple

from parallax_walk.notes.digests import DigestKey
from parallax_walk.notes.store.database import NUMBER_INDICES, SELECT_DISPUTED_NOTES
from parallax_walk.notes.store.writer import StoreWriter

# Conditions on a row of `notes`. The first takes the digests of a text and of a unit.
IS_UNIDENTIFIED_TEXT = """text_digest = ? AND id_digest IS NULL
    AND unit_id = (SELECT coalesce(successor_id, unit_id) FROM units WHERE digest = ?)"""
LACKS_PATIENT = "NOT (SELECT is_patient FROM units WHERE units.unit_id = notes.unit_id)"
# The `rowid` of a table that a query has created counts its rows from 1.
_NUMBER_NOTES = (
    """CREATE TEMPORARY TABLE ordered AS SELECT unit_id, note_id FROM placed
    WHERE is_used AND is_held_out = :split ORDER BY unit_id, note_id""",
    "CREATE TEMPORARY TABLE grown (unit_id INTEGER PRIMARY KEY, shift, added_count, number)",
    """INSERT INTO grown SELECT unit_id, note_count - first_row, added_count,
        coalesce(number, :unit_count - 1 + sum(number IS NULL) OVER (ORDER BY unit_id))
    FROM (SELECT unit_id, min(rowid) AS first_row, count(*) AS added_count FROM ordered GROUP BY 1)
    CROSS JOIN units USING (unit_id)""",
    """UPDATE notes SET is_held_out = :split, number = new.number, ordinal = new.ordinal
    FROM (SELECT note_id, :note_count - 1 + ordered.rowid AS number,
            ordered.rowid + shift AS ordinal
        FROM ordered CROSS JOIN grown USING (unit_id)) AS new
    WHERE notes.note_id = +new.note_id""",
    """UPDATE units SET number = grown.number, note_count = note_count + added_count, has_split = 1
    FROM grown WHERE units.unit_id = +grown.unit_id""",
    "DROP TABLE ordered",
    "DROP TABLE grown",
)


class Unit(NamedTuple):
    unit_id: int
    digest: bytes
    is_patient: int
    is_held_out: int
    folded_digest: bytes | None
    successor_id: int | None
    number: int | None
    note_count: int
    has_split: int

    @property
    def survivor_id(self) -> int:
        return self.successor_id or self.unit_id


class StoredNote(NamedTuple):
    """`is_held_out` is None for a note that is in no split yet.

    `patient` is the digest of the record number in its latest change, or empty if unknown.
    """

    note_id: int
    unit_id: int
    text_digest: bytes
    id_digest: bytes | None
    patient: bytes
    is_held_out: int | None
    number: int | None
    ordinal: int | None


class NoteTables:
    """Valid for one transaction, which must end with `publish_changes`.

    A note that is added or moved gets its number only then, once its unit's split is known.
    """

    def __init__(self, writer: StoreWriter, key: DigestKey) -> None:
        self.writer, self.key, self.execute = writer, key, writer.execute
        self.last_note_id = max(
            writer.read_setting("last_version_3_note_id"),
            writer.read_integer("SELECT max(note_id) FROM texts"),
        )
        self._last_marked_note_id = self.last_note_id
        self.deleted_count = 0
        self.execute("CREATE TEMPORARY TABLE pending (note_id INTEGER PRIMARY KEY)")

    def find_unit(self, condition: str, *parameters: object) -> Unit | None:
        row = self.execute(f"SELECT * FROM units WHERE {condition} LIMIT 1", parameters).fetchone()
        return row and Unit(*row)

    def get_unit(self, unit_id: int) -> Unit:
        return Unit(*self.execute("SELECT * FROM units WHERE unit_id = ?", (unit_id,)).fetchone())

    def list_numbers(self, unit_id: int) -> list[bytes]:
        """Return the digest of each record number whose notes the unit has."""
        query = "SELECT digest FROM units WHERE (unit_id = ?1 OR successor_id = ?1) AND is_patient"
        return [digest for (digest,) in self.execute(query, (unit_id,))]

    def find_note(self, condition: str, *parameters: object) -> StoredNote | None:
        row = self.execute(f"SELECT * FROM notes WHERE {condition} LIMIT 1", parameters).fetchone()
        return row and StoredNote(*row)

    def read_text(self, note: StoredNote) -> bytes:
        [(text,)] = self.execute("SELECT text FROM texts WHERE note_id = ?", (note.note_id,))
        return text

    def drain_notes(self, condition: str, *parameters: object) -> Iterator[StoredNote]:
        """Yield matching notes until none is left. The caller must move or delete each."""
        return iter(lambda: self.find_note(condition, *parameters), None)

    def retain_split(self, digest: bytes, is_held_out: int | None) -> int:
        """Return the unit of a text or of a note's key, which gets this split if it is new."""
        query = "INSERT OR IGNORE INTO units (digest, is_patient, is_held_out) VALUES (?, 0, ?)"
        self.execute(query, (digest, is_held_out))
        return self.writer.read_integer("SELECT unit_id FROM units WHERE digest = ?", digest)

    def mark_old_unit(self, unit_id: int) -> None:
        """Put the unit into the first cohort, as every note without a patient is."""
        self.execute("REPLACE INTO origins VALUES (?, 0)", (unit_id,))

    def add_note(self, note: StoredNote, text: bytes) -> None:
        """The note gets a new `note_id`."""
        note_id = self.last_note_id = self.last_note_id + 1
        query = "INSERT INTO notes VALUES (?, ?, ?, ?, ?, ?, NULL, NULL)"
        self.execute(query, (note_id, *note[1:6]))
        self.execute("INSERT INTO texts VALUES (?, ?)", (note_id, text))

    def mark_added_notes(self) -> None:
        """Put the notes that were added since the last call into the table `pending`."""
        query = "INSERT OR IGNORE INTO pending SELECT note_id FROM notes WHERE note_id > ?"
        self.execute(query, (self._last_marked_note_id,))
        self._last_marked_note_id = self.last_note_id

    def move_note(self, note: StoredNote, unit_id: int) -> None:
        """The note keeps its split. `note` must be the current row, as for `delete_note`."""
        self._mark_if_withheld(note)
        self._release_numbers(note)
        self.execute(
            "UPDATE notes SET unit_id = ?, number = NULL, ordinal = NULL WHERE note_id = ?",
            (unit_id, note.note_id),
        )
        self.execute("INSERT OR IGNORE INTO pending VALUES (?)", (note.note_id,))

    def suspend_units(self, unit_ids: set[int]) -> None:
        """Hide the notes of exactly these units from readers."""
        previous_ids = {unit_id for (unit_id,) in self.execute("SELECT * FROM suspended_units")}
        for unit_id in unit_ids - previous_ids:
            self.execute("INSERT INTO suspended_units VALUES (?)", (unit_id,))
            for note in self.drain_notes("unit_id = ? AND ordinal IS NOT NULL", unit_id):
                self.move_note(note, unit_id)
        for unit_id in previous_ids - unit_ids:
            self.execute("DELETE FROM suspended_units WHERE unit_id = ?", (unit_id,))
            query = "SELECT note_id FROM notes WHERE unit_id = ? AND ordinal IS NULL"
            self.execute(f"INSERT OR IGNORE INTO pending {query}", (unit_id,))

    def delete_note(self, note: StoredNote) -> None:
        self._release_numbers(note)
        self.execute("DELETE FROM notes WHERE note_id = ?", (note.note_id,))
        self.writer.overwrite_text(note.note_id)
        self.deleted_count += 1

    def retire_note(self, note: StoredNote) -> None:
        """Delete a note that a restoration or a later version may store again in its split."""
        if note.id_digest:
            self.retain_split(note.id_digest, note.is_held_out)
        elif self._mark_if_withheld(note):
            for digest in (note.text_digest, note.text_digest + note.patient):
                self.retain_split(digest, note.is_held_out)
        elif note.patient and note.is_held_out is not None:
            # A later link may give its patient the other split.
            self.retain_split(note.text_digest + note.patient, note.is_held_out)
        self.delete_note(note)

    def publish_changes(self) -> int:
        """Number the pending notes, in the order of their units. Return how many are withheld."""
        self.mark_added_notes()
        self.execute(
            f"""CREATE TEMPORARY TABLE placed AS
            SELECT unit_id, note_id, units.is_held_out, unit_id NOT IN suspended_units
                AND note_id NOT IN ({SELECT_DISPUTED_NOTES})
                AND notes.is_held_out IS NOT 1 - units.is_held_out AS is_used
            FROM pending CROSS JOIN notes USING (note_id) CROSS JOIN units USING (unit_id)"""
        )
        self.execute(
            """UPDATE notes SET is_held_out = (
                SELECT is_held_out FROM units WHERE units.unit_id = notes.unit_id)
            WHERE note_id IN (SELECT note_id FROM placed WHERE NOT is_used)
                AND +is_held_out IS NULL"""
        )
        placed_count = self.writer.read_integer("SELECT max(rowid) FROM placed")
        with self.rebuild_indices(NUMBER_INDICES, placed_count):
            for is_held_out in (0, 1):
                self._number_notes(is_held_out)
        withheld_count = self.writer.read_integer("SELECT count(*) FROM placed WHERE NOT is_used")
        for statement in ("DROP TABLE placed", "DELETE FROM pending"):
            self.execute(statement)
        if self.deleted_count:
            total = self.writer.read_setting("deleted_count") + self.deleted_count
            self.writer.write_setting("deleted_count", total)
            self.deleted_count = 0
        return withheld_count

    @contextlib.contextmanager
    def rebuild_indices(self, indices: dict[str, str], changed_count: int) -> Iterator[None]:
        """If most notes change, building `indices` afterwards is faster than updating them."""
        is_bulk = changed_count > self._count_rows("notes", 0) + self._count_rows("notes", 1)
        for name in indices if is_bulk else ():
            self.execute(f"DROP INDEX {name}")
        yield
        for statement in indices.values() if is_bulk else ():
            self.execute(statement)

    def _mark_if_withheld(self, note: StoredNote) -> bool:
        """Return whether the split of `note` is not that of its unit."""
        if is_withheld := note.is_held_out not in (None, self.get_unit(note.unit_id).is_held_out):
            self.execute("INSERT OR IGNORE INTO withheld_texts VALUES (?)", (note.text_digest,))
        return is_withheld

    def _number_notes(self, is_held_out: int) -> None:
        parameters = {
            "split": is_held_out,
            "note_count": self._count_rows("notes", is_held_out),
            "unit_count": self._count_rows("units", is_held_out),
        }
        for statement in _NUMBER_NOTES:
            self.execute(statement, parameters)

    def _count_rows(self, table: str, is_held_out: int | None) -> int:
        query = f"SELECT max(number) + 1 FROM {table} WHERE is_held_out = ? AND number IS NOT NULL"
        return self.writer.read_integer(query, is_held_out)

    def _release_numbers(self, note: StoredNote) -> None:
        """Give each number of `note` to the last row of its sequence, which leaves no gap."""
        if note.number is None:
            return
        unit = self.get_unit(note.unit_id)
        self._fill_gap("notes", note.is_held_out, note.number)
        self.execute(
            "UPDATE notes SET ordinal = ? WHERE unit_id = ? AND ordinal = ?",
            (note.ordinal, unit.unit_id, unit.note_count - 1),
        )
        if unit.note_count == 1:
            self._fill_gap("units", unit.is_held_out, unit.number)
        if not unit.is_patient:
            self.mark_old_unit(unit.unit_id)
        self.execute(
            "UPDATE units SET note_count = ?, number = ? WHERE unit_id = ?",
            (unit.note_count - 1, unit.number if unit.note_count > 1 else None, unit.unit_id),
        )

    def _fill_gap(self, table: str, is_held_out: int | None, number: int | None) -> None:
        self.execute(
            f"UPDATE {table} SET number = ? WHERE is_held_out = ? AND number = ?",
            (number, is_held_out, self._count_rows(table, is_held_out) - 1),
        )
