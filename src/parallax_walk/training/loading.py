"""Loads only the pages of an adapter that sparse updates have changed."""

import numpy as np
import torch

from parallax_walk.adapter.weights import IntegerArray
from parallax_walk.adapter.weights_hash import PAGE_LENGTH
from parallax_walk.model.adapter_model import AdapterModel


def load_pages(
    model: AdapterModel, values: IntegerArray, grid_step: float, page_indices: IntegerArray
) -> None:
    """Set the given pages to exactly what `model.load_values` would."""
    weights, row_count = model.flat_weights, len(values) // PAGE_LENGTH
    end = row_count * PAGE_LENGTH
    indices = page_indices[page_indices < row_count]
    sources, rows = values[:end].reshape(-1, PAGE_LENGTH), weights[:end].view(-1, PAGE_LENGTH)
    if weights.is_cpu:
        # One pass over each page takes a third of the time of gathering and scattering.
        outputs = rows.numpy()
        for index in indices.tolist():
            np.multiply(sources[index], grid_step, out=outputs[index], dtype=np.float32)
    else:
        changed = torch.from_numpy(sources[indices]).to(weights.device).float().mul_(grid_step)
        rows.index_copy_(0, torch.from_numpy(indices).to(weights.device), changed)
    weights[end:].copy_(torch.from_numpy(values[end:])).mul_(grid_step)
