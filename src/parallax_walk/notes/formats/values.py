"""Builds a note and its identifiers from the values of one row."""

import contextlib
import re
from collections.abc import Sequence
from decimal import Decimal
from typing import Any
from uuid import UUID

from parallax_walk.notes.formats.columns import EXAMPLE_FIELDS, Layout, get_field_name
from parallax_walk.notes.formats.examples import (
    UnknownFieldError,
    concatenate_text_parts,
    read_example,
)
from parallax_walk.notes.formats.rows import (
    NULL_MARKERS,
    BadRow,
    ReadOptions,
    SkippedLine,
    SourceFileError,
    SourceNote,
    get_settled_answer,
    is_missing,
)
from parallax_walk.notes.identifiers import Identifier, decode_identifier, normalize_identifier
from parallax_walk.notes.note import Conversation, Note, NoteStatus
from parallax_walk.notes.source_answers import Question, SourceAnswers
from parallax_walk.notes.versions import HourFormatError, encode_version

# The codes of FHIR.
_DEFAULT_STATUSES = {
    **dict.fromkeys(("current", "final", "amended"), NoteStatus.CURRENT),
    "entered-in-error": NoteStatus.RETRACTED,
}
# The types whose values may mark a missing identifier.
_OPTIONAL_ID_TYPES = (type(None), str, bytes, float, Decimal)
_LINE_NUMBER = re.compile(r"(\d{1,18})(?:\.0+)?")
# A spreadsheet shows a long number as 1.23457E+11 or 1E+11, and saves what it shows.
_ROUNDED_NUMBER = re.compile(r"\d(?:[.,]\d+[Ee]|E)\+\d+")
_WRAPPER_REASON = (
    "the {role} field has different values in this item and in an object that encloses it; rename "
    "one of the two fields in the export, and name the note's {role} with --{role}-column"
)


def read_values(
    position: str,
    values: Sequence[Any],
    layout: Layout,
    options: ReadOptions,
    answers: SourceAnswers,
) -> SourceNote | BadRow:
    row = _read_row(position, values, layout, options, answers)
    is_draft = isinstance(row, SourceNote) and row.status == NoteStatus.DRAFT
    is_skipped = (is_draft or isinstance(row, BadRow)) and not options.is_removal
    if not is_skipped:
        return row
    line = read_skipped_line(values, layout, answers, is_draft)
    if isinstance(row, BadRow):
        return row._replace(skipped_line=line)
    row.skipped_line = line
    return row


def merge_subfields(names: Sequence[str], values: Sequence[Any], layout: Layout) -> Sequence[Any]:
    """`layout` has one subfield of each untrainable object. Give it the value of any other."""
    for index in (layout.tools, layout.images, layout.chat_template_kwargs):
        if index is None:
            continue
        for other, name in enumerate(names):
            is_subfield = get_field_name(name) == get_field_name(names[index])
            if is_subfield and str(_get_value(values, other)) not in ("None", "[]", "{}"):
                values = [*values[:index], values[other], *values[index + 1 :]]
    return values


def read_skipped_line(
    values: Sequence[Any], layout: Layout, answers: SourceAnswers, is_draft: bool = False
) -> SkippedLine | None:
    """Return None unless `values` have a note identifier and a line number."""
    if layout.line is None or layout.note_id is None:
        return None
    note_id, number = (
        _read_identifier(values[layout.note_id]),
        _read_line_number(values[layout.line]),
    )
    if note_id is None or number is None:
        return None
    version = None
    if layout.version is not None:
        with contextlib.suppress(ValueError):
            version_format = answers.get_answer(Question.VERSION_FORMAT)
            version = read_version(values[layout.version], version_format)
    return SkippedLine(note_id, number, version, is_draft)


def check_wrapper_values(row: SourceNote, values: Sequence[Any], layout: Layout) -> None:
    """Raise SourceFileError if `values`, of a JSON object that encloses `row`, contradict it."""
    patient_id = None if layout.patient is None else _read_identifier(values[layout.patient])
    patient_ids = {normalize_identifier(value) for value in (patient_id, row.patient_id) if value}
    if len(patient_ids) > 1:
        raise SourceFileError(_WRAPPER_REASON.format(role="patient"), row.position)
    status = None if layout.status is None else values[layout.status]
    is_contradicted = row.status == NoteStatus.CURRENT and is_excluding_status(status, row.answers)
    if row.status == NoteStatus.DRAFT and status is not None:
        meanings = _list_status_meanings(status, row.answers)
        is_contradicted = NoteStatus.RETRACTED.name in (meanings or ())
    if is_contradicted:
        raise SourceFileError(_WRAPPER_REASON.format(role="status"), row.position)


def is_excluding_status(value: object, answers: SourceAnswers) -> bool:
    """Whether `value` is known to mark a retraction or a draft, unlike a response's `ok`."""
    meanings = None if value is None else _list_status_meanings(value, answers)
    return any(meaning != NoteStatus.CURRENT.name for meaning in meanings or ())


