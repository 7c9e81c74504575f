"""Loads any Hugging Face causal language model. Code in a model's repository is never run."""

import importlib.util
import re
from collections.abc import Sequence
from datetime import date
from pathlib import Path
from typing import Any

import msgspec
import torch
from transformers import (
    MODEL_FOR_IMAGE_TEXT_TO_TEXT_MAPPING,
    AutoConfig,
    AutoModelForCausalLM,
    AutoModelForImageTextToText,
    AutoTokenizer,
    BitsAndBytesConfig,
    GenerationConfig,
)
from transformers.convert_slow_tokenizer import bytes_to_unicode

from parallax_walk.config.model import DEFAULT_TEMPLATE_DATE, ModelSpec
from parallax_walk.config.quantization import NF4_OPTIONS
from parallax_walk.errors import ConfigurationError
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.chat_template import ChatTemplate
from parallax_walk.model.files import (
    PINNING_ADVICE,
    find_model_directory,
    link_pinned_files,
    verify_file_hashes,
)
from parallax_walk.model.hub_kernels import disable_hub_kernels
from parallax_walk.model.tokenizer import decode_continuation, encode_continuation, join_messages

# transformers would dequantize these on a CPU, but on a new GPU use kernels that cannot train.
DEQUANTIZED_METHODS = ("fp8", "mxfp4")
_BYTE_FALLBACK_PATTERN = re.compile("<0x([0-9A-F]{2})>")
# The alphabet in which byte-level BPE writes its tokens.
_BYTES_BY_CHARACTER = {character: byte for byte, character in bytes_to_unicode().items()}


