"""The text and patient of FHIR DocumentReference resources. Attachment URLs are never fetched."""

import base64
import contextlib
import functools
import itertools
import re
from collections.abc import Iterable, Iterator, Mapping
from email.message import Message
from typing import Any
from urllib.parse import unquote

import msgspec

from parallax_walk.notes.cleaning import clean_note
from parallax_walk.notes.digests import hash_text
from parallax_walk.notes.formats.fhir_history import (
    OTHER_HOST_REMEDY,
    FhirHistory,
    Origin,
    compare_times,
)
from parallax_walk.notes.formats.fhir_patients import PatientVersion
from parallax_walk.notes.formats.rows import (
    BadRow,
    ReadOptions,
    Row,
    SourceFileError,
    SourceNote,
    get_settled_answer,
)
from parallax_walk.notes.formats.values import read_version
from parallax_walk.notes.identifiers import add_prefix, normalize_identifier, parse_server_base
from parallax_walk.notes.note import (
    CURRENT_STATUSES,
    LinkEvidence,
    NoteStatus,
    PatientForms,
    PatientLink,
    ReplacedDocument,
    get_note_text,
)
from parallax_walk.notes.source_answers import DeletedNotes, Question, SourceAnswers, SourceKey
from parallax_walk.notes.versions import DECIMAL_FORMAT, compare_versions

MAX_BUNDLE_DEPTH = 4
_MISSING_SUBJECT_REASON = (
    "has no subject, although other notes name their patient; correct the export, or pass "
    "--patient-column '' in a run of only FHIR files if such documents belong to no patient"
)
_OTHER_SERVER_REASON = (
    "links or replaces a URL that may be another server's; if it is not, make it relative, or "
    "pass --server-alias HOST=HOST with its host and that of the entry's fullUrl, each with its "
    "base path if the hosts are equal"
)
_EARLIER_DOCUMENT_REASON = "an earlier version of a document"
_FINAL_DOCUMENT_STATUSES = (None, "final", "amended", "corrected", "appended")
# The HL7 confidentiality codes unrestricted, low, moderate and normal.
_UNRESTRICTED_LABELS = ("U", "L", "M", "N")
_DOCUMENT_REFERENCE = re.compile(r"(?:.*/)?DocumentReference/([^/?]+)(?:/_history/.*)?")
_WHOLE_SECOND = re.compile(r"T\d\d:\d\d:\d\d(?![.,\d])")
_SECOND_FRACTION = re.compile(r"(?<=T\d\d:\d\d:\d\d)[.,]\d+")
_COUNTER = re.compile(r"[0-9]{1,6}")
_ENTITY_TAG = re.compile(rf'(?:W/)?"({_COUNTER.pattern})"')
_VERSIONED_URL = re.compile(rf".*/_history/({_COUNTER.pattern})")
_ASCENDING_SORT = re.compile(r"[?&]_sort=_lastUpdated(?:&|$)")
_RELATIVE_URL = re.compile(r"[A-Z]\w+/[^/?]+")
_PATIENT_REQUEST = re.compile(r"(?:[^?]*/)?Patient[/?]")
_OTHER_RESOURCE = re.compile(r"(?!DocumentReference)[A-Z]\w+[/?]")
_CONDITIONAL_REFERENCE = re.compile(r"Patient\?identifier=(?:([^&|]*)\|)?([^&|]+)")


class Element(msgspec.Struct, rename="camel", kw_only=True):
    modifier_extension: list[Any] = []


class Coding(msgspec.Struct):
    code: str | None = None


class Concept(msgspec.Struct):
    coding: list[Coding] = []


class Meta(msgspec.Struct, rename="camel"):
    last_updated: str | None = None
    security: list[Coding] = []
    version_id: Any = None

    def parse_version_id(self) -> int | None:
        """Return None unless the server counts versions, which FHIR does not require."""
        return int(self.version_id) if _COUNTER.fullmatch(str(self.version_id)) else None


class Identifier(msgspec.Struct):
    system: str | None = None
    value: str | None = None
    use: str | None = None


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


class Relation(msgspec.Struct):
    # A string up to FHIR R4, and a concept from R5.
    code: str | Concept = ""
    target: Reference = msgspec.field(default_factory=Reference)

    @property
    def is_replacement(self) -> bool:
        if isinstance(self.code, str):
            return self.code == "replaces"
        return any(coding.code == "replaces" for coding in self.code.coding)


class Link(msgspec.Struct):
    other: Reference
    type: str = ""


class Patient(msgspec.Struct):
    id: str | None = None
    identifier: list[Identifier] = []
    link: list[Link] = []
    meta: Meta | None = None


class DocumentReference(Resource):
    content: list[Content] = []
    contained: list[dict[str, Any]] = []
    master_identifier: Identifier | None = None
    identifier: list[Identifier] = []
    status: str | None = None
    doc_status: str | None = None
    subject: Reference | None = None
    relates_to: list[Relation] = []


class Issue(msgspec.Struct):
    severity: str | None = None


class OperationOutcome(msgspec.Struct):
    issue: list[Issue] = []


class Request(msgspec.Struct):
    method: str = ""
    url: str = ""


class Response(msgspec.Struct, rename="camel"):
    last_modified: str | None = None
    etag: Any = None


class Entry(Element):
    full_url: str | None = None
    resource: dict[str, Any] = {}
    request: Request = msgspec.field(default_factory=Request)
    response: Response = msgspec.field(default_factory=Response)


class BundleLink(msgspec.Struct):
    relation: str | None = None
    url: Any = None


class Bundle(Resource):
    type: str = ""
    timestamp: str | None = None
    link: list[BundleLink] | None = None
    # Each is converted separately, so that an invalid one does not hide the others.
    entry: list[Any] = []

    def get_time(self) -> str | None:
        return self.timestamp or (self.meta.last_updated if self.meta else None)


class Context(msgspec.Struct):
    """What the enclosing Bundles say: their patients by reference, and their restriction."""

    patients: Mapping[str, Patient] = {}
    status: NoteStatus = NoteStatus.CURRENT
    depth: int = 0
    # A Bundle repeats the restricting labels of its entries, which need not apply to the others.
    has_summary_label: bool = False
    # The `fullUrl` of the entry.
    url: str = ""
    is_posted: bool = False
    # The relative reference for the `fullUrl` of each outdated Patient on a page of a history.
    outdated_urls: Mapping[str, str] = {}
    # Set if the entry is a Patient of a history.
    patient_version: PatientVersion[Patient] | None = None
    origin: Origin = Origin()
    # Whether the entry is a search result or a PUT, and its `fullUrl` names a server.
    has_server_id: bool = False

    def is_local_reference(self, reference: str, options: ReadOptions) -> bool | None:
        """Return None if `reference` is a URL and the server of the entry is unknown."""
        host, own_host = parse_server_base(reference), parse_server_base(self.url)
        if host is None:
            return True
        if own_host is None:
            return None
        bases, other_hosts = open_fhir_source(options).list_equivalent_servers(own_host)
        return host in bases or host.partition("/")[0] in other_hosts


