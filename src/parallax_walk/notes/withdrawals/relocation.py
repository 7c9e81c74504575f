"""Finds the removals that were made without a `node.toml`, after the notes have moved elsewhere."""

import contextlib
import os
import stat
from pathlib import Path

from blake3 import blake3

from parallax_walk.config.user_state import get_default_state_directory, get_shared_state_directory
from parallax_walk.errors import ConfigurationError, StorageError
from parallax_walk.notes.digests import KEY_BYTES
from parallax_walk.notes.store.database import NotesDatabase
from parallax_walk.notes.store.writer import StoreWriter
from parallax_walk.notes.withdrawals.entries import Kind
from parallax_walk.notes.withdrawals.site_files import find_local_lists
from parallax_walk.notes.withdrawals.site_list import merge_lists, open_list, read_entries
from parallax_walk.storage.files import write_file

# In a notes directory. It has the path of the list of the site that uses this directory.
_LIST_PATH_FILE_NAME = "site-list-path"
# The same, once the registered lists have been found to remove none of these notes.
_CHECKED_FILE_NAME = "registry-checked"
_REGISTRY_SETTING = "registry_directory"
_LATEST_TIME_S = 2**31 - 1
# Of the site's list. Its only row is the notes directory that the site has last used.
_DIRECTORY_TABLE = "CREATE TABLE IF NOT EXISTS notes_directory (path BLOB NOT NULL)"
_SELECT_REMAINING_NOTE = """
SELECT 1 FROM notes CROSS JOIN units USING (unit_id) WHERE text_digest = ?
    AND (NOT is_patient
        OR unit_id = (SELECT coalesce(successor_id, unit_id) FROM units WHERE digest = ?))
    AND NOT EXISTS (SELECT 1 FROM withdrawal_entries WHERE kind = ? AND value = ?)"""


def register_local_list(path: Path) -> bool:
    """Link `path` from this user's registry and the machine's. Return whether the latter has it."""
    path = path.resolve()
    name = blake3(os.fsencode(path)).hexdigest()
    with contextlib.suppress(OSError, RuntimeError):
        (registry := _get_registry_directory()).mkdir(mode=0o700, parents=True, exist_ok=True)
        (registry / name).symlink_to(path)
    link = get_shared_state_directory() / name
    with contextlib.suppress(OSError):
        link.parent.mkdir()
        link.parent.chmod(0o1777)
    with contextlib.suppress(OSError):
        link.symlink_to(path)
        # The periodic cleanup of /var/tmp deletes what has old times.
        os.utime(link, (_LATEST_TIME_S, _LATEST_TIME_S), follow_symlinks=False)
    return link.is_symlink()


def unregister_local_lists(store: NotesDatabase) -> None:
    """Call it once a site's list has the entries of the lists beside `store`, which are its own."""
    paths = {path.resolve() for path in find_local_lists(store.directory)}
    for link, path in _list_registered_links(store).items() if paths else ():
        if path in paths:
            with contextlib.suppress(OSError):
                link.unlink()


def record_registry(writer: StoreWriter) -> None:
    """Name this user's registry in the store, because the node may have another environment."""
    with contextlib.suppress(RuntimeError):
        writer.write_setting(_REGISTRY_SETTING, os.fsencode(_get_registry_directory().absolute()))


def merge_previous_lists(store: NotesDatabase, path: Path) -> bool:
    """Copy the lists beside the site's previous notes directory into the site's list at `path`.

    Return whether `store` is new to the site, and so needs `adopt_directory`.
    """
    previous, directory = _read_directory(path), store.directory.resolve()
    if previous is None:
        return path.parent.is_dir() and not directory.is_relative_to(path.parent.resolve())
    if previous != directory:
        # The previous volume may have been retired.
        with contextlib.suppress(OSError):
            merge_lists(find_local_lists(previous), path, store)
    return previous != directory


def is_adopted(directory: Path, path: Path) -> bool:
    return _read_directory(path) == directory.resolve()


