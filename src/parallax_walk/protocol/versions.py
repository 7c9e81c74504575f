"""Versions, the reports of their evaluators, and the results that records carry.

Losses are in nats per token. Fields are only ever appended, with a default.
"""

from collections.abc import Hashable
from enum import StrEnum
from typing import Annotated, NamedTuple

import msgspec
from msgspec.structs import astuple, replace

from parallax_walk.protocol.extensible import Extensible
from parallax_walk.protocol.steps import get_update_count

# Stands for every higher loss, and for one that is not a number.
MAX_LOSS = 100.0
# With `Review.rolled_back_best`, this holds all best versions of the previous run.
MAX_EARLIER_BEST_COUNT = 3


class Estimate(NamedTuple):
    value: float
    # One standard error.
    error: float


class RunStart(NamedTuple):
    """The run to which weights belong."""

    run_id: int = 0
    # The updates of all earlier runs, with the step that started this one.
    update_offset: int = 0


FIRST_RUN = RunStart()


class Version(Extensible, frozen=True):
    """The weights at `step`, selected for publication at `walk_time_ms`.

    Losses are comparable if they have the same `loss_source`. Without one, `held_out_loss` is
    the running mean over earlier visits that release 0.2.0 recorded.
    """

    step: int
    weights_hash: bytes
    walk_time_ms: int
    held_out_loss: float | None = None
    loss_error: float | None = None
    loss_source: str | None = None
    # The share of examples that are answered exactly. It is not measured on private notes.
    accuracy: float | None = None
    # The evidence for its publication is either the `change` of the loss from the version at
    # `compared_step`, or the `distance` of its predictions from that version's.
    compared_step: int | None = None
    change: Estimate | None = None
    distance: float | None = None
    # The value of `Review.outlier_site` while this version is the baseline.
    outlier_site: int | None = None
    # Only release 0.5.0 wrote this, if its `change` left out large changes.
    full_change: Estimate | None = None
    # What the newest lossy recovery before this version added to the number of updates.
    step_offset: int = 0
    run: RunStart = FIRST_RUN

    @property
    def total_update_count(self) -> int:
        return get_update_count(self.step, self.step_offset)

    @property
    def update_count(self) -> int:
        """The updates since the start of the run, which its schedules follow."""
        return self.total_update_count - self.run.update_offset

    def get_identity(self) -> Hashable:
        return Version, self.step, self.weights_hash


class WeightNames(Extensible, frozen=True):
    """What a site knows about the steps and hashes that name the same values."""

    # Those of versions with a paged hash, which an export rounds to float32.
    grid_steps: tuple[Annotated[float, msgspec.Meta(gt=0, le=1e38)], ...] = ()
    # The hash that the values have after an import, by each of their hashes.
    values_hashes: dict[bytes, bytes] = {}  # noqa: RUF012
    # Published steps, each with its hash.
    steps: tuple[tuple[int, bytes], ...] = ()


class HoldCause(StrEnum):
    WORSE_THAN_BEST = "worse_than_best"
    WORSE_THAN_BASE = "worse_than_base"
    WORSE_AT_SITE = "worse_at_site"
    REPETITION = "repetition"
    # The evidence shows neither that the version is within the limit nor that it is beyond it.
    UNVERIFIED = "unverified"
    WITHDRAWN = "withdrawn"


class HeldVersion(Extensible, frozen=True):
    """A version that is not published. `value` is the measurement that exceeded its limit."""

    step: int
    # A `HoldCause`, or a cause of another release.
    cause: str
    value: float
    baseline_step: int
    # The standard error of `value`. None if `value` is no change of the loss.
    error: float | None = None
    # The site at which `value` was measured, if it is not a mean over sites. With UNVERIFIED, a
    # site that reported `has_unmeasured_examples`.
    site: int | None = None
    # Whether its distance is within the limit, but too few sites gave an `example_share`.
    is_close: bool = False


class AbstentionCause(StrEnum):
    """Why a site reports nothing about its notes."""

    NO_NOTES = "no_notes"
    NO_CONSENT = "no_consent"
    TOO_FEW_UNITS = "too_few_units"
    UNREADABLE = "unreadable"
    FAILED = "failed"
    NO_REPORT = "no_report"
    NO_ENROLMENT = "no_enrolment"
    SPENDING_UNKNOWN = "spending_unknown"


class Abstention(Extensible, frozen=True):
    site: int
    # An `AbstentionCause`, or a cause that a later release added.
    cause: str


