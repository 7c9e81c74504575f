"""Reads a prepared notes directory, also while `data prepare` or `data remove` changes it."""

import contextlib
from collections.abc import Iterator
from typing import Any

from parallax_walk.errors import StorageError
from parallax_walk.notes.corpus import Corpus, Split
from parallax_walk.notes.database import NotesDatabase
from parallax_walk.notes.note import Note, decode_note


class NoteStore(NotesDatabase, Corpus):
    """Format version 1 is read unchanged, so that a node's start never waits for a migration.

    In version 1, each note is a unit, and the table of a split holds its texts.
    """

    max_read_s = 0.25

    @contextlib.contextmanager
    def hold_snapshot(self) -> Iterator[None]:
        with self._translate_errors():
            self._connection.execute("SAVEPOINT snapshot")
            try:
                # The first read of a transaction fixes its snapshot.
                self.read_format_version()
                yield
            finally:
                self._connection.execute("RELEASE snapshot")

    def read_revision(self) -> int:
        return self._read_integer("PRAGMA data_version")

    def count_notes(self, split: Split) -> int:
        match self.read_format_version():
            case 0:
                return 0
            case 1:
                return self._read_integer(f"SELECT max(note_index) + 1 FROM {split}")
        return self._read_integer(f"SELECT max(number) FROM {split}_notes")

    def count_units(self, split: Split) -> int:
        if self.read_format_version() < 2:
            return self.count_notes(split)
        return self._read_integer(f"SELECT max(number) FROM {split}_units")

    def get_note_indices(self, split: Split, unit_index: int) -> range:
        if self.read_format_version() < 2:
            return super().get_note_indices(split, unit_index)
        query = f"SELECT first_note_index, note_count FROM {split}_units WHERE number = ? + 1"
        first_note_index, note_count = self._read_row(query, split, unit_index)
        return range(first_note_index, first_note_index + note_count)

    def read_note(self, split: Split, index: int) -> Note:
        if self.read_format_version() < 2:
            query = f"SELECT text FROM {split} WHERE note_index = ?"
        else:
            query = f"SELECT text FROM {split}_notes JOIN texts USING (note_id) WHERE number = ?+1"
        return decode_note(self._read_row(query, split, index)[0])

    def _read_row(self, query: str, split: Split, index: int) -> tuple[Any, ...]:
        with self._translate_errors():
            row = self._connection.execute(query, (index,)).fetchone()
        if row is None:
            raise StorageError(f"{self._path} has no row {index} in the {split} split")
        return row