class PretrainedTokenizer:
    """Needs no pad token: padding is identified by position, never by token id."""

    def __init__(
        self,
        directory: Path,
        generation_stop_tokens: int | list[int] | None,
        template_date: date = DEFAULT_TEMPLATE_DATE,
    ) -> None:
        try:
            self._tokenizer: Any = AutoTokenizer.from_pretrained(directory, trust_remote_code=False)
        except TypeError:
            # transformers passes None as the path of a file that it does not find.
            raise ConfigurationError(f"the tokenizer lacks a file; {PINNING_ADVICE}") from None
        if not self._tokenizer.chat_template:
            self._tokenizer.chat_template = _read_processor_template(directory)
        start, end = self._tokenizer.bos_token_id, self._tokenizer.eos_token_id
        self.end_tokens: list[int] = [] if end is None else [end]
        self.start_tokens: list[int] = [] if start is None else [start]
        if isinstance(generation_stop_tokens, int):
            generation_stop_tokens = [generation_stop_tokens]
        stop_tokens = self.end_tokens + (generation_stop_tokens or [])
        self._special_texts = {
            token.content
            for token in self._tokenizer.added_tokens_decoder.values()
            if token.special
        }
        # A Unigram model has the special tokens among its own pieces, and finds them in any text.
        convert: Any = self._tokenizer.convert_tokens_to_ids
        self._special_spellings = {
            convert(text): [token for token in convert(list(text)) if token is not None]
            for text in self._special_texts - {self._tokenizer.unk_token}
        }
        self._special_pattern = re.compile(
            "|".join(map(re.escape, sorted(self._special_texts))) or "(?!)"
        )
        self.has_chat_template = bool(self._tokenizer.chat_template)
        self._answer_frame = None
        if self.has_chat_template:
            self._template = ChatTemplate(self._tokenizer, template_date)
            stop_texts = list(filter(None, map(self._get_piece, stop_tokens)))
            self._answer_frame = self._template.find_answer_frame(stop_texts)
        if self._answer_frame is not None:
            stop_tokens.append(self._tokenizer.get_vocab()[self._answer_frame.stop_text])
        self.stop_tokens = frozenset(stop_tokens)
        self._token_bytes: dict[int, bytes] = {}
        # A Python tokenizer that marks word ends, such as BioGPT's, joins words by rules that
        # depend on the words that follow.
        self.decodes_whole_text = not self._tokenizer.is_fast and any(
            piece.endswith("</w>") for piece in self._tokenizer.get_vocab()
        )

    def find_max_text_token(self) -> int:
        """Return the highest id that a note can contain, including its start and end tokens."""
        vocabulary = self._tokenizer.get_vocab()
        tokens = [token for text, token in vocabulary.items() if text not in self._special_texts]
        return max(tokens + self.start_tokens + self.end_tokens, default=0)

    @property
    def token_count(self) -> int:
        """The highest id plus one, which can exceed the rows of the model's embeddings."""
        return max(self._tokenizer.get_vocab().values()) + 1

    def serialize_backend(self) -> str:
        """Return the contents of a `tokenizer.json`, or raise ValueError."""
        if not self._tokenizer.is_fast:
            raise ValueError("it has no tokenizer.json")
        return self._tokenizer.backend_tokenizer.to_str()

    def encode_text(self, text: str) -> list[int]:
        tokens = self._tokenizer.encode(
            text, add_special_tokens=False, split_special_tokens=True, verbose=False
        )
        if self._special_spellings.keys().isdisjoint(tokens):
            return tokens
        return [part for token in tokens for part in self._special_spellings.get(token, [token])]

    def encode_chat(
        self, messages: Sequence[ChatMessage], uses_reasoning: bool | None = None
    ) -> list[int]:
        text = join_messages(messages)
        if not self.has_chat_template:
            return self.start_tokens + self.encode_text(text)
        self._check_no_special_token(text)
        return self._encode_rendered_text(self._template.render_prompt(messages, uses_reasoning))

    def encode_answer(self, text: str, previous_text: str, separator: str) -> list[int]:
        if not self.has_chat_template:
            tokens = encode_continuation(self.encode_text, previous_text, separator + text)
            tokens += self.end_tokens or sorted(self.stop_tokens)[:1]
        elif (frame := self._answer_frame) is not None:
            self._check_no_special_token(text)
            prompt_end = frame.prompt_end or previous_text
            tokens = encode_continuation(
                self._encode_rendered_text, prompt_end, frame.format_answer(text)
            )
        else:
            raise ConfigurationError("the chat template has no answer that ends with a stop token")
        if self.stop_tokens.isdisjoint(tokens[-1:]) or not self.stop_tokens.isdisjoint(tokens[:-1]):
            raise ConfigurationError("generation would not stop at the end of the answer")
        return tokens

    def _check_no_special_token(self, text: str) -> None:
        if match := self._special_pattern.search(text):
            raise ConfigurationError(f"messages contain the special token {match[0]}")

    def _encode_rendered_text(self, text: str) -> list[int]:
        return self._tokenizer.encode(text, add_special_tokens=False, verbose=False)

    def decode_tokens(self, tokens: Sequence[int]) -> str:
        return self._tokenizer.decode(
            list(tokens), skip_special_tokens=True, clean_up_tokenization_spaces=False
        )

    def get_token_bytes(self, token: int) -> bytes:
        if token not in self._token_bytes:
            self._token_bytes[token] = self._compute_token_bytes(token)
        return self._token_bytes[token]

    def is_byte_fallback(self, token: int) -> bool:
        return _BYTE_FALLBACK_PATTERN.fullmatch(self._get_piece(token)) is not None

    def _get_piece(self, token: int) -> str:
        # An embedding matrix may have more rows than the vocabulary has entries.
        return self._tokenizer.convert_ids_to_tokens(token) or ""

    def _compute_token_bytes(self, token: int) -> bytes:
        piece = self._get_piece(token)
        if piece in self._special_texts:
            return piece.encode()
        if match := _BYTE_FALLBACK_PATTERN.fullmatch(piece):
            return bytes.fromhex(match[1])
        text = decode_continuation(self, [token])
        if "\N{REPLACEMENT CHARACTER}" in text and set(piece) <= _BYTES_BY_CHARACTER.keys():
            return bytes(_BYTES_BY_CHARACTER[character] for character in piece)
        return text.encode()


def _read_processor_template(directory: Path) -> str | None:
    """A multimodal checkpoint may have its chat template only in its processor's file."""
    path = directory / "chat_template.json"
    if not path.exists():
        return None
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, str]).get("chat_template")
    except msgspec.DecodeError as error:
        raise ConfigurationError(f"{path.resolve()} is not a chat template: {error}") from None


def load_pretrained_model(
    spec: ModelSpec, model_directory: str | None, device: torch.device
) -> tuple[Any, PretrainedTokenizer]:
    directory = find_model_directory(spec, model_directory)
    remedy = ""
    if model_directory is not None:
        remedy = f"copy the files of {spec.name} to {Path(model_directory, Path(spec.name).name)}"
    change_times = _read_change_times(directory, spec)
    verify_file_hashes(directory, spec.file_hashes, remedy)
    loaded = load_checkpoint(spec, directory, device)
    if _read_change_times(directory, spec) != change_times:
        raise ConfigurationError(f"the base model in {directory} changed while it was loaded")
    return loaded


def _read_change_times(directory: Path, spec: ModelSpec) -> list[int]:
    paths = (directory / name for name in spec.file_hashes)
    return [path.stat().st_ctime_ns for path in paths if path.exists()]


def list_tokenizer_files(directory: Path) -> list[str]:
    """Return the names under which the tokenizer's class looks for its files."""
    try:
        tokenizer = AutoTokenizer.from_pretrained(directory, trust_remote_code=False)
    except (OSError, TypeError, ValueError):
        # Loading the checkpoint reports the cause.
        return []
    return list(tokenizer.vocab_files_names.values())


