"""Measures how soon saves and stock reads resume after large losses, in the simulator.

Usage: python -m benchmarks.faults.simulate_losses [--scenario FILE] [--jobs 4]

Each case stops its sites silently and for good, except the blackout, which reboots all sites. The
adapter is cut to 16,000 weights so that 600 sites fit in a small process. Times are simulated.
"""

import argparse
import gc
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import combinations
from pathlib import Path

from msgspec.structs import replace

from parallax_walk.testbed.cluster.consortium import create_walk_settings
from parallax_walk.testbed.scenario import Readers, find_components, load_scenario
from parallax_walk.testbed.simulator.runner import GC_THRESHOLD
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation

PARAMETER_COUNT = 16_000
TIMEOUT_S, READ_INTERVAL_S = 60.0, 0.25


def inject_loss(simulation, case):
    """Return the running sites."""
    sites = simulation.schedule.scenario.sites
    if case == "blackout":
        lost = range(len(sites))
    elif case == "acceptors":
        acceptors = simulation.checker.chosen[-1].child_acceptors
        lost = [voter.site for voter in simulation.random.sample(acceptors, 3)]
    else:
        lost = [index for index, site in enumerate(sites) if site.region in case]
    for site in lost:
        simulation.stop_site(site, is_silent=case != "blackout")
    if case != "blackout":
        return sorted(set(range(len(sites))).difference(lost))
    for site in lost:
        simulation.machines[site].disk.counter.values = None
        simulation.start_site(site)
    return list(lost)


def run_case(scenario, seed, case):
    gc.set_threshold(GC_THRESHOLD)
    walk = create_walk_settings(scenario, {})
    simulation = Simulation(Schedule(seed, scenario, walk, parameter_count=PARAMETER_COUNT))
    loop, checker = simulation.loop, simulation.checker
    simulation.start()
    loop.run_until(lambda: len(checker.saved) >= 10, TIMEOUT_S)
    indexes = {scenario.sites[site].id: site for site in inject_loss(simulation, case)}
    links = [(link.a, link.b) for link in scenario.links if link.a in indexes and link.b in indexes]
    connected = sorted(find_components(list(indexes), links)[0])
    start_time, earlier_hashes, times = loop.now, set(checker.proposed), {}
    while len(times) < 2 and loop.now - start_time < TIMEOUT_S:
        site = indexes[simulation.random.choice(connected)]
        simulation.send_read(site, None, lambda: times.setdefault("read", loop.now - start_time))
        loop.run_for(READ_INTERVAL_S)
        if checker.saved.keys() - earlier_hashes:
            times.setdefault("save", loop.now - start_time)
    results = ", ".join(
        f"{name} {times.get(name, float('inf')):.1f} s" for name in ("read", "save")
    )
    return f"{case}: {len(connected)} sites connected, {results}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", type=Path, default=Path("scenarios/consortium.json"))
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    scenario = replace(load_scenario(arguments.scenario), readers=Readers())
    regions = sorted({site.region for site in scenario.sites})
    cases = [*["blackout"] * 3, *["acceptors"] * 6, *combinations(regions, 2)]
    with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as pool:
        for line in pool.map(partial(run_case, scenario), range(len(cases)), cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()
