"""`parallax cluster up|down`: local nodes with a tiny model and synthetic notes."""

import subprocess
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from parallax_walk.cli.api_options import JsonOption, print_json
from parallax_walk.errors import ConfigurationError
from parallax_walk.waiting import POLL_INTERVAL_S

if TYPE_CHECKING:
    from parallax_walk.testbed.cluster.service import ClusterInfo
    from parallax_walk.testbed.scenario import Scenario

DEFAULT_DIRECTORY = Path("parallax-cluster")
DEFAULT_NODE_COUNT = 8

cluster_app = typer.Typer(help="Run a cluster of nodes on this machine.", no_args_is_help=True)

DirectoryOption = Annotated[Path, typer.Option(help="Holds the sites' keys, state and log.")]


@cluster_app.command("up")
def start_cluster_command(
    node_count: Annotated[
        int | None,
        typer.Option("--nodes", "-n", min=3, max=2000, show_default=str(DEFAULT_NODE_COUNT)),
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    api_port: Annotated[
        int, typer.Option(min=0, max=60000, help="The first site's API port. 0 avoids conflicts.")
    ] = 8400,
    detach: Annotated[bool, typer.Option("--detach", "-d", help="Run in the background.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Start the nodes, or resume those in the directory, until Ctrl-C or `cluster down`."""
    import uvloop

    from parallax_walk.testbed.cluster.local import ClusterOptions
    from parallax_walk.testbed.cluster.service import serve_cluster

    def announce(info: "ClusterInfo") -> None:
        if as_json:
            print_json(info)
            return
        for site_id, url in info.api_urls.items():
            typer.echo(f"{site_id}  {url}")
        state = f"paused: {info.pause_reason}" if info.pause_reason else "running"
        typer.echo(f"The walk is {state}. To stop: parallax cluster down --directory {directory}")

    scenario, is_enrolled = select_scenario(directory, node_count)
    if detach:
        announce(start_detached(directory, len(scenario.sites), api_port))
    else:
        options = ClusterOptions(is_enrolled=is_enrolled, first_api_port=api_port or None)
        uvloop.run(serve_cluster(scenario, directory, options, announce))


@cluster_app.command("down")
def stop_cluster_command(directory: DirectoryOption = DEFAULT_DIRECTORY) -> None:
    """Stop the nodes. Their state stays in the directory."""
    import asyncio

    from parallax_walk.testbed.cluster.service import stop_cluster

    asyncio.run(stop_cluster(directory))


def select_scenario(directory: Path, node_count: int | None) -> tuple["Scenario", bool]:
    """Return the scenario, and whether `directory` already holds its sites."""
    from parallax_walk.testbed.cluster.consortium import SCENARIO_FILE_NAME
    from parallax_walk.testbed.scenario import create_scenario, load_scenario

    if not (directory / SCENARIO_FILE_NAME).exists():
        settings = {"adapter_mb": 0.5, "train_ms": 250.0, "publish_interval_s": 5.0}
        return create_scenario(node_count or DEFAULT_NODE_COUNT, 4, **settings), False
    scenario = load_scenario(directory / SCENARIO_FILE_NAME)
    if node_count not in (None, len(scenario.sites)):
        raise ConfigurationError(
            f"{directory} holds a cluster of {len(scenario.sites)} nodes; "
            f"use another --directory for {node_count}"
        )
    return scenario, True


def start_detached(directory: Path, node_count: int, api_port: int) -> "ClusterInfo":
    from parallax_walk.testbed.cluster.processes import ClusterError
    from parallax_walk.testbed.cluster.service import find_running_cluster

    directory.mkdir(parents=True, exist_ok=True)
    log_path = directory / "cluster.log"
    command = [sys.executable, "-m", "parallax_walk", "cluster"]
    command += ["up", f"--nodes={node_count}", f"--directory={directory}", f"--api-port={api_port}"]
    with log_path.open("wb") as log_file:
        process = subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )
    try:
        while process.poll() is None:
            info = find_running_cluster(directory)
            if info and info.pid == process.pid and info.api_urls:
                return info
            time.sleep(POLL_INTERVAL_S)
    except KeyboardInterrupt:
        process.terminate()
        raise
    raise ClusterError(log_path.read_text().strip().removeprefix("error: "))