def open_fhir_source(options: ReadOptions) -> SourceAnswers:
    return options.answers.open_source(SourceKey(note_id_prefix=options.note_id_prefix))


def get_patient_system(options: ReadOptions) -> str | None:
    return get_settled_answer(
        open_fhir_source(options), Question.PATIENT_SYSTEM, "--patient-system"
    )


def has_note_ids(options: ReadOptions) -> bool:
    option = "--note-id-column '' or --note-id-column id"
    return get_settled_answer(open_fhir_source(options), Question.FHIR_NOTE_ID, option) != ""


def read_resource(
    position: str, resource: dict[str, Any], options: ReadOptions, context: Context | None = None
) -> Iterator[Row]:
    resource_type, context = resource.get("resourceType"), context or Context()
    try:
        if resource_type == "DocumentReference":
            document = msgspec.convert(resource, DocumentReference)
            yield from _read_document(position, document, options, context)
        elif resource_type == "Bundle" and context.depth < MAX_BUNDLE_DEPTH:
            yield from _read_bundle(position, msgspec.convert(resource, Bundle), options, context)
        elif resource_type == "Patient":
            patient = msgspec.convert(resource, Patient)
            if patient.id and context.depth == 0:
                options.fhir_patients.add_patient(_build_version(patient, Origin(), options))
            yield from _read_patient(position, patient, options, context)
        elif resource_type == "OperationOutcome" and any(
            issue.severity in ("fatal", "error")
            for issue in msgspec.convert(resource, OperationOutcome).issue
        ):
            reason = "an OperationOutcome reports an error, so the export may be incomplete"
            yield BadRow(position, reason, is_uncertain=not options.is_removal)
        else:
            # No import stores such a resource, so a removal has nothing to match.
            is_unrelated = options.is_removal and resource_type not in (None, "Bundle")
            yield BadRow(
                position,
                "resourceType is not DocumentReference",
                is_decoration=is_unrelated or resource_type == "OperationOutcome",
            )
    except (msgspec.ValidationError, ValueError):
        reason = f"not a valid {resource_type}; check content[].attachment and meta.lastUpdated"
        yield BadRow(position, reason, is_uncertain=True)


def _read_bundle(
    position: str, bundle: Bundle, options: ReadOptions, context: Context
) -> Iterator[Row]:
    if not bundle.entry:
        yield BadRow(position, "Bundle has no entry", is_decoration=True)
    is_history, history = bundle.type == "history", options.fhir_history
    entries: dict[int, Entry] = {}
    for number, item in enumerate(bundle.entry, 1):
        try:
            entry = msgspec.convert(item, Entry)
            if is_history and entry.resource.get("resourceType") == "Patient":
                _read_resource_version(entry)
            entries[number] = entry
        except (msgspec.ValidationError, ValueError):
            yield BadRow(
                f"{position}, entry {number}", "not a valid Bundle entry", is_uncertain=True
            )
    labels = _list_labels(bundle).difference(_UNRESTRICTED_LABELS, options.allowed_security_labels)
    is_summary = bool(labels) and not labels.difference(
        *(_list_labels(msgspec.convert(entry.resource, Resource)) for entry in entries.values())
    )
    if labels and not is_summary and len(entries) < len(bundle.entry):
        raise ValueError("the Bundle's label may be that of an invalid entry")
    patients = dict(context.patients)
    page_origin, page_servers, versions = None, frozenset[str](), {}
    if is_history:
        has_next_page = any(link.relation == "next" for link in bundle.link or ())
        history.start_page(bundle.get_time(), has_next_page)
        if not options.is_removal:
            _check_page_order(position, list(entries.values()), bundle.link or [], history)
        urls = [
            entry.full_url
            for entry in entries.values()
            if entry.resource.get("resourceType") in ("Patient", "DocumentReference")
            or _DOCUMENT_REFERENCE.fullmatch(entry.request.url)
        ]
        page_servers = _list_servers(urls)
        page_origin = _build_origin(urls, options, history.index)
        versions = _record_versions(position, entries, page_origin, options)
    outdated_urls: dict[str, str] = {}
    for number, version in versions.items():
        if any(other.is_later(version) for other in options.fhir_patients.list_history(version)):
            outdated_urls[entries.pop(number).full_url or ""] = f"Patient/{version.resource_id}"
            reason = "an earlier version of a Patient"
            yield BadRow(f"{position}, entry {number}", reason, is_decoration=True)
    for number, entry in entries.items():
        if entry.resource.get("resourceType") == "Patient":
            try:
                patient = msgspec.convert(entry.resource, Patient)
            except msgspec.ValidationError:
                # `read_resource` reports it. Without an identifier, a posted id is in doubt.
                resource_id = entry.resource.get("id")
                is_stable = isinstance(resource_id, str) and entry.request.method != "POST"
                patient = Patient(resource_id if is_stable else None)
                patients |= dict.fromkeys((entry.full_url or "", f"Patient/{resource_id}"), patient)
                continue
            references = (entry.full_url or "", f"Patient/{patient.id}")
            # A server ignores the id of a POST, so the sender need not keep it between Bundles.
            is_posted = entry.request.method == "POST"
            if number in versions:
                options.fhir_patients.add_patient(versions[number])
                patient = _restore_number(versions[number], options)
            elif patient.id and not is_posted:
                origin = _build_origin([entry.full_url], options)
                options.fhir_patients.add_patient(_build_version(patient, origin, options))
            is_doubtful = is_posted and patient.id and patient.identifier
            if is_doubtful and get_patient_system(options) is None:
                patient = Patient()
            patients |= dict.fromkeys(references, patient)
    has_summary_label = is_summary or context.has_summary_label
    restrictions = msgspec.structs.replace(bundle, meta=None) if is_summary else bundle
    for number, version in versions.items():
        yield from _read_former_numbers(f"{position}, entry {number}", version, options)
    # All requests of a Bundle go to one server.
    request_servers = _list_servers(
        entry.full_url
        for entry in entries.values()
        if _DOCUMENT_REFERENCE.fullmatch(entry.request.url)
    )
    if not (request_servers or is_history):
        request_servers = _list_request_servers(entries.values())
    # A history lists the newest change first.
    later_versions: dict[str, list[bytes | None]] = {}
    for number, entry in entries.items():
        entry_position = f"{position}, entry {number}"
        resource_type = entry.resource.get("resourceType")
        is_version = is_history and resource_type == "DocumentReference"
        entry_time = _read_entry_time(entry, options) if is_version else None
        version_key = _read_version_key(entry, options) if is_version else None
        origin = page_origin or _build_origin([entry.full_url], options)
        later_origins = history.list_later_origins(*entry_time) if entry_time else []
        servers = page_servers | _list_servers([entry.full_url, entry.request.url])
        if not servers and _DOCUMENT_REFERENCE.fullmatch(entry.request.url):
            servers = request_servers
        is_recreation = False
        if entry.request.method == "DELETE":
            match = _DOCUMENT_REFERENCE.fullmatch(entry.request.url)
            if match and _is_recreated(entry, later_versions.get(match[1])):
                continue
            is_on_other_page = bool(is_history and match and match[1] in history.document_ids)
            if not is_on_other_page or _confirm_deletion(entry_position, entry, options):
                row = _read_deletion(entry_position, entry, bundle, options, is_on_other_page)
                if is_history and isinstance(row, SourceNote) and row.note_id:
                    history.first_text_hashes.setdefault(row.note_id, None)
                if isinstance(row, SourceNote):
                    row.note_servers = servers
                yield row
        elif entry.request.method == "PATCH" and resource_type in (None, "Binary", "Parameters"):
            url = entry.request.url
            is_uncertain = bool(_PATIENT_REQUEST.match(url)) or not _OTHER_RESOURCE.match(url)
            reason = "a PATCH is not applied, and may retract a note; export the changed resource"
            yield BadRow(entry_position, reason, is_uncertain)
        elif later_origins or (version_key and history.has_higher_version_id(*version_key)):
            if any(map(origin.is_other_server, later_origins)):
                reason = (
                    f"a later document has this id, {OTHER_HOST_REMEDY} with --note-id-prefix NAME"
                )
                raise SourceFileError(reason, entry_position)
            is_recreation = True
            yield BadRow(entry_position, _EARLIER_DOCUMENT_REASON, is_decoration=True)
        else:
            status = _apply_restrictions(context.status, restrictions, [entry], options)
            inner_context = Context(
                patients,
                status,
                context.depth + 1,
                has_summary_label,
                entry.full_url or "",
                # A history has the ids that the server assigned.
                entry.request.method == "POST" and not is_history,
                outdated_urls,
                versions.get(number),
                origin,
                bool(origin.servers)
                and (bundle.type == "searchset" or entry.request.method == "PUT"),
            )
            for row in read_resource(entry_position, entry.resource, options, inner_context):
                # Unlike an identifier, an id is unique only on its server.
                has_id = resource_type == "DocumentReference" and entry.resource.get("id")
                if has_id and isinstance(row, SourceNote):
                    row.note_servers = servers
                # A skipped row, such as a draft, leaves the earlier entries in effect.
                is_applied = is_version and _is_applied(row, options)
                is_recreation |= is_applied
                # Such a row fails the run, unless the second pass finds its Patient and applies it.
                is_fatal = isinstance(row, BadRow) and row.is_uncertain
                if entry_time and (is_applied or (is_fatal and not options.skips_bad_rows)):
                    history.record_document(*entry_time, origin)
                if entry_time and not options.skips_bad_rows:
                    row = _skip_replaced_text(row, *entry_time, origin, options)
                if version_key and is_applied:
                    history.record_version_id(*version_key)
                if is_history and isinstance(row, (SourceNote, BadRow)):
                    row = _skip_deleted_version(row, options)
                    if isinstance(row, SourceNote) and not (entry_time or options.is_removal):
                        _check_undated_text(row, entry, options)
                    if isinstance(row, SourceNote) and is_applied and not options.is_removal:
                        _check_equal_times(row, entry, bool(version_key), options)
                yield row
        if is_recreation:
            times = later_versions.setdefault(str(entry.resource.get("id")), [])
            times.append(_read_resource_version(entry))
    history.document_ids.update(later_versions)


