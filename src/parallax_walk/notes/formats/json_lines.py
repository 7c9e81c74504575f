"""JSON records, one on each line: plain objects, objects that wrap a list, or FHIR resources."""

import functools
import json
from collections.abc import Iterator, Sequence
from typing import IO, Any

import msgspec

from parallax_walk.notes.answers import TableAnswer, fold_names
from parallax_walk.notes.formats.columns import (
    Layout,
    describe_note_columns,
    find_layout,
    find_partition_columns,
    has_note_column,
    list_identifying_tables,
    list_null_names,
    list_observed_roles,
    list_omitted_names,
    open_table_source,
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
from parallax_walk.notes.formats.values import (
    check_wrapper_values,
    is_excluding_status,
    merge_subfields,
    read_values,
)
from parallax_walk.notes.note import NoteStatus
from parallax_walk.notes.source_answers import SourceAnswers

MAX_WRAPPER_DEPTH = 4
_MAX_STATUS_LENGTH = 64
# Another list, such as `entities`, may have a field `text` that is not a note.
WRAPPER_FIELDS = ("data", "rows", "records", "items", "results", "value", "notes", "documents")
_FURTHER_LIST_REASON = "an object has a further list of notes; join the lists into one array"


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
        self._list_null_names = functools.lru_cache(maxsize=256)(self._register_names)
        self._file_names: set[str] = set()
        self._observed_roles: set[str] = set()
        # Whether the file's first note, and its first example without an identifier, has a patient.
        self._has_patient_field: dict[bool, bool] = {}

    def parse_record(
        self, position: str, record: object, wrappers: Sequence[dict[str, Any]] = ()
    ) -> Iterator[Row]:
        """`wrappers` has the fields of each object that encloses `record`."""
        if not isinstance(record, dict):
            yield BadRow(position, "not a JSON object")
        elif "resourceType" in record:
            yield from read_resource(position, record, self._options)
        else:
            fields = _flatten_objects(record)
            if self._options.partition_values:
                fields = fields | find_partition_columns(list(fields), self._options)
            names = tuple(fields)
            if self._options.status_column and None in fields.values():
                self._options.answers.has_current_status |= "status" in list_observed_roles(
                    [name for name in names if fields[name] is None], self._options
                )
            if null_names := self._list_null_names(names):
                fields = fields | dict.fromkeys(null_names)
            try:
                row = self._read_fields(position, fields, wrappers)
            except SourceFileError:
                row = self._read_incomplete_fields(position, fields, wrappers)
                if not isinstance(row, SourceNote) or row.status == NoteStatus.CURRENT:
                    raise
            is_current = isinstance(row, SourceNote) and row.status == NoteStatus.CURRENT
            answers = self._options.answers
            if is_current and self._options.status_column and not answers.has_current_status:
                answers.has_current_status = "status" in list_observed_roles(names, self._options)
            if isinstance(row, SourceNote) and (null_names or row.status != NoteStatus.CURRENT):
                status_name = row.answers.stored.key.status_column
                row.is_status_omitted = status_name not in (None, *fold_names(names))
                if row.is_status_omitted and self._options.status_column:
                    self._options.answers.status_candidates |= fold_names(
                        name
                        for name, value in fields.items()
                        if len(str(value)) <= _MAX_STATUS_LENGTH
                        and is_excluding_status(value, row.answers)
                    )
            yield from [row] if row else self._parse_wrapper(position, fields, wrappers)

    def _register_names(self, names: tuple[str, ...]) -> list[str]:
        """Add `names` to `observed_names`, and return the fields that they omit as null."""
        self._file_names |= fold_names(names)
        self._observed_roles.update(roles := list_observed_roles(names, self._options))
        if "status" in roles:
            self._options.answers.non_status_names |= fold_names(names)
        for role in self._observed_roles:
            self._options.answers.observed_names.setdefault(role, set()).update(self._file_names)
        return list_null_names(names, self._options)

    def _read_fields(
        self, position: str, fields: dict[str, Any], wrappers: Sequence[dict[str, Any]]
    ) -> SourceNote | BadRow | None:
        """Return None if no field holds a note."""
        if (table := self._get_layout(tuple(fields))) is None:
            return None
        layout, answers = table
        if list in map(type, fields.values()):
            self._check_not_wrapper(position, fields)
        values = merge_subfields(list(fields), list(fields.values()), layout)
        row = read_values(position, values, layout, self._options, answers)
        if isinstance(row, SourceNote):
            for wrapper in wrappers:
                check_wrapper_values(row, [wrapper.get(name) for name in fields], layout)
        if isinstance(row, SourceNote) and row.status == NoteStatus.CURRENT:
            self._check_patient_field(row)
        return row

    def _read_incomplete_fields(
        self, position: str, fields: dict[str, Any], wrappers: Sequence[dict[str, Any]]
    ) -> SourceNote | BadRow:
        """Exporters omit null fields, and a retraction needs only its identifier and status."""
        reason = f"no field named {describe_note_columns(self._options)}; check --text-column"
        other_fields = {
            name: value
            for name, value in fields.items()
            if value != [] or not _is_wrapper_name(name)
        }
        is_empty_wrapper = len(other_fields) < len(fields)
        if is_empty_wrapper and self._is_note_wrapper(other_fields):
            fields, is_empty_wrapper = other_fields, False
        omitted_names = list_omitted_names(list(fields), self._options, not is_empty_wrapper)
        try:
            row = self._read_fields(position, fields | dict.fromkeys(omitted_names), wrappers)
        except SourceFileError as error:
            return BadRow(position, f"{reason}. If it is a retraction: {error}", is_uncertain=True)
        if row is None:
            return BadRow(position, reason, is_decoration=is_empty_wrapper)
        if (
            isinstance(row, SourceNote)
            and row.status == NoteStatus.CURRENT
            and row.line_number is None
        ):
            return BadRow(position, reason, source=row)
        return row

    def _is_note_wrapper(self, fields: dict[str, Any]) -> bool:
        """Whether `fields`, beside an empty list, are those of a note and not of an export."""
        options, answers = self._options, self._options.answers
        values = {fold_names([name]): value for name, value in fields.items() if name.strip()}
        sources = [SourceAnswers(source, answers.given) for source in answers.stored.sources]
        for table in list_identifying_tables(list(fields), options):
            patient, status = (
                values.get(fold_names([table.columns.get(role, "")]))
                for role in ("patient", "status")
            )
            if table.columns.get("line") and (patient is not None or options.is_removal):
                return True
            if any(is_excluding_status(status, source) for source in sources):
                return True
        return False

    def _parse_wrapper(
        self, position: str, fields: dict[str, Any], wrappers: Sequence[dict[str, Any]]
    ) -> Iterator[Row]:
        """Read the objects in `{"data": [...]}`. They inherit the wrapper's other fields."""
        items = _list_wrapped_items(fields)
        if not items or len(wrappers) == MAX_WRAPPER_DEPTH:
            row = self._read_incomplete_fields(position, fields, wrappers)
            is_empty = isinstance(row, BadRow) and row.is_decoration
            yield (is_empty and self._check_other_lists(position, fields)) or row
            return
        shared = {name: value for name, value in fields.items() if not isinstance(value, list)}
        for name, value in fields.items():
            if value and isinstance(value, list) and not _is_wrapper_name(name):
                # As a column, the list is asked about.
                shared[f"{name}[]"] = None
                if self._has_notes(value):
                    yield BadRow(position, _FURTHER_LIST_REASON, is_uncertain=True)
        for number, item in enumerate(items, 1):
            record = shared | item if isinstance(item, dict) else item
            yield from self.parse_record(f"{position}, item {number}", record, (*wrappers, shared))

    def _check_other_lists(self, position: str, fields: dict[str, Any]) -> BadRow | None:
        """A list beside an empty list of notes may hold deletions, so it is asked about too."""
        lists = {
            f"{name}[]": value
            for name, value in fields.items()
            if value and isinstance(value, list)
        }
        if any(map(self._has_notes, lists.values())):
            return BadRow(position, _FURTHER_LIST_REASON, is_uncertain=True)
        answers, prefix = self._options.answers, self._options.note_id_prefix
        known_names = [fold_names(table.names) for table in answers.list_tables(prefix)]
        if names := fold_names(lists).difference(*known_names):
            if not self._options.ignores_other_columns:
                raise SourceFileError(
                    "an object has no notes, and another list whose meaning is not known; export "
                    "any deletions as rows with a status, or pass --ignore-other-columns once",
                    position,
                )
            # Unlike a wider table, one with a single name is similar to no table of notes.
            for name in sorted(names):
                answers.add_table(TableAnswer(frozenset([name]), {}, note_id_prefix=prefix))
        return None

    def _check_patient_field(self, row: SourceNote) -> None:
        """Exporters omit a null field, and such a note must not become a unit of its own."""
        is_example = row.note_id is None and not isinstance(row.note, str)
        has_patient = row.patient_id is not None
        expected = self._has_patient_field.setdefault(is_example, has_patient)
        if has_patient != expected and not self._options.is_removal:
            raise SourceFileError(
                "only some objects have a patient field; correct the export, or move the notes "
                "that belong to no patient to a file of their own",
                row.position,
            )

    def _has_notes(self, items: list[Any]) -> bool:
        return any(
            isinstance(item, dict) and has_note_column(list(item), self._options) for item in items
        )

    def _check_not_wrapper(self, position: str, fields: dict[str, Any]) -> None:
        if self._has_notes(_list_wrapped_items(fields)):
            raise SourceFileError(
                "an object has both a note and a list of notes; extract one of them, for example "
                "with `jq -c '.data[]'`",
                position,
            )

    def _find_layout(self, names: tuple[str, ...]) -> tuple[Layout, SourceAnswers] | None:
        if not has_note_column(names, self._options):
            return None
        # After an object with a patient, `_check_patient_field` decides.
        layout = find_layout(
            names, self._options, not any(self._has_patient_field.values()), may_omit_names=True
        )
        return layout, open_table_source(names, layout, self._options, may_omit_names=True)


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
