"""The hashes that one set of values can have. See journal/weights-identity.md.

An export holds float32 values, so an import has the same integers on the nearest float32 grid, and
a paged hash. That hash is the *values hash*. The original can have a linear, a paged or a flat one.
"""

from collections.abc import Iterable

import numpy as np

from parallax_walk.adapter.linear_hash import remove_grid
from parallax_walk.adapter.weights import Weights
from parallax_walk.adapter.weights_hash import compute_flat_hash, compute_paged_hash


def round_grid_step(grid_step: float) -> float:
    """Return the grid step that an export and an import make of `grid_step`."""
    return float(np.float32(grid_step))


def compute_values_hash(weights: Weights) -> bytes:
    """Return the `weights_hash` of an import of the export of `weights`."""
    grid_step = round_grid_step(weights.grid_step)
    return compute_paged_hash(weights.page_digests, grid_step, weights.parameter_count)


def list_original_hashes(imported: Weights, grid_steps: Iterable[float]) -> list[bytes]:
    """Return the hashes of the weights whose export can have given `imported`.

    The linear one holds for every grid, and is in the form of `remove_grid`. The others are those
    on each of `grid_steps` that rounds to the grid of `imported`.
    """
    hashes = [remove_grid(imported.name_linearly().weights_hash)]
    for grid_step in grid_steps:
        if round_grid_step(grid_step) == imported.grid_step:
            count = imported.parameter_count
            hashes.append(compute_paged_hash(imported.page_digests, grid_step, count))
            hashes.append(compute_flat_hash(imported.values, grid_step))
    return hashes
