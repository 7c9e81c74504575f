"""Turns notes into padded batches. A batch is a function of the notes and their positions."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from blake3 import blake3
from numpy.typing import NDArray

from parallax_walk.config.model import TrainingSettings
from parallax_walk.model.adapter_model import AdapterModel, check_context_length
from parallax_walk.model.tokenizer import Tokenizer
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.note import Note
from parallax_walk.training.supervised import MAX_CHARACTERS_PER_TOKEN, encode_example

IGNORED_LABEL = -100


class Batch(NamedTuple):
    """Rows are padded on the right, where causal attention needs no mask.

    `labels[row, i]` is the token after `input_ids[row, i]`, and `token_count` counts the labels.
    """

    input_ids: torch.Tensor
    labels: torch.Tensor
    token_count: int
    # Given if a row has several notes. Each starts at position 0 and attends to no other.
    position_ids: torch.Tensor | None = None

    @property
    def model_inputs(self) -> dict[str, Any]:
        positions = {} if self.position_ids is None else {"position_ids": self.position_ids}
        return {"input_ids": self.input_ids, "use_cache": False, **positions}

    def move_to(self, device: torch.device) -> "Batch":
        return self._map_tensors(lambda tensor: tensor.to(device))

    def select_rows(self, rows: slice | torch.Tensor) -> "Batch":
        """The result keeps the `token_count` of the whole batch."""
        return self._map_tensors(lambda tensor: tensor[rows])

    def _map_tensors(self, function: Callable[[torch.Tensor], torch.Tensor]) -> "Batch":
        positions = None if self.position_ids is None else function(self.position_ids)
        return Batch(function(self.input_ids), function(self.labels), self.token_count, positions)


class Row(NamedTuple):
    """`labels[i]` is `tokens[i + 1]`, or IGNORED_LABEL if that token has no loss."""

    tokens: list[int]
    labels: list[int]


def create_step_batches(
    model: AdapterModel, notes: NoteDataset, settings: TrainingSettings, data_position: int
) -> list[Batch]:
    """Return the micro-batches of the optimizer step at `data_position`."""
    count = settings.gradient_accumulation_steps
    indices = range(data_position * count, (data_position + 1) * count)
    return [_read_batch(model, notes.get_training_note, settings, index) for index in indices]


def create_held_out_batches(
    model: AdapterModel, notes: NoteDataset, settings: TrainingSettings, batch_count: int
) -> list[Batch]:
    """Return the first held-out batches, or none if the site has no held-out notes."""
    indices = range(batch_count if notes.held_out_note_count else 0)
    return [_read_batch(model, notes.get_held_out_note, settings, index) for index in indices]


def _read_batch(
    model: AdapterModel, get_note: Callable[[int], Note], settings: TrainingSettings, index: int
) -> Batch:
    positions = range(index * settings.batch_size, (index + 1) * settings.batch_size)
    texts = [get_note(position) for position in positions]
    return create_batch(model, texts, settings.sequence_length, positions.start)


def create_batch(
    model: AdapterModel, texts: Sequence[Note], sequence_length: int, first_position: int
) -> Batch:
    """Return one row per note. A note's position selects the window if the note is too long."""
    check_sequence_length(model, sequence_length)
    rows = [
        encode_note(model.tokenizer, note, sequence_length, position)
        for position, note in enumerate(texts, first_position)
    ]
    width = max(1, *(len(row.labels) for row in rows))
    return stack_rows(rows, np.zeros((len(rows), width), np.int64)).move_to(model.device)


def check_sequence_length(model: AdapterModel, sequence_length: int) -> None:
    check_context_length(model.spec, model.context_length, sequence_length)


def stack_rows(rows: Sequence[Row], padding: NDArray[np.int64]) -> Batch:
    """Return a CPU batch that has the shape of `padding`, and its tokens where `rows` have none."""
    tokens, labels = padding.copy(), np.full(padding.shape, IGNORED_LABEL)
    for index, row in enumerate(rows):
        tokens[index, : len(row.tokens)] = row.tokens[: padding.shape[1]]
        labels[index, : len(row.labels)] = row.labels
    token_count = int(np.count_nonzero(labels != IGNORED_LABEL))
    return Batch(torch.from_numpy(tokens), torch.from_numpy(labels), token_count)


def encode_note(
    tokenizer: Tokenizer,
    note: Note,
    sequence_length: int,
    position: int,
    characters_per_token: int = MAX_CHARACTERS_PER_TOKEN,
    is_single_answer: bool = False,
) -> Row:
    """Tokenize at most `sequence_length` * `characters_per_token` characters of a text.

    An example that cannot be trained gives a row without tokens.
    """
    if isinstance(note, str):
        tokens = select_window(tokenizer, note, sequence_length, position, characters_per_token)
        return Row(tokens, tokens[1:])
    draw = _hash_position(position)
    tokens, is_answer = encode_example(tokenizer, note, sequence_length, draw, is_single_answer)
    return create_example_row(tokens, is_answer)


def create_example_row(tokens: list[int], is_answer: list[bool]) -> Row:
    labels = [token if is_answer[i] else IGNORED_LABEL for i, token in enumerate(tokens)]
    return Row(tokens, labels[1:])


def select_window(
    tokenizer: Tokenizer,
    text: str,
    sequence_length: int,
    position: int,
    characters_per_token: int = MAX_CHARACTERS_PER_TOKEN,
) -> list[int]:
    """Return up to `sequence_length` + 1 tokens. Over the epochs, every part of `text` is drawn."""
    draw = _hash_position(position)
    section_length = sequence_length * characters_per_token
    draw, start = _draw_tile(draw, len(text), section_length)
    tokens = tokenizer.encode_text(text[start : start + section_length])
    if start == 0:
        tokens = tokenizer.start_tokens + tokens
    if start + section_length >= len(text):
        tokens = tokens + tokenizer.end_tokens
    _, start = _draw_tile(draw, len(tokens) - 1, sequence_length)
    return tokens[start : start + sequence_length + 1]


def _hash_position(position: int) -> int:
    return int.from_bytes(blake3(str(position).encode()).digest(length=16))


def _draw_tile(draw: int, length: int, tile_length: int) -> tuple[int, int]:
    """Return the rest of `draw` and the start of a tile. The last two tiles may overlap."""
    draw, index = divmod(draw, max(1, -(-length // tile_length)))
    return draw, max(0, min(index * tile_length, length - tile_length))
