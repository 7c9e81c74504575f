"""Builds a note and its identifiers from the values of one row."""

import contextlib
import re
from collections.abc import Sequence
from decimal import Decimal
from typing import Any
from uuid import UUID

from parallax_walk.notes.changes import TIME_TYPE, Action
from parallax_walk.notes.contract import Status, fold_name
from parallax_walk.notes.identifiers import Identifier, decode_identifier
from parallax_walk.notes.note import Conversation, Note
from parallax_walk.notes.readers.columns import Layout
from parallax_walk.notes.readers.examples import (
    UnknownFieldError,
    concatenate_text_parts,
    read_example,
)
from parallax_walk.notes.readers.rows import (
    NO_INTERVAL,
    NULL_MARKERS,
    BadRow,
    Interval,
    SourceFileError,
    SourceNote,
    is_missing,
)
from parallax_walk.notes.readers.sources import Source, format_option
from parallax_walk.notes.readers.versions import COMPACT_TIME, HourFormatError, parse_version

# The codes of FHIR.
_DEFAULT_STATUSES = {
    **dict.fromkeys(("current", "final", "amended"), Status.CURRENT),
    "entered-in-error": Status.RETRACTED,
}
_ACTIONS = {Status.CURRENT: Action.UPSERT, Status.DRAFT: None, Status.RETRACTED: Action.DELETE}
_TRUE_LABELS = ("none", "true", "t", "yes", "y", "1", "1.0")
_LINE_NUMBER = re.compile(r"(\d{1,18})(?:\.0+)?")
# A spreadsheet shows a long number as 1.23457E+11 or 1E+11, and saves what it shows.
_ROUNDED_NUMBER = re.compile(r"\d(?:[.,]\d+[Ee]|E)\+\d+")
_NUMBER_FORMAT_REASON = (
    "the identifier in the {} has another number format than this source's others, as with "
    "thousands separators or a spreadsheet's formula, and would not match them; export it as "
    "before. If the format has changed for good, or the source has several, pass --replace-answers "
    "once with a full export"
)


def read_values(
    position: str, values: Sequence[Any], layout: Layout, source: Source
) -> SourceNote | BadRow:
    """A role that has a column in the contract and no index in `layout` is null."""
    row, columns = SourceNote(position, source.name), source.contract.columns
    if layout.patient is not None:
        row.patient_id = read_identifier(values[layout.patient])
    if layout.note_id is not None:
        row.note_id = read_identifier(values[layout.note_id])
    if columns.get("status") and not source.options.is_removal:
        status = None if layout.status is None else values[layout.status]
        row.action = read_action(position, status, source)
        if row.action is None:
            if layout.line is not None:
                _read_draft_line(row, values, layout, source)
            return row
    problem = _read_cells(row, values, layout, source)
    if problem and row.note_id and columns.get("line"):
        return problem._replace(incomplete_note_ids=(row.note_id,))
    return problem or row


def _read_draft_line(
    row: SourceNote, values: Sequence[Any], layout: Layout, source: Source
) -> None:
    """A draft needs no valid cell, and adds nothing to the contract."""
    if match := _LINE_NUMBER.fullmatch(read_identifier(_get_value(values, layout.line)) or ""):
        row.line_number = int(match[1])
    if (version := _get_value(values, layout.version)) is not None:
        with contextlib.suppress(ValueError):
            text = _format_value(version).strip()
            row.interval = parse_version(text, source.contract.version_format)


def _read_cells(
    row: SourceNote, values: Sequence[Any], layout: Layout, source: Source
) -> BadRow | None:
    position = row.position
    try:
        row.note = _read_note(row, values, layout)
    except ValueError as error:
        # Its identifier suffices to delete a note.
        if not (row.is_deletion and row.note_id):
            return BadRow(position, str(error), isinstance(error, UnknownFieldError), row)
    for role, value in (("patient", row.patient_id), ("note_id", row.note_id)):
        if value and "+" in value and _ROUNDED_NUMBER.fullmatch(value):
            reason = "an identifier is rounded; check --patient-column and --note-id-column"
            return BadRow(position, reason, is_uncertain=True)
        if value and not source.match_number_format(role, value):
            raise SourceFileError(_NUMBER_FORMAT_REASON.format(format_option(role)), position)
    if layout.version is not None and not source.options.is_removal:
        try:
            row.interval = _read_interval(position, values[layout.version], source)
        except HourFormatError as error:
            raise SourceFileError(str(error), position) from None
        except ValueError:
            reason = (
                "the version is neither a number nor an ISO 8601 time; check --version-column, or "
                "pass its format, as in --version-format '%m/%d/%Y %H:%M'"
            )
            return BadRow(position, reason, is_uncertain=True)
    if layout.line is None or row.is_deletion or not isinstance(row.note, str):
        return None
    match = _LINE_NUMBER.fullmatch(read_identifier(values[layout.line]) or "")
    if match and row.note_id:
        row.line_number = int(match[1])
    elif row.note or values[layout.line] is not None:
        reason = (
            "no line number or no note identifier; pass --note-id-column NAME, or "
            "--line-column '' if each row is a note"
        )
        return BadRow(position, reason, is_uncertain=True)
    return None


