"""The base model, the adapter layout and the training settings that all sites share."""

import msgspec


class TensorSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    shape: tuple[int, ...]


class ModelSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The base model and the LoRA adapter on it. Fixed at genesis."""

    name: str
    rank: int
    tensors: tuple[TensorSpec, ...]


class TrainingSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    steps_per_visit: int = 4
