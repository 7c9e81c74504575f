"""Keeps a site's last checkpoint for its next visit, also if the worker or the node restarts.

A sparse visit reads only its own blocks of that checkpoint. They are therefore drawn one visit
early, and the file holds no others. No torch. See journal/lookahead-momentum.md.
"""

import contextlib
import math
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from blake3 import blake3

from parallax_walk.adapter.update import BLOCK_LENGTH, gather_blocks
from parallax_walk.adapter.weights import IntegerArray
from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.storage.companion_files import get_companion_path
from parallax_walk.training.privacy import step_size

_CHECKPOINT_SUFFIX = ".momentum"
_FORMAT_VERSION = 1


class Checkpoint(NamedTuple):
    """The weights on which a visit trained."""

    values: IntegerArray
    grid_step: float
    update_count: int
    # The genesis hash, the run, the generation and the rollback serial. A displacement across a
    # change of any is not the result of updates, and would leak the other history's weights.
    history: tuple[bytes, int, int, int]
    # The blocks that `values` has, or None for all.
    block_indices: IntegerArray | None = None

    def precedes(self, other: "Checkpoint") -> bool:
        return self.history == other.history and self.update_count <= other.update_count

    def has_blocks(self, block_indices: IntegerArray | None) -> bool:
        if self.block_indices is None:
            return True
        return block_indices is not None and bool(np.isin(block_indices, self.block_indices).all())

    def select_blocks(self, block_indices: IntegerArray | None) -> "Checkpoint":
        """Requires `has_blocks(block_indices)`."""
        if block_indices is None:
            return self
        rows = block_indices
        if self.block_indices is not None:
            rows = np.searchsorted(self.block_indices, block_indices)
        return self._replace(values=gather_blocks(self.values, rows), block_indices=block_indices)


class _EncodedCheckpoint(msgspec.Struct, array_like=True):
    item_size: int
    values: bytes
    grid_step: float
    update_count: int
    history: tuple[bytes, int, int, int]
    block_indices: list[int] | None


class CheckpointFile:
    """A missing or damaged file costs one visit's momentum, so it is neither synced nor required.

    It holds only weights that every member of the checkpoint's consortium can have.
    """

    def __init__(self, budget_path: Path, model: ModelSpec, settings: TrainingSettings) -> None:
        self._path = get_companion_path(budget_path, _CHECKPOINT_SUFFIX)
        self._parameter_count = count = model.parameter_count
        self._max_block_count = step_size.select_step_size(settings, count, math.inf).block_count
        # The checksum includes these, so the file of another model or sparsity counts as damaged.
        self._layout = msgspec.msgpack.encode(
            (_FORMAT_VERSION, model.name, model.seed, count, self._max_block_count)
        )

    def load_checkpoint(self) -> Checkpoint | None:
        try:
            data = self._path.read_bytes()
        except OSError:
            return None
        digest, body = data[: blake3.digest_size], data[blake3.digest_size :]
        if digest != self._compute_digest(body):
            return None
        item = msgspec.msgpack.decode(body, type=_EncodedCheckpoint)
        values = np.frombuffer(item.values, f"<i{item.item_size}")
        indices = None if item.block_indices is None else np.array(item.block_indices)
        return Checkpoint(values, item.grid_step, item.update_count, item.history, indices)

    def store_checkpoint(self, checkpoint: Checkpoint | None) -> None:
        """Call after every visit, with None if it had no checkpoint, so that no draw repeats."""
        with contextlib.suppress(OSError):
            self._path.unlink(missing_ok=True)
            if checkpoint is None:
                return
            indices = step_size.draw_block_indices(self._parameter_count, self._max_block_count)
            values = checkpoint.select_blocks(indices).values
            item = _EncodedCheckpoint(
                values.itemsize,
                values.tobytes(),
                checkpoint.grid_step,
                checkpoint.update_count,
                checkpoint.history,
                None if indices is None else indices.tolist(),
            )
            body = msgspec.msgpack.encode(item)
            self._path.write_bytes(self._compute_digest(body) + body)

    def draw_block_indices(self, block_count: int) -> IntegerArray | None:
        """Return a uniform sample of all blocks, which lies within those of the file."""
        checkpoint = self.load_checkpoint()
        if checkpoint is None or (stored := checkpoint.block_indices) is None:
            return step_size.draw_block_indices(self._parameter_count, block_count)
        rows = step_size.draw_block_indices(stored.size * BLOCK_LENGTH, block_count)
        return stored if rows is None else stored[rows]

    def _compute_digest(self, body: bytes) -> bytes:
        return blake3(self._layout).update(body).digest()
