"""`parallax data`: prepare a site's notes for training."""

import contextlib
import dataclasses
import json
import sys
from pathlib import Path
from typing import Annotated

import typer

from parallax_walk.cli.api_options import JsonOption
from parallax_walk.notes.formats.rows import ReadOptions
from parallax_walk.notes.prepare import DEFAULT_HELD_OUT_FRACTION, PrepareReport, prepare_notes
from parallax_walk.notes.sources import SourceFormat
from parallax_walk.notes.store import NoteStore

data_app = typer.Typer(help="Prepare this site's notes for training.", no_args_is_help=True)


@data_app.command("prepare")
def prepare_data(
    sources: Annotated[
        list[Path],
        typer.Argument(
            help="JSON Lines, JSON, FHIR NDJSON, CSV, Parquet or text files, gzipped or not, "
            "or directories of them."
        ),
    ],
    output_directory: Annotated[
        Path, typer.Option("--output", "-o", help="The notes directory named in node.toml.")
    ],
    text_column: Annotated[
        str, typer.Option(help="The column or field that holds the note.")
    ] = ReadOptions.text_column,
    source_format: Annotated[
        SourceFormat | None, typer.Option("--format", help="Default: from each file's suffix.")
    ] = None,
    separator: Annotated[
        str | None, typer.Option(help="CSV separator. Default: from the header row.")
    ] = None,
    encoding: Annotated[
        str, typer.Option(help="Text encoding, such as cp1252 or utf-16.")
    ] = ReadOptions.encoding,
    held_out_fraction: Annotated[
        float, typer.Option(help="Share of the notes that is kept for evaluation.")
    ] = DEFAULT_HELD_OUT_FRACTION,
    as_json: JsonOption = False,
) -> None:
    """Add notes to a notes directory. Safe to repeat, and to run while the node runs."""
    from rich.console import Console
    from rich.progress import Progress

    options = ReadOptions(text_column, "\t" if separator == r"\t" else separator, encoding)
    with Progress(console=Console(stderr=True), disable=not sys.stderr.isatty()) as progress:
        task = progress.add_task("Reading notes", total=None)
        report = prepare_notes(
            sources,
            output_directory,
            options,
            source_format,
            held_out_fraction,
            lambda completed, total: progress.update(task, completed=completed, total=total),
        )
    error = find_error(report)
    if as_json:
        print(json.dumps({**dataclasses.asdict(report), "error": error}))
    else:
        print_report(report)
        if error:
            print(f"error: {error}", file=sys.stderr)
    raise typer.Exit(1 if error else 0)


@data_app.command("status")
def show_data_status(
    directory: Annotated[Path, typer.Argument(help="A prepared notes directory.")],
    as_json: JsonOption = False,
) -> None:
    """Count the notes in a notes directory."""
    with contextlib.closing(NoteStore(directory)) as store:
        counts = {
            "training_note_count": store.count_notes("training"),
            "held_out_note_count": store.count_notes("held_out"),
        }
    print(json.dumps(counts) if as_json else format_counts(**counts))


def find_error(report: PrepareReport) -> str | None:
    if report.failed_file_count:
        return f"{report.failed_file_count} source file(s) could not be read to the end"
    if report.added_count + report.duplicate_count == 0:
        return "the sources contain no valid note"
    return None


def format_counts(training_note_count: int, held_out_note_count: int) -> str:
    return f"Stored notes: {training_note_count:,} training, {held_out_note_count:,} held out."


def print_report(report: PrepareReport) -> None:
    for problem in report.first_problems:
        print(f"{problem['file']!r}, {problem['position']}: {problem['reason']}")
    if report.bad_row_count + report.failed_file_count > len(report.first_problems):
        print(f"The complete list is in {report.problems_file}.")
    print(
        f"Added: {report.added_count:,}. Duplicates: {report.duplicate_count:,}. "
        f"Bad rows: {report.bad_row_count:,}."
    )
    print(format_counts(report.training_note_count, report.held_out_note_count))
