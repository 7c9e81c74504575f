"""Ending a hung visit that holds the token, before a deadline that allows for slow machines."""

import math

from parallax_walk.config.model import TrainingSettings
from parallax_walk.protocol.records import Kind, Record

# A visit has hung after this multiple of the longest comparable one, and at least that time.
HANG_RATIO, MIN_HANG_TIMEOUT_S = 10, 75.0


class HangTimeout:
    """Each expiry doubles the timeout, so a machine that is only slow completes a later visit."""

    def __init__(self) -> None:
        # The longest visit of this process under those settings.
        self._settings: TrainingSettings | None = None
        self._longest_s = 0.0
        self._min_timeout_s = MIN_HANG_TIMEOUT_S

    def get_timeout_s(self, settings: TrainingSettings, parent: Record, typical_s: float) -> float:
        """Return infinity if no visit under `settings` is known, or the previous one has failed.

        The walk's `typical_s` follows slowly when the settings or all machines change.
        """
        own_s = self._longest_s if settings == self._settings else 0.0
        known_s = max(own_s, parent.visit.train_s if parent.visit else 0.0)
        if not known_s or parent.kind is Kind.SKIP:
            return math.inf
        return max(self._min_timeout_s, HANG_RATIO * max(known_s, typical_s))

    def record_visit(self, settings: TrainingSettings, duration_s: float) -> None:
        longest_s = self._longest_s if settings == self._settings else 0.0
        self._settings, self._longest_s = settings, max(longest_s, duration_s)
        self._min_timeout_s = MIN_HANG_TIMEOUT_S

    def record_expiry(self, timeout_s: float) -> None:
        self._min_timeout_s = 2 * timeout_s
