"""Computes from each site's own faults for how long the walk may leave it out."""

import math
from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from parallax_walk.protocol.records import Entry, Holder, Kind, Record
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.fault_times import FaultTimes
from parallax_walk.testbed.simulator.host import SimulatedHost
from parallax_walk.testbed.simulator.world import World
from parallax_walk.walk.state import decode_walk_state

# The limits of docs/walk.md. They are not imported, so that a change of the engine's is noticed.
DEBT_FACTOR, MAX_SLOWDOWN = 32, 8
MAX_UNCERTAIN_DELAY_S, FREE_DELAY_S = 4.0, 5.0
FIRST_EXCLUSION_S, MAX_EXCLUSION_S = 60.0, 600.0
# The least delay that can be charged without a suspension, on a clock of twice the speed.
MIN_DELAY_S = 0.75 / 2
# Records state their times in milliseconds.
ROUNDING_S = 0.05


class _Allowance(NamedTuple):
    """The latest walk times, in seconds, at which a debt may be paid and its exclusion end."""

    paid_at: float = -math.inf
    excluded_until: float = -math.inf
    # The part of that which delays in its own visits allow, whatever has become of their cause.
    visit_until: float = -math.inf
    # The same for delays that recur in turn after turn, although it advertises no fault.
    repetition_until: float = -math.inf
    # Whether it has been suspended repeatedly since its last charge.
    has_stalled: bool = False


class _Turn(NamedTuple):
    started_at: float
    manifest_serial: int


