"""Keeping the token away from a site whose visits fail slowly, again and again."""

from collections.abc import Callable

MAX_SUSPENSION_S = 600.0
# Several hung sites could otherwise pass the token among themselves until each had failed twice.
LAST_FAILURE_FACTOR = 4


class VisitBackoff:
    """A site is suspended for as long as its consecutive failures took, and more for the last."""

    def __init__(self, get_time: Callable[[], float]) -> None:
        self._get_time = get_time
        self._lost_s = 0.0
        self._suspended_until = float("-inf")

    @property
    def is_suspended(self) -> bool:
        return self._get_time() < self._suspended_until

    def record_failure(self, duration_s: float) -> None:
        self._lost_s += duration_s
        suspension_s = min(self._lost_s + LAST_FAILURE_FACTOR * duration_s, MAX_SUSPENSION_S)
        self._suspended_until = self._get_time() + suspension_s

    def record_success(self) -> None:
        self._lost_s = 0.0
