"""Adapter weights as integers on a uniform grid, so that every copy is bit-identical."""

import math
import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from parallax_walk.config.model import ModelSpec, TensorSpec, TrainingSettings
from parallax_walk.errors import CorruptDataError

IntegerArray = NDArray[np.signedinteger[Any]]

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
    """

    values: IntegerArray
    grid_step: float
    weights_hash: bytes
    origin: SparseOrigin | None

    def __init__(
        self, values: ArrayLike, grid_step: float = 1.0, origin: SparseOrigin | None = None
    ) -> None:
        if not 0 < grid_step < math.inf:
            raise CorruptDataError(f"grid_step must be positive and finite, got {grid_step}")
        array = convert_to_canonical_type(np.asarray(values))
        array.flags.writeable = False
        object.__setattr__(self, "values", array)
        object.__setattr__(self, "origin", origin)
        object.__setattr__(self, "grid_step", float(grid_step))
        object.__setattr__(self, "weights_hash", compute_weights_hash([array], grid_step))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Weights) and self.weights_hash == other.weights_hash

    def __hash__(self) -> int:
        return hash(self.weights_hash)

    @property
    def nbytes(self) -> int:
        return self.values.nbytes


def compute_weights_hash(blocks: Iterable[IntegerArray], grid_step: float) -> bytes:
    """Return the hash of the concatenation of `blocks`, which are contiguous and of one type."""
    hasher, parameter_count, item_size = blake3(), 0, 0
    for block in blocks:
        hasher.update(block.data.cast("B"))
        parameter_count, item_size = parameter_count + block.size, block.itemsize
    hasher.update(_HASH_TRAILER.pack(b"weights1", grid_step, parameter_count, item_size))
    return hasher.digest()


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
