"""Restricts a completion to the JSON texts that a schema accepts."""

import functools
import json
from typing import Any

import llguidance
import torch

from parallax_walk.errors import ConfigurationError
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.pretrained import PretrainedTokenizer
from parallax_walk.model.tokenizer import ByteTokenizer

# These take precedence over a schema's own `x-guidance`.
_JSON_OPTIONS: Any = {
    # With free whitespace, a small model can fill `max_tokens` with it.
    "whitespace_flexible": False,
    "whitespace_pattern": None,
    "item_separator": ", ?",
    "key_separator": ": ?",
    # Either would let through a text that the schema rejects.
    "lenient": False,
    "coerce_one_of": False,
}


class SchemaConstraint:
    """Raises ConfigurationError if the schema is unsupported or too complex."""

    def __init__(self, schema: str, model: AdapterModel) -> None:
        try:
            json.loads(schema, object_hook=_check_constants)
            grammar = llguidance.LLMatcher.grammar_from_json_schema(schema, overrides=_JSON_OPTIONS)
        except (ValueError, RecursionError) as error:
            raise _create_schema_error(str(error)) from None
        self._matcher = llguidance.LLMatcher(_load_vocabulary(model), grammar, log_level=0)
        self._compute_mask()

    def mask_scores(self, scores: torch.Tensor) -> None:
        scores.masked_fill_(self._is_forbidden.to(scores.device), -torch.inf)

    def consume_token(self, token: int) -> bool:
        """Return whether the text is complete."""
        self._matcher.consume_token(token)
        if self._matcher.is_stopped() and not self._matcher.is_error():
            return True
        self._compute_mask()
        return False

    def _compute_mask(self) -> None:
        bias = self._matcher.compute_logit_bias()
        if self._matcher.is_error():
            raise _create_schema_error(self._matcher.get_error())
        self._is_forbidden = torch.frombuffer(bytearray(bias), dtype=torch.uint8) == 0


def _check_constants(schema: dict[str, Any]) -> dict[str, Any]:
    """llguidance would round a large integer, and generate a value that the schema rejects."""
    values = [schema.get("const"), schema.get("enum")]
    while values:
        value = values.pop()
        if isinstance(value, list | dict):
            values.extend(value.values() if isinstance(value, dict) else value)
        elif isinstance(value, int) and abs(value) > 2**53:
            raise ValueError(f"the constant {value} exceeds 2^53; write it as a string")
    return schema


def _create_schema_error(cause: str) -> ConfigurationError:
    # The further lines are a dump of the parser, and the advice names a fixed option.
    cause = cause.partition("\n")[0].partition(" Enable '")[0]
    return ConfigurationError(f"response_format has an unsupported schema: {cause[:300]}")


class _ByteVocabulary:
    """The built-in tokenizer, with the attributes that llguidance.TokenizerWrapper reads."""

    def __init__(self, tokenizer: ByteTokenizer) -> None:
        [self.bos_token_id], [self.eos_token_id] = tokenizer.start_tokens, tokenizer.end_tokens
        self.special_token_ids = sorted(tokenizer.stop_tokens)
        self.tokens = list(map(tokenizer.get_token_bytes, range(tokenizer.VOCABULARY_SIZE)))

    def __call__(self, text: bytes) -> list[int]:
        return list(text)


@functools.lru_cache(maxsize=1)
def _load_vocabulary(model: AdapterModel) -> llguidance.LLTokenizer:
    tokenizer = model.tokenizer
    if not isinstance(tokenizer, PretrainedTokenizer):
        return llguidance.LLTokenizer(llguidance.TokenizerWrapper(_ByteVocabulary(ByteTokenizer())))
    try:
        return llguidance.LLTokenizer(
            tokenizer.serialize_backend(),
            n_vocab=len(model.module.get_output_embeddings().weight),
            eos_token=sorted(tokenizer.stop_tokens),
            slices=llguidance.LLTokenizer.json_slices(),
        )
    except ValueError as error:
        message = f"this model's tokenizer does not support response_format: {str(error)[:200]}"
        raise ConfigurationError(message) from None
