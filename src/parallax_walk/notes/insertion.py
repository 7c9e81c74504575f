"""Applies the records of an export to a store: new notes, amendments, moves and retractions."""

from collections.abc import Iterable
from dataclasses import dataclass

from parallax_walk.notes.answers import Answers, UncertainSourcesError
from parallax_walk.notes.digests import hash_text
from parallax_walk.notes.document_servers import DocumentServers
from parallax_walk.notes.earlier_identifiers import IdentifierConverter
from parallax_walk.notes.earlier_subjects import EarlierSubjects
from parallax_walk.notes.former_notes import FormerNotes
from parallax_walk.notes.identifier_systems import check_identifier_systems, confirm_link
from parallax_walk.notes.note import (
    CURRENT_STATUSES,
    RETRACTED_STATUSES,
    NoteRecord,
    NoteStatus,
    PatientForms,
    PatientLink,
    SourceRecord,
    is_example,
)
from parallax_walk.notes.note_prefixes import register_prefix
from parallax_walk.notes.patients import PatientTracker
from parallax_walk.notes.replacements import Replacements
from parallax_walk.notes.retractions import Retractions, compare_record
from parallax_walk.notes.source_answers import Question
from parallax_walk.notes.tables import StoredNote, Unit
from parallax_walk.notes.text_forms import (
    inherit_earlier_split,
    list_form_entries,
    select_text_form,
)
from parallax_walk.notes.text_matches import TextMatches
from parallax_walk.notes.truncated_rows import TruncatedRows
from parallax_walk.notes.unconfirmed_merges import ReturnedNotes
from parallax_walk.notes.undated_deletions import (
    UndatedDeletions,
    encode_text_retraction_key,
    is_document_kept,
    is_kept_after_text_retraction,
    is_unordered_text_retraction,
)
from parallax_walk.notes.unreadable_versions import UNREADABLE_REASON, UnreadableVersions
from parallax_walk.notes.version_precision import VersionPrecision
from parallax_walk.notes.withdrawal_filter import WithdrawalFilter, is_double_entry_kept
from parallax_walk.notes.withdrawals import Kind, Withdrawals

_ANY_MATCH = """
SELECT 1 FROM notes WHERE id_digest = ?1
UNION ALL SELECT 1 FROM notes WHERE text_digest = ?2
UNION ALL SELECT 1 FROM units WHERE digest = ?2
UNION ALL SELECT 1 FROM retractions WHERE digest IN (?3, ?4, ?5, ?6) LIMIT 1"""


@dataclass
class InsertionCounts:
    """A moved or linked note is also a duplicate or amended."""

    added_count: int = 0
    duplicate_count: int = 0
    amended_count: int = 0
    outdated_count: int = 0
    retracted_count: int = 0
    moved_count: int = 0
    merged_patient_count: int = 0
    withdrawn_count: int = 0
    linked_count: int = 0
    withheld_count: int = 0
    removed_count: int = 0


