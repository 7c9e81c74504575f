"""The one writer of a site's database: batches changes, and runs what waits for them."""

import math
from collections.abc import Callable, Iterable

import msgspec

from parallax_walk.engine import events, timeouts
from parallax_walk.engine.context import Context
from parallax_walk.engine.disk_queue import HUNG_MESSAGE
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.forks import is_ancestor
from parallax_walk.protocol.records import LedgerRow, Record
from parallax_walk.protocol.state import ReplicaState
from parallax_walk.storage import layout

MAX_UNWRITTEN_ROW_COUNT = 4096
# The stored fields of `ReplicaState`, by their keys.
_FIELDS_BY_KEY = {
    layout.ACCEPTOR_KEY: "acceptor",
    layout.WITNESS_KEY: "witness",
    layout.IDENTITY_KEY: "identity",
    layout.AUTHORED_KEY: "authored",
    layout.FORK_KEY: "fork",
}
_POLLED_KEYS = {layout.IDENTITY_KEY, layout.AUTHORED_KEY, layout.FORK_KEY, layout.MANIFEST_KEY}


class DurableWriter:
    """A failed write is repeated until it succeeds, and whatever waits for it keeps waiting."""

    def __init__(self, context: Context, state: ReplicaState) -> None:
        self._context = context
        self._store = context.host.disk.store
        self.ledger_end = self._store.get_ledger_end()
        self.storage_error: str | None = None
        self._state = self._writing_state = self._stored_state = state
        # The first write stores the whole state, and then marks the disk as continuous.
        self._has_written = False
        self._values: dict[str, bytes] = {}
        self._writing_values: dict[str, bytes] = {}
        self._rows: list[LedgerRow] = []
        # The next write first deletes the stored rows from the lowest of these slots on.
        self._abandoned_slots: list[int] = []
        # Used as an ordered set.
        self._callbacks: dict[Callable[[], None], None] = {}
        self._is_writing = False
        self._written_at = context.get_time()

    @property
    def is_idle(self) -> bool:
        """Whether every change is on disk."""
        return not (self._is_writing or self._rows or self._values or self._list_changed_keys())

    @property
    def is_hung(self) -> bool:
        return self._context.disk.is_hung

    @property
    def stored_generation(self) -> int:
        """A manifest is queued before the state that it fences, so one write stores both."""
        return self._stored_state.min_generation if self._has_written else 0

    @property
    def last_final_slot(self) -> int:
        """The stored rows after this slot can still be abandoned, or already are."""
        has_same_branch = self._stored_state.anchor.rank[:2] == self._state.anchor.rank[:2]
        return (self._state if has_same_branch else self._stored_state).witnessed.slot

    def set_state(self, state: ReplicaState) -> None:
        self._state = state

    def add_rows(self, rows: Iterable[LedgerRow]) -> None:
        """Queue `rows`. The ledger sync fetches those that a full queue drops."""
        if len(self._rows) < MAX_UNWRITTEN_ROW_COUNT:
            self._rows += rows

    def abandon_rows(self, first_slot: int) -> None:
        """Drop the queued and the stored rows from `first_slot` on."""
        self._rows = [row for row in self._rows if row.record.slot < first_slot]
        self._abandoned_slots.append(first_slot)

    def set_value(self, key: str, value: bytes) -> None:
        self._values[key] = value

    def is_value_stored(self, key: str) -> bool:
        return key not in self._values and key not in self._writing_values

    def has_stored_acknowledgment(self, record: Record) -> bool:
        stored = self._stored_state
        return (
            self._has_written
            and stored.identity is self._state.identity
            and is_ancestor(record, stored.witness.acknowledged.anchor)
        )

    def call_when_stored(self, callback: Callable[[], None]) -> None:
        """Call `callback` once the current state, rows and values are on disk."""
        if self.is_idle:
            callback()
        else:
            self._callbacks[callback] = None
            if self.storage_error is None:
                self._start_write()

    def list_states(self) -> tuple[ReplicaState, ...]:
        """Return each state from which a restart could begin."""
        return self._stored_state, self._writing_state, self._state

    def poll(self) -> None:
        now = self._context.get_time()
        self._context.disk.poll()
        if self.is_hung:
            self._set_error(HUNG_MESSAGE)
        if self._is_writing:
            return
        if self.storage_error is not None and self.is_idle and not self.is_hung:
            self.storage_error = None
        state, stored = self._state, self._stored_state
        interval_s = timeouts.LAZY_WRITE_INTERVAL_S
        if self.storage_error is not None:
            interval_s = timeouts.WRITE_RETRY_INTERVAL_S
        elif (
            state.authored is not stored.authored
            or state.identity is not stored.identity
            or state.fork is not stored.fork
            or self._abandoned_slots
        ):
            interval_s = 0
        if now - self._written_at >= interval_s and not self.is_idle:
            self._start_write()

    def _list_changed_keys(self) -> list[str]:
        return [
            key
            for key, field in _FIELDS_BY_KEY.items()
            if getattr(self._state, field) is not getattr(self._stored_state, field)
            or not self._has_written
        ]

    def _set_error(self, cause: str) -> None:
        if self.storage_error is None:
            self._context.log_event(events.StorageFailed(cause=cause))
        self.storage_error = cause

    def _start_write(self) -> None:
        if not self._is_writing:
            self._context.disk.schedule_batch(self._write_batch)

    def _write_batch(self) -> None:
        if self._is_writing:
            return
        state, values, rows, callbacks = self._state, self._values, self._rows, self._callbacks
        self._values, self._rows, self._callbacks = {}, [], {}
        self._is_writing, self._writing_state, self._writing_values = True, state, values
        abandoned_slots, self._abandoned_slots = self._abandoned_slots, []
        is_first_write = not self._has_written
        batch = values | {
            key: msgspec.msgpack.encode(getattr(state, _FIELDS_BY_KEY[key]))
            for key in self._list_changed_keys()
        }

        # No component of a site without duties waits for the write of a witness round.
        has_duties = state.is_acceptor_site or state.pending_saves or not state.has_rejoined
        is_routine = not (has_duties or self.storage_error or batch.keys() & _POLLED_KEYS)

        def write_batch() -> int:
            if abandoned_slots:
                self._store.truncate_ledger(min(abandoned_slots), state.anchor.generation + 1)
            ledger_end = self._store.write_batch(batch, rows)
            if is_first_write:
                self._store.mark_continuous()
            return ledger_end

        def finish_write(result: int | ParallaxError) -> None:
            self._is_writing, self._writing_values = False, {}
            self._written_at = self._context.get_time()
            if isinstance(result, ParallaxError) or not is_routine:
                self._context.request_poll()
            if isinstance(result, ParallaxError):
                self._set_error(str(result))
                self._values = values | self._values
                stop = min(self._abandoned_slots, default=math.inf)
                kept_rows = [row for row in rows if row.record.slot < stop]
                self._abandoned_slots += abandoned_slots
                self._rows = (kept_rows + self._rows)[:MAX_UNWRITTEN_ROW_COUNT]
                self._callbacks = callbacks | self._callbacks
                return
            self.storage_error, self._stored_state, self.ledger_end = None, state, result
            self._has_written = True
            for callback in callbacks:
                callback()
            if self._callbacks and not self.is_idle:
                # One write serves all waiting callbacks.
                self._start_write()
                return
            waiting, self._callbacks = self._callbacks, {}
            for callback in waiting:
                self.call_when_stored(callback)

        self._context.disk.run_write(write_batch, finish_write)
