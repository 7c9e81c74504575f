"""A site's own measurement of whether its log keeps up with the walk."""

import math

# A log may lack committed records for this long, plus the time of a download.
LAG_TIMEOUT_S = 5.0
# The site then advertises that it lags for a time that doubles within this range.
MIN_LAGGING_S, MAX_LAGGING_S = 15.0, 480.0


class LagMonitor:
    def __init__(self) -> None:
        self._behind_since = math.inf
        self._lagging_until = -math.inf
        self._duration_s = 0.0

    def is_lagging(self, now: float) -> bool:
        return now < self._lagging_until

    def record_state(
        self, is_behind: bool, committed_at: float, now: float, download_s: float
    ) -> None:
        """Only time in which the walk has advanced counts, up to its last commit."""
        if not is_behind or self.is_lagging(now):
            self._behind_since = math.inf
            return
        self._behind_since = min(self._behind_since, now)
        if committed_at - self._behind_since > LAG_TIMEOUT_S + download_s:
            is_repeated = now - self._lagging_until < MAX_LAGGING_S
            self._duration_s = (
                min(2 * self._duration_s, MAX_LAGGING_S) if is_repeated else MIN_LAGGING_S
            )
            self._lagging_until = now + self._duration_s
