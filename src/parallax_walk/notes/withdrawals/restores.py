"""Keeps a restore of the site's whole directory from undoing withdrawals unnoticed.

Each command keeps a copy of the list in the user's state directory, and records the status change
times of the three key files. No restore preserves such a time. A restore that skips unchanged files
leaves the keys alone, but backdates the databases that it replaces. If neither the store, the list
nor the copy is intact by both tests, none is known to have the latest withdrawals.
"""

import contextlib
import os
from pathlib import Path

import msgspec
from blake3 import blake3

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.errors import StorageError
from parallax_walk.notes.digests import KEY_FILE_NAME
from parallax_walk.notes.store.database import DATABASE_NAME, NotesDatabase
from parallax_walk.notes.store.writer import StoreWriter
from parallax_walk.notes.withdrawals.site_files import find_local_lists, get_withdrawals_path
from parallax_walk.notes.withdrawals.site_list import (
    get_copy_directory,
    get_key_path,
    update_list,
    write_entries,
)

_TIMES_SETTING, _DIRECTORY_SETTING = "key_file_times", "copy_directory"
RESTORE_MESSAGE = (
    "the node does not use these notes, because they were restored or copied without a later list "
    "of withdrawals, so a patient who was removed after the backup may be stored again; repeat "
    "each `parallax data remove` since then, and run `parallax data erase DIRECTORY "
    "--confirm-restore`"
)


def find_copies(store: NotesDatabase, list_path: Path) -> list[Path]:
    return [path for path in _list_copy_paths(store, list_path) if os.access(path, os.R_OK)]


def update_copies(store: NotesDatabase, list_path: Path) -> None:
    for path in find_copies(store, list_path):
        update_list(store, path)


def is_restore_unconfirmed(store: NotesDatabase, list_path: Path) -> bool:
    times = msgspec.json.decode(store.read_setting(_TIMES_SETTING, b"[]"))
    intact_times = {
        time for time, path in _read_key_times(store, list_path) if not _is_backdated(path)
    }
    return bool(times) and intact_times.isdisjoint(times)


def record_restore(writer: StoreWriter) -> None:
    """Keep the restore unconfirmed, although this write makes the store look intact."""
    writer.write_setting(_TIMES_SETTING, b"[0]")


def record_key_times(writer: StoreWriter, list_path: Path) -> None:
    """Call it if the store has every withdrawal. A user who cannot write a copy gets none."""
    with contextlib.suppress(OSError, RuntimeError, StorageError):
        directory = get_copy_directory()
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not get_key_path(path := directory / _get_copy_name(writer, list_path)).exists():
            write_entries(path, writer, ())
        # A backup can rely on any earlier copy, so each must get the later withdrawals.
        directories = sorted(map(os.fsencode, _list_copy_directories(writer)))
        writer.write_setting(_DIRECTORY_SETTING, b"\0".join(directories))
    times = sorted({time for time, _ in _read_key_times(writer, list_path)})
    writer.write_setting(_TIMES_SETTING, msgspec.json.encode(times))


def _get_copy_name(store: NotesDatabase, list_path: Path) -> str:
    """Another site that is later created at the same path has another key."""
    [(fingerprint,)] = store.read_rows("SELECT fingerprint FROM digest_key")
    return f"{blake3(fingerprint + os.fsencode(list_path.resolve())).hexdigest(16)}.sqlite"


def _list_copy_directories(store: NotesDatabase) -> set[Path]:
    """The node and the commands may each have another environment."""
    directories = set()
    with contextlib.suppress(RuntimeError):
        directories.add(get_copy_directory())
    if recorded := store.read_setting(_DIRECTORY_SETTING):
        directories.update(map(Path, os.fsdecode(recorded).split("\0")))
    return directories


def _list_copy_paths(store: NotesDatabase, list_path: Path) -> list[Path]:
    if store.read_format_version() < 2:
        return []
    directories = _list_copy_directories(store)
    names = [_get_copy_name(store, path) for path in _find_list_paths(store, list_path)]
    return [directory / name for directory in sorted(directories) for name in names]


def _find_list_paths(store: NotesDatabase, list_path: Path) -> list[Path]:
    """A command without --config may have used another list."""
    default_path = get_withdrawals_path(NotesConfig(os.path.abspath(store.directory)))
    paths = (list_path, default_path, *find_local_lists(store.directory))
    return sorted({path.resolve() for path in paths})


def _read_key_times(store: NotesDatabase, list_path: Path) -> list[tuple[int, Path]]:
    """Return the status change time of each key file, with the path of its database."""
    times = []
    # The owner's removals do not reach another user's copy.
    owner = (store.directory / DATABASE_NAME).stat().st_uid
    copies = [path for path in find_copies(store, list_path) if path.stat().st_uid == owner]
    lists = filter(os.path.exists, (*_find_list_paths(store, list_path), *copies))
    key_paths = {path: get_key_path(path) for path in lists}
    key_paths[store.directory / DATABASE_NAME] = store.directory / KEY_FILE_NAME
    for path, key_path in key_paths.items():
        with contextlib.suppress(OSError):
            times.append((key_path.stat().st_ctime_ns, path))
    return times


def _is_backdated(path: Path) -> bool:
    """A write sets both times to one value."""
    status = path.stat()
    return status.st_mtime_ns != status.st_ctime_ns
