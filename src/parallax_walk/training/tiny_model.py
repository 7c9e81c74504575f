"""The base model to load an exported adapter on, for a consortium on the built-in model."""

from typing import Any

from parallax_walk.config.model import ModelSpec
from parallax_walk.errors import ConfigurationError
from parallax_walk.model.tiny import create_seeded_llama


def create_tiny_model(spec: ModelSpec) -> Any:
    if spec.tiny is None:
        raise ConfigurationError(f"{spec.name} is not the built-in model; use from_pretrained")
    return create_seeded_llama(spec.tiny, spec.seed, spec.dtype)