def _read_row(
    position: str,
    values: Sequence[Any],
    layout: Layout,
    options: ReadOptions,
    answers: SourceAnswers,
) -> SourceNote | BadRow:
    row = SourceNote(position, "", answers=answers)
    if layout.patient is not None:
        row.patient_id = _read_identifier(values[layout.patient])
    if layout.status is not None:
        row.status = _read_status(position, values[layout.status], options, answers)
        if row.status == NoteStatus.DRAFT:
            return row
    if layout.note_id is not None:
        row.note_id = _read_identifier(value := values[layout.note_id])
        if row.note_id is None and not _may_mark_missing_id(value):
            reason = "the note identifier is neither a string nor a number; check --note-id-column"
            return BadRow(position, reason, is_uncertain=True)
    # Its identifier suffices to retract a note, so the other cells of such a row may be empty.
    is_retracted_by_id = row.status == NoteStatus.RETRACTED and row.note_id is not None
    try:
        row.note = _read_note(position, values, layout)
        row.earlier_note = _read_earlier_note(row.note, values, layout)
    except ValueError as error:
        if not is_retracted_by_id:
            return BadRow(position, str(error), isinstance(error, UnknownFieldError), row)
    if layout.patient is not None and row.patient_id is None and not is_retracted_by_id:
        if not row.note:
            return BadRow(position, "note is empty", source=row)
        reason = "the patient identifier is missing; check --patient-column"
        return BadRow(position, reason, is_uncertain=True)
    if any(_ROUNDED_NUMBER.fullmatch(value or "") for value in (row.patient_id, row.note_id)):
        reason = "an identifier is rounded; check --patient-column and --note-id-column"
        return BadRow(position, reason, is_uncertain=True)
    if layout.version is not None and not options.is_removal:
        version_format = get_settled_answer(answers, Question.VERSION_FORMAT, "--version-format")
        try:
            row.version = read_version(values[layout.version], version_format)
        except HourFormatError as error:
            raise SourceFileError(str(error), position) from None
        except ValueError:
            reason = (
                "the version is neither a number nor an ISO 8601 time; check --version-column, or "
                "pass its format, as in --version-format '%m/%d/%Y %H:%M'"
            )
            return BadRow(position, reason, is_uncertain=True)
    if layout.line is not None and isinstance(row.note, str) and not is_retracted_by_id:
        row.line_number = _read_line_number(values[layout.line])
        if values[layout.line] is None and row.note_id is not None and not row.note:
            return BadRow(position, "note is empty", source=row)
        if row.line_number is None or row.note_id is None:
            reason = "no line number or no note identifier; --line-column '' makes each row a note"
            return BadRow(position, reason, is_uncertain=True)
    return row


def _may_mark_missing_id(value: object) -> bool:
    if isinstance(value, list):
        return all(item is None for item in value)
    return value is False or isinstance(value, _OPTIONAL_ID_TYPES)


def _read_line_number(value: object) -> int | None:
    match = _LINE_NUMBER.fullmatch(_read_identifier(value) or "")
    return int(match[1]) if match else None


def read_version(value: object, version_format: str | None = None) -> bytes | None:
    """Raise ValueError for a value that is neither missing, a number nor a time."""
    text = (value.decode() if isinstance(value, bytes) else _format_value(value)).strip()
    return None if is_missing(text) else encode_version(text, version_format)


def _format_value(value: object) -> str:
    return format(value, "f") if isinstance(value, Decimal) else str(value)


def _list_status_meanings(value: object, answers: SourceAnswers) -> list[str] | None:
    name = "" if value is None else str(value).strip().casefold()
    if isinstance(value, bytes) and answers.list_answers(Question.STATUS + name) is None:
        name = value.decode(errors="replace").strip().casefold()
    meanings = answers.list_answers(Question.STATUS + name)
    if meanings is None and name in _DEFAULT_STATUSES:
        return [_DEFAULT_STATUSES[name].name]
    return meanings


def _read_status(
    position: str, value: object, options: ReadOptions, answers: SourceAnswers
) -> NoteStatus:
    meanings = _list_status_meanings(value, answers)
    if options.is_removal and meanings != [NoteStatus.RETRACTED.name]:
        return NoteStatus.CURRENT
    if meanings and len(meanings) == 1:
        return NoteStatus[meanings[0]]
    remark = (
        "Tables with these columns have given it different meanings, so pass it in every run, or "
        "once with --replace-answers if they are from one system"
        if meanings
        else "The notes directory remembers the answer for this table"
    )
    raise SourceFileError(
        "the meaning of this row's status is not known; pass --current-status VALUE, "
        "--retracted-status VALUE or --draft-status VALUE for each value, with '' for an empty "
        f"one. {remark}",
        position,
    )


def _read_identifier(value: object) -> str | None:
    if isinstance(value, bytes):
        identifier = decode_identifier(value)
    elif isinstance(value, Identifier):
        identifier = value
    elif isinstance(value, bool) or not isinstance(value, (str, int, float, Decimal, UUID)):
        return None
    else:
        identifier = _format_value(value).strip()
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
    _check_example_fields(values, layout)
    return read_example(prompt, completion, messages)


def _read_earlier_note(note: Note, values: Sequence[Any], layout: Layout) -> Note | None:
    """Return `note` without line breaks between its text parts, if that differs."""
    if isinstance(note, str) or not (
        isinstance(note, Conversation) or isinstance(note.prompt, tuple)
    ):
        return None
    fields = (
        _get_value(values, index) for index in (layout.prompt, layout.completion, layout.messages)
    )
    earlier_note = read_example(*(value and concatenate_text_parts(value) for value in fields))
    return None if earlier_note == note else earlier_note


def _check_example_fields(values: Sequence[Any], layout: Layout) -> None:
    for name in EXAMPLE_FIELDS:
        value = str(_get_value(values, getattr(layout, name))).strip().lower()
        if name == "label" and layout.label is not None and not str(values[layout.label]).strip():
            # Unlike a null, a blank cell may be the false value of a flag.
            value = ""
        if name == "label" and value not in ("none", "true", "t", "yes", "y", "1", "1.0"):
            raise UnknownFieldError(
                "'label' is not true, which marks the answer as undesirable; omit such rows, or "
                "rename the column if it has another meaning"
            )
        if name != "label" and value not in ("none", "[]", "{}"):
            raise UnknownFieldError(f"field {name!r} of an example cannot be trained")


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
