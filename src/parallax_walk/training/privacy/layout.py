"""The batch shapes of a private step, fixed before sampling, and the rule for overflow.

docs/private-step.md proves that the rule adds nothing to the Renyi divergence of a step.
"""

import functools
import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from parallax_walk.training.privacy.accountant import ORDERS, RenyiFilter, find_threshold

# The spare rows of each width, in standard deviations: see journal/fixed-shapes.md.
_MARGIN_DEVIATIONS = 2.5
# The range of the overflow ratio less 1. At its lower end, no layout can overflow.
_OVERFLOW_EXCESS_RANGE = (1e-12, 1000.0)


class StepPlan(NamedTuple):
    """The public parameters of a step."""

    sample_rate: float
    noise_multiplier: float
    sequence_length: int


class LengthHistogram(NamedTuple):
    """A noisy estimate of the share of units whose row needs each of `list_widths`."""

    shares: list[float]
    # The standard deviation of each share's noise.
    noise_deviation: float
    # The sample rate of the survey.
    sample_rate: float


class Shape(NamedTuple):
    row_count: int
    width: int


class Layout(NamedTuple):
    """`shapes` have strictly descending widths. Rows fill them in descending order of length."""

    shapes: tuple[Shape, ...]
    # The factor by which one more unit may raise the probability of overflow. None if `shapes`
    # have a full-width row for every unit of the site.
    overflow_ratio: float | None

    @property
    def row_count(self) -> int:
        return sum(shape.row_count for shape in self.shapes)

    @property
    def token_count(self) -> int:
        return sum(shape.row_count * shape.width for shape in self.shapes)

    def compute_overflow_probability(self, lengths: Sequence[int]) -> float:
        """Return 1 if `lengths` do not fit. It falls by `overflow_ratio` with each spare row."""
        if self.overflow_ratio is None:
            return 0.0
        row_counts, widths = np.array(self.shapes).T
        # The rows that are too long for the next width must fit this shape and the earlier ones.
        longer_counts = (np.array(lengths)[:, None] > np.append(widths[1:], -1)).sum(0)
        spare_count = int((row_counts.cumsum() - longer_counts).min())
        return self.overflow_ratio ** -max(0, spare_count + 1)


def list_widths(sequence_length: int) -> list[int]:
    """Return multiples of 8, at most 8 per octave. Kernel caches grow with each distinct shape."""
    widths = [8]
    while widths[-1] < sequence_length:
        widths.append(widths[-1] + max(8, 1 << widths[-1].bit_length() - 4))
    return [*widths[:-1], sequence_length]


def plan_layout(
    plan: StepPlan, unit_count: int, histogram: LengthHistogram, pass_cost: int
) -> Layout:
    """Return shapes that hold about 98% of the samples. `group_rows` defines `pass_cost`."""
    widths = list_widths(plan.sequence_length)[::-1]
    ratio = compute_overflow_ratio(plan)
    batch_size = plan.sample_rate * unit_count
    # Entry i counts the sampled units that need widths[i] or more.
    means = batch_size * np.cumsum(histogram.shares[::-1]).clip(0, 1)
    survey_variances = (
        means * plan.sample_rate * (1 / histogram.sample_rate - 1)
        + np.arange(1, len(widths) + 1) * (batch_size * histogram.noise_deviation) ** 2
    )
    means[-1], survey_variances[-1] = batch_size, 0
    # The overflow rule removes an exponentially distributed number of rows with this mean.
    scale = 1 / math.log(ratio)
    deviations = np.sqrt(means * (1 - plan.sample_rate) + survey_variances + 2 * scale**2)
    capacities = np.ceil(means + scale + _MARGIN_DEVIATIONS * deviations)
    capacities = np.maximum.accumulate(capacities.clip(max=capacities[-1]))
    added_counts = np.diff(capacities, prepend=0)
    if added_counts @ widths >= unit_count * plan.sequence_length:
        return Layout(group_rows([plan.sequence_length] * unit_count, pass_cost), None)
    row_widths = np.repeat(widths, added_counts.astype(int)).tolist()
    return Layout(group_rows(row_widths, pass_cost), ratio)


def group_rows(row_widths: Sequence[int], pass_cost: int) -> tuple[Shape, ...]:
    """Return the shapes with the fewest tokens, if each shape counts as `pass_cost` more."""
    ascending_widths, counts = np.unique(np.array(row_widths, int), return_counts=True)
    widths, starts = ascending_widths[::-1].tolist(), [0, *counts[::-1].cumsum().tolist()]
    # Entry i has the lowest cost of the rows before starts[i], and its shapes.
    solutions: list[tuple[int, tuple[Shape, ...]]] = [(0, ())]
    for end in starts[1:]:
        solutions.append(
            min(
                (cost + pass_cost + (end - start) * width, (*shapes, Shape(end - start, width)))
                for (cost, shapes), start, width in zip(solutions, starts, widths, strict=False)
            )
        )
    return solutions[-1][1]


@functools.lru_cache(maxsize=1024)
def compute_overflow_ratio(plan: StepPlan) -> float:
    """Return the largest ratio at which overflow reveals no more than the Gaussian mechanism.

    It holds at every order, because another epsilon counts the step again at another order.
    """
    rate = plan.sample_rate
    if rate == 1:
        return 1 + _OVERFLOW_EXCESS_RANGE[0]
    # Costs grow with the order, so those above the overflow's largest log ratio need no check.
    max_divergence = max(math.log1p(rate * _OVERFLOW_EXCESS_RANGE[1]), -math.log1p(-rate))
    all_costs = (RenyiFilter(order, 0, 0).compute_cost(*plan[:2]) for order in ORDERS)
    costs = list(itertools.takewhile(lambda cost: cost < max_divergence, all_costs))
    orders = np.array(ORDERS[: len(costs)])

    def is_too_large(excess: float) -> bool:
        """Compare the Renyi divergences of overflow, in both directions, with `costs`.

        In the worst case, overflow has probability 1 with the unit and 1 / ratio without it.
        """
        for exponents in (orders, 1 - orders):
            log_moments = np.logaddexp(
                exponents * math.log1p(rate * excess),
                exponents * math.log1p(-rate) + math.log(excess),
            ) - math.log1p(excess)
            if (log_moments / (orders - 1) > costs).any():
                return True
        return False

    # The threshold is an upper bound, and a smaller ratio is the safe side.
    return 1 + 0.999 * find_threshold(is_too_large, *_OVERFLOW_EXCESS_RANGE)
