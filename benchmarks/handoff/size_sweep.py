"""Run adapter sizes and visit times on random uneven topologies, each against its own bound.

The bound charges every saved update its visit, one transfer of its actual diff at the slower of
the two uplinks, and the one-way delay of the shortest path. Commits, codecs and prefetch are free.

    python -m benchmarks.handoff.size_sweep --output output/sweep 0.5:20 16:500 256:5000
"""

import argparse
import heapq
import json
import random
import subprocess
import sys
from collections import defaultdict
from pathlib import Path


def create_topology(site_count, seed, rates):
    """Return sites in regions of unequal size, linked by preferential attachment."""
    generator = random.Random(seed)
    region_count = generator.randint(4, 8)
    region_weights = [generator.uniform(1, 4) for _ in range(region_count)]
    sites = [
        {
            "id": f"s{index:04}",
            "region": f"r{generator.choices(range(region_count), region_weights)[0]}",
            "note_count": int(20_000 * 100 ** generator.random()),
            "uplink_mbit_s": generator.choice(rates),
            "slowdown": generator.choices([1.0, 1.5, 4.0], [0.8, 0.17, 0.03])[0],
        }
        for index in range(site_count)
    ]
    neighbors = defaultdict(set)
    links = []

    def add_link(a, b):
        neighbors[a].add(b)
        neighbors[b].add(a)
        is_local = sites[a]["region"] == sites[b]["region"]
        rate = min(sites[a]["uplink_mbit_s"], sites[b]["uplink_mbit_s"])
        rtt_ms = generator.randint(2, 25) if is_local else generator.randint(25, 90)
        links.append({"a": sites[a]["id"], "b": sites[b]["id"], "mbit_s": rate, "rtt_ms": rtt_ms})

    def choose_neighbor(site, candidates):
        candidates = [c for c in candidates if c != site and c not in neighbors[site]]
        candidates = [c for c in candidates if len(neighbors[c]) < 12]
        weights = [
            (1 + len(neighbors[c])) * (40 if sites[c]["region"] == sites[site]["region"] else 1)
            for c in candidates
        ]
        return generator.choices(candidates, weights)[0]

    for site in range(1, site_count):
        add_link(site, choose_neighbor(site, range(site)))
    for site in range(site_count):
        while len(neighbors[site]) < 4:
            add_link(site, choose_neighbor(site, range(site_count)))
    return sites, links


def compute_delay_s(links_by_site, source, destination):
    heap, settled = [(0.0, source)], set()
    while True:
        delay_s, site = heapq.heappop(heap)
        if site == destination:
            return delay_s
        if site not in settled:
            settled.add(site)
            for neighbor, link_delay_s in links_by_site[site]:
                heapq.heappush(heap, (delay_s + link_delay_s, neighbor))


def compute_bound(scenario, events_path):
    sites = {site["id"]: site for site in scenario["sites"]}
    links_by_site = defaultdict(list)
    for link in scenario["links"]:
        links_by_site[link["a"]].append((link["b"], link["rtt_ms"] / 2000))
        links_by_site[link["b"]].append((link["a"], link["rtt_ms"] / 2000))
    visit_s = handoff_s = 0.0
    for line in events_path.open():
        event = json.loads(line)
        if event["event"] == "proposed" and event["kind"] == "update":
            author, receiver = event["site"], event["receiver"]
            rate = min(sites[author]["uplink_mbit_s"], sites[receiver]["uplink_mbit_s"])
            visit_s += scenario["train_ms"] * sites[author]["slowdown"] / 1000
            handoff_s += event["diff_size"] * 8e-6 / rate
            handoff_s += compute_delay_s(links_by_site, author, receiver)
    return visit_s / (visit_s + handoff_s) if visit_s else 0.0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="ADAPTER_MB:TRAIN_MS")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rates", type=int, nargs="+", default=[20, 40, 100, 200, 500, 1000])
    arguments = parser.parse_args()
    for index, case in enumerate(arguments.cases):
        adapter_mb, train_ms = map(float, case.split(":"))
        sites, links = create_topology(arguments.sites, arguments.seed + index, arguments.rates)
        scenario = {
            "name": case,
            "seed": arguments.seed + index,
            "data_skew_alpha": 0.1,
            "duration_s": arguments.duration_s,
            "adapter_mb": adapter_mb,
            "train_ms": train_ms,
            "publish_interval_s": arguments.duration_s / 2.5,
            "readers": {"count": 4, "requests_per_s": min(2, 16 / adapter_mb)},
            "faults": [],
            "sites": sites,
            "links": links,
        }
        directory = arguments.output / case.replace(":", "-")
        directory.mkdir(parents=True, exist_ok=True)
        path = directory / "scenario.json"
        path.write_text(json.dumps(scenario))
        parallax = Path(sys.executable).with_name("parallax")
        with (directory / "bench.log").open("w") as log:
            subprocess.run([parallax, "bench", path, "--output", directory], stdout=log, stderr=log)
        report = json.loads((directory / "report.json").read_text())
        row = {"case": case, "bound": compute_bound(scenario, directory / "events.jsonl")}
        for name in (
            "ceiling_share",
            "saved_updates",
            "overhead_ms_mean",
            "train_overrun_ms_mean",
            "regeneration_attempts",
            "node_memory_mb_max",
            "host_cpu_share",
            "violations",
        ):
            row[name] = report[name]
        print(json.dumps({k: round(v, 3) if isinstance(v, float) else v for k, v in row.items()}))
        sys.stdout.flush()


if __name__ == "__main__":
    main()
