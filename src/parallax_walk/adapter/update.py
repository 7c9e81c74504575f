"""The change that one visit makes to the weights: integer deltas for all blocks, or for some."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from parallax_walk.adapter.chunk_codec import CHUNK_LENGTH
from parallax_walk.adapter.weights import (
    IntegerArray,
    SparseOrigin,
    Weights,
    WeightsHasher,
    change_grid,
    get_magnitude,
)
from parallax_walk.errors import CorruptDataError

BLOCK_LENGTH = 256


@dataclass(frozen=True, eq=False)
class Update:
    """The parent moves to the grid of `grid_step`, and then `deltas` are added.

    `block_indices` are ascending indexes of aligned blocks of BLOCK_LENGTH weights, and `deltas`
    is the concatenation of those blocks, of which the array's last may be short. None means
    every block. `deltas` has any signed integer type; int8 is the fastest.
    """

    deltas: IntegerArray
    grid_step: float
    block_indices: IntegerArray | None = None


def count_blocks(parameter_count: int) -> int:
    return -(-parameter_count // BLOCK_LENGTH)


def count_block_values(block_indices: IntegerArray, parameter_count: int) -> int:
    """Return the number of weights in the blocks."""
    if not block_indices.size:
        return 0
    excess = max(0, (int(block_indices[-1]) + 1) * BLOCK_LENGTH - parameter_count)
    return block_indices.size * BLOCK_LENGTH - excess


def gather_blocks(values: NDArray[Any], block_indices: IntegerArray) -> NDArray[Any]:
    """Return the concatenation of the given blocks of the flat array `values`."""
    rows, tail = _split_rows(values)
    row_count = int(np.searchsorted(block_indices, len(rows)))
    gathered = rows.take(block_indices[:row_count], axis=0).reshape(-1)
    return gathered if row_count == block_indices.size else np.concatenate([gathered, tail])


def scatter_blocks(values: NDArray[Any], block_indices: IntegerArray, source: NDArray[Any]) -> None:
    """Invert `gather_blocks`: write `source` to the given blocks of `values`."""
    rows, tail = _split_rows(values)
    row_count = int(np.searchsorted(block_indices, len(rows)))
    source_rows, source_tail = _split_rows(source)
    rows[block_indices[:row_count]] = source_rows
    if row_count < block_indices.size:
        tail[:] = source_tail


def apply_update(parent: Weights, update: Update) -> Weights:
    builder = WeightsBuilder(parent, update.grid_step, select_sum_type(parent, update))
    for deltas, block_indices in split_update(update, parent.values.size):
        builder.add_segment(deltas, block_indices)
    return builder.get_result()


def prepare_result(parent: Weights) -> None:
    """Do the work of `apply_update` that needs no update: scan `parent`, and fault in memory."""
    _ = parent.magnitude
    # The allocator keeps the freed pages for the result.
    np.ones_like(parent.values)


def select_sum_type(parent: Weights, update: Update) -> np.dtype:
    """Return the smallest of int16, int32 and int64 in which no sum can overflow."""
    deltas = update.deltas
    bound = parent.magnitude * (parent.grid_step / update.grid_step) + 1
    bound += 128 if deltas.itemsize == 1 else get_magnitude(deltas)
    return np.dtype("<i2" if bound < 2**15 else "<i4" if bound < 2**31 else "<i8")


def split_update(
    update: Update, parameter_count: int
) -> Iterator[tuple[IntegerArray, IntegerArray | None]]:
    """Yield the deltas and the relative block indexes for each CHUNK_LENGTH weights."""
    indices, deltas = update.block_indices, update.deltas
    if indices is not None and indices.size and indices[-1] >= count_blocks(parameter_count):
        raise CorruptDataError(f"block {indices[-1]} is outside {parameter_count} weights")
    count = parameter_count if indices is None else count_block_values(indices, parameter_count)
    if count != deltas.size:
        raise CorruptDataError(f"expected {count} deltas, got {deltas.size}")
    for start in range(0, parameter_count, CHUNK_LENGTH):
        if indices is None:
            yield deltas[start : start + CHUNK_LENGTH], None
            continue
        first_block = start // BLOCK_LENGTH
        low, high = indices.searchsorted([first_block, first_block + count_blocks(CHUNK_LENGTH)])
        yield deltas[low * BLOCK_LENGTH : high * BLOCK_LENGTH], indices[low:high] - first_block


class WeightsBuilder:
    """Adds deltas to `parent`, and hashes each CHUNK_LENGTH sums while they are in the cache."""

    def __init__(self, parent: Weights, grid_step: float, dtype: np.dtype) -> None:
        self.dtype = dtype
        self.segment_count = 0
        self._parent = parent
        self._grid_step = grid_step
        self._values = np.empty(parent.values.size, dtype)
        self._hasher = WeightsHasher()
        self._changed_blocks: list[IntegerArray] = []

    def add_segment(self, deltas: IntegerArray, block_indices: IntegerArray | None) -> None:
        start = self.segment_count * CHUNK_LENGTH
        output = self._values[start : start + CHUNK_LENGTH]
        values = self._parent.values[start : start + CHUNK_LENGTH]
        values = change_grid(values, self._parent.grid_step, self._grid_step)
        if block_indices is None:
            np.add(values, deltas, out=output, dtype=self.dtype, casting="unsafe")
        else:
            output[:] = values
            changed = gather_blocks(output, block_indices)
            np.add(changed, deltas, out=changed, casting="unsafe")
            scatter_blocks(output, block_indices, changed)
            self._changed_blocks.append(block_indices + start // BLOCK_LENGTH)
        self._hasher.add_values(output)
        self.segment_count += 1

    def get_result(self) -> Weights:
        parent, origin = self._parent, None
        if len(self._changed_blocks) == self.segment_count and parent.grid_step == self._grid_step:
            origin = SparseOrigin(parent.weights_hash, np.concatenate(self._changed_blocks))
        return Weights(self._values, self._grid_step, origin, self._hasher)


def _split_rows(values: NDArray[Any]) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return views of the complete blocks, one per row, and of the short block after them."""
    end = values.size - values.size % BLOCK_LENGTH
    return values[:end].reshape(-1, BLOCK_LENGTH), values[end:]
