"""Resolves the references between resources once the run has read all of them."""

import functools
import pickle
import sqlite3
from collections.abc import Iterator
from typing import NamedTuple

from parallax_walk.notes.changes import Link
from parallax_walk.notes.readers.fhir.patients import (
    UNIDENTIFIED_REASON,
    find_patient_id,
    get_subject_form,
    list_identifiers,
    list_old_numbers,
)
from parallax_walk.notes.readers.fhir.resources import Patient, PatientLink
from parallax_walk.notes.readers.fhir.servers import is_own_url
from parallax_walk.notes.readers.rows import NO_INTERVAL, BadRow, Interval, SourceNote
from parallax_walk.notes.readers.sources import Source, get_default_name

MAX_MERGE_DEPTH = 16
_OTHER_SERVER_REASON = (
    "links or replaces a URL that may be another server's; if it is not, make it relative, or "
    "pass --server-alias HOST once with its host"
)
_UNORDERED_LINK_REASON = (
    "another version of this Patient has other links, and nothing shows which is later; export "
    "each with meta.lastUpdated and meta.versionId, or only the latest"
)
_OTHER_FORM_REASON = (
    "links values of different identifier systems, which may equal other patients' numbers; pass "
    "--patient-system URL with the system of the record number"
)


class PatientVersion(NamedTuple):
    """`links` pairs each link with what its Bundle says about the other Patient."""

    position: str
    patient: Patient
    interval: Interval
    links: list[tuple[PatientLink, Patient]]


class PendingNote(NamedTuple):
    """A note whose patient is the Patient `subject_id`, or a deletion of the document at `url`."""

    note: SourceNote
    subject_id: str | None = None
    url: str | None = None


