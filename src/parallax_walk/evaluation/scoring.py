"""Scores notes under a model, without noise or clipping.

The scoring functions are generators that yield after each forward pass, so that the inference
worker can answer analysts in between.
"""

import random
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from typing import NamedTuple, TypeVar

import numpy as np
import torch
from numpy.typing import NDArray

from parallax_walk.evaluation.answer_matching import AnswerMatcher, MatchMode, predict_tokens
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.tokenizer import Tokenizer
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.note import Note
from parallax_walk.protocol.versions import MAX_LOSS, Estimate
from parallax_walk.training.batches import (
    IGNORED_LABEL,
    Batch,
    Row,
    create_example_row,
    encode_note,
    stack_rows,
)
from parallax_walk.training.supervised import create_dialogue, encode_answer

T = TypeVar("T")
Steps = Generator[None, None, T]
Values = NDArray[np.float64]

# The tokens of one forward pass, beyond one row. A completion waits for at most one pass.
CPU_STEP_TOKEN_COUNT, GPU_STEP_TOKEN_COUNT = 256, 2048
# The standard deviation between units that is assumed if there is only one.
SINGLE_UNIT_DEVIATION = 1.0


class Scores(NamedTuple):
    """One value per row. A row without labels has a loss of NaN."""

    # Nats per token that has a label.
    losses: Values
    # 1 if greedy decoding gives the text of an example's answers, and NaN if that is undecided.
    # `score_batches` leaves it empty.
    matches: Values


class Sample(NamedTuple):
    """Encoded notes in order of length. Every row has labels."""

    rows: list[Row]
    # Rows with the same index come from one privacy unit, so they are not independent.
    unit_indices: NDArray[np.int64]
    is_example: NDArray[np.bool_]

    def estimate_loss(self, losses: Values) -> Estimate:
        """Return the mean per token of the rows' `losses`, or of differences between losses."""
        token_counts = [sum(label != IGNORED_LABEL for label in row.labels) for row in self.rows]
        return _estimate_mean(losses, np.array(token_counts, np.float64), self.unit_indices)

    def estimate_accuracy(self, matches: Values) -> Estimate | None:
        """Return the share of examples that are answered exactly, or None without examples."""
        if not self.is_example.any():
            return None
        return _estimate_mean(matches, self.is_example.astype(np.float64), self.unit_indices)


