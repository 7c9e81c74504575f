"""Measures a version in short steps, between which the worker answers analysts.

Under differential privacy, held-out units are read in a fixed time and scored in batches of a
fixed shape, so the duration depends on no note.
"""

import contextlib
import random
import time
from collections.abc import Callable, Generator, Sequence
from importlib import resources
from typing import TypeVar

import numpy as np
import torch

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.errors import ParallaxError
from parallax_walk.evaluation.comparison import (
    Statistics,
    Values,
    compute_exact_comparison,
    release_comparison,
    select_statistics,
)
from parallax_walk.evaluation.release_plan import MAX_SAMPLE_SIZE, MIN_SAMPLE_SIZE, plan_release
from parallax_walk.evaluation.repetition import contains_shingle
from parallax_walk.evaluation.types import MeasurementRequest
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.notes.dataset import NoteDataset, open_notes
from parallax_walk.protocol.versions import MAX_LOSS, Comparison, Measurement
from parallax_walk.training.batches import IGNORED_LABEL, Batch, Row, encode_note, stack_rows
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import open_budget
from parallax_walk.training.privacy.layout import Shape
from parallax_walk.training.privacy.randomness import SECRET_RANDOM, sample_gaussian_noise
from parallax_walk.training.privacy.sampling import UnitSampler

T = TypeVar("T")
Steps = Generator[None, None, T]

REFERENCE_TEXTS = (
    resources.files(__package__).joinpath("reference_text.txt").read_text().splitlines()
)
REFERENCE_TOKEN_COUNT = 48
# The tokens of one forward pass, beyond one row. A completion waits for at most one pass.
CPU_STEP_TOKEN_COUNT, GPU_STEP_TOKEN_COUNT = 256, 2048
# A private report pads every unit to a whole window, which on a CPU takes longer than a visit.
# The window depends on no measured speed, because losses are comparable only for equal windows.
CPU_WINDOW_LENGTH, SHORT_CPU_WINDOW_LENGTH, SHORT_DURATION_S = 128, 64, 7.5
# Without noise, fewer units give the same precision.
MIN_PLAIN_SAMPLE_SIZE = 16