def _is_applied(row: Row, options: ReadOptions) -> bool:
    """Return whether `row` stores or retracts the document of its entry."""
    if not isinstance(row, SourceNote) or row.status == NoteStatus.REPLACED:
        return False
    is_current = row.status in CURRENT_STATUSES
    return not is_current or isinstance(clean_note(row, options.allows_markup), bytes)


def _skip_replaced_text(
    row: Row, document_id: str, time: bytes, origin: Origin, options: ReadOptions
) -> Row:
    """A final version without a usable text outdates the earlier texts, but no retraction."""
    note = row.source if isinstance(row, BadRow) else row
    if not isinstance(note, SourceNote) or note.status not in CURRENT_STATUSES:
        return row
    times, key = options.fhir_history.unreadable_times, (document_id, origin.servers)
    if compare_times(times.get(key), time) > 0:
        note.status = NoteStatus.DRAFT
        return BadRow(note.position, _EARLIER_DOCUMENT_REASON, source=note, is_decoration=True)
    if not _is_applied(row, options):
        times[key] = time
    return row


def _check_page_order(
    position: str, entries: list[Entry], links: list[BundleLink], history: FhirHistory
) -> None:
    """Refuse an ascending page if only its order says whether a document is deleted."""
    changes: dict[str, list[tuple[bool, bool]]] = {}
    times: list[tuple[str, bytes | None]] = []
    version_ids: dict[tuple[str | None, bool], list[int]] = {}
    for entry in entries:
        with contextlib.suppress(msgspec.ValidationError, ValueError):
            if is_deletion := entry.request.method == "DELETE":
                match = _DOCUMENT_REFERENCE.fullmatch(entry.request.url)
                document_id, version = match and match[1], entry.response.last_modified
                version_id = _parse_deletion_version_id(entry)
            elif entry.resource.get("resourceType") == "DocumentReference":
                resource = msgspec.convert(entry.resource, Resource)
                document_id, version = resource.id, (resource.meta or Meta()).last_updated
                version_id = (resource.meta or Meta()).parse_version_id()
            else:
                continue
            if version_id:
                version_ids.setdefault((document_id, is_deletion), []).append(version_id)
            if document_id:
                changes.setdefault(document_id, []).append((is_deletion, bool(version)))
                # A server may omit the fraction of a second in one field and keep it in the other.
                text = _SECOND_FRACTION.sub("", version or entry.response.last_modified or "")
                times.append((document_id, read_version(text)))
    has_ascending_times = _is_ascending(times)
    groups = [list(group) for _, group in itertools.groupby(times, lambda item: item[0])]
    # Such a page may join the newest-first histories of single documents.
    is_grouped = len(groups) == len(changes) and not any(map(_is_ascending, groups))
    # A server may ignore `_sort`, and still repeat it in its links.
    is_sorted = any(_ASCENDING_SORT.search(str(link.url)) for link in links)
    is_sorted = is_sorted and not _is_ascending(times[::-1])
    for document_id, items in changes.items():
        first = history.oldest_changes.setdefault(document_id, items[0]) if is_sorted else items[0]
        is_first_deletion, has_first_version = first
        is_last_deletion, has_last_version = items[-1]
        if is_first_deletion == is_last_deletion or (has_first_version and has_last_version):
            continue
        ids, deletion_ids = (version_ids.get((document_id, key)) for key in (False, True))
        # No deletion precedes version 1.
        has_ascending_ids = ids and (ids[0] < ids[-1] or (is_last_deletion and ids[0] == 1))
        if ids and deletion_ids and not has_ascending_ids:
            has_ascending_ids = ids == [deletion_ids[0] + (-1 if is_last_deletion else 1)]
        if (
            is_sorted
            or has_ascending_ids
            or (has_ascending_times and not (is_grouped and is_first_deletion))
        ):
            raise SourceFileError(
                "this history lists its oldest entry first, and has a document and its deletion; "
                "export it newest first, or with response.lastModified in each deletion and "
                "meta.lastUpdated in each document",
                position,
            )


