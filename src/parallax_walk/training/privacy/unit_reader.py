"""Reads privacy units in a thread, and omits a few units on which the disk stalls.

Omitting more would bias the result, so every other read is awaited.
"""

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, wait
from typing import TypeVar

from parallax_walk.notes.corpus import Split
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.note import Note

T = TypeVar("T")

_POLLS_PER_TIMEOUT = 8
# The time that is reserved for the disk covers this many timeouts.
_MAX_OMITTED_COUNT = 3
_UNITS_PER_OMISSION = 16
# The command id, split and index of each unit on which an abandoned thread is blocked.
_stalled_units: set[tuple[int, Split, int]] = set()


class _ReaderAbandoned(BaseException):
    """Ends a thread whose read has returned too late. No handler of read errors catches it."""


class UnitReader:
    def __init__(self, notes: NoteDataset, split: Split) -> None:
        self._notes = notes
        self._split = split
        self._lock = threading.Lock()
        self._has_own_connection = self._is_abandoned = False
        self._unit_index = 0
        # The duration of the current unit's finished reads, and the start of the running one.
        self._read_s = 0.0
        self._read_started_at: float | None = None

    def iterate_notes(
        self, max_note_count: int, max_size: int, generator: random.Random
    ) -> Iterator[Note | None]:
        """Yield notes of the current unit, as `NoteDataset.iterate_unit_notes` does."""
        notes = self._notes.iterate_unit_notes(
            self._split, self._unit_index, max_note_count, max_size, generator
        )
        while True:
            with self._measure_read():
                try:
                    note = next(notes)
                except StopIteration:
                    return
            yield note

    def count_notes(self) -> int:
        with self._measure_read():
            return self._notes.count_unit_notes(self._split, self._unit_index)

    def read_units(
        self,
        read_unit: Callable[["UnitReader"], T],
        indices: Sequence[int],
        results: list[T | None],
    ) -> None:
        """Append a result for each of `indices` that `results` does not have yet."""
        for unit_index in indices[len(results) :]:
            self._unit_index, self._read_s = unit_index, 0.0
            results.append(read_unit(self))

    def start_thread(
        self,
        read_unit: Callable[["UnitReader"], T],
        indices: Sequence[int],
        results: list[T | None],
    ) -> Future[None]:
        """Run `read_units` on a connection of its own, which a blocked read can keep."""
        future: Future[None] = Future()

        def run_thread() -> None:
            try:
                with self._notes.copy_snapshot() as copy:
                    self._notes, self._has_own_connection = copy or self._notes, copy is not None
                    self.read_units(read_unit, indices, results)
            except BaseException as error:
                future.set_exception(error)
            else:
                future.set_result(None)

        threading.Thread(target=run_thread, name="unit-reader", daemon=True).start()
        return future

    def abandon_if_stalled(self, timeout_s: float) -> bool:
        """If this returns True, the thread runs no more of `read_unit`, and appends no result."""
        with self._lock:
            started_at = self._read_started_at
            if started_at is None or not self._has_own_connection:
                return False
            if self._read_s + time.monotonic() - started_at > timeout_s:
                self._is_abandoned = True
                _stalled_units.add(self._get_unit_key())
            return self._is_abandoned

    def _get_unit_key(self) -> tuple[int, Split, int]:
        return self._notes.command_id, self._split, self._unit_index

    @contextlib.contextmanager
    def _measure_read(self) -> Iterator[None]:
        self._read_started_at = started_at = time.monotonic()
        try:
            yield
        finally:
            with self._lock:
                self._read_s += time.monotonic() - started_at
                self._read_started_at = None
                if self._is_abandoned:
                    _stalled_units.discard(self._get_unit_key())
                    raise _ReaderAbandoned


def map_units(
    read_unit: Callable[[UnitReader], T],
    notes: NoteDataset,
    split: Split,
    unit_indices: Sequence[int],
    timeout_s: float,
) -> list[T | None]:
    """Call `read_unit` for one unit at a time. None is a unit whose reads exceeded `timeout_s`.

    A sample's only unit is never omitted. A `timeout_s` of 0 is for notes that are on no disk, and
    means no limit.
    """
    unit_count = len(unit_indices)
    max_count = min(_MAX_OMITTED_COUNT, max(unit_count // _UNITS_PER_OMISSION, int(unit_count > 1)))
    stalled = [i for i in unit_indices if (notes.command_id, split, i) in _stalled_units]
    omitted_indices = stalled[:max_count]
    indices = [index for index in unit_indices if index not in omitted_indices]
    results: list[T | None] = []
    while (
        timeout_s
        and len(results) < len(indices)
        and max(len(omitted_indices), len(_stalled_units)) < max_count
    ):
        reader = UnitReader(notes, split)
        future = reader.start_thread(read_unit, indices, results)
        while not wait([future], timeout_s / _POLLS_PER_TIMEOUT).done:
            if reader.abandon_if_stalled(timeout_s):
                omitted_indices.append(indices[len(results)])
                results.append(None)
                break
        else:
            future.result()
    UnitReader(notes, split).read_units(read_unit, indices, results)
    results_by_index = dict(zip(indices, results, strict=True))
    return [results_by_index.get(index) for index in unit_indices]
