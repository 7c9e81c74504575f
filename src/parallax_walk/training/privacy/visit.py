"""A site's visits under differential privacy: plan, charge, noisy gradient and rounded step."""

import math
import time
from concurrent.futures import ThreadPoolExecutor, wait
from typing import NamedTuple

import torch
from msgspec.structs import replace

from parallax_walk.adapter.grid import select_update_grid
from parallax_walk.adapter.update import BLOCK_LENGTH
from parallax_walk.adapter.weights import IntegerArray
from parallax_walk.config.model import TrainingSettings
from parallax_walk.errors import PrivacyBudgetError, WorkerError
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.protocol.records import Visit
from parallax_walk.storage.companion_files import get_companion_path
from parallax_walk.training import momentum
from parallax_walk.training.checkpoint_file import CheckpointFile
from parallax_walk.training.padding import DEADLINE_GRACE_S, PassTimer
from parallax_walk.training.privacy import step_size
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget
from parallax_walk.training.privacy.clipping import CLIPPING_NORM
from parallax_walk.training.privacy.layout import StepPlan
from parallax_walk.training.privacy.plan import BASE_BATCH_SIZE, SitePlan, describe_plan, plan_step
from parallax_walk.training.privacy.run_budget import WHOLE_BUDGET
from parallax_walk.training.privacy.speed import get_token_s
from parallax_walk.training.privacy.step import PrivateSteps
from parallax_walk.training.privacy.survey import SURVEY_SUFFIX, LengthSurveys
from parallax_walk.training.rounding import round_change
from parallax_walk.training.trainer import VisitRequest, VisitResult, count_planned_steps
from parallax_walk.training.update_limit import check_update, compute_norm_limit

# A step is planned to fill at most this share of the time to the deadline.
_DEADLINE_UTILIZATION = 0.6
# The shares for a step with its reading, and for a length survey.
_READ_DEADLINE_UTILIZATION, _SURVEY_DEADLINE_UTILIZATION = 0.8, 0.3
_MAX_BATCH_REDUCTION_FACTOR = 0.95
_SPEED_SUFFIX = ".speed.json"
# Entries of the noisy sum are clamped to this many standard deviations of the noise. Larger ones
# belong to the few weights to which the model is most sensitive, and made steps overshoot.
_MAX_ENTRY_DEVIATIONS = 2.5
# The charge waits this long, so that the passes are running when it takes the interpreter lock.
_CHARGE_DELAY_S = 0.002


class VisitPlan(NamedTuple):
    """All that is decided before the weights arrive. Nothing in it depends on a sample."""

    settings: TrainingSettings
    data_position: int
    unit_count: int
    site: SitePlan
    size: step_size.StepSize
    block_indices: IntegerArray | None
    is_limited_by_speed: bool
    step_s: float
    note_count: float
    token_count: int

    @property
    def step(self) -> StepPlan:
        return _create_step_plan(self.settings, self.site)


def _create_step_plan(settings: TrainingSettings, site: SitePlan) -> StepPlan:
    note_count = site.note_count if settings.privacy.max_notes_per_unit > 1 else 0.0
    order = create_filter(settings.privacy.epsilon, settings.privacy.delta).order
    return StepPlan(
        site.sample_rate, site.noise_multiplier, settings.sequence_length, note_count, order
    )


