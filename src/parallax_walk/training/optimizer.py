"""The `gram` optimizer: one-sided Shampoo without momentum. No state outlives a visit.

Each factor's gradient G is viewed as rank x width. The step is C^(-1/2) G, where C is the mean
of G G^T / width over the visit so far, so its root mean square is about 1 at any gradient scale.
See journal/optimizer.md.
"""

import torch

from parallax_walk.errors import WorkerError
from parallax_walk.training.adapter_model import AdapterModel

# Added to each eigenvalue, relative to their mean, so that rounding noise is not amplified.
_RELATIVE_DAMPING = 1e-4


class GramOptimizer:
    def __init__(self, model: AdapterModel, learning_rate: float) -> None:
        self._model = model
        self._learning_rate = learning_rate
        self._step_count = 0
        rank = model.spec.rank
        self._gram_sums = torch.zeros(len(model.factors), rank, rank, device=model.device)

    @torch.no_grad()
    def apply_gradients(self) -> None:
        """Take one step from the factors' `grad`. A factor without a gradient is unchanged."""
        self._step_count += 1
        updates = []
        for index, (tensor, factor) in enumerate(
            zip(self._model.spec.tensors, self._model.factors, strict=True)
        ):
            if factor.grad is not None:
                gradient = factor.grad if tensor.is_down_projection else factor.grad.T
                self._gram_sums[index].addmm_(gradient, gradient.T, alpha=1 / gradient.shape[1])
                updates.append((index, factor, factor.grad, tensor.is_down_projection))
        if not torch.isfinite(self._gram_sums).all():
            raise WorkerError(f"the gradient of step {self._step_count} is not finite")
        roots = _compute_inverse_roots(self._gram_sums / self._step_count)
        for index, factor, gradient, is_down_projection in updates:
            operands = (roots[index], gradient) if is_down_projection else (gradient, roots[index])
            factor.addmm_(*operands, alpha=-self._learning_rate)


def _compute_inverse_roots(grams: torch.Tensor) -> torch.Tensor:
    scales = grams.diagonal(dim1=1, dim2=2).mean(1).clamp(min=1e-30)[:, None, None]
    eigenvalues, eigenvectors = torch.linalg.eigh(grams / scales)
    weights = (eigenvalues.clamp(min=0) + _RELATIVE_DAMPING).rsqrt()
    return (eigenvectors * weights[:, None, :]) @ eigenvectors.mT * scales.rsqrt()
