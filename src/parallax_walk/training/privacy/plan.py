"""Derives a site's batch and noise from its size, its speed and what is left of its budget.

Every input is treated as public: see docs/privacy.md. This module does not import torch.
"""

import contextlib
import math
from collections.abc import Iterator
from typing import NamedTuple

from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import PrivacyBudgetError
from parallax_walk.training.contribution import Contribution
from parallax_walk.training.privacy.accountant import (
    RenyiFilter,
    create_filter,
    find_threshold,
    round_significant,
)
from parallax_walk.training.privacy.run_budget import WHOLE_BUDGET, RunBudget

# Visit n may spend in proportion to 1 / (n + this), so that a short run is not held to the
# noise of a long one. See journal/privacy-accountant.md.
_SPENDING_OFFSET = 20
# A site with a smaller batch reads several notes of each unit, up to this many in all. A machine
# that is short of its target time keeps this batch. See journal/signal-per-epsilon.md.
BASE_BATCH_SIZE = 256
# Beyond some sample rate the noise must grow with the batch, and further notes add no signal.
# The batch stops where the signal has this share of its limit.
_SIGNAL_SHARE = 0.8
# A reserve, in visits, for the surveys of note lengths.
_SURVEY_SHARE = 0.01
_SURVEY_COUNT = 2
_RUN_GROWTH = 0.1
_MIN_SAMPLE_RATE = 1e-9
# A smaller share of the budget counts as spent, however many planned visits remain.
_MIN_REMAINING_SHARE = 1e-6


class SitePlan(NamedTuple):
    """The parameters of one step. Batches count privacy units."""

    sample_rate: float
    noise_multiplier: float
    expected_batch_size: float
    # The mean number of notes to read of each unit, if it has as many.
    note_count: float

    @property
    def signal(self) -> float:
        """The ratio of batch to noise, which governs how much a step can learn."""
        return self.expected_batch_size / self.noise_multiplier


def get_public_count(unit_count: int) -> int:
    """Return the first two digits of the count, which are all that a plan reveals of it."""
    return int(round_significant(max(1, unit_count), 2, math.floor))


def plan_step(
    settings: TrainingSettings,
    unit_count: int,
    spent: float,
    max_batch_size: float = math.inf,
    committed_visit_count: float = math.inf,
    run: RunBudget = WHOLE_BUDGET,
) -> SitePlan:
    """Return the next step of a site whose training has cost `spent` so far.

    `max_batch_size` limits its notes. With `committed_visit_count`, the step leaves a share for
    each of the remaining planned visits. Raises PrivacyBudgetError if the budget is spent.
    """
    privacy = settings.privacy
    accountant = create_filter(privacy.epsilon, privacy.delta)
    public_count = get_public_count(unit_count)
    step_count = settings.get_planned_step_count(public_count)
    allowance = compute_run_allowance(privacy, run, spent, step_count, committed_visit_count)
    batch_size = min(privacy.expected_batch_size, max(1.0, max_batch_size))
    max_rate = min(privacy.max_sample_rate, batch_size / public_count)
    min_noise = privacy.noise_multiplier or 0.0
    # Without sampling, a release of this cost has 1 / noise = sqrt(2 * cost / order).
    target = _SIGNAL_SHARE * math.sqrt(2 * allowance / accountant.order)
    useful_rate = find_threshold(
        lambda rate: (
            rate / target >= min_noise and accountant.compute_cost(rate, rate / target) <= allowance
        ),
        _MIN_SAMPLE_RATE,
        max_rate,
    )
    sample_rate = round_significant(useful_rate, 3, math.floor)
    noise = max(min_noise, accountant.find_noise_multiplier(sample_rate, allowance))
    expected_size = sample_rate * public_count
    note_count = max(1.0, min(batch_size, BASE_BATCH_SIZE) / expected_size)
    return SitePlan(sample_rate, noise, expected_size, min(note_count, privacy.max_notes_per_unit))


