from dataclasses import replace
from itertools import groupby, islice, pairwise
from random import Random
from types import SimpleNamespace

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.model import TrainingSettings
from parallax_walk.engine.visits.region_mixing import plan_tour_run_length
from parallax_walk.walk.bounds import get_max_gap_updates
from parallax_walk.walk.policies import get_distance, iterate_holders, repair_walk
from parallax_walk.walk.state import ROUTE_LENGTH, Tour, WalkState, add_steps, encode_walk_state
from parallax_walk.walk.tour import ROUNDS_PER_TOUR, TourOrders, draw_tour, plan_tours
from parallax_walk.walk.view import Edge
from tests.walk.views import create_view, remove_sites


def advance_tour(state, view, orders, policy="sweep", run_length=4.0, notice_count=8):
    seed = b"%4d" % state.round
    tours = plan_tours(state, len(view.edges), run_length, notice_count, seed)
    origin = state.route[0] if state.route else 0
    state = replace(state, tours=tours if policy == "sweep" else state.tours or tours)
    return repair_walk(state, view, origin, policy, 0, seed, bool(state.route), orders=orders)


def list_states(view, count, **options):
    orders, states = TourOrders(view), [WalkState()]
    for _ in range(count):
        states.append(advance_tour(states[-1], view, orders, **options))
    return states[1:]


def add_site(view, neighbor):
    site, members = len(view.edges), view.members | {len(view.edges)}
    edges = [*map(list, view.edges), [Edge(neighbor, 0.001, 1e9)]]
    edges[neighbor].append(Edge(site, 0.001, 1e9))
    return replace(
        view,
        regions=(*view.regions, view.regions[neighbor]),
        uplink_bytes_per_s=(*view.uplink_bytes_per_s, 1e9),
        edges=edges,
        **dict.fromkeys(("members", "reachable", "trainable", "durable"), members),
    )


@pytest.mark.parametrize("region_sizes", [[1], [2], [3, 2], [1] * 20, [40, 30, 5]])
def test_tour_is_a_permutation_that_follows_its_seed(region_sizes):
    view, count = create_view(region_sizes), sum(region_sizes)
    orders = [draw_tour(view, Tour(0, seed, count, 2.0)) for seed in (1, 2, 1)]
    assert sorted(orders[0]) == list(range(count))
    assert orders[0] == orders[2]
    assert count < 20 or orders[0] != orders[1]


@pytest.mark.parametrize("run_length", [1.0, 4.0, 16.0])
def test_runs_have_at_most_their_length_and_longer_ones_use_direct_links(run_length):
    view = create_view([50] * 4)
    order = draw_tour(view, Tour(0, 7, 200, run_length))
    runs = [len(list(run)) for _, run in groupby(order, view.regions.__getitem__)]
    assert run_length / 2 <= len(order) / len(runs) <= run_length + 0.1
    direct_count = sum(b in {edge.neighbor for edge in view.edges[a]} for a, b in pairwise(order))
    assert run_length < 16 or direct_count > 130


def test_added_site_comes_last_and_moves_no_other():
    view, tour = create_view([30, 30]), Tour(0, 5, 60, 4.0)
    assert draw_tour(add_site(view, 3), tour) == (*draw_tour(view, tour), 60)


@pytest.mark.parametrize("policy", ["sweep", "metropolis", "simple"])
@pytest.mark.parametrize("region_sizes", [[2], [4, 3], [30, 30]])
def test_every_state_predicts_the_holders_of_the_next_rounds(policy, region_sizes):
    view = create_view(region_sizes)
    count = 2 * len(view.members)
    states = list_states(view, 2 * count + ROUTE_LENGTH, policy=policy)
    holders = [state.route[0] for state in states]
    for index in range(count):
        predicted = iterate_holders(states[index], view, policy, TourOrders(view))
        assert list(islice(predicted, count)) == holders[index : index + count]


