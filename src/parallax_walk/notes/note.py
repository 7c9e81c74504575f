"""A note: plain text, or a supervised example in one of the forms that TRL reads."""

import unicodedata
from enum import Enum, auto

import msgspec

from parallax_walk.errors import CorruptDataError
from parallax_walk.model.chat import ChatMessage
from parallax_walk.notes.source_answers import NO_ANSWERS, SourceAnswers


class PromptCompletion(msgspec.Struct, frozen=True, omit_defaults=True, tag="prompt_completion"):
    """Both fields are strings, or both are messages and `completion` has an assistant message."""

    prompt: str | tuple[ChatMessage, ...]
    completion: str | tuple[ChatMessage, ...]
    # The indices in `completion` of the assistant messages that have no loss.
    masked_indices: tuple[int, ...] = ()


class Conversation(msgspec.Struct, frozen=True, omit_defaults=True, tag="conversation"):
    """At least one of `messages` has the role `assistant`."""

    messages: tuple[ChatMessage, ...]
    # The indices of the assistant messages that have no loss.
    masked_indices: tuple[int, ...] = ()


SupervisedExample = PromptCompletion | Conversation
Note = str | SupervisedExample


class NoteStatus(Enum):
    CURRENT = auto()
    # Current, with a security label that an option admits. It undoes the label's retraction.
    ADMITTED = auto()
    # Not final yet, or left out. It names its patient, and changes no stored note.
    DRAFT = auto()
    RETRACTED = auto()
    # Retracted, at an unknown time after its stored version.
    DELETED = auto()
    # Retracted by another document, whose version the record has. It also has that document's
    # patient if the reference may be to another server.
    REPLACED = auto()
    # Retracted only by a security label.
    RESTRICTED = auto()
    # Only this text is retracted. Another version may have the same identifier.
    SUPERSEDED = auto()
    # Current, but the source has no usable text for it, so a stored text may be out of date.
    UNREADABLE = auto()


CURRENT_STATUSES = (NoteStatus.CURRENT, NoteStatus.ADMITTED)
RETRACTED_STATUSES = (
    NoteStatus.RETRACTED,
    NoteStatus.DELETED,
    NoteStatus.REPLACED,
    NoteStatus.RESTRICTED,
    NoteStatus.SUPERSEDED,
)


class CellRole(Enum):
    CONTENT = auto()
    QUOTED_CONTENT = auto()
    PATIENT = auto()
    NOTE_ID = auto()


class ReplacedDocument(msgspec.Struct, gc=False):
    """What else finds the target of a FHIR replacement, which may be stored without its id."""

    # The value and the system of the target's identifier.
    note_id: str | None
    note_system: str | None
    successor_patient_id: str | None
    has_successor_id: bool


class NoteRecord(msgspec.Struct, gc=False):
    """An encoded note, as its source identifies it. A retraction may have an empty `text`."""

    text: bytes
    patient_id: str | None = None
    note_id: str | None = None
    version: bytes | None = None
    status: NoteStatus = NoteStatus.CURRENT
    file: str = ""
    position: str = ""
    answers: SourceAnswers = NO_ANSWERS
    # The position of `file` in the order of the run.
    file_index: int = 0
    # The texts of the rows with line numbers from which `text` was joined.
    joined_rows: tuple[bytes, ...] = ()
    # The systems of `note_id` and `patient_id`, if they are the values of FHIR identifiers.
    note_system: str | None = None
    patient_system: str | None = None
    # As release 0.4.0 stored `text`, if that differs.
    earlier_text: bytes | None = None
    # Whether `joined_rows` lacks a row that is a draft.
    has_draft_line: bool = False
    # With the status REPLACED, the `note_id` of the replacing document.
    successor_id: str | None = None
    # The host and base path of the server of a FHIR subject's id, if known.
    patient_host: str | None = None
    # With the status DRAFT, whether a history lists this version below a deletion without a time.
    precedes_deletion: bool = False
    replaced_document: ReplacedDocument | None = None
    # The hosts and base paths under which a FHIR export names the server of `note_id`.
    note_servers: frozenset[str] = frozenset()
    # Set if a delimited file ends in this cell, without a line break.
    unterminated_cell: CellRole | None = None
    # Whether it is a FHIR document without an `id`.
    lacks_resource_id: bool = False

    def format_location(self) -> str:
        return f"{self.file!r}, {self.position}"


