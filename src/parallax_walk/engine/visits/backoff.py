"""Keeping the token away from a site whose visits fail slowly, again and again."""

from collections.abc import Callable

MAX_SUSPENSION_S = 600.0


class VisitBackoff:
    """From its second failure in a row, a site stays out for as long as those failures took."""

    def __init__(self, get_time: Callable[[], float]) -> None:
        self._get_time = get_time
        self._lost_s = 0.0
        self._suspended_until = float("-inf")

    @property
    def is_suspended(self) -> bool:
        return self._get_time() < self._suspended_until

    def record_failure(self, duration_s: float) -> None:
        is_repeated = self._lost_s > 0
        self._lost_s += duration_s
        if is_repeated:
            self._suspended_until = self._get_time() + min(self._lost_s, MAX_SUSPENSION_S)

    def record_success(self) -> None:
        self._lost_s = 0.0