class PrivateTrainer:
    def __init__(
        self,
        model: AdapterModel,
        notes: NoteDataset,
        budget: PrivacyBudget,
        hides_timing: bool = True,
    ) -> None:
        """Only experiments turn `hides_timing` off, as PrivateSteps describes."""
        self._model = model
        self._notes = notes
        self._budget = budget
        surveys = LengthSurveys(self._charge_survey, get_companion_path(budget.path, SURVEY_SUFFIX))
        self._surveys = surveys
        self._steps = PrivateSteps(model, notes, surveys, hides_timing=hides_timing)
        self._settings = TrainingSettings()
        self._committed_visit_count, self._run_budget = 0, WHOLE_BUDGET
        self._plan: VisitPlan | None = None
        self._planned_revision: object = None
        self._executor = ThreadPoolExecutor(1, "charge")
        # The first job starts the thread, which would delay the first visit.
        self._executor.submit(lambda: None)

    def prepare_visit(self, settings: TrainingSettings, data_position: int, limit_s: float) -> None:
        """Raise PrivacyBudgetError if the budget is spent, or its spending is unknown."""
        self._plan = None
        self._steps.check_gradient(settings.sequence_length)
        spent = self._update_survey(settings, data_position, limit_s)
        unit_count, parameter_count = self._notes.training_unit_count, self._count_parameters()
        site, is_slow, step_s = self._fit_to_machine(settings, spent, limit_s)
        layout = self._steps.plan_layout(_create_step_plan(settings, site))
        # The mean of k independent notes has sqrt(k) times the signal of one.
        signal = site.signal * math.sqrt(layout.note_count)
        size = step_size.select_step_size(settings, parameter_count, signal)
        checkpoint_file = CheckpointFile(self._budget.path, self._model.spec, settings)
        indices = checkpoint_file.draw_block_indices(size.block_count)
        plan = VisitPlan(
            settings,
            data_position,
            unit_count,
            site,
            size,
            indices,
            is_slow,
            step_s,
            layout.note_count,
            layout.token_count,
        )
        self._steps.prepare_step(plan.step, indices)
        self._plan, self._planned_revision = plan, self._notes.revision

    def run_visit(self, request: VisitRequest, timer: PassTimer) -> VisitResult:
        plan = self._take_plan(request)
        if time.monotonic() + plan.step_s > request.deadline + DEADLINE_GRACE_S:
            raise WorkerError(
                f"a step of {plan.step_s:.1f} s no longer fits walk.visit_deadline_s, so it was "
                "neither started nor charged"
            )
        settings, spec = plan.settings, self._model.spec
        checkpoint_file = CheckpointFile(self._budget.path, spec, settings)
        previous = checkpoint_file.load_checkpoint()
        rule = momentum.plan_rule(spec, request, previous, plan.block_indices, plan.site.signal)
        delta_step = step_size.get_grid_step(settings, self._count_parameters(), request.step)
        delta_step *= rule.rate_share
        grid = select_update_grid(self._model.spec, request.values, request.grid_step, delta_step)
        if not request.is_loaded:
            self._model.load_values(request.values, request.grid_step)
        rate = plan.size.rate * step_size.get_rate_factor(
            settings, self._count_parameters(), request.step, plan.site.signal, rule.rate_age
        )
        rate, threshold = rate * rule.rate_share, rule.damping_threshold
        planned_count = count_planned_steps(settings, self._notes)
        changes: list[torch.Tensor] = []
        if request.is_probe:
            changes.append(self._draw_probe_direction(plan, timer).mul_(rate))
            spent = self._budget.get_spent_cost("training", settings.privacy)
        while len(changes) < planned_count and not request.is_probe:
            start = time.monotonic()
            if changes:
                self._add_to_weights(changes[-1], plan.block_indices)
            try:
                if request.defers_charge:
                    direction = self._run_step(plan, timer, threshold, is_charged=False)
                else:
                    direction, spent = self.compute_direction(plan, len(changes), timer, threshold)
            except PrivacyBudgetError:
                if not changes:
                    raise
                break
            changes.append(direction.mul_(rate))
            if not request.has_time_for_step(start):
                break
        change = sum(changes[1:], changes[0])
        overshoot = rule.finish_change(change)
        report_deltas = None if request.defers_charge else request.report_deltas
        update = round_change(
            change, grid.grid_step, plan.block_indices, report_deltas, grid.delta_scale
        )
        limit = compute_norm_limit(
            settings, self._count_parameters(), request.step, len(changes), request.age
        )
        check_update(update, limit)
        checkpoint_file.store_checkpoint(momentum.create_checkpoint(request))
        if request.defers_charge:
            for step_index in range(len(changes)):
                spent = self._charge_step(plan, step_index)
                self._surveys.record_step()
        visit = Visit(request.data_position, len(changes), planned_count, timer.train_s, None, None)
        contribution = replace(
            describe_plan(settings, plan.site, plan.size.scale, spent),
            is_limited_by_speed=plan.is_limited_by_speed,
            note_count=plan.note_count,
            token_count=plan.token_count,
        )
        return VisitResult(update, replace(visit, overshoot=overshoot), contribution)

    def compute_direction(
        self, plan: VisitPlan, step_index: int, timer: PassTimer, damping_threshold: float
    ) -> tuple[torch.Tensor, float]:
        """Return a step at the model's weights with a root mean square of 1, and the total cost.

        The step is charged durably, during the passes, before this returns.
        """
        self._steps.prepare_step(plan.step, plan.block_indices)

        def charge_step() -> float:
            time.sleep(_CHARGE_DELAY_S)
            return self._charge_step(plan, step_index)

        charge = self._executor.submit(charge_step)
        try:
            direction = self._run_step(plan, timer, damping_threshold, is_charged=True)
        finally:
            wait([charge])
        return direction, charge.result()

    def _draw_probe_direction(self, plan: VisitPlan, timer: PassTimer) -> torch.Tensor:
        """Return a direction of a step's size, after a step's time. It depends on no note."""
        noise = self._steps.sample_noise(plan.block_indices).float()
        timer.min_step_s = max(timer.min_step_s, plan.step_s)
        timer.finish_step()
        return noise.mul_(math.sqrt(len(noise)) / noise.norm().item())

    def _run_step(
        self, plan: VisitPlan, timer: PassTimer, damping_threshold: float, is_charged: bool
    ) -> torch.Tensor:
        noisy_sum = self._steps.compute_noisy_sum(
            plan.step, plan.block_indices, timer, damping_threshold, is_charged
        )
        with timer.measure_pass():
            limit = _MAX_ENTRY_DEVIATIONS * plan.site.noise_multiplier * CLIPPING_NORM
            self._steps.precondition_step(noisy_sum.clamp_(-limit, limit), plan.block_indices)
            norm = noisy_sum.norm().item()
            direction = noisy_sum.mul_(-math.sqrt(len(noisy_sum)) / norm)
        timer.finish_step()
        return direction

    def _charge_step(self, plan: VisitPlan, step_index: int) -> float:
        mechanism = Mechanism("training", plan.site.noise_multiplier, plan.site.sample_rate)
        end_position = plan.data_position + step_index + 1
        return self._budget.charge_release(mechanism, plan.settings.privacy, end_position)

    def _update_survey(
        self, settings: TrainingSettings, data_position: int, limit_s: float
    ) -> float:
        """Run a length survey if one is due, and return the cost of training before it."""
        self._settings = settings
        self._surveys.run_id = settings.privacy.run_id
        self._surveys.max_duration_s = limit_s * _SURVEY_DEADLINE_UTILIZATION
        self._budget.verify_history(data_position)
        self._budget.select_cohort(self._notes, settings.privacy)
        if self._notes.training_note_count and not self._notes.training_unit_count:
            raise PrivacyBudgetError("no stored patient is eligible under the privacy budget")
        with self._budget.files.edit_history() as history:
            visit_count = self._budget.shared.count_visits(history, settings.privacy)
            self._run_budget = self._budget.record_run_start(history, "training", settings.privacy)
        self._committed_visit_count = visit_count
        spent = self._budget.get_spent_cost("training", settings.privacy)
        site = self._plan_step(settings, spent)
        self._steps.plan_layout(_create_step_plan(settings, site))
        return spent

    def _plan_step(
        self, settings: TrainingSettings, spent: float, max_batch_size: float = math.inf
    ) -> SitePlan:
        unit_count = self._notes.training_unit_count
        return plan_step(
            settings,
            unit_count,
            spent,
            max_batch_size,
            self._committed_visit_count,
            self._run_budget,
        )

    def _fit_to_machine(
        self, settings: TrainingSettings, spent: float, limit_s: float
    ) -> tuple[SitePlan, bool, float]:
        """Return the step, whether the deadline has cut it, and its expected seconds.

        Neither the speed nor the shapes depend on a sample, so the result reveals nothing.
        """
        site, target_s = self._plan_step(settings, spent), settings.privacy.target_step_s
        if limit_s == math.inf:
            return site, False, 0.0
        token_count = self._steps.count_tokens(_create_step_plan(settings, site))
        parameter_count = self._count_parameters()
        block_count = step_size.select_step_size(settings, parameter_count, math.inf).block_count
        self._steps.timed_block_indices = step_size.draw_block_indices(parameter_count, block_count)
        path = get_companion_path(self._budget.path, _SPEED_SUFFIX)
        measure = self._steps.measure_token_s
        token_s = get_token_s(
            path, settings.sequence_length, token_count, measure, settings.privacy.run_id
        )
        max_batch_size, is_slow = site.expected_batch_size * site.note_count, False
        while True:
            step_s = token_s * self._steps.count_tokens(_create_step_plan(settings, site))
            read_s = self._steps.compute_read_s(_create_step_plan(settings, site))
            utilization = _READ_DEADLINE_UTILIZATION * step_s / (step_s + read_s)
            max_step_s, min_batch_size = limit_s * min(_DEADLINE_UTILIZATION, utilization), 1
            if target_s is not None and max_batch_size > BASE_BATCH_SIZE:
                max_step_s, min_batch_size = min(max_step_s, target_s), BASE_BATCH_SIZE
            if step_s <= max_step_s or max_batch_size <= 1:
                return site, is_slow, step_s
            # A smaller batch has a larger share of padding, so one reduction may not suffice.
            factor = min(_MAX_BATCH_REDUCTION_FACTOR, max_step_s / step_s)
            max_batch_size = max(min_batch_size, factor * max_batch_size)
            previous, site = site, self._plan_step(settings, spent, max_batch_size)
            is_slow |= min_batch_size == 1 and site.sample_rate < previous.sample_rate

    def _take_plan(self, request: VisitRequest) -> VisitPlan:
        plan, limit_s = self._plan, request.deadline - time.monotonic()
        if plan is not None and self._planned_revision != self._notes.revision:
            self._budget.select_cohort(self._notes, request.settings.privacy)
        key = (request.settings, request.data_position, self._notes.training_unit_count)
        if plan is None or plan[: len(key)] != key or plan.step_s > limit_s:
            # A survey that is due takes its time from the visit, so the step is fitted to the rest.
            self._update_survey(request.settings, request.data_position, limit_s)
            limit_s = request.deadline - time.monotonic()
            self.prepare_visit(request.settings, request.data_position, limit_s)
        plan, self._plan = self._plan, None
        assert plan is not None
        return plan

    def _add_to_weights(self, change: torch.Tensor, block_indices: IntegerArray | None) -> None:
        weights = self._model.flat_weights
        if block_indices is None:
            weights.add_(change)
            return
        starts = torch.from_numpy(block_indices).to(weights.device)[:, None] * BLOCK_LENGTH
        indices = starts + torch.arange(BLOCK_LENGTH, device=weights.device)
        weights.index_add_(0, indices.flatten()[: len(change)], change)

    def _charge_survey(self, sample_rate: float, noise_multiplier: float) -> None:
        mechanism = Mechanism("training", noise_multiplier, sample_rate)
        self._budget.charge_release(mechanism, self._settings.privacy)

    def _count_parameters(self) -> int:
        return self._model.spec.parameter_count
