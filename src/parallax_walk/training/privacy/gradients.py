"""The gradient of one DP-SGD step in the factors' `grad`. `step.PrivateSteps` replaces it."""

from collections.abc import Sequence

import torch

from parallax_walk.adapter.weights import split_tensors
from parallax_walk.config.model import TrainingSettings
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.note import Note
from parallax_walk.training.batches import create_batch
from parallax_walk.training.privacy.clipping import CLIPPING_NORM, RowClipper
from parallax_walk.training.privacy.randomness import (
    SECRET_RANDOM,
    sample_gaussian_noise,
    sample_poisson_indices,
)


class PrivateGradients:
    def __init__(self, model: AdapterModel) -> None:
        self._model = model
        self._clipper = RowClipper(model)

    def compute_noisy_gradients(
        self, notes: NoteDataset, settings: TrainingSettings, sample_rate: float
    ) -> None:
        indices = sample_poisson_indices(notes.training_note_count, sample_rate)
        total = self.compute_clipped_sum([notes.get_training_note(i) for i in indices], settings)
        noise = sample_gaussian_noise(len(total), total.device)
        total.copy_(
            noise.mul_((settings.privacy.noise_multiplier or 1) * CLIPPING_NORM).add_(total)
        )

    def compute_clipped_sum(
        self, texts: Sequence[Note], settings: TrainingSettings
    ) -> torch.Tensor:
        position, size = SECRET_RANDOM.getrandbits(62), settings.batch_size
        clipped_sum = self._clipper.compute_clipped_sum(
            [
                create_batch(
                    self._model, texts[i : i + size], settings.sequence_length, position + i
                )
                for i in range(0, len(texts), size)
            ]
        )
        views = split_tensors(clipped_sum, self._model.spec)
        for factor, (_, view) in zip(self._model.factors, views, strict=True):
            factor.grad = view
        return clipped_sum
