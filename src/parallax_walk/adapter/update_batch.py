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
    select_sum_type,
)
from parallax_walk.adapter.update_codec import decode_deltas
from parallax_walk.adapter.weights import IntegerArray, Weights


class UpdateSum:
    """Diffs on top of `parent`, added in place to one array. Only one thread may use it at a time.

    After an error, its state is undefined.
    """

    def __init__(self, parent: Weights) -> None:
        self._set_parent(parent)

    def add_diffs(self, diffs: Iterable[bytes]) -> None:
        """Add diffs of any encoding and grid, in order."""
        for diff in diffs:
            update = decode_deltas(diff, self._parent.parameter_count)
            if update is not None and update.grid_step == self._parent.grid_step:
                self._add_update(update)
            else:
                self._set_parent(decode_weights(diff, self.get_result()))

    def get_result(self) -> Weights:
        """Return the weights, which the caller verifies."""
        parent, indices = self._parent, np.flatnonzero(self._is_changed)
        if not indices.size:
            return parent
        if 2 * indices.size > self._is_changed.size:
            dtype = select_sum_type(parent, parent.grid_step, self._bound)
            if dtype.itemsize == self._sums.itemsize == 2:
                # Segments would take ten times as many calls, each of which releases the GIL.
                return Weights(parent.values + self._sums, parent.grid_step)
            return apply_update(parent, Update(self._sums, parent.grid_step))
        deltas = gather_blocks(self._sums, indices)
        return apply_update(parent, Update(deltas, parent.grid_step, indices))

    def _set_parent(self, parent: Weights) -> None:
        self._parent = parent
        # Allocated with the first update, so that the constructor may run on the event loop.
        self._sums: IntegerArray = np.zeros(0, np.int16)
        self._is_changed = np.zeros(count_blocks(parent.parameter_count), bool)
        self._bound = 0

    def _add_update(self, update: Update) -> None:
        assert update.block_indices is not None
        if not self._sums.size:
            self._sums = np.zeros(self._parent.parameter_count, np.int16)
        self._bound += get_delta_bound(update)
        if self._bound >= 2**15:
            self._sums = self._sums.astype(np.int64, copy=False)
        changed = gather_blocks(self._sums, update.block_indices)
        deltas = scale_deltas(update.deltas, update.delta_scale)
        np.add(changed, deltas, out=changed, casting="unsafe")
        scatter_blocks(self._sums, update.block_indices, changed)
        self._is_changed[update.block_indices] = True


def apply_encoded_updates(parent: Weights, diffs: Iterable[bytes]) -> Weights:
    """Apply diffs of any encoding and grid, in order. The caller verifies the result."""
    total = UpdateSum(parent)
    total.add_diffs(diffs)
    return total.get_result()
