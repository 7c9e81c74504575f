"""The text of a FHIR DocumentReference resource. Attachment URLs are never fetched."""

import base64
from email.message import Message
from typing import Any

import msgspec

from parallax_walk.notes.formats.rows import BadRow, Note, Row


class Attachment(msgspec.Struct, rename="camel"):
    content_type: str = "text/plain"
    data: str | None = None


class Content(msgspec.Struct):
    attachment: Attachment


class DocumentReference(msgspec.Struct, rename="camel"):
    content: list[Content]
    status: str | None = None
    doc_status: str | None = None


def read_resource(position: str, resource: dict[str, Any]) -> Row:
    """Use the first inline `text/plain` attachment: the others are the same document."""
    if resource["resourceType"] == "Bundle":
        return BadRow(position, "a FHIR Bundle; convert it with `jq -c '.entry[].resource'`")
    if resource["resourceType"] != "DocumentReference":
        return BadRow(position, "resourceType is not DocumentReference")
    try:
        document = msgspec.convert(resource, DocumentReference)
    except (msgspec.ValidationError, UnicodeError):
        return BadRow(position, "DocumentReference has no valid content[].attachment")
    if "entered-in-error" in (document.status, document.doc_status):
        return BadRow(position, "DocumentReference is marked entered-in-error")
    for content in document.content:
        headers = Message()
        headers["Content-Type"] = content.attachment.content_type
        if content.attachment.data is None or headers.get_content_type() != "text/plain":
            continue
        try:
            data = base64.b64decode("".join(content.attachment.data.split()), validate=True)
            return Note(position, data.decode(headers.get_content_charset("utf-8")))
        except (ValueError, LookupError):
            return BadRow(position, "attachment.data is not base64 of text in its charset")
    return BadRow(position, "DocumentReference has no inline text/plain attachment")
