"""Measures the time that handoffs take, which no holder sees and no shared clock gives."""

from parallax_walk.engine.context import Context
from parallax_walk.protocol.records import Entry, Record
from parallax_walk.walk.state import decode_walk_state


class WalkClock:
    """A site on the route times the records before its turn on its own clock."""

    def __init__(self, context: Context) -> None:
        self._context = context
        # The first record seen with this site on its route, and the local time then.
        self._reference: tuple[Record, float] | None = None

    def observe_entry(self, entry: Entry) -> None:
        record = entry.record
        if self._context.site not in decode_walk_state(entry.walk_state).route:
            self._reference = None
        elif self._reference is None or self._reference[0].epoch != record.epoch:
            self._reference = record, self._context.get_time()

    def take_local_time(self, parent: Record) -> float:
        """Return the local time at which the walk's time was that of `parent`, at most now."""
        now = self._context.get_time()
        (record, seen_at), self._reference = self._reference or (parent, now), None
        return min(now, seen_at + (parent.walk_time_ms - record.walk_time_ms) / 1000)
