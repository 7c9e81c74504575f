"""Saves small random models of real architectures, with a tokenizer, as a publisher would."""

import copy

import torch
import transformers
from tokenizers import ByteLevelBPETokenizer

END_TOKEN = "<|end|>"
CHAT_TEMPLATE = (
    "{% for m in messages %}[{{ m.role }}]{{ m.content }}<|end|>{% endfor %}"
    "{% if add_generation_prompt %}[assistant]{% endif %}"
)
HEADS = {"intermediate_size": 48, "num_attention_heads": 4}
GROUPED = HEADS | {"num_key_value_heads": 2, "head_dim": 8}
EXPERTS = {"moe_intermediate_size": 16, "num_experts_per_tok": 2}
QWEN_EXPERTS = EXPERTS | {"num_experts": 4, "shared_expert_intermediate_size": 24}
GROUPED_EXPERTS = EXPERTS | {
    "n_routed_experts": 4,
    "n_group": 1,
    "topk_group": 1,
    "first_k_dense_replace": 1,
}
LINEAR_ATTENTION = {
    "layer_types": ["linear_attention", "full_attention"],
    "linear_key_head_dim": 8,
    "linear_value_head_dim": 8,
    "linear_num_key_heads": 2,
    "linear_num_value_heads": 4,
}
LONG_ROPE_THRESHOLD = 12
# The options of each architecture's language model.
ARCHITECTURES = {
    "gpt2": {"num_attention_heads": 4},
    "llama": GROUPED | {"tie_word_embeddings": True},
    "mistral": GROUPED | {"sliding_window": 6},
    "gpt_neox": HEADS,
    "bloom": {"num_attention_heads": 4},
    "phi3": HEADS
    | {
        "max_position_embeddings": 128,
        "original_max_position_embeddings": LONG_ROPE_THRESHOLD,
        "rope_parameters": {
            "rope_type": "longrope",
            "rope_theta": 10000.0,
            "short_factor": [1.0] * 4,
            "long_factor": [8.0] * 4,
        },
    },
    "mamba": {"state_size": 4},
    "qwen2_moe": GROUPED | QWEN_EXPERTS,
    "qwen3_next": GROUPED | QWEN_EXPERTS | LINEAR_ATTENTION,
    "deepseek_v3": HEADS
    | GROUPED_EXPERTS
    | {
        "num_key_value_heads": 4,
        "q_lora_rank": 16,
        "kv_lora_rank": 16,
        "qk_rope_head_dim": 4,
        "qk_nope_head_dim": 4,
        "v_head_dim": 8,
    },
    "glm4_moe": GROUPED | GROUPED_EXPERTS,
    "phimoe": GROUPED | {"num_local_experts": 4},
    "llama4": GROUPED | {"num_local_experts": 4, "intermediate_size_mlp": 48},
    "gemma3": GROUPED | {"sliding_window": 6},
    "gemma4": GROUPED
    | {
        "pad_token_id": 0,
        "global_head_dim": 8,
        "hidden_size_per_layer_input": 8,
        "vocab_size_per_layer_input": 300,
    },
    "mistral3": GROUPED | {"model_type": "mistral"},
    "qwen3_5": GROUPED | LINEAR_ATTENTION | {"head_dim": 32},
}
VISION = HEADS | {"hidden_size": 32, "num_hidden_layers": 1, "image_size": 28, "patch_size": 14}
VISION_OPTIONS = {
    "llama4": VISION
    | {"vision_output_dim": 32, "projector_input_dim": 32, "projector_output_dim": 32},
    "gemma3": VISION,
    "gemma4": VISION | GROUPED,
    "mistral3": VISION | {"head_dim": 8},
    "qwen3_5": VISION | {"depth": 1, "num_heads": 4, "out_hidden_size": 32},
}


def create_tokenizer():
    """The tokenizer has an end token, but no pad token and no start token."""
    trained = ByteLevelBPETokenizer()
    trained.train_from_iterator(
        ["the patient presents with pain"] * 9, special_tokens=[END_TOKEN], show_progress=False
    )
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=trained._tokenizer, eos_token=END_TOKEN, chat_template=CHAT_TEMPLATE
    )


def get_auto_class(model_type):
    if model_type in VISION_OPTIONS:
        return transformers.AutoModelForImageTextToText
    return transformers.AutoModelForCausalLM


def save_model(directory, model_type, auto_class=None, tokenizer=None, **overrides):
    tokenizer = tokenizer or create_tokenizer()
    tokenizer.save_pretrained(directory)
    options = {
        "vocab_size": len(tokenizer),
        "hidden_size": 32,
        "num_hidden_layers": 2,
        "bos_token_id": None,
        "pad_token_id": None,
        "eos_token_id": tokenizer.eos_token_id,
        "initializer_range": 0.2,
        **ARCHITECTURES.get(model_type, HEADS),
        **overrides,
    }
    if model_type in VISION_OPTIONS:
        options = {"text_config": options, "vision_config": VISION_OPTIONS[model_type]}
    config = transformers.AutoConfig.for_model(model_type, **copy.deepcopy(options))
    torch.manual_seed(0)
    (auto_class or get_auto_class(model_type)).from_config(config).save_pretrained(directory)
    return str(directory)
