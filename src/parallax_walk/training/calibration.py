"""Measures the noise and delay that an adapter tolerates. It reads no note and spends no budget."""

import math

import torch

from parallax_walk.adapter.weights import create_initial_weights, draw_uniform
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.notes.dataset import open_notes
from parallax_walk.training.batches import IGNORED_LABEL, Batch, create_batch
from parallax_walk.training.defaults import create_default_training
from parallax_walk.training.privacy.clipping import CLIPPING_NORM, RowClipper
from parallax_walk.training.privacy.plan import BASE_BATCH_SIZE

# The divergence from the base model's predictions, in nats per token, that defines the tolerance.
_DIVERGENCE = 0.5
_DEVIATIONS = [2.0**exponent for exponent in range(-11, -2)]
_ROW_COUNT = 4
_MAX_SEQUENCE_LENGTH = 48
_DRAW_COUNT = 2
# The delay tolerance is this over the curvature. See journal/automatic-depth.md for the fit.
_DELAY_SCALE = 1.7
# It is at most this multiple of the default rate, because training can raise a low curvature.
_MAX_DELAY_RATIO = 1.6
_CURVATURE_ROW_COUNT, _CURVATURE_SEQUENCE_LENGTH = 8, 32
_POWER_ITERATION_COUNT = 5
# The length of a finite difference, in units of the noise tolerance.
_DIFFERENCE_LENGTH = 10
# As in a private step, no weight dominates a direction: entries stay within this many deviations.
_MAX_ENTRY_DEVIATIONS = 3


def measure_tolerances(model: AdapterModel) -> tuple[float, float]:
    """Return `training.noise_tolerance` and `training.delay_tolerance`."""
    noise_tolerance = measure_noise_tolerance(model)
    return noise_tolerance, measure_delay_tolerance(model, noise_tolerance)


@torch.no_grad()
def measure_noise_tolerance(model: AdapterModel) -> float:
    """Return the standard deviation of noise in a new adapter's weights that damages the model."""
    batch = _create_synthetic_batch(model, _ROW_COUNT, _MAX_SEQUENCE_LENGTH)

    def predict_tokens(deviation: float, seed: int) -> torch.Tensor:
        _load_noisy_weights(model, deviation, seed)
        logits: torch.Tensor = model.module(input_ids=batch.input_ids, use_cache=False).logits
        return logits[batch.labels != IGNORED_LABEL].float().log_softmax(-1)

    expected = predict_tokens(0.0, 0)

    def measure_divergence(deviation: float, seed: int) -> float:
        actual = predict_tokens(deviation, seed)
        return (expected.exp() * (expected - actual)).nansum(-1).mean().item()

    lower = 0.0
    for deviation in _DEVIATIONS:
        upper = (
            sum(measure_divergence(deviation, seed) for seed in range(_DRAW_COUNT)) / _DRAW_COUNT
        )
        if upper > _DIVERGENCE:
            # The divergence is about a power of the deviation between two measurements.
            excess = math.log(upper / _DIVERGENCE) / math.log(upper / lower) if lower > 0 else 0.0
            return float(f"{deviation / 2**excess:.2g}")
        lower = upper
    return _DEVIATIONS[-1]


def measure_delay_tolerance(model: AdapterModel, noise_tolerance: float) -> float:
    """Return the sum of the rates of private steps that may start from the same weights.

    Such steps overshoot where the loss is steepest. A new adapter is at a saddle point, so the
    curvature is measured with the noise that a walk soon adds to it.
    """
    batch = _create_synthetic_batch(model, _CURVATURE_ROW_COUNT, _CURVATURE_SEQUENCE_LENGTH)
    clipper, curvature = RowClipper(model), 0.0
    for seed in range(_DRAW_COUNT):
        _load_noisy_weights(model, noise_tolerance, seed)
        length = _DIFFERENCE_LENGTH * noise_tolerance
        curvature += _measure_curvature(model, clipper, batch, length) / _DRAW_COUNT
    limit = _MAX_DELAY_RATIO * create_default_training(True, noise_tolerance).learning_rate
    return float(f"{min(limit, _DELAY_SCALE / curvature):.2g}")


def _measure_curvature(
    model: AdapterModel, clipper: RowClipper, batch: Batch, length: float
) -> float:
    """Return the largest change of a full batch's clipped sum per unit of change in the weights."""
    weights = model.flat_weights.clone()
    scale = BASE_BATCH_SIZE / CLIPPING_NORM / len(batch.input_ids)

    def limit_entries(vector: torch.Tensor) -> torch.Tensor:
        limit = _MAX_ENTRY_DEVIATIONS * vector.std()
        return vector.clamp(-limit, limit)

    gradient = clipper.compute_clipped_sum([batch])
    change = limit_entries(gradient)
    for _ in range(_POWER_ITERATION_COUNT):
        model.flat_weights.copy_(weights).add_(change, alpha=length / change.norm().item())
        change = limit_entries(clipper.compute_clipped_sum([batch]) - gradient)
    return float(scale * change.norm().item() / length)


def _create_synthetic_batch(model: AdapterModel, row_count: int, sequence_length: int) -> Batch:
    notes = open_notes(NotesConfig(synthetic=SyntheticNotesConfig(seed=0, note_count=row_count)))
    texts = [notes.get_training_note(position) for position in range(row_count)]
    return create_batch(model, texts, min(sequence_length, model.context_length), 0)


def _load_noisy_weights(model: AdapterModel, deviation: float, seed: int) -> None:
    initial = create_initial_weights(model.spec, TrainingSettings(grid_ratio=0.01))
    model.load_values(initial.values, initial.grid_step)
    noise = torch.from_numpy(draw_uniform(seed, "noise", initial.values.shape))
    model.flat_weights.add_(noise.to(model.device), alpha=deviation * math.sqrt(3))
