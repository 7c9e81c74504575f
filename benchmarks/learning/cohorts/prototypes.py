"""Rules that the product does not have. Without a margin, a prototype is the sequential walk."""

import itertools
import math
from collections import deque

import torch

from parallax_walk.training.privacy import step_size
from parallax_walk.training.rounding import round_change

# The checkpoints that are kept for a `horizon`.
HISTORY_LENGTH = 64
SECOND_MOMENT_DECAY = 0.99
# FedAdam's rate rises for the first of these numbers of rounds, and decays over the second.
WARMUP_ROUND_COUNT, DECAY_ROUND_COUNT = 4, 20


def get_depth_and_factor(arm, training, step):
    """Return the number of concurrent visits, and the factor on the learning rate."""
    factor = arm.rate * training.get_private_schedule_factor(step)
    if not arm.margin:
        return 1, factor
    margin = min(arm.margin, arm.first_margin + arm.margin * step / arm.ramp)
    depth = int(min(arm.max_depth, max(arm.min_depth, margin / factor)))
    return depth, min(factor, max(1, margin) / depth)


def create_update(arm, problem, visit, direction, drift):
    """Scale `direction` as a shipped visit does, add `drift`, and round the sum."""
    training, count = problem.training, len(direction)
    plan, size, _ = problem.plan_visit(visit.site.patient_count, visit.position)
    share = get_depth_and_factor(arm, training, visit.step)[1]
    share /= training.get_private_schedule_factor(visit.step)
    factor = share * step_size.get_schedule_factor(training, count, visit.step)
    # The grid is that of `arm.rate`, halved as often as the margin has halved the rate.
    level = 2.0 ** round(math.log2(factor / arm.rate))
    sparsity = step_size.get_sparsity(training, count)
    grid_step = training.peak_grid_step * sparsity**0.5 * arm.rate * arm.grid * level
    factor = max(factor / 2, min(factor, step_size._STRONG_SIGNAL / plan.signal))
    direction.mul_(size.rate * factor).add_(drift, alpha=sparsity)
    return round_change(direction, grid_step, None)


def run_prototype(arm, problem, schedule):
    values = problem.create_initial_values()
    updates, previous_checkpoints, history = {}, {}, deque(maxlen=HISTORY_LENGTH)
    while True:
        step, start, velocity = schedule.step, values, 0.0
        depth, _ = get_depth_and_factor(arm, problem.training, step)
        if span := arm.horizon * depth:
            history.append((step, values))
            old_step, old_values = min(history, key=lambda entry: abs(step - entry[0] - span))
            velocity = (values - old_values) / max(step - old_step, span)
            start = values + arm.extrapolation * depth * velocity
        visits = schedule.start_visits(depth)
        threshold = step_size.get_damping_threshold(step, arm.damping)
        for visit, direction, mask in problem.generate_directions(start, visits, threshold):
            if arm.momentum and not arm.horizon:
                old_step, old_values = previous_checkpoints.get(visit.site.index, (step, values))
                previous_checkpoints[visit.site.index] = step, values
                velocity = (values - old_values) / max(1, step - old_step)
            drift = arm.momentum * velocity * mask
            updates[visit] = create_update(arm, problem, visit, direction, drift)
        values = values.clone()
        for update in map(updates.pop, schedule.commit_cohort()):
            values.add_(torch.from_numpy(update.deltas), alpha=update.grid_step)
        yield values, {"depth": depth}


def run_fedadam(arm, problem, schedule):
    """Adam on a server, with unrounded results. It needs `cohorts=1`."""
    values = start = problem.create_initial_values()
    mean, square, results = torch.zeros_like(values), torch.zeros_like(values), {}
    for count in itertools.count(1):
        visits = schedule.start_visits(arm.min_depth)
        threshold = step_size.get_damping_threshold(schedule.step, arm.damping)
        for visit, direction, _ in problem.generate_directions(start, visits, threshold):
            size = problem.plan_visit(visit.site.patient_count, visit.position).size
            results[visit] = count, direction.mul_(size.rate)
        total = torch.zeros_like(values)
        for start_count, result in map(results.pop, schedule.commit_cohort()):
            # As in FedBuff, a result from an earlier round has less weight.
            total.add_(result, alpha=1 / math.sqrt(1 + count - start_count))
        square.lerp_(total**2, 1 - SECOND_MOMENT_DECAY)
        change = mean.lerp_(total, 1 - arm.momentum) / (1 - arm.momentum**count)
        change /= (square / (1 - SECOND_MOMENT_DECAY**count)).sqrt_() + 1e-12
        change *= problem.training.learning_rate * arm.rate * min(1, count / WARMUP_ROUND_COUNT)
        change /= math.sqrt(1 + (count - 1) / DECAY_ROUND_COUNT)
        values = values + change
        start = values + arm.extrapolation * change
        yield values, {"depth": arm.min_depth}
