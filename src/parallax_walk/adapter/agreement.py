"""How far two updates point the same way. Updates are public, so this costs no privacy."""

import math

import numpy as np

from parallax_walk.adapter.update import BLOCK_LENGTH, Update
from parallax_walk.adapter.weights import IntegerArray

# At most this many blocks are compared, which bounds the time for any adapter.
MAX_BLOCK_COUNT = 1024
# Of the earlier update, this many deltas share about that many blocks at the greatest sparsity.
MAX_DECODED_DELTA_COUNT = 2_000_000


def compute_agreement(first: Update, second: Update) -> float | None:
    """Return the correlation on the blocks that both change, in deviations of that of noise.

    Independent updates give a standard normal value, whatever their sparsity, grid and size.
    None means that no block has a change in both.
    """
    block_indices = _list_whole_blocks(first), _list_whole_blocks(second)
    _, *positions = np.intersect1d(*block_indices, assume_unique=True, return_indices=True)
    stride = max(1, math.ceil(len(positions[0]) / MAX_BLOCK_COUNT))
    left, right = (
        update.deltas[: len(indices) * BLOCK_LENGTH]
        .reshape(-1, BLOCK_LENGTH)[rows[::stride]]
        .astype(np.float32)
        for update, indices, rows in zip((first, second), block_indices, positions, strict=True)
    )
    # einsum runs on the calling thread, and BLAS would start others.
    product, left_norm, right_norm = (
        float(np.einsum("ij,ij", a, b)) for a, b in ((left, right), (left, left), (right, right))
    )
    if not left_norm or not right_norm:
        return None
    return product * math.sqrt(left.size / (left_norm * right_norm))


def _list_whole_blocks(update: Update) -> IntegerArray:
    count = update.deltas.size // BLOCK_LENGTH
    return np.arange(count) if update.block_indices is None else update.block_indices[:count]
