"""JSON records, one on each line: plain objects, objects that wrap a list, or FHIR resources."""

import functools
import json
from collections.abc import Iterator
from typing import IO, Any

import msgspec

from parallax_walk.notes.formats.columns import (
    Layout,
    describe_note_columns,
    find_layout,
    has_note_column,
)
from parallax_walk.notes.formats.fhir import read_resource
from parallax_walk.notes.formats.rows import (
    BadRow,
    ReadOptions,
    Row,
    SourceFileError,
    SourceNote,
    read_lines,
)
from parallax_walk.notes.formats.values import read_values
from parallax_walk.notes.note import NoteStatus

MAX_WRAPPER_DEPTH = 4
# Another list, such as `entities`, may have a field `text` that is not a note.
WRAPPER_FIELDS = ("data", "rows", "records", "items", "results", "value", "notes", "documents")


def read_json_lines(stream: IO[bytes], options: ReadOptions) -> Iterator[Row]:
    parser = RecordParser(options)
    for line_number, line in enumerate(read_lines(stream, options.encoding), 1):
        if not line or line.isspace():
            continue
        position, record = f"line {line_number}", decode_line(line)
        if isinstance(record, list):
            yield BadRow(position, "an array, not a JSON object; for an array, pass --format json")
        elif record is None:
            # The line may be a retraction.
            reason = "not a JSON object on one line; check the syntax and --encoding"
            yield BadRow(position, reason, is_uncertain=True)
        else:
            yield from parser.parse_record(position, record)


def decode_line(line: str) -> object:
    try:
        return msgspec.json.decode(line)
    except (ValueError, msgspec.DecodeError, RecursionError):
        pass
    # The slower decoder also accepts NaN and unescaped control characters, which exports contain.
    try:
        return json.loads(line, strict=False)
    except (ValueError, RecursionError):
        return None


class RecordParser:
    def __init__(self, options: ReadOptions) -> None:
        self._options = options
        self._get_layout = functools.lru_cache(maxsize=256)(self._find_layout)
        # Whether the file's first object with a note identifier has a patient field.
        self._has_patient_field: bool | None = None

    def parse_record(self, position: str, record: object, depth: int = 0) -> Iterator[Row]:
        if not isinstance(record, dict):
            yield BadRow(position, "not a JSON object")
        elif "resourceType" in record:
            yield from read_resource(position, record, self._options)
        else:
            fields = _flatten_objects(record)
            if layout := self._get_layout(tuple(fields)):
                if list in map(type, fields.values()):
                    self._check_not_wrapper(position, fields)
                row = read_values(position, list(fields.values()), layout, self._options)
                if isinstance(row, SourceNote) and row.note_id and row.status == NoteStatus.CURRENT:
                    self._check_patient_field(position, layout.patient is not None)
                yield row
            else:
                yield from self._parse_wrapper(position, fields, depth)

    def _parse_wrapper(self, position: str, fields: dict[str, Any], depth: int) -> Iterator[Row]:
        """Read the objects in `{"data": [...]}`. They inherit the wrapper's other fields."""
        items = _list_wrapped_items(fields)
        if not items or depth == MAX_WRAPPER_DEPTH:
            names = describe_note_columns(self._options)
            yield BadRow(position, f"no field named {names}; check --text-column")
            return
        shared = {name: value for name, value in fields.items() if not isinstance(value, list)}
        for number, item in enumerate(items, 1):
            record = shared | item if isinstance(item, dict) else item
            yield from self.parse_record(f"{position}, item {number}", record, depth + 1)

    def _check_patient_field(self, position: str, has_patient_field: bool) -> None:
        """Exporters omit a null field, and such a note must not become a unit of its own."""
        if self._has_patient_field is None:
            self._has_patient_field = has_patient_field
        elif has_patient_field != self._has_patient_field:
            raise SourceFileError(
                "only some objects have a patient field; correct the export, or move the notes "
                "that belong to no patient to a file of their own",
                position,
            )

    def _check_not_wrapper(self, position: str, fields: dict[str, Any]) -> None:
        items = (item for item in _list_wrapped_items(fields) if isinstance(item, dict))
        if any(has_note_column(list(item), self._options) for item in items):
            raise SourceFileError(
                "an object has both a note and a list of notes; extract one of them, for example "
                "with `jq -c '.data[]'`",
                position,
            )

    def _find_layout(self, names: tuple[str, ...]) -> Layout | None:
        return find_layout(names, self._options) if has_note_column(names, self._options) else None


def _list_wrapped_items(fields: dict[str, Any]) -> list[Any]:
    return [
        item
        for name, value in fields.items()
        if isinstance(value, list) and name.rpartition(".")[2].lower() in WRAPPER_FIELDS
        for item in value
    ]


def _flatten_objects(record: dict[str, Any]) -> dict[str, Any]:
    """Name the fields of a nested object as in `patient.id`."""
    if dict not in map(type, record.values()):
        return record
    fields = {}
    for name, value in record.items():
        if isinstance(value, dict):
            fields.update({f"{name}.{inner_name}": inner for inner_name, inner in value.items()})
        else:
            fields[name] = value
    return fields
