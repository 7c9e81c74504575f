"""A text file, which is one note unless it is a table or JSON under another name."""

import collections
import re
from collections.abc import Iterator, Sequence
from typing import IO

from parallax_walk.notes.formats.header import (
    MAX_HEADER_LINE_NUMBER,
    SEPARATORS,
    find_header,
    is_header_like,
    split_records,
)
from parallax_walk.notes.formats.rows import (
    MAX_NOTE_CHARACTERS,
    ReadOptions,
    Row,
    SourceFileError,
    SourceNote,
    decode_stream,
)

_INSPECTED_CHARACTERS = 64 * 1024
_MIN_TABLE_ROW_SHARE = 0.6
_JSON_START = re.compile(r'\s*\[?\s*\{\s*"[^"\n]*"\s*:')


def read_text_file(stream: IO[bytes], options: ReadOptions) -> Iterator[Row]:
    text = decode_stream(stream, options.encoding).read(MAX_NOTE_CHARACTERS + 1)
    if options.source_format is None:
        start = text[:_INSPECTED_CHARACTERS].removeprefix("\ufeff")
        lines = start.splitlines(keepends=True)[:MAX_HEADER_LINE_NUMBER]
        is_json = _JSON_START.match(start) is not None
        if is_json or _is_table(lines, options):
            other_format = "json" if is_json else "csv"
            raise SourceFileError(
                f"the file looks like rows of data; pass --format {other_format} "
                "to read a note from each row, or --format text if it is one note"
            )
    yield SourceNote("line 1", text)


def _is_table(lines: Sequence[str], options: ReadOptions) -> bool:
    mentions_text = (options.text_column or "text").lower() in "".join(lines).lower()
    header = find_header(lines, options) if mentions_text else None
    has_header = header is not None and len(header.names) > 1 and is_header_like(header.names)
    return has_header or any(_has_regular_columns(lines, other) for other in SEPARATORS)


def _has_regular_columns(lines: Sequence[str], separator: str) -> bool:
    """Whether most records have as many cells as a first one that is not prose."""
    # Prose has a space after its punctuation, and a form has a colon before its tab.
    first_cell = re.compile(rf"[^\s{separator}][^{separator}]{{0,64}}(?<!:)[{separator}]\S")
    if not any(separator in line and first_cell.match(line) for line in lines):
        return False
    records = [(number, cells) for number, cells in split_records(lines, separator) if cells]
    widths = collections.Counter(len(cells) for _, cells in records if len(cells) > 1)
    if not widths:
        return False
    [(width, row_count)] = widths.most_common(1)
    line_number = next(number for number, cells in records if len(cells) == width)
    return (
        row_count >= max(2, _MIN_TABLE_ROW_SHARE * len(records))
        and first_cell.match(lines[line_number - 1]) is not None
    )