def _parse_deletion_version_id(entry: Entry) -> int | None:
    match = _ENTITY_TAG.fullmatch(str(entry.response.etag))
    match = match or _VERSIONED_URL.fullmatch(entry.request.url)
    return int(match[1]) if match else None


def _is_ascending(times: list[tuple[str, bytes | None]]) -> bool:
    pairs = itertools.pairwise(time for _, time in times if time)
    return set(itertools.starmap(compare_times, pairs)) - {0} == {-1}


def _check_undated_text(note: SourceNote, entry: Entry, options: ReadOptions) -> None:
    """Without times, the last text would prevail, which in a history is the oldest."""
    is_document = entry.resource.get("resourceType") == "DocumentReference"
    if not (is_document and note.note_id) or _read_resource_version(entry):
        return
    history = options.fhir_history
    text_hash = _hash_current_text(note)
    first_hash = history.first_text_hashes.setdefault(note.note_id, text_hash)
    is_on_other_page = entry.resource.get("id") in history.document_ids
    if is_on_other_page and first_hash and text_hash and first_hash != text_hash:
        raise SourceFileError(
            "another page of this history has another text of this document, and neither has a "
            "time; export the history with meta.lastUpdated or response.lastModified",
            note.position,
        )


def _check_equal_times(
    note: SourceNote, entry: Entry, has_version_id: bool, options: ReadOptions
) -> None:
    """Refuse another text with the time of the first version that the history lists."""
    history, entry_time = options.fhir_history, _read_entry_time(entry, options)
    time = entry_time[1] if entry_time else note.version
    # `first_text_hashes` has the notes with a deletion or an undated version above this entry.
    if not (time and note.note_id) or note.note_id in history.first_text_hashes:
        return
    text_hash = _hash_current_text(note)
    first_time, first_hash = history.first_versions.setdefault(note.note_id, (time, text_hash))
    is_other_text = first_hash and text_hash and first_hash != text_hash
    if is_other_text and time == first_time and not has_version_id:
        raise SourceFileError(
            "this history has another text of this document with the same time; export it with a "
            "numeric meta.versionId or with fractions of a second",
            note.position,
        )


def _hash_current_text(note: SourceNote) -> bytes | None:
    text = get_note_text(note.note).encode(errors="surrogatepass")
    return hash_text(text) if note.status in CURRENT_STATUSES else None


def _list_servers(urls: Iterable[str | None]) -> frozenset[str]:
    return frozenset(base for url in urls if url and (base := parse_server_base(url)))


def _list_request_servers(entries: Iterable[Entry]) -> frozenset[str]:
    """Return the base of each `fullUrl` that ends in its entry's relative `request.url`."""
    return _list_servers(
        # `parse_server_base` finds a base path only before Patient and DocumentReference.
        f"{entry.full_url.removesuffix(entry.request.url)}DocumentReference/id"
        for entry in entries
        if _RELATIVE_URL.fullmatch(entry.request.url)
        and entry.full_url
        and entry.full_url.endswith(f"/{entry.request.url}")
    )


def _build_origin(
    urls: Iterable[str | None], options: ReadOptions, history_index: int = 0
) -> Origin:
    """All aliases of a server give one name, and a URN gives none."""
    servers = (open_fhir_source(options).resolve_server(base) for base in _list_servers(urls))
    return Origin(frozenset(servers), history_index)


def _read_entry_time(entry: Entry, options: ReadOptions) -> tuple[str, bytes] | None:
    """Return the id and `response.lastModified` of a document without `meta.lastUpdated`."""
    if options.is_removal:
        return None
    with contextlib.suppress(msgspec.ValidationError, ValueError):
        resource_id, time = entry.resource.get("id"), read_version(entry.response.last_modified)
        if resource_id and time and not _read_resource_version(entry):
            return str(resource_id), time
    return None


def _read_version_key(entry: Entry, options: ReadOptions) -> tuple[str, bytes, int] | None:
    """Return the id, the time and the `meta.versionId` of a document that has all three."""
    with contextlib.suppress(msgspec.ValidationError, ValueError):
        resource = msgspec.convert(entry.resource, Resource)
        meta = resource.meta or Meta()
        time = read_version(meta.last_updated or entry.response.last_modified)
        if (
            resource.id
            and time
            and (version_id := meta.parse_version_id())
            and not options.is_removal
        ):
            return resource.id, time, version_id
    return None


def _is_recreated(deletion: Entry, versions: list[bytes | None] | None) -> bool:
    """A history lists `versions` above `deletion`, so they follow it unless their times deny it."""
    if versions is None:
        return False
    with contextlib.suppress(ValueError):
        if versions and (time := read_version(deletion.response.last_modified)):
            return any(not item or compare_versions(item, time, None) >= 0 for item in versions)
    return True


def _read_resource_version(entry: Entry) -> bytes | None:
    meta = msgspec.convert(entry.resource, Resource).meta
    return read_version(meta and meta.last_updated)


def _build_version(
    patient: Patient, origin: Origin, options: ReadOptions
) -> PatientVersion[Patient]:
    version = PatientVersion(patient.id or "", patient, None, frozenset(), origin)
    version.links = patient.link
    version.is_replaced = any(link.type == "replaced-by" for link in patient.link)
    with contextlib.suppress(ValueError):
        version.time = read_version(patient.meta and patient.meta.last_updated)
    if system := get_patient_system(options):
        version.numbers = frozenset(
            item.value for item in patient.identifier if item.system == system and item.value
        )
        version.number = _find_patient_id(patient, system)
    elif origin.history_index:
        version.identifiers = frozenset(
            f"{item.system}|{item.value}" for item in patient.identifier if item.value
        )
    return version


def _record_versions(
    position: str, entries: dict[int, Entry], origin: Origin, options: ReadOptions
) -> dict[int, PatientVersion[Patient]]:
    """Return the valid Patients with an id on a page of a history, by the number of their entry."""
    versions = {}
    for number, entry in entries.items():
        if entry.resource.get("resourceType") != "Patient" or not entry.resource.get("id"):
            continue
        try:
            version = _build_version(msgspec.convert(entry.resource, Patient), origin, options)
        except msgspec.ValidationError:
            continue
        version.version_id = (version.resource.meta or Meta()).parse_version_id()
        version.entry_key = (options.fhir_history.page_index, number)
        with contextlib.suppress(ValueError):
            version.time = _read_resource_version(entry) or read_version(
                entry.response.last_modified
            )
        options.fhir_patients.add_version(version)
        if any(
            other.origin.is_other_server(origin) and other.number != version.number
            for other in options.fhir_patients.list_history(version)
        ):
            raise SourceFileError(
                f"another page has this Patient with another record number, {OTHER_HOST_REMEDY}",
                f"{position}, entry {number}",
            )
        versions[number] = version
    return versions


