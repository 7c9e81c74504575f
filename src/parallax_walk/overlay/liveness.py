"""The failure detector of one link. It is driven by ticks and reads no clock."""

import statistics
from collections.abc import Sequence

TICK_INTERVAL_S = 0.35
HEARTBEAT_TICK_COUNT = 2

BASE_TIMEOUT_S = 2.25
MAX_EXTRA_TIMEOUT_S = 12.0
# A link that timed out and is back within this time, with the same process, was a false alarm.
FALSE_ALARM_WINDOW_S = 3.0
# A silence of all of a site's links that lasts this long has missed two heartbeats on each.
MIN_OUTAGE_S = 1.7

_PEAK_HALF_LIFE_S = 30.0
_PEAK_DECAY = 0.5 ** (TICK_INTERVAL_S / _PEAK_HALF_LIFE_S)
_MAX_TICK_DURATION_S = 1.25 * TICK_INTERVAL_S


class FailureDetector:
    """Times out after a silence of twice the recent peak, and at least BASE_TIMEOUT_S."""

    def __init__(self) -> None:
        self._round_trip_s = 0.0
        self._silence_s = 0.0
        self._peak_silence_s = 0.0
        self._timed_out_at: float | None = None
        self.max_timeout_s = float("inf")

    @property
    def is_silent(self) -> bool:
        return self._silence_s >= MIN_OUTAGE_S

    @property
    def timeout_s(self) -> float:
        return min(self.adaptive_timeout_s, self.max_timeout_s + 2 * self._round_trip_s)

    @property
    def adaptive_timeout_s(self) -> float:
        adaptive_timeout_s = max(BASE_TIMEOUT_S + 2 * self._round_trip_s, 2 * self._peak_silence_s)
        return min(adaptive_timeout_s, BASE_TIMEOUT_S + MAX_EXTRA_TIMEOUT_S)

    def record_connection(self, now: float, round_trip_s: float, is_same_process: bool) -> None:
        if (
            is_same_process
            and self._timed_out_at is not None
            and now - self._timed_out_at < FALSE_ALARM_WINDOW_S
        ):
            self._peak_silence_s = max(self._peak_silence_s, self._silence_s)
        self._round_trip_s = round_trip_s
        self._silence_s = 0.0
        self._timed_out_at = None

    def record_tick(self, elapsed_s: float, has_received: bool) -> bool:
        """Return whether the timeout has expired.

        A late tick counts little more than a punctual one: time during which this process did
        not run is no evidence against the peer.
        """
        self._peak_silence_s *= _PEAK_DECAY
        self._round_trip_s *= _PEAK_DECAY
        if has_received:
            self._peak_silence_s = max(self._peak_silence_s, self._silence_s)
            self._silence_s = 0.0
        else:
            self._silence_s += min(elapsed_s, _MAX_TICK_DURATION_S)
        return self._silence_s >= BASE_TIMEOUT_S and self._silence_s >= self.timeout_s

    def record_timeout(self, now: float) -> None:
        self._timed_out_at = now


class OutageDetector:
    """Notices that all links of a site stall in either direction, whether or not they time out."""

    def __init__(self) -> None:
        # The wait for the first link is no outage.
        self._silence_s = float("-inf")
        self._has_outbound_outage = False
        # The time since the last missed tick.
        self._run_s = 0.0

    @property
    def has_outage(self) -> bool:
        return self._silence_s >= MIN_OUTAGE_S or self._has_outbound_outage

    def record_tick(
        self, elapsed_s: float, has_received: bool, silence_reports: Sequence[bool] = ()
    ) -> bool:
        """Return whether `has_outage` has changed.

        `silence_reports` says for each link whether its peer reports that it receives nothing.
        """
        had_outage, tick_s = self.has_outage, min(elapsed_s, _MAX_TICK_DURATION_S)
        self._silence_s = 0.0 if has_received else self._silence_s + tick_s
        self._run_s = self._run_s + tick_s if elapsed_s < 2 * TICK_INTERVAL_S else 0.0
        if silence_reports:
            # Earlier reports can result from a suspension, which the engine has already counted.
            self._has_outbound_outage = all(silence_reports) and self._run_s >= MIN_OUTAGE_S
        return self.has_outage != had_outage


def limit_outliers(detectors: Sequence[FailureDetector]) -> None:
    """Let the timeouts of a site's links adapt to a general overload, but not to one neighbor."""
    if detectors:
        median_s = statistics.median_low(detector.adaptive_timeout_s for detector in detectors)
        for detector in detectors:
            detector.max_timeout_s = 2 * median_s
