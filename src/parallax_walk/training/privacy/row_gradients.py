"""Each row's preconditioned gradient, computed and stored only on the blocks that a step changes.

A backward pass gives a factor's gradient as a product of two thin matrices. The preconditioner is
applied to those, so the full gradient is never formed. See journal/cost-per-update.md.
"""

from typing import NamedTuple

import numpy as np
import torch

from parallax_walk.adapter.update import BLOCK_LENGTH, count_blocks
from parallax_walk.adapter.weights import IntegerArray
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.training.privacy.products import Product, ProductTransform, add_row_products


class Run(NamedTuple):
    """Consecutive selected weights of one flattened factor, and their index in the selection."""

    start: int
    stop: int
    offset: int


class BlockSelection:
    """The runs of each factor in ascending `block_indices`, of which None means all."""

    def __init__(self, model: AdapterModel, block_indices: IntegerArray | None) -> None:
        if block_indices is None:
            block_indices = np.arange(count_blocks(model.spec.parameter_count))
        self.block_count = len(block_indices)
        self.runs: list[list[Run]] = [[] for _ in model.spec.tensors]
        bounds = np.cumsum([0, *(tensor.size for tensor in model.spec.tensors)]).tolist()
        gaps = (np.flatnonzero(np.diff(block_indices) != 1) + 1).tolist()
        index = 0
        for first, last in zip([0, *gaps], [*gaps, self.block_count], strict=True):
            start, offset = int(block_indices[first]) * BLOCK_LENGTH, first * BLOCK_LENGTH
            stop = min(start + (last - first) * BLOCK_LENGTH, bounds[-1])
            while start < stop:
                while bounds[index + 1] <= start:
                    index += 1
                end = min(stop, bounds[index + 1])
                self.runs[index].append(Run(start - bounds[index], end - bounds[index], offset))
                start, offset = end, offset + end - start


class RowShapeError(Exception):
    """An adapted layer's input does not consist of the batch's rows."""


class RowGradients:
    """`values` is a float32 tensor by row, selected block and weight, which starts at zero."""

    def __init__(
        self,
        model: AdapterModel,
        row_count: int,
        selection: BlockSelection,
        transform: ProductTransform | None = None,
    ) -> None:
        shape = (row_count, selection.block_count, BLOCK_LENGTH)
        self.values = torch.zeros(shape, dtype=torch.float32, device=model.device)
        self._runs = selection.runs
        self._transform = transform

    def has_factor(self, index: int) -> bool:
        return bool(self._runs[index])

    def add_product(
        self, index: int, left: torch.Tensor, right: torch.Tensor, scaling: float
    ) -> None:
        """Add `scaling * left.T @ right`, over each row's own tokens, to factor `index`."""
        values = self.values.flatten(1)
        row_count, width = len(values), right.shape[1]
        if len(left) % row_count:
            raise RowShapeError
        left, right = (
            x.float().unflatten(0, (row_count, len(x) // row_count)) for x in (left, right)
        )
        products = [Product(left, right)]
        if self._transform is not None:
            products = self._transform(index, products[0])
        for start, stop, offset in self._runs[index]:
            first, last = start // width, -(-stop // width)
            shape = (last - first, width)
            destination = values[:, offset : offset + stop - start]
            is_aligned = start % width == stop % width == 0
            total = (
                destination.unflatten(1, shape)
                if is_aligned
                else values.new_zeros(row_count, *shape)
            )
            for product in products:
                add_row_products(total, product.left[:, :, first:last], product.right, scaling)
            if not is_aligned:
                destination.add_(total.flatten(1).narrow(1, start % width, stop - start))
