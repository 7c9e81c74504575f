"""`parallax demo`: a cluster that learns, loses its holder, recovers and is audited."""

from typing import Annotated

import typer


def run_demo_command(
    node_count: Annotated[int, typer.Option("--nodes", "-n", min=8, max=64)] = 16,
    duration_s: Annotated[float, typer.Option(min=2, help="Time spent training.")] = 60.0,
) -> None:
    """Train on local nodes, kill the token's holder, query the model and audit the ledger."""
    import uvloop

    from parallax_walk.testbed.demo import run_demo

    if not uvloop.run(run_demo(node_count, duration_s)):
        raise typer.Exit(1)
