"""A base model with its tokenizer and a LoRA adapter whose factors share one flat tensor."""

import os
import warnings
from typing import Any

import torch
from transformers import AutoConfig

from parallax_walk.adapter.weights import IntegerArray, split_tensors
from parallax_walk.config.model import ModelSpec
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.model.attention import scale_queries_first
from parallax_walk.model.files import find_model_directory
from parallax_walk.model.lora import attach_lora
from parallax_walk.model.pretrained import load_pretrained_model
from parallax_walk.model.tiny import CONTEXT_LENGTH, create_seeded_llama
from parallax_walk.model.tokenizer import ByteTokenizer, Tokenizer

# The context length of a model whose configuration states none.
_DEFAULT_CONTEXT_LENGTH = 2048

# oneDNN and torch each cache 1,024 CPU kernels by shape, which takes gigabytes once batch shapes
# vary. Both read the limit at their first product. See journal/private-step-speed.md.
for _name in ("ONEDNN_PRIMITIVE_CACHE_CAPACITY", "LRU_CACHE_CAPACITY"):
    os.environ.setdefault(_name, "64")
# cuDNN's attention corrupts batched completions and gives NaN gradients on some GPUs (pytorch
# issues 193893 and 196678). Its convolutions would round float32 operands to 10 bits.
torch.backends.cuda.enable_cudnn_sdp(False)
torch.backends.cudnn.allow_tf32 = False


class AdapterModel:
    """`module` is the transformers model with PEFT's layers in it. `factors` follow `spec.tensors`.

    The factors are float32 views of `flat_weights`, whatever the type of the base model.
    """

    def __init__(
        self, spec: ModelSpec, config: WorkerConfig, loaded: tuple[Any, Tokenizer] | None = None
    ) -> None:
        """`loaded` is the base model and the tokenizer of `spec`, if the caller has them."""
        self.spec = spec
        self.device = select_device(config.device)
        if config.thread_count is not None or spec.tiny is not None:
            torch.set_num_threads(config.thread_count or 1)
        self.tokenizer: Tokenizer
        if loaded is not None:
            base_model, self.tokenizer = loaded
        elif spec.tiny is not None:
            base_model = create_seeded_llama(spec.tiny, spec.seed, spec.dtype)
            self.tokenizer = ByteTokenizer()
        else:
            base_model, self.tokenizer = load_pretrained_model(
                spec, config.model_directory, self.device
            )
        # The built-in model has small scores, and its stored ledgers must still replay.
        if spec.tiny is None:
            scale_queries_first(base_model)
        self.context_length = _get_context_length(base_model.config)
        self.peft_model, self.factors = attach_lora(base_model, spec)
        # Evaluation mode disables dropout, so that a visit is a function of its inputs.
        self.module = self.peft_model.to(self.device).eval().get_base_model()
        self.flat_weights = torch.zeros(spec.parameter_count, device=self.device)
        views = split_tensors(self.flat_weights, spec)
        for factor, (_, view) in zip(self.factors, views, strict=True):
            factor.data = view

    def load_values(self, values: IntegerArray, grid_step: float) -> torch.Tensor:
        """Set the adapter's weights, and return `values` as a tensor on the device."""
        with warnings.catch_warnings(action="ignore", category=UserWarning):
            # torch warns about read-only arrays, but this one is only read.
            integers = torch.from_numpy(values).to(self.device)
        self.flat_weights.copy_(integers).mul_(grid_step)
        return integers

    def clear_gradients(self) -> None:
        for factor in self.factors:
            factor.grad = None


def read_context_length(spec: ModelSpec, model_directory: str | None) -> int:
    """Return the model's context in tokens, without loading its weights."""
    if spec.tiny is not None:
        return CONTEXT_LENGTH
    directory = find_model_directory(spec, model_directory)
    try:
        return _get_context_length(AutoConfig.from_pretrained(directory, trust_remote_code=False))
    except (OSError, ValueError):
        raise ConfigurationError(f"{directory} has no readable config.json") from None


def _get_context_length(config: Any) -> int:
    length = getattr(config.get_text_config(), "max_position_embeddings", None)
    return length or _DEFAULT_CONTEXT_LENGTH


def check_context_length(spec: ModelSpec, context_length: int, sequence_length: int) -> None:
    if sequence_length > context_length:
        raise ConfigurationError(
            f"training.sequence_length is {sequence_length}, but the context of "
            f"{spec.name} has {context_length} tokens"
        )


def get_max_shared_length(model: AdapterModel) -> int:
    """Return the batch width up to which a row's results are independent of the padding."""
    config = model.module.config.get_text_config()
    rope = getattr(config, "rope_parameters", None) or {}
    if rope.get("rope_type") == "longrope":
        # LongRoPE selects its frequencies by the longest row, for all positions of all rows.
        return rope["original_max_position_embeddings"]
    if getattr(config, "attn_temperature_tuning", False):
        # Llama 4 scales its queries by the column index, which includes the padding.
        return config.floor_scale - 1
    return model.context_length


def select_device(name: str) -> torch.device:
    if name == "auto":
        name = "cuda" if torch.cuda.is_available() else "cpu"
    try:
        device = torch.device(name)
    except RuntimeError:
        device = None
    if device is None or device.type not in ("cpu", "cuda"):
        raise ConfigurationError(f"worker.device {name!r} is not auto, cpu or cuda:N")
    if device.type == "cuda" and (device.index or 0) >= torch.cuda.device_count():
        raise ConfigurationError(
            f"worker.device is {name}, but torch finds {torch.cuda.device_count()} CUDA devices"
        )
    return device
