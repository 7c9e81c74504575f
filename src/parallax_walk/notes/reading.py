"""Turns source files into records to store, and accounts for every row that gives none."""

import contextlib
import copy
import json
import os
from collections.abc import Callable, Generator, Iterator, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import IO

from parallax_walk.notes.answers import UncertainSourcesError
from parallax_walk.notes.cleaning import clean_note, find_example_problem
from parallax_walk.notes.formats.columns import describe_unobserved_field
from parallax_walk.notes.formats.fhir_history import OTHER_HOST_REMEDY
from parallax_walk.notes.formats.rows import (
    BadRow,
    Notice,
    ReadOptions,
    SourceFileError,
    SourceFormat,
    SourceNote,
)
from parallax_walk.notes.fragments import FragmentTable
from parallax_walk.notes.identifiers import add_prefix
from parallax_walk.notes.note import (
    CURRENT_STATUSES,
    RETRACTED_STATUSES,
    LinkEvidence,
    NoteRecord,
    NoteStatus,
    PatientForms,
    PatientLink,
    SourceRecord,
    encode_note,
    get_note_text,
)
from parallax_walk.notes.omitted_statuses import OMITTED_STATUS_REASON, OmittedStatuses
from parallax_walk.notes.source_answers import Question, SourceAnswers
from parallax_walk.notes.sources import (
    find_source_files,
    get_source_format,
    open_source_file,
    read_source,
)

PROBLEMS_FILE_NAME = "problems.jsonl"
MAX_LISTED_PROBLEM_COUNT = 20
PROGRESS_INTERVAL_ROWS = 1024
# An estimate for English text. The model's tokenizer need not be known when notes are prepared.
CHARACTERS_PER_TOKEN = 4


@dataclass
class ReadReport:
    """`first_problems` is the start of `problems_file`, which lists every bad row and file.

    A long note has more characters than a training window. `window_coverage` is the share of the
    long notes' characters that one window of each holds.
    """

    problems_file: str
    note_count: int = 0
    retraction_count: int = 0
    patient_link_count: int = 0
    supervised_count: int = 0
    without_patient_count: int = 0
    joined_row_count: int = 0
    draft_count: int = 0
    bad_row_count: int = 0
    uncertain_row_count: int = 0
    failed_file_count: int = 0
    long_note_count: int = 0
    window_coverage: float = 1.0
    first_problems: list[dict[str, str]] = field(default_factory=list)
    notices: list[str] = field(default_factory=list)


