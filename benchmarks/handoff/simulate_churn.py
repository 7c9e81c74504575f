"""The number of sites that compute under a scenario's faults, in the simulator.

    python -m benchmarks.handoff.simulate_churn SCENARIO DEPTH

It prints each window, and then all but the first quarter of the run. The scaling and its limits
are those of `simulate_data_plane`. The faults must name sites.
"""

import argparse
import gc
import math
from functools import partial
from pathlib import Path

from benchmarks.handoff import simulate_data_plane as data_plane
from benchmarks.handoff.turn_meter import TurnMeter
from parallax_walk.testbed.scenario import load_scenario
from parallax_walk.testbed.simulator.cpu import CpuCosts


def schedule_faults(world, scenario):
    """Time 0 of `scenario` is now."""
    indexes = {site.id: index for index, site in enumerate(scenario.sites)}

    def start_fault(fault, site):
        if fault.kind == "pause":
            world.set_paused(site, True)
            end_fault = partial(world.set_paused, site, False)
        elif fault.kind == "partition":
            ends = world.links.list_crossing([site])
            ends += [end.peer for end in ends]
            world.links.set_cut(ends, True)
            end_fault = partial(world.links.set_cut, ends, False)
        else:
            is_silent = {"kill": False, "reboot": False, "power_loss": True}[fault.kind]
            end_fault = world.hold_site(site, is_silent)
            if fault.kind != "kill":
                world.machines[site].reboot()
        if fault.duration_s is not None:
            world.loop.call_later(fault.duration_s, None, end_fault)

    for fault in scenario.faults:
        for target in fault.targets:
            world.loop.call_later(fault.at_s, None, start_fault, fault, indexes[target])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("depth", type=int)
    parser.add_argument("--duration-s", type=float)
    parser.add_argument("--window-count", type=int, default=12)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=int, default=32)
    parser.add_argument("--cpu", action="store_true", help="work takes simulated CPU time")
    parser.add_argument("--trace", default="", help="comma-separated names of events to print")
    parser.set_defaults(walk=[])
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario_file, arguments.duration_s)
    gc.set_threshold(200_000, 100, 1000)
    world = data_plane.create_world(scenario, arguments.depth, arguments)
    world.listeners.append(partial(data_plane.print_event, arguments.trace.split(",")))
    data_plane.start_sites(world)
    # This scales the time that frames take.
    data_plane.Meter(world, arguments.scale)
    if arguments.cpu:
        data_plane.set_cpu(world, world.hosts, CpuCosts().scale_sizes(arguments.scale), math.inf)
    world.loop.run_until(lambda: world.event_counts["walk_started"], data_plane.START_TIMEOUT_S)
    meter, window_s = TurnMeter(scenario), scenario.duration_s / arguments.window_count
    start_time = world.loop.now
    world.listeners.append(lambda now, *event: meter.record_event(now - start_time, *event))
    schedule_faults(world, scenario)
    for index in range(arguments.window_count):
        world.loop.run_for(window_s)
        print(meter.describe_window(index * window_s, (index + 1) * window_s), flush=True)
    print(meter.describe_run())


if __name__ == "__main__":
    main()
