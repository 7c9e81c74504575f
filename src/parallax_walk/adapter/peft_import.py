"""Reads a PEFT adapter directory as weights on a grid."""

import math
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from safetensors import SafetensorError, deserialize

from parallax_walk.adapter.export import WEIGHTS_FILE_NAME
from parallax_walk.adapter.peft_config import (
    check_base_model,
    read_adapter_config,
    read_base_model_file,
)
from parallax_walk.adapter.weights import Weights, split_tensors
from parallax_walk.config.git_lfs import check_not_lfs_pointer
from parallax_walk.config.model import ModelSpec
from parallax_walk.errors import ConfigurationError

_MAX_INT16_VALUE = 2**15 - 1
# Up to this, float32 holds each integer.
_MAX_GRID_VALUE = 2**24
# A typical weight of each factor is at least this many grid steps, so rounding moves it under 1%.
_MIN_MEDIAN_VALUE = 64


def read_peft_adapter(directory: Path, model: ModelSpec) -> Weights:
    """Return the same weights for the same files: an export exactly, others on a fine grid."""
    config, path = read_adapter_config(directory), directory / WEIGHTS_FILE_NAME
    check_base_model(directory, config, model)
    if config.r != model.rank:
        raise ConfigurationError(
            f"{directory} has r = {config.r}, but the consortium's adapter has rank {model.rank}"
        )
    check_not_lfs_pointer(path)
    try:
        tensors = dict(deserialize(path.read_bytes()))
    except SafetensorError as error:
        raise ConfigurationError(f"{path} is not a safetensors file: {error}") from None
    actual = {name: tuple(tensor["shape"]) for name, tensor in tensors.items()}
    expected = {tensor.name: tensor.shape for tensor in model.tensors}
    for name in sorted(actual.keys() | expected.keys()):
        if actual.get(name) != expected.get(name):
            raise ConfigurationError(
                f"tensor {name} has shape {actual.get(name)} in {path}, and {expected.get(name)} "
                f"in the consortium's adapter for {model.name}"
            )
    values = np.empty(model.parameter_count, np.float32)
    for tensor, view in split_tensors(values, model):
        stored = tensors.pop(tensor.name)
        view[...] = convert_to_float32(stored["data"], stored["dtype"], path).reshape(view.shape)
        if not tensor.is_down_projection:
            view *= config.scale / (model.alpha / model.rank)
    return _round_to_grid(values, model, path)


def _round_to_grid(values: NDArray[np.float32], model: ModelSpec, path: Path) -> Weights:
    magnitude = float(np.abs(values).max())
    if not 0 < magnitude < math.inf:
        raise ConfigurationError(f"the largest weight in {path} is {magnitude}")
    # In an export, the smallest magnitude is the grid step, unless the export states another.
    grid_step = np.abs(values).min(initial=magnitude, where=values != 0)
    if (described := read_base_model_file(path.parent)) and isinstance(described.grid_step, float):
        grid_step = np.float32(described.grid_step)
    if magnitude < float(grid_step) * _MAX_GRID_VALUE:
        integers = np.rint(values / np.float64(grid_step)).astype(np.float32)
        if np.array_equal(integers * grid_step, values):
            return Weights(integers.astype(np.int32), float(grid_step))
    median = _compute_median_magnitude(values, model)
    step = min(magnitude / _MAX_INT16_VALUE, median / _MIN_MEDIAN_VALUE)
    if magnitude > step * _MAX_GRID_VALUE:
        name = max(split_tensors(values, model), key=lambda item: np.abs(item[1]).max())[0].name
        raise ConfigurationError(
            f"tensor {name} in {path} has a weight of {magnitude:.3g}, but a typical weight is "
            f"{median:.3g}; one grid cannot hold both"
        )
    dtype = np.int16 if round(magnitude / step) <= _MAX_INT16_VALUE else np.int32
    return Weights(np.rint(values / np.float64(step)).astype(dtype), step)


def _compute_median_magnitude(values: NDArray[np.float32], model: ModelSpec) -> float:
    """Return the typical nonzero magnitude of factor A or of factor B, whichever is smaller."""
    medians: dict[bool, list[float]] = {}
    for tensor, view in split_tensors(values, model):
        if view.any():
            median = float(np.median(np.abs(view[view != 0])))
            medians.setdefault(tensor.is_down_projection, []).append(median)
    return min(float(np.median(factor_medians)) for factor_medians in medians.values())


def convert_to_float32(data: bytes, dtype: str, path: Path) -> NDArray[np.float32]:
    if dtype == "BF16":
        return (np.frombuffer(data, "<u2").astype(np.uint32) << 16).view(np.float32)
    if dtype not in ("F16", "F32"):
        raise ConfigurationError(f"{path} has a tensor of type {dtype}, not F32, F16 or BF16")
    return np.frombuffer(data, "<f2" if dtype == "F16" else "<f4").astype(np.float32)
