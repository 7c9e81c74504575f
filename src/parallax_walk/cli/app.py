"""Registers the commands and turns operating errors into short messages."""

import json
import sys
from importlib import metadata
from typing import Annotated

import typer

from parallax_walk.cli.api_key import create_api_key
from parallax_walk.cli.audit import audit_ledger
from parallax_walk.cli.bench import run_bench_command
from parallax_walk.cli.cluster import cluster_app
from parallax_walk.cli.consortium import consortium_app
from parallax_walk.cli.curve import export_curve
from parallax_walk.cli.data import data_app
from parallax_walk.cli.demo import run_demo_command
from parallax_walk.cli.doctor import diagnose_site
from parallax_walk.cli.export import export_version
from parallax_walk.cli.import_adapter import import_adapter
from parallax_walk.cli.multihost import multihost_app
from parallax_walk.cli.node import start_node
from parallax_walk.cli.query import query_model
from parallax_walk.cli.recover import recover_walk
from parallax_walk.cli.simulate import run_simulate_command
from parallax_walk.cli.site import site_app
from parallax_walk.cli.status import show_status
from parallax_walk.cli.versions import list_versions
from parallax_walk.cli.worker import run_worker
from parallax_walk.errors import ParallaxError

app = typer.Typer(
    help="Peer-to-peer fine-tuning with one LoRA adapter that walks from site to site.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
app.command("node")(start_node)
app.command("doctor")(diagnose_site)
app.command("audit")(audit_ledger)
app.command("recover")(recover_walk)
app.add_typer(site_app, name="site")
app.add_typer(consortium_app, name="consortium")
app.add_typer(data_app, name="data")
app.command("query")(query_model)
app.command("status")(show_status)
app.command("versions")(list_versions)
app.command("export")(export_version)
app.command("import")(import_adapter)
app.command("curve")(export_curve)
app.command("api-key")(create_api_key)
app.command("worker")(run_worker)
app.command("demo")(run_demo_command)
app.command("bench")(run_bench_command)
app.command("simulate")(run_simulate_command)
app.add_typer(cluster_app, name="cluster")
app.add_typer(multihost_app, name="multihost")


def print_release(is_requested: bool) -> None:
    if is_requested:
        typer.echo(f"parallax-walk {metadata.version('parallax-walk')}")
        raise typer.Exit


@app.callback()
def parse_global_options(
    shows_release: Annotated[
        bool,
        typer.Option("--version", callback=print_release, help="Print the installed release."),
    ] = False,
) -> None:
    pass


def format_error(error: Exception) -> str:
    if isinstance(error, OSError) and error.filename is not None and error.filename2 is None:
        return f"{error.filename}: {error.strerror}"
    return str(error)


def main() -> None:
    try:
        app()
    except (ParallaxError, OSError) as error:
        if "--json" in sys.argv:
            print(json.dumps({"error": format_error(error)}))
        else:
            print(f"error: {format_error(error)}", file=sys.stderr)
        sys.exit(1)
