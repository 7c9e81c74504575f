"""Run a private scenario with lookahead on this host, and print the phases of a turnaround.

    python -m benchmarks.handoff.time_turnaround SCENARIO OUTPUT --lookahead-depth 28

The phases are those of `trace_phases`, in mean milliseconds for each update after --from-s.
"""

import argparse
import json
import os
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean

import msgspec
import uvloop

from benchmarks.handoff.phase_timeline import PHASES, Timeline
from benchmarks.handoff.summarize_bench import read_lines
from benchmarks.handoff.trace_token import DIRECTORY_VARIABLE
from parallax_walk.testbed.bench import run_bench
from parallax_walk.testbed.cluster.local import ClusterOptions
from parallax_walk.testbed.scenario import load_scenario


def print_turnaround(directory, scenario, from_s):
    lines, changes, starts = defaultdict(list), defaultdict(list), defaultdict(list)
    for path in directory.glob("*.phases"):
        for line in msgspec.json.Decoder().decode_lines(path.read_bytes().rpartition(b"\n")[0]):
            lines[line["kind"]].append(line | {"site": path.stem})
    for line in lines["phase"]:
        for site in line["sites"]:
            changes[scenario.sites[site].id].append((line["time"], line["phase"]))
    events = read_lines(directory / "events.jsonl")
    for event in (event for event in events if event["event"] == "early_visit_started"):
        starts[event["site"]].append(event)
    start = events[0]["time"] - events[0]["t"] + from_s
    end = start + scenario.duration_s - from_s - 2
    record_times = {turn["step"]: turn["time"] for turn in lines["turn"] if turn["is_update"]}
    turns = [turn for turn in lines["turn"] if turn["is_update"] and start <= turn["time"] < end]
    phases_s, ages, counters = Counter(), [], Counter()
    for turn in turns:
        step = [x["step"] for x in starts[turn["site"]] if x["time"] < turn["time"]][-1]
        timeline = Timeline(changes[turn["site"]])
        phases_s.update(timeline.split_interval(record_times.get(step, start), turn["time"]))
        ages.append(turn["step"] - 1 - step)
    for line in lines["sample"]:
        if line["is_acceptor"] and start <= line["time"] < end:
            counters.update(line["counters"])
    rate, report = len(turns) / (end - start), json.loads((directory / "report.json").read_text())
    cpu_ms = {name: 1000 * s / counters["duration_s"] / rate for name, s in counters.items()}
    compute_ms = sum(ms for name, ms in cpu_ms.items() if name.startswith("job_cpu_s:compute"))
    print(
        f"{rate:.1f} updates/s, age {fmean(ages):.1f}, {len(report['violations'])} violations; "
        f"acceptor ms: {cpu_ms['process_cpu_s']:.1f}, loop {cpu_ms['loop_cpu_s']:.1f}, "
        f"compute {compute_ms:.1f}"
    )
    print(", ".join(f"{phase} {1000 * phases_s[phase] / len(turns):.0f}" for phase in PHASES))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--lookahead-depth", type=int, required=True)
    parser.add_argument("--duration-s", type=float)
    parser.add_argument("--from-s", type=float, default=20.0)
    arguments = parser.parse_args()
    directory = arguments.output_directory.resolve()
    scenario = load_scenario(arguments.scenario_file, arguments.duration_s)
    directory.mkdir(parents=True)
    os.environ[DIRECTORY_VARIABLE] = str(directory)
    options = ClusterOptions(
        lookahead_depth=arguments.lookahead_depth,
        node_entry_point="benchmarks.handoff.trace_phases:run_traced_node",
    )
    uvloop.run(run_bench(scenario, directory, options))
    print_turnaround(directory, scenario, arguments.from_s)


if __name__ == "__main__":
    main()
