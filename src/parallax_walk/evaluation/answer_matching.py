"""Decides whether greedy decoding, as the node serves it, gives the text of a row's answers.

One forward pass verifies a guess at the served tokens up to its first wrong one. The first guess
is the expected tokens. While the served text stays a prefix of the expected text, the next guess
is the verified tokens and the rest of that text. See journal/accuracy-by-text.md.
"""

import contextlib
import itertools
import math
from collections.abc import Sequence
from typing import Literal, NamedTuple

import torch

from parallax_walk.errors import ConfigurationError
from parallax_walk.inference.sampling import create_logits_processors
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.tokenizer import Tokenizer, decode_continuation, encode_continuation
from parallax_walk.training.batches import IGNORED_LABEL, Batch, Row, create_example_row

# "fixed_time" decodes every column, so that its time depends only on the shape of the batch.
# "early_exit" decodes the labeled columns of each answer up to the first mismatch.
MatchMode = Literal["fixed_time", "early_exit"]

# An incomplete character of UTF-8 has at most this many bytes.
_MAX_PARTIAL_BYTE_COUNT = 3


@torch.inference_mode()
def predict_tokens(
    model: AdapterModel, batch: Batch, logits: torch.Tensor, mode: MatchMode
) -> list[list[int]]:
    """Return the token after each column, with the penalties and bans of the generation_config."""
    predicted, width = logits.argmax(2), batch.labels.shape[1]
    if not create_logits_processors(model, prompt_length=1, max_tokens=width + 1):
        return predicted.tolist()
    for row, labels in enumerate(batch.labels.tolist()):
        tokens, prompt_length, has_mismatch = batch.input_ids[row].to(model.device), 1, False
        for column, label in enumerate(labels):
            if mode == "fixed_time" or not (label == IGNORED_LABEL or has_mismatch):
                token = _predict_token(model, tokens, logits[row], column, prompt_length)
                predicted[row, column], has_mismatch = token, token != label
            if label == IGNORED_LABEL:
                # Each answer of a conversation is served for its own prompt: all tokens before it.
                prompt_length, has_mismatch = column + 2, False
    return predicted.tolist()


def _predict_token(
    model: AdapterModel, tokens: torch.Tensor, logits: torch.Tensor, column: int, prompt_length: int
) -> int:
    # Created for each column, so that the time does not depend on the number of answers.
    # `max_tokens` exceeds the row, so that no end token is forced.
    processors = create_logits_processors(model, prompt_length, len(tokens) + 1)
    scores = logits[None, column]
    for processor in processors:
        scores = processor(tokens[None, : column + 1], scores)
    return int(scores.argmax())


class _Guess(NamedTuple):
    row_index: int
    prompt: list[int]
    expected_tokens: list[int]
    tokens: list[int]
    # The guesses at this answer that were wrong.
    retry_count: int = 0


class AnswerMatcher:
    """`matches` has 1 for a row whose answers are all exact, 0 for a wrong one, and else NaN.

    A guess is cut to a row of `max_width` columns, and an answer beyond it stays undecided.
    """

    def __init__(self, tokenizer: Tokenizer, max_width: int) -> None:
        self.matches: list[float] = []
        self._tokenizer = tokenizer
        self._max_width = max_width
        self._guesses: list[_Guess] = []
        self._undecided_counts: list[int] = []

    def add_row(self, row: Row, is_example: bool, predicted: Sequence[int]) -> None:
        guesses, start = [], 1
        for is_prompt, labels in itertools.groupby(row.labels, IGNORED_LABEL.__eq__):
            tokens = list(labels)
            if is_example and not is_prompt:
                guesses.append(_Guess(len(self.matches), row.tokens[:start], tokens, tokens))
            start += len(tokens)
        self.matches.append(math.nan if guesses else 0.0)
        self._undecided_counts.append(len(guesses))
        for guess in guesses:
            self._verify_guess(guess, predicted)

    def list_guesses(self, max_count: int) -> list[Row]:
        """Return the rows whose predictions `verify_guesses` needs next."""
        rows = []
        for guess in self._guesses[:max_count]:
            tokens = (guess.prompt + guess.tokens)[: self._max_width + 1]
            is_answer = [index >= len(guess.prompt) for index in range(len(tokens))]
            rows.append(create_example_row(tokens, is_answer))
        return rows

    def verify_guesses(self, predictions: Sequence[Sequence[int]]) -> None:
        guesses, others = self._guesses[: len(predictions)], self._guesses[len(predictions) :]
        # Answers that are under way go first, so that a limited number of passes decides the most.
        self._guesses = []
        for guess, predicted in zip(guesses, predictions, strict=False):
            self._verify_guess(guess, predicted)
        self._guesses = [item for item in self._guesses + others if self.matches[item.row_index]]

    def _verify_guess(self, guess: _Guess, predicted: Sequence[int]) -> None:
        served = []
        for token, guessed in zip(predicted[len(guess.prompt) - 1 :], guess.tokens, strict=False):
            served.append(token)
            if token != guessed:
                break
        if served == guess.expected_tokens:
            self._record_answer(guess, True)
            return
        text = self._decode_answer(guess, served)
        expected = self._decode_answer(guess, guess.expected_tokens)
        if served[-1] in self._tokenizer.stop_tokens:
            self._record_answer(guess, text == expected)
        # Each guess verifies a further token, so only tokens without text can exceed the bytes.
        elif not _is_prefix(text, expected) or guess.retry_count > 2 * len(expected.encode()):
            self._record_answer(guess, False)
        elif len(guess.prompt) + len(served) <= self._max_width:
            tokens = served + self._encode_rest(text, expected) + guess.expected_tokens[-1:]
            self._guesses.append(guess._replace(tokens=tokens, retry_count=guess.retry_count + 1))

    def _record_answer(self, guess: _Guess, is_exact: bool) -> None:
        self._undecided_counts[guess.row_index] -= is_exact
        if not is_exact or not self._undecided_counts[guess.row_index]:
            self.matches[guess.row_index] = float(is_exact)

    def _decode_answer(self, guess: _Guess, tokens: list[int]) -> str:
        text_tokens = [token for token in tokens if token not in self._tokenizer.stop_tokens]
        return decode_continuation(self._tokenizer, text_tokens, guess.prompt)

    def _encode_rest(self, text: str, expected: str) -> list[int]:
        if expected.startswith(text):
            with contextlib.suppress(ConfigurationError):
                return encode_continuation(self._tokenizer.encode_text, text, expected[len(text) :])
        return []


def _is_prefix(text: str, expected: str) -> bool:
    """`text` may end in the first bytes of a character."""
    if expected.startswith(text):
        return True
    start = text.rstrip("\N{REPLACEMENT CHARACTER}")
    return (
        len(text) - len(start) <= _MAX_PARTIAL_BYTE_COUNT
        and expected.startswith(start)
        and not expected[len(start) : len(start) + 1].isascii()
    )
