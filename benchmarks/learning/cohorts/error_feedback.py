"""Rounds an update so that its error avoids the steep directions, as GPTQ does for weights.

The product rounds to the nearest point. See journal/lookahead-momentum.md for the comparison.
"""

import numpy as np
import torch

from parallax_walk.adapter.update import gather_blocks, scatter_blocks
from parallax_walk.training.privacy.spectrum import DIRECTION_COUNT

# The error is fed back within segments of this many weights. 128 gained nothing.
SEGMENT_LENGTH = 32
# Added to the covariance along the rank, as a share of its mean eigenvalue.
RANK_DAMPING = 0.02


class ErrorFeedback:
    """The curvature along the rank is that at `values`. Widths must be multiples of a segment."""

    def __init__(self, clipper, values):
        self._split_factors = clipper._preconditioner._split_factors
        self._curvatures = clipper._curvatures
        spectra = [curvature.spectrum for curvature in self._curvatures]
        bases = torch.cat([basis * (excess / floor).sqrt() for basis, excess, floor in spectra])
        self._bases = bases.view(-1, SEGMENT_LENGTH, DIRECTION_COUNT).transpose(0, 1).contiguous()
        self._gains = compute_gains(self._bases.double()).float()
        self._widths = torch.tensor([len(spectrum.basis) for spectrum in spectra])
        self._weight_count = len(values)
        self.update_rank_gains(values)

    def update_rank_gains(self, values):
        factors, covariances = self._split_factors(values), []
        for curvature in self._curvatures:
            partner = factors[curvature.partner_index]
            basis, excess, floor = self._curvatures[curvature.partner_index].spectrum
            product = partner @ basis
            covariance = (product * excess) @ product.T + floor * partner @ partner.T
            covariance = (covariance / covariance.diag().mean()).nan_to_num_(0.0)
            covariances.append(covariance + RANK_DAMPING * torch.eye(len(partner)))
        roots = torch.linalg.cholesky(torch.stack(covariances).inverse(), upper=True)
        gains = roots / roots.diagonal(dim1=1, dim2=2)[:, :, None]
        self._rank_gains = gains.repeat_interleave(self._widths // SEGMENT_LENGTH, 0)

    def round_blocks(self, change, grid_step, block_indices):
        """Replace `change`, which holds the selected blocks, with multiples of `grid_step`."""
        if block_indices is None:
            self._round_change(change, grid_step, torch.ones_like(change))
            return
        dense, mask = np.zeros((2, self._weight_count), np.float32)
        scatter_blocks(dense, block_indices, change.numpy())
        scatter_blocks(mask, block_indices, np.ones_like(change.numpy()))
        self._round_change(torch.from_numpy(dense), grid_step, torch.from_numpy(mask))
        change.copy_(torch.from_numpy(gather_blocks(dense, block_indices)))

    def _arrange_segments(self, values):
        """The result's dimensions are the rank, the index within a segment, and the segment."""
        lines = torch.cat(self._split_factors(values), 1)
        return lines.unflatten(1, (-1, SEGMENT_LENGTH)).mT.contiguous()

    def _round_change(self, change, grid_step, mask):
        lines, masks = self._arrange_segments(change / grid_step), self._arrange_segments(mask)
        for index, line in enumerate(lines):
            exact, errors = line.clone(), torch.zeros(line.shape[1], DIRECTION_COUNT)
            columns = zip(line, masks[index], self._bases, self._gains, strict=True)
            for column, is_selected, basis, gain in columns:
                rounded = (column - torch.linalg.vecdot(errors, gain)).round_().mul_(is_selected)
                errors.addcmul_((rounded - column)[:, None], basis)
                column.copy_(rounded)
            lines[index + 1 :] += self._rank_gains[:, index, index + 1 :].T[:, None] * (
                line - exact
            )
        parts = lines.mT.flatten(1).mul_(grid_step).split(self._widths.tolist(), 1)
        for factor, part in zip(self._split_factors(change), parts, strict=True):
            factor.copy_(part)


def compute_gains(bases):
    """Solve the Riccati recursion that minimizes |error|^2 + |basis.T @ error|^2 per segment."""
    costs = torch.eye(DIRECTION_COUNT, dtype=bases.dtype).repeat(bases.shape[1], 1, 1)
    gains = torch.empty_like(bases)
    for index in reversed(range(len(bases))):
        vector = bases[index, :, :, None]
        product = costs @ vector
        gain = product / (1 + vector.mT @ product)
        gains[index] = gain[:, :, 0]
        costs -= gain @ product.mT
    return gains
