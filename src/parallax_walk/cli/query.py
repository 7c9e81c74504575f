"""`parallax query`: complete a prompt with the newest version."""

import json
import sys
from pathlib import Path
from typing import Annotated, Any

import typer

from parallax_walk.cli import api_options as options
from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.wire import DEFAULT_TIMEOUT_S

DEFAULT_MAX_TOKENS = 64


def query_model(
    prompt: Annotated[str, typer.Argument(help="The text to continue, or - for standard input.")],
    max_tokens: Annotated[
        int | None,
        typer.Option(min=1, help="Most tokens to generate.", show_default="64; 1024 with --schema"),
    ] = None,
    temperature: Annotated[float, typer.Option(min=0, max=2, help="0 is greedy decoding.")] = 0.0,
    seed: Annotated[int | None, typer.Option(help="Seed for sampling.")] = None,
    is_chat: Annotated[bool, typer.Option("--chat", help="Send it as a user message.")] = False,
    schema_path: Annotated[
        Path | None,
        typer.Option("--schema", exists=True, dir_okay=False, help="A JSON schema for the answer."),
    ] = None,
    disables_reasoning: Annotated[
        bool, typer.Option("--no-reasoning", help="With --chat: answer without a reasoning block.")
    ] = False,
    step: options.StepOption = None,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0.1, max=86_400, help="Seconds to wait for each site.")
    ] = DEFAULT_TIMEOUT_S,
    urls: options.UrlOption = None,
    api_key: options.ApiKeyOption = None,
    ca_file: options.CaFileOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Complete a prompt. The answer never comes from an older version than an earlier one did."""
    if prompt == "-":
        prompt = read_prompt()
    max_tokens = max_tokens or (None if schema_path else DEFAULT_MAX_TOKENS)
    parameters: dict[str, Any] = {
        "max_tokens": max_tokens,
        "temperature": temperature,
        "seed": seed,
    }
    if schema_path is not None:
        schema = {"schema": read_schema(schema_path)}
        parameters["response_format"] = {"type": "json_schema", "json_schema": schema}
    if disables_reasoning:
        if not is_chat:
            raise ConfigurationError("--no-reasoning needs --chat")
        parameters["reasoning_effort"] = "none"
    with options.create_client(urls, api_key, ca_file, timeout_s) as client:
        if is_chat:
            answer = client.chat([{"role": "user", "content": prompt}], step=step, **parameters)
        else:
            answer = client.complete(prompt, step=step, **parameters)
    if as_json:
        options.print_json(answer)
        return
    options.print_text(answer.text)
    typer.echo(f"[step {answer.step}, weights {answer.weights_hash[:12]}, {answer.url}]", err=True)
    if schema_path and answer.finish_reason == "length":
        raise ConfigurationError("the JSON is incomplete; raise --max-tokens, or bound the schema")


def read_schema(path: Path) -> object:
    try:
        return json.loads(path.read_bytes())
    except (ValueError, RecursionError) as error:
        raise ConfigurationError(f"{path} is not JSON: {error}") from None


def read_prompt() -> str:
    """Return standard input without a byte-order mark, CRLF line ends or the final newline."""
    try:
        text = sys.stdin.buffer.read().decode("utf-8-sig")
    except UnicodeDecodeError:
        raise ConfigurationError("standard input is not UTF-8 text") from None
    return text.replace("\r\n", "\n").removesuffix("\n")
