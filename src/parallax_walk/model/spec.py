"""Creates the model entry of a manifest. Importing this module does not import torch."""

from typing import Any

from parallax_walk.config.model import ModelSpec, TensorSpec, TinyArchitecture, TrainingSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import ConfigurationError

TINY_MODEL_NAME = "parallax-tiny"
MIN_TINY_ADAPTER_MB = 0.02
MAX_TINY_ADAPTER_MB = 2048

# (largest adapter_mb, rank, hidden_size, layer_count). The MLP width then sets the exact size.
_TINY_SHAPES = (
    (0.04, 4, 32, 2),
    (0.15, 8, 32, 2),
    (0.35, 16, 64, 2),
    (0.7, 32, 96, 2),
    (2, 32, 128, 2),
    (6, 64, 128, 3),
    (24, 64, 128, 4),
    (96, 64, 256, 8),
    (384, 128, 512, 12),
    (MAX_TINY_ADAPTER_MB, 256, 768, 24),
)
_HEAD_SIZE = 32
# The cost model of one optimizer step, on one core that has just woken up (journal/tiny-model.md).
_LAYER_OVERHEAD_S = 5e-3
_FLOPS = 30e9
# The share of the visit that the estimated work may fill, which leaves room for a busy host.
_VISIT_UTILIZATION = 0.7
# (steps_per_visit, batch_size, sequence_length), in descending order of cost.
_TINY_WORKLOADS = (
    (4, 2, 128),
    (3, 2, 128),
    (2, 2, 128),
    (2, 1, 128),
    (1, 1, 128),
    (1, 1, 64),
    (1, 1, 32),
)


def create_tiny_model_spec(adapter_mb: float, seed: int = 0) -> ModelSpec:
    """Return a built-in Llama whose float32 adapter has about `adapter_mb` * 10^6 bytes."""
    if not MIN_TINY_ADAPTER_MB <= adapter_mb <= MAX_TINY_ADAPTER_MB:
        raise ConfigurationError(
            f"adapter_mb must be between {MIN_TINY_ADAPTER_MB} and {MAX_TINY_ADAPTER_MB}, "
            f"got {adapter_mb}"
        )
    _, rank, hidden, layer_count = next(row for row in _TINY_SHAPES if adapter_mb <= row[0])
    # A layer has rank * (11 * hidden + 3 * intermediate) adapter parameters.
    layer_width = adapter_mb * 1e6 / 4 / layer_count / rank
    intermediate = round((layer_width - 11 * hidden) / 3 / 16) * 16
    projections = {
        **{f"self_attn.{name}_proj": (hidden, hidden) for name in "qkvo"},
        "mlp.gate_proj": (hidden, intermediate),
        "mlp.up_proj": (hidden, intermediate),
        "mlp.down_proj": (intermediate, hidden),
    }
    tensors = []
    for layer in range(layer_count):
        for name, (input_size, output_size) in projections.items():
            prefix = f"base_model.model.model.layers.{layer}.{name}"
            tensors.append(TensorSpec(f"{prefix}.lora_A.weight", (rank, input_size)))
            tensors.append(TensorSpec(f"{prefix}.lora_B.weight", (output_size, rank)))
    return ModelSpec(
        name=TINY_MODEL_NAME,
        rank=rank,
        tensors=tuple(tensors),
        alpha=float(rank),
        target_modules=tuple(name.split(".")[1] for name in projections),
        seed=seed,
        tiny=TinyArchitecture(hidden, intermediate, layer_count, hidden // _HEAD_SIZE),
    )


def create_tiny_training_settings(adapter_mb: float, visit_s: float) -> TrainingSettings:
    """Return the largest workload that one core is expected to finish well within `visit_s`."""
    model = create_tiny_model_spec(adapter_mb)
    step_count, batch_size, sequence_length = next(
        (
            (steps, rows, length)
            for steps, rows, length in _TINY_WORKLOADS
            if steps * _estimate_step_s(model, rows * length) <= visit_s * _VISIT_UTILIZATION
        ),
        _TINY_WORKLOADS[-1],
    )
    return TrainingSettings(
        steps_per_visit=step_count,
        batch_size=batch_size,
        sequence_length=sequence_length,
        learning_rate=round(1.5e-3 / max(1.0, adapter_mb) ** 0.25, 5),
        # Synthetic notes need no protection, and secret noise would prevent a bit-exact replay.
        privacy=PrivacySettings(enabled=False),
    )


def _estimate_step_s(model: ModelSpec, token_count: int) -> float:
    tiny = model.tiny
    assert tiny is not None
    layer_size = tiny.hidden_size * (4 * tiny.hidden_size + 3 * tiny.intermediate_size)
    token_flops = 4 * tiny.layer_count * layer_size + 6 * model.parameter_count
    optimizer_flops = 4 * model.rank * model.parameter_count
    flops = token_count * token_flops + optimizer_flops
    return tiny.layer_count * _LAYER_OVERHEAD_S + flops / _FLOPS


def create_model_spec(*arguments: Any, **options: Any) -> ModelSpec:
    """Return the manifest entry of `pinning.pin_model(...)`. This imports torch."""
    from parallax_walk.model.pinning import pin_model

    return pin_model(*arguments, **options).spec
