"""How many weights a private visit changes, by how much, and on which grid. No torch.

A visit that changes one in k weights, by sqrt(k) times as much, has on average the signal and the
noise of one that changes all. A weak signal therefore shrinks the step down to the grid, and below
that the share of the weights, where rounding would add noise. See journal/private-steps.md
and journal/sparse-updates.md.
"""

import math
from typing import NamedTuple

import numpy as np

from parallax_walk.adapter.update import BLOCK_LENGTH, BLOCKS_PER_PAGE, count_blocks
from parallax_walk.adapter.weights import IntegerArray
from parallax_walk.config.model import TrainingSettings

# The ratio of batch to noise from which a step has the full learning rate.
_FULL_SIGNAL = 256
# From this signal up a step grows with the square root. Below it a step is proportional to the
# signal, so that its noise never outweighs what it learns.
_WEAK_SIGNAL = 64
# Above this signal, a step at the full learning rate overshoots.
_STRONG_SIGNAL = 512
# The default sparsity changes at most this many weights, unless that exceeds _MAX_SPARSITY.
_MAX_CHANGED_WEIGHT_COUNT = 600_000
_MAX_SPARSITY = 16
# A sparse step changes a weight by at most this multiple of the learning rate.
_MAX_SPARSE_GAIN = 2.5
# Blocks are drawn in aligned runs of up to a page, so that a handoff copies and hashes few pages,
# but in at least this many runs. See journal/paged-weights.md.
_MIN_RUN_COUNT = 64
# The preconditioner's threshold falls as 1 / step, from the first value to the second. The first
# steps have far to go in the steep directions, and later ones are limited by their noise.
_FIRST_DAMPING_THRESHOLD, MIN_DAMPING_THRESHOLD = 10.0, 0.2


class StepSize(NamedTuple):
    # The step's effect, relative to that of a step with the full learning rate.
    scale: float
    # The number of blocks that change.
    block_count: int
    # The root mean square change of a weight in those blocks, before the schedule.
    rate: float


def get_sparsity(settings: TrainingSettings, parameter_count: int) -> int:
    default = min(_MAX_SPARSITY, math.ceil(parameter_count / _MAX_CHANGED_WEIGHT_COUNT))
    return settings.privacy.sparsity or default


def get_step_scale(settings: TrainingSettings, signal: float) -> float:
    """The signal counts up to `expected_batch_size`, so that setting fixes the largest step."""
    signal = min(signal, settings.privacy.expected_batch_size, _FULL_SIGNAL)
    return math.sqrt(signal / _FULL_SIGNAL * min(1.0, signal / _WEAK_SIGNAL))


def select_step_size(settings: TrainingSettings, parameter_count: int, signal: float) -> StepSize:
    scale, max_scale = get_step_scale(settings, signal), get_step_scale(settings, math.inf)
    weight_scale = max(scale, max_scale * min(1.0, settings.grid_ratio))
    sparsity = get_sparsity(settings, parameter_count)
    block_count = round(count_blocks(parameter_count) * (scale / weight_scale) ** 2 / sparsity)
    rate = settings.learning_rate * weight_scale * sparsity**0.5
    return StepSize(scale, max(1, block_count), rate)


def get_schedule_factor(settings: TrainingSettings, parameter_count: int, step: int) -> float:
    """Return the factor that all sites share."""
    return min(
        settings.get_private_schedule_factor(step),
        _MAX_SPARSE_GAIN / math.sqrt(get_sparsity(settings, parameter_count)),
    )


def get_rate_factor(
    settings: TrainingSettings, parameter_count: int, step: int, signal: float, age: int = 0
) -> float:
    """Return a site's factor on the rate. A strong signal lowers it while the rate is high."""
    factor = get_schedule_factor(settings, parameter_count, step)
    factor = max(factor / 2, min(factor, _STRONG_SIGNAL / signal))
    # A smaller step would be lost in rounding.
    min_factor = _get_grid_level(settings, parameter_count, step) / 2
    return min(factor, max(settings.get_age_factor(age), min_factor))


def get_damping_threshold(step: int, minimum: float = MIN_DAMPING_THRESHOLD) -> float:
    """Return the curvature, as a multiple of the mean, above which a direction is damped."""
    return max(minimum, _FIRST_DAMPING_THRESHOLD / (1 + step))


def _get_grid_level(settings: TrainingSettings, parameter_count: int, step: int) -> float:
    factor = get_schedule_factor(settings, parameter_count, step)
    return 2.0 ** round(math.log2(min(factor, settings.depth_factor)))


def get_grid_step(settings: TrainingSettings, parameter_count: int, step: int) -> float:
    """Return the grid of all sites. The schedule only ever halves it, which loses nothing."""
    level = _get_grid_level(settings, parameter_count, step)
    max_scale = get_step_scale(settings, math.inf)
    sparsity = get_sparsity(settings, parameter_count)
    return settings.peak_grid_step * max_scale * sparsity**0.5 * level


def _get_run_length(block_count: int) -> int:
    return min(BLOCKS_PER_PAGE, 1 << max(0, (block_count // _MIN_RUN_COUNT).bit_length() - 1))


def count_max_weights(parameter_count: int, block_count: int) -> int:
    """Return the most weights in a draw of up to `block_count` blocks, which is rounded to runs."""
    return min(parameter_count, (block_count + _get_run_length(block_count) // 2) * BLOCK_LENGTH)


def draw_block_indices(parameter_count: int, block_count: int) -> IntegerArray | None:
    """Return a uniform sample of blocks, or None for all. No note affects it."""
    total_count = count_blocks(parameter_count)
    if block_count >= total_count:
        return None
    run_length = _get_run_length(block_count)
    run_count = -(-total_count // run_length)
    runs = np.random.default_rng().choice(run_count, round(block_count / run_length), replace=False)
    indices = (np.sort(runs)[:, None] * run_length + np.arange(run_length)).reshape(-1)
    return indices[indices < total_count]
