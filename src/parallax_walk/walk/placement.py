"""Selects the acceptors of each term. A committee is listed oldest member first."""

import heapq
from collections import Counter
from collections.abc import Iterable, Sequence
from random import Random

from parallax_walk.config.manifest import Placement
from parallax_walk.protocol.committees import get_committee_size
from parallax_walk.walk.view import NetworkView

MAX_ACCEPTORS_PER_REGION, MAX_ACCEPTORS_PER_REGION_PAIR = 2, 3
SPREAD_ROTATION_SLOTS = 64
SPREAD_REBALANCE_SLOTS = 8
ROUTE_ROTATION_SLOTS = 4
# A new acceptor is drawn from this many of the best-connected candidates.
CANDIDATE_POOL_SIZE = 3


def choose_initial_acceptors(view: NetworkView) -> list[int]:
    """Return the `spread` committee of the genesis record."""
    return _fill_committee(view, [], (), Random(0))


def choose_next_acceptors(
    view: NetworkView,
    current: Sequence[int],
    route: Sequence[int],
    placement: Placement,
    slots_in_term: int,
    seed: bytes,
) -> list[int] | None:
    """Return the committee of the next term, or None if the term continues with `current`."""
    kept = [site for site in current if site in view.durable]
    is_complete = len(kept) == len(current) == _get_committee_size(view)
    if placement == "route":
        if is_complete and slots_in_term < ROUTE_ROTATION_SLOTS:
            return None
        upcoming = [site for site in route if site in view.durable]
        selected = list(dict.fromkeys(upcoming + kept))
        committee = _fill_committee(view, selected, current, Random(seed))
    elif not is_complete:
        committee = complete_committee(view, current, seed)
    elif slots_in_term >= SPREAD_ROTATION_SLOTS:
        committee = _replace_oldest(view, kept, Random(seed))
    elif slots_in_term > 0 and slots_in_term % SPREAD_REBALANCE_SLOTS == 0:
        committee = _rebalance_regions(view, kept, seed)
    else:
        return None
    return None if set(committee) == set(current) else committee


def complete_committee(view: NetworkView, current: Sequence[int], seed: bytes) -> list[int]:
    """Return a committee of full size. Only durable sites replace the members in `current`."""
    kept = [site for site in current if site in view.durable]
    return _fill_committee(view, kept, current, Random(seed))


def _get_committee_size(view: NetworkView) -> int:
    return get_committee_size(len(view.members))


def _get_max_region_load(view: NetworkView, committee: Iterable[int], region_count: int) -> int:
    """Return the largest number of acceptors that `region_count` regions hold."""
    loads = Counter(view.regions[site] for site in committee)
    return sum(load for _, load in loads.most_common(region_count))


def _rebalance_regions(view: NetworkView, committee: list[int], seed: bytes) -> list[int]:
    """Move one acceptor to a region that has two fewer, as after an outage of that region.

    With six or more regions, no two of them then hold more than three acceptors.
    """
    loads = Counter(view.regions[site] for site in committee)
    region, load = loads.most_common(1)[0]
    if load == 1:
        return committee
    candidates = [
        site
        for site in view.durable
        if loads[view.regions[site]] < load - 1 and site not in committee
    ]
    if not candidates:
        return committee
    outgoing = next(site for site in committee if view.regions[site] == region)
    kept = [site for site in committee if site != outgoing]
    return [*kept, _choose_acceptor(view, kept, candidates, Random(seed))]


def _replace_oldest(view: NetworkView, committee: list[int], random: Random) -> list[int]:
    """Replace the oldest acceptor whose replacement overloads no region, and no pair of them."""
    max_loads = {
        count: max(limit, _get_max_region_load(view, committee, count))
        for count, limit in ((1, MAX_ACCEPTORS_PER_REGION), (2, MAX_ACCEPTORS_PER_REGION_PAIR))
    }
    candidates = view.durable.difference(committee)
    if not candidates:
        return committee
    for outgoing in committee:
        kept = [site for site in committee if site != outgoing]
        replaced = [*kept, _choose_acceptor(view, kept, candidates, random)]
        if all(
            _get_max_region_load(view, replaced, count) <= max_load
            for count, max_load in max_loads.items()
        ):
            return replaced
    return committee


def _fill_committee(
    view: NetworkView, selected: list[int], current: Sequence[int], random: Random
) -> list[int]:
    """Extend `selected` with durable sites, then `current` ones, then any other members."""
    size = _get_committee_size(view)
    committee = selected[:size]
    for source in (view.durable, view.members.intersection(current), view.reachable, view.members):
        while len(committee) < size and (candidates := source.difference(committee)):
            committee.append(_choose_acceptor(view, committee, candidates, random))
    return committee


def _choose_acceptor(
    view: NetworkView, committee: Sequence[int], candidates: Iterable[int], random: Random
) -> int:
    """Return a well-connected candidate from the regions with the fewest acceptors."""
    loads = Counter(view.regions[site] for site in committee)
    by_load: dict[int, list[int]] = {}
    for site in candidates:
        by_load.setdefault(loads.get(view.regions[site], 0), []).append(site)
    pool = heapq.nlargest(
        CANDIDATE_POOL_SIZE,
        ((*_get_connectivity(view, site), site) for site in by_load[min(by_load)]),
    )
    return random.choice([site for rate, _, site in pool if rate >= pool[0][0] / 2])


def _get_connectivity(view: NetworkView, site: int) -> tuple[float, float]:
    """Return the rate of the fastest link, and the total rate with inter-region links doubled."""
    max_rate = total_rate = 0.0
    region = view.regions[site]
    for neighbor, _, bytes_per_s in view.edges[site]:
        max_rate = max(max_rate, bytes_per_s)
        total_rate += bytes_per_s if view.regions[neighbor] == region else 2 * bytes_per_s
    return max_rate, total_rate
