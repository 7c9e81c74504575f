"""Measures placement policies and regional outages in the simulator, on a scenario's network.

Usage: python -m benchmarks.faults.simulate_outages EXPERIMENT SCENARIO [options]
cut: isolates the holder's region for 15 s, repeatedly. loss: destroys one region per run.
pair: destroys each pair of regions in turn. images: a bare majority saves; after a blackout, the
fewest of its members return with all others, and all but one of them from unnoticed disk images.
churn: the rate of saves while 5% of the members are down and others reboot, against none down.
Times are simulated. There are no readers or versions, and CPU time is zero except for the codec.
"""

import argparse
import gc
import json
import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import combinations
from pathlib import Path
from random import Random

from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.testbed.scenario import Readers, find_components, load_scenario
from parallax_walk.testbed.simulator.copies import has_synced_weights
from parallax_walk.testbed.simulator.runner import GC_THRESHOLD
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.testbed.simulator.thresholds import get_answer_count, get_witness_count

NO_PUBLICATION_INTERVAL_S = 1e6
OUTAGE_S = 15.0
TARGET_STALL_S = 10.0
DOWN_SHARE, REBOOT_S = 0.05, 30.0


def start_walk(arguments, seed):
    """Return a running simulation and the list of its (time, site, event, fields)."""
    gc.set_threshold(GC_THRESHOLD)
    scenario = replace(load_scenario(arguments.scenario), readers=Readers())
    walk = WalkSettings(
        placement=arguments.placement,
        publish_interval_s=NO_PUBLICATION_INTERVAL_S,
        start_site_count=len(scenario.sites),
    )
    simulation = Simulation(Schedule(seed, scenario, walk, parameter_count=arguments.parameters))
    events = []
    simulation.listeners.append(lambda *event: events.append(event))
    simulation.start()
    simulation.loop.run_until(lambda: simulation.event_counts["saved"] >= 5, 120)
    return simulation, events


def list_region_sites(simulation, site):
    regions = simulation.static_view.regions
    return {other for other, region in enumerate(regions) if region == regions[site]}


def get_holder(simulation):
    return next(reversed(simulation.checker.proposed.values())).next_holder.site


def observe_outage(simulation, events, region):
    """Run for OUTAGE_S after `region` has been separated, and describe what followed."""
    checker, start = simulation.checker, simulation.loop.now
    epoch, known_hashes = checker.chosen[-1].epoch, set(checker.proposed)
    events.clear()
    simulation.loop.run_for(OUTAGE_S)
    new_records = [record for record in checker.chosen if record.hash not in known_hashes]
    resumed_slots = {record.slot for record in new_records if record.author not in region}
    save_times = [
        now - start
        for now, site, event, fields in events
        if event == "saved" and site not in region and fields["slot"] in resumed_slots
    ]
    return {
        "stall_s": min(save_times, default=None),
        "new_epochs": checker.chosen[-1].epoch - epoch,
        "candidates": len(
            {site for _, site, event, _ in events if event == "regeneration_started"}
        ),
        "small_side_commits": sum(record.author in region for record in new_records),
    }


def measure_cuts(arguments, seed):
    simulation, events = start_walk(arguments, seed)
    results = []
    for _ in range(arguments.cuts):
        simulation.loop.run_for(simulation.random.uniform(8, 12))
        region = list_region_sites(simulation, get_holder(simulation))
        outbound = simulation.links.list_crossing(region)
        directions = outbound + [endpoint.peer for endpoint in outbound]
        simulation.links.set_cut(directions, True)
        results.append(observe_outage(simulation, events, region))
        simulation.links.set_cut(directions, False)
    return results


