"""Keeping the token away from a site whose machine computes wrongly."""

from collections.abc import Callable

# The exclusion doubles with each fault, within this range.
MIN_FAULT_EXCLUSION_S, MAX_FAULT_EXCLUSION_S = 60.0, 3600.0
# It starts over after this many consecutive successful visits.
RESET_SUCCESS_COUNT = 16


class VisitBackoff:
    def __init__(self, get_time: Callable[[], float]) -> None:
        self._get_time = get_time
        self._success_count = 0
        # The last result that no healthy machine can give, until a visit succeeds.
        self.fault: str | None = None
        self._fault_at, self._exclusion_s = float("-inf"), 0.0

    @property
    def is_excluded_for_fault(self) -> bool:
        return self._get_time() < self._fault_at + self._exclusion_s

    def describe_fault(self) -> str | None:
        if self.fault is None:
            return None
        return (
            f"this machine is faulty: {self.fault}; the site tries again "
            f"{self._exclusion_s:.0f} s after that, or when its node restarts; test the "
            "machine's memory, GPU and drivers"
        )

    def record_fault(self, cause: str) -> None:
        if not self.is_excluded_for_fault:
            exclusion_s = max(MIN_FAULT_EXCLUSION_S, 2 * self._exclusion_s)
            self._exclusion_s = min(exclusion_s, MAX_FAULT_EXCLUSION_S)
        self.fault, self._fault_at, self._success_count = cause, self._get_time(), 0

    def record_success(self) -> None:
        if not self.is_excluded_for_fault:
            self.fault = None
        if self._success_count >= RESET_SUCCESS_COUNT:
            self._exclusion_s = 0.0
        self._success_count += 1
