"""Reads resources and Bundles. The order of their entries and pages has no meaning."""

import binascii
import functools
import re
from collections.abc import Iterator, Mapping, Sequence
from email.message import Message
from typing import Any, NamedTuple

import msgspec

from parallax_walk.notes.changes import FINAL_VERSION, NO_VERSION, Action, encode_time_version
from parallax_walk.notes.readers.fhir.patients import (
    UNIDENTIFIED_REASON,
    find_patient_id,
    get_subject_form,
    list_old_numbers,
    resolve_reference,
)
from parallax_walk.notes.readers.fhir.resources import (
    Bundle,
    Content,
    DocumentReference,
    Entry,
    OperationOutcome,
    Patient,
    Resource,
)
from parallax_walk.notes.readers.fhir.servers import check_server
from parallax_walk.notes.readers.fhir.staging import PatientVersion, PendingNote
from parallax_walk.notes.readers.rows import BadRow, Interval, SourceFileError, SourceNote
from parallax_walk.notes.readers.sources import Source
from parallax_walk.notes.readers.versions import MAX_SEQUENCE_NUMBER, parse_iso_time

FhirRow = SourceNote | BadRow | PatientVersion | PendingNote
MAX_BUNDLE_DEPTH = 4
_LAST_TIME = encode_time_version(2**63 - 1)
_FINAL_STATUSES = (None, "final", "amended", "corrected", "appended")
_DRAFT_STATUSES = ("preliminary", "partial", "registered")
# The HL7 confidentiality codes unrestricted, low, moderate and normal.
_UNRESTRICTED_LABELS = frozenset("ULMN")
_DOCUMENT_URL = re.compile(r"(?:.*/)?DocumentReference/([^/?]+)(?:/_history/.*)?")
_PATIENT_REQUEST = re.compile(r"(?:[^?]*/)?Patient[/?]")
_OTHER_RESOURCE = re.compile(r"(?!DocumentReference)[A-Z]\w+[/?]")
_MIXED_SUBJECTS_REASON = (
    "subjects of this source are named by id and by identifier, or by identifiers of two systems; "
    "include the Patient resources, and pass --patient-system URL with that of the record number"
)
_KEY_REMEDY = (
    "pass --unique-ids once if no two documents share such a value, or import them with --source "
    "NAME and --note-id-column ''"
)


class Context(NamedTuple):
    """What the enclosing Bundles and their entry say about a resource."""

    patients: Mapping[str, Patient] = {}
    action: Action = Action.UPSERT
    depth: int = 0
    # A Bundle repeats the restricting labels of its entries, which need not apply to the others.
    has_summary_label: bool = False
    time: str | None = None
    # A server ignores the id of a POST, so the sender may use it for another resource too.
    has_posted_id: bool = False


_NO_CONTEXT = Context()


