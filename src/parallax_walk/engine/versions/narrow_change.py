"""Selects between the two private estimates of a change of plain text.

The full change covers large changes of single notes, but has five times the noise of the narrow
one. Their difference estimates what the narrow change misses.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.versions.evidence import (
    Evidence,
    pool_reports,
    replace_change,
    subtract_estimates,
)
from parallax_walk.protocol.versions import EvaluationReport, Review

# The narrow change decides while the difference is within this many standard errors.
MAX_SCORE = 3.0
# The upper limit instead, if the version may be worse than the baseline.
MAX_RISE_SCORE = 1.25
# A higher score is added to the next one, as in a cumulative sum test. The cap lets a healed walk
# resume.
SCORE_DECAY, MAX_INHERITED_SCORE = 0.75, 3.0
# Shares of `evaluation.max_loss_increase`. A narrow change above the first exceeds the limit if its
# notes rose by twice the clip. A higher full change then decides, if its error is below the second.
MAX_NARROW_RISE_SHARE, MAX_FULL_ERROR_SHARE = 0.5, 0.45


def select_change(
    manifest: Manifest, review: Review, reports: Sequence[EvaluationReport], evidence: Evidence
) -> tuple[Review, Evidence]:
    """Return `evidence` with the narrow change, unless the reports suggest large changes."""
    narrow_reports = [replace_change(item, "narrow_change") for item in reports]
    narrow = pool_reports(manifest, narrow_reports, review.outlier_site)
    if narrow is None or not review.is_plain_text:
        return review, evidence
    difference = subtract_estimates(evidence.change, narrow.change)
    score = review.large_rise_score + difference.value / difference.error
    is_gain = evidence.change.value < 0 and not review.large_rise_score
    if score > (MAX_SCORE if is_gain else MAX_RISE_SCORE):
        score = min(MAX_INHERITED_SCORE, round(score - SCORE_DECAY, 2))
        return replace(review, large_rise_score=score), evidence
    limit = manifest.evaluation.max_loss_increase
    may_be_clipped = (
        evidence.change.value > narrow.change.value > MAX_NARROW_RISE_SHARE * limit
        and evidence.change.error < MAX_FULL_ERROR_SHARE * limit
    )
    if score >= -MAX_SCORE and not may_be_clipped:
        evidence = evidence._replace(
            change=narrow.change,
            change_without_best=narrow.change_without_best,
            change_without_worst=narrow.change_without_worst,
            full_change=evidence.change,
        )
    return replace(review, large_rise_score=0.0), evidence
