"""Writes weights in the directory layout that PEFT and vLLM load."""

import json
from pathlib import Path

import msgspec
import numpy as np
from safetensors.numpy import save_file

from parallax_walk.adapter.weights import Weights, split_tensors
from parallax_walk.config.model import ModelSpec
from parallax_walk.config.quantization import NF4_OPTIONS

CONFIG_FILE_NAME = "adapter_config.json"
WEIGHTS_FILE_NAME = "adapter_model.safetensors"
BASE_MODEL_FILE_NAME = "base_model.json"


class BaseModelFile(msgspec.Struct, frozen=True):
    """What PEFT's configuration cannot say about the base model that the adapter was trained on."""

    dtype: str
    file_hashes: dict[str, str]
    # The arguments of transformers' BitsAndBytesConfig.
    quantization_config: dict[str, bool | str] | None
    # Set only if it is not the smallest magnitude of a weight.
    grid_step: float | msgspec.UnsetType = msgspec.UNSET


def write_peft_adapter(directory: str | Path, weights: Weights, model: ModelSpec) -> None:
    """Create `directory` if necessary, and write the float32 adapter and its configuration."""
    tensors = {
        tensor.name: view.astype(np.float32) * np.float32(weights.grid_step)
        for tensor, view in split_tensors(weights.values, model)
    }
    config = {
        "peft_type": "LORA",
        "task_type": "CAUSAL_LM",
        "base_model_name_or_path": model.name,
        "revision": model.revision,
        "r": model.rank,
        "lora_alpha": model.alpha,
        "lora_dropout": 0.0,
        "target_modules": list(model.target_modules),
        "fan_in_fan_out": model.fan_in_fan_out,
        "bias": "none",
        "inference_mode": True,
    }
    directory = Path(directory)
    directory.mkdir(parents=True, exist_ok=True)
    save_file(tensors, directory / WEIGHTS_FILE_NAME, metadata={"format": "pt"})
    (directory / CONFIG_FILE_NAME).write_text(json.dumps(config, indent=2) + "\n")
    quantization = NF4_OPTIONS if model.dtype == "nf4" else None
    grid_step = msgspec.UNSET if (np.abs(weights.values) == 1).any() else weights.grid_step
    base_model = msgspec.json.encode(
        BaseModelFile(model.dtype, model.file_hashes, quantization, grid_step)
    )
    (directory / BASE_MODEL_FILE_NAME).write_bytes(msgspec.json.format(base_model) + b"\n")
