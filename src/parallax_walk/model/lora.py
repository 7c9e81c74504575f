"""Attaches PEFT's LoRA layers to the base model's layers that a manifest names."""

from collections import defaultdict
from typing import Any

import torch
from peft import LoraConfig, get_peft_model
from transformers.pytorch_utils import Conv1D

from parallax_walk.config.model import ModelSpec, TensorSpec
from parallax_walk.errors import ConfigurationError
from parallax_walk.model.hub_kernels import disable_hub_kernels

_PEFT_PREFIX = "base_model.model."


def list_linear_layers(model: Any) -> dict[str, Any]:
    return {
        path: layer
        for path, layer in model.named_modules()
        if isinstance(layer, torch.nn.Linear | Conv1D)
    }


def describe_factors(path: str, layer: Any, rank: int) -> tuple[TensorSpec, TensorSpec]:
    """Return factors A and B of the layer at `path`, named as in a saved adapter."""
    is_transposed = isinstance(layer, Conv1D)
    input_size, output_size = (
        layer.weight.shape if is_transposed else (layer.in_features, layer.out_features)
    )
    return (
        TensorSpec(f"{_PEFT_PREFIX}{path}.lora_A.weight", (rank, input_size)),
        TensorSpec(f"{_PEFT_PREFIX}{path}.lora_B.weight", (output_size, rank)),
    )


def attach_lora(base_model: Any, spec: ModelSpec) -> tuple[Any, list[torch.nn.Parameter]]:
    """Return the PEFT model, and its factors in the order of `spec.tensors`."""
    disable_hub_kernels()
    paths = _resolve_paths(base_model, spec)
    config = LoraConfig(
        task_type="CAUSAL_LM",
        r=spec.rank,
        lora_alpha=spec.alpha,  # type: ignore[arg-type]
        target_modules=sorted(set(paths)),
        fan_in_fan_out=spec.fan_in_fan_out,
    )
    peft_model = get_peft_model(base_model, config)
    factors = []
    for tensor, path in zip(spec.tensors, paths, strict=True):
        layer = base_model.get_submodule(path)
        factors.append((layer.lora_A if tensor.is_down_projection else layer.lora_B).default.weight)
    return peft_model, factors


def _resolve_paths(base_model: Any, spec: ModelSpec) -> list[str]:
    """Return the path of each tensor's layer under the installed release of transformers.

    Releases add, remove and rename the containers of a layer. The candidates for a tensor have
    its shape, indices and layer name, and the one with the most similar containers is selected.
    """
    candidates = defaultdict(list)
    for path, layer in list_linear_layers(base_model).items():
        for factor in describe_factors(path, layer, spec.rank):
            candidates[_get_invariant_key(factor)].append(path)
    paths: dict[tuple[str, bool], TensorSpec] = {}
    for tensor in spec.tensors:
        matches = _find_nearest_paths(tensor, candidates[_get_invariant_key(tensor)])
        if len(matches) != 1 or (matches[0], tensor.is_down_projection) in paths:
            raise ConfigurationError(
                f"adapter tensor {tensor.name} of shape {tensor.shape} matches no single layer "
                f"of {spec.name}; install the release of transformers that the other sites use"
            )
        paths[matches[0], tensor.is_down_projection] = tensor
    return [path for path, _ in paths]


def _split_layer_path(tensor: TensorSpec) -> list[str]:
    return tensor.name.removeprefix(_PEFT_PREFIX).split(".")[:-2]


def _get_invariant_key(tensor: TensorSpec) -> tuple[object, ...]:
    parts = _split_layer_path(tensor)
    return (tensor.is_down_projection, tensor.shape, parts[-1], *filter(str.isdigit, parts))


def _find_nearest_paths(tensor: TensorSpec, paths: list[str]) -> list[str]:
    parts = _split_layer_path(tensor)
    if (exact_path := ".".join(parts)) in paths:
        return [exact_path]
    distances = {path: len(set(parts) ^ set(path.split("."))) for path in paths}
    return [path for path in paths if distances[path] == min(distances.values())]
