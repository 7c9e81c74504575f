"""A visit that trains on an ancestor of the token."""

import math
from dataclasses import dataclass

from parallax_walk.config.manifest import Manifest
from parallax_walk.config.model import TrainingSettings
from parallax_walk.engine.visits.early_update import EarlyUpdate
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.forks import is_ancestor
from parallax_walk.protocol.records import Record
from parallax_walk.training.settings_change import is_result_usable
from parallax_walk.training.stored_visit import StoredVisit


@dataclass(slots=True)
class EarlyVisit:
    """Times are on the local clock."""

    ancestor: Record
    max_age: int
    settings: TrainingSettings
    data_position: int
    started_at: float
    # The start of the turnaround. Until the first turn, it is only a lower bound.
    origin_at: float
    # The step by which the token has certainly come, unless the site was off the route.
    due_step: int
    # The newest slot seen, and when.
    progress: tuple[int, float]
    ready_at: float = math.inf
    grid_multiple: int = 1
    # The passes so far, and those of them after the visit had ended.
    pass_count: int = 0
    unstaged_pass_count: int = 0
    has_had_turn: bool = False
    was_proposed: bool = False
    # Set if an earlier process stored the result, and the trainer has refused to resume it.
    is_refused: bool = False
    result: EarlyUpdate | ParallaxError | None = None

    @property
    def is_charged(self) -> bool:
        """Whether dropping the visit would waste privacy budget."""
        return self.settings.privacy.enabled and not isinstance(self.result, ParallaxError)

    def create_stored_visit(self, now: float) -> StoredVisit:
        return StoredVisit(
            self.ancestor,
            self.max_age,
            self.settings,
            self.data_position,
            self.due_step,
            self.grid_multiple,
            now - self.origin_at,
            self.pass_count,
        )

    def adopt_settings(self, manifest: Manifest) -> bool:
        """Return whether the training settings of `manifest` admit the result."""
        if self.settings != manifest.training:
            count, step = manifest.model.parameter_count, self.ancestor.update_count + self.max_age
            if not is_result_usable(self.settings, manifest.training, count, step, self.max_age):
                return False
            self.settings = manifest.training
        return True

    def exclude_stall(self, duration_s: float) -> None:
        """A result waits for quorums, so a stall of the walk is no part of its turnaround."""
        if self.ready_at == math.inf:
            self.started_at += duration_s
            self.origin_at += duration_s

    def is_discarded(self, tail: Record, is_holder: bool) -> bool:
        """Return whether `tail` shows that the token does not descend from the ancestor.

        The ancestor can be newer than the newest record of a site that does not hold the token.
        """
        ancestor = self.ancestor
        if not is_holder and _get_order(tail) < _get_order(ancestor):
            return False
        return ancestor.rollback_serial != tail.rollback_serial or not is_ancestor(ancestor, tail)

    def record_turn(self, parent: Record, parent_time: float) -> None:
        """Translate the ancestor's time, which needs the holder's view of the walk's clock."""
        if not self.has_had_turn:
            self.has_had_turn = True
            created_at = parent_time - (parent.walk_time_ms - self.ancestor.walk_time_ms) / 1000
            self.origin_at = min(self.started_at, max(self.origin_at, created_at))


def restore_early_visit(stored: StoredVisit, tail: Record, now: float) -> EarlyVisit:
    """Return the visit without its result. The downtime is no part of its turnaround."""
    return EarlyVisit(
        stored.ancestor,
        stored.max_age,
        stored.settings,
        stored.data_position,
        started_at=now,
        origin_at=now - stored.turnaround_s,
        due_step=stored.due_step,
        progress=(tail.slot, now),
        grid_multiple=stored.grid_multiple,
        pass_count=stored.pass_count,
        has_had_turn=True,
    )


def _get_order(record: Record) -> tuple[int, int, int]:
    return record.generation, record.epoch, record.slot
