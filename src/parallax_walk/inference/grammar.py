"""Restricts a completion to the JSON texts that a schema accepts."""

import functools
import json
from typing import Any

import llguidance
import torch

from parallax_walk.errors import ConfigurationError
from parallax_walk.inference.schema_validation import check_text, create_validator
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
# llguidance's own formats allow year 0, 29 February of every year, and second 60 of every minute.
_LEAP_YEAR = "(..(0[48]|[2468][048]|[13579][26])|(0[48]|[2468][048]|[13579][26])00)"
_YEAR = "([1-9]...|0[1-9]..|00[1-9].|000[1-9])"
_DATE = f"({_YEAR}-(0[13-9]-..|1.-..|02-[01].|02-2[0-8])|{_LEAP_YEAR}-02-29)"
_FORMAT_PATTERNS = {
    "date": f"^{_DATE}",
    "time": "^..:..:[0-5]",
    "date-time": f"^{_DATE}...:..:[0-5]",
}
# The keywords that llguidance supports, and whose value holds schemas by name, or else directly.
_SCHEMA_MAP_KEYWORDS = ("properties", "patternProperties", "$defs", "definitions")
_SCHEMA_KEYWORDS = (
    *("items", "prefixItems", "additionalItems", "additionalProperties"),
    *("allOf", "anyOf", "oneOf"),
)


class SchemaConstraint:
    """Raises ConfigurationError if the schema is unsupported or too complex."""

    def __init__(self, schema: str, model: AdapterModel) -> None:
        try:
            parsed = json.loads(schema, object_hook=_check_constants)
            _restrict_formats(parsed)
            grammar = llguidance.LLMatcher.grammar_from_json_schema(
                json.dumps(parsed), overrides=_JSON_OPTIONS
            )
            self._validator = create_validator(schema)
        except (ValueError, RecursionError) as error:
            raise _create_schema_error(str(error)) from None
        self._matcher = llguidance.LLMatcher(_load_vocabulary(model), grammar, log_level=0)
        self._row_count = len(model.module.get_output_embeddings().weight)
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

    def check_text(self, text: str) -> None:
        """Raise ConfigurationError unless the complete `text` satisfies the schema."""
        check_text(self._validator, text)

    def _compute_mask(self) -> None:
        bias = self._matcher.compute_logit_bias()[: self._row_count]
        if self._matcher.is_error():
            raise _create_schema_error(self._matcher.get_error())
        self._is_forbidden = torch.frombuffer(bytearray(bias), dtype=torch.uint8) == 0


def _restrict_formats(schema: Any) -> None:
    """Add a pattern to each date and time, so that the model cannot write an impossible one."""
    if isinstance(schema, list):
        for item in schema:
            _restrict_formats(item)
    elif isinstance(schema, dict):
        for keyword, value in schema.items():
            if keyword in _SCHEMA_KEYWORDS:
                _restrict_formats(value)
            elif keyword in _SCHEMA_MAP_KEYWORDS and isinstance(value, dict):
                _restrict_formats(list(value.values()))
        pattern = _FORMAT_PATTERNS.get(str(schema.get("format")))
        if pattern and isinstance(schema.setdefault("allOf", []), list):
            schema["allOf"].append({"pattern": pattern})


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
            # A tokenizer can have tokens without a row, such as Gemma 3 1B's token for images.
            n_vocab=max(len(model.module.get_output_embeddings().weight), tokenizer.token_count),
            eos_token=sorted(tokenizer.stop_tokens),
            slices=llguidance.LLTokenizer.json_slices(),
        )
    except ValueError as error:
        message = f"this model's tokenizer does not support response_format: {str(error)[:200]}"
        raise ConfigurationError(message) from None
