"""Prints the figures of one time window from the output of `parallax multihost merge`.

Usage: python -m benchmarks.handoff.summarize_hosts OUTPUT SCENARIO --from-s 60 [--to-s 300]

A window leaves out the start of the walk, or its faults. With `--steps FIRST LAST` it lies between
the saves of those steps, or ends with the run. Usage is sampled every few seconds.
"""

import argparse
import json
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean

from benchmarks.handoff.summarize_bench import (
    INTERVAL_S,
    format_items,
    format_number,
    format_percentiles,
    read_lines,
    summarize_reads,
    summarize_report,
    summarize_saves,
)
from benchmarks.handoff.token_times import collect_samples
from parallax_walk.testbed.scenario import load_scenario

PROCESS_KINDS = ("host", "steal", "nodes", "trainers", "inference", "proxies", "harness")


def measure_window(events, visit_s, from_s, to_s):
    saves = [e for e in events["saved"] if from_s <= e["t"] < to_s]
    samples = [e for e in events["host_sampled"] if from_s <= e["t"] - e["duration_s"] / 2 < to_s]
    host_count, rate = len({e["host"] for e in samples}), len(saves) / (to_s - from_s)
    work_s = sum(visit_s[e["author"]] * e["step_count"] / e["planned_step_count"] for e in saves)
    figures = {"updates/s": rate, "sites computing": work_s / (to_s - from_s)}
    if not samples:
        return figures

    def compute_host_rate(name):
        return sum(e.get(name, 0) for e in samples) / sum(e["duration_s"] for e in samples)

    busy_shares = [e["host_core_s"] / e["duration_s"] / e["core_count"] for e in samples]
    return figures | {
        "MB/update": host_count * compute_host_rate("byte_count") / rate / 1e6 if rate else None,
        "busy %": 100 * mean(busy_shares),
        "samples over 90% busy, %": 100 * mean(share > 0.9 for share in busy_shares),
        "median node %": 100 * compute_host_rate("median_node_core_s"),
        "busiest node %": 100 * max(e["max_node_core_s"] / e["duration_s"] for e in samples),
        "GB": host_count * mean(e["memory_mb"] for e in samples) / 1000,
        "GB, fullest host": max(e["memory_mb"] for e in samples) / 1000,
        **{f"cores {x}": host_count * compute_host_rate(f"{x}_core_s") for x in PROCESS_KINDS},
    }


def summarize_versions(events):
    times = defaultdict(lambda: defaultdict(list))
    for name in ("staged", "stored", "evaluated", "published", "held"):
        for event in events[f"version_{name}"]:
            times[event["step"]][name].append(event["t"])
    for step in sorted(filter(None, times)):
        yield f"version {step}, at s (min p50 max): " + ", ".join(
            f"{name} {len(values)}x {format_percentiles(values, (0, 50, 100))}"
            for name, values in times[step].items()
        )


def find_save_time(saves, step):
    return min((event["t"] for event in saves if event["step"] >= step), default=None)


def summarize_window(output_directory, scenario_file, from_s, to_s, steps):
    report = json.loads((output_directory / "report.json").read_text())
    all_events, events = read_lines(output_directory / "events.jsonl"), defaultdict(list)
    for event in all_events:
        events[event["event"]].append(event)
    if steps:
        from_s, to_s = (find_save_time(events["saved"], step) for step in steps)
    if from_s is None:
        raise SystemExit(f"the run ended before step {steps[0]}")
    scenario = load_scenario(scenario_file, to_s or report["duration_s"])
    to_s, visit_s = scenario.duration_s, {s.id: scenario.get_visit_s(s) for s in scenario.sites}
    yield f"{scenario.name}, {report['host_count']} hosts, from {from_s:.0f} to {to_s:.0f} s"
    yield format_items(measure_window(events, visit_s, from_s, to_s), count=99)
    starts = range(0, int(report["duration_s"]) - INTERVAL_S + 1, INTERVAL_S)
    rows = [measure_window(events, visit_s, t, t + INTERVAL_S) for t in starts]
    for name in ("updates/s", "MB/update", "busy %", "GB"):
        yield f"each {INTERVAL_S} s, {name}: " + " ".join(format_number(x.get(name)) for x in rows)
    samples = collect_samples([e for e in all_events if e["t"] < to_s], scenario, from_s)
    yield "mean ms: " + format_items({k: mean(x) for k, x in sorted(samples.items())}, count=99)
    yield from summarize_versions(events)
    history = read_lines(output_directory / "history.jsonl")
    yield f"from 0 to {to_s:.0f} s:"
    yield from summarize_reads([x for x in history if x["event"] == "read" and x["t"] < to_s], to_s)
    warnings = Counter(
        f"{event['event']} {event.get('cause', '')[:32]}".strip()
        for event in all_events
        if 0 < event["t"] < to_s and event.get("level") != "info"
    )
    yield "warnings: " + format_items(dict(warnings.most_common()))
    yield f"whole run of {report['duration_s']:.0f} s, {report['saved_updates']} saved updates:"
    yield from summarize_report(report)
    ledger = read_lines(output_directory / "ledger.jsonl")
    yield from summarize_saves(all_events, history, ledger, report["duration_s"])
    yield "stalls, s: " + " ".join(map(format_number, report["stalls_s"]))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("--from-s", type=float, default=60.0)
    parser.add_argument("--to-s", type=float)
    parser.add_argument("--steps", type=int, nargs=2, metavar=("FIRST", "LAST"))
    print(*filter(None, summarize_window(**vars(parser.parse_args()))), sep="\n")


if __name__ == "__main__":
    main()
