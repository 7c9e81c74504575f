"""Write a scenario of any size with the link and site distributions of `consortium-tiny.json`.

Each region is a ring with random chords and a few hubs. A larger consortium has more regions.

    python -m benchmarks.handoff.create_scenario --sites 2000 --adapter-mb 0.5 \
        --train-ms 40 > 2000.json

With `--slow-link-mbit-s`, the regions are unequal and lie on a sparse backbone, except for one that
has a single link of that rate to the others.

    python -m benchmarks.handoff.create_scenario --sites 600 --sites-per-region 75 --private \
        --adapter-mb 16 --train-ms 100 --slow-link-mbit-s 20 --faults 32 --duration-s 360
"""

import argparse
import json
import math
import random
from collections import defaultdict
from itertools import accumulate, pairwise

MIN_DEGREE = 4
HUB_DEGREE = 12
HUB_SHARE = 0.09
INTER_REGION_LINKS_PER_SITE = 0.19
SITE_COUNT_BY_UPLINK_MBIT_S = {20: 83, 50: 65, 100: 166, 300: 120, 1000: 166}
SITE_COUNT_BY_SLOWDOWN = {1.0: 522, 2.0: 66, 8.0: 12}
# Of unequal regions, the largest has about this many times the sites of the smallest.
REGION_SIZE_RATIO = 6
BACKBONE_CHORD_COUNT, MIN_BACKBONE_MBIT_S = 2, 100
# Faults fall between these shares of the run, and last for a time in this range.
FAULT_PERIOD, FAULT_DURATION_RANGE_S = (0.1, 0.85), (3, 20)
# Each kind and target has the same probability. None stands for a random site.
FAULT_TYPES = (
    *(("kill", target) for target in ("@holder", "@receiver", None, None)),
    *(("pause", target) for target in ("@holder", None)),
    *((kind, None) for kind in ("power_loss", "reboot", "wipe", "disk_full", "partition")),
    ("link_down", None),
)


def draw_value(generator, weights_by_value):
    return generator.choices(list(weights_by_value), list(weights_by_value.values()))[0]


def create_sites(generator, regions):
    region_indexes = {site: index for index, region in enumerate(regions) for site in region}
    return [
        {
            "id": f"s{index:04}",
            "region": f"r{region_indexes[index]:02}",
            "note_count": int(20_000 * 100 ** generator.random()),
            "uplink_mbit_s": draw_value(generator, SITE_COUNT_BY_UPLINK_MBIT_S),
            "slowdown": draw_value(generator, SITE_COUNT_BY_SLOWDOWN),
        }
        for index in range(len(region_indexes))
    ]


def list_unequal_regions(site_count, region_count):
    """Return ranges of sites whose sizes form a geometric series."""
    ratios = (REGION_SIZE_RATIO ** (index / (region_count - 1)) for index in range(region_count))
    sums = [0, *accumulate(ratios)]
    return [range(*pair) for pair in pairwise(round(site_count * x / sums[-1]) for x in sums)]


def create_links(generator, sites, regions, slow_link_mbit_s):
    neighbors = defaultdict(set)
    links = []

    def add_link(a, candidates, max_mbit_s=math.inf):
        candidates = [b for b in candidates if b != a and b not in neighbors[a]]
        candidates = [b for b in candidates if len(neighbors[b]) < HUB_DEGREE]
        if not candidates or len(neighbors[a]) >= HUB_DEGREE:
            return
        b = generator.choice(candidates)
        neighbors[a].add(b)
        neighbors[b].add(a)
        is_local = sites[a]["region"] == sites[b]["region"]
        rate = min(sites[a]["uplink_mbit_s"], sites[b]["uplink_mbit_s"], max_mbit_s)
        rtt_ms = generator.randint(4, 20) if is_local else generator.randint(30, 70)
        links.append({"a": sites[a]["id"], "b": sites[b]["id"], "mbit_s": rate, "rtt_ms": rtt_ms})

    for region in regions:
        for index, site in enumerate(region):
            add_link(site, [region[index - 1]])
    if slow_link_mbit_s is None:
        ends, chord_count = regions, round(INTER_REGION_LINKS_PER_SITE * len(sites)) - len(regions)
    else:
        ends, chord_count = [list_backbone_sites(sites, x) for x in regions], BACKBONE_CHORD_COUNT
        slow_sites = ends.pop(len(regions) // 2)
        add_link(generator.choice(slow_sites), generator.choice(ends), slow_link_mbit_s)
    for index, region in enumerate(ends):
        add_link(generator.choice(region), ends[index - 1])
    for _ in range(chord_count if len(ends) > 1 else 0):
        first, second = generator.sample(ends, 2)
        add_link(generator.choice(first), second)
    for region in regions:
        hubs = generator.sample(region, round(HUB_SHARE * len(region)))
        for site in [*hubs, *region]:
            for _ in range((HUB_DEGREE if site in hubs else MIN_DEGREE) - len(neighbors[site])):
                add_link(site, region)
    return links


def list_backbone_sites(sites, region):
    fast_sites = [index for index in region if sites[index]["uplink_mbit_s"] >= MIN_BACKBONE_MBIT_S]
    return fast_sites or region


def create_faults(generator, sites, links, count, duration_s):
    faults = []
    for share in sorted(generator.uniform(*FAULT_PERIOD) for _ in range(count)):
        (kind, target), link = generator.choice(FAULT_TYPES), generator.choice(links)
        targets = [target or generator.choice(sites)["id"]]
        faults.append(
            {
                "at_s": round(share * duration_s, 1),
                "kind": kind,
                "targets": [link["a"], link["b"]] if kind == "link_down" else targets,
                "duration_s": generator.randint(*FAULT_DURATION_RANGE_S),
            }
        )
    return faults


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
    parser.add_argument("--slow-link-mbit-s", type=float)
    parser.add_argument("--faults", type=int, default=0)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    region_count = max(2, arguments.sites // arguments.sites_per_region)
    if arguments.slow_link_mbit_s is None:
        regions = [range(first, arguments.sites, region_count) for first in range(region_count)]
    else:
        regions = list_unequal_regions(arguments.sites, region_count)
    sites = create_sites(generator, regions)
    links = create_links(generator, sites, regions, arguments.slow_link_mbit_s)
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
        "faults": create_faults(generator, sites, links, arguments.faults, arguments.duration_s),
        "sites": sites,
        "links": links,
    }
    print(json.dumps(scenario))


if __name__ == "__main__":
    main()
