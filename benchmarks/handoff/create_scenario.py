"""Write a scenario of any size with the link and site distributions of `consortium-tiny.json`.

Each region is a ring with random chords and a few hubs. A larger consortium has more regions.

    python -m benchmarks.handoff.create_scenario --sites 2000 --adapter-mb 0.5 \
        --train-ms 40 > 2000.json
"""

import argparse
import json
import random
from collections import defaultdict

MIN_DEGREE = 4
HUB_DEGREE = 12
HUB_SHARE = 0.09
INTER_REGION_LINKS_PER_SITE = 0.19
SITE_COUNT_BY_UPLINK_MBIT_S = {20: 83, 50: 65, 100: 166, 300: 120, 1000: 166}
SITE_COUNT_BY_SLOWDOWN = {1.0: 522, 2.0: 66, 8.0: 12}


def draw_value(generator, weights_by_value):
    return generator.choices(list(weights_by_value), list(weights_by_value.values()))[0]


def create_sites(generator, site_count, region_count):
    return [
        {
            "id": f"s{index:04}",
            "region": f"r{index % region_count:02}",
            "note_count": int(20_000 * 100 ** generator.random()),
            "uplink_mbit_s": draw_value(generator, SITE_COUNT_BY_UPLINK_MBIT_S),
            "slowdown": draw_value(generator, SITE_COUNT_BY_SLOWDOWN),
        }
        for index in range(site_count)
    ]


def create_links(generator, sites, region_count):
    regions = [range(first, len(sites), region_count) for first in range(region_count)]
    neighbors = defaultdict(set)
    links = []

    def add_link(a, candidates):
        candidates = [b for b in candidates if b != a and b not in neighbors[a]]
        candidates = [b for b in candidates if len(neighbors[b]) < HUB_DEGREE]
        if not candidates or len(neighbors[a]) >= HUB_DEGREE:
            return
        b = generator.choice(candidates)
        neighbors[a].add(b)
        neighbors[b].add(a)
        is_local = sites[a]["region"] == sites[b]["region"]
        rate = min(sites[a]["uplink_mbit_s"], sites[b]["uplink_mbit_s"])
        rtt_ms = generator.randint(4, 20) if is_local else generator.randint(30, 70)
        links.append({"a": sites[a]["id"], "b": sites[b]["id"], "mbit_s": rate, "rtt_ms": rtt_ms})

    for region in regions:
        for index, site in enumerate(region):
            add_link(site, [region[index - 1]])
    for index, region in enumerate(regions):
        add_link(generator.choice(region), regions[index - 1])
    for _ in range(round(INTER_REGION_LINKS_PER_SITE * len(sites)) - region_count):
        first, second = generator.sample(regions, 2)
        add_link(generator.choice(first), second)
    for region in regions:
        hubs = generator.sample(region, round(HUB_SHARE * len(region)))
        for site in [*hubs, *region]:
            for _ in range((HUB_DEGREE if site in hubs else MIN_DEGREE) - len(neighbors[site])):
                add_link(site, region)
    return links


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, required=True)
    parser.add_argument("--sites-per-region", type=int, default=100)
    parser.add_argument("--adapter-mb", type=float, default=0.5)
    parser.add_argument("--train-ms", type=float, default=40)
    parser.add_argument("--duration-s", type=float, default=200)
    parser.add_argument("--publish-interval-s", type=float, default=60)
    parser.add_argument("--requests-per-s", type=float, default=10)
    parser.add_argument("--private", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    region_count = max(2, arguments.sites // arguments.sites_per_region)
    sites = create_sites(generator, arguments.sites, region_count)
    scenario = {
        "name": f"regions-{arguments.sites}",
        "private": arguments.private,
        "seed": arguments.seed,
        "data_skew_alpha": 0.1,
        "duration_s": arguments.duration_s,
        "adapter_mb": arguments.adapter_mb,
        "train_ms": arguments.train_ms,
        "publish_interval_s": arguments.publish_interval_s,
        "readers": {
            "count": 50,
            "requests_per_s": arguments.requests_per_s,
            "zipf_s": 1.1,
            "switch_probability": 0.2,
        },
        "faults": [],
        "sites": sites,
        "links": create_links(generator, sites, region_count),
    }
    print(json.dumps(scenario))


if __name__ == "__main__":
    main()
