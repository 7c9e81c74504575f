"""Notes that an export spreads over several rows, as in `NOTE_ID,LINE,text`."""

import itertools
import pickle
import sqlite3
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from parallax_walk.notes.formats.rows import MAX_NOTE_CHARACTERS, BadRow, SkippedLine, SourceNote
from parallax_walk.notes.identifiers import normalize_identifier
from parallax_walk.notes.note import CellRole, get_note_text
from parallax_walk.notes.source_answers import Question, SourceAnswers

_SELECT_FRAGMENTS = """
SELECT * FROM fragments WHERE version IS NOT NULL OR NOT EXISTS (
    SELECT 1 FROM whole_notes WHERE note_key = fragments.note_key
    AND patient_key = fragments.patient_key AND path_index > fragments.path_index)
ORDER BY note_key, path_index, line_number"""
_SHORTENED_REASON = (
    "a later file repeats only the first lines of this row's note, and the others may be deleted "
    "or in another file of its export; give each export its own directory or its own run, or "
    "pass --complete-notes if these files are one export that repeats rows"
)


class Fragment(NamedTuple):
    """The keys are normalized identifiers. `identifiers` pickles both and the version."""

    note_key: bytes
    patient_key: bytes
    version: bytes | None
    path_index: int
    line_number: int
    position: str
    identifiers: bytes
    text: bytes


