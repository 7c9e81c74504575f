"""A site's state directory: SQLite for protocol state and the ledger, files for weights."""

import fcntl
import logging
import os
import secrets
import sqlite3
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import msgspec

from parallax_walk.errors import ConfigurationError, CorruptDataError, StorageError
from parallax_walk.protocol.records import LedgerRow
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.storage import layout, salvage
from parallax_walk.storage.blob_directory import BlobDirectory
from parallax_walk.storage.checksums import (
    CHECKSUMMED_COLUMNS,
    append_checksum,
    get_table_query,
    has_valid_checksum,
)
from parallax_walk.storage.continuity import (
    RESTORED_MARKER,
    ContinuityMarkers,
    create_reboot_marker,
)
from parallax_walk.storage.encoded_rows import EncodedRow, encode_row, parse_row
from parallax_walk.storage.last_run import LastRunFiles
from parallax_walk.storage.layout import decode_stored
from parallax_walk.storage.ledger_gaps import find_gaps
from parallax_walk.storage.marker_files import MarkerFiles
from parallax_walk.storage.write_ahead_log import has_foreign_log

logger = logging.getLogger(__name__)

# The header has no checksum. Every format version is one byte with an odd number of set bits, so
# that no flipped bit turns one into another.
STATE_FORMAT_VERSION = 11
# Those of the releases before 0.5.0.
LEGACY_FORMAT_VERSIONS = (1, 2)
_READABLE_FORMAT_VERSIONS = (*LEGACY_FORMAT_VERSIONS, 7, STATE_FORMAT_VERSION)
DATABASE_NAME = "state.db"
BLOB_DIRECTORY_NAME = "weights"
# SQLite silently drops the transactions after a damaged frame of its write-ahead log. This file
# counts them too. It is written after each commit without fsync, so it may lag but never lead.
WRITE_COUNT_NAME = f"{DATABASE_NAME}-count"
# SQLite opens a database as read-only if this byte of its header is above 2.
_WRITE_VERSION_OFFSET = 18
# Errors of the machine. Any other error while a database is opened means that it is damaged.
_ENVIRONMENT_ERROR_CODES = {
    getattr(sqlite3, f"SQLITE_{name}")
    for name in ("BUSY", "CANTOPEN", "FULL", "IOERR", "LOCKED", "PERM", "PROTOCOL", "READONLY")
}

# The last column of every table is a checksum of the others.
_SCHEMA = """
CREATE TABLE identity (
    store_id INTEGER NOT NULL, ledger_end INTEGER NOT NULL, write_count INTEGER NOT NULL,
    checksum BLOB NOT NULL
);
CREATE TABLE state (key TEXT PRIMARY KEY, value BLOB NOT NULL, checksum BLOB NOT NULL);
CREATE TABLE ledger (
    slot INTEGER PRIMARY KEY, generation INTEGER NOT NULL, hash BLOB NOT NULL, row BLOB NOT NULL,
    checksum BLOB NOT NULL
);
"""


def decode_row(slot: int, record_hash: bytes, data: bytes) -> LedgerRow:
    try:
        row = decode_stored(data, LedgerRow)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CorruptDataError(f"ledger slot {slot} does not decode: {error}") from error
    if row.record.hash != record_hash:
        raise CorruptDataError(f"ledger slot {slot} does not match its stored hash")
    return row


def check_format_version(database: sqlite3.Connection, path: Path) -> int:
    """Return the database's format version, which is 0 before initialization."""
    version: int = database.execute("PRAGMA user_version").fetchone()[0]
    if version == 0 or version in _READABLE_FORMAT_VERSIONS:
        return version
    is_flipped = any((version ^ known).bit_count() == 1 for known in _READABLE_FORMAT_VERSIONS)
    if is_flipped or not STATE_FORMAT_VERSION < version < 256:
        raise CorruptDataError(f"{path} has the invalid state format {version}")
    raise ConfigurationError(
        f"{path} has state format {version}, and this release reads up to "
        f"{STATE_FORMAT_VERSION}; upgrade parallax-walk"
    )


