"""Runs `parallax bench` and prints its main figures in under 2,000 characters.

Usage: python -m benchmarks.handoff.summarize_bench SCENARIO OUTPUT [--parallax PATH] [OPTION ...]

Other options go to `parallax bench`. With `--parallax`, another release is measured in the same
way. A pair "a/b" is the whole run and its second half. Cores are all that this process may use.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from statistics import mean

import msgspec
import numpy as np
import psutil

from benchmarks.handoff.token_times import collect_samples
from parallax_walk.testbed.checks.history import FiredFault
from parallax_walk.testbed.save_delays import summarize_save_delays
from parallax_walk.testbed.scenario import load_scenario

INTERVAL_S = 20
REPORT_LABELS = {
    "startup_s": "startup s",
    "overhead_ms_mean": "overhead ms",
    "age_mean": "age",
    "pass_count": "passes",
    "dropped_visit_share": "dropped",
    "hops_per_update": "hops",
    "epochs": "epochs",
    "total_memory_mb": "memory MB",
    "busiest_node_cpu_share": "busiest node",
    "idle_node_cpu_share": "median node",
}


def format_number(value):
    return "-" if value is None else f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"


def format_items(values, scale=1, count=8):
    items = [item for item in values.items() if item[1] is not None][:count]
    return ", ".join(f"{name} {format_number(value * scale)}" for name, value in items)


def format_percentiles(values, percents=(50, 90, 99)):
    return " ".join(format_number(x) for x in np.percentile(values, percents)) if values else "-"


def run_bench(command, timeout_s):
    """Return the exit code, and pairs of the time and the busy core-seconds until then."""
    samples, cores, deadline = [], os.sched_getaffinity(0), time.time() + timeout_s
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            times = [item for core, item in enumerate(psutil.cpu_times(True)) if core in cores]
            busy_s = sum(x.user + x.nice + x.system + x.irq + x.softirq for x in times)
            samples.append((time.time(), busy_s))
            if time.time() > deadline:
                process.send_signal(signal.SIGKILL)
            time.sleep(1)
    return process.returncode, samples


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def summarize_rates(events, scenario, count_core_s):
    duration_s = scenario.duration_s
    visit_s = {site.id: scenario.get_visit_s(site) for site in scenario.sites}

    def measure_interval(start_s, end_s):
        saves = [e for e in events if e["event"] == "saved" and start_s <= e["t"] < end_s]
        work_s = sum(
            visit_s[e["author"]] * e["step_count"] / e["planned_step_count"] for e in saves
        )
        core_s = count_core_s(end_s) - count_core_s(start_s)
        rates = np.array([len(saves), work_s, core_s]) / (end_s - start_s)
        return *rates, core_s / max(1, len(saves))

    halves = zip(*(measure_interval(t, duration_s) for t in (0, duration_s / 2)), strict=True)
    names = "updates/s", "sites computing", "cores", "core-s/update"
    pairs = ("/".join(map(format_number, pair)) for pair in halves)
    yield ", ".join(map(" ".join, zip(names, pairs, strict=True)))
    starts = range(0, int(duration_s) - INTERVAL_S + 1, INTERVAL_S)
    rows = [measure_interval(t, t + INTERVAL_S) for t in starts]
    yield f"each {INTERVAL_S} s, updates/s@cores: " + " ".join(
        f"{row[0]:.1f}@{row[2]:.0f}" for row in rows
    )


def summarize_reads(reads, duration_s):
    def format_latencies(selected):
        return format_percentiles([1000 * (x["t"] - x["start"]) for x in selected])

    answered = [read for read in reads if read["step"] is not None]
    late = [read for read in answered if read["start"] > duration_s / 2]
    refusals = Counter(read["status"] for read in reads if read["step"] is None)
    yield (
        f"reads {len(reads)}, refused {dict(refusals)}; ms p50 p90 p99: "
        f"{format_latencies(answered)}/{format_latencies(late)}, with min_step "
        f"{format_latencies([read for read in answered if read['min_step'] is not None])}"
    )
    if refused := [read for read in reads if read["step"] is None]:
        errors = Counter(
            re.sub(r'[0-9]+|.*"message": *"', "", read.get("error") or "")[:70] for read in refused
        )
        yield (
            f"refused at {len({read['site'] for read in refused})} sites, at s (min p50 max) "
            f"{format_percentiles([read['start'] for read in refused], (0, 50, 100))}: "
            + format_items(dict(errors.most_common(2)))
        )
    phases = [read["server_ms"] for read in answered if read.get("server_ms")]
    yield "; ".join(
        f"{name} {format_percentiles([item[name] for item in phases if name in item])}"
        for name in sorted(set().union(*phases))
    )


def summarize_saves(events, history, ledger, duration_s):
    """Uses no figure of the report, which earlier releases lack."""
    faults = [msgspec.convert(item, FiredFault) for item in history if item["event"] == "fault"]
    updates = {(row["epoch"], row["slot"]) for row in ledger if row["kind"] == "update"}
    figures = summarize_save_delays(events, faults, updates, duration_s)
    delays = " ".join(format_number(figures[f"save_delay_s_p{x}"]) for x in (50, 90, 99))
    yield (
        f"record to saved, s (p50 p90 p99) {delays} of {figures['save_delay_count']}; "
        f"never saved, by receiver: {format_items(figures['unsaved_updates_by_receiver'])}"
    )


def summarize_versions(events):
    parts = []
    for name in ("staged", "stored", "evaluated", "published", "held"):
        times = [e["t"] for e in events if e["event"] == f"version_{name}" and e["step"]]
        if times:
            parts.append(f"{name} {len(times)}x {format_percentiles(times, (0, 50, 100))}")
    durations_s = [e["duration_s"] for e in events if e["event"] == "version_evaluated"]
    yield f"versions, at s (min p50 max): {', '.join(parts)}; evaluation s " + format_percentiles(
        durations_s, (50, 100)
    )


def summarize_fetch_timeouts(events):
    if timeouts := [e for e in events if e["event"] == "fetch_timed_out" and e["t"] > 0]:
        yield (
            f"fetch timeouts: {len({e['source'] for e in timeouts})} sources, at s (p10 p50 p90) "
            + format_percentiles([e["t"] for e in timeouts], (10, 50, 90))
        )


def summarize_report(report):
    megabytes = (report["bytes_per_update"] or 0) / 1e6
    by_message = format_items(report.get("bytes_per_update_by_message", {}), 1e-6, 6)
    yield f"MB/update {megabytes:.1f}: {by_message}"
    yield "frames/update: " + format_items(report.get("frames_per_update_by_message", {}), count=5)
    yield "core-s/update: " + format_items(report.get("core_s_per_update_by_process", {}))
    yield format_items({label: report.get(key) for key, label in REPORT_LABELS.items()}, count=99)
    yield f"violations {len(report['violations'])} {' '.join(report['violations'])[:200]}"


def summarize_slots(events, scenario):
    """Needs the events of lookahead that release 0.5.0 lacks."""
    if any(event["event"] == "checkpoint_sent" for event in events):
        samples = collect_samples(events, scenario, scenario.duration_s / 2)
        means = {name: mean(values) for name, values in sorted(samples.items())}
        yield "second half, mean ms: " + format_items(means, count=99)


def summarize_run(output_directory, scenario, cpu_samples):
    events = read_lines(output_directory / "events.jsonl")
    start_time = next(e["time"] for e in events if e["event"] in ("walk_started", "visit_started"))
    # The events of a run that did not finish lack `t`, and are not sorted.
    events = sorted(({"t": e["time"] - start_time} | e for e in events), key=lambda e: e["t"])
    times, core_s = zip(*cpu_samples, strict=True)
    yield from summarize_rates(events, scenario, lambda t: np.interp(start_time + t, times, core_s))
    history = read_lines(output_directory / "history.jsonl")
    yield from summarize_reads([x for x in history if x["event"] == "read"], scenario.duration_s)
    yield from summarize_versions(events)
    if (report_path := output_directory / "report.json").exists():
        yield from summarize_report(json.loads(report_path.read_text()))
    warnings = Counter(
        f"{event['event']} {event.get('cause', '')[:32]}".strip()
        for event in events
        if event["t"] > 0 and (event.get("level") != "info" or event["event"].endswith("_dropped"))
    )
    yield "warnings: " + format_items(dict(warnings.most_common(4)))
    yield from summarize_fetch_timeouts(events)
    yield from summarize_slots(events, scenario)
    ledger = read_lines(output_directory / "ledger.jsonl")
    yield from summarize_saves(events, history, ledger, scenario.duration_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--parallax", default=str(Path(sys.executable).with_name("parallax")))
    parser.add_argument("--duration-s", type=float)
    parser.add_argument("--timeout-s", type=float, default=float("inf"))
    arguments, options = parser.parse_known_args()
    scenario = load_scenario(arguments.scenario, arguments.duration_s)
    command = [arguments.parallax, "bench", arguments.scenario, *options]
    command += ["--output", arguments.output_directory, "--duration-s", str(scenario.duration_s)]
    exit_code, cpu_samples = run_bench(command, arguments.timeout_s)
    print(f"{scenario.name} {' '.join(options)} {scenario.duration_s:g} s, exit code {exit_code}")
    for line in filter(None, summarize_run(arguments.output_directory, scenario, cpu_samples)):
        print(line, flush=True)
    sys.exit(exit_code != 0)


if __name__ == "__main__":
    main()
