"""Joins the notes that an export spreads over several rows, as in `NOTE_ID,LINE,text`."""

import itertools
import pickle
import sqlite3
from collections.abc import Iterator
from typing import NamedTuple

from parallax_walk.notes.identifiers import normalize_identifier
from parallax_walk.notes.readers.cleaning import normalize_line_endings
from parallax_walk.notes.readers.rows import MAX_NOTE_CHARACTERS, NO_INTERVAL, BadRow, SourceNote

_REMEDY = (
    "export every line of the note with one version and one patient, import each export in its own "
    "run, and check --note-id-column, --line-column and --version-column"
)


class Line(NamedTuple):
    number: int
    file: str
    row: SourceNote


class LineTable:
    """Stages the rows in `connection`, because they come in any order and from any file."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
        connection.execute("CREATE TABLE lines (note_id, number, file, row)")
        connection.execute("CREATE TABLE incomplete_notes (note_id PRIMARY KEY)")

    def add_line(self, file: str, row: SourceNote) -> None:
        values = (normalize_identifier(row.note_id or ""), row.line_number, file, pickle.dumps(row))
        self._connection.execute("INSERT INTO lines VALUES (?, ?, ?, ?)", values)

    def mark_incomplete(self, note_id: str) -> None:
        query = "INSERT OR IGNORE INTO incomplete_notes VALUES (?)"
        self._connection.execute(query, (normalize_identifier(note_id),))

    def join_notes(self) -> Iterator[tuple[str, SourceNote | BadRow]]:
        """Yield each version of a note with the file of its first line, or none if one is bad."""
        query = """SELECT note_id, note_id IN incomplete_notes, number, file, row FROM lines
            ORDER BY note_id, number"""
        groups = itertools.groupby(self._connection.execute(query), lambda values: values[:2])
        for (_, is_incomplete), group in groups:
            versions: dict[object, list[Line]] = {}
            character_count = 0
            for *_, number, file, data in group:
                row = pickle.loads(data)
                if (character_count := character_count + len(row.note)) > 4 * MAX_NOTE_CHARACTERS:
                    row.note = ""
                key = (row.interval, normalize_identifier(row.patient_id or ""))
                versions.setdefault(key, []).append(Line(number, file, row))
            first_number = min([1, *(lines[0].number for lines in versions.values())])
            defects = [_find_defect(lines, first_number) for lines in versions.values()]
            if character_count > 4 * MAX_NOTE_CHARACTERS:
                defects = [f"is beyond the limit of {MAX_NOTE_CHARACTERS} characters"]
            defect = "is missing" if is_incomplete else next(filter(None, defects), None)
            for lines in versions.values():
                if defect:
                    reason = f"a line of this row's note {defect}; {_REMEDY}"
                    for line in lines:
                        yield line.file, BadRow(line.row.position, reason, is_uncertain=True)
                else:
                    _, file, row = lines[0]
                    texts = list({number: str(other.note) for number, _, other in lines}.values())
                    row.note, row.line_ends = "\n".join(texts), _count_line_ends(texts)
                    row.line_number = lines[-1].number
                    yield file, row


def _count_line_ends(texts: list[str]) -> tuple[int, ...]:
    """Count the lines up to the end of each text, without the blank ones that start the note."""
    texts = list(map(normalize_line_endings, texts))
    note = "\n".join(texts)
    blank_count = note.count("\n", 0, len(note) - len(note.lstrip()))
    counts = itertools.accumulate(text.count("\n") + 1 for text in texts)
    return tuple(max(0, count - blank_count) for count in counts)


def _find_defect(lines: list[Line], first_number: int) -> str | None:
    """`lines` are one version of a note, by their numbers. Identical rows count once."""
    last_number = lines[-1].number
    number_count = len({line.number for line in lines})
    if len({(line.number, line.row.note) for line in lines}) > number_count:
        return "occurs with different texts"
    if number_count <= last_number - first_number:
        return "is missing"
    first_files, last_files = (
        {line.file for line in lines if line.number == number}
        for number in (first_number, last_number)
    )
    if lines[0].row.interval == NO_INTERVAL and len(first_files) > len(last_files):
        return "is in only some of the exports that have its first line"
    return None
