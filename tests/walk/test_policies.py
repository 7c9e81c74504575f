from collections import Counter
from dataclasses import replace
from itertools import groupby, pairwise
from random import Random

import networkx
import pytest

from parallax_walk.walk.bounds import get_max_gap_hops, get_max_gap_updates
from parallax_walk.walk.policies import advance_walk, repair_walk
from parallax_walk.walk.region_skew import MAX_RUN_LENGTH
from parallax_walk.walk.state import ROUTE_LENGTH, WalkState
from tests.walk.views import create_view, remove_sites

DIFF_BYTES = 1_000_000


def start_walk(view, policy="sweep", seed=b"seed", diff_bytes=DIFF_BYTES):
    return repair_walk(WalkState(), view, 0, policy, diff_bytes, seed, drop_head=False)


def advance_sweep(state, view):
    return advance_walk(state, view, state.route[0], "sweep", DIFF_BYTES, b"seed")


def list_visits(view, visit_count, policy="sweep", seed=b"seed", diff_bytes=DIFF_BYTES):
    state, visits = start_walk(view, policy, seed, diff_bytes), []
    for _ in range(visit_count):
        visits.append(state.route[0])
        state = advance_walk(state, view, visits[-1], policy, diff_bytes, seed)
    return visits


@pytest.mark.parametrize("region_sizes", [[1], [2], [3, 2], [17], [1] * 20, [40, 30, 5]])
def test_sweep_visits_each_site_once_per_round(region_sizes):
    site_count = sum(region_sizes)
    visits = list_visits(create_view(region_sizes), 5 * site_count)
    for start in range(0, len(visits), site_count):
        assert sorted(visits[start : start + site_count]) == list(range(site_count))
    assert site_count == 1 or all(a != b for a, b in pairwise(visits))


@pytest.mark.parametrize("policy", ["sweep", "metropolis", "simple"])
def test_planned_route_is_stable(policy):
    view = create_view([10, 10])
    state = start_walk(view, policy)
    for index in range(60):
        advanced = advance_walk(state, view, state.route[0], policy, index * 1000, b"%d" % index)
        assert len(advanced.route) == ROUTE_LENGTH
        assert advanced.route[:-1] == state.route[1:]
        state = advanced


def test_order_follows_the_seed_and_differs_between_rounds():
    view = create_view([30, 30])
    visits = list_visits(view, 600)
    assert visits == list_visits(view, 600)
    assert visits != list_visits(view, 600, seed=b"other")
    assert len({tuple(visits[start : start + 60]) for start in range(0, 600, 60)}) == 10


