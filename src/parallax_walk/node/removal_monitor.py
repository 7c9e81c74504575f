"""Notices `parallax data remove` while the result of an early visit waits for the token."""

import contextlib
import threading
import time
from pathlib import Path

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.errors import WorkerError
from parallax_walk.notes.store.database import DATABASE_NAME
from parallax_walk.notes.withdrawals.site_files import find_local_lists, get_withdrawals_path
from parallax_walk.threads import THREAD_LIMIT_MESSAGE

POLL_INTERVAL_S = 0.1


class RemovalMonitor:
    """A thread polls the withdrawal lists and the store, because the event loop touches no file."""

    def __init__(self, config: NotesConfig) -> None:
        self._config = config
        self._is_stopped = threading.Event()
        self._is_changed = threading.Event()

    @property
    def has_removal(self) -> bool:
        return self._is_changed.is_set()

    def start_monitoring(self, duration_s: float) -> None:
        """Reset `has_removal`, and set it if a file changes within `duration_s`.

        Raises WorkerError if no thread can start. The visit must then not run.
        """
        self._is_stopped.set()
        self._is_stopped = is_stopped = threading.Event()
        self._is_changed = is_changed = threading.Event()

        def poll_lists() -> None:
            deadline, initial_times = time.monotonic() + duration_s, self._read_write_times()
            while not is_stopped.wait(POLL_INTERVAL_S) and time.monotonic() < deadline:
                if self._read_write_times() != initial_times:
                    is_changed.set()
                    return

        if self._config.directory is not None:
            try:
                threading.Thread(target=poll_lists, daemon=True).start()
            except RuntimeError:
                raise WorkerError(THREAD_LIMIT_MESSAGE) from None

    def _read_write_times(self) -> dict[Path, int]:
        directory = Path(self._config.directory or ".")
        # Every import writes the database, which hides whether it retracted a note.
        paths, times = [get_withdrawals_path(self._config), directory / DATABASE_NAME], {}
        with contextlib.suppress(OSError):
            paths += find_local_lists(directory)
        for path in paths:
            with contextlib.suppress(OSError):
                times[path] = path.stat().st_mtime_ns
        return times