def measure_loss(arguments, seed):
    simulation, events = start_walk(arguments, seed)
    simulation.loop.run_for(simulation.random.uniform(5, 25))
    region = list_region_sites(simulation, get_holder(simulation))
    saved_slot = max(record.slot for record in simulation.checker.saved.values())
    for site in sorted(region):
        simulation.stop_site(site, is_silent=True)
    copy_count = sum(
        any(
            has_synced_weights(machine.disk, record.weights_hash)
            for record in simulation.checker.chosen[saved_slot:]
        )
        for machine in simulation.machines
        if machine.site not in region
    )
    return [observe_outage(simulation, events, region) | {"surviving_copies": copy_count}]


def measure_pair_loss(arguments, seed):
    simulation, events = start_walk(arguments, seed)
    loop, regions = simulation.loop, simulation.static_view.regions
    pairs = list(combinations(sorted(set(regions)), 2))
    lost = {site for site, region in enumerate(regions) if region in pairs[seed % len(pairs)]}
    loop.run_for(simulation.random.uniform(5, 25))
    acceptor_count = len(lost.intersection(dict(simulation.checker.chosen[-1].child_acceptors)))
    for site in sorted(lost):
        simulation.stop_site(site, is_silent=True)
    start, read_times = loop.now, []
    reader_site = simulation.random.choice(sorted(simulation.hosts.keys() - lost))

    def record_read():
        read_times.append(loop.now - start)

    for delay_s in range(int(OUTAGE_S)):
        loop.call_later(delay_s, None, simulation.send_read, reader_site, None, record_read)
    outage = observe_outage(simulation, events, lost)
    return [outage | {"lost_acceptors": acceptor_count, "read_s": min(read_times, default=None)}]


def shrink_connected(simulation, kept_sites, count, dropped_sites=()):
    """Return `count` connected sites, or as few as possible, that include `kept_sites`."""
    sites = set(simulation.hosts)
    pairs = [(str(link.a), str(link.b)) for link in simulation.manifest.links]
    candidates = sorted(sites - kept_sites)
    simulation.random.shuffle(candidates)
    for site in [*sorted(dropped_sites), *candidates] * 4:
        if len(sites) > count and len(find_components([*map(str, sites - {site})], pairs)) == 1:
            sites.discard(site)
    return sites


def measure_images(arguments, seed):
    """The checker raises on a fork, a lower step or a lost save, unless the conflict is exempt."""
    simulation, _ = start_walk(arguments, seed)
    loop, checker, machines = simulation.loop, simulation.checker, simulation.machines
    images, sites = [machine.disk.create_backup() for machine in machines], set(simulation.hosts)
    acceptors = set(dict(checker.chosen[-1].child_acceptors))
    witnesses = shrink_connected(simulation, acceptors, get_witness_count(len(sites)))
    for site in sorted(sites - witnesses):
        simulation.stop_site(site, is_silent=False)
    saved_count = len(checker.saved) + 8
    if not loop.run_until(lambda: len(checker.saved) >= saved_count, 120):
        raise RuntimeError(f"{len(witnesses)} members saved fewer than 8 updates")
    # A certificate could expose the image of an acceptor, so the others stay off.
    intact, *absent = (voter.site for voter in checker.chosen[-1].acceptors)
    kept_sites, count = sites - witnesses | {intact}, get_answer_count(len(sites))
    answering = shrink_connected(simulation, kept_sites, count, absent)
    restored = answering & witnesses - {intact}
    for machine in machines:
        simulation.stop_site(machine.site, is_silent=True)
        if machine.site in restored:
            machine.restore_disk(images[machine.site], False, loop.now)
        machine.reboot()
    for site in sorted(answering):
        simulation.start_site(site)
    saved_count, start = len(checker.saved), loop.now
    needs_others = not loop.run_until(lambda: len(checker.saved) > saved_count, 2 * OUTAGE_S)
    for site in sorted(sites):
        simulation.start_site(site)
    has_resumed = loop.run_until(lambda: len(checker.saved) > saved_count, 120)
    result = {
        "rollbacks": len(restored),
        "needs_other_members": needs_others,
        "stall_s": loop.now - start if has_resumed else None,
    }
    loop.run_for(5)
    lost_count = sum(not checker.history.newest.has_retained(r) for r in checker.saved.values())
    return [result | {"lost_saves": lost_count, "is_exempt": checker.is_exempt}]


