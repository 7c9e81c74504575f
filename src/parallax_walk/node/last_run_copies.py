"""Keeps a `last-run.*` file beside each of `notes.privacy_budget_copies`.

Such a file is on another disk, so it reveals a restored image of this machine. After a reboot, the
node starts only once it has read every copy. Otherwise it runs without one that is unavailable.
"""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from parallax_walk.config.node_config import NodeConfig
from parallax_walk.errors import StorageError
from parallax_walk.storage.continuity import get_runtime_directory, list_unavailable_last_runs
from parallax_walk.storage.files import write_file
from parallax_walk.storage.last_run import (
    READ_TIMEOUT_S,
    LastRunFiles,
    get_last_run_name,
    is_readable,
    read_last_run,
)
from parallax_walk.storage.marker_files import MARKER_NAME
from parallax_walk.storage.state_directory import WRITE_COUNT_NAME, StateDirectory

UPDATE_INTERVAL_S = 1.0


def list_last_run_paths(config: NodeConfig, genesis_hash: bytes) -> list[Path]:
    path, copy_paths = _get_paths(config, genesis_hash)
    usable = [item for item in copy_paths if is_readable(item) and os.access(item.parent, os.W_OK)]
    return [path, get_runtime_directory() / path.name, *usable]


def list_read_only_copies(config: NodeConfig, genesis_hash: bytes) -> list[Path]:
    """Return the copies on shares that are mounted and readable, but not writable."""
    _, copy_paths = _get_paths(config, genesis_hash)
    directory = Path(config.state_directory)

    def is_read_only(copy_path: Path) -> bool:
        with suppress(OSError):
            return not os.access(copy_path.parent, os.W_OK) and _is_mounted(copy_path, directory)
        return False

    return [item for item in copy_paths if is_readable(item) and is_read_only(item)]


def check_last_run_copies(config: NodeConfig, genesis_hash: bytes, store: StateDirectory) -> None:
    """Raise StorageError if only an unavailable copy could tell this reboot from a disk image."""
    _, copy_paths = _get_paths(config, genesis_hash)
    store.skip_unavailable_last_runs(copy_paths)
    for path in filter(store.lacks_last_run, copy_paths):
        raise StorageError(
            f"cannot read {path}, which shows whether this reboot was a restore from a disk "
            "image; mount the disk in notes.privacy_budget_copies. If that file is lost, delete "
            f"{Path(config.state_directory, MARKER_NAME)}, which counts as a restore"
        )


def list_unavailable_copies(config: NodeConfig, genesis_hash: bytes, marker: bytes) -> list[Path]:
    """Return the copies that would keep the node from starting after a reboot."""
    files = LastRunFiles(
        list_last_run_paths(config, genesis_hash), list_read_only_copies(config, genesis_hash)
    )
    return list_unavailable_last_runs(marker, files, _get_paths(config, genesis_hash)[1])


@contextmanager
def update_last_run_copies(config: NodeConfig, genesis_hash: bytes) -> Iterator[None]:
    """Copy the database's count of writes every UPDATE_INTERVAL_S, and on exit."""
    path, copy_paths = _get_paths(config, genesis_hash)
    count_path = Path(config.state_directory, WRITE_COUNT_NAME)
    stop_requested = threading.Event()

    def update_copy(copy_path: Path) -> None:
        copied_run, is_stopped = None, False
        while not is_stopped:
            is_stopped = stop_requested.wait(UPDATE_INTERVAL_S)
            with suppress(OSError, msgspec.DecodeError):
                run = read_last_run(path)
                run = run._replace(write_count=int.from_bytes(count_path.read_bytes()[:8]))
                if run != copied_run and _is_mounted(copy_path, count_path):
                    _store_copy(copy_path, msgspec.json.encode(run))
                    copied_run = run

    threads = [threading.Thread(target=update_copy, args=[p], daemon=True) for p in copy_paths]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop_requested.set()
        for thread in threads:
            thread.join(READ_TIMEOUT_S)


def _is_mounted(path: Path, local_path: Path) -> bool:
    """A directory without the file, on a local file system, may be a bare mount point."""
    local_devices = {os.stat(item).st_dev for item in ("/", local_path)}
    return path.is_file() or path.parent.stat().st_dev not in local_devices


def _store_copy(path: Path, data: bytes) -> None:
    """A write within one sector is atomic, and costs a fraction of replacing the file."""
    with suppress(OSError), open(path, "r+b", buffering=0) as file:
        if os.fstat(file.fileno()).st_size == len(data) == file.write(data):
            os.fdatasync(file.fileno())
            return
    write_file(path, data, mode=0o600)


def _get_paths(config: NodeConfig, genesis_hash: bytes) -> tuple[Path, list[Path]]:
    """Return the file beside `notes.privacy_budget_file`, and its copies."""
    name = get_last_run_name(genesis_hash, config.site_id)
    path = Path(config.notes.privacy_budget_file).with_name(name)
    copy_paths = {Path(item).with_name(name) for item in config.notes.privacy_budget_copies}
    # A copy in the state directory would be restored together with the database.
    return path, sorted(copy_paths - {path, Path(config.state_directory, name)})
