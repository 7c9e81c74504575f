"""The batch shapes of a private step, fixed before sampling, and the rule for overflow.

A unit's own notes select its shape, because a gradient is rounded differently in another one.
docs/private-step.md proves that the rule adds nothing to the Renyi divergence of a step.
"""

import bisect
import functools
import itertools
import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from parallax_walk.training.privacy.accountant import ORDERS, RenyiFilter, find_threshold

# The spare rows of each shape, in standard deviations: see journal/fixed-shapes.md.
_MARGIN_DEVIATIONS = 2.0
# The range of the overflow ratio less 1. At its lower end, no layout can overflow.
_OVERFLOW_EXCESS_RANGE = (1e-12, 1000.0)
# A row of several notes has at most this multiple of the sequence length, and this many notes.
MAX_ROW_LENGTH_RATIO = 4
MAX_ROW_NOTE_COUNT = 16
# Rows are packed if at least this share of the units has further notes to fill them with.
_MIN_PACKED_SHARE = 0.1


class StepPlan(NamedTuple):
    """The public parameters of a step."""

    sample_rate: float
    noise_multiplier: float
    sequence_length: int
    # The mean number of notes that a unit's row should have room for. With 0, a row has one note.
    note_count: float = 0.0
    # The order at which the budget's filter counts costs.
    renyi_order: int = 2


class UnitSize(NamedTuple):
    """Both values are 0 for a unit without a readable note."""

    # The labels of the first note that is drawn.
    first_length: int
    # An estimate for all notes of the unit.
    total_length: int


class LengthHistogram(NamedTuple):
    """Noisy estimates of the share of units whose `UnitSize` needs each of `list_widths`."""

    first_shares: list[float]
    total_shares: list[float]
    # The standard deviation of each share's noise.
    noise_deviation: float
    # The sample rate of the survey.
    sample_rate: float
    # Whether any unit may have got longer notes since the survey.
    is_stale: bool = False


class Shape(NamedTuple):
    row_count: int
    width: int


class Layout(NamedTuple):
    """`shapes` have strictly ascending widths."""

    shapes: tuple[Shape, ...]
    # The factor by which one more unit may raise the probability that its shape overflows. None
    # if there is a row for every unit of the site.
    overflow_ratio: float | None
    # The width that a unit with enough notes gets at least. None if a row has one note.
    packed_length: int | None = None
    # The estimated mean number of notes in a unit's row.
    note_count: float = 1.0

    @property
    def token_count(self) -> int:
        return sum(shape.row_count * shape.width for shape in self.shapes)

    def get_shape_index(self, size: UnitSize) -> int:
        length = max(size.first_length, min(size.total_length, self.packed_length or 0))
        return bisect.bisect_left(self.shapes, length, key=lambda shape: shape.width)

    def compute_overflow_probability(self, shape: Shape, unit_count: int) -> float:
        """Return 1 if the units do not fit. It falls by `overflow_ratio` with each spare row."""
        if self.overflow_ratio is None:
            return 0.0
        return self.overflow_ratio ** -max(0, shape.row_count - unit_count + 1)


def list_widths(sequence_length: int) -> list[int]:
    """Return multiples of 8, at most 4 per octave. Kernel caches grow with each distinct shape."""
    widths = [8]
    while widths[-1] < MAX_ROW_LENGTH_RATIO * sequence_length:
        widths.append(widths[-1] + max(8, 1 << widths[-1].bit_length() - 3))
    return sorted({*widths[:-1], sequence_length, MAX_ROW_LENGTH_RATIO * sequence_length})


def plan_layout(
    plan: StepPlan, unit_count: int, histogram: LengthHistogram, pass_cost: int, max_width: int
) -> Layout:
    """Return the shapes with the fewest tokens, if each shape counts as `pass_cost` more.

    Each holds its units in about 97% of the samples. A packed row has at most `max_width` tokens.
    """
    all_widths = np.array(list_widths(plan.sequence_length))
    packed_length, note_count, longer_shares = _plan_packing(plan, all_widths, histogram, max_width)
    widths = all_widths[all_widths <= max(plan.sequence_length, packed_length or 0)].tolist()
    ratio, batch_size = compute_overflow_ratio(plan), plan.sample_rate * unit_count
    # The overflow rule removes an exponentially distributed number of rows with this mean.
    scale = 1 / math.log(ratio)
    bounds = [*longer_shares[: len(widths)].tolist(), 0.0]

    def create_shape(start: int, end: int) -> Shape:
        """Return the shape for the units that need one of `widths[start:end]`."""
        mean = batch_size * (bounds[start] - bounds[end])
        variance = mean * (1 - plan.sample_rate) + 2 * scale**2
        if end - start < len(widths):
            variance += mean * plan.sample_rate * (1 / histogram.sample_rate - 1)
            variance += (end - start) * (batch_size * histogram.noise_deviation) ** 2
        return Shape(math.ceil(mean + scale + _MARGIN_DEVIATIONS * variance**0.5), widths[end - 1])

    # Entry i has the lowest cost of the units that need less than widths[i], and its shapes.
    solutions: list[tuple[int, tuple[Shape, ...]]] = [(0, ())]
    for end in range(1, len(widths) + 1):
        last_shapes = [create_shape(start, end) for start in range(end)]
        solutions.append(
            min(
                (cost + pass_cost + shape.row_count * shape.width, (*shapes, shape))
                for (cost, shapes), shape in zip(solutions, last_shapes, strict=True)
            )
        )
    # One shape holds the units whatever their lengths are.
    shapes = (create_shape(0, len(widths)),) if histogram.is_stale else solutions[-1][1]
    layout = Layout(shapes, ratio, packed_length, note_count)
    if layout.token_count >= unit_count * widths[-1]:
        return layout._replace(shapes=(Shape(unit_count, widths[-1]),), overflow_ratio=None)
    return layout


def _plan_packing(
    plan: StepPlan, widths: NDArray[np.int64], histogram: LengthHistogram, max_width: int
) -> tuple[int | None, float, NDArray[np.float64]]:
    """Return the last two fields of Layout, and the share of units that need each width or more."""
    first, total = map(_accumulate_shares, (histogram.first_shares, histogram.total_shares))
    first[widths > plan.sequence_length] = 0
    noise = 3 * histogram.noise_deviation * math.sqrt(2 * len(widths))
    is_useful = (total - first).max() > _MIN_PACKED_SHARE + noise
    if not plan.note_count or not is_useful or plan.sequence_length > max_width:
        return None, 1.0, first
    total, increments = np.maximum(first, total), np.diff(widths, prepend=0)
    # Entry i has the mean number of notes in a row if `packed_length` is widths[i].
    note_counts = 1 + ((total - first) * increments).cumsum() / (first @ increments)
    is_allowed = (note_counts <= plan.note_count) & (total > _MIN_PACKED_SHARE)
    index = max(0, int((is_allowed & (widths <= max_width)).sum()) - 1)
    longer_shares = np.where(widths <= widths[index], total, first)
    return int(widths[index]), float(note_counts[index]), longer_shares


def _accumulate_shares(shares: list[float]) -> NDArray[np.float64]:
    """Return the share of each bin and all later ones, which starts at 1 and never rises."""
    sums = np.maximum.accumulate(np.cumsum(shares[::-1]).clip(0, 1))[::-1]
    sums[0] = 1
    return sums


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
