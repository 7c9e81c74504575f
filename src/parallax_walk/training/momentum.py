"""The rule of a private visit under lookahead. See journal/lookahead-momentum.md.

Concurrent steps overshoot in steep directions unless their rates are low, and a low rate learns
slowly in flat ones. A visit therefore takes a share of the rate, and adds a share of the token's
mean change per update since the site's previous visit. Both checkpoints are public, so this spends
no budget, and it needs no further download.
"""

import math
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from parallax_walk.adapter.weights import IntegerArray, create_initial_weights
from parallax_walk.config.model import LOOKAHEAD_RATE_SHARE, ModelSpec
from parallax_walk.training.checkpoint_file import Checkpoint
from parallax_walk.training.privacy import step_size
from parallax_walk.training.trainer import VisitRequest

MOMENTUM = 0.55
# More momentum makes up for the lower rate of a fixed depth, up to this value. It is stable only if
# a site's visits are at least this many turnarounds apart.
_MAX_MOMENTUM, _MIN_LAP_TURNAROUNDS = 0.8, 2
# A new adapter tolerates less delay, so a fixed depth starts with this share of its rate, and has
# all of it after this many turnarounds.
_FIRST_RATE_SHARE, _RAMP_TURNAROUNDS = 0.3, 24
# Stale gradients need more damping of steep directions than `step_size.MIN_DAMPING_THRESHOLD`.
MIN_DAMPING_THRESHOLD = 0.07
# The largest norm of the momentum term, as a share of that of the site's own step. Their sum is
# then within `update_limit.compute_norm_limit`, which allows for the full rate.
_MAX_MOMENTUM_RATIO = 0.5
# A weaker signal counts as this one, so that its noise is not amplified.
_MIN_SIGNAL = 256
# The noise tolerance that is assumed for a model that was not measured, in learning rates.
_DEFAULT_TOLERANCE_RATIO = 5
# The overshoot's unit is 1 + this * the schedule's factor. A task of labels oscillates while its
# rate is high, and later visits repair that sooner than a lower depth would prevent it.
_EARLY_OVERSHOOT_GAIN = 3


class VisitRule(NamedTuple):
    damping_threshold: float
    # The age by which a fixed depth lowers the rate. It is at least that of the request.
    rate_age: int
    # The factor on the rate and on the grid step.
    rate_share: float = 1.0
    # The change of the visit's blocks since the site's previous visit.
    displacement: NDArray[np.float32] | None = None
    # The multiple of `displacement` that the update repeats.
    repeated_share: float = 0.0
    # The product of a unit direction and `displacement` that is an overshoot of -1.
    overshoot_unit: float = 1.0

    def finish_change(self, change: torch.Tensor) -> float:
        """Add the momentum term to `change` in place, and return the overshoot.

        The overshoot is the site's mean clipped gradient along `displacement`, in noise
        tolerances. It is negative while the loss falls along the token's path. If the weights
        oscillate, it grows with the loss that the oscillation costs.
        """
        if self.displacement is None:
            return 0.0
        displacement = torch.from_numpy(self.displacement).to(change.device)
        change_norm, distance = change.norm().item(), displacement.norm().item()
        if not change_norm or not distance:
            return 0.0
        product = change.dot(displacement).item() * math.sqrt(len(change)) / change_norm
        max_share = _MAX_MOMENTUM_RATIO * change_norm / distance
        change.add_(displacement, alpha=min(self.repeated_share, max_share))
        return -product / self.overshoot_unit


def create_checkpoint(request: VisitRequest) -> Checkpoint | None:
    """Return None unless `request` is an early visit with momentum. `values` are not copied."""
    if request.origin is None or not request.settings.has_momentum:
        return None
    origin = request.origin
    history = origin.genesis_hash, origin.run_id, origin.generation, origin.rollback_serial
    return Checkpoint(request.values, request.grid_step, request.step - request.age, history)


def plan_rule(
    model: ModelSpec,
    request: VisitRequest,
    previous: Checkpoint | None,
    block_indices: IntegerArray | None,
    signal: float,
) -> VisitRule:
    """`previous` is the checkpoint of the site's last visit, and `signal` its batch over noise."""
    current, settings = create_checkpoint(request), request.settings
    if current is None or request.origin is None:
        return VisitRule(step_size.get_damping_threshold(request.step), request.age)
    threshold = step_size.get_damping_threshold(request.step, MIN_DAMPING_THRESHOLD)
    depth = settings.get_lookahead_depth(request.step)
    rule = VisitRule(threshold, _compute_rate_age(request, depth), LOOKAHEAD_RATE_SHARE)
    if previous and previous.precedes(current) and previous.has_blocks(block_indices):
        lap_length = max(current.update_count - previous.update_count, request.age + 1)
        rule = rule._replace(rate_age=_compute_rate_age(request, min(depth, lap_length - 1)))
        if lap_length <= LOOKAHEAD_RATE_SHARE * settings.get_tolerated_visit_count(request.step):
            # All sites together are within the delay tolerance at the full rate.
            rule = rule._replace(rate_share=1.0)
        else:
            momentum = _select_momentum(request, rule, lap_length) * 2**request.origin.depth_level
            sparsity = step_size.get_sparsity(settings, model.parameter_count)
            rule = rule._replace(repeated_share=momentum * sparsity / lap_length)
    elif request.data_position == request.origin.rollback_serial == 0:
        # A first visit only measures. Repeating the walk's first steps would amplify their noise.
        initial = create_initial_weights(model, settings)
        previous = current._replace(values=initial.values, grid_step=initial.grid_step)
    else:
        return rule
    displacement = _read_blocks(current, block_indices) - _read_blocks(previous, block_indices)
    tolerance = settings.noise_tolerance or _DEFAULT_TOLERANCE_RATIO * settings.learning_rate
    unit = max(_MIN_SIGNAL, signal) * tolerance * math.sqrt(displacement.size / current.values.size)
    unit *= 1 + _EARLY_OVERSHOOT_GAIN * settings.get_private_schedule_factor(request.step)
    return rule._replace(displacement=displacement, overshoot_unit=unit)


def _compute_rate_age(request: VisitRequest, depth: int) -> int:
    """`depth` ignores the control loop, whose lower depth must not raise the rate."""
    progress = min(1.0, request.step / (_RAMP_TURNAROUNDS * (depth + 1)))
    share = _FIRST_RATE_SHARE + (1 - _FIRST_RATE_SHARE) * progress
    return max(request.age, round(depth / share))


def _select_momentum(request: VisitRequest, rule: VisitRule, lap_length: int) -> float:
    if lap_length < _MIN_LAP_TURNAROUNDS * (request.age + 1):
        return MOMENTUM
    factor = request.settings.get_private_schedule_factor(request.step)
    rate_ratio = min(1.0, request.settings.get_age_factor(rule.rate_age) / factor)
    return min(_MAX_MOMENTUM, 1 - (1 - MOMENTUM) * rate_ratio)


def _read_blocks(checkpoint: Checkpoint, block_indices: IntegerArray | None) -> NDArray[np.float32]:
    values = checkpoint.select_blocks(block_indices).values
    return np.multiply(values, checkpoint.grid_step, dtype=np.float32)
