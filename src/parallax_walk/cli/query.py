"""`parallax query`: complete a prompt with the newest version."""

import sys
from typing import Annotated

import typer

from parallax_walk.cli import api_options as options
from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.wire import DEFAULT_TIMEOUT_S


def query_model(
    prompt: Annotated[str, typer.Argument(help="The text to continue, or - for standard input.")],
    max_tokens: Annotated[int, typer.Option(min=1, help="Most tokens to generate.")] = 64,
    temperature: Annotated[float, typer.Option(min=0, max=2, help="0 is greedy decoding.")] = 0.0,
    seed: Annotated[int | None, typer.Option(help="Seed for sampling.")] = None,
    is_chat: Annotated[bool, typer.Option("--chat", help="Send it as a user message.")] = False,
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
    parameters = {"max_tokens": max_tokens, "temperature": temperature, "seed": seed}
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


def read_prompt() -> str:
    """Return standard input without a byte-order mark, CRLF line ends or the final newline."""
    try:
        text = sys.stdin.buffer.read().decode("utf-8-sig")
    except UnicodeDecodeError:
        raise ConfigurationError("standard input is not UTF-8 text") from None
    return text.replace("\r\n", "\n").removesuffix("\n")
