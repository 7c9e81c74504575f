"""`parallax bench`: runs a scenario on real node processes."""

import json
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from parallax_walk.cli.api_options import JsonOption, print_json
from parallax_walk.errors import ConfigurationError

if TYPE_CHECKING:
    from parallax_walk.config.model import LookaheadDepth

MAX_PRINTED_VIOLATIONS = 20

ScenarioArgument = Annotated[Path, typer.Argument(metavar="SCENARIO", help="A scenario file.")]
OutputOption = Annotated[Path, typer.Option("--output", help="Directory for the results.")]
DurationOption = Annotated[
    float | None, typer.Option(min=1, help="Replaces the scenario's duration_s.")
]
WalkOption = Annotated[
    list[str] | None,
    typer.Option("--walk", metavar="KEY=VALUE", help="Overrides a walk setting. Repeatable."),
]
LookaheadOption = Annotated[
    str | None,
    typer.Option(
        metavar="DEPTH|auto",
        help="Sets training.lookahead_depth.",
        show_default="auto for a private scenario, otherwise 0",
    ),
]


def parse_overrides(assignments: list[str] | None) -> dict[str, str]:
    overrides = {}
    for assignment in assignments or ():
        key, separator, value = assignment.partition("=")
        if not separator:
            raise ConfigurationError(f"--walk expects KEY=VALUE, got {assignment!r}")
        overrides[key] = value
    return overrides


def parse_lookahead_depth(text: str | None, is_private: bool = False) -> "LookaheadDepth":
    if text is None:
        return "auto" if is_private else 0
    if text == "auto":
        return "auto"
    try:
        return int(text)
    except ValueError:
        raise ConfigurationError(
            f"--lookahead-depth expects an integer or auto, got {text!r}"
        ) from None


def print_progress(message: str) -> None:
    typer.echo(message, err=True)


def print_figure(name: str, value: Any) -> None:
    if isinstance(value, dict):
        print(name)
        for key, item in value.items():
            print_figure(f"  {key}", item)
    else:
        print(f"{name:32}{value}")


def print_report_and_exit(report: dict[str, Any], as_json: bool) -> None:
    violations = report["violations"]
    if as_json:
        print_json(report)
    else:
        figures = json.loads(json.dumps(report), parse_float=lambda text: round(float(text), 4))
        for name, value in figures.items():
            if name not in ("violations", "reads_by_kind"):
                print_figure(name, value)
        print(f"{'violations':32}{len(violations)}")
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print(f"  {violation}")
    raise typer.Exit(1 if violations else 0)


def run_bench_command(
    scenario_path: ScenarioArgument,
    output_directory: OutputOption,
    duration_s: DurationOption = None,
    keep_state: Annotated[
        bool, typer.Option("--keep-state", help="Keep the sites' directories in the output.")
    ] = False,
    walk: WalkOption = None,
    lookahead_depth: LookaheadOption = None,
    as_json: JsonOption = False,
) -> None:
    """Run a scenario on one process per site. Exit 0 only if every promise held."""
    import uvloop

    from parallax_walk.testbed.bench import run_bench
    from parallax_walk.testbed.cluster.local import ClusterOptions
    from parallax_walk.testbed.scenario import load_scenario

    scenario = load_scenario(scenario_path, duration_s)
    depth = parse_lookahead_depth(lookahead_depth, scenario.private)
    options = ClusterOptions(walk_overrides=parse_overrides(walk), lookahead_depth=depth)
    report = uvloop.run(run_bench(scenario, output_directory, options, keep_state, print_progress))
    print_report_and_exit(report, as_json)
