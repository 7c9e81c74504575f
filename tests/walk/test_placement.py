from collections import Counter
from dataclasses import replace

import pytest

from parallax_walk.walk.placement import choose_initial_acceptors, choose_next_acceptors
from tests.walk.views import create_view, remove_sites


def get_region_loads(view, committee):
    return sorted(Counter(view.regions[site] for site in committee).values(), reverse=True)


def choose_spread(view, committee, slots_in_term, seed=b""):
    return choose_next_acceptors(view, committee, [], "spread", slots_in_term, seed)


@pytest.mark.parametrize(
    ("region_sizes", "expected_loads"),
    [
        ([20] * 6, [2, 1, 1, 1, 1, 1]),
        ([20] * 4, [2, 2, 2, 1]),
        ([20] * 3, [3, 2, 2]),
        ([20, 1], [6, 1]),
        ([2, 1], [2, 1]),
    ],
)
def test_initial_committee_is_spread_evenly(region_sizes, expected_loads):
    view = create_view(region_sizes)
    committee = choose_initial_acceptors(view)
    assert len(set(committee)) == len(committee)
    assert get_region_loads(view, committee) == expected_loads


def test_rotation_replaces_the_oldest_acceptor_with_a_fast_site():
    view = create_view([30] * 6)
    committee = choose_initial_acceptors(view)
    for term in range(30):
        assert all(choose_spread(view, committee, slots) is None for slots in range(64))
        rotated = choose_spread(view, committee, 64, b"%d" % term)
        assert rotated[:-1] == committee[1:]
        assert rotated[-1] not in committee
        assert view.uplink_bytes_per_s[rotated[-1]] == max(view.uplink_bytes_per_s)
        assert get_region_loads(view, rotated) == [2, 1, 1, 1, 1, 1]
        committee = rotated


def test_rotation_keeps_the_only_site_of_a_required_region():
    view = create_view([10, 10, 10, 1])
    committee = choose_initial_acceptors(view)
    for _ in range(20):
        committee = choose_spread(view, committee, 64)
        assert get_region_loads(view, committee) == [2, 2, 2, 1]


def test_lost_region_is_replaced_and_rebalanced_on_return():
    view = create_view([10] * 4)
    outage = remove_sites(view, range(10))
    committee = choose_spread(outage, choose_initial_acceptors(view), 1)
    assert outage.durable.issuperset(committee)
    assert get_region_loads(view, committee) == [3, 2, 2]
    assert choose_spread(outage, committee, 8) is None
    assert get_region_loads(view, choose_spread(view, committee, 8)) == [2, 2, 2, 1]


@pytest.mark.parametrize("placement", ["spread", "route"])
def test_committee_never_shrinks(placement):
    view = create_view([5, 5])
    committee = choose_initial_acceptors(view)
    degraded = replace(view, durable=frozenset(committee[:3]))
    assert choose_next_acceptors(degraded, committee, [], placement, 70, b"") is None
    refilled = choose_next_acceptors(degraded, committee[:5], [], placement, 0, b"")
    assert len(set(refilled)) == 7
    assert set(refilled).issuperset(committee[:5])


def test_removed_member_leaves_the_committee():
    view = create_view([7])
    committee = choose_initial_acceptors(view)
    view = remove_sites(replace(view, members=view.members - {3}), [])
    assert set(choose_spread(view, committee, 0)) == view.members


def test_route_placement_follows_the_route():
    view = create_view([20, 20])
    committee, route = list(range(7)), list(range(20, 36))
    assert choose_next_acceptors(view, committee, route, "route", 3, b"") is None
    moved = choose_next_acceptors(remove_sites(view, [21]), committee, route, "route", 4, b"")
    assert moved == [20, 22, 23, 24, 25, 26, 27]
