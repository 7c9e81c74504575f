"""How many held-out units a private report reads, and how much noise it gets."""

from typing import NamedTuple

from parallax_walk.evaluation.comparison import Statistics, compute_noise_deviation
from parallax_walk.training.privacy.accountant import RenyiFilter
from parallax_walk.training.privacy.budget import Mechanism

MIN_SAMPLE_SIZE, MAX_SAMPLE_SIZE = 32, 128
# Report n costs at most about HALF_BUDGET_REPORT_COUNT / (n + HALF_BUDGET_REPORT_COUNT)^2 of the
# budget, so the budget never runs out, and the noise grows in proportion to n.
HALF_BUDGET_REPORT_COUNT = 60
# The report that measures the base model's loss sets the offset of every later loss.
FIRST_REPORT_COST_FACTOR = 4
# Limits on the noise of the change from the baseline, in nats. Less would be lost in the variation
# between units, and a report with more is not worth its cost.
MIN_NOISE_DEVIATION, MAX_NOISE_DEVIATION = 0.03, 1.0


class ReleasePlan(NamedTuple):
    sample_size: int
    noise_multiplier: float
    # What the budget is charged.
    mechanism: Mechanism


def plan_release(
    accountant: RenyiFilter,
    spent_cost: float,
    statistics: Statistics,
    unit_count: int,
    sample_size: int,
) -> ReleasePlan | None:
    """Return the plan for a site with `unit_count` held-out units, or None for no report.

    A sample of fixed size takes a fixed time. In it, an added unit displaces another, so it is
    charged as a Poisson sample with twice the sensitivity.
    """
    remaining_cost = accountant.limit - spent_cost
    if unit_count == 0 or remaining_cost <= 0:
        return None
    max_cost = remaining_cost**2 / (accountant.limit * HALF_BUDGET_REPORT_COUNT)
    if statistics.base_loss is not None:
        max_cost *= FIRST_REPORT_COST_FACTOR
    if unit_count <= MAX_SAMPLE_SIZE:
        sample_size, sample_rate, sensitivity = unit_count, 1.0, 1
    else:
        sample_rate, sensitivity = min(1.0, float(f"{1.05 * sample_size / unit_count:.1e}")), 2
    unit_deviation = compute_noise_deviation(
        statistics, statistics.baseline_change, sensitivity, sample_size
    )
    noise_multiplier = max(
        accountant.find_noise_multiplier(sample_rate, max_cost),
        round(MIN_NOISE_DEVIATION / unit_deviation, 1),
    )
    if noise_multiplier * unit_deviation > MAX_NOISE_DEVIATION:
        return None
    mechanism = Mechanism("held_out", noise_multiplier, sample_rate)
    return ReleasePlan(sample_size, sensitivity * noise_multiplier, mechanism)
