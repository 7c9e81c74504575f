"""Withdraws patients and notes from a store, and records that they must not be imported again.

A row of `withdrawals` is the digest of a patient, of a note's identifier, or of a text whoever
its patient is; or the digests of a text and of one unit, concatenated.
"""

import contextlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from parallax_walk.notes.digests import NoteDigests, NoteRecord
from parallax_walk.notes.writer import StoreWriter

_SELECT_WITHDRAWN_NOTES = """
SELECT note_id, digest, text_digest, id_digest FROM notes CROSS JOIN units USING (unit_id)
WHERE digest IN requested OR text_digest IN requested OR id_digest IN requested
OR CAST(text_digest || digest AS BLOB) IN requested"""


@dataclass
class RemovalReport:
    """`unmatched` names each request that matched no stored note and no earlier withdrawal."""

    removed_count: int = 0
    unmatched: list[str] = field(default_factory=list)
    notes_without_patient_count: int = 0


def list_withdrawal_digests(note: NoteDigests) -> tuple[bytes | None, ...]:
    """Return the digests of which any one withdraws `note`."""
    return note.unit, note.text, note.note_id, note.text + note.unit


def remove_notes(
    directory: Path,
    patient_ids: Sequence[str],
    note_ids: Sequence[str],
    records: Iterable[NoteRecord],
) -> RemovalReport:
    """Delete the matching notes from the file. A record without a patient matches by text alone."""
    report = RemovalReport()
    with contextlib.closing(StoreWriter(directory)) as writer:
        with writer.open_transaction():
            notes = list(map(writer.key.digest_record, records))
            requests = {
                "patient": list(map(writer.key.digest_patient_id, patient_ids)),
                "note id": list(map(writer.key.digest_note_id, note_ids)),
                "note": list(map(_get_text_withdrawal, notes)),
            }
            matches = {digest for (digest,) in writer.read_rows("SELECT digest FROM withdrawals")}
            writer.execute("CREATE TEMPORARY TABLE requested (digest PRIMARY KEY) WITHOUT ROWID")
            for digests in requests.values():
                writer.execute_many("INSERT OR IGNORE INTO requested VALUES (?)", zip(digests))
            # The store may hold a patient's note from an export that named no patient.
            writer.execute_many(
                "INSERT OR IGNORE INTO requested VALUES (?)",
                [(note.text + note.text,) for note in notes],
            )
            for note_id, unit_digest, text_digest, id_digest in writer.execute(
                _SELECT_WITHDRAWN_NOTES
            ).fetchall():
                note = NoteDigests(unit_digest, text_digest, id_digest, is_held_out=False)
                matches.update(list_withdrawal_digests(note))
                _delete_note(writer, note_id, note)
                report.removed_count += 1
            matches.update(
                [note.text + note.unit for note in notes if note.text + note.text in matches]
            )
            writer.execute("INSERT OR IGNORE INTO withdrawals SELECT digest FROM requested")
            writer.rebuild_indices()
            [(report.notes_without_patient_count,)] = writer.execute(
                "SELECT count(*) FROM notes CROSS JOIN units USING (unit_id) WHERE NOT is_patient"
            )
        writer.erase_deleted_notes()
    report.unmatched = [
        f"{kind} {number}"
        for kind, digests in requests.items()
        for number, digest in enumerate(digests, 1)
        if digest not in matches
    ]
    return report


def delete_unlinked_notes(writer: StoreWriter, notes: Sequence[NoteDigests]) -> int:
    """Delete the copies of the withdrawn `notes` that were stored without a patient."""
    query = """DELETE FROM notes WHERE text_digest = ?1
        AND unit_id = (SELECT unit_id FROM units WHERE digest = ?1)"""
    _record_withdrawals(writer, [note.text + note.text for note in notes])
    return writer.execute_many(query, [(note.text,) for note in notes]).rowcount


def _delete_note(writer: StoreWriter, note_id: int, note: NoteDigests) -> None:
    """Also withdraw the text for exports that lack the note's identifier or its patient."""
    writer.execute("DELETE FROM notes WHERE note_id = ?", (note_id,))
    _record_withdrawals(writer, [_get_text_withdrawal(note), note.text + note.text])


def _get_text_withdrawal(note: NoteDigests) -> bytes:
    return note.text if note.unit == note.text else note.text + note.unit


def _record_withdrawals(writer: StoreWriter, digests: Iterable[bytes]) -> None:
    writer.execute_many("INSERT OR IGNORE INTO withdrawals VALUES (?)", zip(digests))
