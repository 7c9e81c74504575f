"""Applying many diffs at once, so that each page is copied and hashed only once."""

from collections.abc import Iterable

import numpy as np

from parallax_walk.adapter.codec import decode_weights
from parallax_walk.adapter.update import (
    Update,
    apply_update,
    count_blocks,
    gather_blocks,
    get_delta_bound,
    scale_deltas,
    scatter_blocks,
)
from parallax_walk.adapter.update_codec import decode_deltas
from parallax_walk.adapter.weights import IntegerArray, Weights


class _UpdateSum:
    """Updates on the grid of `parent`, added in place to one array."""

    def __init__(self, parent: Weights) -> None:
        self.parent = parent
        self._sums: IntegerArray = np.zeros(parent.parameter_count, np.int16)
        self._is_changed = np.zeros(count_blocks(parent.parameter_count), bool)
        self._bound = 0

    def add_update(self, update: Update) -> None:
        assert update.block_indices is not None
        self._bound += get_delta_bound(update)
        if self._bound >= 2**15:
            self._sums = self._sums.astype(np.int64, copy=False)
        changed = gather_blocks(self._sums, update.block_indices)
        deltas = scale_deltas(update.deltas, update.delta_scale)
        np.add(changed, deltas, out=changed, casting="unsafe")
        scatter_blocks(self._sums, update.block_indices, changed)
        self._is_changed[update.block_indices] = True

    def get_result(self) -> Weights:
        parent, indices = self.parent, np.flatnonzero(self._is_changed)
        if not indices.size:
            return parent
        if 2 * indices.size > self._is_changed.size:
            return apply_update(parent, Update(self._sums, parent.grid_step))
        deltas = gather_blocks(self._sums, indices)
        return apply_update(parent, Update(deltas, parent.grid_step, indices))


def apply_encoded_updates(parent: Weights, diffs: Iterable[bytes]) -> Weights:
    """Apply diffs of any encoding and grid, in order. The caller verifies the result."""
    total = _UpdateSum(parent)
    for diff in diffs:
        update = decode_deltas(diff, parent.parameter_count)
        if update is not None and update.grid_step == total.parent.grid_step:
            total.add_update(update)
        else:
            total = _UpdateSum(decode_weights(diff, total.get_result()))
    return total.get_result()