def _plan_runs(
    settings: TrainingSettings, unit_count: int, spent: float
) -> Iterator[tuple[SitePlan, int]]:
    """Yield plans with their step counts until the budget is spent, in few runs.

    A run repeats the plan of its first step, so it costs slightly more than single steps would.
    """
    accountant = create_filter(settings.privacy.epsilon, settings.privacy.delta)
    step_count = 0
    with contextlib.suppress(PrivacyBudgetError):
        while True:
            plan = plan_step(settings, unit_count, spent)
            cost = accountant.compute_cost(plan.sample_rate, plan.noise_multiplier)
            count = min(1 + int(step_count * _RUN_GROWTH), int((accountant.limit - spent) / cost))
            yield plan, max(1, count)
            step_count, spent = step_count + max(1, count), spent + max(1, count) * cost


def count_affordable_visits(settings: TrainingSettings, unit_count: int) -> int:
    """Return about how many visits a new budget covers, to two significant digits."""
    step_count = sum(count for _, count in _plan_runs(settings, unit_count, 0.0))
    steps_per_visit = settings.get_planned_step_count(get_public_count(unit_count))
    visit_count = round_significant(max(1, step_count / steps_per_visit), 2, round)
    return max(settings.privacy.planned_visit_count, int(visit_count))


def describe_plan(
    settings: TrainingSettings, plan: SitePlan, scale: float, spent: float
) -> Contribution:
    accountant = create_filter(settings.privacy.epsilon, settings.privacy.delta)
    return Contribution(
        step_scale=scale,
        expected_batch_size=plan.expected_batch_size,
        noise_multiplier=plan.noise_multiplier,
        epsilon=accountant.convert_to_epsilon(spent),
        spent_share=spent / accountant.limit,
    )


def get_spent_share(planned_visit_count: int, visit_count: float) -> float:
    """Return the share of the budget that a site may have spent after `visit_count` visits."""
    return math.log1p(visit_count / _SPENDING_OFFSET) / _get_log_horizon(planned_visit_count)


def count_visits_at_share(planned_visit_count: int, spent_share: float) -> float:
    """The inverse of `get_spent_share`."""
    return _SPENDING_OFFSET * math.expm1(spent_share * _get_log_horizon(planned_visit_count))


def _get_log_horizon(planned_visit_count: int) -> float:
    charged_count = planned_visit_count * (1 + _SURVEY_SHARE) + _SURVEY_COUNT
    return math.log1p(charged_count / _SPENDING_OFFSET)


def compute_run_allowance(
    privacy: PrivacySettings, run: RunBudget, spent: float, step_count: int, visit_count: float
) -> float:
    """Plan the range of `run` like a whole budget, from its first visit on."""
    accountant, size = (
        create_filter(privacy.epsilon, privacy.delta),
        run.end_share - run.start_share,
    )
    with contextlib.suppress(PrivacyBudgetError):
        if size > _MIN_REMAINING_SHARE:
            scaled = (spent - run.start_share * accountant.limit) / size
            run_visit_count = max(0, visit_count - run.start_visit_count)
            return size * compute_step_allowance(privacy, scaled, step_count, run_visit_count)
    raise run.create_error() if run.end_share < 1 else create_budget_error(accountant)


def compute_step_allowance(
    privacy: PrivacySettings, spent: float, steps_per_visit: int, committed_visit_count: float
) -> float:
    """The allowance follows from `spent`, so what a visit leaves is used later.

    If other charges have put `spent` ahead of the visits, the remaining visits share what is left.
    """
    accountant = create_filter(privacy.epsilon, privacy.delta)
    planned_count, share = privacy.planned_visit_count, spent / accountant.limit
    visit_count = count_visits_at_share(planned_count, min(1.0, share))
    increment = get_spent_share(planned_count, visit_count + 1 / steps_per_visit) - share
    if committed_visit_count < planned_count and 1 - share > _MIN_REMAINING_SHARE:
        # The surveys' reserve stays ahead, so that even the last visit leaves most of the rest.
        start = committed_visit_count * (1 + _SURVEY_SHARE)
        before = get_spent_share(planned_count, start)
        after = get_spent_share(planned_count, start + 1 / steps_per_visit)
        increment = min(increment, (after - before) * (1 - share) / (1 - before))
    if 1 - share < increment / 2:
        raise create_budget_error(accountant)
    return min(increment, 1 - share) * accountant.limit


def create_budget_error(accountant: RenyiFilter) -> PrivacyBudgetError:
    return PrivacyBudgetError(
        "the privacy budget is spent: another step would exceed "
        f"training.privacy.epsilon = {accountant.epsilon}"
    )