class FormerBest(Extensible, frozen=True):
    """The best version when `loss_source` was last in use."""

    loss_source: str
    version: Version


class Review(Extensible, frozen=True):
    """The results of all evaluations so far."""

    # Step 0, once its loss is known. In any run, that step stands for the run's base model.
    initial: Version | None = None
    # What a staged version is compared with: the last version since a rollback that was clearly
    # better than the baseline before it. None means step 0.
    baseline: Version | None = None
    # It can be a later version, whose gain is too uncertain to make it the baseline.
    best: Version | None = None
    # Only release 0.3.0 wrote this.
    reference_loss: float | None = None
    # The newest held versions, oldest first.
    held: tuple[HeldVersion, ...] = ()
    # The versions since the last publication that were found to be damaged.
    consecutive_held_count: int = 0
    # The newest ones in a row whose damage was severe, and those whose milder damage was overdue
    # to fade. These decide the pause.
    severe_damage_count: int = 0
    overdue_damage_count: int = 0
    # The source for which the following fields hold.
    loss_source: str | None = None
    # The newest version that a private measurement admitted, unless that is the baseline.
    verified: Version | None = None
    # How much better than the baseline a later published version probably is.
    baseline_regret: float = 0.0
    # The site whose loss under the baseline was unlike all others'. It cannot hold a version.
    outlier_site: int | None = None
    # Whether private reports have shown that the notes are plain text and not examples.
    is_plain_text: bool = False
    # No version before this step is measured on private notes.
    next_measurement_step: int = 0
    # The median share of its remaining budget that a site spent on the last measurement.
    budget_share: float | None = None
    # Some of the sites that were asked for the last measurement and did not contribute.
    abstentions: tuple[Abstention, ...] = ()
    # Each is a candidate for `best` when its loss source returns.
    former_bests: tuple[FormerBest, ...] = ()
    # Whether `best` was selected before the last change of the loss source.
    is_best_unranked: bool = False
    # The step of the last rollback or import.
    rollback_step: int = 0
    # Counts the measurements since the last publication that pointed to damage.
    failed_check_count: int = 0
    # Whether the last measurement cleared `is_plain_text`, which its noise alone can do.
    was_plain_text: bool = False
    # Only release 0.5.0 wrote this.
    large_rise_score: float = 0.0
    # Whether a site may have added examples since the last measurement, so that distance is void.
    may_have_new_examples: bool = False
    # The step whose measurement set `next_measurement_step`. It may be measured again.
    charged_step: int | None = None
    # The only comparison of `charged_step`, if it has no other. Its site does not pay for a retry.
    unpooled_report: "EvaluationReport | None" = None
    # How often an idle walk has repeated the evaluation of the staged version.
    retry_count: int = 0
    # The last best version that was rolled back. Sites keep it, so that the rollback can be undone.
    rolled_back_best: Version | None = None
    # The best versions of earlier runs, oldest first. The newest one is `rolled_back_best` instead,
    # which release 0.6.0 keeps too, until a rollback needs that field.
    earlier_bests: tuple[Version, ...] = ()

    def list_versions(self) -> list[Version]:
        """Return the versions whose weights a later verdict or rollback may need."""
        versions = [self.rolled_back_best, self.baseline, self.verified, self.best, self.initial]
        formers = (item.version for item in self.former_bests)
        return [*self.earlier_bests, *formers, *filter(None, versions)]

    def get_identity(self) -> Hashable:
        return Review


class Comparison(Extensible, frozen=True):
    """Means over one site's held-out notes, or over the pinned texts."""

    loss: Estimate
    # The version's loss minus the baseline's, on the same notes.
    change: Estimate
    # None if the consortium already knows it.
    base_loss: Estimate | None = None
    accuracy: Estimate | None = None
    # With privacy: the share of notes that are examples, and of the remaining budget that the
    # report has cost.
    example_share: Estimate | None = None
    budget_share: float = 0.0
    # Without privacy: the share of notes that are examples or have the string that samples repeat.
    repetitive_share: Estimate | None = None
    # Without privacy: the number of units that were scored.
    unit_count: int | None = None
    # As `repetitive_share`, for the pinned texts.
    pinned_repetitive_share: Estimate | None = None
    # As `change`, from the best version. Given if the plan has `measures_best_change`.
    best_change: Estimate | None = None
    # Only release 0.5.0 wrote this.
    narrow_change: Estimate | None = None


