"""Detects a delimited file whose quotes are text, so that a quoted field swallows later rows."""

import re
from collections.abc import Sequence

from parallax_walk.notes.readers.columns import Layout
from parallax_walk.notes.readers.header import Header
from parallax_walk.notes.readers.rows import SourceFileError

QUOTING_REMEDY = "if quotes are ordinary text in this file, pass --quoting none"
# A field with this many lines that look like rows is ambiguous whatever the other fields are.
_MIN_CONCLUSIVE_ROW_COUNT = 3
_IDENTIFIER = re.compile(r"\S{0,64}\d\S{0,64}")


class QuotingCheck:
    """Compares the records that span lines with what their lines would be as rows."""

    def __init__(self, header: Header, layout: Layout) -> None:
        self._separator = header.separator
        self._column_count = len(header.names)
        self._content_indices = layout.content_indices
        self._has_unquoted_row = False
        self._clear_count = 0
        self._ambiguous_count = 0
        self._first_ambiguous_position = ""

    def add_record(self, position: str, fields: Sequence[str], lines: Sequence[str]) -> None:
        if self._column_count == 1:
            # No other column can contradict a stray pair of quotes, unless every row is quoted.
            self._has_unquoted_row |= lines[0].strip()[:1] not in ("", '"')
            if len(lines) > 1:
                self._first_ambiguous_position = self._first_ambiguous_position or position
            if self._has_unquoted_row and self._first_ambiguous_position:
                raise _create_error(self._first_ambiguous_position)
            return
        separator, min_separator_count = self._separator, self._column_count - 1
        later_lines, row_count = lines[1:], 0
        line_count = len(later_lines) - sum(map(str.isspace, later_lines))
        # Most notes have too few separators for half of their lines to be rows.
        if 2 * "".join(later_lines).count(separator) >= min_separator_count * line_count:
            rows = [line for line in later_lines if line.count(separator) >= min_separator_count]
            row_count = self._count_rows(fields, rows) if rows else 0
        if row_count == 0 or 2 * row_count < line_count:
            self._clear_count += 1
            return
        if row_count >= _MIN_CONCLUSIVE_ROW_COUNT:
            raise _create_error(position)
        # A record's last line always has the cells after the field, so its first line decides.
        if lines[0].count(separator) >= min_separator_count and self._count_rows(fields, lines[:1]):
            self._ambiguous_count += 1
            self._first_ambiguous_position = self._first_ambiguous_position or position

    def check_file(self) -> None:
        """Accept a few ambiguous fields if most fields show that the writer quotes line breaks."""
        if self._ambiguous_count and self._ambiguous_count >= self._clear_count:
            raise _create_error(self._first_ambiguous_position)

    def _count_rows(self, fields: Sequence[str], lines: Sequence[str]) -> int:
        """Count the lines with an identifier where the record has its first one, if it has any."""
        for index, field in enumerate(fields[: self._column_count]):
            if index not in self._content_indices and _IDENTIFIER.fullmatch(field.strip()):
                # After the note's column, cells are counted from the end, past its separators.
                is_after_note = not self._content_indices.isdisjoint(range(index))
                offset = index - len(fields) if is_after_note else index
                rows = (line.split(self._separator) for line in lines)
                return sum(
                    len(cells) >= -offset and bool(_IDENTIFIER.fullmatch(cells[offset].strip()))
                    for cells in rows
                )
        return sum(line.count(self._separator) == len(fields) - 1 for line in lines)


def _create_error(position: str) -> SourceFileError:
    return SourceFileError(
        f"a quoted field spans lines that look like rows; {QUOTING_REMEDY}, and if the field "
        "is one value, --quoting standard",
        position,
    )
