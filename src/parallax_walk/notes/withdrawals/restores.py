"""Keeps a restore of the site's whole directory from undoing withdrawals unnoticed.

Each command keeps a copy of the list in the user's state directory, and records the status change
times of the three key files. No restore preserves such a time. A restore that skips unchanged files
leaves the keys alone, but backdates the databases that it replaces. If neither the store, the list
nor the copy is intact by both tests, none is known to have the latest withdrawals, unless the
store's marker shows that only its owner or mode has changed.
"""

import contextlib
import os
from pathlib import Path

import msgspec
from blake3 import blake3

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.errors import StorageError
from parallax_walk.notes.digests import KEY_BYTES, KEY_FILE_NAME
from parallax_walk.notes.store.database import DATABASE_NAME, NotesDatabase
from parallax_walk.notes.store.markers import (
    MARKER_SETTING,
    has_latest_marker,
    is_changed_after_marker,
)
from parallax_walk.notes.store.writer import StoreWriter
from parallax_walk.notes.withdrawals.entries import Kind
from parallax_walk.notes.withdrawals.removal_times import has_foreign_removal
from parallax_walk.notes.withdrawals.site_files import find_local_lists, get_withdrawals_path
from parallax_walk.notes.withdrawals.site_list import (
    get_copy_directory,
    get_key_path,
    read_entries,
    update_list,
    write_entries,
)

_TIMES_SETTING, _DIRECTORY_SETTING = "key_file_times", "copy_directory"
_REQUEST_KINDS = (Kind.PATIENT, Kind.NOTE_ID, Kind.TEXT, Kind.TEXT_WITHOUT_PATIENT)
_SELECT_MATCH = """SELECT 1 FROM units WHERE digest = ?1
UNION ALL SELECT 1 FROM notes WHERE id_digest = ?1 OR text_digest = ?2"""
RESTORE_MESSAGE = (
    "the node does not use these notes, because they were restored or copied without a later list "
    "of withdrawals, so a patient who was removed after the backup may be stored again; repeat "
    "each `parallax data remove`, `data link` and import since then, and run `parallax data erase "
    "DIRECTORY --confirm-restore`"
)


def find_copies(store: NotesDatabase, list_path: Path) -> list[Path]:
    return [path for path in _list_copy_paths(store, list_path) if os.access(path, os.R_OK)]


def update_copies(store: NotesDatabase, list_path: Path) -> None:
    for path in find_copies(store, list_path) if store.read_format_version() > 2 else ():
        update_list(store, path)


def is_restore_unconfirmed(store: NotesDatabase, list_path: Path) -> bool:
    times = msgspec.json.decode(store.read_setting(_TIMES_SETTING, b"[]"))
    key_times = _read_key_times(store, list_path)
    intact_paths = {path for time, path in key_times if time in times and not _is_backdated(path)}
    copies = set(find_copies(store, list_path))
    if times and _has_restored_sibling(store, {path for _, path in key_times}, intact_paths):
        return True
    if not times or intact_paths - copies:
        return False
    if has_latest_marker(store) and not has_foreign_removal(store, list_path):
        return False
    return not intact_paths or _has_other_withdrawals(store, list_path, copies)


def record_restore(writer: StoreWriter) -> None:
    """Keep the restore unconfirmed, although this write makes the store look intact."""
    writer.write_setting(_TIMES_SETTING, b"[0]")
    writer.write_setting(MARKER_SETTING, "")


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
    writer.create_marker()


def _has_restored_sibling(store: NotesDatabase, paths: set[Path], intact_paths: set[Path]) -> bool:
    """Whether a restore has skipped only the store, and has replaced a directory beside it.

    A removal in that directory was in no other file than the lists and copies among `paths`.
    """
    if intact_paths != {store.directory / DATABASE_NAME} or not has_latest_marker(store):
        return False

    def is_restored(path: Path) -> bool:
        # The command that created the marker has judged every earlier change.
        return is_changed_after_marker(path, store.directory) and _is_backdated(path)

    with contextlib.suppress(OSError):
        siblings = store.directory.absolute().parent.glob(f"*/{DATABASE_NAME}")
        return any(map(is_restored, paths - intact_paths)) and any(map(is_restored, siblings))
    return False


def _has_other_withdrawals(store: NotesDatabase, list_path: Path, copies: set[Path]) -> bool:
    """Whether another copy has a withdrawal that `copies` lack, and that may concern the store.

    After a move or a new key, removals go to another copy. So do those of a test or another site.
    """
    known_times: dict[tuple[str, bytes], int] = {}
    for path in (list_path, *copies):
        for kind, hashes, _, time_ms in read_entries(path, store):
            known_times[kind, hashes] = max(time_ms, known_times.get((kind, hashes), 0))
    key = store.load_key()
    for directory in _list_copy_directories(store):
        for path in set(directory.glob("*.sqlite")) - copies:
            with contextlib.suppress(OSError, StorageError):
                has_same_key = get_key_path(path).read_bytes() == key.key
                for kind, hashes, is_withdrawn, time_ms in read_entries(path, store):
                    is_new = is_withdrawn and time_ms > known_times.get((kind, hashes), 0)
                    if is_new and kind in _REQUEST_KINDS:
                        digests = (key.encrypt_hashes(hashes), key.digest_hash(hashes[:KEY_BYTES]))
                        if has_same_key or store.read_integer(_SELECT_MATCH, *digests):
                            return True
    return False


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
