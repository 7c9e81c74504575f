"""A text that ends with `stop` satisfies its schema, also where the grammar allows more."""

import calendar
import json
import re
from datetime import date, datetime, time

import pytest

from parallax_walk.errors import ConfigurationError
from parallax_walk.inference.completion import Completion
from parallax_walk.inference.grammar import SchemaConstraint
from parallax_walk.inference.schema_validation import check_text, create_validator
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model.spec import create_model_spec, create_tiny_model_spec
from parallax_walk.training.replay import load_model
from tests.inference.generation_helpers import generate_chunks, join_text
from tests.model.checkpoints import create_tokenizer, save_model

NULL_MAP = {"type": "object", "additionalProperties": {"type": "null"}}


@pytest.fixture(scope="module")
def model():
    return load_model(create_tiny_model_spec(0.05))


def finish_text(model, schema, text):
    """Force the tokens of `text`, and return the finish reason."""
    request = GenerationRequest("a", max_tokens=200, json_schema=json.dumps(schema))
    completion = Completion(0, b"", request, model)
    for token in [*text.encode(), *model.tokenizer.end_tokens]:
        if reason := completion.append_token(token).finish_reason:
            return reason


def sample_values(model, schema, count=32):
    options = {"json_schema": json.dumps(schema), "max_tokens": 60, "allows_shared_batch": True}
    requests = [GenerationRequest("a", seed=seed, **options) for seed in range(count)]
    answers = generate_chunks(model, requests)
    assert {chunks[-1].finish_reason for chunks in answers} == {"stop"}
    return [json.loads(join_text(chunks)) for chunks in answers]


@pytest.mark.parametrize(
    ("schema", "valid_text", "invalid_text"),
    [
        ({"type": "string", "pattern": '^[^"]+$'}, '"a"', r'"a\""'),
        (NULL_MAP | {"minProperties": 2}, '{"a":null,"b":null}', '{"a":null,"a":null}'),
        ({"type": "object"}, '{"a":{"a":1}}', '{"a":{"b":1,"b":2}}'),
        ({"type": "integer", "minimum": 10**17 + 1}, str(10**17 + 1), str(10**17)),
        ({"type": "string", "format": "date"}, '"2024-02-29"', '"2023-02-29"'),
        ({"type": "string", "format": "time"}, '"10:15:59Z"', '"10:15:60Z"'),
    ],
)
def test_only_a_valid_text_finishes(model, schema, valid_text, invalid_text):
    assert finish_text(model, schema, valid_text) == "stop"
    with pytest.raises(ConfigurationError):
        finish_text(model, schema, invalid_text)
    with pytest.raises(ConfigurationError, match="the model's answer"):
        check_text(create_validator(json.dumps(schema)), invalid_text)


@pytest.mark.parametrize(
    ("name", "pattern", "parse_value"),
    [
        ("date", "^2023-02-2", date.fromisoformat),
        ("date", "^000[01]", date.fromisoformat),
        ("time", "^10:15:..Z$", time.fromisoformat),
        ("date-time", "^1900-02-2.T10:15:..Z$", datetime.fromisoformat),
    ],
)
def test_model_cannot_write_an_impossible_date(model, name, pattern, parse_value):
    item = {"type": "string", "format": name, "pattern": pattern}
    schema = {"properties": {"format": {"$ref": "#/$defs/a"}}, "$defs": {"a": {"anyOf": [item]}}}
    schema |= {"type": "object", "required": ["format"], "additionalProperties": False}
    assert len({parse_value(value["format"]) for value in sample_values(model, schema)}) > 1


def test_every_real_date_can_be_written(model):
    schema = {"type": "string", "format": "date"}
    days = [date(2023, month, calendar.monthrange(2023, month)[1]) for month in range(1, 13)]
    days += [date(year, 2, 29) for year in (4, 400, 1996, 2000, 2008, 2012, 2020)]
    assert {finish_text(model, schema, f'"{day}"') for day in days} == {"stop"}


@pytest.mark.parametrize(
    ("schema", "text"),
    [
        ({"type": "number", "multipleOf": 0.01, "maximum": 19.99}, "19.99"),
        ({"type": "integer", "maximum": 2**63 - 1}, "7"),
        ({"type": "integer", "minimum": 1, "exclusiveMinimum": True}, "2"),
        ({"type": "array", "items": [{"type": "null"}], "additionalItems": False}, "[null]"),
        ({"$schema": "http://json-schema.org/draft-07/schema#", "type": "null"}, "null"),
        ({"type": "string", "pattern": r"^(?i)(?P<unit>mg)\p{L}$"}, '"MGé"'),
        ({"type": "null", "description": None}, "null"),
        ({"const": {"format": "date"}}, '{"format":"date"}'),
        ({"oneOf": [{"type": "string", "format": "date"}, {"type": "null"}]}, "null"),
    ],
)
def test_valid_text_is_not_refused(model, schema, text):
    assert finish_text(model, schema, text) == "stop"


def test_validator_reads_no_other_document(tmp_path):
    (path := tmp_path / "other.json").write_text('{"type": "null"}')
    with pytest.raises(ValueError, match="another document"):
        create_validator(json.dumps({"$ref": path.as_uri()}))


def test_message_quotes_no_text():
    with pytest.raises(ConfigurationError) as error:
        check_text(create_validator(json.dumps(NULL_MAP)), '{"secret": "secret"}')
    assert re.search("#/additionalProperties/type", str(error.value))
    assert "secret" not in str(error.value)


def test_tokenizer_may_have_a_token_without_a_row(tmp_path):
    tokenizer = create_tokenizer()
    row_count = len(tokenizer)
    tokenizer.add_special_tokens({"additional_special_tokens": ["<image_soft_token>"]})
    directory = save_model(tmp_path, "llama", tokenizer=tokenizer, vocab_size=row_count)
    model = load_model(create_model_spec(directory, rank=2))
    SchemaConstraint("{}", model)
    assert set(sample_values(model, {"type": "boolean"}, 4)) <= {True, False}


def test_model_whose_layers_have_different_heads_generates(tmp_path):
    directory = save_model(tmp_path, "gemma4", global_head_dim=16)
    model = load_model(create_model_spec(directory, rank=2))
    [chunks] = generate_chunks(model, [GenerationRequest("the patient", max_tokens=2, seed=0)])
    assert chunks[-1].finish_reason is not None
