"""The site's list of withdrawals, which outlives its notes directories and applies to each.

Its hashes are encrypted with the key of the store that first wrote it. A copy of that key is in a
file of its own, so the list alone does not allow testing record numbers.
"""

import contextlib
import os
import sqlite3
from collections.abc import Iterable, Iterator
from pathlib import Path

from parallax_walk.config.user_state import get_default_state_directory
from parallax_walk.errors import StorageError
from parallax_walk.notes.digests import KEY_BYTES, KEY_FILE_NAME, DigestKey
from parallax_walk.notes.migrations.lists import drop_unkeyed_entries, read_unkeyed_entries
from parallax_walk.notes.store.database import BUSY_TIMEOUT_S, WITHDRAWAL_COLUMNS, NotesDatabase
from parallax_walk.notes.store.writer import StoreWriter
from parallax_walk.notes.withdrawals.entries import Entry
from parallax_walk.storage.files import write_file

# The kind, the unencrypted hashes, `is_withdrawn` and `changed_ms`.
Row = tuple[str, bytes, int, int]
_SCHEMA = {"keyed_entries": WITHDRAWAL_COLUMNS, "list_key": "(fingerprint BLOB NOT NULL)"}
# Equal for two tables with the same entries, whatever their keys.
_SUMMARIZE_ENTRIES = "SELECT count(*), sum(changed_ms % 1000000007) FROM {}"
_MERGE_ENTRY = """
INSERT INTO {} VALUES (?, ?, ?, ?) ON CONFLICT (kind, value)
DO UPDATE SET is_withdrawn = excluded.is_withdrawn, changed_ms = excluded.changed_ms
WHERE excluded.changed_ms > changed_ms"""


def get_key_path(path: Path) -> Path:
    return path.resolve().with_suffix(".key")


def get_copy_directory() -> Path:
    """Raises RuntimeError for a user without a home directory."""
    return get_default_state_directory().absolute() / "withdrawal-copies"


def is_synchronized(store: NotesDatabase, path: Path) -> bool:
    """Whether `store` and the list at `path` have the same entries, and none is unencrypted."""
    format_version = store.read_format_version()
    if format_version == 2 and store.read_integer("SELECT 1 FROM withdrawals"):
        return False
    query = _SUMMARIZE_ENTRIES.format("withdrawal_entries")
    [summary] = store.read_rows(query) if format_version > 2 else [(0, None)]
    if format_version == 0 or not path.exists():
        return summary[0] == 0
    with open_list(path) as connection:
        if read_unkeyed_entries(connection):
            return False
        if _read_fingerprint(connection) is None:
            return summary[0] == 0
        return connection.execute(_SUMMARIZE_ENTRIES.format("keyed_entries")).fetchone() == summary


def read_entries(path: Path, store: NotesDatabase) -> list[Row]:
    if not path.exists():
        return []
    with open_list(path) as connection:
        connection.execute("BEGIN")
        rows = read_unkeyed_entries(connection)
        if fingerprint := _read_fingerprint(connection):
            key = _find_key(path, fingerprint, store)
            rows += _decrypt_rows(key, connection.execute("SELECT * FROM keyed_entries"))
        return rows


def write_entries(path: Path, store: NotesDatabase, rows: Iterable[Row]) -> None:
    """Copy the newer of `rows` into the list, which is created or converted if needed."""
    with open_list(path) as connection:
        connection.execute("BEGIN IMMEDIATE")
        key = _prepare_key(connection, path, store)
        for part in (read_unkeyed_entries(connection), rows):
            connection.executemany(
                _MERGE_ENTRY.format("keyed_entries"),
                ((kind, key.encrypt_hashes(hashes), *state) for kind, hashes, *state in part),
            )
        drop_unkeyed_entries(connection)


