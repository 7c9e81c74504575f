"""A limit on how often the sites together advertise that something is slow.

Every site handles each advertisement and plans its paths again. In an overload all of them find
something slow, and saying so would deepen it. See journal/gray-links.md.
"""

import math
from collections.abc import Iterable
from operator import attrgetter
from typing import Any

from parallax_walk.engine.context import Context
from parallax_walk.overlay.topology import Advertisement

# These only affect speed. Each is a flag, or lists neighbors.
HINT_FIELDS = (
    *("slow_links", "congested_neighbors", "saturated_neighbors"),
    *("is_unstable", "is_saving", "has_slow_disk"),
)
# Up to this size, advertisements are cheap.
MAX_UNLIMITED_MEMBER_COUNT = 50
# After a burst, one new hint follows at this interval for each member: 6 s at 600.
BURST_COUNT, INTERVAL_PER_MEMBER_S = 8, 0.01
# A site first waits for the hints of others, for up to this long for each member.
MAX_DELAY_PER_MEMBER_S = 0.005
_get_hints = attrgetter(*HINT_FIELDS)


def _is_raised(old: Any, new: Any) -> bool:
    return not set(new) <= set(old) if isinstance(new, tuple) else bool(new and not old)


class HintLimiter:
    """A token bucket of which each site has a copy, since each sees every advertisement."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._full_at = -math.inf
        # When this site may raise its hints, while it has some to raise.
        self._due_at: float | None = None
        self._held_fields: set[str] = set()

    def record_change(self, old: Advertisement | None, new: Advertisement) -> None:
        hints = _get_hints(new)
        if old and any(hints) and any(map(_is_raised, _get_hints(old), hints)):
            now, interval_s = self._context.get_time(), self._get_interval_s()
            full_at = max(self._full_at, now) + interval_s
            self._full_at = min(full_at, now + 2 * BURST_COUNT * interval_s)

    def limit_fields(self, own: Advertisement, fields: dict[str, Any]) -> dict[str, Any]:
        """Return `fields` without the hints that must wait. Callers repeat the call."""
        raised = {
            x for x in HINT_FIELDS if fields.get(x) and _is_raised(getattr(own, x), fields[x])
        }
        self._held_fields |= raised
        self.withdraw_hints(fields.keys() - raised)
        if not raised or self._is_due():
            return fields
        kept = {name: value for name, value in fields.items() if name not in raised}
        return kept | {"is_trainable": True} if "is_saving" in raised else kept

    def withdraw_hints(self, names: Iterable[str]) -> None:
        """Note that the fields `names` have nothing to raise."""
        if self._held_fields:
            self._held_fields.difference_update(names)
        if not self._held_fields:
            self._due_at = None

    def _get_interval_s(self) -> float:
        return INTERVAL_PER_MEMBER_S * len(self._context.topology.static_view.members)

    def _is_due(self) -> bool:
        """Short delays are exponentially rare, so a few sites use up the bucket for all others."""
        context, now = self._context, self._context.get_time()
        member_count = len(context.topology.static_view.members)
        if member_count <= MAX_UNLIMITED_MEMBER_COUNT:
            return True
        if self._full_at - now > (BURST_COUNT - 1) * self._get_interval_s():
            self._due_at = None
            return False
        if self._due_at is None:
            share = math.log(context.random.uniform(1, member_count), member_count)
            self._due_at = now + share * MAX_DELAY_PER_MEMBER_S * member_count
        return now >= self._due_at
