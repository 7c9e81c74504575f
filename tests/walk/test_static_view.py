from types import SimpleNamespace

import pytest

from parallax_walk.config.manifest import Link, Site, WalkSettings
from parallax_walk.walk.static_view import create_static_view
from parallax_walk.walk.view import Edge


def create_manifest(sites, links):
    model = SimpleNamespace(parameter_count=4_000_000)
    return SimpleNamespace(sites=sites, links=links, model=model, walk=WalkSettings())


def test_edges_combine_link_and_uplink_caps_and_omit_removed_sites():
    sites = (
        Site("a", "north", (), uplink_mbit_s=80),
        Site("b", "north", ()),
        Site("c", "south", ()),
        Site("d", "south", (), removed=True),
    )
    links = (Link(0, 1, mbit_s=800, rtt_ms=20), Link(1, 2, rtt_ms=4), Link(2, 3))
    view = create_static_view(create_manifest(sites, links))
    assert view.members == view.trainable == {0, 1, 2}
    assert view.edges[1] == (Edge(0, 0.01, 1e7), Edge(2, 0.002, 1.25e9))
    assert view.edges[2:] == ((Edge(1, 0.002, 1.25e9),), ())


@pytest.mark.parametrize(
    ("uplinks_mbit_s", "expected"),
    [
        ((100, 0.001, 100, 100), {0, 2, 3}),
        ((100, 1, 100, 100), {0, 1, 2, 3}),
        ((0.01, 0.01, 0.01, 0.02), {0, 1, 2, 3}),
    ],
)
def test_only_an_outlier_that_would_stall_the_walk_is_left_off_the_route(uplinks_mbit_s, expected):
    sites = [Site("s", "r", (), uplink_mbit_s=mbit_s) for mbit_s in uplinks_mbit_s]
    links = [Link(index, (index + 1) % 4) for index in range(4)]
    assert create_static_view(create_manifest(sites, links)).trainable == expected
