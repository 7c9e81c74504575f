"""The rule that publishes or holds a staged version. It is a pure function of the reports.

journal/version-evaluation.md has the measurements behind the constants.
"""

import math
import statistics
from collections.abc import Sequence
from typing import NamedTuple

from blake3 import blake3
from msgspec.structs import replace

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.versions.pooling import (
    MIN_ROBUST_REPORT_COUNT,
    drop_outlying_site,
    pool_estimates,
    winsorize_comparisons,
    winsorize_estimates,
)
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import (
    Comparison,
    Estimate,
    EvaluationReport,
    HeldVersion,
    HoldCause,
    Measurement,
    Review,
    Version,
)

HELD_OUT_SOURCE = "held-out notes"
MAX_LISTED_HELD_COUNT = 4
# A limit counts as exceeded, or as met, only by this many standard errors.
ERROR_MARGIN = 2.0
# A string that two sites each have in this share of their notes is a template, not damage.
MIN_TEMPLATE_SHARE = 0.1


class Verdict(NamedTuple):
    review: Review
    # The staged version with its loss, or None if it is held.
    published: Version | None


def get_loss_source(manifest: Manifest) -> str:
    if not manifest.evaluation_texts:
        return HELD_OUT_SOURCE
    digest = blake3("\0".join(manifest.evaluation_texts).encode())
    return f"texts {digest.hexdigest(length=4)}"


def is_verdict_pending(record: Record) -> bool:
    held = record.review.held
    return record.staged.step > max(record.published.step, held[-1].step if held else 0)


def is_damage_lasting(manifest: Manifest, record: Record) -> bool:
    return record.review.consecutive_held_count >= manifest.evaluation.max_held_count


def is_walk_paused(manifest: Manifest, record: Record) -> bool:
    """Return whether no visit may follow `record`."""
    return manifest.walk.paused or is_damage_lasting(manifest, record)


def get_expected_base_change(review: Review, loss_source: str) -> float | None:
    """Return the baseline's loss minus the base model's, or None if either is unknown."""
    initial, baseline = review.initial, review.baseline or review.initial
    if initial is None or baseline is None or initial.loss_source != loss_source:
        return None
    if baseline.loss_source != loss_source:
        return 0.0
    return (baseline.held_out_loss or 0.0) - (initial.held_out_loss or 0.0)


def judge_version(
    manifest: Manifest, record: Record, reports: Sequence[EvaluationReport]
) -> Verdict:
    """Decide on `record.staged`. At least one of `reports` must have a measurement."""
    review, source = record.review, get_loss_source(manifest)
    # Sites that lack the baseline's weights compare with step 0, and count only if all do.
    baseline_step = max(item.baseline_step for item in reports if item.measurement)
    measurements = [
        r.measurement for r in reports if r.measurement and r.baseline_step == baseline_step
    ]
    if baseline_step == 0:
        review = replace(review, baseline=None)
    comparisons = [item.comparison for item in measurements if item.comparison]
    # All sites have the same pinned texts, so their reports are no sample.
    member_count = 1 if manifest.evaluation_texts else sum(not s.removed for s in manifest.sites)
    review = _set_initial_loss(manifest, review, comparisons, member_count)

    def pool_changes(sample: list[Comparison]) -> tuple[Estimate, Estimate]:
        """Return the change from the baseline and that from the base model."""
        change = pool_estimates([item.baseline_change for item in sample], member_count)
        base_change = pool_estimates([item.base_change for item in sample], member_count)
        return change, _combine_estimates(review, source, change, base_change)

    version = record.staged
    changes = pool_changes(winsorize_comparisons(comparisons)) if comparisons else (None, None)
    if damage := _find_damage(manifest, review, measurements, *changes):
        held = HeldVersion(version.step, damage[0], round(damage[1], 3), baseline_step)
        review = replace(
            review,
            held=(*review.held, held)[-MAX_LISTED_HELD_COUNT:],
            consecutive_held_count=review.consecutive_held_count + 1,
        )
        return Verdict(review, None)
    if comparisons and review.initial and review.initial.loss_source == source:
        change, base_change = pool_changes(drop_outlying_site(comparisons))
        loss = (review.initial.held_out_loss or 0.0) + base_change.value
        version = _set_loss(version, Estimate(loss, base_change.error), source)
        baseline = review.baseline or review.initial
        if baseline.loss_source != source:
            baseline = _set_loss(baseline, Estimate(loss - change.value, change.error), source)
        baseline = _select_best(source, baseline, version)
        best = _select_best(source, review.best, review.initial, baseline)
        review = replace(review, baseline=baseline, best=best)
    reference_loss = statistics.median(item.reference_loss for item in measurements)
    return Verdict(
        replace(review, reference_loss=reference_loss, consecutive_held_count=0), version
    )


