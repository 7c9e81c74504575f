"""What the `saved` events wait for, on a scenario with its faults, in the simulator.

    python -m benchmarks.faults.simulate_save_delays SCENARIO auto

Sizes are scaled as in benchmarks.handoff.simulate_data_plane, and the checker is off. A reboot is
a kill, and a restore is not supported. The output has the mean seconds of the consecutive phases
of a save, for all saves of a window and for those above SLOW_SAVE_S.
"""

import argparse
import gc
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.handoff import simulate_data_plane as data_plane
from parallax_walk.engine.log.recipients import list_log_sites, list_recipient_sites
from parallax_walk.protocol.messages import WitnessRequest
from parallax_walk.protocol.saves import WEIGHT_COPY_COUNT
from parallax_walk.testbed.checks.history import FiredFault
from parallax_walk.testbed.save_delays import summarize_save_delays
from parallax_walk.testbed.scenario import load_scenario
from parallax_walk.testbed.simulator.cpu import CpuCosts

SLOW_SAVE_S = 4.0
WARNINGS = "fetch_timed_out", "backup_requested", "early_visit_dropped", "read_refused"
PHASES = "commit", "round", "quorum", "keepers", "result", "diff or write"


class SaveTimer:
    def __init__(self, world):
        self._world, self.started_at = world, world.loop.now
        self.events, self.updates, self.saves, self._proposed_at = [], set(), [], {}
        # For each phase, and for each site's witnessed record: the rising steps, and their times.
        self._progress = defaultdict(list)
        world.listeners.append(self._record_event)
        for host in world.hosts.values():
            self.observe_host(host)

    def observe_host(self, host):
        host.engine.replica.add_commit_listener(self._record_commits)
        for key in ("quorum", host.site):
            host.engine.replica.add_witness_listener(
                lambda records, key=key: self._record_step(key, records[-1].step)
            )
        host.engine._calls.add_request_listener(self._record_round)

    def _record_step(self, key, step):
        if not self._progress[key] or step > self._progress[key][-1][0]:
            self._progress[key].append((step, self._world.loop.now))

    def _find_time(self, key, step):
        index = bisect_left(self._progress[key], (step,))
        return self._progress[key][index][1] if index < len(self._progress[key]) else math.inf

    def _record_commits(self, records):
        self.updates.update((item.epoch, item.slot) for item in records if item.visit)
        self._record_step("commit", records[-1].step)

    def _record_round(self, caller, request):
        if isinstance(request, WitnessRequest):
            self._record_step("round", step := request.committed.anchor.step)
            has_keepers = request.keeper_count >= WEIGHT_COPY_COUNT
            self._record_step("keepers", step if has_keepers else getattr(request, "kept_step", 0))

    def _record_event(self, now, site, event, fields):
        if event in ("proposed", "saved"):
            self.events.append({"event": event, "t": now - self.started_at, **fields})
            proposed_at = self._proposed_at.setdefault((fields["epoch"], fields["slot"]), now)
        if event == "saved":
            times = [self._find_time(key, fields["step"]) for key in (*PHASES[:4], site)]
            times = np.minimum(np.maximum.accumulate([proposed_at, *times, now]), now)
            self.saves.append(np.diff(times))


def format_phases(saves):
    means = np.mean(saves, axis=0) if saves else np.zeros(len(PHASES))
    return f"{len(saves)} saves: " + ", ".join(map("{} {:.2f}".format, PHASES, means))


def describe_log(world, scale):
    engine = world.hosts[data_plane.find_tail(world).child_acceptors[0].site].engine
    context, chain = engine.context, engine.replica.latest.chain
    recipients = list_recipient_sites(context, chain)
    return " ".join(
        f"{site}@{context.network.get_path_rate(site) * 8e-6 * scale:.0f}"
        + "(spare)" * (site not in recipients)
        + "(learner)" * (site == chain.tail.learner)
        for site in sorted(list_log_sites(chain))
    )