def _has_no_number(patient: Patient, system: str) -> bool:
    """Unlike one with several current record numbers, such a Patient may take another's."""
    return _find_patient_id(patient, system) is None and not any(
        item.system == system and item.value and item.use != "old" for item in patient.identifier
    )


def _restore_number(version: PatientVersion[Patient], options: ReadOptions) -> Patient:
    """A Patient of a history that has lost its record number keeps the last one."""
    patient, system = version.resource, get_patient_system(options)
    if not (system and _has_no_number(patient, system)):
        return patient
    return _add_number(patient, system, options.fhir_patients.find_last_number(version))


def _add_number(patient: Patient, system: str, number: str | None) -> Patient:
    if number is None:
        return patient
    identifiers = [item for item in patient.identifier if item.value]
    return msgspec.structs.replace(patient, identifier=[*identifiers, Identifier(system, number)])


def _add_survivor_number(patient: Patient, options: ReadOptions, context: Context) -> Patient:
    """A merged Patient without a record number takes that of the Patient that replaces it."""
    if not (patient.link and (system := get_patient_system(options))):
        return patient
    chain = [patient]
    while _has_no_number(chain[-1], system):
        targets = [link.other for link in chain[-1].link if link.type == "replaced-by"]
        if (
            len(targets) != 1
            or context.is_local_reference(targets[0].reference or "", options) is False
        ):
            return patient
        if (survivor := _look_up_reference(targets[0], [], options, context)) in chain:
            return patient
        chain.append(survivor)
    return (
        _add_number(patient, system, _find_patient_id(chain[-1], system)) if chain[1:] else patient
    )


def _read_former_numbers(
    position: str, version: PatientVersion[Patient], options: ReadOptions
) -> Iterator[Row]:
    """An identifier whose `use` is `old` merges even if a later version no longer lists it."""
    patients, links = options.fhir_patients, version.resource.link
    former_numbers = sorted(
        item.value
        for item in version.resource.identifier
        if item.use == "old" and item.value and item.value in version.numbers
    )
    if not (former_numbers and patients.is_outdated(version)):
        return
    if (number := version.number or patients.find_last_number(version)) is None:
        return
    linked_ids = {normalize_identifier(link.other.reference or "") for link in links}
    is_link_undone = any(
        link not in other.resource.link and other.is_later(version)
        for link in links
        for other in patients.list_versions(version)
    )
    for former_number in former_numbers:
        holders = patients.list_other_holders(former_number, version.resource_id)
        # The latest links say whether the merge with a linked Patient still holds.
        if former_number != number and not holders & linked_ids:
            evidence = LinkEvidence.DOUBTFUL if holders or is_link_undone else LinkEvidence.STATED
            yield PatientLink(former_number, number, evidence=evidence, position=position)


def _read_patient(
    position: str, patient: Patient, options: ReadOptions, context: Context
) -> Iterator[Row]:
    if version := context.patient_version:
        patient = _restore_number(version, options)
    for row in _read_links(position, patient, options, context):
        if version and version.entry_key and isinstance(row, PatientLink):
            is_old_number = {row.former_patient_id, row.patient_id} <= version.numbers
            if not is_old_number or options.fhir_patients.is_outdated(version):
                row.resource_version = (version.resource_id, version.entry_key)
        yield row
    yield from _read_forms(position, patient, options)
    system = get_patient_system(options)
    if system is None or (patient_id := _find_patient_id(patient, system)) is None:
        return
    yield from _link_earlier_forms(patient, patient_id, options)
    if system and options.fhir_patients.list_nearest(patient.id or ""):
        link = _build_resource_link(position, patient, patient_id, options)
        link.evidence = LinkEvidence.SAME_RESOURCE if version else LinkEvidence.STATED
        # Without this evidence of a server, the source may number its resources in each export.
        has_server = (patient.meta and patient.meta.last_updated) or context.has_server_id
        if version or (has_server and not context.is_posted):
            link.resource_server = min(context.origin.servers, default="")
        yield link
    if version:
        for number in sorted(options.fhir_patients.list_other_numbers(version) - {patient_id}):
            for evidence in (LinkEvidence.SAME_RESOURCE, LinkEvidence.CHANGED_NUMBER):
                yield PatientLink(
                    number,
                    patient_id,
                    evidence=evidence,
                    is_in_one_history=number in version.history_numbers,
                    position=position,
                )


def _build_resource_link(
    position: str, patient: Patient, patient_id: str, options: ReadOptions
) -> PatientLink:
    resource_id = f"{options.note_id_prefix}/Patient/{patient.id}"
    return PatientLink(patient_id, patient_id, resource_id=resource_id, position=position)


def _confirm_deletion(position: str, entry: Entry, options: ReadOptions) -> bool:
    """Another page has the deleted document, and file names need not follow the pages' order."""
    return bool(entry.response.last_modified) or _is_deletion_latest(position, options)


def _skip_deleted_version(row: SourceNote | BadRow, options: ReadOptions) -> Row:
    """In a history, the versions below a deletion without a time preceded it."""
    note, history = row.source if isinstance(row, BadRow) else row, options.fhir_history
    if note is None or note.status not in CURRENT_STATUSES:
        return row
    index = history.deletion_indices.get(note.note_id or "")
    if index is None or not (index == history.index or _is_deletion_latest(row.position, options)):
        return row
    note.status, note.precedes_deletion = NoteStatus.DRAFT, True
    reason = "an earlier version of a deleted document"
    return BadRow(row.position, reason, source=note, is_decoration=True)


def _is_deletion_latest(position: str, options: ReadOptions) -> bool:
    answer = options.answers.given.get(Question.DELETED_NOTES)
    if answer is None and not options.is_removal:
        raise SourceFileError(
            "a deletion has no response.lastModified, and another page of a history has the "
            "document; pass --deleted-notes keep if it exists now, or else --deleted-notes erase",
            position,
        )
    return answer != DeletedNotes.KEEP


