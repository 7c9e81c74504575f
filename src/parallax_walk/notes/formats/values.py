"""Builds a note and its identifiers from the values of one row."""

import re
from collections.abc import Sequence
from decimal import Decimal
from typing import Any
from uuid import UUID

from parallax_walk.notes.formats.columns import Layout
from parallax_walk.notes.formats.examples import UnknownFieldError, read_example
from parallax_walk.notes.formats.rows import (
    NULL_MARKERS,
    BadRow,
    SourceFileError,
    SourceNote,
    is_missing,
)
from parallax_walk.notes.note import Note

_LINE_NUMBER = re.compile(r"(\d{1,18})(?:\.0)?")
# A spreadsheet shows a long number as 1.23457E+11, and saves what it shows.
_ROUNDED_NUMBER = re.compile(r"\d[.,]\d+[Ee]\+\d+")


def read_values(position: str, values: Sequence[Any], layout: Layout) -> SourceNote | BadRow:
    try:
        note = _read_note(position, values, layout)
    except ValueError as error:
        return BadRow(position, str(error), is_uncertain=isinstance(error, UnknownFieldError))
    patient_id = note_id = line_number = None
    if layout.patient is not None:
        patient_id = _read_identifier(values[layout.patient])
        if patient_id is None and not note:
            return BadRow(position, "note is empty")
        if patient_id is None or _ROUNDED_NUMBER.fullmatch(patient_id):
            reason = "the patient identifier is missing or rounded; check --patient-column"
            return BadRow(position, reason, is_uncertain=True)
    if layout.note_id is not None:
        note_id = _read_identifier(values[layout.note_id])
    if layout.line is not None and isinstance(note, str):
        match = _LINE_NUMBER.fullmatch(_read_identifier(values[layout.line]) or "")
        if match is None or note_id is None:
            reason = "no line number or no note identifier; --line-column '' makes each row a note"
            return BadRow(position, reason, is_uncertain=True)
        line_number = int(match[1])
    return SourceNote(position, note, patient_id, note_id, line_number)


def _read_identifier(value: object) -> str | None:
    if isinstance(value, bytes):
        value = value.hex()
    if isinstance(value, bool) or not isinstance(value, (str, int, float, Decimal, UUID)):
        return None
    identifier = str(value).strip()
    return None if is_missing(identifier) else identifier


def _read_note(position: str, values: Sequence[Any], layout: Layout) -> Note:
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
            position,
        )
    if messages is None and not has_pair:
        return _read_text(text)
    return read_example(prompt, completion, messages)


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
