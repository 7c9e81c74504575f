"""The built-in base model: a small Llama with seeded random weights. It needs no download."""

import math
from typing import Any

import torch
from transformers import LlamaConfig, LlamaForCausalLM

from parallax_walk.adapter.weights import draw_uniform
from parallax_walk.config.model import ModelSpec
from parallax_walk.training.tokenizer import ByteTokenizer

CONTEXT_LENGTH = 2048
# The head is frozen, so its scale limits the model's confidence. With the usual standard
# deviation of 0.02, no logit could exceed 2.6 at a hidden size of 128.
_HEAD_GAIN = 1.5
_LAYER_GAIN = 0.5


def create_tiny_model(spec: ModelSpec) -> Any:
    """Return the base model of `spec`, with the same weights under any library version."""
    assert spec.tiny is not None
    tokenizer = ByteTokenizer()
    options: dict[str, Any] = {
        "vocab_size": tokenizer.VOCABULARY_SIZE,
        "hidden_size": spec.tiny.hidden_size,
        "intermediate_size": spec.tiny.intermediate_size,
        "num_hidden_layers": spec.tiny.layer_count,
        "num_attention_heads": spec.tiny.head_count,
        "max_position_embeddings": CONTEXT_LENGTH,
        "bos_token_id": tokenizer.start_tokens[0],
        "eos_token_id": tokenizer.end_tokens[0],
        "tie_word_embeddings": False,
    }
    model: Any = LlamaForCausalLM(LlamaConfig(**options))
    with torch.no_grad():
        for name, parameter in model.named_parameters():
            if parameter.ndim == 2:
                deviation = _get_standard_deviation(name, parameter.shape[1])
                uniform = torch.from_numpy(draw_uniform(spec.seed, name, tuple(parameter.shape)))
                parameter.copy_(uniform * (deviation * math.sqrt(3)))
    return model.to(getattr(torch, spec.dtype))


def _get_standard_deviation(name: str, input_size: int) -> float:
    if "embed_tokens" in name:
        return 1.0
    return (_HEAD_GAIN if "lm_head" in name else _LAYER_GAIN) / math.sqrt(input_size)
