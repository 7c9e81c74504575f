"""The tokenizer interface, and the byte-level tokenizer of the built-in model."""

import functools
import os
from collections.abc import Callable, Hashable, Sequence
from typing import Protocol

from parallax_walk.errors import ConfigurationError
from parallax_walk.model.chat import ChatMessage

# More than the length of a token, except in long runs of one character.
_JOINT_CHARACTER_COUNT = 64


class Tokenizer(Hashable, Protocol):
    # The tokens before and after a note, and the tokens that end a completion.
    start_tokens: list[int]
    end_tokens: list[int]
    stop_tokens: frozenset[int]
    has_chat_template: bool
    # True if any later token can change the text of earlier ones.
    decodes_whole_text: bool

    def encode_text(self, text: str) -> list[int]:
        """Return the tokens of `text`, in which nothing is interpreted as a special token."""

    def encode_chat(
        self, messages: Sequence[ChatMessage], uses_reasoning: bool | None = None
    ) -> list[int]:
        """Return the served prompt, or raise ConfigurationError. None is the template's default."""

    def encode_answer(self, text: str, previous_text: str, separator: str) -> list[int]:
        """Return the tokens that follow a prompt, with one stop token, which is the last.

        Without a chat template, `separator` joins `text` to `previous_text`, the prompt's end.
        Raise ConfigurationError if generation would not stop exactly there.
        """

    def decode_tokens(self, tokens: Sequence[int]) -> str: ...

    def get_token_bytes(self, token: int) -> bytes:
        """Return the UTF-8 bytes of `token` within a text, or the name of a special token."""

    def is_byte_fallback(self, token: int) -> bool:
        """Return whether `token` is decoded together with adjacent tokens of its kind."""


def join_messages(messages: Sequence[ChatMessage]) -> str:
    """Return the prompt for a model without a chat template, which continues the last message."""
    return "\n".join(message.content for message in messages)


def encode_continuation(
    encode: Callable[[str], list[int]], previous_text: str, text: str
) -> list[int]:
    """Return tokens for exactly `text` that can follow the unchanged tokens of `previous_text`.

    Alone, `text` could gain a leading space. Where one token would span both texts, as after a
    prompt that ends in a space, `text` is encoded after a character with which it does not merge.
    """
    for prefix in (previous_text[-_JOINT_CHARACTER_COUNT:], "\n", "0", "."):
        prefix_tokens = encode(prefix)
        count = len(prefix_tokens)
        if encode(prefix + text[:_JOINT_CHARACTER_COUNT])[:count] == prefix_tokens:
            tokens = encode(prefix + text)
            if tokens[:count] == prefix_tokens:
                return tokens[count:]
    raise ConfigurationError("the tokenizer cannot separate an answer from its prompt")


def decode_continuation(
    tokenizer: Tokenizer, tokens: Sequence[int], previous_tokens: Sequence[int] = ()
) -> str:
    """Return the text of `tokens` after other text. Alone, they could lose a leading space.

    Where a vocabulary marks the ends of words, the last of `previous_tokens` decides on that space.
    """
    prefix_tokens = _encode_prefix(tokenizer)
    for token in reversed(previous_tokens):
        if text := decode_continuation(tokenizer, [token]):
            # Bytes of the previous text must not combine with those of `tokens`.
            if "\N{REPLACEMENT CHARACTER}" not in text and not tokenizer.is_byte_fallback(token):
                prefix_tokens = [*prefix_tokens, token]
            break
    prefix = tokenizer.decode_tokens(prefix_tokens)
    text = tokenizer.decode_tokens([*prefix_tokens, *tokens])
    return text[len(os.path.commonprefix([prefix, text])) :]  # noqa: RUF071


def is_inside_word(tokenizer: Tokenizer, token: int) -> bool:
    """Return whether the token after `token` loses the space that `get_token_bytes` gives it."""
    word = _encode_prefix(tokenizer)
    return decode_continuation(tokenizer, word, [token]) != decode_continuation(tokenizer, word)


@functools.lru_cache(maxsize=1)
def _encode_prefix(tokenizer: Tokenizer) -> list[int]:
    return tokenizer.encode_text("a")


class ByteTokenizer:
    """One token per UTF-8 byte, and two more for the start and the end of a note."""

    VOCABULARY_SIZE = 258
    has_chat_template = False
    decodes_whole_text = False

    def __init__(self) -> None:
        self.start_tokens = [256]
        self.end_tokens = [257]
        self.stop_tokens = frozenset(self.start_tokens + self.end_tokens)

    def encode_text(self, text: str) -> list[int]:
        return list(text.encode(errors="replace"))

    def encode_chat(
        self, messages: Sequence[ChatMessage], uses_reasoning: bool | None = None
    ) -> list[int]:
        return self.start_tokens + self.encode_text(join_messages(messages))

    def encode_answer(self, text: str, previous_text: str, separator: str) -> list[int]:
        return self.encode_text(separator + text) + self.end_tokens

    def decode_tokens(self, tokens: Sequence[int]) -> str:
        return bytes(token for token in tokens if token < 256).decode(errors="replace")

    def get_token_bytes(self, token: int) -> bytes:
        return bytes([token]) if token < 256 else (b"<s>", b"</s>")[token - 256]

    def is_byte_fallback(self, token: int) -> bool:
        return False
