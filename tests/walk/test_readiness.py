"""The order by readiness, under an adversary that decides which sites are ready."""

from collections import Counter
from random import Random

import pytest

from parallax_walk.walk.bounds import get_max_gap_updates
from parallax_walk.walk.policies import advance_walk, repair_walk
from parallax_walk.walk.readiness import get_overtaken_count, select_receiver, yield_turn
from parallax_walk.walk.state import LateSite, WalkState, decode_walk_state, encode_walk_state
from parallax_walk.walk.visit_times import get_slowdown, record_visit_time
from tests.walk.views import create_view

LIMIT = 6


def create_state(route, late_sites=(), next_round_count=0):
    rounds = (1,) * (len(route) - next_round_count) + (2,) * next_round_count
    return WalkState(route, rounds, late_sites=tuple(LateSite(*item) for item in late_sites))


def test_holder_yields_to_the_next_site_and_becomes_late():
    assert yield_turn(create_state((0, 1, 2)), {1}, LIMIT) == create_state((1, 0, 2), [(0, 1)])


def test_holder_that_yields_to_a_late_site_stays_on_time():
    state = yield_turn(create_state((0, 1, 2, 3), [(1, 3), (2, 1)]), {2}, LIMIT)
    assert state == create_state((2, 1, 0, 3), [(1, 4), (2, 1)])


@pytest.mark.parametrize(
    ("state", "ready"),
    [
        (create_state((0, 1, 2)), set()),
        (create_state((0, 1, 2), next_round_count=2), {1}),
        (create_state((0, 1, 2), [(0, 1)]), {1}),
        (create_state((0, 1, 2), [(1, LIMIT)]), {2}),
    ],
    ids=["none is ready", "end of the round", "holder is late", "a late site is at its limit"],
)
def test_holder_waits(state, ready):
    assert yield_turn(state, ready, LIMIT) is None


@pytest.mark.parametrize("site_count", [3, 10, 40])
@pytest.mark.parametrize("ready_share", [0.1, 0.5])
def test_waits_ages_and_yields_are_bounded(site_count, ready_share):
    random, view = Random(site_count), create_view([site_count - 1, 1])
    state = repair_walk(WalkState(), view, 0, "sweep", 1000, b"", False)
    turn_count, yield_count, last_turns, turns = 0, 0, Counter(), Counter()
    # By site and round, the turn at which the site would hold the token if none overtook it.
    planned_turns = {}
    while state.round <= 8:
        assert decode_walk_state(encode_walk_state(state)) == state
        for index, key in enumerate(zip(state.route, state.route_rounds, strict=True)):
            planned_turns.setdefault(key, turn_count + index)
        holder = state.route[0]
        ready = {site for site in range(site_count) if random.random() < ready_share}
        if holder not in ready and (yielded := yield_turn(state, ready, LIMIT)):
            state, yield_count = yielded, yield_count + 1
            continue
        overtaken_count = get_overtaken_count(state, holder)
        assert turn_count - planned_turns[holder, state.round] <= overtaken_count <= LIMIT
        turn_count += 1
        assert turn_count - last_turns[holder] <= get_max_gap_updates(site_count)
        last_turns[holder] = turn_count
        turns[holder, state.round] += 1
        state = advance_walk(state, view, holder, "sweep", 1000, random.randbytes(8), 4)
        state = select_receiver(state, ready, LIMIT)
    assert list(turns.values()) == [1] * (8 * site_count)
    assert 0 < yield_count <= 2 * turn_count


def test_slow_site_is_not_planned_near_the_end_of_a_round():
    view, random, depth, slow_site = create_view([60, 60]), Random(0), 1, 7
    state = repair_walk(WalkState(), view, 0, "sweep", 1000, b"", False)
    turn_indices = []
    for index in range(30 * 120):
        if state.route[0] == slow_site:
            turn_indices.append(index % 120)
        state = record_visit_time(state, state.route[0], 2 if state.route[0] == slow_site else 0.5)
        state = advance_walk(state, view, state.route[0], "sweep", 1000, random.randbytes(8), depth)
    assert len(turn_indices) == 30
    assert max(turn_indices[2:]) < 120 - len(state.route)


def test_slowdown_is_relative_to_the_median_of_the_known_sites():
    state = WalkState()
    assert get_slowdown(state, 3) == 1
    for site, train_s in {0: 0.5, 2: 0.5, 3: 1.0, 4: 0.0, 5: 0.5, 9: 1e12}.items():
        state = record_visit_time(state, site, train_s)
    state = decode_walk_state(encode_walk_state(state))
    assert [get_slowdown(state, site) for site in (0, 1, 3, 4, 10)] == [1, 1, 2, 1, 1]
    assert get_slowdown(state, 9) > 1e6
