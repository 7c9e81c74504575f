"""Imports source files into a store: all of their valid notes, or nothing."""

import contextlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from parallax_walk.errors import ConfigurationError, StorageError
from parallax_walk.notes.changes import ImportRefusedError
from parallax_walk.notes.digests import DEFAULT_HELD_OUT_FRACTION
from parallax_walk.notes.merge.disputes import Dispute, DisputeError, withhold_notes
from parallax_walk.notes.merge.options import MergeCounts, MergeOptions
from parallax_walk.notes.merge.patients import Patients
from parallax_walk.notes.merge.run import merge_run, update_sources
from parallax_walk.notes.merge.splits import publish_notes
from parallax_walk.notes.merge.staging import Stage
from parallax_walk.notes.migrations.binary_identifiers import EarlierIdType
from parallax_walk.notes.migrations.digests import EarlierDigests
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.readers.report import ReadReport
from parallax_walk.notes.readers.run import SourceReader
from parallax_walk.notes.site_store import complete_command, open_command
from parallax_walk.notes.store.sources import list_contracts, read_sources
from parallax_walk.notes.store.writer import (
    StoreWriter,
    create_database_file,
    wait_for_first_import,
)
from parallax_walk.notes.withdrawals import restores
from parallax_walk.notes.withdrawals.relocation import record_registry
from parallax_walk.notes.withdrawals.site_files import (
    Site,
    check_previous_directory,
    find_previous_directories,
    find_site,
    has_notes_store,
)
from parallax_walk.storage.spending_file import create_spending_file

MAX_HELD_OUT_FRACTION = 0.5


@dataclass(frozen=True)
class StoreOptions:
    """A `previous_directory` of None is searched for, unless `finds_previous` is false."""

    held_out_fraction: float = DEFAULT_HELD_OUT_FRACTION
    previous_directory: Path | None = None
    finds_previous: bool = True
    config_file: Path | None = None
    earlier_id_type: EarlierIdType | None = None
    merge: MergeOptions = field(default_factory=MergeOptions)


@dataclass
class PrepareReport:
    """Unless `is_committed`, no note is added, changed or erased."""

    reading: ReadReport
    counts: MergeCounts = field(default_factory=MergeCounts)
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
    report = PrepareReport(reader.report)
    site = find_site(output_directory, options.config_file)
    previous_directory = _select_previous_directory(output_directory, site, options, reader.report)
    create_database_file(output_directory)
    with contextlib.closing(StoreWriter(output_directory)) as writer:
        try:
            with open_command(writer, site.withdrawals_path, previous_directory) as patients:
                report.counts = _import_records(patients, reader, read_options, options)
                record_registry(writer)
                create_spending_file(output_directory, previous_directory)
        except ImportRefusedError as error:
            report.error = str(error)
            writer.discard_log()
            if isinstance(error, DisputeError):
                report.error += _withhold_disputed_notes(writer, site, error.disputes)
            return report
        report.is_committed = True
        # An error recurs in `complete_command`, which reports it with the remedy.
        with contextlib.suppress(StorageError):
            if restores.is_restore_unconfirmed(writer, site.withdrawals_path):
                reader.report.notices.append(f"Warning: {restores.RESTORE_MESSAGE}.")
        report.error = complete_command(writer, site.withdrawals_path)
    return report


def _withhold_disputed_notes(writer: StoreWriter, site: Site, disputes: set[Dispute]) -> str:
    """Return the end of the refusal's message."""
    with open_command(writer, site.withdrawals_path) as patients:
        withhold_notes(patients.tables, disputes)
        publish_notes(patients)
    message = f"{len(disputes):,} stored note(s) are withheld from training until then"
    return "; ".join(
        filter(None, (f". {message}", complete_command(writer, site.withdrawals_path)))
    )


def _import_records(
    patients: Patients, reader: SourceReader, read_options: ReadOptions, options: StoreOptions
) -> MergeCounts:
    all_sources = read_sources(patients.tables.writer)
    earlier_digests = EarlierDigests(patients.withdrawals, options.earlier_id_type)
    stage = Stage(patients, all_sources, options.held_out_fraction, earlier_digests)
    if options.merge.replaces_answers:
        stage.spellings.unchecked_sources.clear()
    with contextlib.closing(reader.read_records(list_contracts(all_sources))) as records:
        stage.add_records(records, options.merge.restores_withdrawn)
    if options.merge.is_snapshot and read_options.skips_bad_rows and reader.count_unread_rows():
        raise ImportRefusedError(
            None,
            "nothing was changed, because --snapshot would erase the notes of the rows that "
            "--skip-bad-rows leaves out; correct these rows, or omit one of the two options",
        )
    sources = update_sources(stage, reader.contracts, reader.list_exported_sources(), options.merge)
    counts = merge_run(stage, sources, options.merge, reader.report.notices)
    counts.withheld_count = publish_notes(patients, options.held_out_fraction)
    return counts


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