class VersionMeasurer:
    """`activate_version` loads the weights with a hash into the model, or none for None."""

    def __init__(
        self,
        model: AdapterModel,
        notes_config: NotesConfig,
        activate_version: Callable[[bytes | None], None],
    ) -> None:
        self._model = model
        self._notes_config = notes_config
        self._activate_version = activate_version
        self._base_reference_loss: float | None = None
        self._notes: NoteDataset | None = None
        self._is_cpu = model.device.type == "cpu"
        # The speed of the last pass over the reference text, which is public.
        self._token_s = 0.0

    def measure_version(self, request: MeasurementRequest) -> Steps[Measurement]:
        length = min(REFERENCE_TOKEN_COUNT, request.settings.sequence_length)
        batches = self._create_batches(self._encode_texts(REFERENCE_TEXTS, length))
        if self._base_reference_loss is None:
            losses = yield from self._score_batches(None, batches)
            self._base_reference_loss = round(float(losses.mean()), 4)
        start = time.monotonic()
        losses = yield from self._score_batches(request.version_hash, batches)
        self._token_s = (time.monotonic() - start) / sum(item.labels.numel() for item in batches)
        statistics = select_statistics(
            request.expected_base_change,
            self._base_reference_loss,
            request.repeated_string is not None,
        )
        comparison = None
        if request.pinned_texts:
            rows = self._encode_texts(request.pinned_texts, request.settings.sequence_length)
            columns = yield from self._compare_rows(request, rows, self._create_batches(rows))
            comparison = compute_exact_comparison(statistics, columns)
        elif request.may_read_notes:
            # A site whose notes or budget file cannot be used still reports on public text.
            with contextlib.suppress(ParallaxError):
                comparison = yield from self._compare_held_out_units(request, statistics)
        reference_loss = round(float(losses.mean()), 4)
        return Measurement(
            reference_loss, self._base_reference_loss, request.repetition, comparison
        )

    def _compare_held_out_units(
        self, request: MeasurementRequest, statistics: Statistics
    ) -> Steps[Comparison | None]:
        self._notes = notes = self._notes or open_notes(self._notes_config)
        length = self._get_window_length(request)
        unit_s = (3 if request.baseline_hash else 2) * length * self._token_s
        min_size = MIN_SAMPLE_SIZE if request.settings.privacy.enabled else MIN_PLAIN_SAMPLE_SIZE
        sample_size = int(np.clip(request.target_duration_s / unit_s, min_size, MAX_SAMPLE_SIZE))
        if request.settings.privacy.enabled:
            return (yield from self._compare_privately(request, statistics, notes, sample_size))
        # Every version gets the same units, so that their differences are all that varies.
        generator = random.Random(0)
        with notes.hold_snapshot():
            unit_count = notes.held_out_unit_count
            indices = generator.sample(range(unit_count), min(unit_count, MAX_SAMPLE_SIZE))
            rows = [
                encode_note(self._model.tokenizer, note, length, index)
                for index in indices[:sample_size]
                for note in notes.read_unit_notes("held_out", index, 1, generator)
            ]
        if not rows:
            return None
        rows.sort(key=lambda row: len(row.labels))
        columns = yield from self._compare_rows(request, rows, self._create_batches(rows))
        return release_comparison(statistics, columns, 0.0, np.zeros(len(columns)))

    def _compare_privately(
        self, request: MeasurementRequest, statistics: Statistics, notes: NoteDataset, size: int
    ) -> Steps[Comparison | None]:
        privacy = request.settings.privacy
        budget = open_budget(self._notes_config)
        length = self._get_window_length(request)
        sampler = UnitSampler(self._model.tokenizer, notes, length, _sleep_until, "held_out")
        with notes.hold_snapshot():
            budget.verify_history(request.data_position)
            accountant = create_filter(privacy.epsilon, privacy.delta)
            spent_cost = budget.get_spent_cost("held_out", privacy)
            unit_count = notes.held_out_unit_count
            plan = plan_release(accountant, spent_cost, statistics, unit_count, size)
            if plan is None:
                return None
            with sampler.reserve_time(2 * plan.sample_size):
                rows = sampler.read_rows(SECRET_RANDOM.sample(range(unit_count), plan.sample_size))
                shares = self._find_string(rows, request.repeated_string)
                batches = [
                    sampler.create_padded_batch(group, Shape(len(group), length))
                    for group in self._group_rows(rows, length)
                ]
        columns = [*(yield from self._compare_losses(request, batches)), shares]
        budget.charge_release(plan.mechanism, privacy)
        noise = sample_gaussian_noise(len(columns), torch.device("cpu")).double().numpy()
        return release_comparison(statistics, columns, plan.noise_multiplier, noise)

    def _compare_rows(
        self, request: MeasurementRequest, rows: list[Row], batches: list[Batch]
    ) -> Steps[list[Values]]:
        columns = yield from self._compare_losses(request, batches)
        return [*columns, self._find_string(rows, request.repeated_string)]

    def _compare_losses(
        self, request: MeasurementRequest, batches: list[Batch]
    ) -> Steps[list[Values]]:
        """Return each row's change from the baseline and from the base model, and its base loss."""
        losses = yield from self._score_batches(request.version_hash, batches)
        base = baseline = yield from self._score_batches(None, batches)
        if request.baseline_hash is not None:
            baseline = yield from self._score_batches(request.baseline_hash, batches)
        return [losses - baseline, losses - base, base]

    def _get_window_length(self, request: MeasurementRequest) -> int:
        length = request.settings.sequence_length
        is_short = request.target_duration_s < SHORT_DURATION_S
        cpu_length = SHORT_CPU_WINDOW_LENGTH if is_short else CPU_WINDOW_LENGTH
        return min(length, cpu_length) if self._is_cpu else length

    def _find_string(self, rows: list[Row], string: str | None) -> Values:
        decode = self._model.tokenizer.decode_tokens
        return np.array(
            [string is not None and contains_shingle(decode(row.tokens), string) for row in rows],
            np.float64,
        )

    def _encode_texts(self, texts: Sequence[str], length: int) -> list[Row]:
        rows = [encode_note(self._model.tokenizer, text, length, 0) for text in texts]
        return sorted(rows, key=lambda row: len(row.labels))

    def _group_rows(self, rows: list[Row], width: int) -> list[list[Row]]:
        row_count = max(
            1, (CPU_STEP_TOKEN_COUNT if self._is_cpu else GPU_STEP_TOKEN_COUNT) // width
        )
        return [rows[start : start + row_count] for start in range(0, len(rows), row_count)]

    def _create_batches(self, rows: list[Row]) -> list[Batch]:
        """`rows` are sorted by length, so that little padding is needed."""
        return [
            stack_rows(group, np.zeros((len(group), max(1, len(group[-1].labels))), np.int64))
            for group in self._group_rows(rows, max(1, len(rows[-1].labels)))
        ]

    def _score_batches(self, weights_hash: bytes | None, batches: list[Batch]) -> Steps[Values]:
        losses = []
        for batch in batches:
            self._activate_version(weights_hash)
            losses += compute_row_losses(self._model, batch.move_to(self._model.device))
            yield
        return np.array(losses)


@torch.inference_mode()
def compute_row_losses(model: AdapterModel, batch: Batch) -> list[float]:
    """Return each row's loss per token, or NaN for a row without labels."""
    logits = model.module(input_ids=batch.input_ids, use_cache=False).logits
    is_labeled = batch.labels != IGNORED_LABEL
    # Padding gets a loss too, so that the time does not depend on how much of it there is.
    losses = torch.nn.functional.cross_entropy(
        logits.flatten(0, 1).float(), batch.labels.flatten().clamp(min=0), reduction="none"
    )
    losses = losses.nan_to_num(MAX_LOSS).clamp(max=MAX_LOSS).view_as(batch.labels)
    return ((losses * is_labeled).sum(1) / is_labeled.sum(1)).tolist()


def _sleep_until(deadline: float) -> None:
    time.sleep(max(0.0, deadline - time.monotonic()))
