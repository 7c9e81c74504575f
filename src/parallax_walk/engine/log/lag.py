"""Whether a site's log keeps up with the walk."""

import math
from collections.abc import Callable

from parallax_walk.protocol.records import Record

# A log may lack committed records for this long, plus the time of a download.
LAG_TIMEOUT_S = 5.0
# Time in which the log is current makes up for this share of it, so that a slow disk that catches
# up after each write is noticed too.
RECOVERY_SHARE = 0.5
# The site then advertises that it lags for a time that doubles within this range.
MIN_LAGGING_S, MAX_LAGGING_S = 15.0, 480.0
# A coordinator has more work than the other acceptors, so it falls behind first when all are short
# of CPU time. After this share of the timeout it passes that role on for MIN_LAGGING_S, and gets
# the whole timeout to catch up without it.
YIELD_TIMEOUT_SHARE = 0.3


def may_lack_log(anchor: Record, site: int) -> bool:
    """Return whether `site` became an acceptor too recently to have reported that it lags."""
    age_ms = 0 if anchor.closes_term else anchor.walk_time_ms - anchor.term_start_ms
    has_changed = anchor.step > 0 and (anchor.closes_term or anchor.term_start_ms > 0)
    return has_changed and age_ms < 1000 * LAG_TIMEOUT_S and site == anchor.child_acceptors[-1].site


class LagMonitor:
    def __init__(self) -> None:
        self._behind_s = 0.0
        self._measured_at = math.inf
        self._lagging_until = self._yielding_until = -math.inf
        self._duration_s = 0.0

    def is_lagging(self, now: float) -> bool:
        return now < self._lagging_until

    def update_yielding(
        self, now: float, is_coordinator: Callable[[], bool], was_suspended: bool
    ) -> bool:
        """Return whether this site declines to coordinate, although it does not count as slow yet.

        `was_suspended` reports a repeated suspension, which a long queue of messages also causes.
        """
        is_overloaded = was_suspended or self._behind_s > YIELD_TIMEOUT_SHARE * LAG_TIMEOUT_S
        if is_overloaded and now >= self._yielding_until and is_coordinator():
            self._behind_s, self._yielding_until = 0.0, now + MIN_LAGGING_S
        elif was_suspended and now > self._yielding_until - MIN_LAGGING_S + LAG_TIMEOUT_S:
            self._yielding_until = -math.inf
        return now < self._yielding_until and not self.is_lagging(now)

    def record_state(
        self, is_behind: bool, committed_at: float, now: float, download_s: float
    ) -> None:
        """Only time in which the walk has advanced counts, up to its last commit."""
        if not is_behind or self.is_lagging(now):
            current_s = max(0.0, now - self._measured_at)
            self._behind_s = max(0.0, self._behind_s - RECOVERY_SHARE * current_s)
            self._measured_at = now
            return
        if committed_at > self._measured_at:
            self._behind_s += committed_at - self._measured_at
        self._measured_at = max(committed_at, min(self._measured_at, now))
        if self._behind_s > LAG_TIMEOUT_S + download_s:
            is_repeated = now - self._lagging_until < MAX_LAGGING_S
            self._duration_s = (
                min(2 * self._duration_s, MAX_LAGGING_S) if is_repeated else MIN_LAGGING_S
            )
            self._behind_s, self._lagging_until = 0.0, now + self._duration_s
