"""Noticing that this process runs only in short bursts, which its links' timeouts cannot tell."""

from collections.abc import Callable

MIN_SUSPENSION_COUNT = 3
# A process that has run for this long without a suspension is stable again.
STABLE_RUN_S = 5.0
UNSTABLE_MESSAGE = (
    "the site is off the route, because its process is suspended repeatedly; it returns after "
    f"{STABLE_RUN_S:.0f} s without a suspension. Check the machine's load, swap and hypervisor"
)


class SuspensionMonitor:
    def __init__(self, get_time: Callable[[], float]) -> None:
        self._get_time = get_time
        self._suspension_count = 0
        self._resumed_at = float("-inf")

    @property
    def is_unstable(self) -> bool:
        return (
            self._suspension_count >= MIN_SUSPENSION_COUNT
            and self._get_time() - self._resumed_at < STABLE_RUN_S
        )

    def record_suspension(self, duration_s: float) -> None:
        """Call this when the process resumes."""
        now = self._get_time()
        if now - duration_s - self._resumed_at >= min(duration_s, STABLE_RUN_S):
            self._suspension_count = 0
        self._suspension_count += 1
        self._resumed_at = now
