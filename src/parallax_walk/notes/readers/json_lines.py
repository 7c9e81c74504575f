"""JSON records, one on each line: plain objects, objects that wrap a list, or FHIR resources."""

import functools
import json
from collections.abc import Iterator, Sequence
from typing import IO, Any, NamedTuple

import msgspec

from parallax_walk.notes.changes import Action
from parallax_walk.notes.contract import SourceKind, fold_name
from parallax_walk.notes.identifiers import normalize_identifier
from parallax_walk.notes.readers.columns import (
    Layout,
    describe_note_columns,
    find_layout,
    find_partition_columns,
    find_role_indices,
    has_note_column,
    open_source_without_columns,
)
from parallax_walk.notes.readers.fhir.reader import FhirReader, FhirRow
from parallax_walk.notes.readers.rows import BadRow, Row, SourceFileError, SourceNote, read_lines
from parallax_walk.notes.readers.sources import Source, SourceFile
from parallax_walk.notes.readers.values import read_action, read_identifier, read_values

MAX_WRAPPER_DEPTH = 4
# Another list, such as `entities`, may have a field `text` that is not a note.
WRAPPER_FIELDS = ("data", "rows", "records", "items", "results", "value", "notes", "documents")
_WRAPPER_REASON = (
    "the {role} field has different values in this item and in an object that encloses it; rename "
    "one of the two fields in the export, and name the note's {role} with --{role}-column"
)
_FURTHER_LIST_REASON = "an object has a further list of notes; join the lists into one array"


class OmittedStatus(NamedTuple):
    """An object lacks the status field, so one of its `names` may be that field's new name."""

    position: str
    names: tuple[str, ...]


JsonRow = Row | FhirRow | OmittedStatus


