"""`parallax data`: prepare a site's notes for training, and withdraw them."""

import contextlib
import json
import sys
from collections.abc import Iterable
from dataclasses import asdict
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from parallax_walk.cli.api_options import JsonOption
from parallax_walk.cli.data_options import add_read_options
from parallax_walk.cli.data_report import (
    format_import,
    format_problems,
    format_sources,
    format_store_counts,
    read_store_counts,
)
from parallax_walk.cli.repeated_options import SingleValueCommand
from parallax_walk.config.loading import read_text_file
from parallax_walk.errors import ConfigurationError, StorageError
from parallax_walk.notes.digests import DEFAULT_HELD_OUT_FRACTION
from parallax_walk.notes.merge.options import Conflicts, DeletedNotes, MergeOptions, SamePatient
from parallax_walk.notes.migrations.binary_identifiers import EarlierIdType
from parallax_walk.notes.prepare import StoreOptions, prepare_notes
from parallax_walk.notes.readers.columns import is_patient_column
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.readers.report import MAX_LISTED_PROBLEM_COUNT
from parallax_walk.notes.readers.run import SourceReader
from parallax_walk.notes.removal import RemovalOptions, link_patients, remove_notes
from parallax_walk.notes.site_store import list_sources
from parallax_walk.notes.store.sources import MovedNotes
from parallax_walk.notes.withdrawals import restores

# Of a command whose changes are committed, and that another command must finish.
INCOMPLETE_EXIT_STATUS = 3

data_app = typer.Typer(help="Prepare and withdraw this site's notes.", no_args_is_help=True)

NotesDirectory = Annotated[Path, typer.Argument(help="A prepared notes directory.")]
ConfigFile = Annotated[
    Path | None,
    typer.Option("--config", help="The site's node.toml. Default: the nearest above the notes."),
]


def _create_answer(name: str, description: str, **settings: Any) -> Any:
    return typer.Option(name, help=description, rich_help_panel="Answers", **settings)


EarlierIdTypeOption = Annotated[
    EarlierIdType | None,
    _create_answer(
        "--earlier-id-type", "The type of the identifiers' column before release 0.5.0."
    ),
]


@data_app.command("prepare")
@add_read_options()
def prepare_data(
    sources: Annotated[
        list[Path],
        typer.Argument(
            help="JSON Lines, JSON, FHIR, CSV, Parquet or text files, gzipped or not, "
            "or directories of them."
        ),
    ],
    output_directory: Annotated[
        Path, typer.Option("--output", "-o", help="The notes directory named in node.toml.")
    ],
    read_options: ReadOptions,
    is_snapshot: Annotated[
        bool, typer.Option("--snapshot", help="Erase the source's notes that these files lack.")
    ] = False,
    trusts_note_ids: Annotated[
        bool, _create_answer("--trust-note-ids", "An identifier always names the same note.")
    ] = False,
    moved_notes: Annotated[
        MovedNotes | None,
        _create_answer(
            "--moved-notes",
            "Whether notes moved between the numbers of one patient. The first two values answer "
            "this run's questions; the others are remembered for the source.",
        ),
    ] = None,
    same_text: Annotated[
        SamePatient | None,
        _create_answer("--same-text", "Whether two numbers with the same texts are one patient."),
    ] = None,
    deleted_notes: Annotated[
        DeletedNotes | None,
        _create_answer("--deleted-notes", "Decides deletions whose order is not known."),
    ] = None,
    conflicts: Annotated[
        Conflicts | None,
        _create_answer(
            "--conflicts",
            "Decides rows that may be older than their stored note. The last two values are "
            "remembered for the source, and apply to equal versions.",
        ),
    ] = None,
    max_erased_count: Annotated[
        int,
        _create_answer("--allow-erasing", "The run may erase or shorten this many notes.", min=0),
    ] = 0,
    earlier_id_type: EarlierIdTypeOption = None,
    held_out_fraction: Annotated[
        float, typer.Option(help="Share of the new units that is kept for evaluation.")
    ] = DEFAULT_HELD_OUT_FRACTION,
    previous_directory: Annotated[
        Path | None,
        typer.Option(
            "--previous",
            help="The notes directory that a new --output replaces. "
            "Default: the one in node.toml, else the only one beside --output.",
        ),
    ] = None,
    has_no_previous: Annotated[
        bool, typer.Option("--no-previous", help="A new --output replaces no directory.")
    ] = False,
    restores_withdrawn: Annotated[
        bool,
        typer.Option("--restore-withdrawn", help="Undo the removal or retraction of these notes."),
    ] = False,
    config_file: ConfigFile = None,
    as_json: JsonOption = False,
) -> None:
    """Add, amend and retract notes, all or none. Safe to repeat, and while the node runs."""
    merge_options = MergeOptions(
        is_snapshot=is_snapshot,
        restores_withdrawn=restores_withdrawn,
        replaces_answers=read_options.replaces_answers,
        trusts_note_ids=trusts_note_ids,
        moved_notes=moved_notes,
        same_text=same_text,
        deleted_notes=deleted_notes,
        conflicts=conflicts,
        max_erased_count=max_erased_count,
    )
    from rich.console import Console
    from rich.progress import Progress

    with Progress(console=Console(stderr=True), disable=not sys.stderr.isatty()) as progress:
        task = progress.add_task("Reading notes", total=None)
        report = prepare_notes(
            sources,
            output_directory,
            read_options,
            StoreOptions(
                held_out_fraction,
                previous_directory,
                not has_no_previous,
                config_file,
                earlier_id_type,
                merge_options,
            ),
            lambda completed, total: progress.update(task, completed=completed, total=total),
        )
    lines = list(format_problems(report.reading))
    if report.is_committed:
        lines += format_import(report.reading, report.counts, read_options.sequence_length)
    fields = asdict(report.reading) | asdict(report.counts)
    error_status = INCOMPLETE_EXIT_STATUS if report.is_committed else 1
    try:
        _print_result(output_directory, lines, fields, report.error, as_json, error_status)
    except (OSError, StorageError) as error:
        if not report.is_committed:
            raise
        with contextlib.suppress(OSError):
            print(f"error: the import is in use, but its report failed: {error}", file=sys.stderr)
        # A flush that fails at exit would replace the status.
        for stream in (sys.stdout, sys.stderr):
            with contextlib.suppress(OSError):
                stream.close()
        raise typer.Exit(error_status) from None


