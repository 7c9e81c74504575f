"""The shipped private visit, with a step that reads only a few patients of its batch."""

import functools
import math
from unittest.mock import patch

from benchmarks.learning.consortium.network import VISIT_ROW_COUNT
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.training.padding import PassTimer
from parallax_walk.training.privacy import visit
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.sampling import UnitSampler
from parallax_walk.training.privacy.step import PrivateSteps
from parallax_walk.training.trainer import VisitRequest

# Preconditioning a row of 32 tokens adds 5 to 6% to its time. Release 0.3.0 does not do it.
STEP_TIME_FACTOR = 1.06 if hasattr(PrivateSteps, "precondition_step") else 1.0


class ReducedSteps(PrivateSteps):
    """Plans, surveys and counts tokens for the full batch, and computes a scaled part of it.

    The noisy sum has the mean and the Gaussian noise of the full batch, and more sampling noise.
    """

    def __init__(self, model, notes, surveys, patient_count, token_s, **_):
        super().__init__(model, notes, surveys, wait_until=lambda _: None)
        self._reduced_steps = PrivateSteps(model, notes, None)
        self._share = min(1.0, patient_count / VISIT_ROW_COUNT)
        self._token_s = token_s
        self.token_count = 0

    def measure_token_s(self, *_):
        return self._token_s

    def prepare_step(self, *_):
        pass

    def compute_noisy_sum(self, plan, *arguments):
        self.token_count += self.count_tokens(plan)
        share = self._share
        # A unit's row is that of the full batch.
        self._reduced_steps.plan_layout = lambda _: self.plan_layout(plan)
        reduced = plan._replace(
            sample_rate=share * plan.sample_rate, noise_multiplier=share * plan.noise_multiplier
        )
        return self._reduced_steps.compute_noisy_sum(reduced, *arguments).div_(share)


def share_length_samples():
    """Make sites of equal size survey the same rows. Each still pays for its own survey."""
    sample_lengths, samples = UnitSampler.sample_lengths, {}

    def get_lengths(sampler, *arguments):
        key = (sampler._notes.training_unit_count, *arguments)
        if key not in samples:
            samples[key] = sample_lengths(sampler, *arguments)
        return samples[key]

    UnitSampler.sample_lengths = get_lengths


class Site:
    def __init__(self, model, corpus, budget_path, patient_count, token_s):
        token_s *= STEP_TIME_FACTOR
        create_steps = functools.partial(ReducedSteps, patient_count=patient_count, token_s=token_s)
        with patch.object(visit, "PrivateSteps", create_steps):
            self._trainer = visit.PrivateTrainer(
                model, NoteDataset(corpus), PrivacyBudget(budget_path)
            )
        self.corpus, self._token_s = corpus, token_s
        self._position = 0
        self.epsilon = self.spent_share = 0.0

    @property
    def token_count(self):
        """The tokens of all full batches so far, padding included."""
        return self._trainer._steps.token_count

    def run_visit(self, settings, weights, step):
        """Return the update for `weights`, and the modeled seconds of its computation."""
        first_token_count, training = self.token_count, settings.training
        self._trainer.prepare_visit(training, self._position, settings.walk.visit_deadline_s)
        request = VisitRequest(
            weights.values,
            weights.grid_step,
            training,
            step,
            self._position,
            math.inf,
        )
        update, record, contribution = self._trainer.run_visit(request, PassTimer())
        self._position += record.step_count
        self.epsilon, self.spent_share = contribution.epsilon, contribution.spent_share
        return update, (self.token_count - first_token_count) * self._token_s
