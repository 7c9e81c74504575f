"""The noisy gradient sum of one DP-SGD step, in shapes and time that the sample cannot change."""

import functools
import math
import time
from collections.abc import Callable

import torch

from parallax_walk.model.adapter_model import AdapterModel, get_max_shared_length
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.training.batches import IGNORED_LABEL, Batch, check_sequence_length
from parallax_walk.training.padding import PassTimer, sleep_until
from parallax_walk.training.privacy.clipping import CLIPPING_NORM, BlockIndices, RowClipper
from parallax_walk.training.privacy.layout import Layout, Shape, StepPlan, plan_layout
from parallax_walk.training.privacy.packing import PACKED_PADDING_LENGTH
from parallax_walk.training.privacy.randomness import sample_gaussian_noise
from parallax_walk.training.privacy.sampling import UnitSampler
from parallax_walk.training.privacy.step_size import MIN_DAMPING_THRESHOLD
from parallax_walk.training.privacy.survey import LengthSurveys
from parallax_walk.training.rounding import split_slices

# The time of a mixture-of-experts model depends on its tokens, so its step is extended to this
# multiple of the time that padding takes.
_ROUTED_TIME_MARGIN = 1.25
# The fixed time of a forward and backward pass, in tokens. By device type.
_PASS_COSTS = {"cpu": 64, "cuda": 1024}
# Further notes widen a row only up to this. A row cannot be split to fit the memory, and its mask
# and attention grow with the square of its width.
_MAX_PACKED_WIDTH = 4096


