"""When each site last had a fault, by the simulated machines and links."""

import math
from collections import defaultdict
from collections.abc import Mapping

from parallax_walk.testbed.simulator.host import SimulatedHost
from parallax_walk.testbed.simulator.world import World

# A fault explains passes and late handoffs for this long after it has ended.
FAULT_MEMORY_S = 30.0
# Suspensions of at least the first length form a series if each run between them is shorter than
# the suspension and the second. The margins to docs/network.md allow for drift.
MIN_SUSPENSION_S, MAX_RUN_S = 1.0, 3.0
# A measured rate or a late round trip is advertised for 120 to 960 s, on a clock up to 30% slow.
MIN_CLOCK_RATE, RATE_LIFETIME_S, MAX_LIFETIME_S = 0.7, 175.0, 1375.0


class FaultTimes:
    def __init__(self, simulation: World, hosts: Mapping[int, SimulatedHost]) -> None:
        self._simulation = simulation
        self._hosts = hosts
        # By site, when it last resumed, or its clock jumped.
        self.suspended_at: dict[int, float] = defaultdict(lambda: -math.inf)
        self.jumped_at: dict[int, float] = defaultdict(lambda: -math.inf)
        self._paused_at: dict[int, float] = {}
        self._series_lengths: dict[int, int] = defaultdict(int)
        self._resumed_at: dict[int, float] = defaultdict(lambda: -math.inf)
        simulation.links.outage_listeners.append(self._extend_series)
        self._changed_at = -math.inf
        # A scripted case adds the sites that it impairs by other means than the simulator's faults.
        self.faulty_sites: set[int] = set()

    def record_pause(self, site: int) -> None:
        self._paused_at[site] = self._simulation.loop.now
        self.record_change()

    def record_suspension(self, site: int) -> None:
        """Call this when `site` resumes. Without a pause before it, its clock has jumped."""
        now = self._simulation.loop.now
        if (paused_at := self._paused_at.pop(site, None)) is None:
            self.jumped_at[site] = paused_at = now
        self.suspended_at[site] = now
        self._extend_series(site, paused_at)

    def _extend_series(self, site: int, paused_at: float) -> None:
        """An outage of all links of `site` counts like a suspension."""
        now = self._simulation.loop.now
        duration_s, run_s = now - paused_at, paused_at - self._resumed_at[site]
        if duration_s < MIN_SUSPENSION_S or run_s > min(0.9 * duration_s, MAX_RUN_S):
            self._series_lengths[site] = 0
        self._series_lengths[site] += duration_s >= MIN_SUSPENSION_S
        self._resumed_at[site] = now

    def count_recent_suspensions(self, site: int) -> int:
        """Return the length of the series of suspensions that `site` is in."""
        is_current = self._simulation.loop.now - self._resumed_at[site] < MAX_RUN_S
        return self._series_lengths[site] * is_current

    def record_change(self, duration_s: float = 0.0) -> None:
        """Note a stop, a restart, an election or a fault, to which all sites have to adapt."""
        self._changed_at = max(self._changed_at, self._simulation.loop.now + duration_s)

    def is_recent(self, time: float) -> bool:
        return self._simulation.loop.now - time <= FAULT_MEMORY_S

    def get_stall_time(self, site: int) -> float:
        """Return when the process of `site`, or one of its links, last delayed messages.

        A lost frame, or a cut that leaves `site` another link, is no cause for a debt.
        """
        links, now = self._simulation.links, self._simulation.loop.now
        host, machine = self._hosts[site], self._simulation.machines[site]
        if host.backlog is not None or machine.cpu_delay_s or site in self.faulty_sites:
            return now
        outage_ended_at = min(now, links.outage_ended_at.get(site, -math.inf))
        _, delayed_at = links.delay_intervals.get(site, (-math.inf, -math.inf))
        return max(self.suspended_at[site], outage_ended_at, host.impaired_at, delayed_at)

    def may_advertise_slow_links(self, site: int) -> bool:
        """Return whether a measurement of delayed frames on a link of `site` can still be valid."""
        if (interval := self._simulation.links.delay_intervals.get(site)) is None:
            return False
        first_at, last_at = interval
        # A lifetime doubles only after it has passed, so it grows by at most the fault's duration.
        lifetime_s = min(RATE_LIFETIME_S + (last_at - first_at) / MIN_CLOCK_RATE, MAX_LIFETIME_S)
        return self._simulation.loop.now - last_at <= lifetime_s

    def get_own_fault_time(self, site: int) -> float:
        """Return when the process, links, disk or trainer of `site` last had a fault."""
        if self._simulation.machines[site].disk.is_full:
            return self._simulation.loop.now
        return max(self._get_shared_fault_time(site), self._hosts[site].trainer_hung_until)

    def get_any_fault_time(self) -> float:
        """Return when a fault last affected the other sites. One that stays absent has none."""
        times = (
            self._get_shared_fault_time(site)
            for site, host in self._hosts.items()
            if host.is_running and self._simulation.links.outage_ended_at.get(site, 0) < math.inf
        )
        return max([self._changed_at, *times])

    def _get_shared_fault_time(self, site: int) -> float:
        """Return when `site` last had a fault that can delay the visits of other sites too."""
        impaired_at = self._simulation.links.impaired_at.get(site, -math.inf)
        return max(self.get_stall_time(site), impaired_at, self._hosts[site].disk_slow_until)
