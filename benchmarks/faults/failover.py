"""Fails the holder or the receiver repeatedly under reader load, and measures each recovery.

Usage: python -m benchmarks.faults.failover OUTPUT_DIRECTORY [--scenario FILE] [--duration-s 1300]

The recovery time of a fault runs to the first save of an update that was proposed after the fault,
less that update's training time. A save of an earlier proposal would not show a recovery.

With --lookahead-depth, the token can pass several sites before it meets the fault, and no training
is subtracted. The recovery time is then the longest time between two saves until the next fault,
and acceptors fail too.
"""

import argparse
import asyncio
import json
import random
import time
from bisect import bisect
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from parallax_walk.testbed.bench import run_bench
from parallax_walk.testbed.cluster.events import Event, encode_lines
from parallax_walk.testbed.cluster.local import ClusterOptions
from parallax_walk.testbed.faults.injector import FaultInjector
from parallax_walk.testbed.faults.quorum import find_quorum
from parallax_walk.testbed.report import compute_percentile
from parallax_walk.testbed.scenario import Fault, FaultKind, load_scenario

WARM_UP_S, COOL_DOWN_S, OUTAGE_S, RECOVERY_TIMEOUT_S = 10.0, 15.0, 15.0, 120.0
# The delay from a recovery to the next fault, which randomizes the phase of the visit.
MIN_DELAY_S, MAX_DELAY_S = 0.5, 1.7
REPORT_FIELDS = (
    *("violations", "saved_updates", "dropped_visit_share", "epochs"),
    *("reads_by_kind", "host_cpu_share"),
)
KINDS: tuple[FaultKind, ...] = ("kill", "kill", "kill", "pause", "partition")
ROLES = ("@holder", "@holder", "@receiver")
# Under lookahead, the walk meets a fault within this time.
LOOKAHEAD_DELAY_S = 2.0
recoveries: list[dict[str, Any]] = []


class FailoverInjector(FaultInjector):
    """Fires each fault after the recovery from the previous one, so that it hits a live token."""

    kinds = KINDS
    has_lookahead = False

    async def run_schedule(self) -> None:
        cluster = self._cluster
        generator = random.Random(cluster.scenario.seed)
        await asyncio.sleep(WARM_UP_S)
        async with asyncio.TaskGroup() as tasks:
            while (t := time.time() - self._start_time) < cluster.scenario.duration_s - COOL_DOWN_S:
                kind = generator.choice(self.kinds)
                role = generator.choice(("@holder", "@acceptor") if self.has_lookahead else ROLES)
                if role == "@acceptor":
                    site_ids = (generator.choice(await find_quorum(cluster)),)
                    t = time.time() - self._start_time
                else:
                    site_ids = tuple(cluster.resolve_targets([role]))
                row = {"t": t, "kind": kind, "role": role, "sites": site_ids}
                # This value remains if the run ends before the walk recovers.
                recoveries.append(row | {"recovery_s": cluster.scenario.duration_s - t})
                fault = Fault(t, kind, site_ids, OUTAGE_S)
                tasks.create_task(self._run_fault(fault, cluster.directory))
                recoveries[-1]["recovery_s"] = await self._measure_recovery(self._start_time + t)
                await asyncio.sleep(generator.uniform(MIN_DELAY_S, MAX_DELAY_S))
                if self.has_lookahead:
                    await asyncio.sleep(LOOKAHEAD_DELAY_S)
                    recoveries[-1]["recovery_s"] = self._measure_longest_gap(self._start_time + t)

    def _measure_longest_gap(self, fault_time: float) -> float:
        times = sorted(item["time"] for item in self._cluster.events if item["event"] == "saved")
        times = [*times[max(0, bisect(times, fault_time) - 1) :], time.time()]
        return float(max(later - earlier for earlier, later in pairwise(times)))

    async def _measure_recovery(self, fault_time: float) -> float:
        events, start_index = self._cluster.events, len(self._cluster.events)
        save = await self._cluster.wait_for_event(
            "saved",
            lambda save: is_recovery(events[start_index:], fault_time, save),
            RECOVERY_TIMEOUT_S,
            start_index,
        )
        return compute_recovery_s(fault_time, save)


def is_recovery(events: list[Event], fault_time: float, save: Event) -> bool:
    return any(
        (event["site"], event["epoch"], event["slot"])
        == (save["author"], save["epoch"], save["slot"])
        for event in events
        if event["event"] == "proposed" and event["time"] > fault_time
    )


def compute_recovery_s(fault_time: float, save: Event) -> float:
    return max(0.0, float(save["time"] - fault_time - save["train_s"]))


def print_summary(rows: list[dict[str, Any]]) -> None:
    groups = defaultdict(list)
    for row in rows:
        kind = "kill" if row["kind"] == "kill" else "silent"
        for name in (kind, f"{row['kind']} {row['role']}"):
            groups[name].append(row["recovery_s"])
    print(f"{'recovery, seconds':20} count    p50    p90    p99    max")
    for name, values in sorted(groups.items()):
        percentiles = (f"{compute_percentile(values, rank):6.2f}" for rank in (50, 90, 99, 100))
        print(f"{name:20} {len(values):5}", *percentiles)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scenario", type=Path, default=Path("scenarios/consortium.json"))
    parser.add_argument("--duration-s", type=float, default=1300.0)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--lookahead-depth", type=int, default=0)
    parser.add_argument("--kills-only", action="store_true")
    arguments = parser.parse_args()
    FailoverInjector.kinds = ("kill",) if arguments.kills_only else KINDS
    FailoverInjector.has_lookahead = arguments.lookahead_depth > 0
    scenario = load_scenario(arguments.scenario, arguments.duration_s)
    scenario = msgspec.structs.replace(scenario, seed=arguments.seed, faults=())
    options = ClusterOptions(
        proxy_all_links=not arguments.kills_only, lookahead_depth=arguments.lookahead_depth
    )
    report = uvloop.run(
        run_bench(scenario, arguments.output_directory, options, injector_type=FailoverInjector)
    )
    (arguments.output_directory / "recoveries.jsonl").write_bytes(encode_lines(recoveries))
    for name in REPORT_FIELDS:
        print(f"{name}: {json.dumps(report[name])}")
    print_summary(recoveries)


if __name__ == "__main__":
    main()
