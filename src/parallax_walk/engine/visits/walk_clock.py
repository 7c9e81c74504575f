"""Measures the time that handoffs take, which no holder sees and no shared clock gives."""

import math
from typing import NamedTuple

from parallax_walk.engine.context import Context
from parallax_walk.protocol.records import Entry, Record
from parallax_walk.walk.state import decode_walk_state

# A greater lag is an outage or a jump of the local clock, and is not added to the walk's time.
MAX_LAG_S = 5.0


class ParentTime(NamedTuple):
    # The local time at which the walk's time was that of the parent.
    local_time: float
    # The time that the records up to the parent have omitted, such as waits in queues.
    lag_s: float


class WalkClock:
    """Times the records before this site's turn on the local clock. See journal/walk-clock.md."""

    def __init__(self, context: Context) -> None:
        self._context = context
        # The first record seen with this site on its route, and the local time then.
        self._reference: tuple[Record, float] | None = None
        # The greatest observed difference between the walk's time and the local time.
        self._offset_s = -math.inf
        self._newest: Record | None = None

    def observe_entry(self, entry: Entry) -> None:
        record, newest, now = entry.record, self._newest, self._context.get_time()
        if newest is not None and newest.hash == record.hash:
            return
        if newest is not None and newest.next_holder and newest.epoch == record.epoch:
            # A record states when it will reach its receiver. Only a later one shows that it has.
            self._add_offset(newest, now)
        else:
            # An election measures its own stall, and no time passes without a holder.
            self._offset_s = -math.inf
        self._newest = record
        if self._context.site not in decode_walk_state(entry.walk_state).route:
            self._reference = None
        elif self._reference is None or self._reference[0].epoch != record.epoch:
            self._reference = record, now

    def take_parent_time(self, parent: Record) -> ParentTime:
        """Call this once, at the start of the turn that extends `parent`."""
        now = self._context.get_time()
        (record, seen_at), self._reference = self._reference or (parent, now), None
        local_time = min(now, seen_at + (parent.walk_time_ms - record.walk_time_ms) / 1000)
        if self._newest is None or self._newest.epoch != parent.epoch:
            self._offset_s = -math.inf
        return ParentTime(local_time, self._add_offset(parent, local_time))

    def _add_offset(self, record: Record, local_time: float) -> float:
        """Return the seconds by which the time of `record` lags behind the earlier observations."""
        offset_s = record.walk_time_ms / 1000 - local_time
        if not 0 <= self._offset_s - offset_s <= MAX_LAG_S:
            self._offset_s = offset_s
        return self._offset_s - offset_s
