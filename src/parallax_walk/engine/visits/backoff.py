"""Keeping the token away from a site whose machine is faulty, or whose visits keep failing."""

from collections.abc import Callable

from parallax_walk.config.manifest import Policy

# The rounds that a site stays off the route after its first, second, ... failure.
SUSPENSION_ROUND_COUNTS = (0, 8, 64, 512)
# This many consecutive successes reset the count of failures. So do fewer that span as much time
# as the failures took, which leaves at least half of the walk's time to successful visits.
RESET_SUCCESS_COUNT = 16
# Without a sweep, neighboring hung sites would pass the token among themselves.
MIN_BASELINE_ROUND_COUNT = 1
# A suspension also ends after the duration of the counted failures plus this multiple of the
# last, because rounds may be long or may not advance at all.
LAST_FAILURE_FACTOR = 4
MAX_SUSPENSION_S = 600.0
# The exclusion of a faulty machine doubles with each fault, within this range.
MIN_FAULT_EXCLUSION_S, MAX_FAULT_EXCLUSION_S = 60.0, 3600.0


class VisitBackoff:
    def __init__(self, get_time: Callable[[], float]) -> None:
        self._get_time = get_time
        self._failure_count = self._success_count = self.total_failure_count = 0
        self._lost_s = self._first_success_at = 0.0
        self._suspended_until = float("-inf")
        self._first_round: int | None = None
        self._remaining_round_count = 0
        # The last result that no healthy machine can give, until a visit succeeds.
        self.fault: str | None = None
        self._fault_at, self._exclusion_s = float("-inf"), 0.0

    @property
    def is_excluded_for_fault(self) -> bool:
        return self._get_time() < self._fault_at + self._exclusion_s

    @property
    def is_suspended(self) -> bool:
        return self.is_excluded_for_fault or self._get_time() < self._suspended_until

    @property
    def has_last_visit_failed(self) -> bool:
        return self._failure_count > 0 and not self._success_count

    def describe_suspension(self) -> str | None:
        if self.fault is not None:
            return (
                f"this machine is faulty: {self.fault}; the site tries again "
                f"{self._exclusion_s:.0f} s after that, or when its node restarts; test the "
                "machine's memory, GPU and drivers"
            )
        if not self.is_suspended:
            return None
        return (
            f"the site is off the route after repeated failed visits ({self._failure_count}), "
            f"for at most {self._remaining_round_count} more rounds or "
            f"{self._suspended_until - self._get_time():.0f} s; see the visit_failed log event"
        )

    def record_failure(self, duration_s: float) -> None:
        self._failure_count += 1
        self.total_failure_count += 1
        self._success_count = 0
        self._lost_s += duration_s
        suspension_s = min(self._lost_s + LAST_FAILURE_FACTOR * duration_s, MAX_SUSPENSION_S)
        self._suspended_until, self._first_round = self._get_time() + suspension_s, None

    def record_fault(self, cause: str) -> None:
        if not self.is_excluded_for_fault:
            exclusion_s = max(MIN_FAULT_EXCLUSION_S, 2 * self._exclusion_s)
            self._exclusion_s = min(exclusion_s, MAX_FAULT_EXCLUSION_S)
        self.fault, self._fault_at, self._success_count = cause, self._get_time(), 0

    def record_success(self, turn_started_at: float) -> None:
        if not self.is_excluded_for_fault:
            self.fault = None
        if self._success_count >= RESET_SUCCESS_COUNT:
            self._exclusion_s = 0.0
        if not self._success_count:
            self._first_success_at = turn_started_at
        self._success_count += 1
        self._suspended_until = float("-inf")
        span_s = turn_started_at - self._first_success_at
        if self._success_count >= RESET_SUCCESS_COUNT or span_s >= self._lost_s:
            self._failure_count, self._lost_s = 0, 0.0

    def observe_round(self, walk_round: int, policy: Policy, member_count: int) -> None:
        """End the suspension once its rounds have passed. Call it while `is_suspended`."""
        if self._get_time() >= self._suspended_until:
            return
        if self._first_round is None:
            self._first_round = walk_round
        elapsed_count = walk_round - self._first_round
        round_count = SUSPENSION_ROUND_COUNTS[: self._failure_count][-1]
        if policy != "sweep":
            # These policies number every visit as a round.
            elapsed_count //= member_count
            round_count = max(round_count, MIN_BASELINE_ROUND_COUNT)
        self._remaining_round_count = round_count - elapsed_count
        if self._remaining_round_count <= 0:
            self._suspended_until = float("-inf")