class PrivateSteps:
    """One site's steps. Call its methods within `notes.hold_snapshot()`.

    Without `hides_timing`, the same sum is computed with no waits and no empty rows. It is faster,
    but its time reveals the sample, so it is only for experiments: see journal/fixed-shapes.md.
    Without `surveys`, which only experiments omit, the survey is not charged either.
    """

    def __init__(
        self,
        model: AdapterModel,
        notes: NoteDataset,
        surveys: LengthSurveys | None,
        wait_until: Callable[[float], None] = sleep_until,
        hides_timing: bool = True,
    ) -> None:
        self._model = model
        self._notes = notes
        self._surveys = surveys or LengthSurveys(lambda *_: None)
        self._hides_timing = hides_timing and surveys is not None
        self._wait_until = wait_until if self._hides_timing else lambda _: None
        self._clipper = create_clipper(model)
        self._pass_cost = _PASS_COSTS[model.device.type]
        # The blocks of a typical step, on which its speed is measured.
        self.timed_block_indices: BlockIndices = None
        self._sequence_length = 0
        self._sample_key: tuple[object, ...] | None = None
        self._batches: list[Batch] = []
        # The next step's noise, already scaled, and the length and the multiplier that it is for.
        self._noise: torch.Tensor | None = None
        self._noise_key = (0, 0.0)

    def measure_token_s(self, sequence_length: int, max_token_count: float = math.inf) -> float:
        """Time one batch of padding, and return the seconds per token of a step."""
        self._set_sequence_length(sequence_length)
        width = self._sequence_length
        shape = Shape(max(1, int(min(8 * self._pass_cost, max_token_count)) // width), width)
        batch = self._sampler.create_padded_batch([], shape).move_to(self._model.device)
        start = time.monotonic()
        # A routed step is extended to this time, which must then be an upper bound.
        block_indices = None if self._clipper.is_routed else self.timed_block_indices
        # Reading a value waits for the device.
        self._clipper.compute_clipped_sum([batch], block_indices)[0].item()
        margin = _ROUTED_TIME_MARGIN if self._clipper.is_routed else 1
        return margin * (time.monotonic() - start) / batch.labels.numel()

    def check_gradient(self, sequence_length: int) -> None:
        """Raise MachineFaultError unless a row of padding has a gradient. It reads no note."""
        self._set_sequence_length(sequence_length)
        tokens = self._sampler.create_padded_batch([], Shape(1, self._sequence_length)).input_ids
        self._clipper.check_gradient(Batch(tokens, tokens.roll(-1), 0).move_to(self._model.device))

    def count_tokens(self, plan: StepPlan) -> float:
        """Return the tokens that a step computes, padding included. This may charge a survey."""
        layout = self.plan_layout(plan)
        padding_length = 0 if layout.packed_length is None else PACKED_PADDING_LENGTH
        return sum(row_count * (width + padding_length) for row_count, width in layout.shapes)

    def compute_read_s(self, plan: StepPlan) -> float:
        """Return the time that a step reserves for reading. This may charge a survey."""
        layout = self.plan_layout(plan)
        return self._sampler.compute_read_s(plan.sample_rate, layout) if self._hides_timing else 0.0

    def plan_layout(self, plan: StepPlan) -> Layout:
        """Return the shapes of a step. This may charge a survey."""
        self._set_sequence_length(plan.sequence_length)
        plan = plan._replace(sequence_length=self._sequence_length)
        unit_count = self._notes.training_unit_count
        histogram = self._surveys.get_histogram(plan, self._notes, self._sampler)
        max_width = min(
            get_max_shared_length(self._model) - PACKED_PADDING_LENGTH,
            max(self._sequence_length, _MAX_PACKED_WIDTH),
        )
        max_packed_width = max_width if self._clipper.isolates_notes else 0
        return plan_layout(plan, unit_count, histogram, self._pass_cost, max_packed_width)

    def prepare_step(self, plan: StepPlan, block_indices: BlockIndices = None) -> None:
        """Do the work that needs no weights. Only the size of `block_indices` matters."""
        self._set_sequence_length(plan.sequence_length)
        key = (plan, self._notes.revision)
        if key != self._sample_key:
            batches = self._sample_batches(plan)
            self._batches = [batch.move_to(self._model.device) for batch in batches]
            self._sample_key = key
        weight_count = self._clipper.count_weights(block_indices)
        noise_key = (weight_count, plan.noise_multiplier)
        if self._noise is None or noise_key != self._noise_key:
            noise = self.sample_noise(block_indices)
            self._noise = noise.mul_(plan.noise_multiplier * CLIPPING_NORM)
            self._noise_key = noise_key

    def sample_noise(self, block_indices: BlockIndices) -> torch.Tensor:
        """Return new standard normal float64 values, one for each weight of the blocks."""
        return sample_gaussian_noise(self._clipper.count_weights(block_indices), self._model.device)

    def compute_noisy_sum(
        self,
        plan: StepPlan,
        block_indices: BlockIndices = None,
        timer: PassTimer | None = None,
        damping_threshold: float = MIN_DAMPING_THRESHOLD,
        is_charged: bool = True,
    ) -> torch.Tensor:
        """Return the float32 sum on the selected blocks, at the model's current weights.

        Only a step that `is_charged` counts towards the next survey.
        """
        timer = timer or PassTimer()
        self.prepare_step(plan, block_indices)
        batches, noise = self._batches, self._noise
        assert noise is not None
        # Neither a sample nor its noise is used twice, even after a failure.
        self._sample_key, self._batches, self._noise = None, [], None
        min_duration_s = 0.0
        if is_charged:
            self._surveys.record_step()
        if self._hides_timing and self._clipper.is_routed:
            token_count = sum(batch.labels.numel() for batch in batches)
            min_duration_s = token_count * self.measure_token_s(plan.sequence_length)
        release_time = time.monotonic() + min_duration_s
        with timer.measure_pass():
            clipped_sum = self._clipper.compute_clipped_sum(
                batches, block_indices, damping_threshold
            )
            # Reading a value waits for the device.
            clipped_sum[0].item()
        # Each sum is formed in float64, and then replaces its clipped term.
        noisy_sum = clipped_sum
        for part, noise_part in split_slices(noisy_sum, noise):
            part.copy_(noise_part.add_(part))
        if min_duration_s:
            self._wait_until(release_time)
        return noisy_sum

    def precondition_step(self, step: torch.Tensor, block_indices: BlockIndices) -> None:
        """Damp the steep directions of `step` in place, as those of the last sum's rows were."""
        self._clipper.precondition_step(step, block_indices)

    def _set_sequence_length(self, sequence_length: int) -> None:
        check_sequence_length(self._model, sequence_length)
        # A wider row would not get the positions that serving gives its note.
        sequence_length = min(sequence_length, get_max_shared_length(self._model))
        if sequence_length != self._sequence_length:
            self._sampler = UnitSampler(
                self._model.tokenizer, self._notes, sequence_length, self._wait_until
            )
            self._sequence_length = sequence_length

    def _sample_batches(self, plan: StepPlan) -> list[Batch]:
        batches = self._sampler.sample_batches(plan.sample_rate, self.plan_layout(plan))
        if self._hides_timing:
            return batches
        used_rows = [(batch.labels != IGNORED_LABEL).any(1) for batch in batches]
        pairs = zip(batches, used_rows, strict=True)
        return [batch.select_rows(is_used) for batch, is_used in pairs if is_used.any()]


@functools.lru_cache(maxsize=1)
def create_clipper(model: AdapterModel) -> RowClipper:
    return RowClipper(model)
