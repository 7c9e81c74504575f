"""Evidence of whether a state directory went back since its last write.

A counter in memory-backed storage survives a process, is in no backup, and ends at a reboot.
Without it, two empty marker files still show a restore by file copy. A block-level restore with a
reboot leaves no trace here.
"""

import os
import secrets
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from parallax_walk.errors import StorageError
from parallax_walk.protocol.records import compute_hash
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.storage.last_run import LastRunFiles
from parallax_walk.storage.marker_files import MarkerFiles
from parallax_walk.storage.mounts import get_mount_identity

KERNEL_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
RUN_ID_SIZE = 16
# A counter that is ahead of every database.
_RESTORED_COUNTER = bytes(RUN_ID_SIZE) + b"\xff" * 8


class Run(msgspec.Struct, frozen=True, array_like=True):
    """What the database stores about the last process that wrote it."""

    run_id: bytes
    fingerprint: list[int] | None
    # None if release 0.3.0 stored this value.
    runtime_directory: bytes | None = None
    # Counts the site's runs in all of its state directories. 0 before the first one of 0.5.0.
    run_number: int = 0
    last_run_paths: list[bytes] = []
    mount_identity: list[int] | None = None


# The marker of a database that was rebuilt from salvaged values. No files match it.
RESTORED_MARKER = msgspec.msgpack.encode(Run(b"", None))


def get_runtime_directory() -> Path:
    """Return the directory of the volatile counters. systemd sets `RUNTIME_DIRECTORY`."""
    return Path(os.environ.get("RUNTIME_DIRECTORY") or f"/dev/shm/parallax-walk-{os.getuid()}")


def create_runtime_directory() -> None:
    directory = get_runtime_directory()
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    if directory.lstat().st_uid != os.getuid():
        raise StorageError(f"{directory} belongs to another user; set RUNTIME_DIRECTORY")


