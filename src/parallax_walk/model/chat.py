"""The messages of a conversation, as a chat template takes them."""

from collections.abc import Iterable

import msgspec


class ChatMessage(msgspec.Struct, frozen=True):
    role: str
    content: str


def create_message(role: str, text_parts: Iterable[str]) -> ChatMessage:
    """Build a message of an example or of a request, so that training and serving agree."""
    return ChatMessage(role, normalize_line_endings("\n".join(text_parts)))


def normalize_line_endings(text: str) -> str:
    return text.replace("\r\n", "\n").replace("\r", "\n") if "\r" in text else text
