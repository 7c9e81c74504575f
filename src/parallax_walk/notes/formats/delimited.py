"""CSV and other delimited text with a header row."""

import csv
import itertools
from collections.abc import Iterator
from typing import IO

from parallax_walk.notes.formats.rows import (
    MAX_NOTE_CHARACTERS,
    BadRow,
    Note,
    ReadOptions,
    Row,
    SourceFileError,
    find_text_column,
    match_columns,
    read_lines,
)

SEPARATORS = ",;\t|"
# A file with one column has no separator, so commas in its unquoted notes are text.
SINGLE_COLUMN_SEPARATOR = "\x1f"
MAX_HEADER_LINE_NUMBER = 20


def read_delimited(stream: IO[bytes], options: ReadOptions) -> Iterator[Row]:
    csv.field_size_limit(MAX_NOTE_CHARACTERS)
    lines = read_lines(stream, options.encoding)
    header_line_number, header, separator = read_header(lines, options)
    text_index = find_text_column(header, options.text_column)
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True, strict=True)
    while True:
        first_line_number = header_line_number + reader.line_num + 1
        try:
            fields = next(reader)
        except StopIteration:
            return
        except csv.Error:
            fields = None
        position = format_line_range(first_line_number, header_line_number + reader.line_num)
        if fields is None:
            yield BadRow(position, "unbalanced quotes, or a field above the size limit")
        elif fields == header:
            yield BadRow(position, "repeats the header")
        elif not any(field.strip() for field in fields):
            continue
        elif len(fields) != len(header):
            yield BadRow(position, f"has {len(fields)} fields, and the header has {len(header)}")
        else:
            yield Note(position, fields[text_index])


def read_header(lines: Iterator[str], options: ReadOptions) -> tuple[int, list[str], str]:
    """Consume the lines up to the first one that names the text column.

    Return its line number, its fields and the separator that splits it into the most fields.
    """
    separators = options.separator or SINGLE_COLUMN_SEPARATOR + SEPARATORS
    for line_number, line in enumerate(itertools.islice(lines, MAX_HEADER_LINE_NUMBER), 1):
        headers = {
            separator: fields
            for separator in separators
            for fields in csv.reader([line], delimiter=separator, skipinitialspace=True)
            if match_columns(fields, options.text_column)
        }
        if headers:
            separator = max(headers, key=lambda candidate: len(headers[candidate]))
            return line_number, headers[separator], separator
    # The lines are not quoted: in a file without a header they are notes.
    raise SourceFileError(
        f"no header with a column named {options.text_column!r} in the first "
        f"{MAX_HEADER_LINE_NUMBER} lines; check --text-column, --separator and --encoding"
    )


def format_line_range(first: int, last: int) -> str:
    return f"line {first}" if last <= first else f"lines {first}-{last}"
