"""Notes that an export spreads over several rows, as in `NOTE_ID,LINE,text`."""

import itertools
import sqlite3
from array import array
from collections.abc import Iterator
from pathlib import Path

from parallax_walk.notes.digests import NoteRecord
from parallax_walk.notes.formats.rows import (
    MAX_NOTE_CHARACTERS,
    BadRow,
    SourceFileError,
    SourceNote,
)
from parallax_walk.notes.note import get_note_text


class FragmentTable:
    """Collects rows in a temporary database, because they come in any order and from any file."""

    def __init__(self) -> None:
        self._paths: list[Path] = []
        self._connection = sqlite3.connect("")
        self._connection.execute(
            "CREATE TABLE fragments (note_id, patient_id, line_number, path_index, position, text)"
        )

    def close(self) -> None:
        self._connection.close()

    def add_row(self, path: Path, row: SourceNote) -> None:
        if not self._paths or self._paths[-1] is not path:
            self._paths.append(path)
        note_id, patient_id, text = (
            (value or "").encode(errors="surrogatepass")
            for value in (row.note_id, row.patient_id, get_note_text(row.note))
        )
        self._connection.execute(
            "INSERT INTO fragments VALUES (?, ?, ?, ?, ?, ?)",
            (note_id, patient_id, row.line_number, len(self._paths) - 1, row.position, text),
        )

    def join_notes(self) -> Iterator[tuple[Path, SourceNote | BadRow]]:
        """Yield each note at the position of its first line. Identical rows count once."""
        rows = self._connection.execute("SELECT * FROM fragments ORDER BY 1, 2, 3")
        for identifiers, group in itertools.groupby(rows, key=lambda row: row[:2]):
            lines: dict[int, bytes] = {}
            locations = []
            byte_count, has_conflict = 0, False
            for _, _, line_number, path_index, position, text in group:
                locations.append((self._paths[path_index], position))
                if byte_count <= 4 * MAX_NOTE_CHARACTERS:
                    byte_count += len(text)
                    has_conflict |= lines.setdefault(line_number, text) != text
            path, position = locations[0]
            if has_conflict:
                reason = (
                    "a line number of this row's note occurs with different texts; name the "
                    "right columns with --note-id-column and --line-column"
                )
                yield from ((path, BadRow(at, reason, is_uncertain=True)) for path, at in locations)
                continue
            note, note_id, patient_id = (
                value.decode(errors="surrogatepass")
                for value in (b"\n".join(lines.values()), *identifiers)
            )
            yield path, SourceNote(position, note, patient_id or None, note_id)


class RepeatedIdDetector:
    """Finds parts of one note that would become several units of privacy."""

    def __init__(self) -> None:
        self._hashes = array("q")

    def add_record(self, record: NoteRecord) -> None:
        if record.patient_id is None and record.note_id is not None:
            self._hashes.extend((hash(record.note_id), hash(record.text)))

    def check_file(self) -> None:
        if not self._hashes:
            return
        # Importing NumPy takes longer than importing a small file.
        import numpy as np

        id_hashes, text_hashes = np.frombuffer(self._hashes, np.int64).reshape(-1, 2).T
        order = np.argsort(id_hashes)
        if np.any((np.diff(id_hashes[order]) == 0) & (np.diff(text_hashes[order]) != 0)):
            raise SourceFileError(
                "rows with the same note identifier have different texts; pass --line-column NAME "
                "to join them, or --note-id-column '' if they are separate notes",
                "file",
            )
