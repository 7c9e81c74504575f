from types import SimpleNamespace

from parallax_walk.config.manifest import Link, Site
from parallax_walk.walk.static_view import create_static_view
from parallax_walk.walk.view import Edge


def test_edges_combine_link_and_uplink_caps_and_omit_removed_sites():
    sites = (
        Site("a", "north", (), uplink_mbit_s=80),
        Site("b", "north", ()),
        Site("c", "south", ()),
        Site("d", "south", (), removed=True),
    )
    links = (Link(0, 1, mbit_s=800, rtt_ms=20), Link(1, 2, rtt_ms=4), Link(2, 3))
    view = create_static_view(SimpleNamespace(sites=sites, links=links))
    assert view.members == view.trainable == {0, 1, 2}
    assert view.edges[1] == (Edge(0, 0.01, 1e7), Edge(2, 0.002, 1.25e9))
    assert view.edges[2:] == ((Edge(1, 0.002, 1.25e9),), ())