def _read_links(
    position: str, patient: Patient, options: ReadOptions, context: Context
) -> Iterator[Row]:
    """Every type of link between two Patient resources states that they are one person."""
    system = get_patient_system(options)
    links = [link for link in patient.link if "RelatedPerson/" not in (link.other.reference or "")]
    links += [
        Link(Reference(identifier=Identifier(item.system, item.value)), "replaces")
        for item in patient.identifier
        if item.use == "old" and (item.system == system if system else not patient.id)
    ]
    for link in links:
        is_merge = link.type in ("replaces", "replaced-by")
        patients: list[Patient] = []
        with contextlib.suppress(ValueError):
            patients = [
                _add_survivor_number(patient, options, context),
                _resolve_reference(link.other, [], options, context),
            ]
        patient_ids = [value for item in patients if (value := _find_patient_id(item, system))]
        # An earlier import may have stored notes under a number that such a Patient had then.
        unnumbered = [
            item
            for item in (patient, *patients[1:])
            if system
            and _has_no_number(item, system)
            and (
                options.fhir_patients.list_nearest(item.id or "")
                or item in context.patients.values()
            )
        ]
        if not patients or any(
            item not in unnumbered and not _find_patient_id(item, system) for item in patients
        ):
            reason = "a linked Patient has no identifier; include it, and check --patient-system"
            yield BadRow(position, reason, is_uncertain=is_merge and not options.is_removal)
            continue
        is_local = context.is_local_reference(link.other.reference or "", options)
        if is_local is False or not (is_local or is_merge):
            yield BadRow(position, _OTHER_SERVER_REASON, is_uncertain=not options.is_removal)
            continue
        for item in unnumbered if patient_ids else ():
            if options.fhir_patients.list_nearest(item.id or ""):
                row = _build_resource_link(position, item, patient_ids[0], options)
                row.evidence = LinkEvidence.DOUBTFUL
                yield row
        if len(patient_ids) == len(patients):
            yield from _link_candidates(position, link.other, patient_ids[1], options, context)
            is_replaced = link.type in ("replaced-by", "refer")
            former_id, patient_id = patient_ids if is_replaced else patient_ids[::-1]
            row = PatientLink(former_id, patient_id, position=position)
            candidates = _list_external_candidates(link.other, options, context)
            if options.fhir_patients.may_be_merged_patient(
                candidates, patient_ids[1], accepts_undone_merge=False
            ):
                row.evidence = LinkEvidence.DOUBTFUL
            own_system, other_system = map(_find_identifier_system, patients, patient_ids)
            if not system and (mixed_system := _find_mixed_system(*patients)) is not None:
                row.mixed_system = f"{options.note_id_prefix}/{mixed_system}"
                row.foreign_identifier = (patient_ids[1], mixed_system)
            elif own_system and other_system and own_system != other_system:
                row.foreign_identifier = (patient_ids[1], other_system)
            yield row


def _find_mixed_system(patient: Patient, other: Patient) -> str | None:
    """If only one has an id, return the other's identifier system, unless that id is its value."""
    if bool(patient.id) == bool(other.id):
        return None
    with_id, without_id = (patient, other) if patient.id else (other, patient)
    systems = {item.system or "" for item in without_id.identifier}
    is_id_system = any(
        item.value == with_id.id and (item.system or "") in systems for item in with_id.identifier
    )
    return None if is_id_system else min(systems)


def _find_identifier_system(patient: Patient, patient_id: str) -> str | None:
    items = [item for item in patient.identifier if item.value == patient_id and item.system]
    systems = [item.system for item in items if item.use != "old" or len(items) == 1]
    return None if patient.id == patient_id else min(filter(None, systems), default=None)


def _read_deletion(
    position: str, entry: Entry, bundle: Bundle, options: ReadOptions, is_on_earlier_page: bool
) -> Row:
    if _PATIENT_REQUEST.match(entry.request.url):
        reason = (
            "deletes a Patient, which may be a withdrawal or the end of a merge; for a withdrawal, "
            "first run `parallax data remove --patient`"
        )
        return BadRow(position, reason, is_uncertain=True)
    row = _retract_reference(position, entry.request.url, options)
    if isinstance(row, SourceNote):
        time = entry.response.last_modified or bundle.get_time() or ""
        # A server may omit the fraction of a second here, and keep it in `meta.lastUpdated`.
        # Within that second, a version on an earlier page of the history follows the deletion.
        if not (is_on_earlier_page and entry.response.last_modified):
            time = _WHOLE_SECOND.sub(r"\g<0>.999999", time)
        try:
            row.version = read_version(time)
        except ValueError:
            reason = "the time of a deletion is invalid; check response.lastModified and timestamp"
            return BadRow(position, reason, is_uncertain=True)
        if row.version is None:
            row.status, history = NoteStatus.DELETED, options.fhir_history
            if bundle.type == "history" and row.note_id:
                history.deletion_indices[row.note_id] = history.index
    return row


def _retract_reference(position: str, reference: str, options: ReadOptions) -> Row:
    if (match := _DOCUMENT_REFERENCE.fullmatch(reference)) is None:
        reason = "deletes or replaces something other than DocumentReference/ID"
        return BadRow(position, reason, is_uncertain=not _OTHER_RESOURCE.match(reference))
    if not has_note_ids(options):
        reason = "retracts a document by its id, which --note-id-column '' has kept from the store"
        return BadRow(position, reason, is_uncertain=True)
    answers = open_fhir_source(options)
    return SourceNote(position, "", note_id=match[1], status=NoteStatus.RETRACTED, answers=answers)


def _read_replacement(
    successor: SourceNote, reference: str, options: ReadOptions, context: Context
) -> Row:
    is_local = context.is_local_reference(reference, options)
    if is_local is False:
        return BadRow(successor.position, _OTHER_SERVER_REASON, is_uncertain=True)
    row = _retract_reference(successor.position, reference, options)
    if isinstance(row, SourceNote):
        row.status, row.version = NoteStatus.REPLACED, successor.version
        row.successor_id = successor.note_id
        row.patient_id = None if is_local else successor.patient_id
    return row


def _add_target_identifier(
    row: SourceNote,
    identifier: Identifier,
    successor: SourceNote,
    has_id: bool,
    options: ReadOptions,
) -> Iterator[SourceNote]:
    """Yield the replacement `row`. A target that was posted is stored under its `identifier`."""
    value, system = identifier.value, identifier.system
    if value and value == successor.note_id:
        # The successor amends it.
        yield row
    elif value and not has_id and successor.note_id and system == successor.note_system:
        yield row
        yield msgspec.structs.replace(row, note_id=value, note_system=system)
    else:
        note_id = value and add_prefix(options.note_id_prefix, value)
        row.replaced_document = ReplacedDocument(note_id, system, successor.patient_id, has_id)
        yield row


