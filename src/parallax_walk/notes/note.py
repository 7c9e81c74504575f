"""A note: plain text, or a supervised example in one of the forms that TRL reads."""

import msgspec

from parallax_walk.model.chat import ChatMessage


class PromptCompletion(msgspec.Struct, frozen=True, tag="prompt_completion"):
    """Both fields are strings, or both are messages and `completion` has an assistant message."""

    prompt: str | tuple[ChatMessage, ...]
    completion: str | tuple[ChatMessage, ...]


class Conversation(msgspec.Struct, frozen=True, tag="conversation"):
    """At least one of `messages` has the role `assistant`."""

    messages: tuple[ChatMessage, ...]


SupervisedExample = PromptCompletion | Conversation
Note = str | SupervisedExample


def get_note_text(note: Note) -> str:
    """Return all text of `note`, without roles or a chat template."""
    if isinstance(note, str):
        return note
    parts = (note.messages,) if isinstance(note, Conversation) else (note.prompt, note.completion)
    return "".join(
        part if isinstance(part, str) else "".join(f"{message.content}\n" for message in part)
        for part in parts
    )
