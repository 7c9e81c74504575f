"""JSON Lines with a text field, or FHIR NDJSON."""

import json
from collections.abc import Iterator
from typing import IO

from parallax_walk.notes.formats.fhir import read_resource
from parallax_walk.notes.formats.rows import (
    BadRow,
    Note,
    ReadOptions,
    Row,
    match_columns,
    read_lines,
)


def read_json_lines(stream: IO[bytes], options: ReadOptions) -> Iterator[Row]:
    for line_number, line in enumerate(read_lines(stream, options.encoding), 1):
        if line.strip():
            yield parse_line(f"line {line_number}", line, options.text_column)


def parse_line(position: str, line: str, text_column: str) -> Row:
    try:
        record = json.loads(line, strict=False)
    except (ValueError, RecursionError):
        record = None
    if isinstance(record, list):
        return BadRow(position, "an array, not a JSON object; for an array, pass --format json")
    if record is None:
        return BadRow(position, "not a JSON object on one line; check the syntax and --encoding")
    return parse_record(position, record, text_column)


def parse_record(position: str, record: object, text_column: str) -> Row:
    if not isinstance(record, dict):
        return BadRow(position, "not a JSON object")
    if "resourceType" in record:
        return read_resource(position, record)
    names = list(record)
    matches = match_columns(names, text_column)
    if len(matches) != 1:
        return BadRow(position, f"no single field named {text_column!r}; check --text-column")
    text = record[names[matches[0]]]
    if not isinstance(text, str):
        return BadRow(position, f"field {text_column!r} is not a string")
    return Note(position, text)
