"""What every reader yields, and the limits and column matching that they share."""

import io
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import IO, NamedTuple

from parallax_walk.errors import ParallaxError

MAX_NOTE_CHARACTERS = 32 * 1024 * 1024


class SourceFileError(ParallaxError):
    """The rest of a source file cannot be read. The message never quotes its contents."""


class Note(NamedTuple):
    position: str
    text: str


class BadRow(NamedTuple):
    position: str
    reason: str


Row = Note | BadRow


@dataclass(frozen=True)
class ReadOptions:
    """A `separator` of None is taken from the header row."""

    text_column: str = "text"
    separator: str | None = None
    encoding: str = "utf-8-sig"


def decode_stream(stream: IO[bytes], encoding: str) -> IO[str]:
    """Invalid bytes become lone surrogates, so that only the rows that hold them are rejected."""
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


def match_columns(names: Sequence[str], text_column: str) -> list[int]:
    """Return the indices of `text_column`. Case and padding count only to break a tie."""
    exact_matches = [index for index, name in enumerate(names) if name == text_column]
    expected = text_column.strip().casefold()
    return exact_matches or [
        index for index, name in enumerate(names) if name.strip().casefold() == expected
    ]


def find_text_column(names: Sequence[str], text_column: str) -> int:
    matches = match_columns(names, text_column)
    if len(matches) != 1:
        raise SourceFileError(
            f"expected one column named {text_column!r}, found {len(matches)} among "
            f"{len(names)} columns; name the column with --text-column"
        )
    return matches[0]
