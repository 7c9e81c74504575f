"""The `gram` optimizer: one-sided Shampoo with normalized columns. No state outlives a visit.

Each factor's gradient G is viewed as rank x width and whitened to C^(-1/2) G, where C is the
mean of G G^T / width over the visit so far. Each column is then divided by its root mean square
over the visit, so every weight moves by about the learning rate. See journal/optimizer.md.
"""

import torch

from parallax_walk.errors import NonFiniteGradientError
from parallax_walk.model.adapter_model import AdapterModel

# Added to each eigenvalue, relative to their mean, so that rounding noise is not amplified.
_EIGENVALUE_DAMPING = 1e-4
# Added to the mean square of each whitened column, which averages 1 over a factor.
_COLUMN_DAMPING = 1e-3


class GramOptimizer:
    def __init__(self, model: AdapterModel, learning_rate: float) -> None:
        self._model = model
        self._learning_rate = learning_rate
        self._step_count = 0
        self._rank = rank = model.spec.rank
        self._widths = [tensor.size // rank for tensor in model.spec.tensors]
        self._gram_sums = torch.zeros(len(model.factors), rank, rank, device=model.device)
        self._column_sums = torch.zeros(sum(self._widths), device=model.device)

    @torch.no_grad()
    def apply_gradients(self) -> None:
        """Take one step from the factors' `grad`, and overwrite them. None counts as zero."""
        self._step_count += 1
        # Each entry is a factor's index, its gradient and the axis of the rank.
        gradients = [
            (index, factor.grad, 0 if self._model.spec.tensors[index].is_down_projection else 1)
            for index, factor in enumerate(self._model.factors)
            if factor.grad is not None
        ]
        for index, gradient, axis in gradients:
            rows = gradient.T if axis else gradient
            self._gram_sums[index].addmm_(rows, rows.T, alpha=1 / self._widths[index])
        if not torch.isfinite(self._gram_sums).all():
            raise NonFiniteGradientError(f"the gradient of step {self._step_count} is not finite")
        roots = _compute_inverse_roots(self._gram_sums / self._step_count)
        column_sums = self._column_sums.split(self._widths)
        for index, gradient, axis in gradients:
            whitened = gradient @ roots[index] if axis else roots[index] @ gradient
            gradient.copy_(whitened)
            column_sums[index].add_(whitened.square_().sum(axis))
        mean_squares = self._column_sums / (self._rank * self._step_count)
        scales = mean_squares.add_(_COLUMN_DAMPING).rsqrt_().split(self._widths)
        for index, gradient, axis in gradients:
            self._model.factors[index].addcmul_(
                gradient, scales[index].unsqueeze(axis), value=-self._learning_rate
            )


def _compute_inverse_roots(grams: torch.Tensor) -> torch.Tensor:
    scales = grams.diagonal(dim1=1, dim2=2).mean(1).clamp(min=1e-30)[:, None, None]
    eigenvalues, eigenvectors = torch.linalg.eigh(grams / scales)
    weights = (eigenvalues.clamp(min=0) + _EIGENVALUE_DAMPING).rsqrt()
    return (eigenvectors * weights[:, None, :]) @ eigenvectors.mT * scales.rsqrt()
