"""Selects the grid of an update so that no weight of its parent is rounded.

See journal/bugs/import-erased-by-rounding.md.
"""

from typing import NamedTuple

from parallax_walk.adapter.weights import IntegerArray, get_magnitude, split_tensors
from parallax_walk.config.model import ModelSpec
from parallax_walk.errors import WorkerError

# float32 represents every grid point below this value.
VALUE_LIMIT = 2**24
# The largest relative difference between the requested step of the deltas and the selected one.
STEP_TOLERANCE = 0.05


class UpdateGrid(NamedTuple):
    """The grid of the child's weights. Each changes by a multiple of `delta_scale` grid steps."""

    grid_step: float
    delta_scale: int = 1

    @property
    def delta_step(self) -> float:
        return self.grid_step * self.delta_scale


def select_update_grid(
    model: ModelSpec, values: IntegerArray, grid_step: float, delta_step: float
) -> UpdateGrid:
    """Divide `grid_step`, the grid of `values`, until a multiple of it is close to `delta_step`."""
    if grid_step == delta_step or _is_random_initialization(model, values, delta_step / grid_step):
        return UpdateGrid(delta_step)
    ratio = max(1, round(grid_step / delta_step))
    scale = ratio * delta_step / grid_step
    while abs(round(scale) - scale) > STEP_TOLERANCE * scale:
        ratio, scale = 2 * ratio, 2 * scale
    if ratio > 1:
        check_magnitude(get_magnitude(values) * ratio)
    return UpdateGrid(grid_step / ratio, round(scale))


def check_magnitude(magnitude: float) -> None:
    if magnitude >= VALUE_LIMIT:
        raise WorkerError(
            f"a weight is {magnitude:.3g} grid steps from zero, and the limit is "
            f"{VALUE_LIMIT}; raise training.learning_rate"
        )


def _is_random_initialization(model: ModelSpec, values: IntegerArray, min_magnitude: float) -> bool:
    """While factor B is zero, rounding changes no output, provided that factor A stays nonzero."""
    return (
        not any(
            view.any()
            for tensor, view in split_tensors(values, model)
            if not tensor.is_down_projection
        )
        and get_magnitude(values) >= min_magnitude
    )
