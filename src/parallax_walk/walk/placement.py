"""Selects the acceptors of each term. A committee is listed oldest member first."""

import heapq
from collections import Counter
from collections.abc import Container, Iterable, Sequence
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
    slow_sites: Container[int] = (),
) -> list[int] | None:
    """Return the committee of the next term, or None if the term continues with `current`."""
    kept = [site for site in current if site in view.durable]
    is_complete = len(kept) == len(current) == _get_committee_size(view)
    if placement == "route":
        if is_complete and slots_in_term < ROUTE_ROTATION_SLOTS:
            return None
        upcoming = [site for site in route if site in view.durable]
        selected = list(dict.fromkeys(upcoming + kept))
        committee = _fill_committee(view, selected, current, Random(seed), slow_sites)
    elif not is_complete:
        committee = _fill_committee(view, kept, current, Random(seed), slow_sites)
    elif slots_in_term >= SPREAD_ROTATION_SLOTS or (
        slots_in_term > 0 and slots_in_term % SPREAD_REBALANCE_SLOTS == 0
    ):
        is_due = slots_in_term >= SPREAD_ROTATION_SLOTS
        committee = improve_committee(view, kept, is_due, seed, slow_sites)
    else:
        return None
    return None if set(committee) == set(current) else committee


def complete_committee(view: NetworkView, current: Sequence[int], seed: bytes) -> list[int]:
    """Return a committee of full size. Only durable sites replace the members in `current`."""
    kept = [site for site in current if site in view.durable]
    return _fill_committee(view, kept, current, Random(seed))


def improve_committee(
    view: NetworkView,
    committee: list[int],
    is_rotation_due: bool,
    seed: bytes,
    slow_sites: Container[int],
    pool_size: int = CANDIDATE_POOL_SIZE,
) -> list[int]:
    """Replace a slow acceptor, one in a crowded region, or else the oldest if that is due.

    The new acceptor comes last. The result is `committee` if no site can take such a seat.
    """
    outgoing_sites = [
        site
        for site in _sort_for_replacement(view, committee, slow_sites)
        if is_rotation_due or site in slow_sites or _is_crowded(view, committee, site)
    ]
    if not outgoing_sites:
        return committee
    candidates, random = view.durable.difference(committee), Random(seed)
    fast_candidates = [site for site in candidates if site not in slow_sites]
    for outgoing in outgoing_sites if candidates else ():
        is_crowded = _is_crowded(view, committee, outgoing)
        if not (fast_candidates or is_crowded):
            continue
        kept = [site for site in committee if site != outgoing]
        pool = candidates if is_crowded else fast_candidates
        replaced = [*kept, _choose_acceptor(view, kept, pool, random, slow_sites, pool_size)]
        if _is_as_spread(view, replaced, committee):
            return replaced
    return committee


def admit_learner(
    view: NetworkView, committee: list[int], learner: int, slow_sites: Container[int]
) -> list[int]:
    """Return `committee` with `learner` in place of an acceptor, if the regions permit that."""
    for outgoing in _sort_for_replacement(view, committee, slow_sites):
        replaced = [*(site for site in committee if site != outgoing), learner]
        if learner not in committee and _is_as_spread(view, replaced, committee):
            return replaced
    return committee


def _get_committee_size(view: NetworkView) -> int:
    return get_committee_size(len(view.members))


def _get_max_region_load(view: NetworkView, committee: Iterable[int], region_count: int) -> int:
    """Return the largest number of acceptors that `region_count` regions hold."""
    loads = Counter(view.regions[site] for site in committee)
    return sum(load for _, load in loads.most_common(region_count))


def _sort_for_replacement(
    view: NetworkView, committee: list[int], slow_sites: Container[int]
) -> list[int]:
    return sorted(
        committee, key=lambda site: (not _is_crowded(view, committee, site), site not in slow_sites)
    )


def _is_crowded(view: NetworkView, committee: list[int], site: int) -> bool:
    """Return whether the region of `site` has the most acceptors, and two more than another.

    That follows an outage. With six or more regions, no two otherwise have more than three.
    """
    loads = Counter(view.regions[item] for item in committee)
    load = loads[view.regions[site]]
    if not load == max(loads.values()) > 1:
        return False
    # The token waits for this, and normally no region is that empty.
    regions = {region for region in set(view.regions) if loads[region] < load - 1}
    return bool(regions) and any(
        view.regions[item] in regions and item not in committee for item in view.durable
    )


def _is_as_spread(view: NetworkView, replaced: list[int], committee: list[int]) -> bool:
    """Return whether `replaced` overloads no region and no pair of them more than `committee`."""
    return all(
        _get_max_region_load(view, replaced, count)
        <= max(limit, _get_max_region_load(view, committee, count))
        for count, limit in ((1, MAX_ACCEPTORS_PER_REGION), (2, MAX_ACCEPTORS_PER_REGION_PAIR))
    )


def _fill_committee(
    view: NetworkView,
    selected: list[int],
    current: Sequence[int],
    random: Random,
    slow_sites: Container[int] = (),
) -> list[int]:
    """Extend `selected` with durable sites, then `current` ones, then any other members."""
    size = _get_committee_size(view)
    committee = selected[:size]
    for source in (view.durable, view.members.intersection(current), view.reachable, view.members):
        while len(committee) < size and (candidates := source.difference(committee)):
            committee.append(_choose_acceptor(view, committee, candidates, random, slow_sites))
    return committee


def _choose_acceptor(
    view: NetworkView,
    committee: Sequence[int],
    candidates: Iterable[int],
    random: Random,
    slow_sites: Container[int],
    pool_size: int = CANDIDATE_POOL_SIZE,
) -> int:
    """Return a fast candidate near the committee, from the regions with the fewest acceptors."""
    loads = Counter(view.regions[site] for site in committee)
    groups: dict[tuple[int, bool], dict[int, tuple[float, float]]] = {}
    for site in candidates:
        key = loads.get(view.regions[site], 0), site in slow_sites
        groups.setdefault(key, {})[site] = _get_connectivity(view, site)
    group = groups[min(groups)]
    min_rate = max(rate for rate, _ in group.values()) / 2
    hop_counts = _count_hops(view, committee, min_rate)
    pool = heapq.nlargest(
        pool_size,
        (
            (rate, -hop_counts.get(site, len(view.edges)), total_rate, site)
            for site, (rate, total_rate) in group.items()
            if rate >= min_rate
        ),
    )
    return random.choice([site for *_, site in pool])


def _count_hops(view: NetworkView, sources: Sequence[int], min_rate: float) -> dict[int, int]:
    """Return how many links of at least `min_rate` each site would add to the tree of the diffs."""
    counts, sites = dict.fromkeys(sources, 0), list(sources)
    for site in sites:
        for neighbor, _, bytes_per_s in view.edges[site]:
            if bytes_per_s >= min_rate and neighbor not in counts:
                counts[neighbor] = counts[site] + 1
                sites.append(neighbor)
    return counts


def _get_connectivity(view: NetworkView, site: int) -> tuple[float, float]:
    """Return the rate of the fastest link, and the total rate with inter-region links doubled."""
    max_rate = total_rate = 0.0
    region = view.regions[site]
    for neighbor, _, bytes_per_s in view.edges[site]:
        max_rate = max(max_rate, bytes_per_s)
        total_rate += bytes_per_s if view.regions[neighbor] == region else 2 * bytes_per_s
    return max_rate, total_rate
