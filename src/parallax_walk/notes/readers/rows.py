"""What the reader of every format yields, and the limits that they share."""

import io
import itertools
from collections.abc import Iterator
from typing import IO, NamedTuple

import msgspec

from parallax_walk.errors import ParallaxError
from parallax_walk.notes.changes import NO_VERSION, Action
from parallax_walk.notes.note import Note

# The least and the greatest version that a row may have.
Interval = tuple[bytes, bytes]
NO_INTERVAL = (NO_VERSION, NO_VERSION)
_DELETIONS = frozenset((Action.DELETE, Action.RESTRICT))
BLOCK_CHARACTERS = 64 * 1024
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


class SourceNote(msgspec.Struct, gc=False):
    """`source` names a contract. With a `line_number`, `note` is one line of the note."""

    position: str
    source: str
    note: Note = ""
    patient_id: str | None = None
    note_id: str | None = None
    # None for a draft.
    action: Action | None = Action.UPSERT
    interval: Interval = NO_INTERVAL
    line_number: int | None = None
    # The form of `note` under whose digest release 0.4.0 stored or withdrew it.
    earlier_note: Note | None = None
    note_without_input: Note | None = None
    is_unterminated: bool = False
    line_ends: tuple[int, ...] = ()

    @property
    def is_deletion(self) -> bool:
        return self.action in _DELETIONS


class BadRow(NamedTuple):
    """An uncertain row suggests that the file is misread, so it fails the import by default."""

    position: str
    reason: str
    is_uncertain: bool = False
    # The identity of the note whose text is unusable.
    note: SourceNote | None = None
    # An export without notes may have this row, such as a total.
    is_decoration: bool = False
    # The notes of which the row may be a line.
    incomplete_note_ids: tuple[str, ...] = ()


class Notice(NamedTuple):
    text: str


Row = SourceNote | BadRow | Notice


def is_missing(value: str) -> bool:
    return len(value) <= _MAX_MISSING_VALUE_LENGTH and value.lower() in _MISSING_VALUES


def decode_stream(stream: IO[bytes], encoding: str) -> IO[str]:
    """Invalid bytes become lone surrogates, so that the rows that hold them can be named."""
    return io.TextIOWrapper(stream, encoding, errors="surrogateescape")


def read_lines(stream: IO[bytes], encoding: str) -> Iterator[str]:
    return itertools.chain.from_iterable(_read_line_blocks(decode_stream(stream, encoding)))


def _read_line_blocks(text_stream: IO[str]) -> Iterator[list[str]]:
    line_count = 0
    while block := text_stream.read(BLOCK_CHARACTERS):
        block += text_stream.readline(MAX_NOTE_CHARACTERS + 1)
        # Concatenated files have a byte-order mark at the start of each part.
        block = block.removeprefix("\ufeff").replace("\n\ufeff", "\n")
        # `splitlines` would also split at form feeds and U+2028, and takes longer.
        *lines, last_line = block.split("\n")
        lines = [f"{line}\n" for line in lines] + [last_line] * bool(last_line)
        line_count += len(lines)
        if lines and len(lines[-1]) > MAX_NOTE_CHARACTERS:
            raise SourceFileError(
                f"line {line_count} is longer than {MAX_NOTE_CHARACTERS} characters"
            )
        yield lines
