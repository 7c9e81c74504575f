"""Combines the estimates of a few sites, one of which may have bad notes."""

import math
import statistics
from collections.abc import Sequence

from parallax_walk.protocol.versions import Estimate

# With fewer reports, one site could decide alone.
MIN_ROBUST_REPORT_COUNT = 3
# The standard deviation of a loss change between sites, assumed below this many reports.
TYPICAL_SITE_DEVIATION, MIN_DEVIATION_REPORT_COUNT = 0.15, 5
# An outlier is this many standard deviations of the others from their mean.
OUTLIER_DISTANCE, MIN_OUTLIER_DEVIATION = 5.0, 0.05


def winsorize_estimates(estimates: Sequence[Estimate]) -> list[Estimate]:
    """Replace the extreme values by their neighbors, so that no site moves the mean far."""
    if len(estimates) < MIN_ROBUST_REPORT_COUNT:
        return list(estimates)
    values = sorted(item.value for item in estimates)
    return [item._replace(value=min(max(item.value, values[1]), values[-2])) for item in estimates]


def drop_outlier(estimates: Sequence[Estimate]) -> list[Estimate]:
    """Unlike winsorizing, this leaves the mean of healthy but skewed sites unbiased."""
    if len(estimates) < MIN_ROBUST_REPORT_COUNT:
        return list(estimates)
    median = statistics.median(item.value for item in estimates)
    *others, farthest = sorted(estimates, key=lambda item: abs(item.value - median))
    values = [item.value for item in others]
    limit = OUTLIER_DISTANCE * max(MIN_OUTLIER_DEVIATION, statistics.stdev(values))
    return others if abs(farthest.value - statistics.fmean(values)) > limit else list(estimates)


def pool_estimates(estimates: Sequence[Estimate], member_count: int) -> Estimate:
    """Return the mean over the consortium's sites, of which `estimates` are a sample."""
    values, count = [item.value for item in estimates], len(estimates)
    weights = [1 / (item.error**2 + TYPICAL_SITE_DEVIATION**2) for item in estimates]
    noise = math.hypot(*(w * item.error for w, item in zip(weights, estimates, strict=True)))
    deviation = TYPICAL_SITE_DEVIATION
    if count >= MIN_DEVIATION_REPORT_COUNT:
        deviation = statistics.stdev(values)
    sampling_error = deviation * math.sqrt(max(0.0, 1 / count - 1 / member_count))
    return Estimate(
        statistics.fmean(values, weights), math.hypot(noise / sum(weights), sampling_error)
    )
