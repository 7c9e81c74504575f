"""The change that one visit makes to the weights: integer deltas for all blocks, or for some."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from parallax_walk.adapter.chunk_codec import CHUNK_LENGTH
from parallax_walk.adapter.weights import (
    IntegerArray,
    Weights,
    change_grid,
    get_magnitude,
    split_pages,
)
from parallax_walk.adapter.weights_hash import PAGE_LENGTH, Digests, compute_page_digests
from parallax_walk.errors import CorruptDataError

BLOCK_LENGTH = 256
BLOCKS_PER_PAGE = PAGE_LENGTH // BLOCK_LENGTH


@dataclass(frozen=True, eq=False)
class Update:
    """The parent moves to the grid of `grid_step`, and `deltas * delta_scale` are added.

    `block_indices` are ascending indexes of aligned blocks of BLOCK_LENGTH weights, and `deltas`
    is the concatenation of those blocks, of which the array's last may be short. None means
    every block. `deltas` has any signed integer type; int8 is the fastest.
    """

    deltas: IntegerArray
    grid_step: float
    block_indices: IntegerArray | None = None
    delta_scale: int = 1


class ChangedPages(NamedTuple):
    """Some pages of weights that are still being built, and are not verified yet."""

    indices: IntegerArray
    pages: list[IntegerArray]
    digests: Digests
    grid_step: float


def count_blocks(parameter_count: int) -> int:
    return -(-parameter_count // BLOCK_LENGTH)


def count_block_values(block_indices: IntegerArray, parameter_count: int) -> int:
    """Return the number of weights in the blocks."""
    if not block_indices.size:
        return 0
    excess = max(0, (int(block_indices[-1]) + 1) * BLOCK_LENGTH - parameter_count)
    return block_indices.size * BLOCK_LENGTH - excess


def gather_blocks(values: NDArray[Any], block_indices: IntegerArray) -> NDArray[Any]:
    """Return the concatenation of the given blocks of the flat array `values`."""
    rows, tail = _split_rows(values)
    row_count = int(np.searchsorted(block_indices, len(rows)))
    gathered = rows.take(block_indices[:row_count], axis=0).reshape(-1)
    return gathered if row_count == block_indices.size else np.concatenate([gathered, tail])


def scatter_blocks(values: NDArray[Any], block_indices: IntegerArray, source: NDArray[Any]) -> None:
    """Invert `gather_blocks`: write `source` to the given blocks of `values`."""
    rows, tail = _split_rows(values)
    row_count = int(np.searchsorted(block_indices, len(rows)))
    source_rows, source_tail = _split_rows(source)
    rows[block_indices[:row_count]] = source_rows
    if row_count < block_indices.size:
        tail[:] = source_tail


def apply_update(parent: Weights, update: Update) -> Weights:
    dtype = select_sum_type(parent, update.grid_step, get_delta_bound(update))
    builder = WeightsBuilder(parent, update.grid_step, dtype, delta_scale=update.delta_scale)
    for deltas, block_indices in split_update(update, parent.parameter_count):
        builder.add_segment(deltas, block_indices)
    return builder.get_result()


def refine_update(update: Update, grid_step: float) -> Update:
    """Return the same change on the grid of `grid_step`, or `update` unless that grid is finer."""
    if grid_step >= update.grid_step:
        return update
    delta_scale = round(update.delta_scale * update.grid_step / grid_step)
    return Update(update.deltas, grid_step, update.block_indices, delta_scale)


def scale_deltas(deltas: IntegerArray, delta_scale: int) -> IntegerArray:
    """Return the changes in grid steps."""
    return deltas if delta_scale == 1 else deltas * np.int64(delta_scale)


def get_delta_bound(update: Update) -> int:
    bound = 128 if update.deltas.itemsize == 1 else get_magnitude(update.deltas)
    return bound * update.delta_scale


def select_sum_type(parent: Weights, grid_step: float, delta_bound: int) -> np.dtype:
    """Return the smallest of int16, int32 and int64 in which no sum can overflow."""
    bound = parent.magnitude_bound * (parent.grid_step / grid_step) + 1 + delta_bound
    return np.dtype("<i2" if bound < 2**15 else "<i4" if bound < 2**31 else "<i8")


def split_update(
    update: Update, parameter_count: int, segment_length: int = CHUNK_LENGTH
) -> Iterator[tuple[IntegerArray, IntegerArray | None]]:
    """Yield the deltas and the relative block indexes for each `segment_length` weights."""
    indices, deltas = update.block_indices, update.deltas
    if indices is not None and indices.size and indices[-1] >= count_blocks(parameter_count):
        raise CorruptDataError(f"block {indices[-1]} is outside {parameter_count} weights")
    count = parameter_count if indices is None else count_block_values(indices, parameter_count)
    if count != deltas.size:
        raise CorruptDataError(f"expected {count} deltas, got {deltas.size}")
    for start in range(0, parameter_count, segment_length):
        if indices is None:
            yield deltas[start : start + segment_length], None
            continue
        first_block = start // BLOCK_LENGTH
        low, high = indices.searchsorted([first_block, first_block + count_blocks(segment_length)])
        yield deltas[low * BLOCK_LENGTH : high * BLOCK_LENGTH], indices[low:high] - first_block


class WeightsBuilder:
    """Adds deltas to `parent` by segments, and hashes the changed pages while they are in cache."""

    def __init__(
        self,
        parent: Weights,
        grid_step: float,
        dtype: np.dtype,
        segment_length: int = CHUNK_LENGTH,
        delta_scale: int = 1,
    ) -> None:
        self.dtype = dtype
        self.segment_count = 0
        self._segment_length = segment_length
        self._parent = parent
        self._grid_step = grid_step
        self._delta_scale = delta_scale
        self._pages = parent.pages.copy()
        self._digests = parent.page_digests.copy()
        self._magnitude_bound = self._changed_count = 0
        self._untaken_indices: list[int] = []

    def add_segment(self, deltas: IntegerArray, block_indices: IntegerArray | None) -> None:
        parent, start = self._parent, self.segment_count * self._segment_length
        self.segment_count += 1
        first_page = start // PAGE_LENGTH
        deltas = scale_deltas(deltas, self._delta_scale)
        if block_indices is not None and parent.grid_step == self._grid_step:
            self._change_pages(first_page, deltas, block_indices)
            return
        values = parent.get_range(start, self._segment_length)
        values = change_grid(values, parent.grid_step, self._grid_step)
        # Only a view of the parent is read-only.
        values = values.astype(self.dtype, copy=not values.flags.writeable)
        pages = self._add_deltas(values, deltas, block_indices)
        changed = slice(first_page, first_page + len(pages))
        self._pages[changed], self._digests[changed] = pages, compute_page_digests(pages)
        self._untaken_indices += range(changed.start, changed.stop)

    def get_result(self) -> Weights:
        return self._parent.replace_pages(
            self._pages, self._digests, self._grid_step, self._magnitude_bound, self._changed_count
        )

    def take_changed_pages(self) -> ChangedPages:
        """Return the pages that were replaced since the last call."""
        indices, self._untaken_indices = self._untaken_indices, []
        pages = [self._pages[index] for index in indices]
        return ChangedPages(np.array(indices, int), pages, self._digests[indices], self._grid_step)

    def _change_pages(
        self, first_page: int, deltas: IntegerArray, block_indices: IntegerArray
    ) -> None:
        """Replace only the pages that contain one of the blocks."""
        self._magnitude_bound = max(self._magnitude_bound, self._parent.magnitude_bound)
        if not block_indices.size:
            return
        page_offsets, block_offsets = np.divmod(block_indices, BLOCKS_PER_PAGE)
        is_first = np.concatenate([[True], page_offsets[1:] > page_offsets[:-1]])
        indices = (page_offsets[is_first] + first_page).tolist()
        values = np.concatenate([self._pages[index] for index in indices], dtype=self.dtype)
        block_offsets += (is_first.cumsum() - 1) * BLOCKS_PER_PAGE
        pages = self._add_deltas(values, deltas, block_offsets)
        self._digests[indices] = compute_page_digests(pages)
        self._untaken_indices += indices
        for index, page in zip(indices, pages, strict=True):
            # A view would keep all of `values` in memory until its last page is replaced.
            self._pages[index] = page.copy()

    def _add_deltas(
        self, values: IntegerArray, deltas: IntegerArray, block_indices: IntegerArray | None
    ) -> list[IntegerArray]:
        """Add to `values` in place, and return its pages."""
        if block_indices is None or deltas.size == values.size:
            np.add(values, deltas, out=values, casting="unsafe")
        else:
            changed = gather_blocks(values, block_indices)
            np.add(changed, deltas, out=changed, casting="unsafe")
            scatter_blocks(values, block_indices, changed)
        self._magnitude_bound = max(self._magnitude_bound, get_magnitude(values))
        pages = split_pages(values)
        self._changed_count += len(pages)
        return pages


def _split_rows(values: NDArray[Any]) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return views of the complete blocks, one per row, and of the short block after them."""
    end = values.size - values.size % BLOCK_LENGTH
    return values[:end].reshape(-1, BLOCK_LENGTH), values[end:]
