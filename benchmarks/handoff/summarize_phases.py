"""Prints where the time of a private run with lookahead goes, if `trace_phases` has traced it.

Usage: python -m benchmarks.handoff.summarize_phases OUTPUT SCENARIO out-* --from-step 5400

OUTPUT is that of `parallax multihost merge`, and the other directories have the traces. The window
lasts from one step's record to another's. Times are corrected for the machines' clock offsets.
"""

import argparse
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate, pairwise
from pathlib import Path
from statistics import mean, median

import numpy as np

from benchmarks.handoff.phase_timeline import (
    HOLDER_CPU,
    LINK_LIMIT,
    PHASES,
    find_completion_times,
    split_slot,
)
from benchmarks.handoff.summarize_bench import format_items, format_number
from benchmarks.handoff.summarize_hosts import measure_window
from benchmarks.handoff.trace_phases import JOB_UNITS
from benchmarks.handoff.traced_run import TracedRun

SLOW_SLOT_S, LATE_RESULT_S = 0.1, 0.05
MIN_PRINTED_SHARE = 0.005


def format_row(name, *values):
    return "".join(f" {format_number(value):>7}" for value in values) + f"  {name}"


def format_durations(name, durations_s):
    figures = np.percentile(durations_s, (50, 90, 99, 100)) if durations_s else [math.nan] * 4
    return format_row(name, *(1000 * figure for figure in figures), len(durations_s))


def sum_counters(counters):
    total = Counter()
    for counter in counters:
        total.update(counter)
    return total


def summarize_token(run, title, pairs):
    slots = [split_slot(parent, turn, run.timelines[turn["site"]]) for parent, turn in pairs]
    slow_slots = [slot for slot in slots if slot.total() > SLOW_SLOT_S]
    total, slow = sum_counters(slots), sum_counters(slow_slots)
    link_s, cpu_s = total[LINK_LIMIT] / len(slots), median(slot[HOLDER_CPU] for slot in slots)
    yield (
        f"\n{title}: {len(slots)} slots cover {total.total():.1f} s; "
        f"{sum(not turn['is_update'] for _, turn in pairs)} have no update; "
        f"{mean(len(parent['path']) for parent, _ in pairs):.2f} links and "
        f"{mean(parent['size'] for parent, _ in pairs):.0f} bytes each"
    )
    yield (
        f"limits, slots a second: {1 / link_s:.0f} by the links, {1 / (link_s + cpu_s):.0f} with "
        f"the holder's median CPU time of {1000 * cpu_s:.2f} ms"
    )
    yield format_durations("slot, ms: p50 p90 p99 max, count", [slot.total() for slot in slots])
    yield f"{len(slow_slots)} slots above {SLOW_SLOT_S} s take {slow.total() / total.total():.1%}"
    yield "mean ms, % of all time, % of the slow slots' time, slow slots in which it is largest:"
    largest = Counter(slot.most_common(1)[0][0] for slot in slow_slots)
    for name, duration_s in total.most_common():
        shares = 100 * duration_s / total.total(), 100 * slow[name] / (slow.total() or 1)
        yield format_row(name, 1000 * duration_s / len(slots), *shares, largest[name])
    waits = Counter()
    for (_, turn), slot in zip(pairs, slots, strict=True):
        site = run.sites[turn["site"]]
        wait_s = sum(s for name, s in slot.items() if name.startswith("no result"))
        waits.update({f"{site.uplink_mbit_s} Mb/s": wait_s, f"slowdown {site.slowdown:g}": wait_s})
    yield "seconds without a result, by holder: " + format_items(dict(sorted(waits.items())), 1, 99)


def summarize_late_visits(run, pairs):
    """Compare the visits for which the token waited with the others."""
    record_times = {turn["step"]: turn["time"] for turn in run.lines["turn"] if turn["is_update"]}
    starts, groups = defaultdict(list), {True: [], False: []}
    for event in run.events["early_visit_started"]:
        starts[event["site"]].append(event)
    for _, turn in pairs:
        timeline, time = run.timelines[turn["site"]], turn["time"]
        start = next((x for x in reversed(starts[turn["site"]]) if x["time"] < time), None)
        if turn["is_update"] and start and start["step"] in record_times:
            held_s = timeline.split_interval(time - turn["held_s"], time)
            phases_s = timeline.split_interval(record_times[start["step"]], time)
            groups[held_s.total() - held_s["staged"] > LATE_RESULT_S].append(
                {PHASES[phase]: 1000 * phases_s[phase] for phase in PHASES}
                | {"age, in updates": turn["step"] - 1 - start["step"]}
            )
    yield (
        f"\nFrom the ancestor's record to the update, mean and median ms: {len(groups[True])} "
        f"visits that held the token for over {LATE_RESULT_S} s; {len(groups[False])} others"
    )
    for name in (*PHASES.values(), "age, in updates"):
        columns = ([visit[name] for visit in visits] or [math.nan] for visits in groups.values())
        yield format_row(name, *(f(values) for values in columns for f in (mean, median)))


