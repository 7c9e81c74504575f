"""Lets a site with a finished visit take its turn before the unfinished ones of the same round.

A round still has one turn for each site, so the bound on the wait holds for any `ready_sites`.
A set of sites is an int with one bit per site index. See journal/ready-sites-first.md.
"""

from collections.abc import Iterator
from dataclasses import replace

from parallax_walk.walk.state import WalkState
from parallax_walk.walk.tour import TourOrders, get_tour


def get_next_round(state: WalkState, site: int) -> int:
    """Return the round of the next turn of `site`, or of its current one if it is the holder."""
    if site in state.route:
        return state.route_rounds[state.route.index(site)]
    return state.route_rounds[-1] + (state.planned >> site & 1) if state.route else 0


def list_sites(mask: int) -> list[int]:
    sites = []
    while mask:
        sites.append(mask.bit_length() - 1)
        mask ^= 1 << sites[-1]
    return sites


def iterate_candidates(
    state: WalkState, orders: TourOrders, trainable: int, selected: int, start_index: int
) -> Iterator[int]:
    """Yield the `selected` sites that may take the turn `route[start_index]`, in planned order."""
    turns = zip(state.route[start_index:], state.route_rounds[start_index:], strict=True)
    first_round = None
    for site, walk_round in turns:
        if trainable >> site & 1:
            if (first_round := first_round or walk_round) != walk_round:
                return
            if selected >> site & 1:
                yield site
    pending = trainable & selected & ~state.planned
    if pending and first_round == state.route_rounds[-1]:
        order = orders.get_order(get_tour(state, first_round))
        yield from order.iterate_pending(pending, state.route[-1])


def count_overtaking_sites(state: WalkState, orders: TourOrders, trainable: int, site: int) -> int:
    """Return how many sites follow `site` on the tour, and have had their turns in its round."""
    walk_round = get_next_round(state, site)
    served = trainable & state.planned if walk_round == state.route_rounds[-1] else trainable
    for other, other_round in zip(state.route, state.route_rounds, strict=True):
        if other_round == walk_round:
            served &= ~(1 << other)
    order = orders.get_order(get_tour(state, walk_round))
    if walk_round > state.route_rounds[-1] or site not in order.indexes:
        return 0
    return served.bit_count() - order.count_pending_before(site, served, None)


def promote_site(state: WalkState, site: int) -> WalkState:
    """Return `state` with `site` as its holder. `site` must be a candidate for `route[0]`."""
    route, planned = list(state.route), state.planned
    if site in route:
        route.remove(site)
    else:
        planned ^= 1 << site | 1 << route.pop()
    return replace(state, route=(site, *route), planned=planned)
