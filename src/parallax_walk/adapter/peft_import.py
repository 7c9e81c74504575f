"""Reads a PEFT adapter directory as weights on a grid."""

import math
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray
from safetensors import SafetensorError, deserialize

from parallax_walk.adapter.export import CONFIG_FILE_NAME, WEIGHTS_FILE_NAME
from parallax_walk.adapter.weights import Weights, split_tensors
from parallax_walk.config.model import ModelSpec
from parallax_walk.errors import ConfigurationError

_GRID_BIT_COUNT = 15


class AdapterConfig(msgspec.Struct, frozen=True):
    """The fields of PEFT's configuration that determine what the tensors mean."""

    peft_type: str
    r: int
    lora_alpha: float
    base_model_name_or_path: str | None = None
    target_modules: list[str] | str | None = None
    use_rslora: bool = False
    use_dora: bool = False
    alpha_pattern: dict[str, float] | None = None


def read_adapter_config(directory: Path) -> AdapterConfig:
    path = directory / CONFIG_FILE_NAME
    try:
        config = msgspec.json.decode(path.read_text("utf-8-sig"), type=AdapterConfig)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConfigurationError(f"{path} is not a PEFT configuration: {error}") from None
    if config.peft_type != "LORA" or config.use_rslora or config.use_dora or config.alpha_pattern:
        raise ConfigurationError(
            f"{path} must describe a plain LoRA adapter, without use_rslora, use_dora or "
            "alpha_pattern"
        )
    return config


def read_peft_adapter(directory: Path, model: ModelSpec) -> Weights:
    """Return the same weights for the same files: an export exactly, others on a 16-bit grid."""
    config, path = read_adapter_config(directory), directory / WEIGHTS_FILE_NAME
    if (config.r, config.lora_alpha) != (model.rank, model.alpha):
        raise ConfigurationError(
            f"{directory} has r = {config.r} and lora_alpha = {config.lora_alpha:g}, but the "
            f"consortium's adapter has rank {model.rank} and alpha {model.alpha:g}"
        )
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
        view[...] = _convert_to_float32(stored["data"], stored["dtype"], path).reshape(view.shape)
    magnitude = float(np.abs(values).max())
    if not 0 < magnitude < math.inf:
        raise ConfigurationError(f"the largest weight in {path} is {magnitude}")
    # In an export, the smallest magnitude is the grid step.
    grid_step = np.abs(values).min(initial=magnitude, where=values != 0)
    if magnitude < float(grid_step) * 2**24:
        integers = np.rint(values / grid_step)
        if np.array_equal(integers * grid_step, values):
            return Weights(integers.astype(np.int32), float(grid_step))
    step = magnitude / (2**_GRID_BIT_COUNT - 1)
    return Weights(np.rint(values / np.float64(step)).astype(np.int16), step)


def _convert_to_float32(data: bytes, dtype: str, path: Path) -> NDArray[np.float32]:
    if dtype == "BF16":
        return (np.frombuffer(data, "<u2").astype(np.uint32) << 16).view(np.float32)
    if dtype not in ("F16", "F32"):
        raise ConfigurationError(f"{path} has a tensor of type {dtype}, not F32, F16 or BF16")
    return np.frombuffer(data, "<f2" if dtype == "F16" else "<f4").astype(np.float32)
