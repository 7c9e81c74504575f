"""The interface between a worker and the two kinds of visit, with and without privacy."""

import time
from typing import NamedTuple, Protocol

from parallax_walk.adapter.update import Update
from parallax_walk.adapter.weights import IntegerArray
from parallax_walk.config.model import TrainingSettings
from parallax_walk.errors import WorkerError
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.protocol.records import Visit
from parallax_walk.training.contribution import Contribution
from parallax_walk.training.depth_control import Origin
from parallax_walk.training.padding import PassTimer
from parallax_walk.training.privacy.plan import get_public_count
from parallax_walk.training.update import DeltasCallback


class VisitRequest(NamedTuple):
    """`values` and `grid_step` are the parent's weights, and `deadline` is a monotonic time."""

    values: IntegerArray
    grid_step: float
    settings: TrainingSettings
    step: int
    data_position: int
    deadline: float
    # Whether the model's adapter already equals the parent's weights.
    is_loaded: bool = False
    report_deltas: DeltasCallback | None = None
    # With lookahead, `values` are an ancestor's, and up to this many updates precede this one.
    age: int = 0
    # Whether a private visit is charged once its update is complete, and not during its passes.
    defers_charge: bool = False
    # Given for an early visit.
    origin: Origin | None = None
    # Whether a private visit only tests that an update can be committed. Its step is noise alone.
    is_probe: bool = False

    def has_time_for_step(self, previous_start: float) -> bool:
        """Return whether a step as long as the one that began at `previous_start` would fit."""
        now = time.monotonic()
        return now + (now - previous_start) <= self.deadline


class VisitResult(NamedTuple):
    update: Update
    visit: Visit
    contribution: Contribution


class TooFewNotesError(WorkerError):
    """The site skips the visit, because it has so few notes that the model would recite them."""

    def __init__(self, contribution: Contribution) -> None:
        super().__init__(f"the site {contribution.describe_steps()}")
        self.contribution = contribution


def count_planned_steps(settings: TrainingSettings, notes: NoteDataset) -> int:
    """The ledger shows the result, so with privacy it follows the public unit count alone."""
    if settings.privacy.enabled:
        return settings.get_planned_step_count(get_public_count(notes.training_unit_count))
    return settings.get_planned_step_count(notes.training_note_count)


class SiteTrainer(Protocol):
    """One site's visits. Call the methods within `notes.hold_snapshot()`."""

    def prepare_visit(self, settings: TrainingSettings, data_position: int, limit_s: float) -> None:
        """Do the work that needs no weights, for a visit of at most `limit_s`. Optional."""

    def run_visit(self, request: VisitRequest, timer: PassTimer) -> VisitResult: ...
