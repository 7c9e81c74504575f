"""`parallax worker`: the fork server for several nodes on one machine."""

from pathlib import Path
from typing import Annotated

import typer


def run_worker(
    socket: Annotated[Path, typer.Option(help="Unix socket to create once the model is loaded.")],
    manifest: Annotated[Path, typer.Option(help="Signed manifest that names the model.")],
    ca_file: Annotated[
        Path | None, typer.Option(help="CA certificate. Default: ca.crt beside the manifest.")
    ] = None,
    model_directory: Annotated[
        str | None, typer.Option(help="Local copy of the base model.")
    ] = None,
) -> None:
    """Load the model once, and fork CPU workers for the nodes on this machine."""
    from parallax_walk.config.signed_manifest import verify_manifest
    from parallax_walk.workers.fork_server import run_fork_server

    ca_certificate = (ca_file or manifest.with_name("ca.crt")).read_bytes()
    verified = verify_manifest(manifest.read_bytes(), ca_certificate)
    run_fork_server(socket, verified.model, verified.training, model_directory)
