"""Encodes a supervised example whole or not at all: a served prompt, an answer and a stop token.

The result is a function of one example and a draw, so no row depends on another.
"""

import itertools
import math
from collections.abc import Sequence
from enum import Enum
from typing import NamedTuple

from parallax_walk.errors import ConfigurationError
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.tokenizer import Tokenizer
from parallax_walk.notes.note import Conversation, PromptCompletion, SupervisedExample

# The most characters that are tokenized per token of a row. English has 4 to 5. A private step
# reserves the time for all of them, so it uses the second limit for plain notes.
MAX_CHARACTERS_PER_TOKEN = 32
PRIVATE_CHARACTERS_PER_TOKEN = 6
# A prompt may have this many messages, or one for each this many tokens of a row if that is more.
# A private step reserves the time to render them.
_MIN_MESSAGE_LIMIT, _TOKENS_PER_MESSAGE = 33, 8


class Outcome(Enum):
    """What becomes of one answer."""

    WHOLE = "used whole"
    TOO_LONG = "left out, as too long"
    REJECTED = "left out, for a special token or roles that the chat template rejects"


class EncodedExample(NamedTuple):
    outcome: Outcome
    tokens: list[int]
    is_answer: list[bool]


class Dialogue(NamedTuple):
    messages: Sequence[ChatMessage]
    # The indices of the messages that have a loss.
    answer_indices: list[int]
    # Without a chat template, a line break joins messages, and nothing joins two strings.
    separator: str


def encode_example(
    tokenizer: Tokenizer,
    example: SupervisedExample,
    sequence_length: int,
    draw: int,
    is_single_answer: bool,
) -> tuple[list[int], list[bool]]:
    """Return up to `sequence_length` + 1 tokens, and whether each has a loss.

    All answers share the row if each has its served prompt there, unless `is_single_answer`.
    Otherwise `draw` selects one, and the row is empty if that answer cannot be trained.
    """
    dialogue = create_dialogue(example)
    indices = dialogue.answer_indices
    encoded = None
    if not is_single_answer and 1 < len(indices) < _MIN_MESSAGE_LIMIT:
        encoded = _encode_all_answers(tokenizer, dialogue, sequence_length)
    if encoded is None:
        encoded = encode_answer(tokenizer, dialogue, indices[draw % len(indices)], sequence_length)
    return encoded.tokens, encoded.is_answer


def create_dialogue(example: SupervisedExample) -> Dialogue:
    prompt: Sequence[ChatMessage] = ()
    if isinstance(example, Conversation):
        completion = example.messages
    else:
        prompt, completion = (
            (ChatMessage(role, part),) if isinstance(part, str) else part
            for role, part in (("user", example.prompt), ("assistant", example.completion))
        )
    masked_indices = set(example.masked_indices)
    indices = [
        len(prompt) + index
        for index, message in enumerate(completion)
        if message.role == "assistant" and index not in masked_indices
    ]
    is_text = isinstance(getattr(example, "prompt", None), str)
    return Dialogue((*prompt, *completion), indices, "" if is_text else "\n")


def encode_answer(
    tokenizer: Tokenizer, dialogue: Dialogue, index: int, sequence_length: int
) -> EncodedExample:
    """Encode the answer at `index` after every message before it, or give it no tokens.

    A shortened prompt could lack the evidence for its answer, which teaches the model to invent.
    """
    if compute_min_sequence_length(dialogue, index) > sequence_length:
        return EncodedExample(Outcome.TOO_LONG, [], [])
    history = dialogue.messages[:index] or [ChatMessage("user", "")]
    text = dialogue.messages[index].content
    try:
        prompt = tokenizer.encode_chat(history)
        answer = tokenizer.encode_answer(text, history[-1].content, dialogue.separator)
    except ConfigurationError:
        return EncodedExample(Outcome.REJECTED, [], [])
    if len(prompt) + len(answer) > sequence_length + 1:
        return EncodedExample(Outcome.TOO_LONG, [], [])
    is_answer = [False] * len(prompt) + [True] * len(answer)
    return EncodedExample(Outcome.WHOLE, prompt + answer, is_answer)


def compute_min_sequence_length(dialogue: Dialogue, index: int) -> int:
    """Return the `sequence_length` below which the answer at `index` is not even tokenized."""
    character_count = sum(len(message.content) for message in dialogue.messages[: index + 1])
    message_length = index * _TOKENS_PER_MESSAGE if index > _MIN_MESSAGE_LIMIT else 0
    return max(math.ceil(character_count / MAX_CHARACTERS_PER_TOKEN), message_length)


def list_slowest_examples(text: str) -> list[SupervisedExample]:
    """Return the examples with a row's longest `text` in one message, and in the most messages."""
    sequence_length = math.ceil(len(text) / MAX_CHARACTERS_PER_TOKEN)
    message_count = max(_MIN_MESSAGE_LIMIT, sequence_length // _TOKENS_PER_MESSAGE)
    roles = ["system", *["user", "assistant"] * math.ceil(message_count / 2)][:-1]
    size = len(text) // len(roles)
    prompt = tuple(
        ChatMessage(role, text[index * size : (index + 1) * size] or "a")
        for index, role in enumerate(roles[-message_count:])
    )
    return [PromptCompletion(text, "a"), PromptCompletion(prompt, (ChatMessage("assistant", "a"),))]


def _encode_all_answers(
    tokenizer: Tokenizer, dialogue: Dialogue, sequence_length: int
) -> EncodedExample | None:
    """Return None unless the row of each earlier answer is a prefix of the last answer's row."""
    *earlier_indices, last_index = dialogue.answer_indices
    last = encode_answer(tokenizer, dialogue, last_index, sequence_length)
    if last.outcome is not Outcome.WHOLE:
        return None
    for index in earlier_indices:
        _, tokens, is_answer = encode_answer(tokenizer, dialogue, index, sequence_length)
        if not tokens or tokens != last.tokens[: len(tokens)]:
            return None
        for position in itertools.compress(range(len(tokens)), is_answer):
            last.is_answer[position] = True
    return last
