"""Builds a supervised example from the values of one row. No field of a message is dropped."""

import json
import re
from typing import Any

from parallax_walk.model.chat import ChatMessage, create_message, normalize_line_endings
from parallax_walk.notes.note import Conversation, PromptCompletion, SupervisedExample

_ROLES = ("system", "developer", "user", "assistant", "tool")
# Any other field name could be a note's text, which an error message never quotes.
_QUOTABLE_NAME = re.compile(r"[a-z_]{1,32}")


class UnknownFieldError(ValueError):
    """A row has a field that could change its meaning, and that training cannot honor."""


def read_example(prompt: object, completion: object, messages: object) -> SupervisedExample:
    """An absent value is None. Raise ValueError if the values are not a complete example."""
    if messages is not None:
        return Conversation(*_read_answers(messages))
    if prompt is None or completion is None:
        raise ValueError("the prompt or the completion is empty")
    if isinstance(prompt, str) and isinstance(completion, str):
        return PromptCompletion(normalize_line_endings(prompt), normalize_line_endings(completion))
    if not isinstance(prompt, list) or not isinstance(completion, list):
        raise ValueError("the prompt and the completion are not both strings or both messages")
    prompt_messages = tuple(_read_message(item, can_have_loss=False) for item in prompt)
    return PromptCompletion(prompt_messages, *_read_answers(completion))


def concatenate_text_parts(value: Any) -> Any:
    """Return the valid messages in `value` with no line break between their parts."""
    items = json.loads(value, strict=False) if isinstance(value, str) else value
    return [
        item | {"content": "".join(part["text"] for part in item["content"])}
        if isinstance(item["content"], list)
        else item
        for item in items
    ]


def _read_answers(value: object) -> tuple[tuple[ChatMessage, ...], tuple[int, ...]]:
    """Return the messages, and the indices of the answers with a weight of 0."""
    # A cell of a delimited file holds the messages as JSON.
    try:
        items = json.loads(value, strict=False) if isinstance(value, str) else value
    except (ValueError, RecursionError):
        items = None
    if not isinstance(items, list):
        raise ValueError("the messages are not a JSON array")
    messages = tuple(_read_message(item, can_have_loss=True) for item in items)
    answers = [index for index, message in enumerate(messages) if message.role == "assistant"]
    if not any(messages[index].content and items[index].get("weight") != 0 for index in answers):
        raise ValueError("no message with the role assistant has content and a weight of 1")
    return messages, tuple(index for index in answers if items[index].get("weight") == 0)


def _read_message(item: object, can_have_loss: bool) -> ChatMessage:
    if not isinstance(item, dict) or item.get("role") not in _ROLES:
        raise ValueError(f"a message has none of the roles {', '.join(_ROLES)}")
    content = item.get("content")
    parts = [content] if isinstance(content, str) else None
    if isinstance(content, list) and all(map(_is_text_part, content)):
        for part in content:
            _check_field_names(part, ("type", "text"))
        parts = [part["text"] for part in content]
    if parts is None or item.get("tool_calls"):
        raise ValueError("a message has content other than text, such as an image or a tool call")
    _check_field_names(item, ("role", "content", "weight"))
    weights = (None, 0, 1) if can_have_loss and item["role"] == "assistant" else (None, 0)
    if item.get("weight") not in weights:
        raise UnknownFieldError("weight must be 0 or 1 in an answer, and 0 in any other message")
    return create_message(item["role"], parts)


def _is_text_part(part: object) -> bool:
    return (
        isinstance(part, dict)
        and isinstance(part.get("text"), str)
        and part.get("type") in (None, "text", "input_text", "output_text")
    )


def _check_field_names(item: dict[str, Any], known_names: tuple[str, ...]) -> None:
    """Parquet gives each message the fields of all others, so an empty field is absent."""
    for number, (name, value) in enumerate(item.items(), 1):
        if name not in known_names and value not in (None, "", [], {}):
            label = repr(name) if _QUOTABLE_NAME.fullmatch(name) else f"number {number}"
            raise UnknownFieldError(
                f"field {label} of a message cannot be trained; keep only {', '.join(known_names)}"
            )
