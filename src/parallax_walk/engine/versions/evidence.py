"""What the reports on one version say about the whole consortium."""

import math
import statistics
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from parallax_walk.config.evaluation import MIN_SITE_COUNT
from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.versions.planning import ERROR_MARGIN
from parallax_walk.engine.versions.pooling import (
    CHANGE_DEVIATION,
    LOSS_DEVIATION,
    find_outlier_site,
    pool_estimates,
)
from parallax_walk.engine.versions.review import count_members
from parallax_walk.evaluation.types import SITE_EXAMPLE_MARGIN
from parallax_walk.protocol.versions import AbstentionCause, Comparison, Estimate, EvaluationReport

# A string that two sites each have in this share of their notes is a template, not damage.
MIN_REPETITIVE_SHARE = 0.1
# A pooled `example_share` above this many standard errors shows examples.
POOLED_EXAMPLE_MARGIN = 3.0


class Evidence(NamedTuple):
    """Losses are means over all sites. Changes leave out `Review.outlier_site`."""

    loss: Estimate
    base_loss: Estimate | None
    accuracy: Estimate | None
    example_share: Estimate | None
    change: Estimate
    # The same without the site that gains most, and without the one that loses most.
    change_without_best: Estimate
    change_without_worst: Estimate
    worst_site: int
    worst_change: Estimate
    is_repetition_normal: bool
    # It counts once this version is the baseline, so damage cannot make its victim an outlier.
    outlier_site: int | None = None
    # The change from the best version, if that was measured.
    best_change: Estimate | None = None


def pool_reports(
    manifest: Manifest, reports: Sequence[EvaluationReport], outlier_site: int | None
) -> Evidence | None:
    """Return None if too few of `reports` have a comparison for one site not to decide alone."""
    comparisons = {item.site: item.comparison for item in reports if item.comparison}
    if comparisons and manifest.evaluation_texts:
        return _select_pinned_report(comparisons, count_members(manifest))
    site_count = _count_sites_with_notes(manifest, reports)
    if len(comparisons) < max(1, min(2, site_count)):
        return None
    items = list(comparisons.values())

    def pool_field(name: str, deviation: float) -> Estimate | None:
        sample = [item for item in items if getattr(item, name)]
        return _pool_comparisons(sample, name, site_count, deviation) if sample else None

    if len(comparisons) < MIN_SITE_COUNT:
        outlier_site = None
    ranked = sorted((c.change, site) for site, c in comparisons.items() if site != outlier_site)
    changes = [comparisons[site] for _, site in ranked]

    def pool_changes(sample: list[Comparison]) -> Estimate:
        remaining_count = site_count - (len(items) - len(sample))
        return _pool_comparisons(sample or changes, "change", remaining_count, CHANGE_DEVIATION)

    accuracy = pool_field("accuracy", CHANGE_DEVIATION)
    example_share = pool_field("example_share", CHANGE_DEVIATION)
    has_examples = accuracy is not None or (example_share is not None and example_share.value > 0.5)
    losses = {site: item.loss for site, item in comparisons.items()}
    return Evidence(
        loss=_pool_comparisons(items, "loss", site_count, LOSS_DEVIATION),
        base_loss=pool_field("base_loss", LOSS_DEVIATION),
        accuracy=accuracy,
        example_share=example_share,
        change=pool_changes(changes),
        change_without_best=pool_changes(changes[1:]),
        change_without_worst=pool_changes(changes[:-1]),
        worst_site=ranked[-1][1],
        worst_change=changes[-1].change,
        is_repetition_normal=_is_repetition_normal(items, site_count),
        outlier_site=find_outlier_site(losses, has_examples),
    )


def detect_examples(manifest: Manifest, reports: Sequence[EvaluationReport]) -> bool | None:
    """Return whether the `example_share` values show examples, or None if too few have one."""
    measurements = [item.measurement for item in reports if item.measurement]
    shares = [item.example_share for item in measurements if item.example_share]
    site_count = _count_sites_with_notes(manifest, reports)
    if len(shares) < max(1, min(2, site_count)):
        return None
    pooled = pool_estimates(shares, [None] * len(shares), site_count, CHANGE_DEVIATION)
    return pooled.value > POOLED_EXAMPLE_MARGIN * pooled.error or any(
        item.value > SITE_EXAMPLE_MARGIN * item.error for item in shares
    )


def replace_change(report: EvaluationReport, name: str) -> EvaluationReport:
    """Return `report` with the field `name` of its comparison as its only change."""
    if report.measurement is None:
        return report
    comparison = None
    if (item := report.comparison) and (change := getattr(item, name)):
        comparison = replace(item, change=change)
    measurement = replace(report.measurement, comparison=comparison, distance=None)
    return replace(report, measurement=measurement)


def compute_lower_bound(estimate: Estimate) -> float:
    return estimate.value - ERROR_MARGIN * estimate.error


def compute_upper_bound(estimate: Estimate) -> float:
    return estimate.value + ERROR_MARGIN * estimate.error


def subtract_estimates(first: Estimate, second: Estimate) -> Estimate:
    error = math.hypot(first.error, second.error)
    return Estimate(round(first.value - second.value, 4), round(error, 4))


def _count_sites_with_notes(manifest: Manifest, reports: Sequence[EvaluationReport]) -> int:
    causes = [item.measurement.abstention_cause for item in reports if item.measurement]
    return count_members(manifest) - causes.count(AbstentionCause.NO_NOTES)


def _pool_comparisons(
    sample: list[Comparison], name: str, site_count: int, deviation: float
) -> Estimate:
    estimates = [getattr(item, name) for item in sample]
    return pool_estimates(estimates, [item.unit_count for item in sample], site_count, deviation)


def _select_pinned_report(comparisons: dict[int, Comparison], member_count: int) -> Evidence:
    """All sites score the same texts, and the quantity is the loss on exactly those."""
    change, site = statistics.median_high((c.change.value, s) for s, c in comparisons.items())
    item, exact_change = comparisons[site], Estimate(change, 0.0)
    items = list(comparisons.values())
    site_count = member_count - sum(other.repetitive_share is None for other in items)
    return Evidence(
        loss=Estimate(item.loss.value, 0.0),
        base_loss=item.base_loss and Estimate(item.base_loss.value, 0.0),
        accuracy=item.accuracy,
        example_share=None,
        change=exact_change,
        change_without_best=exact_change,
        change_without_worst=exact_change,
        worst_site=site,
        worst_change=exact_change,
        is_repetition_normal=_is_repetition_normal(items, site_count),
    )


def _is_repetition_normal(comparisons: list[Comparison], site_count: int) -> bool:
    count = sum(_is_share_common(item.repetitive_share) for item in comparisons)
    return count >= max(1, min(2, site_count)) or any(
        _is_share_common(item.pinned_repetitive_share) for item in comparisons
    )


def _is_share_common(share: Estimate | None) -> bool:
    return share is not None and share.value > MIN_REPETITIVE_SHARE
