"""Notes that an export spreads over several rows, as in `NOTE_ID,LINE,text`."""

import itertools
import sqlite3
from collections.abc import Iterator
from pathlib import Path

from parallax_walk.notes.formats.rows import MAX_NOTE_CHARACTERS, BadRow, SourceNote
from parallax_walk.notes.note import get_note_text
from parallax_walk.notes.source_answers import SourceAnswers


class FragmentTable:
    """Collects rows in a temporary database, because they come in any order and from any file."""

    def __init__(self) -> None:
        self._paths: list[Path] = []
        self._answers: dict[Path, SourceAnswers] = {}
        self._connection = sqlite3.connect("")
        self._connection.execute(
            """CREATE TABLE fragments (
                note_id, version, patient_id, line_number, path_index, position, text)"""
        )

    def close(self) -> None:
        self._connection.close()

    def add_row(self, path: Path, row: SourceNote) -> None:
        if not self._paths or self._paths[-1] is not path:
            self._paths.append(path)
            self._answers[path] = row.answers
        note_id, patient_id, text = (
            (value or "").encode(errors="surrogatepass")
            for value in (row.note_id, row.patient_id, get_note_text(row.note))
        )
        path_index = len(self._paths) - 1
        self._connection.execute(
            "INSERT INTO fragments VALUES (?, ?, ?, ?, ?, ?, ?)",
            (note_id, row.version, patient_id, row.line_number, path_index, row.position, text),
        )

    def join_notes(self) -> Iterator[tuple[Path, SourceNote | BadRow]]:
        """Yield each note at the position of its first line. Identical rows count once."""
        rows = self._connection.execute("SELECT * FROM fragments ORDER BY 1, 2, 3, 4")
        for (note_id, version, patient_id), group in itertools.groupby(rows, lambda row: row[:3]):
            lines: dict[int, bytes] = {}
            locations = []
            byte_count, has_conflict = 0, False
            for *_, line_number, path_index, position, text in group:
                locations.append((self._paths[path_index], position))
                if byte_count <= 4 * MAX_NOTE_CHARACTERS:
                    byte_count += len(text)
                    has_conflict |= lines.setdefault(line_number, text) != text
            path, position = locations[0]
            if has_conflict or min(lines) > 1 or max(lines) - min(lines) >= len(lines):
                cause = "occurs with different texts" if has_conflict else "is missing"
                reason = (
                    f"a line number of this row's note {cause}; export every line of the note, and "
                    "check --note-id-column and --line-column"
                )
                yield from ((path, BadRow(at, reason, is_uncertain=True)) for path, at in locations)
                continue
            note, note_id, patient_id = (
                value.decode(errors="surrogatepass")
                for value in (b"\n".join(lines.values()), note_id, patient_id)
            )
            yield (
                path,
                SourceNote(
                    position,
                    note,
                    patient_id or None,
                    note_id,
                    version=version,
                    answers=self._answers[path],
                ),
            )
