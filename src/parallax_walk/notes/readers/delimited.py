"""CSV and other delimited text with a header row."""

import contextlib
import csv
import itertools
import re
from collections.abc import Iterable, Iterator, Sequence
from typing import IO

from parallax_walk.notes.contract import Quoting, SourceKind
from parallax_walk.notes.readers.columns import Layout, find_partition_columns, find_table_layout
from parallax_walk.notes.readers.header import (
    MAX_HEADER_LINE_NUMBER,
    Header,
    require_header,
    split_records,
)
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.readers.quoting import QUOTING_REMEDY, QuotingCheck
from parallax_walk.notes.readers.rows import (
    MAX_NOTE_CHARACTERS,
    BadRow,
    Notice,
    Row,
    SourceFileError,
    SourceNote,
    read_lines,
)
from parallax_walk.notes.readers.sources import Source, SourceFile
from parallax_walk.notes.readers.values import read_action, read_values

# The underline and the row count that SQL clients print, and a spreadsheet's last row.
_REPORT_DECORATION = re.compile(r"[-+= ]{3,}|\(?\d+ rows?( affected| selected)?\)?\.?|totals?:?")
# One word with a digit, other than the ISO 8601 date of a title.
_IDENTIFIER = re.compile(r"(?!\d{4}-\d\d-\d\d$)(?=\D*\d)[\w-]+")


def read_delimited(stream: IO[bytes], file: SourceFile) -> Iterator[Row]:
    csv.field_size_limit(MAX_NOTE_CHARACTERS)
    options, source = file.options, file.sources.open_source(SourceKind.TABLE)
    lines = read_lines(stream, options.codec)
    first_lines = _take_lines(lines, MAX_HEADER_LINE_NUMBER + (options.header_line or 0))
    if len(first_lines) < MAX_HEADER_LINE_NUMBER and set(first_lines) <= {"\n"}:
        return
    header = require_header(first_lines, source.contract, options)
    *title_lines, header_line = first_lines[: header.line_number]
    partitions = find_partition_columns(header.names, file)
    try:
        layout = find_table_layout([*header.names, *partitions], source)
    except SourceFileError as error:
        raise SourceFileError(str(error), f"line {header.line_number}") from None
    if options.header_line is None:
        _check_title_lines(title_lines, header, layout, source)
    if any(map(str.strip, title_lines)):
        yield Notice(f"the header is line {header.line_number}; the lines above it are skipped.")
    # A space that starts a completion or a line is part of it, unless the header is padded too.
    is_padded = f"{header.separator} " in header_line
    skips_spaces = (layout.completion is None and layout.line is None) or is_padded
    lines = itertools.chain(first_lines[header.line_number :], lines)
    note_column_name, column_count = header.names[min(layout.content_indices)], len(header.names)
    field_counts = _list_field_counts(header, header_line, layout, source, options)
    row: Row | None = None
    last_line = header_line
    for position, fields, last_line in _read_records(lines, header, layout, options, skips_spaces):
        if note_column_name in fields and _is_header(position, fields, header.names):
            field_counts = _list_field_counts(header, last_line, layout, source, options)
            row = BadRow(position, "repeats the header", is_decoration=True)
        elif not any(map(str.strip, fields)):
            row = None
            continue
        else:
            row = _check_fields(position, fields, column_count, field_counts, layout)
            if partitions:
                fields[column_count:] = partitions.values()
            row = row or read_values(position, fields, layout, source)
            if last_line[-1] not in '"\n' and isinstance(row, SourceNote):
                row.is_unterminated = True
        yield row
    if last_line.endswith("\n"):
        source.match_property("final line break", "present")
    elif isinstance(row, SourceNote) and not source.match_property("final line break", "optional"):
        raise SourceFileError(
            "the file may be truncated, because it has no final line break, unlike the first file "
            "of its source; export it again, append a line break if it is complete, or pass "
            "--replace-answers once if the exports now end like this",
            row.position,
        )


def _list_field_counts(
    header: Header, line: str, layout: Layout, source: Source, options: ReadOptions
) -> range:
    """A separator in an unquoted note shifts the later cells, and resembles a trailing one."""
    column_count = len(header.names)
    if (
        column_count - 1 in (layout.text, layout.completion)
        or source.contract.has_trailing_separators
        or options.quoting == Quoting.STANDARD
    ):
        return range(column_count, MAX_NOTE_CHARACTERS)
    _, cells = next(split_records([line], header.separator, keeps_empty_cells=True))
    return range(len(cells), len(cells) + 1)


def _has_row_identifiers(cells: Sequence[str], layout: Layout) -> bool:
    """Whether `cells` have every identifier, and either a note or the identifier of one."""
    values = {index: cell.strip() for index, cell in enumerate(cells)}
    identifiers = [values[index] for index in (layout.patient, layout.note_id) if index in values]
    indices = (layout.text, layout.completion, layout.messages, layout.note_id)
    has_note = any(values[index] for index in indices if index in values)
    return has_note and all(map(_IDENTIFIER.fullmatch, identifiers))