class Scorer:
    """`activate_version` loads the weights with a hash into `model`, or none for None."""

    def __init__(
        self, model: AdapterModel, activate_version: Callable[[bytes | None], None]
    ) -> None:
        self.model = model
        self._activate_version = activate_version

    def encode_units(self, units: Sequence[Sequence[Note]], length: int) -> Sample:
        """Return one window of at most `length` tokens of each note that can be encoded."""
        notes = [(index, note) for index, unit in enumerate(units) for note in unit]
        encoded = [
            (row, index, not isinstance(note, str))
            for position, (index, note) in enumerate(notes)
            if (row := encode_note(self.model.tokenizer, note, length, position)).labels
        ]
        return _create_sample(encoded)

    def encode_whole_notes(self, notes: Sequence[Note], length: int) -> Sample:
        """Return rows in which each token of a text, and each answer that fits, has one label."""
        return _create_sample(
            (row, index, not isinstance(note, str))
            for index, note in enumerate(notes)
            for row in _encode_all_rows(self.model.tokenizer, note, length)
            if row.labels
        )

    def get_batch_size(self, width: int) -> int:
        is_cpu = self.model.device.type == "cpu"
        return max(1, (CPU_STEP_TOKEN_COUNT if is_cpu else GPU_STEP_TOKEN_COUNT) // width)

    def create_batches(self, sample: Sample) -> list[Batch]:
        batches, rows = [], sample.rows
        while rows:
            width = len(rows[-1].labels)
            rows, group = rows[: -self.get_batch_size(width)], rows[-self.get_batch_size(width) :]
            batches.append(_stack_rows(group))
        return batches[::-1]

    def score_sample(self, weights_hash: bytes | None, sample: Sample) -> Steps[Scores]:
        batches = self.create_batches(sample)
        losses, predictions = yield from self.run_batches(weights_hash, batches, "early_exit")
        matcher = AnswerMatcher(self.model.tokenizer, self.model.context_length)
        for item in zip(sample.rows, sample.is_example, predictions, strict=True):
            matcher.add_row(*item)
        size = self.get_batch_size(max((len(row.labels) for row in sample.rows), default=1))
        while rows := matcher.list_guesses(size):
            batches = [_stack_rows(rows)]
            _, predictions = yield from self.run_batches(weights_hash, batches, "early_exit")
            matcher.verify_guesses(predictions)
        # Serving cuts an answer that exceeds the model's context.
        return Scores(losses, np.nan_to_num(matcher.matches))

    def score_batches(self, weights_hash: bytes | None, batches: Sequence[Batch]) -> Steps[Scores]:
        losses, _ = yield from self.run_batches(weights_hash, batches, None)
        return Scores(losses, np.array([]))

    def run_batches(
        self, weights_hash: bytes | None, batches: Sequence[Batch], match_mode: MatchMode | None
    ) -> Steps[tuple[Values, list[list[int]]]]:
        """Return each row's loss and, with a `match_mode`, its greedy tokens."""
        losses, predictions = [], []
        for batch in batches:
            labels = batch.labels.to(self.model.device)
            logits, is_labeled = self.compute_logits(weights_hash, batch), labels != IGNORED_LABEL
            # Padding gets a loss too, so that the time does not depend on how much there is.
            token_losses = torch.nn.functional.cross_entropy(
                logits.flatten(0, 1), labels.flatten().clamp(min=0), reduction="none"
            )
            token_losses = token_losses.nan_to_num(MAX_LOSS).clamp(max=MAX_LOSS).view_as(labels)
            losses += ((token_losses * is_labeled).sum(1) / is_labeled.sum(1)).tolist()
            if match_mode is not None:
                predictions += predict_tokens(self.model, batch, logits, match_mode)
            yield
        return np.array(losses), predictions

    @torch.inference_mode()
    def compute_logits(self, weights_hash: bytes | None, batch: Batch) -> torch.Tensor:
        self._activate_version(weights_hash)
        input_ids = batch.input_ids.to(self.model.device)
        return self.model.module(input_ids=input_ids, use_cache=False).logits.float()


def read_held_out_units(notes: NoteDataset, max_note_count: int) -> list[list[Note]]:
    """Return notes of as many units as possible. The same store always gives the same ones."""
    generator = random.Random(0)
    with notes.hold_snapshot():
        unit_count = notes.held_out_unit_count
        indices = generator.sample(range(unit_count), min(unit_count, max_note_count))
        return [
            notes.read_unit_notes("held_out", index, max_note_count // len(indices), generator)
            for index in indices
        ]


def _stack_rows(rows: Sequence[Row]) -> Batch:
    return stack_rows(rows, np.zeros((len(rows), max(len(row.labels) for row in rows)), np.int64))


def _create_sample(encoded: Iterable[tuple[Row, int, bool]]) -> Sample:
    ordered = sorted(encoded, key=lambda item: len(item[0].labels))
    return Sample(
        [item[0] for item in ordered],
        np.array([item[1] for item in ordered], np.int64),
        np.array([item[2] for item in ordered], np.bool_),
    )


def _encode_all_rows(tokenizer: Tokenizer, note: Note, length: int) -> Iterator[Row]:
    if isinstance(note, str):
        tokens = tokenizer.start_tokens + tokenizer.encode_text(note) + tokenizer.end_tokens
        for start in range(0, len(tokens) - 1, length):
            window = tokens[start : start + length + 1]
            yield Row(window, window[1:])
        return
    dialogue = create_dialogue(note)
    for index in dialogue.answer_indices:
        _, tokens, is_answer = encode_answer(tokenizer, dialogue, index, length)
        yield create_example_row(tokens, is_answer)


def _estimate_mean(values: Values, weights: Values, unit_indices: NDArray[np.int64]) -> Estimate:
    """Return the weighted mean, and its standard error if the units are a random sample."""
    mean = np.average(values, weights=weights)
    unit_count = len(np.unique(unit_indices[weights > 0]))
    if unit_count < 2:
        return Estimate(round(float(mean), 4), SINGLE_UNIT_DEVIATION)
    residuals = np.bincount(unit_indices, weights * (values - mean)) / weights.sum()
    error = np.linalg.norm(residuals) * np.sqrt(unit_count / (unit_count - 1))
    return Estimate(round(float(mean), 4), round(float(error), 4))
