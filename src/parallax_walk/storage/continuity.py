"""Evidence of whether a state directory went back since its last write.

A counter in memory-backed storage survives a process, is in no backup, and ends at a reboot.
Without it, inode numbers and change times still show a restore by file copy, because no program
can set them. A block-level restore with a reboot leaves no trace here.
"""

import os
import secrets
from contextlib import suppress
from pathlib import Path

import msgspec

from parallax_walk.errors import StorageError
from parallax_walk.protocol.records import compute_hash
from parallax_walk.protocol.rejoin import Continuity

MARKER_NAME = "restore-marker"
KERNEL_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
RUN_ID_SIZE = 16


def get_runtime_directory() -> Path:
    """Return the directory of the volatile counters. systemd sets `RUNTIME_DIRECTORY`."""
    return Path(os.environ.get("RUNTIME_DIRECTORY") or f"/dev/shm/parallax-walk-{os.getuid()}")


def get_counter_path(state_directory: Path, store_id: int) -> Path:
    # The boot id ends the counter at a reboot even if its directory is on a disk.
    key = KERNEL_BOOT_ID_PATH.read_bytes() + bytes(state_directory.resolve())
    return get_runtime_directory() / f"{store_id}-{compute_hash(key)[:8].hex()}"


class ContinuityMarkers:
    """`count_path` is a file of the state directory that every write modifies."""

    def __init__(self, state_directory: Path, count_path: Path, store_id: int) -> None:
        self._marker_path = state_directory / MARKER_NAME
        self._count_path = count_path
        self._counter_path = get_counter_path(state_directory, store_id)
        self._run_id = b""
        self._counter_descriptor: int | None = None

    def check_continuity(self, marker: bytes | None, write_count: int) -> Continuity:
        """Judge a database that holds `write_count` and `marker`, a result of `create_marker`."""
        run_id, fingerprint = msgspec.msgpack.decode(marker) if marker else (b"", None)
        counter = self._counter_path.read_bytes() if self._counter_path.exists() else b""
        if counter:
            # The process may have been killed between a commit and the update of the counter.
            lag = write_count - int.from_bytes(counter[RUN_ID_SIZE:])
            if counter[:RUN_ID_SIZE] == run_id and lag in (0, 1):
                self._run_id = run_id
                self.start_counting(write_count)
                return Continuity.CONTINUOUS
        elif marker is None or (
            fingerprint == self._get_fingerprint() and not self._is_backdated()
        ):
            return Continuity.REBOOTED
        # The result must not change if this process stops before it has acted on it.
        self._marker_path.unlink(missing_ok=True)
        if counter:
            self._counter_path.write_bytes(bytes(RUN_ID_SIZE))
        return Continuity.RESTORED

    def create_marker(self) -> bytes:
        """Start a run, and return the value that the database must store for it."""
        self.close()
        self._counter_path.unlink(missing_ok=True)
        # An earlier store at this path could return with all of its own writes, and none of these.
        path_key = self._counter_path.name.partition("-")[2]
        for counter_path in self._counter_path.parent.glob(f"*-{path_key}"):
            counter_path.write_bytes(bytes(RUN_ID_SIZE))
        self._run_id = secrets.token_bytes(RUN_ID_SIZE)
        # An existing marker stays, so that a power loss here does not look like a restore.
        descriptor = os.open(self._marker_path, os.O_WRONLY | os.O_CREAT, 0o600)
        directory_descriptor = os.open(self._marker_path.parent, os.O_RDONLY)
        for item in (descriptor, directory_descriptor):
            os.fsync(item)
            os.close(item)
        return msgspec.msgpack.encode((self._run_id, self._get_fingerprint()))

    def start_counting(self, write_count: int) -> None:
        directory = self._counter_path.parent
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if directory.lstat().st_uid != os.getuid():
            raise StorageError(f"{directory} belongs to another user; set RUNTIME_DIRECTORY")
        self._counter_descriptor = os.open(self._counter_path, os.O_WRONLY | os.O_CREAT, 0o600)
        self.record_write_count(write_count)

    def record_write_count(self, write_count: int) -> None:
        if self._counter_descriptor is not None:
            os.pwrite(self._counter_descriptor, self._run_id + write_count.to_bytes(8), 0)

    def close(self) -> None:
        if self._counter_descriptor is not None:
            os.close(self._counter_descriptor)
            self._counter_descriptor = None

    def _get_fingerprint(self) -> list[int] | None:
        """Include the count file, because a tool such as rsync skips the unchanged marker."""
        with suppress(FileNotFoundError):
            marker = self._marker_path.stat()
            return [marker.st_ino, marker.st_ctime_ns, self._count_path.stat().st_ino]
        return None

    def _is_backdated(self) -> bool:
        """Return whether a tool overwrote the count file and then set its modification time."""
        status = self._count_path.stat()
        return status.st_mtime_ns != status.st_ctime_ns
