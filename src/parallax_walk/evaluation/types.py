"""What a site is asked to measure. This module does not import torch."""

from typing import NamedTuple

import msgspec

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.model import TrainingSettings
from parallax_walk.notes.note import Note
from parallax_walk.protocol.versions import Estimate

# The notes that a site scores if only some sites evaluate. The choice of sites then causes most
# of the error, and more notes would add little.
SITE_SAMPLE_NOTE_COUNT = 32
# With privacy, a unit's change of the loss counts up to at least this, in both directions. That
# holds a whole wrong answer, and a text that has become unlikely throughout.
MIN_CHANGE_RADIUS = 5.0
# An `example_share` above this many standard errors shows examples at its site.
SITE_EXAMPLE_MARGIN = 4.0
# The `Measurement.example_share` of changed notes for which no further release is allowed.
UNKNOWN_EXAMPLE_SHARE = Estimate(1.0, 0.0)


class EvaluationPlan(msgspec.Struct, frozen=True):
    """How all evaluators treat one version. It follows from the manifest and the record."""

    evaluator_count: int
    # Whether the version's loss is measured, on notes or on pinned texts.
    measures_loss: bool = True
    measures_base_loss: bool = False
    # Whether a verdict needs only some sites, so that their choice limits the precision.
    is_site_sample: bool = False
    # Whether the version is also compared with the best version.
    measures_best_change: bool = False
    # The following fields apply only to private notes.
    measures_distance: bool = False
    # Up to this distance no budget is spent.
    max_free_distance: float = -1.0
    is_plain_text: bool = False
    # A note's loss counts up to this value.
    loss_cap: float = 0.0
    # The standard deviation of the noise in one site's change of the loss.
    target_noise: float = 0.0
    # The most that a report may cost, as a share of the site's remaining budget.
    max_budget_share: float = 0.0
    # As `Review.was_plain_text`.
    was_plain_text: bool = False


class EvaluationTask(NamedTuple):
    """Weights of None are the base model."""

    plan: EvaluationPlan
    version: Weights
    baseline: Weights | None
    # The version from which the distance is measured.
    verified: Weights | None
    # The site's position in the committed walk, which exposes a budget file that was restored.
    data_position: int
    best: Weights | None = None
    # The step of `version`.
    step: int = 0


class MeasurementRequest(msgspec.Struct, frozen=True):
    """A hash of None is the base model."""

    plan: EvaluationPlan
    version_hash: bytes
    baseline_hash: bytes | None
    verified_hash: bytes | None
    data_position: int
    settings: TrainingSettings
    # The number of held-out notes follows from this time, within fixed limits.
    target_duration_s: float
    pinned_texts: tuple[Note, ...] = ()
    # An `AbstentionCause` if the site's notes must not be read.
    abstention_cause: str | None = None
    # Samples of the verified version.
    generated_texts: tuple[str, ...] = ()
    repetition: float = 0.0
    repeated_string: str | None = None
    best_hash: bytes | None = None

    def list_scored_hashes(self) -> list[bytes | None]:
        hashes = [self.version_hash, self.baseline_hash]
        hashes += [None] * self.plan.measures_base_loss
        hashes += [self.best_hash] * self.plan.measures_best_change
        return list(dict.fromkeys(hashes))
