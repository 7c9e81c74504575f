"""The options and the output helpers of the commands that call a node's HTTP API."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from parallax_walk.serving.wire import DEFAULT_TIMEOUT_S, DEFAULT_URL

if TYPE_CHECKING:
    from parallax_walk.serving.client import Client

UrlOption = Annotated[
    list[str] | None,
    typer.Option(
        "--url",
        envvar="PARALLAX_URL",
        show_default=DEFAULT_URL,
        help="A node's API. Repeat the option to fail over between sites.",
    ),
]
ApiKeyOption = Annotated[
    str | None,
    typer.Option(
        "--api-key",
        envvar="PARALLAX_API_KEY",
        help="Prefer the environment variable: other users can see command lines.",
    ),
]
CaFileOption = Annotated[
    Path | None,
    typer.Option(
        "--ca-file",
        envvar="PARALLAX_CA_FILE",
        exists=True,
        dir_okay=False,
        help="CA certificate for https URLs. Default: the system's trust store.",
    ),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print the result as JSON.")]
StepOption = Annotated[
    int | None, typer.Option("--step", min=0, help="Pin the version at this step.")
]

# Terminals execute control characters, and text from a model or a peer can hold any.
_CONTROL_ESCAPES = {
    code: f"\\x{code:02x}" for code in (*range(32), *range(127, 160)) if chr(code) not in "\n\t"
}


def create_client(
    urls: list[str] | None,
    api_key: str | None,
    ca_file: Path | None,
    timeout_s: float = DEFAULT_TIMEOUT_S,
) -> "Client":
    from parallax_walk.serving.client import Client

    return Client(urls or DEFAULT_URL, api_key, ca_file, timeout_s=timeout_s)


def print_json(value: object) -> None:
    typer.echo(msgspec.json.format(msgspec.json.encode(value)))


def format_table(rows: list[tuple[str, ...]]) -> str:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def print_table(rows: list[tuple[str, ...]]) -> None:
    print_text(format_table(rows))


def print_text(text: str, err: bool = False) -> None:
    typer.echo(text.replace("\r\n", "\n").translate(_CONTROL_ESCAPES), err=err)
