"""CSV and other delimited text with a header row."""

import contextlib
import csv
import itertools
import re
from collections.abc import Iterable, Iterator, Sequence
from typing import IO

from parallax_walk.notes.formats.columns import (
    Layout,
    find_layout,
    find_partition_columns,
    open_table_source,
)
from parallax_walk.notes.formats.header import (
    MAX_HEADER_LINE_NUMBER,
    Header,
    require_header,
    split_records,
)
from parallax_walk.notes.formats.quoting import QUOTING_REMEDY, QuotingCheck
from parallax_walk.notes.formats.rows import (
    MAX_NOTE_CHARACTERS,
    BadRow,
    Notice,
    Quoting,
    ReadOptions,
    Row,
    SourceFileError,
    SourceNote,
    read_lines,
)
from parallax_walk.notes.formats.values import merge_subfields, read_skipped_line, read_values
from parallax_walk.notes.note import CellRole
from parallax_walk.notes.source_answers import SourceAnswers

# The underline and the row count that SQL clients print, and a spreadsheet's last row.
_REPORT_DECORATION = re.compile(r"[-+= ]{3,}|\(?\d+ rows?( affected| selected)?\)?\.?|totals?:?")
# One word with a digit, other than the ISO 8601 date of a title.
_IDENTIFIER = re.compile(r"(?!\d{4}-\d\d-\d\d$)(?=\D*\d)[\w-]+")


def read_delimited(stream: IO[bytes], options: ReadOptions) -> Iterator[Row]:
    csv.field_size_limit(MAX_NOTE_CHARACTERS)
    lines = read_lines(stream, options.encoding)
    first_lines = _take_lines(lines, MAX_HEADER_LINE_NUMBER + (options.header_line or 0))
    if len(first_lines) < MAX_HEADER_LINE_NUMBER and all(
        line in ("", "\n") for line in first_lines
    ):
        return
    header = require_header(first_lines, options)
    partitions = find_partition_columns(header.names, options)
    names = [*header.names, *partitions]
    try:
        layout = find_layout(names, options)
    except SourceFileError as error:
        raise SourceFileError(str(error), f"line {header.line_number}") from None
    answers = open_table_source(names, layout, options)
    if options.header_line is None:
        _check_title_lines(first_lines[: header.line_number - 1], header, layout, options, answers)
    if any(line.strip() for line in first_lines[: header.line_number - 1]):
        yield Notice(f"the header is line {header.line_number}; the lines above it are skipped.")
    # A space that starts a completion or a line is part of it, unless the header is padded too.
    skips_spaces = (layout.completion is None and layout.line is None) or (
        f"{header.separator} " in first_lines[header.line_number - 1]
    )
    lines = itertools.chain(first_lines[header.line_number :], lines)
    note_column_name = next(header.names[index] for index in layout if index is not None)
    # A separator in any column but the last one shifts the following cells.
    ends_with_text = len(header.names) - 1 in (layout.text, layout.completion)
    may_be_shifted = not ends_with_text and options.quoting != Quoting.STANDARD
    field_count_positions: list[dict[int, str]] = [{}]
    for position, fields, record_lines in _read_records(
        lines, header, layout, options, skips_spaces
    ):
        if note_column_name in fields and _is_header(position, fields, header.names):
            field_count_positions.append({})
            yield BadRow(position, "repeats the header", is_decoration=True)
        elif any(map(str.strip, fields)):
            field_count = len(fields)
            problem = _check_fields(position, fields, header.names, layout)
            if problem and problem.is_uncertain and not options.is_removal:
                candidates = (
                    read_skipped_line([*cells, *partitions.values()], layout, answers)
                    for cells in _list_alignments(fields, len(header.names))
                )
                problem = problem._replace(candidate_lines=frozenset(filter(None, candidates)))
            if may_be_shifted and not problem:
                field_count_positions[-1].setdefault(field_count, position)
                # An exporter that quotes one note also quotes each note with a separator.
                may_be_shifted = not _has_quoted_note(fields, record_lines, layout)
            values = [*fields, *partitions.values()]
            row = problem or read_values(
                position, merge_subfields(names, values, layout), layout, options, answers
            )
            is_terminated = record_lines[-1].endswith("\n") or field_count > len(fields)
            if isinstance(row, SourceNote) and not is_terminated:
                row.unterminated_cell = _get_last_cell_role(fields, record_lines, layout)
            yield row
    header_lines = [first_lines[header.line_number - 1]]
    for _, cells in split_records(header_lines, header.separator, keeps_empty_cells=True):
        for positions in field_count_positions if may_be_shifted else ():
            _check_field_counts(positions, len(cells))


def _get_last_cell_role(fields: list[str], lines: list[str], layout: Layout) -> CellRole | None:
    """Return None if the last of `fields` is complete, or is neither content nor an identifier."""
    index, is_quoted = len(fields) - 1, "".join(lines).endswith(_quote_field(fields[-1]))
    if index in (layout.text, layout.completion):
        return CellRole.QUOTED_CONTENT if is_quoted else CellRole.CONTENT
    roles = {layout.note_id: CellRole.NOTE_ID, layout.patient: CellRole.PATIENT}
    return None if is_quoted else roles.get(index)