@pytest.mark.parametrize("seed", range(30))
def test_gap_bound_holds_while_sites_flap_and_holders_fail(seed):
    random = Random(seed)
    full_view = create_view([random.randint(2, 12) for _ in range(3)], seed)
    sites = sorted(full_view.members)
    flapping = random.sample(sites, len(sites) // 2)
    state, view, waits = start_walk(full_view), full_view, Counter()
    for _ in range(600):
        if random.random() < 0.2:
            down = random.sample(flapping, random.randint(0, len(flapping)))
            view = replace(full_view, trainable=full_view.members.difference(down))
        holder = state.route[0]
        if holder in view.trainable:
            waits.update(view.trainable)
            assert max(waits.values()) <= get_max_gap_updates(len(sites))
            del waits[holder]
        for site in view.members - view.trainable:
            del waits[site]
        state = advance_sweep(state, view)
        assert view.trainable.issuperset(state.route)


def test_gap_in_hops_is_within_the_bound():
    view = create_view([25, 25, 10])
    graph = networkx.Graph((a, edge.neighbor) for a in view.members for edge in view.edges[a])
    total_hops, last_visit = 0, Counter()
    bound = get_max_gap_hops(60, networkx.diameter(graph))
    for source, target in pairwise(list_visits(view, 1200)):
        total_hops += networkx.shortest_path_length(graph, source, target)
        assert total_hops - last_visit[target] <= bound
        last_visit[target] = total_hops


def test_site_that_returns_within_the_round_keeps_its_turn():
    view = create_view([60])
    state = start_walk(view)
    site = state.route[3]
    state = advance_sweep(state, remove_sites(view, [site]))
    assert site not in state.route
    visits = []
    while state.round == 1:
        visits.append(state.route[0])
        state = advance_sweep(state, view)
    assert visits.count(site) == 1


@pytest.mark.parametrize("early_site_count", [1, 2, 5])
def test_first_ready_sites_do_not_keep_the_whole_route(early_site_count):
    view = create_view([12])
    state = start_walk(replace(view, trainable=frozenset(range(early_site_count))))
    visits = []
    for _ in range(early_site_count + 24):
        visits.append(state.route[0])
        state = advance_sweep(state, view)
    assert sorted(visits[early_site_count:]) == sorted([*range(12)] * 2)


def test_dropped_head_gets_no_second_turn_in_the_round():
    view = create_view([40])
    state = start_walk(view)
    failed = state.route[0]
    assert repair_walk(state, view, 5, "sweep", DIFF_BYTES, b"", drop_head=False) == state
    state = repair_walk(state, view, 5, "sweep", DIFF_BYTES, b"", drop_head=True)
    while state.round == 1:
        assert state.route[0] != failed
        state = advance_sweep(state, view)


def test_appended_site_joins_the_current_round():
    state, view, visits = start_walk(create_view([40])), create_view([41]), []
    while state.round == 1:
        visits.append(state.route[0])
        state = advance_sweep(state, view)
    assert sorted(visits) == list(range(41))


def test_minority_finishes_its_round_and_pauses():
    view = create_view([10, 10])
    minority = remove_sites(view, range(10, 20))
    assert start_walk(minority) is None
    state = repair_walk(start_walk(view), minority, 0, "sweep", DIFF_BYTES, b"", drop_head=False)
    visits = [state.route[0]]
    while (advanced := advance_sweep(state, minority)) is not None:
        state = advanced
        visits.append(state.route[0])
    assert sorted(visits) == list(range(10))
    assert repair_walk(state, view, 0, "sweep", DIFF_BYTES, b"", drop_head=True).round > 1


def test_walk_pauses_without_a_trainable_site():
    view = create_view([5])
    assert advance_sweep(start_walk(view), replace(view, trainable=frozenset())) is None


def test_site_without_known_links_is_still_visited():
    view = replace(create_view([6]), edges=[[] for _ in range(6)])
    assert sorted(list_visits(view, 6)) == list(range(6))


@pytest.mark.parametrize("region_sizes", [[50] * 4, [120, 40, 15, 5], [150, 30]])
def test_region_runs_are_limited(region_sizes):
    view = create_view(region_sizes)
    visits = list_visits(view, 5 * sum(region_sizes))
    runs = [len(list(run)) for _, run in groupby(visits, view.regions.__getitem__)]
    assert max(runs) <= MAX_RUN_LENGTH


def test_dominant_region_is_split_evenly():
    view = create_view([200, 3])
    runs = [len(list(run)) for _, run in groupby(list_visits(view, 203), view.regions.__getitem__)]
    assert max(runs) <= 51


def test_large_diffs_group_slow_sites():
    view = create_view([100, 100])

    def get_transfer_time(diff_bytes):
        visits = list_visits(view, 1000, diff_bytes=diff_bytes)
        uplinks = view.uplink_bytes_per_s
        return sum(DIFF_BYTES / min(uplinks[a], uplinks[b]) for a, b in pairwise(visits))

    assert get_transfer_time(DIFF_BYTES) < 0.9 * get_transfer_time(0)


@pytest.mark.parametrize("policy", ["simple", "metropolis"])
def test_baselines_have_their_stationary_distribution(policy):
    view = create_view([12])
    visits = list_visits(view, 20_000, policy)
    for source, target in pairwise(visits):
        is_neighbor = any(edge.neighbor == target for edge in view.edges[source])
        assert is_neighbor or (policy == "metropolis" and source == target)
    weights = [len(edges) if policy == "simple" else 1 for edges in view.edges]
    for site, weight in enumerate(weights):
        assert visits.count(site) / len(visits) == pytest.approx(weight / sum(weights), rel=0.15)
