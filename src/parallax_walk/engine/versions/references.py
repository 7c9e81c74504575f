"""Selects the version against which the reports are judged."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.versions.evidence import (
    Evidence,
    pool_reports,
    replace_change,
    subtract_estimates,
)
from parallax_walk.engine.versions.review import get_unranked_best, is_private_source
from parallax_walk.protocol.versions import EvaluationReport, Review, Version, set_baseline


class Reference(NamedTuple):
    """`reports` and `evidence` compare the staged version with `review.baseline`."""

    review: Review
    reports: list[EvaluationReport]
    evidence: Evidence | None


def select_reference(
    manifest: Manifest, review: Review, published: Version, reports: Sequence[EvaluationReport]
) -> Reference:
    """Rank `best` and the baseline, if a change of the loss source left their order unknown.

    The better one takes both roles, except that no version before a rollback becomes the baseline.
    """
    review, reports = _select_stored_baseline(review, published, reports)
    evidence = pool_reports(manifest, reports, review.outlier_site)
    best = get_unranked_best(manifest, review)
    best_reports = [replace_change(item, "best_change") for item in reports] if best else []
    best_evidence = pool_reports(manifest, best_reports, review.outlier_site)
    if best is None or evidence is None or best_evidence is None:
        return Reference(review, reports, evidence)
    evidence = evidence._replace(best_change=best_evidence.change)
    min_change = min(evidence.change.value, best_evidence.change.value)
    if is_private_source(review.loss_source) and min_change > manifest.evaluation.max_loss_increase:
        # Both changes may be clipped, so their difference shows nothing.
        return Reference(review, reports, evidence)
    best_excess = subtract_estimates(evidence.change, best_evidence.change)
    if best_excess.value > best_excess.error:
        baseline = review.baseline or manifest.genesis.published
        return Reference(replace(review, best=baseline), reports, evidence)
    if best.step < review.rollback_step:
        return Reference(review, reports, evidence)
    return Reference(set_baseline(review, best if best.step else None), best_reports, best_evidence)


def _select_stored_baseline(
    review: Review, published: Version, reports: Sequence[EvaluationReport]
) -> tuple[Review, list[EvaluationReport]]:
    """A site that lacks the baseline's weights uses the published version, or else step 0.

    Its report counts only if no site had anything better.
    """
    steps = {item.baseline_step for item in reports if item.measurement}
    candidates = (review.baseline, published) if review.baseline else ()
    baseline = next((item for item in candidates if item.step in steps), None)
    if baseline != review.baseline:
        review = set_baseline(review, baseline)
    step = baseline.step if baseline else 0
    return review, [item for item in reports if item.baseline_step == step]
