"""`parallax multihost`: runs a scenario over several machines."""

from pathlib import Path
from typing import Annotated

import typer

from parallax_walk.cli.api_options import JsonOption
from parallax_walk.cli.bench import (
    LookaheadOption,
    OutputOption,
    ScenarioArgument,
    WalkOption,
    parse_lookahead_depth,
    parse_overrides,
    print_report_and_exit,
)
from parallax_walk.errors import ConfigurationError

multihost_app = typer.Typer(help="Run a scenario over several machines.", no_args_is_help=True)

DirectoryArgument = Annotated[Path, typer.Argument(help="The prepared directory.")]


@multihost_app.command("prepare")
def prepare_directory(
    scenario_path: ScenarioArgument,
    directory: DirectoryArgument,
    walk: WalkOption = None,
    lookahead_depth: LookaheadOption = None,
) -> None:
    """Enrol the scenario's sites in a directory, to be copied to every machine."""
    from parallax_walk.testbed.cluster.consortium import create_walk_settings, enrol_sites
    from parallax_walk.testbed.scenario import load_scenario

    scenario = load_scenario(scenario_path)
    if scenario.faults:
        raise ConfigurationError(
            f"{scenario_path} lists faults; on several machines, inject them from outside and "
            "pass them to `parallax multihost merge --faults`"
        )
    settings = create_walk_settings(scenario, parse_overrides(walk))
    depth = parse_lookahead_depth(lookahead_depth, scenario.private)
    enrol_sites(scenario, directory, settings, depth)


@multihost_app.command("run")
def run_host_command(
    directory: DirectoryArgument,
    hosts: Annotated[str, typer.Option(help="All machines, separated by commas.")],
    index: Annotated[int, typer.Option(min=0, help="This machine's index in --hosts.")],
    stop_time: Annotated[float, typer.Option(help="Unix time at which all machines stop.")],
    output_directory: OutputOption,
    first_port: Annotated[int, typer.Option(min=1, max=65535, help="Lowest port.")] = 10_000,
    node_entry_point: Annotated[
        str | None, typer.Option(help="MODULE:FUNCTION that runs a node, such as a tracer.")
    ] = None,
) -> None:
    """Run this machine's sites, or the readers if the index is 0."""
    import socket

    import uvloop

    from parallax_walk.testbed.cluster.local import ClusterOptions
    from parallax_walk.testbed.cluster.network import HostGroup
    from parallax_walk.testbed.multihost import run_host_until

    addresses = tuple(socket.gethostbyname(host.strip()) for host in hosts.split(","))
    options = ClusterOptions(
        hosts=HostGroup(addresses, index, first_port),
        node_entry_point=node_entry_point or ClusterOptions.node_entry_point,
    )
    uvloop.run(run_host_until(directory, options, stop_time, output_directory))


@multihost_app.command("merge")
def merge_hosts_command(
    directory: DirectoryArgument,
    host_directories: Annotated[list[Path], typer.Argument(help="Every machine's output.")],
    output_directory: OutputOption,
    faults_path: Annotated[
        Path | None, typer.Option("--faults", help="Fault lines of history.jsonl, in Unix time.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Check the machines' results as one run. Exit 0 only if every promise held."""
    from parallax_walk.testbed.multihost import merge_hosts

    report = merge_hosts(directory, host_directories, faults_path, output_directory)
    print_report_and_exit(report, as_json)
