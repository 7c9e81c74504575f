"""The SQLite file of a notes directory: its schema, and how it is opened."""

import contextlib
import sqlite3
import threading
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from parallax_walk.errors import ConfigurationError, StorageError
from parallax_walk.notes.digests import DIGEST_BYTES, DigestKey, load_digest_key
from parallax_walk.notes.store.log_revisions import check_revision

DATABASE_NAME = "notes.sqlite"
NOTES_FORMAT_VERSION = 5
BUSY_TIMEOUT_S = 60.0
# Of a store's `withdrawal_entries`, and of the site's list. The greater `changed_ms` prevails.
WITHDRAWAL_COLUMNS = """(
    kind TEXT, value BLOB, is_withdrawn INTEGER NOT NULL, changed_ms INTEGER NOT NULL,
    PRIMARY KEY (kind, value)) WITHOUT ROWID"""

DIGEST_INDICES = {
    "notes_by_text": "CREATE INDEX notes_by_text ON notes (text_digest, unit_id, id_digest)",
    "notes_by_id": "CREATE INDEX notes_by_id ON notes (id_digest) WHERE id_digest IS NOT NULL",
}
NUMBER_INDICES = {
    "notes_by_unit": "CREATE INDEX notes_by_unit ON notes (unit_id, ordinal)",
    "notes_by_number": "CREATE INDEX notes_by_number ON notes (is_held_out, number)",
}
# A `patient` is the digest of a record number, or empty. A note's `key` is the digest of its
# identifier, or else its `text_digest` and then the digest of its record number.
MERGE_SCHEMA = (
    """CREATE TABLE sources (
        source_id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, contract BLOB, policy BLOB)""",
    # The changes of each note that no other change follows.
    """CREATE TABLE heads (
        key BLOB, patient BLOB, text_digest BLOB, action INTEGER, min_version BLOB,
        max_version BLOB, source_id INTEGER, is_undated INTEGER,
        PRIMARY KEY (key, patient, text_digest, action, min_version, max_version, source_id)
    ) WITHOUT ROWID""",
    # What remains of the other changes.
    """CREATE TABLE history (key BLOB, patient BLOB, text_digest BLOB,
        PRIMARY KEY (key, patient, text_digest)) WITHOUT ROWID""",
    # An answer that has ordered two changes of a note.
    "CREATE TABLE resolutions (key BLOB, digest BLOB, PRIMARY KEY (key, digest)) WITHOUT ROWID",
    # The latest version in which the record `key` stated that `other` is a number of `patient`.
    """CREATE TABLE links (key BLOB, patient BLOB, other BLOB, min_version BLOB, max_version BLOB,
        PRIMARY KEY (key, patient, other)) WITHOUT ROWID""",
    "CREATE INDEX stated_links ON links (max_version) WHERE patient != other",
    # Two record numbers that may be one patient, in ascending order.
    """CREATE TABLE pairs (patient BLOB, other BLOB, cause TEXT,
        PRIMARY KEY (patient, other)) WITHOUT ROWID""",
    # The units that may be withdrawn patients. Their notes are withheld.
    "CREATE TABLE suspended_units (unit_id INTEGER PRIMARY KEY)",
    f"PRAGMA user_version = {NOTES_FORMAT_VERSION}",
)
# Release 0.6.0 has the same format version, and ignores these tables.
OPTIONAL_SCHEMA = (
    # A note's outdated retractions, and its versions that were in the future when imported.
    # The state of `RepetitionTracker`.
    # For the key of a link, the links that it has dropped without a version.
    # For the id of a FHIR Patient, the systems of its identifiers.
    """CREATE TABLE IF NOT EXISTS marks (
        key BLOB, value BLOB, PRIMARY KEY (key, value)) WITHOUT ROWID""",
    # The `line_ends` of each text that was joined from several rows.
    """CREATE TABLE IF NOT EXISTS line_ends (
        key BLOB, text_digest BLOB, ends BLOB, PRIMARY KEY (key, text_digest)) WITHOUT ROWID""",
    # The plain spelling of each record number that has a format, such as thousands separators.
    """CREATE TABLE IF NOT EXISTS spellings (plain BLOB, patient BLOB, is_punctuated INTEGER,
        PRIMARY KEY (plain, patient)) WITHOUT ROWID""",
    # A refused run's retraction of `key` may concern the note with `note_key`, which is withheld.
    # That is its `id_digest`, or its `text_digest` and then any `patient`.
    """CREATE TABLE IF NOT EXISTS disputes (
        note_key BLOB, key BLOB, PRIMARY KEY (note_key, key)) WITHOUT ROWID""",
)
SELECT_DISPUTED_NOTES = f"""
SELECT note_id FROM disputes CROSS JOIN notes ON id_digest = note_key
UNION SELECT note_id FROM disputes CROSS JOIN notes
ON text_digest = substr(note_key, 1, {DIGEST_BYTES})
    AND CAST(text_digest || patient AS BLOB) = note_key"""