def summarize_sites(run, windows):
    """`windows` has a list of `(start, end)` pairs for each column."""
    yield "\n% of the sites' time: " + "; ".join(windows)
    totals = [
        sum_counters(line.split_interval(*span) for line in run.timelines for span in spans)
        for spans in windows.values()
    ]
    for phase, name in PHASES.items():
        yield format_row(name, *(100 * total[phase] / (total.total() or 1) for total in totals))
    for group, is_acceptor in (("acceptors", True), ("other sites", False)):
        yield f"{group}, concurrent use of resources, % of the time:"
        columns = [
            sum_counters(
                measure_resources(run, line)
                for span in spans
                for line in run.select_lines("sample", *span)
                if line["is_acceptor"] == is_acceptor
            )
            for spans in windows.values()
        ]
        for name in sorted(set().union(*columns) - {"duration"}):
            yield format_row(name, *(100 * x[name] / (x["duration"] or 1) for x in columns))


def measure_resources(run, sample):
    counters = Counter(sample["counters"])
    bytes_per_s = 125_000 * (run.sites[sample["site"]].uplink_mbit_s or math.inf)
    return {
        "duration": counters["duration_s"],
        "CPU: node process": counters["process_cpu_s"],
        "CPU: its event loop": counters["loop_cpu_s"],
        "CPU: its event loop in the run queue": counters["loop_run_queue_s"],
        "disk: state directory": sum(s for k, s in counters.items() if k.startswith("job_s:disk:")),
        "disk: budget files": counters["job_s:budget:exchange_spending"],
        "link: sending": counters["bytes_sent"] / bytes_per_s,
        "link: receiving": counters["bytes_received"] / bytes_per_s,
    }


def summarize_acceptors(run, start, end, rate):
    samples = [line for line in run.select_lines("sample", start, end) if line["is_acceptor"]]
    total = sum_counters(sample["counters"] for sample in samples)
    cpu_s, ms_per_update = total["process_cpu_s"], 1000 / (total["duration_s"] * rate)
    shares = [x["counters"]["process_cpu_s"] / x["counters"]["duration_s"] for x in samples]
    yield f"\nAcceptors: {len({x['site'] for x in samples})} sites; cores of one, p50 p90 max:"
    yield format_row(
        f"{cpu_s * ms_per_update:.1f} ms an update", *np.percentile(shares, (50, 90, 100))
    )
    parts = Counter({k: s for k, s in total.items() if k.startswith(("loop:", "job_cpu_s:"))})
    timed_s = sum(s for name, s in parts.items() if name.startswith("loop:"))
    parts["loop:other"] = total["loop_cpu_s"] - timed_s
    parts["other threads"] = cpu_s - parts.total()
    yield "% of CPU time, ms an update; a job's mean ms: queued, elapsed, CPU, run queue; count"
    for name, part_s in parts.most_common():
        figures = [100 * part_s / cpu_s, part_s * ms_per_update]
        job = name.removeprefix("job_cpu_s:")
        if count := total[f"job_count:{job}"]:
            figures += [*(1000 * total[f"{unit}:{job}"] / count for unit in JOB_UNITS), count]
        if part_s >= MIN_PRINTED_SHARE * cpu_s:
            yield format_row(job, *figures)


def summarize_requests(run, start, end):
    yield "\nSingle requests and phases, ms: p50 p90 p99 max, count"
    records = {turn["slot"]: turn["time"] for turn in run.select_lines("turn", start, end)}
    progress = sorted(run.lines["progress"], key=lambda line: line["time"])
    for name in ("certified", "witnessed"):
        slots = list(accumulate((line[name] for line in progress), max))
        indexes = ((bisect_left(slots, slot), time) for slot, time in records.items())
        delays_s = [progress[i]["time"] - time for i, time in indexes if i < len(progress)]
        yield format_durations(f"record to {name}, at the first acceptor", delays_s)
    saves = [event for event in run.events["saved"] if event["slot"] in records]
    yield format_durations("record to saved", [x["time"] - records[x["slot"]] for x in saves])
    reads = [read for read in run.reads if start <= read["start"] < end]
    durations_s = [read["t"] - read["start"] for read in reads if read["step"] is not None]
    yield format_durations(f"read, of {len(reads)}", durations_s)
    samples = defaultdict(list)
    for line in run.timelines:
        for phase, (low, high) in zip(line.phases, pairwise(line.times), strict=False):
            if start <= high < end and low > -math.inf:
                samples[phase].append(high - low)
    yield from (format_durations(name, samples[phase]) for phase, name in PHASES.items())


