"""The parts of FHIR resources that an import reads."""

import re
from typing import Any

import msgspec

from parallax_walk.notes.changes import encode_time_version
from parallax_walk.notes.readers.rows import NO_INTERVAL, Interval
from parallax_walk.notes.readers.versions import encode_interval, parse_iso_time

_COUNTER = re.compile(r"[0-9]{1,6}")


class Element(msgspec.Struct, rename="camel", gc=False):
    pass


class Coding(Element):
    code: str | None = None


class Concept(Element):
    coding: tuple[Coding, ...] = ()


class Meta(Element):
    last_updated: str | None = None
    security: tuple[Coding, ...] = ()
    version_id: Any = None


class Identifier(Element):
    system: str | None = None
    value: str | None = None
    use: str | None = None


class Reference(Element):
    reference: str | None = None
    identifier: Identifier | None = None


class Attachment(Element):
    content_type: str = "text/plain"
    data: str | None = None


class Content(Element):
    attachment: Attachment
    modifier_extension: tuple[Any, ...] = ()


class Relation(Element):
    # A string up to FHIR R4, and a concept from R5.
    code: str | Concept = ""
    target: Reference = msgspec.field(default_factory=Reference)

    @property
    def is_replacement(self) -> bool:
        if isinstance(self.code, str):
            return self.code == "replaces"
        return any(coding.code == "replaces" for coding in self.code.coding)


class Resource(Element):
    id: str | None = None
    meta: Meta | None = None
    implicit_rules: str | None = None
    modifier_extension: tuple[Any, ...] = ()
    security_label: tuple[Concept, ...] = ()

    def list_labels(self) -> set[str | None]:
        """A label without a code is None."""
        labels = {coding.code for coding in self.meta.security} if self.meta else set()
        for label in self.security_label:
            labels.update(coding.code for coding in label.coding or [Coding()])
        return labels

    def parse_interval(self, entry_time: str | None) -> Interval:
        """A numeric `versionId`, which FHIR does not require, orders versions with one time."""
        meta = self.meta or Meta()
        if not (time := meta.last_updated or entry_time):
            return NO_INTERVAL
        first_us, last_us = parse_iso_time(time)
        if meta.version_id and _COUNTER.fullmatch(str(meta.version_id)):
            version = encode_time_version(first_us, int(meta.version_id))
            return version, version
        return encode_interval(first_us, last_us)


class PatientLink(Element):
    other: Reference
    type: str = ""


class Patient(Resource):
    identifier: tuple[Identifier, ...] = ()
    link: tuple[PatientLink, ...] = ()


class DocumentReference(Resource):
    content: tuple[Content, ...] = ()
    contained: tuple[dict[str, Any], ...] = ()
    master_identifier: Identifier | None = None
    identifier: tuple[Identifier, ...] = ()
    status: str | None = None
    doc_status: str | None = None
    subject: Reference | None = None
    relates_to: tuple[Relation, ...] = ()


class Issue(Element):
    severity: str | None = None


class OperationOutcome(Element):
    issue: tuple[Issue, ...] = ()


class Request(Element):
    method: str = ""
    url: str = ""


class Response(Element):
    last_modified: str | None = None


class Entry(Element):
    full_url: str | None = None
    resource: dict[str, Any] = msgspec.field(default_factory=dict)
    request: Request = msgspec.field(default_factory=Request)
    response: Response = msgspec.field(default_factory=Response)
    modifier_extension: tuple[Any, ...] = ()


class Bundle(Resource):
    type: str = ""
    timestamp: str | None = None
    # Each is converted separately, so that an invalid one does not hide the others.
    entry: tuple[Any, ...] = ()
