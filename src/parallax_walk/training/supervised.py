"""Encodes a supervised example as a served prompt, then a whole answer and its stop token.

The result is a function of one example and a draw, so no row depends on another.
"""

import contextlib
import itertools
from collections.abc import Sequence
from enum import Enum
from typing import NamedTuple

from parallax_walk.errors import ConfigurationError
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.tokenizer import Tokenizer, decode_continuation
from parallax_walk.notes.note import Conversation, PromptCompletion, SupervisedExample

# The text of a row is cut to this many characters per token before it is tokenized. A private step
# reserves the time for all of them, so it uses the first only for an example that then fits whole.
# English has 4 to 5 characters per token.
MAX_CHARACTERS_PER_TOKEN = 32
PRIVATE_CHARACTERS_PER_TOKEN = 6
# A prompt has at most this many messages after the system message.
_MAX_MESSAGE_COUNT = 32
# A shortened prompt keeps at least this share of the row for its messages' text.
_MIN_PROMPT_SHARE = 0.25
# Each cut can change the tokens on both of its sides.
_TOKENS_PER_CUT = 4


class Outcome(Enum):
    """What becomes of one answer."""

    WHOLE = "trained whole"
    SHORTENED_PROMPT = "trained with a shortened prompt"
    TOO_LONG = "not trained, as too long"
    REJECTED = "not trained, for a special token or roles that the chat template rejects"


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
    length: int,
    max_characters: int,
    draw: int,
    is_single_answer: bool,
) -> tuple[list[int], list[bool]]:
    """Return up to `length` tokens, and whether each has a loss.

    All answers share the row if each has its served prompt there, unless `is_single_answer`.
    Otherwise `draw` selects one, and the row is empty if that answer cannot be trained.
    """
    dialogue = create_dialogue(example)
    indices = dialogue.answer_indices
    encoded = None
    if not is_single_answer and 1 < len(indices) <= _MAX_MESSAGE_COUNT:
        encoded = _encode_all_answers(tokenizer, dialogue, length, max_characters)
    if encoded is None:
        index = indices[draw % len(indices)]
        encoded = encode_answer(tokenizer, dialogue, index, length, max_characters)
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
    tokenizer: Tokenizer, dialogue: Dialogue, index: int, length: int, max_characters: int
) -> EncodedExample:
    """Tokenize at most the longest row once, `max_characters` twice, and then one row."""
    history = dialogue.messages[:index] or [ChatMessage("user", "")]
    text = dialogue.messages[index].content
    character_count = len(text) + sum(len(message.content) for message in history)
    if max_characters < character_count <= MAX_CHARACTERS_PER_TOKEN * (
        length - 1
    ) and _limit_characters(history, character_count) == list(history):
        with contextlib.suppress(ConfigurationError):
            answer = tokenizer.encode_answer(text, history[-1].content, dialogue.separator)
            if len(prompt := tokenizer.encode_chat(history)) + len(answer) <= length:
                return _join_tokens(Outcome.WHOLE, prompt, answer)
    if len(text) > (1 - _MIN_PROMPT_SHARE) * max_characters and character_count > max_characters:
        return EncodedExample(Outcome.TOO_LONG, [], [])
    messages = _limit_characters(history, max_characters - len(text))
    try:
        answer = tokenizer.encode_answer(text, messages[-1].content, dialogue.separator)
        prompt, max_prompt_length = tokenizer.encode_chat(messages), length - len(answer)
        if len(prompt) > max_prompt_length:
            excess = len(prompt) - max_prompt_length
            messages = _remove_tokens(tokenizer, messages, excess, length)
            prompt = tokenizer.encode_chat(messages) if messages else prompt
    except ConfigurationError:
        return EncodedExample(Outcome.REJECTED, [], [])
    if len(prompt) > max_prompt_length:
        return EncodedExample(Outcome.TOO_LONG, [], [])
    outcome = Outcome.WHOLE if messages == list(history) else Outcome.SHORTENED_PROMPT
    return _join_tokens(outcome, prompt, answer)


def _join_tokens(outcome: Outcome, prompt: list[int], answer: list[int]) -> EncodedExample:
    return EncodedExample(outcome, prompt + answer, [False] * len(prompt) + [True] * len(answer))