def run_fault(world, timer, fault, fired_faults):
    yield fault.at_s
    indexes = {site.id: index for index, site in enumerate(world.schedule.scenario.sites)}
    chains = (item.engine.replica.latest.chain for item in world.hosts.values())
    tail = max((chain.tail for chain in chains), key=lambda record: record.rank)
    indexes |= {"@holder": tail.author, "@receiver": (tail.next_holder or [tail.author])[0]}
    sites = [indexes[target] for target in fault.targets]
    site_ids = list(map(world.get_site_id, sites))
    fired_faults.append(FiredFault(fault.at_s, fault.kind, site_ids, fault.duration_s))
    print(f"  {fault.at_s:.0f} s: {fault.kind} {sites} for {fault.duration_s} s")
    machine = world.machines[sites[0]]
    if fault.kind in ("partition", "link_down"):
        ends = world.links.list_crossing(sites if fault.kind == "partition" else sites[:1])
        ends = [x for x in ends if fault.kind == "partition" or x.peer.site in sites]
        set_fault = partial(world.links.set_cut, ends + [end.peer for end in ends])
    elif fault.kind == "pause":
        set_fault = partial(world.set_paused, sites[0])
    elif fault.kind == "disk_full":
        set_fault = partial(setattr, machine.disk, "is_full")
    else:
        release_site = world.hold_site(sites[0], is_silent=fault.kind == "power_loss")
        if fault.kind in ("reboot", "power_loss"):
            machine.reboot()
        elif fault.kind == "wipe":
            machine.wipe_disk(world.create_disk(), world.loop.now)
        yield fault.duration_s or math.inf
        release_site()
        timer.observe_host(world.hosts[sites[0]])
        return
    set_fault(True)
    yield fault.duration_s or math.inf
    set_fault(False)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("depth", type=lambda text: text if text == "auto" else int(text))
    parser.add_argument("--duration-s", type=float)
    parser.add_argument("--window-s", type=float, default=20.0)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=int, default=64)
    parser.add_argument("--cpu", action="store_true", help="work takes simulated CPU time")
    arguments = parser.parse_args(namespace=argparse.Namespace(walk=[]))
    scenario = load_scenario(arguments.scenario_file, arguments.duration_s)
    gc.set_threshold(200_000, 100, 1000)
    world = data_plane.create_world(scenario, arguments.depth, arguments)
    data_plane.start_sites(world)
    meter, costs = data_plane.Meter(world, arguments.scale), CpuCosts().scale_sizes(arguments.scale)
    data_plane.set_cpu(world, world.hosts, costs if arguments.cpu else None, math.inf)
    world.loop.run_until(lambda: world.event_counts["visit_started"], data_plane.START_TIMEOUT_S)
    timer, fired_faults = SaveTimer(world), []
    for fault in scenario.faults:
        world.loop.run_script(run_fault(world, timer, fault, fired_faults))
    for end_s in np.arange(0, scenario.duration_s, arguments.window_s) + arguments.window_s:
        meter.reset_counts()
        world.loop.run_for(arguments.window_s)
        saves, timer.saves = timer.saves, []
        print(f"until {end_s:.0f} s, {format_phases(saves)}")
        if slow_saves := [item for item in saves if item.sum() > SLOW_SAVE_S]:
            print(f"  slow, {format_phases(slow_saves)}")
        print(meter.describe_fullest_link(arguments.window_s))
        print(f"  log: {describe_log(world, arguments.scale)}")
        counts = Counter(item.kind.value for item in meter.records.values())
        counts.update(x.split()[0] for x in meter.event_counts.elements() if x.startswith(WARNINGS))
        print(f"  {dict(counts)}", flush=True)
    print(summarize_save_delays(timer.events, fired_faults, timer.updates, scenario.duration_s))


if __name__ == "__main__":
    main()