def load_tokenizer(spec: ModelSpec, directory: Path) -> PretrainedTokenizer:
    """Return the tokenizer that `load_checkpoint` does, without reading the weights."""
    with link_pinned_files(directory, spec.file_hashes) as pinned_directory:
        if (pinned_directory / "generation_config.json").exists():
            generation_config = GenerationConfig.from_pretrained(pinned_directory)
        else:
            config = AutoConfig.from_pretrained(pinned_directory, trust_remote_code=False)
            generation_config = GenerationConfig.from_model_config(config)
        return PretrainedTokenizer(
            pinned_directory, generation_config.eos_token_id, spec.template_date
        )


def load_checkpoint(
    spec: ModelSpec, directory: Path, device: torch.device
) -> tuple[Any, PretrainedTokenizer]:
    """Raise a ConfigurationError unless the pinned files in `directory` determine every weight."""
    with link_pinned_files(directory, spec.file_hashes) as pinned_directory:
        return _load_directory(spec, pinned_directory, device)


def _load_directory(
    spec: ModelSpec, directory: Path, device: torch.device
) -> tuple[Any, PretrainedTokenizer]:
    disable_hub_kernels()
    config = AutoConfig.from_pretrained(directory, trust_remote_code=False)
    if get_quantization_method(config) in DEQUANTIZED_METHODS:
        _get_quantization_options(config)["dequantize"] = True
    model, loading_info = _select_model_class(config).from_pretrained(
        directory,
        config=config,
        use_safetensors=True,
        trust_remote_code=False,
        output_loading_info=True,
        # Reports a mismatch in `loading_info`, instead of an exception that names no tensor.
        ignore_mismatched_sizes=True,
        # Such a checkpoint's scales are not among the tensors that are copied below.
        disable_mmap=get_quantization_method(config) == "bitsandbytes" or None,
        **_create_dtype_options(spec, device),
    )
    names = sorted(
        [*loading_info["missing_keys"], *(item[0] for item in loading_info["mismatched_keys"])]
    )
    if names:
        raise ConfigurationError(
            f"the checkpoint of {spec.name} is incomplete: {len(names)} tensors of "
            f"{type(model).__name__} are missing or have another shape, such as "
            f"{', '.join(names[:3])}. Each site would fill them with different random values"
        )
    # A tensor can be a memory map of its file, and would change when that file is overwritten.
    for tensor in (*model.parameters(), *model.buffers()):
        if tensor.device.type == "cpu":
            tensor.data = tensor.data.to(device, copy=True)
    for layer in model.modules():
        # In evaluation mode on some CPUs, a 4-bit layer would repack its weights for a kernel
        # that has no backward pass.
        if hasattr(layer, "support_avx512bf16_for_cpu"):
            layer.support_avx512bf16_for_cpu = False
    stop_tokens = model.generation_config.eos_token_id
    return model.eval(), PretrainedTokenizer(directory, stop_tokens, spec.template_date)


def get_quantization_method(config: Any) -> str | None:
    """Return the method with which the checkpoint's publisher has quantized it."""
    options = _get_quantization_options(config)
    # Early checkpoints of bitsandbytes name no method.
    return options.get("quant_method", "bitsandbytes") if options else None


def _get_quantization_options(config: Any) -> dict[str, Any]:
    parts = (config, config.get_text_config())
    return next(filter(None, (getattr(part, "quantization_config", None) for part in parts)), {})


def _select_model_class(config: Any) -> Any:
    """Load a multimodal checkpoint whole, so that adapter keys have the prefixes that vLLM uses."""
    if getattr(config, "is_encoder_decoder", False):
        raise ValueError(f"{config.model_type} is an encoder-decoder architecture")
    is_multimodal = type(config) in MODEL_FOR_IMAGE_TEXT_TO_TEXT_MAPPING
    if is_multimodal and config.get_text_config() is not config:
        return AutoModelForImageTextToText
    return AutoModelForCausalLM


def _create_dtype_options(spec: ModelSpec, device: torch.device) -> dict[str, Any]:
    if spec.dtype != "nf4":
        return {"dtype": spec.dtype}
    if importlib.util.find_spec("bitsandbytes") is None:
        raise ConfigurationError(
            "dtype nf4 needs the package bitsandbytes; install parallax-walk[nf4]"
        )
    quantization = BitsAndBytesConfig.from_dict(dict(NF4_OPTIONS))
    # Each tensor is quantized as it reaches the device, which never holds the 16-bit model.
    return {"dtype": "bfloat16", "quantization_config": quantization, "device_map": {"": device}}
