"""The shared memory through which weights go to a worker, and an update's deltas come back."""

import mmap
import os

import msgspec
import numpy as np

from parallax_walk.adapter.update import ChangedPages, Update
from parallax_walk.adapter.weights import IntegerArray, Weights
from parallax_walk.adapter.weights_hash import PAGE_LENGTH, Digests
from parallax_walk.config.model import TrainingSettings
from parallax_walk.training.privacy.step_size import get_sparsity
from parallax_walk.workers.allocator import populate_pages

_MAX_ITEM_SIZE = 4
_INDEX_TYPE = np.dtype("<i8")


class SharedWeights(msgspec.Struct, frozen=True, array_like=True):
    """Describes the weights in the shared memory.

    `changed_pages` lists the pages that differ from the previous description. None means all.
    """

    item_size: int
    grid_step: float
    changed_pages: bytes | None = None


class SharedUpdate(msgspec.Struct, frozen=True, array_like=True):
    item_size: int
    delta_count: int
    grid_step: float
    blocks: bytes | None
    delta_scale: int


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
        # The item size, the grid and the page digests of the weights in the memory.
        self._format: tuple[int, float] | None = None
        self._digests: Digests | None = None

    def get_values(self, item_size: int) -> IntegerArray:
        return np.frombuffer(self._memory, f"<i{item_size}", self._parameter_count)

    def find_changed_pages(self, weights: Weights) -> IntegerArray | None:
        """Return the pages in which `weights` differ from the memory, or None if most do."""
        if self._format != (weights.dtype.itemsize, weights.grid_step):
            return None
        indices = np.flatnonzero(weights.page_digests != self._digests)
        return None if indices.size > len(weights.pages) // 2 else indices

    def write_weights(self, weights: Weights) -> SharedWeights:
        item_size = weights.dtype.itemsize
        np.concatenate(weights.pages, out=self.get_values(item_size))
        self._format, self._digests = (item_size, weights.grid_step), weights.page_digests.copy()
        return SharedWeights(item_size, weights.grid_step)

    def copy_pages(self, weights: Weights, indices: IntegerArray) -> SharedWeights:
        """Write some of the pages that `find_changed_pages` has returned."""
        pages, digests = [weights.pages[i] for i in indices.tolist()], weights.page_digests[indices]
        return self.write_pages(ChangedPages(indices, pages, digests, weights.grid_step))

    def can_write_pages(self, changed: ChangedPages) -> bool:
        """Return whether the weights in the memory have the same grid, and a wide enough type."""
        item_size, grid_step = self._format or (0, None)
        return grid_step == changed.grid_step and all(
            page.itemsize <= item_size for page in changed.pages
        )

    def write_pages(self, changed: ChangedPages) -> SharedWeights:
        assert self._format is not None and self._digests is not None
        output = self.get_values(self._format[0])
        for index, page in zip(changed.indices.tolist(), changed.pages, strict=True):
            output[index * PAGE_LENGTH : (index + 1) * PAGE_LENGTH] = page
        self._digests[changed.indices] = changed.digests
        return SharedWeights(*self._format, encode_indices(changed.indices))

    def get_update(self, shared: SharedUpdate) -> Update:
        """Return a view, which is valid until the next `write_update`."""
        deltas = self._get_deltas(shared.item_size, shared.delta_count)
        return Update(deltas, shared.grid_step, decode_indices(shared.blocks), shared.delta_scale)

    def write_update(self, update: Update, start: int, end: int) -> SharedUpdate:
        """Write the deltas from index `start` up to `end`."""
        deltas, blocks = update.deltas, encode_indices(update.block_indices)
        self._get_deltas(deltas.itemsize, deltas.size)[start:end] = deltas[start:end]
        return SharedUpdate(
            deltas.itemsize, deltas.size, update.grid_step, blocks, update.delta_scale
        )

    def prefault_pages(self, settings: TrainingSettings) -> None:
        """Map the pages of int16 weights and of a visit's int8 deltas, and keep their contents."""
        count = self._parameter_count
        sparsity = get_sparsity(settings, count) if settings.privacy.enabled else 1
        for array in (self.get_values(2), self._get_deltas(1, -(-count // sparsity))):
            populate_pages(array.ctypes.data, array.nbytes)

    def _get_deltas(self, item_size: int, count: int) -> IntegerArray:
        return np.frombuffer(self._memory, f"<i{item_size}", count, self._deltas_offset)
