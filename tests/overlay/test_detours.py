"""Which slow links keep their traffic, because every detour is much slower."""

from random import Random

import networkx
import pytest

from parallax_walk.walk.link_rates import (
    BACKUP_RATE_RATIO,
    MAX_DETOUR_TRANSFER_S,
    find_links_with_slow_detours,
)
from parallax_walk.walk.view import Edge

SNAPSHOT_SIZE = 10


def list_edges(graph):
    return [[Edge(other, 0.0, x["weight"]) for other, x in graph[site].items()] for site in graph]


@pytest.mark.parametrize("seed", range(10))
def test_result_follows_the_widest_path_around_all_links(seed):
    random, graph = Random(seed), networkx.gnm_random_graph(30, 50, seed)
    networkx.set_edge_attributes(
        graph, {x: 3 ** random.randrange(6) for x in graph.edges}, "weight"
    )
    links = random.sample(sorted(graph.edges), 12)
    tree = networkx.maximum_spanning_tree(networkx.restricted_view(graph, [], links))
    expected = set()
    for first, second in (link for link in links if networkx.has_path(tree, *link)):
        path = networkx.shortest_path(tree, first, second)
        rate = min(tree.edges[edge]["weight"] for edge in networkx.utils.pairwise(path))
        is_backup = BACKUP_RATE_RATIO * rate < graph.edges[first, second]["weight"]
        if is_backup and rate * MAX_DETOUR_TRANSFER_S < SNAPSHOT_SIZE:
            expected |= {(first, second), (second, first)}
    both_directions = {*links, *(link[::-1] for link in links)}
    actual = find_links_with_slow_detours(list_edges(graph), both_directions, SNAPSHOT_SIZE)
    assert actual == expected


def test_near_detour_is_found_without_reading_distant_sites():
    graph = networkx.circulant_graph(600, [1, 2])
    networkx.set_edge_attributes(graph, 100, "weight")
    edges = list_edges(graph)
    edges[10:590] = [None] * 580
    assert not find_links_with_slow_detours(edges, {(0, 1), (1, 0)}, SNAPSHOT_SIZE)
