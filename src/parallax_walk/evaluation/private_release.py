"""The Gaussian mechanism that turns the scores of privacy units into one site's `Comparison`.

Its parameters depend only on the plan, the budget that is left and the rounded unit count.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from parallax_walk.evaluation.types import MIN_CHANGE_RADIUS, EvaluationPlan
from parallax_walk.notes.corpus import Split
from parallax_walk.protocol.versions import MAX_LOSS, Comparison, Estimate
from parallax_walk.training.privacy.accountant import RenyiFilter, round_significant
from parallax_walk.training.privacy.budget import Mechanism

MIN_SAMPLE_SIZE, MAX_SAMPLE_SIZE = 32, 128
# A small sample saves time and costs more budget. Above this share, the budget matters more, and
# a larger sample is taken if it gives the same noise for half of the cost. Examples vary more,
# so any saving suffices for them.
SMALL_SAMPLE_BUDGET_SHARE, LARGER_SAMPLE_SIZES = 0.005, (MAX_SAMPLE_SIZE, 2 * MAX_SAMPLE_SIZE)
MAX_RADIUS = 12.0
# For plain text, a site spends up to this share so that `change` meets `plan.target_noise`. It
# spends more only to stay within `PLAIN_TEXT_NOISE_FACTOR` times that noise.
PLAIN_TEXT_BUDGET_SHARE, PLAIN_TEXT_NOISE_FACTOR = 0.05, 3.75
# A site with many units spends up to this share to halve the noise, and then to clip less.
NEGLIGIBLE_BUDGET_SHARE = 1 / 2000
# Above this multiple of `plan.target_noise`, the error takes up most of the limit. The training
# units may then be used, with this share of their remaining budget in the place of the held-out
# budget.
MAX_HELD_OUT_NOISE_FACTOR, TRAINING_BUDGET_SHARE = 1.1, 0.1
# Plain text is also published by its distance, so it uses the training units later.
MAX_HELD_OUT_TEXT_NOISE_FACTOR = 5.5
UNIT_COUNT_LEVELS_PER_OCTAVE = 4
MIN_SCORED_SHARE = 0.05


class Statistic(NamedTuple):
    """A mean over units of a value that is clipped to `center` +- `radius`."""

    center: float
    radius: float
    # Its part of the squared sensitivity, relative to the other statistics of the release.
    weight: float
    # The assumed standard deviation between units. Measuring it would cost privacy.
    unit_deviation: float


class Release(NamedTuple):
    sample_size: int
    # By the name of their field in `Comparison`, except for `scored_share`.
    statistics: dict[str, Statistic]
    # The noise deviation of a mean that has a radius of 1 and all of the weight.
    noise_scale: float
    # What the budget is charged, and its cost as a share of what was left.
    mechanism: Mechanism
    budget_share: float

    def compute_noise_deviation(self, name: str) -> float:
        """Divided by these, a unit's clipped values form a vector of bounded norm."""
        statistic = self.statistics[name]
        return self.noise_scale * statistic.radius * _compute_weight_factor(self.statistics, name)


def select_release(
    plan: EvaluationPlan,
    accountant: RenyiFilter,
    spent_costs: Mapping[Split, float],
    unit_counts: Mapping[Split, int],
    sample_size: int,
) -> Release | None:
    """Use the held-out units, unless they are too few or their budget is spent.

    The training units are the alternative: private training keeps their loss close to that of
    unseen notes, and they are so many more that a small part of their budget gives less noise.
    """

    def plan_for_split(split: Split, usable_share: float) -> Release | None:
        cost = usable_share * (accountant.limit - spent_costs[split])
        release = plan_release(plan, accountant, split, cost, unit_counts[split], sample_size)
        for size in LARGER_SAMPLE_SIZES:
            if release and release.budget_share <= SMALL_SAMPLE_BUDGET_SHARE:
                break
            larger = plan_release(plan, accountant, split, cost, unit_counts[split], size)
            factor = 2 if plan.is_plain_text else 1
            if factor * _compute_precision_cost(larger) <= _compute_precision_cost(release):
                release = larger
        return release

    held_out = plan_for_split("held_out", 1.0)
    # Examples cost training budget only once a second report confirms them.
    is_text = plan.is_plain_text or plan.was_plain_text
    factor = MAX_HELD_OUT_TEXT_NOISE_FACTOR if is_text else MAX_HELD_OUT_NOISE_FACTOR
    if held_out and held_out.compute_noise_deviation("change") <= factor * plan.target_noise:
        return held_out
    releases = filter(None, [held_out, plan_for_split("training", TRAINING_BUDGET_SHARE)])
    return min(releases, key=lambda item: item.noise_scale, default=None)


