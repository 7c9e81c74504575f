"""Finds the header row of a delimited file among its first lines."""

import contextlib
import csv
import re
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from parallax_walk.notes.contract import Contract
from parallax_walk.notes.readers.columns import (
    describe_note_columns,
    has_note_column,
    is_patient_column,
)
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.readers.rows import SourceFileError

SEPARATORS = ",;\t|"
# A file with one column has no separator, so commas in its unquoted notes are text.
SINGLE_COLUMN_SEPARATOR = "\x1f"
MAX_HEADER_LINE_NUMBER = 100
_VALUE_PATTERN = re.compile(r"^\d|\d{3}|[.!?]$|(\S+\s+){5}")


class Header(NamedTuple):
    """`names` excludes the empty cells that trailing separators leave."""

    line_number: int
    names: list[str]
    separator: str


def find_header(lines: Sequence[str], contract: Contract, options: ReadOptions) -> Header | None:
    """Return the first line that names a note column, split into the most cells."""
    for line_number, line in enumerate(lines, 1):
        if options.header_line not in (None, line_number):
            continue
        headers = [
            Header(line_number, names, separator)
            for separator in options.separator or SINGLE_COLUMN_SEPARATOR + SEPARATORS
            for _, names in split_records([line], separator)
            if has_note_column(names, contract)
        ]
        if headers:
            return max(headers, key=lambda header: len(header.names))
    return None


def require_header(lines: Sequence[str], contract: Contract, options: ReadOptions) -> Header:
    """Raise SourceFileError unless exactly one of `lines` can be the header."""
    header = find_header(lines, contract, options)
    # The messages quote no line: in a file without a header, the lines are notes.
    if header is None:
        searched = f"line {options.header_line}" if options.header_line else "the first lines"
        raise SourceFileError(
            f"no header in {searched} has a column named {describe_note_columns(contract)}, and "
            "--separator and --encoding"
        )
    if options.header_line is not None:
        return header
    if header.line_number > 1 and not is_header_like(header.names):
        raise SourceFileError(
            f"line {header.line_number} may be the header or a row; name the header with "
            "--header-line"
        )
    earlier_records = split_records(lines[: header.line_number - 1], header.separator)
    has_earlier_rows = any(len(cells) == len(header.names) > 1 for _, cells in earlier_records)
    if has_earlier_rows and header.line_number == len(lines) < MAX_HEADER_LINE_NUMBER:
        raise SourceFileError(
            "the header is the last line, as after sorting; move it above the rows, or pass "
            "--header-line if the other lines are titles"
        )
    # A title such as `Format,Text` also names the text column.
    for line_number, other in _list_later_headers(lines, header, contract, options):
        if other != header.names:
            raise SourceFileError(
                f"line {header.line_number} and line {line_number} may both be the header; "
                "name one with --header-line"
            )
    return header


def is_header_like(cells: Sequence[str]) -> bool:
    return not any(len(cell) > 128 or _VALUE_PATTERN.search(cell.strip()) for cell in cells)


def split_records(
    lines: Sequence[str], separator: str, keeps_empty_cells: bool = False
) -> Iterator[tuple[int, list[str]]]:
    """Yield each record's last line number and its cells, by default without empty last ones."""
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True)
    with contextlib.suppress(csv.Error):
        for cells in reader:
            while cells and not (keeps_empty_cells or cells[-1].strip()):
                cells.pop()
            yield reader.line_num, cells


def _list_later_headers(
    lines: Sequence[str], header: Header, contract: Contract, options: ReadOptions
) -> Iterator[tuple[int, list[str]]]:
    for line_count, record in split_records(lines[header.line_number :], header.separator):
        line_number = header.line_number + line_count
        candidates = [record]
        # A line that `header.separator` does not split may have another separator.
        if len(record) == 1 and "\n" not in record[0] and options.separator is None:
            line = lines[line_number - 1]
            candidates = [
                cells for other in SEPARATORS for _, cells in split_records([line], other)
            ]
        for cells in candidates:
            if is_possible_header(cells, contract):
                yield line_number, cells


def is_possible_header(cells: Sequence[str], contract: Contract) -> bool:
    """Whether `cells` are several names, of which one is a note's or a patient's column."""
    if len(cells) < 2 or not is_header_like(cells):
        return False
    return has_note_column(cells, contract) or any(
        is_patient_column(cell, contract.columns.get("patient")) for cell in cells
    )
