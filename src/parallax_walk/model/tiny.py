"""The built-in base model: a small Llama with seeded random weights. It needs no download."""

import math
from typing import Any

import torch
from transformers import LlamaConfig, LlamaForCausalLM

from parallax_walk.adapter.weights import draw_uniform
from parallax_walk.config.model import TinyArchitecture
from parallax_walk.model.tokenizer import ByteTokenizer

CONTEXT_LENGTH = 2048
# The head is frozen, so its scale limits the model's confidence. With the usual standard
# deviation of 0.02, no logit could exceed 2.6 at a hidden size of 128.
_HEAD_GAIN = 1.5
_LAYER_GAIN = 0.5


def create_seeded_llama(architecture: TinyArchitecture, seed: int, dtype: str) -> Any:
    """Return a model that has the same weights under any library version."""
    tokenizer = ByteTokenizer()
    options: dict[str, Any] = {
        "vocab_size": tokenizer.VOCABULARY_SIZE,
        "hidden_size": architecture.hidden_size,
        "intermediate_size": architecture.intermediate_size,
        "num_hidden_layers": architecture.layer_count,
        "num_attention_heads": architecture.head_count,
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
                uniform = torch.from_numpy(draw_uniform(seed, name, tuple(parameter.shape)))
                parameter.copy_(uniform * (deviation * math.sqrt(3)))
    return model.to(getattr(torch, dtype))


def _get_standard_deviation(name: str, input_size: int) -> float:
    if "embed_tokens" in name:
        return 1.0
    return (_HEAD_GAIN if "lm_head" in name else _LAYER_GAIN) / math.sqrt(input_size)
