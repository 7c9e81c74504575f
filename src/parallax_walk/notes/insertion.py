"""Adds notes to a store: skips withdrawn ones, and links stored notes to their patients."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from parallax_walk.notes.digests import NoteDigests, NoteRecord
from parallax_walk.notes.removal import delete_unlinked_notes, list_withdrawal_digests
from parallax_walk.notes.writer import StoreWriter

# `known` is the unit that a patient's note was before this import, when it had no patient.
# A new patient takes the split of those units if they agree, and else keeps its own.
_INHERIT_PATIENT_SPLITS = """
REPLACE INTO units
SELECT patient.unit_id, patient.digest, 1, min(known.is_held_out)
FROM notes CROSS JOIN units patient USING (unit_id)
CROSS JOIN units known ON known.digest = text_digest
WHERE note_id > :last_note_id AND patient.unit_id > :last_unit_id AND known.unit_id <= :last_unit_id
GROUP BY patient.unit_id HAVING min(known.is_held_out) = max(known.is_held_out)"""
_WITHHOLD_CONFLICTING_NOTES = """
UPDATE notes SET is_withheld = 1 WHERE note_id > :last_note_id AND EXISTS (
    SELECT 1 FROM units known, units patient
    WHERE known.digest = text_digest AND known.unit_id <= :last_unit_id
    AND patient.unit_id = notes.unit_id AND known.is_held_out != patient.is_held_out)"""
_DELETE_UNLINKED_COPIES = """
DELETE FROM notes WHERE NOT (SELECT is_patient FROM units WHERE units.unit_id = notes.unit_id)
AND EXISTS (
    SELECT 1 FROM notes linked
    WHERE linked.text_digest = notes.text_digest AND linked.unit_id != notes.unit_id)"""
_DELETE_UNUSED_UNITS = """
DELETE FROM units WHERE unit_id > :last_unit_id AND NOT is_patient AND NOT EXISTS (
    SELECT 1 FROM notes WHERE text_digest = digest AND notes.unit_id = units.unit_id)"""


@dataclass
class InsertionCounts:
    """Each record is added, a duplicate or withdrawn. A linked note is also a duplicate."""

    added_count: int = 0
    duplicate_count: int = 0
    withdrawn_count: int = 0
    linked_count: int = 0
    withheld_count: int = 0
    removed_count: int = 0


def insert_records(
    writer: StoreWriter,
    records: Iterable[NoteRecord],
    held_out_fraction: float,
    restores_withdrawn: bool,
) -> InsertionCounts:
    counts = InsertionCounts()
    last_ids = {f"last_{name}_id": writer.get_last_id(f"{name}s") for name in ("note", "unit")}
    withdrawals = {digest for (digest,) in writer.read_rows("SELECT digest FROM withdrawals")}
    withdrawn_notes: list[NoteDigests] = []

    def digest_records() -> Iterator[tuple[NoteDigests, bytes]]:
        for record in records:
            digests = writer.key.digest_record(record, held_out_fraction)
            if withdrawals and not withdrawals.isdisjoint(list_withdrawal_digests(digests)):
                withdrawn_notes.append(digests)
                if not restores_withdrawn:
                    continue
            counts.duplicate_count += 1
            yield digests, record.text

    def count_notes() -> int:
        return writer.execute("SELECT count(*) FROM notes").fetchone()[0]

    initial_note_count = count_notes()
    writer.insert_notes(digest_records())
    is_changed = writer.get_last_id("notes") > last_ids["last_note_id"]
    [(has_both_unit_kinds,)] = writer.execute("SELECT min(is_patient) < max(is_patient) FROM units")
    if is_changed and has_both_unit_kinds:
        _link_notes(writer, last_ids, counts)
    counts.added_count = count_notes() - initial_note_count
    counts.duplicate_count -= counts.added_count
    if restores_withdrawn:
        writer.execute_many(
            "DELETE FROM withdrawals WHERE digest = ?",
            [(digest,) for note in withdrawn_notes for digest in list_withdrawal_digests(note)],
        )
    else:
        counts.withdrawn_count = len(withdrawn_notes)
        counts.removed_count = delete_unlinked_notes(writer, withdrawn_notes)
    if is_changed or counts.removed_count:
        writer.rebuild_indices()
    return counts


def _link_notes(writer: StoreWriter, last_ids: dict[str, int], counts: InsertionCounts) -> None:
    """Replace each note without a patient by the patient's copy, without changing its split."""
    writer.execute(_INHERIT_PATIENT_SPLITS, last_ids)
    counts.withheld_count = writer.execute(_WITHHOLD_CONFLICTING_NOTES, last_ids).rowcount
    stored_copies = f"{_DELETE_UNLINKED_COPIES} AND note_id <= :last_note_id"
    counts.linked_count = writer.execute(stored_copies, last_ids).rowcount
    writer.execute(f"{_DELETE_UNLINKED_COPIES} AND note_id > :last_note_id", last_ids)
    writer.execute(_DELETE_UNUSED_UNITS, last_ids)
