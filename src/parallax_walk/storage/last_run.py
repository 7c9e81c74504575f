"""Files outside the state directory that name a site's newest run.

A directory that the site has left has all of its own writes. Only these files show that the site
has since voted from another one.
"""

import logging
import os
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from parallax_walk.errors import StorageError
from parallax_walk.protocol.records import compute_hash
from parallax_walk.storage.files import write_file
from parallax_walk.threads import call_with_timeout

logger = logging.getLogger(__name__)

LAST_RUN_PREFIX = "last-run."
READ_TIMEOUT_S = 5.0


def get_last_run_name(genesis_hash: bytes, site_id: str) -> str:
    return LAST_RUN_PREFIX + compute_hash(genesis_hash + site_id.encode())[:8].hex()


def is_readable(path: Path) -> bool:
    """Return whether the directory of `path` answers a read in time, with or without that file."""

    def read_file() -> bool:
        with suppress(FileNotFoundError):
            path.read_bytes()
        return path.parent.is_dir()

    try:
        return call_with_timeout(read_file, READ_TIMEOUT_S)
    except OSError:
        return False


class LastRun(NamedTuple):
    run_number: int
    run_id: bytes
    write_count: int = 0


def read_last_run(path: Path) -> LastRun:
    return msgspec.json.decode(path.read_bytes(), type=LastRun)


class LastRunFiles:
    """Each file holds a `LastRun`. It may lag the database, but never lead it.

    `read_only_paths` are evidence like `paths`, but a run does not depend on writing them.
    """

    def __init__(self, paths: Sequence[Path], read_only_paths: Sequence[Path] = ()) -> None:
        self.paths = [path.absolute() for path in paths]
        self._runs: dict[Path, LastRun] = {}
        self._previous_paths: set[Path] = set()
        self._skipped_paths: set[Path] = set()
        self._readable_paths = {*self.paths, *(path.absolute() for path in read_only_paths)}
        for path in self._readable_paths:
            with suppress(FileNotFoundError, NotADirectoryError):
                self._load_run(path)

    def load_previous_files(self, paths: Iterable[bytes]) -> None:
        """Also read, and later update, those `paths` of the last run that are still accessible."""
        self._previous_paths = {Path(os.fsdecode(path)) for path in paths}
        for path in self._previous_paths - self._readable_paths:
            with suppress(OSError):
                if is_readable(path):
                    self._load_run(path)

    def is_unavailable(self, path: Path) -> bool:
        """Return whether `path` was not read, unless it is a new file in a usable directory."""
        is_new = path in self._readable_paths and path not in self._previous_paths
        return path not in self._runs and not is_new

    def skip_unavailable_files(self, paths: Iterable[Path]) -> None:
        """Do not create those `paths` again, because their directory may be a bare mount point."""
        self._skipped_paths = set(filter(self.is_unavailable, paths))

    def has_later_run(self, run_number: int, run_id: bytes, write_count: int) -> bool:
        """Return whether a file shows a later run, or a later write of the same run."""
        return any(
            run.write_count > write_count
            if (run.run_number, run.run_id) == (run_number, run_id)
            else run.run_number >= run_number
            for run in self._runs.values()
        )

    def get_max_run_number(self) -> int:
        return max((run.run_number for run in self._runs.values()), default=0)

    def record_run(self, run_number: int, run_id: bytes, is_original: bool) -> bool:
        """Return whether all of `paths` were written.

        Unless the state directory `is_original`, an outdated file would vouch for another one,
        so it raises StorageError.
        """
        data, is_recorded = msgspec.json.encode((run_number, run_id)), True
        for path in self.paths:
            if is_original and path in self._skipped_paths:
                continue
            try:
                write_file(path, data, mode=0o600)
            except OSError as error:
                message = (
                    f"cannot write {path}: {error.strerror}; make the directory of "
                    "notes.privacy_budget_file and the runtime directory writable"
                )
                if not is_original and path in self._runs:
                    raise StorageError(message) from error
                logger.warning("last_run_not_recorded", extra={"fields": {"error": message}})
                is_recorded = False
        # A move of all of the site's files leaves these behind, possibly on a read-only volume.
        for path in self._runs.keys() - set(self.paths):
            with suppress(OSError):
                write_file(path, data, mode=0o600)
        return is_recorded

    def _load_run(self, path: Path) -> None:
        with suppress(msgspec.DecodeError):
            self._runs[path] = read_last_run(path)
