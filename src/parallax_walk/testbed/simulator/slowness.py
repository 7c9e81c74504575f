"""Checks that every series of passes, debt and high age has a cause outside the engine."""

import math
import statistics
from collections import defaultdict
from collections.abc import Mapping

from parallax_walk.protocol.records import Entry, Holder, Kind, Record
from parallax_walk.testbed.checks.checker import check_median_age, get_age_ratio
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.host import SimulatedHost
from parallax_walk.testbed.simulator.world import World
from parallax_walk.walk.state import decode_walk_state

# The limits of docs/walk.md. They are not imported, so that a change of the engine's is noticed.
MAX_PASS_COUNT, MAX_SLOWDOWN = 3, 8
# The least delay that can be charged without a suspension, on a clock of twice the speed.
MIN_DELAY_S = 0.75 / 2
# A fault explains passes and late handoffs for this long after it has ended.
FAULT_MEMORY_S = 30.0
# A measured rate lasts 120 s, on a clock that can be 30% slow.
RATE_LIFETIME_S = 175.0
AGE_WINDOW_SIZE = 100


class SlownessChecker:
    def __init__(self, simulation: World, hosts: Mapping[int, SimulatedHost]) -> None:
        self._simulation = simulation
        self._hosts = hosts
        # By record hash, when the turn after it began, and when each debt is paid.
        self._proposals: dict[bytes, tuple[float, dict[Holder, int]]] = {}
        self._manifest_serials: dict[bytes, int] = {}
        self._suspended_at: dict[int, float] = {}
        self._fault_at, self._min_train_s = -math.inf, math.inf
        # By boot id, whether each pass since the last other turn had a cause.
        self._passes: dict[int, list[bool]] = defaultdict(list)
        self._age_ratios: list[float] = []
        # A scripted case sets this if it drops messages by other means than the links' faults.
        self.has_hidden_fault = False

    def record_suspension(self, site: int) -> None:
        self._suspended_at[site] = self._fault_at = self._simulation.loop.now

    def check_entry(self, entry: Entry) -> None:
        """Call this when the author has created `entry`."""
        record, host = entry.record, self._hosts[entry.record.author]
        if record.visit is not None:
            self._min_train_s = min(self._min_train_s, record.visit.train_s)
        self._manifest_serials[record.hash] = record.manifest_serial
        self._check_debts(entry)
        if record.kind is Kind.REGENERATE:
            self._fault_at = self._simulation.loop.now
        elif record.kind is Kind.PASS:
            passes = self._passes[host.boot_id]
            passes.append(any(passes[-1:]) or self._may_be_late(host.site))
            if len(passes) > MAX_PASS_COUNT and not passes[-1]:
                raise ViolationError(f"P5: the healthy site {host.site} passed {len(passes)} times")
        elif record.kind in (Kind.UPDATE, Kind.SKIP):
            self._passes.pop(host.boot_id, None)
        if (ratio := get_age_ratio(record, host.engine.context.manifest)) is not None:
            self._age_ratios.append(ratio)
        if len(self._age_ratios) == AGE_WINDOW_SIZE:
            for violation in check_median_age(self._age_ratios):
                raise ViolationError(violation)
            self._age_ratios.clear()

    def _check_debts(self, entry: Entry) -> None:
        record, now = entry.record, self._simulation.loop.now
        penalties = decode_walk_state(entry.walk_state).penalties
        own_debts = {item.holder: item.paid_at_ms for item in penalties}
        proposed_at, debts = self._proposals.get(record.parent_hash, (now, own_debts))
        # A turn continues after a record for a reservation.
        started_at = proposed_at if record.kind is Kind.MEMBERSHIP else now
        self._proposals[record.hash] = started_at, own_debts
        if record.kind is Kind.REGENERATE:
            return
        for holder, paid_at_ms, _ in penalties:
            if paid_at_ms != debts.get(holder) and not (
                self._has_stalled(holder.site)
                or self._has_delayed_links(holder.site)
                or self._was_delayed(record, proposed_at)
            ):
                raise ViolationError(
                    f"P5: slot {record.slot} charges site {holder.site} without a delay"
                )

    def _has_stalled(self, site: int) -> bool:
        outage_ended_at = self._simulation.links.outage_ended_at.get(site, -math.inf)
        stalled_at = max(self._suspended_at.get(site, -math.inf), outage_ended_at)
        return self._simulation.loop.now - stalled_at <= FAULT_MEMORY_S or any(
            min(end.bytes_per_s, end.peer.bytes_per_s) < end.declared_bytes_per_s
            for end in self._simulation.links.endpoints[site].values()
        )

    def _has_delayed_links(self, site: int) -> bool:
        """Frames that a fault delays arrive like those of a slow link, and are measured as such."""
        rate = self._hosts[site].engine.context.topology.get_measured_rate(site)
        delayed_at = self._simulation.links.delayed_at.get(site, -math.inf)
        return rate < math.inf and self._simulation.loop.now - delayed_at <= RATE_LIFETIME_S

    def _was_delayed(self, record: Record, turn_started_at: float) -> bool:
        """Return whether a sequential turn took longer than a tolerable training."""
        simulation = self._simulation
        # The turn began under the parent's manifest, whatever its site has installed since.
        serial = self._manifest_serials.get(record.parent_hash, record.manifest_serial)
        training = next(x.training for x in simulation.manifests.values() if x.serial == serial)
        if training.get_lookahead_depth(record.update_count - (record.visit is not None)):
            return False
        free_s = MAX_SLOWDOWN * self._min_train_s
        train_s = min(record.visit.train_s, free_s) if record.visit else 0.0
        train_s /= simulation.machines[record.author].clock_rate
        return simulation.loop.now - turn_started_at - train_s > MIN_DELAY_S

    def _may_be_late(self, site: int) -> bool:
        simulation, now = self._simulation, self._simulation.loop.now
        median_s = statistics.median(map(simulation.get_visit_s, self._hosts))
        endpoints = [end for ends in simulation.links.endpoints for end in ends.values()]
        if any(
            not host.is_running or host.backlog is not None or host.disk_slow_until > now - 1
            for host in self._hosts.values()
        ) or any(end.cut_count or end.bytes_per_s < end.declared_bytes_per_s for end in endpoints):
            self._fault_at = now
        min_rate = min((end.declared_bytes_per_s for end in endpoints), default=math.inf)
        return (
            self.has_hidden_fault
            or now - self._fault_at <= FAULT_MEMORY_S
            or simulation.machines[site].is_trainer_hung
            or simulation.get_visit_s(site) > MAX_SLOWDOWN * median_s
            # A declared link may be too slow for the transfers of a round.
            or len(self._hosts) * simulation.schedule.parameter_count / min_rate > median_s
            or any(
                fault.at_s <= now
                and (
                    fault.duration_s is None
                    or now <= simulation.schedule.scenario.duration_s + FAULT_MEMORY_S
                )
                for fault in simulation.schedule.faults
            )
        )