def list_phases(run):
    """Yield the name and start of each phase that all sites have finished, and their times."""

    def find_times(events, start, key="site"):
        pairs = sorted((x["time"], run.indexes.get(x[key], x[key])) for x in events)
        return find_completion_times(pairs, start, len(run.sites))

    start = min(event["time"] for event in run.events["node_started"])
    yield "start, until caught up", start, find_times(run.events["caught_up"], start)
    start = 0.0
    while times := find_times(run.events["saved"], start, "author"):
        yield "an update of every site", start, times
        start = max(times.values())
    for step in sorted({event["step"] for event in run.events["version_staged"]} - {0}):
        start = min(x["time"] for x in run.events["version_staged"] if x["step"] == step)
        events = [event for event in run.events["version_stored"] if event["step"] == step]
        published = [x["time"] for x in run.events["version_published"] if x["step"] == step]
        delay = format_number(min(published) - start if published else None)
        yield f"version {step}, published after {delay} s, stored", start, find_times(events, 0)


def summarize_completion(run, name, start, times):
    ends = [time - start for time in times.values()]
    last = [run.sites[site] for site in list(times)[-len(times) // 100 :]]
    causes = ", ".join(f"{site.uplink_mbit_s}/{site.slowdown:g}" for site in last)
    return format_row(f"{name}: {causes}", start, *np.percentile(ends, (50, 90, 100)))


def summarize_run(run, from_step, to_step):
    times = [turn["time"] for turn in run.lines["turn"] if from_step <= turn["step"] <= to_step]
    start, end = min(times), max(times)
    visit_s = {site.id: run.scenario.get_visit_s(site) for site in run.sites}
    usage = measure_window(run.events, visit_s, start, end)
    ages = [x["max_age"] for x in run.events["early_visit_started"] if start <= x["time"] < end]
    yield f"Window: {start:.1f} to {end:.1f} s of {run.report['duration_s']:.0f}"
    yield format_items(
        usage | {"planned age": mean(ages), "visit s": mean(visit_s.values())}, 1, 99
    )
    yield "clock offsets, ms: " + " ".join(f"{1000 * s:.1f}" for s in run.clock_offsets_s)
    yield "\nPhases, s: start; half, 90% and last after it. The last 1%, as uplink/slowdown"
    windows = {"the window": [(start, end)], "first updates to 90%": [], "versions to 90%": []}
    for name, phase_start, site_times in list_phases(run):
        if site_times is None:
            yield f"{name}: not at every site"
            continue
        yield summarize_completion(run, name, phase_start, site_times)
        span = phase_start, np.percentile(list(site_times.values()), 90)
        if phase_start == 0:
            windows["first updates to 90%"].append(span)
        elif name.endswith("stored"):
            windows["versions to 90%"].append(span)
    yield from summarize_requests(run, start, end)
    yield from summarize_sites(run, windows)
    pairs = [pair for pair in run.turn_pairs if start <= pair[1]["time"] < end]
    quiet_pairs = [
        (parent, turn)
        for parent, turn in pairs
        if all(run.is_quiet(site, turn["time"]) for site in (parent["site"], *parent["path"]))
    ]
    yield from summarize_token(run, "Token", pairs)
    if quiet_pairs:
        yield from summarize_token(run, "Token, on paths of quiet machines", quiet_pairs)
    yield from summarize_late_visits(run, pairs)
    yield from summarize_acceptors(run, start, end, usage["updates/s"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("trace_directories", type=Path, nargs="+")
    parser.add_argument("--from-step", type=int, default=0)
    parser.add_argument("--to-step", type=int, default=math.inf)
    arguments = parser.parse_args()
    run = TracedRun(
        arguments.output_directory, arguments.scenario_file, arguments.trace_directories
    )
    print(*summarize_run(run, arguments.from_step, arguments.to_step), sep="\n")


if __name__ == "__main__":
    main()
