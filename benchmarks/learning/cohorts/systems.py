"""The systems under comparison. Each yields its weights and details after every checkpoint."""

import math
from collections import deque

import torch

from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.training.privacy import step_size
from parallax_walk.training.rounding import round_change


def create_initial_values(problem):
    weights = create_initial_weights(problem.spec, problem.training)
    return torch.from_numpy(weights.values * weights.grid_step).float()


def get_depth_and_factor(arm, step):
    factor = 1 / math.sqrt(1 + step / arm.decay)
    if not arm.margin:
        return 1, factor * arm.rate
    margin = min(arm.margin, arm.first_margin + arm.margin * step / arm.ramp)
    depth = int(min(arm.max_depth, max(arm.min_depth, margin / (factor * arm.rate))))
    return depth, min(factor * arm.rate, max(1, margin) / depth)


def get_threshold(arm, step):
    return max(arm.damping, 10 / (1 + step))


def run_walk(arm, problem, schedule):
    values = initial = average = create_initial_values(problem)
    training, count = problem.training, len(values)
    sparsity = step_size.get_sparsity(training, count)
    changes, bases, history = {}, {}, deque([(0, values)], 64)
    level, mean, reports = 0.0, 0.0, {}
    kept = 0
    marks, cosines, trace, pf = deque([(0, values)], 3), [], [], []
    while True:
        step = schedule.step
        depth, _ = get_depth_and_factor(arm, step)
        depth = max(1, int(depth * 2**level))
        visits = schedule.start_visits(depth)
        start, velocity = values, None
        if arm.lag:
            average = average.lerp(values, 1 - math.exp(-(step - history[-1][0]) / (arm.horizon * depth)))
            start = values.lerp(average, arm.lag)
        history.append((step, values))
        if arm.horizon and not arm.lag:
            old_step, old = min(history, key=lambda e: abs(step - e[0] - arm.horizon * depth))
            velocity = (values - old) / max(step - old_step, arm.horizon * depth)
            start = values + arm.extrapolation * depth * velocity
        elif arm.extrapolation and visits:
            old_step, old = bases.get(visits[0].site.index, (0, initial))
            start = values + arm.extrapolation * depth * (values - old) / max(step - old_step, arm.memory * depth or arm.sites)
        if step >= marks[-1][0] + 2 * depth:
            marks.append((step, values))
            if len(marks) == 3:
                a, b = marks[2][1] - marks[1][1], marks[1][1] - marks[0][1]
                cosines.append(round(torch.cosine_similarity(a, b, 0).item(), 2))
            if trace:
                pf.append(round(sum(trace) / len(trace), 1))
                trace.clear()
        if visits:
            gradients = problem.compute_topic_gradients(start, visits, get_threshold(arm, step))
        for visit, direction, mask in problem.generate_directions(gradients, visits):
            plan, size, _ = problem.plan_visit(visit.site.patient_count, visit.position)
            factor = min(get_depth_and_factor(arm, visit.step)[1], 2.5 / math.sqrt(sparsity))
            grid_step = training.peak_grid_step * sparsity**0.5 * 2.0 ** round(math.log2(factor))
            if arm.phase:
                grid_step = training.peak_grid_step * sparsity**0.5 * arm.rate * 2.0 ** round(math.log2(factor / arm.rate))
            factor = max(factor / 2, min(factor, 512 / plan.signal))
            if arm.tag:
                old = bases.get(visit.site.index, (0, initial))[1]
                q = -direction.dot(values - old).item() / (max(256, plan.signal) * training.noise_tolerance * mask.mean().item() ** 0.5)
                trace.append(q)
                reports[visit] = q
            change = direction.mul_(size.rate * factor)
            if arm.momentum:
                drift = velocity
                if not arm.horizon:
                    old_step, old = bases.get(visit.site.index, (0, initial))
                    span = max(step - old_step, arm.sites if arm.span == 0 else 1)
                    if arm.span and visit.position == 0:
                        old = values
                    drift, share = (values - old) / span, (step - old_step) / span
                    bases[visit.site.index] = step, values
                    if arm.memory and share < 1:
                        bases[visit.site.index] = old_step + share * (step - old_step), old.lerp(values, share)
                if arm.filtered:
                    norm = drift.norm()
                    for _ in range(arm.filtered):
                        problem._clipper.precondition_step(drift)
                    kept = round((drift.norm() / (norm + 1e-12)).item(), 2)
                change.add_(drift * mask, alpha=arm.momentum * sparsity * 2**level)
            changes[visit] = round_change(change, grid_step * arm.grid, None)
        values = values.clone()
        for visit in schedule.commit_cohort():
            update = changes.pop(visit)
            if arm.control:
                mean += (reports.pop(visit) - mean) / max(8, depth)
                level += (-0.5 * min(2, mean / arm.control) if mean > arm.control else 0.15 * (mean < arm.control / 2)) / max(8, depth)
                level = max(-6, min(0, level))
            values.add_(torch.from_numpy(update.deltas), alpha=update.grid_step)
        yield values, {"depth": depth, "pf": pf[-40:], "kept": kept, "gain": round(2**level, 2)}, start


def run_fedadam(arm, problem, schedule):
    values = start = create_initial_values(problem)
    mean, square, results = 0 * values, 0 * values, {}
    for index in range(1, 1 << 30):
        visits = schedule.start_visits(arm.min_depth)
        gradients = problem.compute_topic_gradients(start, visits, get_threshold(arm, schedule.step))
        for visit, direction, _ in problem.generate_directions(gradients, visits):
            size = problem.plan_visit(visit.site.patient_count, visit.position).size
            results[visit] = index, direction.mul_(size.rate)
        total = 0 * values
        for visit in schedule.commit_cohort():
            start_index, result = results.pop(visit)
            total.add_(result, alpha=1 / math.sqrt(1 + index - start_index))
        change = mean.lerp_(total, 1 - arm.momentum) / (1 - arm.momentum**index)
        change /= (square.lerp_(total**2, 0.01) / (1 - 0.99**index)).sqrt_() + 1e-12
        change *= problem.training.learning_rate * arm.rate
        change *= min(1, index / 4) / math.sqrt(1 + (index - 1) / 20)
        values = values + change
        start = values + arm.extrapolation * change
        yield values, {"depth": arm.min_depth}, start


SYSTEMS = {"walk": run_walk, "fedadam": run_fedadam}
