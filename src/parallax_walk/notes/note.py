"""A note: plain text, or a supervised example in one of the forms that TRL reads."""

import unicodedata

import msgspec

from parallax_walk.errors import CorruptDataError
from parallax_walk.model.chat import ChatMessage


class PromptCompletion(msgspec.Struct, frozen=True, omit_defaults=True, tag="prompt_completion"):
    """Both fields are strings, or both are messages and `completion` has an assistant message."""

    prompt: str | tuple[ChatMessage, ...]
    completion: str | tuple[ChatMessage, ...]
    # The indices in `completion` of the assistant messages that have no loss.
    masked_indices: tuple[int, ...] = ()


class Conversation(msgspec.Struct, frozen=True, omit_defaults=True, tag="conversation"):
    """At least one of `messages` has the role `assistant`."""

    messages: tuple[ChatMessage, ...]
    # The indices of the assistant messages that have no loss.
    masked_indices: tuple[int, ...] = ()


SupervisedExample = PromptCompletion | Conversation
Note = str | SupervisedExample


# A stored note is UTF-8 text, which never contains NUL, or this prefix and an example as JSON.
_EXAMPLE_PREFIX = b"\0"
_EXAMPLE_DECODER = msgspec.json.Decoder(SupervisedExample)
# The limits of a read under privacy, whose time must be bounded whatever the note is.
_MIN_READ_SIZE, _READ_SIZE_PER_TOKEN, _MAX_READ_MESSAGE_COUNT = 64 * 1024, 32, 256


def encode_note(note: Note) -> bytes:
    """Raise UnicodeEncodeError if `note` contains a lone surrogate."""
    return note.encode() if isinstance(note, str) else _EXAMPLE_PREFIX + msgspec.json.encode(note)


def is_example(data: bytes) -> bool:
    return data.startswith(_EXAMPLE_PREFIX)


def list_equivalent_texts(data: bytes) -> list[bytes]:
    """Return the encoded note with composed accents, and then each of its other forms."""
    if data.isascii():
        return [data]
    text = data.decode(errors="replace")
    forms = (unicodedata.normalize(form, text).encode() for form in ("NFC", "NFD"))
    return list(dict.fromkeys([*forms, data]))


def decode_note(data: bytes) -> Note:
    if not is_example(data):
        return data.decode(errors="replace")
    try:
        return _EXAMPLE_DECODER.decode(data.removeprefix(_EXAMPLE_PREFIX))
    except (msgspec.DecodeError, UnicodeError):
        raise CorruptDataError("a stored supervised example does not decode") from None


def get_max_read_size(sequence_length: int) -> int:
    return max(_MIN_READ_SIZE, _READ_SIZE_PER_TOKEN * sequence_length)


def decode_note_start(data: bytes, max_size: int) -> Note | None:
    """Return the first `max_size` bytes of a text, or None for an example beyond the limits.

    `data` may lack everything after the first `max_size` + 1 bytes of the note.
    """
    if not is_example(data):
        return data[:max_size].decode(errors="ignore")
    # Within a JSON string, the quotes would be escaped.
    is_too_large = len(data) > max_size or data.count(b'{"role":') > _MAX_READ_MESSAGE_COUNT
    return None if is_too_large else decode_note(data)


def get_note_text(note: Note) -> str:
    """Return all text of `note`, without roles or a chat template."""
    if isinstance(note, str):
        return note
    parts = (note.messages,) if isinstance(note, Conversation) else (note.prompt, note.completion)
    return "".join(
        part if isinstance(part, str) else "".join(f"{message.content}\n" for message in part)
        for part in parts
    )
