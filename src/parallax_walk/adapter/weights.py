"""Adapter weights as integers on a uniform grid, so that every copy is bit-identical."""

import math
import struct
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from parallax_walk.config.model import ModelSpec, TensorSpec, TrainingSettings
from parallax_walk.errors import CorruptDataError

IntegerArray = NDArray[np.signedinteger[Any]]

# The bytes of a hash that an encoding carries, to detect a wrong base.
CHECKSUM_SIZE = 8

_HASH_TRAILER = struct.Struct("<8sdQB")
_INT16, _INT32 = np.dtype("<i2"), np.dtype("<i4")


class SparseOrigin(NamedTuple):
    """Outside `block_indices`, the values and the grid are those of the weights `parent_hash`."""

    parent_hash: bytes
    block_indices: IntegerArray


@dataclass(frozen=True, eq=False, init=False)
class Weights:
    """An immutable flat array. Weight i is `values[i] * grid_step`.

    `values` is int16 if every element fits, and int32 otherwise. The constructor takes any
    integer sequence. It takes ownership of a contiguous array of the right type without a copy,
    and makes that array read-only. `origin` is set if a sparse update produced the weights.
    `hasher` has already been given all of `values`.
    """

    values: IntegerArray
    grid_step: float
    weights_hash: bytes
    origin: SparseOrigin | None

    def __init__(
        self,
        values: ArrayLike,
        grid_step: float = 1.0,
        origin: SparseOrigin | None = None,
        hasher: "WeightsHasher | None" = None,
    ) -> None:
        if not 0 < grid_step < math.inf:
            raise CorruptDataError(f"grid_step must be positive and finite, got {grid_step}")
        array = convert_to_canonical_type(np.asarray(values))
        array.flags.writeable = False
        object.__setattr__(self, "values", array)
        object.__setattr__(self, "origin", origin)
        object.__setattr__(self, "grid_step", float(grid_step))
        if hasher is None or hasher.item_size != array.itemsize:
            hasher = WeightsHasher()
            hasher.add_values(array)
        object.__setattr__(self, "weights_hash", hasher.compute_hash(grid_step))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Weights) and self.weights_hash == other.weights_hash

    def __hash__(self) -> int:
        return hash(self.weights_hash)

    @property
    def nbytes(self) -> int:
        return self.values.nbytes

    @cached_property
    def magnitude(self) -> int:
        return get_magnitude(self.values)


class WeightsHasher:
    """Hashes the concatenation of contiguous arrays of one type."""

    def __init__(self) -> None:
        self.item_size = 0
        self._hasher = blake3()
        self._parameter_count = 0

    def add_values(self, values: IntegerArray) -> None:
        self._hasher.update(values.data.cast("B"))
        self._parameter_count += values.size
        self.item_size = values.itemsize

    def compute_hash(self, grid_step: float) -> bytes:
        trailer = _HASH_TRAILER.pack(b"weights1", grid_step, self._parameter_count, self.item_size)
        return self._hasher.copy().update(trailer).digest()


def get_magnitude(values: IntegerArray) -> int:
    return max(int(values.max(initial=0)), -int(values.min(initial=0)))


def check_base_size(base_count: int, parameter_count: int) -> None:
    if base_count != parameter_count:
        raise CorruptDataError(
            f"base has {base_count} weights, but the target has {parameter_count}"
        )


def check_checksum(weights: Weights, checksum: bytes) -> Weights:
    if weights.weights_hash[:CHECKSUM_SIZE] != checksum:
        raise CorruptDataError(
            "the decoded weights fail their checksum: wrong base or damaged data"
        )
    return weights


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
