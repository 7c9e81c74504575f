"""Adapting a private update that was computed on an ancestor to the weights that it changes.

Where the loss is steep, the updates since the ancestor all point the same way, and one more would
overshoot. Each block therefore loses some of its component along their sum. A block that is mostly
noise has almost no such component. See journal/lookahead.md.
"""

import numpy as np

from parallax_walk.adapter.update import BLOCK_LENGTH, Update, gather_blocks
from parallax_walk.adapter.weights import IntegerArray, Weights, change_grid, draw_uniform

# The multiple of the component that is removed. Noise in the sum makes 1 too little.
STRENGTH = 2.0


def correct_update(
    update: Update,
    ancestor: Weights,
    parent: Weights,
    strength: float = STRENGTH,
) -> Update:
    """Return the update for `parent`. It depends on no notes, so it costs no budget."""
    deltas = _split_blocks(update.deltas)
    moved = _split_blocks(_select_values(parent, update) - _select_values(ancestor, update))
    overlaps = np.einsum("ij,ij->i", deltas, moved)
    [rows] = np.nonzero(overlaps > 0)
    moved = moved[rows]
    moved *= (-strength * overlaps[rows] / np.einsum("ij,ij->i", moved, moved))[:, None]
    # Most corrections are below a grid step, so they are rounded without bias.
    moved += 0.5 * draw_uniform(0, parent.weights_hash.hex(), moved.shape)
    deltas[rows] += np.rint(moved)
    limits = np.iinfo(update.deltas.dtype)
    deltas = deltas.reshape(-1)[: update.deltas.size].clip(limits.min, limits.max)
    return Update(deltas.astype(update.deltas.dtype), update.grid_step, update.block_indices)


def _select_values(weights: Weights, update: Update) -> IntegerArray:
    """Return the weights that `update` changes, on its grid."""
    values, indices = weights.values, update.block_indices
    values = values if indices is None else gather_blocks(values, indices)
    return change_grid(values, weights.grid_step, update.grid_step).astype(np.int32)


def _split_blocks(values: IntegerArray) -> np.ndarray:
    """Return a float32 copy with one block in each row, padded with zeros."""
    blocks = np.zeros(values.size + -values.size % BLOCK_LENGTH, np.float32)
    blocks[: values.size] = values
    return blocks.reshape(-1, BLOCK_LENGTH)
