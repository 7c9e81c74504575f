"""Loads any Hugging Face causal language model. Code in a model's repository is never run."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import jinja2
import msgspec
import torch
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer
from transformers.pytorch_utils import Conv1D

from parallax_walk.config.model import ModelSpec, TensorSpec
from parallax_walk.errors import ConfigurationError
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.files import (
    compute_file_hashes,
    find_model_directory,
    verify_file_hashes,
)
from parallax_walk.model.lora import attach_lora, list_lora_factors
from parallax_walk.model.tokenizer import join_messages


class PretrainedTokenizer:
    """Needs no pad token: padding is identified by position, never by token id."""

    def __init__(self, directory: Path, generation_stop_tokens: int | list[int] | None) -> None:
        self._tokenizer: Any = AutoTokenizer.from_pretrained(directory, trust_remote_code=False)
        start, end = self._tokenizer.bos_token_id, self._tokenizer.eos_token_id
        self.end_tokens: list[int] = [] if end is None else [end]
        self.start_tokens: list[int] = [] if start is None else [start]
        if isinstance(generation_stop_tokens, int):
            generation_stop_tokens = [generation_stop_tokens]
        self.stop_tokens = frozenset(self.end_tokens + (generation_stop_tokens or []))
        self._special_texts = [
            token.content
            for token in self._tokenizer.added_tokens_decoder.values()
            if token.special
        ]

    def encode_text(self, text: str) -> list[int]:
        return self._tokenizer.encode(
            text, add_special_tokens=False, split_special_tokens=True, verbose=False
        )

    def encode_chat(self, messages: Sequence[ChatMessage]) -> list[int]:
        text = join_messages(messages)
        if not self._tokenizer.chat_template:
            return self.start_tokens + self.encode_text(text)
        for special_text in self._special_texts:
            if special_text in text:
                raise ConfigurationError(f"messages contain the special token {special_text}")
        try:
            prompt = self._tokenizer.apply_chat_template(
                msgspec.to_builtins(messages), add_generation_prompt=True, tokenize=False
            )
        except jinja2.TemplateError as error:
            raise ConfigurationError(f"the chat template rejects the messages: {error}") from None
        return self._tokenizer.encode(prompt, add_special_tokens=False, verbose=False)

    def decode_tokens(self, tokens: Sequence[int]) -> str:
        return self._tokenizer.decode(
            list(tokens), skip_special_tokens=True, clean_up_tokenization_spaces=False
        )


def load_pretrained_model(
    spec: ModelSpec, model_directory: str | None
) -> tuple[Any, PretrainedTokenizer]:
    directory = find_model_directory(spec, model_directory)
    verify_file_hashes(directory, spec.file_hashes)
    model = AutoModelForCausalLM.from_pretrained(
        directory, dtype=spec.dtype, use_safetensors=True, trust_remote_code=False
    )
    return model, PretrainedTokenizer(directory, model.generation_config.eos_token_id)


def describe_pretrained_model(spec: ModelSpec) -> ModelSpec:
    """Complete `spec` with its tensors and file hashes, without loading the weights."""
    directory = find_model_directory(spec, None)
    file_hashes = compute_file_hashes(directory)
    if not any(name.endswith(".safetensors") for name in file_hashes):
        raise ConfigurationError(
            f"{spec.name} has no model.safetensors; pickled weights are not loaded"
        )
    try:
        config = AutoConfig.from_pretrained(directory, trust_remote_code=False)
        with torch.device("meta"):
            model = AutoModelForCausalLM.from_config(config, trust_remote_code=False)
        tokenizer = PretrainedTokenizer(directory, None)
    except (OSError, ValueError) as error:
        summary = str(error).partition("\n")[0]
        raise ConfigurationError(f"{spec.name} is not a causal language model: {summary}") from None
    if not tokenizer.encode_text("note"):
        raise ConfigurationError(f"{spec.name} has no tokenizer files")
    target_modules = spec.target_modules or _list_linear_names(model)
    layers = [layer for name in target_modules for layer in _find_target_layers(model, name)]
    is_local = Path(spec.name).expanduser().is_dir()
    spec = msgspec.structs.replace(
        spec,
        name=str(directory.resolve()) if is_local else spec.name,
        # A snapshot directory is named by its commit, which a later push cannot change.
        revision=None if is_local else directory.name,
        target_modules=target_modules,
        fan_in_fan_out=any(isinstance(layer, Conv1D) for layer in layers),
        file_hashes=file_hashes,
    )
    try:
        with torch.device("meta"):
            factors = list_lora_factors(attach_lora(model, spec))
    except ValueError as error:
        raise ConfigurationError(f"PEFT rejects target_modules {target_modules}: {error}") from None
    tensors = tuple(TensorSpec(name, tuple(factor.shape)) for name, factor in factors.items())
    return msgspec.structs.replace(spec, tensors=tensors)


def _list_linear_names(model: Any) -> tuple[str, ...]:
    names = (
        name.rpartition(".")[2]
        for name, layer in model.named_modules()
        if isinstance(layer, torch.nn.Linear | Conv1D)
        and layer is not model.get_output_embeddings()
    )
    return tuple(dict.fromkeys(names))


def _find_target_layers(model: Any, target: str) -> list[torch.nn.Module]:
    layers = [layer for name, layer in model.named_modules() if f".{name}".endswith(f".{target}")]
    if not layers or not all(isinstance(layer, torch.nn.Linear | Conv1D) for layer in layers):
        raise ConfigurationError(
            f"target module {target} is not a linear layer of the model; "
            f"choose from {', '.join(_list_linear_names(model))}"
        )
    is_tied = getattr(model.config.get_text_config(), "tie_word_embeddings", False)
    if is_tied and model.get_output_embeddings() in layers:
        raise ConfigurationError(
            f"target module {target} is tied to the input embeddings, so merging the adapter "
            "would change both; remove it from target_modules"
        )
    return layers
