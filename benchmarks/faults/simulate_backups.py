"""The cost and the protection of one design for backups, in the simulator.

    python -m benchmarks.faults.simulate_backups scenarios/consortium-private.json 128 snapshots

It uses the scaled weights and links of `simulate_data_plane`, so it has no CPU limit. The disks are
listed at a `saved` event about once a second. For the save just logged and for older ones, the
output has the smallest set of disks that loses it, and the share of trials in which it is lost
with the log's disks and a random tenth of the others.
"""

import argparse
import gc
from bisect import bisect_right
from collections import defaultdict
from functools import partial
from itertools import accumulate
from pathlib import Path
from random import Random

import numpy as np
from msgspec.structs import replace

from benchmarks.handoff import simulate_data_plane as data_plane
from parallax_walk.protocol.environment import BackupDesign
from parallax_walk.testbed.scenario import load_scenario
from parallax_walk.testbed.simulator.copies import list_log_sites
from parallax_walk.testbed.simulator.fatal_sets import list_fatal_sets

AGES_S = (0, 1, 3, 10, 20)
SAMPLE_INTERVAL_S, TRIAL_COUNT, LOST_SHARE = 0.93, 20, 0.1
BACKUP_MESSAGE_NAMES = ("SnapshotChunk", "WeightsChunk")


class SaveMeter:
    def __init__(self, world):
        self._world, self._random = world, Random(0)
        self._steps, self._proposed_at, self._records = {}, {}, {}
        # The time of each save, and the newest saved step until then.
        self._save_times, self._saved_steps = [], []
        self.sample_at = float("inf")
        self.delays_s, self.disk_counts, self.losses = [], defaultdict(list), defaultdict(list)
        world.listeners.append(self._observe_event)
        for host in world.hosts.values():
            host.engine.replica.add_commit_listener(self._observe_records)

    def _observe_records(self, records):
        for record in records:
            self._steps[record.weights_hash], self._records[record.step] = record.step, record

    def _observe_event(self, now, site, event, fields):
        if event == "proposed":
            self._proposed_at.setdefault((fields["epoch"], fields["slot"]), now)
        elif event == "saved":
            self._save_times.append(now)
            self._saved_steps.append(max([fields["step"], *self._saved_steps[-1:]]))
            if self.sample_at < float("inf"):
                self.delays_s.append(now - self._proposed_at[fields["epoch"], fields["slot"]])
            if now >= self.sample_at:
                self.sample_at = now + SAMPLE_INTERVAL_S
                # The receivers of one round log together, in no particular order.
                self._sample_disks(now, self._world.hosts[site].engine.replica.state.witnessed)

    def _sample_disks(self, now, witnessed):
        sets = list_fatal_sets(self._world.machines, self._steps, witnessed.step)
        min_counts = [0, *accumulate(map(len, sets.values()), min)]
        log_sites, lost_steps = list_log_sites(witnessed), []
        for _ in range(TRIAL_COUNT):
            others = (x for x in self._world.hosts if self._random.random() < LOST_SHARE)
            lost = log_sites.union(others)
            lost_steps.append(next((x for x in sets if sets[x] <= lost), float("inf")))
        for age_s in AGES_S:
            if index := bisect_right(self._save_times, now - age_s):
                step = self._saved_steps[index - 1] if age_s else witnessed.step
                step = min(step, witnessed.step)
                self.disk_counts[age_s].append(min_counts[step])
                self.losses[age_s] += [item <= step for item in lost_steps]


def format_percentiles(values, percents, digit_count):
    return " ".join(f"{x:.{digit_count}f}" for x in np.percentile(values, percents))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("depth", type=int)
    parser.add_argument("design", type=BackupDesign, choices=list(BackupDesign))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=int, default=32)
    parser.add_argument("--warmup", type=float, default=20.0, help="simulated seconds")
    parser.add_argument("--duration", type=float, default=20.0, help="simulated seconds")
    arguments = parser.parse_args(namespace=argparse.Namespace(walk=[]))
    gc.set_threshold(200_000, 100, 1000)
    world = data_plane.create_world(
        load_scenario(arguments.scenario_file), arguments.depth, arguments
    )
    world.schedule = replace(world.schedule, backup_design=arguments.design)
    data_plane.start_sites(world)
    meter, saves = data_plane.Meter(world, arguments.scale), SaveMeter(world)
    world.loop.run_until(lambda: world.event_counts["visit_started"], data_plane.START_TIMEOUT_S)
    world.loop.run_for(arguments.warmup)
    meter.reset_counts()
    saves.sample_at = world.loop.now
    world.loop.run_for(arguments.duration)
    count = sum(record.visit is not None for record in meter.records.values())
    backup_size = sum(meter.sizes[name] for name in BACKUP_MESSAGE_NAMES)
    format_counts = partial(format_percentiles, percents=(0, 50), digit_count=0)
    print(
        f"{arguments.design}, seed {arguments.seed}: {count / arguments.duration:.1f} updates/s, "
        f"{meter.sizes.total() / count / 1e6:.2f} MB each, {backup_size / count / 1e6:.2f} of "
        f"them complete weights; delay, s (p50 p99) "
        f"{format_percentiles(saves.delays_s, (50, 99), 2)}",
        *(
            f"  age {age_s} s: disks (least median) {format_counts(counts)}, "
            f"lost in {np.mean(saves.losses[age_s]):.1%}"
            for age_s, counts in saves.disk_counts.items()
        ),
        sep="\n",
    )


if __name__ == "__main__":
    main()