def list_slowest_examples(text: str) -> list[SupervisedExample]:
    """Return the examples with `text` that take longest: one message, and the most messages."""
    roles = ["system", *["user", "assistant"] * (_MAX_MESSAGE_COUNT // 2)][:-1]
    size = len(text) // (len(roles) + 1)
    prompt = tuple(
        ChatMessage(role, text[index * size : (index + 1) * size] or "a")
        for index, role in enumerate(roles)
    )
    return [PromptCompletion(text, "a"), PromptCompletion(prompt, (ChatMessage("assistant", "a"),))]


def _encode_all_answers(
    tokenizer: Tokenizer, dialogue: Dialogue, length: int, max_characters: int
) -> EncodedExample | None:
    """Return None unless the row of each earlier answer is a prefix of the last answer's row."""
    *earlier_indices, last_index = dialogue.answer_indices
    last = encode_answer(tokenizer, dialogue, last_index, length, max_characters)
    if last.outcome is not Outcome.WHOLE:
        return None
    for index in earlier_indices:
        _, tokens, is_answer = encode_answer(tokenizer, dialogue, index, length, max_characters)
        if not tokens or tokens != last.tokens[: len(tokens)]:
            return None
        for position in itertools.compress(range(len(tokens)), is_answer):
            last.is_answer[position] = True
    return last


def _limit_characters(messages: Sequence[ChatMessage], character_count: int) -> list[ChatMessage]:
    sizes = [len(message.content) for message in messages]
    indices = _select_messages(messages, sizes, character_count)
    limit = _find_size_limit([sizes[index] for index in indices], character_count)
    return [_remove_middle(messages[index], limit // 2, limit - limit // 2) for index in indices]


def _remove_tokens(
    tokenizer: Tokenizer, messages: list[ChatMessage], token_count: int, length: int
) -> list[ChatMessage]:
    """Shorten the messages' text, and never the template's. Return none if too little is left."""
    encoded = [tokenizer.encode_text(message.content) for message in messages]
    sizes = [len(tokens) for tokens in encoded]
    capacity = sum(sizes) - token_count
    # The template's tokens around a message that is left out become free as well.
    indices = _select_messages(messages, sizes, capacity)
    kept = [messages[index] for index in indices]
    if len(kept) < len(messages):
        frames = [
            tokenizer.encode_chat([ChatMessage(message.role, "") for message in group])
            for group in (messages, kept)
        ]
        capacity += len(frames[0]) - len(frames[1])
    kept_sizes = [sizes[index] for index in indices]
    if sum(kept_sizes) <= capacity:
        return kept
    limit = _find_size_limit(kept_sizes, capacity) - _TOKENS_PER_CUT
    if capacity < _MIN_PROMPT_SHARE * length or limit < 2:
        return []
    shortened = []
    for index, message in zip(indices, kept, strict=True):
        if sizes[index] > limit:
            head, tail = encoded[index][: limit // 2], encoded[index][-(limit // 2) :]
            head_length, tail_length = (
                len(decode_continuation(tokenizer, part).strip("\N{REPLACEMENT CHARACTER}"))
                for part in (head, tail)
            )
            message = _remove_middle(message, head_length, tail_length)
        shortened.append(message)
    return shortened


def _select_messages(messages: Sequence[ChatMessage], sizes: list[int], capacity: int) -> list[int]:
    """Return the indices of a system message and the latest exchanges that fit, at least one."""
    count = len(messages)
    first = int(messages[0].role in ("system", "developer"))
    earliest = max(first, count - _MAX_MESSAGE_COUNT)
    starts = [i for i in range(earliest, count) if i == first or messages[i].role == "user"]
    fitting = (i for i in starts if sum(sizes[:first]) + sum(sizes[i:]) <= capacity)
    return [*range(first), *range(next(fitting, starts[-1] if starts else earliest), count)]


def _find_size_limit(sizes: list[int], capacity: int) -> int:
    """Return the greatest limit on each of `sizes` with which their sum is within `capacity`."""
    sizes = sorted(sizes)
    return max(0, *((capacity - sum(sizes[:i])) // (len(sizes) - i) for i in range(len(sizes))))


def _remove_middle(message: ChatMessage, head_length: int, tail_length: int) -> ChatMessage:
    text = message.content
    if len(text) <= head_length + tail_length:
        return message
    return ChatMessage(message.role, text[:head_length] + text[len(text) - tail_length :])
