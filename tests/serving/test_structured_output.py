"""`response_format` and the switch for reasoning, through the HTTP API."""

import datetime
import json
import warnings
from typing import Annotated, Literal

import pytest
from openai import BadRequestError, OpenAI
from pydantic import BaseModel, Field
from typer.testing import CliRunner

from parallax_walk.cli.app import app
from parallax_walk.errors import ConfigurationError
from parallax_walk.inference.types import GenerationChunk

MESSAGES = [{"role": "user", "content": "Dose?"}]


class Dose(BaseModel):
    drug: Annotated[str, Field(max_length=6)]
    mg: Annotated[int, Field(ge=1, le=500)]
    route: Literal["oral", "intravenös"]


class Prescription(BaseModel):
    doses: Annotated[list[Dose], Field(min_length=1, max_length=2)]
    start: datetime.date | None


def create_format(schema):
    return {"type": "json_schema", "json_schema": {"name": "name", "schema": schema}}


def test_clients_get_valid_objects_from_a_random_model(start_server, tmp_path):
    server = start_server(uses_worker=True)
    chat = OpenAI(base_url=f"{server.url}/v1", api_key="unused").chat.completions
    options = {"model": "parallax", "messages": MESSAGES}
    choices = chat.parse(**options, response_format=Prescription, n=3, seed=1).choices
    assert len({choice.message.parsed.model_dump_json() for choice in choices}) == 3
    with warnings.catch_warnings(action="ignore"):
        chat.create(model="parallax", messages=[*MESSAGES, choices[0].message], max_tokens=1)
    with chat.stream(**options, response_format=Dose, temperature=0) as stream:
        assert isinstance(stream.get_final_completion().choices[0].message.parsed, Dose)
    [choice] = chat.create(**options, response_format={"type": "json_object"}, max_tokens=1).choices
    assert (choice.message.content, choice.finish_reason) == ("{", "length")
    with pytest.raises(BadRequestError, match="uniqueItems"):
        chat.create(**options, response_format=create_format({"uniqueItems": True}))

    (tmp_path / "schema").write_text(json.dumps(Dose.model_json_schema()), "utf-8-sig")
    command = ["query", "Dose:", "--url", server.url, "--schema", str(tmp_path / "schema")]
    assert Dose.model_validate_json(CliRunner().invoke(app, command).stdout).mg >= 1
    with pytest.raises(ConfigurationError, match="incomplete"):
        CliRunner().invoke(app, [*command, "--max-tokens", "5"], catch_exceptions=False)
    result = CliRunner().invoke(app, [*command, "--max-tokens", "5", "--json"])
    assert result.exit_code == 1 and "incomplete" in result.stderr
    assert json.loads(result.stdout)["finish_reason"] == "length"

    # Only the second step shows that no text can satisfy this schema.
    cycle = create_format(
        {
            "type": "array",
            "minItems": 1,
            "items": {"$ref": "#/$defs/a"},
            "$defs": {"a": {"$ref": "#/$defs/a"}},
        }
    )
    assert server.post_completion(response_format=cycle).status == 400


def test_violation_fails_the_answer_the_stream_and_only_its_row(start_server, tmp_path):
    server = start_server(uses_worker=True)
    # The grammar rounds these bounds to one number below them.
    schema = {"type": "integer", "minimum": 10**17 + 1, "maximum": 10**17 + 2}
    fields = {"response_format": create_format(schema), "temperature": 0}
    response = server.post_completion(**fields)
    assert response.status == 400 and "#/minimum" in response.json()["error"]["message"]
    stream = server.post_completion(**fields, stream=True).data
    assert b"#/minimum" in stream and b'"stop"' not in stream and b"[DONE]" not in stream
    (tmp_path / "schema").write_text(json.dumps(schema))
    (tmp_path / "in.txt").write_text("a\n")
    command = ["query", "--url", server.url, "--schema", str(tmp_path / "schema")]
    paths = ["--input", str(tmp_path / "in.txt"), "--output", str(tmp_path / "out")]
    with pytest.raises(ConfigurationError, match="#/minimum"):
        CliRunner().invoke(app, [*command, "a"], catch_exceptions=False)
    assert CliRunner().invoke(app, [*command, *paths]).exit_code == 1
    assert "#/minimum" in json.loads((tmp_path / "out").read_text())["error"]


def test_printed_json_keeps_its_control_characters(start_server, tmp_path):
    server, value = start_server(), "\x7f\x80\x9f"

    async def generate(weights, request):
        yield GenerationChunk(json.dumps(value, ensure_ascii=False), "stop", 1, 1)

    server.inference.generate = generate
    (tmp_path / "schema").write_text("{}")
    command = ["query", "a", "--url", server.url, "--schema", str(tmp_path / "schema")]
    output = CliRunner().invoke(app, command).stdout
    assert output.isascii() and json.loads(output) == value


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, None),
        ({"chat_template_kwargs": {"enable_thinking": False}}, False),
        ({"chat_template_kwargs": {"thinking": True}}, True),
        ({"reasoning_effort": "none"}, False),
        ({"response_format": {"type": "json_object"}}, False),
    ],
)
def test_reasoning_switch_reaches_the_worker(start_server, fields, expected):
    server = start_server()
    server.send_request("POST", "/v1/chat/completions", json={"messages": MESSAGES, **fields})
    assert server.inference.requests[0].uses_reasoning is expected


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"response_format": create_format({"enum": list(range(20_000))})}, "above the limit"),
        ({"response_format": {"type": "json_schema"}}, "needs json_schema"),
        ({"response_format": {"type": "json_object", "schema": {}}}, "unknown field `schema`"),
        ({"response_format": {"type": "json_object"}, "stop": "}"}, "stop could cut"),
        ({"chat_template_kwargs": {"chat_template": "{{ 1 }}"}}, "unknown field"),
        ({"chat_template_kwargs": {"thinking": True}, "reasoning_effort": "none"}, "turns it off"),
        ({"reasoning_effort": "high"}, "reasoning_effort"),
    ],
)
def test_invalid_request_never_reaches_the_worker(start_server, fields, message):
    server = start_server()
    body = {"messages": MESSAGES, **fields}
    response = server.send_request("POST", "/v1/chat/completions", json=body)
    assert (response.status, server.inference.requests) == (400, [])
    assert message in response.json()["error"]["message"]