class ExclusionChecker:
    def __init__(
        self, simulation: World, hosts: Mapping[int, SimulatedHost], faults: FaultTimes
    ) -> None:
        self._simulation = simulation
        self._hosts = hosts
        self._faults = faults
        # By record hash, the turn after it.
        self._turns: dict[bytes, _Turn] = {}
        self._allowances: dict[Holder, _Allowance] = defaultdict(_Allowance)
        # Each debt that a record has stated. A new one is a charge.
        self._debts: set[tuple[Holder, int]] = set()
        self._min_train_s = math.inf

    def list_excluded_sites(self, entry: Entry) -> set[int]:
        """Return the sites that the new `entry` leaves out. Raise unless their faults allow it."""
        record, turn, sites = entry.record, self._turns.get(entry.record.parent_hash), set()
        if record.visit is not None:
            self._min_train_s = min(self._min_train_s, record.visit.train_s)
        for holder, paid_at_ms, until_ms in decode_walk_state(entry.walk_state).penalties:
            if (holder, paid_at_ms) not in self._debts:
                self._debts.add((holder, paid_at_ms))
                self._add_charge(holder, record, turn)
            remaining_s = (until_ms - record.walk_time_ms) / 1000
            if remaining_s > 0 and self._hosts[holder.site].boot_id == holder.boot_id:
                sites.add(holder.site)
                allowed_s = self._get_allowed_end(holder, record) - record.walk_time_ms / 1000
                if remaining_s > allowed_s + ROUNDING_S:
                    raise ViolationError(
                        f"P5: site {holder.site} is excluded for {remaining_s:.0f} s in slot "
                        f"{record.slot}, and its own faults allow {max(0, allowed_s):.0f} s"
                    )
        # A turn continues after a record for a reservation.
        now = self._simulation.loop.now
        started_at = turn.started_at if turn and record.kind is Kind.MEMBERSHIP else now
        self._turns[record.hash] = _Turn(started_at, record.manifest_serial)
        return sites

    def _get_allowed_end(self, holder: Holder, record: Record) -> float:
        """An exclusion for an advertised fault ends when the advertisement has to."""
        faults, allowance = self._faults, self._allowances[holder]
        # The advertisement of the second suspension has reached every holder by the third.
        if record.kind is Kind.UPDATE and faults.count_recent_suspensions(holder.site) >= 3:
            self._allowances[holder] = allowance._replace(has_stalled=True)
        has_fault = faults.is_recent(faults.get_own_fault_time(holder.site))
        if has_fault or faults.may_advertise_slow_links(holder.site):
            return allowance.excluded_until
        if allowance.has_stalled:
            return allowance.visit_until
        return max(allowance.visit_until, allowance.repetition_until)

    def _add_charge(self, holder: Holder, record: Record, turn: _Turn | None) -> None:
        """Apply the documented rule to the longest delay that the turn can have had."""
        faults, site, now_s = self._faults, holder.site, record.walk_time_ms / 1000
        has_stalled, previous = (
            faults.is_recent(faults.get_stall_time(site)),
            self._allowances[holder],
        )
        delay_s = self._get_max_delay_s(site, record, turn, has_stalled)
        debt_s = min(DEBT_FACTOR * delay_s + max(0.0, previous.paid_at - now_s), MAX_EXCLUSION_S)
        is_repeated = has_stalled or previous.paid_at > now_s
        exclusion_s = max(is_repeated * debt_s, (delay_s > FREE_DELAY_S) * FIRST_EXCLUSION_S)
        has_slow_visit = site == record.author and self._is_visit_slow(record)
        has_fault = faults.is_recent(faults.get_own_fault_time(site))
        if not (has_slow_visit or has_fault or self._has_only_slow_links(site)):
            exclusion_s = 0.0
        excluded_until = max(previous.excluded_until, now_s + exclusion_s)
        visit_until = previous.visit_until
        has_visit_fault = has_slow_visit or faults.is_recent(self._hosts[site].trainer_hung_until)
        is_stable = faults.count_recent_suspensions(site) < 2
        is_chargeable = previous.paid_at > now_s or delay_s > MAX_UNCERTAIN_DELAY_S + FREE_DELAY_S
        if site == record.author and (has_visit_fault or (is_stable and is_chargeable)):
            visit_until = excluded_until
        # With lookahead, only a regeneration charges a site that advertises no fault.
        is_unexplained = (
            record.kind is Kind.REGENERATE or not turn or self._was_delayed(record, turn)
        )
        has_recurred = is_unexplained and previous.paid_at > now_s
        repetition_until = excluded_until if has_recurred else previous.repetition_until
        paid_at = now_s + (1 + is_repeated) * debt_s
        self._allowances[holder] = _Allowance(
            paid_at, excluded_until, visit_until, repetition_until
        )

    def _get_max_delay_s(
        self, site: int, record: Record, turn: _Turn | None, has_stalled: bool
    ) -> float:
        """`turn` is None after a replacement or a recovery, which no holder proposes."""
        if record.kind is Kind.REGENERATE:
            return MAX_UNCERTAIN_DELAY_S
        if turn is None:
            is_own_visit = site == record.author and record.kind is not Kind.MEMBERSHIP
            return math.inf if is_own_visit else MAX_UNCERTAIN_DELAY_S
        turn_s = self._simulation.loop.now - turn.started_at
        turn_s *= self._simulation.machines[record.author].clock_rate
        if site == record.author and self._faults.jumped_at[site] >= turn.started_at:
            return math.inf
        if has_stalled:
            return MAX_UNCERTAIN_DELAY_S + (turn_s if site == record.author else 0.0)
        if self._was_delayed(record, turn):
            return turn_s
        raise ViolationError(f"P5: slot {record.slot} charges site {site} without a delay")

    def _has_only_slow_links(self, site: int) -> bool:
        """Return whether the fastest declared link needs a chargeable time for the weights."""
        endpoints = self._simulation.links.endpoints[site].values()
        rate = max((end.declared_bytes_per_s for end in endpoints), default=math.inf)
        return self._simulation.schedule.parameter_count / rate > MIN_DELAY_S

    def _is_visit_slow(self, record: Record) -> bool:
        return record.visit is not None and record.visit.train_s > MAX_SLOWDOWN * self._min_train_s

    def _was_delayed(self, record: Record, turn: _Turn) -> bool:
        """Return whether a sequential turn took longer than a tolerable training."""
        simulation = self._simulation
        # The turn began under the parent's manifest, whatever its site has installed since.
        serial = turn.manifest_serial
        training = next(x.training for x in simulation.manifests.values() if x.serial == serial)
        if training.get_lookahead_depth(record.update_count - (record.visit is not None)):
            return False
        free_s = MAX_SLOWDOWN * self._min_train_s
        train_s = min(record.visit.train_s, free_s) if record.visit else 0.0
        train_s /= simulation.machines[record.author].clock_rate
        return simulation.loop.now - turn.started_at - train_s > MIN_DELAY_S
