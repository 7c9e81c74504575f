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
# of CPU time. After this share of the timeout it passes that role on, and gets the whole timeout to
# catch up without it.
YIELD_TIMEOUT_SHARE = 0.3
# Each change of the coordinator repeats votes and receipts, and is in vain if all are as slow. So
# each acceptor that already yields multiplies that time by this, and a repeated yield lasts longer.
YIELD_BACKOFF_FACTOR, MAX_YIELDING_S = 4, 120.0
# A log is current while it lacks no committed record that is older than this.
MAX_CURRENT_LAG_MS = 1000


def may_lack_log(anchor: Record, site: int) -> bool:
    """Return whether `site` became an acceptor too recently to have reported that it lags."""
    age_ms = 0 if anchor.closes_term else anchor.walk_time_ms - anchor.term_start_ms
    has_changed = anchor.step > 0 and (anchor.closes_term or anchor.term_start_ms > 0)
    return has_changed and age_ms < 1000 * LAG_TIMEOUT_S and site == anchor.child_acceptors[-1].site


class LagMonitor:
    def __init__(self) -> None:
        # For how long the log has not been current, and has been far behind a quorum's.
        self._late_s = self._behind_s = 0.0
        self._measured_at = math.inf
        self._lagging_until = self._yielding_until = self._yielded_at = -math.inf
        self._lagging_s = self._yielding_s = 0.0

    def is_lagging(self, now: float) -> bool:
        return now < self._lagging_until

    def update_yielding(
        self,
        now: float,
        is_coordinator: Callable[[], bool],
        was_suspended: bool,
        count_yielding: Callable[[], int] = lambda: 0,
    ) -> bool:
        """Return whether this site declines to coordinate, although it does not count as slow yet.

        `was_suspended` reports a repeated suspension, and `count_yielding` the other acceptors.
        """
        timeout_s = YIELD_TIMEOUT_SHARE * LAG_TIMEOUT_S
        if self._late_s and not is_coordinator():
            self._late_s = 0.0
        is_overloaded = was_suspended or (
            self._late_s > timeout_s
            and self._late_s > timeout_s * YIELD_BACKOFF_FACTOR ** count_yielding()
        )
        if is_overloaded and now >= self._yielding_until and is_coordinator():
            is_repeated = now - self._yielding_until < MAX_YIELDING_S
            duration_s = min(2 * self._yielding_s, MAX_YIELDING_S) if is_repeated else MIN_LAGGING_S
            self._yielded_at, self._yielding_s = now, duration_s
            self._late_s, self._behind_s, self._yielding_until = 0.0, 0.0, now + duration_s
        elif was_suspended and now > self._yielded_at + LAG_TIMEOUT_S:
            self._yielding_until = -math.inf
        return now < self._yielding_until and not self.is_lagging(now)

    def record_state(
        self,
        lag_ms: float,
        committed_at: float,
        now: float,
        download_s: float,
        slowdown: float = 1.0,
    ) -> None:
        """`lag_ms` is the walk's time from the log's first missing record to the anchor.

        Only time in which the walk has advanced counts, up to its last commit. The limits grow with
        the `slowdown` of a quorum, since in a general overload a successor would be no faster.
        """
        recovered_s = RECOVERY_SHARE * max(0.0, now - self._measured_at)
        if lag_ms <= MAX_CURRENT_LAG_MS or self.is_lagging(now):
            self._late_s = max(0.0, self._late_s - recovered_s)
            self._behind_s = max(0.0, self._behind_s - recovered_s)
            self._measured_at = now
            return
        elapsed_s = max(0.0, committed_at - self._measured_at)
        self._measured_at = max(committed_at, min(self._measured_at, now))
        self._late_s = min(self._late_s + elapsed_s, MAX_YIELDING_S)
        if lag_ms <= slowdown * MAX_CURRENT_LAG_MS:
            self._behind_s = max(0.0, self._behind_s - RECOVERY_SHARE * elapsed_s)
            return
        self._behind_s += elapsed_s / slowdown
        if self._behind_s > LAG_TIMEOUT_S + download_s:
            is_repeated = now - self._lagging_until < MAX_LAGGING_S
            self._lagging_s = (
                min(2 * self._lagging_s, MAX_LAGGING_S) if is_repeated else MIN_LAGGING_S
            )
            self._late_s, self._behind_s, self._lagging_until = 0.0, 0.0, now + self._lagging_s