class Measurement(Extensible, frozen=True):
    """With privacy, only `comparison` and `example_share` reveal anything about the notes."""

    comparison: Comparison | None = None
    # An `AbstentionCause` if a comparison or an `example_share` was due and is missing.
    abstention_cause: str | None = None
    # The KL divergence per token of the version from the last verified one, on public text.
    distance: float | None = None
    repetition: float = 0.0
    # With privacy: the site's last release of `Comparison.example_share` for its current notes.
    example_share: Estimate | None = None
    # Whether the site trains on examples, while `comparison` scored only plain text.
    has_unmeasured_examples: bool = False


class EvaluationReport(Extensible, frozen=True):
    """`measurement` is None if `site` could not evaluate the version."""

    site: int
    baseline_step: int
    measurement: Measurement | None

    @property
    def comparison(self) -> Comparison | None:
        return self.measurement.comparison if self.measurement else None

    @property
    def is_valid(self) -> bool:
        return _has_bounded_numbers(self.measurement)


def set_baseline(review: Review, version: Version | None) -> Review:
    """None is the base model. The outlier is always the one that was found under the baseline."""
    site = version.outlier_site if version and version.loss_source == review.loss_source else None
    if version and review.baseline and version.weights_hash == review.baseline.weights_hash:
        site = review.outlier_site
    return replace(review, baseline=version, verified=None, outlier_site=site)


def record_rollback(
    review: Review, step: int, baseline: Version | None, target_step: int | None = None
) -> Review:
    """`baseline` has the weights of `target_step`, by default its own. No later one stays best."""
    if target_step is None:
        target_step = baseline.step if baseline else 0
    best = review.best
    if discarded := [item for item in _list_bests(review) if item.step > target_step]:
        review = _keep_bests(review, discarded[-1:])
    if best is not None and best.step > target_step:
        best = None
    if best is None or (target_step < review.rollback_step and _may_be_better(baseline, best)):
        review = replace(review, best=baseline or review.initial, is_best_unranked=False)
    former_bests = tuple(item for item in review.former_bests if item.version.step <= target_step)
    review = forget_damage(forget_measurements(set_baseline(review, baseline)))
    return replace(review, rollback_step=step, former_bests=former_bests)


def start_review(previous: Review, step: int) -> Review:
    """Return the review of a run that starts at `step`. Sites keep the previous run's best."""
    kept = _keep_bests(previous, _list_bests(previous))
    return Review(
        rollback_step=step, rolled_back_best=kept.rolled_back_best, earlier_bests=kept.earlier_bests
    )


def _list_bests(review: Review) -> list[Version]:
    """Return the trained best version on each loss source, with that of the current one last."""
    versions = [*(item.version for item in review.former_bests), review.best]
    return list({item.step: item for item in versions if item and item.step}.values())


def _keep_bests(review: Review, bests: list[Version]) -> Review:
    """Keep `bests` in place of `review.rolled_back_best`, and that too if it is of another run."""
    if not bests:
        return review
    kept, replaced = list(review.earlier_bests), review.rolled_back_best
    if replaced is not None and replaced.run != bests[-1].run:
        kept.append(replaced)
    earlier_bests = (*kept, *bests[:-1])[-MAX_EARLIER_BEST_COUNT:]
    return replace(review, rolled_back_best=bests[-1], earlier_bests=earlier_bests)


def _may_be_better(restored: Version | None, best: Version) -> bool:
    """An earlier rollback may have excluded `restored` from the ranking that selected `best`."""
    if restored is None or restored.held_out_loss is None or best.held_out_loss is None:
        return False
    return restored.loss_source != best.loss_source or restored.held_out_loss < best.held_out_loss


def forget_measurements(review: Review) -> Review:
    """Return a review under which the next version is measured, whatever its step and distance."""
    return replace(
        review,
        verified=None,
        baseline_regret=0.0,
        next_measurement_step=0,
        budget_share=None,
        unpooled_report=None,
    )


def forget_damage(review: Review) -> Review:
    return replace(
        review,
        consecutive_held_count=0,
        severe_damage_count=0,
        overdue_damage_count=0,
        failed_check_count=0,
    )


def _has_bounded_numbers(value: object) -> bool:
    if isinstance(value, Extensible):
        value = astuple(value)
    if isinstance(value, tuple):
        return all(map(_has_bounded_numbers, value))
    return not isinstance(value, float) or abs(value) <= 10 * MAX_LOSS
