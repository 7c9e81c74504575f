"""Runs the fault sequence of failover.py in the simulator, where sites do not share a CPU or disk.

Usage: python -m benchmarks.faults.simulate_failover OUTPUT_DIRECTORY [--runs 8] \
        [--publish-interval-s 30]

Times are simulated. Links, adapter size and versions are those of the scenario, without readers.
"""

import argparse
import gc
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from msgspec.structs import replace

from benchmarks.faults import failover
from parallax_walk.testbed.cluster.consortium import create_walk_settings
from parallax_walk.testbed.cluster.events import EventLog, encode_lines
from parallax_walk.testbed.scenario import Readers, load_scenario
from parallax_walk.testbed.simulator.runner import GC_THRESHOLD
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation

PARAMETERS_PER_MB = 250_000


def inject_fault(simulation, kind, site):
    """Fail `site` now, and schedule its return after OUTAGE_S."""
    if kind == "kill":
        simulation.stop_site(site, is_silent=False)
        restore_site = partial(simulation.start_site, site)
    elif kind == "pause":
        simulation.set_paused(site, True)
        restore_site = partial(simulation.set_paused, site, False)
    else:
        outbound = simulation.links.list_crossing([site])
        directions = outbound + [endpoint.peer for endpoint in outbound]
        simulation.links.set_cut(directions, True)
        restore_site = partial(simulation.links.set_cut, directions, False)
    simulation.loop.call_later(failover.OUTAGE_S, None, restore_site)


def measure_recovery(loop, events):
    start_index, fault_time = len(events), loop.now

    def find_save():
        new_events = events[start_index:]
        saves = (event for event in new_events if event["event"] == "saved")
        return next((s for s in saves if failover.is_recovery(new_events, fault_time, s)), None)

    if not loop.run_until(find_save, failover.RECOVERY_TIMEOUT_S):
        return failover.RECOVERY_TIMEOUT_S
    return failover.compute_recovery_s(fault_time, find_save())


def run_simulation(arguments, seed):
    gc.set_threshold(GC_THRESHOLD)
    scenario = replace(load_scenario(arguments.scenario), readers=Readers())
    interval_s = arguments.publish_interval_s or scenario.publish_interval_s
    walk = create_walk_settings(scenario, {"publish_interval_s": interval_s})
    parameter_count = round(PARAMETERS_PER_MB * scenario.adapter_mb)
    simulation = Simulation(Schedule(seed, scenario, walk, parameter_count=parameter_count))
    loop, log, generator = simulation.loop, EventLog(), Random(seed)
    site_ids = [site.id for site in scenario.sites]
    simulation.listeners.append(
        lambda now, site, event, fields: log.append_event(
            {"time": now, "site": site_ids[site], "event": event, **fields}
        )
    )
    simulation.start()
    loop.run_until(lambda: log.start_time is not None, failover.RECOVERY_TIMEOUT_S)
    loop.run_for(failover.WARM_UP_S)
    recoveries = []
    while (t := loop.now - log.start_time) < arguments.duration_s:
        kind, role = generator.choice(failover.KINDS), generator.choice(failover.ROLES)
        site_id = log.holder if role == "@holder" else log.receiver
        inject_fault(simulation, kind, site_ids.index(site_id))
        row = {"t": t, "kind": kind, "role": role, "sites": [site_id]}
        recoveries.append(row | {"recovery_s": measure_recovery(loop, log.events)})
        loop.run_for(generator.uniform(failover.MIN_DELAY_S, failover.MAX_DELAY_S))
    directory = arguments.output_directory / f"seed-{seed}"
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "events.jsonl").write_bytes(encode_lines(log.events))
    (directory / "recoveries.jsonl").write_bytes(encode_lines(recoveries))
    return recoveries


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scenario", type=Path, default=Path("scenarios/consortium.json"))
    parser.add_argument("--duration-s", type=float, default=300.0, help="of each run")
    parser.add_argument("--publish-interval-s", type=float, help="default: the scenario's")
    parser.add_argument("--runs", type=int, default=8)
    parser.add_argument("--jobs", type=int, default=4, help="each needs about 10 GB of memory")
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as pool:
        runs = pool.map(partial(run_simulation, arguments), range(arguments.runs))
        failover.print_summary([row for run in runs for row in run])


if __name__ == "__main__":
    main()
