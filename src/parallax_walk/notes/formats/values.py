"""Builds a note and its identifiers from the values of one row."""

import json
import re
from collections.abc import Sequence
from decimal import Decimal
from typing import Any
from uuid import UUID

from parallax_walk.model.chat import ChatMessage
from parallax_walk.notes.formats.columns import Layout
from parallax_walk.notes.formats.rows import (
    NULL_MARKERS,
    BadRow,
    SourceFileError,
    SourceNote,
    is_missing,
    normalize_line_endings,
)
from parallax_walk.notes.note import Conversation, Note, PromptCompletion

_ROLES = ("system", "developer", "user", "assistant", "tool")
_LINE_NUMBER = re.compile(r"(\d{1,18})(?:\.0)?")
# A spreadsheet shows a long number as 1.23457E+11, and saves what it shows.
_ROUNDED_NUMBER = re.compile(r"\d[.,]\d+[Ee]\+\d+")


def read_values(position: str, values: Sequence[Any], layout: Layout) -> SourceNote | BadRow:
    try:
        note = _read_note(position, values, layout)
    except ValueError as error:
        return BadRow(position, str(error))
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
    if messages is not None:
        return Conversation(_read_messages(messages, needs_answer=True))
    if not has_pair:
        return _read_text(text)
    if prompt is None or completion is None:
        raise ValueError("the prompt or the completion is empty")
    if isinstance(prompt, str) and isinstance(completion, str):
        return PromptCompletion(normalize_line_endings(prompt), normalize_line_endings(completion))
    if not isinstance(prompt, list) or not isinstance(completion, list):
        raise ValueError("the prompt and the completion are not both strings or both messages")
    return PromptCompletion(_read_messages(prompt), _read_messages(completion, needs_answer=True))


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


def _read_messages(value: object, needs_answer: bool = False) -> tuple[ChatMessage, ...]:
    """A cell of a delimited file holds the messages as JSON."""
    try:
        items = json.loads(value, strict=False) if isinstance(value, str) else value
    except (ValueError, RecursionError):
        items = None
    if not isinstance(items, list):
        raise ValueError("the messages are not a JSON array")
    messages = tuple(map(_read_message, items))
    has_answer = any(message.role == "assistant" and message.content for message in messages)
    if needs_answer and not has_answer:
        raise ValueError("no message with the role assistant has content")
    return messages


def _read_message(item: object) -> ChatMessage:
    if not isinstance(item, dict) or item.get("role") not in _ROLES:
        raise ValueError(f"a message has none of the roles {', '.join(_ROLES)}")
    content = item.get("content")
    if isinstance(content, list) and all(
        isinstance(part, dict) and isinstance(part.get("text"), str) for part in content
    ):
        content = "".join(part["text"] for part in content)
    if not isinstance(content, str) or item.get("tool_calls"):
        raise ValueError("a message has content other than text, such as an image or a tool call")
    return ChatMessage(item["role"], normalize_line_endings(content))
