"""Loads only the blocks of an adapter that a sparse update has changed."""

import numpy as np
import torch

from parallax_walk.adapter.update import BLOCK_LENGTH, gather_blocks
from parallax_walk.adapter.weights import IntegerArray
from parallax_walk.model.adapter_model import AdapterModel


def load_blocks(
    model: AdapterModel, values: IntegerArray, grid_step: float, block_indices: IntegerArray
) -> None:
    """Set the given blocks to exactly what `model.load_values` would."""
    weights = model.flat_weights
    row_count = len(weights) // BLOCK_LENGTH
    changed = torch.from_numpy(gather_blocks(values, block_indices)).to(weights.device)
    changed = changed.float().mul_(grid_step)
    indices = torch.from_numpy(block_indices[block_indices < row_count].astype(np.int64))
    end = len(indices) * BLOCK_LENGTH
    rows = weights[: row_count * BLOCK_LENGTH].view(-1, BLOCK_LENGTH)
    rows.index_copy_(0, indices.to(weights.device), changed[:end].view(-1, BLOCK_LENGTH))
    if end < len(changed):
        weights[row_count * BLOCK_LENGTH :] = changed[end:]
