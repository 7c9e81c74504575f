"""Selects the layers that the adapter trains, by tracing one forward and backward pass on text."""

import contextlib
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any

import torch

from parallax_walk.errors import ConfigurationError
from parallax_walk.model.lora import list_linear_layers


def select_target_layers(
    model: Any, tokens: torch.Tensor, target_modules: Sequence[str]
) -> dict[str, Any]:
    """Return by path the layers that `target_modules` name, or the default ones if it is empty.

    A layer that text does not reach, as in a vision tower, would only accumulate noise.
    """
    layers = _list_text_layers(model, tokens)
    head = model.get_output_embeddings()
    defaults = {
        path: layer
        for path, layer in layers.items()
        if layer is not head and _is_default_target(model, path)
    }
    if not target_modules:
        return defaults
    for target in target_modules:
        matches = [layer for path, layer in layers.items() if _has_suffix(path, target)]
        if not matches:
            names = dict.fromkeys(path.rpartition(".")[2] for path in defaults)
            raise ConfigurationError(
                f"target module {target} is not a linear layer that text passes through; "
                f"choose from {', '.join(names)}"
            )
        if head in matches and head.weight is model.get_input_embeddings().weight:
            raise ConfigurationError(
                f"target module {target} is tied to the input embeddings, so merging the adapter "
                "would change both; remove it from target_modules"
            )
    return {
        path: layer
        for path, layer in layers.items()
        if any(_has_suffix(path, target) for target in target_modules)
    }


def list_target_names(model: Any, paths: Sequence[str]) -> tuple[str, ...]:
    """Return the shortest suffixes with which PEFT selects `paths` and nothing else."""
    selected = set(paths)
    foreign_suffixes = {
        suffix
        for path, _ in model.named_modules()
        if path not in selected
        for suffix in _list_suffixes(path)
    }
    # PEFT extends a bare name such as up_proj to the fused weights of the routed experts.
    has_experts = any(path.endswith(".experts") for path, _ in model.named_modules())

    def find_suffix(path: str) -> str:
        # The text-only class of a multimodal checkpoint has other paths. With a full path PEFT
        # refuses that class, whereas with a suffix it would attach an untrained adapter.
        suffixes = [] if "language_model" in path else _list_suffixes(path)[has_experts:]
        return next((suffix for suffix in suffixes if suffix not in foreign_suffixes), path)

    return tuple(dict.fromkeys(map(find_suffix, paths)))


def _list_suffixes(path: str) -> list[str]:
    parts = path.split(".")
    return [".".join(parts[-length:]) for length in range(1, len(parts) + 1)]


def _has_suffix(path: str, suffix: str) -> bool:
    return f".{path}".endswith(f".{suffix}")


def _is_default_target(model: Any, path: str) -> bool:
    parent_path, _, name = path.rpartition(".")
    parent = model.get_submodule(parent_path)
    # A router's choice has no gradient, and a routed expert receives few of a batch's tokens.
    if hasattr(parent, "experts") or {"experts", "router"} & set(path.split(".")):
        return False
    # On a GPU, a state-space mixer's fused kernel reads its other weights directly, which
    # bypasses an adapter.
    return not hasattr(parent, "conv1d") or name.startswith("in_proj")


def _list_text_layers(model: Any, tokens: torch.Tensor) -> dict[str, Any]:
    """Return the linear layers that are called for `tokens`, and on which the logits depend."""
    layers = list_linear_layers(model)
    offsets: dict[str, torch.Tensor] = defaultdict(
        lambda: torch.zeros((), device=tokens.device, requires_grad=True)
    )

    def create_hook(path: str) -> Callable[..., Any]:
        # Some routers subclass Linear and return a tuple, to which LoRA cannot add.
        return lambda _, __, output: output + offsets[path] if torch.is_tensor(output) else None

    with contextlib.ExitStack() as hooks:
        for path, layer in layers.items():
            hooks.enter_context(layer.register_forward_hook(create_hook(path)))
        model(input_ids=tokens, use_cache=False).logits.sum().backward()
    return {path: layer for path, layer in layers.items() if offsets[path].grad is not None}
