"""Notices a rollback of the whole file system, by a removal that only the neighbors remember.

Each `data remove` has a unique time in the site's list, whether or not it matched a note. The node
tells its neighbors the newest time, and stores what they remember in a file beside the list.
See journal/removals-after-a-rollback.md.
"""

import contextlib
import os
import time
from pathlib import Path

from parallax_walk.errors import ParallaxError
from parallax_walk.notes.digests import KEY_BYTES
from parallax_walk.notes.early_results import list_signal_paths
from parallax_walk.notes.store.database import DATABASE_NAME, NotesDatabase
from parallax_walk.notes.store.markers import is_restored_after_marker
from parallax_walk.notes.store.writer import hold_directory_lock
from parallax_walk.notes.withdrawals.entries import Kind, Withdrawals
from parallax_walk.storage.files import write_file

_SELECT_NEWEST = "SELECT max(changed_ms) FROM withdrawal_entries WHERE kind IN (?, ?)"
_SELECT_TIMES = "SELECT kind, changed_ms FROM withdrawal_entries WHERE kind IN (?, ?)"
_KINDS = (Kind.REMOVAL_COMMAND, Kind.CONFIRMED_RESTORE)


class RemovalTimeReader:
    """Also finds a removal that was killed between its commit and its signal."""

    def __init__(self, directory: Path, list_path: Path) -> None:
        self._directory, self._list_path = directory, list_path
        self._committed_ms = 0
        self._file_states: list[tuple[int, ...]] = []

    def read_time_ms(self) -> int:
        """Return the time of the newest removal, or 0. It opens the store only after a write."""
        # The next call tries again if a command holds the lock, or the store is unreadable.
        with contextlib.suppress(OSError, ParallaxError):
            if (file_states := self._read_file_states()) != self._file_states:
                with (
                    hold_directory_lock(self._directory, timeout_s=0),
                    contextlib.closing(NotesDatabase(self._directory)) as store,
                ):
                    self._committed_ms = _read_committed_time_ms(store)
                self._file_states = file_states
        return max(self._committed_ms, read_signaled_time_ms(self._directory, self._list_path))

    def _read_file_states(self) -> list[tuple[int, ...]]:
        """Readers create and delete an empty write-ahead log, so that counts as absent."""
        paths = (self._directory / f"{DATABASE_NAME}{suffix}" for suffix in ("", "-wal"))
        statuses = (path.stat() for path in paths if path.exists())
        return [(item.st_ino, item.st_size, item.st_mtime_ns) for item in statuses if item.st_size]


def record_command(withdrawals: Withdrawals, kind: Kind, list_path: Path) -> None:
    """Give the command a time after all that the site knows, whatever its clock shows."""
    writer, entry = withdrawals.tables.writer, (kind, os.urandom(KEY_BYTES))
    known_ms = max([read_newest_time_ms(writer), *_read_times_ms(get_reported_path(list_path))])
    withdrawals.record_entries([entry], is_withdrawn=False)
    writer.execute(
        "UPDATE withdrawal_entries SET changed_ms = ? WHERE kind = ? AND value = ?",
        (max(time.time_ns() // 10**6, known_ms + 1), *entry),
    )


def read_newest_time_ms(store: NotesDatabase) -> int:
    return store.read_integer(_SELECT_NEWEST, *_KINDS)


def read_signaled_time_ms(directory: Path, list_path: Path) -> int:
    """Return the time of the newest removal without opening a database, or 0."""
    paths = list_signal_paths(directory, list_path, is_removal=True)
    return max((time_ms for path in paths for time_ms in _read_times_ms(path)), default=0)


def has_foreign_removal(store: NotesDatabase, list_path: Path) -> bool:
    """Whether a signal shows a removal that `store` lacks, as one in another directory."""
    paths = list_signal_paths(store.directory, list_path, is_removal=True)
    is_restored = any(is_restored_after_marker(path, store.directory) for path in paths)
    signaled_ms = read_signaled_time_ms(store.directory, list_path)
    return is_restored or signaled_ms > read_newest_time_ms(store)


def read_known_time_ms(directory: Path, list_path: Path) -> int:
    """Return the time of the newest removal that a signal or a neighbor has reported, or 0."""
    reported_times = _read_times_ms(get_reported_path(list_path))
    return max([read_signaled_time_ms(directory, list_path), *reported_times])


def has_unsignaled_removal(store: NotesDatabase, list_path: Path) -> bool:
    """Return whether a removal was interrupted between its commit and its signal."""
    signaled_ms = read_signaled_time_ms(store.directory, list_path)
    return _read_committed_time_ms(store) > signaled_ms


def store_reported_time(list_path: Path, time_ms: int) -> None:
    """Earlier times stay, so that a later removal does not hide a lost one."""
    if time_ms not in (times := _read_times_ms(path := get_reported_path(list_path))):
        write_file(path, b"".join(b"%d\n" % item for item in (*times, time_ms)), mode=0o600)


def is_removal_lost(store: NotesDatabase, list_path: Path) -> bool:
    """Call it once `store` has the entries of all lists."""
    if not (times := _read_times_ms(get_reported_path(list_path))):
        return False
    rows = [*store.read_rows(_SELECT_TIMES, *_KINDS)] if store.read_format_version() > 2 else []
    confirmed_ms = max((item for kind, item in rows if kind == Kind.CONFIRMED_RESTORE), default=0)
    return not {item for item in times if item > confirmed_ms} <= {item for _, item in rows}


def get_reported_path(list_path: Path) -> Path:
    return list_path.with_suffix(".reported-removals")


def _read_committed_time_ms(store: NotesDatabase) -> int:
    query = "SELECT max(changed_ms) FROM withdrawal_entries WHERE kind = ?"
    return store.read_integer(query, Kind.REMOVAL_COMMAND) if store.read_format_version() > 2 else 0


def _read_times_ms(path: Path) -> list[int]:
    try:
        return list(map(int, path.read_bytes().split()))
    except (OSError, ValueError):
        return []
