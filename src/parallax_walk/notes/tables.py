"""Adds, moves and deletes notes, in time independent of the store's size."""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

from parallax_walk.notes.database import NUMBER_INDICES
from parallax_walk.notes.digests import DigestKey
from parallax_walk.notes.versions import Version
from parallax_walk.notes.writer import StoreWriter


class Unit(NamedTuple):
    unit_id: int
    digest: bytes
    is_patient: int
    is_held_out: int
    folded_digest: bytes | None
    successor_id: int | None
    number: int | None
    note_count: int


class StoredNote(NamedTuple):
    """`is_held_out` is None for a note that is in no split yet."""

    note_id: int
    unit_id: int
    text_digest: bytes
    id_digest: bytes | None
    version: Version | None
    is_held_out: int | None
    number: int | None
    ordinal: int | None


class NoteTables:
    """Valid for one transaction, which must end with `publish_changes`.

    A note that is added or moved gets its number only then, once its unit's split is known.
    """

    def __init__(self, writer: StoreWriter, key: DigestKey) -> None:
        self.writer, self.key, self.execute = writer, key, writer.execute
        # Notes up to this id were stored by format version 2, with digests that ignore case.
        self.last_folded_note_id = writer.read_setting("last_folded_note_id")
        self.last_note_id = max(
            self.last_folded_note_id, writer.read_integer("SELECT max(note_id) FROM texts")
        )
        self._last_marked_note_id = self.last_note_id
        self.deleted_count = 0
        self.execute("CREATE TEMPORARY TABLE pending (note_id INTEGER PRIMARY KEY)")

    def find_unit(self, condition: str, *parameters: object) -> Unit | None:
        row = self.execute(f"SELECT * FROM units WHERE {condition} LIMIT 1", parameters).fetchone()
        return row and Unit(*row)

    def get_unit(self, unit_id: int) -> Unit:
        return Unit(*self.execute("SELECT * FROM units WHERE unit_id = ?", (unit_id,)).fetchone())

    def get_survivor(self, unit: Unit) -> Unit:
        return unit if unit.successor_id is None else self.get_unit(unit.successor_id)

    def find_patient_unit(self, patient_id: str) -> Unit | None:
        """Return the unit that now has the patient's notes."""
        unit = self.find_unit("digest = ?", self.key.digest_patient_id(patient_id))
        return unit and self.get_survivor(unit)

    def find_note(self, condition: str, *parameters: object) -> StoredNote | None:
        row = self.execute(f"SELECT * FROM notes WHERE {condition} LIMIT 1", parameters).fetchone()
        return row and StoredNote(*row)

    def read_text(self, note: StoredNote) -> bytes:
        [(text,)] = self.execute("SELECT text FROM texts WHERE note_id = ?", (note.note_id,))
        return text

    def drain_notes(self, condition: str, *parameters: object) -> Iterator[StoredNote]:
        """Yield matching notes until none is left. The caller must move or delete each."""
        return iter(lambda: self.find_note(condition, *parameters), None)

    def add_unit(
        self, digest: bytes, is_patient: bool, is_held_out: int, folded_digest: bytes | None = None
    ) -> Unit:
        values = (digest, is_patient, is_held_out, folded_digest, None, None, 0)
        cursor = self.execute("INSERT INTO units VALUES (NULL, ?, ?, ?, ?, ?, ?, ?)", values)
        return Unit(cursor.lastrowid or 0, *values)

    def add_note(
        self,
        unit_id: int,
        text: bytes,
        text_digest: bytes,
        id_digest: bytes | None = None,
        version: Version | None = None,
        is_held_out: int | None = None,
    ) -> None:
        note_id = self.last_note_id = self.last_note_id + 1
        self.execute(
            "INSERT INTO notes VALUES (?, ?, ?, ?, ?, ?, NULL, NULL)",
            (note_id, unit_id, text_digest, id_digest, version, is_held_out),
        )
        self.execute("INSERT INTO texts VALUES (?, ?)", (note_id, text))

    def mark_added_notes(self) -> None:
        """Put the notes that were added since the last call into the table `pending`."""
        query = "INSERT OR IGNORE INTO pending SELECT note_id FROM notes WHERE note_id > ?"
        self.execute(query, (self._last_marked_note_id,))
        self._last_marked_note_id = self.last_note_id

    def move_note(self, note: StoredNote, unit_id: int) -> None:
        """The note keeps its split. `note` must be the current row, as for `delete_note`."""
        self._release_numbers(note)
        self.execute(
            "UPDATE notes SET unit_id = ?, number = NULL, ordinal = NULL WHERE note_id = ?",
            (unit_id, note.note_id),
        )
        self.execute("INSERT OR IGNORE INTO pending VALUES (?)", (note.note_id,))

    def withhold_notes(self, unit: Unit) -> None:
        """Keep the unit's notes stored, and hide them from readers until `release_notes`."""
        for note in self.drain_notes("unit_id = ? AND number IS NOT NULL", unit.unit_id):
            self.move_note(note, unit.unit_id)
        self.mark_added_notes()
        query = "UPDATE notes SET is_held_out = ? WHERE unit_id = ? AND is_held_out IS NULL"
        self.execute(query, (unit.is_held_out, unit.unit_id))
        query = "DELETE FROM pending WHERE note_id IN (SELECT note_id FROM notes WHERE unit_id = ?)"
        self.execute(query, (unit.unit_id,))

    def release_notes(self, unit_id: int) -> None:
        query = "SELECT note_id FROM notes WHERE unit_id = ? AND number IS NULL"
        self.execute(f"INSERT OR IGNORE INTO pending {query}", (unit_id,))

    def delete_note(self, note: StoredNote) -> None:
        self._release_numbers(note)
        self.execute("DELETE FROM notes WHERE note_id = ?", (note.note_id,))
        self.writer.overwrite_text(note.note_id)
        self.deleted_count += 1

    def publish_changes(self) -> int:
        """Number the pending notes, in the order of their units. Return how many are withheld."""
        self.mark_added_notes()
        self.execute(
            """CREATE TEMPORARY TABLE ordered AS
            SELECT unit_id, note_id, coalesce(notes.is_held_out, units.is_held_out) AS is_held_out
            FROM pending CROSS JOIN notes USING (note_id) CROSS JOIN units USING (unit_id)
            ORDER BY unit_id, note_id"""
        )
        note_counts, unit_counts = (
            [self._count_rows(table, split) for split in (0, 1)] for table in ("notes", "units")
        )
        # If most notes are new, building these indices again is faster than updating them.
        is_bulk = self.writer.read_integer("SELECT max(rowid) FROM ordered") > sum(note_counts)
        rebuilt_indices = NUMBER_INDICES if is_bulk else {}
        for name in rebuilt_indices:
            self.execute(f"DROP INDEX {name}")
        withheld_count = 0
        rows = self.execute("SELECT * FROM ordered ORDER BY rowid")
        for unit_id, notes in itertools.groupby(rows, key=lambda row: row[0]):
            unit = self.get_unit(unit_id)
            split, unit_number, note_count = unit.is_held_out, unit.number, unit.note_count
            for _, note_id, is_held_out in notes:
                if is_held_out != split:
                    withheld_count += 1
                    continue
                self.execute(
                    "UPDATE notes SET is_held_out = ?, number = ?, ordinal = ? WHERE note_id = ?",
                    (split, note_counts[split], note_count, note_id),
                )
                note_counts[split] += 1
                note_count += 1
            if note_count and unit_number is None:
                unit_number = unit_counts[split]
                unit_counts[split] += 1
            self.execute(
                "UPDATE units SET number = ?, note_count = ? WHERE unit_id = ?",
                (unit_number, note_count, unit_id),
            )
        for statement in ("DROP TABLE ordered", *rebuilt_indices.values()):
            self.execute(statement)
        self.execute("DELETE FROM pending")
        if self.deleted_count:
            total = self.writer.read_setting("deleted_count") + self.deleted_count
            self.writer.write_setting("deleted_count", total)
            self.deleted_count = 0
        return withheld_count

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
        self.execute(
            "UPDATE units SET note_count = ?, number = ? WHERE unit_id = ?",
            (unit.note_count - 1, unit.number if unit.note_count > 1 else None, unit.unit_id),
        )

    def _fill_gap(self, table: str, is_held_out: int | None, number: int | None) -> None:
        self.execute(
            f"UPDATE {table} SET number = ? WHERE is_held_out = ? AND number = ?",
            (number, is_held_out, self._count_rows(table, is_held_out) - 1),
        )