def measure_churn(arguments, seed):
    """Even runs have no fault, and each odd run adds them to the run before it."""
    simulation, _ = start_walk(arguments, seed // 2)
    loop, history, random = simulation.loop, simulation.checker.history, Random(seed)
    sites = random.sample(sorted(simulation.hosts), len(simulation.hosts))
    down_count = round(DOWN_SHARE * len(sites))

    def reboot_sites():
        while True:
            yield random.expovariate(1 / arguments.reboot_interval_s)
            site = random.choice(sites[down_count:])
            loop.call_later(REBOOT_S, None, simulation.hold_site(site, is_silent=True))
            simulation.machines[site].reboot()

    if seed % 2:
        for site in sites[:down_count]:
            simulation.hold_site(site, is_silent=False)
        loop.run_script(reboot_sites())
    loop.run_for(5)
    first_slot = history.witnessed.slot + 1
    loop.run_for(arguments.duration_s)
    records = history.newest.records[first_slot : history.witnessed.slot + 1]
    train_s = sum(record.visit.train_s for record in records if record.visit)
    name = "churn" if seed % 2 else "baseline"
    shares = dict.fromkeys(["baseline_ceiling_share", "churn_ceiling_share"])
    shares[f"{name}_ceiling_share"] = train_s / arguments.duration_s
    return [shares | {"updates": sum(bool(record.visit) for record in records)}]


def measure_throughput(arguments, seed):
    simulation, _ = start_walk(arguments, seed)
    loop, chosen, update_count = simulation.loop, simulation.checker.chosen, len(simulation.hosts)
    start, start_bytes, first = loop.now, simulation.links.sent_bytes, chosen[-1]
    loop.run_until(lambda: chosen[-1].step >= first.step + update_count, 36_000)
    updates = [record for record in chosen[first.slot + 1 :] if record.visit]
    return [
        {
            "ceiling_share": sum(record.visit.train_s for record in updates) / (loop.now - start),
            "bytes_per_update": (simulation.links.sent_bytes - start_bytes) / len(updates),
            "diff_bytes": statistics.mean(record.diff_size for record in updates),
            "hops_per_update": statistics.mean(record.hop_count for record in updates),
            "new_epochs": chosen[-1].epoch,
        }
    ]


def summarize_results(results):
    summary = {"trial_count": len(results)}
    for name in results[0]:
        values = sorted(result[name] for result in results if result[name] is not None)
        if values:
            quantiles = (values[0], statistics.median(values), values[-1])
            summary[f"{name}_min_median_max"] = [round(value, 3) for value in quantiles]
        if name == "stall_s":
            summary["resumed_count"] = len(values)
            summary["resumed_within_target_count"] = sum(s <= TARGET_STALL_S for s in values)
    return summary


def main():
    experiments = {
        "cut": measure_cuts,
        "loss": measure_loss,
        "pair": measure_pair_loss,
        "images": measure_images,
        "churn": measure_churn,
        "throughput": measure_throughput,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("experiment", choices=experiments)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--placement", choices=["spread", "route"], default="spread")
    parser.add_argument("--parameters", type=int, default=16, help="size of the adapter")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--cuts", type=int, default=10, help="cuts in each run")
    parser.add_argument("--duration-s", type=float, default=120, help="of each run of churn")
    parser.add_argument("--reboot-interval-s", type=float, default=5, help="the mean, in churn")
    parser.add_argument("--jobs", type=int, default=3)
    arguments = parser.parse_args()
    measure = partial(experiments[arguments.experiment], arguments)
    with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as pool:
        results = [result for run in pool.map(measure, range(arguments.runs)) for result in run]
    print(json.dumps({"summary": summarize_results(results), "trials": results}))


if __name__ == "__main__":
    main()