SCHEMA = (
    "CREATE TABLE IF NOT EXISTS digest_key (fingerprint BLOB NOT NULL)",
    "CREATE TABLE settings (name TEXT PRIMARY KEY, value) WITHOUT ROWID",
    # Every unit that was ever stored. A row outlives its notes, so a unit never changes splits.
    # The digest of a unit that is not a patient is a `text_digest`, or the `key` of an erased note.
    # `folded_digest` is a patient's digest in format version 2, and equals `digest` until an
    # import shows the identifier's case. `successor_id` is the linked unit that has the notes.
    # Until `has_split`, the unit has had no note, and its split may still change.
    """CREATE TABLE units (
        unit_id INTEGER PRIMARY KEY, digest BLOB NOT NULL UNIQUE, is_patient INTEGER NOT NULL,
        is_held_out INTEGER NOT NULL, folded_digest BLOB, successor_id INTEGER, number INTEGER,
        note_count INTEGER NOT NULL DEFAULT 0, has_split INTEGER NOT NULL DEFAULT 1)""",
    "CREATE INDEX units_by_folded ON units (folded_digest) WHERE folded_digest IS NOT NULL",
    "CREATE INDEX units_by_successor ON units (successor_id) WHERE successor_id IS NOT NULL",
    "CREATE INDEX units_by_number ON units (is_held_out, number) WHERE number IS NOT NULL",
    # `number` counts from 0 without gaps within a split, and `ordinal` within a unit. A note whose
    # split is not that of its unit is withheld: it has neither, and nothing reads it.
    """CREATE TABLE notes (
        note_id INTEGER PRIMARY KEY, unit_id INTEGER NOT NULL, text_digest BLOB NOT NULL,
        id_digest BLOB, patient BLOB, is_held_out INTEGER, number INTEGER, ordinal INTEGER)""",
    *DIGEST_INDICES.values(),
    *NUMBER_INDICES.values(),
    # Rows are only appended or overwritten with zeros, so SQLite leaves no copy of one in a page.
    # A BLOB, because the sqlite3 module quotes a corrupt TEXT value in its exception.
    "CREATE TABLE IF NOT EXISTS texts (note_id INTEGER PRIMARY KEY, text BLOB NOT NULL)",
    # The notes that were withheld when they moved. They give a new unit no split.
    "CREATE TABLE withheld_texts (text_digest BLOB PRIMARY KEY) WITHOUT ROWID",
    f"CREATE TABLE withdrawal_entries {WITHDRAWAL_COLUMNS}",
    *MERGE_SCHEMA,
)
# The resolved path of each open database of this process.
_open_paths: "weakref.WeakKeyDictionary[NotesDatabase, Path]" = weakref.WeakKeyDictionary()
_open_paths_lock = threading.Lock()


class NotesDatabase:
    """Version 0 is a store into which no import has been committed."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._path = directory / DATABASE_NAME
        self._open_connection()

    def _open_connection(self) -> None:
        if not self._path.exists():
            raise ConfigurationError(
                f"{self.directory} has no prepared notes; "
                f"run `parallax data prepare SOURCE --output {self.directory}`"
            )
        with _open_paths_lock, self._translate_errors():
            if (path := self._path.resolve()) not in _open_paths.values():
                check_revision(self._path)
            _open_paths[self] = path
            self._connection = sqlite3.connect(
                self._path, timeout=BUSY_TIMEOUT_S, isolation_level=None, check_same_thread=False
            )
        self.read_format_version()

    def close(self) -> None:
        self._connection.close()
        with _open_paths_lock:
            _open_paths.pop(self, None)

    def read_format_version(self) -> int:
        format_version = self.read_integer("PRAGMA user_version")
        if format_version > NOTES_FORMAT_VERSION:
            raise ConfigurationError(
                f"{self._path} has format version {format_version}, and this release reads "
                f"versions up to {NOTES_FORMAT_VERSION}; upgrade Parallax Walk"
            )
        return format_version

    def load_key(self) -> DigestKey:
        [(fingerprint,)] = self.read_rows("SELECT fingerprint FROM digest_key")
        return load_digest_key(self.directory, fingerprint)

    def read_rows(self, query: str, *parameters: object) -> Iterator[Any]:
        with self._translate_errors():
            yield from self._connection.execute(query, parameters)

    def read_integer(self, query: str, *parameters: object) -> int:
        """Return 0 for NULL, and for no row."""
        with self._translate_errors():
            row = self._connection.execute(query, parameters).fetchone()
        return (row and row[0]) or 0

    def read_setting(self, name: str, default: Any = 0) -> Any:
        if self.read_format_version() < 3:
            return default
        return dict(self.read_rows("SELECT * FROM settings")).get(name, default)

    def _truncate_log(self, timeout_s: float) -> bool:
        """Move the write-ahead log into the database file. Return whether the log is empty."""
        with self._translate_errors():
            self._connection.execute(f"PRAGMA busy_timeout = {timeout_s * 1000:.0f}")
            try:
                return not self.read_integer("PRAGMA wal_checkpoint(TRUNCATE)")
            finally:
                self._connection.execute(f"PRAGMA busy_timeout = {BUSY_TIMEOUT_S * 1000:.0f}")

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.Error as error:
            raise StorageError(f"cannot use {self._path}: {error}") from None