def _quote_field(field: str) -> str:
    return '"' + field.replace('"', '""') + '"'


def _has_row_identifiers(cells: Sequence[str], layout: Layout) -> bool:
    """Whether `cells` have every identifier, and either a note or the identifier of one."""
    values = {index: cell.strip() for index, cell in enumerate(cells)}
    identifiers = [values[index] for index in (layout.patient, layout.note_id) if index in values]
    indices = (layout.text, layout.completion, layout.messages, layout.note_id)
    has_note = any(values[index] for index in indices if index in values)
    return has_note and all(map(_IDENTIFIER.fullmatch, identifiers))


def _has_known_status(
    cells: Sequence[str], layout: Layout, options: ReadOptions, answers: SourceAnswers
) -> bool:
    if layout.status is None or layout.status >= len(cells) or not cells[layout.status].strip():
        return False
    values = [*cells, *options.partition_values.values()]
    with contextlib.suppress(SourceFileError):
        return isinstance(read_values("", values, layout, options, answers), SourceNote)
    return False


def _check_title_lines(
    lines: Sequence[str],
    header: Header,
    layout: Layout,
    options: ReadOptions,
    answers: SourceAnswers,
) -> None:
    """Raise SourceFileError if one of `lines`, which precede `header`, may be a row."""
    column_count = len(header.names)
    for line_number, fields in split_records(lines, header.separator, keeps_empty_cells=True):
        cells = fields[:column_count]
        has_row_width = len(cells) == column_count and not "".join(fields[column_count:]).strip()
        if has_row_width and (
            _has_row_identifiers(cells, layout)
            or _has_known_status(cells, layout, options, answers)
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
) -> Iterator[tuple[str, list[str], list[str]]]:
    """Yield the position, the fields and the lines of each record."""
    record_lines: list[str] = []

    def record_each_line() -> Iterator[str]:
        for line in lines:
            record_lines.append(line)
            yield line

    reader = csv.reader(
        record_each_line(),
        delimiter=header.separator,
        quoting=csv.QUOTE_NONE if options.quoting == Quoting.NONE else csv.QUOTE_MINIMAL,
        skipinitialspace=skips_spaces,
        strict=True,
    )
    quoting_check = QuotingCheck(header, layout)
    line_number = header.line_number + 1
    try:
        for fields in reader:
            position = _format_line_range(line_number, len(record_lines))
            if options.quoting is None and (len(record_lines) > 1 or len(header.names) == 1):
                quoting_check.add_record(position, fields, record_lines)
            line_number += len(record_lines)
            yield position, fields, record_lines
            record_lines.clear()
    except csv.Error:
        raise SourceFileError(
            f"unbalanced quotes, or a field above the size limit; {QUOTING_REMEDY}",
            _format_line_range(line_number, len(record_lines)),
        ) from None
    quoting_check.check_file()


def _check_fields(
    position: str, fields: list[str], names: Sequence[str], layout: Layout
) -> BadRow | None:
    """Also remove the empty fields that trailing separators leave."""
    while len(fields) > len(names) and not fields[-1].strip():
        fields.pop()
    has_line_number = any(
        index == layout.line and field.strip().isdigit() for index, field in enumerate(fields)
    )
    if not has_line_number and len(fields[0]) < 64 and _is_decoration(fields):
        return BadRow(position, "an underline or a total, not a note", is_decoration=True)
    if len(fields) != len(names):
        reason = (
            f"has {len(fields)} fields, and the header has {len(names)}; quote each field that "
            "holds a separator or a line break"
        )
        return BadRow(position, reason, is_uncertain=True)
    return None


def _list_alignments(fields: list[str], column_count: int) -> Iterator[list[str]]:
    """Yield `column_count` cells for each index at which `fields` may have gained or lost some."""
    surplus_count = len(fields) - column_count
    for index in range(min(len(fields), column_count) + 1):
        yield fields[:index] + [""] * -surplus_count + fields[index + max(surplus_count, 0) :]


def _check_field_counts(positions: dict[int, str], header_field_count: int) -> None:
    """`positions` has the first row of each field count. A wider row may have shifted cells."""
    if len(positions) > 1 and max(positions) > header_field_count:
        raise SourceFileError(
            f"has {max(positions)} fields, and another row has {min(positions)}; quote each field "
            "that holds a separator, or pass --quoting standard if the export does",
            positions[max(positions)],
        )


def _has_quoted_note(fields: list[str], lines: list[str], layout: Layout) -> bool:
    indices = (layout.text, layout.prompt, layout.completion, layout.messages)
    return any(
        field and _quote_field(field) in "".join(lines)
        for index, field in enumerate(fields)
        if index in indices
    )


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