def _read_document(
    position: str, document: DocumentReference, options: ReadOptions, context: Context
) -> Iterator[Row]:
    row = SourceNote(position, "", answers=open_fhir_source(options))
    row.note_id, row.note_system = _get_note_identifier(document, options, context.is_posted)
    row.lacks_resource_id = not document.id
    row.version = read_version(document.meta and document.meta.last_updated)
    row.status = _apply_restrictions(context.status, document, list(document.content), options)
    is_in_error = "entered-in-error" in (document.status, document.doc_status)
    if is_in_error:
        row.status = NoteStatus.RETRACTED
    elif document.status == "superseded":
        # Unlike an identifier, an `id` is not shared with the successor.
        row.status = NoteStatus.RETRACTED if document.id else NoteStatus.SUPERSEDED
    is_current = row.status in CURRENT_STATUSES
    is_final = document.doc_status in _FINAL_DOCUMENT_STATUSES
    subject_problem = None
    try:
        if document.subject is not None:
            patient = _resolve_reference(document.subject, document.contained, options, context)
            patient_id = _get_patient_id(patient, options)
            _check_merged_candidates(document.subject, patient_id, options, context)
            row.patient_id = patient_id
            row.patient_system = _find_identifier_system(patient, row.patient_id)
            if row.patient_id == patient.id:
                subject_host = parse_server_base(document.subject.reference or "")
                row.patient_host = subject_host or parse_server_base(context.url)
            yield from _link_earlier_forms(patient, row.patient_id, options)
            yield from _link_candidates(
                position, document.subject, row.patient_id, options, context
            )
            yield from _read_forms(position, patient, options)
            if (document.subject.reference or "").startswith("#"):
                yield from _read_links(position, patient, options, context)
    except ValueError as error:
        subject_problem = BadRow(position, str(error), is_uncertain=True)
    # A replacement takes effect whether or not the successor itself can be stored.
    for relation in document.relates_to if is_final and not is_in_error else ():
        reference = relation.target.reference or ""
        is_itself = f"DocumentReference/{document.id}/" in f"{reference}/"
        if relation.is_replacement and not (is_itself or options.is_removal):
            replacement = _read_replacement(row, reference, options, context)
            if isinstance(replacement, SourceNote):
                identifier = relation.target.identifier or Identifier()
                yield from _add_target_identifier(
                    replacement, identifier, row, bool(document.id), options
                )
            else:
                yield replacement
    is_final = is_final and document.status in (None, "current")
    if is_current and not (is_final or options.is_removal):
        # An unknown code may be a retraction.
        is_draft = document.doc_status in ("preliminary", "partial", "registered")
        row.status = NoteStatus.DRAFT
        yield BadRow(position, "status is not current or docStatus is not final", not is_draft, row)
        return
    is_unlabelled = context.has_summary_label and not _list_labels(document)
    if is_current and is_unlabelled and not options.is_removal:
        reason = "has no security label, and its Bundle has that of a restricted entry"
        yield BadRow(position, reason, is_uncertain=True, source=row)
        return
    is_retracted_by_id = not is_current and row.note_id is not None
    try:
        row.note = _read_attachment(document)
    except ValueError as error:
        if not is_retracted_by_id:
            yield BadRow(position, str(error), source=row)
            return
    is_placeholder = context.is_posted and document.id and not row.note_system
    if is_placeholder and is_current and row.note_id:
        # Without an identifier, only the text shows that a sender has used the id again.
        row.note_system = f"|{get_note_text(row.note)}"
    if document.subject is None and is_current and not options.is_removal:
        subject_problem = _check_missing_subject(position, options)
    if subject_problem and not is_retracted_by_id:
        yield subject_problem
        return
    yield row


def _check_missing_subject(position: str, options: ReadOptions) -> BadRow | None:
    """Without its patient, a note is a unit of privacy, and escapes the patient's withdrawal."""
    source = open_fhir_source(options)
    if source.get_answer(Question.ALLOWS_MISSING_SUBJECT):
        return None
    has_subjects = source.stored.subject_forms or source.used_subject_forms
    if has_subjects or options.answers.stored.had_only_patients:
        return BadRow(position, f"this document {_MISSING_SUBJECT_REASON}", is_uncertain=True)
    source.missing_subject_position = position
    return None


def _read_attachment(document: DocumentReference) -> str:
    """Use the first inline `text/plain` attachment: the others are the same document."""
    for content in document.content:
        headers = Message()
        headers["Content-Type"] = content.attachment.content_type
        media_type = content.attachment.content_type.partition(";")[0].strip().lower()
        if content.attachment.data is None or media_type not in ("", "text/plain"):
            continue
        try:
            data = base64.b64decode("".join(content.attachment.data.split()), validate=True)
            return data.decode(headers.get_content_charset("utf-8"))
        except (ValueError, LookupError):
            raise ValueError("attachment.data is not base64 of text in its charset") from None
    raise ValueError("DocumentReference has no inline text/plain attachment")


def _get_note_identifier(
    document: DocumentReference, options: ReadOptions, is_posted: bool
) -> tuple[str | None, str | None]:
    """Return its value, and the system within which that value is unique."""
    if not has_note_ids(options):
        return None, None
    identifier = document.master_identifier or next(iter(document.identifier), Identifier())
    if document.id and is_posted and identifier.value:
        # A server ignores the id of a POST, so the sender may use it for another document too.
        return document.id, f"{identifier.system or ''}|{identifier.value}"
    return (document.id, None) if document.id else (identifier.value, identifier.system)


def _get_patient_id(patient: Patient, options: ReadOptions) -> str:
    """Raise ValueError if the subject does not name the same patient in every export."""
    system, source = get_patient_system(options), open_fhir_source(options)
    patient_id = _select_patient_id(patient, system)
    form = system or ("id" if patient.id else "identifier")
    is_selected = system or (system == "" and form == "id")
    if not is_selected and {*source.stored.subject_forms, *source.used_subject_forms} - {form}:
        raise ValueError(
            "some subjects of this source are named by id and others by identifier; include the "
            "Patient resources, and pass --patient-system URL with the system of the record number"
        )
    if position := source.missing_subject_position:
        raise SourceFileError(
            f"the document at {position} of this or an earlier file {_MISSING_SUBJECT_REASON}"
        )
    source.used_subject_forms.add(form)
    return patient_id


def _read_forms(position: str, patient: Patient, options: ReadOptions) -> Iterator[Row]:
    values = {"id": patient.id} if patient.id else {}
    for item in patient.identifier:
        if item.value and item.use != "old":
            values[item.system or "identifier"] = item.value
    if len(values) > 1:
        yield PatientForms(values, options.note_id_prefix, position)


def _link_earlier_forms(patient: Patient, patient_id: str, options: ReadOptions) -> Iterator[Row]:
    """After a change of `--patient-system`, a patient keeps their unit and their withdrawal."""
    for form, last_unit_id in open_fhir_source(options).stored.subject_forms.items():
        subject = Patient(patient.id) if form == "id" else Patient(None, patient.identifier)
        try:
            former_id = _select_patient_id(subject, None if form in ("id", "identifier") else form)
        except ValueError:
            continue
        if former_id == patient_id:
            continue
        if form == "id" and any(
            other.resource_id != patient.id
            for other in options.fhir_patients.list_nearest(patient_id)
        ):
            raise SourceFileError(
                "a record number is also the id under which another Patient may be stored; keep "
                "--patient-system ''"
            )
        yield PatientLink(former_id, patient_id, last_unit_id)


