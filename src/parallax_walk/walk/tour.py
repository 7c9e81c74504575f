"""The order of turns under lookahead, which any site computes from the manifest and a seed.

The walk state marks who has had a turn in the round, so sites that disagree on a tour lose only
time. journal/tour.md has the alternatives.
"""

import dataclasses
from collections.abc import Iterator
from functools import cached_property, lru_cache
from itertools import accumulate, chain, islice
from random import Random
from statistics import fmean

from parallax_walk.walk.region_skew import RunLimits
from parallax_walk.walk.state import Tour, WalkState
from parallax_walk.walk.sweep import create_site_mask, select_targets
from parallax_walk.walk.view import NetworkView

# A site downloads a delta from its previous visit's weights, which the sites near it on the tour
# share, so a tour is kept for many rounds.
ROUNDS_PER_TOUR = 32
# A tour is also redrawn if the length of its runs is wrong by this factor.
MAX_RUN_LENGTH_RATIO = 1.6
DELAY_SAMPLE_SIZE = 64


class TourOrder:
    """A drawn tour. Each `pending` is a mask of sites, which are taken once around the tour.

    They start after the site `previous`, or at the first index if that is None.
    """

    def __init__(self, sites: tuple[int, ...]) -> None:
        self._sites = sites
        self.indexes = {site: index for index, site in enumerate(sites)}
        # Item i is the mask of the first i sites.
        self._prefixes = [0, *accumulate(1 << site for site in sites)]

    def iterate_pending(self, pending: int, previous: int | None) -> Iterator[int]:
        start, sites = self._get_start_index(previous), self._sites
        rotated = chain(islice(sites, start, None), islice(sites, start))
        return (site for site in rotated if pending >> site & 1)

    def iterate_predecessors(self, site: int) -> Iterator[int]:
        """Yield the other sites backwards, once around the tour."""
        index, sites = self.indexes.get(site, 0), self._sites
        return (sites[index - offset] for offset in range(1, len(sites)))

    def count_pending_before(self, site: int, pending: int, previous: int | None) -> int:
        start, index = self._get_start_index(previous), self.indexes[site]
        between = self._prefixes[start] ^ self._prefixes[index]
        return (pending & (between if start <= index else ~between)).bit_count()

    def _get_start_index(self, previous: int | None) -> int:
        return 0 if previous is None else self.indexes.get(previous, -1) + 1


class TourOrders:
    """The tours of one manifest's `static_view`."""

    def __init__(self, static_view: NetworkView) -> None:
        self.static_view = static_view
        self.region_count = len(set(static_view.regions))
        self._orders: dict[Tour, TourOrder] = {}

    @cached_property
    def link_delays_s(self) -> tuple[float, float]:
        """The mean delay of a link within a region, and of one between two regions."""
        view = self.static_view
        delays: tuple[list[float], list[float]] = [], []
        for site in range(0, len(view.edges), max(1, len(view.edges) // DELAY_SAMPLE_SIZE)):
            for neighbor, delay_s, _ in view.edges[site]:
                delays[view.regions[site] != view.regions[neighbor]].append(delay_s)
        return fmean(delays[0] or [0]), fmean(delays[1] or [0])

    def get_order(self, tour: Tour) -> TourOrder:
        if tour not in self._orders:
            newest = list(self._orders.items())[-1:]
            self._orders = dict([*newest, (tour, TourOrder(draw_tour(self.static_view, tour)))])
        return self._orders[tour]


def get_tour(state: WalkState, walk_round: int) -> Tour:
    """`state.tours` must not be empty."""
    return state.tours[-1 if state.tours[-1].first_round <= walk_round else 0]


def plan_tours(
    state: WalkState, site_count: int, run_length: float, notice_count: int, seed: bytes
) -> tuple[Tour, ...]:
    """Return the tours for the child of `state`. A new one is `notice_count` turns away or more."""
    last_round = state.route_rounds[-1] if state.route else 0
    first_round = last_round + (1 if site_count - state.planned.bit_count() >= notice_count else 2)
    successor = Tour(first_round, int.from_bytes(seed[:4]), site_count, round(run_length, 1))
    if not state.tours:
        return (successor._replace(first_round=last_round),)
    tour = state.tours[-1]
    if tour.first_round > state.round:
        return state.tours
    is_due = (
        last_round >= tour.first_round + ROUNDS_PER_TOUR
        or not 1 / MAX_RUN_LENGTH_RATIO < run_length / tour.run_length < MAX_RUN_LENGTH_RATIO
    )
    return (tour, successor) if is_due else (tour,)


def draw_tour(static_view: NetworkView, tour: Tour) -> tuple[int, ...]:
    """Return a permutation of the members. Those added after `tour` was planned come last."""
    count = min(tour.site_count, len(static_view.edges))
    members = frozenset(site for site in static_view.members if site < count)
    view = dataclasses.replace(
        static_view,
        regions=tuple(static_view.regions[:count]),
        uplink_bytes_per_s=tuple(static_view.uplink_bytes_per_s[:count]),
        edges=tuple(
            tuple(edge for edge in edges if edge.neighbor < count)
            for edges in static_view.edges[:count]
        ),
        members=members,
        reachable=members,
        trainable=members,
        durable=members,
    )
    return (*_sweep_members(view, tour), *sorted(static_view.members - members))


@lru_cache(maxsize=4)
def _sweep_members(view: NetworkView, tour: Tour) -> tuple[int, ...]:
    if not view.members:
        return ()
    random = Random(tour.seed)
    limits: RunLimits = dict.fromkeys(view.regions, tour.run_length)
    neighbors = [frozenset(edge.neighbor for edge in edges) for edges in view.edges]
    site, run_length = sorted(view.members)[int(random.random() * len(view.members))], 1
    order, pending, mask = [], set(view.members), create_site_mask(view.members)
    while True:
        order.append(site)
        pending.remove(site)
        mask ^= 1 << site
        if not pending:
            return tuple(order)
        targets = select_targets(view, site, mask, run_length, limits, random)
        nearest = _find_nearest(neighbors, site, pending, targets)
        # Sites with few pending neighbors go first, because later they would need relays.
        site = min(nearest, key=lambda item: len(neighbors[item] & pending) + random.random())
        run_length = run_length + 1 if view.regions[site] == view.regions[order[-1]] else 1


def _find_nearest(
    neighbors: list[frozenset[int]], source: int, pending: set[int], targets: int
) -> list[int]:
    """Return the sites of the mask `targets` that are the fewest links from `source`, ascending.

    No handoff carries a diff under lookahead, so the rates of the links do not count.
    """
    seen, frontier = {source}, {source}
    while frontier:
        frontier = set().union(*map(neighbors.__getitem__, frontier)) - seen
        if nearest := [site for site in frontier & pending if targets >> site & 1]:
            return sorted(nearest)
        seen |= frontier
    return [targets.bit_length() - 1]
