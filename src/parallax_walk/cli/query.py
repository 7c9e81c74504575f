"""`parallax query`: complete a prompt, or a file of prompts, with the newest version."""

import json
import sys
import time
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from parallax_walk.cli import api_options as options
from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.wire import DEFAULT_TIMEOUT_S

if TYPE_CHECKING:
    from parallax_walk.serving.bulk_jobs import BulkJob

DEFAULT_MAX_TOKENS = 64
# A prompt also waits for the job's earlier ones.
BULK_TIMEOUT_S = 1200.0
# A JSON string can hold these control characters, for which `print_text` has no valid escape.
_JSON_ESCAPES = {code: f"\\u{code:04x}" for code in range(127, 160)}


def query_model(
    prompt: Annotated[
        str | None, typer.Argument(help="The text to continue, or - for standard input.")
    ] = None,
    input_path: Annotated[
        Path | None,
        typer.Option("--input", exists=True, dir_okay=False, help="Prompts: .jsonl, .csv or .txt."),
    ] = None,
    output_path: Annotated[
        Path | None,
        typer.Option("--output", "-o", dir_okay=False, help="Their answers. A rerun resumes it."),
    ] = None,
    concurrency: Annotated[
        int, typer.Option(min=1, max=256, help="Prompts of --input that are sent at a time.")
    ] = 32,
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
        float | None,
        typer.Option(
            "--timeout",
            min=0.1,
            max=86_400,
            help="Seconds to wait for each site.",
            show_default="120; 1200 with --input",
        ),
    ] = None,
    urls: options.UrlOption = None,
    api_key: options.ApiKeyOption = None,
    ca_file: options.CaFileOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Complete a prompt. The answer never comes from an older version than an earlier one did."""
    if (prompt is None) == (input_path is None) or (input_path is None) != (output_path is None):
        raise ConfigurationError("give either a prompt, or --input and --output")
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
    timeout_s = timeout_s or (BULK_TIMEOUT_S if input_path else DEFAULT_TIMEOUT_S)
    with options.create_client(urls, api_key, ca_file, timeout_s) as client:
        if input_path and output_path:
            from parallax_walk.serving.bulk_jobs import BulkJob, read_prompts

            prompts = read_prompts(input_path)
            job = BulkJob(client, prompts, output_path, is_chat, parameters, print_warning)
            print_progress(job, job.answer_prompts(step, concurrency), len(prompts))
            return print_summary(job, schema_path is not None, as_json)
        assert prompt is not None
        if is_chat:
            answer = client.chat([{"role": "user", "content": prompt}], step=step, **parameters)
        else:
            answer = client.complete(prompt, step=step, **parameters)
    if as_json:
        options.print_json(answer)
    else:
        options.print_text(answer.text.translate(_JSON_ESCAPES) if schema_path else answer.text)
        version = f"run {answer.run}, step {answer.step}, weights {answer.weights_hash[:12]}"
        typer.echo(f"[{version}, {answer.url}]", err=True)
    if schema_path and answer.finish_reason == "length":
        message = "the JSON is incomplete; raise --max-tokens, or bound the schema"
        if not as_json:
            raise ConfigurationError(message)
        # Standard output already has its one JSON document.
        options.print_text(f"error: {message}", err=True)
        raise typer.Exit(1)


def print_warning(message: str) -> None:
    options.print_text(f"warning: {message}; retrying", err=True)


def print_progress(job: "BulkJob", rows: Iterator[None], total_count: int) -> None:
    """Update one line of a terminal, or add a line to a log every 10 s."""
    start_time, is_terminal, printed_s = time.monotonic(), sys.stderr.isatty(), 0.0
    for new_count, _ in enumerate(rows, 1):
        elapsed_s, remaining_count = time.monotonic() - start_time, total_count - job.row_count
        if elapsed_s - printed_s >= (0.2 if is_terminal else 10) or not remaining_count:
            printed_s = elapsed_s
            remaining = timedelta(seconds=round(remaining_count * elapsed_s / new_count))
            line = f"{job.row_count:,} of {total_count:,} prompts, {remaining} left"
            ending = "    \r" if is_terminal and remaining_count else "\n"
            typer.echo(line + ending, nl=False, err=True)


def print_summary(job: "BulkJob", needs_whole_texts: bool, as_json: bool) -> None:
    assert job.version is not None
    counts = {"rows": job.row_count, "errors": job.error_count, "truncated": job.truncated_count}
    if as_json:
        options.print_json({"step": job.version[0], **counts})
    else:
        options.print_text(
            f"{job.row_count:,} rows from step {job.version[0]}: {job.error_count:,} failed, "
            f"{job.truncated_count:,} cut off at --max-tokens"
        )
    if job.error_count or (needs_whole_texts and job.truncated_count):
        raise typer.Exit(1)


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
