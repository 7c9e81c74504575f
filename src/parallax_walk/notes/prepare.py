"""Appends the notes of source files to a store, in bounded memory."""

import contextlib
import json
import os
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO

from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.formats.rows import (
    MAX_NOTE_CHARACTERS,
    BadRow,
    Note,
    ReadOptions,
    SourceFileError,
)
from parallax_walk.notes.sources import SourceFormat, find_source_files, read_source
from parallax_walk.notes.store import NoteStore

DEFAULT_HELD_OUT_FRACTION = 0.02
MAX_HELD_OUT_FRACTION = 0.5
PROBLEMS_FILE_NAME = "problems.jsonl"
MAX_LISTED_PROBLEM_COUNT = 20
MAX_BATCH_BYTES = 64 * 1024 * 1024
MAX_BATCH_NOTE_COUNT = 100_000
PROGRESS_INTERVAL_ROWS = 1024


@dataclass
class PrepareReport:
    """`first_problems` is the start of `problems_file`, which lists every bad row and file."""

    problems_file: str
    added_count: int = 0
    duplicate_count: int = 0
    bad_row_count: int = 0
    failed_file_count: int = 0
    training_note_count: int = 0
    held_out_note_count: int = 0
    first_problems: list[dict[str, str]] = field(default_factory=list)


def encode_note(note: Note) -> bytes | BadRow:
    """Normalize line endings and padding, so that the source format does not affect a note."""
    if len(note.text) > MAX_NOTE_CHARACTERS:
        return BadRow(note.position, f"note is longer than {MAX_NOTE_CHARACTERS} characters")
    text = note.text.removeprefix("\ufeff").strip()
    if not text:
        return BadRow(note.position, "note is empty")
    if "\0" in text:
        return BadRow(note.position, "note contains NUL characters; check --encoding")
    try:
        return text.encode().replace(b"\r\n", b"\n").replace(b"\r", b"\n")
    except UnicodeEncodeError:
        return BadRow(note.position, "note is not valid text; check --encoding")


class NoteImporter:
    """Commits notes in batches. A rerun after a crash skips the committed ones as duplicates."""

    def __init__(self, store: NoteStore, problems_file: IO[str], held_out_fraction: float) -> None:
        self.report = PrepareReport(problems_file.name)
        self._store = store
        self._problems_file = problems_file
        self._held_out_fraction = held_out_fraction
        self._batch: list[bytes] = []
        self._batch_bytes = 0

    def import_file(
        self,
        path: Path,
        source_format: SourceFormat | None,
        options: ReadOptions,
        report_offset: Callable[[int], None],
    ) -> None:
        position = None
        try:
            with open_source_file(path) as file:
                for row_index, row in enumerate(read_source(path, file, source_format, options)):
                    position = row.position
                    self._add_row(path, encode_note(row) if isinstance(row, Note) else row)
                    if row_index % PROGRESS_INTERVAL_ROWS == 0:
                        report_offset(file.tell())
        except SourceFileError as error:
            self.report.failed_file_count += 1
            self._record_problem(path, f"after {position}" if position else "file", str(error))

    def commit_batch(self) -> None:
        added_count = self._store.append_notes(self._batch, self._held_out_fraction)
        self.report.added_count += added_count
        self.report.duplicate_count += len(self._batch) - added_count
        self.report.training_note_count = self._store.count_notes("training")
        self.report.held_out_note_count = self._store.count_notes("held_out")
        self._batch.clear()
        self._batch_bytes = 0

    def _add_row(self, path: Path, row: bytes | BadRow) -> None:
        if isinstance(row, BadRow):
            self.report.bad_row_count += 1
            self._record_problem(path, row.position, row.reason)
            return
        self._batch.append(row)
        self._batch_bytes += len(row)
        if self._batch_bytes >= MAX_BATCH_BYTES or len(self._batch) >= MAX_BATCH_NOTE_COUNT:
            self.commit_batch()

    def _record_problem(self, path: Path, position: str, reason: str) -> None:
        problem = {"file": str(path), "position": position, "reason": reason}
        self._problems_file.write(json.dumps(problem) + "\n")
        if len(self.report.first_problems) < MAX_LISTED_PROBLEM_COUNT:
            self.report.first_problems.append(problem)


def open_source_file(path: Path) -> IO[bytes]:
    if not path.is_file():
        raise SourceFileError("not a regular file")
    try:
        return path.open("rb")
    except OSError as error:
        raise SourceFileError(f"cannot open: {error.strerror}") from None


def open_private_file(path: str, flags: int) -> int:
    return os.open(path, flags, 0o600)


def get_file_size(path: Path) -> int:
    return path.stat().st_size if path.is_file() else 0


def validate_options(options: ReadOptions, held_out_fraction: float) -> None:
    if not 0 <= held_out_fraction <= MAX_HELD_OUT_FRACTION:
        raise ConfigurationError(
            f"--held-out-fraction must be from 0 to {MAX_HELD_OUT_FRACTION}, "
            f"got {held_out_fraction}"
        )
    separator = options.separator
    if separator is not None and (len(separator) != 1 or separator in '" \r\n'):
        raise ConfigurationError(
            "--separator must be one character other than a quote, space or line break, "
            f"got {separator!r}"
        )
    try:
        "text".encode(options.encoding)
    except LookupError:
        raise ConfigurationError(f"--encoding {options.encoding!r} is unknown") from None


def prepare_notes(
    sources: Sequence[Path],
    output_directory: Path,
    options: ReadOptions,
    source_format: SourceFormat | None = None,
    held_out_fraction: float = DEFAULT_HELD_OUT_FRACTION,
    report_progress: Callable[[int, int], None] = lambda read_bytes, total_bytes: None,
) -> PrepareReport:
    """Append the notes in `sources` to the store in `output_directory`, creating it if needed."""
    validate_options(options, held_out_fraction)
    total_bytes = sum(map(get_file_size, find_source_files(sources, output_directory)))
    finished_bytes = 0

    def report_offset(offset: int) -> None:
        report_progress(finished_bytes + offset, total_bytes)

    with (
        contextlib.closing(NoteStore(output_directory, create=True)) as store,
        open(output_directory / PROBLEMS_FILE_NAME, "w", opener=open_private_file) as problems_file,
    ):
        importer = NoteImporter(store, problems_file, held_out_fraction)
        for path in find_source_files(sources, output_directory):
            importer.import_file(path, source_format, options, report_offset)
            finished_bytes += get_file_size(path)
        importer.commit_batch()
        report_offset(0)
    return importer.report