def ensure_store_id(state_directory: Path) -> int:
    """Return the directory's store id, creating the directory if it does not exist.

    A new directory is continuous until the next reboot, so that it can vote under this id.
    """
    with closing(StateDirectory(state_directory)) as store:
        if store.is_new and store.continuity is Continuity.REBOOTED:
            # Without a runtime directory, the first start counts as a reboot.
            with suppress(StorageError):
                store.mark_continuous()
        return store.store_id


class StateDirectory:
    """Implements `Store`. One process opens it at a time, and one thread uses it at a time."""

    store_id: int
    _ledger_end: int
    _write_count: int

    def __init__(
        self,
        path: Path,
        ledger_retention_slots: int | None = None,
        last_run_paths: Sequence[Path] = (),
        read_only_last_run_paths: Sequence[Path] = (),
    ) -> None:
        self._path = path
        self._blob_directory = path / BLOB_DIRECTORY_NAME
        self._retention_slots = ledger_retention_slots
        self._inodes: dict[str, int] = {}
        with self._translate_errors():
            self._blob_directory.mkdir(parents=True, exist_ok=True, mode=0o700)
            path.chmod(0o700)
            self._directory_descriptor = os.open(self._blob_directory, os.O_RDONLY)
            try:
                fcntl.flock(self._directory_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                os.close(self._directory_descriptor)
                raise StorageError(f"state directory {path} is in use by another process") from None
            partial_copies = path.glob(f".{salvage.VALUES_COPY_NAME}.*")
            for partial_file in (*self._blob_directory.glob("*.partial"), *partial_copies):
                partial_file.unlink()
            try:
                self._blobs = BlobDirectory(self._blob_directory, self._directory_descriptor)
                self._load_state(LastRunFiles(last_run_paths, read_only_last_run_paths))
            except BaseException:
                os.close(self._directory_descriptor)
                raise

    def lacks_last_run(self, path: Path) -> bool:
        """Return whether the unread last-run file at `path` could show this reboot as a restore."""
        return self.continuity is Continuity.REBOOTED and self._markers.lacks_last_run(path)

    def skip_unavailable_last_runs(self, paths: Sequence[Path]) -> None:
        """Keep this run from creating those `paths` of the last run that it could not read."""
        self._markers.skip_unavailable_last_runs(paths)

    def mark_original(self) -> None:
        """Declare these files the originals of a directory on which no node has run."""
        with self._translate_errors():
            marker = self._markers.create_initial_marker(self._write_count)
            self.write_batch({layout.MARKER_KEY: marker}, ())

    def mark_continuous(self) -> None:
        with self._translate_errors():
            marker = self._markers.create_marker(self._write_count)
            self.write_batch({layout.MARKER_KEY: marker}, ())
            if not self._markers.record_run():
                # A later run from another state directory would leave no trace either.
                self.write_batch({layout.MARKER_KEY: create_reboot_marker(marker)}, ())
            self._markers.start_counting(self._write_count)

    def close(self) -> None:
        self._markers.close()
        self._database.close()
        os.close(self._count_descriptor)
        os.close(self._directory_descriptor)

    def read_value(self, key: str) -> bytes | None:
        with self._translate_errors():
            row = self._database.execute("SELECT value FROM state WHERE key = ?", (key,)).fetchone()
        return row[0] if row else None

    def write_batch(self, values: Mapping[str, bytes], rows: Sequence[LedgerRow]) -> int:
        with self._update_ledger_end():
            self._database.executemany(
                "REPLACE INTO state VALUES (?, ?, ?)",
                [append_checksum(key, value) for key, value in values.items()],
            )
            self._database.executemany(
                "INSERT INTO ledger VALUES (?, ?, ?, ?, ?) ON CONFLICT (slot) DO UPDATE SET "
                "generation = excluded.generation, hash = excluded.hash, row = excluded.row, "
                "checksum = excluded.checksum WHERE excluded.generation > generation",
                [
                    append_checksum(
                        row.record.slot,
                        row.record.generation,
                        row.record.hash,
                        msgspec.msgpack.encode(row),
                    )
                    for row in rows
                ],
            )
            if rows and self._retention_slots is not None:
                # Counted from the newest row, so that a gap that no site can fill expires too.
                horizon = max(row.record.slot for row in rows) - self._retention_slots
                self._database.execute("DELETE FROM ledger WHERE slot <= ?", (horizon,))
                self._raise_ledger_end(horizon)
        with self._translate_errors():
            if values:
                # A backup from before a vote must not match the marker after a power loss.
                self._marker_files.sync_write_count()
            if layout.VERSIONS_KEY in values:
                self._copy_values()
        return self._ledger_end

    def get_ledger_end(self) -> int:
        return self._ledger_end

    def read_rows(self, first_slot: int, limit: int) -> list[LedgerRow]:
        return [decode_row(*item) for item in self._select_rows(first_slot, limit)]

    def read_encoded_rows(self, first_slot: int, limit: int) -> list[EncodedRow]:
        items = self._select_rows(first_slot, limit)
        return [parse_row(*item) or encode_row(decode_row(*item)) for item in items]

    def _select_rows(self, first_slot: int, limit: int) -> list[tuple[int, bytes, bytes]]:
        """Return the slot, the record's hash and the data of each row."""
        with self._translate_errors():
            stored_rows = self._database.execute(
                "SELECT slot, generation, hash, row, checksum FROM ledger WHERE slot >= ? "
                "ORDER BY slot LIMIT ?",
                (first_slot, limit),
            ).fetchall()
        for stored_row in stored_rows:
            if stored_row != append_checksum(*stored_row[:-1]):
                raise CorruptDataError(f"ledger slot {stored_row[0]} does not match its checksum")
        return [(slot, key, data) for slot, _, key, data, _ in stored_rows]

    def find_ledger_gaps(self, slots: range) -> list[range]:
        execute = self._database.execute
        with self._translate_errors():
            (last_slot,) = execute("SELECT max(slot) FROM ledger").fetchone()
            if last_slot is not None and self._retention_slots is not None:
                slots = range(max(slots.start, last_slot - self._retention_slots + 1), slots.stop)
            query = "SELECT slot FROM ledger WHERE slot >= ? AND slot < ? ORDER BY slot"
            stored_slots = (slot for (slot,) in execute(query, (slots.start, slots.stop)))
            return list(find_gaps(slots, stored_slots))

    def delete_rows(self, slots: Sequence[int]) -> None:
        with self._update_ledger_end():
            for slot in slots:
                self._database.execute("DELETE FROM ledger WHERE slot = ?", (slot,))
                self._database.execute(
                    "UPDATE identity SET ledger_end = min(ledger_end, ?)", (slot - 1,)
                )

    def skip_ledger_gap(self, slot: int) -> int:
        with self._update_ledger_end():
            self._raise_ledger_end(slot)
        return self._ledger_end

    def truncate_ledger(self, slot: int, generation: int) -> int:
        with self._update_ledger_end():
            cursor = self._database.execute(
                "DELETE FROM ledger WHERE slot >= ? AND generation < ?", (slot, generation)
            )
            if cursor.rowcount:
                self._database.execute(
                    "UPDATE identity SET ledger_end = min(ledger_end, ?)", (slot - 1,)
                )
        return self._ledger_end

    def write_blob(self, name: str, data: bytes) -> None:
        self.write_blobs({name: data})

    def write_blobs(self, blobs: Mapping[str, bytes]) -> None:
        with self._translate_errors():
            self._check_inodes()
            self._blobs.write_blobs(blobs)

    def read_blob(self, name: str) -> bytes:
        return self._blobs.read_blob(name)

    def delete_blobs(self, names: Sequence[str]) -> None:
        with self._translate_errors():
            self._check_inodes()
            self._blobs.delete_blobs(names)

    def list_blobs(self) -> list[str]:
        with self._translate_errors():
            return self._blobs.list_blobs()

    def count_unlisted_files(self) -> int:
        return self._blobs.count_unlisted_segments()

    def reread_unlisted_files(self, deletes_damaged: bool) -> list[str]:
        with self._translate_errors():
            return self._blobs.reread_segments(deletes_damaged)

    def _raise_ledger_end(self, slot: int) -> None:
        self._database.execute("UPDATE identity SET ledger_end = max(ledger_end, ?)", (slot,))

    def _load_state(self, last_run_files: LastRunFiles) -> None:
        path = self._path / DATABASE_NAME
        # SQLite reports some failed reads as damage, so only a repeated finding counts.
        cause = _find_damage(path) and _find_damage(path)
        damaged_path = self._quarantine_database(cause) if cause else None
        self.is_new = self._open_database()
        # This process holds both open, so no later file can have their inodes.
        self._inodes = {str(item): item.stat().st_ino for item in (path, self._blob_directory)}
        count_path = self._path / WRITE_COUNT_NAME
        lacks_writes = int.from_bytes(count_path.read_bytes()[:8]) > self._write_count
        if lacks_writes:
            self.store_id = secrets.randbits(53)
        self._marker_files = MarkerFiles(path, count_path, self._blob_directory)
        self._markers = ContinuityMarkers(self._marker_files, self.store_id, last_run_files)
        if self.read_value(layout.ACCEPTOR_KEY) is None and (
            state := salvage.salvage_state(self._path, damaged_path)
        ):
            self._store_salvaged_state(state)
        elif self.is_new:
            self.mark_original()
            self.continuity = Continuity.REBOOTED
            return
        elif lacks_writes:
            # A log with another store id than the database file would count as foreign.
            self._database.execute("PRAGMA wal_checkpoint(FULL)")
            self.write_batch({layout.MARKER_KEY: RESTORED_MARKER}, ())
            self._database.execute("PRAGMA wal_checkpoint(FULL)")
        marker = self.read_value(layout.MARKER_KEY)
        self.continuity = self._markers.check_continuity(marker, self._write_count)

    def _store_salvaged_state(self, state: salvage.SalvagedState) -> None:
        self.write_batch({**state.values, layout.MARKER_KEY: RESTORED_MARKER}, ())
        with self._update_ledger_end():
            rows = salvage.salvage_ledger_rows(state)
            self._database.executemany("REPLACE INTO ledger VALUES (?, ?, ?, ?, ?)", rows)

    def _copy_values(self) -> None:
        query = "SELECT key, value FROM state WHERE key NOT LIKE ?"
        values = dict(self._database.execute(query, (f"{layout.MANIFEST_HISTORY_PREFIX}%",)))
        salvage.write_values_copy(self._path, self._write_count, values)

    def _open_database(self) -> bool:
        """Load the identity, and return whether the database had to be created."""
        path = self._path / DATABASE_NAME
        for file in (path, self._path / WRITE_COUNT_NAME):
            if not file.exists():
                file.touch(mode=0o600)
        self._database = database = sqlite3.connect(path, check_same_thread=False)
        version = check_format_version(database, path)
        database.execute("PRAGMA journal_mode = WAL")
        database.execute("PRAGMA synchronous = FULL")
        database.execute("PRAGMA journal_size_limit = 8388608")
        if version == 0:
            with database:
                database.executescript(f"BEGIN; {_SCHEMA}")
                self._write_identity(secrets.randbits(53), 0, 0)
                database.execute(f"PRAGMA user_version = {STATE_FORMAT_VERSION}")
        query = "SELECT store_id, ledger_end, write_count FROM identity"
        self.store_id, self._ledger_end, self._write_count = database.execute(query).fetchone()
        if version in LEGACY_FORMAT_VERSIONS:
            with database:
                row = append_checksum(layout.LEGACY_STATE_KEY, b"1")
                database.execute("REPLACE INTO state VALUES (?, ?, ?)", row)
        if 0 < version < STATE_FORMAT_VERSION:
            # The stored rows stay as they are. An older release could not read the new ones.
            database.execute(f"PRAGMA user_version = {STATE_FORMAT_VERSION}")
        self._count_descriptor = os.open(self._path / WRITE_COUNT_NAME, os.O_WRONLY)
        # A crash may have left renames, or the directories themselves, unsynced.
        os.fsync(self._directory_descriptor)
        for directory in (self._path, self._path.parent):
            descriptor = os.open(directory, os.O_RDONLY)
            os.fsync(descriptor)
            os.close(descriptor)
        return version == 0

    def _write_identity(self, store_id: int, ledger_end: int, write_count: int) -> None:
        self._database.execute(
            "REPLACE INTO identity (rowid, store_id, ledger_end, write_count, checksum) "
            "VALUES (1, ?, ?, ?, ?)",
            append_checksum(store_id, ledger_end, write_count),
        )

    def _quarantine_database(self, cause: str) -> Path:
        """Move a damaged database aside and return its path. The next one has a new store id."""
        destination = Path(tempfile.mkdtemp(prefix="corrupt-", dir=self._path))
        for file in self._path.glob(f"{DATABASE_NAME}*"):
            file.rename(destination / file.name)
        fields = {"cause": cause, "moved_to": str(destination)}
        logger.error("state_database_corrupt", extra={"fields": fields})
        return destination / DATABASE_NAME

    def _check_inodes(self) -> None:
        """Writes to a deleted database would succeed, and vouch for files that no longer exist."""
        for path, inode in self._inodes.items():
            if os.stat(path).st_ino != inode:
                raise StorageError(f"{path} was replaced while the node ran; restart the node")

    @contextmanager
    def _update_ledger_end(self) -> Iterator[None]:
        """Run a transaction that ends by extending the ledger's gapless prefix."""
        with self._translate_errors():
            self._check_inodes()
            with self._database:
                yield
                end = self._database.execute("SELECT ledger_end FROM identity").fetchone()[0]
                query = "SELECT slot FROM ledger WHERE slot > ? ORDER BY slot"
                with closing(self._database.execute(query, (end,))) as slots:
                    for (slot,) in slots:
                        if slot != end + 1:
                            break
                        end = slot
                self._write_identity(self.store_id, end, self._write_count + 1)
            self._ledger_end, self._write_count = end, self._write_count + 1
            os.pwrite(self._count_descriptor, self._write_count.to_bytes(8), 0)
            self._markers.record_write_count(self._write_count)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (OSError, sqlite3.Error) as error:
            raise StorageError(f"state directory {self._path}: {error}") from error


def find_database_damage(state_directory: Path) -> str | None:
    """Return the damage for which a node would replace the database, or None if none is found."""
    with suppress(OSError, sqlite3.Error, ConfigurationError):
        return _find_damage(state_directory / DATABASE_NAME)
    return None


def _find_damage(path: Path) -> str | None:
    """Return what is damaged in the database at `path`. Errors of the machine are raised."""
    # Only the first transaction has a rollback journal, which a read-only connection cannot apply.
    if not path.exists() or path.with_name(f"{path.name}-journal").exists():
        return None
    try:
        _verify_database(path)
    except (sqlite3.DatabaseError, CorruptDataError, UnicodeDecodeError) as error:
        if getattr(error, "sqlite_errorcode", 0) & 0xFF in _ENVIRONMENT_ERROR_CODES:
            raise
        # Raises OSError if the cause is a failed read.
        for file_path in path.parent.glob(f"{path.name}*"):
            _read_whole_file(file_path)
        return str(error)
    return None


def _read_whole_file(path: Path) -> None:
    with path.open("rb") as file:
        while file.read(1 << 20):
            pass


def _verify_database(path: Path) -> None:
    with path.open("rb") as file:
        if os.pread(file.fileno(), 1, _WRITE_VERSION_OFFSET) > b"\x02":
            raise CorruptDataError("the header has an invalid write version")
    # The integrity check reads single pages backwards, which gets no readahead from the kernel.
    # A failed read matters only if SQLite needs that page.
    with suppress(OSError):
        _read_whole_file(path)
    if has_foreign_log(path):
        raise CorruptDataError("the write-ahead log does not continue the database file")
    # A writable connection would merge a write-ahead log from another time into the file.
    with closing(sqlite3.connect(f"{path.resolve().as_uri()}?mode=ro", uri=True)) as database:
        (table_count,) = database.execute("SELECT count(*) FROM sqlite_master").fetchone()
        if check_format_version(database, path) == 0:
            if table_count:
                raise CorruptDataError("the database has tables but no state format")
            return
        (result,) = database.execute("PRAGMA integrity_check(1)").fetchone()
        if result != "ok":
            raise CorruptDataError(f"the integrity check reports: {result}")
        for table in CHECKSUMMED_COLUMNS:
            with closing(database.execute(get_table_query(table))) as rows:
                if not all(map(has_valid_checksum, rows)):
                    raise CorruptDataError(f"a checksum in table {table} does not match")
        if database.execute("SELECT count(*) FROM identity").fetchone() != (1,):
            raise CorruptDataError("the database has no identity")
