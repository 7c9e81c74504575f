"""What a site's visits add to the training, as `status`, `doctor` and `/metrics` report it."""

import msgspec

from parallax_walk.config.model import TrainingSettings

# Without privacy, a site with fewer training notes than this takes smaller steps,
# because it repeats them so often that the model would recite them.
FULL_STEP_NOTE_COUNT = 256
MIN_NOTE_COUNT = 8
# Fewer new training patients wait for more, because their steps would be mostly noise.
MIN_COHORT_SIZE = 100
# Steps below this scale are reported as a warning.
WEAK_STEP_SCALE = 0.3


class Contribution(msgspec.Struct, frozen=True):
    """Describes a site's newest visit. The optional fields are None without privacy."""

    # The size of a step, relative to a full one. With 0, the site skips its visits.
    step_scale: float
    # Privacy units in one step on average, or notes without privacy.
    expected_batch_size: float
    noise_multiplier: float | None = None
    # The site's total, and the share of its budget that this is.
    epsilon: float | None = None
    spent_share: float | None = None
    # True if the batch or the steps were cut to fit `walk.visit_deadline_s`.
    is_limited_by_speed: bool = False
    # The estimated mean number of notes per unit, and the tokens of a private step with padding.
    note_count: float = 1.0
    token_count: int | None = None
    # The share of the rows whose example was left out. With privacy, it would reveal the sample.
    left_out_share: float = 0.0

    def describe_steps(self) -> str:
        cause = "this machine is too slow for a full visit within walk.visit_deadline_s"
        if not self.is_limited_by_speed:
            cause = "the site has few notes or patients"
            if self.noise_multiplier is not None:
                cause += " for the privacy settings"
        if self.step_scale == 0:
            return f"skips its visits, because {cause}"
        text = f"steps of {self.step_scale:.0%} size, batch {self.expected_batch_size:.4g}"
        if self.note_count >= 1.05:
            text += f" with {self.note_count:.1f} notes each"
        if self.token_count is not None:
            text += f", {self.token_count:,} tokens"
        if self.noise_multiplier is not None:
            text += f", noise {self.noise_multiplier:.2f}"
        if self.left_out_share:
            text += f"; {self.left_out_share:.0%} of its notes were left out, see `parallax doctor`"
        if self.step_scale < WEAK_STEP_SCALE:
            return f"{text}; it helps little, because {cause}"
        return f"{text}; {cause}" if self.is_limited_by_speed else text


class CohortStatus(msgspec.Struct, frozen=True):
    """A site's training units by eligibility. See docs/privacy.md#new-patients."""

    number: int
    eligible_count: int
    waiting_count: int
    retired_count: int
    # Whether the notes directory is known to have every patient who was ever sampled.
    is_complete: bool

    def describe_units(self) -> str:
        text = f"cohort {self.number} has {self.eligible_count:,} eligible training units"
        if self.retired_count:
            text += f"; {self.retired_count:,} are retired, as they may be of an earlier cohort"
        if not self.is_complete:
            return (
                f"{text}; new patients get no budget of their own, because the notes may lack "
                "earlier patients after a restore, a replacement or a declaration: import every "
                "export again that they may lack, and run `parallax site confirm-patients`"
            )
        if self.waiting_count:
            text += (
                f"; {self.waiting_count:,} new patients wait for a budget of their own, which "
                f"starts when this one is spent and they are at least {MIN_COHORT_SIZE}"
            )
        return text


class BudgetStatus(msgspec.Struct, frozen=True):
    """The spending on the current cohort, under the current limit. `error` voids it."""

    spent_share: float | None
    held_out_spent_share: float | None
    epsilon: float | None
    epsilon_limit: float
    # Why the spending is unknown. The site then neither trains nor reports.
    error: str | None = None
    # The part of `spent_share` that other enrolments spent on the same notes, and their files.
    other_spent_share: float = 0.0
    other_budget_files: tuple[str, ...] = ()
    cohort: CohortStatus | None = None

    def describe_spending(self) -> str:
        if self.error or self.epsilon is None:
            return self.error or ""
        epsilon = f"epsilon {self.epsilon:.2f} of {self.epsilon_limit:g}"
        if self.epsilon > self.epsilon_limit:
            epsilon = (
                f"epsilon {self.epsilon:.2f} is a loose bound under the current limit of "
                f"{self.epsilon_limit:g}, and each release was within the limit of its time"
            )
        text = (
            f"{self.spent_share:.1%} of the budget is spent: {epsilon}; "
            f"{self.held_out_spent_share:.1%} of the held-out budget"
        )
        if self.other_spent_share:
            names = ", ".join(self.other_budget_files)
            text += f"; other uses of these notes account for {self.other_spent_share:.1%}: {names}"
        return f"{text}; {self.cohort.describe_units()}" if self.cohort else text


def describe_plain_visit(settings: TrainingSettings, note_count: int) -> Contribution:
    scale = (
        min(1.0, note_count / FULL_STEP_NOTE_COUNT) ** 0.5 if note_count >= MIN_NOTE_COUNT else 0.0
    )
    return Contribution(scale, settings.batch_size * settings.gradient_accumulation_steps)
