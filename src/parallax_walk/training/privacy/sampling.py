"""Reads and tokenizes a secret sample of privacy units, in a time that is fixed beforehand."""

import contextlib
import itertools
import math
import random
import string
import time
from collections.abc import Callable, Generator, Iterator, Sequence
from typing import TypeVar

import numpy as np

from parallax_walk.model.tokenizer import Tokenizer
from parallax_walk.notes.corpus import Split
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.note import (
    Conversation,
    Note,
    PromptCompletion,
    get_max_read_size,
    get_note_text,
)
from parallax_walk.training.batches import Batch, Row, encode_note, stack_rows
from parallax_walk.training.privacy.accountant import find_threshold, round_significant
from parallax_walk.training.privacy.layout import MAX_ROW_NOTE_COUNT, Layout, Shape, UnitSize
from parallax_walk.training.privacy.packing import PACKED_PADDING_LENGTH, pack_rows
from parallax_walk.training.privacy.plan import get_public_count
from parallax_walk.training.privacy.randomness import SECRET_RANDOM, sample_poisson_indices
from parallax_walk.training.privacy.unit_reader import UnitReader, map_units
from parallax_walk.training.supervised import (
    MAX_CHARACTERS_PER_TOKEN,
    PRIVATE_CHARACTERS_PER_TOKEN,
    list_slowest_examples,
)

T = TypeVar("T")

# The margin on the measured time of tokenizing.
_ENCODING_TIME_MARGIN = 1.25
# The time that is reserved per note and per sample, besides tokenizing and waiting for a disk.
_NOTE_READ_S = 1e-4
_SAMPLE_READ_S = 0.02
# One unit may take this share of the time that is reserved for waiting on the disk.
_UNIT_TIMEOUT_SHARE = 0.25
# Time is reserved for a sample that is this many standard deviations above its mean size.
_SAMPLE_DEVIATIONS = 5
# An example with more messages counts as a whole window of text, because each is rendered.
_MAX_SHORT_MESSAGE_COUNT = 3
# A packed row reads at most one note for each this many of its tokens.
_MIN_NOTE_LENGTH = 8