class FhirStage:
    _source: Source
    _key_prefix: str

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
        self._get_number = functools.lru_cache(maxsize=65536)(self._find_number)
        connection.execute("CREATE TABLE patients (id, file, row)")
        connection.execute("CREATE INDEX patients_by_id ON patients (id)")
        connection.execute("CREATE TABLE pending_notes (file, row)")

    def add_row(self, file: str, row: PatientVersion | PendingNote) -> None:
        data = pickle.dumps(row)
        if isinstance(row, PendingNote):
            self._connection.execute("INSERT INTO pending_notes VALUES (?, ?)", (file, data))
        else:
            key = row.patient.id and _get_resource_id(row.patient.id)
            self._connection.execute("INSERT INTO patients VALUES (?, ?, ?)", (key, file, data))

    def resolve_rows(self, source: Source) -> Iterator[tuple[str, SourceNote | BadRow | Link]]:
        self._source, prefix = source, source.contract.key_prefix
        # Named sources may share a prefix, although their servers share no Patient ids.
        is_named = source.name != get_default_name(source.contract.kind, prefix)
        self._key_prefix = f"{prefix}/{source.name}" if is_named else prefix
        if not source.options.is_removal:
            for file, data in self._connection.execute("SELECT file, row FROM patients"):
                yield from ((file, row) for row in self._read_links(pickle.loads(data)))
        for file, data in self._connection.execute("SELECT file, row FROM pending_notes"):
            note, subject_id, url = pickle.loads(data)
            note.patient_id = subject_id and self._get_number(subject_id)
            is_named = note.note_id and (note.is_deletion or source.options.is_removal)
            if not is_own_url(url, source):
                yield file, BadRow(note.position, _OTHER_SERVER_REASON, is_uncertain=True)
            elif note.patient_id or is_named:
                yield file, note
            else:
                yield file, BadRow(note.position, UNIDENTIFIED_REASON, is_uncertain=True)

    def _list_versions(self, reference: str) -> list[PatientVersion]:
        query, key = "SELECT row FROM patients WHERE id = ?", _get_resource_id(reference)
        return [pickle.loads(data) for (data,) in self._connection.execute(query, (key,))]

    def _find_number(self, reference: str, depth: int = 0) -> str | None:
        """Return a Patient's latest record number, or else that of the Patient that replaces it."""
        system, versions = self._source.contract.patient_system, self._list_versions(reference)
        numbered = [item for item in versions if list_identifiers(item.patient, system)]
        patients = [item.patient for item in _list_latest(numbered)]
        numbers = {find_patient_id(patient, system) for patient in patients}
        if len(numbers) > 1:
            numbers -= {old.value for item in patients for old in list_old_numbers(item, system)}
        if not numbered and depth < MAX_MERGE_DEPTH:
            numbers = {
                self._identify_patient(other, depth + 1)
                for version in _list_latest(versions)
                for link, other in version.links
                if link.type == "replaced-by" and is_own_url(link.other.reference, self._source)
            }
        return numbers.pop() if len(numbers) == 1 else None

    def _identify_patient(self, patient: Patient, depth: int = 0) -> str | None:
        number = find_patient_id(patient, self._source.contract.patient_system)
        return number or (patient.id and self._get_number(patient.id, depth))

    def _read_links(self, version: PatientVersion) -> Iterator[BadRow | Link]:
        """Every type of link between two Patient resources states that they are one person."""
        position, patient, interval, links = version
        source, system = self._source, self._source.contract.patient_system

        def create_link(reference: str | None, number: str, *same_numbers: str) -> Link:
            key = reference and f"{self._key_prefix}/Patient/{_get_resource_id(reference)}"
            return Link(source.name, key, number, same_numbers, *interval, "", position)

        if links and patient.id:
            latest = [item.patient for item in _list_latest(self._list_versions(patient.id))]
            if patient in latest and any(other.link != patient.link for other in latest):
                yield BadRow(position, _UNORDERED_LINK_REASON, is_uncertain=True)
                return
        number, same_numbers = self._identify_patient(patient), []
        for link, other in links:
            other_number = self._identify_patient(other)
            if not is_own_url(link.other.reference, source):
                yield BadRow(position, _OTHER_SERVER_REASON, is_uncertain=True)
            elif number and other_number:
                if system or _has_same_form(patient, other):
                    same_numbers.append(other_number)
                else:
                    yield BadRow(position, _OTHER_FORM_REASON, is_uncertain=True)
            elif not self._lacks_number(unnumbered := patient if other_number else other):
                reason = (
                    "a linked Patient has no identifier; include it, and check --patient-system"
                )
                yield BadRow(position, reason, link.type in ("replaces", "replaced-by"))
            elif known_number := number or other_number:
                # An earlier run may have seen a number for that id, about which the merge asks.
                link_record = create_link(unnumbered.id, known_number)
                link_record.min_version, link_record.max_version = NO_INTERVAL
                link_record.is_complete = False
                yield link_record
        if number is None:
            return
        old_identifiers = list_old_numbers(patient, system)
        if system or all(
            _has_same_form(patient, Patient(identifier=(i,))) for i in old_identifiers
        ):
            old_numbers = [
                item.value for item in old_identifiers if item.value and item.value != number
            ]
            statement = create_link(patient.id, number, *same_numbers, *old_numbers)
            if patient.id and not (system or source.contract.has_unique_ids):
                statement.systems = frozenset(
                    i.system for i in patient.identifier if i.system and i.use != "temp"
                )
            yield statement
            # If a later version drops an old number, the two numbers of this id are a question.
            yield from (create_link(patient.id, old_number) for old_number in old_numbers)
        else:
            yield BadRow(position, _OTHER_FORM_REASON, is_uncertain=True)

    def _lacks_number(self, patient: Patient) -> bool:
        """Whether the run has this Patient, and no version of it has a record number."""
        system, versions = (
            self._source.contract.patient_system,
            self._list_versions(patient.id or ""),
        )
        return bool(versions) and not any(list_identifiers(v.patient, system) for v in versions)


def _get_resource_id(reference: str) -> str:
    """SQLite rejects the lone surrogates of invalid text."""
    text = reference.partition("/_history/")[0].rpartition("/")[2]
    return text.encode(errors="backslashreplace").decode()


def _list_latest(versions: list[PatientVersion]) -> list[PatientVersion]:
    """Return those that no other certainly follows."""
    start = max((version.interval[0] for version in versions), default=b"")
    return [item for item in versions if item.interval[1] >= start or item.interval == NO_INTERVAL]


def _has_same_form(patient: Patient, other: Patient) -> bool:
    """A Patient that lists its id as the value of a system shows that the two forms agree."""
    forms = {get_subject_form(patient), get_subject_form(other)}
    id_forms = {
        get_subject_form(Patient(identifier=(item,)))
        for resource in (patient, other)
        for item in resource.identifier
        if item.value and item.value == resource.id
    }
    return len(forms - id_forms - ({"identifier"} if "id" not in forms else set())) <= 1