class SourceReader:
    _problems_file: IO[str]

    def __init__(
        self,
        sources: Sequence[Path],
        notes_directory: Path,
        options: ReadOptions,
        report_progress: Callable[[int, int], None] = lambda read_bytes, total_bytes: None,
        allows_empty: bool = False,
    ) -> None:
        self.report = ReadReport(str(notes_directory / PROBLEMS_FILE_NAME))
        self._paths = list(find_source_files(sources, notes_directory))
        self._file_indices = {path: index for index, path in enumerate(self._paths)}
        # A night may have no changes, but a first import without notes is a mistake.
        self._allows_empty = allows_empty and bool(self._paths)
        self._options = options
        self._report_progress = report_progress
        self._window_characters = options.sequence_length * CHARACTERS_PER_TOKEN
        self._long_note_characters = self._decoration_count = 0
        self._first_cause: tuple[str, str] | None = None
        self._first_locations: dict[SourceAnswers, tuple[Path, str]] = {}
        # Any further page may have a later version of the Patient that states such a link.
        self._history_links: list[tuple[tuple[str, tuple[int, int]], PatientLink]] = []
        # Files with one note each count as one export.
        self._single_note_sources: set[SourceAnswers] = set()

    def count_unread_rows(self) -> int:
        """Count the bad rows so far that may stand for a note, unlike a total or a header."""
        return self.report.bad_row_count - self._decoration_count

    def read_records(self) -> Generator[SourceRecord, None, None]:
        """Raise UncertainSourcesError after the last file, once every problem is listed."""
        report = self.report
        sizes = [path.stat().st_size if path.is_file() else 0 for path in self._paths]
        read_bytes, total_bytes = 0, sum(sizes)
        with (
            open(report.problems_file, "w", opener=_open_private_file) as self._problems_file,
            contextlib.closing(FragmentTable()) as fragments,
        ):
            self._collect_fhir_patients()
            for path, size in zip(self._paths, sizes, strict=True):
                yield from self._read_file(path, fragments, read_bytes, total_bytes)
                read_bytes += size
            self._check_inherited_answers()
            yield from self._list_current_links()
            for path, row in fragments.join_notes():
                if record := self._convert_row(path, row):
                    yield record
        self._report_progress(total_bytes, total_bytes)
        if report.long_note_count:
            covered_characters = report.long_note_count * self._window_characters
            report.window_coverage = round(covered_characters / self._long_note_characters, 3)
        if self._first_cause is not None:
            raise UncertainSourcesError(*self._first_cause)
        record_count = report.note_count + report.retraction_count + report.patient_link_count
        if record_count == 0 and not (
            self._allows_empty and report.bad_row_count == self._decoration_count
        ):
            raise UncertainSourcesError(None, "the sources contain no valid note")

    def _list_current_links(self) -> Iterator[PatientLink]:
        """Yield the links of FHIR histories that no later version of their Patient has undone."""
        patients = self._options.fhir_patients
        current_pairs: set[frozenset[str]] = set()
        doubtful_links: dict[frozenset[str], PatientLink] = {}
        for key, link in self._history_links:
            patient = patients.get_version(*key)
            if patients.is_outdated(patient):
                continue
            pair = frozenset((link.former_patient_id, link.patient_id))
            if any(
                other.is_later(patient) and not other.is_other_resource(patient)
                for other in patients.list_versions(patient)
            ):
                doubtful_links[pair] = link
            else:
                current_pairs.add(pair)
                if patients.may_have_lost_link(patient):
                    link.evidence = LinkEvidence.DOUBTFUL
                yield link
        for pair, link in doubtful_links.items():
            if pair not in current_pairs and not self._options.is_removal:
                reason = f"a later Patient with this id lacks the link, {OTHER_HOST_REMEDY}"
                self._record_problem(Path(link.file), link.position, reason, is_fatal=True)

    def _check_inherited_answers(self) -> None:
        """JSON objects omit null fields, but so would a system with other status codes."""
        answers = self._options.answers
        answers.confirm_inheritance(self._single_note_sources)
        for source, location in self._first_locations.items():
            if inherited_role := answers.inherited_roles.get(source.stored.key.names):
                self._record_problem(*location, inherited_role[1], is_fatal=True)
            if reason := describe_unobserved_field(source.stored.key.names, self._options):
                self._record_problem(*location, reason, is_fatal=True)
        for source in answers.revoke_inheritance():
            if source in self._first_locations and not self._options.is_removal:
                reason = (
                    "every object lacks a field of earlier exports, so this may be another system; "
                    "pass --current-status, --retracted-status or --draft-status for each status "
                    "value, and any --version-format, once for these fields"
                )
                self._record_problem(*self._first_locations[source], reason, is_fatal=True)

    def _check_omitted_statuses(self, statuses: OmittedStatuses) -> None:
        options = self._options
        is_confirmed = Question.ALLOWS_OMITTED_STATUS in options.answers.given
        if statuses.location and not (
            statuses.has_status_field or is_confirmed or options.is_removal
        ):
            self._record_problem(*statuses.location, OMITTED_STATUS_REASON, is_fatal=True)

    def _collect_fhir_patients(self) -> None:
        """Fill `fhir_patients`, because a bulk export may list a Patient after their documents."""
        answers = self._options.answers
        known_questions = (answers.given, *(source.values for source in answers.stored.sources))
        if not any(Question.PATIENT_SYSTEM in questions for questions in known_questions):
            return
        self._scan_json_files()
        history = self._options.fhir_history
        # A document outdates its earlier versions only if its subject resolves, or fails the run.
        if history.page_index and self._options.skips_bad_rows:
            history.reset_pages()
            self._scan_json_files()
        history.reset_pages()

    def _scan_json_files(self) -> None:
        options = replace(self._options, answers=copy.deepcopy(self._options.answers))
        for path in self._paths:
            if get_source_format(path, options) in (SourceFormat.JSON, SourceFormat.JSONL):
                # The last pass reports every problem.
                with contextlib.suppress(SourceFileError), open_source_file(path) as file:
                    for _ in read_source(path, file, options):
                        pass

    def _read_file(
        self, path: Path, fragments: FragmentTable, read_bytes: int, total_bytes: int
    ) -> Iterator[SourceRecord]:
        position, note_count = None, 0
        sources: set[SourceAnswers] = set()
        statuses = OmittedStatuses()
        try:
            with open_source_file(path) as file:
                for row_index, row in enumerate(read_source(path, file, self._options)):
                    if row_index % PROGRESS_INTERVAL_ROWS == 0 and not file.closed:
                        self._report_progress(read_bytes + file.tell(), total_bytes)
                    if isinstance(row, Notice):
                        self._add_notice(f"{str(path)!r}: {row.text}")
                        continue
                    if isinstance(row, PatientLink):
                        is_stated = row.evidence in (LinkEvidence.STATED, LinkEvidence.DOUBTFUL)
                        self.report.patient_link_count += is_stated and row.resource_id is None
                    if isinstance(row, (PatientLink, PatientForms)):
                        row.file = str(path)
                        if isinstance(row, PatientLink) and row.resource_version:
                            self._history_links.append((row.resource_version, row))
                        else:
                            yield row
                        continue
                    position = row.position
                    if row.skipped_line:
                        fragments.record_skipped_line(path, row.skipped_line)
                    if isinstance(row, BadRow):
                        fragments.record_candidate_lines(row.candidate_lines)
                    if isinstance(row, SourceNote):
                        note_count += 1
                        sources.add(row.answers)
                        statuses.add_row(path, row)
                        self._first_locations.setdefault(row.answers, (path, position))
                    if isinstance(row, SourceNote) and row.line_number is not None:
                        self.report.joined_row_count += 1
                        fragments.add_row(path, row)
                    elif record := self._convert_row(path, row):
                        if isinstance(row, SourceNote) and record.status in CURRENT_STATUSES:
                            fragments.record_whole_note(row)
                        yield record
        except SourceFileError as error:
            self.report.failed_file_count += 1
            position = error.position or (f"after {position}" if position else "file")
            self._record_problem(path, position, str(error), is_fatal=True)
        self._check_omitted_statuses(statuses)
        if note_count == 1:
            self._single_note_sources |= sources
        else:
            self._options.answers.confirm_inheritance(sources)

    def _convert_row(self, path: Path, row: SourceNote | BadRow) -> NoteRecord | None:
        report = self.report
        if isinstance(row, SourceNote) and row.status == NoteStatus.DRAFT:
            report.draft_count += 1
            return self._create_record(path, row, b"", NoteStatus.DRAFT)
        if isinstance(row, SourceNote):
            is_retraction = row.status in RETRACTED_STATUSES
            text = clean_note(row, self._options.allows_markup or is_retraction)
            # A retraction or a removal must find an example that was stored without this check.
            if isinstance(text, bytes) and not (is_retraction or self._options.is_removal):
                text = find_example_problem(row, self._options.allows_markup) or text
            if is_retraction and row.note_id is not None and isinstance(text, BadRow):
                text = b""
            if isinstance(text, bytes):
                report.retraction_count += is_retraction
                if not is_retraction:
                    self._count_note(row)
                return self._create_record(path, row, text, row.status)
            row = text._replace(source=row)
        if self._options.is_removal and row.source and row.source.note_id:
            report.note_count += 1
            return self._create_record(path, row.source, b"", NoteStatus.UNREADABLE)
        report.bad_row_count += 1
        self._decoration_count += row.is_decoration
        report.uncertain_row_count += row.is_uncertain
        is_fatal = row.is_uncertain and not self._options.skips_bad_rows
        remedy = "; --skip-bad-rows leaves such rows out" if is_fatal else ""
        self._record_problem(path, row.position, row.reason + remedy, is_fatal)
        if row.source is None or is_fatal:
            return None
        is_skipped = row.source.status == NoteStatus.DRAFT or self._options.skips_bad_rows
        status = NoteStatus.DRAFT if is_skipped else NoteStatus.UNREADABLE
        return self._create_record(path, row.source, b"", status)

    def _create_record(
        self, path: Path, row: SourceNote, text: bytes, status: NoteStatus
    ) -> NoteRecord:
        note_id = row.note_id and add_prefix(self._options.note_id_prefix, row.note_id)
        return NoteRecord(
            text,
            row.patient_id,
            note_id,
            row.version,
            status,
            str(path),
            row.position,
            row.answers,
            self._file_indices[path],
            row.joined_rows,
            row.note_system,
            row.patient_system,
            encode_note(row.earlier_note) if text and row.earlier_note else None,
            row.has_draft_line,
            row.successor_id and add_prefix(self._options.note_id_prefix, row.successor_id),
            row.patient_host,
            row.precedes_deletion,
            row.replaced_document,
            row.note_servers,
            row.unterminated_cell,
            row.lacks_resource_id,
        )

    def _count_note(self, row: SourceNote) -> None:
        report = self.report
        report.note_count += 1
        report.supervised_count += not isinstance(row.note, str)
        report.without_patient_count += row.patient_id is None
        character_count = len(get_note_text(row.note))
        if character_count > self._window_characters:
            report.long_note_count += 1
            self._long_note_characters += character_count

    def _add_notice(self, notice: str) -> None:
        if len(self.report.notices) < MAX_LISTED_PROBLEM_COUNT:
            self.report.notices.append(notice)

    def _record_problem(self, path: Path, position: str, reason: str, is_fatal: bool) -> None:
        problem = {"file": str(path), "position": position, "reason": reason}
        self._problems_file.write(json.dumps(problem) + "\n")
        if len(self.report.first_problems) < MAX_LISTED_PROBLEM_COUNT:
            self.report.first_problems.append(problem)
        if is_fatal and self._first_cause is None:
            self._first_cause = (f"{str(path)!r}, {position}", reason)


def _open_private_file(path: str, flags: int) -> int:
    return os.open(path, flags, 0o600)