@data_app.command("remove", cls=SingleValueCommand)
@add_read_options(is_removal=True)
def remove_data(
    directory: NotesDirectory,
    read_options: ReadOptions,
    patient_ids: Annotated[
        list[str] | None, typer.Option("--patient", help="Remove every note of this patient.")
    ] = None,
    patients_files: Annotated[
        list[Path] | None,
        typer.Option("--patients-file", help="A file with one patient identifier on each line."),
    ] = None,
    note_ids: Annotated[
        list[str] | None, typer.Option("--note-id", help="Remove the note with this identifier.")
    ] = None,
    sources: Annotated[
        list[Path] | None,
        typer.Option("--notes", help="Remove the notes in this source, read as by `prepare`."),
    ] = None,
    moved_notes: Annotated[
        SamePatient | None,
        _create_answer(
            "--moved-notes", "Who has the numbers that shared notes with these patients."
        ),
    ] = None,
    earlier_id_type: EarlierIdTypeOption = None,
    config_file: ConfigFile = None,
    as_json: JsonOption = False,
) -> None:
    """Erase patients or notes, and exclude them from later imports. Safe while the node runs."""
    patient_ids, empty_file_errors = list(patient_ids or ()), []
    for path in patients_files or ():
        listed_ids, has_header = _read_patient_ids(path, read_options)
        patient_ids += listed_ids
        if not (listed_ids or has_header):
            empty_file_errors.append(
                f"--patients-file {path} is empty, as after a failed export; "
                "a list without patients needs a header line, such as "
                + (read_options.patient_column or "mrn")
            )
    if not (patient_ids or note_ids or sources):
        if empty_file_errors:
            raise ConfigurationError("; ".join(empty_file_errors))
        if not patients_files:
            raise ConfigurationError("pass --patient, --patients-file, --note-id or --notes")
    reader = SourceReader(sources or (), directory, read_options)
    options = RemovalOptions(
        config_file,
        moved_notes,
        earlier_id_type,
        read_options.note_id_prefix,
        read_options.source_name,
    )
    report = remove_notes(
        directory, patient_ids, note_ids or (), [reader] if sources else [], options
    )
    lines = [
        *format_problems(reader.report),
        f"Removed: {report.removed_count:,}. The site's list is {report.withdrawals_file}.",
        *report.hints,
    ]
    if patient_ids and report.has_notes_without_patient:
        lines.append(
            "Some stored notes name no patient. To remove any of them, pass --notes, or prepare "
            "an export with a patient column."
        )
    error = report.error
    if report.unmatched and error is None:
        error = (
            f"{len(report.unmatched):,} request(s) matched no stored note, and apply to later "
            f"imports only: {', '.join(report.unmatched[:MAX_LISTED_PROBLEM_COUNT])}"
        )
    if reader.count_unread_rows() and not read_options.skips_bad_rows and error is None:
        error = (
            f"{reader.count_unread_rows():,} row(s) of --notes have neither a note identifier nor "
            "a usable text, and removed nothing; correct them, or pass --skip-bad-rows"
        )
    if empty_file_errors:
        error = "; ".join(filter(None, [*empty_file_errors, error]))
    fields = asdict(report) | {"first_problems": reader.report.first_problems}
    error_status = 1 if error else INCOMPLETE_EXIT_STATUS
    if report.needs_config and error is None:
        error = (
            f"the notes in {directory} are erased, but the removal has not reached the site's "
            "list; repeat the command with --config naming the site's node.toml"
        )
    _print_result(directory, lines, fields, error, as_json, error_status)


