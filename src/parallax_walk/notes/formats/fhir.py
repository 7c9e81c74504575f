"""The text and patient of FHIR DocumentReference resources. Attachment URLs are never fetched."""

import base64
from collections.abc import Iterator
from email.message import Message
from typing import Any

import msgspec

from parallax_walk.notes.formats.rows import BadRow, ReadOptions, Row, SourceNote

MAX_BUNDLE_DEPTH = 4
_FINAL_DOCUMENT_STATUSES = (None, "final", "amended", "corrected", "appended")
# The HL7 confidentiality codes unrestricted, low, moderate and normal.
_UNRESTRICTED_LABELS = ("U", "L", "M", "N")


class Element(msgspec.Struct, rename="camel", kw_only=True):
    modifier_extension: list[Any] = []


class Coding(msgspec.Struct):
    code: str | None = None


class Concept(msgspec.Struct):
    coding: list[Coding] = []


class Meta(msgspec.Struct):
    security: list[Coding] = []


class Identifier(msgspec.Struct):
    value: str | None = None


class Reference(msgspec.Struct):
    reference: str | None = None
    identifier: Identifier | None = None


class Attachment(msgspec.Struct, rename="camel"):
    content_type: str = "text/plain"
    data: str | None = None


class Content(Element):
    attachment: Attachment


class Resource(Element, kw_only=True):
    id: str | None = None
    meta: Meta | None = None
    implicit_rules: str | None = None
    security_label: list[Concept] = []


class DocumentReference(Resource):
    content: list[Content]
    status: str | None = None
    doc_status: str | None = None
    subject: Reference | None = None


class Entry(Element):
    full_url: str | None = None
    resource: dict[str, Any] = {}


class Bundle(Resource):
    entry: list[Entry] = []


def read_resource(
    position: str, resource: dict[str, Any], options: ReadOptions, depth: int = 0
) -> Iterator[Row]:
    resource_type = resource.get("resourceType")
    try:
        if resource_type == "DocumentReference":
            yield _read_document(position, msgspec.convert(resource, DocumentReference), options)
        elif resource_type == "Bundle" and depth < MAX_BUNDLE_DEPTH:
            yield from _read_bundle(position, msgspec.convert(resource, Bundle), options, depth)
        else:
            yield BadRow(position, "resourceType is not DocumentReference")
    except (msgspec.ValidationError, UnicodeError):
        yield BadRow(position, f"not a valid {resource_type}; check content[].attachment")


def _read_bundle(position: str, bundle: Bundle, options: ReadOptions, depth: int) -> Iterator[Row]:
    if not bundle.entry:
        yield BadRow(position, "Bundle has no entry")
    # A subject may refer to an entry by a URL that is valid in this bundle only.
    patient_ids = {
        entry.full_url: entry.resource["id"]
        for entry in bundle.entry
        if entry.full_url
        and entry.resource.get("resourceType") == "Patient"
        and isinstance(entry.resource.get("id"), str)
    }
    for number, entry in enumerate(bundle.entry, 1):
        entry_position = f"{position}, entry {number}"
        if restriction := _find_restriction(bundle, [entry], options):
            yield BadRow(entry_position, f"Bundle {restriction}")
            continue
        for row in read_resource(entry_position, entry.resource, options, depth + 1):
            if isinstance(row, SourceNote) and row.patient_id in patient_ids:
                row.patient_id = patient_ids[row.patient_id]
            yield row


def _read_document(position: str, document: DocumentReference, options: ReadOptions) -> Row:
    """Use the first inline `text/plain` attachment: the others are the same document."""
    if document.status not in (None, "current"):
        return BadRow(position, "status is not current, as when superseded or entered-in-error")
    if document.doc_status not in _FINAL_DOCUMENT_STATUSES:
        return BadRow(position, "docStatus is not final, as when preliminary or entered-in-error")
    if restriction := _find_restriction(document, list(document.content), options):
        return BadRow(position, f"DocumentReference {restriction}")
    patient_id = _get_patient_id(document.subject) if document.subject else None
    if document.subject and not patient_id:
        reason = "subject has no reference to another resource and no identifier"
        return BadRow(position, reason, is_uncertain=True)
    for content in document.content:
        headers = Message()
        headers["Content-Type"] = content.attachment.content_type
        if content.attachment.data is None or headers.get_content_type() != "text/plain":
            continue
        try:
            data = base64.b64decode("".join(content.attachment.data.split()), validate=True)
            text = data.decode(headers.get_content_charset("utf-8"))
        except (ValueError, LookupError):
            return BadRow(position, "attachment.data is not base64 of text in its charset")
        return SourceNote(position, text, patient_id, document.id)
    return BadRow(position, "DocumentReference has no inline text/plain attachment")


def _get_patient_id(subject: Reference) -> str | None:
    # A reference such as `#patient` names a contained resource, and is the same in every document.
    if subject.reference and not subject.reference.startswith("#"):
        return subject.reference
    return subject.identifier.value if subject.identifier else None


def _find_restriction(resource: Resource, parts: list[Element], options: ReadOptions) -> str | None:
    if resource.implicit_rules or any(part.modifier_extension for part in (resource, *parts)):
        return "has a modifierExtension or implicitRules, which can change its meaning"
    allowed_codes = {*_UNRESTRICTED_LABELS, *options.allowed_security_labels}
    codings = [
        *(resource.meta.security if resource.meta else ()),
        *(coding for label in resource.security_label for coding in label.coding or [Coding()]),
    ]
    if any(coding.code not in allowed_codes for coding in codings):
        return "has a security label; --allow-security-label CODE imports such documents"
    return None
