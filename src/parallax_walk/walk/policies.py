"""Maintains the route of upcoming holders under the selected transition policy."""

from bisect import bisect
from dataclasses import replace
from random import Random

from parallax_walk.config.manifest import Policy
from parallax_walk.walk.region_skew import RunLimits
from parallax_walk.walk.state import MAX_ROUTE_LENGTH, ROUTE_LENGTH, WalkState
from parallax_walk.walk.sweep import choose_sweep_site, create_site_mask
from parallax_walk.walk.view import NetworkView
from parallax_walk.walk.visit_times import select_candidates


def advance_walk(
    state: WalkState,
    view: NetworkView,
    origin: int,
    policy: Policy,
    diff_bytes: int,
    seed: bytes,
    lookahead_depth: int = 0,
    run_limits: RunLimits | None = None,
) -> WalkState | None:
    """Return the state after the visit of `origin`, which is `state.route[0]`.

    None means that the walk must pause. It resumes with `repair_walk(..., drop_head=True)`.
    """
    # A route shorter than the member count leaves the bound of P5 as it is.
    length = min(ROUTE_LENGTH + 4 * lookahead_depth, MAX_ROUTE_LENGTH, len(view.trainable) - 1)
    return repair_walk(state, view, origin, policy, diff_bytes, seed, True, length, run_limits)


def repair_walk(
    state: WalkState,
    view: NetworkView,
    origin: int,
    policy: Policy,
    diff_bytes: int,
    seed: bytes,
    drop_head: bool,
    min_length: int = 0,
    run_limits: RunLimits | None = None,
) -> WalkState | None:
    """Return `state` with a full route of trainable sites, as seen from any site `origin`.

    `drop_head` ends the turn of `state.route[0]` in its round. None means that no site is
    trainable, or that the next visit would start a round without a reachable majority.
    `run_limits` are those of `region_skew.compute_run_limits`.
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
    while len(route) < max(ROUTE_LENGTH, min_length):
        source = route[-1] if route else origin
        # The baseline policies have no pending set: each of their visits is a round.
        if policy != "sweep" or last_round == 0 or not trainable_mask & ~planned:
            last_round += 1
            planned = 0
        if policy == "sweep":
            pending = select_candidates(state, trainable_mask & ~planned, len(route))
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
    waiting = route[: bisect(route_rounds, state.round)]
    return replace(
        state,
        late_sites=tuple(item for item in state.late_sites if item.site in waiting),
        route=tuple(route),
        route_rounds=tuple(route_rounds),
        planned=planned,
        region_run_length=run_length,
    )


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
