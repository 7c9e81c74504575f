"""`parallax simulate`: runs seeded fault schedules on a simulated clock, network and disk."""

import json
from collections.abc import Mapping
from typing import Annotated, Any

import typer

from parallax_walk.cli.api_options import JsonOption, print_json
from parallax_walk.errors import ConfigurationError


def print_event(now: float, site: int, event: str, fields: Mapping[str, Any]) -> None:
    typer.echo(
        json.dumps({"time": round(now, 4), "site": site, "event": event, **fields}), err=True
    )


def run_simulate_command(
    seed: Annotated[int, typer.Option(min=0, help="The seed of the first schedule.")] = 0,
    schedule_count: Annotated[
        int, typer.Option("--count", min=1, help="The number of consecutive seeds.")
    ] = 1,
    job_count: Annotated[int, typer.Option("--jobs", min=1, help="Worker processes.")] = 1,
    site_count: Annotated[
        int | None,
        typer.Option("--sites", min=1, max=2000, help="By default each seed draws 5 to 40."),
    ] = None,
    trace: Annotated[
        bool, typer.Option("--trace", help="Write every event to stderr as a JSON line.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Run the engine under seeded fault schedules. Exit 0 only if every promise held."""
    from rich.console import Console
    from rich.progress import track

    from parallax_walk.testbed.simulator.large_schedule import draw_sweep_schedule
    from parallax_walk.testbed.simulator.runner import run_schedule, run_seeds, summarize_results

    if trace:
        if schedule_count > 1:
            raise ConfigurationError(f"--trace replays one seed, but --count is {schedule_count}")
        schedule = draw_sweep_schedule(seed, site_count)
        summary = summarize_results([run_schedule(schedule, print_event)])
    else:
        results = run_seeds(range(seed, seed + schedule_count), site_count, job_count)
        console = Console(stderr=True)
        summary = summarize_results(
            track(
                results,
                "schedules",
                schedule_count,
                console=console,
                disable=not console.is_terminal,
            )
        )
    violations = summary["violations"]
    if as_json:
        print_json(summary)
    else:
        counts = {"faults": sum(summary["faults"].values()), "violations": len(violations)}
        for name, value in (summary | counts).items():
            print(f"{name:26}{value}")
        for item in violations:
            print(f"seed {item['seed']}: {item['violation']}")
    raise typer.Exit(1 if violations else 0)
