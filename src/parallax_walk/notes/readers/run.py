"""Turns the files of a run into changes and links, and accounts for every row that gives none."""

import contextlib
import json
import os
import sqlite3
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from pathlib import Path
from typing import IO

from parallax_walk.notes.changes import Action, Change, ImportRefusedError, Link
from parallax_walk.notes.contract import Contract, Order, SourceKind
from parallax_walk.notes.identifiers import add_prefix
from parallax_walk.notes.note import encode_note, get_note_text
from parallax_walk.notes.readers.cleaning import clean_note, find_example_problem, list_residues
from parallax_walk.notes.readers.fhir.staging import FhirStage
from parallax_walk.notes.readers.files import find_source_files, open_source_file, read_source
from parallax_walk.notes.readers.json_lines import JsonRow, OmittedStatus
from parallax_walk.notes.readers.lines import LineTable
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.readers.report import (
    CHARACTERS_PER_TOKEN,
    MAX_LISTED_PROBLEM_COUNT,
    ReadReport,
)
from parallax_walk.notes.readers.rows import BadRow, Notice, SourceFileError, SourceNote
from parallax_walk.notes.readers.sources import RunSources, format_option
from parallax_walk.notes.readers.spellings import SpellingCheck

PROBLEMS_FILE_NAME = "problems.jsonl"
PROGRESS_INTERVAL_ROWS = 1024
_MISSING_VALUE_REASONS = {
    "patient": (
        "the patient identifier is missing, although this source has them; correct the export, or "
        "import notes that belong to no patient with --source NAME and --patient-column ''"
    ),
    "note_id": (
        "the note identifier is missing or is no string or number, although this source has them; "
        "correct the export, or import notes without one with --source NAME and --note-id-column ''"
    ),
}