def check_registered_lists(store: NotesDatabase, list_path: Path) -> None:
    """Raise ConfigurationError if a registered list, which may be this site's, removes a note.

    Another user's list may be that of the notes' predecessor, so it counts until they pass once.
    """
    directory, links = store.directory.resolve(), _list_registered_links(store)
    checked_file, content = directory / _CHECKED_FILE_NAME, os.fsencode(list_path.resolve())
    if is_checked := _has_content(checked_file, content):
        owners = {0, os.geteuid(), directory.stat().st_uid}
        links = {link: path for link, path in links.items() if _read_owner(link) in owners}
    for path in sorted(set(links.values())):
        if _find_top_directory(path) != _find_top_directory(directory):
            continue
        try:
            path.stat()
            if not _has_removed_note(store, path):
                continue
            problem = f"has notes that `parallax data remove` has listed in {path}"
        except (FileNotFoundError, NotADirectoryError):
            continue
        except (OSError, StorageError):
            problem = f"may have notes that are removed by {path}, which this user cannot read"
        names = " ".join(str(link) for link in links if links[link] == path)
        raise ConfigurationError(
            f"{store.directory} {problem}; if that list is this site's, run `parallax data erase "
            f"OLD_DIRECTORY --config node.toml` or move it and its key to {directory.parent}, "
            f"which must have none. Otherwise, or if it stays unreadable, delete the links {names}"
        )
    # The node could not replace a file that root's `doctor` has created.
    if not is_checked and os.geteuid() == directory.stat().st_uid:
        with contextlib.suppress(OSError):
            write_file(checked_file, content, mode=0o600)


def adopt_directory(store: NotesDatabase, path: Path) -> None:
    """Record the synchronized `store` in the site's list at `path`."""
    directory = store.directory.resolve()
    # The node could not open a list that root's `doctor` has created.
    if not path.exists() and os.geteuid() != directory.stat().st_uid:
        return
    # A site without removals needs no writable list.
    with contextlib.suppress(StorageError), open_list(path) as connection:
        connection.execute(_DIRECTORY_TABLE)
        connection.execute("DELETE FROM notes_directory")
        connection.execute("INSERT INTO notes_directory VALUES (?)", (os.fsencode(directory),))


def record_list_path(directory: Path, path: Path) -> None:
    """Name the site's list `path` in its adopted `directory`, unless that is read-only."""
    if not is_adopted(directory, path):
        return
    file, content = directory / _LIST_PATH_FILE_NAME, os.fsencode(path.resolve())
    with contextlib.suppress(OSError):
        if not _has_content(file, content):
            write_file(file, content)


def find_site_list(directory: Path) -> Path | None:
    """Return the list of the site whose node or `doctor` has last used `directory`."""
    with contextlib.suppress(OSError, StorageError):
        path = Path(os.fsdecode((directory / _LIST_PATH_FILE_NAME).read_bytes()))
        # A copy of the directory has the same file.
        if is_adopted(directory, path):
            return path
    return None


def forward_local_lists(store: NotesDatabase) -> None:
    """Merge the lists beside `store` into that of the site that uses it, as its node would."""
    # If this user cannot write the site's list, the node still merges them at its next visit.
    with contextlib.suppress(OSError, StorageError):
        if path := find_site_list(store.directory):
            merge_lists(find_local_lists(store.directory), path, store)


def _has_content(path: Path, content: bytes) -> bool:
    with contextlib.suppress(OSError):
        return path.read_bytes() == content
    return False


def _read_owner(link: Path) -> int | None:
    with contextlib.suppress(OSError):
        return link.lstat().st_uid
    return None


def _get_registry_directory() -> Path:
    return get_default_state_directory() / "withdrawal-lists"


def _list_registered_links(store: NotesDatabase) -> dict[Path, Path]:
    """Return the target of each link."""
    registries = [get_shared_state_directory()]
    links: dict[Path, Path] = {}
    if registry := store.read_setting(_REGISTRY_SETTING):
        registries.append(Path(os.fsdecode(registry)))
    for directory in registries:
        with contextlib.suppress(OSError):
            links |= {link: link.readlink() for link in directory.iterdir() if link.is_symlink()}
    return links


def _find_top_directory(path: Path) -> Path:
    """Each entry of a shared directory such as /tmp is unrelated to the others."""
    for parent in path.parents:
        if os.path.exists(parent) and parent.stat().st_mode & stat.S_ISVTX:
            break
        path = parent
    return path


def _read_directory(path: Path) -> Path | None:
    if not path.exists():
        return None
    with open_list(path) as connection:
        has_table = connection.execute("PRAGMA table_info(notes_directory)").fetchall()
        rows = has_table and connection.execute("SELECT path FROM notes_directory").fetchall()
    return Path(os.fsdecode(rows[0][0])) if rows else None


def _has_removed_note(store: NotesDatabase, path: Path) -> bool:
    """Whether the list `path` has an entry that `store` lacks for a text and its patient."""
    if store.read_format_version() < 3:
        return False
    key, kinds = store.load_key(), (Kind.TEXT_OF_PATIENT, Kind.TEXT_WITHOUT_PATIENT)
    for kind, hashes, is_withdrawn, _ in read_entries(path, store):
        if kind not in kinds or not is_withdrawn:
            continue
        text_digest, value = key.digest_hash(hashes[:KEY_BYTES]), key.encrypt_hashes(hashes)
        if store.read_integer(_SELECT_REMAINING_NOTE, text_digest, value[KEY_BYTES:], kind, value):
            return True
    return False
