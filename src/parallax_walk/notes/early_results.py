"""How a data command keeps erased notes out of a result that waits for the token.

Other members see a dropped result, so under privacy the drop must not depend on any note. A request
for a removal always drops it. Any other command that erases notes waits until it has left.
"""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path

from parallax_walk.errors import StorageError
from parallax_walk.storage.files import write_file

WAIT_TIMEOUT_S, WAIT_INTERVAL_S = 600.0, 0.05
# A node locks the byte whose offset is the start of its visit, in microseconds of Unix time.
_LOCK_FILE_NAME = "early-visits.lock"
_REMOVAL_NAME, _ERASURE_NAME = "last-removal", "last-erasure"


def list_signal_paths(directory: Path, list_path: Path, is_removal: bool) -> list[Path]:
    """Return the files that a removal, or else any erasure, replaces.

    The one beside the list reaches a node that uses another directory.
    """
    name = _REMOVAL_NAME if is_removal else _ERASURE_NAME
    return [directory / name, list_path.with_suffix(f".{name}")]


def signal_nodes(directory: Path, list_path: Path, is_removal: bool, time_ms: int = 0) -> None:
    """Without a signal, `wait_for_early_results` still waits for the result."""
    for path in list_signal_paths(directory, list_path, is_removal):
        with contextlib.suppress(OSError):
            write_file(path, b"%d" % time_ms, mode=0o600, owner_path=directory)


@contextlib.contextmanager
def hold_visit_lock(directory: Path, start_time: float) -> Iterator[None]:
    """A process may hold only one at a time, because closing a file releases all its locks."""
    with contextlib.ExitStack() as stack:
        # The visit reports a directory that cannot be used.
        with contextlib.suppress(OSError):
            descriptor = os.open(directory / _LOCK_FILE_NAME, os.O_RDONLY | os.O_CREAT, 0o600)
            stack.callback(os.close, descriptor)
            fcntl.lockf(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, int(1e6 * start_time))
        yield


def wait_for_early_results(directory: Path, commit_time: float) -> None:
    """Return once no node holds the result of a visit that started before `commit_time`."""
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    # A node that could not create or lock the file holds no lock.
    with contextlib.suppress(OSError), (directory / _LOCK_FILE_NAME).open("r+b") as file:
        while time.monotonic() < deadline:
            try:
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, int(1e6 * commit_time))
                return
            except (BlockingIOError, PermissionError):
                time.sleep(WAIT_INTERVAL_S)
        raise StorageError(
            f"the notes are erased, but after {WAIT_TIMEOUT_S:g} s the node still holds an update "
            "from a visit that may have read them; restart the node to discard it"
        )
