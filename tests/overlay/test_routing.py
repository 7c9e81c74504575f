import random
from operator import call

import msgspec
import pytest

from parallax_walk.errors import InvalidMessageError
from parallax_walk.overlay.paths import PathTree, SharedTree
from parallax_walk.overlay.router import Router, create_tree
from parallax_walk.overlay.topology import Advertisement, Topology
from parallax_walk.walk.link_rates import compute_path_rates
from parallax_walk.walk.view import Edge, NetworkView
from tests.walk import views

# Site 0 reaches site 3 through site 1 (short and slow) or site 2 (long and fast).
LINKS = [(0, 1, 0.001, 1e6), (1, 3, 0.001, 1e6), (0, 2, 0.02, 1e8), (2, 3, 0.02, 1e8)]
SITES = frozenset(range(4))


def create_view(links=LINKS):
    edges = [[] for _ in SITES]
    for a, b, delay_s, rate in links:
        edges[a].append(Edge(b, delay_s, rate))
        edges[b].append(Edge(a, delay_s, rate))
    return NetworkView(("r",) * 4, (1e8, 1e6, 1e8, 1e8), edges, SITES, SITES, SITES, SITES)


def create_advertisement(site, neighbors, sequence=1):
    return Advertisement(site, sequence, 1, 1, (0, 0), neighbors)


def test_path_depends_on_the_message_size():
    assert PathTree(create_view(), 0, 100, None).get_path(3) == (1, 3)
    assert PathTree(create_view(), 0, 10**6, None).get_path(3) == (2, 3)


@pytest.mark.parametrize(("link_cost_s", "expected_path"), [(0.0, (2, 3)), (0.02, (1, 3))])
def test_shared_tree_trades_delay_for_fewer_links(link_cost_s, expected_path):
    links = [(0, 1, 0.01, 1e8), (1, 3, 0.01, 1e8), (0, 2, 0.005, 1e8), (2, 3, 0.005, 1e8)]
    tree = SharedTree(create_view(links), 0, 1000, 1, link_cost_s)
    tree.add_path((1,))
    assert tree.add_destination(3) == tree.add_destination(3) == expected_path
    assert tree.add_destination(1) == (1,)


def test_shared_tree_has_no_path_to_a_disconnected_site():
    assert SharedTree(create_view(LINKS[:2]), 0, 1000, None, 0.0).add_destination(2) is None


def test_path_rate_is_that_of_the_slowest_link_to_the_best_connected_site():
    links = [(0, 1, 0.01, 1e9), (1, 2, 0.01, 1e6), (2, 3, 0.01, 1e8)]
    assert compute_path_rates(create_view(links).edges) == [1e9, 1e9, 1e6, 1e6]


def test_link_is_live_only_while_both_ends_advertise_it():
    topology = Topology(0, create_view())
    for site, neighbors in enumerate([(1,), (0, 3), (0, 3), (1,)]):
        topology.merge(create_advertisement(site, neighbors))
    assert topology.get_view().reachable == {0, 1, 3}
    assert topology.merge(create_advertisement(1, (0,), sequence=2))
    assert not topology.merge(create_advertisement(1, (0, 3), sequence=1))
    assert topology.get_view().reachable == {0, 1}


def test_view_after_any_changes_equals_a_fresh_one():
    generator, topology = random.Random(0), Topology(0, create_view())
    for sequence in range(1, 500):
        neighbors = tuple(site for site in SITES if generator.random() < 0.7)
        advertisement = create_advertisement(generator.randrange(4), neighbors, sequence)
        topology.merge(msgspec.structs.replace(advertisement, is_durable=sequence % 3 > 0))
        if generator.random() < 0.5:
            fresh = Topology(0, create_view())
            for known in topology.advertisements.values():
                fresh.merge(known)
            assert topology.get_view() == fresh.get_view()


@pytest.mark.parametrize("seed", range(3))
def test_reachable_sites_follow_batches_of_changes_in_a_sparse_network(seed):
    generator, view = random.Random(seed), views.create_view([12, 10, 8], seed)
    topology, sizes = Topology(0, view), set()
    for sequence in range(1, 3000):
        site, share = generator.randrange(30), 0.45 + 0.15 * (sequence // 200 % 3)
        neighbors = tuple(x.neighbor for x in view.edges[site] if generator.random() < share)
        topology.merge(create_advertisement(site, neighbors, sequence))
        if generator.random() < 0.3:
            actual = topology.get_view()
            tree = PathTree(actual, 0, 0, None)
            assert actual.reachable == {x for x in range(30) if tree.get_path(x) is not None}
            sizes.add(len(actual.reachable))
    assert len(sizes) > 15


def test_lost_link_reads_few_sites_and_keeps_the_sets_of_the_view():
    class CountingList(list):
        read_count = 0

        def __getitem__(self, index):
            self.read_count += 1
            return super().__getitem__(index)

    view = views.create_view([100] * 3)
    topology, neighbors = Topology(0, view), [[x.neighbor for x in item] for item in view.edges]
    for site, item in enumerate(neighbors):
        topology.merge(create_advertisement(site, tuple(item)))
    before = topology.get_view()
    topology._edges = edges = CountingList(topology._edges)
    topology.merge(create_advertisement(250, tuple(neighbors[250][1:]), 2))
    after = topology.get_view()
    assert len(after.edges[250]) == len(before.edges[250]) - 1
    assert after.reachable is before.reachable and after.trainable is before.trainable
    assert edges.read_count < 30


def test_multicast_crosses_each_link_once_at_its_most_urgent_priority():
    frames, crossings, deliveries = [], [], []
    routers = [Router(site, lambda *frame: frames.append(frame), call) for site in range(5)]
    (branch,) = create_tree([((1, 2, 3), 9), ((1, 4), 2), ((1, 2), 5)])
    routers[0].send(branch, b"diff", is_control=False)
    while frames:
        site, frame, priority = frames.pop(0)
        crossings.append((site, priority))
        routers[site].receive_frame(
            frame, lambda origin, data, site=site: deliveries.append((site, origin, bytes(data)))
        )
    assert crossings == [(1, 2), (2, 5), (4, 2), (3, 9)]
    assert deliveries == [(2, 0, b"diff"), (4, 0, b"diff"), (3, 0, b"diff")]


def test_deeply_nested_route_is_rejected():
    branch = msgspec.msgpack.encode([1, 1, False, []])[:-1] + b"\x91"
    frame = b"\x95\x00\xc2\xc2\x91" + branch * 100_000
    with pytest.raises(InvalidMessageError):
        Router(0, lambda *frame: None, call).receive_frame(frame, lambda *delivery: None)
