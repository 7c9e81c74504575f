"""What a record says about the evaluation of versions."""

from functools import lru_cache

from blake3 import blake3
from msgspec.structs import replace

from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import HeldVersion, HoldCause, Review

PLAIN_SOURCE, PRIVATE_SOURCE = "notes", "private notes"
# Mild damage takes this many times as many versions as severe damage to pause the walk.
MILD_DAMAGE_COUNT_FACTOR = 10


def get_loss_source(manifest: Manifest) -> str:
    if manifest.evaluation_texts:
        return _get_pinned_source(manifest.evaluation_texts)
    return PRIVATE_SOURCE if manifest.training.privacy.enabled else PLAIN_SOURCE


def get_review(manifest: Manifest, record: Record) -> Review:
    """Return the review of `record`, less the evidence from another loss source."""
    review, source = record.review, get_loss_source(manifest)
    if review.loss_source == source:
        return review
    return replace(
        forget_measurements(review),
        loss_source=source,
        outlier_site=None,
        is_plain_text=False,
        abstentions=(),
    )


def forget_measurements(review: Review) -> Review:
    """Return a review under which the next version is measured, whatever its step and distance."""
    return replace(
        review, verified=None, baseline_regret=0.0, next_measurement_step=0, budget_share=None
    )


def forget_damage(review: Review) -> Review:
    return replace(review, consecutive_held_count=0, severe_damage_count=0, overdue_damage_count=0)


def is_verdict_pending(record: Record) -> bool:
    held = record.review.held
    return record.staged.step > max(record.published.step, held[-1].step if held else 0)


def get_current_hold(record: Record) -> HeldVersion | None:
    """Return the newest held version, unless a later one is published."""
    held = record.review.held
    return held[-1] if held and held[-1].step > record.published.step else None


def is_evidence_missing(record: Record) -> bool:
    held = get_current_hold(record)
    return held is not None and held.cause == HoldCause.UNVERIFIED


def is_damage_lasting(manifest: Manifest, record: Record) -> bool:
    review, max_count = record.review, manifest.evaluation.max_held_count
    return (
        review.severe_damage_count >= max_count
        or review.overdue_damage_count >= MILD_DAMAGE_COUNT_FACTOR * max_count
    )


def is_walk_paused(manifest: Manifest, record: Record) -> bool:
    """Return whether no visit may follow `record`."""
    return manifest.walk.paused or is_damage_lasting(manifest, record)


def count_members(manifest: Manifest) -> int:
    return sum(not site.removed for site in manifest.sites)


@lru_cache(maxsize=2)
def _get_pinned_source(texts: tuple[str, ...]) -> str:
    digest = blake3("\0".join(texts).encode())
    return f"pinned {digest.hexdigest(length=4)}"
