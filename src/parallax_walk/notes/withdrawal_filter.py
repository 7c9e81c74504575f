"""Keeps withdrawn records out of an import, and follows their patients to other numbers."""

from parallax_walk.notes.answers import require_answer
from parallax_walk.notes.digests import DIGEST_BYTES, hash_text
from parallax_walk.notes.note import NoteRecord
from parallax_walk.notes.patients import PatientTracker
from parallax_walk.notes.retractions import Retractions, compare_record
from parallax_walk.notes.source_answers import DeletedNotes, Question
from parallax_walk.notes.tables import StoredNote, Unit
from parallax_walk.notes.withdrawals import Entry, Kind, Withdrawals


class WithdrawalFilter:
    """Valid for one import."""

    def __init__(
        self, withdrawals: Withdrawals, patients: PatientTracker, restores_withdrawn: bool
    ) -> None:
        self._withdrawals, self._tables = withdrawals, withdrawals.tables
        self._patients, self._restores_withdrawn = patients, restores_withdrawn
        # By identifier, the rows that would move a stored note to a withdrawn patient.
        self._deferred_records: dict[bytes | None, list[NoteRecord]] = {}
        self._retractions = Retractions(self._tables)

    def exclude_record(
        self, record: NoteRecord, text_hash: bytes, stored: StoredNote | None
    ) -> bool:
        """Return whether `record` is withdrawn. `stored` is the note with its identifier."""
        if stored is None or record.patient_id is None or self._withdrawals.is_empty:
            return self._apply_entries(record, text_hash, stored)
        entry = (Kind.PATIENT, self._tables.key.digest_patient_id(record.patient_id))
        if not self._restores_withdrawn and self._withdrawals.is_withdrawn(entry):
            # A later export of this run may move the note back.
            self._deferred_records.setdefault(stored.id_digest, []).append(record)
            return True
        records = self._deferred_records.get(stored.id_digest)
        if records and self._patients.find_patient(record.patient_id) == self._tables.get_unit(
            stored.unit_id
        ):
            records[:] = [
                other
                for other in records
                if (compare_record(record, other.version), record.file_index)
                <= (0, other.file_index)
            ]
        return self._apply_entries(record, text_hash, stored)

    def apply_deferred_records(self) -> None:
        """Call it after the last row."""
        for id_digest in list(self._deferred_records):
            self._apply_deferred_moves(id_digest)

    def apply_preceding_moves(self, record: NoteRecord, stored: StoredNote) -> StoredNote | None:
        """Call it before `record` retracts `stored`. Return that note if it is still stored."""
        records = self._deferred_records.get(stored.id_digest, ())
        if not any(record.patient_id in (None, other.patient_id) for other in records):
            return stored
        self._apply_deferred_moves(stored.id_digest)
        return self._tables.find_note("id_digest = ?", stored.id_digest)

    def _apply_deferred_moves(self, id_digest: bytes | None) -> None:
        for record in self._deferred_records.pop(id_digest):
            stored = self._tables.find_note("id_digest = ?", id_digest)
            self._apply_entries(record, hash_text(record.text), stored)

    def _apply_entries(
        self, record: NoteRecord, text_hash: bytes, stored: StoredNote | None
    ) -> bool:
        withdrawals = self._withdrawals
        if withdrawals.is_empty:
            return False
        entries = withdrawals.find_entries(record, text_hash)
        if not (entries := entries or self._review_text_match(record, stored)):
            return False
        tables, key = self._tables, self._tables.key
        text_digest = key.digest_hash(text_hash)
        text = (Kind.TEXT_WITHOUT_PATIENT, key.encrypt_hashes(text_hash))
        kinds, patient = (
            {kind for kind, _ in entries},
            self._patients.find_patient(record.patient_id),
        )
        withdrawals.record_matches(entries)
        if self._restores_withdrawn:
            entries += (
                withdrawals.list_patient_entries(record.patient_id) if record.patient_id else []
            )
            entries += withdrawals.list_unit_entries(patient.unit_id) if patient else []
            if record.note_id is not None:
                entries.append((Kind.TEXT_MATCHED_NOTE_ID, key.digest_note_id(record.note_id)))
            withdrawals.clear_entries([*entries, text])
            if Kind.PATIENT_NOTE_ID in kinds or record.note_id is None:
                self._patients.compare_restored_note(record, text_hash)
            return False
        if (
            kinds <= {Kind.TEXT_OF_PATIENT, Kind.TEXT_WITHOUT_PATIENT}
            and stored is not None
            and stored.text_digest == text_digest
            and (record.patient_id is None or (patient and patient.unit_id == stored.unit_id))
        ):
            # The note has survived these entries, so they are from the removal of a double entry.
            withdrawals.clear_entries(entries if patient else ())
            return False
        if kinds == {Kind.TEXT_OF_PATIENT} and stored and self._is_restored(stored):
            # Another text of the note, which was skipped while its patient was withdrawn.
            is_later = compare_record(record, stored.version) > 0
            withdrawals.clear_entries(entries if is_later else ())
            return not is_later
        if kinds == {Kind.TEXT_OF_PATIENT} and self._is_original_kept(record, entries[0], stored):
            withdrawals.clear_entries(entries)
            return False
        if (
            kinds == {Kind.NOTE_ID}
            and not withdrawals.is_withdrawn(text)
            and self._is_other_note(record, entries[0][1], patient)
        ):
            withdrawals.clear_entries(entries)
            return False
        if kinds == {Kind.PATIENT} and record.note_id is not None:
            # A restored store may still have the note under another of its former patients.
            numbers = [entries[0][1], *([tables.get_unit(stored.unit_id).digest] if stored else ())]
            id_digest = key.digest_note_id(record.note_id)
            if all(withdrawals.is_misfiled(id_digest, digest) for digest in numbers):
                # An old export. The note belongs to another patient, so it is not withdrawn.
                if stored is None and (unit := self._patients.register_patient(record)):
                    withdrawals.record_split(id_digest, unit.is_held_out)
                return True
        if Kind.PATIENT in kinds:
            self._skip_patient_note(record, text_hash, stored)
        else:
            if Kind.PATIENT_NOTE_ID in kinds and record.patient_id is not None:
                if not self._retractions.precedes_withdrawn_version(record):
                    self._patients.withdraw_new_identifier(record, text_hash)
            elif Kind.NOTE_ID in kinds:
                self.review_patient(record, text_hash)
            if stored is not None:
                withdrawals.withdraw_notes("note_id = ?", stored.note_id)
            elif Kind.NOTE_ID in kinds and patient is not None:
                # The store may hold the note from an export without identifiers.
                condition = "text_digest = ? AND unit_id = ? AND id_digest IS NULL"
                withdrawals.withdraw_notes(condition, text_digest, patient.unit_id)
        has_other_copy = kinds == {Kind.NOTE_ID} and tables.find_note(
            "text_digest = ? AND id_digest IS NOT NULL", text_digest
        )
        # The store may hold the note from an export that named no patient.
        if not (has_other_copy or withdrawals.is_withdrawn(text)):
            withdrawals.withdraw_entries([text])
        return True

    def review_patient(self, record: NoteRecord, text_hash: bytes) -> None:
        """Ask if the skipped `record` has a withdrawn patient's note and an admitted number."""
        withdrawals, key = self._withdrawals, self._tables.key
        if withdrawals.is_empty or record.note_id is None or record.patient_id is None:
            return
        id_digest = key.digest_note_id(record.note_id)
        if self._restores_withdrawn:
            # A later version of a retracted note is admitted like the patient's other notes.
            if withdrawals.is_withdrawn(entry := (Kind.PATIENT_NOTE_ID, id_digest)):
                text = key.encrypt_hashes(text_hash) + key.digest_patient_id(record.patient_id)
                withdrawals.clear_entries([entry, (Kind.TEXT_OF_PATIENT, text)])
            return
        state = withdrawals.read_state((Kind.PATIENT_NOTE_ID, id_digest))
        if state is None and withdrawals.is_withdrawn((Kind.NOTE_ID, id_digest)):
            # The note may have been removed before its patient.
            state = withdrawals.has_only_withdrawn_owners(id_digest, text_hash)
        digest = key.digest_patient_id(record.patient_id)
        patient_state = withdrawals.read_state((Kind.PATIENT, digest))
        if (
            state
            and patient_state != 1
            and (patient_state is None or withdrawals.is_owner_withdrawn(id_digest))
            and withdrawals.is_evidence_of_withdrawal(id_digest, text_hash, digest)
            and not self._retractions.precedes_withdrawn_version(record)
            and (patient := self._patients.register_patient(record))
        ):
            self._patients.add_shared_note(record, patient, id_digest, total_count=0)

    def _review_text_match(self, record: NoteRecord, stored: StoredNote | None) -> list[Entry]:
        """Ask if the site's list erased another text of this note. Return any new entry."""
        withdrawals = self._withdrawals
        if record.note_id is None or stored is not None:
            return []
        id_digest = self._tables.key.digest_note_id(record.note_id)
        if not withdrawals.is_withdrawn(mark := (Kind.TEXT_MATCHED_NOTE_ID, id_digest)):
            return []
        withdrawals.clear_entries([mark])
        cause = "the site's list erased another text of this note, and does not name its identifier"
        if self._restores_withdrawn or is_double_entry_kept(record, cause):
            return []
        entries: list[Entry] = [(Kind.NOTE_ID, id_digest)]
        withdrawals.record_entries(entries)
        return entries

    def _is_other_note(self, record: NoteRecord, id_digest: bytes, patient: Unit | None) -> bool:
        """Ask if a removal matched by text, and gave `id_digest` to another patient's note."""
        tables = self._tables
        query = """SELECT kind, value FROM withdrawal_entries
            WHERE kind = ? AND value BETWEEN ? AND ? AND is_withdrawn"""
        parameters = (Kind.UNCONFIRMED_NOTE_ID, id_digest, id_digest + b"\xff" * DIGEST_BYTES)
        entry = tables.execute(query, parameters).fetchone()
        if entry is None or record.patient_id is None:
            return False
        entries = self._withdrawals.list_patient_entries(record.patient_id)
        entries += self._withdrawals.list_unit_entries(patient.unit_id) if patient else []
        if (Kind.PATIENT, entry[1][DIGEST_BYTES:]) in entries:
            return False
        self._withdrawals.clear_entries([entry])
        return is_double_entry_kept(
            record, "a removal gave this note identifier another patient and another text"
        )

    def _is_restored(self, note: StoredNote) -> bool:
        return self._withdrawals.read_state((Kind.PATIENT_NOTE_ID, note.id_digest or b"")) == 0

    def _is_original_kept(
        self, record: NoteRecord, entry: Entry, stored: StoredNote | None
    ) -> bool:
        """Ask if `entry` would erase `stored`, or may be from a double entry of format 3."""
        withdrawals, writer = self._withdrawals, self._tables.writer
        query = "SELECT 1 FROM withdrawal_entries WHERE kind = ? AND changed_ms < ?"
        if stored is None and (
            record.note_id is None
            or writer.read_setting("last_version_3_unit_id")
            or not withdrawals.is_from_version_3(entry)
            or not writer.read_integer(query, Kind.NOTE_ID, withdrawals.read_version_4_start_ms())
        ):
            return False
        if is_double_entry_kept(record):
            return True
        id_digest = self._tables.key.digest_note_id(record.note_id or "")
        withdrawals.record_entries([(Kind.NOTE_ID, id_digest)])
        return False

    def _skip_patient_note(
        self, record: NoteRecord, text_hash: bytes, stored: StoredNote | None
    ) -> None:
        """Record a note of a withdrawn patient, so that it is known under another number too."""
        withdrawals, key = self._withdrawals, self._tables.key
        patient_digest = key.digest_patient_id(record.patient_id or "")
        id_digest = None if record.note_id is None else key.digest_note_id(record.note_id)
        if id_digest is not None and not withdrawals.is_withdrawn((Kind.NOTE_ID, id_digest)):
            withdrawals.record_entries(
                [(Kind.PATIENT_NOTE_ID, id_digest), (Kind.NOTE_OWNER, id_digest + patient_digest)]
            )
        if id_digest is not None and not self._retractions.precedes_withdrawn_version(record):
            self._retractions.write_withdrawn_version(id_digest, record.version)
        entry = (Kind.TEXT_OF_PATIENT, key.encrypt_hashes(text_hash) + patient_digest)
        if stored is not None:
            # The stored note's patient may have merged into the withdrawn one.
            self._patients.withdraw_former_identifier(record, stored, text_hash)
        elif not withdrawals.is_withdrawn(entry):
            withdrawals.record_entries([entry])
            self._patients.compare_withdrawn_text(record, text_hash)


def is_double_entry_kept(
    record: NoteRecord,
    cause: str = "this patient's text was removed or retracted under another identifier or none",
) -> bool:
    answer = require_answer(
        record.answers,
        Question.DOUBLE_ENTRIES,
        record.format_location(),
        f"{cause}; pass --double-entries keep if that did not mean such notes, or else "
        "--double-entries erase",
    )
    return answer == DeletedNotes.KEEP
