"""Adapter weights as integers on a uniform grid, so that every copy is bit-identical."""

import copy
import math
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from parallax_walk.adapter import linear_hash
from parallax_walk.adapter.weights_hash import (
    PAGE_LENGTH,
    Digests,
    compute_flat_hash,
    compute_page_digests,
    compute_paged_hash,
)
from parallax_walk.config.model import ModelSpec, TensorSpec, TrainingSettings
from parallax_walk.errors import CorruptDataError

IntegerArray = NDArray[np.signedinteger[Any]]

# The bytes of a hash that an encoding carries, to detect a wrong base.
CHECKSUM_SIZE = 8

_INT16, _INT32 = np.dtype("<i2"), np.dtype("<i4")


class Weights:
    """An immutable flat array. Weight i is `values[i] * grid_step`.

    It is held in pages of PAGE_LENGTH values, and the result of an update shares the unchanged
    pages of its parent. The constructor takes any integer sequence. It takes ownership of a
    contiguous array of the right type, and makes that array read-only.
    """

    def __init__(self, values: ArrayLike, grid_step: float = 1.0) -> None:
        array = convert_to_canonical_type(np.asarray(values))
        self.parameter_count = array.size
        pages = split_pages(array)
        self._set_pages(pages, compute_page_digests(pages), grid_step)
        self._values: IntegerArray | None = array
        self._magnitude_bound: int | None = None
        if any(page.dtype != array.dtype for page in pages):
            # The pages are copies, and `array` would triple the memory of mostly narrow ones.
            self._values, self._magnitude_bound = None, get_magnitude(array)
        # The share of the pages that are not shared with the weights from which these were made.
        self.changed_share = 1.0

    @classmethod
    def join_chunks(cls, chunks: Iterable[IntegerArray], grid_step: float) -> "Weights":
        """Hash each chunk while it is in the CPU's cache. Only the last may end within a page."""
        result, pages, digests, magnitude = cls.__new__(cls), [], [], 0
        for chunk in chunks:
            magnitude = max(magnitude, get_magnitude(chunk))
            pages += (chunk_pages := split_pages(chunk))
            digests.append(compute_page_digests(chunk_pages))
        result.parameter_count = sum(page.size for page in pages)
        result._set_pages(pages, np.concatenate(digests), grid_step)
        result._values, result._magnitude_bound, result.changed_share = None, magnitude, 1.0
        return result

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Weights) and self.paged_hash == other.paged_hash

    def __hash__(self) -> int:
        return hash(self.paged_hash)

    @property
    def values(self) -> IntegerArray:
        """All values, as int16 if they fit and otherwise as int32. This may copy every page."""
        if self._values is not None:
            return self._values
        values = np.concatenate(self.pages)
        values.flags.writeable = False
        return values

    @property
    def dtype(self) -> np.dtype:
        """The type of `values`."""
        is_narrow = self.magnitude_bound < 2**15 or all(page.itemsize == 2 for page in self.pages)
        return _INT16 if is_narrow else _INT32

    @property
    def nbytes(self) -> int:
        return self.parameter_count * self.dtype.itemsize

    @property
    def magnitude_bound(self) -> int:
        """At least the largest absolute value."""
        if self._magnitude_bound is None:
            self._magnitude_bound = get_magnitude(self.values)
        return self._magnitude_bound

    def get_range(self, start: int, length: int) -> IntegerArray:
        """Return up to `length` values from `start`. Both are multiples of PAGE_LENGTH."""
        if self._values is not None:
            return self._values[start : start + length]
        return np.concatenate(self.pages[start // PAGE_LENGTH : (start + length) // PAGE_LENGTH])

    def replace_pages(
        self,
        pages: list[IntegerArray],
        digests: Digests,
        grid_step: float,
        magnitude_bound: int,
        changed_count: int,
    ) -> "Weights":
        """Return weights of the same size. `pages` are as `split_pages` returns them."""
        result = copy.copy(self)
        result._set_pages(pages, digests, grid_step)
        result._values, result._magnitude_bound = None, magnitude_bound
        result.changed_share = changed_count / len(pages)
        return result

    @property
    def checksum(self) -> bytes:
        """What an encoding carries. Weights with a linear name get their whole paged hash."""
        is_linear = linear_hash.is_linear_hash(self.weights_hash)
        return self.paged_hash if is_linear else self.weights_hash[:CHECKSUM_SIZE]

    def name_linearly(self, base: "Weights | None" = None) -> "Weights":
        """Return these weights under their linear hash. Only pages unlike `base`'s are read."""
        count, result = self.parameter_count, copy.copy(self)
        if base is not None and base._page_sums is not None and base.parameter_count == count:
            sums = base._page_sums.copy()
            indices = np.flatnonzero(self.page_digests != base.page_digests)
        else:
            sums = np.empty((len(self.pages), linear_hash.LANE_COUNT), np.uint64)
            indices = np.arange(len(self.pages))
        pages = [self.pages[index] for index in indices]
        sums[indices] = linear_hash.compute_page_sums(pages, indices, count)
        result._page_sums = sums
        result.weights_hash = linear_hash.hash_sums(sums, self.grid_step, count)
        return result

    def name_cryptographically(self) -> "Weights":
        result = copy.copy(self)
        result.weights_hash = self.paged_hash
        return result

    def match_hash(self, prefix: bytes, base: "Weights | None" = None) -> "Weights | None":
        """Return these weights under the hash that starts with `prefix`, or None if none does.

        Weights that an earlier release stored keep their flat hash as `weights_hash`. A linear
        hash must be complete, and `base` then saves time as in `name_linearly`.
        """
        if self.weights_hash.startswith(prefix):
            return self
        result = copy.copy(self)
        if self.paged_hash.startswith(prefix):
            result.weights_hash = self.paged_hash
        elif linear_hash.is_linear_hash(prefix):
            result = self.name_linearly(base)
        else:
            result.weights_hash = compute_flat_hash(self.values, self.grid_step)
        return result if result.weights_hash.startswith(prefix) else None

    def _set_pages(self, pages: list[IntegerArray], digests: Digests, grid_step: float) -> None:
        if not 0 < grid_step < math.inf:
            raise CorruptDataError(f"grid_step must be positive and finite, got {grid_step}")
        self.pages, self.page_digests, self.grid_step = pages, digests, float(grid_step)
        self.paged_hash = compute_paged_hash(digests, grid_step, self.parameter_count)
        self.weights_hash = self.paged_hash
        self._page_sums: linear_hash.Sums | None = None


def split_pages(values: IntegerArray) -> list[IntegerArray]:
    """Make `values` read-only, and return its pages, each in its own canonical type."""
    values.flags.writeable = False
    pages = [values[start : start + PAGE_LENGTH] for start in range(0, values.size, PAGE_LENGTH)]
    if values.dtype == _INT16:
        return pages
    if values.dtype != _INT32:
        return list(map(convert_to_canonical_type, pages))
    rows = values[: values.size - values.size % PAGE_LENGTH].reshape(-1, PAGE_LENGTH)
    is_wide = ((rows.min(axis=1) < -(2**15)) | (rows.max(axis=1) >= 2**15)).tolist()
    is_wide += [convert_to_canonical_type(page).dtype == _INT32 for page in pages[len(rows) :]]
    if all(is_wide):
        return pages
    # A view of one wide page would keep all of `values` in memory.
    return [
        _copy_page(page, _INT32 if is_page_wide else _INT16)
        for page, is_page_wide in zip(pages, is_wide, strict=True)
    ]


def _copy_page(page: IntegerArray, dtype: np.dtype) -> IntegerArray:
    result: IntegerArray = page.astype(dtype)
    result.flags.writeable = False
    return result


def get_magnitude(values: IntegerArray) -> int:
    return max(int(values.max(initial=0)), -int(values.min(initial=0)))


def check_base_size(base_count: int, parameter_count: int) -> None:
    if base_count != parameter_count:
        raise CorruptDataError(
            f"base has {base_count} weights, but the target has {parameter_count}"
        )


def check_checksum(weights: Weights, checksum: bytes) -> Weights:
    result = weights.match_hash(checksum) if len(checksum) >= CHECKSUM_SIZE else None
    if result is None:
        raise CorruptDataError(
            "the decoded weights fail their checksum: wrong base or damaged data"
        )
    return result


def convert_to_canonical_type(array: NDArray[Any]) -> IntegerArray:
    if array.ndim != 1 or array.size == 0 or array.dtype.kind not in "iu":
        raise CorruptDataError(
            f"weights must be a non-empty flat integer array, got {array.dtype}{list(array.shape)}"
        )
    if array.dtype == _INT16:
        return np.ascontiguousarray(array)
    low, high = int(array.min()), int(array.max())
    for dtype in (_INT16, _INT32):
        limit = 1 << (8 * dtype.itemsize - 1)
        if -limit <= low and high < limit:
            return np.ascontiguousarray(array, dtype)
    raise CorruptDataError(f"weights range from {low} to {high} grid steps, which exceeds int32")


def change_grid(values: IntegerArray, old_step: float, new_step: float) -> IntegerArray:
    """Return the nearest points of the new grid, clamped to int32, the same on every platform."""
    if old_step == new_step:
        return values
    ratio = old_step / new_step
    if ratio.is_integer() and max(1, get_magnitude(values)) * ratio < 2**31:
        return np.multiply(values, int(ratio), dtype=_INT32)
    scaled = values * np.float64(min(old_step / new_step, 2.0**32))
    return np.clip(np.rint(scaled, out=scaled), -(2**31), 2**31 - 1, out=scaled).astype(_INT32)


def split_tensors(values: Any, model: ModelSpec) -> Iterator[tuple[TensorSpec, Any]]:
    """Yield each factor of `model` with its view of a flat NumPy array or torch tensor."""
    if len(values) != model.parameter_count:
        raise CorruptDataError(
            f"the adapter of {model.name} has {model.parameter_count} parameters, "
            f"got {len(values)} weights"
        )
    offset = 0
    for tensor in model.tensors:
        yield tensor, values[offset : offset + tensor.size].reshape(tensor.shape)
        offset += tensor.size


def draw_uniform(seed: int, name: str, shape: tuple[int, ...]) -> NDArray[np.float32]:
    """Return values in (-1, 1) from a BLAKE3 stream, which no library version can change."""
    stream = blake3(f"{seed}/{name}".encode()).digest(length=2 * math.prod(shape))
    integers = np.frombuffer(stream, _INT16).reshape(shape)
    return (integers.astype(np.float32) + np.float32(0.5)) / np.float32(32768)


def create_initial_weights(model: ModelSpec, training: TrainingSettings) -> Weights:
    """Return the standard LoRA initialization: A uniform within 1 / sqrt(width), and B zero."""
    grid_step = training.peak_grid_step
    values = np.zeros(model.parameter_count, _INT32)
    for tensor, view in split_tensors(values, model):
        if tensor.is_down_projection:
            # A bound below one grid step would round all of A to zero, and no gradient would flow.
            bound = max(1.0, 1 / (math.sqrt(tensor.shape[-1]) * grid_step))
            uniform = draw_uniform(model.seed, tensor.name, tensor.shape)
            view[...] = np.rint(uniform * np.float32(bound))
    return Weights(values, grid_step)
