"""Decides which column of a table, or field of a JSON object, has which role."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from parallax_walk.notes.formats.rows import ReadOptions, SourceFileError

# The patterns match a name in lower case, without punctuation or spaces.
_PATIENT_COLUMN = re.compile(
    r"(patient|pat)?mrn(id|no|number)?|(patient|pat|pt|subject|person)id|nhs(no|number)"
    r"|patient(identifier|number|num|no|nr|key|uuid|ref|reference)?|medicalrecord(no|number)"
)
_POSSIBLE_PATIENT_COLUMN = re.compile(
    r"(?!(in|out)patient).*patient.*(id|name|num|number|no|nr|key|code|hash|pseudonym)"
    r"|(pat|pt|member|person|subject|client|participant)(id|name|num|number|no|nr|key|reference)"
    r"|.*mrn(id|no|number|hash)?|pid|ssn|e?mpi|(chart|record|hospital)(no|number)"
)
_NOTE_ID_COLUMN = re.compile(r"(note|document|doc|report)(csn)?(id|key)")
_LINE_COLUMN = re.compile(r"(note|text)?line(no|nr|num|number)?")
_PUNCTUATION = re.compile(r"[\W_]+")
_CONTENT_ROLES = ("text", "prompt", "completion", "messages")


class Layout(NamedTuple):
    """The index of the column that has each role."""

    text: int | None = None
    prompt: int | None = None
    completion: int | None = None
    messages: int | None = None
    patient: int | None = None
    note_id: int | None = None
    line: int | None = None


def has_note_column(names: Sequence[str], options: ReadOptions) -> bool:
    text, prompt, completion, messages = (
        _match_name(names, _get_column_name(role, options)) for role in _CONTENT_ROLES
    )
    return bool(text or messages or (prompt and completion))


def describe_note_columns(options: ReadOptions) -> str:
    text, prompt, completion, messages = (
        repr(_get_column_name(role, options)) for role in _CONTENT_ROLES
    )
    return f"{text}, or {prompt} and {completion}, or {messages}"


def is_patient_column(name: str, options: ReadOptions) -> bool:
    """Whether `name` identifies a patient, or might."""
    if options.patient_column is not None:
        return bool(_match_name([name], options.patient_column))
    return any(_match_pattern([name], kind) for kind in (_PATIENT_COLUMN, _POSSIBLE_PATIENT_COLUMN))


def find_layout(names: Sequence[str], options: ReadOptions) -> Layout:
    """`names` must satisfy `has_note_column`. Raise SourceFileError if a role is ambiguous."""
    columns = {
        role: _select_column(_match_name(names, _get_column_name(role, options)), role)
        for role in _CONTENT_ROLES
    }
    # Columns that the user named take precedence over those with default names.
    named_roles = {
        role
        for role in _CONTENT_ROLES
        if getattr(options, f"{role}_column") and columns[role] is not None
    }
    if named_roles & {"prompt", "completion"}:
        named_roles |= {"prompt", "completion"}
    content = {role: columns[role] for role in named_roles or _CONTENT_ROLES}
    note_id = _find_column(names, options.note_id_column, _NOTE_ID_COLUMN, "note-id")
    line = _find_column(names, options.line_column, _LINE_COLUMN, "line")
    if line is not None and note_id is None:
        note_id = _select_column(_match_name(names, "id"), "note-id")
        if note_id is None:
            raise SourceFileError(
                "a line column suggests that notes span rows, but no column identifies the note; "
                "pass --note-id-column NAME, or --line-column '' if each row is a note"
            )
    return Layout(**content, patient=_find_patient(names, options), note_id=note_id, line=line)


def _find_patient(names: Sequence[str], options: ReadOptions) -> int | None:
    index = _find_column(names, options.patient_column, _PATIENT_COLUMN, "patient")
    is_undecided = index is None and options.patient_column is None
    if is_undecided and (indices := _match_pattern(names, _POSSIBLE_PATIENT_COLUMN)):
        raise SourceFileError(
            f"column {indices[0] + 1} might identify the patient; pass --patient-column NAME, or "
            "--patient-column '' to make each note a unit of privacy"
        )
    return index


def _find_column(
    names: Sequence[str], name: str | None, pattern: re.Pattern[str], role: str
) -> int | None:
    indices = _match_pattern(names, pattern) if name is None else _match_name(names, name)
    if name and not indices:
        raise SourceFileError(f"no column is named {name!r}; check --{role}-column")
    return _select_column(indices, role)


def _select_column(indices: Sequence[int], role: str) -> int | None:
    if len(indices) > 1:
        numbers = " and ".join(str(index + 1) for index in indices)
        raise SourceFileError(
            f"expected one {role} column, found {len(indices)}: columns {numbers}; "
            f"name one with --{role}-column"
        )
    return indices[0] if indices else None


def _get_column_name(role: str, options: ReadOptions) -> str:
    name = getattr(options, f"{role}_column")
    return role if name is None else name


def _match_name(names: Sequence[str], expected: str) -> list[int]:
    """Case and padding count only to break a tie."""
    if not expected:
        return []
    exact_matches = [index for index, name in enumerate(names) if name == expected]
    expected = expected.strip().casefold()
    return exact_matches or [
        index for index, name in enumerate(names) if name.strip().casefold() == expected
    ]


def _match_pattern(names: Sequence[str], pattern: re.Pattern[str]) -> list[int]:
    """A nested field such as `meta.mrn` also matches by its last component."""
    return [
        index
        for index, name in enumerate(names)
        if len(name) <= 128
        and any(
            pattern.fullmatch(_PUNCTUATION.sub("", part.lower()))
            for part in {name, name.rpartition(".")[2]}
        )
    ]