class NoteImporter:
    """Valid for one transaction. Without versions, the later of two records prevails."""

    def __init__(
        self,
        withdrawals: Withdrawals,
        answers: Answers,
        held_out_fraction: float,
        restores_withdrawn: bool,
        ignores_versions: bool = False,
        skips_bad_rows: bool = False,
    ) -> None:
        self._withdrawals, self._tables = withdrawals, withdrawals.tables
        self._patients = PatientTracker(withdrawals, answers, held_out_fraction)
        self._former_notes = FormerNotes(self._tables)
        self._returned_notes = ReturnedNotes(withdrawals)
        self._answers, self._restores_withdrawn = answers, restores_withdrawn
        self._withdrawal_filter = WithdrawalFilter(withdrawals, self._patients, restores_withdrawn)
        self._ignores_versions, self._skips_bad_rows = ignores_versions, skips_bad_rows
        self._retractions = Retractions(self._tables)
        self._deletions = UndatedDeletions(self._retractions)
        self._matches = TextMatches(self._tables, self._retractions, self._patients.find_patient)
        self._precision = VersionPrecision(
            self._retractions, skips_bad_rows, self._is_moved, self._patients.find_patient
        )
        self._replacements = Replacements(withdrawals, self._retractions, self._patients)
        self._document_servers = DocumentServers(self._tables)
        self._unreadable_versions = UnreadableVersions(self._tables)
        self._truncated_rows = TruncatedRows(self._tables)
        self._converter = IdentifierConverter(withdrawals, self._patients.link_units)
        self._earlier_subjects = EarlierSubjects(withdrawals, self._patients)
        # By identifier, the location of each superseded text that is not the stored one.
        self._unmatched_supersessions: dict[bytes | None, str] = {}
        # The stored notes that a row has repeated, with the last file that did.
        self._tables.execute(
            "CREATE TEMPORARY TABLE repeated (note_id INTEGER PRIMARY KEY, file_index)"
        )
        self._counts = InsertionCounts()
        self._file: str | None = None
        self._last_note_id_before_file = self._last_old_note_id = self._tables.last_note_id

    def import_records(self, records: Iterable[SourceRecord]) -> InsertionCounts:
        """Raise UncertainSourcesError if a note or a patient cannot be identified."""
        mixed_links: list[PatientLink] = []
        for record in records:
            if isinstance(record, PatientForms):
                self._earlier_subjects.record_forms(record)
                continue
            if isinstance(record, PatientLink):
                self._converter.convert_patient(record.former_patient_id)
                self._converter.convert_patient(record.patient_id)
                if record.mixed_system is not None:
                    # Its target may be the subject of a later row.
                    mixed_links.append(record)
                elif confirm_link(self._withdrawals, record, self._answers):
                    self._patients.record_link(record)
                continue
            if record.file != self._file:
                self._file, self._last_note_id_before_file = record.file, self._tables.last_note_id
            self._earlier_subjects.record_subject(record)
            if other := self._replacements.find_other_target(record, self._skips_bad_rows):
                self._import_record(other)
            self._import_record(record)
        for record in self._matches.reinstate_records():
            self._counts.outdated_count -= 1
            self._import_record(record)
        self._document_servers.check_changes()
        for link in mixed_links:
            if confirm_link(self._withdrawals, link, self._answers):
                self._patients.record_link(link)
        self._withdrawal_filter.apply_deferred_records()
        self._truncated_rows.check_replaced_texts()
        self._deletions.check_answers()
        self._matches.check_answers()
        for id_digest, deletion in self._deletions.pending.items():
            stored = self._tables.find_note("id_digest = ?", id_digest)
            if self._deletions.confirm_deletion(deletion, id_digest, stored):
                self._retract_note(deletion, stored, id_digest, b"")
        self._unreadable_versions.check_stored_notes()
        if self._unmatched_supersessions and not self._skips_bad_rows:
            raise UncertainSourcesError(
                min(self._unmatched_supersessions.values()),
                "a superseded document has a stored identifier and another text; export its "
                "successor after it, erase the stored note with `parallax data remove --note-id`, "
                "or keep it with --skip-bad-rows",
            )
        self._earlier_subjects.link_patients(self._answers.given.get(Question.MOVED_NOTES))
        self._counts.merged_patient_count = self._patients.resolve_patients()
        self._earlier_subjects.check_answers()
        for replacement, note in self._replacements.list_deferred(self._skips_bad_rows):
            self._retract_note(replacement, note, note.id_digest, b"")
        self._check_merged_identifiers()
        self._replacements.check_unknown_targets()
        self._counts.withheld_count = self._tables.publish_changes()
        self._counts.removed_count = self._withdrawals.removed_count
        return self._counts

    def _import_record(self, record: NoteRecord) -> None:
        form_entries = list_form_entries(self._tables, record) if self._restores_withdrawn else []
        record.text = select_text_form(self._withdrawals, record)
        is_converted = self._converter.convert_record(record)
        if record.status not in CURRENT_STATUSES:
            self._patients.record_skipped_row(record)
        if record.status == NoteStatus.DRAFT:
            if record.precedes_deletion and record.note_id:
                digest = self._tables.key.digest_note_id(record.note_id)
                self._deletions.record_deleted_version(record, digest)
            return
        tables, counts, text_hash = self._tables, self._counts, hash_text(record.text)
        text_digest = tables.key.digest_hash(text_hash)
        id_digest = None if record.note_id is None else tables.key.digest_note_id(record.note_id)
        if id_digest is not None:
            self._document_servers.review_record(record, id_digest, text_digest)
        self._replacements.track_document(record, id_digest, text_digest)
        inherit_earlier_split(tables, record, text_digest)
        for entries in form_entries if record.status in CURRENT_STATUSES else ():
            # The withdrawal filter clears the entries of the selected form.
            text = tables.key.encrypt_hashes(text_hash)
            self._withdrawals.clear_entries(
                item for item in entries if not item[1].startswith(text)
            )
        check_identifier_systems(tables, record)
        if id_digest is not None:
            is_confirmed = Question.ALLOWS_PREFIX_CHANGE in self._answers.given
            register_prefix(self._retractions, record, id_digest, is_confirmed)
        if record.joined_rows and id_digest:
            self._retractions.write_row_count(record, id_digest, text_digest)
        if record.status == NoteStatus.CURRENT and self._is_unknown(record, id_digest, text_digest):
            self._patients.review_merge(record)
            if self._withdrawal_filter.exclude_record(record, text_hash, None):
                counts.withdrawn_count += 1
            else:
                if self._restores_withdrawn:
                    self._patients.review_merge(record)
                self._returned_notes.track_note(record.patient_id, id_digest)
                patient = self._patients.register_patient(record)
                self._add_note(record, patient, None, None, id_digest, text_hash, text_digest)
            return
        stored = self._find_by_id(record, id_digest, is_converted)
        if record.status == NoteStatus.REPLACED and id_digest:
            if not self._replacements.confirm_replacement(record, id_digest, stored):
                return
            record.patient_id = None
        if stored is None and record.status not in CURRENT_STATUSES:
            self._withdrawal_filter.review_patient(record, text_hash)
        if stored and self._precedes_note(record, text_digest, stored):
            counts.outdated_count += 1
        elif record.status == NoteStatus.UNREADABLE:
            # Only a note that this file has added is known to be up to date.
            if stored and (
                stored.note_id <= self._last_note_id_before_file or stored.is_held_out is not None
            ):
                raise UncertainSourcesError(record.format_location(), UNREADABLE_REASON)
            if id_digest and record.version and not self._ignores_versions:
                self._unreadable_versions.add_record(record, id_digest)
        elif record.status == NoteStatus.DELETED and id_digest:
            self._deletions.add_deletion(record, id_digest)
        elif record.status in RETRACTED_STATUSES:
            if stored:
                self._truncated_rows.check_retraction(record, stored)
            if id_digest is None or self._deletions.confirm_retraction(record, id_digest, stored):
                stored = stored and self._withdrawal_filter.apply_preceding_moves(record, stored)
                self._retract_note(record, stored, id_digest, text_digest)
        elif self._withdrawal_filter.exclude_record(record, text_hash, stored):
            counts.withdrawn_count += 1
        elif self._is_outdated(record, stored, id_digest, text_digest):
            counts.outdated_count += 1
            if id_digest and stored is None:
                self._matches.record_skipped_row(record, id_digest, text_digest)
        else:
            self._unmatched_supersessions.pop(id_digest, None)
            self._store_note(record, stored, id_digest, text_hash, text_digest)

    def _precedes_note(self, record: NoteRecord, text_digest: bytes, stored: StoredNote) -> bool:
        if self._ignores_versions:
            return False
        return self._precision.precedes_note(record, text_digest, stored)

    def _is_moved(self, record: NoteRecord, stored: StoredNote) -> bool:
        """Whether `record` names another patient than the one who has `stored`."""
        owner = self._tables.get_unit(stored.unit_id)
        patient = self._patients.find_patient(record.patient_id)
        return record.patient_id is not None and bool(owner.is_patient) and owner != patient

    def _is_unknown(self, record: NoteRecord, id_digest: bytes | None, text_digest: bytes) -> bool:
        """Most records match nothing, and one statement shows that faster than four."""
        if self._tables.last_folded_note_id or id_digest in self._deletions.pending:
            return False
        if self._retractions.precedes_text_retraction(record, text_digest):
            return False
        retractions = self._retractions.list_digests(record, id_digest, text_digest)
        marker = encode_text_retraction_key(id_digest or b"")
        matches = self._tables.execute(_ANY_MATCH, (id_digest, text_digest, *retractions, marker))
        return matches.fetchone() is None

    def _find_by_id(
        self, record: NoteRecord, id_digest: bytes | None, is_converted: bool
    ) -> StoredNote | None:
        tables = self._tables
        if record.note_id is None:
            return None
        if not (tables.last_folded_note_id or is_converted):
            return tables.find_note("id_digest = ?", id_digest)
        # Format version 2 ignored the identifier's case, and kept every amended or moved copy.
        folded_digest = tables.key.digest_folded_note_id(record.note_id)
        query = "UPDATE notes SET id_digest = ? WHERE id_digest = ?"
        tables.execute(query, (id_digest, folded_digest))
        if newest := tables.find_note("id_digest = ? ORDER BY note_id DESC", id_digest):
            for note in tables.drain_notes(
                "id_digest = ? AND note_id < ?", id_digest, newest.note_id
            ):
                source, target = tables.get_unit(note.unit_id), tables.get_unit(newest.unit_id)
                if source != target and target.is_patient:
                    is_amended = note.text_digest != newest.text_digest
                    self._patients.record_move(record, source, target, is_amended)
                tables.delete_note(note)
                self._counts.amended_count += 1
        return tables.find_note("id_digest = ?", id_digest)

    def _store_note(
        self,
        record: NoteRecord,
        stored: StoredNote | None,
        id_digest: bytes | None,
        text_hash: bytes,
        text_digest: bytes,
    ) -> None:
        tables, patients = self._tables, self._patients
        if stored is None and id_digest is not None:
            patients.review_merge(record)
        self._returned_notes.track_note(record.patient_id, id_digest)
        patient = patients.register_patient(record)
        # The unit that this text was when an import named no patient for it.
        text_unit = tables.find_unit("digest = ?", text_digest)
        holder = tables.find_note("text_digest = ?", text_digest)
        if stored is None and holder is not None:
            stored = self._find_by_text(patient, text_unit, id_digest, text_digest)
        if stored is None:
            self._add_note(record, patient, text_unit, holder, id_digest, text_hash, text_digest)
            return
        unit_id, is_amended = stored.unit_id, stored.text_digest != text_digest
        self._truncated_rows.review_row(record, stored, patient)
        if is_amended:
            self._check_amendment(record, stored)
        if patient is not None and patient.unit_id != unit_id:
            source, unit_id = tables.get_unit(unit_id), patient.unit_id
            self._counts.moved_count += source.is_patient
            self._counts.linked_count += not source.is_patient
            patients.record_move(record, source, patient, is_amended)
        version = record.version or (None if self._ignores_versions else stored.version)
        if is_amended:
            if stored.version is None and version is not None:
                self._retractions.add_replaced_text(stored)
            owner = tables.get_unit(unit_id)
            if not owner.is_patient and text_unit is None:
                tables.add_unit(text_digest, False, owner.is_held_out)
            tables.delete_note(stored)
            tables.add_note(
                unit_id, record.text, text_digest, id_digest, version, stored.is_held_out
            )
            self._counts.amended_count += 1
            return
        if unit_id != stored.unit_id:
            tables.move_note(stored, unit_id)
        identity = (stored.id_digest or id_digest, version)
        if identity != (stored.id_digest, stored.version):
            query = "UPDATE notes SET id_digest = ?, version = ? WHERE note_id = ?"
            tables.execute(query, (*identity, stored.note_id))
        tables.execute("REPLACE INTO repeated VALUES (?, ?)", (stored.note_id, record.file_index))
        self._counts.duplicate_count += 1

    def _add_note(
        self,
        record: NoteRecord,
        patient: Unit | None,
        text_unit: Unit | None,
        holder: StoredNote | None,
        id_digest: bytes | None,
        text_hash: bytes,
        text_digest: bytes,
    ) -> None:
        if id_digest is None and self._is_retracted_by_id(record, patient, text_digest):
            self._counts.outdated_count += 1
            return
        unit = patient or text_unit or self._patients.add_text_unit(text_hash, text_digest)
        if patient is not None:
            # An inherited split is that of one note, and not of each further copy of its text.
            is_template = text_unit and holder and self._tables.get_unit(holder.unit_id).is_patient
            if is_template and self._former_notes.is_new_note(patient, id_digest, text_digest):
                text_unit = None
            self._patients.compare_text(record, patient, holder, text_hash)
            self._patients.compare_former_owner(record, patient, id_digest, text_digest)
        split = patient and self._withdrawals.find_retained_split(patient, id_digest, text_digest)
        # In a replaced directory, `text_unit` may have the split of another patient's equal text.
        if split is None and text_unit:
            split = text_unit.is_held_out
        self._tables.add_note(
            unit.unit_id, record.text, text_digest, id_digest, record.version, split
        )
        self._counts.added_count += 1

    def _is_retracted_by_id(
        self, record: NoteRecord, patient: Unit | None, text_digest: bytes
    ) -> bool:
        """`record` has no identifier. It may be a retracted note, or the original of that entry."""
        retractions = self._retractions
        if not (digests := retractions.list_identified_texts(text_digest, patient)):
            return False
        if self._restores_withdrawn or is_double_entry_kept(record):
            for digest in digests:
                retractions.delete_row(digest)
            retractions.add_kept_copy(text_digest, patient.digest if patient else text_digest)
            return False
        digest, *_ = retractions.list_digests(record, None, text_digest)
        retractions.add_retraction(record, digest, None)
        return True

    def _find_by_text(
        self, patient: Unit | None, text_unit: Unit | None, id_digest: bytes | None, digest: bytes
    ) -> StoredNote | None:
        """Two notes with different identifiers are different notes, whatever their texts."""
        tables = self._tables
        condition = "text_digest = ?" + (" AND id_digest IS NULL" if id_digest else "")
        if patient is None:
            holder = tables.find_note("text_digest = ?", digest)
            return holder if holder and not (id_digest and holder.id_digest) else None
        for unit in filter(None, (patient, text_unit)):
            if note := tables.find_note(f"{condition} AND unit_id = ?", digest, unit.unit_id):
                return note
        if patient.folded_digest is None:
            return None
        # Format version 2 made one unit of the patients whose identifiers differ in case only.
        return tables.find_note(
            f"""{condition} AND note_id <= ?
            AND unit_id IN (SELECT unit_id FROM units WHERE folded_digest = ?)""",
            digest,
            tables.last_folded_note_id,
            patient.folded_digest,
        )

    def _check_amendment(self, record: NoteRecord, stored: StoredNote) -> None:
        is_from_this_file = stored.note_id > self._last_note_id_before_file
        query = "SELECT 1 FROM repeated WHERE note_id = ? AND file_index = ?"
        is_repeated = self._tables.writer.read_integer(query, stored.note_id, record.file_index)
        if (
            (is_from_this_file or is_repeated)
            and record is not self._deletions.recreating_record
            and compare_record(record, stored.version) <= 0
        ):
            raise UncertainSourcesError(
                record.format_location(),
                "rows of one file have the same note identifier and different texts; pass "
                "--line-column NAME to join them, --version-column NAME to keep the latest, or "
                "--note-id-column '' if they are separate notes",
            )
        stored_text = self._tables.read_text(stored)
        if (
            is_example(record.text) != is_example(stored_text)
            and not record.answers.trusts_note_ids
        ):
            raise UncertainSourcesError(
                record.format_location(),
                "a plain note and a supervised example have the same identifier; pass "
                "--note-id-prefix NAME to keep both, or --trust-note-ids if one replaces the other",
            )
        if (
            record.joined_rows
            and _may_lack_lines(record, stored_text)
            and not record.answers.get_answer(Question.HAS_COMPLETE_NOTES)
        ):
            raise UncertainSourcesError(
                record.format_location(),
                "this note has fewer lines than the stored one; export every line of a changed "
                "note, and pass --complete-notes if this export does",
            )
        # Without a patient, nothing shows that an identifier was used again for another note.
        if (
            record.patient_id is None
            and not is_from_this_file
            and not record.answers.trusts_note_ids
        ):
            raise UncertainSourcesError(
                record.format_location(),
                "a note with a stored identifier and no patient has another text; pass "
                "--trust-note-ids if such rows replace the stored notes, or --note-id-column '' if "
                "each export numbers its notes anew",
            )

    def _retract_note(
        self, record: NoteRecord, stored: StoredNote | None, id_digest: bytes | None, digest: bytes
    ) -> None:
        tables, patient = self._tables, self._patients.find_patient(record.patient_id)
        is_repeated = id_digest is None and self._retractions.has_text_retraction(record, digest)
        if id_digest is None:
            self._retractions.mark_multiple_retractions(record, digest)
        else:
            self._matches.delete_match(id_digest)
        is_new = self._record_retraction(record, stored, id_digest, digest)
        if (
            id_digest
            and stored is None
            and record.status == NoteStatus.RETRACTED
            and (match := self._matches.pop_other_copy(record, id_digest))
        ):
            retraction, note = match
            self._erase_note(retraction, note, None, note.text_digest)
        if stored is None and (patient or record.patient_id is None):
            text_unit = tables.find_unit("digest = ?", digest)
            stored = self._find_by_text(patient, text_unit, id_digest, digest)
        elif stored is None:
            stored = tables.find_note(
                "text_digest = ?1 AND unit_id = (SELECT unit_id FROM units WHERE digest = ?1)",
                digest,
            )
        if id_digest is None and stored:
            stored = self._matches.select_note(record, stored)
        if id_digest is None and self._retracts_other_note(record, stored, digest, is_repeated):
            return
        if stored is None or (id_digest and not is_new and self._retractions.is_kept_copy(stored)):
            return
        if self._precedes_note(record, digest, stored):
            self._counts.outdated_count += 1
            return
        if _retracts_text_only(record) and stored.text_digest != digest:
            if is_new and stored.note_id <= self._last_old_note_id:
                self._unmatched_supersessions[id_digest] = record.format_location()
            return
        owner = tables.get_unit(stored.unit_id)
        has_other_patient = record.patient_id is not None and owner.is_patient and owner != patient
        if has_other_patient and stored.text_digest != digest:
            self._patients.record_conflict(record, owner, patient)
        if id_digest is None and stored.id_digest is not None:
            self._retractions.increment_match_count(record, stored)
        self._erase_note(record, stored, id_digest, digest)
        # After a merge, a patient can have a text once from each number.
        condition = "text_digest = ? AND unit_id = ? AND id_digest IS NULL"
        if id_digest is None and (copy := tables.find_note(condition, digest, owner.unit_id)):
            self._retract_note(record, copy, None, digest)

    def _erase_note(
        self, record: NoteRecord, stored: StoredNote, id_digest: bytes | None, digest: bytes
    ) -> None:
        owner = self._tables.get_unit(stored.unit_id)
        self._deletions.record_preceding_version(record, stored)
        if id_digest is not None:
            self._retractions.add_identified_text(stored, owner)
        else:
            self._record_retraction(record, stored, stored.id_digest, digest)
            if stored.id_digest is not None:
                self._deletions.record_text_retraction(record, stored)
                self._matches.record_erasure(record, stored.id_digest, stored)
        self._withdrawals.retain_split(stored, owner)
        self._tables.delete_note(stored)
        self._counts.retracted_count += 1

    def _retracts_other_note(
        self, record: NoteRecord, stored: StoredNote | None, text_digest: bytes, is_repeated: bool
    ) -> bool:
        """Whether `stored` stays, because `record`, without an identifier, meant another note."""
        occurrence_count, match_count = self._retractions.count_occurrence(record, text_digest)
        if stored is None or stored.id_digest is None:
            return False
        # Unlike `match_count`, it does not depend on the record number.
        other_match_count = self._retractions.count_other_matches(record, stored)
        if not (is_repeated or other_match_count):
            return False
        match_count = max(match_count, other_match_count)
        query = "SELECT 1 FROM repeated WHERE note_id = ?"
        may_be_repetition = (
            (record.version is None or not match_count)
            and occurrence_count <= max(match_count, 1)
            and stored.note_id <= self._last_old_note_id
            and not self._tables.writer.read_integer(query, stored.note_id)
        )
        may_be_new_retraction = occurrence_count <= match_count and (
            self._retractions.has_match_in_other_file(record, text_digest)
            or (not other_match_count and compare_record(record, stored.version) == 0)
        )
        is_ambiguous = may_be_repetition or may_be_new_retraction
        if is_ambiguous and compare_record(record, stored.version) >= 0:
            is_kept = is_document_kept(record, "a repeated retraction without an identifier")
            if is_kept:
                self._retractions.write_other_matches(record, stored, max(match_count, 1))
            return is_kept
        return occurrence_count <= match_count

    def _record_retraction(
        self, record: NoteRecord, stored: StoredNote | None, id_digest: bytes | None, digest: bytes
    ) -> bool:
        """Return whether the retraction is new."""
        note_row, text_row, label_row = self._retractions.list_digests(record, id_digest, digest)
        row = label_row if record.status == NoteStatus.RESTRICTED else note_row
        # Without versions, no correction could follow a retraction of every text of the note.
        if _retracts_text_only(record) or is_unordered_text_retraction(record, stored):
            row = text_row
        is_new = self._retractions.add_retraction(record, row, stored)
        self._precision.record_retraction(record, row, None if self._ignores_versions else stored)
        return is_new

    def _is_outdated(
        self,
        record: NoteRecord,
        stored: StoredNote | None,
        id_digest: bytes | None,
        text_digest: bytes,
    ) -> bool:
        """An export that is older than a retraction or an amendment must not undo it."""
        if id_digest and stored is None:
            self._replacements.review_document(record, id_digest, self._restores_withdrawn)
        if id_digest and not self._restores_withdrawn:
            if self._deletions.is_deleted(record, id_digest, stored):
                return True
            if stored is None and self._retractions.apply_text_retraction(
                record, id_digest, text_digest, is_kept_after_text_retraction
            ):
                self._matches.record_exclusion(record, id_digest, text_digest)
                return True
            self._deletions.review_retraction(record, id_digest)
        # With `restores_withdrawn`, the later row prevails.
        self._deletions.pending.pop(id_digest or b"", None)
        digests = self._retractions.list_digests(record, id_digest, text_digest)
        if not self._restores_withdrawn and self._precision.precedes_retraction(
            record, digests[0], text_digest
        ):
            return True
        if not self._retractions.lift_retractions(record, digests, self._restores_withdrawn):
            return True
        if (
            id_digest
            and stored is None
            and self._deletions.precedes_retracted_text(
                record, id_digest, digests[1], self._restores_withdrawn
            )
        ):
            return True
        if stored and self._retractions.is_truncated_by_draft(record, stored):
            return True
        if record.version or stored is None or stored.version is None or self._ignores_versions:
            return False
        if stored.text_digest == text_digest and not self._is_moved(record, stored):
            return False
        if self._skips_bad_rows or self._retractions.is_text_replaced(stored, text_digest):
            return True
        raise UncertainSourcesError(
            record.format_location(),
            "this row has no version, and differs from a stored note that has one; pass "
            "--skip-bad-rows to keep the stored note, or --ignore-versions to replace it",
        )

    def _check_merged_identifiers(self) -> None:
        """Apply the withdrawals and retractions of texts under all numbers of a patient."""
        tables, withdrawals = self._tables, self._withdrawals
        query = """SELECT * FROM notes WHERE note_id IN (
                SELECT note_id FROM pending UNION ALL SELECT note_id FROM notes WHERE note_id > ?1)
            AND (+note_id > ?1 OR +id_digest IS NULL)
            AND EXISTS (SELECT 1 FROM units WHERE successor_id = notes.unit_id)"""
        for row in tables.execute(query, (self._last_old_note_id,)).fetchall():
            note = StoredNote(*row)
            text = tables.key.encrypt_hashes(hash_text(tables.read_text(note)))
            patients = [digest for _, digest in withdrawals.list_unit_entries(note.unit_id)]
            entries = [(Kind.TEXT_OF_PATIENT, text + digest) for digest in patients]
            if self._restores_withdrawn:
                withdrawals.clear_entries(entries)
            elif any(map(withdrawals.is_withdrawn, entries)):
                withdrawals.withdraw_notes("note_id = ?", note.note_id)
            elif note.id_digest is None and any(
                self._retractions.is_text_retracted(note, digest) for digest in patients
            ):
                tables.delete_note(note)
                self._counts.retracted_count += 1


def _retracts_text_only(record: NoteRecord) -> bool:
    return record.status == NoteStatus.SUPERSEDED and bool(record.text)


def _may_lack_lines(record: NoteRecord, stored_text: bytes) -> bool:
    """An export of changed rows alone repeats no stored row. A row may have several lines."""
    lines, stored_lines = record.text.split(b"\n"), stored_text.split(b"\n")
    repeats_line = any(
        line and line == other for line, other in zip(lines, stored_lines, strict=False)
    )
    if len(lines) >= len(stored_lines):
        return False
    known_lines = {line.strip() for line in stored_lines}
    repeats_row = any(
        all(line.strip() in known_lines for line in row) and b"\n".join(row) in stored_text
        for text in record.joined_rows
        if (row := text.strip().splitlines())
    )
    return not (repeats_line and repeats_row)
