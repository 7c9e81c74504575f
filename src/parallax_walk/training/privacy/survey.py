"""A differentially private histogram of a site's row lengths, from which its shapes follow."""

import contextlib
import functools
import math
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
import torch
from msgspec.structs import replace

from parallax_walk.errors import UntrainableNotesError
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.training.privacy.accountant import RenyiFilter
from parallax_walk.training.privacy.layout import LengthHistogram, StepPlan, UnitSize, list_widths
from parallax_walk.training.privacy.plan import get_public_count
from parallax_walk.training.privacy.randomness import sample_gaussian_noise
from parallax_walk.training.privacy.sampling import UnitSampler

SURVEY_SUFFIX = ".lengths.json"
# A survey reads as many units as this many steps, and at most this many unless one step has more.
_SURVEY_STEP_COUNT, _MAX_SURVEY_SIZE = 8, 2048
# Fewer units cannot show that most notes give no row.
_MIN_SURVEY_SIZE = 256
# A survey is repeated after this many steps, for which the plan reserves budget. Until then, an
# import or a removal gives all rows the full width.
_REPEAT_STEP_COUNT = 100
# A failed survey is repeated after an import, unless this many in a row have failed.
_MAX_FAILURE_COUNT = 3
# It is also repeated after this relative change of the unit count.
_MAX_UNIT_CHANGE = 0.02


class _Survey(msgspec.Struct, frozen=True):
    # None if the worker ended during the survey.
    histogram: LengthHistogram | None
    unit_count: int
    sequence_length: int
    # The sample rate before a time limit lowered it.
    planned_rate: float = 1.0
    # Whether an import changed any note is private, so only the id of the last one is compared.
    command_id: int | None = None
    step_count: int = 0
    # The number of failed surveys directly before this one.
    retry_count: int = 0
    # Another run can have another tokenizer.
    run_id: int = 0


class LengthSurveys:
    """`path` keeps the latest survey over restarts. Deleting the file causes another survey.

    `charge_survey(sample_rate, noise_multiplier)` must record one subsampled Gaussian release on
    the training split durably, or raise. Every charged survey is kept, whatever its outcome.
    """

    def __init__(
        self, charge_survey: Callable[[float, float], None], path: Path | None = None
    ) -> None:
        self._charge_survey = charge_survey
        self._path = path
        self._survey: _Survey | None = None
        # A survey samples fewer units if it would otherwise reserve more time.
        self.max_duration_s = math.inf
        self.run_id = 0

    def get_histogram(
        self, plan: StepPlan, notes: NoteDataset, sampler: UnitSampler
    ) -> LengthHistogram:
        """Raise UntrainableNotesError if the latest survey found that most units give no row."""
        survey, unit_count = self._load_survey(), notes.training_unit_count
        if survey is None or _is_outdated(survey, plan, unit_count, notes.command_id):
            max_rate = sampler.find_max_sample_rate(self.max_duration_s)
            sample_rate, noise_multiplier = plan_survey(plan, unit_count, max_rate)
            self._charge_survey(sample_rate, noise_multiplier)
            planned_rate, _ = plan_survey(plan, unit_count)
            retry_count = survey.retry_count + 1 if survey and _has_too_few_rows(survey) else 0
            survey = _Survey(
                None,
                unit_count,
                plan.sequence_length,
                planned_rate,
                notes.command_id,
                0,
                retry_count,
                self.run_id,
            )
            self._store_survey(survey)
            sizes = sampler.sample_lengths(sample_rate)
            survey = replace(
                survey, histogram=_release_histogram(sizes, plan, unit_count, max_rate)
            )
            self._store_survey(survey)
        self._check_rows(survey)
        if survey.histogram is None:
            widths = list_widths(plan.sequence_length)
            shares = [float(width == plan.sequence_length) for width in widths]
            return LengthHistogram(shares, shares, noise_deviation=0.0, sample_rate=1.0)
        return survey.histogram._replace(is_stale=survey.command_id != notes.command_id)

    def check_stored_survey(self, plan: StepPlan, notes: NoteDataset) -> None:
        """Raise UntrainableNotesError if the stored survey would refuse the next step."""
        survey = self._load_survey()
        if survey and not _is_outdated(survey, plan, notes.training_unit_count, notes.command_id):
            self._check_rows(survey)

    def record_step(self) -> None:
        if survey := self._load_survey():
            self._store_survey(replace(survey, step_count=survey.step_count + 1))

    def _check_rows(self, survey: _Survey) -> None:
        if _has_too_few_rows(survey):
            raise UntrainableNotesError(
                "most training notes cannot be read, or are examples that exceed "
                f"training.sequence_length = {survey.sequence_length}; run `parallax doctor`, "
                f"correct the notes, and delete {self._path} to repeat the length survey"
            )

    def _load_survey(self) -> _Survey | None:
        if (survey := self._survey) is None and self._path is not None:
            with contextlib.suppress(OSError, msgspec.DecodeError):
                survey = msgspec.json.decode(self._path.read_bytes(), type=_Survey)
        return survey if survey and survey.run_id == self.run_id else None

    def _store_survey(self, survey: _Survey) -> None:
        """Keep `survey` in memory only if no file has it."""
        self._survey = survey
        if self._path is not None:
            with contextlib.suppress(OSError):
                temporary_path = self._path.with_suffix(".tmp")
                temporary_path.write_bytes(msgspec.json.encode(survey))
                temporary_path.replace(self._path)
                self._survey = None