class FragmentTable:
    """Collects rows in a temporary database, because they come in any order and from any file."""

    def __init__(self) -> None:
        self._files: list[tuple[Path, SourceAnswers]] = []
        # By the `path_index` and the `position` of a file's last row.
        self._unterminated_cells: dict[tuple[int, str], CellRole] = {}
        self._connection = sqlite3.connect("")
        self._connection.execute(f"CREATE TABLE fragments ({', '.join(Fragment._fields)})")
        self._connection.execute(
            "CREATE TABLE whole_notes (note_key, patient_key, path_index, "
            "PRIMARY KEY (note_key, patient_key))"
        )
        self._connection.execute(f"CREATE TABLE skipped ({', '.join(SkippedLine._fields)}, path)")
        self._connection.execute("CREATE INDEX skipped_by_note ON skipped (note_id)")
        self._connection.execute("CREATE TABLE candidates (note_key, line_number, version)")
        self._connection.execute("CREATE INDEX candidates_by_note ON candidates (note_key)")

    def close(self) -> None:
        self._connection.close()

    def add_row(self, path: Path, row: SourceNote) -> None:
        if not self._files or self._files[-1][0] is not path:
            self._files.append((path, row.answers))
        fragment = Fragment(
            *_get_keys(row),
            row.version,
            len(self._files) - 1,
            row.line_number or 0,
            row.position,
            pickle.dumps((row.patient_id, row.note_id, row.version)),
            get_note_text(row.note).encode(errors="surrogatepass"),
        )
        self._connection.execute("INSERT INTO fragments VALUES (?, ?, ?, ?, ?, ?, ?, ?)", fragment)
        if row.unterminated_cell:
            self._unterminated_cells[fragment.path_index, row.position] = row.unterminated_cell

    def record_whole_note(self, row: SourceNote) -> None:
        """Lines are joined at the end of the run, and must not replace a later file's note."""
        if self._files and row.note_id:
            values = (*_get_keys(row), len(self._files))
            self._connection.execute("REPLACE INTO whole_notes VALUES (?, ?, ?)", values)

    def record_skipped_line(self, path: Path, line: SkippedLine) -> None:
        values = (normalize_identifier(line.note_id), *line[1:], bytes(path))
        self._connection.execute("INSERT INTO skipped VALUES (?, ?, ?, ?, ?)", values)

    def record_candidate_lines(self, lines: Iterable[SkippedLine]) -> None:
        """A malformed row may be any of `lines`."""
        for line in lines:
            values = (normalize_identifier(line.note_id), line.line_number, line.version)
            self._connection.execute("INSERT INTO candidates VALUES (?, ?, ?)", values)

    def join_notes(self) -> Iterator[tuple[Path, SourceNote | BadRow]]:
        """Yield each version of a note at the position of its first line, in the files' order."""
        rows = map(Fragment._make, self._connection.execute(_SELECT_FRAGMENTS))
        for _, fragments in itertools.groupby(rows, lambda fragment: fragment.note_key):
            versions = sorted(
                _split_versions(fragments, lambda line: self._files[line.path_index][0].parent),
                key=lambda lines: lines[-1].path_index,
            )
            # In a file that counts from 0, a version that starts at 1 is incomplete.
            zero_based_indices = {
                line.path_index for lines in versions for line in lines if line.line_number == 0
            }
            answers = self._files[versions[-1][-1].path_index][1]
            if _may_be_shortened(versions[-1]) and not answers.get_answer(
                Question.HAS_COMPLETE_NOTES
            ):
                yield from self._refuse_lines(versions.pop(), _SHORTENED_REASON)
            defective_versions = list(filter(_find_defect, versions))
            for lines in versions:
                lines.sort(key=lambda line: line.line_number)
                is_zero_based = lines[0].path_index in zero_based_indices
                skipped_lines = self._list_skipped_lines(lines, versions)
                is_incomplete = self._has_bad_continuation(lines, defective_versions)
                yield from self._join_lines(lines, is_zero_based, skipped_lines, is_incomplete)

    def _has_bad_continuation(
        self, lines: list[Fragment], defective_versions: list[list[Fragment]]
    ) -> bool:
        """Whether a malformed row, or rows of another version or patient, may belong to `lines`."""
        query = """SELECT 1 FROM candidates
            WHERE note_key = ? AND (version IS NULL OR version = ?) AND line_number IN (?, ?)"""
        first, last = lines[0], lines[-1]
        values = (first.note_key, first.version, first.line_number - 1, last.line_number + 1)
        return self._connection.execute(query, values).fetchone() is not None or any(
            not _has_common_number(lines, other) for other in defective_versions
        )

    def _list_skipped_lines(
        self, lines: list[Fragment], versions: list[list[Fragment]]
    ) -> list[SkippedLine]:
        """Return the skipped rows that continue `lines`, which is one of a note's `versions`."""
        query = "SELECT * FROM skipped WHERE note_id = ? AND (version IS NULL OR version = ?)"
        lines_by_path: dict[bytes, list[SkippedLine]] = {}
        for *values, path in self._connection.execute(query, (lines[0].note_key, lines[0].version)):
            lines_by_path.setdefault(path, []).append(SkippedLine(*values))
        if not lines_by_path:
            return []
        other_indices = {line.path_index for version in versions for line in version}
        for index in other_indices - {line.path_index for line in lines}:
            lines_by_path.pop(bytes(self._files[index][0]), None)
        numbers = {line.line_number for line in lines}
        # Skipped rows that repeat a line number are another version of the note.
        return [
            line
            for skipped_lines in lines_by_path.values()
            if numbers.isdisjoint(line.line_number for line in skipped_lines)
            for line in skipped_lines
        ]

    def _join_lines(
        self,
        lines: list[Fragment],
        is_zero_based: bool,
        skipped_lines: list[SkippedLine],
        is_incomplete: bool,
    ) -> Iterator[tuple[Path, SourceNote | BadRow]]:
        has_bad_line = is_incomplete or not all(line.is_draft for line in skipped_lines)
        cause = "is missing" if has_bad_line else _find_defect(lines, 0 if is_zero_based else 1)
        if cause:
            reason = (
                f"a line number of this row's note {cause}; export every line of the note with "
                "the same version, and check --note-id-column, --line-column and --version-column"
            )
            yield from self._refuse_lines(lines, reason)
            return
        first, texts = lines[0], {line.line_number: line.text for line in lines}
        path, answers = self._files[first.path_index]
        text = b"\n".join(texts.values()).decode(errors="surrogatepass")
        row = SourceNote(
            first.position,
            text,
            answers=answers,
            joined_rows=tuple(texts.values()),
        )
        row.patient_id, row.note_id, row.version = pickle.loads(first.identifiers)
        row.has_draft_line = bool(skipped_lines)
        cells = (self._unterminated_cells.get((line.path_index, line.position)) for line in lines)
        row.unterminated_cell = next(filter(None, cells), None)
        yield path, row

    def _refuse_lines(self, lines: list[Fragment], reason: str) -> Iterator[tuple[Path, BadRow]]:
        for line in lines:
            yield self._files[line.path_index][0], BadRow(line.position, reason, is_uncertain=True)


