"""Decides which identifiers are one patient, from the notes that move between them in an import."""

import functools
from collections.abc import Iterator

import msgspec

from parallax_walk.notes.answers import Answers, UncertainSourcesError
from parallax_walk.notes.digests import hash_folded_patient_id, hash_text, is_hash_held_out
from parallax_walk.notes.fhir_resources import replace_server_number, track_resource
from parallax_walk.notes.former_notes import FormerNotes
from parallax_walk.notes.note import LinkEvidence, NoteRecord, PatientLink
from parallax_walk.notes.patient_questions import PatientQuestions
from parallax_walk.notes.shared_notes import is_certain_merge
from parallax_walk.notes.source_answers import Question, SameText
from parallax_walk.notes.tables import StoredNote, Unit
from parallax_walk.notes.unconfirmed_merges import (
    UNKNOWN_NOTE_DIGEST,
    add_unconfirmed_merge,
    resolve_merge,
)
from parallax_walk.notes.withdrawals import Entry, Kind, Withdrawals

# With fewer, a held-out loss is mostly the variation between units.
MIN_HELD_OUT_UNIT_COUNT = 32
# The held-out share may grow by this factor to reach MIN_HELD_OUT_UNIT_COUNT.
_MAX_HELD_OUT_FRACTION_FACTOR = 2.5
_WITHDRAWN_UNIT_ID = 0
# If more patients move to one record number in one import, it may be a placeholder such as 0.
_MAX_UNASKED_SOURCE_COUNT = 2
_CACHED_PATIENT_COUNT = 1 << 16

_TEMPORARY_TABLES = (
    # The patients that this import names, with each file that does.
    "named (unit_id, file_index, PRIMARY KEY (unit_id, file_index)) WITHOUT ROWID",
    "moved_notes (id_digest, source, target, UNIQUE (source, id_digest, target))",
    # What suggests that patient `source` is now `target`: a note that has moved, a text that only
    # `source` had, or a note identifier that has both another text and another patient.
    """evidence (kind, source, target, note_count, location, file_index,
        PRIMARY KEY (kind, source, target)) WITHOUT ROWID""",
    # The latest copy of a text that has passed from each holder to the next in a later file.
    "copies (text_digest BLOB PRIMARY KEY, source, target) WITHOUT ROWID",
    # The pairs of units that a source states to be one patient.
    "links (source, target)",
    # A note that a unit shares with a withdrawn patient, one of `total_count` of its first owner.
    # `id_digest` is NULL if only the text is shared, and may be that of a FHIR Patient's id.
    "shared_notes (unit_id, id_digest, total_count, location, text_digest)",
)
_SPLIT_KINDS = (Kind.TRAINING_PATIENT, Kind.HELD_OUT_PATIENT)
_THIRD_HOLDER = """
SELECT 1 FROM notes AS own CROSS JOIN notes AS other USING (text_digest)
WHERE own.unit_id = ?1 AND other.unit_id NOT IN (?1, ?2)
    AND own.text_digest NOT IN (SELECT text_digest FROM copies)"""
_COMMON_FILE = """
SELECT file_index FROM named WHERE unit_id = ?
INTERSECT SELECT file_index FROM named WHERE unit_id = ?"""
# The notes of unit ?2 without an identifier whose text has the unit ?1 as its only other holder.
_EXCLUSIVE_COPY_COUNT = """
SELECT count(*) FROM notes AS own WHERE unit_id = ?2 AND +id_digest IS NULL
    AND EXISTS (SELECT 1 FROM notes WHERE text_digest = own.text_digest AND unit_id = ?1)
    AND NOT EXISTS (
        SELECT 1 FROM notes WHERE text_digest = own.text_digest AND unit_id NOT IN (?1, ?2))"""
# The notes of unit ?1 without an identifier whose text the unit ?2 also has without one.
_COPIED_TEXT_COUNT = """
SELECT count(*) FROM notes AS own WHERE unit_id = ?1 AND +id_digest IS NULL AND EXISTS (
    SELECT 1 FROM notes WHERE text_digest = own.text_digest AND unit_id = ?2
        AND +id_digest IS NULL)"""
# The last holder of a text, if they have copied several texts in an earlier file.
_LATEST_HOLDER = """
SELECT target FROM copies CROSS JOIN evidence USING (source, target)
WHERE text_digest = ? AND kind = 'text' AND note_count > 1 AND file_index < ?"""
# The first of a text's only two holders, if the second has copied their texts in an earlier file.
_COPIED_HOLDER = """
WITH holders AS (SELECT unit_id FROM notes WHERE text_digest = ?1 LIMIT 3)
SELECT source FROM evidence WHERE (SELECT count(*) FROM holders) = 2
    AND kind = 'text' AND source IN holders AND target IN holders
    AND note_count > 1 AND file_index < ?2"""
# A text that a further patient has is a template.
_SHARED_NOTES = """
SELECT unit_id, count(DISTINCT id_digest), max(total_count), min(location)
FROM shared_notes AS shared WHERE id_digest IS NOT NULL OR NOT EXISTS (
    SELECT 1 FROM notes WHERE text_digest = shared.text_digest AND unit_id != shared.unit_id)
GROUP BY unit_id"""
_NEW_PATIENT_SPLITS = """
CREATE TEMPORARY TABLE splits AS
SELECT unit_id, min(notes.is_held_out) AS lowest, max(notes.is_held_out) AS highest,
    units.is_held_out AS initial
FROM pending CROSS JOIN notes USING (note_id) CROSS JOIN units USING (unit_id)
WHERE unit_id > ? AND notes.is_held_out IS NOT NULL AND text_digest NOT IN withheld_texts
GROUP BY unit_id"""


