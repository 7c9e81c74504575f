"""Decides which patients the budget is spent on. See docs/privacy.md#new-patients.

This module does not import torch.
"""

import contextlib
import time
from pathlib import Path
from typing import NamedTuple

from parallax_walk.notes.store import NoteStore, read_file_state
from parallax_walk.notes.store.arrivals import PositionRange, count_training_units, read_imports
from parallax_walk.notes.store.database import DATABASE_NAME
from parallax_walk.protocol.reservations import UNKNOWN_IMPORT_ID, Cohort
from parallax_walk.training.contribution import MIN_COHORT_SIZE, CohortStatus

# New patients join a cohort until it has spent this share, so each gets at least the rest.
MAX_JOINING_SHARE = 0.5
# After other charges, a site can spread a smaller rest over many visits that teach nothing.
FINAL_SHARE = 0.999
# A cohort ends before its budget does if this many times its patients are waiting.
EARLY_END_FACTOR = 4


class CohortView(NamedTuple):
    """A cohort in one state of a store."""

    # The last position of each import by its id, oldest first.
    imports: dict[int, int]
    # None for all units.
    positions: PositionRange | None
    status: CohortStatus

    @property
    def last_import_id(self) -> int:
        return next(reversed(self.imports), UNKNOWN_IMPORT_ID)


class CohortReader:
    """Reads the current state of a notes `directory`, whatever snapshot the caller holds."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._cache: tuple[object, CohortView] | None = None

    def read_revision(self) -> object:
        """Return a value that changes with the store. A commit can stay in the log for a while."""
        with contextlib.suppress(OSError):
            path = self._directory / DATABASE_NAME
            return [read_file_state(Path(f"{path}{suffix}")) for suffix in ("", "-wal")]
        return None

    def read_view(self, cohort: Cohort) -> CohortView:
        key = cohort, self.read_revision()
        if self._cache is None or self._cache[0] != key:
            with contextlib.closing(NoteStore(self._directory)) as store, store.hold_snapshot():
                self._cache = key, _create_view(store, cohort)
        return self._cache[1]


def _create_view(store: NoteStore, cohort: Cohort) -> CohortView:
    """Without its last import, the store cannot tell the cohort's patients from new ones.

    Without the last import of the previous cohort, any of its patients may be a retired one.
    """
    imports = read_imports(store)
    last = max(imports.values(), default=0)
    start = imports.get(cohort.start_import_id, last) if cohort.number else -1
    end, total_count = imports.get(cohort.end_import_id, last), store.count_units("training")
    is_complete = cohort.end_import_id in imports
    if start < 0 and end == last:
        return CohortView(imports, None, CohortStatus(0, total_count, 0, 0, is_complete))
    eligible_count = count_training_units(store, PositionRange(start, end))
    waiting_count = count_training_units(store, PositionRange(end, last))
    retired_count = total_count - eligible_count - waiting_count
    status = CohortStatus(cohort.number, eligible_count, waiting_count, retired_count, is_complete)
    return CohortView(imports, PositionRange(start, end), status)


def advance_cohort(
    cohort: Cohort, view: CohortView, spent_share: float, is_used: bool, joining_share: float
) -> Cohort:
    """Return the next state of `cohort`, which `view` shows. A release needs the final state.

    `spent_share` is 1 if it allows no further step. `is_used` is whether either split has a cost.
    `joining_share` is the middle of the current run's range, at whose end a site stops.
    """
    status, last_id = view.status, view.last_import_id
    if not view.imports:
        return cohort
    if not (cohort.number or is_used):
        return change_cohort(cohort, last_id)
    if not cohort.changed_us and min(view.imports) < 0:
        # What an earlier release has spent, it has spent on the units that it stored.
        return change_cohort(cohort, min(view.imports))
    if not status.is_complete:
        # If nothing is sampled, the newer store can still be put back.
        is_sampled = not cohort.number or cohort.start_import_id in view.imports
        return change_cohort(cohort, UNKNOWN_IMPORT_ID) if is_sampled else cohort
    if spent_share < min(MAX_JOINING_SHARE, joining_share):
        return change_cohort(cohort, last_id)
    min_count = EARLY_END_FACTOR * status.eligible_count if spent_share < FINAL_SHARE else 0
    if status.waiting_count < max(MIN_COHORT_SIZE, min_count):
        return cohort
    successor = Cohort(cohort.number + 1, cohort.changed_us, cohort.end_import_id)
    return change_cohort(successor, last_id)


def confirm_cohort(cohort: Cohort, view: CohortView) -> Cohort:
    """Return `cohort` given that the store has every patient who was ever sampled."""
    if cohort.number and cohort.start_import_id not in view.imports:
        cohort = cohort._replace(start_import_id=view.last_import_id)
    return change_cohort(cohort, view.last_import_id)


def change_cohort(cohort: Cohort, end_import_id: int) -> Cohort:
    if cohort.changed_us and cohort.end_import_id == end_import_id:
        return cohort
    changed_us = max(cohort.changed_us + 1, time.time_ns() // 1000)
    return cohort._replace(changed_us=changed_us, end_import_id=end_import_id)
