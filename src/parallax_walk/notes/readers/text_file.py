"""A text file, which is one note unless it is a table or JSON under another name."""

import collections
import re
from collections.abc import Iterator, Sequence
from typing import IO

from parallax_walk.notes.contract import Contract, SourceKind
from parallax_walk.notes.readers.cleaning import normalize_line_endings
from parallax_walk.notes.readers.columns import open_source_without_columns
from parallax_walk.notes.readers.header import (
    MAX_HEADER_LINE_NUMBER,
    SEPARATORS,
    find_header,
    is_possible_header,
    split_records,
)
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.readers.rows import (
    MAX_NOTE_CHARACTERS,
    Row,
    SourceFileError,
    SourceNote,
    decode_stream,
)
from parallax_walk.notes.readers.sources import SourceFile

_INSPECTED_CHARACTERS = 64 * 1024
_MIN_TABLE_ROW_SHARE = 0.6
_JSON_START = re.compile(r'\s*\[?\s*\{\s*"[^"\n]*"\s*:')


def read_text_file(stream: IO[bytes], file: SourceFile) -> Iterator[Row]:
    options = file.options
    text = decode_stream(stream, options.codec).read(MAX_NOTE_CHARACTERS + 1)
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
    yield SourceNote("line 1", open_source_without_columns(SourceKind.TEXT, file).name, text)


def has_rows(stream: IO[bytes], options: ReadOptions, contracts: Sequence[Contract]) -> bool:
    """Whether the file is empty, is JSON, or has the header of one of the `contracts`."""
    start = stream.read(_INSPECTED_CHARACTERS).decode(options.codec, "replace")
    stream.seek(0)
    lines = normalize_line_endings(start).splitlines(keepends=True)
    return bool(
        not start.strip("[] \r\n")
        or _JSON_START.match(start)
        or any(find_header(lines, contract, options) for contract in contracts)
    )


def _is_table(lines: Sequence[str], options: ReadOptions) -> bool:
    names = {"text": options.text_column, "patient": options.patient_column}
    columns = {role: name for role, name in names.items() if name is not None}
    contract = Contract("", SourceKind.TABLE, columns=columns)
    mentions_text = (options.text_column or "text").lower() in "".join(lines).lower()
    header = find_header(lines, contract, options) if mentions_text else None
    if header is not None and is_possible_header(header.names, contract):
        return True
    return any(_has_regular_columns(lines, separator, contract) for separator in SEPARATORS)


def _has_regular_columns(lines: Sequence[str], separator: str, contract: Contract) -> bool:
    """Whether most records have as many cells as a first one that is not prose."""
    if sum(separator in line for line in lines) < 2:
        return False
    records = [(number, cells) for number, cells in split_records(lines, separator) if cells]
    widths = collections.Counter(len(cells) for _, cells in records if len(cells) > 1)
    [(width, row_count)] = widths.most_common(1) or [(0, 0)]
    if row_count < max(2, _MIN_TABLE_ROW_SHARE * len(records)):
        return False
    line_number, cells = next(record for record in records if len(record[1]) == width)
    # Prose has a space after its punctuation, and a form has a colon before its tab.
    first_cell = rf"[^\s{separator}][^{separator}]{{0,64}}(?<!:)[{separator}]\S"
    return bool(re.match(first_cell, lines[line_number - 1])) or is_possible_header(cells, contract)
