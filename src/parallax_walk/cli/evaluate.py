"""`parallax evaluate`: whether a version helps on the site's own held-out notes."""

import time
from typing import Annotated

import typer

from parallax_walk.cli import api_options as options
from parallax_walk.errors import ParallaxError
from parallax_walk.evaluation.local_types import (
    DEFAULT_NOTE_COUNT,
    MAX_NOTE_COUNT,
    LocalMetric,
    LocalScores,
)
from parallax_walk.serving.wire import DEFAULT_URL

POLL_INTERVAL_S = 0.5


def evaluate_version(
    step: options.StepOption = None,
    note_count: Annotated[
        int,
        typer.Option(
            "--notes",
            min=1,
            max=MAX_NOTE_COUNT,
            help="More notes give smaller errors, and take longer.",
        ),
    ] = DEFAULT_NOTE_COUNT,
    urls: Annotated[
        list[str] | None,
        typer.Option(
            "--url",
            envvar="PARALLAX_URL",
            show_default=DEFAULT_URL,
            help="This site's API. Of several URLs, only the first is asked.",
        ),
    ] = None,
    api_key: options.ApiKeyOption = None,
    ca_file: options.CaFileOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Compare the published version with the base model on this site's held-out notes.

    Needs an operator's key, and asks only the first URL. Other sites learn nothing of the result.
    """
    with options.create_client(urls and urls[:1], api_key, ca_file) as client:
        evaluation = client.start_local_evaluation(step, note_count)
        if not as_json:
            options.print_text(evaluation.conclusion, err=True)
        while evaluation.state == "running":
            time.sleep(POLL_INTERVAL_S)
            current = client.get_local_evaluation()
            if current is None or current.start_time != evaluation.start_time:
                raise ParallaxError("a restart of the node or another request ended the evaluation")
            evaluation = current
    if evaluation.scores is None:
        raise ParallaxError(evaluation.conclusion)
    if as_json:
        options.print_json(evaluation)
    else:
        table = format_scores(evaluation.step, evaluation.scores)
        options.print_text(f"{evaluation.site_id}: {evaluation.conclusion}\n\n{table}")


def format_scores(step: int, scores: LocalScores) -> str:
    rows = [["", "base model", f"step {step}", "change"], format_metric("loss", scores.loss, ".3f")]
    if scores.accuracy is not None:
        rows.append(format_metric("accuracy", scores.accuracy, ".1%"))
    lines = ["".join(f"{cell:<18}" for cell in row).rstrip() for row in rows]
    footer = (
        f"{scores.note_count} held-out notes of {scores.unit_count} patients or other units, "
        f"of which {scores.example_count} are examples. +- is one standard error."
    )
    return "\n".join([*lines, "", footer])


def format_metric(name: str, metric: LocalMetric, spec: str) -> list[str]:
    return [
        name,
        f"{metric.base:{spec}} +-{metric.base_error:{spec}}",
        f"{metric.version:{spec}} +-{metric.version_error:{spec}}",
        f"{metric.change:+{spec}} +-{metric.change_error:{spec}}",
        metric.effect,
    ]
