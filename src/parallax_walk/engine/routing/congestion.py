"""Noticing links that carry less than their declared rate, from the round trip of status messages.

The sender cannot pace such a link, so control messages wait behind weights in the network's queues.
The link does not time out, because bytes keep arriving.
"""

import math

from parallax_walk.engine import timeouts

# A heartbeat that is this late causes a regeneration.
MAX_ROUND_TRIP_S = timeouts.MIN_SILENCE_TIMEOUT_S
# Paths avoid a link for this long after a longer round trip, because an unused link shows none.
AVOIDANCE_S = 120.0
# An echo's hold time counts this many times, so that a slower clock adds nothing to a round trip.
MAX_CLOCK_RATE_RATIO = 2
CONGESTED_MESSAGE = (
    f"the site is off the route while a round trip takes over {MAX_ROUND_TRIP_S:.0f} s on all its "
    "links; check that they reach their declared mbit_s and uplink_mbit_s"
)


class CongestionMonitor:
    def __init__(self) -> None:
        # By neighbor, the send time of its last status on its clock, and the arrival time here.
        self._timestamps: dict[int, tuple[float, float]] = {}
        # The neighbors whose last round trip was too long, and those with any since the last poll.
        self._late_neighbors: set[int] = set()
        self._unrecorded_neighbors: set[int] = set()
        self._late_at: dict[int, float] = {}
        # Whether the last round trip on every link was too long for a turn to succeed.
        self.is_saturated = False
        # Whether every link had a round trip that long in the last AVOIDANCE_S.
        self.are_all_links_congested = False

    def get_echo_time(self, neighbor: int, now: float) -> float | None:
        """Return the send time of the last status of `neighbor`, plus its hold time here."""
        if neighbor not in self._timestamps:
            return None
        sent_at, received_at = self._timestamps[neighbor]
        return sent_at + MAX_CLOCK_RATE_RATIO * (now - received_at)

    def record_status(
        self, neighbor: int, sent_at: float, echo_time: float | None, now: float
    ) -> None:
        self._timestamps[neighbor] = sent_at, now
        if echo_time is not None and now - echo_time > MAX_ROUND_TRIP_S:
            self._late_neighbors.add(neighbor)
            self._unrecorded_neighbors.add(neighbor)
        else:
            self._late_neighbors.discard(neighbor)

    def reset_link(self, neighbor: int) -> None:
        """A new connection has an empty queue, and its peer may have another clock."""
        self._timestamps.pop(neighbor, None)
        self._late_neighbors.discard(neighbor)

    def discard_samples(self) -> None:
        """Call this after a suspension of this site, which delays messages too."""
        self._timestamps.clear()
        self._late_neighbors.clear()
        self._unrecorded_neighbors.clear()

    def update_links(self, neighbors: list[int], now: float) -> tuple[int, ...]:
        """Set both flags, and return those of the live `neighbors` that paths should avoid."""
        late_at = self._late_at
        late_at |= dict.fromkeys(self._unrecorded_neighbors, now)
        self._unrecorded_neighbors.clear()
        congested = [site for site in neighbors if now - late_at.get(site, -math.inf) < AVOIDANCE_S]
        self.is_saturated = False
        self.are_all_links_congested = bool(congested) and congested == neighbors
        if self.are_all_links_congested:
            if drained := [site for site in neighbors if site not in self._late_neighbors]:
                # If all links were avoided alike, the token could take the longest queue.
                congested.remove(min(drained, key=late_at.__getitem__))
            else:
                self.is_saturated = True
        return tuple(congested)