def _is_outdated(survey: _Survey, plan: StepPlan, unit_count: int, command_id: int) -> bool:
    is_changed = survey.command_id != command_id
    return (
        survey.sequence_length != plan.sequence_length
        or survey.planned_rate < plan_survey(plan, unit_count)[0] / 2
        or abs(unit_count - survey.unit_count) > _MAX_UNIT_CHANGE * survey.unit_count
        or survey.step_count >= _REPEAT_STEP_COUNT
        or (
            is_changed and _has_too_few_rows(survey) and survey.retry_count + 1 < _MAX_FAILURE_COUNT
        )
    )


def _has_too_few_rows(survey: _Survey) -> bool:
    if (histogram := survey.histogram) is None:
        return False
    bin_count = list_widths(survey.sequence_length).index(survey.sequence_length) + 1
    # The second term is the variance of a Poisson sample in which half of the units have a row.
    variance = bin_count * histogram.noise_deviation**2
    variance += 0.5 / (histogram.sample_rate * survey.unit_count)
    return sum(histogram.first_shares) < 0.5 - 6 * math.sqrt(variance)


@functools.lru_cache(maxsize=16)
def plan_survey(plan: StepPlan, unit_count: int, max_rate: float = 1.0) -> tuple[float, float]:
    """Return a sample rate and a noise multiplier that cost about as much as one step."""
    public_count, usual_rate = get_public_count(unit_count), _SURVEY_STEP_COUNT * plan.sample_rate
    useful_rate = max(plan.sample_rate, _MAX_SURVEY_SIZE / public_count)
    min_rate = _MIN_SURVEY_SIZE / public_count if public_count > _MIN_SURVEY_SIZE else 0.0
    sample_rate = min(max_rate, useful_rate, max(usual_rate, min_rate))
    divergence = math.expm1(min(100, plan.noise_multiplier**-2))
    noise_multiplier = math.log1p(divergence * (plan.sample_rate / sample_rate) ** 2) ** -0.5
    # The costs are equal at order 2, which for a step of few units is a tiny part of its charge.
    if sample_rate > usual_rate:
        accountant = RenyiFilter(plan.renyi_order, 0.0, 0.0)
        step_cost = accountant.compute_cost(plan.sample_rate, plan.noise_multiplier)
        noise_multiplier = accountant.find_noise_multiplier(sample_rate, step_cost)
    # Less noise than the step's costs far more at higher orders.
    return sample_rate, max(noise_multiplier, plan.noise_multiplier)


def _release_histogram(
    sizes: list[UnitSize], plan: StepPlan, unit_count: int, max_rate: float = 1.0
) -> LengthHistogram:
    """Each sampled unit adds 1 to one count of each field of UnitSize: a vector of norm sqrt(2).

    A unit without a row adds nothing, because a blanked unit would otherwise change four counts.
    """
    sample_rate, noise_multiplier = plan_survey(plan, unit_count, max_rate)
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
    return LengthHistogram(first, total, deviation / expected_count, sample_rate)
