"""Versions, the reports of their evaluators, and the results that records carry.

Losses are in nats per token. Fields are only ever appended, with a default.
"""

from collections.abc import Hashable
from enum import StrEnum
from typing import NamedTuple

from parallax_walk.protocol.extensible import Extensible

# Stands for every higher loss, and for one that is not a number.
MAX_LOSS = 100.0


class Version(Extensible, frozen=True):
    """The weights at `step`, selected for publication at `walk_time_ms`.

    Losses are comparable if they have the same `loss_source`. Without one, `held_out_loss` is
    the running mean over earlier visits that release 0.2.0 recorded.
    """

    step: int
    weights_hash: bytes
    walk_time_ms: int
    held_out_loss: float | None = None
    # The standard error of the loss relative to step 0.
    loss_error: float | None = None
    loss_source: str | None = None

    def get_identity(self) -> Hashable:
        return Version, self.step, self.weights_hash


class HoldCause(StrEnum):
    WORSE_THAN_BEST = "worse_than_best"
    WORSE_THAN_BASE = "worse_than_base"
    REFERENCE_LOSS = "reference_loss"
    REPETITION = "repetition"


class HeldVersion(Extensible, frozen=True):
    """A version that is not published. `value` is the measurement that exceeded its limit."""

    step: int
    # A `HoldCause`, or a cause that a later release added.
    cause: str
    value: float
    baseline_step: int


class Review(Extensible, frozen=True):
    """The results of all evaluations so far."""

    # Step 0, once its loss is known.
    initial: Version | None = None
    # What a staged version is compared with: the best version since the last rollback.
    # None means step 0.
    baseline: Version | None = None
    best: Version | None = None
    # The loss of the published version on the reference text.
    reference_loss: float | None = None
    # The newest held versions, oldest first.
    held: tuple[HeldVersion, ...] = ()
    consecutive_held_count: int = 0

    def get_identity(self) -> Hashable:
        return Review


class Estimate(NamedTuple):
    value: float
    error: float


class Comparison(NamedTuple):
    """Means over one site's held-out privacy units, or over the pinned texts."""

    # The version's loss minus the baseline's, and minus the base model's.
    baseline_change: Estimate
    base_change: Estimate
    # None if the consortium already knows it.
    base_loss: Estimate | None
    # The share that contains the string that the samples repeat. None if they repeat none.
    string_share: Estimate | None


class Measurement(NamedTuple):
    """Only `comparison` depends on the site's notes. It is None if they are too few."""

    reference_loss: float
    base_reference_loss: float
    repetition: float
    comparison: Comparison | None


class EvaluationReport(NamedTuple):
    """`measurement` is None if `site` could not evaluate the version."""

    site: int
    baseline_step: int
    measurement: Measurement | None

    @property
    def is_valid(self) -> bool:
        if self.measurement is None:
            return True
        *numbers, comparison = self.measurement
        estimates = [item for item in comparison or () if item is not None]
        numbers += [number for estimate in estimates for number in estimate]
        return all(abs(number) <= 10 * MAX_LOSS for number in numbers)