class FhirReader:
    def __init__(self, source: Source) -> None:
        self._source, self._contract = source, source.contract
        self._is_removal = source.options.is_removal

    def read_resource(
        self, position: str, resource: dict[str, Any], context: Context = _NO_CONTEXT
    ) -> Iterator[FhirRow]:
        kind = resource.get("resourceType")
        try:
            if kind == "DocumentReference":
                document = msgspec.convert(resource, DocumentReference)
                yield from self._read_document(position, document, context)
            elif kind == "Bundle" and context.depth < MAX_BUNDLE_DEPTH:
                yield from self._read_bundle(position, msgspec.convert(resource, Bundle), context)
            elif kind == "Patient":
                patient = self._convert_patient(resource, context.has_posted_id)
                yield self._read_patient(position, patient, context)
            elif kind == "OperationOutcome" and any(
                issue.severity in ("fatal", "error")
                for issue in msgspec.convert(resource, OperationOutcome).issue
            ):
                reason = "an OperationOutcome reports an error, so the export may be incomplete"
                yield BadRow(position, reason, is_uncertain=not self._is_removal)
            else:
                # No import stores such a resource, so a removal has nothing to match.
                is_unrelated = self._is_removal and kind not in (None, "Bundle")
                yield BadRow(
                    position,
                    "resourceType is not DocumentReference",
                    is_decoration=is_unrelated or kind == "OperationOutcome",
                )
        except (msgspec.ValidationError, ValueError):
            reason = f"not a valid {kind}; check content[].attachment and meta.lastUpdated"
            yield BadRow(position, reason, is_uncertain=True)

    def _read_bundle(self, position: str, bundle: Bundle, context: Context) -> Iterator[FhirRow]:
        if not bundle.entry:
            yield BadRow(position, "Bundle has no entry", is_decoration=True)
        entries: dict[str, Entry] = {}
        for number, item in enumerate(bundle.entry, 1):
            try:
                entries[f"{position}, entry {number}"] = msgspec.convert(item, Entry)
            except msgspec.ValidationError:
                yield BadRow(f"{position}, entry {number}", "not a valid Bundle entry", True)
        labels = (
            bundle.list_labels() - _UNRESTRICTED_LABELS - self._contract.allowed_security_labels
        )
        is_summary = bool(labels) and not labels.difference(
            *(msgspec.convert(entry.resource, Resource).list_labels() for entry in entries.values())
        )
        if labels and not is_summary and len(entries) < len(bundle.entry):
            raise ValueError("the Bundle's label may be that of an invalid entry")
        restrictions = msgspec.structs.replace(bundle, meta=None) if is_summary else bundle
        patients = {**context.patients, **self._index_patients(bundle, list(entries.values()))}
        for position, entry in entries.items():
            method, url = entry.request.method, entry.request.url
            check_server(position, entry.full_url, self._source)
            check_server(position, url, self._source)
            if entry.full_url and _OTHER_RESOURCE.match(url) and entry.full_url.endswith(f"/{url}"):
                # All requests of a Bundle go to one server.
                base_url = entry.full_url.removesuffix(url)
                check_server(position, f"{base_url}DocumentReference/id", self._source)
            is_patch = entry.resource.get("resourceType") in (None, "Binary", "Parameters")
            if method == "DELETE":
                yield self._read_deletion(position, entry, bundle)
            elif method == "PATCH" and is_patch:
                is_uncertain = bool(_PATIENT_REQUEST.match(url)) or not _OTHER_RESOURCE.match(url)
                reason = (
                    "a PATCH is not applied, and may retract a note; export the changed resource"
                )
                yield BadRow(position, reason, is_uncertain)
            else:
                inner_context = Context(
                    patients,
                    self._apply_restrictions(context.action, restrictions, [entry]),
                    context.depth + 1,
                    is_summary or context.has_summary_label,
                    entry.response.last_modified,
                    _has_posted_id(entry, bundle),
                )
                yield from self.read_resource(position, entry.resource, inner_context)

    def _index_patients(self, bundle: Bundle, entries: list[Entry]) -> dict[str, Patient]:
        """Return the Patient that each reference within `bundle` means."""
        patients: dict[str, Patient] = {}
        for entry in entries:
            if entry.resource.get("resourceType") != "Patient":
                continue
            try:
                patient = self._convert_patient(entry.resource, _has_posted_id(entry, bundle))
            except msgspec.ValidationError:
                # `read_resource` reports it.
                resource_id = entry.resource.get("id")
                is_stable = isinstance(resource_id, str) and not _has_posted_id(entry, bundle)
                patient = Patient(resource_id if is_stable else None)
            for reference in (entry.full_url or "", f"Patient/{entry.resource.get('id')}"):
                # Of several versions, the stage selects the latest.
                has_versions = (
                    bundle.type == "history" or patients.get(reference, patient) != patient
                )
                patients[reference] = (
                    Patient(patient.id) if has_versions and patient.id else patient
                )
        return patients

    def _convert_patient(self, resource: dict[str, Any], has_posted_id: bool) -> Patient:
        patient, system = msgspec.convert(resource, Patient), self._contract.patient_system
        if has_posted_id and patient.id and patient.identifier and system is None:
            # Either may be the value that other exports use.
            return Patient(link=patient.link)
        if has_posted_id and system:
            patient.id = None
        return patient

    def _read_patient(self, position: str, patient: Patient, context: Context) -> PatientVersion:
        links = [
            (link, resolve_reference(link.other, self._contract.patient_system, context.patients))
            for link in patient.link
            if "RelatedPerson/" not in (link.other.reference or "")
        ]
        return PatientVersion(position, patient, patient.parse_interval(context.time), links)

    def _read_deletion(self, position: str, entry: Entry, bundle: Bundle) -> FhirRow:
        if _PATIENT_REQUEST.match(entry.request.url):
            reason = (
                "deletes a Patient, which may be a withdrawal or the end of a merge; for a "
                "withdrawal, first run `parallax data remove --patient`"
            )
            return BadRow(position, reason, is_uncertain=True)
        first = last = NO_VERSION
        bundle_time = bundle.timestamp or (bundle.meta.last_updated if bundle.meta else None)
        if time := entry.response.last_modified or bundle_time:
            try:
                first_us, last_us = parse_iso_time(time)
            except ValueError:
                reason = "a deletion's time is invalid; check response.lastModified and timestamp"
                return BadRow(position, reason, is_uncertain=True)
            self._source.record_zone(time)
            # A deletion is a version of its own, so its interval equals that of no document.
            last = encode_time_version(last_us, MAX_SEQUENCE_NUMBER + 1)
            # A history was assembled at some time after its entries.
            if entry.response.last_modified or bundle.type != "history":
                first = encode_time_version(first_us)
        return self._delete_url(position, entry.request.url, (first, last))

    def _delete_url(self, position: str, url: str, interval: Interval) -> FhirRow:
        if (match := _DOCUMENT_URL.fullmatch(url)) is None:
            reason = "deletes or replaces something other than DocumentReference/ID"
            return BadRow(position, reason, is_uncertain=not _OTHER_RESOURCE.match(url))
        if self._contract.columns.get("note_id") == "":
            reason = "retracts a document by its id, which --note-id-column '' keeps from the store"
            return BadRow(position, reason, is_uncertain=True)
        self._check_key_form(position, "id")
        note = SourceNote(position, self._source.name, "", None, match[1], Action.DELETE, interval)
        return PendingNote(note, url=url)

    def _check_key_form(self, position: str, form: str) -> None:
        self._contract.columns["note_id"] = "id"
        if not (self._source.match_property("key", form) or self._contract.has_unique_ids):
            raise SourceFileError(
                "the documents of this source do not all have an id, or all an identifier of one "
                f"system; {_KEY_REMEDY}",
                position,
            )

    def _read_key(self, position: str, document: DocumentReference, context: Context) -> str | None:
        if self._contract.columns.get("note_id") == "":
            return None
        if document.id:
            if context.has_posted_id and not (self._contract.has_unique_ids or self._is_removal):
                reason = f"the id of a posted document may be a placeholder; {_KEY_REMEDY}"
                raise SourceFileError(reason, position)
            self._check_key_form(position, "id")
            return document.id
        identifier = document.master_identifier or next(iter(document.identifier), None)
        if identifier and identifier.value:
            self._check_key_form(position, f"identifier {identifier.system or ''}".strip())
            return identifier.value
        self._source.match_property("key", "none")
        return None

    def _read_document(
        self, position: str, document: DocumentReference, context: Context
    ) -> Iterator[FhirRow]:
        row = SourceNote(position, self._source.name)
        row.note_id = self._read_key(position, document, context)
        row.interval = document.parse_interval(context.time)
        if time := (document.meta and document.meta.last_updated) or context.time:
            self._source.record_zone(time)
        is_in_error = "entered-in-error" in (document.status, document.doc_status)
        is_final = document.doc_status in _FINAL_STATUSES
        if not self._is_removal:
            row.action = self._apply_restrictions(context.action, document, document.content)
            if is_in_error or document.status == "superseded":
                row.action = Action.DELETE
            # A replacement takes effect whether or not the successor itself can be stored.
            if document.relates_to and is_final and not is_in_error:
                yield from self._read_replacements(row, document)
            if problem := _check_status(row, document, context):
                yield problem
                return
        is_deleted_by_key = row.is_deletion and row.note_id
        try:
            row.note = _read_attachment(document)
        except ValueError as error:
            if not is_deleted_by_key:
                yield BadRow(position, str(error), note=row)
                return
        if document.subject is None:
            yield row
            return
        system = self._contract.patient_system
        self._contract.columns.setdefault("patient", "subject")
        check_server(position, document.subject.reference, self._source)
        patient = resolve_reference(document.subject, system, context.patients, document.contained)
        is_contained = (document.subject.reference or "").startswith("#")
        if is_contained and (patient.link or list_old_numbers(patient, system)):
            yield self._read_patient(position, patient, context)
        row.patient_id = find_patient_id(patient, system)
        reason = None if row.patient_id else UNIDENTIFIED_REASON
        if row.patient_id and not system and not self._match_subject_form(patient):
            row.patient_id, reason = None, _MIXED_SUBJECTS_REASON
        if reason and system and patient.id:
            yield PendingNote(row, patient.id)
        else:
            yield BadRow(position, reason, True) if reason and not is_deleted_by_key else row

    def _match_subject_form(self, patient: Patient) -> bool:
        form, _, system = get_subject_form(patient).partition(" ")
        return self._source.match_property("subject", form) and (
            not system or self._source.match_property("subject system", system)
        )

    def _read_replacements(self, row: SourceNote, document: DocumentReference) -> Iterator[FhirRow]:
        # Only a revocation ends a replacement, so a later version of the target is a conflict.
        interval = (row.interval[0], _LAST_TIME) if row.interval[0] else (FINAL_VERSION,) * 2
        for target in (item.target for item in document.relates_to if item.is_replacement):
            url, identifier = target.reference or "", target.identifier
            # A document without an id is stored under its identifier.
            has_identifier_keys = row.note_id and (self._contract.has_unique_ids or not document.id)
            if has_identifier_keys and identifier and identifier.value:
                self._check_key_form(row.position, f"identifier {identifier.system or ''}".strip())
                if identifier.value != row.note_id:
                    yield msgspec.structs.replace(
                        row, note_id=identifier.value, action=Action.DELETE, interval=interval
                    )
                if not (self._contract.has_unique_ids and _DOCUMENT_URL.fullmatch(url)):
                    continue
            if f"DocumentReference/{document.id}/" not in f"{url}/":
                yield self._delete_url(row.position, url, interval)

    def _apply_restrictions(
        self, action: Action, resource: Resource, parts: Sequence[Content | Entry]
    ) -> Action:
        """A modifierExtension or implicitRules can change the meaning of a resource."""
        for part in parts:
            if part.modifier_extension:
                return Action.DELETE
        if resource.modifier_extension or resource.implicit_rules:
            return Action.DELETE
        if not (labels := resource.list_labels() - _UNRESTRICTED_LABELS) or action == Action.DELETE:
            return action
        is_allowed = labels <= self._contract.allowed_security_labels
        return Action.ADMIT if is_allowed and action != Action.RESTRICT else Action.RESTRICT


