"""The gradient of one DP-SGD step: Poisson sampling, per-note clipping and Gaussian noise."""

import contextlib
import warnings
from collections.abc import Iterator, Sequence
from typing import Any

import torch
from opacus import GradSampleModule
from opacus.optimizers import DPOptimizer

from parallax_walk.config.model import TrainingSettings
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.training.adapter_model import AdapterModel
from parallax_walk.training.batches import Batch, create_batch
from parallax_walk.training.privacy_random import (
    SECRET_RANDOM,
    sample_gaussian_noise,
    sample_poisson_indices,
)
from parallax_walk.training.visit import compute_loss_sum

# A note's loss is summed over its tokens, so nearly every gradient is longer than this. The
# optimizer is invariant to the gradient's scale, so the value needs no tuning.
CLIPPING_NORM = 1.0
_PROBE_SHAPE = (3, 7)


class PrivateGradients:
    """Computes gradients in which one note has a bounded influence that noise hides."""

    def __init__(self, model: AdapterModel) -> None:
        self._model = model
        # Opacus adds the attributes `grad_sample` and `summed_grad` to the factors.
        self._factors: list[Any] = model.factors
        self.is_vectorized = self._probe_batch_dimension()

    def compute_noisy_gradients(
        self, notes: NoteDataset, settings: TrainingSettings, sample_rate: float
    ) -> None:
        """Set each factor's `grad`. An empty sample is a valid step, with noise alone."""
        indices = sample_poisson_indices(notes.training_note_count, sample_rate)
        texts = [notes.get_training_note(index) for index in indices]
        self.compute_clipped_sum(texts, settings)
        for factor in self._factors:
            noise = sample_gaussian_noise(factor.numel(), factor.device).view_as(factor)
            noise *= settings.privacy.noise_multiplier * CLIPPING_NORM
            factor.grad = (noise + factor.grad).to(factor.dtype)

    def compute_clipped_sum(self, texts: Sequence[str], settings: TrainingSettings) -> None:
        """Set each factor's `grad` to the sum of the notes' gradients, each clipped."""
        # Only the clipping of DPOptimizer is used, because its noise generator is not secret.
        clipper = DPOptimizer(
            torch.optim.SGD(self._factors),
            noise_multiplier=0.0,
            max_grad_norm=CLIPPING_NORM,
            expected_batch_size=None,
            loss_reduction="sum",
        )
        row_count = settings.batch_size if self.is_vectorized else 1
        # Rows of similar length need less padding.
        texts = sorted(texts, key=len)
        with self._attach_hooks() if self.is_vectorized else contextlib.nullcontext():
            for start in range(0, len(texts), row_count):
                rows, position = texts[start : start + row_count], SECRET_RANDOM.getrandbits(62)
                self._compute_note_gradients(
                    create_batch(self._model, rows, settings.sequence_length, position)
                )
                clipper.clip_and_accumulate()
        for factor in self._factors:
            factor.grad = factor.summed_grad if texts else torch.zeros_like(factor)
            factor.grad_sample = factor.summed_grad = None

    def _compute_note_gradients(self, batch: Batch) -> None:
        for factor in self._factors:
            factor.grad = factor.grad_sample = None
        compute_loss_sum(self._model, batch).backward()
        for factor in self._factors:
            if not self.is_vectorized:
                gradient = torch.zeros_like(factor) if factor.grad is None else factor.grad
                factor.grad_sample = gradient[None]
            # Failing the visit for a non-finite gradient would reveal that a note was sampled.
            factor.grad_sample.nan_to_num_(0.0, 0.0, 0.0)

    def _probe_batch_dimension(self) -> bool:
        """Return whether the first dimension of every adapted layer's input indexes notes.

        OPT and mixture-of-experts models flatten notes and tokens into one dimension. Opacus
        would then clip per token, so these models take one backward pass per note instead.
        """
        tokens = torch.ones(_PROBE_SHAPE, dtype=torch.int64, device=self._model.device)
        with self._attach_hooks():
            compute_loss_sum(self._model, Batch(tokens, tokens, tokens.numel())).backward()
            return all(
                isinstance(factor.grad_sample, torch.Tensor)
                and len(factor.grad_sample) == len(tokens)
                for factor in self._factors
            )

    @contextlib.contextmanager
    def _attach_hooks(self) -> Iterator[None]:
        factor_ids = set(map(id, self._factors))
        layers = torch.nn.ModuleList(
            layer
            for layer in self._model.module.modules()
            if isinstance(layer, torch.nn.Linear) and id(layer.weight) in factor_ids
        )
        # Opacus records only in training mode. These layers have no dropout.
        sampler = GradSampleModule(layers.train(), loss_reduction="sum")
        try:
            with warnings.catch_warnings():
                warnings.filterwarnings("ignore", "Full backward hook is firing")
                yield
        finally:
            sampler.remove_hooks()
            layers.eval()
