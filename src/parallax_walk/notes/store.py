"""The prepared corpus: one SQLite database that accepts appends while a worker reads it."""

import contextlib
import hashlib
import sqlite3
from collections.abc import Iterator, Sequence
from pathlib import Path

from parallax_walk.errors import ConfigurationError, StorageError
from parallax_walk.notes.corpus import Corpus

DATABASE_NAME = "notes.sqlite"
NOTES_FORMAT_VERSION = 1
BUSY_TIMEOUT_S = 60.0
WRITER_CACHE_KIB = 128 * 1024

# Text is stored as UTF-8 in a BLOB, because the sqlite3 module quotes a corrupt TEXT value in
# its exception.
SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS training (note_index INTEGER PRIMARY KEY, text BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS held_out (note_index INTEGER PRIMARY KEY, text BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS digests (digest BLOB PRIMARY KEY) WITHOUT ROWID;
PRAGMA user_version = {NOTES_FORMAT_VERSION};
COMMIT;
"""


class NoteStore(Corpus):
    """Append-only. Each split is indexed from 0, and no text occurs twice in the store."""

    def __init__(self, directory: Path, create: bool = False) -> None:
        self._path = directory / DATABASE_NAME
        if create:
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            # SQLite gives its write-ahead log the mode of the database file.
            if not self._path.exists():
                self._path.touch(mode=0o600)
        elif not self._path.exists():
            raise ConfigurationError(
                f"{directory} has no prepared notes; "
                f"run `parallax data prepare SOURCE --output {directory}`"
            )
        with self._translate_errors():
            self._connection = sqlite3.connect(
                self._path, timeout=BUSY_TIMEOUT_S, isolation_level=None, check_same_thread=False
            )
            if create:
                self._initialize_writer()
            format_version = self._read_format_version()
        if format_version != NOTES_FORMAT_VERSION:
            self.close()
            raise ConfigurationError(
                f"{self._path} has format version {format_version}, and this release reads "
                f"version {NOTES_FORMAT_VERSION}; run `parallax data prepare` into a new directory"
            )

    def close(self) -> None:
        self._connection.close()

    @contextlib.contextmanager
    def hold_snapshot(self) -> Iterator[None]:
        self._connection.execute("SAVEPOINT snapshot")
        try:
            yield
        finally:
            self._connection.execute("RELEASE snapshot")

    def count_notes(self, split: str) -> int:
        with self._translate_errors():
            query = f"SELECT coalesce(max(note_index) + 1, 0) FROM {split}"
            return self._connection.execute(query).fetchone()[0]

    def read_note(self, split: str, index: int) -> str:
        with self._translate_errors():
            query = f"SELECT text FROM {split} WHERE note_index = ?"
            row = self._connection.execute(query, (index,)).fetchone()
        if row is None:
            raise StorageError(f"{self._path} has no note {index} in the {split} split")
        return row[0].decode(errors="replace")

    def append_notes(self, notes: Sequence[bytes], held_out_fraction: float) -> int:
        """Add the new `notes` in one durable transaction and return how many were new.

        A note is held out whenever that split is below `held_out_fraction` of the store, so
        both splits are non-empty from the second note on.
        """
        execute = self._connection.execute
        added_count = 0
        with self._translate_errors(), self._connection:
            execute("BEGIN IMMEDIATE")
            counts = {split: self.count_notes(split) for split in ("training", "held_out")}
            for note in notes:
                digest = hashlib.sha256(note).digest()[:16]
                if execute("INSERT OR IGNORE INTO digests VALUES (?)", (digest,)).rowcount == 0:
                    continue
                is_held_out = counts["held_out"] < held_out_fraction * sum(counts.values())
                split = "held_out" if is_held_out else "training"
                execute(f"INSERT INTO {split} VALUES (?, ?)", (counts[split], note))
                counts[split] += 1
                added_count += 1
        return added_count

    def _initialize_writer(self) -> None:
        self._connection.executescript(
            "PRAGMA page_size = 16384; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
            f"PRAGMA cache_size = -{WRITER_CACHE_KIB}; PRAGMA journal_size_limit = 0;"
        )
        if self._read_format_version() == 0:
            self._connection.executescript(SCHEMA)

    def _read_format_version(self) -> int:
        return self._connection.execute("PRAGMA user_version").fetchone()[0]

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.Error as error:
            raise StorageError(f"cannot use {self._path}: {error}") from None
