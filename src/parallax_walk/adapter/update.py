"""The change that one visit makes to the weights: integer deltas for all blocks, or for some."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from parallax_walk.adapter.weights import IntegerArray, SparseOrigin, Weights, change_grid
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
    values = change_grid(parent.values, parent.grid_step, update.grid_step)
    origin = get_origin(parent, update.grid_step, update.block_indices)
    return Weights(add_deltas(values, update), update.grid_step, origin)


def get_origin(
    parent: Weights, grid_step: float, block_indices: IntegerArray | None
) -> SparseOrigin | None:
    if block_indices is None or grid_step != parent.grid_step:
        return None
    return SparseOrigin(parent.weights_hash, block_indices)


def add_deltas(values: IntegerArray, update: Update) -> IntegerArray:
    """Return a new array, of a wider type if a sum needs it. `values` is on the update's grid."""
    indices, deltas = update.block_indices, update.deltas
    if indices is not None and indices.size and indices[-1] >= count_blocks(values.size):
        raise CorruptDataError(f"block {indices[-1]} is outside {values.size} weights")
    selected = values if indices is None else gather_blocks(values, indices)
    if selected.size != deltas.size:
        raise CorruptDataError(f"expected {selected.size} deltas, got {deltas.size}")
    limit = np.iinfo(values.dtype).max - _get_magnitude(deltas)
    dtype = values.dtype if _get_magnitude(selected) <= limit else np.dtype(np.int64)
    sums: IntegerArray = np.add(selected, deltas, dtype=dtype, casting="unsafe")
    if indices is None:
        return sums
    result = values.astype(dtype)
    scatter_blocks(result, indices, sums)
    return result


def _get_magnitude(values: IntegerArray) -> int:
    return max(int(values.max(initial=0)), -int(values.min(initial=0)))


def _split_rows(values: NDArray[Any]) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return views of the complete blocks, one per row, and of the short block after them."""
    end = values.size - values.size % BLOCK_LENGTH
    return values[:end].reshape(-1, BLOCK_LENGTH), values[end:]
