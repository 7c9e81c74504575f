"""How fast a private walk may spend its budget. See journal/budget-pacing.md.

The rule reads only the manifest, the ledger and the set of ready sites, and no clock.
"""

import math
from collections.abc import Sequence
from enum import Enum, auto
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.training.privacy.plan import count_visits_at_share

SECONDS_PER_DAY = 86_400
FULL_SPEED_SHARE = 0.5
# While at most half of the sites are ready, they get this many visits beyond the median site's.
MAX_LEAD_VISIT_COUNT = 4


class PaceCause(Enum):
    BUDGET = auto()
    LEAD = auto()


class Pace(NamedTuple):
    """After `free_update_count` further updates, they are at least `paced_interval_s` apart."""

    cause: PaceCause | None = None
    free_update_count: float = math.inf
    paced_interval_s: float = 0.0
    # The planned visits that the ready sites have left.
    remaining_update_count: float = 0.0
    visit_s: float = 0.0

    @property
    def interval_s(self) -> float:
        """The least time before the next update, which is 0 at full speed."""
        return self.paced_interval_s if self.free_update_count <= 0 else 0.0

    def limit_depth(self, depth: int) -> int:
        """Return the depth at which no result waits for more than one interval."""
        if self.free_update_count > depth:
            return depth
        paced_depth = self.visit_s / self.paced_interval_s
        return int(min(depth, max(paced_depth, self.free_update_count - 1)))

    def get_wait_s(self, elapsed_s: float, depth: int) -> float:
        """Return how long the holder still waits, `elapsed_s` after the last update.

        Unless its visit has started early, that visit is part of the interval.
        """
        return self.interval_s - elapsed_s - (0 if self.limit_depth(depth) else self.visit_s)


def count_full_speed_visits(privacy: PrivacySettings, site_count: int) -> float:
    """Return the visits of each of `site_count` sites after which the budget is paced."""
    return max(_count_half_budget_visits(privacy), privacy.full_speed_steps / site_count)


def compute_round_s(privacy: PrivacySettings, full_speed_visit_count: float) -> float:
    """Return the time between a site's paced visits."""
    assert privacy.paced_days is not None
    paced_visit_count = max(1.0, privacy.planned_visit_count - full_speed_visit_count)
    return privacy.paced_days * SECONDS_PER_DAY / paced_visit_count


def plan_pace(
    privacy: PrivacySettings,
    update_count: int,
    data_positions: npt.NDArray[np.float64],
    is_ready: Sequence[bool],
    has_trained: npt.NDArray[np.bool_] | None = None,
) -> Pace:
    """`data_positions` and `is_ready` have one value per member, and some member is ready.

    The positions count the current run's visits, or steps if every visit has had equally many.
    `has_trained` also covers earlier runs.
    """
    visit_counts = data_positions * (update_count / max(1.0, data_positions.sum()))
    has_trained = visit_counts > 0 if has_trained is None else has_trained
    ready_counts = visit_counts[np.asarray(is_ready)]
    # A member that has never trained, and is not ready to, may be a relay.
    trainer_count = int(np.count_nonzero(has_trained | is_ready))

    def count_updates_until(visit_count: float) -> int:
        return round(visit_count * len(ready_counts) - ready_counts.sum())

    def create_pace(cause: PaceCause, free_update_count: int, start_visit_count: float) -> Pace:
        interval_s = compute_round_s(privacy, start_visit_count) / len(ready_counts)
        cohort_count = 1 + ready_counts.mean() // privacy.planned_visit_count
        remaining_count = count_updates_until(cohort_count * privacy.planned_visit_count)
        return Pace(cause, max(0, free_update_count), interval_s, remaining_count)

    half_count, paces = _count_half_budget_visits(privacy), []
    start_count = count_full_speed_visits(privacy, trainer_count)
    # After the planned visits, those of each later cohort of patients last `paced_days`.
    is_late = update_count >= privacy.full_speed_steps
    if is_late and count_updates_until(privacy.planned_visit_count) <= 0:
        start_count = 0
    if start_count < privacy.planned_visit_count:
        free_count = max(privacy.full_speed_steps - update_count, count_updates_until(half_count))
        paces.append(create_pace(PaceCause.BUDGET, free_count, start_count))
    # A site that has finished its planned visits will not catch up.
    is_unfinished = has_trained & (visit_counts < privacy.planned_visit_count)
    active_counts = np.sort(visit_counts[is_unfinished | is_ready])
    if 2 * len(ready_counts) <= len(active_counts):
        median_count = active_counts[(len(active_counts) - 1) // 2]
        free_count = count_updates_until(median_count + MAX_LEAD_VISIT_COUNT)
        paces.append(create_pace(PaceCause.LEAD, free_count, half_count))
    return min(paces, key=lambda pace: pace.free_update_count, default=Pace())


def _count_half_budget_visits(privacy: PrivacySettings) -> float:
    return count_visits_at_share(privacy.planned_visit_count, FULL_SPEED_SHARE)