@data_app.command("link")
def link_data(
    directory: NotesDirectory,
    patient_ids: Annotated[
        tuple[str, str], typer.Argument(metavar="NUMBER NUMBER", help="Two record numbers.")
    ],
    is_different: Annotated[
        bool, typer.Option("--different", help="They are two patients. This undoes a link.")
    ] = False,
    earlier_id_type: EarlierIdTypeOption = None,
    config_file: ConfigFile = None,
    as_json: JsonOption = False,
) -> None:
    """State that two record numbers are one patient. If one is removed, both are erased."""
    options = RemovalOptions(config_file, earlier_id_type=earlier_id_type)
    report = link_patients(directory, patient_ids, not is_different, options)
    lines = [f"The numbers are {'two patients' if is_different else 'one patient'}.", *report.hints]
    if report.removed_count:
        lines.append(f"Removed, because they are withdrawn: {report.removed_count:,}.")
    _print_result(directory, lines, asdict(report), report.error, as_json)


@data_app.command("erase")
def erase_data(
    directory: NotesDirectory,
    confirms_restore: Annotated[
        bool,
        typer.Option("--confirm-restore", help="Every removal since the backup has been repeated."),
    ] = False,
    config_file: ConfigFile = None,
    as_json: JsonOption = False,
) -> None:
    """Finish a removal that was interrupted, or that the node applied from the site's list."""
    options = RemovalOptions(config_file, confirms_restore=confirms_restore)
    report = remove_notes(directory, options=options)
    error = report.error or (restores.RESTORE_MESSAGE if report.is_restore_unconfirmed else None)
    _print_result(directory, [], {}, error, as_json)


@data_app.command("status")
def show_data_status(directory: NotesDirectory, as_json: JsonOption = False) -> None:
    """Count the notes and the units of privacy in a notes directory."""
    counts = read_store_counts(directory)
    print(json.dumps(counts) if as_json else format_store_counts(counts))


@data_app.command("sources")
def show_sources(directory: NotesDirectory, as_json: JsonOption = False) -> None:
    """Show the contract of each source, against which its exports are checked."""
    sources = [
        msgspec.to_builtins(source.contract) | msgspec.to_builtins(source.policy)
        for source in list_sources(directory)
    ]
    print(json.dumps({"sources": sources}) if as_json else format_sources(sources))


def _read_patient_ids(path: Path, read_options: ReadOptions) -> tuple[list[str], bool]:
    """Return the identifiers in `path`, and whether it has a header line."""
    lines = [line.strip('" \t') for line in read_text_file(path).splitlines()]
    has_header = bool(lines) and is_patient_column(lines[0], read_options.patient_column)
    return list(filter(None, lines[has_header:])), has_header


def _print_result(
    directory: Path,
    lines: Iterable[str],
    fields: dict[str, Any],
    error: str | None,
    as_json: bool,
    error_status: int = 1,
) -> None:
    counts = read_store_counts(directory)
    if as_json:
        print(json.dumps({**fields, **counts, "error": error}))
    else:
        # `error` ends with the line of the problem that caused it.
        lines = [line for line in lines if not (error and error.endswith(line))]
        print(*lines, format_store_counts(counts), sep="\n")
        if error:
            print(f"error: {error}", file=sys.stderr)
    sys.stdout.flush()
    raise typer.Exit(error_status if error else 0)
