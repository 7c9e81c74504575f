"""How much slower than usual the acceptors are, which is measured by their commits.

A quorum decides that time, so one slow acceptor does not lengthen it. Timeouts whose expiry adds
work grow with it. See journal/ending-an-overload.md.
"""

# A record is normally committed before the token has moved on for this long.
USUAL_COMMIT_LAG_MS = 400
MAX_SLOWDOWN = 10.0
# The share of the slowdown that remains after each commit.
DECAY = 0.9


class OverloadMonitor:
    def __init__(self) -> None:
        self.slowdown = 1.0

    def record_commit(self, lag_ms: int) -> None:
        """`lag_ms` is the walk's time from the committed record to the newest one."""
        slowdown = max(1.0, lag_ms / USUAL_COMMIT_LAG_MS, DECAY * self.slowdown)
        self.slowdown = min(slowdown, MAX_SLOWDOWN)