def _read_interval(position: str, value: object, source: Source) -> Interval:
    if not isinstance(value, str):
        value = value.decode() if isinstance(value, bytes) else _format_value(value)
    if is_missing(text := value.strip()):
        return NO_INTERVAL
    interval = parse_version(text, source.contract.version_format)
    is_time = interval[0][:1] == TIME_TYPE
    if not source.match_property("version", "time" if is_time else "number"):
        raise SourceFileError(
            "some versions of this source are times and others numbers; pass the numbers' format, "
            "as in --version-format %Y%m%d, with --replace-answers if the source has stored notes",
            position,
        )
    if is_time:
        source.record_zone(text)
    match = None if is_time or source.contract.version_format else COMPACT_TIME.fullmatch(text)
    if match and not source.match_property("version digits", str(len(match[1]))):
        raise SourceFileError(
            "the versions of this source may be times of different precision; export each as "
            "YYYYMMDDHHMMSS and pass --version-format %Y%m%d%H%M%S, or pass --version-format "
            "decimal if they are numbers",
            position,
        )
    return interval


def _format_value(value: object) -> str:
    return format(value, "f") if isinstance(value, Decimal) else str(value)


def read_action(position: str, value: object, source: Source) -> Action | None:
    """Return None for a draft."""
    text = value.decode(errors="replace") if isinstance(value, bytes) else value
    name = "" if text is None else fold_name(str(text))
    if status := source.contract.statuses.get(name) or _DEFAULT_STATUSES.get(name):
        return _ACTIONS[status]
    raise SourceFileError(
        "the meaning of this row's status is not known; check --status-column, and pass "
        "--current-status VALUE, --retracted-status VALUE or --draft-status VALUE for each value, "
        "with '' for an empty or omitted one. The notes directory remembers the answer",
        position,
    )


def read_identifier(value: object) -> str | None:
    if type(value) is str:
        identifier = value.strip()
    elif isinstance(value, bytes):
        identifier = decode_identifier(value)
    elif isinstance(value, Identifier):
        identifier = value
    elif isinstance(value, bool) or not isinstance(value, (int, float, Decimal, UUID)):
        return None
    else:
        identifier = _format_value(value)
    return None if is_missing(identifier) else identifier


def _read_note(row: SourceNote, values: Sequence[Any], layout: Layout) -> Note:
    text = _get_value(values, layout.text)
    if layout.prompt is None and layout.completion is None and layout.messages is None:
        return text if isinstance(text, str) else _read_text(text)
    prompt, completion, messages = (
        _get_value(values, index) for index in (layout.prompt, layout.completion, layout.messages)
    )
    has_pair = prompt is not None or completion is not None
    if (text is not None) + has_pair + (messages is not None) > 1:
        raise SourceFileError(
            "a row has more than one of a text, a prompt or completion, and messages; select "
            "with --prompt-column and --completion-column, --messages-column or --text-column",
            row.position,
        )
    if messages is None and not has_pair:
        return _read_text(text)
    _check_example_fields(values, layout)
    if (prompt_input := _get_value(values, layout.input)) is not None:
        if not (isinstance(prompt_input, str) and isinstance(prompt, str | None) and has_pair):
            raise UnknownFieldError(
                "the input and the prompt are not both strings; pass --input-column '' to omit it"
            )
        if prompt is not None:
            row.note_without_input = read_example(prompt, completion, messages)
        prompt = prompt_input if prompt is None else f"{prompt}\n\n{prompt_input}"
    note = read_example(prompt, completion, messages)
    if isinstance(note, Conversation) or isinstance(note.prompt, tuple):
        fields = (item and concatenate_text_parts(item) for item in (prompt, completion, messages))
        row.earlier_note = None if (other := read_example(*fields)) == note else other
    return note


def _check_example_fields(values: Sequence[Any], layout: Layout) -> None:
    for index, name in layout.example_fields:
        value = str(_get_value(values, index)).strip().lower()
        if name != "label":
            if value not in ("none", "[]", "{}"):
                raise UnknownFieldError(f"field {name!r} of an example cannot be trained")
        # Unlike a null, a blank cell may be the false value of a flag.
        elif not str(values[index]).strip() or value not in _TRUE_LABELS:
            raise UnknownFieldError(
                "'label' is not true, which marks the answer as undesirable; omit such rows, or "
                "rename the column if it has another meaning"
            )


def _get_value(values: Sequence[Any], index: int | None) -> Any:
    value = None if index is None else values[index]
    if isinstance(value, bytes):
        value = value.decode(errors="surrogateescape")
    if isinstance(value, str):
        # A lookup would hash the whole of a long text.
        return None if len(value) < 64 and value.strip() in NULL_MARKERS else value
    return None if value == [] else value


def _read_text(value: object) -> str:
    if value is not None and not isinstance(value, str):
        raise ValueError("the text is not a string")
    return value or ""
