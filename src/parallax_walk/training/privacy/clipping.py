"""Sums the clipped gradients of a batch's rows. No shape or branch depends on a row's content."""

import math
from collections.abc import Sequence

import numpy as np
import torch

from parallax_walk.adapter.update import BLOCK_LENGTH, count_block_values
from parallax_walk.adapter.weights import IntegerArray
from parallax_walk.errors import MachineFaultError
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.training.batches import IGNORED_LABEL, Batch
from parallax_walk.training.memory import MemoryFit
from parallax_walk.training.privacy.isolation import has_routed_experts, probe_note_isolation
from parallax_walk.training.privacy.layers import list_adapted_layers, replace_forward
from parallax_walk.training.privacy.loss import LossBackpropagator
from parallax_walk.training.privacy.preconditioner import (
    CurvatureRecorder,
    FactorCurvature,
    Preconditioner,
    generate_public_batch,
)
from parallax_walk.training.privacy.products import ProductTransform, select_attention
from parallax_walk.training.privacy.row_gradients import BlockSelection, RowGradients, RowShapeError
from parallax_walk.training.privacy.step_size import MIN_DAMPING_THRESHOLD

# Rows are scaled to at most this length. The optimizer is invariant to the gradient's scale, so
# the value needs no tuning.
CLIPPING_NORM = 1.0
# Rows are clipped slightly below it, which covers the rounding of their norms and of their sum.
ROW_NORM = 0.999 * CLIPPING_NORM
# A row has the full length from this norm of its tokens' errors up, and below it a proportional
# one. With equal lengths, correct answers would outweigh confident errors, and confidence would
# grow without limit. See journal/preconditioning.md.
FULL_ERROR = 0.5
# A shorter gradient is not scaled up further, which keeps its norm far from an underflow.
_MIN_GRADIENT_NORM = 1e-6
_PROBE_SHAPE, _PROBE_WEIGHT = (3, 7), 1e-4
# The gradient of the first layers depends on every product of the forward and the backward pass.
_PROBED_LAYER_COUNT = 7
# Larger micro-batches are no faster. By `Tensor.is_cuda`.
_MAX_TOKEN_COUNTS = {False: 1536, True: 16384}

BlockIndices = IntegerArray | None


