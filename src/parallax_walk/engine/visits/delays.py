"""Measuring for how long a turn has delayed the token, and deciding which site that counts for."""

import math

from parallax_walk.engine.context import Context
from parallax_walk.engine.routing.network import CONTROL_SIZE
from parallax_walk.engine.visits.schedule import Schedule
from parallax_walk.walk.bounds import get_max_excluded_turns
from parallax_walk.walk.penalties import MAX_UNCERTAIN_DELAY_MS, charge_delay, end_exclusions
from parallax_walk.walk.slowdowns import LEVEL_TOLERANCE, MAX_PROTECTED_SLOWDOWN
from parallax_walk.walk.state import WalkState

# A delay counts if it exceeds this and a typical turnaround. That of an unstable site counts if it
# exceeds the time between updates.
MIN_DELAY_S = 0.75


def limit_exclusions(context: Context, walk: WalkState, slot: int, now_ms: int) -> WalkState:
    """Return `walk` for the record in `slot`, after all charges of that record."""
    topology, known = context.topology, context.topology.advertisements

    def has_fault(site: int) -> bool:
        item = known.get(site)
        return item is not None and (
            item.is_unstable
            or item.has_slow_disk
            # A link that only this end finds congested may lead to a suspended neighbor.
            or any(
                other in known and site in known[other].congested_neighbors
                for other in item.congested_neighbors
            )
            or topology.get_measured_rate(site) < math.inf
        )

    max_slot_count = get_max_excluded_turns(len(topology.static_view.members))
    return end_exclusions(walk, slot, now_ms, max_slot_count, has_fault)


class DelayMeter:
    """`handoff_s` is the time by which the token arrived later than its record states."""

    def __init__(self, context: Context, schedule: Schedule, handoff_s: float) -> None:
        self._context = context
        self._schedule = schedule
        # By site, the seconds of the handoff and of the wait for weights that point to its links.
        self._handoff_s: dict[int, float] = {}
        self._waits_s = dict.fromkeys((context.site, schedule.record.author), 0.0)
        self._waited_at: float | None = None
        self._visit_delay_s, self._polled_at = 0.0, context.get_time()
        # The time for which the visit has waited for a witness round, which other sites decide.
        self.excused_s = 0.0
        advertisements = context.topology.advertisements
        if context.suspensions.is_unstable:
            # The earlier records do not time the handoff. With lookahead the site has seen none,
            # and without, they may include its last uncharged delay as a lag of the walk's clock.
            handoff_s = max(handoff_s, context.suspensions.get_message_delay_s())
        for site in (context.site, schedule.record.author):
            if site in advertisements and advertisements[site].is_unstable:
                self._handoff_s[site] = handoff_s
                break
        has_evidence = context.network.throughput.has_recent_evidence()
        if schedule.has_lookahead and has_evidence and schedule.has_slow_links(context.site):
            # The token crosses these links twice.
            transfer_s = 2 * CONTROL_SIZE / context.topology.get_measured_rate(context.site)
            self._handoff_s[context.site] = max(self._handoff_s.get(context.site, 0.0), transfer_s)

    def record_wait(self, is_parent_committed: bool) -> None:
        """Call this in each poll that waits for the parent's weights, and when they have come.

        Until a quorum of acceptors has them, the wait points to their author. The larger part
        decides for which site the whole counts.
        """
        context, now = self._context, self._context.get_time()
        if self._waited_at is not None:
            site = context.site if is_parent_committed else self._schedule.record.author
            self._waits_s[site] += now - self._waited_at
        self._waited_at = now

    def record_poll(self, is_waiting_for_witnesses: bool) -> None:
        now = self._context.get_time()
        self.excused_s += is_waiting_for_witnesses * (now - self._polled_at)
        self._polled_at = now

    def record_visit(self, duration_s: float, train_s: float) -> None:
        """`train_s` is 0 for a failed visit. A machine that is merely slow is not charged."""
        typical_s, previous = self._schedule.turnaround_s or train_s, self._schedule.record.visit
        # The median follows slowly when all visits become longer.
        typical_s = max(typical_s, previous.train_s / MAX_PROTECTED_SLOWDOWN if previous else 0.0)
        free_s = min(train_s, MAX_PROTECTED_SLOWDOWN * LEVEL_TOLERANCE * typical_s)
        self._visit_delay_s = duration_s - free_s - self.excused_s

    def charge_delays(self, walk: WalkState, now_ms: int, has_failed: bool) -> WalkState:
        """Transfers at the rates that the manifest declares are no delay."""
        context, diff_size = self._context, self._schedule.record.diff_size
        slower_site = max(self._waits_s, key=self._waits_s.__getitem__)
        for site in sorted(self._waits_s.keys() & context.topology.get_view().reachable):
            rate = context.network.get_declared_path_rate(site)
            link_s = self._handoff_s.get(site, 0.0) - (context.snapshot_size + 2 * diff_size) / rate
            if site == slower_site and not context.network.throughput.has_new_single_link():
                link_s += sum(self._waits_s.values())
            delay_s = min(max(0.0, link_s), MAX_UNCERTAIN_DELAY_MS / 1000)
            visit_s = max(0.0, self._visit_delay_s - diff_size / rate) * (site == context.site)
            delay_s += visit_s
            is_unstable = site in self._handoff_s
            schedule = self._schedule
            min_delay_s = max(MIN_DELAY_S, schedule.turnaround_s)
            if delay_s > (
                schedule.turnaround_s / (schedule.depth + 1) if is_unstable else min_delay_s
            ):
                holder, delay_ms = context.topology.get_holder(site), round(1000 * delay_s)
                # A suspension lengthens a visit too, and that exclusion ends with its cause.
                is_uncertain = visit_s <= min_delay_s or (is_unstable and not has_failed)
                walk = charge_delay(
                    walk, holder, delay_ms, now_ms, has_failed, is_unstable, is_uncertain
                )
        return limit_exclusions(context, walk, self._schedule.record.slot + 1, now_ms)