def plan_release(
    plan: EvaluationPlan,
    accountant: RenyiFilter,
    split: Split,
    remaining_cost: float,
    unit_count: int,
    sample_size: int,
) -> Release | None:
    """Return None if a report on `unit_count` units would be too noisy to be worth its cost.

    A sample of fixed size takes a fixed time. In it, a sampled unit displaces another, so it is
    charged as a Poisson sample with twice the sensitivity.
    """
    if unit_count == 0 or remaining_cost <= 0:
        return None
    public_count = round_unit_count(unit_count)
    if public_count <= max(MAX_SAMPLE_SIZE, 2 * sample_size):
        sample_size, sample_rate, sensitivity = unit_count, 1.0, 1 / public_count
    else:
        sample_rate = round_significant(sample_size / public_count, 2, math.ceil)
        sensitivity = 2 / sample_size

    def find_multiplier(budget_share: float) -> float:
        return accountant.find_noise_multiplier(sample_rate, budget_share * remaining_cost)

    statistics = _select_statistics(plan, MIN_CHANGE_RADIUS)
    unit_noise = sensitivity * _compute_weight_factor(statistics, "change")
    sufficient = plan.target_noise / (unit_noise * MIN_CHANGE_RADIUS)
    if plan.is_plain_text:
        sufficient = round_significant(sufficient, 2, math.floor)
        sufficient = max(sufficient, find_multiplier(PLAIN_TEXT_BUDGET_SHARE))
        max_noise = PLAIN_TEXT_NOISE_FACTOR * plan.target_noise
        sufficient = min(sufficient, max_noise / (unit_noise * MIN_CHANGE_RADIUS))
    ideal = plan.target_noise / (2 * unit_noise * MAX_RADIUS)
    multiplier = min(sufficient, max(ideal, find_multiplier(NEGLIGIBLE_BUDGET_SHARE)))
    multiplier = max(multiplier, find_multiplier(plan.max_budget_share))
    multiplier = round_significant(multiplier, 2, math.ceil)
    if multiplier * unit_noise > 1:
        return None
    target_radius = plan.target_noise / (2 * multiplier * unit_noise)
    radius = max(MIN_CHANGE_RADIUS, min(target_radius, MAX_RADIUS))
    budget_share = accountant.compute_cost(sample_rate, multiplier) / remaining_cost
    return Release(
        sample_size,
        _select_statistics(plan, radius),
        multiplier * sensitivity,
        Mechanism(split, multiplier, sample_rate),
        round_significant(budget_share, 2, math.ceil),
    )


def restrict_to_example_share(release: Release) -> Release:
    """Return the release of `example_share` alone, with the same noise at a part of the cost."""
    factor = _compute_weight_factor(release.statistics, "example_share")
    split, multiplier, sample_rate = release.mechanism
    restricted_multiplier = round_significant(factor * multiplier, 2, math.ceil)
    factor = restricted_multiplier / multiplier
    return Release(
        release.sample_size,
        {"example_share": release.statistics["example_share"]},
        factor * release.noise_scale,
        Mechanism(split, restricted_multiplier, sample_rate),
        release.budget_share / factor**2,
    )


def release_mean(release: Release, name: str, column: NDArray[np.float64], draw: float) -> Estimate:
    """Return the noisy clipped mean of statistic `name`. `draw` is a standard normal value."""
    center, radius, _, unit_deviation = release.statistics[name]
    offsets = np.nan_to_num(column - center).clip(-radius, radius)
    deviation = release.compute_noise_deviation(name)
    mean = center + float(offsets.mean()) + deviation * draw
    sampling_error = unit_deviation / math.sqrt(round_unit_count(len(offsets)))
    # Rounding discards the low bits, which reveal the input of a floating-point mechanism.
    return Estimate(round(mean, 4), math.hypot(deviation, sampling_error))


def release_comparison(
    release: Release, columns: dict[str, NDArray[np.float64]], noise: Sequence[float]
) -> Comparison:
    """Return the noisy clipped means. `noise` has one standard normal value per statistic.

    A unit without a value, which is NaN, counts as the center. If the release shows that there are
    such units, the other means are scaled to leave them out.
    """
    estimates = {}
    for name, draw in zip(release.statistics, noise, strict=True):
        estimates[name] = release_mean(release, name, columns[name], draw)
    share = estimates.pop("scored_share", Estimate(1.0, 0.0))
    if share.value + 3 * share.error >= 1:
        share = Estimate(1.0, 0.0)
    divisor = max(MIN_SCORED_SHARE, share.value)
    for name, (mean, error) in estimates.items():
        center = release.statistics[name].center
        offset = (mean - center) / divisor
        # A small divisor can give numbers that `EvaluationReport.is_valid` rejects.
        error = min(MAX_LOSS, math.hypot(error, offset * share.error) / divisor)
        offset = float(np.clip(offset, -MAX_LOSS, MAX_LOSS))
        estimates[name] = Estimate(round(center + offset, 4), round(error, 4))
    return Comparison(budget_share=release.budget_share, unit_count=None, **estimates)


def round_unit_count(unit_count: int) -> float:
    """Round down to a coarse grid, so that no report gives the exact count."""
    level = math.floor(math.log2(unit_count) * UNIT_COUNT_LEVELS_PER_OCTAVE)
    return 2 ** (level / UNIT_COUNT_LEVELS_PER_OCTAVE)


def _compute_precision_cost(release: Release | None) -> float:
    """Return the budget share that a `noise_scale` of 1 would cost."""
    return release.budget_share * release.noise_scale**2 if release else math.inf


def _select_statistics(plan: EvaluationPlan, radius: float) -> dict[str, Statistic]:
    half_cap, weight = plan.loss_cap / 2, 8.0 if plan.measures_base_loss else 20.0
    statistics = {
        "change": Statistic(0.0, radius, weight, 0.8),
        "loss": Statistic(half_cap, half_cap, 3.0, 0.9),
        "example_share": Statistic(0.5, 0.5, 1.0, 0.0),
    }
    if not plan.is_plain_text:
        # An example whose answer does not fit the sequence length has no loss. Nor has a blanked
        # unit, which must be the center of every statistic.
        statistics["scored_share"] = Statistic(0.0, 1.0, 0.8, 0.0)
    if plan.measures_base_loss:
        statistics["base_loss"] = statistics["loss"]
    if plan.measures_best_change:
        statistics["best_change"] = statistics["change"]
    return statistics


def _compute_weight_factor(statistics: dict[str, Statistic], name: str) -> float:
    total_weight = sum(item.weight for item in statistics.values())
    return math.sqrt(total_weight / statistics[name].weight)