def _resolve_reference(
    subject: Reference, contained: list[dict[str, Any]], options: ReadOptions, context: Context
) -> Patient:
    patient = _look_up_reference(subject, contained, options, context)
    return _add_survivor_number(patient, options, context)


def _look_up_reference(
    subject: Reference, contained: list[dict[str, Any]], options: ReadOptions, context: Context
) -> Patient:
    system = get_patient_system(options)
    reference = subject.reference or ""
    if reference.startswith("urn:"):
        reference = context.outdated_urls.get(reference, reference)
    patient = Patient(None, list(filter(None, [subject.identifier])))
    if reference and reference in context.patients:
        patient = context.patients[reference]
    elif match := _CONDITIONAL_REFERENCE.fullmatch(unquote(reference)):
        patient.identifier = [Identifier(*match.groups())]
    elif reference.startswith("#"):
        for resource in contained:
            if resource.get("id") == reference[1:]:
                contained_patient = msgspec.convert(resource, Patient)
                patient.identifier += contained_patient.identifier
                patient.link += contained_patient.link
    # A URN is valid in one Bundle only.
    elif reference and (system == "" or not reference.startswith(("urn:", "Patient?"))):
        patient.id = reference
        if system and all(item.system != system for item in patient.identifier):
            patient = _find_exported_patient(reference, system, options, context) or patient
    return patient


def _list_candidates(
    reference: str, options: ReadOptions, context: Context
) -> list[PatientVersion[Patient]]:
    named_origin = _build_origin([reference], options)
    origins = [named_origin, context.origin] if named_origin.servers else [context.origin]
    return options.fhir_patients.list_nearest(reference, origins)


def _list_external_candidates(
    target: Reference, options: ReadOptions, context: Context
) -> list[PatientVersion[Patient]]:
    """Return the Patients that `target` may mean, unless it or its Bundle has the record number."""
    system, reference = get_patient_system(options), target.reference
    if not (system and reference) or reference in context.patients:
        return []
    if target.identifier and target.identifier.system == system:
        return []
    return _list_candidates(reference, options, context)


def _check_merged_candidates(
    subject: Reference, number: str, options: ReadOptions, context: Context
) -> None:
    candidates = _list_external_candidates(subject, options, context)
    if options.fhir_patients.may_be_merged_patient(candidates, number, accepts_undone_merge=True):
        raise ValueError(
            "one Patient with the subject's id is merged and has no record number, and another has "
            "one, so they may be of two servers; give each export its own directory with the "
            "Patient of each document"
        )


def _link_candidates(
    position: str, target: Reference, number: str, options: ReadOptions, context: Context
) -> Iterator[PatientLink]:
    """Link the other record numbers that `target` may mean if the run has two servers."""
    candidates = _list_external_candidates(target, options, context)
    for other in sorted(options.fhir_patients.list_unrelated_numbers(candidates, number)):
        yield PatientLink(other, number, evidence=LinkEvidence.AMBIGUOUS_SUBJECT, position=position)


def _find_exported_patient(
    reference: str, system: str, options: ReadOptions, context: Context
) -> Patient | None:
    """Search the other Bundles and files. Raise ValueError if the record number is in doubt."""
    patients = options.fhir_patients
    candidates = _list_candidates(reference, options, context)
    if not candidates:
        if patients.list_nearest(reference):
            raise ValueError(f"the run has a Patient with the subject's id, {OTHER_HOST_REMEDY}")
        return None
    resources = [_restore_number(candidate, options) for candidate in candidates]
    if len(resources) == 1:
        return resources[0]
    if not patients.may_be_of_two_servers(candidates):
        resources = _list_latest_versions(resources)
    return _select_version(resources, system)


def _list_latest_versions(patients: list[Patient]) -> list[Patient]:
    with contextlib.suppress(ValueError):
        versions = [read_version(item.meta and item.meta.last_updated) for item in patients]
        latest = functools.reduce(_select_later_version, versions)
        patients = [
            item
            for item, version in zip(patients, versions, strict=True)
            if latest in (None, version)
        ]
    return patients


def _select_version(patients: list[Patient], system: str) -> Patient:
    """Return the one with the current record number. Raise ValueError if that is in doubt."""
    identifiers = [
        [item for item in patient.identifier if item.system == system] for patient in patients
    ]
    numbers = [
        frozenset(item.value for item in items if item.use != "old") for items in identifiers
    ]
    # An identifier whose `use` is `old` merges that number into the Patient that lists it.
    former_numbers = {item.value for items in identifiers for item in items if item.use == "old"}
    candidates = dict(zip(numbers, patients, strict=True))
    if len(candidates) > 1:
        candidates = {
            values: patient
            for values, patient in candidates.items()
            if not (values and values <= former_numbers)
        }
    if len(candidates) != 1:
        raise ValueError(
            "Patient resources with the subject's id have different record numbers, and may be of "
            "two servers or have no meta.lastUpdated that orders them; give each export its own "
            "directory with the Patient of each document"
        )
    return next(iter(candidates.values()))


def _select_later_version(first: bytes | None, second: bytes | None) -> bytes | None:
    if first is None or second is None:
        return None
    return first if compare_versions(first, second, DECIMAL_FORMAT) >= 0 else second


def _find_patient_id(patient: Patient, system: str | None) -> str | None:
    try:
        return _select_patient_id(patient, system)
    except ValueError:
        return None


def _select_patient_id(patient: Patient, system: str | None) -> str:
    if patient.id and not system:
        return patient.id
    identifiers = [item for item in patient.identifier if not system or item.system == system]
    values = {item.value for item in identifiers if item.use != "old" or len(identifiers) == 1}
    if len(values) == 1 and (value := values.pop()):
        return value
    raise ValueError(
        "the subject does not identify one patient; pass --patient-system URL with the system of "
        "the record number and include the Patient resources, "
        "or --patient-system '' if the patient's id is the same in every export"
    )


def _apply_restrictions(
    status: NoteStatus, resource: Resource, parts: list[Element], options: ReadOptions
) -> NoteStatus:
    """A modifierExtension or implicitRules can change the meaning of a resource."""
    labels = _list_labels(resource).difference(_UNRESTRICTED_LABELS)
    is_modified = any(part.modifier_extension for part in (resource, *parts))
    if is_modified or resource.implicit_rules or status == NoteStatus.RETRACTED:
        return NoteStatus.RETRACTED
    if labels.difference(options.allowed_security_labels):
        return NoteStatus.RESTRICTED
    return NoteStatus.ADMITTED if labels and status == NoteStatus.CURRENT else status


def _list_labels(resource: Resource) -> set[str | None]:
    codings = [
        *(resource.meta.security if resource.meta else ()),
        *(coding for label in resource.security_label for coding in label.coding or [Coding()]),
    ]
    return {coding.code for coding in codings}
