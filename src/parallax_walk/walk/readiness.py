"""Orders the visits of one round by readiness. docs/walk.md has the rules and their bounds.

A holder that is still computing yields the token and becomes *late*. Late sites stay at the front
of the route, and the others overtake them until they are ready. No site leaves its round.
"""

from collections.abc import Container
from dataclasses import replace

from parallax_walk.walk.state import LateSite, WalkState


def get_overtaken_count(state: WalkState, site: int) -> int:
    return dict(state.late_sites).get(site, 0)


def select_receiver(state: WalkState, ready: Container[int], max_overtaken_count: int) -> WalkState:
    """Return `state`, whose holder has left the route, with the receiver at the front."""
    if not state.late_sites:
        return state
    return _move_to_front(state, _find_receiver(state, ready, max_overtaken_count))


def yield_turn(
    state: WalkState, ready: Container[int], max_overtaken_count: int
) -> WalkState | None:
    """Return `state` with another site in front of its holder, or None if the holder must wait.

    A late site holds the token only when it is ready or must be waited for, so it never yields.
    """
    holder, counts = state.route[0], dict(state.late_sites)
    waiting = _list_round(state)[1:]
    if holder in counts or not any(site in ready for site in waiting):
        return None
    late = [site for site in waiting if site in counts]
    route = (*late, holder, *(site for site in waiting if site not in counts))
    state = replace(state, route=route + state.route[len(route) :])
    index = _find_receiver(state, ready, max_overtaken_count)
    if index < len(late):
        return _move_to_front(state, index) if route[index] in ready else None
    state = replace(state, late_sites=(*state.late_sites, LateSite(holder, 0)))
    return _move_to_front(state, index + 1) if max_overtaken_count else None


def _list_round(state: WalkState) -> tuple[int, ...]:
    """Return the start of the route that belongs to the current round."""
    return state.route[: state.route_rounds.count(state.round)]


def _find_receiver(state: WalkState, ready: Container[int], max_overtaken_count: int) -> int:
    """Return the index of the first site that is ready, is not late, or may wait no longer."""
    counts = dict(state.late_sites)
    for index, site in enumerate(_list_round(state)):
        if site in ready or counts.get(site, max_overtaken_count) >= max_overtaken_count:
            return index
    return 0


def _move_to_front(state: WalkState, index: int) -> WalkState:
    route, overtaken = state.route, state.route[:index]
    return replace(
        state,
        route=(route[index], *overtaken, *route[index + 1 :]),
        late_sites=tuple(
            LateSite(site, count + (site in overtaken)) for site, count in state.late_sites
        ),
    )