def _find_damage(
    manifest: Manifest,
    review: Review,
    measurements: list[Measurement],
    change: Estimate | None,
    base_change: Estimate | None,
) -> tuple[HoldCause, float] | None:
    limits = manifest.evaluation
    comparisons = [item.comparison for item in measurements if item.comparison]
    repetition = statistics.median_high(item.repetition for item in measurements)
    shares = [_get_lower_bound(item.string_share) for item in comparisons if item.string_share]
    is_template = sum(share > MIN_TEMPLATE_SHARE for share in shares) >= 2
    if base_change and _get_lower_bound(base_change) > limits.max_loss_increase / 2:
        return HoldCause.WORSE_THAN_BASE, base_change.value
    if repetition > limits.max_repetition and not is_template:
        return HoldCause.REPETITION, repetition
    if change and _get_lower_bound(change) > limits.max_loss_increase:
        return HoldCause.WORSE_THAN_BEST, change.value
    # Healthy training on narrow text raises the reference loss without bound, so the notes
    # overrule it.
    is_cleared = (
        change is not None
        and len(comparisons) >= MIN_ROBUST_REPORT_COUNT
        and change.value + ERROR_MARGIN * change.error < limits.max_loss_increase
    )
    increase = statistics.median_high(
        item.reference_loss - max(item.base_reference_loss, review.reference_loss or 0.0)
        for item in measurements
    )
    if increase > limits.max_reference_loss_increase and not is_cleared:
        return HoldCause.REFERENCE_LOSS, increase
    return None


def _set_initial_loss(
    manifest: Manifest, review: Review, comparisons: list[Comparison], member_count: int
) -> Review:
    """The base model's loss is measured once, so its error is the same offset in every loss."""
    losses = [item.base_loss for item in comparisons if item.base_loss]
    if not losses:
        return review
    loss = pool_estimates(winsorize_estimates(losses), member_count)._replace(error=0.0)
    initial = _set_loss(manifest.genesis.published, loss, get_loss_source(manifest))
    return replace(review, initial=initial)


def _combine_estimates(
    review: Review, source: str, change: Estimate, base_change: Estimate
) -> Estimate:
    """Improve `base_change` with the more precise `change`, whose errors alone would add up."""
    baseline = review.baseline
    if baseline is not None and baseline.loss_source != source:
        return base_change
    chained = (get_expected_base_change(review, source) or 0.0) + change.value
    # A unit's change is clipped, which biases a large mean toward zero.
    variance = change.error**2 + change.value**4 / 4
    variance += (baseline.loss_error or 0.0) ** 2 if baseline else 0.0
    weight = base_change.error**2 / (base_change.error**2 + variance or 1.0)
    return Estimate(
        base_change.value + weight * (chained - base_change.value),
        base_change.error * math.sqrt(1 - weight),
    )


def _get_lower_bound(estimate: Estimate) -> float:
    return estimate.value - ERROR_MARGIN * estimate.error


def _set_loss(version: Version, loss: Estimate, source: str) -> Version:
    return replace(
        version,
        held_out_loss=round(loss.value, 4),
        loss_error=round(loss.error, 4),
        loss_source=source,
    )


def _select_best(source: str, *versions: Version | None) -> Version:
    scored = [item for item in versions if item is not None and item.loss_source == source]
    return min(scored, key=lambda item: item.held_out_loss or 0.0)