class LinkEvidence(Enum):
    STATED = auto()
    # The source has stated it, but may have undone it or meant another record number.
    DOUBTFUL = auto()
    # Two versions of a FHIR Patient have these numbers, and one may have been a typing error.
    SAME_RESOURCE = auto()
    # The same, if they may be of one server. The import asks even if neither number is withdrawn.
    CHANGED_NUMBER = auto()
    # Two FHIR Patients with one id have these numbers, and a reference may mean either.
    AMBIGUOUS_SUBJECT = auto()


class PatientLink(msgspec.Struct, gc=False):
    """A source states that two identifiers are one patient. `patient_id` survives the merge."""

    former_patient_id: str
    patient_id: str
    # If set, `former_patient_id` names this patient only among the units up to this one.
    last_unit_id: int | None = None
    # The value and system of the linked identifier, if the Patient's own has another system.
    foreign_identifier: tuple[str, str] | None = None
    # If one of the two is a resource id, the source's prefix and the other's identifier system.
    mixed_system: str | None = None
    # If set, the source states only that the FHIR Patient with this id now has `patient_id`.
    resource_id: str | None = None
    # Set if a server assigned `resource_id`. It is empty if no `fullUrl` names that server.
    resource_server: str | None = None
    # The id and the `entry_key` of the Patient in a FHIR history that states this link.
    resource_version: tuple[str, tuple[int, int]] | None = None
    # With `resource_id`, it applies to the numbers that earlier imports saw for that id.
    evidence: LinkEvidence = LinkEvidence.STATED
    # Whether versions of one Patient in one FHIR history, and so of one server, have both numbers.
    is_in_one_history: bool = False
    position: str = ""
    file: str = ""


class PatientForms(msgspec.Struct, gc=False):
    """The values that name one FHIR patient, by their form: `id`, `identifier` or a system."""

    values: dict[str, str]
    note_id_prefix: str
    position: str
    file: str = ""


SourceRecord = NoteRecord | PatientLink | PatientForms

# A stored note is UTF-8 text, which never contains NUL, or this prefix and an example as JSON.
_EXAMPLE_PREFIX = b"\0"
_EXAMPLE_DECODER = msgspec.json.Decoder(SupervisedExample)
# The limits of a read under privacy, whose time must be bounded whatever the note is.
_MIN_READ_SIZE, _READ_SIZE_PER_TOKEN, _MAX_READ_MESSAGE_COUNT = 64 * 1024, 32, 256


def encode_note(note: Note) -> bytes:
    """Raise UnicodeEncodeError if `note` contains a lone surrogate."""
    return note.encode() if isinstance(note, str) else _EXAMPLE_PREFIX + msgspec.json.encode(note)


def is_example(data: bytes) -> bool:
    return data.startswith(_EXAMPLE_PREFIX)


def list_equivalent_texts(data: bytes) -> list[bytes]:
    """Return the encoded note, and its other forms with composed or decomposed accents."""
    if data.isascii():
        return [data]
    text = data.decode(errors="replace")
    forms = (unicodedata.normalize("NFC", text), unicodedata.normalize("NFD", text))
    return list(dict.fromkeys([data, *(form.encode() for form in forms)]))


def decode_note(data: bytes) -> Note:
    if not is_example(data):
        return data.decode(errors="replace")
    try:
        return _EXAMPLE_DECODER.decode(data.removeprefix(_EXAMPLE_PREFIX))
    except (msgspec.DecodeError, UnicodeError):
        raise CorruptDataError("a stored supervised example does not decode") from None


def get_max_read_size(sequence_length: int) -> int:
    return max(_MIN_READ_SIZE, _READ_SIZE_PER_TOKEN * sequence_length)


def decode_note_start(data: bytes, max_size: int) -> Note | None:
    """Return the first `max_size` bytes of a text, or None for an example beyond the limits.

    `data` may lack everything after the first `max_size` + 1 bytes of the note.
    """
    if not is_example(data):
        return data[:max_size].decode(errors="ignore")
    # Within a JSON string, the quotes would be escaped.
    is_too_large = len(data) > max_size or data.count(b'{"role":') > _MAX_READ_MESSAGE_COUNT
    return None if is_too_large else decode_note(data)


def get_note_text(note: Note) -> str:
    """Return all text of `note`, without roles or a chat template."""
    if isinstance(note, str):
        return note
    parts = (note.messages,) if isinstance(note, Conversation) else (note.prompt, note.completion)
    return "".join(
        part if isinstance(part, str) else "".join(f"{message.content}\n" for message in part)
        for part in parts
    )
