"""Runs fault-free scenarios that could be mistaken for failures, and counts regenerations.

Usage: python -m benchmarks.faults.false_suspicion OUTPUT_DIRECTORY CASE [--duration-s 300]
"""

import argparse
import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import uvloop
from msgspec.structs import replace

from parallax_walk.testbed.bench import run_bench
from parallax_walk.testbed.scenario import Readers, Scenario, create_scenario

BUSY_CORE_COUNT = 2
REPORTED_FIGURES = (
    "violations",
    "regeneration_attempts",
    "epochs",
    "saved_updates",
    "published_versions",
    "overhead_ms_p50",
    "overhead_ms_p99",
    "read_success_share",
    "host_cpu_share",
)


def create_case(case: str, duration_s: float) -> Scenario:
    scenario = create_scenario(
        site_count=16,
        name=case,
        duration_s=duration_s,
        adapter_mb=64.0 if case == "slow-links" else 4.0,
        train_ms=500.0,
        publish_interval_s=30.0,
        readers=Readers(count=8, requests_per_s=1),
    )
    rate = 20.0 if case == "slow-links" else 100.0
    sites = tuple(
        replace(site, uplink_mbit_s=rate, slowdown=100.0 if is_slow else 1.0)
        for index, site in enumerate(scenario.sites)
        for is_slow in [case == "slow-sites" and index % 4 == 0]
    )
    links = tuple(replace(link, mbit_s=rate, rtt_ms=40.0) for link in scenario.links)
    return replace(scenario, sites=sites, links=links)


def start_cpu_load(stack: ExitStack, process_count: int) -> None:
    """Confine this process and its descendants to a few cores, and start busy loops there."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-BUSY_CORE_COUNT:])
    for _ in range(process_count):
        process = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
        stack.callback(process.kill)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("case", choices=("slow-links", "slow-sites", "busy-host"))
    parser.add_argument("--duration-s", type=float, default=300.0)
    parser.add_argument("--busy-loops", type=int, default=16, help="for busy-host")
    arguments = parser.parse_args()
    scenario = create_case(arguments.case, arguments.duration_s)
    with ExitStack() as stack:
        if arguments.case == "busy-host":
            start_cpu_load(stack, arguments.busy_loops)
        report = uvloop.run(run_bench(scenario, arguments.output_directory))
    for name in REPORTED_FIGURES:
        print(f"{name}: {report[name]}")
    sys.exit(bool(report["violations"] or report["regeneration_attempts"]))


if __name__ == "__main__":
    main()