def _has_known_status(cells: Sequence[str], layout: Layout, source: Source) -> bool:
    if layout.status is not None and "".join(cells[layout.status : layout.status + 1]).strip():
        with contextlib.suppress(SourceFileError):
            read_action("", cells[layout.status], source)
            return True
    return False


def _check_title_lines(
    lines: Sequence[str], header: Header, layout: Layout, source: Source
) -> None:
    """Raise SourceFileError if one of `lines`, which precede `header`, may be a row."""
    column_count = len(header.names)
    for line_number, fields in split_records(lines, header.separator, keeps_empty_cells=True):
        cells = fields[:column_count]
        has_row_width = len(cells) == column_count and not "".join(fields[column_count:]).strip()
        if has_row_width and (
            _has_row_identifiers(cells, layout) or _has_known_status(cells, layout, source)
        ):
            raise SourceFileError(
                f"this may be a row above the header in line {header.line_number}, as after "
                "sorting; move the header above the rows, or pass --header-line if it is a title",
                f"line {line_number}",
            )


def _take_lines(lines: Iterator[str], line_count: int) -> list[str]:
    taken_lines, character_count = [], 0
    for line in itertools.islice(lines, line_count):
        taken_lines.append(line)
        if (character_count := character_count + len(line)) > MAX_NOTE_CHARACTERS:
            break
    return taken_lines


def _read_records(
    lines: Iterable[str], header: Header, layout: Layout, options: ReadOptions, skips_spaces: bool
) -> Iterator[tuple[str, list[str], str]]:
    """Yield the position, the fields and the last line of each record."""
    lines, consumed_lines = itertools.tee(lines)
    reader = csv.reader(
        lines,
        delimiter=header.separator,
        quoting=csv.QUOTE_NONE if options.quoting == Quoting.NONE else csv.QUOTE_MINIMAL,
        skipinitialspace=skips_spaces,
        strict=True,
    )
    quoting_check = QuotingCheck(header, layout)
    line_count, first_line_number = 0, header.line_number + 1
    try:
        for fields in reader:
            record_lines = list(itertools.islice(consumed_lines, reader.line_num - line_count))
            position = _format_line_range(first_line_number + line_count, len(record_lines))
            if options.quoting is None and (len(record_lines) > 1 or len(header.names) == 1):
                quoting_check.add_record(position, fields, record_lines)
            line_count = reader.line_num
            yield position, fields, record_lines[-1]
    except csv.Error:
        raise SourceFileError(
            f"unbalanced quotes, or a field above the size limit; {QUOTING_REMEDY}",
            _format_line_range(first_line_number + line_count, reader.line_num - line_count),
        ) from None
    quoting_check.check_file()


def _check_fields(
    position: str, fields: list[str], column_count: int, field_counts: range, layout: Layout
) -> BadRow | None:
    if len(fields[0]) < 64 and _is_decoration(fields):
        line_cells = [] if layout.line is None else fields[layout.line : layout.line + 1]
        if not "".join(line_cells).strip().isdigit():
            return BadRow(position, "an underline or a total, not a note", is_decoration=True)
    has_surplus_text = len(fields) > column_count and any(map(str.strip, fields[column_count:]))
    if len(fields) in field_counts and not has_surplus_text:
        return None
    reason = (
        f"has {len(fields)} fields, and the header has {field_counts.start}; quote each field that "
        "holds a separator or a line break"
    )
    if len(fields) >= column_count and not has_surplus_text:
        reason += ", or pass --trailing-separators once if the export does"
    # The identifier has its index either from the start or from the end of the row.
    indices = () if layout.note_id is None else (layout.note_id, layout.note_id - column_count)
    note_ids = tuple(fields[index] for index in indices if -len(fields) <= index < len(fields))
    return BadRow(position, reason, is_uncertain=True, incomplete_note_ids=note_ids)


def _is_header(position: str, fields: list[str], names: list[str]) -> bool:
    """Raise SourceFileError at a header that differs from the first, as in concatenated files."""
    if fields[: len(names)] == names and not any(fields[len(names) :]):
        return True
    if len({*names} & {*fields} - {""}) > 1:
        raise SourceFileError("a second header with other columns; split the file there", position)
    return False


def _is_decoration(fields: Sequence[str]) -> bool:
    if not _REPORT_DECORATION.fullmatch(fields[0].strip().lower()):
        return False
    return not any(character.isalpha() for field in fields[1:] for character in field)


def _format_line_range(first: int, line_count: int) -> str:
    return f"line {first}" if line_count <= 1 else f"lines {first}-{first + line_count - 1}"
