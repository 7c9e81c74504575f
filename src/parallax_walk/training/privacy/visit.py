"""One visit under differential privacy: its budget, its steps and its held-out loss report."""

import functools
import math
from collections.abc import Callable
from pathlib import Path

import torch
from opacus.accountants.utils import get_noise_multiplier

from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.training.batches import create_batch
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget, create_budget_error
from parallax_walk.training.privacy.gradients import PrivateGradients
from parallax_walk.training.privacy.randomness import SECRET_RANDOM, sample_gaussian_noise
from parallax_walk.training.visit import VisitState, compute_mean_loss

# The held-out budget is divided into this many reports. A site reports at each of its first
# _EARLY_VISIT_COUNT visits, and at visit n with probability _EARLY_VISIT_COUNT / n, so the
# budget lasts for about 160,000 visits.
LOSS_REPORT_COUNT = 200
_EARLY_VISIT_COUNT = 20
_MAX_REPORT_NOTE_COUNT = 256
_MAX_NOTE_LOSS = 6.0
# A site whose report would be noisier than this, in nats, sends none.
_MAX_REPORT_DEVIATION = 0.5


@functools.cache
def create_report_mechanism(privacy: PrivacySettings) -> Mechanism:
    noise_multiplier = get_noise_multiplier(
        target_epsilon=privacy.epsilon,
        target_delta=privacy.delta,
        sample_rate=1.0,
        steps=LOSS_REPORT_COUNT,
        accountant="rdp",
    )
    return Mechanism("held_out", noise_multiplier, 1.0)


class PrivateVisit:
    """Nothing computed from the steps may leave the worker before `charge_steps` returns."""

    def __init__(
        self,
        model: AdapterModel,
        notes: NoteDataset,
        settings: TrainingSettings,
        budget_path: Path,
        data_position: int,
        max_batch_size: float,
    ) -> None:
        """Raise PrivacyBudgetError if the budget covers no further step.

        The sample rate is halved until the expected batch is within `max_batch_size`, which must
        not depend on the notes.
        """
        self._model = model
        self._notes = notes
        self._settings = settings
        self._data_position = data_position
        self._budget = PrivacyBudget(budget_path)
        privacy, note_count = settings.privacy, notes.training_note_count
        sample_rate = privacy.get_sample_rate(note_count)
        self._report_mechanism = create_report_mechanism(privacy)
        self._budget.charge_unrecorded_steps(
            [Mechanism("training", privacy.noise_multiplier, sample_rate), self._report_mechanism],
            data_position,
        )
        while sample_rate * note_count > max(1.0, max_batch_size):
            sample_rate /= 2
        self.expected_batch_size = sample_rate * note_count
        self._step_mechanism = Mechanism("training", privacy.noise_multiplier, sample_rate)
        self.max_step_count = self._budget.count_affordable_releases(
            self._step_mechanism, privacy, settings.get_planned_step_count(note_count)
        )
        if self.max_step_count == 0:
            raise create_budget_error(privacy)

    def run_step(self, state: VisitState) -> None:
        create_gradients(self._model).compute_noisy_gradients(
            self._notes, self._settings, self._step_mechanism.sample_rate
        )
        state.apply_gradients()

    def charge_steps(self, step_count: int) -> float:
        """Record the steps durably, and return the epsilon that training has spent in total."""
        privacy = self._settings.privacy
        end_position = self._data_position + step_count
        self._budget.charge_releases(self._step_mechanism, privacy, step_count, end_position)
        return self._budget.get_epsilon("training", privacy.delta)

    def release_held_out_loss(self, is_interrupted: Callable[[], bool]) -> float | None:
        """Return a noisy, charged mean of the held-out notes' losses, or None for no report."""
        privacy, mechanism = self._settings.privacy, self._report_mechanism
        note_count = min(self._notes.held_out_note_count, _MAX_REPORT_NOTE_COUNT)
        deviation = mechanism.noise_multiplier * _MAX_NOTE_LOSS / (note_count or math.nan)
        visit_number = 1 + self._data_position // self._settings.steps_per_visit
        if (
            not deviation <= _MAX_REPORT_DEVIATION
            or SECRET_RANDOM.random() * visit_number > _EARLY_VISIT_COUNT
            or not self._budget.count_affordable_releases(mechanism, privacy, 1)
        ):
            return None
        loss_sum = 0.0
        for position in range(note_count):
            if is_interrupted():
                return None
            text = self._notes.get_held_out_note(position)
            batch = create_batch(self._model, [text], self._settings.sequence_length, position)
            loss = compute_mean_loss(self._model, [batch])
            loss_sum += _MAX_NOTE_LOSS if loss is None else min(loss, _MAX_NOTE_LOSS)
        self._budget.charge_releases(mechanism, privacy, 1)
        noise = sample_gaussian_noise(1, torch.device("cpu")).item()
        # Rounding discards the low bits, which reveal the input of a floating-point mechanism.
        return round(loss_sum / note_count + deviation * noise, 3)


@functools.lru_cache(maxsize=1)
def create_gradients(model: AdapterModel) -> PrivateGradients:
    return PrivateGradients(model)
