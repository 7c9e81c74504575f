"""Detects FHIR subjects that format version 3 stored under another of their identifiers."""

import collections
import json

from parallax_walk.notes.answers import UncertainSourcesError
from parallax_walk.notes.note import NoteRecord, PatientForms, PatientLink
from parallax_walk.notes.patients import PatientTracker
from parallax_walk.notes.source_answers import SameText
from parallax_walk.notes.withdrawals import Kind, Withdrawals

# Continues with a source's `note_id_prefix`. The value is a JSON list of its replaced forms.
_SETTING_PREFIX = "earlier_subject_forms "


class EarlierSubjects:
    """Valid for one import. A source has kept its form if it mostly names patients of format 3."""

    def __init__(self, withdrawals: Withdrawals, patients: PatientTracker) -> None:
        self._withdrawals, self._tables, self._patients = withdrawals, withdrawals.tables, patients
        self._last_unit_id = self._tables.writer.read_setting("last_version_3_unit_id")
        # These four are by `note_id_prefix`.
        self._replaced_forms: dict[str, list[str]] = {
            name.removeprefix(_SETTING_PREFIX): json.loads(value)
            for name, value in self._tables.writer.read_rows("SELECT * FROM settings")
            if name.startswith(_SETTING_PREFIX)
        }
        self._candidates: dict[str, dict[object, PatientForms]] = collections.defaultdict(dict)
        self._subject_digests: dict[str, set[bytes]] = collections.defaultdict(set)
        self._earlier_digests: dict[str, set[bytes]] = collections.defaultdict(set)
        self._unanswered_links: list[PatientLink] = []

    def record_forms(self, forms: PatientForms) -> None:
        if self._may_have_changed(forms.note_id_prefix):
            key = frozenset(forms.values.items())
            if any(map(self._is_earlier_patient, forms.values.values())):
                self._candidates[forms.note_id_prefix].setdefault(key, forms)

    def record_subject(self, record: NoteRecord) -> None:
        source = record.answers.stored.key
        prefix = source.note_id_prefix or ""
        if source.names or record.patient_id is None or not self._may_have_changed(prefix):
            return
        digest = self._tables.key.digest_patient_id(record.patient_id)
        self._subject_digests[prefix].add(digest)
        if prefix not in self._replaced_forms and self._is_earlier_patient(record.patient_id):
            self._earlier_digests[prefix].add(digest)

    def link_patients(self, move_answer: str | None) -> None:
        """Call it before `resolve_patients`."""
        # In a new form, a value may equal an earlier patient's by coincidence.
        for prefix, digests in self._earlier_digests.items():
            if len(digests) > len({link.patient_id for _, link in self._list_links(prefix)}):
                self._write_replaced_forms(prefix, [])
        for prefix in self._candidates:
            links = self._list_links(prefix)
            if links and prefix not in self._replaced_forms:
                if move_answer is None:
                    self._unanswered_links += [link for _, link in links]
                    continue
                [(form, _)] = collections.Counter(form for form, _ in links).most_common(1)
                is_replaced = move_answer == SameText.SAME_PATIENT
                self._write_replaced_forms(prefix, [form] if is_replaced else [])
            for form, link in links:
                if form in self._replaced_forms[prefix]:
                    self._patients.record_link(link)

    def check_answers(self) -> None:
        """Call it after `resolve_patients`, in which moved notes may have merged each pair."""
        for link in self._unanswered_links:
            patient_ids = (link.former_patient_id, link.patient_id)
            former, current = map(self._tables.find_patient_unit, patient_ids)
            if current and former != current and not all(map(self._is_withdrawn, patient_ids)):
                raise UncertainSourcesError(
                    f"{link.file!r}, {link.position}",
                    "this new patient has another id or identifier that an earlier release stored; "
                    "pass --moved-notes same-patient if the export or --patient-system has changed "
                    "how subjects are named, or else --moved-notes other-patient",
                )

    def _list_links(self, prefix: str) -> list[tuple[str, PatientLink]]:
        """Return each link from an earlier patient to a subject, with the former's form."""
        digest_patient_id = self._tables.key.digest_patient_id
        return [
            (form, PatientLink(former_id, patient_id, position=forms.position, file=forms.file))
            for forms in self._candidates[prefix].values()
            for patient_id in forms.values.values()
            if digest_patient_id(patient_id) in self._subject_digests[prefix]
            and not self._is_earlier_patient(patient_id)
            for form, former_id in forms.values.items()
            if self._is_earlier_patient(former_id)
        ]

    def _may_have_changed(self, prefix: str) -> bool:
        return bool(self._last_unit_id) and self._replaced_forms.get(prefix) != []

    def _is_earlier_patient(self, patient_id: str) -> bool:
        digest = self._tables.key.digest_patient_id(patient_id)
        unit = self._tables.find_unit("digest = ? AND unit_id <= ?", digest, self._last_unit_id)
        return unit is not None or self._withdrawals.is_from_version_3((Kind.PATIENT, digest))

    def _is_withdrawn(self, patient_id: str) -> bool:
        digest = self._tables.key.digest_patient_id(patient_id)
        return self._withdrawals.is_withdrawn((Kind.PATIENT, digest))

    def _write_replaced_forms(self, prefix: str, forms: list[str]) -> None:
        self._replaced_forms[prefix] = forms
        self._tables.writer.write_setting(_SETTING_PREFIX + prefix, json.dumps(forms))
