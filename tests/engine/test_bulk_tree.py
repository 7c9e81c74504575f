"""The tree of a staged diff or a checkpoint."""

from dataclasses import replace

from parallax_walk.engine.weights.bulk_tree import plan_bulk_paths
from parallax_walk.walk.view import Edge, NetworkView

SIZE, FAST, SLOW = 190_000, 125e6, 2.5e6


def plan_paths(links, destinations, unreachable=()):
    """`links` maps pairs of sites to their rate. Site 0 is the source."""
    count = 1 + max(map(max, links))
    edges = [[] for _ in range(count)]
    for (first, second), rate in links.items():
        edges[first].append(Edge(second, 0.005, rate))
        edges[second].append(Edge(first, 0.005, rate))
    sites = frozenset(range(count))
    view = NetworkView(
        regions=("r",) * count,
        uplink_bytes_per_s=(FAST,) * count,
        edges=tuple(map(tuple, edges)),
        members=sites,
        reachable=sites,
        trainable=sites,
        durable=sites,
    )
    view = replace(view, reachable=sites.difference(unreachable))
    return plan_bulk_paths(view, 0, destinations, SIZE, SIZE / SLOW)


def test_far_destination_joins_through_a_near_one_instead_of_its_shortest_path():
    links = dict.fromkeys([(0, 4), (4, 5), (5, 1), (0, 6), (6, 2), (2, 3), (3, 1)], FAST)
    assert plan_paths(links, [1, 2, 3]) == [(6, 2), (6, 2, 3), (6, 2, 3, 1)]


def test_no_fast_destination_is_behind_a_slow_one():
    links = {(0, 1): SLOW, (1, 2): SLOW, (0, 3): FAST, (3, 2): FAST}
    assert plan_paths(links, [1, 2])[0] == (3, 2)


def test_source_and_unreachable_sites_are_left_out():
    assert plan_paths({(0, 1): FAST, (2, 3): FAST}, [0, 1, 3], unreachable=[2, 3]) == [(1,)]
