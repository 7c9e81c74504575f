"""Kills the holder or an acceptor at the full rate in the simulator, and measures each stall.

    python -m benchmarks.faults.simulate_failover SCENARIO DEPTH [--kill-count 100]

A stall is the longest time between two saves from a kill to the next. It includes the interval of
the witness rounds. The killed site restarts before the next kill.
"""

import argparse
import gc
from collections import defaultdict
from itertools import chain, pairwise
from pathlib import Path

from benchmarks.handoff.simulate_data_plane import START_TIMEOUT_S, create_world, start_sites
from parallax_walk.testbed.report import compute_percentile
from parallax_walk.testbed.scenario import load_scenario

ROLES = ("holder", "collector", "holder", "acceptor")
WARMUP_S, OUTAGE_S, REST_S = 8.0, 4.0, 1.0


def choose_site(world, role, proposer):
    engine = world.hosts[proposer].engine
    tail = engine.replica.latest.chain.tail
    acceptors = sorted(site for site, _ in tail.child_acceptors)
    if role == "holder":
        return tail.next_holder.site if tail.next_holder else proposer
    return acceptors[0] if role == "collector" else world.random.choice(acceptors[1:])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("depth", type=int)
    parser.add_argument("--kill-count", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1)
    parser.set_defaults(scale=32, walk=[])
    arguments = parser.parse_args()
    gc.set_threshold(200_000, 100, 1000)
    world = create_world(load_scenario(arguments.scenario_file), arguments.depth, arguments)
    events, stalls = defaultdict(list), defaultdict(list)
    world.listeners.append(lambda now, site, event, fields: events[event].append((now, site)))
    start_sites(world)
    world.loop.run_until(lambda: events["saved"], START_TIMEOUT_S)
    world.loop.run_for(WARMUP_S)
    started_at, first_count = world.loop.now, len(events["saved"])
    for index in range(arguments.kill_count):
        world.loop.run_for(world.random.random())
        role, save_count = ROLES[index % len(ROLES)], len(events["saved"])
        site = choose_site(world, role, events["proposed"][-1][1])
        world.stop_site(site, is_silent=False)
        world.loop.run_for(OUTAGE_S)
        world.start_site(site)
        world.loop.run_for(REST_S)
        times = [now for now, _ in events["saved"][save_count - 1 :]] + [world.loop.now]
        stalls[role].append(max(later - earlier for earlier, later in pairwise(times)))
        print(f"{world.loop.now:8.1f} {role:9} {site:4} {stalls[role][-1]:.2f} s", flush=True)
    rate = (len(events["saved"]) - first_count) / (world.loop.now - started_at)
    print(f"{rate:.1f} saves a second, {len(events['early_visit_dropped'])} visits dropped")
    for role, values in (*stalls.items(), ("all", [*chain(*stalls.values())])):
        p50, p99 = (compute_percentile(values, percent) for percent in (50, 99))
        print(f"{role}: {len(values)} kills, p50 {p50:.2f} s, p99 {p99:.2f} s")


if __name__ == "__main__":
    main()
