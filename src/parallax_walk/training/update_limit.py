"""The largest norm that a visit's update can have, from public values alone. No torch.

The limit is a worst case, so no healthy update exceeds it. See journal/update-limit.md.
"""

import math

import numpy as np

from parallax_walk.adapter.grid import STEP_TOLERANCE
from parallax_walk.adapter.update import Update
from parallax_walk.adapter.weights import IntegerArray, Weights
from parallax_walk.config.model import TrainingSettings
from parallax_walk.errors import MachineFaultError
from parallax_walk.training.privacy import step_size

# Covers the float32 error of a step and of the norms below.
_ERROR_MARGIN = 1.05
# Deltas that are converted to float32 at a time.
_BATCH_LENGTH = 1 << 20


def compute_norm_limit(
    settings: TrainingSettings, parameter_count: int, step: int, step_count: int, age: int = 0
) -> float:
    """Return the limit for `step_count` steps of the visit after `step`, at any site."""
    max_weight = 1 if settings.reference_note_count is None else settings.max_site_weight
    step_count = min(step_count, round(settings.steps_per_visit * max_weight))
    if settings.privacy.enabled:
        size = step_size.select_step_size(settings, parameter_count, math.inf)
        weight_count = step_size.count_max_weights(parameter_count, size.block_count)
        # The factor is highest for a weak signal.
        factor = step_size.get_rate_factor(settings, parameter_count, step, 1.0, age)
        grid_step = (1 + STEP_TOLERANCE) * step_size.get_grid_step(settings, parameter_count, step)
        # The nearest grid point adds at most half a step, and random rounding gives at most one.
        root_mean_square = max(step_count * size.rate * factor + grid_step / 2, grid_step)
    else:
        weight_count, factor = parameter_count, settings.get_schedule_factor(step)
        grid_step = (1 + STEP_TOLERANCE) * settings.peak_grid_step * factor * settings.depth_factor
        rate = settings.learning_rate * factor * settings.get_age_factor(age)
        # Step t has a root mean square of at most sqrt(t) * rate. The integral bounds their sum.
        root_mean_square = rate * (step_count + 0.5) ** 1.5 / 1.5 + grid_step
    return _ERROR_MARGIN * root_mean_square * math.sqrt(weight_count)


def check_update(update: Update, limit: float) -> None:
    """Raise MachineFaultError if the norm of `update` exceeds `limit`."""
    norm = measure_norm(update)
    if not norm <= limit:
        raise MachineFaultError(describe_excess(norm / limit))


def measure_norm(update: Update) -> float:
    starts = range(0, update.deltas.size, _BATCH_LENGTH)
    total = sum(_sum_squares(update.deltas[start : start + _BATCH_LENGTH]) for start in starts)
    return math.sqrt(total) * update.grid_step * update.delta_scale


def describe_excess(ratio: float) -> str:
    return f"the update is refused: its norm is {ratio:.3g} times the most that a visit can have"


def measure_distance(parent: Weights, child: Weights) -> float:
    """Return the norm of the difference. Only the pages that differ are read."""
    if parent.grid_step == child.grid_step:
        indices = np.flatnonzero(parent.page_digests != child.page_digests).tolist()
        parts = (np.subtract(child.pages[i], parent.pages[i], dtype=np.float32) for i in indices)
    else:
        ratio = np.float64(parent.grid_step / child.grid_step)
        parts = (new - old * ratio for old, new in zip(parent.pages, child.pages, strict=True))
    return math.sqrt(sum(map(_sum_squares, parts))) * child.grid_step


def _sum_squares(values: IntegerArray) -> float:
    converted = values.astype(np.float32, copy=False)
    # Unlike `dot`, this wakes no thread pool of a BLAS library.
    return float(np.einsum("i,i", converted, converted))
