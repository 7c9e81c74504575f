"""Turns a Hugging Face model into a manifest entry, after checking that it is a causal model."""

import math
from collections.abc import Sequence
from datetime import UTC, date, datetime
from pathlib import Path
from typing import Any

import torch
from msgspec.structs import replace
from safetensors import SafetensorError
from transformers import AutoConfig
from transformers.pytorch_utils import Conv1D

from parallax_walk.config.model import BaseDtype, ModelSpec
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.model.adapter_model import AdapterModel, select_device
from parallax_walk.model.files import compute_file_hashes, find_model_directory, verify_file_hashes
from parallax_walk.model.lora import describe_factors
from parallax_walk.model.pretrained import (
    DEQUANTIZED_METHODS,
    PretrainedTokenizer,
    get_quantization_method,
    list_tokenizer_files,
    load_checkpoint,
)
from parallax_walk.model.targets import list_target_names, select_target_layers

_PROBE_TEXT = "The patient has no pain at rest, and walks."
_PROBE_TOKEN_COUNT = 8
# Relative to the gradient of the earlier tokens. A causal model has exactly 0.
_MAX_FUTURE_GRADIENT = 1e-6


def pin_model(
    name_or_directory: str,
    rank: int = 8,
    alpha: float | None = None,
    target_modules: Sequence[str] | None = None,
    dtype: BaseDtype = "float32",
    revision: str | None = None,
    seed: int = 0,
    template_date: date | None = None,
) -> AdapterModel:
    """Load a causal language model. The result's `spec` has its tensors and its files' hashes.

    `alpha` defaults to twice the rank, and `template_date` to today.
    `targets.select_target_layers` has the default targets.
    """
    if rank < 1 or (alpha is not None and not 0 < alpha < math.inf):
        raise ConfigurationError(f"rank and alpha must be positive, got {rank} and {alpha}")
    alpha = float(alpha or 2 * rank)
    spec = ModelSpec(name_or_directory, rank, (), alpha, seed=seed, dtype=dtype, revision=revision)
    directory = find_model_directory(spec, None)
    file_hashes = compute_file_hashes(directory, list_tokenizer_files(directory))
    if not any(name.endswith(".safetensors") for name in file_hashes):
        raise ConfigurationError(
            f"{spec.name} has no model.safetensors; pickled weights are not loaded"
        )
    template_date = template_date or datetime.now(UTC).date()
    spec = replace(spec, file_hashes=file_hashes, template_date=template_date)
    config = WorkerConfig()
    device = select_device(config.device)
    try:
        _check_quantization(spec, AutoConfig.from_pretrained(directory, trust_remote_code=False))
        model, tokenizer = load_checkpoint(spec, directory, device)
    except (OSError, ValueError, SafetensorError) as error:
        summary = str(error).partition("\n")[0]
        raise ConfigurationError(
            f"{spec.name} cannot be loaded as a causal language model: {summary}"
        ) from None
    model.requires_grad_(False).to(device)
    _check_tokenizer(spec, model, tokenizer)
    tokens = torch.tensor([tokenizer.encode_text(_PROBE_TEXT)[:_PROBE_TOKEN_COUNT]], device=device)
    _check_causality(spec, model, tokens)
    layers = select_target_layers(model, tokens, target_modules or ())
    is_local = Path(spec.name).expanduser().is_dir()
    spec = replace(
        spec,
        name=str(directory.resolve()) if is_local else spec.name,
        # A snapshot directory is named by its commit, which a later push cannot change.
        revision=None if is_local else directory.name,
        tensors=tuple(
            tensor for path in layers for tensor in describe_factors(path, layers[path], rank)
        ),
        target_modules=list_target_names(model, list(layers)),
        fan_in_fan_out=any(isinstance(layer, Conv1D) for layer in layers.values()),
    )
    try:
        return AdapterModel(spec, config, (model, tokenizer))
    except ValueError as error:
        raise ConfigurationError(
            f"PEFT rejects target_modules {spec.target_modules}: {error}"
        ) from None


def add_file_hashes(spec: ModelSpec, model_directory: str | None) -> ModelSpec:
    """Return `spec` with a hash for each file that loading needs. Existing hashes must match."""
    if spec.tiny is not None:
        raise ConfigurationError(f"{spec.name} is built in, and has no files to pin")
    directory = find_model_directory(spec, model_directory)
    hashes = compute_file_hashes(directory, list_tokenizer_files(directory)) | spec.file_hashes
    verify_file_hashes(directory, hashes)
    return replace(spec, file_hashes=hashes)


def _check_quantization(spec: ModelSpec, config: Any) -> None:
    method = get_quantization_method(config)
    if method in DEQUANTIZED_METHODS and spec.dtype == "nf4":
        raise ConfigurationError(
            f"{spec.name} is quantized with {method}, which cannot be converted to nf4; "
            "use --dtype bfloat16, or the model's 16-bit checkpoint"
        )
    if method not in (None, "bitsandbytes", *DEQUANTIZED_METHODS):
        raise ConfigurationError(
            f"{spec.name} is quantized with {method}, whose kernels depend on each site's device; "
            "use the model's 16-bit checkpoint, with --dtype nf4 to save memory"
        )


def _check_tokenizer(spec: ModelSpec, model: Any, tokenizer: PretrainedTokenizer) -> None:
    if len(set(tokenizer.encode_text(_PROBE_TEXT))) < 2:
        raise ConfigurationError(f"{spec.name} has no tokenizer files")
    max_token, row_count = tokenizer.find_max_text_token(), len(model.get_input_embeddings().weight)
    if max_token >= row_count:
        raise ConfigurationError(
            f"the tokenizer of {spec.name} has token id {max_token}, "
            f"but the model has only {row_count} embeddings"
        )


def _check_causality(spec: ModelSpec, model: Any, tokens: torch.Tensor) -> None:
    """Require that no earlier position's logits have a gradient in the last token's embedding."""
    offsets = torch.zeros(tokens.shape[1], 1, device=tokens.device, requires_grad=True)

    def add_offsets(_: torch.nn.Module, __: Any, embeddings: torch.Tensor) -> torch.Tensor:
        # A uniform offset would vanish in a layer normalization.
        pattern = torch.arange(embeddings.shape[-1], device=tokens.device) % 2
        return embeddings + (offsets * pattern).to(embeddings.dtype).view_as(embeddings)

    with model.get_input_embeddings().register_forward_hook(add_offsets):
        logits = model(input_ids=tokens, use_cache=False).logits
    if not logits.isfinite().all():
        raise ConfigurationError(f"the logits of {spec.name} are not finite in {spec.dtype}")
    (gradient,) = torch.autograd.grad(logits[:, :-1].float().logsumexp(2).sum(), offsets)
    if gradient[-1].abs() > _MAX_FUTURE_GRADIENT * gradient[:-1].abs().max():
        raise ConfigurationError(
            f"{spec.name} is not a causal language model: its prediction for a position depends "
            "on later tokens, as in a masked language model"
        )
