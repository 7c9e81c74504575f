"""Carries out a request to withdraw patients and notes."""

import collections
import contextlib
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from parallax_walk.errors import StorageError
from parallax_walk.notes.answers import Answers, UncertainSourcesError
from parallax_walk.notes.digests import PATIENT_ID_KIND, hash_folded_patient_id, hash_text
from parallax_walk.notes.earlier_identifiers import IdentifierConverter
from parallax_walk.notes.initialization import open_tables
from parallax_walk.notes.note import NoteRecord, SourceRecord
from parallax_walk.notes.note_prefixes import has_other_prefix
from parallax_walk.notes.relocation import forward_local_lists, register_local_list
from parallax_walk.notes.retractions import Retractions
from parallax_walk.notes.site_files import find_site
from parallax_walk.notes.source_answers import Question, SameText, SourceAnswers, StoredSource
from parallax_walk.notes.tables import NoteTables, StoredNote, Unit
from parallax_walk.notes.text_forms import list_form_entries, select_text_form
from parallax_walk.notes.unconfirmed_merges import list_unconfirmed_sources, resolve_merge
from parallax_walk.notes.withdrawal_list import CONFIG_FILE_NAME, apply_list, update_list
from parallax_walk.notes.withdrawals import Entry, Kind, Withdrawals
from parallax_walk.notes.writer import StoreWriter


class _TwoNotesError(UncertainSourcesError):
    """A row has the identifier of one stored note, and the text of another."""


@dataclass
class RemovalReport:
    """`unmatched` names each request that matched no note, now or earlier.

    `unanswered` names each request that was not carried out, because it needs `--moved-notes`.
    With an `error`, the notes of the others are no longer used, but the removal is not complete.
    """

    withdrawals_file: str
    removed_count: int = 0
    unmatched: list[str] = field(default_factory=list)
    unanswered: list[str] = field(default_factory=list)
    hints: list[str] = field(default_factory=list)
    has_notes_without_patient: bool = False
    error: str | None = None


def remove_notes(
    directory: Path,
    patient_ids: Sequence[str],
    note_ids: Sequence[str],
    records: Iterable[SourceRecord],
    config_file: Path | None = None,
    answers: Answers | None = None,
) -> RemovalReport:
    """Erase the matching notes. A record without a patient matches by text alone.

    `answers` receives those of the store before `records` is read.
    """
    list_path = find_site(directory, config_file).withdrawals_path
    report = RemovalReport(str(list_path))
    hints: set[str] = set()
    with contextlib.closing(StoreWriter(directory)) as writer:
        with writer.open_transaction():
            withdrawals = Withdrawals(open_tables(writer))
            apply_list(withdrawals, list_path)
            if answers is not None:
                answers.inherit_answers(writer.read_setting("answers", b"{}"))
            given = SourceAnswers(StoredSource(), answers.given if answers else {})
            matches = _apply_requests(withdrawals, patient_ids, note_ids, records, given, hints)
            for kind, results in matches.items():
                for number, is_matched in enumerate(results, 1):
                    if not is_matched:
                        requests = report.unanswered if is_matched is None else report.unmatched
                        requests.append(f"{kind} {number}")
            withdrawals.tables.publish_changes()
            report.removed_count = withdrawals.removed_count
            unit = withdrawals.tables.find_unit("NOT is_patient AND note_count")
            report.has_notes_without_patient = unit is not None
            writer.record_command()
        if config_file is None and not list_path.with_name(CONFIG_FILE_NAME).is_file():
            register_local_list(list_path)
        report.error = complete_removal(writer, list_path)
    report.hints = sorted(hints) if report.unmatched else []
    if report.unanswered:
        question = (
            f"not removed: {', '.join(report.unanswered)}. Each was merged with another record "
            "number, possibly because one note moved; repeat the request with --moved-notes "
            "same-patient to remove both numbers, or --moved-notes other-patient if that note was "
            "misfiled. If release 0.4.0 merged two patients, first import all notes of both again"
        )
        report.error = "; ".join(filter(None, (question, report.error)))
    return report


def erase_directory(directory: Path, config_file: Path | None = None) -> str | None:
    """Apply the site's list, and finish any earlier removal. Return what is still incomplete."""
    return remove_notes(directory, (), (), (), config_file).error


def complete_removal(writer: StoreWriter, list_path: Path) -> str | None:
    """Call it after each commit. Return what is still incomplete, if anything."""
    errors = []
    try:
        update_list(writer, list_path)
        forward_local_lists(writer.directory)
    except StorageError as error:
        errors.append(f"{error}; repeat the command with --config naming the site's node.toml")
    try:
        writer.erase_deleted_notes()
        writer.checkpoint_database()
    except StorageError as error:
        errors.append(str(error))
    return "; ".join(errors) or None


