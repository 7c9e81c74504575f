"""Decodes the rows of a small CSV file as a spreadsheet saves it, in any locale."""

import csv
import difflib
import io
import itertools
import logging
import re
from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar, get_args

import msgspec

from parallax_walk.config.loading import read_text_file
from parallax_walk.errors import ConfigurationError

RowT = TypeVar("RowT", bound=msgspec.Struct)

MAX_CSV_BYTES = 8 * 1024 * 1024
MAX_HEADER_LINE_NUMBER = 20
_DELIMITERS = ",;\t|"
_THOUSANDS_OR_DECIMAL = re.compile(r"[1-9]\d{0,2}([.,])\d{3}")


def load_csv_rows(path: Path, row_type: type[RowT]) -> list[RowT]:
    """Decode each row that is not blank. An empty cell takes the column's default."""
    lines = io.StringIO(read_text_file(path, MAX_CSV_BYTES)).readlines()
    if not any(map(str.strip, lines)):
        return []
    fields = msgspec.structs.fields(row_type)
    required_names = [field.name for field in fields if field.required]
    number_names = {field.name for field in fields if float in (field.type, *get_args(field.type))}
    header_line_number, columns, delimiter = _find_header(path, lines, required_names)
    _check_columns(path, columns, row_type.__struct_fields__)
    reader = csv.reader(
        lines[header_line_number:], delimiter=delimiter, skipinitialspace=True, strict=True
    )
    rows = []
    try:
        for cells in reader:
            values = _read_cells(cells, columns, delimiter, number_names)
            if any("\n" in cell and delimiter in cell.partition("\n")[2] for cell in cells):
                raise ValueError("a quoted cell spans lines that look like rows; check its quotes")
            if values:
                known = {
                    name: values[name] for name in row_type.__struct_fields__ if name in values
                }
                rows.append(msgspec.convert(known, row_type, strict=False))
    except (csv.Error, ValueError, msgspec.ValidationError) as error:
        line_number = header_line_number + reader.line_num
        raise ConfigurationError(f"{path}, line {line_number}: {error}") from None
    return rows


def _find_header(
    path: Path, lines: Sequence[str], required_names: Sequence[str]
) -> tuple[int, list[str], str]:
    """Return the number, column names and delimiter of the line after any title or `sep=;`."""
    for line_number, line in enumerate(lines[:MAX_HEADER_LINE_NUMBER], 1):
        for delimiter in _DELIMITERS:
            cells = line.split(delimiter)
            if set(required_names) <= set(map(_normalize_name, cells)):
                try:
                    [cells] = csv.reader([line], delimiter=delimiter, skipinitialspace=True)
                except csv.Error as error:
                    raise ConfigurationError(f"{path}, line {line_number}: {error}") from None
                return line_number, list(map(_normalize_name, cells)), delimiter
    raise ConfigurationError(
        f"{path} has no header with the columns {' and '.join(required_names)} in its first "
        f"{MAX_HEADER_LINE_NUMBER} lines"
    )


def _normalize_name(name: str) -> str:
    return "_".join(re.findall(r"[^\W_]+", name.lower()))


def _check_columns(path: Path, columns: Sequence[str], known_names: Sequence[str]) -> None:
    """Accept an extra column, unless it may be a misspelling of one that the file lacks."""
    for name in known_names:
        if columns.count(name) > 1:
            raise ConfigurationError(f"{path} has the column {name!r} twice")
    absent_names = [name for name in known_names if name not in columns]
    extra_names = [column for column in columns if column and column not in known_names]
    for column, name in itertools.product(extra_names, absent_names):
        is_similar = difflib.get_close_matches(column[:64], [name], cutoff=0.7)
        if is_similar or name.split("_")[0] in column:
            raise ConfigurationError(
                f"{path} has the unknown column {column!r}; rename it to {name}, or add an empty "
                f"column {name} if it means something else"
            )
    if extra_names:
        logging.getLogger(__name__).warning(
            "%s: ignoring the columns %s; the known columns are %s",
            path,
            ", ".join(extra_names),
            ", ".join(known_names),
        )


def _read_cells(
    cells: Sequence[str], columns: Sequence[str], delimiter: str, number_names: set[str]
) -> dict[str, str]:
    values = {}
    for index, cell in enumerate(map(str.strip, cells)):
        if not cell:
            continue
        if index >= len(columns) or not columns[index]:
            raise ValueError(f"cell {index + 1} has no column name")
        follows_number = index > 0 and columns[index - 1] in number_names
        if follows_number and cell.isdigit() and delimiter == "," and len(cells) > len(columns):
            raise ValueError(f"{columns[index - 1]} may have a decimal comma; write a point")
        name = columns[index]
        values[name] = _normalize_number(name, cell, delimiter) if name in number_names else cell
    return values


def _normalize_number(name: str, text: str, delimiter: str) -> str:
    """A point is certain to be decimal only in a comma-separated file."""
    match = _THOUSANDS_OR_DECIMAL.fullmatch(text)
    if match and (match[1], delimiter) != (".", ","):
        raise ValueError(
            f"{name} is {text!r}, which may have a thousands separator or a decimal mark; "
            f"write {text.replace(match[1], '')} or {text}0"
        )
    return text.replace(",", ".")
