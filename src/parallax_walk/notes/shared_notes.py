"""Decides about a stored patient who has notes of a withdrawn patient, outside an import."""

import collections
from collections.abc import Iterable

from parallax_walk.notes.digests import hash_text
from parallax_walk.notes.withdrawals import Withdrawals


def is_certain_merge(shared_count: int, total_count: int) -> bool:
    """Whether two patients are one, if `shared_count` of one's `total_count` notes have moved."""
    return shared_count > 1 and 2 * shared_count > total_count > 0


def apply_patient_notes(withdrawals: Withdrawals, id_digests: Iterable[bytes]) -> None:
    """Apply entries of the kind PATIENT_NOTE_ID, after all others.

    Nobody can be asked here, so a unit that only may be the withdrawn patient is suspended.
    """
    tables = withdrawals.tables
    shared_notes = collections.defaultdict(list)
    for id_digest in id_digests:
        for note in tables.drain_notes("id_digest = ?", id_digest):
            unit, text_hash = tables.get_unit(note.unit_id), hash_text(tables.read_text(note))
            if unit.is_patient and withdrawals.is_evidence_of_withdrawal(
                id_digest, text_hash, unit.digest
            ):
                shared_notes[unit.unit_id].append((id_digest, text_hash))
            withdrawals.delete_note(note)
    for unit_id, notes in shared_notes.items():
        total_count = max(withdrawals.count_patient_texts(text_hash) for _, text_hash in notes)
        if is_certain_merge(len(notes), total_count):
            withdrawals.withdraw_unit(tables.get_unit(unit_id))
            continue
        rows = [(unit_id, id_digest) for id_digest, _ in notes]
        tables.writer.execute_many("INSERT INTO suspensions VALUES (?, ?)", rows)
        tables.withhold_notes(tables.get_unit(unit_id))
