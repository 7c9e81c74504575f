"""Noticing that this site works only in short bursts, which its links' timeouts cannot tell.

To the other sites, an outage of all its links is the same as a suspension, so it counts as one.
"""

from collections.abc import Callable

from parallax_walk.overlay.liveness import MIN_OUTAGE_S

MIN_SUSPENSION_COUNT = 2
# A tick that is this late counts as a suspension.
MIN_TICK_DELAY_S = 0.5
# A process that has run for this long without a suspension is stable again.
STABLE_RUN_S = 5.0
# A process has handled the messages of its suspension within this time.
BACKLOG_DURATION_S = 0.1


class SuspensionMonitor:
    def __init__(self, get_time: Callable[[], float]) -> None:
        self._get_time = get_time
        self._suspension_count = 0
        self._resumed_at = float("-inf")
        self._outage_started_at: float | None = None
        self._duration_s = 0.0

    @property
    def is_unstable(self) -> bool:
        """Whether paths should avoid this site, and late handoffs count as its delays."""
        is_recent = self.is_measuring or self._outage_started_at is not None
        return self._suspension_count >= MIN_SUSPENSION_COUNT and is_recent

    @property
    def is_measuring(self) -> bool:
        """Whether the length of the current run matters, which needs frequent polls."""
        return self._get_time() - self._resumed_at < STABLE_RUN_S

    def get_message_delay_s(self) -> float:
        """Return for how long a suspension may have held the message that is being handled."""
        return self._duration_s if self._get_time() - self._resumed_at < BACKLOG_DURATION_S else 0.0

    def record_suspension(self, polled_at: float) -> None:
        """Call this when the process resumes. `polled_at` is the time of its previous poll."""
        now = self._get_time()
        duration_s, run_s = now - polled_at, polled_at - self._resumed_at
        # An unstable site stays so for a whole stable run, since each change is flooded.
        was_unstable = self._suspension_count >= MIN_SUSPENSION_COUNT
        if run_s >= (STABLE_RUN_S if was_unstable else min(duration_s, STABLE_RUN_S)):
            self._suspension_count = 0
        self._suspension_count += 1
        self._resumed_at, self._duration_s = now, duration_s

    def set_link_outage(self, has_outage: bool) -> None:
        if has_outage:
            self._outage_started_at = self._get_time() - MIN_OUTAGE_S
            if self._outage_started_at - self._resumed_at >= STABLE_RUN_S:
                self._suspension_count = 0
        elif self._outage_started_at is not None:
            self.record_suspension(max(self._outage_started_at, self._resumed_at))
            self._outage_started_at = None
