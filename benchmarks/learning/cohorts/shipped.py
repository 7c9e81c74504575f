"""The walk with lookahead, under the shipped depth, rule and control loop."""

import math

import numpy as np
import torch

from parallax_walk.adapter.update import BLOCK_LENGTH, gather_blocks, scatter_blocks
from parallax_walk.config.model import LOOKAHEAD_RATE_SHARE
from parallax_walk.engine.visits.schedule import MAX_INITIAL_DEPTH
from parallax_walk.training import momentum
from parallax_walk.training.depth_control import DepthControl, Origin, add_overshoot
from parallax_walk.training.privacy import step_size
from parallax_walk.training.rounding import round_change
from parallax_walk.training.trainer import VisitRequest
from parallax_walk.training.update_limit import check_update, compute_norm_limit

# The variance that an update adds to each weight that it changes, in squared grid steps of
# `grid_ratio=1`.
UPDATE_VARIANCE = 0.9


def round_checkpoint(training, values, step, update_count):
    """Round `values` with the error variance of `update_count` updates."""
    variance = update_count * UPDATE_VARIANCE / step_size.get_sparsity(training, len(values))
    variance /= training.grid_ratio**2
    if (multiple := round(math.sqrt(1 + 12 * variance))) == 1:
        return values
    grid_step = (
        multiple * LOOKAHEAD_RATE_SHARE * step_size.get_grid_step(training, len(values), step)
    )
    return (values / grid_step).round() * grid_step


def run_auto(arm, problem, schedule):
    values, training = problem.create_initial_values(), problem.training
    control, checkpoints, results = DepthControl(), {}, {}
    while True:
        step, origin = schedule.step, Origin(0, 0, control.depth_level)
        depth = min(arm.sites, 1 + training.get_lookahead_depth(step, control.depth_level))
        depth = min(depth, 1 + MAX_INITIAL_DEPTH + step)
        start = round_checkpoint(training, values, step, arm.rounding_share * depth)
        visits = schedule.start_visits(depth)
        if problem.error_feedback and visits:
            problem.error_feedback.update_rank_gains(start)
        threshold = step_size.get_damping_threshold(step, momentum.MIN_DAMPING_THRESHOLD)
        for visit, direction, mask in problem.generate_directions(start, visits, threshold):
            arguments = start.numpy(), 1.0, training, visit.step, visit.position, math.inf
            request = VisitRequest(*arguments, age=visit.step - step, origin=origin)
            indices = mask[::BLOCK_LENGTH].nonzero()[:, 0].numpy() if mask.dim() else None
            previous = checkpoints.get(visit.site.index)
            checkpoints[visit.site.index] = momentum.create_checkpoint(request)
            results[visit] = run_visit(problem, visit, request, previous, direction, indices)
        values = values.clone()
        for visit in schedule.commit_cohort():
            change, overshoot, age = results.pop(visit)
            values.add_(change)
            if not arm.open_loop:
                control = add_overshoot(control, overshoot, age)
        yield (
            values,
            {
                "depth": depth,
                "overshoot": round(control.mean_overshoot, 2),
                "gain": round(2**control.depth_level, 2),
            },
        )


def run_visit(problem, visit, request, previous, direction, indices):
    """Do what `PrivateTrainer.run_visit` does with a direction. Return the dense change."""
    training, count, step, age = request.settings, len(direction), request.step, request.age
    plan, size, _ = problem.plan_visit(visit.site.patient_count, visit.position)
    rule = momentum.plan_rule(problem.spec, request, previous, indices, plan.signal)
    rate = size.rate * step_size.get_rate_factor(training, count, step, plan.signal, rule.rate_age)
    if indices is not None:
        direction = torch.from_numpy(gather_blocks(direction.numpy(), indices))
    overshoot = rule.finish_change(direction.mul_(rate * rule.rate_share))
    grid_step = rule.rate_share * step_size.get_grid_step(training, count, step)
    if problem.error_feedback:
        problem.error_feedback.round_blocks(direction, grid_step, indices)
    update = round_change(direction, grid_step, indices)
    check_update(update, compute_norm_limit(training, count, step, 1, age))
    change = update.deltas * np.float32(grid_step)
    if indices is not None:
        blocks, change = change, np.zeros(count, np.float32)
        scatter_blocks(change, indices, blocks)
    return torch.from_numpy(change), overshoot, age