class PatientTracker:
    """Valid for one import, which ends with `resolve_patients`."""

    def __init__(
        self, withdrawals: Withdrawals, answers: Answers, held_out_fraction: float
    ) -> None:
        self._withdrawals, self._tables = withdrawals, withdrawals.tables
        self._answers, self._held_out_fraction = answers, held_out_fraction
        self._read_integer = self._tables.writer.read_integer
        self._last_old_unit_id = self._read_integer("SELECT max(unit_id) FROM units")
        self._last_old_note_id = self._tables.last_note_id
        self._former_notes = FormerNotes(self._tables)
        self._questions = PatientQuestions(answers)
        # The pairs of units whose equal texts may be templates, however many they are.
        self._doubtful_pairs: set[tuple[int, int]] = set()
        # The new numbers that this import has withdrawn, because they had a withdrawn note.
        self._newly_withdrawn_digests: set[bytes] = set()
        self._restored_hashes: set[bytes] = set()
        # The merged FHIR Patients without a record number. A later file may have their former one.
        self._merged_resources: list[PatientLink] = []
        # By the digests of the former and the current record number.
        self._doubtful_links: dict[tuple[bytes, bytes, LinkEvidence], PatientLink] = {}
        # By the digest of a FHIR Patient's record number, those of its others in the same history.
        self._history_numbers: dict[bytes, set[bytes]] = {}
        # By `resource_id`, the digest of each FHIR Patient's last record number in this import.
        self._resource_numbers: dict[str, bytes] = {}
        # By unit, the withdrawn patients who had each of its withdrawn texts.
        self._common_owners: dict[int, set[bytes]] = {}
        for table in _TEMPORARY_TABLES:
            self._tables.execute(f"CREATE TEMPORARY TABLE {table}")
        # An identifier keeps its unit until `resolve_patients`.
        self._get_unit = functools.lru_cache(_CACHED_PATIENT_COUNT)(self._register_identifier)
        # Only a removal asks about a merge of format version 3.
        query = "SELECT digest, source_id FROM unconfirmed_merges WHERE id_digest != ?"
        self._unconfirmed_merges = dict(self._tables.execute(query, (UNKNOWN_NOTE_DIGEST,)))
        self._unnamed_suspended_ids = set(self._list_suspended_units())

    def register_patient(self, record: NoteRecord) -> Unit | None:
        """Return the unit of the record's patient, which is created if needed."""
        unit = self._get_unit(record.patient_id, record.file_index)
        if unit is not None:
            self._review_suspension(record, unit)
        return unit

    def review_merge(self, record: NoteRecord) -> None:
        """Call it for a new note. Under a merged number, it suggests two patients."""
        if not self._unconfirmed_merges or record.patient_id is None:
            return
        digest = self._tables.key.digest_patient_id(record.patient_id)
        if digest not in self._unconfirmed_merges:
            return
        withdrawals = self._withdrawals
        entry, folded_entry = withdrawals.list_patient_entries(record.patient_id)
        other_entries = set(withdrawals.find_entries(record, hash_text(record.text))) - {entry}
        # Only a request that names this number records `folded_entry`.
        if other_entries or all(map(withdrawals.is_withdrawn, (entry, folded_entry))):
            return
        is_same_patient = self._questions.is_move_a_merge(record.format_location())
        resolve_merge(withdrawals, self._unconfirmed_merges.pop(digest), is_same_patient)
        if not is_same_patient:
            withdrawals.clear_entries([entry])
        self._get_unit.cache_clear()

    def record_skipped_row(self, record: NoteRecord) -> None:
        """A row that stores no note still shows that its record number is in use."""
        if record.note_id:
            self._former_notes.delete_row(self._tables.key.digest_note_id(record.note_id))
        if self.find_patient(record.patient_id):
            self._get_unit(record.patient_id, record.file_index)

    def find_patient(self, patient_id: str | None) -> Unit | None:
        """Return the unit that now has the patient's notes."""
        if patient_id is None:
            return None
        tables, digest = self._tables, self._tables.key.digest_patient_id(patient_id)
        unit = tables.find_unit("digest = ?", digest)
        if unit is None:
            # A unit of format version 2 takes the first spelling that an import shows.
            folded_digest = tables.key.digest_hash(hash_folded_patient_id(patient_id))
            tables.execute("UPDATE units SET digest = ? WHERE digest = ?", (digest, folded_digest))
            unit = tables.find_unit("digest = ?", digest)
        return unit and tables.get_survivor(unit)

    def _register_identifier(self, patient_id: str | None, file_index: int = 0) -> Unit | None:
        if patient_id is None:
            return None
        tables, unit = self._tables, self.find_patient(patient_id)
        if unit is None:
            patient_hash = hash_folded_patient_id(patient_id)
            is_held_out = int(is_hash_held_out(patient_hash, self._held_out_fraction))
            folded_digest = None
            if sibling := tables.find_unit(
                "folded_digest = ?", tables.key.digest_hash(patient_hash)
            ):
                is_held_out, folded_digest = sibling.is_held_out, sibling.folded_digest
            digest = tables.key.digest_patient_id(patient_id)
            for split, kind in enumerate(() if self._withdrawals.is_empty else _SPLIT_KINDS):
                if self._withdrawals.is_withdrawn((kind, digest)):
                    is_held_out = split
            unit = tables.add_unit(digest, True, is_held_out, folded_digest)
        tables.execute("INSERT OR IGNORE INTO named VALUES (?, ?)", (unit.unit_id, file_index))
        return unit

    def add_text_unit(self, text_hash: bytes, text_digest: bytes) -> Unit:
        is_held_out = is_hash_held_out(text_hash, self._held_out_fraction)
        return self._tables.add_unit(text_digest, False, is_held_out)

    def record_link(self, link: PatientLink) -> None:
        if link.resource_id is not None:
            if link.evidence == LinkEvidence.DOUBTFUL:
                self._merged_resources.append(link)
            else:
                self._record_resource(link)
                digest = self._tables.key.digest_patient_id(link.patient_id)
                self._resource_numbers[link.resource_id] = digest
            return
        if link.evidence != LinkEvidence.STATED:
            former_digest, digest = map(
                self._tables.key.digest_patient_id, (link.former_patient_id, link.patient_id)
            )
            self._add_doubtful_link(former_digest, link)
            if link.is_in_one_history:
                self._history_numbers.setdefault(digest, set()).add(former_digest)
            return
        if link.last_unit_id is not None:
            digest = self._tables.key.digest_patient_id(link.former_patient_id)
            unit = self._tables.find_unit("digest = ?", digest)
            is_earlier = unit is not None and unit.unit_id <= link.last_unit_id
            if not is_earlier and (
                unit or not self._withdrawals.is_withdrawn((Kind.PATIENT, digest))
            ):
                return
        self.link_units(
            *filter(None, map(self._get_unit, (link.former_patient_id, link.patient_id)))
        )

    def _record_resource(self, link: PatientLink) -> None:
        is_withdrawn = self._withdrawals.is_withdrawn
        resource = track_resource(self._withdrawals, link)
        if link.resource_server is not None:
            change = msgspec.structs.replace(link, evidence=LinkEvidence.CHANGED_NUMBER)
            self._add_doubtful_link(replace_server_number(self._tables, link), change)
            if not link.resource_server:
                self._add_doubtful_link(resource.former_digest, change)
        if link.evidence != LinkEvidence.STATED:
            self._add_doubtful_link(resource.withdrawn_digest, link)
            self._add_doubtful_link(resource.former_digest, link)
        # With `withdrawn_digest`, a source that numbers its resources anew would always be asked.
        elif (
            resource.former_digest
            and is_withdrawn((Kind.PATIENT, resource.former_digest))
            and not is_withdrawn(
                (Kind.PATIENT, self._tables.key.digest_patient_id(link.patient_id))
            )
        ):
            record = NoteRecord(b"", link.patient_id, file=link.file, position=link.position)
            if unit := self.register_patient(record):
                self.add_shared_note(record, unit, resource.digest, total_count=0)

    def _add_doubtful_link(self, former_digest: bytes | None, link: PatientLink) -> None:
        digest = self._tables.key.digest_patient_id(link.patient_id)
        if former_digest and former_digest != digest:
            self._doubtful_links.setdefault((former_digest, digest, link.evidence), link)

    def _discard_unlisted_links(self, current_digests: set[bytes]) -> None:
        """Call it before `--moved-notes` withdraws a number.

        The question omits a SAME_RESOURCE link without a withdrawn number, so the answer must not
        apply to it if its former number may be another server's, or is in `current_digests`.
        """
        is_withdrawn = self._withdrawals.is_withdrawn
        for (former_digest, digest, evidence), link in list(self._doubtful_links.items()):
            if (
                evidence == LinkEvidence.SAME_RESOURCE
                and (link.resource_server or former_digest in current_digests)
                and not any(is_withdrawn((Kind.PATIENT, item)) for item in (former_digest, digest))
            ):
                del self._doubtful_links[former_digest, digest, evidence]

    def _check_competing_links(self, current_digests: set[bytes]) -> None:
        """Raise if one answer would decide a history's former number and another export's."""
        former_digests: dict[bytes, dict[bytes, PatientLink]] = {}
        for former_digest, digest, link in self._list_doubtful_links(current_digests):
            if digest in self._history_numbers and self._is_undecided(former_digest, digest, link):
                former_digests.setdefault(digest, {})[former_digest] = link
        for digest, links in former_digests.items():
            own_digests, new_digests = set[bytes](), {digest}
            while new_digests:
                own_digests.add(item := new_digests.pop())
                new_digests |= self._history_numbers.get(item, set()) - own_digests
            own_patients = set(map(self._get_survivor_digest, own_digests & links.keys()))
            for former_digest, link in links.items():
                if own_patients and self._get_survivor_digest(former_digest) not in own_patients:
                    raise UncertainSourcesError(
                        f"{link.file!r}, {link.position}",
                        "this Patient has one former record number in its history and another in a "
                        "different export, and one --moved-notes answer cannot decide both; if the "
                        "exports are of two servers, import this one in its own run with "
                        "--note-id-prefix NAME, or else first import each earlier version of this "
                        "Patient in its own run, oldest first",
                    )

    def _get_survivor_digest(self, digest: bytes) -> bytes:
        unit = self._tables.find_unit("digest = ?", digest)
        return self._tables.get_survivor(unit).digest if unit else digest

    def _list_doubtful_links(
        self, current_digests: set[bytes]
    ) -> Iterator[tuple[bytes, bytes, PatientLink]]:
        """Omit a changed number whose former one is in `current_digests`."""
        for (former_digest, digest, evidence), link in self._doubtful_links.items():
            if evidence != LinkEvidence.CHANGED_NUMBER or former_digest not in current_digests:
                yield former_digest, digest, link

    def _is_undecided(self, former_digest: bytes, digest: bytes, link: PatientLink) -> bool:
        """Whether only `--moved-notes` can say if the two numbers are one patient."""
        tables, withdrawals = self._tables, self._withdrawals
        is_former_withdrawn = withdrawals.is_withdrawn((Kind.PATIENT, former_digest))
        has_same_state = is_former_withdrawn == withdrawals.is_withdrawn((Kind.PATIENT, digest))
        if withdrawals.is_withdrawn(_build_denial(former_digest, digest)) or (
            has_same_state and (is_former_withdrawn or link.evidence == LinkEvidence.SAME_RESOURCE)
        ):
            return False
        source = tables.find_unit("digest = ?", former_digest)
        if (
            source is None
            and not is_former_withdrawn
            and link.evidence in (LinkEvidence.SAME_RESOURCE, LinkEvidence.CHANGED_NUMBER)
        ):
            return False
        return not (source and tables.get_survivor(source) == self.find_patient(link.patient_id))

    def _resolve_doubtful_link(
        self, former_digest: bytes, digest: bytes, link: PatientLink
    ) -> bool:
        """Ask whether the two numbers are one patient, and return whether they were merged."""
        if not self._is_undecided(former_digest, digest, link):
            return False
        if not self._questions.is_link_a_merge(f"{link.file!r}, {link.position}"):
            self._withdrawals.record_entries([_build_denial(former_digest, digest)])
            return False
        source = self._tables.find_unit("digest = ?", former_digest)
        source = source or self._tables.add_unit(former_digest, True, False)
        target = self._register_identifier(link.patient_id)
        return target is not None and self._merge_units(source.unit_id, target.unit_id)

    def _resolve_ambiguous_subjects(self) -> int:
        """Return the number of merges. Raise UncertainSourcesError if a subject is two patients."""
        merged_count = 0
        for (former_digest, digest, evidence), link in self._doubtful_links.items():
            if evidence != LinkEvidence.AMBIGUOUS_SUBJECT:
                continue
            entries = [(Kind.PATIENT, former_digest), (Kind.PATIENT, digest)]
            if all(map(self._withdrawals.is_withdrawn, entries)):
                continue
            merged_count += self._resolve_doubtful_link(former_digest, digest, link)
            patient = self.find_patient(link.patient_id)
            if patient is None or patient != self.find_patient(link.former_patient_id):
                raise UncertainSourcesError(
                    f"{link.file!r}, {link.position}",
                    "Patient resources with the referenced id have different record numbers; give "
                    "each export its own directory with the Patient of each document, or pass "
                    "--moved-notes same-patient once if all are of one server, every such number "
                    "has changed, and no run has answered other-patient for it",
                )
        return merged_count

    def link_units(self, source: Unit, target: Unit) -> None:
        self._tables.execute("INSERT INTO links VALUES (?, ?)", (source.unit_id, target.unit_id))

    def record_move(self, record: NoteRecord, source: Unit, target: Unit, is_amended: bool) -> None:
        is_sibling = (
            source.folded_digest is not None and source.folded_digest == target.folded_digest
        )
        if source.is_patient and not is_sibling:
            self._review_suspension(record, source)
            if record.note_id is not None:
                row = (
                    self._tables.key.digest_note_id(record.note_id),
                    source.unit_id,
                    target.unit_id,
                )
                self._tables.execute("REPLACE INTO moved_notes VALUES (?, ?, ?)", row)
            if is_amended:
                self.record_conflict(record, source, target)
            if not is_amended or record.answers.trusts_note_ids:
                self._add_evidence("move", source.unit_id, target.unit_id, record)

    def record_conflict(self, record: NoteRecord, source: Unit, target: Unit | None) -> None:
        if not record.answers.trusts_note_ids:
            self._add_evidence("conflict", source.unit_id, target.unit_id if target else -1, record)

    def compare_text(
        self, record: NoteRecord, patient: Unit, holder: StoredNote | None, text_hash: bytes
    ) -> None:
        """Call it for a patient's new note. `holder` is any stored note with the same text."""
        tables, withdrawals = self._tables, self._withdrawals
        if holder is None:
            entry = (Kind.TEXT_WITHOUT_PATIENT, tables.key.encrypt_hashes(text_hash))
            if not withdrawals.is_empty and withdrawals.is_withdrawn(entry):
                self._compare_owners(record, patient, text_hash)
        elif holder.unit_id != patient.unit_id:
            condition = "text_digest = ? AND unit_id != ?"
            if not tables.find_note(condition, holder.text_digest, holder.unit_id):
                self._add_evidence("text", holder.unit_id, patient.unit_id, record)
                if record.note_id is not None and holder.id_digest is not None:
                    self._doubtful_pairs.add((holder.unit_id, patient.unit_id))
                self._record_copy(holder.text_digest, holder.unit_id, patient.unit_id)
            else:
                self._compare_copied_text(record, patient.unit_id, holder.text_digest)

    def _compare_copied_text(self, record: NoteRecord, target: int, text_digest: bytes) -> None:
        """A text with several holders is a template, unless its patient's number changed again."""
        if record.note_id is None and target > self._last_old_unit_id:
            origin = self._read_integer(_COPIED_HOLDER, text_digest, record.file_index)
            if origin:
                self._add_evidence("text", origin, target, record)
        source = self._read_integer(_LATEST_HOLDER, text_digest, record.file_index)
        if source and record.note_id is None:
            self._add_evidence("text", source, target, record)
            self._record_copy(text_digest, source, target)
        else:
            self._tables.execute("DELETE FROM copies WHERE text_digest = ?", (text_digest,))

    def _record_copy(self, text_digest: bytes, source: int, target: int) -> None:
        self._tables.execute("REPLACE INTO copies VALUES (?, ?, ?)", (text_digest, source, target))

    def compare_former_owner(
        self, record: NoteRecord, patient: Unit, id_digest: bytes | None, text_digest: bytes
    ) -> None:
        """Call it before adding a note, which the previous directory may have had."""
        owner = self._former_notes.find_other_owner(patient, id_digest, text_digest)
        if owner and id_digest and self._is_withdrawn(owner.unit_id):
            self.add_shared_note(record, patient, id_digest, total_count=0)
        elif owner and id_digest:
            self.record_move(record, owner, patient, is_amended=False)
        elif owner and not self._tables.find_note("text_digest = ?", text_digest):
            self._add_evidence("text", owner.unit_id, patient.unit_id, record)

    def compare_restored_note(self, record: NoteRecord, text_hash: bytes) -> None:
        """Its patient's number may have changed while they were withdrawn."""
        if text_hash in self._restored_hashes:
            return
        self._restored_hashes.add(text_hash)
        id_digest = self._tables.key.digest_note_id(record.note_id or "")
        owners = [
            owner
            for digest, is_withdrawn in self._withdrawals.read_owner_states(text_hash).items()
            if is_withdrawn
            and not self._withdrawals.is_misfiled(id_digest, digest)
            and (owner := self._tables.find_unit("digest = ?", digest))
        ]
        # A text of several withdrawn patients is a template.
        if len({self._get_survivor_id(owner.unit_id) for owner in owners}) > 1:
            return
        for owner in owners:
            if patient := self.register_patient(record):
                self._add_evidence("restoration", owner.unit_id, patient.unit_id, record)
                # This entry shows that a removal named the number before it had notes.
                if self._withdrawals.read_state((Kind.UNMATCHED, patient.digest)) is not None:
                    self._doubtful_pairs.add((owner.unit_id, patient.unit_id))

    def compare_withdrawn_text(self, record: NoteRecord, text_hash: bytes) -> None:
        """Call it for a withdrawn patient's text that the patient did not have before."""
        condition = "text_digest = ?" + (" AND id_digest IS NULL" if record.note_id else "")
        holder = self._tables.find_note(condition, self._tables.key.digest_hash(text_hash))
        if holder and (patient := self.register_patient(record)):
            self.compare_text(record, patient, holder, text_hash)

    def withdraw_new_identifier(self, record: NoteRecord, text_hash: bytes) -> None:
        """`record` has the identifier of a withdrawn patient's note, and another patient."""
        withdrawals = self._withdrawals
        entry = (Kind.TEXT_WITHOUT_PATIENT, self._tables.key.encrypt_hashes(text_hash))
        patient = self.find_patient(record.patient_id)
        id_digest = self._tables.key.digest_note_id(record.note_id or "")
        patient_digest = self._tables.key.digest_patient_id(record.patient_id or "")
        if not withdrawals.is_evidence_of_withdrawal(id_digest, text_hash, patient_digest):
            return
        if not (withdrawals.is_withdrawn(entry) or record.answers.trusts_note_ids):
            self._add_withdrawn_conflict(record, self.register_patient(record))
        elif patient is None or not self._has_earlier_notes(patient):
            self._newly_withdrawn_digests.add(patient_digest)
            withdrawals.withdraw_entries(withdrawals.list_patient_entries(record.patient_id or ""))
        else:
            total_count = withdrawals.count_patient_texts(text_hash)
            self.add_shared_note(record, patient, id_digest, total_count)

    def withdraw_former_identifier(
        self, record: NoteRecord, stored: StoredNote, text_hash: bytes
    ) -> None:
        """`record` has a withdrawn patient, and the identifier of another unit's note."""
        owner = self._tables.get_unit(stored.unit_id)
        is_same_text = stored.text_digest == self._tables.key.digest_hash(text_hash)
        if not owner.is_patient:
            self._withdrawals.withdraw_unit(owner)
        elif is_same_text or record.answers.trusts_note_ids:
            # A row that repeats a corrected misfiling may be from an old export, so it asks.
            digest = self._tables.key.digest_patient_id(record.patient_id or "")
            if digest in self._newly_withdrawn_digests:
                self._questions.require_merge(record)
            is_misfiled = self._withdrawals.is_misfiled(stored.id_digest, digest)
            total_count = 0 if is_misfiled else self._count_notes(owner.unit_id)
            # In a restored store, the site's list may already say that the owner is not involved.
            if not self._withdrawals.is_misfiled(stored.id_digest, owner.digest):
                self.add_shared_note(record, owner, stored.id_digest, total_count)
            self._withdrawals.withdraw_notes("note_id = ?", stored.note_id)
        else:
            self._add_withdrawn_conflict(record, owner)

    def resolve_patients(self) -> int:
        """Merge units and select the splits of new ones. Return the number of merges."""
        links = self._tables.execute("SELECT DISTINCT * FROM links")
        merged_count = sum(self._merge_units(*link) for link in links)
        current_digests = set(self._resource_numbers.values())
        self._discard_unlisted_links(current_digests)
        # The notes of such a subject have moved, which must not count as evidence of a merge.
        merged_count += self._resolve_ambiguous_subjects()
        for row in self._list_evidence("restoration"):
            merged_count += self._resolve_restoration(*row)
        placeholder_ids = self._find_placeholder_units()
        for row in self._list_evidence("move"):
            merged_count += self._resolve_moves(*row, placeholder_ids)
        copying_ids = {target for _, target, count, _ in self._list_evidence("text") if count > 1}
        for row in self._list_evidence("text", order="file_index, source, target"):
            merged_count += self._resolve_same_texts(*row, copying_ids)
        for row in self._tables.execute(_SHARED_NOTES).fetchall():
            self._resolve_shared_notes(*row)
        for resource_link in self._merged_resources:
            self._record_resource(resource_link)
        self._check_competing_links(current_digests)
        # A merge may withdraw a number of a link that was already considered.
        while link_count := sum(
            self._resolve_doubtful_link(*item)
            for item in self._list_doubtful_links(current_digests)
        ):
            merged_count += link_count
        self._questions.check_answers()
        for row in self._list_evidence("conflict"):
            self._check_conflict(*row)
        self._record_misfiled_notes()
        self._select_splits()
        for unit_id in self._list_suspended_units():
            self._tables.withhold_notes(self._tables.get_unit(unit_id))
        query = """SELECT is_held_out, digest FROM splits CROSS JOIN units USING (unit_id)
            WHERE is_patient AND is_held_out != initial"""
        # The site's list keeps these splits for a directory that has no predecessor.
        self._withdrawals.record_entries(
            (_SPLIT_KINDS[split], digest) for split, digest in self._tables.execute(query)
        )
        return merged_count

    def _compare_owners(self, record: NoteRecord, patient: Unit, text_hash: bytes) -> None:
        """`record` has a withdrawn text. It shows nothing if that text's patients remain."""
        states = self._withdrawals.read_owner_states(text_hash)
        owners = {digest for digest, is_withdrawn in states.items() if is_withdrawn}
        if states and not owners:
            return
        self._add_evidence("text", _WITHDRAWN_UNIT_ID, patient.unit_id, record)
        common_owners = self._common_owners.setdefault(patient.unit_id, set(owners))
        common_owners &= owners
        if record.note_id is not None or not common_owners:
            self._doubtful_pairs.add((_WITHDRAWN_UNIT_ID, patient.unit_id))
        if owners and (
            record.note_id is None or self._withdrawals.count_patient_texts(text_hash) == 1
        ):
            self.add_shared_note(record, patient, None, 1)

    def _find_placeholder_units(self) -> set[int]:
        """Return the units that have emptied more than _MAX_UNASKED_SOURCE_COUNT other patients."""
        sources: dict[int, set[int]] = {}
        for source, target, *_ in self._list_evidence("move"):
            survivor_id = self._get_survivor_id(source)
            if survivor_id != self._get_survivor_id(target) and not self._count_notes(source):
                sources.setdefault(target, set()).add(survivor_id)
        return {target for target, ids in sources.items() if len(ids) > _MAX_UNASKED_SOURCE_COUNT}

    def _resolve_moves(
        self, source: int, target: int, note_count: int, location: str, placeholder_ids: set[int]
    ) -> bool:
        moves = "FROM evidence WHERE kind = 'move' AND source = ?"
        query = f"SELECT count(*), min(file_index) {moves}"
        [(target_count, file_index)] = self._tables.execute(query, (source,))
        has_notes = self._count_notes(source) > 0
        # Only one target can be this patient. While `source` has notes, it is a new number.
        query = f"SELECT target {moves} ORDER BY target > ? DESC, note_count DESC, target DESC"
        main_target = self._read_integer(query, source, self._last_old_unit_id if has_notes else 0)
        if target != main_target or self._get_survivor_id(source) == self._get_survivor_id(target):
            return False
        if target_count > 1 and self._get_survivor_id(source) != source:
            return False
        # An earlier file may be the export of a night before the number changed.
        query = "SELECT 1 FROM named WHERE unit_id = ? AND file_index >= ?"
        is_in_use = self._read_integer(query, source, file_index)
        # A note that moves between two patients who both remain was filed wrongly.
        if has_notes and (is_in_use or target <= self._last_old_unit_id):
            return False
        is_answered = Question.MOVED_NOTES in self._answers.given
        query = "SELECT id_digest FROM moved_notes WHERE source = ? AND target = ?"
        moved_note = self._tables.execute(query, (source, target)).fetchone()
        denials = []
        if note_count == 1 and moved_note and not has_notes:
            denials = [(Kind.DENIED_MERGE, moved_note[0] + self._tables.get_unit(source).digest)]
        if target in placeholder_ids:
            self._questions.add_placeholder_warning()
        is_in_doubt = has_notes or target_count > 1 or target in placeholder_ids
        if is_in_doubt or (note_count == 1 and (is_in_use or is_answered)):
            if not self._questions.is_move_a_merge(location):
                self._withdrawals.record_entries(denials)
                return False
        elif denials:
            # A restored store repeats a move for which the site's list has the answer.
            if self._withdrawals.is_withdrawn(denials[0]):
                return False
            self._questions.add_optional_move(location)
            add_unconfirmed_merge(self._tables, source, moved_note[0])
        return self._merge_units(source, target)

    def _resolve_restoration(
        self, source: int, target: int, note_count: int, location: str
    ) -> bool:
        withdrawals = self._withdrawals
        total_count = withdrawals.count_owner_texts(self._tables.get_unit(source).digest)
        # The texts may be templates, above all if `target` was known before.
        is_new = target > self._last_old_unit_id and (source, target) not in self._doubtful_pairs
        evidence = (is_certain_merge(note_count, total_count), is_new)
        if not (all(evidence) or (any(evidence) and self._questions.is_move_a_merge(location))):
            return False
        withdrawals.clear_entries(withdrawals.list_unit_entries(self._get_survivor_id(source)))
        return self._merge_units(source, target)

    def _record_misfiled_notes(self) -> None:
        """The site's list keeps these for a backup that has the note under its former patient."""
        withdrawals = self._withdrawals
        for id_digest, *unit_ids in self._tables.execute(
            "SELECT * FROM moved_notes ORDER BY rowid"
        ):
            source, target = map(self._tables.get_unit, unit_ids)
            # A restored store repeats a move, and the list may already know the next one.
            if not withdrawals.is_misfiled(id_digest, source.digest):
                withdrawals.clear_entries([(Kind.MISFILED_NOTE, id_digest + target.digest)])
            if len(set(map(self._get_survivor_id, unit_ids))) > 1:
                numbers = withdrawals.list_unit_entries(self._get_survivor_id(source.unit_id))
                withdrawals.record_entries(
                    (Kind.MISFILED_NOTE, id_digest + digest) for _, digest in numbers
                )

    def _review_suspension(self, record: NoteRecord, unit: Unit) -> None:
        """Ask about a suspended unit at the first row that shows the operator who it is."""
        if unit.unit_id in self._unnamed_suspended_ids:
            self._unnamed_suspended_ids.remove(unit.unit_id)
            query = "SELECT id_digest FROM suspensions WHERE unit_id = ?"
            for (id_digest,) in self._tables.execute(query, (unit.unit_id,)):
                self.add_shared_note(record, unit, id_digest, 0)

    def _list_suspended_units(self) -> list[int]:
        return [row[0] for row in self._tables.execute("SELECT DISTINCT unit_id FROM suspensions")]

    def _resolve_same_texts(
        self, source: int, target: int, match_count: int, location: str, copying_ids: set[int]
    ) -> bool:
        is_withdrawn = source == _WITHDRAWN_UNIT_ID
        if not is_withdrawn and self._get_survivor_id(source) == self._get_survivor_id(target):
            return False
        note_count = self._count_notes(target if is_withdrawn else self._get_survivor_id(source))
        if not is_withdrawn and not self._tables.get_unit(source).is_patient:
            return False
        min_match_count = 1 if self._is_withdrawn(target) else min(2, note_count)
        # With only one text that no third patient has, the others still suggest a changed number.
        if not is_withdrawn and target > self._last_old_unit_id and match_count < min_match_count:
            match_total = self._read_integer(_COPIED_TEXT_COUNT, source, target)
            min_match_count = 1 if match_total == note_count else min_match_count
        if note_count == 0 or match_count < min_match_count:
            return False
        # Beside a copy of one patient's texts, a single text of another patient is a template.
        if match_count == 1 and target in copying_ids:
            return False
        is_complete, is_named = match_count >= max(2, note_count), self._is_named(source)
        text_counts = [note_count]
        if is_withdrawn:
            text_counts = [*map(self._withdrawals.count_owner_texts, self._common_owners[target])]
        has_most_texts = any(is_certain_merge(match_count, count) for count in text_counts)
        is_complete = is_complete and has_most_texts
        # Two patients of one import may share templates, so only a full and exclusive copy counts.
        if (
            is_named
            and (not is_complete or self._read_integer(_THIRD_HOLDER, source, target))
            and not self._may_be_former_number(source, target)
        ):
            return False
        is_denied = self._answers.given.get(Question.SAME_TEXT) == SameText.OTHER_PATIENT
        is_in_doubt = is_named or (source, target) in self._doubtful_pairs
        if is_denied and has_most_texts and not is_in_doubt:
            # Such a copy is a changed number, and the option may have been meant for other rows.
            is_same_patient = self._questions.is_move_a_merge(location)
        else:
            is_same_patient = (is_complete and not is_in_doubt) or self._questions.is_same_patient(
                location, may_be_template=is_in_doubt or match_count == 1
            )
        if not is_same_patient:
            return False
        if is_withdrawn:
            self._withdrawals.withdraw_unit(self._tables.get_unit(target))
            return False
        return self._merge_units(source, target, has_copies=True)

    def _may_be_former_number(self, source: int, target: int) -> bool:
        """Whether the new `target` has mostly texts of `source`, and no file names both."""
        if target <= self._last_old_unit_id:
            return False
        if self._tables.execute(_COMMON_FILE, (source, target)).fetchone():
            return False
        copy_count = self._read_integer(_EXCLUSIVE_COPY_COUNT, source, target)
        return is_certain_merge(copy_count, self._count_notes(target))

    def _resolve_shared_notes(
        self, unit_id: int, shared_count: int, total_count: int, location: str
    ) -> None:
        """Withdraw the unit after a merge, and only the shared notes if they were filed wrongly."""
        withdrawals, survivor_id = self._withdrawals, self._get_survivor_id(unit_id)
        self._tables.execute("DELETE FROM suspensions WHERE unit_id = ?", (survivor_id,))
        is_merge = is_certain_merge(shared_count, total_count) or self._is_withdrawn(survivor_id)
        ask_question = (
            self._questions.is_move_a_merge if shared_count else self._questions.is_same_patient
        )
        query = "SELECT id_digest FROM shared_notes WHERE unit_id = ? AND id_digest IS NOT NULL"
        id_digests = [id_digest for (id_digest,) in self._tables.execute(query, (unit_id,))]
        # Without `total_count`, a restored patient's note may be one that the restoration omitted.
        states = map(withdrawals.read_state, withdrawals.list_unit_entries(survivor_id))
        has_other_owner = any(map(withdrawals.is_owner_withdrawn, id_digests))
        is_own_note = total_count == 0 and 0 in states and not has_other_owner
        if is_merge or (not is_own_note and ask_question(location)):
            withdrawals.withdraw_unit(self._tables.get_unit(survivor_id))
            return
        self._tables.release_notes(survivor_id)
        for id_digest in id_digests:
            if withdrawals.is_withdrawn((Kind.PATIENT_NOTE_ID, id_digest)):
                withdrawals.record_entries([(Kind.NOTE_ID, id_digest)])
            if withdrawals.is_withdrawn((Kind.NOTE_ID, id_digest)):
                withdrawals.record_entries([(Kind.PATIENT_NOTE_ID, id_digest)], is_withdrawn=False)

    def _check_conflict(self, source: int, target: int, _: int, location: str) -> None:
        """A conflict is settled if other notes of the import show that the patients are one."""
        if source == _WITHDRAWN_UNIT_ID:
            if self._is_withdrawn(target):
                return
        elif target > 0 and self._get_survivor_id(source) == self._get_survivor_id(target):
            return
        raise UncertainSourcesError(
            location,
            "a note with this identifier has another patient and another text; pass "
            "--trust-note-ids if it is the same note, --note-id-prefix NAME if this export numbers "
            "its notes separately, or --note-id-column '' if the column does not identify a note",
        )

    def _merge_units(self, source_id: int, target_id: int, has_copies: bool = False) -> bool:
        """With `has_copies`, equal texts are one note even if their identifiers differ."""
        tables = self._tables
        source_id, target_id = self._get_survivor_id(source_id), self._get_survivor_id(target_id)
        if source_id == target_id:
            return False
        if self._is_withdrawn(source_id) or self._is_withdrawn(target_id):
            for unit_id in (source_id, target_id):
                self._withdrawals.withdraw_unit(tables.get_unit(unit_id))
        source_digest, matched_ids = tables.get_unit(source_id).digest, set[int]()
        for note in tables.drain_notes("unit_id = ?", source_id):
            if note.id_digest and not self._withdrawals.is_misfiled(note.id_digest, source_digest):
                value = note.id_digest + tables.get_unit(target_id).digest
                self._withdrawals.clear_entries([(Kind.MISFILED_NOTE, value)])
            rows = tables.execute(
                """SELECT * FROM notes WHERE text_digest = ? AND unit_id = ? AND note_id > ?
                AND (id_digest IS NULL OR ?)""",
                (
                    note.text_digest,
                    target_id,
                    self._last_old_note_id,
                    has_copies or note.id_digest is None,
                ),
            ).fetchall()
            copies = filter(self._is_added_note, map(StoredNote._make, rows))
            copy = next((other for other in copies if other.note_id not in matched_ids), None)
            if copy is None or (note.id_digest is not None and self._is_added_note(note)):
                tables.move_note(note, target_id)
            else:
                if note.is_held_out is not None:
                    matched_ids.add(copy.note_id)
                    query = "UPDATE notes SET is_held_out = ? WHERE note_id = ?"
                    tables.execute(query, (note.is_held_out, copy.note_id))
                tables.delete_note(note)
        tables.execute(
            "UPDATE units SET successor_id = ?1 WHERE unit_id = ?2 OR successor_id = ?2",
            (target_id, source_id),
        )
        tables.execute(
            "UPDATE suspensions SET unit_id = ? WHERE unit_id = ?", (target_id, source_id)
        )
        return True

    def _is_added_note(self, note: StoredNote) -> bool:
        """Whether this import added `note`, and so gave it no split but that of its text."""
        if note.is_held_out is None or note.note_id <= self._last_old_note_id:
            return note.is_held_out is None
        condition = "digest = ? AND is_held_out = ?"
        return self._tables.find_unit(condition, note.text_digest, note.is_held_out) is not None

    def _select_splits(self) -> None:
        """A new patient takes the split of their notes that already have one.

        Those with notes in both are held out until the split has its share of the patients.
        """
        execute = self._tables.execute
        self._tables.mark_added_notes()
        execute(_NEW_PATIENT_SPLITS, (self._last_old_unit_id,))
        execute("CREATE INDEX splits_by_unit ON splits (unit_id)")
        execute(
            """UPDATE units
            SET is_held_out = (SELECT lowest FROM splits WHERE unit_id = units.unit_id)
            WHERE unit_id IN (SELECT unit_id FROM splits)"""
        )
        if not self._read_integer("SELECT 1 FROM splits WHERE lowest < highest"):
            return
        [(patient_count, held_out_count)] = execute(
            """SELECT count(*), total(is_held_out) FROM units
            WHERE is_patient AND successor_id IS NULL"""
        )
        share = self._held_out_fraction * patient_count
        target_count = max(
            share, min(MIN_HELD_OUT_UNIT_COUNT, _MAX_HELD_OUT_FRACTION_FACTOR * share)
        )
        execute(
            """UPDATE units SET is_held_out = 1 WHERE unit_id IN (
                SELECT unit_id FROM splits WHERE lowest < highest ORDER BY unit_id LIMIT ?)""",
            (max(0, round(target_count - held_out_count)),),
        )

    def _add_withdrawn_conflict(self, record: NoteRecord, unit: Unit | None) -> None:
        self._add_evidence("conflict", _WITHDRAWN_UNIT_ID, unit.unit_id if unit else -1, record)

    def add_shared_note(
        self, record: NoteRecord, unit: Unit, id_digest: bytes | None, total_count: int
    ) -> None:
        text_digest = self._tables.key.digest_hash(hash_text(record.text))
        row = (
            unit.unit_id,
            id_digest,
            total_count,
            self._questions.register_location(record),
            text_digest,
        )
        self._tables.execute("INSERT INTO shared_notes VALUES (?, ?, ?, ?, ?)", row)

    def _add_evidence(self, kind: str, source: int, target: int, record: NoteRecord) -> None:
        self._tables.execute(
            """INSERT INTO evidence VALUES (?, ?, ?, 1, ?, ?) ON CONFLICT (kind, source, target)
            DO UPDATE SET note_count = note_count + 1""",
            (kind, source, target, self._questions.register_location(record), record.file_index),
        )

    def _list_evidence(
        self, kind: str, order: str = "source, target"
    ) -> Iterator[tuple[int, int, int, str]]:
        query = "SELECT source, target, note_count, location FROM evidence WHERE kind = ?"
        return self._tables.execute(f"{query} ORDER BY {order}", (kind,))

    def _count_notes(self, unit_id: int) -> int:
        note_count = self._read_integer("SELECT count(*) FROM notes WHERE unit_id = ?", unit_id)
        return note_count + self._former_notes.count_notes(unit_id)

    def _is_withdrawn(self, unit_id: int) -> bool:
        entries = self._withdrawals.list_unit_entries(unit_id)
        return any(map(self._withdrawals.is_withdrawn, entries))

    def _has_earlier_notes(self, unit: Unit) -> bool:
        """Whether `unit` is older than this import, or has received a stored note."""
        return unit.unit_id <= self._last_old_unit_id or bool(
            self._tables.find_note(
                "unit_id = ? AND +note_id <= ?", unit.unit_id, self._last_old_note_id
            )
        )

    def _is_named(self, unit_id: int) -> bool:
        query = "SELECT 1 FROM named WHERE unit_id = ?"
        return unit_id > self._last_old_unit_id or bool(self._read_integer(query, unit_id))

    def _get_survivor_id(self, unit_id: int) -> int:
        return self._tables.get_unit(unit_id).successor_id or unit_id


def _build_denial(digest: bytes, other_digest: bytes) -> Entry:
    return Kind.DENIED_MERGE, b"".join(sorted((digest, other_digest)))