class ContinuityMarkers:
    def __init__(self, files: MarkerFiles, store_id: int, last_run_files: LastRunFiles) -> None:
        self._files = files
        self._last_run_files = last_run_files
        self._mount_identity = get_mount_identity(files.directory)
        # The boot id ends the counter at a reboot even if its directory is on a disk.
        key = KERNEL_BOOT_ID_PATH.read_bytes() + bytes(files.directory.resolve())
        self._path_key = compute_hash(key)[:8].hex()
        self._counter_path = get_runtime_directory().absolute() / f"{store_id}-{self._path_key}"
        # The counter of the last run, which may have had another runtime directory.
        self._previous_counter_path = self._counter_path
        self._run_id = b""
        self._run_number = 0
        self._is_original = False
        self._counter_descriptor: int | None = None

    def check_continuity(self, marker: bytes | None, write_count: int) -> Continuity:
        """Judge a database that holds `write_count` and `marker`, a result of `create_marker`."""
        run = msgspec.msgpack.decode(marker, type=Run) if marker else Run(b"", None)
        self._last_run_files.load_previous_files(run.last_run_paths)
        self._run_number = run.run_number
        if run.runtime_directory is not None:
            directory = Path(os.fsdecode(run.runtime_directory))
            self._previous_counter_path = directory / self._counter_path.name
        counters = {
            path: (counter[:RUN_ID_SIZE], int.from_bytes(counter[RUN_ID_SIZE:]))
            for path in (self._counter_path, self._previous_counter_path)
            if (counter := _read_counter(path))
        }
        # The process may have been killed between a commit and the update of the counter.
        expected_counters = [(run.run_id, write_count), (run.run_id, write_count - 1)]
        is_counted = counters.get(self._previous_counter_path) in expected_counters
        # A lower count is left from a run before one that could not see this runtime directory.
        has_later_write = self._files.is_ahead_of(write_count) or any(
            counter[1] >= write_count and counter not in expected_counters
            for counter in counters.values()
        )
        if run.runtime_directory is not None:
            is_original = self._files.check_fingerprint(run.fingerprint)
        elif marker is None:
            is_original = self._files.check_unmarked(write_count)
        else:
            is_original = is_counted or self._files.check_0_3_0(run.fingerprint)
        has_later_run = self._last_run_files.has_later_run(run.run_number, run.run_id, write_count)
        if has_later_write or has_later_run or not is_original:
            # The result must not change if this process stops before it has acted on it.
            self._files.delete_files()
            if counters:
                create_runtime_directory()
                self._counter_path.write_bytes(_RESTORED_COUNTER)
            return Continuity.RESTORED
        self._is_original = True
        # A run that could not see the counter may have been rolled back, unless that is impossible.
        is_same_mount = run.run_number == 0 or run.mount_identity == self._mount_identity
        if not is_counted or not is_same_mount or self._mount_identity is None:
            return Continuity.REBOOTED
        self._run_id = run.run_id
        self._open_counter(self._previous_counter_path, write_count)
        return Continuity.CONTINUOUS

    def lacks_last_run(self, path: Path) -> bool:
        """Return whether `check_continuity` could not read a file that may show a later run."""
        return self._run_number > 0 and self._last_run_files.is_unavailable(path)

    def skip_unavailable_last_runs(self, paths: Sequence[Path]) -> None:
        self._last_run_files.skip_unavailable_files(paths)

    def create_initial_marker(self, write_count: int) -> bytes:
        """Return the value that tells a database on which no node has run from its copies."""
        fingerprint = self._files.create_files(write_count)
        return msgspec.msgpack.encode(Run(b"", fingerprint, os.fsencode(self._counter_path.parent)))

    def create_marker(self, write_count: int) -> bytes:
        """Start a run, and return the value that the database must store for it."""
        self.close()
        self._counter_path.unlink(missing_ok=True)
        # An earlier store at this path could return with all of its own writes, and none of these.
        for counter_path in self._counter_path.parent.glob(f"*-{self._path_key}"):
            counter_path.write_bytes(_RESTORED_COUNTER)
        self._run_id = secrets.token_bytes(RUN_ID_SIZE)
        self._run_number = max(self._run_number, self._last_run_files.get_max_run_number()) + 1
        run = Run(
            self._run_id,
            self._files.create_files(write_count),
            os.fsencode(self._counter_path.parent),
            self._run_number,
            [os.fsencode(path) for path in self._last_run_files.paths],
            self._mount_identity,
        )
        return msgspec.msgpack.encode(run)

    def record_run(self) -> bool:
        """Return whether the last-run files now name the run whose marker the database stored."""
        create_runtime_directory()
        try:
            return self._last_run_files.record_run(
                self._run_number, self._run_id, self._is_original
            )
        except StorageError:
            # The next start must also count as a restore.
            self._files.delete_files()
            raise

    def start_counting(self, write_count: int) -> None:
        """Count the writes of the run whose marker the database has stored."""
        if _read_counter(self._previous_counter_path):
            # A backup of the last run must not match the counter that this one leaves behind.
            self._open_counter(self._previous_counter_path, write_count)
        create_runtime_directory()
        self._open_counter(self._counter_path, write_count)

    def record_write_count(self, write_count: int) -> None:
        self._files.record_write_count(write_count)
        if self._counter_descriptor is not None:
            os.pwrite(self._counter_descriptor, self._run_id + write_count.to_bytes(8), 0)

    def close(self) -> None:
        if self._counter_descriptor is not None:
            os.close(self._counter_descriptor)
            self._counter_descriptor = None

    def _open_counter(self, path: Path, write_count: int) -> None:
        self.close()
        self._counter_descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        self.record_write_count(write_count)


def list_unavailable_last_runs(
    marker: bytes, files: LastRunFiles, paths: Sequence[Path]
) -> list[Path]:
    """Return those `paths` for which `lacks_last_run` would hold at a start. Writes nothing."""
    run = msgspec.msgpack.decode(marker, type=Run)
    files.load_previous_files(run.last_run_paths)
    return [path for path in paths if run.run_number > 0 and files.is_unavailable(path)]


def create_reboot_marker(marker: bytes) -> bytes:
    """Return a variant of `marker` with which the next start is at best a reboot."""
    run = msgspec.msgpack.decode(marker, type=Run)
    return msgspec.msgpack.encode(msgspec.structs.replace(run, mount_identity=None))


def _read_counter(path: Path) -> bytes:
    """Return no bytes for a counter that is gone, or that this process could not overwrite."""
    with (
        suppress(OSError),
        open(os.open(path, os.O_RDWR | os.O_NOFOLLOW | os.O_NONBLOCK), "rb") as file,
    ):
        return file.read(len(_RESTORED_COUNTER))
    return b""
