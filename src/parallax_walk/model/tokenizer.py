"""The tokenizer interface, and the byte-level tokenizer of the built-in model."""

import functools
from collections.abc import Hashable, Sequence
from typing import Protocol

from parallax_walk.model.chat import ChatMessage


class Tokenizer(Hashable, Protocol):
    # The tokens before and after a note, and the tokens that end a completion.
    start_tokens: list[int]
    end_tokens: list[int]
    stop_tokens: frozenset[int]
    has_chat_template: bool

    def encode_text(self, text: str) -> list[int]:
        """Return the tokens of `text`, in which nothing is interpreted as a special token."""

    def encode_chat(self, messages: Sequence[ChatMessage], is_prompt: bool = True) -> list[int]:
        """If `is_prompt`, the tokens end with the start of the assistant's next message."""

    def escape_special_tokens(self, text: str) -> str:
        """Return `text` in a form that `encode_chat` accepts as a message's content."""

    def decode_tokens(self, tokens: Sequence[int]) -> str: ...

    def get_token_bytes(self, token: int) -> bytes:
        """Return the UTF-8 bytes of `token` within a text, or the name of a special token."""

    def is_byte_fallback(self, token: int) -> bool:
        """Return whether `token` is decoded together with adjacent tokens of its kind."""


def join_messages(messages: Sequence[ChatMessage]) -> str:
    """Return the prompt for a model without a chat template, which continues the last message."""
    return "\n".join(message.content for message in messages)


def decode_continuation(tokenizer: Tokenizer, tokens: Sequence[int]) -> str:
    """Return the text of `tokens` after other text. Alone, they could lose a leading space."""
    prefix_tokens, prefix_length = _encode_prefix(tokenizer)
    return tokenizer.decode_tokens([*prefix_tokens, *tokens])[prefix_length:]


@functools.lru_cache(maxsize=1)
def _encode_prefix(tokenizer: Tokenizer) -> tuple[list[int], int]:
    tokens = tokenizer.encode_text("a")
    return tokens, len(tokenizer.decode_tokens(tokens))


class ByteTokenizer:
    """One token per UTF-8 byte, and two more for the start and the end of a note."""

    VOCABULARY_SIZE = 258
    has_chat_template = False

    def __init__(self) -> None:
        self.start_tokens = [256]
        self.end_tokens = [257]
        self.stop_tokens = frozenset(self.start_tokens + self.end_tokens)

    def encode_text(self, text: str) -> list[int]:
        return list(text.encode(errors="replace"))

    def encode_chat(self, messages: Sequence[ChatMessage], is_prompt: bool = True) -> list[int]:
        return self.start_tokens + self.encode_text(join_messages(messages))

    def escape_special_tokens(self, text: str) -> str:
        return text

    def decode_tokens(self, tokens: Sequence[int]) -> str:
        return bytes(token for token in tokens if token < 256).decode(errors="replace")

    def get_token_bytes(self, token: int) -> bytes:
        return bytes([token]) if token < 256 else (b"<s>", b"</s>")[token - 256]

    def is_byte_fallback(self, token: int) -> bool:
        return False