def _apply_requests(
    withdrawals: Withdrawals,
    patient_ids: Sequence[str],
    note_ids: Sequence[str],
    records: Iterable[SourceRecord],
    answers: SourceAnswers,
    hints: set[str],
) -> dict[str, Iterable[bool | None]]:
    """Return lazily whether each request has matched a note, or None if it needs an answer.

    `hints` receives advice about requests without a match.
    """
    move_answer = answers.get_answer(Question.MOVED_NOTES)
    separated_digests: set[bytes] = set()
    earlier_units: dict[bytes, list[Unit]] = collections.defaultdict(list)
    converter = IdentifierConverter(
        withdrawals, lambda earlier, unit: earlier_units[unit.digest].append(earlier)
    )

    def withdraw_patient(patient_id: str) -> bool | None:
        record = NoteRecord(b"", answers=answers)
        patient_id = converter.read_identifier(PATIENT_ID_KIND, patient_id, record)
        converter.convert_patient(patient_id)
        entries, removed_count = (
            withdrawals.list_patient_entries(patient_id),
            withdrawals.removed_count,
        )
        digest = entries[0][1]
        patient = withdrawals.tables.find_unit("digest = ?", digest)
        if patient and not withdrawals.is_withdrawn(entries[0]):
            sources = list_unconfirmed_sources(withdrawals.tables, patient)
            if sources and move_answer is None:
                return None
            separated_digests.update(sources)
            for source_id in [sources[digest]] if digest in sources else sources.values():
                resolve_merge(withdrawals, source_id, move_answer == SameText.SAME_PATIENT)
        for unit in earlier_units[digest]:
            withdrawals.withdraw_unit(withdrawals.tables.get_unit(unit.unit_id))
        is_matched = digest in separated_digests or withdrawals.removed_count > removed_count
        return _apply_request(withdrawals, entries, is_matched)

    def withdraw_records() -> Iterator[bool]:
        results: list[bool] = []
        deferred_records: dict[int, NoteRecord] = {}
        for record in records:
            if isinstance(record, NoteRecord) and (record.text or record.note_id):
                try:
                    results.append(withdraw_record(record))
                except _TwoNotesError:
                    # A later row may remove the other note.
                    deferred_records[len(results)] = record
                    results.append(False)
        for index, record in deferred_records.items():
            results[index] = _withdraw_record(withdrawals, record)
        yield from results

    def withdraw_record(record: NoteRecord) -> bool:
        form_entries = list_form_entries(withdrawals.tables, record)
        record.text = select_text_form(withdrawals, record)
        converter.convert_record(record)
        if converter.has_ambiguous_padding:
            hints.add(
                "An earlier release stored such a --note-id with leading zeros, or under a prefix "
                "with a further 0. To remove it, pass the zeros as in its export, or --notes."
            )
        is_matched = _withdraw_record(withdrawals, record)
        # Another directory of the site may have the example in another form.
        for entries in form_entries if record.note_id is None else ():
            if any(map(withdrawals.is_withdrawn, entries)):
                withdrawals.withdraw_entries(entries)
        return is_matched

    return {
        "patient": map(withdraw_patient, patient_ids),
        "note id": (
            withdraw_record(NoteRecord(b"", note_id=note_id, answers=answers))
            for note_id in note_ids
        ),
        "note": withdraw_records(),
    }


def _apply_request(
    withdrawals: Withdrawals, entries: list[Entry], is_matched: bool = False
) -> bool:
    """Return whether the request, which the first of `entries` stands for, has matched a note."""
    removed_count = withdrawals.removed_count
    is_matched = is_matched or withdrawals.has_matched(entries[0])
    withdrawals.withdraw_entries(entries)
    is_matched = is_matched or withdrawals.removed_count > removed_count
    update_entries = withdrawals.clear_entries if is_matched else withdrawals.record_entries
    update_entries([(Kind.UNMATCHED, entries[0][1])])
    return is_matched


def _withdraw_note_id(withdrawals: Withdrawals, note_id: str) -> bool:
    key, removed_count = withdrawals.tables.key, withdrawals.removed_count
    withdrawals.withdraw_notes("id_digest = ?", key.digest_folded_note_id(note_id))
    digest = key.digest_note_id(note_id)
    is_matched = withdrawals.removed_count > removed_count or withdrawals.is_withdrawn(
        (Kind.PATIENT_NOTE_ID, digest)
    )
    return _apply_request(withdrawals, [(Kind.NOTE_ID, digest)], is_matched)


