"""A Renyi filter: a privacy limit that holds even if the releases' parameters adapt.

The order follows from (epsilon, delta) alone, so it is fixed before any release. Choosing the best
order afterwards, as Opacus's accountants do, is valid only for parameters fixed in advance.
"""

import functools
import math
from collections.abc import Callable
from typing import NamedTuple

# A subsampled release with little noise is cheaper at a lower order. The filter takes the lowest
# order that leaves releases without sampling this share of what their best order would.
_ORDER_TOLERANCE = 0.9
ORDERS = range(2, 257)
_BISECTION_COUNT = 24
_NOISE_RANGE = (0.1, 1e6)


class RenyiFilter(NamedTuple):
    """Releases whose costs add up to at most `limit` are (`epsilon`, delta)-private together."""

    order: int
    limit: float
    epsilon: float

    def compute_cost(self, sample_rate: float, noise_multiplier: float) -> float:
        """Return the Renyi divergence of one Gaussian release over a Poisson sample."""
        order, variance = self.order, noise_multiplier**2
        if sample_rate == 1:
            return order / (2 * variance)
        # The binomial expansion, less its terms without noise, which add up to 1.
        exponents = [
            math.log(math.comb(order, count))
            + count * math.log(sample_rate)
            + (order - count) * math.log1p(-sample_rate)
            + (shift := (count**2 - count) / (2 * variance))
            + math.log(-math.expm1(-shift))
            for count in range(2, order + 1)
        ]
        peak = max(0.0, *exponents)
        excess = math.expm1(-peak) + sum(math.exp(exponent - peak) for exponent in exponents)
        return (peak + math.log1p(excess)) / (order - 1)

    def convert_to_epsilon(self, total_cost: float) -> float:
        """Return the epsilon of `total_cost`. Any cost above 0 starts at a constant."""
        return self.epsilon - self.limit + total_cost if total_cost else 0.0

    def convert_to_order(self, order: int) -> "RenyiFilter":
        """Return the filter of the same epsilon and delta at `order`. Its limit may be negative."""
        offset = self.limit - self.epsilon + math.log1p(-1 / self.order)
        delta = math.exp(offset * (self.order - 1)) / self.order
        return RenyiFilter(order, _compute_limit(self.epsilon, delta, order), self.epsilon)

    def find_noise_multiplier(self, sample_rate: float, max_cost: float) -> float:
        """Return the lowest noise multiplier, of 3 significant digits, within `max_cost`."""
        noise = find_threshold(
            lambda noise: self.compute_cost(sample_rate, noise) <= max_cost, *_NOISE_RANGE
        )
        return round_significant(noise, 3, math.ceil)


@functools.cache
def create_filter(epsilon: float, delta: float) -> RenyiFilter:
    limits = {order: _compute_limit(epsilon, delta, order) for order in ORDERS}
    best = max(limit / order for order, limit in limits.items())
    order = next(order for order in ORDERS if limits[order] / order >= _ORDER_TOLERANCE * best)
    return RenyiFilter(order, limits[order], epsilon)


def _compute_limit(epsilon: float, delta: float, order: int) -> float:
    """The conversion from Renyi DP is the one that Opacus uses."""
    return epsilon + math.log(delta * order) / (order - 1) - math.log1p(-1 / order)


def find_threshold(is_sufficient: Callable[[float], bool], low: float, high: float) -> float:
    """Return about the lowest sufficient value in a positive range, or `high` if there is none."""
    for _ in range(_BISECTION_COUNT):
        middle = math.sqrt(low * high)
        low, high = (low, middle) if is_sufficient(middle) else (middle, high)
    return high


def round_significant(value: float, digit_count: int, rounding: Callable[[float], int]) -> float:
    exponent = math.floor(math.log10(value)) + 1 - digit_count
    return float(f"{rounding(round(value / 10.0**exponent, 9))}e{exponent}")
