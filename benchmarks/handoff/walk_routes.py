"""Compares transition policies and sweep variants on a model of the links, without processes.

Usage: python -m benchmarks.handoff.walk_routes [--rounds 20] [--json]
A handoff takes the fastest path and costs diff_bytes / bottleneck rate + one-way delay.
"""

import argparse
import heapq
import json
import statistics
import time
from collections import Counter
from contextlib import ExitStack
from functools import cache
from itertools import groupby, pairwise
from pathlib import Path
from random import Random
from unittest.mock import patch

from parallax_walk.walk import sweep
from parallax_walk.walk.policies import advance_walk, repair_walk
from parallax_walk.walk.state import WalkState, add_steps, encode_walk_state
from parallax_walk.walk.view import Edge, NetworkView

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
RELAY_COST_S = 0.001
NO_LIMIT = 10**9
# Name: policy, whether the policy is told the diff size, overrides of walk.sweep constants.
VARIANTS = {
    "sweep": ("sweep", True, {}),
    "sweep, rate-blind": ("sweep", False, {}),
    "sweep, no transfer discount": ("sweep", True, {"TRANSFER_DISCOUNT": 0.0}),
    "sweep, no pending-neighbor penalty": ("sweep", True, {"PENDING_NEIGHBOR_PENALTY": 0.0}),
    "sweep, relay penalty 0.6": ("sweep", True, {"RELAY_PENALTY": 0.6}),
    "sweep, 40 expansions": ("sweep", True, {"SEARCH_EXPANSION_COUNT": 40}),
    "sweep, region limit 3": ("sweep", True, {"MAX_REGION_RUN_LENGTH": 3}),
    "sweep, region limit 12": ("sweep", True, {"MAX_REGION_RUN_LENGTH": 12}),
    "sweep, no region limit": ("sweep", True, {"MAX_REGION_RUN_LENGTH": NO_LIMIT}),
    "metropolis": ("metropolis", True, {}),
    "simple": ("simple", True, {}),
}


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


def measure_variant(view, find_path, policy, diff_bytes, round_count):
    state = repair_walk(WalkState(), view, 0, policy, diff_bytes, b"benchmark", False)
    visits, advance_s, encode_s, sizes = [], [], [], []
    for _ in range(round_count * len(view.members)):
        visits.append(state.route[0])
        start = time.perf_counter()
        state = advance_walk(state, view, visits[-1], policy, diff_bytes, b"benchmark")
        advanced = time.perf_counter()
        state = add_steps(state, visits[-1], 4)
        sizes.append(len(encode_walk_state(state)))
        encode_s.append(time.perf_counter() - advanced)
        advance_s.append(advanced - start)
    paths = [find_path(a, b) for a, b in pairwise(visits)]
    total_hops, max_gap_hops, last_visit = 0, 0, dict.fromkeys(view.members, 0)
    for site, (_, hops) in zip(visits[1:], paths, strict=True):
        total_hops += hops
        max_gap_hops = max(max_gap_hops, total_hops - last_visit[site])
        last_visit[site] = total_hops
    counts = Counter(visits)
    return {
        "handoff_ms": round(1e3 * statistics.mean(cost_s for cost_s, _ in paths), 1),
        "hops_per_update": round(total_hops / len(paths), 2),
        "max_path_hops": max(hops for _, hops in paths),
        "max_gap_hops": max(max_gap_hops, total_hops - min(last_visit.values())),
        "visits_min_max": [min(counts[site] for site in view.members), max(counts.values())],
        "max_region_run": max(
            len(list(run)) for _, run in groupby(visits, view.regions.__getitem__)
        ),
        "advance_us_p50": round(1e6 * statistics.median(advance_s)),
        "advance_us_p99": round(1e6 * statistics.quantiles(advance_s, n=100)[-1]),
        "encode_us_p50": round(1e6 * statistics.median(encode_s)),
        "state_bytes": round(statistics.mean(sizes)),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    topologies = {
        "consortium-private": (load_scenario_view("consortium-private"), 150_000),
        "consortium": (load_scenario_view("consortium"), 450_000),
        "consortium-tiny": (load_scenario_view("consortium-tiny"), 14_000),
        "uneven-600": (generate_view([380, 120, 60, 25, 10, 5], 0.0), 450_000),
        "hubs-600": (generate_view([60] * 10, 0.9), 450_000),
        "large-2000": (generate_view([250] * 8, 0.3), 450_000),
    }
    for topology, (view, diff_bytes) in topologies.items():
        find_path = create_path_finder(view, diff_bytes)
        for variant, (policy, is_rate_aware, overrides) in VARIANTS.items():
            with ExitStack() as stack:
                for name, value in overrides.items():
                    stack.enter_context(patch.object(sweep, name, value))
                result = measure_variant(
                    view, find_path, policy, diff_bytes * is_rate_aware, arguments.rounds
                )
            if arguments.json:
                print(json.dumps({"topology": topology, "variant": variant, **result}), flush=True)
            else:
                fields = " ".join(f"{name}={value}" for name, value in result.items())
                print(f"{topology:16}{variant:36}{fields}", flush=True)


if __name__ == "__main__":
    main()
