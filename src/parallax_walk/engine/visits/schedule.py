"""Who has a turn when, and when each site starts its visit, as of one entry."""

import dataclasses
import math
from collections.abc import Iterator
from functools import cached_property
from itertools import chain, islice

from parallax_walk.engine.context import Context
from parallax_walk.engine.pacing import get_pace
from parallax_walk.engine.visits.region_mixing import plan_run_limits, plan_tour_run_length
from parallax_walk.protocol.records import Entry, Record
from parallax_walk.walk import slowdowns
from parallax_walk.walk.bounds import get_max_start_age
from parallax_walk.walk.penalties import find_exclusions
from parallax_walk.walk.policies import get_distance, iterate_holders, repair_walk
from parallax_walk.walk.ready_sites import (
    count_overtaking_sites,
    get_next_round,
    iterate_candidates,
    list_sites,
    promote_site,
)
from parallax_walk.walk.state import Tour, WalkState, decode_walk_state
from parallax_walk.walk.sweep import create_site_mask
from parallax_walk.walk.tour import get_tour, plan_tours
from parallax_walk.walk.view import NetworkView

# A new walk starts at most this many visits at once, and doubles them with each turnaround.
MAX_INITIAL_DEPTH = 64
# The estimate of a typical visit has forgotten a slow first one after this many updates.
MIN_TIMED_VISIT_COUNT = 16
# Slow links count against their sites while at most this many, or this share, have them.
MIN_SLOW_SITE_LIMIT, SLOW_SITE_LIMIT_SHARE = 4, 0.1
# A site without a result lets others go first if its turnaround is at most this many rounds.
MAX_DEFERRED_ROUND_COUNT = 1.5
# From this depth on, a holder keeps its update until a successor has a result. That delays one of
# the visits that run at once.
MIN_HOLDING_DEPTH = 8
# Below it, the token goes to the tour's next site if none has a result. That site has started in
# time only if its previous turn, however late, was a few turnarounds ago.
MIN_REORDERING_ROUND_RATIO = 4
# A node that returns needs this long to rejoin, load its model and get its first weights.
START_UP_S = 15.0


