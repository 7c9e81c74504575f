"""Models of the links between sites, and the time of a handoff on them."""

import heapq
import json
from functools import cache
from pathlib import Path
from random import Random

from parallax_walk.walk.view import Edge, NetworkView

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
RELAY_COST_S = 0.001


def create_view(regions, uplinks_mbit_s, links):
    """`links` maps a pair of site indexes to its round trip in milliseconds."""
    uplinks = tuple(mbit_s * 1e6 / 8 for mbit_s in uplinks_mbit_s)
    edges = [[] for _ in regions]
    for (a, b), rtt_ms in links.items():
        edges[a].append(Edge(b, rtt_ms / 2000, min(uplinks[a], uplinks[b])))
        edges[b].append(Edge(a, rtt_ms / 2000, min(uplinks[a], uplinks[b])))
    sites = frozenset(range(len(regions)))
    return NetworkView(tuple(regions), uplinks, edges, sites, sites, sites, sites)


def load_scenario_view(name):
    scenario = json.loads((SCENARIO_DIRECTORY / f"{name}.json").read_text())
    sites = scenario["sites"]
    indexes = {site["id"]: index for index, site in enumerate(sites)}
    links = {(indexes[link["a"]], indexes[link["b"]]): link["rtt_ms"] for link in scenario["links"]}
    return create_view([s["region"] for s in sites], [s["uplink_mbit_s"] for s in sites], links)


def generate_view(region_sizes, hub_share):
    """Return ring-connected regions with random chords, `hub_share` of which end at a hub."""
    random = Random(1)
    regions, uplinks, links = [], [], {}
    for region, size in enumerate(region_sizes):
        sites = range(len(regions), len(regions) + size)
        hubs = sites[::10]
        regions += [f"r{region}"] * size
        uplinks += [
            1000 if site in hubs else random.choice([20, 50, 100, 100, 300]) for site in sites
        ]
        for site in sites:
            chord = random.choice(hubs if random.random() < hub_share else sites)
            for other in (sites[(site - sites[0] + 1) % size], chord):
                if other != site:
                    links[min(site, other), max(site, other)] = random.uniform(4, 20)
        for _ in range(2 + size // 10 if region else 0):
            links[random.randrange(sites[0]), random.choice(sites)] = random.uniform(30, 120)
    return create_view(regions, uplinks, links)


def create_path_finder(view, diff_bytes):
    @cache
    def find_path(source, target):
        """Return the seconds and hops of the fastest path."""
        queue, delays = [(0.0, 0.0, 0.0, 0, source)], {}
        while True:
            _, delay_s, transfer_s, hops, site = heapq.heappop(queue)
            if site == target:
                return delay_s + transfer_s, hops
            if delay_s < delays.get(site, float("inf")):
                delays[site] = delay_s
                for edge in view.edges[site]:
                    label = (delay_s + edge.delay_s, max(transfer_s, diff_bytes / edge.bytes_per_s))
                    cost_s = sum(label) + RELAY_COST_S * hops
                    heapq.heappush(queue, (cost_s, *label, hops + 1, edge.neighbor))

    return find_path
