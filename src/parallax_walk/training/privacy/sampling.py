"""Reads and tokenizes a secret sample of privacy units, in a time that is fixed beforehand."""

import contextlib
import math
import random
import string
import time
from collections.abc import Callable, Iterator

import numpy as np

from parallax_walk.model.tokenizer import Tokenizer
from parallax_walk.notes.corpus import Split
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.note import PromptCompletion
from parallax_walk.training.batches import Batch, Row, encode_note, stack_rows
from parallax_walk.training.privacy.layout import (
    Layout,
    Shape,
)
from parallax_walk.training.privacy.randomness import (
    SECRET_RANDOM,
    sample_poisson_indices,
)

# Bounds the text that is tokenized for one unit. English has 4 to 5 characters per token.
_CHARACTERS_PER_TOKEN = 6
# The time that is reserved per unit and per sample, besides tokenizing and the longest read.
_UNIT_READ_S = 1e-4
_SAMPLE_READ_S = 0.02


class UnitSampler:
    """A sampled unit gives one row: a random window of one of its notes, chosen at random."""

    def __init__(
        self,
        tokenizer: Tokenizer,
        notes: NoteDataset,
        sequence_length: int,
        wait_until: Callable[[float], None],
        split: Split = "training",
    ) -> None:
        self._tokenizer = tokenizer
        self._notes = notes
        self._split = split
        self._sequence_length = sequence_length
        self._wait_until = wait_until
        # No row tokenizes more than this one.
        # Random letters miss the tokenizer's cache, and a prompt is tokenized twice.
        generator, durations = random.Random(), []
        for _ in range(3):
            length = sequence_length * _CHARACTERS_PER_TOKEN
            text = "".join(generator.choices(string.ascii_lowercase + "    ", k=length))
            start = time.monotonic()
            encode_note(tokenizer, PromptCompletion(text, "a"), sequence_length, 0)
            durations.append(time.monotonic() - start)
        self._padding_tokens = np.array(tokenizer.encode_text(text), np.int64)
        self._unit_s = min(durations) + _UNIT_READ_S
        self._time_factor = 1

    def create_padded_batch(self, rows: list[Row], shape: Shape) -> Batch:
        return stack_rows(rows, np.resize(self._padding_tokens, shape))

    def sample_batches(self, sample_rate: float, layout: Layout) -> list[Batch]:
        """Return one batch per shape of `layout`. After an overflow, they have no labels."""
        with self.reserve_time(layout.row_count):
            indices = sample_poisson_indices(self._notes.training_unit_count, sample_rate)
            # One unit beyond `row_count` already makes the overflow certain.
            rows = self.read_rows(indices[: layout.row_count + 1])
            probability = layout.compute_overflow_probability([len(row.labels) for row in rows])
            if SECRET_RANDOM.random() < probability:
                rows = []
            return self.fill_shapes(rows, layout.shapes)

    def fill_shapes(self, rows: list[Row], shapes: tuple[Shape, ...]) -> list[Batch]:
        rows = sorted(rows, key=lambda row: -len(row.labels))
        ends = np.cumsum([shape.row_count for shape in shapes])
        return [
            self.create_padded_batch(rows[end - shape.row_count : end], shape)
            for shape, end in zip(shapes, ends, strict=True)
        ]

    def sample_lengths(self, sample_rate: float) -> list[int]:
        unit_count = self._notes.training_unit_count
        expected_count = sample_rate * unit_count
        self._time_factor = 1
        with self.reserve_time(min(unit_count, expected_count + 8 * math.sqrt(expected_count))):
            indices = sample_poisson_indices(unit_count, sample_rate)
            return [len(self._read_row(index).labels) for index in indices]

    def read_rows(self, unit_indices: list[int]) -> list[Row]:
        return [self._read_row(index) for index in unit_indices]

    def _read_row(self, unit_index: int) -> Row:
        try:
            [note] = self._notes.read_unit_notes(self._split, unit_index, 1, SECRET_RANDOM)
            position = SECRET_RANDOM.getrandbits(62)
            return encode_note(
                self._tokenizer,
                note,
                self._sequence_length,
                position,
                _CHARACTERS_PER_TOKEN,
                is_single_answer=True,
            )
        except Exception:
            # An error would reveal that the unit was sampled. The survey reports a broken store.
            return Row([], [])

    @contextlib.contextmanager
    def reserve_time(self, unit_count: float) -> Iterator[None]:
        """End the block at a time that covers `unit_count` units of the greatest length.

        If the machine is slower than that, the time doubles until the next survey.
        """
        start = time.monotonic()
        duration_s = _SAMPLE_READ_S + self._notes.max_read_s + unit_count * self._unit_s
        yield
        while time.monotonic() > start + self._time_factor * duration_s:
            self._time_factor *= 2
        self._wait_until(start + self._time_factor * duration_s)
