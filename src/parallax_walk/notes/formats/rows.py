"""What every reader yields, and the options and limits that they share."""

import io
from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import StrEnum
from typing import IO, Any, NamedTuple

import msgspec

from parallax_walk.config.model import TrainingSettings
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.notes.answers import Answers
from parallax_walk.notes.formats.fhir_history import FhirHistory
from parallax_walk.notes.formats.fhir_patients import FhirPatients
from parallax_walk.notes.note import (
    CellRole,
    Note,
    NoteStatus,
    PatientForms,
    PatientLink,
    ReplacedDocument,
)
from parallax_walk.notes.source_answers import NO_ANSWERS, SourceAnswers

MAX_NOTE_CHARACTERS = 32 * 1024 * 1024
# What databases write for a missing value. In a label or a line of a note, "None" is text.
NULL_MARKERS = frozenset(("", "NULL", "\\N"))
# In lower case, what only an exporter writes. Unlike "None" or "N/A", these are never answers.
EXPORTER_MARKERS = frozenset(
    {"(null)", "<null>", "[null]", "nan", "<na>", "(clob)", "(blob)", "[object object]"}
    | {"#n/a", "#name?", "#ref!", "#value!", "#null!", "#div/0!", "#num!"}
)
_MISSING_VALUES = frozenset(
    {marker.lower() for marker in NULL_MARKERS}
    | {"none", "na", "n/a", "undefined"}
    | EXPORTER_MARKERS
)
_MAX_MISSING_VALUE_LENGTH = max(map(len, _MISSING_VALUES))


class SourceFileError(ParallaxError):
    """A source file cannot be read with certainty. The message never quotes its contents."""

    def __init__(self, reason: str, position: str | None = None) -> None:
        super().__init__(reason)
        self.position = position


class SkippedLine(NamedTuple):
    """A draft or bad row that is one line of the note `note_id`."""

    note_id: str
    line_number: int
    version: bytes | None
    is_draft: bool


class SourceNote(msgspec.Struct, gc=False):
    """With a `line_number`, `note` is one line of the note `note_id`."""

    position: str
    note: Note
    patient_id: str | None = None
    note_id: str | None = None
    line_number: int | None = None
    version: bytes | None = None
    status: NoteStatus = NoteStatus.CURRENT
    answers: SourceAnswers = NO_ANSWERS
    joined_rows: tuple[bytes, ...] = ()
    note_system: str | None = None
    patient_system: str | None = None
    # As release 0.4.0 read `note`, if that differs.
    earlier_note: Note | None = None
    skipped_line: SkippedLine | None = None
    has_draft_line: bool = False
    successor_id: str | None = None
    patient_host: str | None = None
    precedes_deletion: bool = False
    replaced_document: ReplacedDocument | None = None
    note_servers: frozenset[str] = frozenset()
    unterminated_cell: CellRole | None = None
    lacks_resource_id: bool = False
    # Whether a JSON object lacks the status field, which was read as null.
    is_status_omitted: bool = False


class BadRow(NamedTuple):
    """An uncertain row suggests that the file is misread, so it fails the import by default."""

    position: str
    reason: str
    is_uncertain: bool = False
    # The identity of the note whose text is unusable.
    source: SourceNote | None = None
    # An export without notes may have this row, such as a total.
    is_decoration: bool = False
    skipped_line: SkippedLine | None = None
    # The lines that a row with a wrong field count may be.
    candidate_lines: frozenset[SkippedLine] = frozenset()


class Notice(NamedTuple):
    text: str


Row = SourceNote | PatientLink | PatientForms | BadRow | Notice


class SourceFormat(StrEnum):
    JSONL = "jsonl"
    JSON = "json"
    CSV = "csv"
    PARQUET = "parquet"
    TEXT = "text"


class Quoting(StrEnum):
    STANDARD = "standard"
    NONE = "none"


@dataclass(frozen=True)
class ReadOptions:
    """None is determined from each file. A column name of "" means no such column.

    Reading adds the columns of each explained table to `answers`.
    """

    text_column: str | None = None
    prompt_column: str | None = None
    completion_column: str | None = None
    messages_column: str | None = None
    patient_column: str | None = None
    note_id_column: str | None = None
    line_column: str | None = None
    status_column: str | None = None
    version_column: str | None = None
    ignores_other_columns: bool = False
    # The rows name notes to remove, so a status or a lost patient column raises no question.
    is_removal: bool = False
    note_id_prefix: str = ""
    answers: Answers = field(default_factory=Answers)
    # The FHIR Patient resources of all files of the run.
    fhir_patients: FhirPatients[Any] = field(default_factory=FhirPatients)
    fhir_history: FhirHistory = field(default_factory=FhirHistory)
    # The columns that the directories of the current file hold, as in `year=2026/`.
    partition_values: dict[str, str] = field(default_factory=dict)
    source_format: SourceFormat | None = None
    separator: str | None = None
    quoting: Quoting | None = None
    header_line: int | None = None
    encoding: str = "utf-8-sig"
    skips_bad_rows: bool = False
    allows_markup: bool = False
    allowed_security_labels: tuple[str, ...] = ()
    sequence_length: int = TrainingSettings().sequence_length

    def __post_init__(self) -> None:
        if self.separator is not None and (len(self.separator) != 1 or self.separator in '" \r\n'):
            raise ConfigurationError(
                "--separator must be one character other than a quote, space or line break, "
                f"got {self.separator!r}"
            )
        try:
            "text".encode(self.encoding)
        except LookupError:
            raise ConfigurationError(f"--encoding {self.encoding!r} is unknown") from None


def get_settled_answer(answers: SourceAnswers, question: str, option: str) -> str | None:
    """Return None if there has been no answer. Raise SourceFileError if it is in doubt."""
    values = answers.list_answers(question)
    if values is not None and len(values) != 1:
        raise SourceFileError(
            f"the remembered {option} may be that of another source; pass it again. If it has "
            "changed for this source, add --replace-answers once"
        )
    return values[0] if values else None


def is_missing(value: str) -> bool:
    return len(value) <= _MAX_MISSING_VALUE_LENGTH and value.lower() in _MISSING_VALUES


def decode_stream(stream: IO[bytes], encoding: str) -> IO[str]:
    """Invalid bytes become lone surrogates, so that the rows that hold them can be named."""
    return io.TextIOWrapper(stream, encoding, errors="surrogateescape")


def read_lines(stream: IO[bytes], encoding: str) -> Iterator[str]:
    text_stream = decode_stream(stream, encoding)
    line_number = 0
    while line := text_stream.readline(MAX_NOTE_CHARACTERS + 1):
        line_number += 1
        if len(line) > MAX_NOTE_CHARACTERS:
            raise SourceFileError(
                f"line {line_number} is longer than {MAX_NOTE_CHARACTERS} characters"
            )
        # Concatenated files have a byte-order mark at the start of each part.
        yield line.removeprefix("\ufeff")
