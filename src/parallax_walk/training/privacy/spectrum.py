"""Approximates a covariance matrix by its largest eigenvalues, and one value for all others."""

from collections.abc import Callable
from typing import NamedTuple

import torch

# Three times as many gained nothing: see journal/preconditioning.md.
DIRECTION_COUNT = 16
_POWER_ITERATION_COUNT = 3


class Spectrum(NamedTuple):
    """The matrix `basis @ diag(excess) @ basis.T + floor * I`. Leading dimensions are a batch."""

    basis: torch.Tensor
    excess: torch.Tensor
    floor: torch.Tensor


def compute_spectrum(
    multiply: Callable[[torch.Tensor], torch.Tensor], trace: torch.Tensor, dimension: int
) -> Spectrum:
    """`multiply(vectors)` returns the product of the covariance matrix and the column vectors."""
    basis = torch.eye(dimension, min(dimension, DIRECTION_COUNT), device=trace.device)
    if dimension > DIRECTION_COUNT:
        basis.normal_(generator=torch.Generator(trace.device).manual_seed(0))
        for _ in range(_POWER_ITERATION_COUNT):
            basis = torch.linalg.qr(multiply(basis)).Q
    # In float32, the entries of a matrix of low rank can underflow, and `eigh` then returns NaN.
    projection = basis.mT @ multiply(basis)
    values, rotation = (item.to(basis.dtype) for item in torch.linalg.eigh(projection.double()))
    floor = (trace - values.sum(-1)).clamp(min=0) / max(1, dimension - DIRECTION_COUNT)
    return Spectrum(basis @ rotation, (values - floor[..., None]).clamp(min=0), floor)


class CovarianceSketch:
    """The sum of the outer products of a stream of vectors, in bounded memory."""

    def __init__(self, dimension: int, device: torch.device) -> None:
        self._rows = torch.zeros(0, dimension, device=device)
        self._trace = torch.zeros((), device=device)
        self.add_vectors(self._rows)

    def add_vectors(self, vectors: torch.Tensor) -> None:
        vectors = vectors.float().nan_to_num(0.0, 0.0, 0.0)
        rows = torch.cat([self._rows, vectors])
        self._trace += vectors.square().sum()
        basis, excess, floor = compute_spectrum(
            lambda columns: rows.T @ (rows @ columns), self._trace, rows.shape[1]
        )
        self._rows = (basis * (excess + floor).sqrt()).T
        # Spectra of all dimensions have the same number of columns, so that they can be stacked.
        padding = (0, DIRECTION_COUNT - len(excess))
        basis, excess = (torch.nn.functional.pad(part, padding) for part in (basis, excess))
        self.spectrum = Spectrum(basis, excess, floor)
