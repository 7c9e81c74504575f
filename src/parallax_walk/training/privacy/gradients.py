"""The gradient of one DP-SGD step: Poisson sampling, per-note clipping and Gaussian noise."""

import contextlib
import math
import warnings
from collections.abc import Iterator, Sequence
from typing import Any

import torch
from opacus import GradSampleModule

from parallax_walk.adapter.weights import split_tensors
from parallax_walk.config.model import TrainingSettings
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.note import Note
from parallax_walk.training.batches import IGNORED_LABEL, Batch, create_batch
from parallax_walk.training.privacy.loss import LossBackpropagator
from parallax_walk.training.privacy.randomness import (
    SECRET_RANDOM,
    sample_gaussian_noise,
    sample_poisson_indices,
)
from parallax_walk.training.visit import compute_loss_sum

# A note's loss is summed over its tokens, so nearly every gradient is longer than this. The
# optimizer is invariant to the gradient's scale, so the value needs no tuning.
CLIPPING_NORM = 1.0
_PROBE_SHAPE = (3, 7)
# Bounds the float64 temporaries of the noise.
_NOISE_SLICE_LENGTH = 1 << 22


class PrivateGradients:
    """Computes gradients in which one note has a bounded influence that noise hides."""

    def __init__(self, model: AdapterModel) -> None:
        self._model = model
        # Opacus adds the attribute `grad_sample` to the factors.
        self._factors: list[Any] = model.factors
        tokens = torch.arange(math.prod(_PROBE_SHAPE), device=model.device).view(_PROBE_SHAPE)
        self.backpropagator = LossBackpropagator(model, tokens)
        self.is_vectorized = self._probe_batch_dimension(torch.ones_like(tokens))

    def compute_noisy_gradients(
        self, notes: NoteDataset, settings: TrainingSettings, sample_rate: float
    ) -> None:
        """Set each factor's `grad`. An empty sample is a valid step, with noise alone."""
        indices = sample_poisson_indices(notes.training_note_count, sample_rate)
        texts = [notes.get_training_note(index) for index in indices]
        for part in self.compute_clipped_sum(texts, settings).split(_NOISE_SLICE_LENGTH):
            noise = sample_gaussian_noise(len(part), part.device)
            part.copy_(noise.mul_(settings.privacy.noise_multiplier * CLIPPING_NORM).add_(part))

    def compute_clipped_sum(
        self, texts: Sequence[Note], settings: TrainingSettings
    ) -> torch.Tensor:
        """Return the flat sum of the notes' clipped gradients. Each factor's `grad` views it."""
        clipped_sum = torch.zeros_like(self._model.flat_weights)
        batches = list(self._create_batches(texts, settings))
        max_token_count = max((batch.token_count for batch in batches), default=0)
        logit_buffer = self.backpropagator.create_logit_buffer(max_token_count)
        with self._attach_hooks() if self.is_vectorized else contextlib.nullcontext():
            for batch in batches:
                gradients = self._compute_note_gradients(batch, logit_buffer)
                # Unlike `vector_norm`, `sum` keeps its float32 precision over millions of terms.
                norms = gradients.square().sum(1).sqrt_()
                clipped_sum.addmv_(gradients.T, CLIPPING_NORM / norms.clamp_(min=CLIPPING_NORM))
        views = split_tensors(clipped_sum, self._model.spec)
        for factor, (_, view) in zip(self._factors, views, strict=True):
            factor.grad = view
        return clipped_sum

    def _create_batches(self, texts: Sequence[Note], settings: TrainingSettings) -> Iterator[Batch]:
        """Group the notes by token count, which minimizes padding. Skip notes without labels."""
        if not texts:
            return
        position = SECRET_RANDOM.getrandbits(62)
        notes = create_batch(self._model, texts, settings.sequence_length, position)
        lengths, order = (notes.labels != IGNORED_LABEL).sum(1).sort(descending=True)
        row_lengths = [length for length in lengths.tolist() if length]
        row_count = settings.batch_size if self.is_vectorized else 1
        for start in range(0, len(row_lengths), row_count):
            batch_lengths = row_lengths[start : start + row_count]
            rows, width = order[start : start + len(batch_lengths)], batch_lengths[0]
            yield Batch(
                notes.input_ids[rows, :width], notes.labels[rows, :width], sum(batch_lengths)
            )

    def _compute_note_gradients(self, batch: Batch, logit_buffer: torch.Tensor) -> torch.Tensor:
        """Return one flat gradient per row of `batch`."""
        self._model.clear_gradients()
        self.backpropagator.backpropagate_loss(batch, logit_buffer)
        parts = []
        for factor in self._factors:
            if self.is_vectorized:
                parts.append(factor.grad_sample.flatten(1))
                factor.grad_sample = None
            else:
                gradient = torch.zeros_like(factor) if factor.grad is None else factor.grad
                parts.append(gradient.reshape(1, -1))
        # Failing the visit for a non-finite gradient would reveal that a note was sampled.
        return torch.cat(parts, dim=1).nan_to_num_(0.0, 0.0, 0.0)

    def _probe_batch_dimension(self, tokens: torch.Tensor) -> bool:
        """Return whether the first dimension of every adapted layer's input indexes notes.

        OPT and mixture-of-experts models flatten notes and tokens into one dimension. Opacus
        would then clip per token, so these models take one backward pass per note instead.
        """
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
