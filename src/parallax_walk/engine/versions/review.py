"""What a record says about the evaluation of versions."""

from functools import lru_cache

from blake3 import blake3
from msgspec.structs import replace

from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.steps import get_update_count
from parallax_walk.protocol.versions import (
    FormerBest,
    HeldVersion,
    HoldCause,
    Review,
    Version,
    forget_measurements,
)

PLAIN_SOURCE, PRIVATE_SOURCE, PINNED_SOURCE = "notes", "private notes", "pinned texts"
MAX_FORMER_BEST_COUNT = 2
# Mild damage takes this many times as many versions as severe damage to pause the walk.
MILD_DAMAGE_COUNT_FACTOR = 10


def get_loss_source(manifest: Manifest) -> str:
    """Return the name of what is scored, a slash, and the length of the scored windows."""
    name = PRIVATE_SOURCE if manifest.training.privacy.enabled else PLAIN_SOURCE
    if manifest.evaluation_texts:
        name = _get_pinned_source(manifest.evaluation_texts)
    return f"{name}/{manifest.training.sequence_length}"


def is_same_source(recorded_source: str | None, current_source: str) -> bool:
    """Release 0.4.0 recorded no window length."""
    return recorded_source in (current_source, current_source.partition("/")[0])


def list_comparable_sources(review: Review, source: str) -> list[str]:
    """Return the values of `Version.loss_source` that are comparable with the current `source`.

    The window length of release 0.4.0 is known only until the source first changes.
    """
    has_changed = review.former_bests or not is_same_source(review.loss_source, source)
    return [source] if has_changed else [source, source.partition("/")[0]]


def is_private_source(source: str | None) -> bool:
    return source is not None and source.partition("/")[0] == PRIVATE_SOURCE


def get_review(manifest: Manifest, record: Record) -> Review:
    """Return the review of `record`, less the evidence from another loss source."""
    review, source = infer_rollback_step(record), get_loss_source(manifest)
    if review.loss_source == source:
        return review
    if is_same_source(review.loss_source, source):
        return _rename_source(review, source)
    bests = {item.loss_source: item.version for item in review.former_bests}
    best, former = get_best_version(review, source), bests.pop(source, None)
    baseline, published = review.baseline, record.published
    is_trained = published.loss_source and published.weights_hash != manifest.genesis.weights_hash
    if baseline is None and is_trained and published.step >= review.rollback_step:
        # The other source may have dropped a baseline that was worse than the base model.
        baseline = published
    if former and former.step and former != best:
        # `best` has beaten `former` only on another source, so the two have yet to be ranked.
        if former.step >= review.rollback_step:
            baseline = former
        else:
            bests[source] = former
    if review.loss_source and review.best:
        bests[review.loss_source] = review.best
    # The oldest pinned source is dropped first.
    names = sorted(bests, key=lambda name: not name.startswith(PINNED_SOURCE))
    return replace(
        forget_measurements(review),
        baseline=baseline,
        best=best,
        former_bests=tuple(FormerBest(n, bests[n]) for n in names[-MAX_FORMER_BEST_COUNT:]),
        is_best_unranked=best is not None,
        loss_source=source,
        outlier_site=None,
        is_plain_text=False,
        was_plain_text=False,
        may_have_new_examples=False,
        abstentions=(),
    )


def get_best_version(review: Review, source: str) -> Version | None:
    """Return the later of `review.best` and the version that was last best on `source`."""
    best = review.best
    if is_same_source(review.loss_source, source):
        return best
    versions = [item.version for item in review.former_bests if item.loss_source == source]
    if not versions and (best is None or best.step == 0):
        # Versions that were worse than the base model on one source may be better on `source`.
        versions = [item.version for item in review.former_bests]
    return max(filter(None, [*versions, best]), key=lambda item: item.step, default=None)


def get_unranked_best(manifest: Manifest, review: Review) -> Version | None:
    """Return `best` if nothing from the current loss source relates it to the baseline."""
    best, baseline = review.best, review.baseline or manifest.genesis.published
    if best is None or best.weights_hash == baseline.weights_hash:
        return None
    return best if review.is_best_unranked or best.loss_source != review.loss_source else None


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


def has_unpooled_report(record: Record) -> bool:
    """Return whether the staged version is held because only one site has paid to measure it."""
    review = record.review
    is_paid = review.unpooled_report is not None and review.charged_step == record.staged.step
    return is_paid and is_evidence_missing(record) and review.held[-1].error is None


def is_damage_lasting(manifest: Manifest, record: Record) -> bool:
    review, max_count = record.review, manifest.evaluation.max_held_count
    return (
        review.severe_damage_count >= max_count
        or review.overdue_damage_count >= MILD_DAMAGE_COUNT_FACTOR * max_count
    )


def is_walk_paused(manifest: Manifest, record: Record) -> bool:
    """Return whether no visit may follow `record`."""
    is_other_run = record.run.run_id != manifest.run.run_id
    return manifest.walk.paused or is_other_run or is_damage_lasting(manifest, record)


def is_run_pending(manifest: Manifest, record: Record) -> bool:
    """Return whether `manifest` orders a run after that of `record`."""
    return record.run.run_id != manifest.run.run_id and record.run.run_id in manifest.runs


def get_measured_initial(record: Record) -> Version | None:
    """Return `review.initial` at the step that started the run, instead of at step 0."""
    initial, offset = record.review.initial, record.run.update_offset
    return initial and replace(initial, step=offset and record.step_offset + offset)


def count_updates_at(version: Version, step: int) -> int:
    """Return the `update_count` at `step`, in the run and the numbering of `version`."""
    return get_update_count(step, version.step_offset) - version.run.update_offset


def count_members(manifest: Manifest) -> int:
    return sum(not site.removed for site in manifest.sites)


def infer_rollback_step(record: Record) -> Review:
    """Releases up to 0.4.0 recorded no `rollback_step`, so an upper bound is used."""
    review = record.review
    if review.rollback_step or not record.rollback_serial:
        return review
    return replace(review, rollback_step=(review.baseline or record.staged).step)


def _rename_source(review: Review, source: str) -> Review:
    versions = {
        name: replace(version, loss_source=source)
        for name in ("initial", "baseline", "best", "verified")
        if (version := getattr(review, name)) and version.loss_source == review.loss_source
    }
    return replace(review, loss_source=source, **versions)


@lru_cache(maxsize=2)
def _get_pinned_source(texts: tuple[str, ...]) -> str:
    digest = blake3("\0".join(texts).encode())
    return f"{PINNED_SOURCE} {digest.hexdigest(length=4)}"
