"""Who evaluates a version, and how much privacy budget that may cost.

journal/version-evaluation.md has the measurements behind the constants.
"""

import math
from collections import defaultdict
from random import Random

from parallax_walk.config.evaluation import MIN_SITE_COUNT
from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.versions.review import (
    count_members,
    get_current_hold,
    get_review,
    get_unranked_best,
    is_evidence_missing,
    is_private_source,
)
from parallax_walk.evaluation.types import EvaluationPlan
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import Review, Version
from parallax_walk.walk.view import NetworkView

# A limit counts as exceeded, or as met, only by this many standard errors.
ERROR_MARGIN = 2.0
# This multiple of `evaluation.site_count` evaluates, because damage can fall on a few sites. It
# applies twice after a failed check, so that lasting damage does not pass by a lucky draw.
WIDE_SAMPLE_FACTOR = 4
# The noise of the pooled change should be this share of the limit, and at most this many nats.
NOISE_LIMIT_SHARE, MAX_POOLED_NOISE = 0.2, 0.1
# A report costs at most this share of a site's remaining budget, and at most this multiple of
# the median site's last share, so that a small site keeps pace with large ones.
MAX_BUDGET_SHARE, MAX_MEDIAN_SHARE_FACTOR, MIN_BUDGET_SHARE_LIMIT = 1 / 6, 2.0, 1 / 200
# Above this share of the consortium's budget, a measurement waits until the model has moved.
EXPENSIVE_BUDGET_SHARE = 0.01
# The step grows by this multiple of a measurement's budget share before the next one. Up to
# MAX_BUDGET_SHARE, the remaining budget then falls no faster than step ** (-1 / 4).
PACING_FACTOR = 6.45
# The loss of plain text changes by less than this multiple of distance + sqrt(distance).
DISTANCE_FACTOR = 2.0
FALLBACK_DISTANCE_SITE_COUNT = 7
# A note's loss is capped at this much above the baseline's, and at MAX_LOSS_CAP.
LOSS_CAP_MARGIN, MAX_LOSS_CAP = 5.0, 12.0


def plan_evaluation(manifest: Manifest, record: Record) -> EvaluationPlan:
    review, member_count = get_review(manifest, record), count_members(manifest)
    is_first = review.initial is None or review.initial.loss_source != review.loss_source
    has_best = get_unranked_best(manifest, review) is not None
    if manifest.evaluation_texts:
        return EvaluationPlan(MIN_SITE_COUNT, True, is_first, measures_best_change=has_best)
    site_count = min(WIDE_SAMPLE_FACTOR * manifest.evaluation.site_count, member_count)
    wide_count = min(WIDE_SAMPLE_FACTOR * site_count, member_count)
    evaluator_count = wide_count if review.failed_check_count else site_count
    # One site can be the only one with a label, or with the damage that held a version.
    needs_each_site = get_current_hold(record) or (not is_first and _may_have_examples(review))
    required_count = evaluator_count if needs_each_site else manifest.evaluation.site_count
    is_site_sample = required_count < member_count
    if not is_private_source(review.loss_source):
        return EvaluationPlan(evaluator_count, True, is_first, is_site_sample, has_best)
    is_retry = record.staged.step == review.charged_step
    is_due = is_retry or record.staged.step >= review.next_measurement_step
    noise = min(MAX_POOLED_NOISE, NOISE_LIMIT_SHARE * manifest.evaluation.max_loss_increase)
    share = MAX_BUDGET_SHARE if review.budget_share is None else review.budget_share
    if (
        is_evidence_missing(record)
        and share < EXPENSIVE_BUDGET_SHARE
        and evaluator_count == site_count
    ):
        noise /= 2
        share *= 4
    saves_budget = (
        review.is_plain_text and share * site_count / member_count > EXPENSIVE_BUDGET_SHARE
    )
    return EvaluationPlan(
        evaluator_count,
        measures_loss=is_due,
        measures_base_loss=is_first,
        is_site_sample=is_site_sample,
        measures_best_change=has_best and is_due,
        measures_distance=saves_budget or is_first or not is_due,
        max_free_distance=get_max_distance(manifest, review) if saves_budget else -1.0,
        is_plain_text=review.is_plain_text,
        was_plain_text=review.was_plain_text,
        loss_cap=_get_loss_cap(review),
        target_noise=noise * math.sqrt(site_count),
        max_budget_share=min(
            MAX_BUDGET_SHARE, max(MIN_BUDGET_SHARE_LIMIT, MAX_MEDIAN_SHARE_FACTOR * share)
        ),
    )


def needs_own_distance(plan: EvaluationPlan, rank: int) -> bool:
    """Return whether the evaluator with `rank` from `get_evaluator_rank` measures it.

    All sites compute the same distance. If it only stands in for a loss that proves too noisy, a
    few suffice to outvote faulty machines.
    """
    is_fallback = plan.measures_loss and plan.max_free_distance < 0
    return plan.measures_distance and (not is_fallback or rank < FALLBACK_DISTANCE_SITE_COUNT)


def get_max_distance(manifest: Manifest, review: Review) -> float:
    """Return the distance from the verified version up to which a version is within the limit.

    On examples the distance bounds nothing, because public text does not resemble their prompts.
    """
    if not review.is_plain_text or review.may_have_new_examples:
        return -1.0
    allowance = manifest.evaluation.max_loss_increase - review.baseline_regret
    if review.verified and (change := review.verified.change):
        allowance -= max(0.0, change.value + ERROR_MARGIN * change.error)
    return (math.sqrt(0.25 + max(0.0, allowance) / DISTANCE_FACTOR) - 0.5) ** 2


def compute_next_measurement_step(version: Version, consortium_share: float) -> int:
    """`consortium_share` is what measuring `version` cost, of all sites' remaining budget."""
    count = version.update_count
    return version.step - count + int(count * (1 + PACING_FACTOR * consortium_share))


def draw_evaluator_order(view: NetworkView, seed: bytes) -> list[int]:
    """Return the members in a random order in which every prefix has each region's share."""
    generator, regions = Random(seed), defaultdict(list)
    for site in sorted(view.members):
        regions[view.regions[site]].append(site)
    ranks: dict[int, float] = {}
    for sites in regions.values():
        generator.shuffle(sites)
        offset = generator.random()
        ranks |= {site: (index + offset) / len(sites) for index, site in enumerate(sites)}
    return sorted(ranks, key=ranks.__getitem__)


def get_evaluator_rank(view: NetworkView, site: int, earlier_sites: frozenset[int]) -> int:
    """Return how many members evaluate before `site`. `earlier_sites` precede it in the order.

    Durable sites come first, and then those that can train, since they have notes to evaluate on.
    """
    rank, group = 0, view.members
    for preferred_sites in (view.durable, view.trainable):
        if site in preferred_sites:
            group &= preferred_sites
        else:
            rank, group = rank + len(group & preferred_sites), group - preferred_sites
    return rank + len(group & earlier_sites)


def _may_have_examples(review: Review) -> bool:
    if is_private_source(review.loss_source):
        return not review.is_plain_text
    return review.baseline is not None and review.baseline.accuracy is not None


def _get_loss_cap(review: Review) -> float:
    baseline = review.baseline
    if not baseline or baseline.loss_source != review.loss_source or baseline.held_out_loss is None:
        return MAX_LOSS_CAP
    upper_bound = baseline.held_out_loss + ERROR_MARGIN * (baseline.loss_error or 0.0)
    return min(MAX_LOSS_CAP, round(upper_bound + LOSS_CAP_MARGIN, 1))