class SourceReader:
    """Staged rows are in a temporary SQLite database, in the directory that the writer has set."""

    _problems_file: IO[str]

    def __init__(
        self,
        paths: Sequence[Path],
        notes_directory: Path,
        options: ReadOptions,
        report_progress: Callable[[int, int], None] = lambda read_bytes, total_bytes: None,
        allows_empty: bool = False,
    ) -> None:
        self.report = ReadReport(str(notes_directory / PROBLEMS_FILE_NAME))
        self._files = list(find_source_files(paths, notes_directory))
        # A night may have no changes, but a first import without notes is a mistake.
        self._allows_empty = allows_empty and bool(self._files)
        self._options, self._report_progress = options, report_progress
        self._sources = RunSources({}, options)
        self._window_characters = options.sequence_length * CHARACTERS_PER_TOKEN
        self._long_note_characters = self._decoration_count = self._record_count = 0
        self._sources_with_rows: set[str] = set()
        self._first_cause: tuple[str, str] | None = None
        # The file and position of the first row of each source that lacks a role's value.
        self._missing_values: dict[tuple[str, str], tuple[str, str]] = {}
        # The same for each field in objects without a status, and for each kind of residue.
        self._fields_without_status: dict[str, tuple[str, str]] = {}
        self._first_residues: dict[str, tuple[str, str]] = {}

    @property
    def contracts(self) -> dict[str, Contract]:
        """The contracts of the run's sources, which are complete after the last record."""
        return self._sources.contracts

    def list_exported_sources(self) -> set[str]:
        """Beside another source's rows, a file without any may be a log of that export."""
        return self._sources_with_rows or set(self.contracts)

    def count_unread_rows(self) -> int:
        """Count the bad rows so far that may stand for a note, unlike a total or a draft."""
        return self.report.bad_row_count - self._decoration_count

    def read_records(
        self, contracts: Mapping[str, Contract] | None = None
    ) -> Generator[Change | Link, None, None]:
        """Raise ImportRefusedError after the last file, once every problem is listed."""
        report, self._sources = self.report, RunSources(contracts or {}, self._options)
        with (
            open(report.problems_file, "w", opener=_open_private_file) as self._problems_file,
            contextlib.closing(sqlite3.connect("")) as connection,
        ):
            spellings = SpellingCheck(connection)
            for file, row in self._read_rows(LineTable(connection), FhirStage(connection)):
                if isinstance(row, Link):
                    row.file = file
                    self._sources_with_rows.add(row.source)
                    report.patient_link_count += len(row.same_patients)
                    self._record_count += self._allows_empty or bool(row.same_patients)
                    yield row
                elif change := self._convert_row(file, row):
                    if change.patient:
                        spellings.add_number(change.source, file, change.patient, row.position)
                    yield change
            if not self._options.is_removal:
                self._check_sources(spellings)
        self._complete_report()
        if self._first_cause is not None:
            raise ImportRefusedError(*self._first_cause)
        if not (self._record_count or (self._allows_empty and not self.count_unread_rows())):
            raise ImportRefusedError(None, "the sources contain no valid note")

    def _read_rows(
        self, lines: LineTable, fhir_stage: FhirStage
    ) -> Iterator[tuple[str, SourceNote | BadRow | Link]]:
        for file, row in self._read_files():
            if isinstance(row, SourceNote):
                if row.line_number is None or row.action is None:
                    yield file, row
                else:
                    self.report.joined_row_count += 1
                    lines.add_line(file, row)
            elif isinstance(row, BadRow):
                for note_id in row.incomplete_note_ids:
                    lines.mark_incomplete(note_id)
                yield file, row
            elif isinstance(row, Notice):
                if len(self.report.notices) < MAX_LISTED_PROBLEM_COUNT:
                    self.report.notices.append(f"{file!r}: {row.text}")
            elif isinstance(row, OmittedStatus):
                for name in set(row.names).difference(self._fields_without_status):
                    position = f"{row.position}, field {row.names.index(name) + 1}"
                    self._fields_without_status[name] = (file, position)
            else:
                fhir_stage.add_row(file, row)
        yield from lines.join_notes()
        if source := self._sources.opened.get(SourceKind.FHIR):
            yield from fhir_stage.resolve_rows(source)

    def _read_files(self) -> Iterator[tuple[str, JsonRow]]:
        sizes = [path.stat().st_size if path.is_file() else 0 for path, _ in self._files]
        read_bytes, total_bytes, contracts = 0, sum(sizes), self.contracts
        by_name = Order.FILE_NAME
        for (path, name_version), size in zip(self._files, sizes, strict=True):
            # SQLite rejects the lone surrogates of a name that is not UTF-8.
            name, row = os.fsencode(path).decode(errors="replace"), None
            try:
                with open_source_file(path) as file:
                    for row_index, row in enumerate(read_source(path, file, self._sources)):
                        if row_index % PROGRESS_INTERVAL_ROWS == 0 and not file.closed:
                            self._report_progress(read_bytes + file.tell(), total_bytes)
                        if type(row) is SourceNote and contracts[row.source].order is by_name:
                            row.interval = (name_version, name_version)
                        yield name, row
            except SourceFileError as error:
                self.report.failed_file_count += 1
                last_position = getattr(row, "position", None)
                position = error.position or (f"after {last_position}" if last_position else "file")
                self._record_problem(name, position, str(error))
            read_bytes += size
        self._report_progress(total_bytes, total_bytes)

    def _check_sources(self, spellings: SpellingCheck) -> None:
        """Check what depends on all rows of the run, so that their order does not matter."""
        for (name, role), location in self._missing_values.items():
            if self.contracts[name].has_role(role):
                self._record_problem(*location, _MISSING_VALUE_REASONS[role])
        for source in self._sources.opened.values():
            for role in sorted(source.unseen_roles if self._record_count else ()):
                reason = (
                    f"no row has a field named {source.contract.columns[role]!r}; check "
                    f"{format_option(role)}, or add the field to one object if it is null in all"
                )
                self._record_problem(str(self._files[0][0]), "file", reason)
            for role in sorted(self._sources.list_ignored_roles(source.contract)):
                reason = (
                    f"this run would ignore the {role} column of another source; pass "
                    f"{format_option(role)} NAME, or {format_option(role)} '' if it has none"
                )
                self._record_problem(str(self._files[0][0]), "file", reason)
            for name in sorted(source.unnamed_fields - source.fields_beside_status):
                if name in self._fields_without_status:
                    reason = (
                        "this field occurs only in objects without the status field, and may be "
                        "its new name; check --status-column, or pass --ignore-column NAME once"
                    )
                    self._record_problem(*self._fields_without_status[name], reason)
            if not source.contract.ignores_leading_zeros:
                for file, position, reason in spellings.list_problems(source.name):
                    self._record_problem(file, position, reason)

    def _complete_report(self) -> None:
        report = self.report
        if report.long_note_count:
            covered_characters = report.long_note_count * self._window_characters
            report.window_coverage = round(covered_characters / self._long_note_characters, 3)
        for description, (file, position) in sorted(self._first_residues.items()):
            report.notices.append(
                f"Notes with {description}: {report.residue_counts[description]:,}, first in "
                f"{file!r}, {position}. Their text is not converted, so correct the export."
            )

    def _convert_row(self, file: str, row: SourceNote | BadRow) -> Change | None:
        if isinstance(row, BadRow):
            return self._convert_bad_row(file, row)
        self._sources_with_rows.add(row.source)
        if row.action is None:
            self.report.draft_count += 1
            return self._create_change(file, row, Action.DRAFT, b"") if row.note_id else None
        options, is_deletion = self._options, row.is_deletion
        contract = self._sources.contracts[row.source]
        text = clean_note(row, contract.allows_markup or is_deletion)
        # A deletion or a removal must find an example that was stored without this check.
        if not (isinstance(row.note, str) or is_deletion or options.is_removal):
            text = find_example_problem(row, contract.allows_markup) or text
        if isinstance(text, BadRow):
            if not (is_deletion and row.note_id):
                problem = self._check_values(file, row) if is_deletion else None
                return self._convert_bad_row(file, problem or text._replace(note=row))
            text = b""
        if not (row.note_id and row.patient_id) and (problem := self._check_values(file, row)):
            return self._convert_bad_row(file, problem)
        self._record_count += 1
        if is_deletion:
            self.report.retraction_count += 1
        else:
            contract.is_draft = False
            self._count_note(file, row)
        return self._create_change(file, row, row.action, text)

    def _check_values(self, file: str, row: SourceNote) -> BadRow | None:
        """Without its identifier or its patient, a note would escape amendments or a withdrawal."""
        if self._options.is_removal or (row.is_deletion and row.note_id):
            return None
        for role, value in (("note_id", row.note_id), ("patient", row.patient_id)):
            if value is None:
                if self.contracts[row.source].has_role(role):
                    return BadRow(row.position, _MISSING_VALUE_REASONS[role], is_uncertain=True)
                self._missing_values.setdefault((row.source, role), (file, row.position))
        return None

    def _convert_bad_row(self, file: str, row: BadRow) -> Change | None:
        report, options, note = self.report, self._options, row.note
        if options.is_removal and note and note.note_id:
            report.note_count += 1
            self._record_count += 1
            return self._create_change(file, note, Action.UNREADABLE, b"")
        if note:
            self._sources_with_rows.add(note.source)
        report.bad_row_count += 1
        self._decoration_count += row.is_decoration or bool(
            note and note.action is None and not row.is_uncertain
        )
        report.uncertain_row_count += row.is_uncertain
        is_fatal = row.is_uncertain and not options.skips_bad_rows
        remedy = "; --skip-bad-rows leaves such rows out" if is_fatal else ""
        self._record_problem(file, row.position, row.reason + remedy, is_fatal)
        if note and note.note_id and note.action is None:
            return self._create_change(file, note, Action.DRAFT, b"")
        if note and note.note_id and not (is_fatal or options.skips_bad_rows):
            return self._create_change(file, note, Action.UNREADABLE, b"")
        return None

    def _create_change(self, file: str, row: SourceNote, action: Action, text: bytes) -> Change:
        key, (first, last) = row.note_id, row.interval
        if key and (prefix := self._sources.contracts[row.source].key_prefix):
            key = add_prefix(prefix, key)
        change = Change(
            row.source, action, key, row.patient_id, text, first, last, file, row.position
        )
        if text and row.earlier_note:
            change.earlier_text = encode_note(row.earlier_note)
        if text and row.note_without_input:
            change.text_without_input = encode_note(row.note_without_input)
        change.is_unterminated = row.is_unterminated
        if row.line_number is not None:
            change.line_ends, change.line_number = row.line_ends, row.line_number
        return change

    def _count_note(self, file: str, row: SourceNote) -> None:
        report, text = self.report, row.note
        report.note_count += 1
        report.without_patient_count += row.patient_id is None
        if not isinstance(text, str):
            report.supervised_count += 1
            text = get_note_text(text)
        if len(text) > self._window_characters:
            report.long_note_count += 1
            self._long_note_characters += len(text)
        if self._options.is_removal:
            return
        for description in list_residues(text, self.contracts[row.source].allows_markup):
            report.residue_counts[description] = report.residue_counts.get(description, 0) + 1
            self._first_residues.setdefault(description, (file, row.position))

    def _record_problem(self, file: str, position: str, reason: str, is_fatal: bool = True) -> None:
        problem = {"file": file, "position": position, "reason": reason}
        self._problems_file.write(json.dumps(problem) + "\n")
        if len(self.report.first_problems) < MAX_LISTED_PROBLEM_COUNT:
            self.report.first_problems.append(problem)
        if is_fatal and self._first_cause is None:
            self._first_cause = (f"{file!r}, {position}", reason)


def _open_private_file(path: str, flags: int) -> int:
    return os.open(path, flags, 0o600)
