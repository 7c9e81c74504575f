"""Writes a copy of a model with a small vocabulary, which stock transformers loads."""

import json
from collections import Counter
from typing import NamedTuple

import torch
from tokenizers import Tokenizer, models
from transformers import AutoModelForCausalLM, AutoTokenizer, PreTrainedTokenizerFast

VOCABULARY_SIZE = 6144
# Tokens are counted in one of this many texts.
TEXT_STRIDE = 4


class BaseModel(NamedTuple):
    name: str
    dtype: str
    patient_count: int


MODELS = {
    "pythia": BaseModel("EleutherAI/pythia-14m", "float32", 16),
    "distilgpt2": BaseModel("distilbert/distilgpt2", "bfloat16", 8),
    "smollm2": BaseModel("HuggingFaceTB/SmolLM2-135M-Instruct", "bfloat16", 8),
}


def select_tokens(tokenizer, merges, texts):
    """Return single characters, the most frequent tokens, and the tokens they are merged from."""
    parts = {first + second: (first, second) for first, second in reversed(merges)}
    tokens = {token for token in tokenizer.get_vocab() if len(token) == 1}
    tokens |= {tokenizer.bos_token, tokenizer.eos_token}
    rows = tokenizer(texts, add_special_tokens=False, verbose=False)["input_ids"]
    for token_id, _ in Counter(token_id for row in rows for token_id in row).most_common():
        required = [tokenizer.convert_ids_to_tokens(token_id)]
        for token in required:
            required += parts.get(token, ())
        if len(tokens) + len(set(required) - tokens) <= VOCABULARY_SIZE:
            tokens.update(required)
    return sorted(tokens, key=tokenizer.convert_tokens_to_ids)


def write_small_model(name, texts, required_text, output_directory):
    """Words of `required_text` keep their tokens. Rare words of `texts` take several."""
    tokenizer = AutoTokenizer.from_pretrained(name)
    original = tokenizer.backend_tokenizer
    merges = [tuple(pair) for pair in json.loads(original.to_str())["model"]["merges"]]
    tokens = select_tokens(tokenizer, merges, texts[::TEXT_STRIDE] + [required_text] * 1000)
    vocabulary = {token: index for index, token in enumerate(tokens)}
    merges = [pair for pair in merges if {*pair, "".join(pair)} <= vocabulary.keys()]
    backend = Tokenizer(models.BPE(vocabulary, merges))
    backend.pre_tokenizer, backend.decoder = original.pre_tokenizer, original.decoder
    special_tokens = {"bos_token": tokenizer.bos_token, "eos_token": tokenizer.eos_token}
    PreTrainedTokenizerFast(tokenizer_object=backend, **special_tokens).save_pretrained(
        output_directory
    )
    model = AutoModelForCausalLM.from_pretrained(name, dtype=torch.float32)
    layers = model.get_input_embeddings, model.get_output_embeddings
    weights = [get().weight.data[tokenizer.convert_tokens_to_ids(tokens)] for get in layers]
    model.resize_token_embeddings(len(tokens))
    for get_layer, weight in zip(layers, weights, strict=True):
        get_layer().weight.data.copy_(weight)
    for config in (model.config, model.generation_config):
        config.pad_token_id = None
        for key, token in special_tokens.items():
            setattr(config, f"{key}_id", vocabulary[token])
    model.save_pretrained(output_directory)
