"""Reads PEFT's configuration, and refuses each option that is not known to be plain LoRA."""

import json
import math
from pathlib import Path
from typing import TypeVar

import msgspec

from parallax_walk.adapter.export import BASE_MODEL_FILE_NAME, CONFIG_FILE_NAME, BaseModelFile
from parallax_walk.config.git_lfs import check_not_lfs_pointer
from parallax_walk.config.loading import read_text_file
from parallax_walk.config.model import ModelSpec
from parallax_walk.errors import ConfigurationError

# These options change no output, or only select the tensors, which are compared one by one.
_IGNORED_OPTIONS = frozenset(
    (
        "auto_mapping",
        "ensure_weight_tying",
        "eva_config",
        "exclude_modules",
        "fan_in_fan_out",
        "inference_mode",
        "layers_pattern",
        "layers_to_transform",
        "lora_dropout",
        "megatron_core",
        "peft_version",
        "qalora_group_size",
    )
)
# Any other option must be unset. The initializations that are missing here, such as PiSSA and
# OLoRA, change the base model's weights.
_ALLOWED_VALUES: dict[str, tuple[object, ...]] = {
    "peft_type": ("LORA",),
    "task_type": (None, "CAUSAL_LM"),
    "bias": ("none",),
    "init_lora_weights": (True, False, "gaussian", "eva", "orthogonal"),
}
_Value = TypeVar("_Value")


class AdapterConfig(msgspec.Struct, frozen=True):
    """The fields of PEFT's configuration that determine what the tensors mean."""

    r: int
    lora_alpha: float
    base_model_name_or_path: str | None = None
    revision: str | None = None
    target_modules: list[str] | str | None = None
    use_rslora: bool = False

    @property
    def scale(self) -> float:
        """The factor of the product of the two matrices."""
        return self.lora_alpha / (math.sqrt(self.r) if self.use_rslora else self.r)


def read_adapter_config(directory: Path) -> AdapterConfig:
    path = directory / CONFIG_FILE_NAME
    options = _read_json(path, dict[str, object], "a PEFT configuration")
    refused = [
        f"{name} = {json.dumps(value)[:40]}"
        for name, value in ({"peft_type": None} | options).items()
        if name not in _IGNORED_OPTIONS
        and name not in AdapterConfig.__struct_fields__
        and not _is_allowed(name, value)
    ]
    if refused:
        raise ConfigurationError(
            f"{path} must describe a plain LoRA adapter, but has {', '.join(refused)}"
        )
    config = _read_json(path, AdapterConfig, "a PEFT configuration")
    if config.r < 1 or config.lora_alpha <= 0:
        raise ConfigurationError(f"r and lora_alpha must be positive in {path}")
    return config


def read_base_model_file(directory: Path) -> BaseModelFile | None:
    path = directory / BASE_MODEL_FILE_NAME
    if not path.exists():
        return None
    return _read_json(path, BaseModelFile, "a description of a base model")


def check_base_model(directory: Path, config: AdapterConfig, model: ModelSpec) -> None:
    """Compare the hashes of the base weights if the adapter has them, and otherwise the names."""
    name, described = config.base_model_name_or_path, read_base_model_file(directory)
    if described is not None and model.tiny is None:
        # An export may predate the hash of a shard.
        hashes = set(_list_weight_hashes(described.file_hashes))
        if not hashes or not hashes.issubset(_list_weight_hashes(model.file_hashes)):
            raise ConfigurationError(
                f"{directory} was trained on {name}, whose weight files differ from those of the "
                f"consortium's base model {model.name}"
            )
        return
    if name != model.name and (name or model.tiny is None):
        field, actual, expected = "base_model_name_or_path", name, model.name
    elif (
        # Like an absent revision, the default branch names no particular weights.
        config.revision not in (None, "main")
        and model.revision is not None
        and not model.revision.startswith(str(config.revision))
    ):
        field, actual, expected = "revision", config.revision, str(model.revision)
    else:
        return
    raise ConfigurationError(
        f"{directory} is for another base model: its {field} is {actual!r}. If both models have "
        f"the same weights, set {field} to {expected!r} in {CONFIG_FILE_NAME}"
    )


def _is_allowed(name: str, value: object) -> bool:
    if name in _ALLOWED_VALUES:
        return value in _ALLOWED_VALUES[name]
    return value is None or value is False or value in ({}, [])


def _list_weight_hashes(file_hashes: dict[str, str]) -> list[str]:
    return sorted(digest for name, digest in file_hashes.items() if name.endswith(".safetensors"))


def _read_json(path: Path, value_type: type[_Value], description: str) -> _Value:
    check_not_lfs_pointer(path)
    try:
        return msgspec.json.decode(read_text_file(path), type=value_type)
    except (msgspec.DecodeError, RecursionError) as error:
        raise ConfigurationError(f"{path} is not {description}: {error}") from None