def read_json_lines(stream: IO[bytes], file: SourceFile) -> Iterator[JsonRow]:
    parser = RecordParser(file)
    for line_number, line in enumerate(read_lines(stream, file.options.codec), 1):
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
    parser.check_file()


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
    """Reads the records of one file. A field that an object omits is null."""

    def __init__(self, file: SourceFile) -> None:
        self._file = file
        self._get_layout = functools.lru_cache(maxsize=256)(self._find_layout)
        self._has_status_field = False
        self._omitted_deletion_position: str | None = None

    @functools.cached_property
    def _source(self) -> Source:
        return self._file.sources.open_source(SourceKind.TABLE)

    @functools.cached_property
    def _fhir_reader(self) -> FhirReader:
        return FhirReader(open_source_without_columns(SourceKind.FHIR, self._file))

    def parse_record(
        self, position: str, record: object, wrappers: Sequence[dict[str, Any]] = ()
    ) -> Iterator[JsonRow]:
        """`wrappers` has the fields of each object that encloses `record`."""
        if not isinstance(record, dict):
            return iter([BadRow(position, "not a JSON object")])
        if "resourceType" in record:
            return self._fhir_reader.read_resource(position, record)
        fields = _flatten_objects(record)
        if self._file.partition_values:
            fields = fields | find_partition_columns(list(fields), self._file)
        if list in map(type, fields.values()) and self._is_wrapper(position, fields):
            return self._parse_wrapper(position, fields, wrappers)
        return self._parse_fields(position, fields, wrappers)

    def check_file(self) -> None:
        if self._omitted_deletion_position and not (
            self._has_status_field or self._source.contract.allows_omitted_status
        ):
            raise SourceFileError(
                "no object of this file has the status field, and the empty status retracts; "
                "correct the export, or pass --allow-omitted-status once",
                self._omitted_deletion_position,
            )

    def _parse_fields(
        self, position: str, fields: dict[str, Any], wrappers: Sequence[dict[str, Any]]
    ) -> Iterator[JsonRow]:
        source, names = self._source, tuple(fields)
        try:
            layout = self._get_layout(names)
        except SourceFileError as error:
            raise SourceFileError(str(error), position) from None
        if layout is None:
            yield BadRow(position, f"no field named {describe_note_columns(source.contract)}")
            return
        row = read_values(position, list(fields.values()), layout, source)
        if layout.status is not None:
            self._has_status_field = True
        elif source.contract.columns.get("status"):
            if isinstance(row, SourceNote) and row.is_deletion:
                self._omitted_deletion_position = position
            if source.unnamed_fields:
                yield OmittedStatus(position, tuple(map(fold_name, names)))
        for wrapper in wrappers:
            if isinstance(row, SourceNote):
                self._check_wrapper_values(row, [wrapper.get(name) for name in names], layout)
        yield row

    def _find_layout(self, names: tuple[str, ...]) -> Layout | None:
        """Return None for an object that has no note, no note identifier and no status."""
        source = self._source
        if has_note_column(names, source.contract):
            return find_layout(names, source)
        if not find_role_indices(names, source).keys() & {"note_id", "status"}:
            return None
        try:
            return find_layout(names, source)
        except SourceFileError as error:
            reason = f"no field named {describe_note_columns(source.contract)}"
            raise SourceFileError(f"{reason}. If it is a retraction: {error}") from None

    def _is_wrapper(self, position: str, fields: dict[str, Any]) -> bool:
        if not any(isinstance(value, list) and _is_wrapper_name(n) for n, value in fields.items()):
            return False
        if not self._has_notes([fields]):
            return True
        if self._has_notes(_list_wrapped_items(fields)):
            raise SourceFileError(
                "an object has both a note and a list of notes; extract one of them, for example "
                "with `jq -c '.data[]'`",
                position,
            )
        return False

    def _parse_wrapper(
        self, position: str, fields: dict[str, Any], wrappers: Sequence[dict[str, Any]]
    ) -> Iterator[JsonRow]:
        """Read the objects in `{"data": [...]}`. They inherit the wrapper's other fields."""
        if len(wrappers) == MAX_WRAPPER_DEPTH:
            raise SourceFileError(f"lists are nested more than {MAX_WRAPPER_DEPTH} deep", position)
        shared = {name: value for name, value in fields.items() if not isinstance(value, list)}
        # Any other list may hold deletions, so it counts as a column.
        lists = {
            f"{name}[]": value
            for name, value in fields.items()
            if value and isinstance(value, list) and not _is_wrapper_name(name)
        }
        if any(map(self._has_notes, lists.values())):
            yield BadRow(position, _FURTHER_LIST_REASON, is_uncertain=True)
        shared |= dict.fromkeys(lists)
        if items := _list_wrapped_items(fields):
            for number, item in enumerate(items, 1):
                record = shared | item if isinstance(item, dict) else item
                item_position = f"{position}, item {number}"
                yield from self.parse_record(item_position, record, (*wrappers, shared))
            return
        roles = find_role_indices(list(shared), self._source).keys()
        if "note_id" in roles and roles & {"patient", "status"}:
            yield from self._parse_fields(position, shared, wrappers)
        else:
            find_layout(list(lists), self._source)
            yield BadRow(position, "the list of notes is empty", is_decoration=True)

    def _check_wrapper_values(self, row: SourceNote, values: list[Any], layout: Layout) -> None:
        """Raise SourceFileError if `values`, of an object that encloses `row`, contradict it."""
        patient_id = None if layout.patient is None else read_identifier(values[layout.patient])
        if len({normalize_identifier(item) for item in (patient_id, row.patient_id) if item}) > 1:
            raise SourceFileError(_WRAPPER_REASON.format(role="patient"), row.position)
        status = None if layout.status is None else values[layout.status]
        if status is None or row.is_deletion or self._file.options.is_removal:
            return
        position = f"{row.position}, enclosing object"
        if read_action(position, status, self._source) not in (Action.UPSERT, row.action):
            raise SourceFileError(_WRAPPER_REASON.format(role="status"), row.position)

    def _has_notes(self, items: list[Any]) -> bool:
        contract = self._source.contract
        return any(isinstance(item, dict) and has_note_column([*item], contract) for item in items)


def _is_wrapper_name(name: str) -> bool:
    return name.rpartition(".")[2].lower() in WRAPPER_FIELDS


def _list_wrapped_items(fields: dict[str, Any]) -> list[Any]:
    return [
        item
        for name, value in fields.items()
        if isinstance(value, list) and _is_wrapper_name(name)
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