def _get_keys(row: SourceNote) -> tuple[bytes, bytes]:
    return normalize_identifier(row.note_id or ""), normalize_identifier(row.patient_id or "")


def _split_versions(
    fragments: Iterable[Fragment], get_directory: Callable[[Fragment], Path]
) -> Iterator[list[Fragment]]:
    groups: dict[object, list[Fragment]] = {}
    byte_counts: dict[object, int] = {}
    for fragment in fragments:
        key = (fragment.version, fragment.patient_key)
        # Beyond this size the note is refused as too long, so further text is not kept.
        if (byte_count := byte_counts.get((key, fragment.path_index), 0)) > 4 * MAX_NOTE_CHARACTERS:
            fragment = fragment._replace(text=b"")
        byte_counts[key, fragment.path_index] = byte_count + len(fragment.text)
        groups.setdefault(key, []).append(fragment)
    for group in groups.values():
        yield from _split_exports(group, get_directory)


def _split_exports(
    group: list[Fragment], get_directory: Callable[[Fragment], Path]
) -> list[list[Fragment]]:
    """In doubt, `group` is one export."""
    exports = _split_at_repeated_numbers(group)
    # The last file of an export may instead have the additional lines of the next one.
    if not all(
        _has_common_number(
            [line for line in lines if line.path_index == lines[-1].path_index], later
        )
        for lines, later in itertools.pairwise(exports)
    ):
        exports = [list(items) for _, items in itertools.groupby(group, get_directory)]
    return [group] if any(map(_find_defect, exports)) else exports


def _split_at_repeated_numbers(group: list[Fragment]) -> list[list[Fragment]]:
    """A file that repeats a line number starts the next export."""
    exports: list[list[Fragment]] = []
    for _, items in itertools.groupby(group, lambda line: line.path_index):
        lines = list(items)
        if not exports or _has_common_number(lines, exports[-1]):
            exports.append([])
        exports[-1] += lines
    return exports


def _may_be_shortened(lines: list[Fragment]) -> bool:
    """Whether the last files of `lines`, in file order, may be a later export with fewer lines."""
    if lines[0].version is not None or lines[0].path_index == lines[-1].path_index:
        return False
    numbers = {line.line_number for line in lines}
    last_lines = _split_at_repeated_numbers(lines)[-1]
    exports = (lines[: -len(last_lines)], last_lines)
    is_shorter = {line.line_number for line in last_lines} < numbers
    return is_shorter and not any(_find_defect(export, min(numbers)) for export in exports)


def _has_common_number(lines: list[Fragment], other_lines: list[Fragment]) -> bool:
    numbers = {line.line_number for line in lines}
    return any(line.line_number in numbers for line in other_lines)


def _find_defect(lines: list[Fragment], max_first_number: int = 1) -> str | None:
    """Identical rows count once."""
    texts: dict[int, bytes] = {}
    if any(texts.setdefault(line.line_number, line.text) != line.text for line in lines):
        return "occurs with different texts"
    has_gap = min(texts) > max_first_number or max(texts) - min(texts) >= len(texts)
    return "is missing" if has_gap else None
