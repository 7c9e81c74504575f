"""Measuring incoming links that carry far less than their declared rate.

Frames that were queued together arrive at the link's true rate, so the measurement needs no
message of its own. See journal/gray-links.md.
"""

import math
from dataclasses import dataclass

from parallax_walk.engine.host import Clock

# A frame is late if it took this many times as long as declared, beyond the scheduling delay.
# Other flows share the uplinks at both ends.
SLOWDOWN_RATIO, SCHEDULING_DELAY_S = 8, 0.02
# The time between two frames on the sender's clock counts this many times, which allows for drift.
MAX_CLOCK_RATE_RATIO = 2
# A link is slow after either number of late frames, if they took at least that time in all. A
# stalled process causes one late frame, and then fast ones.
MIN_EVIDENCE = ((3, 0.5), (2, 2.0))
# A frame that is this many times faster than the late ones, or this long without one, ends a run.
FAST_FRAME_RATIO, RUN_TIMEOUT_S = 4, 10.0
# A rate holds for this long after its last measurement, because an avoided link gives none. The
# time doubles, up to the limit, whenever the link is slow again soon after it.
LIFETIME_S, MAX_LIFETIME_S = 120.0, 960.0
# A rate outlasts its cause, so it counts against its site only this long after evidence for it.
EVIDENCE_LIFETIME_S = 15.0
# Single frames with pauses show no rate. A diff that fits one frame is therefore sent in enough
# parts to measure each link, if it has this size and diffs are planned at least this far apart.
MIN_PROBE_SIZE, MIN_PROBE_INTERVAL_S = 1024, 0.05

# Pairs of a neighbor and the measured bytes per second from it.
SlowLinks = tuple[tuple[int, float], ...]


def split_into_probe_train(data: memoryview) -> list[memoryview]:
    if len(data) < MIN_PROBE_SIZE:
        return [data]
    size = math.ceil(len(data) / (max(count for count, _ in MIN_EVIDENCE) + 1))
    return [data[start : start + size] for start in range(0, len(data), size)]


@dataclass(slots=True)
class _Link:
    # The last frame's times, on the neighbor's clock and on this one.
    sent_at: float = -math.inf
    received_at: float = -math.inf
    # The current run of late frames.
    late_count: int = 0
    late_size: int = 0
    late_s: float = 0.0
    late_at: float = -math.inf
    expires_at: float = -math.inf
    lifetime_s: float = LIFETIME_S
    # The first measurement since the link was last fast for LIFETIME_S.
    slow_since: float = math.inf


class ThroughputMonitor:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._links: dict[int, _Link] = {}
        self._rates: dict[int, float] = {}
        self._measured_at = -math.inf
        self._stalled_at = -math.inf
        self._site_rate, self._evidence_at = math.inf, -math.inf
        self.slow_links: SlowLinks = ()

    def record_site_rate(self, bytes_per_s: float) -> None:
        """Note the rate that follows for this site from its own and its neighbors' measurements."""
        if bytes_per_s != self._site_rate:
            self._site_rate, self._evidence_at = bytes_per_s, self._clock.get_time()

    def has_recent_evidence(self) -> bool:
        """Return whether this site's links have lately been measured as slow, or again."""
        return self._clock.get_time() - self._evidence_at < EVIDENCE_LIFETIME_S

    def get_expiry_time(self, neighbor: int) -> float:
        """Return when the measured rate from `neighbor` expires without new evidence."""
        link = self._links.get(neighbor)
        return link.expires_at if link else math.inf

    def get_slow_duration_s(self, neighbor: int) -> float:
        """Return for how long the link from `neighbor` has been slow, with brief interruptions."""
        link = self._links.get(neighbor)
        return max(0.0, self._clock.get_time() - link.slow_since) if link else 0.0

    def withdraw_rate(self, neighbor: int) -> None:
        """End the measured rate from `neighbor` now."""
        if self._rates.pop(neighbor, None) is not None:
            link = self._links[neighbor]
            link.expires_at = min(link.expires_at, self._clock.get_time())
            self.slow_links = tuple(sorted(self._rates.items()))

    def has_new_single_link(self) -> bool:
        """Return whether one link, which paths avoid from now on, explains a recent delay."""
        return len(self._rates) == 1 and self._clock.get_time() - self._measured_at < RUN_TIMEOUT_S

    def reset_link(self, neighbor: int) -> None:
        """A new connection has an empty queue, and its peer may have another clock."""
        if link := self._links.get(neighbor):
            link.sent_at = link.received_at = link.late_at = -math.inf

    def record_frame(self, neighbor: int, sent_at: float, expected_s: float, size: int) -> None:
        """`sent_at` is when `neighbor` queued the frame, which should take `expected_s`."""
        link = self._links.get(neighbor) or self._links.setdefault(neighbor, _Link())
        now = self._clock.get_time()
        gap_s, idle_s = now - link.received_at, max(0.0, sent_at - link.sent_at)
        link.sent_at, link.received_at = sent_at, now
        if now - link.late_at > RUN_TIMEOUT_S + gap_s or (
            size * link.late_s > FAST_FRAME_RATIO * link.late_size * gap_s
        ):
            link.late_count, link.late_size, link.late_s = 0, 0, 0.0
        max_gap_s = MAX_CLOCK_RATE_RATIO * idle_s + SLOWDOWN_RATIO * expected_s + SCHEDULING_DELAY_S
        if not gap_s > max_gap_s:
            return
        link.late_count, link.late_size = link.late_count + 1, link.late_size + size
        link.late_s, link.late_at = link.late_s + gap_s, now
        self._clock.call_later(0, lambda: self._check_stall(now))
        if now - self._stalled_at < RUN_TIMEOUT_S:
            return
        if any(link.late_count >= count and link.late_s >= s for count, s in MIN_EVIDENCE):
            self._record_rate(neighbor, link, link.late_size / link.late_s)

    def _check_stall(self, scheduled_at: float) -> None:
        """A process that is short of CPU time reads every link slowly."""
        if (now := self._clock.get_time()) - scheduled_at > SCHEDULING_DELAY_S:
            self._stalled_at = now

    def _record_rate(self, neighbor: int, link: _Link, bytes_per_s: float) -> None:
        now = self._clock.get_time()
        if neighbor not in self._rates:
            is_repeated = now - link.expires_at < LIFETIME_S
            link.lifetime_s = (
                min(2 * link.lifetime_s, MAX_LIFETIME_S) if is_repeated else LIFETIME_S
            )
            link.slow_since = link.slow_since if is_repeated else now
            self._clock.call_later(link.lifetime_s, lambda: self._expire_rate(neighbor, link))
            self._rates[neighbor], self._measured_at = bytes_per_s, now
            self.slow_links = tuple(sorted(self._rates.items()))
        link.expires_at, self._evidence_at = now + link.lifetime_s, now

    def _expire_rate(self, neighbor: int, link: _Link) -> None:
        if (remaining_s := link.expires_at - self._clock.get_time()) > 1:
            self._clock.call_later(remaining_s, lambda: self._expire_rate(neighbor, link))
        else:
            self.withdraw_rate(neighbor)
