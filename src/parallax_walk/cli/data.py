"""`parallax data`: prepare a site's notes for training, and withdraw them."""

import contextlib
import json
import sys
from collections.abc import Iterable
from dataclasses import asdict
from pathlib import Path
from typing import Annotated, Any

import typer

from parallax_walk.cli import data_options as options
from parallax_walk.cli.api_options import JsonOption
from parallax_walk.cli.data_report import (
    format_import,
    format_problems,
    format_store_counts,
    read_store_counts,
)
from parallax_walk.cli.repeated_options import SingleValueCommand
from parallax_walk.config.loading import read_text_file
from parallax_walk.errors import ConfigurationError, StorageError
from parallax_walk.notes.digests import DEFAULT_HELD_OUT_FRACTION
from parallax_walk.notes.formats.columns import is_patient_column
from parallax_walk.notes.formats.rows import ReadOptions
from parallax_walk.notes.identifiers import add_prefix
from parallax_walk.notes.prepare import StoreOptions, prepare_notes
from parallax_walk.notes.reading import MAX_LISTED_PROBLEM_COUNT, SourceReader
from parallax_walk.notes.removal import erase_directory, remove_notes

# Of an import that is committed, and that `data erase` must finish.
INCOMPLETE_EXIT_STATUS = 3

data_app = typer.Typer(help="Prepare and withdraw this site's notes.", no_args_is_help=True)

NotesDirectory = Annotated[Path, typer.Argument(help="A prepared notes directory.")]
ConfigFile = Annotated[
    Path | None,
    typer.Option("--config", help="The site's node.toml. Default: the nearest above the notes."),
]


