"""Runs a scenario's outages on real nodes, optionally compressed in time, and prints a summary.

    python -m benchmarks.faults.fleet_outages output/outages --time-scale 0.25

`--summarize` prints the summary of an earlier run, also of one that was interrupted.
"""

import argparse
import asyncio
import itertools
import json
import math
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import aiohttp
import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from parallax_walk.cli.bench import parse_lookahead_depth
from parallax_walk.testbed.bench import run_bench
from parallax_walk.testbed.cluster.events import Event
from parallax_walk.testbed.cluster.local import ClusterOptions
from parallax_walk.testbed.faults.injector import FaultInjector
from parallax_walk.testbed.scenario import Scenario, load_scenario

# A shorter reboot would end before the last node has stopped.
MIN_OUTAGE_S = 10.0
REQUIRED_MEMBER_SHARE = 0.6
MIN_REPORTED_STALL_S = 8.0
SAMPLE_COUNT = 18
POLL_INTERVAL_S = 1.0
REPORT_FIELDS = (
    "startup_s",
    "saved_updates",
    "ceiling_share",
    "published_versions",
    "bytes_per_update",
    "read_success_share",
    "read_ms_p99",
    "idle_node_cpu_share",
)


class ObservingInjector(FaultInjector):
    """Also logs the host's load, and when each wiped site can train again."""

    async def run_schedule(self) -> None:
        faults = self._cluster.scenario.faults
        wiped = [(site, f.at_s) for f in faults if f.kind == "wipe" for site in f.targets]
        await asyncio.gather(
            super().run_schedule(),
            self._sample_load(),
            *itertools.starmap(self._observe_wiped_site, wiped),
        )

    def _log_event(self, name: str, site_id: str, **fields: float) -> None:
        self._cluster.log.append_event(
            {"time": time.time(), "event": name, "site": site_id, "level": "info"} | fields
        )

    async def _sample_load(self) -> None:
        psutil.cpu_percent()
        while True:
            await asyncio.sleep(self._cluster.scenario.duration_s / SAMPLE_COUNT)
            self._log_event("load_sampled", "host", cpu_percent=psutil.cpu_percent())

    async def _observe_wiped_site(self, site_id: str, at_s: float) -> None:
        cluster = self._cluster
        await self._sleep_until(at_s)
        self._log_event("site_wiped", site_id)
        started = await cluster.wait_for_event(
            "node_started",
            lambda event: event["site"] == site_id,
            cluster.scenario.duration_s,
            len(cluster.events),
        )
        while not await self._is_trainable(site_id):
            await asyncio.sleep(POLL_INTERVAL_S)
        self._log_event("site_trainable", site_id, delay_s=time.time() - started["time"])

    async def _is_trainable(self, site_id: str) -> bool:
        url = f"{self._cluster.get_api_url(site_id)}/admin/sites"
        with suppress(aiohttp.ClientError, TimeoutError):
            async with aiohttp.request("GET", url, raise_for_status=True) as response:
                sites = await response.json()
                return any(site["site_id"] == site_id and site["is_trainable"] for site in sites)
        return False


def scale_scenario(scenario: Scenario, time_scale: float) -> Scenario:
    faults = tuple(
        replace(
            fault,
            at_s=fault.at_s * time_scale,
            duration_s=fault.duration_s
            and max(fault.duration_s * time_scale, min(fault.duration_s, MIN_OUTAGE_S)),
        )
        for fault in scenario.faults
    )
    return replace(
        scenario,
        faults=faults,
        duration_s=scenario.duration_s * time_scale,
        publish_interval_s=scenario.publish_interval_s * time_scale,
    )


def read_lines(path: Path) -> list[Event]:
    return [json.loads(line) for line in path.read_bytes().splitlines()] if path.exists() else []


def format_spread(values: Iterable[float]) -> str:
    samples = list(values)
    percentiles = np.percentile(samples, [0, 50, 90, 100]) if samples else []
    return f"n={len(samples)} " + "/".join(f"{value:.2f}" for value in percentiles)


def format_counts(names: Iterable[str], limit: int = 6) -> str:
    return ", ".join(f"{name} {count}" for name, count in Counter(names).most_common(limit))


def find_return_times(events: list[Event], member_count: int) -> Iterator[float]:
    """Yield the times at which REQUIRED_MEMBER_SHARE runs again after graceful stops."""
    required_count = math.ceil(REQUIRED_MEMBER_SHARE * member_count)
    stopped: set[str] = set()
    restarted: set[str] = set()
    for event in events:
        if event["event"] == "node_stopped":
            stopped.add(event["site"])
            restarted.discard(event["site"])
        elif event["event"] == "node_started" and event["site"] in stopped - restarted:
            restarted.add(event["site"])
            if len(restarted) == required_count:
                yield event["t"]


