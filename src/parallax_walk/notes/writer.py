"""Changes a store in one transaction, which first creates or migrates it if necessary."""

import contextlib
import itertools
import secrets
from collections.abc import Iterable, Iterator
from pathlib import Path

from parallax_walk.errors import StorageError
from parallax_walk.notes.corpus import SPLITS
from parallax_walk.notes.database import DATABASE_NAME, SCHEMA, NotesDatabase
from parallax_walk.notes.digests import (
    KEY_BYTES,
    DigestKey,
    NoteDigests,
    NoteRecord,
)

WRITER_CACHE_KIB = 192 * 1024
MAX_BATCH_NOTE_COUNT = 2048
MAX_BATCH_BYTES = 16 * 1024 * 1024
# Each attempt waits for BUSY_TIMEOUT_S.
CHECKPOINT_ATTEMPT_COUNT = 10


def create_database_file(directory: Path) -> None:
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    # SQLite gives its journals the mode of the database file.
    if not (directory / DATABASE_NAME).exists():
        (directory / DATABASE_NAME).touch(mode=0o600)


class StoreWriter(NotesDatabase):
    """`key` and `execute` are valid within `open_transaction`."""

    key: DigestKey

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.execute = self._connection.execute
        self.execute_many = self._connection.executemany
        # Temporary files hold note text, so they stay in the notes directory.
        temporary_directory = str(directory.absolute()).replace("'", "''")
        with self._translate_errors():
            self._connection.executescript(
                "PRAGMA page_size = 16384; PRAGMA synchronous = FULL; PRAGMA secure_delete = OFF;"
                f"PRAGMA cache_size = -{WRITER_CACHE_KIB}; PRAGMA journal_size_limit = 0;"
                f"PRAGMA temp_store_directory = '{temporary_directory}';"
            )

    @contextlib.contextmanager
    def open_transaction(self, previous_directory: Path | None = None) -> Iterator[None]:
        """Commit unless the block raises. A new store inherits from `previous_directory`."""
        with self._translate_errors():
            # The first import has no reader, and without a write-ahead log writes each page once.
            if self.read_format_version() > 0:
                self.execute("PRAGMA journal_mode = WAL").fetchall()
            with self._connection:
                self.execute("BEGIN IMMEDIATE")
                self._initialize_store(previous_directory)
                yield
            self.execute("PRAGMA journal_mode = WAL").fetchall()

    def get_last_id(self, table: str) -> int:
        return self._read_integer(f"SELECT max(rowid) FROM {table}")

    def insert_notes(self, notes: Iterable[tuple[NoteDigests, bytes]]) -> None:
        """Add each note that its unit does not have yet. A known unit keeps its split."""
        note_ids = itertools.count(self.get_last_id("notes") + 1)
        batch: list[tuple[int, NoteDigests, bytes]] = []
        batch_bytes = 0
        for digests, text in notes:
            batch.append((next(note_ids), digests, text))
            batch_bytes += len(text)
            if len(batch) >= MAX_BATCH_NOTE_COUNT or batch_bytes >= MAX_BATCH_BYTES:
                self._insert_batch(batch)
                batch, batch_bytes = [], 0
        self._insert_batch(batch)

    def rebuild_indices(self) -> None:
        """Number the notes and units of each split, in the order of their first import."""
        for is_held_out, split in enumerate(SPLITS):
            self.execute(f"DELETE FROM {split}_notes")
            self.execute(f"DELETE FROM {split}_units")
            self.execute(
                f"""INSERT INTO {split}_notes (note_id, unit_id)
                SELECT note_id, unit_id FROM notes CROSS JOIN units USING (unit_id)
                WHERE is_held_out = {is_held_out} AND NOT is_withheld ORDER BY unit_id, note_id"""
            )
            self.execute(
                f"""INSERT INTO {split}_units (first_note_index, note_count)
                SELECT min(number) - 1, count(*) FROM {split}_notes
                GROUP BY unit_id ORDER BY unit_id"""
            )

    def erase_deleted_notes(self) -> None:
        """Rewrite the file and empty its log. Call it after the transaction has committed."""
        with self._translate_errors():
            self.execute("VACUUM")
            for _ in range(CHECKPOINT_ATTEMPT_COUNT):
                is_blocked, _, _ = self.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()
                if not is_blocked:
                    return
        raise StorageError(
            f"the notes are withdrawn, but a running visit keeps their bytes in {self._path}; "
            "repeat `parallax data remove` after the visit"
        )

    def _insert_batch(self, batch: list[tuple[int, NoteDigests, bytes]]) -> None:
        self.execute_many(
            "INSERT OR IGNORE INTO units (digest, is_patient, is_held_out) VALUES (?, ?, ?)",
            [
                (note.unit, int(note.unit != note.text), int(note.is_held_out))
                for _, note, _ in batch
            ],
        )
        self.execute_many(
            """INSERT OR IGNORE INTO notes (note_id, unit_id, text_digest, id_digest)
            VALUES (?, (SELECT unit_id FROM units WHERE digest = ?), ?, ?)""",
            [(note_id, note.unit, note.text, note.note_id) for note_id, note, _ in batch],
        )
        query = "SELECT note_id FROM notes WHERE note_id >= ?"
        added_ids = {row[0] for row in self.execute(query, (batch[0][0],))} if batch else set()
        self.execute_many(
            "INSERT INTO texts VALUES (?, ?)",
            [(note_id, text) for note_id, _, text in batch if note_id in added_ids],
        )
        # A duplicate supplies the identifier that an earlier export lacked.
        self.execute_many(
            """UPDATE notes SET id_digest = ? WHERE id_digest IS NULL AND text_digest = ?
            AND unit_id = (SELECT unit_id FROM units WHERE digest = ?)""",
            [
                (note.note_id, note.text, note.unit)
                for note_id, note, _ in batch
                if note.note_id and note_id not in added_ids
            ],
        )

    def _initialize_store(self, previous_directory: Path | None) -> None:
        format_version = self.read_format_version()
        if format_version > 1:
            self.key = self.load_key()
            return
        for statement in SCHEMA:
            self.execute(statement)
        self.key = DigestKey(secrets.token_bytes(KEY_BYTES))
        if format_version == 1:
            self._migrate_version_1()
        elif previous_directory is not None:
            with contextlib.closing(NotesDatabase(previous_directory)) as previous:
                self._inherit_units(previous)
        self.key.write_file(self._path.parent)
        self.execute("INSERT INTO digest_key VALUES (?)", (self.key.fingerprint,))

    def _migrate_version_1(self) -> None:
        """Keep the split and the index of every note."""
        self.insert_notes(self._read_version_1_notes(self))
        for table in (*SPLITS, "digests"):
            self.execute(f"DROP TABLE {table}")
        self.rebuild_indices()

    def _inherit_units(self, previous: NotesDatabase) -> None:
        """Copy the key, the splits of the units and the withdrawals, but no note."""
        insert_unit = "INSERT INTO units (digest, is_patient, is_held_out) VALUES (?, ?, ?)"
        match previous.read_format_version():
            case 1:
                notes = self._read_version_1_notes(previous)
                self.execute_many(
                    insert_unit, ((note.unit, 0, note.is_held_out) for note, _ in notes)
                )
            case 2:
                self.key = previous.load_key()
                units = previous.read_rows("SELECT digest, is_patient, is_held_out FROM units")
                self.execute_many(insert_unit, units)
                withdrawals = previous.read_rows("SELECT digest FROM withdrawals")
                self.execute_many("INSERT INTO withdrawals VALUES (?)", withdrawals)

    def _read_version_1_notes(self, store: NotesDatabase) -> Iterator[tuple[NoteDigests, bytes]]:
        for split in SPLITS:
            for (text,) in store.read_rows(f"SELECT text FROM {split} ORDER BY note_index"):
                digests = self.key.digest_record(NoteRecord(text))
                digests.is_held_out = split == "held_out"
                yield digests, text
