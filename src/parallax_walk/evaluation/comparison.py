"""Turns the losses of privacy units under three models into one site's `Comparison`.

A unit's loss varies far more between units than between models, so a paired difference needs a
narrower range, and with it less noise, than a loss does.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from parallax_walk.protocol.versions import Comparison, Estimate

Values = NDArray[np.float64]

CHANGE_RADIUS, BASE_CHANGE_RADIUS, BASE_LOSS_RADIUS = 1.0, 2.0, 3.5
# The first versions can be far from the base model, by an amount that nothing predicts.
FIRST_BASE_CHANGE_RADIUS = 5.0


class Statistic(NamedTuple):
    """A mean over units of a value that is clipped to `center` +- `radius`."""

    center: float
    radius: float
    # Its part of the squared sensitivity, relative to the other statistics of the release.
    weight: float
    # The assumed standard deviation between units. Measuring it would cost privacy.
    unit_deviation: float


class Statistics(NamedTuple):
    """The fields are those of `Comparison`."""

    baseline_change: Statistic
    base_change: Statistic
    base_loss: Statistic | None
    string_share: Statistic | None


def select_statistics(
    expected_base_change: float | None, base_reference_loss: float, has_string: bool
) -> Statistics:
    """Return the ranges and weights of a release. They depend on public values alone."""
    base_radius = BASE_CHANGE_RADIUS if expected_base_change else FIRST_BASE_CHANGE_RADIUS
    return Statistics(
        Statistic(0.0, CHANGE_RADIUS, 2.0, 0.25),
        Statistic(expected_base_change or 0.0, base_radius, 1.0, 0.4),
        Statistic(base_reference_loss, BASE_LOSS_RADIUS, 3.0, 0.8)
        if expected_base_change is None
        else None,
        Statistic(0.5, 0.5, 1.0, 0.3) if has_string else None,
    )


def compute_noise_deviation(
    statistics: Statistics, statistic: Statistic, noise_multiplier: float, unit_count: int
) -> float:
    """Scaled by these, a unit's clipped values form a vector of norm at most 1."""
    total_weight = sum(item.weight for item in statistics if item)
    scale = math.sqrt(total_weight / statistic.weight)
    return noise_multiplier * scale * statistic.radius / unit_count


def release_comparison(
    statistics: Statistics, columns: Sequence[Values], noise_multiplier: float, noise: Values
) -> Comparison:
    """Return the noisy clipped means. `columns` and standard normal `noise` follow the fields.

    A unit without a value, which is NaN, counts as the center.
    """

    def release_mean(statistic: Statistic | None, values: Values, draw: float) -> Estimate | None:
        if statistic is None:
            return None
        offsets = np.nan_to_num(values - statistic.center).clip(-statistic.radius, statistic.radius)
        deviation = compute_noise_deviation(statistics, statistic, noise_multiplier, len(values))
        mean = statistic.center + float(offsets.mean()) + deviation * float(draw)
        error = math.hypot(deviation, statistic.unit_deviation / math.sqrt(len(values)))
        # Rounding discards the low bits, which reveal the input of a floating-point mechanism.
        return Estimate(round(mean, 4), round(error, 4))

    change, base_change, base_loss, share = map(release_mean, statistics, columns, noise)
    assert change is not None and base_change is not None
    return Comparison(change, base_change, base_loss, share)


def compute_exact_comparison(statistics: Statistics, columns: Sequence[Values]) -> Comparison:
    """Return the plain means, for public texts."""
    change, base_change, base_loss, share = (
        Estimate(round(float(np.nanmean(values)), 4), 0.0) for values in columns
    )
    return Comparison(
        change,
        base_change,
        base_loss if statistics.base_loss else None,
        share if statistics.string_share else None,
    )
