"""Coordinates the result of an early visit with data commands. See notes/early_results.py."""

import contextlib
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.engine.pacing import KEEPALIVE_INTERVAL_S
from parallax_walk.engine.site import SiteEngine
from parallax_walk.engine.visits.lookahead import LIFETIME_DEADLINE_COUNT
from parallax_walk.errors import WorkerError
from parallax_walk.notes.early_results import WAIT_TIMEOUT_S, hold_visit_lock, list_signal_paths
from parallax_walk.notes.store.database import DATABASE_NAME
from parallax_walk.notes.withdrawals.removal_times import read_known_time_ms
from parallax_walk.notes.withdrawals.site_files import find_local_lists, get_withdrawals_path
from parallax_walk.protocol.records import compute_hash
from parallax_walk.threads import THREAD_LIMIT_MESSAGE

POLL_INTERVAL_S = 0.1
# A result that has waited this long for the token counts as one in a stopped walk.
MAX_RESULT_WAIT_S = WAIT_TIMEOUT_S / 2


class RemovalMonitor:
    """A thread polls the commands' signals, because the event loop touches no file.

    That thread calls `has_early_visit` and `is_walk_stopped`. In a stopped walk the result is
    about to expire, so any command counts as a removal, and none waits for it.
    """

    def __init__(
        self,
        config: NotesConfig,
        has_early_visit: Callable[[], bool] = lambda: False,
        is_walk_stopped: Callable[[], bool] = lambda: False,
    ) -> None:
        self._is_walk_stopped = is_walk_stopped
        self._config = config
        self.has_early_visit = has_early_visit
        self._is_stopped = threading.Event()
        self._is_changed = threading.Event()
        self._overdue_at = math.inf
        # Held by the thread that has the lock file open.
        self._file_lock = threading.Lock()
        # A digest as of the last `start_monitoring`. Every data command changes it, whatever
        # the notes are, and so does a removal that only the neighbors remember.
        self.notes_state: Future[bytes] = Future()

    @property
    def has_removal(self) -> bool:
        return self._is_changed.is_set()

    def start_monitoring(self, duration_s: float, is_private: bool = True) -> None:
        """Reset `has_removal`, and set it at a removal within `duration_s`.

        Unless the visit `is_private`, any erasure counts as a removal.
        Raises WorkerError if no thread can start. The visit must then not run.
        """
        self._is_stopped.set()
        self._is_stopped = is_stopped = threading.Event()
        self._is_changed = is_changed = threading.Event()
        self._overdue_at = math.inf
        notes_state: Future[bytes] = Future()
        self.notes_state = notes_state
        start_time, deadline = time.time(), time.monotonic() + duration_s

        def poll_signals(directory: Path) -> None:
            initial_times = self._read_write_times(directory, is_private)
            database_time = _read_write_time(directory / DATABASE_NAME)
            with contextlib.ExitStack() as locks:
                locks.enter_context(self._file_lock)
                locks.enter_context(hold_visit_lock(directory, start_time))
                notes_state.set_result(self._read_notes_state(directory))
                while not is_stopped.wait(POLL_INTERVAL_S) and time.monotonic() < deadline:
                    # Every command writes the database, whether or not it changes a note.
                    if self._read_write_times(directory, is_private) != initial_times or (
                        (self._is_walk_stopped() or time.monotonic() > self._overdue_at)
                        and _read_write_time(directory / DATABASE_NAME) != database_time
                    ):
                        is_changed.set()
                        return
                    if not self.has_early_visit():
                        locks.close()

        if self._config.directory is None:
            notes_state.set_result(compute_hash(repr(self._config.synthetic).encode()))
        else:
            arguments = [Path(self._config.directory)]
            try:
                threading.Thread(target=poll_signals, args=arguments, daemon=True).start()
            except RuntimeError:
                raise WorkerError(THREAD_LIMIT_MESSAGE) from None

    def record_result(self, has_update: bool) -> None:
        """Call it when the monitored visit ends. No command waits for one without an update."""
        self._overdue_at = time.monotonic() + MAX_RESULT_WAIT_S
        if not has_update:
            self._is_stopped.set()

    def _read_notes_state(self, directory: Path) -> bytes:
        # A command that was killed after its commit leaves only the write-ahead log.
        log_size = 0
        with contextlib.suppress(OSError):
            log_size = (directory / f"{DATABASE_NAME}-wal").stat().st_size
        state = (
            str(directory),
            _read_write_time(directory / DATABASE_NAME),
            log_size,
            sorted(self._read_write_times(directory, is_private=True).values()),
            read_known_time_ms(directory, get_withdrawals_path(self._config)),
        )
        return compute_hash(repr(state).encode())

    def _read_write_times(self, directory: Path, is_private: bool) -> dict[Path, int]:
        list_paths, times = [get_withdrawals_path(self._config)], {}
        with contextlib.suppress(OSError):
            list_paths += find_local_lists(directory)
        for list_path in list_paths:
            for is_removal in {True, is_private}:
                for path in list_signal_paths(directory, list_path, is_removal):
                    if (write_time := _read_write_time(path)) is not None:
                        times[path] = write_time
        return times


def create_removal_monitor(config: NotesConfig, site: SiteEngine) -> RemovalMonitor:
    context = site.context

    def is_walk_stopped() -> bool:
        walk = context.manifest.walk
        timeout_s = max(LIFETIME_DEADLINE_COUNT * walk.visit_deadline_s, 2 * KEEPALIVE_INTERVAL_S)
        return walk.paused or context.get_time() - site.replica.committed_at > timeout_s

    return RemovalMonitor(config, lambda: context.has_early_visit, is_walk_stopped)


def _read_write_time(path: Path) -> int | None:
    with contextlib.suppress(OSError):
        return path.stat().st_mtime_ns
    return None
