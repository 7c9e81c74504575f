"""Whether a private result stays usable after a change of the training settings. No torch."""

import math
from operator import attrgetter

from parallax_walk.config.model import TrainingSettings
from parallax_walk.training.privacy.step_size import get_grid_step
from parallax_walk.training.update_limit import compute_norm_limit

_get_guarantee = attrgetter(
    "enabled", "epsilon", "delta", "noise_multiplier", "run_id", "budget_share"
)


def is_result_usable(
    old: TrainingSettings, new: TrainingSettings, parameter_count: int, step: int, age: int
) -> bool:
    """Return whether `new` admits every private update that `old` gives for `step` and `age`.

    It depends on no note, because the other members see whether a result is dropped.
    """
    if not old.privacy.enabled or _get_guarantee(old.privacy) != _get_guarantee(new.privacy):
        return False
    step_counts = range(1, math.ceil(old.steps_per_visit * old.max_site_weight) + 1)
    return (
        new.get_lookahead_depth(step) >= old.get_lookahead_depth(step)
        and get_grid_step(new, parameter_count, step) == get_grid_step(old, parameter_count, step)
        and all(
            compute_norm_limit(new, parameter_count, step, count, age)
            >= compute_norm_limit(old, parameter_count, step, count, age)
            for count in step_counts
        )
    )
