"""Confine the acceptors, or all nodes, to a few cores for a minute, and time the recovery.

    python -m benchmarks.faults.cpu_starvation scenarios/consortium-private.json results \
        --lookahead-depth 100 --starve acceptors:1 --starve all:5

Each `--starve TARGET:CORES` is a phase of `--starve-s`, after `--warmup-s` or the previous phase's
`--recovery-s`. The starved nodes share that many cores, and all other processes use the rest.
A site that becomes an acceptor is starved too. Only `parallax_walk` is imported, so the Python of
an earlier release can run this file.
"""

import argparse
import asyncio
import json
import os
import time
from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from parallax_walk.cli.bench import parse_lookahead_depth
from parallax_walk.status import NodeStatus
from parallax_walk.testbed.bench import run_bench
from parallax_walk.testbed.cluster.local import ClusterOptions
from parallax_walk.testbed.faults.injector import FaultInjector
from parallax_walk.testbed.scenario import load_scenario

SAMPLE_INTERVAL_S, STATUS_TIMEOUT_S = 2.0, 3.0
# The rate before a phase is measured over this time.
BASELINE_S = 30.0
# The rate is back at the end of the first window in which it has this share of the baseline.
WINDOW_S, RECOVERED_SHARE = 10.0, 0.8


class Phase(NamedTuple):
    target: str
    core_count: int
    start_s: float
    end_s: float


def set_affinity(pid, cores):
    with suppress(OSError, psutil.Error):
        for thread in psutil.Process(pid).threads():
            os.sched_setaffinity(thread.id, cores)


def get_cpu_s(pids):
    total_s = 0.0
    for pid in pids:
        with suppress(psutil.Error):
            total_s += sum(psutil.Process(pid).cpu_times()[:2])
    return total_s


class StarvingInjector(FaultInjector):
    """Appends the cores that each phase's target used before it to `baseline_cores`."""

    def __init__(self, phases, baseline_cores, cluster, start_time):
        super().__init__(cluster, start_time)
        self._phases, self._baseline_cores = phases, baseline_cores
        self._cores = sorted(os.sched_getaffinity(0))
        self._acceptors = []

    async def run_schedule(self):
        for phase in self._phases:
            await self._sleep_until(phase.start_s - BASELINE_S / 2)
            pids = await self._list_target_pids(phase)
            cpu_s, started_at = get_cpu_s(pids), time.time()
            await self._sleep_until(phase.start_s)
            self._baseline_cores.append((get_cpu_s(pids) - cpu_s) / (time.time() - started_at))
            try:
                await self._starve_target(phase)
            finally:
                await asyncio.to_thread(self._move_all_processes, self._cores)

    async def _starve_target(self, phase):
        few_cores, other_cores = self._cores[: phase.core_count], self._cores[phase.core_count :]
        await asyncio.to_thread(self._move_all_processes, other_cores)
        starved_pids = set()
        with suppress(TimeoutError):
            async with asyncio.timeout(self._start_time + phase.end_s - time.time()):
                while True:
                    pids = await self._list_target_pids(phase)
                    for pid in pids ^ starved_pids:
                        set_affinity(pid, few_cores if pid in pids else other_cores)
                    starved_pids = pids
                    await asyncio.sleep(SAMPLE_INTERVAL_S)

    def _move_all_processes(self, cores):
        for process in (psutil.Process(), *psutil.Process().children(recursive=True)):
            set_affinity(process.pid, cores)

    async def _list_target_pids(self, phase):
        cluster = self._cluster
        if phase.target == "acceptors":
            requests = (
                asyncio.wait_for(cluster.get_status(site_id), STATUS_TIMEOUT_S)
                for site_id in cluster.resolve_targets(["@previous"])
            )
            for reply in await asyncio.gather(*requests, return_exceptions=True):
                if isinstance(reply, NodeStatus):
                    self._acceptors = reply.acceptors
        site_ids = self._acceptors if phase.target == "acceptors" else cluster.site_ids
        return {cluster.nodes[site_id].pid for site_id in site_ids}


def summarize_phase(events, phase, baseline_cores, recovery_s):
    times = np.array([event["t"] for event in events if event["event"] == "saved"])

    def get_rate(start_s, end_s):
        return np.count_nonzero((start_s <= times) & (times < end_s)) / (end_s - start_s)

    before, during = get_rate(phase.start_s - BASELINE_S, phase.start_s), get_rate(*phase[2:])
    back_s = next(
        (
            f"{delay_s} s"
            for delay_s in range(int(WINDOW_S), int(recovery_s))
            if get_rate(phase.end_s + delay_s - WINDOW_S, phase.end_s + delay_s)
            >= RECOVERED_SHARE * before
        ),
        "never",
    )
    yield (
        f"{phase.target}: {baseline_cores:.1f} -> {phase.core_count} cores "
        f"({phase.core_count / baseline_cores:.0%}), {before:.1f} -> {during:.1f} saves/s "
        f"({during / max(before, 1e-9):.0%}), back within {back_s}"
    )
    starts = np.arange(phase.start_s - BASELINE_S, phase.end_s + recovery_s, WINDOW_S)
    yield f"  each {WINDOW_S:g} s: " + " ".join(f"{get_rate(t, t + WINDOW_S):.1f}" for t in starts)
    counts = Counter(
        event["kind"] if event["event"] == "proposed" else event["event"]
        for event in events
        if phase.start_s <= event["t"] < phase.end_s + recovery_s
        and (event["event"] in ("proposed", "early_visit_dropped") or event.get("level") != "info")
    )
    yield f"  {dict(counts.most_common(9))}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--starve", action="append", required=True, metavar="acceptors|all:CORES")
    parser.add_argument("--warmup-s", type=float, default=70.0)
    parser.add_argument("--starve-s", type=float, default=60.0)
    parser.add_argument("--recovery-s", type=float, default=70.0)
    parser.add_argument("--lookahead-depth", help="As for `parallax bench`, with the same default.")
    arguments = parser.parse_args()
    phases, baseline_cores, end_s = [], [], arguments.warmup_s
    for target, core_count in (text.split(":") for text in arguments.starve):
        phases.append(Phase(target, int(core_count), end_s, end_s + arguments.starve_s))
        end_s += arguments.starve_s + arguments.recovery_s
    scenario = replace(load_scenario(arguments.scenario, end_s), faults=())
    depth = parse_lookahead_depth(arguments.lookahead_depth, scenario.private)
    options, directory = ClusterOptions(lookahead_depth=depth), arguments.output_directory
    create_injector = partial(StarvingInjector, phases, baseline_cores)
    report = uvloop.run(run_bench(scenario, directory, options, injector_type=create_injector))
    events = list(map(json.loads, (directory / "events.jsonl").read_text().splitlines()))
    for phase, cores in zip(phases, baseline_cores, strict=True):
        print(*summarize_phase(events, phase, cores, arguments.recovery_s), sep="\n")
    print(f"violations {len(report['violations'])} {' '.join(report['violations'])[:300]}")


if __name__ == "__main__":
    main()
