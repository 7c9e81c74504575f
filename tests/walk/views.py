"""Network views for the walk tests."""

from dataclasses import replace
from random import Random

from parallax_walk.walk.view import Edge, NetworkView


def create_view(region_sizes, seed=0):
    """Return a ring with random chords, most of them within a region, and mixed rates."""
    random = Random(seed)
    regions = tuple(f"r{index}" for index, size in enumerate(region_sizes) for _ in range(size))
    sites = range(len(regions))
    uplinks = [random.choice([20, 100, 1000]) * 125_000 for _ in sites]
    pairs = {(site, (site + 1) % len(sites)) for site in sites}
    for site in sites:
        local_sites = [other for other in sites if regions[other] == regions[site]]
        pairs.add((site, random.choice(local_sites if random.random() < 0.85 else sites)))
    edges = [[] for _ in sites]
    for a, b in sorted({(min(pair), max(pair)) for pair in pairs if pair[0] != pair[1]}):
        delay_s = 0.005 if regions[a] == regions[b] else 0.025
        edges[a].append(Edge(b, delay_s, min(uplinks[a], uplinks[b])))
        edges[b].append(Edge(a, delay_s, min(uplinks[a], uplinks[b])))
    members = frozenset(sites)
    return NetworkView(regions, uplinks, edges, members, members, members, members)


def remove_sites(view, down_sites):
    """Return `view` with `down_sites` unreachable. The other sites stay connected."""
    live = view.members.difference(down_sites)
    return replace(view, reachable=live, trainable=live, durable=live)