def _has_posted_id(entry: Entry, bundle: Bundle) -> bool:
    """A history has the ids that the server assigned, and a document's own UUID is unique."""
    is_document = entry.resource.get("resourceType") == "DocumentReference"
    is_unique = is_document and entry.full_url == f"urn:uuid:{entry.resource.get('id')}"
    return entry.request.method == "POST" and bundle.type != "history" and not is_unique


def _check_status(row: SourceNote, document: DocumentReference, context: Context) -> BadRow | None:
    if row.is_deletion:
        has_own_key = document.id or document.master_identifier or not row.note_id
        if document.status != "superseded" or has_own_key:
            return None
        reason = "is superseded, and its successor may share its identifier; export it with its id"
        return BadRow(row.position, reason, is_uncertain=True)
    if document.doc_status not in _FINAL_STATUSES or document.status not in (None, "current"):
        # An unknown code may be a retraction.
        is_uncertain = document.doc_status not in _DRAFT_STATUSES
        row.action, reason = None, "status is not current or docStatus is not final"
        return BadRow(row.position, reason, is_uncertain, row)
    if context.has_summary_label and not document.list_labels():
        reason = "has no security label, and its Bundle has that of a restricted entry"
        return BadRow(row.position, reason, is_uncertain=True)
    return None


def _read_attachment(document: DocumentReference) -> str:
    """Use the first inline `text/plain` attachment: the others are the same document."""
    for content in document.content:
        data = content.attachment.data
        if data is None or not (charset := _parse_charset(content.attachment.content_type)):
            continue
        if "\n" in data or " " in data or "\r" in data or "\t" in data:
            data = "".join(data.split())
        try:
            return binascii.a2b_base64(data, strict_mode=True).decode(charset)
        except (ValueError, LookupError):
            raise ValueError("attachment.data is not base64 of text in its charset") from None
    raise ValueError("DocumentReference has no inline text/plain attachment")


@functools.lru_cache(maxsize=64)
def _parse_charset(content_type: str) -> str | None:
    """Return None for any type but plain text."""
    headers = Message()
    headers["Content-Type"] = content_type
    is_plain_text = content_type.partition(";")[0].strip().lower() in ("", "text/plain")
    return headers.get_content_charset("utf-8") if is_plain_text else None
