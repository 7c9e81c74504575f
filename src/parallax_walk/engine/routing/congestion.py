"""Noticing links that carry less than their declared rate, from the round trip of status messages.

The sender cannot pace such a link, so control messages wait behind weights in the network's queues.
The link does not time out, because bytes keep arriving.
"""

import math

from parallax_walk.engine import timeouts

# A heartbeat that is this late causes a regeneration.
MAX_ROUND_TRIP_S = timeouts.MIN_SILENCE_TIMEOUT_S
# Paths avoid a link for this long after a longer round trip, because an unused link shows none.
# The time doubles, up to the limit, whenever the link is congested again soon after it.
AVOIDANCE_S, MAX_AVOIDANCE_S = 120.0, 960.0
# After this long without a timely round trip, even a backup link is the better path.
MIN_SATURATION_S = 30.0
# An echo's hold time counts this many times, so that a slower clock adds nothing to a round trip.
MAX_CLOCK_RATE_RATIO = 2
# A site sends each neighbor a status at least this often.
MAX_STATUS_INTERVAL_S = 12.0
# A status without an echo after this long has a round trip that is too long, whenever that ends.
ECHO_TIMEOUT_S = MAX_CLOCK_RATE_RATIO * MAX_STATUS_INTERVAL_S + MAX_ROUND_TRIP_S
# Two echoes of one status differ by their hold times, and by at most this.
ECHO_TOLERANCE_S = 1e-4


class CongestionMonitor:
    def __init__(self) -> None:
        # By neighbor, the send time of its last status on its clock, and the arrival time here.
        self._timestamps: dict[int, tuple[float, float]] = {}
        # By neighbor, its last echo without the hold time, and the first status sent since that
        # value changed.
        self._echo_offsets: dict[int, float] = {}
        self._unanswered_since: dict[int, float] = {}
        # The neighbors with a round trip that was too long since the last poll.
        self._unrecorded_neighbors: set[int] = set()
        self._late_at: dict[int, float] = {}
        self._avoidances_s: dict[int, float] = {}
        # By neighbor, since when every round trip has been too long, and when that last was so
        # for MIN_SATURATION_S.
        self._late_since: dict[int, float] = {}
        self._saturated_at: dict[int, float] = {}

    @property
    def has_late_samples(self) -> bool:
        """Whether any round trip has ever been too long. Otherwise no link is congested."""
        return bool(self._late_at or self._unrecorded_neighbors)

    def get_echo_time(self, neighbor: int, now: float) -> float | None:
        """Return the send time of the last status of `neighbor`, plus its hold time here."""
        if neighbor not in self._timestamps:
            return None
        sent_at, received_at = self._timestamps[neighbor]
        return sent_at + MAX_CLOCK_RATE_RATIO * (now - received_at)

    def record_sent_status(self, neighbor: int, now: float) -> None:
        """A round trip can wait in the queue for minutes, so it counts before it has ended."""
        self._unanswered_since.setdefault(neighbor, now)
        if self._is_echo_overdue(neighbor, now):
            self._unrecorded_neighbors.add(neighbor)

    def record_status(
        self, neighbor: int, sent_at: float, echo_time: float | None, now: float
    ) -> None:
        self._timestamps[neighbor] = sent_at, now
        offset = math.nan if echo_time is None else echo_time - MAX_CLOCK_RATE_RATIO * sent_at
        if not abs(offset - self._echo_offsets.get(neighbor, math.nan)) <= ECHO_TOLERANCE_S:
            self._unanswered_since.pop(neighbor, None)
        self._echo_offsets[neighbor] = offset
        if echo_time is not None and now - echo_time > MAX_ROUND_TRIP_S:
            if now - self._late_since.setdefault(neighbor, now) >= MIN_SATURATION_S:
                self._saturated_at[neighbor] = now
            self._unrecorded_neighbors.add(neighbor)
        else:
            self._late_since.pop(neighbor, None)

    def reset_link(self, neighbor: int) -> None:
        """A new connection has an empty queue, and its peer may have another clock."""
        self._timestamps.pop(neighbor, None)
        self._unanswered_since.pop(neighbor, None)
        self._late_since.pop(neighbor, None)

    def discard_samples(self) -> None:
        """Call this after a suspension of this site, which delays messages too."""
        self._timestamps.clear()
        self._unanswered_since.clear()
        self._late_since.clear()
        self._unrecorded_neighbors.clear()

    def update_links(self, neighbors: list[int], now: float) -> tuple[int, ...]:
        """Return those of the live `neighbors` that paths should avoid."""
        late_at, avoidances_s = self._late_at, self._avoidances_s
        for site in self._unrecorded_neighbors:
            avoidance_s = avoidances_s.get(site, AVOIDANCE_S)
            used_s = now - late_at.get(site, -math.inf) - avoidance_s
            if used_s >= 0:
                avoidance_s = 2 * avoidance_s if used_s < AVOIDANCE_S else AVOIDANCE_S
            late_at[site], avoidances_s[site] = now, min(avoidance_s, MAX_AVOIDANCE_S)
        self._unrecorded_neighbors.clear()
        congested = [s for s in neighbors if s in late_at and now - late_at[s] < avoidances_s[s]]
        drained = [
            site
            for site in neighbors
            if site not in self._late_since and not self._is_echo_overdue(site, now)
        ]
        if drained and congested == neighbors:
            # If all links were avoided alike, the token could take the longest queue.
            congested.remove(min(drained, key=late_at.__getitem__))
        return tuple(congested)

    def list_saturated(self, congested: tuple[int, ...], now: float) -> tuple[int, ...]:
        """Return those of the `congested` neighbors to which any detour is better."""
        saturated_at = self._saturated_at
        return tuple(s for s in congested if now - saturated_at.get(s, -math.inf) < AVOIDANCE_S)

    def _is_echo_overdue(self, neighbor: int, now: float) -> bool:
        return now - self._unanswered_since.get(neighbor, now) > ECHO_TIMEOUT_S
