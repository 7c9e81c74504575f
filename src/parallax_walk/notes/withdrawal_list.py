"""The site's list of withdrawals, which outlives its notes directories and applies to each."""

import contextlib
import os
import sqlite3
import stat
from collections.abc import Iterable, Iterator
from pathlib import Path

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.errors import StorageError
from parallax_walk.notes.database import BUSY_TIMEOUT_S, WITHDRAWAL_COLUMNS, NotesDatabase
from parallax_walk.notes.initialization import open_tables
from parallax_walk.notes.shared_notes import apply_patient_notes
from parallax_walk.notes.unconfirmed_merges import suspend_merged_patients, undo_misfiled_merges
from parallax_walk.notes.withdrawals import Kind, Withdrawals
from parallax_walk.notes.writer import StoreWriter

CONFIG_FILE_NAME = "node.toml"
# A visit that must apply the list fails after this time, instead of waiting for a long import.
NODE_LOCK_TIMEOUT_S = 5.0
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


def list_site_directories(directory: Path) -> Iterator[Path]:
    """Yield the ancestors of `directory` that may hold its site's files, nearest first."""
    for parent in Path(os.path.abspath(directory)).parents:
        # The files in a shared directory such as /tmp need not belong to this site.
        if parent.exists() and parent.stat().st_mode & stat.S_ISVTX:
            return
        yield parent
        if (parent / CONFIG_FILE_NAME).is_file():
            return


def find_local_lists(directory: Path) -> list[Path]:
    """Return the lists that commands on `directory` have used when they found no `node.toml`."""
    name = get_withdrawals_path(NotesConfig()).name
    parents = {
        parent
        for path in (Path(os.path.abspath(directory)), directory.resolve())
        for parent in (path.parent, *list_site_directories(path))
    }
    return sorted(
        parent / name
        for parent in parents
        if (parent / name).is_file() and not (parent / CONFIG_FILE_NAME).is_file()
    )


def merge_lists(source_paths: Iterable[Path], target_path: Path) -> None:
    """Copy the newer entries of each list in `source_paths` into the list at `target_path`."""
    for path in source_paths:
        if path.resolve() != target_path.resolve():
            with open_list(path) as source:
                entries = source.execute(_SELECT_ENTRIES).fetchall()
            with open_list(target_path) as target:
                target.executemany(_MERGE_ENTRY, entries)


def is_synchronized(store: NotesDatabase, path: Path) -> bool:
    """Whether `store` and the list at `path` have the same entries."""
    format_version = store.read_format_version()
    if format_version == 2 and store.read_integer("SELECT 1 FROM withdrawals"):
        return False
    [summary] = store.read_rows(_SUMMARIZE_ENTRIES) if format_version > 2 else [(0, None)]
    if format_version == 0 or not path.exists():
        return summary[0] == 0
    with open_list(path) as connection:
        return connection.execute(_SUMMARIZE_ENTRIES).fetchone() == summary


def apply_list(withdrawals: Withdrawals, path: Path) -> None:
    """Copy the list's newer entries into the store, and delete what they withdraw."""
    tables = withdrawals.tables
    merge_lists(find_local_lists(tables.writer.directory), path)
    if not path.exists() or is_synchronized(tables.writer, path):
        return
    new_entries = []
    with open_list(path) as connection:
        for kind, hashes, is_withdrawn, changed_ms in connection.execute(_SELECT_ENTRIES):
            value = tables.key.encrypt_hashes(hashes)
            cursor = tables.execute(_MERGE_ENTRY, (kind, value, is_withdrawn, changed_ms))
            if cursor.rowcount and is_withdrawn:
                new_entries.append((kind, value))
    undo_misfiled_merges(withdrawals)
    for kind, value in new_entries:
        if kind == Kind.PATIENT:
            suspend_merged_patients(withdrawals, value)
    for entry in new_entries:
        withdrawals.apply_entry(*entry, Kind.TEXT_MATCHED_NOTE_ID)
    id_digests = (value for kind, value in new_entries if kind == Kind.PATIENT_NOTE_ID)
    apply_patient_notes(withdrawals, id_digests)
    withdrawals.reload_entries()


def update_list(store: NotesDatabase, path: Path) -> None:
    """Copy the store's newer entries into the list, which is created if needed."""
    if is_synchronized(store, path):
        return
    key = store.load_key()
    with open_list(path) as connection:
        connection.executemany(
            _MERGE_ENTRY,
            (
                (kind, key.decrypt_hashes(value), *state)
                for kind, value, *state in store.read_rows(_SELECT_ENTRIES)
            ),
        )


def synchronize_store(store: NotesDatabase, path: Path) -> None:
    """Exchange entries with the list. Erasing waits for visits, so it is left to `data erase`."""
    if store.read_format_version() > 2:
        update_list(store, path)
    if is_synchronized(store, path):
        return
    with contextlib.closing(StoreWriter(store.directory, NODE_LOCK_TIMEOUT_S)) as writer:
        with writer.open_transaction():
            tables = open_tables(writer)
            apply_list(Withdrawals(tables), path)
            tables.publish_changes()
        update_list(writer, path)


@contextlib.contextmanager
def open_list(path: Path) -> Iterator[sqlite3.Connection]:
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
