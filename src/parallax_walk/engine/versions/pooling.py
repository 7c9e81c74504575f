"""Combines the estimates of a few sites, one of which may have bad notes."""

import math
import statistics
from collections.abc import Sequence

from parallax_walk.evaluation.comparison import BASE_CHANGE_RADIUS, CHANGE_RADIUS
from parallax_walk.protocol.versions import Comparison, Estimate

# With fewer reports, one site could decide alone.
MIN_ROBUST_REPORT_COUNT = 3
# The standard deviation of a loss change between sites, assumed below this many reports.
TYPICAL_SITE_DEVIATION, MIN_DEVIATION_REPORT_COUNT = 0.15, 5
# An outlier is this many standard deviations of the others from their mean.
OUTLIER_DISTANCE, MIN_OUTLIER_DEVIATION = 5.0, 0.05
OUTLIER_RADIUS_SHARE = 0.7


def winsorize_estimates(estimates: Sequence[Estimate]) -> list[Estimate]:
    """Replace the extreme values by their neighbors, so that no site moves the mean far."""
    if len(estimates) < MIN_ROBUST_REPORT_COUNT:
        return list(estimates)
    values = sorted(item.value for item in estimates)
    return [item._replace(value=min(max(item.value, values[1]), values[-2])) for item in estimates]


def winsorize_comparisons(comparisons: Sequence[Comparison]) -> list[Comparison]:
    changes = winsorize_estimates([item.baseline_change for item in comparisons])
    base_changes = winsorize_estimates([item.base_change for item in comparisons])
    return [
        item._replace(baseline_change=change, base_change=base_change)
        for item, change, base_change in zip(comparisons, changes, base_changes, strict=True)
    ]


def drop_outlying_site(comparisons: Sequence[Comparison]) -> list[Comparison]:
    """Unlike winsorizing, this leaves the mean of healthy but skewed sites unbiased."""
    candidates = [
        _find_outlier([item.base_change for item in comparisons], BASE_CHANGE_RADIUS),
        _find_outlier([item.baseline_change for item in comparisons], CHANGE_RADIUS),
    ]
    outlier = next((index for index in candidates if index is not None), None)
    return [item for index, item in enumerate(comparisons) if index != outlier]


def _find_outlier(estimates: Sequence[Estimate], clipping_radius: float) -> int | None:
    values = {index: item.value for index, item in enumerate(estimates)}
    if len(values) < MIN_ROBUST_REPORT_COUNT:
        return None
    median = statistics.median(values.values())
    index = max(values, key=lambda index: abs(values[index] - median))
    distance = abs(values.pop(index) - statistics.fmean(values.values()))
    deviation = max(MIN_OUTLIER_DEVIATION, statistics.stdev(values.values()))
    # Clipping hides how far beyond the radius a site is.
    limit = min(OUTLIER_DISTANCE * deviation, OUTLIER_RADIUS_SHARE * clipping_radius)
    return index if distance > limit else None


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
