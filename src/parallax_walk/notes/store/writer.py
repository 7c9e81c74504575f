"""Changes a store in transactions, and erases the text of deleted notes from its files."""

import contextlib
import fcntl
import os
import secrets
import sqlite3
import time
from collections.abc import Iterator
from pathlib import Path

from parallax_walk.errors import StorageError
from parallax_walk.notes.store.database import DATABASE_NAME, NotesDatabase
from parallax_walk.notes.store.log_revisions import add_revision
from parallax_walk.notes.store.markers import MARKER_SETTING, preserve_marker, replace_marker

WRITER_CACHE_KIB, STAGING_CACHE_KIB = 96 * 1024, 32 * 1024
# VACUUM has a cache of this size for each database that it opens, and for sorting.
REWRITE_CACHE_KIB = 8 * 1024
CHECKPOINT_ATTEMPT_COUNT = 2400
CHECKPOINT_TIMEOUT_S, CHECKPOINT_INTERVAL_S = 0.2, 0.05
COMMAND_LOCK_TIMEOUT_S, LOCK_INTERVAL_S = 3600.0, 0.01


def create_database_file(directory: Path) -> None:
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    # Only the owner can change the mode of an existing directory.
    with contextlib.suppress(PermissionError):
        if directory.stat().st_mode & 0o077:
            directory.chmod(0o700)
    # SQLite gives its journals the mode of the database file.
    if not (directory / DATABASE_NAME).exists():
        (directory / DATABASE_NAME).touch(mode=0o600)


class StoreWriter(NotesDatabase):
    """`execute` is valid within `open_transaction`."""

    def __init__(self, directory: Path, lock_timeout_s: float = COMMAND_LOCK_TIMEOUT_S) -> None:
        self._lock_timeout_s = lock_timeout_s
        wait_for_first_import(directory, lock_timeout_s)
        super().__init__(directory)
        self.execute = self._connection.execute
        self.execute_many = self._connection.executemany
        # Temporary files hold note text, so they stay in the notes directory.
        temporary_directory = str(directory.absolute()).replace("'", "''")
        with self._translate_errors():
            self._connection.executescript(
                "PRAGMA page_size = 16384; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;"
                f"PRAGMA cache_size = -{WRITER_CACHE_KIB}; PRAGMA journal_size_limit = 0;"
                f"PRAGMA temp_store_directory = '{temporary_directory}';"
                f"PRAGMA temp.page_size = 16384; PRAGMA temp.cache_size = -{STAGING_CACHE_KIB};"
            )

    @contextlib.contextmanager
    def open_transaction(self) -> Iterator[None]:
        """Commit unless the block raises."""
        with self._lock_directory(), self._translate_errors():
            # The first import has no reader, and without a write-ahead log writes each page once.
            if self.read_format_version() > 0:
                self.execute("PRAGMA journal_mode = WAL").fetchall()
                # After a change of the mode, a checkpoint fails until a read has opened the log.
                self.read_format_version()
            query = "PRAGMA wal_checkpoint(PASSIVE)"
            [(is_busy, frame_count, applied_count)] = self.execute(query)
            with self._connection:
                self.execute("BEGIN IMMEDIATE")
                is_log_applied = not is_busy and applied_count == frame_count
                with preserve_marker(self.directory):
                    add_revision(self._connection, self._path, is_log_applied)
                yield
            # The transaction is committed, and the next one repeats this if the disk is full.
            with contextlib.suppress(sqlite3.OperationalError):
                self.execute("PRAGMA journal_mode = WAL").fetchall()

    def write_setting(self, name: str, value: object) -> None:
        self.execute("REPLACE INTO settings VALUES (?, ?)", (name, value))

    def record_command(self) -> None:
        """Let readers detect a command without learning whether it changed any note."""
        self.write_setting("command_id", secrets.randbits(62))

    def create_marker(self) -> None:
        """Call it in a transaction on a store that has every withdrawal."""
        self.write_setting(MARKER_SETTING, replace_marker(self.directory))

    def overwrite_text(self, note_id: int) -> None:
        """The old page stays in the database file until `erase_deleted_notes`."""
        with self._connection.blobopen("texts", "text", note_id) as blob:
            blob.write(bytes(len(blob)))

    def erase_deleted_notes(self) -> None:
        """Remove the bytes of the committed deletions from every file, or raise StorageError."""
        deleted_count = self.read_setting("deleted_count")
        if deleted_count == self.read_setting("erased_count"):
            return
        try:
            with self._lock_directory(), self._translate_errors():
                # An earlier format left copies of texts in free pages.
                needs_rewrite = self.read_setting("needs_rewrite")
                if needs_rewrite:
                    self.execute(f"PRAGMA cache_size = -{REWRITE_CACHE_KIB}")
                    self.execute("VACUUM")
            self._empty_log()
            with self.open_transaction():
                erased_count = max(deleted_count, self.read_setting("erased_count"))
                self.write_setting("erased_count", erased_count)
                self.write_setting("needs_rewrite", 0)
        except StorageError as error:
            raise StorageError(
                f"the removed notes are no longer used, but their text is not erased yet: {error}; "
                f"finish with `parallax data erase {self.directory}`"
            ) from None

    def checkpoint_database(self) -> None:
        """Make the database file complete without its write-ahead log, or raise StorageError.

        A backup copies only that file, and SQLite would apply a remaining log to a restored one.
        """
        try:
            self._empty_log()
        except StorageError as error:
            raise StorageError(
                f"the changes are in use, but a backup of {DATABASE_NAME} lacks them: {error}; "
                f"finish with `parallax data erase {self.directory}`"
            ) from None

    def discard_log(self) -> None:
        """After a rollback, the log may have texts that were never stored. It does not wait."""
        with contextlib.suppress(StorageError), hold_directory_lock(self.directory, timeout_s=0):
            self._truncate_log(timeout_s=0)

    def _empty_log(self) -> None:
        for _ in range(CHECKPOINT_ATTEMPT_COUNT):
            with self._lock_directory():
                if self._truncate_log(CHECKPOINT_TIMEOUT_S):
                    return
            time.sleep(CHECKPOINT_INTERVAL_S)
        raise StorageError("a running visit still reads the earlier notes")

    def _lock_directory(self) -> contextlib.AbstractContextManager[None]:
        return hold_directory_lock(self.directory, self._lock_timeout_s)


def wait_for_first_import(directory: Path, timeout_s: float = COMMAND_LOCK_TIMEOUT_S) -> None:
    """A first import has a rollback journal, and excludes readers beyond SQLite's timeout."""
    if os.path.exists(directory / f"{DATABASE_NAME}-journal"):
        with hold_directory_lock(directory, timeout_s):
            pass


@contextlib.contextmanager
def hold_directory_lock(directory: Path, timeout_s: float) -> Iterator[None]:
    """Exclude other writers. SQLite fails a concurrent checkpoint instead of waiting."""
    deadline = time.monotonic() + timeout_s
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        while not _acquire_lock(descriptor):
            if time.monotonic() >= deadline:
                raise StorageError(f"another command is still changing {directory}")
            time.sleep(LOCK_INTERVAL_S)
        yield
    finally:
        os.close(descriptor)


def _acquire_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