class Schedule:
    """A site's *distance* is the number of turns before its own. The holder's is 0."""

    def __init__(self, context: Context, entry: Entry) -> None:
        self._context = context
        self.record = entry.record
        self.walk = decode_walk_state(entry.walk_state)
        self.pace = get_pace(context, entry)
        self._max_depth = context.manifest.training.get_lookahead_depth(self.record.update_count)
        self._topology_view = context.topology.get_view()
        # In this view, the sites that are off the route are not trainable.
        self.view = self._exclude_sites(self._topology_view, self.walk)
        self._distances: dict[int, int | None] = {}

    @property
    def turnaround_s(self) -> float:
        """The typical one, or 0 before the first update. See walk/slowdowns.py."""
        return (self.walk.typical_turnaround_ms or self.record.typical_visit_ms) / 1000

    @property
    def has_lookahead(self) -> bool:
        return self._max_depth > 0

    @cached_property
    def depth(self) -> int:
        """The manifest's depth, or less at first, for few members or after an overshoot.

        Pacing can make it 0.
        """
        record, training = self.record, self._context.manifest.training
        depth = training.get_lookahead_depth(record.update_count, record.depth_level)
        member_count = len(self._context.topology.static_view.members)
        ramp_depth = MAX_INITIAL_DEPTH + record.update_count
        return self.pace.limit_depth(min(depth, member_count - 1, ramp_depth))

    @property
    def max_start_age(self) -> int:
        """No visit starts on weights that will be older than this in its turn."""
        return get_max_start_age(self._max_depth)

    @cached_property
    def interval_s(self) -> float:
        """The expected time between updates."""
        return max(self.pace.interval_s, self.turnaround_s / (self.depth + 1))

    @property
    def round_ratio(self) -> float:
        """The length of a round in mean turnarounds."""
        return len(self.view.trainable) / (self.depth + 1)

    @cached_property
    def has_ready_notices(self) -> bool:
        """Whether the token learns which sites have a result."""
        context = self._context
        return (
            bool(self.depth and self.walk.tours)
            and context.manifest.walk.policy == "sweep"
            and context.topology.has_ready_notices()
        )

    @property
    def prefers_ready_sites(self) -> bool:
        """Whether sites with a result take their turns first, within their round."""
        return self.has_ready_notices and (
            self.depth >= MIN_HOLDING_DEPTH or self.round_ratio >= MIN_REORDERING_ROUND_RATIO
        )

    @cached_property
    def overdue_count(self) -> int:
        """The number of visits that have outlasted a turn, and that still count for the depth."""
        walk, trainable = self.walk, self.view.trainable
        sites = list_sites(walk.passed_sites & ~walk.ready_sites) if self.has_ready_notices else ()
        return sum(site in trainable and self._is_deferrable(walk, site) for site in sites)

    def is_current(self, record: Record) -> bool:
        """Return whether a new schedule for `record` would have the same holders."""
        old, view = self._topology_view, self._context.topology.get_view()
        if (
            view is not old
            and view.members is old.members
            and (view.trainable is old.trainable or view.trainable == old.trainable)
        ):
            # Most changes concern links, and the tour follows those of the manifest.
            self._topology_view = old = view
        return record.hash == self.record.hash and view is old

    def describe_exclusion(self, site: int) -> str | None:
        remaining_ms = self._find_exclusions(self._topology_view, self.walk).get(site)
        if remaining_ms is None:
            return None
        return (
            f"the site is off the route for {remaining_ms / 1000:.0f} s of the walk's time, or "
            "until its node restarts, because its turns delayed the token; see the visit_failed "
            "log event, check the machine's load, swap and disks, and check that its links reach "
            "their declared mbit_s and uplink_mbit_s"
        )

    def has_slow_links(self, site: int) -> bool:
        """Return whether `site` is one of a few such sites, which pass at once and are charged.

        Many point to a general overload, in which each pass would start one more visit.
        """
        get_rate, sites = self._context.topology.get_measured_rate, self._topology_view.reachable
        return get_rate(site) < math.inf and sum(get_rate(x) < math.inf for x in sites) <= max(
            MIN_SLOW_SITE_LIMIT, SLOW_SITE_LIMIT_SHARE * len(sites)
        )

    def list_upcoming(self, count: int) -> list[int]:
        """Return up to `count` sites by distance. Without lookahead, only the route is known."""
        policy, orders = self._context.manifest.walk.policy, self._context.tour_orders
        return list(islice(iterate_holders(self.walk, self.view, policy, orders), count))

    def get_distance(self, site: int) -> int | None:
        """Return None if `site` is not trainable, or has no turn within two rounds."""
        if site not in self._distances:
            policy, orders = self._context.manifest.walk.policy, self._context.tour_orders
            self._distances[site] = get_distance(self.walk, self.view, policy, orders, site)
        return self._distances[site]

    def get_tour_index(self, site: int) -> int:
        """Return the index of `site` on the tour of its next turn, or 0 if it is on none."""
        walk = self.walk
        if not walk.tours or self._context.manifest.walk.policy != "sweep":
            return 0
        tour = get_tour(walk, get_next_round(walk, site))
        return self._context.tour_orders.get_order(tour).indexes.get(site, 0)

    def get_start_distance(self, site: int) -> int:
        """Return the distance of `site` in the record on whose weights it should train."""
        depth = self.depth - min(self.overdue_count, self.depth // 2)
        return slowdowns.get_start_distance(self.walk, site, depth, len(self.view.trainable))

    def list_ready_successors(self, count: int) -> list[int]:
        """Return up to `count` sites with a result, in the order of their coming turns."""
        return list(islice(self._iterate_candidates(self.walk, self.walk.ready_sites, 1), count))

    def list_predecessors(self, site: int, count: int) -> list[int]:
        """Return up to `count` trainable sites before `site` on the tour of its next turn."""
        tour = get_tour(self.walk, get_next_round(self.walk, site))
        sites = self._context.tour_orders.get_order(tour).iterate_predecessors(site)
        return list(islice(filter(self.view.trainable.__contains__, sites), count))

    def may_await_results(self, site: int) -> bool:
        """Return whether the holder `site` keeps the token for as long as no site has a result."""
        is_deep = self.has_ready_notices and self.depth >= MIN_HOLDING_DEPTH
        return is_deep and self._is_deferrable(self.walk, site)

    def is_successor_undecided(self, walk: WalkState) -> bool:
        """Return whether the holder of `walk` has a choice of successors, and none has a result."""
        if not self.prefers_ready_sites or self._choose_holder(walk, 1) is not None:
            return False
        return len(list(islice(self._iterate_candidates(walk, -1, 1), 2))) > 1

    def plan_walk(self, walk: WalkState, view: NetworkView, ends_turn: bool) -> WalkState | None:
        """Return the walk of a child that has the penalties of `walk`, or None to wait."""
        context, parent, manifest = self._context, self.record, self._context.manifest
        view, policy = self._exclude_sites(view, walk), manifest.walk.policy
        limits, orders = None, None
        tours: tuple[Tour, ...] = ()
        if self.has_lookahead:
            orders, length = context.tour_orders, self._plan_run_length(walk)
            # Each step of the baseline policies is drawn anew from the one seed.
            if policy == "sweep" or not (tours := walk.tours):
                tours = plan_tours(walk, len(manifest.sites), length, 2 * self.depth, parent.hash)
        else:
            limits = plan_run_limits(manifest, view, walk, parent)
        planned = walk.planned | self._find_late_sites(walk, view)
        walk, size = dataclasses.replace(walk, tours=tours, planned=planned), parent.diff_size
        child = repair_walk(
            walk, view, context.site, policy, size, parent.hash, ends_turn, limits, orders
        )
        if child is None:
            return None
        mask = create_site_mask(view.trainable) if self.has_ready_notices else 0
        if ends_turn and walk.route:
            mask &= ~(1 << walk.route[0])
        child = dataclasses.replace(
            child, ready_sites=walk.ready_sites & mask, passed_sites=walk.passed_sites & mask
        )
        if not (child.ready_sites and self.prefers_ready_sites):
            return child
        holder = self._choose_holder(child, 0, view)
        return child if holder is None else promote_site(child, holder)

    def _find_late_sites(self, walk: WalkState, view: NetworkView) -> int:
        """Return the mask of the absent sites that could have no result before the round ends.

        They join the next round. Otherwise all results of that round would wait for their passes.
        """
        is_sweep = self._context.manifest.walk.policy == "sweep"
        has_begun = bool(walk.route) and walk.route_rounds[-1] == walk.round
        if not (is_sweep and self.depth and has_begun and view.has_majority):
            return 0
        pending_count = (create_site_mask(view.trainable) & ~walk.planned).bit_count()
        if (len(walk.route) + pending_count) * self.interval_s > START_UP_S + self.turnaround_s:
            return 0
        known = self._context.topology.advertisements
        return sum(
            1 << site
            for site in view.members - view.durable
            if site not in view.reachable or known[site].is_catching_up
        )

    def _choose_holder(
        self, walk: WalkState, route_index: int, view: NetworkView | None = None
    ) -> int | None:
        """Return the site for the turn `route_index`, or None if any candidate may finish first."""
        first = next(self._iterate_candidates(walk, -1, route_index, view), None)
        if first is None:
            return None
        orders, trainable = self._context.tour_orders, create_site_mask(self.view.trainable)
        # The holder's successor on the tour is mostly one link away, and a deferred site several.
        order = orders.get_order(get_tour(walk, get_next_round(walk, first)))
        successor = next(order.iterate_pending(trainable, self.walk.route[0]), first)
        if first == successor and walk.ready_sites >> first & 1:
            return first
        max_count = slowdowns.MAX_PROTECTED_SLOWDOWN * (self.depth + 1)
        if not (walk.ready_sites >> first & 1 or self._is_deferrable(walk, first)) or (
            count_overtaking_sites(walk, orders, trainable, first) >= max_count
        ):
            return first
        masks = walk.ready_sites & 1 << successor, walk.ready_sites
        sites = (self._iterate_candidates(walk, mask, route_index, view) for mask in masks if mask)
        return next(chain.from_iterable(sites), None)

    def _iterate_candidates(
        self, walk: WalkState, selected: int, route_index: int, view: NetworkView | None = None
    ) -> Iterator[int]:
        trainable = create_site_mask((view or self.view).trainable)
        return iterate_candidates(walk, self._context.tour_orders, trainable, selected, route_index)

    def _is_deferrable(self, walk: WalkState, site: int) -> bool:
        """A deferred visit counts for the depth, so a hung site or a very slow one passes."""
        max_slowdown = min(
            MAX_DEFERRED_ROUND_COUNT * self.round_ratio,
            slowdowns.MAX_PROTECTED_SLOWDOWN * slowdowns.LEVEL_TOLERANCE,
        )
        return slowdowns.get_slowdown(walk, site) <= max_slowdown and not self.has_slow_links(site)

    def _plan_run_length(self, walk: WalkState) -> float:
        """Return the run length for the middle of the next round.

        It ignores the initial depth and the turnaround, which change quickly at the start and
        under load. A new tour would then shorten the runs, and slow the token further.
        """
        context, record = self._context, self.record
        count = len(context.topology.static_view.members)
        remaining_count = max(0, count - walk.planned.bit_count()) if walk.tours else 0
        step = record.update_count + remaining_count + count // 2
        depth = context.manifest.training.get_lookahead_depth(step, record.depth_level)
        depth = self.pace.limit_depth(min(depth, count - 1))
        is_timed = record.update_count >= MIN_TIMED_VISIT_COUNT
        interval_s = max(
            self.pace.interval_s, is_timed * record.typical_visit_ms / 1000 / (depth + 1)
        )
        return plan_tour_run_length(context.manifest, context.tour_orders, step, depth, interval_s)

    def _find_exclusions(self, view: NetworkView, walk: WalkState) -> dict[int, int]:
        is_running = self._context.topology.is_running
        return find_exclusions(walk, view.trainable, is_running, self.record.walk_time_ms)

    def _exclude_sites(self, view: NetworkView, walk: WalkState) -> NetworkView:
        exclusions = self._find_exclusions(view, walk)
        if not exclusions:
            return view
        return dataclasses.replace(view, trainable=view.trainable.difference(exclusions))
