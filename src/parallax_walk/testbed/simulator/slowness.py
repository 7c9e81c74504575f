"""Checks that every series of passes and every high age has a cause outside the engine."""

import math
import statistics
from collections import defaultdict, deque
from collections.abc import Mapping

from parallax_walk.protocol.records import Kind, Record
from parallax_walk.testbed.checks.checker import check_median_age, get_age_ratio
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.exclusions import MAX_SLOWDOWN
from parallax_walk.testbed.simulator.fault_times import FAULT_MEMORY_S, FaultTimes
from parallax_walk.testbed.simulator.history import get_required_vote_count
from parallax_walk.testbed.simulator.host import SimulatedHost
from parallax_walk.testbed.simulator.thresholds import get_max_wait_turns
from parallax_walk.testbed.simulator.world import World

# The limits of docs/walk.md. They are not imported, so that a change of the engine's is noticed.
MAX_PASS_COUNT = 3
# The planned and the actual age at a typical site, as multiples of the depth.
MAX_PLANNED_AGE_RATIO, MAX_AGE_RATIO = 4, 12
# A site that was slow starts early for at most this many updates.
SLOWDOWN_MEMORY_UPDATE_COUNT = 9
# A visit's weights and its diff cross about this many links in all.
TURNAROUND_LINK_COUNT = 8
AGE_WINDOW_SIZE = 100


class SlownessChecker:
    def __init__(
        self, simulation: World, hosts: Mapping[int, SimulatedHost], faults: FaultTimes
    ) -> None:
        self._simulation = simulation
        self._hosts = hosts
        self._faults = faults
        # By boot id, the consecutive passes without a cause.
        self._pass_counts: dict[int, int] = defaultdict(int)
        # By site, the time of each recent update, and how long its visits then took.
        self._updates: dict[int, deque[tuple[float, float]]] = defaultdict(
            lambda: deque([(-math.inf, math.inf)], SLOWDOWN_MEMORY_UPDATE_COUNT)
        )
        self._age_ratios: list[float] = []
        # A scripted case sets this if it drops messages by other means than the links' faults.
        self.has_hidden_fault = False

    def check_record(self, record: Record) -> None:
        """Call this when the author has created `record`."""
        host = self._hosts[record.author]
        if record.kind is Kind.PASS and not self._may_be_late(host.site):
            self._pass_counts[host.boot_id] += 1
            if (count := self._pass_counts[host.boot_id]) > MAX_PASS_COUNT:
                raise ViolationError(f"P5: the healthy site {host.site} passed {count} times")
        elif record.kind in (Kind.UPDATE, Kind.SKIP):
            self._pass_counts.pop(host.boot_id, None)
        if (ratio := get_age_ratio(record, host.engine.context.manifest)) is not None:
            self._age_ratios.append(ratio)
            self._check_age(record, host)
        if len(self._age_ratios) == AGE_WINDOW_SIZE:
            for violation in check_median_age(self._age_ratios):
                raise ViolationError(violation)
            self._age_ratios.clear()

    def _check_age(self, record: Record, host: SimulatedHost) -> None:
        """Only a site that is slow, or was so, may exceed the ages of a typical one."""
        assert record.visit is not None and record.visit.ancestor is not None
        ancestor = record.visit.ancestor
        depth = host.engine.context.manifest.training.get_lookahead_depth(record.update_count - 1)
        age, updates = record.step - 1 - ancestor.step, self._updates[host.site]
        pass_age = ancestor.pass_count * get_max_wait_turns(len(self._hosts))
        excess = max(ancestor.max_age / MAX_PLANNED_AGE_RATIO, (age - pass_age) / MAX_AGE_RATIO)
        if (
            excess > depth
            and excess > depth * self._get_slowdown(host.site)
            and self._get_fault_time(host.site) + FAULT_MEMORY_S <= updates[0][0]
        ):
            raise ViolationError(
                f"P2: the healthy site {host.site} has an age of {age} with max_age "
                f"{ancestor.max_age} in slot {record.slot}, at lookahead depth {depth}"
            )
        updates.append((self._simulation.loop.now, self._simulation.get_visit_s(host.site)))

    def _may_be_late(self, site: int) -> bool:
        return (
            self._faults.is_recent(self._get_fault_time(site))
            or self._simulation.get_visit_s(site) > MAX_SLOWDOWN * self._get_median_visit_s()
            or self._has_slow_paths(site, self._get_median_visit_s())
        )

    def _get_fault_time(self, site: int) -> float:
        """A visit depends on the sites that send its weights and take its diff."""
        if self.has_hidden_fault:
            return self._simulation.loop.now
        return max(self._faults.get_own_fault_time(site), self._faults.get_any_fault_time())

    def _get_slowdown(self, site: int) -> float:
        """Return the longest turnaround of `site` at the declared rates, in median visits."""
        simulation = self._simulation
        # The walk's own median follows slowly when all visits become longer.
        median_s = min(
            [self._get_median_visit_s(), *(visit_s for _, visit_s in self._updates[site])]
        )
        if self._has_slow_paths(site, median_s):
            return math.inf
        endpoints = [end for ends in simulation.links.endpoints for end in ends.values()]
        delay_s = TURNAROUND_LINK_COUNT * max((end.delay_s for end in endpoints), default=0.0)
        return (simulation.get_visit_s(site) + delay_s) / median_s

    def _get_median_visit_s(self) -> float:
        return statistics.median(map(self._simulation.get_visit_s, self._hosts))

    def _has_slow_paths(self, site: int, visit_s: float) -> bool:
        """Return whether the best paths to a quorum need over `visit_s` for a round's diffs."""
        acceptors = self._hosts[site].engine.replica.anchor.child_acceptors
        count = get_required_vote_count(acceptors)
        rate = self._simulation.links.get_widest_rate(site, dict(acceptors).keys(), count)
        return len(self._hosts) * self._simulation.schedule.parameter_count > rate * visit_s
