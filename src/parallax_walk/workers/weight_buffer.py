"""The shared memory through which weights go to a worker, and an update's deltas come back."""

import mmap
import os

import msgspec
import numpy as np

from parallax_walk.adapter.update import Update, gather_blocks, scatter_blocks
from parallax_walk.adapter.weights import IntegerArray, Weights

_MAX_ITEM_SIZE = 4
_INDEX_TYPE = np.dtype("<i8")


class SharedWeights(msgspec.Struct, frozen=True, array_like=True):
    """Describes the weights in the shared memory.

    `changed_blocks` lists the blocks that differ from the previous description. None means all.
    """

    item_size: int
    grid_step: float
    changed_blocks: bytes | None = None


class SharedUpdate(msgspec.Struct, frozen=True, array_like=True):
    item_size: int
    delta_count: int
    grid_step: float
    blocks: bytes | None


def encode_indices(indices: IntegerArray | None) -> bytes | None:
    return None if indices is None else indices.astype(_INDEX_TYPE, copy=False).tobytes()


def decode_indices(data: bytes | None) -> IntegerArray | None:
    return None if data is None else np.frombuffer(data, _INDEX_TYPE)


class WeightBuffer:
    """Has room for int32 weights and deltas. The kernel allocates only the pages in use."""

    def __init__(self, descriptor: int, parameter_count: int) -> None:
        self._deltas_offset = _MAX_ITEM_SIZE * parameter_count
        os.ftruncate(descriptor, 2 * self._deltas_offset)
        self._memory = mmap.mmap(descriptor, 2 * self._deltas_offset)
        self._parameter_count = parameter_count
        self._weights_hash: bytes | None = None
        self._item_size = 0

    def get_values(self, item_size: int) -> IntegerArray:
        return np.frombuffer(self._memory, f"<i{item_size}", self._parameter_count)

    def write_values(self, values: IntegerArray, grid_step: float) -> SharedWeights:
        self._weights_hash, self._item_size = None, values.itemsize
        np.copyto(self.get_values(values.itemsize), values)
        return SharedWeights(values.itemsize, grid_step)

    def _find_changed_blocks(self, weights: Weights) -> IntegerArray | None:
        """Return the blocks in which `weights` differ from the memory, or None for all."""
        if weights.weights_hash == self._weights_hash:
            return np.empty(0, _INDEX_TYPE)
        origin = weights.origin
        if origin is None or origin.parent_hash != self._weights_hash:
            return None
        return origin.block_indices if weights.values.itemsize == self._item_size else None

    def write_weights(self, weights: Weights) -> SharedWeights:
        """Write only the blocks that differ from the weights of the previous call."""
        values, indices = weights.values, self._find_changed_blocks(weights)
        if indices is None:
            self.write_values(values, weights.grid_step)
        else:
            output = self.get_values(values.itemsize)
            scatter_blocks(output, indices, gather_blocks(values, indices))
        self._weights_hash = weights.weights_hash
        return SharedWeights(values.itemsize, weights.grid_step, encode_indices(indices))

    def get_update(self, shared: SharedUpdate) -> Update:
        """Return a view, which is valid until the next `write_update`."""
        deltas = self._get_deltas(shared.item_size, shared.delta_count)
        return Update(deltas, shared.grid_step, decode_indices(shared.blocks))

    def write_update(self, update: Update, start: int, end: int) -> SharedUpdate:
        """Write the deltas from index `start` up to `end`."""
        deltas, blocks = update.deltas, encode_indices(update.block_indices)
        self._get_deltas(deltas.itemsize, deltas.size)[start:end] = deltas[start:end]
        return SharedUpdate(deltas.itemsize, deltas.size, update.grid_step, blocks)

    def prefault_pages(self) -> None:
        """Map the pages of int16 weights and int8 deltas, without changing their contents."""
        for array in (self.get_values(2), self._get_deltas(1, self._parameter_count)):
            array[:: mmap.PAGESIZE // array.itemsize].max()

    def _get_deltas(self, item_size: int, count: int) -> IntegerArray:
        return np.frombuffer(self._memory, f"<i{item_size}", count, self._deltas_offset)
