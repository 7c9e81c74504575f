"""Runs the shipped visits of many sites in one process, without nodes or a network."""

import math

from parallax_walk.adapter.update import apply_update
from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.admin.changes import create_initial_settings
from parallax_walk.training.calibration import measure_noise_tolerance
from parallax_walk.training.padding import PassTimer
from parallax_walk.training.plain_trainer import PlainTrainer
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.visit import PrivateTrainer
from parallax_walk.training.trainer import VisitRequest


def create_training_settings(model, assignments):
    """Return what `parallax consortium init` signs for `model`."""
    return create_initial_settings(assignments, measure_noise_tolerance(model)).training


class ProcessWalk:
    """Private steps skip the padding that hides their timing, which does not change their sum."""

    def __init__(self, model, settings, datasets, budget_directory):
        self._model = model
        self._settings = settings
        self._trainers = [
            PrivateTrainer(model, notes, PrivacyBudget(budget_directory / str(index)), False)
            if settings.privacy.enabled
            else PlainTrainer(model, notes)
            for index, notes in enumerate(datasets)
        ]
        self._positions = [0] * len(datasets)
        self.weights = create_initial_weights(model.spec, settings)
        self.step = 0
        self.notes_read = 0.0
        self.max_epsilon = 0.0

    def visit_site(self, index, limit_s=math.inf):
        trainer, position, weights = self._trainers[index], self._positions[index], self.weights
        if self._settings.privacy.enabled:
            trainer.prepare_visit(self._settings, position, limit_s)
        request = VisitRequest(
            weights.values, weights.grid_step, self._settings, self.step, position, math.inf
        )
        update, visit, contribution = trainer.run_visit(request, PassTimer())
        self.weights = apply_update(weights, update)
        self._positions[index] += visit.step_count
        self.step += 1
        self.notes_read += contribution.expected_batch_size * visit.step_count
        self.max_epsilon = max(self.max_epsilon, contribution.epsilon or 0.0)

    def load_weights(self):
        self._model.load_values(self.weights.values, self.weights.grid_step)
