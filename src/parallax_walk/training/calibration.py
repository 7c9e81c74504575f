"""Measures the noise that an adapter tolerates. It reads no note and spends no budget."""

import math

import torch

from parallax_walk.adapter.weights import create_initial_weights, draw_uniform
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.notes.dataset import open_notes
from parallax_walk.training.batches import IGNORED_LABEL, create_batch

# The divergence from the base model's predictions, in nats per token, that defines the tolerance.
_DIVERGENCE = 0.5
_DEVIATIONS = [2.0**exponent for exponent in range(-11, -2)]
_ROW_COUNT = 4
_MAX_SEQUENCE_LENGTH = 48
_DRAW_COUNT = 2


@torch.no_grad()
def measure_noise_tolerance(model: AdapterModel) -> float:
    """Return the standard deviation of noise in a new adapter's weights that damages the model."""
    notes = open_notes(NotesConfig(synthetic=SyntheticNotesConfig(seed=0, note_count=_ROW_COUNT)))
    texts = [notes.get_training_note(position) for position in range(_ROW_COUNT)]
    batch = create_batch(model, texts, min(_MAX_SEQUENCE_LENGTH, model.context_length), 0)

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


def _load_noisy_weights(model: AdapterModel, deviation: float, seed: int) -> None:
    initial = create_initial_weights(model.spec, TrainingSettings(grid_ratio=0.01))
    model.load_values(initial.values, initial.grid_step)
    noise = torch.from_numpy(draw_uniform(seed, "noise", initial.values.shape))
    model.flat_weights.add_(noise.to(model.device), alpha=deviation * math.sqrt(3))
