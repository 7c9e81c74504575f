"""Reads a prepared notes directory, also while `data prepare` or `data remove` changes it."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from parallax_walk.errors import StorageError
from parallax_walk.notes.corpus import SPLITS, Corpus, Split
from parallax_walk.notes.note import Note, decode_note, decode_note_start
from parallax_walk.notes.store.database import DATABASE_NAME, SELECT_DISPUTED_NOTES, NotesDatabase
from parallax_walk.notes.store.writer import hold_directory_lock

# The start of a condition on the number of a note or a unit within each split.
_NUMBERS = {split: f"is_held_out = {index} AND number" for index, split in enumerate(SPLITS)}


class UnitNoteIndices(Sequence[int]):
    """Looks an index up when it is used, so that no read depends on the size of the unit."""

    def __init__(self, note_count: int, read_index: Callable[[int], int]) -> None:
        self._ordinals, self._read_index = range(note_count), read_index

    def __len__(self) -> int:
        return len(self._ordinals)

    def __getitem__(self, item: Any) -> Any:
        ordinals = self._ordinals[item]
        if isinstance(ordinals, range):
            return list(map(self._read_index, ordinals))
        return self._read_index(ordinals)


class NoteStore(NotesDatabase, Corpus):
    """Earlier format versions are read unchanged. In version 1, each note is a unit."""

    max_read_s, large_note_read_s = 0.25, 2e-4

    def __init__(self, directory: Path) -> None:
        self._file_state = read_file_state(directory / DATABASE_NAME)
        self._reopen_count = 0
        super().__init__(directory)

    @contextlib.contextmanager
    def hold_snapshot(self) -> Iterator[None]:
        if not self._connection.in_transaction:
            self._reopen_changed_file()
            self._prepare_snapshot()
        with self._translate_errors():
            self._connection.execute("SAVEPOINT snapshot")
            try:
                # The first read of a transaction fixes its snapshot.
                self.read_format_version()
                yield
            finally:
                self._connection.execute("RELEASE snapshot")

    def read_revision(self) -> int:
        # Each connection has its own 32-bit counter.
        return (self._reopen_count << 32) + self.read_integer("PRAGMA data_version")

    def count_notes(self, split: Split) -> int:
        return self._count_rows("notes", split)

    def count_units(self, split: Split) -> int:
        return self._count_rows("units", split)

    def count_early_training_units(self) -> int:
        if self.read_format_version() < 3:
            return super().count_early_training_units()
        newest = f"SELECT max(unit_id) FROM units WHERE {_NUMBERS['held_out']} IS NOT NULL"
        condition = f"{_NUMBERS['training']} IS NOT NULL AND unit_id < ({newest})"
        return self.read_integer(f"SELECT count(*) FROM units WHERE {condition}")

    def count_withheld_notes(self) -> int:
        format_version = self.read_format_version()
        condition = (
            "is_withheld" if format_version == 2 else "is_held_out IN (0, 1) AND number IS NULL"
        )
        query = f"SELECT count(*) FROM notes WHERE {condition}"
        return self.read_integer(query) if format_version > 1 else 0

    def count_suspended_notes(self) -> int:
        """Count the withheld notes whose patient may be a withdrawn one."""
        if (format_version := self.read_format_version()) < 4:
            return 0
        units = f"SELECT unit_id FROM {'suspensions' if format_version == 4 else 'suspended_units'}"
        return self.read_integer(f"SELECT count(*) FROM notes WHERE unit_id IN ({units})")

    def count_disputed_notes(self) -> int:
        """Count the other withheld notes that a refused import may retract."""
        if not self.read_integer("SELECT 1 FROM sqlite_master WHERE name = 'disputes'"):
            return 0
        return self.read_integer(
            f"""SELECT count(*) FROM ({SELECT_DISPUTED_NOTES}) CROSS JOIN notes USING (note_id)
            WHERE number IS NULL AND unit_id NOT IN suspended_units"""
        )

    def read_command_id(self) -> int:
        return self.read_setting("command_id")

    def count_deleted_notes(self) -> int:
        return self.read_setting("deleted_count")

    def count_unerased_notes(self) -> int:
        """Count the deleted notes whose text may still be in a file."""
        return self.count_deleted_notes() - self.read_setting("erased_count")

    def get_note_indices(self, split: Split, unit_index: int) -> Sequence[int]:
        match self.read_format_version():
            case 0 | 1:
                return super().get_note_indices(split, unit_index)
            case 2:
                query = f"SELECT first_note_index, note_count FROM {split}_units WHERE number = ?+1"
                first_note_index, note_count = self._read_row(query, split, unit_index)
                return range(first_note_index, first_note_index + note_count)
        query = f"SELECT unit_id, note_count FROM units WHERE {_NUMBERS[split]} = ?"
        unit_id, note_count = self._read_row(query, split, unit_index)
        query = f"SELECT number FROM notes WHERE unit_id = {unit_id} AND ordinal = ?"
        return UnitNoteIndices(note_count, lambda ordinal: self._read_row(query, split, ordinal)[0])

    def read_note(self, split: Split, index: int) -> Note:
        _, source = self._get_text_source(split)
        return decode_note(self._read_row(f"SELECT text FROM {source}", split, index)[0])

    def read_note_start(self, split: Split, index: int, max_size: int) -> Note | None:
        """Call it within a snapshot. It reads no page of the text beyond `max_size`."""
        table, source = self._get_text_source(split)
        [row_id] = self._read_row(f"SELECT {table}.rowid FROM {source}", split, index)
        with (
            self._translate_errors(),
            self._connection.blobopen(table, "text", row_id, readonly=True) as blob,
        ):
            return decode_note_start(blob.read(max_size + 1), max_size)

    def _get_text_source(self, split: Split) -> tuple[str, str]:
        """Return the table of the texts, and the end of a query for the text of one index."""
        match self.read_format_version():
            case 0 | 1:
                return split, f"{split} WHERE note_index = ?"
            case 2:
                return "texts", f"{split}_notes JOIN texts USING (note_id) WHERE number = ? + 1"
        return "texts", f"notes JOIN texts USING (note_id) WHERE {_NUMBERS[split]} = ?"

    def _count_rows(self, table: str, split: Split) -> int:
        match self.read_format_version():
            case 0:
                return 0
            case 1:
                return self.read_integer(f"SELECT max(note_index) + 1 FROM {split}")
            case 2:
                return self.read_integer(f"SELECT max(number) FROM {split}_{table}")
        return self.read_integer(
            f"SELECT max(number) + 1 FROM {table} WHERE {_NUMBERS[split]} IS NOT NULL"
        )

    def _reopen_changed_file(self) -> None:
        """A connection keeps reading a file that was deleted or replaced at its path."""
        state = read_file_state(self._path)
        if state != self._file_state:
            previous_connection = self._connection
            self._open_connection()
            previous_connection.close()
            self._file_state = state
            self._reopen_count += 1

    def _prepare_snapshot(self) -> None:
        """Runs before each snapshot that is not within another."""

    def _checkpoint_remaining_log(self) -> None:
        """Empty the log that the node or an interrupted command left. Each snapshot retries it."""
        with contextlib.suppress(OSError, StorageError):
            if Path(f"{self._path}-wal").stat().st_size:
                # Before 3.51.3, SQLite can corrupt a log that is reset beside a writer.
                with hold_directory_lock(self.directory, timeout_s=0):
                    self._truncate_log(timeout_s=0)

    def _read_row(self, query: str, split: Split, index: int) -> tuple[Any, ...]:
        with self._translate_errors():
            row = self._connection.execute(query, (index,)).fetchone()
        if row is None:
            raise StorageError(f"{self._path} has no row {index} in the {split} split")
        return row


def read_file_state(path: Path) -> tuple[int, ...] | None:
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_dev, status.st_ino, status.st_ctime_ns
