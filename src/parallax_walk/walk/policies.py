"""Maintains the route of upcoming holders under the selected transition policy."""

from bisect import bisect
from collections.abc import Iterator
from dataclasses import replace
from itertools import count, islice
from random import Random

from parallax_walk.config.manifest import Policy
from parallax_walk.walk.region_skew import RunLimits
from parallax_walk.walk.state import ROUTE_LENGTH, WalkState
from parallax_walk.walk.sweep import choose_sweep_site, create_site_mask
from parallax_walk.walk.tour import TourOrders, get_tour
from parallax_walk.walk.view import NetworkView


def advance_walk(
    state: WalkState,
    view: NetworkView,
    origin: int,
    policy: Policy,
    diff_bytes: int,
    seed: bytes,
    run_limits: RunLimits | None = None,
    orders: TourOrders | None = None,
) -> WalkState | None:
    """Return the state after the visit of `origin`, which is `state.route[0]`.

    None means that the walk must pause. It resumes with `repair_walk(..., drop_head=True)`.
    """
    return repair_walk(state, view, origin, policy, diff_bytes, seed, True, run_limits, orders)


def repair_walk(
    state: WalkState,
    view: NetworkView,
    origin: int,
    policy: Policy,
    diff_bytes: int,
    seed: bytes,
    drop_head: bool,
    run_limits: RunLimits | None = None,
    orders: TourOrders | None = None,
) -> WalkState | None:
    """Return `state` with a full route of trainable sites, as seen from any site `origin`.

    `drop_head` ends the turn of `state.route[0]` in its round. None means that no site is
    trainable, or that the next visit would start a round without a reachable majority.
    `run_limits` are those of `region_skew.compute_run_limits`. With `orders`, the route follows
    `state.tours` instead, and depends on neither `diff_bytes`, `seed` nor `run_limits`.
    """
    if not view.trainable:
        return None
    last_round = state.route_rounds[-1] if state.route else 0
    planned = state.planned
    route: list[int] = []
    route_rounds: list[int] = []
    for site, route_round in zip(
        state.route[drop_head:], state.route_rounds[drop_head:], strict=True
    ):
        if site in view.trainable:
            route.append(site)
            route_rounds.append(route_round)
        elif route_round == last_round:
            # The site is pending again, and keeps its turn if it returns within the round.
            planned &= ~(1 << site)

    if policy == "sweep":
        # A round that has not started is planned again if it lacks a site that is now trainable.
        for route_round in range(state.round + 1, last_round):
            start, end = (bisect(route_rounds, item) for item in (route_round - 1, route_round))
            if end - start < len(view.trainable):
                last_round, planned = route_round, sum(1 << site for site in route[start:end])
                del route[end:], route_rounds[end:]
                break

    random = Random(b"%b %d %d %d" % (seed, state.round, origin, len(route)))
    run_length = state.region_run_length
    trainable_mask = create_site_mask(view.trainable)
    while len(route) < ROUTE_LENGTH:
        source = route[-1] if route else origin
        # The baseline policies have no pending set: each of their visits is a round.
        if policy != "sweep" or last_round == 0 or not trainable_mask & ~planned:
            last_round += 1
            planned = 0
        pending = trainable_mask & ~planned
        if orders is not None:
            turns = _iterate_turns(state, view, orders, policy, source, last_round, planned)
            site = next(turns)
        elif policy == "sweep":
            site = choose_sweep_site(
                view, source, pending, run_length, run_limits or {}, diff_bytes, random
            )
        else:
            site = _choose_neighbor(view, source, policy, random)
        run_length = run_length + 1 if view.regions[site] == view.regions[source] else 1
        planned |= 1 << site
        route.append(site)
        route_rounds.append(last_round)

    if route_rounds[0] > state.round and not view.has_majority:
        return None
    return replace(
        state,
        route=tuple(route),
        route_rounds=tuple(route_rounds),
        planned=planned,
        region_run_length=run_length,
    )


def iterate_holders(
    state: WalkState, view: NetworkView, policy: Policy, orders: TourOrders
) -> Iterator[int]:
    """Yield the holder and all later ones, if `view` stays. Without a tour, only the route."""
    yield from state.route[:1]
    yield from (site for site in state.route[1:] if site in view.trainable)
    if state.tours and state.route and view.trainable:
        walk_round = state.route_rounds[-1] + (policy != "sweep")
        yield from _iterate_turns(
            state, view, orders, policy, state.route[-1], walk_round, state.planned
        )


def get_distance(
    state: WalkState, view: NetworkView, policy: Policy, orders: TourOrders, site: int
) -> int | None:
    """Return the first index of `site` in `iterate_holders`, or None if it is beyond two rounds."""
    if site not in view.trainable and site not in state.route[:1]:
        return None
    if policy != "sweep" or not state.tours or not state.route or site in state.route:
        holders = iterate_holders(state, view, policy, orders)
        turns = enumerate(islice(holders, 2 * len(view.trainable) + ROUTE_LENGTH))
        return next((distance for distance, holder in turns if holder == site), None)
    distance = 1 + sum(map(view.trainable.__contains__, state.route[1:]))
    trainable_mask, walk_round = create_site_mask(view.trainable), state.route_rounds[-1]
    pending, previous = trainable_mask & ~state.planned, state.route[-1] if state.planned else None
    if not pending >> site & 1:
        distance += pending.bit_count()
        pending, previous, walk_round = trainable_mask, None, walk_round + 1
    order = orders.get_order(get_tour(state, walk_round))
    return distance + order.count_pending_before(site, pending, previous)


def _iterate_turns(
    state: WalkState,
    view: NetworkView,
    orders: TourOrders,
    policy: Policy,
    source: int,
    first_round: int,
    planned: int,
) -> Iterator[int]:
    """Yield the sites after `source`, from `first_round` on, in which `planned` have a turn."""
    trainable_mask = create_site_mask(view.trainable)
    for walk_round in count(first_round):
        if policy == "sweep":
            tour, previous = get_tour(state, walk_round), source if planned else None
            yield from orders.get_order(tour).iterate_pending(trainable_mask & ~planned, previous)
            planned = 0
        else:
            random = Random(get_tour(state, walk_round).seed << 64 | walk_round)
            yield (source := _choose_neighbor(view, source, policy, random))


def _get_trainable_neighbors(view: NetworkView, site: int) -> list[int]:
    return [edge.neighbor for edge in view.edges[site] if edge.neighbor in view.trainable]


def _choose_neighbor(view: NetworkView, source: int, policy: Policy, random: Random) -> int:
    """Take one `simple` or `metropolis` step. A rejected Metropolis step returns `source`."""
    neighbors = _get_trainable_neighbors(view, source)
    if not neighbors:
        return random.choice(sorted(view.trainable))
    site = random.choice(neighbors)
    is_rejected = (
        policy == "metropolis"
        and source in view.trainable
        and random.random() * len(_get_trainable_neighbors(view, site)) >= len(neighbors)
    )
    return source if is_rejected else site
