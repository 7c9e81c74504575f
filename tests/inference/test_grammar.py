"""Constrained decoding and the switch for reasoning, with a pretrained tokenizer."""

import json
import re

import pytest

from parallax_walk.errors import ConfigurationError
from parallax_walk.inference.completion import Completion
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.pretrained import PretrainedTokenizer
from parallax_walk.model.spec import create_model_spec
from parallax_walk.training.replay import load_model
from tests.inference.generation_helpers import generate_chunks, join_text
from tests.model.checkpoints import CHAT_TEMPLATE, create_tokenizer, save_model

CODE_SCHEMA = {"type": "string", "pattern": "^[A-Zé][0-9]{2}$"}


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    # The output layer has more rows than the tokenizer has tokens, as in Qwen.
    directory = save_model(tmp_path_factory.mktemp("model"), "llama", vocab_size=320)
    return load_model(create_model_spec(directory, rank=2))


def create_request(schema, **options):
    text = None if schema is None else json.dumps(schema)
    return GenerationRequest("the patient", max_tokens=40, json_schema=text, **options)


def test_each_row_of_a_batch_follows_its_own_schema(model):
    plain = create_request(None, temperature=0)
    impossible = {"type": "array", "minItems": 1, "items": {"$ref": "#/$defs/a"}}
    impossible["$defs"] = {"a": {"$ref": "#/$defs/a"}}
    schemas = [CODE_SCHEMA, {"type": "integer", "minimum": 1, "maximum": 20}] * 8
    requests = [
        create_request(schema, seed=index, allows_shared_batch=True)
        for index, schema in enumerate([*schemas, impossible])
    ]
    *answers, failed, unconstrained = generate_chunks(model, [*requests, plain])
    values = [json.loads(join_text(chunks)) for chunks in answers]
    assert all(re.fullmatch(CODE_SCHEMA["pattern"], value) for value in values[::2])
    assert set(values[1::2]) <= set(range(1, 21))
    assert {chunks[-1].finish_reason for chunks in answers} == {"stop"}
    assert not any(chunk.finish_reason for chunk in failed)
    assert unconstrained == generate_chunks(model, [plain])[0]


@pytest.mark.parametrize(
    "schema",
    [
        {"not": {"type": "string"}},
        {"type": "array", "uniqueItems": True, "x-guidance": {"lenient": True}},
        {"type": "string", "format": "icd-code"},
        {"type": "integer", "minimum": 3, "maximum": 2},
        {"$ref": "other.json"},
        {"properties": {"code": {"enum": [1, 999000011000000103]}}},
        {"const": {"codes": [-(2**53) - 1]}},
        {"$ref": "#"},
        {
            "allOf": [
                {"anyOf": [{"required": [f"a{i}"]}, {"required": [f"b{i}"]}]} for i in range(30)
            ]
        },
    ],
)
def test_schema_that_cannot_be_enforced_is_refused(model, schema):
    with pytest.raises(ConfigurationError, match="unsupported schema"):
        Completion(0, b"", create_request(schema), model)


@pytest.mark.parametrize(
    ("suffix", "default_end", "disabled_end"),
    [
        ("", "]", "]"),
        ("{% if enable_thinking is false %}<think></think>{% endif %}", "]", "]<think></think>"),
        ("{% if thinking is false %}direct{% endif %}", "]", "]direct"),
        ("<think>", "]<think>", "]<think></think>"),
    ],
)
def test_reasoning_is_turned_off_in_the_prompt(tmp_path, suffix, default_end, disabled_end):
    saved = create_tokenizer()
    saved.chat_template = CHAT_TEMPLATE + suffix
    saved.save_pretrained(tmp_path)
    tokenizer, messages = PretrainedTokenizer(tmp_path, None), [ChatMessage("user", "a")]
    for uses_reasoning, end in ((None, default_end), (True, default_end), (False, disabled_end)):
        prompt = tokenizer.decode_tokens(tokenizer.encode_chat(messages, uses_reasoning))
        assert prompt == f"[user]a[assistant{end}"
