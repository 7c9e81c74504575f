"""Combines the estimates of a few sites into one for the consortium."""

import math
import statistics
from collections.abc import Mapping, Sequence

from parallax_walk.config.evaluation import MIN_SITE_COUNT
from parallax_walk.protocol.versions import Estimate

# The standard deviations between sites that are assumed before any report. They count as much as
# PRIOR_REPORT_COUNT reports.
LOSS_DEVIATION, CHANGE_DEVIATION, PRIOR_REPORT_COUNT = 0.5, 0.15, 2
# For the weights, a site's units are taken to vary this many times as much as sites do.
UNIT_DEVIATION_FACTOR = 2.0
# An outlier's loss is this many nats from the others' mean. A label that the model has yet to
# learn must not make one, so examples need more.
TEXT_OUTLIER_DISTANCE, EXAMPLE_OUTLIER_DISTANCE = 1.5, 4.0
# It is also this many of their standard deviations away, and beyond both by its own errors.
OUTLIER_DEVIATION_COUNT, OUTLIER_ERROR_COUNT = 4.0, 2.0


def pool_estimates(
    estimates: Sequence[Estimate],
    unit_counts: Sequence[int | None],
    site_count: int,
    prior_deviation: float,
) -> Estimate:
    """Estimate the plain mean over `site_count` sites, of which `estimates` are a random sample.

    A noisy report gets less weight. The error covers the reports' own errors, and every difference
    between a site's weight and its share, which includes the sites without a report.

    An error that was measured grows with the loss, and as a weight it would bias the mean downward.
    Such a report has a unit count, from which its weight follows.
    """
    values, count = [item.value for item in estimates], len(estimates)
    site_count = max(site_count, count)
    noise_variance = statistics.fmean(item.error**2 for item in estimates)
    squares = max(0.0, count * statistics.pvariance(values) - (count - 1) * noise_variance)
    site_variance = (squares + PRIOR_REPORT_COUNT * prior_deviation**2) / (
        count - 1 + PRIOR_REPORT_COUNT
    )
    unit_variance = (UNIT_DEVIATION_FACTOR * prior_deviation) ** 2
    precisions = [
        1 / (site_variance + (unit_variance / unit_count if unit_count else item.error**2))
        for item, unit_count in zip(estimates, unit_counts, strict=True)
    ]
    weights = [precision / sum(precisions) for precision in precisions]
    variance = site_variance * (site_count - count) / site_count**2
    for weight, item in zip(weights, estimates, strict=True):
        variance += (weight * item.error) ** 2 + site_variance * (weight - 1 / site_count) ** 2
    return Estimate(round(statistics.fmean(values, weights), 4), round(math.sqrt(variance), 4))


def find_outlier_site(losses: Mapping[int, Estimate], has_examples: bool) -> int | None:
    """Return the one site whose loss is unlike all others', if there is one."""
    if len(losses) < MIN_SITE_COUNT:
        return None
    median = statistics.median(item.value for item in losses.values())
    site = max(losses, key=lambda site: abs(losses[site].value - median))
    others = [item.value for other_site, item in losses.items() if other_site != site]
    limit = EXAMPLE_OUTLIER_DISTANCE if has_examples else TEXT_OUTLIER_DISTANCE
    limit = max(limit, OUTLIER_DEVIATION_COUNT * statistics.stdev(others))
    limit += OUTLIER_ERROR_COUNT * losses[site].error
    return site if abs(losses[site].value - statistics.fmean(others)) > limit else None
