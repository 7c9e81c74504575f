"""Tokenizes a supervised example as serving would, and marks the tokens of its answers."""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

from parallax_walk.errors import ConfigurationError
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.tokenizer import Tokenizer, join_messages
from parallax_walk.notes.note import Conversation, SupervisedExample

# A window has at most this many messages after the system message. Each answer is rendered twice.
_MAX_MESSAGE_COUNT = 16
# A conversation with more characters than this per token of the window is unlikely to fit it.
_MIN_CHARACTERS_PER_TOKEN = 3


class MarkedTokens(NamedTuple):
    tokens: list[int]
    is_answer: list[bool]


def encode_example(
    tokenizer: Tokenizer,
    example: SupervisedExample,
    length: int,
    max_characters: int,
    draw: int,
    is_single_answer: bool,
) -> MarkedTokens:
    """Return up to `length` tokens. `draw` selects the last answer of a long conversation.

    With `is_single_answer`, only the drawn answer is marked, so that at most `max_characters` are
    tokenized, twice, for a conversation of any shape.
    """
    messages, prompt_count = _list_messages(example)
    if is_single_answer:
        answers = _list_answer_indices(messages, prompt_count)
        prompt_count = answers[draw % len(answers)]
        messages = messages[: prompt_count + 1]
    if not tokenizer.has_chat_template and isinstance(getattr(example, "prompt", None), str):
        prompt, completion = _clean_messages(tokenizer, messages, max_characters)
        tokens = tokenizer.start_tokens + tokenizer.encode_text(prompt.content + completion.content)
        start = _count_common(tokens, tokenizer.encode_chat([prompt]))
        return _fit_window(_mark_answers(tokenizer, tokens, [(start, len(tokens))]), length)
    indices = _select_messages(messages, prompt_count, length * _MIN_CHARACTERS_PER_TOKEN, draw)
    window = _clean_messages(tokenizer, [messages[index] for index in indices], max_characters)
    try:
        marked = _encode_turns(tokenizer, window, sum(index < prompt_count for index in indices))
    except ConfigurationError:
        # Some templates reject a system message or repeated roles. All accept one exchange.
        marked = _encode_turns(
            tokenizer, [ChatMessage("user", join_messages(window[:-1])), window[-1]], 1
        )
    return _fit_window(marked, length)


def _list_messages(example: SupervisedExample) -> tuple[Sequence[ChatMessage], int]:
    """Return the messages, and how many of them precede the completion."""
    if isinstance(example, Conversation):
        return example.messages, 0
    prompt, completion = (
        (ChatMessage(role, part),) if isinstance(part, str) else part
        for role, part in (("user", example.prompt), ("assistant", example.completion))
    )
    return prompt + completion, len(prompt)


def _list_answer_indices(messages: Sequence[ChatMessage], prompt_count: int) -> list[int]:
    return [i for i in range(prompt_count, len(messages)) if messages[i].role == "assistant"]


def _select_messages(
    messages: Sequence[ChatMessage], prompt_count: int, character_count: int, draw: int
) -> list[int]:
    """Return the indices of a system message, an answer and the exchanges before it that fit."""
    answers = _list_answer_indices(messages, prompt_count)
    offsets = [0, *itertools.accumulate(len(message.content) for message in messages)]

    def is_fitting(first: int, last: int) -> bool:
        size = offsets[last + 1] - offsets[first]
        return last - first < _MAX_MESSAGE_COUNT and size <= character_count

    last = answers[-1] if is_fitting(0, answers[-1]) else answers[draw % len(answers)]
    if is_fitting(0, last):
        return list(range(last + 1))
    earliest = max(0, last + 1 - _MAX_MESSAGE_COUNT)
    starts = [i for i in range(earliest, last) if messages[i].role == "user"] or [earliest]
    first = next((start for start in starts if is_fitting(start, last)), starts[-1])
    return [0] * (first > 0 and messages[0].role == "system") + list(range(first, last + 1))


def _clean_messages(
    tokenizer: Tokenizer, messages: Sequence[ChatMessage], max_characters: int
) -> list[ChatMessage]:
    """Shorten the longest messages to `max_characters` in all, and escape the rest.

    A prompt loses its middle, and an answer its end.
    """
    lengths = sorted(len(message.content) for message in messages)
    limit = max(
        2, *((max_characters - sum(lengths[:i])) // (len(lengths) - i) for i in range(len(lengths)))
    )
    cleaned = []
    for message in messages:
        text, half = message.content, limit // 2
        if len(text) > limit:
            is_answer = message.role == "assistant"
            text = text[:limit] if is_answer else text[:half] + text[-half:]
        cleaned.append(ChatMessage(message.role, tokenizer.escape_special_tokens(text)))
    return cleaned


def _encode_turns(
    tokenizer: Tokenizer, messages: list[ChatMessage], prompt_count: int
) -> MarkedTokens:
    """An answer is what its message adds to the prompt that serving would build before it."""
    if len(messages) == 1:
        messages, prompt_count = [ChatMessage("user", ""), *messages], 1
    tokens = tokenizer.encode_chat(messages, is_prompt=False)
    spans = []
    for index in range(max(1, prompt_count), len(messages)):
        if messages[index].role == "assistant":
            start = _count_common(tokens, tokenizer.encode_chat(messages[:index]))
            end = len(tokens)
            if index + 1 < len(messages):
                earlier_tokens = tokenizer.encode_chat(messages[: index + 1], is_prompt=False)
                end = _count_common(tokens, earlier_tokens)
            spans.append((start, end))
    return _mark_answers(tokenizer, tokens, spans)


def _mark_answers(
    tokenizer: Tokenizer, tokens: list[int], spans: list[tuple[int, int]]
) -> MarkedTokens:
    """End each answer at its stop token, and add one to the last answer if it has none."""
    last_start = spans[-1][0]
    if tokenizer.stop_tokens.isdisjoint(tokens[last_start:]):
        tokens = tokens + tokenizer.end_tokens
    is_answer = [False] * len(tokens)
    for start, end in [*spans[:-1], (last_start, len(tokens))]:
        end = next((i + 1 for i in range(start, end) if tokens[i] in tokenizer.stop_tokens), end)
        is_answer[start:end] = [True] * (end - start)
    return MarkedTokens(tokens[:end], is_answer[:end])


def _fit_window(marked: MarkedTokens, length: int) -> MarkedTokens:
    """Remove the middle of the prompt, down to half of the window, and then the answer's end."""
    answer_length = len(list(itertools.takewhile(bool, reversed(marked.is_answer))))
    prompt_length = len(marked.tokens) - answer_length
    kept_length = min(prompt_length, max(length // 2, length - answer_length))
    head, tail = slice(kept_length // 2), slice(prompt_length - (kept_length + 1) // 2, None)
    tokens, is_answer = marked
    return MarkedTokens(
        (tokens[head] + tokens[tail])[:length], (is_answer[head] + is_answer[tail])[:length]
    )


def _count_common(first: list[int], second: list[int]) -> int:
    differences = (
        i for i, pair in enumerate(zip(first, second, strict=False)) if pair[0] != pair[1]
    )
    return next(differences, min(len(first), len(second)))
