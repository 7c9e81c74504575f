"""A differentially private histogram of a site's row lengths, from which its shapes follow."""

import contextlib
import math
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
import torch

from parallax_walk.errors import ConfigurationError
from parallax_walk.training.privacy.layout import LengthHistogram, StepPlan, list_widths
from parallax_walk.training.privacy.randomness import SECRET_RANDOM, sample_gaussian_noise
from parallax_walk.training.privacy.sampling import UnitSampler

# A survey reads as many units as this many steps.
_SURVEY_STEP_COUNT = 8
# A survey is repeated with this probability after each step, which needs no durable counter.
_REPEAT_PROBABILITY = 0.01
# It is also repeated after this relative change of the unit count.
_MAX_UNIT_CHANGE = 0.02


class _Survey(msgspec.Struct, frozen=True):
    histogram: LengthHistogram
    unit_count: int
    sequence_length: int


class LengthSurveys:
    """`path` keeps the latest survey over restarts. Losing the file only costs another survey.

    `charge_survey(sample_rate, noise_multiplier)` must record one subsampled Gaussian release on
    the training split durably, or raise.
    """

    def __init__(
        self, charge_survey: Callable[[float, float], None], path: Path | None = None
    ) -> None:
        self._charge_survey = charge_survey
        self._path = path
        self._survey: _Survey | None = None
        if path is not None:
            with contextlib.suppress(OSError, msgspec.DecodeError):
                self._survey = msgspec.json.decode(path.read_bytes(), type=_Survey)

    def get_histogram(
        self, plan: StepPlan, unit_count: int, sampler: UnitSampler
    ) -> LengthHistogram:
        survey, (sample_rate, noise_multiplier) = self._survey, plan_survey(plan)
        if (
            survey is None
            or survey.sequence_length != plan.sequence_length
            or survey.histogram.sample_rate < sample_rate / 2
            or abs(unit_count - survey.unit_count) > _MAX_UNIT_CHANGE * survey.unit_count
        ):
            self._charge_survey(sample_rate, noise_multiplier)
            lengths = sampler.sample_lengths(sample_rate)
            histogram = _release_histogram(lengths, plan, unit_count)
            survey = _Survey(histogram, unit_count, plan.sequence_length)
            self._store_survey(survey)
        return survey.histogram

    def record_step(self) -> None:
        if SECRET_RANDOM.random() < _REPEAT_PROBABILITY:
            self._store_survey(None)

    def _store_survey(self, survey: _Survey | None) -> None:
        self._survey = survey
        if self._path is not None:
            with contextlib.suppress(OSError):
                self._path.write_bytes(msgspec.json.encode(survey))


def plan_survey(plan: StepPlan) -> tuple[float, float]:
    """Return a sample rate and a noise multiplier that cost about as much as one step."""
    sample_rate = min(1.0, _SURVEY_STEP_COUNT * plan.sample_rate)
    divergence = math.expm1(min(100, plan.noise_multiplier**-2))
    return sample_rate, math.log1p(divergence * (plan.sample_rate / sample_rate) ** 2) ** -0.5


def _release_histogram(lengths: list[int], plan: StepPlan, unit_count: int) -> LengthHistogram:
    """Each sampled unit adds 1 to one count. The first count is of the units without a row."""
    sample_rate, noise_multiplier = plan_survey(plan)
    expected_count, widths = sample_rate * unit_count, [0, *list_widths(plan.sequence_length)]
    counts = np.bincount(np.searchsorted(widths, lengths), minlength=len(widths))
    noise = sample_gaussian_noise(len(widths), torch.device("cpu")).numpy()
    shares = np.rint(counts + noise_multiplier * noise) / expected_count
    deviation = noise_multiplier / expected_count
    if shares[0] > 0.5 + 6 * (deviation + expected_count**-0.5):
        raise ConfigurationError("most training notes cannot be read; run `parallax doctor`")
    return LengthHistogram(shares[1:].tolist(), deviation, sample_rate)
