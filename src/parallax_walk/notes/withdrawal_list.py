"""The site's list of withdrawals, which outlives its notes directories and applies to each."""

import contextlib
import sqlite3
from collections.abc import Iterator
from pathlib import Path

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.errors import StorageError
from parallax_walk.notes.database import BUSY_TIMEOUT_S, WITHDRAWAL_COLUMNS, NotesDatabase
from parallax_walk.notes.initialization import open_tables
from parallax_walk.notes.withdrawals import Withdrawals
from parallax_walk.notes.writer import StoreWriter

_SELECT_ENTRIES = "SELECT * FROM withdrawal_entries"
# Equal for two tables with the same entries, whatever their keys.
_SUMMARIZE_ENTRIES = "SELECT count(*), sum(changed_ms % 1000000007) FROM withdrawal_entries"
_MERGE_ENTRY = """
INSERT INTO withdrawal_entries VALUES (?, ?, ?, ?) ON CONFLICT (kind, value)
DO UPDATE SET is_withdrawn = excluded.is_withdrawn, changed_ms = excluded.changed_ms
WHERE excluded.changed_ms > changed_ms"""


def get_withdrawals_path(config: NotesConfig) -> Path:
    """The list is beside the budget file. A relative path starts beside the notes directory."""
    budget_path = Path(config.directory or ".").absolute().parent / config.privacy_budget_file
    return budget_path.with_suffix(".withdrawals.sqlite")


def is_synchronized(store: NotesDatabase, path: Path) -> bool:
    """Whether `store` and the list at `path` have the same entries."""
    format_version = store.read_format_version()
    if format_version == 2 and store.read_integer("SELECT 1 FROM withdrawals"):
        return False
    [summary] = store.read_rows(_SUMMARIZE_ENTRIES) if format_version > 2 else [(0, None)]
    if format_version == 0 or not path.exists():
        return summary[0] == 0
    with _open_list(path) as connection:
        return connection.execute(_SUMMARIZE_ENTRIES).fetchone() == summary


def apply_list(withdrawals: Withdrawals, path: Path) -> None:
    """Copy the list's newer entries into the store, and delete what they withdraw."""
    tables = withdrawals.tables
    if not path.exists() or is_synchronized(tables.writer, path):
        return
    with _open_list(path) as connection:
        for kind, hashes, is_withdrawn, changed_ms in connection.execute(_SELECT_ENTRIES):
            value = tables.key.encrypt_hashes(hashes)
            cursor = tables.execute(_MERGE_ENTRY, (kind, value, is_withdrawn, changed_ms))
            if cursor.rowcount and is_withdrawn:
                withdrawals.apply_entry(kind, value)
    withdrawals.reload_entries()


def update_list(store: NotesDatabase, path: Path) -> None:
    """Copy the store's newer entries into the list, which is created if needed."""
    if is_synchronized(store, path):
        return
    key = store.load_key()
    with _open_list(path) as connection:
        connection.executemany(
            _MERGE_ENTRY,
            (
                (kind, key.decrypt_hashes(value), *state)
                for kind, value, *state in store.read_rows(_SELECT_ENTRIES)
            ),
        )


def synchronize_directory(directory: Path, path: Path) -> None:
    """Exchange entries with the list. Erasing waits for visits, so it is left to `data erase`."""
    with contextlib.closing(StoreWriter(directory)) as writer:
        with writer.open_transaction():
            tables = open_tables(writer)
            apply_list(Withdrawals(tables), path)
            tables.publish_changes()
        update_list(writer, path)


@contextlib.contextmanager
def _open_list(path: Path) -> Iterator[sqlite3.Connection]:
    try:
        if not path.exists():
            path.touch(mode=0o600)
        with contextlib.closing(sqlite3.connect(path, timeout=BUSY_TIMEOUT_S)) as connection:
            # EXTRA also syncs the directory, which makes the commit survive a power loss.
            connection.execute("PRAGMA synchronous = EXTRA")
            with connection:
                connection.execute(
                    f"CREATE TABLE IF NOT EXISTS withdrawal_entries {WITHDRAWAL_COLUMNS}"
                )
                yield connection
    except (sqlite3.Error, OSError) as error:
        raise StorageError(f"cannot use the site's list of withdrawals {path}: {error}") from None
