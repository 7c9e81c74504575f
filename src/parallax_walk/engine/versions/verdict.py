"""The rule that publishes or holds a staged version. It is a pure function of the reports.

A version is published only on evidence that it is within the limit of the baseline, and the
baseline changes only on evidence that a version is better, so slow damage cannot add up.
"""

import math
import statistics
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.versions.evidence import (
    Evidence,
    compute_lower_bound,
    compute_upper_bound,
    detect_examples,
    subtract_estimates,
)
from parallax_walk.engine.versions.governance import is_withdrawn
from parallax_walk.engine.versions.planning import (
    ERROR_MARGIN,
    compute_next_measurement_step,
    get_max_distance,
)
from parallax_walk.engine.versions.references import select_reference
from parallax_walk.engine.versions.review import (
    count_members,
    count_updates_at,
    get_review,
    get_unranked_best,
    is_private_source,
)
from parallax_walk.evaluation.types import MIN_CHANGE_RADIUS
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import (
    Abstention,
    AbstentionCause,
    Estimate,
    EvaluationReport,
    HeldVersion,
    HoldCause,
    Review,
    Version,
    forget_damage,
    set_baseline,
)

MAX_LISTED_COUNT = 4
# A version becomes the baseline if its loss is lower by this many standard errors.
IMPROVEMENT_MARGIN = 2.5
# After this many severely damaged versions, measurements are paced again.
MAX_UNPACED_COUNT = 3
# A private change above this share of its clipping radius stands for any larger one.
SATURATED_RADIUS_SHARE = 0.75
# With privacy, this rise of the loss of plain text is always severe.
SEVERE_TEXT_DECLINE = 0.75
# Multiples of `evaluation.max_loss_increase`: the limit at any one site, and the limit above the
# base model, which is also what the other sites may lose if one site makes a version the best.
SITE_LIMIT_FACTOR, NARROW_LIMIT_FACTOR = 4.0, 0.5


class PublicationDecision(NamedTuple):
    review: Review
    # The staged version with its evidence, or None if it is held.
    published: Version | None


def judge_version(
    manifest: Manifest,
    record: Record,
    reports: Sequence[EvaluationReport],
    trainable_count: int = 0,
    missing_sites: Sequence[int] = (),
) -> PublicationDecision:
    """Decide on `record.staged`. At least one of `reports` must have a measurement.

    The evaluators were drawn from `trainable_count` sites, or from all members if that is 0.
    `missing_sites` sent no report, and are recorded as abstentions if too few sites contributed.
    """
    review = _record_costs(manifest, record, reports, trainable_count or count_members(manifest))
    review, reports, evidence = select_reference(manifest, review, record.published, reports)
    measurements = [item.measurement for item in reports if item.measurement]
    distances = [item.distance for item in measurements if item.distance is not None]
    has_examples = detect_examples(manifest, reports)
    distance = math.inf
    if distances and has_examples is False:
        distance = statistics.median_high(distances)
    if has_examples and review.is_plain_text:
        review = replace(review, may_have_new_examples=True)
    version = replace(
        record.staged, loss_source=review.loss_source, outlier_site=review.outlier_site
    )
    baseline_step = review.baseline.step if review.baseline else 0
    held = HeldVersion(version.step, HoldCause.UNVERIFIED, 0.0, baseline_step)
    if evidence:
        review = _record_first_evidence(manifest, review, evidence, bool(has_examples))
        version = _set_loss(version, evidence.loss, evidence.accuracy)
        held = replace(held, value=evidence.change.value, error=evidence.change.error)
        repetition = statistics.median_high(item.repetition for item in measurements)
        if damage := _find_damage(manifest, review, evidence, repetition, held):
            return _hold_damaged_version(manifest, review, evidence, damage, record.published)
        for report in reports:
            if report.measurement and report.measurement.has_unmeasured_examples:
                return _hold_version(review, replace(held, site=report.site))
        limit = manifest.evaluation.max_loss_increase - review.baseline_regret
        bound = evidence.change.value + _compute_publication_margin(review) * evidence.change.error
        if max(bound, evidence.change_without_best.value) <= limit:
            version = replace(
                version,
                compared_step=baseline_step,
                change=evidence.change,
                outlier_site=evidence.outlier_site,
            )
            review = _rank_former_best(_select_best(manifest, review, version, evidence))
            return _publish_version(review, version)
        review = _count_failed_check(review, evidence.change, limit)
    if distance <= get_max_distance(manifest, review):
        version = replace(version, compared_step=baseline_step)
        return _publish_close_version(review, version, distance)
    if evidence is None and has_examples is None:
        review = _record_missing_sites(review, missing_sites)
        if distances and statistics.median_high(distances) <= get_max_distance(manifest, review):
            held = replace(held, is_close=True)
    return _hold_version(review, held)