class RowClipper:
    def __init__(self, model: AdapterModel) -> None:
        self._model = model
        self._layers = list_adapted_layers(model)
        self._dtype = model.module.get_input_embeddings().weight.dtype
        self._sizes = [tensor.size for tensor in model.spec.tensors]
        self._all_blocks = BlockSelection(model, None)
        tokens = torch.arange(math.prod(_PROBE_SHAPE), device=model.device).view(_PROBE_SHAPE)
        self.backpropagator = LossBackpropagator(model, tokens)
        self.is_routed = has_routed_experts(model)
        self.is_vectorized = not self.is_routed and self._probe_row_isolation(tokens)
        self.isolates_notes = probe_note_isolation(model)
        # A limit of 1 gives micro-batches of one row.
        self.max_token_count = _MAX_TOKEN_COUNTS[tokens.is_cuda] if self.is_vectorized else 1
        with replace_forward(self._layers):
            self._load_factors(model.flat_weights)
            gradients = self._create_row_gradients(1, self._all_blocks)
            self._memory_fit = MemoryFit(
                model,
                self.backpropagator.run_forward,
                self.backpropagator.logit_size,
                row_size=gradients.nbytes,
            )
        self._curvatures = self._measure_curvatures()
        self._preconditioner = Preconditioner(model, self._curvatures, MIN_DAMPING_THRESHOLD)

    def count_weights(self, block_indices: BlockIndices) -> int:
        weight_count = self._model.spec.parameter_count
        if block_indices is None:
            return weight_count
        return count_block_values(block_indices, weight_count)

    def compute_clipped_sum(
        self,
        batches: Sequence[Batch],
        block_indices: BlockIndices = None,
        damping_threshold: float = MIN_DAMPING_THRESHOLD,
    ) -> torch.Tensor:
        """Return the sum on the selected blocks, with each row clipped on those blocks alone.

        Rows are preconditioned before they are clipped.
        """
        selection = BlockSelection(self._model, block_indices)
        self._preconditioner = Preconditioner(self._model, self._curvatures, damping_threshold)
        transform = self._preconditioner.transform_product
        clipped_sum = torch.zeros(selection.block_count * BLOCK_LENGTH, device=self._model.device)
        with (
            replace_forward(self._layers),
            self._memory_fit.split_batches(batches, self.max_token_count) as micro_batches,
        ):
            self._load_factors(self._model.flat_weights)
            for batch in micro_batches:
                gradients = self._create_row_gradients(len(batch.labels), selection, transform)
                with select_attention(batch.input_ids, self._dtype):
                    errors = self.backpropagator.backpropagate_loss(batch)
                _add_clipped_rows(clipped_sum, gradients, errors)
        return clipped_sum[: self.count_weights(block_indices)]

    def check_gradient(self, batch: Batch) -> None:
        """Raise MachineFaultError unless the one row of `batch`, which is public, has a gradient.

        A sum drops what is not finite, so it cannot show that the machine computes nothing else.
        """
        with (
            replace_forward(self._layers),
            self._memory_fit.split_batches([batch], self.max_token_count) as micro_batches,
        ):
            weights = self._model.flat_weights.new_full([max(self._sizes)], _PROBE_WEIGHT)
            weights, tensors = weights.to(self._dtype), self._model.spec.tensors
            for layer in self._layers:
                shapes = (tensors[index].shape for index in layer.factor_indices)
                layer.factors = [weights[: math.prod(shape)].view(shape) for shape in shapes]
            last_index = max(max(x.factor_indices) for x in self._layers[:_PROBED_LAYER_COUNT])
            block_indices = np.arange(max(1, sum(self._sizes[: last_index + 1]) // BLOCK_LENGTH))
            gradients = self._create_row_gradients(1, BlockSelection(self._model, block_indices))
            for micro_batch in micro_batches:
                with select_attention(micro_batch.input_ids, self._dtype):
                    self.backpropagator.backpropagate_loss(micro_batch)
        if not 0 < (magnitude := gradients.abs_().max().item()) < math.inf:
            raise MachineFaultError(
                f"the gradient of a public text has a magnitude of {magnitude}, so a private step "
                "would be only noise"
            )

    def precondition_step(self, step: torch.Tensor, block_indices: BlockIndices = None) -> None:
        """Apply the last sum's preconditioner in place to vectors on the selected blocks."""
        model, rows = self._model, torch.atleast_2d(step)
        selection = BlockSelection(model, block_indices)
        result = RowGradients(model, len(rows), selection, self._preconditioner.transform_product)
        identity = torch.eye(model.spec.rank, device=model.device).expand(len(rows), -1, -1)
        for index, tensor in enumerate(model.spec.tensors):
            if runs := selection.runs[index]:
                factors = rows.new_zeros(len(rows), tensor.size)
                for start, stop, offset in runs:
                    factors[:, start:stop] = rows[:, offset : offset + stop - start]
                factors = factors.unflatten(1, tensor.shape)
                left, right = factors.mT, identity
                if tensor.is_down_projection:
                    # The other lines of the factor are zero.
                    width = tensor.shape[1]
                    lines = {i for a, b, _ in runs for i in range(a // width, -(-b // width))}
                    left, right = identity[:, sorted(lines)], factors[:, sorted(lines)]
                result.add_product(index, left.flatten(0, 1), right.flatten(0, 1), 1.0)
        rows.copy_(result.values.flatten(1)[:, : rows.shape[1]])

    def _measure_curvatures(self) -> list[FactorCurvature]:
        """Run the base model on public text."""
        with replace_forward(self._layers):
            self._load_factors(torch.zeros_like(self._model.flat_weights))
            # All rows add to one gradient, which is discarded.
            self._create_row_gradients(1, self._all_blocks)
            batch = generate_public_batch(self._model)
            recorder = CurvatureRecorder(self._layers, self._model)
            max_token_count = _MAX_TOKEN_COUNTS[batch.labels.is_cuda]
            with self._memory_fit.split_batches([batch], max_token_count) as micro_batches:
                for micro_batch in micro_batches:
                    self.backpropagator.backpropagate_loss(micro_batch)
            return recorder.finish_recording()

    def _load_factors(self, flat_weights: torch.Tensor) -> None:
        parts, tensors = flat_weights.to(self._dtype).split(self._sizes), self._model.spec.tensors
        for layer in self._layers:
            layer.factors = [parts[i].view(tensors[i].shape) for i in layer.factor_indices]

    def _create_row_gradients(
        self, row_count: int, selection: BlockSelection, transform: ProductTransform | None = None
    ) -> torch.Tensor:
        """Return a tensor by row, block and weight, to which the next backward pass adds."""
        gradients = RowGradients(self._model, row_count, selection, transform)
        for layer in self._layers:
            layer.row_gradients = gradients
        return gradients.values

    def _probe_row_isolation(self, tokens: torch.Tensor) -> bool:
        """Return whether a loss in one row gives every other row a gradient of exactly zero.

        It does if each adapted layer receives all tokens in row order. An adapted expert receives
        a selection of them, so such a model takes one backward pass per row instead.
        """
        generator = torch.Generator(tokens.device).manual_seed(0)
        weights = torch.empty_like(self._model.flat_weights).normal_(0, 0.02, generator=generator)
        with replace_forward(self._layers):
            self._load_factors(weights)
            for is_labelled in torch.eye(len(tokens), dtype=torch.bool, device=tokens.device):
                labels = tokens.where(is_labelled[:, None], IGNORED_LABEL)
                gradients = self._create_row_gradients(len(tokens), self._all_blocks)
                try:
                    self.backpropagator.backpropagate_loss(Batch(tokens, labels, 0))
                except RowShapeError:
                    return False
                if gradients[~is_labelled].any():
                    return False
        return True


def _add_clipped_rows(
    clipped_sum: torch.Tensor, gradients: torch.Tensor, errors: torch.Tensor
) -> None:
    # Failing the visit for a non-finite gradient would reveal that a unit was sampled.
    gradients.nan_to_num_(0.0, 0.0, 0.0)
    # A norm of block norms keeps its float32 precision over millions of terms.
    block_norms = torch.linalg.vector_norm(gradients, dim=2)
    lengths = ROW_NORM * (errors.norm(dim=1) / FULL_ERROR).nan_to_num_(0.0).clamp_(max=1)
    scales = lengths / block_norms.square_().sum(1).sqrt_().clamp_(min=_MIN_GRADIENT_NORM)
    clipped_sum.addmv_(gradients.flatten(1).T, scales)
