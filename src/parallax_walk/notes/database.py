"""The SQLite file of a notes directory: its schema, and how it is opened."""

import contextlib
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from parallax_walk.errors import ConfigurationError, StorageError
from parallax_walk.notes.corpus import SPLITS
from parallax_walk.notes.digests import DigestKey, load_digest_key

DATABASE_NAME = "notes.sqlite"
NOTES_FORMAT_VERSION = 2
BUSY_TIMEOUT_S = 60.0

SCHEMA = (
    "CREATE TABLE digest_key (fingerprint BLOB NOT NULL)",
    # Every unit that was ever stored. A row outlives its notes, so a unit never changes splits.
    # The digest of a unit that is not a patient is the `text_digest` of its one note.
    """CREATE TABLE units (
        unit_id INTEGER PRIMARY KEY, digest BLOB NOT NULL UNIQUE,
        is_patient INTEGER NOT NULL, is_held_out INTEGER NOT NULL)""",
    # A withheld note was in the other split than its patient, and now is in neither.
    """CREATE TABLE notes (
        note_id INTEGER PRIMARY KEY, unit_id INTEGER NOT NULL, text_digest BLOB NOT NULL,
        id_digest BLOB, is_withheld INTEGER NOT NULL DEFAULT 0, UNIQUE (text_digest, unit_id))""",
    # A BLOB, because the sqlite3 module quotes a corrupt TEXT value in its exception.
    "CREATE TABLE texts (note_id INTEGER PRIMARY KEY, text BLOB NOT NULL)",
    """CREATE TRIGGER delete_text AFTER DELETE ON notes
        BEGIN DELETE FROM texts WHERE note_id = old.note_id; END""",
    "CREATE TABLE withdrawals (digest BLOB PRIMARY KEY) WITHOUT ROWID",
    # Derived from the tables above after each change. Numbers are consecutive from 1.
    *(
        f"CREATE TABLE {split}_notes (number INTEGER PRIMARY KEY, note_id, unit_id)"
        for split in SPLITS
    ),
    *(
        f"CREATE TABLE {split}_units (number INTEGER PRIMARY KEY, first_note_index, note_count)"
        for split in SPLITS
    ),
    f"PRAGMA user_version = {NOTES_FORMAT_VERSION}",
)


class NotesDatabase:
    """Version 0 is a store into which no import has been committed."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / DATABASE_NAME
        if not self._path.exists():
            raise ConfigurationError(
                f"{directory} has no prepared notes; "
                f"run `parallax data prepare SOURCE --output {directory}`"
            )
        with self._translate_errors():
            self._connection = sqlite3.connect(
                self._path, timeout=BUSY_TIMEOUT_S, isolation_level=None, check_same_thread=False
            )
        self.read_format_version()

    def close(self) -> None:
        self._connection.close()

    def read_format_version(self) -> int:
        format_version = self._read_integer("PRAGMA user_version")
        if format_version > NOTES_FORMAT_VERSION:
            raise ConfigurationError(
                f"{self._path} has format version {format_version}, and this release reads "
                f"versions up to {NOTES_FORMAT_VERSION}; upgrade Parallax Walk"
            )
        return format_version

    def load_key(self) -> DigestKey:
        [(fingerprint,)] = self.read_rows("SELECT fingerprint FROM digest_key")
        return load_digest_key(self._path.parent, fingerprint)

    def read_rows(self, query: str) -> Iterator[Any]:
        with self._translate_errors():
            yield from self._connection.execute(query)

    def _read_integer(self, query: str) -> int:
        with self._translate_errors():
            return self._connection.execute(query).fetchone()[0] or 0

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.Error as error:
            raise StorageError(f"cannot use {self._path}: {error}") from None
