"""A differentially private histogram of a site's row lengths, from which its shapes follow."""

import contextlib
import math
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
import torch

from parallax_walk.errors import ConfigurationError
from parallax_walk.training.privacy.layout import LengthHistogram, StepPlan, UnitSize, list_widths
from parallax_walk.training.privacy.plan import get_public_count
from parallax_walk.training.privacy.randomness import SECRET_RANDOM, sample_gaussian_noise
from parallax_walk.training.privacy.sampling import UnitSampler

# A survey reads as many units as this many steps, and at most this many unless one step has more.
_SURVEY_STEP_COUNT, _MAX_SURVEY_SIZE = 8, 2048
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
        survey, (sample_rate, noise_multiplier) = self._survey, plan_survey(plan, unit_count)
        if (
            survey is None
            or survey.sequence_length != plan.sequence_length
            or survey.histogram.sample_rate < sample_rate / 2
            or abs(unit_count - survey.unit_count) > _MAX_UNIT_CHANGE * survey.unit_count
        ):
            self._charge_survey(sample_rate, noise_multiplier)
            histogram = _release_histogram(sampler.sample_lengths(sample_rate), plan, unit_count)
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


def plan_survey(plan: StepPlan, unit_count: int) -> tuple[float, float]:
    """Return a sample rate and a noise multiplier that cost about as much as one step."""
    max_rate = max(plan.sample_rate, _MAX_SURVEY_SIZE / get_public_count(unit_count))
    sample_rate = min(1.0, max_rate, _SURVEY_STEP_COUNT * plan.sample_rate)
    divergence = math.expm1(min(100, plan.noise_multiplier**-2))
    return sample_rate, math.log1p(divergence * (plan.sample_rate / sample_rate) ** 2) ** -0.5


def _release_histogram(sizes: list[UnitSize], plan: StepPlan, unit_count: int) -> LengthHistogram:
    """Each sampled unit adds 1 to one count of each field of UnitSize: a vector of norm sqrt(2).

    A unit without a row adds nothing, because a blanked unit would otherwise change four counts.
    """
    sample_rate, noise_multiplier = plan_survey(plan, unit_count)
    expected_count, widths = sample_rate * unit_count, list_widths(plan.sequence_length)
    deviation = math.sqrt(len(UnitSize._fields)) * noise_multiplier

    def release_shares(lengths: list[int], max_width: int) -> list[float]:
        bin_count = widths.index(max_width) + 1
        bins = np.searchsorted(widths, lengths).clip(max=bin_count - 1)
        noise = sample_gaussian_noise(bin_count, torch.device("cpu")).numpy()
        counts = np.rint(np.bincount(bins, minlength=bin_count) + deviation * noise)
        return np.pad(counts / expected_count, (0, len(widths) - bin_count)).tolist()

    sizes = [size for size in sizes if size.first_length]
    first = release_shares([size.first_length for size in sizes], plan.sequence_length)
    total = release_shares([size.total_length for size in sizes], widths[-1])
    sum_deviation = deviation * math.sqrt(widths.index(plan.sequence_length) + 1) / expected_count
    if sum(first) < 0.5 - 6 * (sum_deviation + expected_count**-0.5):
        raise ConfigurationError("most training notes cannot be read; run `parallax doctor`")
    return LengthHistogram(first, total, deviation / expected_count, sample_rate)
