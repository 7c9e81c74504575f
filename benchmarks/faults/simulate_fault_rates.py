"""The share of its rate that a walk with lookahead keeps during a lasting fault, in the simulator.

    python -m benchmarks.faults.simulate_fault_rates SCENARIO DEPTH none links:hub disk:acceptor

All faults continue from one warm-up, each in a forked process, so `none` is their common baseline.
A fault is KIND:TARGET, or `churn`: 5% of the sites stay down, and another reboots every 10 s.
`link` and `links` make the busiest link or all links of the target 50 times slower than declared,
`disk` makes its writes take about a second, and `suspend` stops it for 1.85 s of every 2 s.
`kill` shows what the network can do without the target.
"""

import argparse
import gc
import os
from collections import Counter
from itertools import pairwise
from pathlib import Path

from msgspec.structs import replace

from benchmarks.handoff import simulate_data_plane as plane
from parallax_walk.testbed.scenario import find_components, load_scenario

SUSPENSION_S, RUN_S = 1.85, 0.15
DOWN_SHARE, REBOOT_INTERVAL_S, REBOOT_S = 0.05, 10.0, 8.0


def get_tail(world):
    tails = (host.engine.replica.latest.chain.tail for host in world.hosts.values())
    return max(tails, key=lambda record: record.slot)


def choose_site(world, target):
    tail, endpoints = get_tail(world), world.links.endpoints
    acceptors = sorted(dict(tail.child_acceptors))
    others = sorted(
        (site for site in world.hosts if site not in (*acceptors, tail.learner)),
        key=lambda site: sum(end.bytes_per_s for end in endpoints[site].values()),
    )
    return {
        "coordinator": world.hosts[acceptors[0]].engine._coordinator.find_coordinator(),
        "acceptor": acceptors[len(acceptors) // 2],
        "hub": others[-1],
        "site": others[len(others) // 2],
    }[target]


def suspend_site(world, site):
    while True:
        for is_paused, duration_s in ((True, SUSPENSION_S), (False, RUN_S)):
            world.set_paused(site, is_paused)
            yield duration_s


def choose_removable_site(world):
    """Return a random running site without which the others stay connected."""
    running = [site for site, host in world.hosts.items() if host.is_alive]
    for site in world.random.sample(running, len(running)):
        others = {item for item in running if item != site}
        pairs = [(a, b) for a in others for b in world.links.endpoints[a] if b in others]
        if len(find_components(sorted(others), pairs)) == 1:
            return site


def reboot_sites(world):
    for _ in range(round(DOWN_SHARE * len(world.hosts))):
        world.stop_site(choose_removable_site(world), is_silent=False)
    while True:
        yield REBOOT_INTERVAL_S - REBOOT_S
        site = choose_removable_site(world)
        world.stop_site(site, is_silent=world.random.random() < 0.5)
        world.machines[site].reboot()
        yield REBOOT_S
        world.start_site(site)


def inject_fault(world, fault, link_sizes):
    kind, _, target = fault.partition(":")
    site = choose_site(world, target) if target else None
    if kind == "churn":
        world.loop.run_script(reboot_sites(world))
    elif kind == "suspend":
        world.loop.run_script(suspend_site(world, site))
    elif kind == "kill":
        world.stop_site(site, is_silent=False)
    elif kind == "disk":
        world.machines[site].disk_slowdown = plane.GRAY_DISK_SLOWDOWN
    elif kind != "none":
        ends = world.links.endpoints[site]
        neighbors = sorted(ends, key=lambda other: -link_sizes[frozenset((site, other))])
        for end in map(ends.get, {"link": neighbors[:1], "links": neighbors}[kind]):
            end.bytes_per_s = end.peer.bytes_per_s = end.bytes_per_s / plane.GRAY_LINK_SLOWDOWN
    return site


def list_slow_links(world):
    known = {x: host.engine.context.topology.advertisements[x] for x, host in world.hosts.items()}
    return [(other, site) for site, item in known.items() for other, _ in item.slow_links]


def measure_fault(world, fault, link_sizes, arguments):
    counts, save_times, rates = Counter(), [world.loop.now], []

    def count_event(now, site, event, fields):
        counts[fields["kind"] if event == "proposed" else event] += 1
        if event == "saved":
            save_times.append(now)
        if event in arguments.trace:
            print(f"{now:9.3f} {site:4} {event} {dict(fields)}")

    world.listeners.append(count_event)
    site = inject_fault(world, fault, link_sizes)
    for _ in range(arguments.windows):
        step = get_tail(world).step
        world.loop.run_for(arguments.duration)
        rates.append((get_tail(world).step - step) / arguments.duration)
    gap_s = max(later - earlier for earlier, later in pairwise([*save_times, world.loop.now]))
    names = ("pass", "regenerate", "early_visit_started", "early_visit_dropped", "fetch_timed_out")
    print(
        f"{fault:20} site {site}: {sum(rates) / len(rates):.2f} updates/s "
        f"({' '.join(f'{rate:.1f}' for rate in rates)}), longest gap {gap_s:.1f} s,",
        ", ".join(f"{counts[name]} {name}" for name in names),
        f"; slow links {list_slow_links(world)}",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("depth", type=int)
    parser.add_argument("faults", nargs="+", metavar="FAULT")
    parser.add_argument("--visit-s", type=float, help="by default that of the scenario")
    parser.add_argument("--warmup", type=float, default=20.0, help="simulated seconds")
    parser.add_argument("--duration", type=float, default=20.0, help="of a window, simulated")
    parser.add_argument("--windows", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--trace", nargs="*", default=[], help="names of events to print")
    parser.set_defaults(scale=32, walk=[])
    arguments = parser.parse_args()
    gc.set_threshold(200_000, 100, 1000)
    scenario = load_scenario(arguments.scenario_file)
    if arguments.visit_s:
        scenario = replace(scenario, train_ms=1000 * arguments.visit_s)
    world = plane.create_world(scenario, arguments.depth, arguments)
    plane.start_sites(world)
    plane.Meter(world, arguments.scale)
    link_sizes, send_frame = Counter(), world.links.send_frame

    def count_frame(site, neighbor, frame, priority):
        link_sizes[frozenset((site, neighbor))] += len(frame) * bool(priority)
        send_frame(site, neighbor, frame, priority)

    world.links.send_frame = count_frame
    world.loop.run_until(lambda: world.event_counts["saved"], plane.START_TIMEOUT_S)
    world.loop.run_for(arguments.warmup)
    for index, fault in enumerate(arguments.faults):
        if index >= arguments.jobs:
            os.wait()
        if not os.fork():
            measure_fault(world, fault, link_sizes, arguments)
            os._exit(0)
    for _ in arguments.faults[: arguments.jobs]:
        os.wait()


if __name__ == "__main__":
    main()