def format_stalls(times: Iterable[float], return_times: list[float], end_t: float) -> str:
    """List the gaps in `times`, each with its part after the members' return, if any."""
    stalls = []
    for start, end in itertools.pairwise([0.0, *sorted(t for t in times if t < end_t), end_t]):
        if end - start >= MIN_REPORTED_STALL_S:
            counted_from = max([start, *(t for t in return_times if t < end)])
            suffix = " unfinished" if end == end_t else ""
            stalls.append(f"{start:.0f}-{end:.0f} ({end - counted_from:.1f}{suffix})")
    return ", ".join(stalls)


def summarize_run(scenario: Scenario, output_directory: Path) -> Iterator[str]:
    """Yield the summary's lines. Spreads are minimum, median, 90th percentile and maximum."""
    events = sorted(read_lines(output_directory / "events.jsonl"), key=lambda event: event["time"])
    by_name: defaultdict[str, list[Event]] = defaultdict(list)
    for event in events:
        by_name[event["event"]].append(event)
    if not by_name["walk_started"]:
        yield "the walk did not start; times are relative to the last event"
    start_time = (by_name["walk_started"] or events[-1:])[0]["time"]
    for event in events:
        event["t"] = event["time"] - start_time
    end_t = events[-1]["t"]
    if (path := output_directory / "report.json").exists():
        report = json.loads(path.read_bytes())
        end_t = scenario.duration_s
        yield " ".join(f"{name}={report[name] or 0:.3g}" for name in REPORT_FIELDS)
        yield f"violations: {len(report['violations'])} {str(report['violations'][:2])[:200]}"
    else:
        yield f"no report: first event at {events[0]['t']:.0f} s, last at {end_t:.0f} s"
    return_times = list(find_return_times(events, len(scenario.sites)))
    yield f"60% run again at: {[round(t, 1) for t in return_times]}"
    yield "save stalls: " + format_stalls((e["t"] for e in by_name["saved"]), return_times, end_t)
    long_visits = [e for e in by_name["saved"] if e["train_s"] >= MIN_REPORTED_STALL_S]
    yield "long visits: " + ", ".join(f"{e['train_s']:.0f} s to {e['t']:.0f}" for e in long_visits)
    if history := read_lines(output_directory / "history.jsonl"):
        reads = [entry for entry in history if entry["event"] == "read"]
        times = [r["t"] for r in reads if r["min_step"] is None and r["step"] is not None]
        yield "read stalls: " + format_stalls(times, return_times, end_t)
    proposed = {(e["epoch"], e["slot"]): e["t"] for e in reversed(by_name["proposed"])}
    yield "save delay: " + format_spread(
        e["t"] - proposed[key]
        for e in by_name["saved"]
        if (key := (e["epoch"], e["slot"])) in proposed
    )
    delays = format_spread(event["delay_s"] for event in by_name["site_trainable"])
    yield f"{len(by_name['site_wiped'])} wiped, start to trainable: {delays}"
    yield "host CPU %: " + " ".join(f"{e['cpu_percent']:.0f}" for e in by_name["load_sampled"])
    for name in ("node_started", "caught_up", "link_down"):
        interval_s = scenario.duration_s / SAMPLE_COUNT
        counts = Counter(event["t"] // interval_s * interval_s for event in by_name[name])
        yield f"{name}: " + " ".join(f"{t:.0f}s:{count}" for t, count in counts.items())
    yield "causes: " + format_counts((event["cause"][:24] for event in by_name["link_down"]), 3)
    for name in ("replacement_started", "committee_replaced", "version_staged", "version_held"):
        yield f"{name}: {len(by_name[name])} {[round(e['t']) for e in by_name[name][:8]]}"
    problems = [event for event in events if str(event.get("level")).lower() != "info"]
    yield "warnings: " + format_counts(event["event"] for event in problems)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scenario", type=Path, default=Path("scenarios/fleet-outages.json"))
    parser.add_argument("--time-scale", type=float, default=1.0)
    parser.add_argument("--duration-s", type=float, help="Ends the run at this time.")
    parser.add_argument("--lookahead-depth", help="As for `parallax bench`, with the same default.")
    parser.add_argument("--summarize", action="store_true")
    arguments = parser.parse_args()
    scenario = scale_scenario(load_scenario(arguments.scenario), arguments.time_scale)
    scenario = replace(scenario, duration_s=arguments.duration_s or scenario.duration_s)
    depth = parse_lookahead_depth(arguments.lookahead_depth, scenario.private)
    options = ClusterOptions(lookahead_depth=depth)
    try:
        if not arguments.summarize:
            uvloop.run(
                run_bench(
                    scenario, arguments.output_directory, options, injector_type=ObservingInjector
                )
            )
    finally:
        for line in summarize_run(scenario, arguments.output_directory):
            print(line)


if __name__ == "__main__":
    main()
