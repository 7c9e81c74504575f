"""Carries out a request to withdraw patients and notes."""

import contextlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from parallax_walk.errors import StorageError
from parallax_walk.notes.answers import Answers
from parallax_walk.notes.digests import hash_folded_patient_id, hash_text
from parallax_walk.notes.initialization import open_tables
from parallax_walk.notes.note import NoteRecord, NoteStatus, PatientLink
from parallax_walk.notes.site_files import find_site
from parallax_walk.notes.withdrawal_list import apply_list, update_list
from parallax_walk.notes.withdrawals import Entry, Kind, Withdrawals
from parallax_walk.notes.writer import StoreWriter


@dataclass
class RemovalReport:
    """`unmatched` names each request that matched no stored note and no earlier withdrawal.

    With an `error`, the notes are no longer used, but the removal is not complete.
    """

    withdrawals_file: str
    removed_count: int = 0
    unmatched: list[str] = field(default_factory=list)
    has_notes_without_patient: bool = False
    error: str | None = None


def remove_notes(
    directory: Path,
    patient_ids: Sequence[str],
    note_ids: Sequence[str],
    records: Iterable[NoteRecord | PatientLink],
    config_file: Path | None = None,
    answers: Answers | None = None,
) -> RemovalReport:
    """Erase the matching notes. A record without a patient matches by text alone.

    `answers` receives those of the store before `records` is read.
    """
    list_path = find_site(directory, config_file).withdrawals_path
    report = RemovalReport(str(list_path))
    with contextlib.closing(StoreWriter(directory)) as writer:
        with writer.open_transaction():
            withdrawals = Withdrawals(open_tables(writer))
            apply_list(withdrawals, list_path)
            if answers is not None:
                answers.inherit_answers(writer.read_setting("answers", b"{}"))
            matches = {
                "patient": (
                    withdrawals.withdraw_entries(withdrawals.list_patient_entries(patient_id))
                    for patient_id in patient_ids
                ),
                "note id": (_withdraw_note_id(withdrawals, note_id) for note_id in note_ids),
                "note": (
                    _withdraw_record(withdrawals, record)
                    for record in records
                    if isinstance(record, NoteRecord) and record.status != NoteStatus.UNREADABLE
                ),
            }
            report.unmatched = [
                f"{kind} {number}"
                for kind, results in matches.items()
                for number, is_matched in enumerate(results, 1)
                if not is_matched
            ]
            withdrawals.tables.publish_changes()
            report.removed_count = withdrawals.removed_count
            unit = withdrawals.tables.find_unit("NOT is_patient AND note_count")
            report.has_notes_without_patient = unit is not None
        report.error = complete_removal(writer, list_path)
    return report


def erase_directory(directory: Path, config_file: Path | None = None) -> str | None:
    """Apply the site's list, and finish any earlier removal. Return what is still incomplete."""
    return remove_notes(directory, (), (), (), config_file).error


def complete_removal(writer: StoreWriter, list_path: Path) -> str | None:
    """Call it after each commit. Return what is still incomplete, if anything."""
    errors = []
    try:
        update_list(writer, list_path)
    except StorageError as error:
        errors.append(f"{error}; repeat the command with --config naming the site's node.toml")
    try:
        writer.erase_deleted_notes()
        writer.checkpoint_database()
    except StorageError as error:
        errors.append(str(error))
    return "; ".join(errors) or None


def _withdraw_note_id(withdrawals: Withdrawals, note_id: str) -> bool:
    key, removed_count = withdrawals.tables.key, withdrawals.removed_count
    withdrawals.withdraw_notes("id_digest = ?", key.digest_folded_note_id(note_id))
    digest = key.digest_note_id(note_id)
    return (
        withdrawals.withdraw_entries([(Kind.NOTE_ID, digest)])
        or withdrawals.is_withdrawn((Kind.PATIENT_NOTE_ID, digest))
        or withdrawals.removed_count > removed_count
    )


def _withdraw_record(withdrawals: Withdrawals, record: NoteRecord) -> bool:
    tables, removed_count = withdrawals.tables, withdrawals.removed_count
    if not record.text and record.note_id is not None:
        return _withdraw_note_id(withdrawals, record.note_id)
    key, text_hash = tables.key, hash_text(record.text)
    text = key.encrypt_hashes(text_hash)
    if record.patient_id is None:
        return withdrawals.withdraw_entries([(Kind.TEXT, text)])
    folded_digest = key.digest_hash(hash_folded_patient_id(record.patient_id))
    unit = tables.find_unit("digest = ?", folded_digest)
    withdrawals.withdraw_text(key.digest_hash(text_hash), unit)
    patient = key.digest_patient_id(record.patient_id)
    # The store may hold the note from an export that named no patient.
    entries: list[Entry] = [
        (Kind.TEXT_OF_PATIENT, text + patient),
        (Kind.TEXT_WITHOUT_PATIENT, text),
    ]
    return withdrawals.withdraw_entries(entries) or withdrawals.removed_count > removed_count