def _withdraw_record(withdrawals: Withdrawals, record: NoteRecord) -> bool:
    """The identifier finds a note whose stored text is not that of `record`."""
    if record.note_id is None:
        return _withdraw_text(withdrawals, record)
    tables = withdrawals.tables
    id_digest = tables.key.digest_note_id(record.note_id)
    if stored := withdrawals.tables.find_note("id_digest = ?", id_digest):
        _check_identity(withdrawals.tables, record, stored)
    unit = tables.find_patient_unit(record.patient_id or "")
    values = (
        tables.key.digest_hash(hash_text(record.text)),
        unit and unit.unit_id,
    )
    condition = "text_digest = ? AND unit_id = ? AND id_digest"
    if tables.find_note(
        f"{condition} != ? AND note_id > ?", *values, id_digest, tables.last_folded_note_id
    ):
        # The patient's notes with this text and other identifiers stay.
        removed_count = withdrawals.removed_count
        withdrawals.withdraw_notes(f"{condition} IS NULL", *values)
        is_matched = _withdraw_note_id(withdrawals, record.note_id)
        return is_matched or withdrawals.removed_count > removed_count
    if stored or not record.text or withdrawals.has_matched((Kind.NOTE_ID, id_digest)):
        if record.text and record.patient_id is None:
            _withdraw_text(withdrawals, record)
        elif record.text:
            _withdraw_unidentified_copy(withdrawals, record)
        return _withdraw_note_id(withdrawals, record.note_id)
    is_matched = _withdraw_text(withdrawals, record)
    if is_matched and record.patient_id and not withdrawals.is_withdrawn((Kind.NOTE_ID, id_digest)):
        value = id_digest + tables.key.digest_patient_id(record.patient_id)
        withdrawals.record_entries([(Kind.UNCONFIRMED_NOTE_ID, value)])
    return _withdraw_note_id(withdrawals, record.note_id) or is_matched


def _withdraw_unidentified_copy(withdrawals: Withdrawals, record: NoteRecord) -> None:
    text_digest = withdrawals.tables.key.digest_hash(hash_text(record.text))
    if withdrawals.tables.find_note("text_digest = ? AND id_digest IS NULL", text_digest):
        _withdraw_text(withdrawals, record)


def _check_identity(tables: NoteTables, record: NoteRecord, stored: StoredNote) -> None:
    """Raise UncertainSourcesError if `stored` may be another system's note with that identifier."""
    text_digest, owner = (
        tables.key.digest_hash(hash_text(record.text)),
        tables.get_unit(stored.unit_id),
    )
    if stored.text_digest == text_digest:
        return
    if has_other_prefix(Retractions(tables), record, stored.id_digest or b""):
        raise UncertainSourcesError(
            record.format_location() if record.file else "--note-id",
            "the stored note with this identifier was imported with another --note-id-prefix; to "
            "remove it, pass the prefix and the identifier as one --note-id",
        )
    if record.patient_id is not None and owner.is_patient:
        is_same_note = tables.find_patient_unit(record.patient_id) == owner
    else:
        is_same_note = tables.find_note("text_digest = ?", text_digest) is None
    condition = "text_digest = ? AND unit_id = ? AND id_digest IS NOT NULL"
    if is_same_note and tables.find_note(condition, text_digest, owner.unit_id):
        raise _TwoNotesError(
            record.format_location(),
            "one stored note of this patient has this identifier, and another has this text; pass "
            "--note-id-prefix NAME if the export numbers its notes separately, or remove the "
            "intended note with --note-id",
        )
    if not is_same_note:
        raise UncertainSourcesError(
            record.format_location(),
            "the stored note with this identifier has neither this patient nor this text; pass "
            "--note-id-prefix NAME if the export numbers its notes separately, or remove the "
            "stored note with --note-id",
        )


def _withdraw_text(withdrawals: Withdrawals, record: NoteRecord) -> bool:
    tables, removed_count = withdrawals.tables, withdrawals.removed_count
    key, text_hash = tables.key, hash_text(record.text)
    text = key.encrypt_hashes(text_hash)
    if record.patient_id is None:
        return _apply_request(withdrawals, [(Kind.TEXT, text)])
    folded_digest = key.digest_hash(hash_folded_patient_id(record.patient_id))
    unit = tables.find_unit("digest = ?", folded_digest)
    withdrawals.withdraw_text(key.digest_hash(text_hash), unit)
    patient = key.digest_patient_id(record.patient_id)
    # The store may hold the note from an export that named no patient.
    entries: list[Entry] = [
        (Kind.TEXT_OF_PATIENT, text + patient),
        (Kind.TEXT_WITHOUT_PATIENT, text),
    ]
    return _apply_request(withdrawals, entries, withdrawals.removed_count > removed_count)