@data_app.command("prepare")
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
    text_column: options.TextColumn = None,
    prompt_column: options.PromptColumn = None,
    completion_column: options.CompletionColumn = None,
    messages_column: options.MessagesColumn = None,
    patient_column: options.PatientColumn = None,
    note_id_column: options.NoteIdColumn = None,
    line_column: options.LineColumn = None,
    note_id_prefix: options.NoteIdPrefix = "",
    patient_system: options.PatientSystem = None,
    source_format: options.Format = None,
    separator: options.Separator = None,
    quoting: options.QuotingOption = None,
    header_line: options.HeaderLine = None,
    encoding: options.Encoding = ReadOptions.encoding,
    skips_bad_rows: options.SkipsBadRows = False,
    status_column: options.StatusColumn = None,
    current_statuses: options.CurrentStatuses = None,
    retracted_statuses: options.RetractedStatuses = None,
    draft_statuses: options.DraftStatuses = None,
    version_column: options.VersionColumn = None,
    version_format: options.VersionFormat = None,
    ignores_other_columns: options.IgnoresOtherColumns = False,
    server_aliases: options.ServerAliases = None,
    trusts_note_ids: options.TrustsNoteIds = False,
    retracts_any_copy: options.RetractsAnyCopy = False,
    allows_prefix_change: options.AllowsPrefixChange = False,
    allows_omitted_status: options.AllowsOmittedStatus = False,
    same_text: options.SameTextOption = None,
    moved_notes: options.MovedNotes = None,
    deleted_notes: options.DeletedNotesOption = None,
    double_entries: options.DoubleEntries = None,
    binary_ids: options.BinaryIdsOption = None,
    earlier_id_type: options.EarlierIdTypeOption = None,
    has_complete_notes: options.HasCompleteNotes = False,
    ignores_versions: options.IgnoresVersions = False,
    replaces_answers: options.ReplacesAnswers = False,
    allows_markup: Annotated[
        bool, typer.Option("--allow-markup", help="Store HTML, RTF and base64 as they are.")
    ] = False,
    allowed_security_labels: Annotated[
        list[str] | None,
        typer.Option("--allow-security-label", help="Import FHIR documents with this label code."),
    ] = None,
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
    sequence_length: Annotated[
        int, typer.Option(min=1, help="training.sequence_length, for the report on long notes.")
    ] = ReadOptions.sequence_length,
    config_file: ConfigFile = None,
    as_json: JsonOption = False,
) -> None:
    """Add, amend and retract notes, all or none. Safe to repeat, and while the node runs."""
    read_options = options.create_read_options(
        locals() | {"allowed_security_labels": tuple(allowed_security_labels or ())}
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
                restores_withdrawn,
                config_file,
                ignores_versions,
            ),
            lambda completed, total: progress.update(task, completed=completed, total=total),
        )
    lines = list(format_problems(report.reading))
    if report.is_committed:
        lines += format_import(report.reading, report.counts, sequence_length)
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
def remove_data(
    directory: NotesDirectory,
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
    text_column: options.TextColumn = None,
    prompt_column: options.PromptColumn = None,
    completion_column: options.CompletionColumn = None,
    messages_column: options.MessagesColumn = None,
    patient_column: options.PatientColumn = None,
    note_id_column: options.NoteIdColumn = None,
    line_column: options.LineColumn = None,
    note_id_prefix: options.NoteIdPrefix = "",
    patient_system: options.PatientSystem = None,
    source_format: options.Format = None,
    separator: options.Separator = None,
    quoting: options.QuotingOption = None,
    header_line: options.HeaderLine = None,
    encoding: options.Encoding = ReadOptions.encoding,
    skips_bad_rows: options.SkipsBadRows = False,
    moved_notes: options.MovedNotes = None,
    binary_ids: options.BinaryIdsOption = None,
    earlier_id_type: options.EarlierIdTypeOption = None,
    config_file: ConfigFile = None,
    as_json: JsonOption = False,
) -> None:
    """Erase patients or notes, and exclude them from later imports. Safe while the node runs."""
    read_options = options.create_read_options(
        locals() | {"allows_markup": True, "ignores_other_columns": True, "is_removal": True}
    )
    patient_ids, empty_file_errors = list(patient_ids or ()), []
    for path in patients_files or ():
        listed_ids, has_header = _read_patient_ids(path, read_options)
        patient_ids += listed_ids
        if not (listed_ids or has_header):
            empty_file_errors.append(
                f"--patients-file {path} is empty, as after a failed export; "
                f"a list without patients needs a header line, such as {patient_column or 'mrn'}"
            )
    if not (patient_ids or note_ids or sources):
        if empty_file_errors:
            raise ConfigurationError("; ".join(empty_file_errors))
        if not patients_files:
            raise ConfigurationError("pass --patient, --patients-file, --note-id or --notes")
    reader = SourceReader(sources or (), directory, read_options)
    records = reader.read_records() if sources else ()
    note_ids = [add_prefix(note_id_prefix, note_id) for note_id in note_ids or ()]
    report = remove_notes(
        directory, patient_ids, note_ids, records, config_file, read_options.answers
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
    if reader.count_unread_rows() and not skips_bad_rows and error is None:
        error = (
            f"{reader.count_unread_rows():,} row(s) of --notes have neither a note identifier nor "
            "a usable text, and removed nothing; correct them, or pass --skip-bad-rows"
        )
    if empty_file_errors:
        error = "; ".join(filter(None, [*empty_file_errors, error]))
    fields = asdict(report) | {"first_problems": reader.report.first_problems}
    _print_result(directory, lines, fields, error, as_json)


@data_app.command("erase")
def erase_data(
    directory: NotesDirectory, config_file: ConfigFile = None, as_json: JsonOption = False
) -> None:
    """Finish a removal that was interrupted, or that the node applied from the site's list."""
    _print_result(directory, [], {}, erase_directory(directory, config_file), as_json)


@data_app.command("status")
def show_data_status(directory: NotesDirectory, as_json: JsonOption = False) -> None:
    """Count the notes and the units of privacy in a notes directory."""
    counts = read_store_counts(directory)
    print(json.dumps(counts) if as_json else format_store_counts(counts))


def _read_patient_ids(path: Path, read_options: ReadOptions) -> tuple[list[str], bool]:
    """Return the identifiers in `path`, and whether it has a header line."""
    lines = [line.strip('" \t') for line in read_text_file(path).splitlines()]
    has_header = bool(lines) and is_patient_column(lines[0], read_options)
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