def merge_lists(source_paths: Iterable[Path], target_path: Path, store: NotesDatabase) -> None:
    """Copy the newer entries of each list in `source_paths` into the list at `target_path`."""
    for path in source_paths:
        if path.resolve() != target_path.resolve() and (rows := read_entries(path, store)):
            times = {row[:2]: row[3] for row in read_entries(target_path, store)}
            if newer_rows := [row for row in rows if row[3] > times.get(row[:2], 0)]:
                write_entries(target_path, store, newer_rows)


def update_list(store: NotesDatabase, path: Path) -> None:
    """Copy the store's newer entries into the list."""
    if not is_synchronized(store, path):
        rows = store.read_rows("SELECT * FROM withdrawal_entries")
        write_entries(path, store, _decrypt_rows(store.load_key(), rows))


def update_store(writer: StoreWriter, key: DigestKey, path: Path) -> list[Entry]:
    """Copy the list's newer entries into the store. Return those of them that hold."""
    entries: list[Entry] = []
    query = _MERGE_ENTRY.format("withdrawal_entries")
    for kind, hashes, *state in () if is_synchronized(writer, path) else read_entries(path, writer):
        value = key.encrypt_hashes(hashes)
        if writer.execute(query, (kind, value, *state)).rowcount and state[0]:
            entries.append((kind, value))
    return entries


@contextlib.contextmanager
def open_list(path: Path) -> Iterator[sqlite3.Connection]:
    try:
        if not path.exists():
            path.touch(mode=0o600)
        with contextlib.closing(sqlite3.connect(path, timeout=BUSY_TIMEOUT_S)) as connection:
            # EXTRA also syncs the directory, which makes the commit survive a power loss.
            connection.executescript("PRAGMA synchronous = EXTRA; PRAGMA secure_delete = ON")
            with connection:
                yield connection
    except (sqlite3.Error, OSError) as error:
        raise StorageError(f"cannot use the site's list of withdrawals {path}: {error}") from None


def _decrypt_rows(key: DigestKey, rows: Iterable[Row]) -> list[Row]:
    return [(kind, key.decrypt_hashes(value), state, time) for kind, value, state, time in rows]


def _read_fingerprint(connection: sqlite3.Connection) -> bytes | None:
    if not connection.execute("PRAGMA table_info(list_key)").fetchall():
        return None
    return connection.execute("SELECT max(fingerprint) FROM list_key").fetchone()[0]


def _prepare_key(connection: sqlite3.Connection, path: Path, store: NotesDatabase) -> DigestKey:
    """Return the list's key, which is durably in its file."""
    if fingerprint := _read_fingerprint(connection):
        key = _find_key(path, fingerprint, store)
    else:
        key = _read_key(store.directory / KEY_FILE_NAME) or DigestKey(os.urandom(KEY_BYTES))
        for name, columns in _SCHEMA.items():
            connection.execute(f"CREATE TABLE {name} {columns}")
        connection.execute("INSERT INTO list_key VALUES (?)", (key.fingerprint,))
    key_path = get_key_path(path)
    if not (fingerprint and key_path.exists()):
        write_file(key_path, key.key, mode=0o600)
        if os.geteuid() == 0:
            os.chown(key_path, path.stat().st_uid, path.stat().st_gid)
    return key


def _find_key(path: Path, fingerprint: bytes, store: NotesDatabase) -> DigestKey:
    for key in map(_read_key, _list_key_paths(path, store)):
        if key and key.fingerprint == fingerprint:
            return key
    raise StorageError(
        f"cannot use the site's list of withdrawals {path}: {get_key_path(path)} is missing or "
        f"belongs to another list; restore it, or copy the {KEY_FILE_NAME} of the notes directory "
        "that had the first removal to that path"
    )


def _list_key_paths(path: Path, store: NotesDatabase) -> Iterator[Path]:
    yield from (get_key_path(path), store.directory / KEY_FILE_NAME)
    with contextlib.suppress(OSError, RuntimeError):
        yield from get_copy_directory().glob("*.key")


def _read_key(path: Path) -> DigestKey | None:
    with contextlib.suppress(OSError):
        if len(data := path.read_bytes()) == KEY_BYTES:
            return DigestKey(data)
    return None
