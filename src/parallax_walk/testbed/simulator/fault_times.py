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


class FaultTimes:
    def __init__(self, simulation: World, hosts: Mapping[int, SimulatedHost]) -> None:
        self._simulation = simulation
        self._hosts = hosts
        # By site, when it last resumed, or its clock jumped.
        self.suspended_at: dict[int, float] = defaultdict(lambda: -math.inf)
        self.jumped_at: dict[int, float] = defaultdict(lambda: -math.inf)
        self._paused_at: dict[int, float] = {}
        self._series_lengths: dict[int, int] = defaultdict(int)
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
        duration_s, run_s = now - paused_at, paused_at - self.suspended_at[site]
        if duration_s < MIN_SUSPENSION_S or run_s > min(0.9 * duration_s, MAX_RUN_S):
            self._series_lengths[site] = 0
        self._series_lengths[site] += duration_s >= MIN_SUSPENSION_S
        self.suspended_at[site] = now

    def count_recent_suspensions(self, site: int) -> int:
        """Return the length of the series of suspensions that `site` is in."""
        is_current = self._simulation.loop.now - self.suspended_at[site] < MAX_RUN_S
        return self._series_lengths[site] * is_current

    def record_change(self, duration_s: float = 0.0) -> None:
        """Note a stop, a restart, an election or an order, to which all sites have to adapt."""
        self._changed_at = max(self._changed_at, self._simulation.loop.now + duration_s)

    def is_recent(self, time: float) -> bool:
        return self._simulation.loop.now - time <= FAULT_MEMORY_S

    def get_stall_time(self, site: int) -> float:
        """Return when the process of `site`, or one of its links, last held up messages."""
        links, now = self._simulation.links, self._simulation.loop.now
        host, machine = self._hosts[site], self._simulation.machines[site]
        if host.backlog is not None or machine.cpu_delay_s or site in self.faulty_sites:
            return now
        outage_ended_at = min(now, links.outage_ended_at.get(site, -math.inf))
        impaired_at = max(host.impaired_at, links.impaired_at.get(site, -math.inf))
        return max(self.suspended_at[site], outage_ended_at, impaired_at)

    def get_own_fault_time(self, site: int) -> float:
        """Return when the process, links, disk or trainer of `site` last had a fault."""
        host, machine = self._hosts[site], self._simulation.machines[site]
        if machine.disk.is_full:
            return self._simulation.loop.now
        return max(self.get_stall_time(site), host.disk_slow_until, host.trainer_hung_until)

    def get_any_fault_time(self) -> float:
        """Return when a fault last affected the other sites. One that stays absent has none."""
        times = (
            max(self.get_stall_time(site), host.disk_slow_until)
            for site, host in self._hosts.items()
            if host.is_running and self._simulation.links.outage_ended_at.get(site, 0) < math.inf
        )
        return max([self._changed_at, *times])
