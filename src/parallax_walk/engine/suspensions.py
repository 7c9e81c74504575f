"""Noticing that this site works only in short bursts, which its links' timeouts cannot tell.

To the other sites, an outage of all its links is the same as a suspension, so it counts as one.
"""

from collections.abc import Callable

from parallax_walk.engine import timeouts
from parallax_walk.overlay.liveness import MIN_OUTAGE_S
from parallax_walk.overlay.topology import Topology

MIN_SUSPENSION_COUNT = 3
# A tick that is this late counts as a suspension.
MIN_TICK_DELAY_S = 0.5
# A suspension too short to cause a regeneration counts toward an exclusion only if it is this many
# times the run before it. Otherwise the site is merely slow, which the visit deadline covers.
MIN_SUSPENSION_TO_RUN_RATIO = 5
# A process that has run for this long without a suspension is stable again.
STABLE_RUN_S = 5.0
# After this time off the route, an unstable site has one turn.
MAX_EXCLUSION_S = 120.0
UNSTABLE_MESSAGE = (
    f"the site is off the route for up to {MAX_EXCLUSION_S:.0f} s after each turn, because its "
    "process is suspended repeatedly, or all its links stall repeatedly; it returns after "
    f"{STABLE_RUN_S:.0f} s without either. Check the machine's load, swap, hypervisor and network"
)


class SuspensionMonitor:
    def __init__(self, get_time: Callable[[], float]) -> None:
        self._get_time = get_time
        self._suspension_count = self._severe_suspension_count = 0
        self._resumed_at = float("-inf")
        self._outage_started_at: float | None = None
        # The start of the first exclusion since this site's last turn.
        self._excluded_at: float | None = None
        # The epoch in which that exclusion expired.
        self._expiry_epoch: int | None = None
        self.is_excluded = False

    @property
    def is_unstable(self) -> bool:
        """Whether paths should avoid this site."""
        is_recent = self.is_measuring or self._outage_started_at is not None
        return self._suspension_count >= MIN_SUSPENSION_COUNT and is_recent

    @property
    def is_measuring(self) -> bool:
        """Whether the length of the current run matters, which needs frequent polls."""
        return self._get_time() - self._resumed_at < STABLE_RUN_S

    def record_suspension(self, polled_at: float) -> None:
        """Call this when the process resumes. `polled_at` is the time of its previous poll."""
        now = self._get_time()
        duration_s, run_s = now - polled_at, polled_at - self._resumed_at
        if run_s >= min(duration_s, STABLE_RUN_S):
            self._suspension_count = self._severe_suspension_count = 0
        elif duration_s < min(timeouts.MIN_SILENCE_TIMEOUT_S, MIN_SUSPENSION_TO_RUN_RATIO * run_s):
            self._severe_suspension_count = 0
        self._suspension_count += 1
        self._severe_suspension_count += 1
        self._resumed_at = now

    def set_link_outage(self, has_outage: bool) -> None:
        if has_outage:
            self._outage_started_at = self._get_time() - MIN_OUTAGE_S
            if self._outage_started_at - self._resumed_at >= STABLE_RUN_S:
                self._suspension_count = self._severe_suspension_count = 0
        elif self._outage_started_at is not None:
            self.record_suspension(max(self._outage_started_at, self._resumed_at))
            self._outage_started_at = None

    def record_turn(self) -> None:
        self._excluded_at = self._expiry_epoch = None

    def update_exclusion(self, topology: Topology, site: int, epoch: int) -> None:
        """Set `is_excluded`, which keeps `site` off the route."""
        if self._outage_started_at is not None:
            # An exclusion must still hold in the first advertisement after the outage.
            return
        self.is_excluded = False
        is_severe = self.is_unstable and self._severe_suspension_count >= MIN_SUSPENSION_COUNT
        if not is_severe or not _has_stable_majority(topology, site):
            return
        now = self._get_time()
        # A holder that is replaced while suspended may never see the token of its turn.
        if self._excluded_at is None or self._expiry_epoch not in (None, epoch):
            self._excluded_at, self._expiry_epoch = now, None
        if now - self._excluded_at < MAX_EXCLUSION_S:
            self.is_excluded = True
        else:
            self._expiry_epoch = epoch


def _has_stable_majority(topology: Topology, site: int) -> bool:
    """Return whether the stable, trainable sites outnumber the unstable ones, `site` included."""
    view = topology.get_view()
    unstable = {site, *(s for s in view.reachable if topology.advertisements[s].is_unstable)}
    return len(view.trainable - unstable) > len(unstable)
