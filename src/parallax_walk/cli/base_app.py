"""The analyst's commands and the error handling, which both distributions have."""

import json
import sys
from importlib import metadata
from typing import Annotated

import typer
from typer.core import TyperGroup

from parallax_walk.cli.export import export_version
from parallax_walk.cli.query import query_model
from parallax_walk.cli.status import show_status
from parallax_walk.cli.verify import verify_directory
from parallax_walk.cli.versions import list_versions
from parallax_walk.errors import ParallaxError

SITE_DISTRIBUTION = "parallax-walk"


def create_app(distribution: str, group_type: type[TyperGroup] = TyperGroup) -> typer.Typer:
    app = typer.Typer(
        cls=group_type,
        help="Peer-to-peer fine-tuning with one LoRA adapter that walks from site to site.",
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
    )

    def print_release(is_requested: bool) -> None:
        if is_requested:
            typer.echo(f"{distribution} {metadata.version(distribution)}")
            raise typer.Exit

    @app.callback()
    def parse_global_options(
        shows_release: Annotated[
            bool,
            typer.Option("--version", callback=print_release, help="Print the installed release."),
        ] = False,
    ) -> None:
        pass

    app.command("query")(query_model)
    app.command("status")(show_status)
    app.command("versions")(list_versions)
    app.command("export")(export_version)
    app.command("verify")(verify_directory)
    return app


def format_error(error: Exception) -> str:
    if isinstance(error, OSError) and error.filename is not None and error.filename2 is None:
        return f"{error.filename}: {error.strerror}"
    return str(error)


def run_app(app: typer.Typer) -> None:
    """Turn operating errors into short messages."""
    try:
        app()
    except (ParallaxError, OSError) as error:
        if "--json" in sys.argv:
            print(json.dumps({"error": format_error(error)}))
        else:
            print(f"error: {format_error(error)}", file=sys.stderr)
        sys.exit(1)
