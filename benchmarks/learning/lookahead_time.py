"""Time to a given loss, from the output of lookahead_loss.py and a model of each system's time.

    python -m benchmarks.learning.lookahead_time scenarios/consortium-private.json runs.jsonl \\
        --update-s 0=0.68 --update-s 8=0.16 --losses 3.8 3.7

An update of the walk takes the time that `parallax bench` measured at its depth. A round of
averaging lasts until its slowest client has downloaded the adapter, trained and uploaded it. The
server is the best-connected site, each client has its widest path to itself, and there is no
software overhead. Compression is assumed to leave the loss as it is.
"""

import argparse
import json
import math
import random
import statistics
from pathlib import Path

import networkx
import numpy as np

from benchmarks.learning.lookahead_loss import Run
from parallax_walk.testbed.scenario import load_scenario

BITS_PER_WEIGHT = (32, 8, 0)
ROUND_SAMPLE_COUNT = 2000


def find_rates(scenario):
    """Return the server's Mbit/s in all, and that of the widest path to each site."""
    uplinks, graph = {site.id: site.uplink_mbit_s for site in scenario.sites}, networkx.Graph()
    for link in scenario.links:
        graph.add_edge(link.a, link.b, weight=min(link.mbit_s, uplinks[link.a], uplinks[link.b]))
    capacities = {site: min(uplinks[site], total) for site, total in graph.degree(weight="weight")}
    server = max(graph, key=lambda site: (capacities[site], graph.degree(site, weight="weight")))
    tree, rates = networkx.maximum_spanning_tree(graph), {server: math.inf}
    for parent, site in networkx.bfs_edges(tree, server):
        rates[site] = min(rates[parent], tree[parent][site]["weight"])
    return capacities[server], rates


def estimate_round_s(scenario, run, bits_per_weight):
    (capacity, rates), generator = find_rates(scenario), random.Random(0)
    size_mbit = scenario.adapter_mb / 4 * bits_per_weight
    times = [
        2 * size_mbit / rates[site.id] + run.steps * scenario.get_visit_s(site)
        for site in scenario.sites
    ]
    server_s = run.clients * size_mbit / capacity + run.steps * scenario.train_ms / 1000
    return statistics.mean(
        max(server_s, *generator.sample(times, run.clients)) for _ in range(ROUND_SAMPLE_COUNT)
    )


def count_updates(run, losses, target_loss):
    """Return when a mean of three reports falls below `target_loss` for good, or NaN."""
    padded = [*losses, 2 * losses[-1] - losses[-2]]
    means = [losses[0], *np.convolve(padded, np.ones(3) / 3, "valid")]
    index = max(index for index, loss in enumerate(means) if loss > target_loss)
    if index + 1 == len(means):
        return math.nan
    return run.interval * (index + (means[index] - target_loss) / (means[index] - means[index + 1]))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenario", type=Path)
    parser.add_argument("results", type=Path)
    parser.add_argument("--update-s", action="append", required=True, metavar="DEPTH=SECONDS")
    parser.add_argument("--losses", type=float, nargs="+", required=True)
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario)
    update_s = dict(assignment.split("=") for assignment in arguments.update_s)
    for result in map(json.loads, arguments.results.read_text().splitlines()):
        fields = {name: result[name] for name in Run._fields if name in result}
        run = Run(**fields)
        counts = [count_updates(run, result["losses"], loss) for loss in arguments.losses]
        print(*(f"{k}={v}" for k, v in fields.items() if v != Run._field_defaults[k]), end=": ")
        print(*(f"{count:.0f}" for count in counts), end=" updates")
        if run.clients:
            periods = {f"{n} bits": estimate_round_s(scenario, run, n) for n in BITS_PER_WEIGHT}
        else:
            periods = {"walk": float(update_s.get(str(run.age), math.nan))}
        for name, period_s in periods.items():
            print(f"; {name}:", *(f"{count * period_s:.0f}" for count in counts), end=" s")
        print()


if __name__ == "__main__":
    main()
