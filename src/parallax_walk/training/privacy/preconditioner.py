"""Damps the directions of the adapter to which the model's predictions are most sensitive.

A few directions hold most of every row's gradient, and turn noise into most of the damage. Damping
them before clipping leaves the clipping norm to the others, and damping them in the step removes
most of the damage. The curvature is a Kronecker-factored Fisher matrix of the base model on public
text, so it depends on no note. See journal/preconditioning.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import torch

from parallax_walk.model.adapter_model import AdapterModel, get_max_shared_length
from parallax_walk.model.sequences import SequenceBatch
from parallax_walk.training.batches import Batch
from parallax_walk.training.privacy.layers import AdaptedLayer
from parallax_walk.training.privacy.products import Product
from parallax_walk.training.privacy.spectrum import CovarianceSketch, Spectrum, compute_spectrum

_PUBLIC_ROW_COUNT, _PUBLIC_ROW_LENGTH = 32, 32


@torch.no_grad()
def generate_public_batch(model: AdapterModel) -> Batch:
    """Return the model's own continuations of random tokens."""
    generator = torch.Generator(model.device).manual_seed(0)
    vocabulary_size = len(model.module.get_input_embeddings().weight)
    shape = (_PUBLIC_ROW_COUNT, 1)
    starts = torch.randint(vocabulary_size, shape, generator=generator, device=model.device)
    sequences = SequenceBatch(model, starts.tolist())
    for _ in range(min(_PUBLIC_ROW_LENGTH, get_max_shared_length(model))):
        probabilities = sequences.read_columns(sequences.width)[:, -1].float().softmax(-1)
        sequences.append_column(torch.multinomial(probabilities, 1, generator=generator)[:, 0])
    return Batch(sequences.tokens[:, :-1], sequences.tokens[:, 1:], 0)


class FactorCurvature(NamedTuple):
    """The part of a factor's curvature that does not depend on the adapter's weights."""

    # The covariance of the layer's inputs for factor A, and of its output gradients for factor B.
    spectrum: Spectrum
    partner_index: int
    scaling: float


class CurvatureRecorder:
    """Collects the operands of `layers` in every backward pass, until `finish_recording`."""

    def __init__(self, layers: Sequence[AdaptedLayer], model: AdapterModel) -> None:
        self._layers = layers
        self._sketches = [
            CovarianceSketch(tensor.shape[tensor.is_down_projection], model.device)
            for tensor in model.spec.tensors
        ]
        for layer in layers:
            layer.operand_callbacks = [self._sketches[i].add_vectors for i in layer.factor_indices]

    def finish_recording(self) -> list[FactorCurvature]:
        """Return the curvatures in the order of the adapter's tensors."""
        curvatures = {}
        for layer in self._layers:
            layer.operand_callbacks = []
            for index, partner_index in (layer.factor_indices, layer.factor_indices[::-1]):
                spectrum = self._sketches[index].spectrum
                curvatures[index] = FactorCurvature(spectrum, partner_index, layer.scaling)
        return [curvatures[index] for index in sorted(curvatures)]


class Preconditioner:
    """Scales each direction by 1 / sqrt(1 + curvature / (`threshold` * the mean curvature)).

    The curvature is that at the model's weights when the object is created.
    """

    def __init__(
        self, model: AdapterModel, curvatures: Sequence[FactorCurvature], threshold: float
    ) -> None:
        self._spec = model.spec
        self._bases = [curvature.spectrum.basis for curvature in curvatures]
        excess = torch.stack([curvature.spectrum.excess for curvature in curvatures])
        floor = torch.stack([curvature.spectrum.floor for curvature in curvatures])
        # The covariance along a factor's rank is that of its partner, seen through the partner.
        factors = self._split_factors(model.flat_weights)
        products = torch.stack([f @ basis for f, basis in zip(factors, self._bases, strict=True)])
        grams = torch.stack([factor @ factor.T for factor in factors])
        covariances = (products * excess[:, None]) @ products.mT + floor[:, None, None] * grams
        scalings = floor.new_tensor([curvature.scaling for curvature in curvatures])
        covariances = covariances[[curvature.partner_index for curvature in curvatures]]
        covariances.mul_(scalings[:, None, None] ** 2)
        traces = excess.sum(1) + floor * floor.new_tensor([len(basis) for basis in self._bases])
        mean = torch.einsum("frr,f", covariances, traces) / self._spec.parameter_count
        covariances.div_(threshold * mean).nan_to_num_(0.0, 0.0, 0.0)
        rank = compute_spectrum(
            covariances.matmul, torch.einsum("frr->f", covariances), self._spec.rank
        )
        self._rank_bases = rank.basis
        # Index 0 of each side stands for all directions outside its basis. The other entries
        # become differences from it, so that no projection onto those directions is needed.
        rank_values, values = (
            torch.nn.functional.pad(side_excess, (1, 0)) + side_floor[:, None]
            for side_excess, side_floor in ((rank.excess, rank.floor), (excess, floor))
        )
        self._scales = (1 + rank_values[:, :, None] * values[:, None]).rsqrt()
        self._scales[:, 1:] -= self._scales[:, :1]
        self._scales[:, :, 1:] -= self._scales[:, :, :1]
        self._outer_scales: list[float] = self._scales[:, 0, 0].tolist()

    def transform_product(self, index: int, product: Product) -> list[Product]:
        """Return two products whose sum is the map of `product`, a gradient of factor `index`."""
        is_down = self._spec.tensors[index].is_down_projection
        narrow, wide = product if is_down else product[::-1]
        scales, basis, rank_basis = self._scales[index], self._bases[index], self._rank_bases[index]
        basis, rank_basis = (item.expand(len(wide), -1, -1) for item in (basis, rank_basis))
        along_basis = wide.bmm(basis).mT.bmm(narrow)
        along_both = along_basis.bmm(rank_basis).mul_(scales[1:, 1:].T)
        along_basis.mul_(scales[0, 1:, None]).baddbmm_(along_both, rank_basis.mT)
        along_rank = narrow.bmm(rank_basis).mul_(scales[1:, 0])
        narrow = narrow.baddbmm(along_rank, rank_basis.mT, beta=self._outer_scales[index])
        terms = (narrow, wide), (along_basis, basis.mT)
        return [Product(*term) if is_down else Product(*term[::-1]) for term in terms]

    def _split_factors(self, weights: torch.Tensor) -> list[torch.Tensor]:
        """Return views of the shape (..., rank, width)."""
        tensors = self._spec.tensors
        parts = weights[..., : self._spec.parameter_count].split([t.size for t in tensors], -1)
        views = [part.unflatten(-1, t.shape) for part, t in zip(parts, tensors, strict=True)]
        return [v if t.is_down_projection else v.mT for v, t in zip(views, tensors, strict=True)]