def hold_withdrawn_version(review: Review, version: Version) -> Review:
    """Publishing it would stop the reads of the newest version."""
    baseline_step = review.baseline.step if review.baseline else 0
    held = HeldVersion(version.step, HoldCause.WITHDRAWN, 0.0, baseline_step)
    return _hold_version(review, held).review


def _record_missing_sites(review: Review, sites: Sequence[int]) -> Review:
    """At least one of `sites` is listed, because an idle walk's retry depends on that."""
    missing = [Abstention(site, AbstentionCause.NO_REPORT) for site in sites]
    others = [item for item in review.abstentions if item.cause != AbstentionCause.NO_REPORT]
    abstentions = (*others[: MAX_LISTED_COUNT - bool(missing)], *missing)
    return replace(review, abstentions=abstentions[:MAX_LISTED_COUNT])


def _compute_publication_margin(review: Review) -> float:
    """Return a number of standard errors whose tail probability falls with each failed check.

    The probabilities then have a bounded sum, however often lasting damage is measured.
    """
    normal = statistics.NormalDist()
    return -normal.inv_cdf(normal.cdf(-ERROR_MARGIN) / (1 + review.failed_check_count) ** 2)


def _count_failed_check(review: Review, change: Estimate, limit: float) -> Review:
    """A change that only the wider margin holds halves the count, so that a healed walk resumes."""
    if compute_upper_bound(change) <= limit:
        return replace(review, failed_check_count=review.failed_check_count // 2)
    return replace(review, failed_check_count=review.failed_check_count + (change.value > limit))


def _publish_close_version(
    review: Review, version: Version, distance: float
) -> PublicationDecision:
    """Its distance may be all gain, and later versions must be within the limit of it too."""
    gain = distance + math.sqrt(distance)
    if review.verified and review.verified.change:
        version = replace(version, compared_step=review.verified.step)
        gain += _compute_gain(review.verified.change)
    review = replace(review, baseline_regret=max(review.baseline_regret, round(gain, 4)))
    return _publish_version(review, replace(version, distance=distance))


def _record_costs(
    manifest: Manifest, record: Record, reports: Sequence[EvaluationReport], candidate_count: int
) -> Review:
    review = get_review(manifest, record)
    causes = {
        item.site: item.measurement.abstention_cause if item.measurement else AbstentionCause.FAILED
        for item in reports
    }
    measurements = [item.measurement for item in reports if item.measurement]
    if any(item.comparison or item.example_share or item.abstention_cause for item in measurements):
        abstentions = [
            Abstention(site, cause)
            for site, cause in sorted(causes.items())
            if cause not in (None, AbstentionCause.NO_NOTES)
        ]
        review = replace(review, abstentions=tuple(abstentions[:MAX_LISTED_COUNT]))
    compared = [item for item in reports if item.comparison]
    shares = [item.comparison.budget_share for item in reports if item.comparison]
    if not any(shares):
        return review
    share = statistics.median_high(shares)
    # A site pays whenever it is drawn, however many of the others abstain.
    consortium_share = share * min(1.0, len(reports) / candidate_count)
    next_step = compute_next_measurement_step(record.staged, consortium_share)
    return replace(
        review,
        next_measurement_step=next_step,
        budget_share=share,
        charged_step=record.staged.step,
        unpooled_report=compared[0] if len(compared) == 1 else None,
    )


def _record_first_evidence(
    manifest: Manifest, review: Review, evidence: Evidence, has_examples: bool
) -> Review:
    if evidence.base_loss is not None:
        initial = replace(manifest.genesis.published, loss_source=review.loss_source)
        initial = _set_loss(initial, evidence.base_loss, None)
        review = replace(review, initial=initial, best=review.best or initial)
    if (share := evidence.example_share) is not None:
        is_plain_text = review.is_plain_text or share.value + share.error < 0.5
        is_plain_text = is_plain_text and not has_examples
        if was_plain_text := review.is_plain_text and not is_plain_text:
            # Examples cost more. The share for text as a cap would force sites onto training units.
            review = replace(review, budget_share=None)
        review = replace(review, is_plain_text=is_plain_text, was_plain_text=was_plain_text)
    return replace(review, may_have_new_examples=False)


def _find_damage(
    manifest: Manifest, review: Review, evidence: Evidence, repetition: float, held: HeldVersion
) -> HeldVersion | None:
    limit, change = manifest.evaluation.max_loss_increase, evidence.change
    if review.baseline is None and compute_lower_bound(change) > NARROW_LIMIT_FACTOR * limit:
        return replace(held, cause=HoldCause.WORSE_THAN_BASE)
    base_loss = _get_loss(review, review.initial)
    if review.baseline and base_loss and _get_loss(review, review.baseline) is None:
        # The baseline was chosen on other text, or by an earlier release.
        excess = subtract_estimates(evidence.loss, base_loss)
        if compute_lower_bound(excess) > NARROW_LIMIT_FACTOR * limit:
            return HeldVersion(held.step, HoldCause.WORSE_THAN_BASE, excess.value, 0, excess.error)
    if compute_lower_bound(change) > limit:
        return replace(held, cause=HoldCause.WORSE_THAN_BEST)
    if repetition > manifest.evaluation.max_repetition and not evidence.is_repetition_normal:
        return replace(held, cause=HoldCause.REPETITION, value=round(repetition, 3), error=None)
    worst = evidence.worst_change
    if compute_lower_bound(worst) > SITE_LIMIT_FACTOR * limit and compute_upper_bound(change) > 0:
        held = replace(held, value=worst.value, error=worst.error, site=evidence.worst_site)
        return replace(held, cause=HoldCause.WORSE_AT_SITE)
    return None


def _hold_damaged_version(
    manifest: Manifest, review: Review, evidence: Evidence, held: HeldVersion, published: Version
) -> PublicationDecision:
    """Only a decline at several sites leads to a pause, so that one site cannot cause it.

    A healthy walk over skewed sites can stay mildly above its best version for long. That counts
    only while privacy budget is being spent, and once the step has doubled.
    """
    limit = manifest.evaluation.max_loss_increase
    decline = compute_lower_bound(evidence.change_without_worst)
    is_severe = decline > max(limit, _get_severe_decline(review, limit))
    is_overdue = (
        decline > limit
        and manifest.training.privacy.enabled
        and count_updates_at(published, held.step) >= 2 * published.update_count
    )
    if is_severe and review.consecutive_held_count < MAX_UNPACED_COUNT:
        # An early pause saves more budget than the pacing would.
        review = replace(review, next_measurement_step=0)
    is_near_baseline = evidence.change.value <= min(limit, held.value)
    if held.cause == HoldCause.WORSE_THAN_BASE and review.baseline and is_near_baseline:
        # The baseline is worse than the base model too.
        is_best = review.best and review.best.weights_hash == review.baseline.weights_hash
        review = set_baseline(replace(review, best=review.initial) if is_best else review, None)
    review = replace(
        review,
        consecutive_held_count=review.consecutive_held_count + 1,
        failed_check_count=review.failed_check_count + (held.cause != HoldCause.REPETITION),
        severe_damage_count=review.severe_damage_count + 1 if is_severe else 0,
        overdue_damage_count=review.overdue_damage_count + is_overdue,
    )
    return _hold_version(review, held)


def _get_severe_decline(review: Review, limit: float) -> float:
    decline = limit + _get_baseline_gain(review) / 2
    if not is_private_source(review.loss_source):
        return decline
    if review.is_plain_text:
        return min(decline, SEVERE_TEXT_DECLINE)
    return min(decline, SATURATED_RADIUS_SHARE * MIN_CHANGE_RADIUS)


def _get_baseline_gain(review: Review) -> float:
    """Return how far the baseline's loss is below the base model's."""
    losses = [_get_loss(review, item) for item in (review.initial, review.baseline)]
    return max(0.0, losses[0].value - losses[1].value) if losses[0] and losses[1] else 0.0


def _select_best(
    manifest: Manifest, review: Review, version: Version, evidence: Evidence
) -> Review:
    """`best` follows the largest gain. The baseline follows it only on stronger evidence.

    An error in `best` is corrected by the next version, while errors in the baseline add up.
    """
    narrow_limit = NARROW_LIMIT_FACTOR * manifest.evaluation.max_loss_increase
    gain = _compute_gain(evidence.change)
    others = evidence.change_without_best
    if others.value - others.error > narrow_limit:
        # The gain is that of one site, at the others' expense.
        gain = min(gain, narrow_limit)
    elif gain > 0:
        if _is_better_than_best(manifest, review, evidence):
            review = replace(review, best=version, is_best_unranked=False)
        if _is_improvement(evidence.change) and gain > review.baseline_regret:
            return replace(set_baseline(review, version), baseline_regret=0.0)
    return replace(
        review,
        verified=version if is_private_source(review.loss_source) else None,
        baseline_regret=max(review.baseline_regret, gain),
    )


def _rank_former_best(review: Review) -> Review:
    """A former best from before a rollback is not scored again, so its recorded loss decides."""
    bests = {item.loss_source: item for item in review.former_bests}
    former, best_loss = bests.pop(review.loss_source or "", None), _get_loss(review, review.best)
    if former is None or best_loss is None:
        return review
    former_loss = _get_loss(review, former.version)
    if former_loss and _is_improvement(subtract_estimates(former_loss, best_loss)):
        review = replace(review, best=former.version)
    return replace(review, former_bests=tuple(bests.values()))


def _is_better_than_best(manifest: Manifest, review: Review, evidence: Evidence) -> bool:
    """`evidence` shows a gain over the baseline, which after a rollback is unrelated to `best`."""
    best, baseline = review.best, review.baseline or manifest.genesis.published
    if best is None or best.weights_hash == baseline.weights_hash:
        return True
    if best.step < baseline.step and is_withdrawn(manifest, baseline):
        # `best` only replaced the baseline, which was better.
        return True
    if get_unranked_best(manifest, review):
        return evidence.best_change is not None and _is_improvement(evidence.best_change)
    if best.change and best.compared_step == baseline.step:
        best_gain = _compute_gain(best.change)
        # A gain above `baseline_regret` is from before a rollback, and privacy may have clipped it.
        if best_gain <= review.baseline_regret or not is_private_source(review.loss_source):
            return _compute_gain(evidence.change) > best_gain
    best_loss = _get_loss(review, best)
    return best_loss is not None and _is_improvement(subtract_estimates(evidence.loss, best_loss))


def _compute_gain(change: Estimate) -> float:
    """Return the decrease of the loss, less one standard error."""
    return round(-change.value - change.error, 4)


def _is_improvement(change: Estimate) -> bool:
    return change.value + IMPROVEMENT_MARGIN * change.error < 0


def _hold_version(review: Review, held: HeldVersion) -> PublicationDecision:
    # Of several versions in a row that lack evidence, only the newest is listed.
    earlier = review.held
    if earlier and earlier[-1].cause == HoldCause.UNVERIFIED:
        earlier = earlier[:-1]
    return PublicationDecision(replace(review, held=(*earlier, held)[-MAX_LISTED_COUNT:]), None)


def _publish_version(review: Review, version: Version) -> PublicationDecision:
    return PublicationDecision(
        replace(forget_damage(review), best=review.best or review.initial), version
    )


def _get_loss(review: Review, version: Version | None) -> Estimate | None:
    if not version or version.loss_source != review.loss_source or version.held_out_loss is None:
        return None
    return Estimate(version.held_out_loss, version.loss_error or 0.0)


def _set_loss(version: Version, loss: Estimate, accuracy: Estimate | None) -> Version:
    """Noise can make an estimate negative, and 0 is then closer to the true loss."""
    return replace(
        version,
        held_out_loss=max(0.0, loss.value),
        loss_error=loss.error,
        accuracy=accuracy.value if accuracy else None,
    )
