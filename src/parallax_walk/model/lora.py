"""Attaches PEFT's LoRA layers to a base model and lists their factors."""

from typing import Any

import torch
from peft import LoraConfig, get_peft_model

from parallax_walk.config.model import ModelSpec


def attach_lora(base_model: Any, spec: ModelSpec) -> Any:
    config = LoraConfig(
        task_type="CAUSAL_LM",
        r=spec.rank,
        lora_alpha=spec.alpha,  # type: ignore[arg-type]
        target_modules=list(spec.target_modules),
        fan_in_fan_out=spec.fan_in_fan_out,
    )
    return get_peft_model(base_model, config)


def list_lora_factors(peft_model: Any) -> dict[str, torch.nn.Parameter]:
    """Return the trainable parameters by the names that they have in a saved adapter."""
    return {
        name.replace(".default.weight", ".weight"): parameter
        for name, parameter in peft_model.named_parameters()
        if parameter.requires_grad
    }
