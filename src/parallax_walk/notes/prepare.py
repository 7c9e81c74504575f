"""Imports source files into a store: all of their valid notes, or nothing."""

import contextlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.digests import DEFAULT_HELD_OUT_FRACTION
from parallax_walk.notes.formats.rows import ReadOptions
from parallax_walk.notes.insertion import InsertionCounts, insert_records
from parallax_walk.notes.previous import find_previous_directories, has_notes_store
from parallax_walk.notes.reading import ReadReport, SourceReader, UnreadableSourcesError
from parallax_walk.notes.writer import StoreWriter, create_database_file

MAX_HELD_OUT_FRACTION = 0.5


@dataclass(frozen=True)
class StoreOptions:
    """A `previous_directory` of None is searched for, unless `finds_previous` is false."""

    held_out_fraction: float = DEFAULT_HELD_OUT_FRACTION
    previous_directory: Path | None = None
    finds_previous: bool = True
    restores_withdrawn: bool = False


@dataclass
class PrepareReport:
    """With an `error`, the store is unchanged."""

    reading: ReadReport
    counts: InsertionCounts = field(default_factory=InsertionCounts)
    error: str | None = None


def prepare_notes(
    sources: Sequence[Path],
    output_directory: Path,
    read_options: ReadOptions,
    options: StoreOptions,
    report_progress: Callable[[int, int], None] = lambda read_bytes, total_bytes: None,
) -> PrepareReport:
    """Add the notes in `sources` to the store in `output_directory`, creating it if needed."""
    if not 0 <= options.held_out_fraction <= MAX_HELD_OUT_FRACTION:
        raise ConfigurationError(
            f"--held-out-fraction must be from 0 to {MAX_HELD_OUT_FRACTION}, "
            f"got {options.held_out_fraction}"
        )
    reader = SourceReader(sources, output_directory, read_options, report_progress)
    report = PrepareReport(reader.report)
    previous_directory = _select_previous_directory(output_directory, options, reader.report)
    create_database_file(output_directory)
    with contextlib.closing(StoreWriter(output_directory)) as writer:
        try:
            with writer.open_transaction(previous_directory):
                report.counts = insert_records(
                    writer,
                    reader.read_records(),
                    options.held_out_fraction,
                    options.restores_withdrawn,
                )
        except UnreadableSourcesError as error:
            report.error = str(error)
        if report.counts.removed_count:
            writer.erase_deleted_notes()
    return report


def _select_previous_directory(
    output_directory: Path, options: StoreOptions, report: ReadReport
) -> Path | None:
    if has_notes_store(output_directory):
        if options.previous_directory is not None:
            report.notices.append("--previous is ignored, because --output already has notes.")
        return None
    if options.previous_directory is not None:
        candidates = [options.previous_directory]
    else:
        candidates = find_previous_directories(output_directory) if options.finds_previous else []
    if len(candidates) == 1:
        report.notices.append(f"Splits and withdrawals are taken over from {candidates[0]}.")
        return candidates[0]
    if candidates:
        report.notices.append(
            f"{len(candidates)} notes directories are beside --output. If it replaces one, delete "
            "--output and repeat with --previous DIRECTORY, to keep its splits and withdrawals."
        )
    return None
