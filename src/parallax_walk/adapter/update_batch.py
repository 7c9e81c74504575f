"""Applying several encoded updates at once, so that each page is copied and hashed only once."""

from collections.abc import Iterable

import numpy as np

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
from parallax_walk.adapter.weights import Weights
from parallax_walk.errors import CorruptDataError


def apply_encoded_updates(parent: Weights, streams: Iterable[bytes]) -> Weights:
    """Add verified streams that have the grid of `parent`. The caller verifies the result."""
    count, bound = parent.parameter_count, 0
    sums, is_changed = np.zeros(count, np.int16), np.zeros(count_blocks(count), bool)
    for stream in streams:
        update = decode_deltas(stream, count)
        if update is None or update.block_indices is None or update.grid_step != parent.grid_step:
            raise CorruptDataError(f"a diff is no update on the grid of {parent.grid_step}")
        bound += get_delta_bound(update)
        if bound >= 2**15:
            sums = sums.astype(np.int64, copy=False)
        changed = gather_blocks(sums, update.block_indices)
        np.add(
            changed, scale_deltas(update.deltas, update.delta_scale), out=changed, casting="unsafe"
        )
        scatter_blocks(sums, update.block_indices, changed)
        is_changed[update.block_indices] = True
    indices = np.flatnonzero(is_changed)
    if 2 * indices.size > is_changed.size:
        return apply_update(parent, Update(sums, parent.grid_step))
    return apply_update(parent, Update(gather_blocks(sums, indices), parent.grid_step, indices))
