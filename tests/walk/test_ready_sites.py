from dataclasses import replace
from random import Random

import pytest

from parallax_walk.walk.bounds import get_max_gap_updates
from parallax_walk.walk.ready_sites import (
    count_overtaking_sites,
    get_next_round,
    iterate_candidates,
    promote_site,
)
from parallax_walk.walk.state import WalkState, decode_walk_state, encode_walk_state
from parallax_walk.walk.sweep import create_site_mask
from parallax_walk.walk.tour import TourOrders
from tests.walk.test_tour import advance_tour, list_states
from tests.walk.views import create_view, remove_sites


@pytest.mark.parametrize("region_sizes", [[3, 2], [9, 8], [20, 15, 9]])
@pytest.mark.parametrize("seed", range(4))
def test_any_promotions_keep_one_turn_a_round_and_the_bound(region_sizes, seed):
    """The worst choice is often the last candidate, and sites flap meanwhile."""
    random, view, count = Random(seed), create_view(region_sizes, seed), sum(region_sizes)
    orders, state, stable_count = TourOrders(view), WalkState(), count * 2 // 3
    last_turns, turns = dict.fromkeys(range(stable_count), 0), set()
    for turn in range(1, 15 * count):
        flapping = random.sample(range(stable_count, count), random.randrange(count - stable_count))
        live = remove_sites(view, flapping)
        state = advance_tour(state, live, orders)
        sites = list(iterate_candidates(state, orders, create_site_mask(live.trainable), -1, 0))
        assert sites[0] == state.route[0]
        assert {get_next_round(state, site) for site in sites} == {state.round}
        state = promote_site(state, random.choice([sites[-1], random.choice(sites)]))
        assert (state.round, state.route[0]) not in turns
        turns.add((state.round, state.route[0]))
        assert turn - min(last_turns.values()) <= get_max_gap_updates(count)
        if state.route[0] in last_turns:
            last_turns[state.route[0]] = turn


def test_each_promotion_overtakes_the_deferred_site_once():
    view = create_view([20, 20])
    orders, trainable = TourOrders(view), create_site_mask(view.trainable)
    state = list_states(view, 5)[-1]
    deferred_site = state.route[0]
    for count in range(35):
        assert state.route[0] == deferred_site
        assert count_overtaking_sites(state, orders, trainable, deferred_site) == count
        *_, last_site = iterate_candidates(state, orders, trainable, -1, 0)
        state = advance_tour(promote_site(state, last_site), view, orders)
    assert list(iterate_candidates(state, orders, trainable, -1, 0)) == [deferred_site]


@pytest.mark.parametrize(("ready_sites", "passed_sites"), [(5, 0), (0, 1 << 70), (1 << 9, 3)])
def test_masks_survive_the_encoding(ready_sites, passed_sites):
    state = list_states(create_view([4, 4]), 1)[0]
    state = replace(state, ready_sites=ready_sites, passed_sites=passed_sites)
    assert decode_walk_state(encode_walk_state(state)) == state