class UnitSampler:
    """A sampled unit gives one row, with a random window of each of some of its notes."""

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
        # A note with this much text takes all the time that is reserved for one.
        self._max_character_count = sequence_length * PRIVATE_CHARACTERS_PER_TOKEN
        self._max_read_size = get_max_read_size(sequence_length)
        # The slowest examples add one character as their answer.
        max_example_size = sequence_length * MAX_CHARACTERS_PER_TOKEN - 1
        self._long_note_s = notes.large_note_read_s + self._measure_note_s(
            lambda: list_slowest_examples(_create_random_text(max_example_size))
        )
        self._short_note_s = self._measure_note_s(lambda: [PromptCompletion("a", "a")])
        self._window_text = _create_random_text(self._max_character_count)
        self._padding_tokens = np.array(tokenizer.encode_text(self._window_text), np.int64)
        self._time_factor = 1

    def create_padded_batch(self, rows: list[Row], shape: Shape) -> Batch:
        return stack_rows(rows, np.resize(self._padding_tokens, shape))

    def sample_batches(self, sample_rate: float, layout: Layout) -> list[Batch]:
        """Return one batch per shape of `layout`. A batch that overflows has no labels.

        A kernel may round a row by its index, so the indices are a uniform draw. Adding a unit
        then leaves the distribution of all other units' indices unchanged.
        """
        return self.read_sample(
            lambda: self._draw_batches(sample_rate, layout),
            self._get_max_sample_size(sample_rate),
            _list_packed_shapes(layout),
        )

    def _draw_batches(self, sample_rate: float, layout: Layout) -> list[Batch]:
        shapes, is_packed = layout.shapes, layout.packed_length is not None
        row_indices = [SECRET_RANDOM.sample(range(count), count) for count, _ in shapes]
        overflow_draws = [SECRET_RANDOM.random() for _ in shapes]
        units: list[list[list[Row]]] = [[] for _ in shapes]

        def add_unit(reader: UnitReader) -> None:
            notes = self._read_notes(reader, MAX_ROW_NOTE_COUNT if is_packed else 1)
            first_note, first_row = next(notes)
            if not first_row.labels:
                return
            shape_index = layout.get_shape_index(_get_size(reader, first_row))
            members, (row_count, width) = units[shape_index], shapes[shape_index]
            # A unit beyond `row_count` makes the overflow certain, so its row is not filled.
            width *= len(members) < row_count
            members.append(self._fill_row(itertools.chain([(first_note, first_row)], notes), width))

        self._map_units(add_unit, self._sample_indices(sample_rate))
        batches = []
        for shape, indices, draw, members in zip(
            shapes, row_indices, overflow_draws, units, strict=True
        ):
            is_overflow = draw < layout.compute_overflow_probability(shape, len(members))
            kept = {} if is_overflow else dict(zip(indices, members, strict=False))
            width = shape.width + is_packed * PACKED_PADDING_LENGTH
            padding = np.resize(self._padding_tokens, (shape.row_count, width))
            batches.append(pack_rows(kept, padding, self._sequence_length if is_packed else None))
        return batches

    def sample_lengths(self, sample_rate: float) -> list[UnitSize]:
        def read_size(reader: UnitReader) -> UnitSize:
            return _get_size(reader, self._read_row(reader))

        def draw_sizes() -> list[UnitSize]:
            sizes = self._map_units(read_size, self._sample_indices(sample_rate))
            return [size or UnitSize(0, 0) for size in sizes]

        self._time_factor = 1
        return self.read_sample(draw_sizes, self._get_max_sample_size(sample_rate))

    def read_sample(
        self, draw_sample: Callable[[], T], unit_count: float, packed_shapes: Sequence[Shape] = ()
    ) -> T:
        """Return the first result of `draw_sample` that is ready within its reserved time."""
        steps = self.read_in_parts(lambda: [draw_sample], unit_count, packed_shapes)
        try:
            while True:
                next(steps)
        except StopIteration as end:
            sample: T = end.value[0]
        return sample

    def read_in_parts(
        self,
        draw_parts: Callable[[], Sequence[Callable[[], T]]],
        unit_count: float,
        packed_shapes: Sequence[Shape] = (),
    ) -> Generator[None, None, list[T]]:
        """Yield between the parts of a sample, for each of which `unit_count` units are reserved.

        An overrun shows in the visit's duration, so its sample is never used. A single overrun can
        be a stall that has ended, so it only doubles the time that later draws reserve.
        """
        initial_factor = self._time_factor
        while True:
            time_factor = self._time_factor
            results: list[T] = []
            for read_part in draw_parts():
                if results:
                    yield
                with self.reserve_time(unit_count, packed_shapes):
                    results.append(read_part())
                if self._time_factor != time_factor:
                    break
            else:
                return results
            if time_factor == initial_factor:
                self._time_factor = 2 * initial_factor

    def count_units_within(self, duration_s: float) -> int:
        """Return the units for which at most `duration_s` is reserved, besides the disk's time."""
        return int(duration_s / self._long_note_s)

    def compute_read_s(self, sample_rate: float, layout: Layout | None = None) -> float:
        """Return the time that is reserved for a step with `layout`, or else for a survey."""
        shapes = _list_packed_shapes(layout) if layout else ()
        return self._compute_reserve_s(self._get_max_sample_size(sample_rate), shapes)

    def find_max_sample_rate(self, max_duration_s: float) -> float:
        """Return a survey's highest rate within `max_duration_s`, of at least one unit."""
        if self.compute_read_s(1.0) <= max_duration_s:
            return 1.0
        min_rate = 1 / get_public_count(self._notes.training_unit_count)
        rate = find_threshold(lambda rate: self.compute_read_s(rate) > max_duration_s, min_rate, 1)
        return round_significant(rate, 2, math.floor)

    def read_rows(self, unit_indices: list[int]) -> list[Row]:
        """Return one note of each unit. The row of an unreadable note is empty."""
        return [row or Row([], []) for row in self._map_units(self._read_row, unit_indices)]

    @contextlib.contextmanager
    def reserve_time(
        self, unit_count: float, packed_shapes: Sequence[Shape] = ()
    ) -> Iterator[None]:
        """End the block at a time that covers a long note of `unit_count` units, and full shapes.

        If the machine is slower than that, the time doubles until the next survey.
        """
        start, duration_s = time.monotonic(), self._compute_reserve_s(unit_count, packed_shapes)
        yield
        while time.monotonic() > start + self._time_factor * duration_s:
            self._time_factor *= 2
        self._wait_until(start + self._time_factor * duration_s)

    def _compute_reserve_s(self, unit_count: float, packed_shapes: Sequence[Shape]) -> float:
        duration_s = _SAMPLE_READ_S + self._notes.max_read_s + unit_count * self._long_note_s
        for row_count, width in packed_shapes:
            row_s = width / self._sequence_length * self._long_note_s
            duration_s += row_count * (row_s + _get_max_note_count(width) * self._short_note_s)
        if packed_shapes:
            window_count = math.ceil(packed_shapes[-1].width / self._sequence_length)
            duration_s += (window_count - 1) * self._notes.max_read_s
        return duration_s

    def _fill_row(self, notes: Iterator[tuple[Note, Row]], width: int) -> list[Row]:
        """Return as many of `notes` as fit `width`, and read a bounded amount of text for it."""
        free_length, free_character_count = width, width * PRIVATE_CHARACTERS_PER_TOKEN
        rows = []
        for note, row in itertools.islice(notes, _get_max_note_count(width)):
            # A text may be cut anywhere, but an example needs its whole answer.
            if row.labels and (isinstance(note, str) or len(row.labels) <= free_length):
                rows.append(Row(row.tokens[: free_length + 1], row.labels[:free_length]))
                free_length -= len(rows[-1].labels)
            character_count = self._max_character_count
            if _count_messages(note) <= _MAX_SHORT_MESSAGE_COUNT:
                character_count = min(character_count, len(get_note_text(note)))
            free_character_count -= character_count
            if min(free_length, free_character_count) <= 0:
                break
        return rows

    def _sample_indices(self, sample_rate: float) -> list[int]:
        return sample_poisson_indices(self._notes.training_unit_count, sample_rate)

    def _map_units(
        self, read_unit: Callable[[UnitReader], T], indices: list[int]
    ) -> list[T | None]:
        """A unit that is left out affects no other, so it equals a unit without notes."""
        timeout_s = self._time_factor * _UNIT_TIMEOUT_SHARE * self._notes.max_read_s
        return map_units(read_unit, self._notes, self._split, indices, timeout_s)

    def _read_row(self, reader: UnitReader) -> Row:
        return next(self._read_notes(reader, 1))[1]

    def _read_notes(self, reader: UnitReader, max_note_count: int) -> Iterator[tuple[Note, Row]]:
        """Yield notes in random order, and then an empty one."""
        # An error would reveal that the unit was sampled. The survey reports a broken store.
        with contextlib.suppress(Exception):
            for note in reader.iterate_notes(max_note_count, self._max_read_size, SECRET_RANDOM):
                # An example that is too large counts as a whole window of text.
                yield (
                    (self._window_text, Row([], []))
                    if note is None
                    else (note, self._encode_note(note))
                )
        yield "", Row([], [])

    def _encode_note(self, note: Note) -> Row:
        position = SECRET_RANDOM.getrandbits(62)
        return encode_note(
            self._tokenizer,
            note,
            self._sequence_length,
            position,
            PRIVATE_CHARACTERS_PER_TOKEN,
            is_single_answer=True,
        )

    def _get_max_sample_size(self, sample_rate: float) -> float:
        unit_count = self._notes.training_unit_count
        mean = sample_rate * unit_count
        return min(unit_count, mean + _SAMPLE_DEVIATIONS * math.sqrt(mean))

    def _measure_note_s(self, create_notes: Callable[[], Sequence[Note]]) -> float:
        """Return the time to reserve for the slowest of the notes."""
        durations = []
        for _ in range(3):
            durations.append(0.0)
            for note in create_notes():
                start = time.monotonic()
                self._encode_note(note)
                durations[-1] = max(durations[-1], time.monotonic() - start)
        return _ENCODING_TIME_MARGIN * min(durations) + _NOTE_READ_S


def _get_size(reader: UnitReader, first_row: Row) -> UnitSize:
    if not (length := len(first_row.labels)):
        return UnitSize(0, 0)
    return UnitSize(length, length * min(reader.count_notes(), MAX_ROW_NOTE_COUNT))


def _list_packed_shapes(layout: Layout) -> Sequence[Shape]:
    return () if layout.packed_length is None else layout.shapes


def _get_max_note_count(width: int) -> int:
    return min(MAX_ROW_NOTE_COUNT, math.ceil(width / _MIN_NOTE_LENGTH))


def _count_messages(note: Note) -> int:
    if isinstance(note, str):
        return 0
    parts = (note.messages,) if isinstance(note, Conversation) else (note.prompt, note.completion)
    return sum(1 if isinstance(part, str) else len(part) for part in parts)


def _create_random_text(character_count: int) -> str:
    """Random letters miss the tokenizer's cache."""
    return "".join(random.Random().choices(string.ascii_lowercase + "    ", k=character_count))
