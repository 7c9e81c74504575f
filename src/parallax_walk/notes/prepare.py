"""Imports source files into a store: all of their valid notes, or nothing."""

import contextlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.answers import UncertainSourcesError
from parallax_walk.notes.digests import DEFAULT_HELD_OUT_FRACTION
from parallax_walk.notes.formats.rows import ReadOptions
from parallax_walk.notes.initialization import open_tables
from parallax_walk.notes.insertion import InsertionCounts, NoteImporter
from parallax_walk.notes.reading import ReadReport, SourceReader
from parallax_walk.notes.relocation import record_registry
from parallax_walk.notes.removal import complete_removal
from parallax_walk.notes.site_files import (
    Site,
    check_previous_directory,
    find_previous_directories,
    find_site,
    has_notes_store,
)
from parallax_walk.notes.withdrawal_list import apply_list
from parallax_walk.notes.withdrawals import Withdrawals
from parallax_walk.notes.writer import StoreWriter, create_database_file, wait_for_first_import
from parallax_walk.storage.spending_file import create_spending_file

MAX_HELD_OUT_FRACTION = 0.5


@dataclass(frozen=True)
class StoreOptions:
    """A `previous_directory` of None is searched for, unless `finds_previous` is false."""

    held_out_fraction: float = DEFAULT_HELD_OUT_FRACTION
    previous_directory: Path | None = None
    finds_previous: bool = True
    restores_withdrawn: bool = False
    config_file: Path | None = None
    ignores_versions: bool = False


@dataclass
class PrepareReport:
    """Unless `is_committed`, the store is unchanged."""

    reading: ReadReport
    counts: InsertionCounts = field(default_factory=InsertionCounts)
    is_committed: bool = False
    error: str | None = None


def prepare_notes(
    sources: Sequence[Path],
    output_directory: Path,
    read_options: ReadOptions,
    options: StoreOptions,
    report_progress: Callable[[int, int], None] = lambda read_bytes, total_bytes: None,
) -> PrepareReport:
    """Apply the notes in `sources` to the store in `output_directory`, creating it if needed."""
    if not 0 <= options.held_out_fraction <= MAX_HELD_OUT_FRACTION:
        raise ConfigurationError(
            f"--held-out-fraction must be from 0 to {MAX_HELD_OUT_FRACTION}, "
            f"got {options.held_out_fraction}"
        )
    wait_for_first_import(output_directory)
    has_store = has_notes_store(output_directory)
    reader = SourceReader(sources, output_directory, read_options, report_progress, has_store)
    report, answers = PrepareReport(reader.report), read_options.answers
    site = find_site(output_directory, options.config_file)
    previous_directory = _select_previous_directory(output_directory, site, options, reader.report)
    create_database_file(output_directory)
    with contextlib.closing(StoreWriter(output_directory)) as writer:
        try:
            with writer.open_transaction(), contextlib.closing(reader.read_records()) as records:
                withdrawals = Withdrawals(open_tables(writer, previous_directory))
                apply_list(withdrawals, site.withdrawals_path)
                answers.inherit_answers(writer.read_setting("answers", b"{}"))
                report.counts = NoteImporter(
                    withdrawals,
                    answers,
                    options.held_out_fraction,
                    options.restores_withdrawn,
                    options.ignores_versions,
                    read_options.skips_bad_rows,
                ).import_records(records)
                last_unit_id = writer.read_integer("SELECT max(unit_id) FROM units")
                writer.write_setting("answers", answers.encode_answers(last_unit_id))
                record_registry(writer)
                create_spending_file(output_directory, previous_directory)
                writer.record_command()
        except UncertainSourcesError as error:
            report.error = str(error)
            return report
        report.is_committed = True
        report.error = complete_removal(writer, site.withdrawals_path)
    return report


def _select_previous_directory(
    output_directory: Path, site: Site, options: StoreOptions, report: ReadReport
) -> Path | None:
    if has_notes_store(output_directory):
        if options.previous_directory is not None:
            report.notices.append("--previous is ignored, because --output already has notes.")
        return None
    if options.previous_directory is not None:
        candidates = [options.previous_directory]
    else:
        candidates = (
            find_previous_directories(output_directory, site) if options.finds_previous else []
        )
    for candidate in candidates:
        check_previous_directory(candidate)
    if len(candidates) == 1:
        report.notices.append(f"Splits, merges and answers are taken over from {candidates[0]}.")
        return candidates[0]
    if candidates:
        report.notices.append(
            f"{len(candidates)} notes directories are beside --output. If it replaces one, delete "
            "--output and repeat with --previous DIRECTORY, to keep its splits and merges."
        )
    return None
