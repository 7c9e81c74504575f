"""The share of a link that copies, ledger rows and versions get while checkpoints keep it full.

Under strict priority, the sites behind such a link would get no version, and refuse their reads.
Control frames, the token and the diffs that commits wait for still go first.
See journal/saves-behind-a-slow-link.md.
"""

from parallax_walk.overlay.router import ACCEPTOR_PRIORITY, LEDGER_PRIORITY

MIN_BACKGROUND_PRIORITY = LEDGER_PRIORITY - 1
# A background frame that is due takes this rank among the priorities.
DUE_PRIORITY = ACCEPTOR_PRIORITY + 0.5
BACKGROUND_SHARE = 0.25
# This many bytes overtake a waiting background frame first, so a short burst is not slowed.
MAX_BURST_SIZE = 4 << 20


class BackgroundShare:
    """A deficit counter for one direction of a link."""

    def __init__(self) -> None:
        self._overtaking_size = 0.0

    @property
    def is_due(self) -> bool:
        return self._overtaking_size > MAX_BURST_SIZE

    def record_bytes(self, priority: int, size: int, has_background: bool) -> None:
        """`has_background` is whether a background frame is still queued after these bytes."""
        if not has_background:
            self._overtaking_size = 0.0
        elif priority >= MIN_BACKGROUND_PRIORITY:
            repaid_size = size * (1 - BACKGROUND_SHARE) / BACKGROUND_SHARE
            self._overtaking_size = max(0.0, self._overtaking_size - repaid_size)
        elif priority > ACCEPTOR_PRIORITY:
            self._overtaking_size += size