def test_tour_is_kept_for_its_rounds_and_then_redrawn():
    holders = [state.route[0] for state in list_states(create_view([10, 10]), 20 * 40)]
    rounds = [tuple(holders[start : start + 20]) for start in range(0, len(holders), 20)]
    assert all(sorted(order) == list(range(20)) for order in rounds)
    lengths = [len(list(group)) for _, group in groupby(rounds)]
    assert len(lengths) == 2 and ROUNDS_PER_TOUR - 1 <= lengths[0] <= ROUNDS_PER_TOUR + 2


@pytest.mark.parametrize("turn_count", range(5, 60, 9))
def test_new_run_length_changes_no_turn_within_the_notice(turn_count):
    view, notice_count = create_view([30, 30]), 40
    orders, state = TourOrders(view), list_states(view, turn_count)[-1]
    expected = list(islice(iterate_holders(state, view, "sweep", orders), 1, 1 + notice_count))
    state = advance_tour(state, view, orders, run_length=12.0, notice_count=notice_count)
    assert [tour.run_length for tour in state.tours] == [4.0, 12.0]
    assert list(islice(iterate_holders(state, view, "sweep", orders), notice_count)) == expected


@pytest.mark.parametrize("seed", range(6))
def test_bound_holds_while_sites_flap_and_holders_disagree_on_the_tour(seed):
    random, view = Random(seed), create_view([12, 9, 4], seed)
    all_orders = [TourOrders(view), TourOrders(create_view([12, 9, 4], seed + 100))]
    state, last_turns = WalkState(), dict.fromkeys(range(15), 0)
    for turn in range(1, 600):
        flapping = random.sample(range(15, 25), random.randrange(10))
        state = advance_tour(state, remove_sites(view, flapping), random.choice(all_orders))
        assert turn - min(last_turns.values()) <= get_max_gap_updates(25)
        if state.route[0] in last_turns:
            last_turns[state.route[0]] = turn


def test_state_of_600_sites_with_unequal_positions_is_below_a_kilobyte():
    random, state = Random(0), list_states(create_view([100] * 6), 700)[-1]
    for site in range(600):
        state = add_steps(state, site, 500 - int(random.expovariate(1 / 20)))
    levels = bytes(random.choices([0, 1, 2, 6], [80, 8, 10, 2], k=600))
    assert len(encode_walk_state(replace(state, slowdown_levels=levels))) < 1000


@pytest.mark.parametrize("policy", ["sweep", "simple"])
@pytest.mark.parametrize("seed", range(3))
def test_distance_is_the_first_index_among_the_holders(policy, seed):
    random, view = Random(seed), create_view([25, 20], seed)
    orders, state = TourOrders(view), WalkState()
    for turn in range(200):
        live = remove_sites(view, random.sample(range(45), random.randrange(8)))
        state = advance_tour(state, live, orders, policy, run_length=2.0 + 6 * (turn // 60))
        live = remove_sites(view, random.sample(range(45), random.randrange(8)))
        horizon = 2 * len(live.trainable) + ROUTE_LENGTH
        holders = list(islice(iterate_holders(state, live, policy, orders), horizon))
        expected = [holders.index(site) if site in holders else None for site in range(45)]
        assert [get_distance(state, live, policy, orders, site) for site in range(45)] == expected


@pytest.mark.parametrize(
    ("mixing", "setting", "depth", "interval_s", "expected"),
    [
        ("adaptive", "auto", 75, 0.3, 1.1),
        ("adaptive", "auto", 320, 0.04, 5),
        ("adaptive", "auto", 17, 0.001, 3),
        ("adaptive", "auto", 320, 0.001, 32),
        ("adaptive", "auto", 23, 0, 4),
        ("adaptive", 119, 119, 0.3, 20),
        ("alternate", "auto", 320, 0.001, 1),
    ],
)
def test_runs_are_as_short_as_the_rate_allows(mixing, setting, depth, interval_s, expected):
    manifest = SimpleNamespace(
        walk=WalkSettings(region_mixing=mixing),
        training=TrainingSettings(lookahead_depth=setting),
        model=SimpleNamespace(parameter_count=1000),
    )
    orders = TourOrders(create_view([20] * 6))
    assert plan_tour_run_length(manifest, orders, 0, depth, interval_s) == pytest.approx(expected)
