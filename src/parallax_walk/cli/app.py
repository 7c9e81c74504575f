"""Registers the commands and turns operating errors into short messages."""

import json
import sys

import typer

from parallax_walk.cli.data import data_app
from parallax_walk.errors import ParallaxError

app = typer.Typer(
    help="Peer-to-peer fine-tuning with one LoRA adapter that walks from site to site.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
app.add_typer(data_app, name="data")


def main() -> None:
    try:
        app()
    except (ParallaxError, OSError) as error:
        if "--json" in sys.argv:
            print(json.dumps({"error": str(error)}))
        else:
            print(f"error: {error}", file=sys.stderr)
        sys.exit(1)
