"""When a request without a reply is repeated. See journal/ending-an-overload.md."""

import math

from parallax_walk.engine.routing.network import Network


class RetryTimer:
    """Links are reliable streams, so while none changes, a missing reply is late rather than lost.

    The interval then doubles after each repeat, since repeats only add to the recipient's queue.
    """

    def __init__(self, network: Network, interval_s: float, max_interval_s: float) -> None:
        self._network = network
        self._min_interval_s, self._max_interval_s = interval_s, max_interval_s
        self._link_count = 0
        self.reset_attempts()

    def reset_attempts(self) -> None:
        """Call this for a new request or recipient, to which the next attempt is due at once."""
        self._attempted_at, self._interval_s = -math.inf, 0.0

    def is_attempt_due(self, now: float) -> bool:
        elapsed_s = now - self._attempted_at
        return elapsed_s >= self._min_interval_s and (
            elapsed_s >= self._interval_s or self._network.count_links() != self._link_count
        )

    def record_attempt(self, now: float) -> None:
        link_count = self._network.count_links()
        interval_s = 2 * self._interval_s if link_count == self._link_count else 0.0
        self._interval_s = min(max(interval_s, self._min_interval_s), self._max_interval_s)
        self._attempted_at, self._link_count = now, link_count
