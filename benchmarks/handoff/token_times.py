"""Where the time of an update goes under lookahead, from the output of a private `parallax bench`.

Usage: python -m benchmarks.handoff.token_times OUTPUT_DIRECTORY SCENARIO [--from-s 40]

Times are milliseconds, as a mean and a median. The turnaround is (mean age + 1) / rate.
"""

import argparse
import json
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean, median

from parallax_walk.testbed.scenario import load_scenario

SLOW_UPLINKS_MBIT_S = (20, 50)
REPORT_KEYS = (
    *("second_half_computing_sites", "bytes_per_update", "read_ms_p99", "read_success_share"),
    *("dropped_visit_share", "published_versions", "epochs", "host_cpu_share", "total_memory_mb"),
    *("core_s_per_update_by_process", "busiest_node_cpu_share", "violations"),
)
INTERVAL_S = 20


def collect_samples(events, scenario, from_s):
    sites, samples = {site.id: site for site in scenario.sites}, defaultdict(list)
    # The newest event of each name at each site, and the time at which each step was proposed.
    latest, step_times, parent = defaultdict(dict), {}, None
    for event in events:
        own, now = latest[event.get("site")], event["t"]
        own[event["event"]] = event
        if event["event"] in ("checkpoint_sent", "saved") and now > from_s:
            name = "record to " + event["event"]
            samples[name].append(1000 * (now - step_times.get(event["step"], now)))
        if event["event"] == "checkpoint_sent" and now > from_s:
            samples["sites per checkpoint"].append(event["site_count"])
        if event["event"] != "proposed":
            continue
        step_times.setdefault(event["step"], now)
        previous, parent = parent, event
        if previous is None or not from_s < now < scenario.duration_s:
            continue
        samples[f"slot with {event['kind']}"].append(1000 * (now - previous["t"]))
        if event["kind"] != "update" or "early_visit_started" not in own:
            continue
        start, turn, site = own["early_visit_started"], own["visit_started"], sites[event["site"]]
        result_at = own["privacy_charged"]["t"]
        link = site.uplink_mbit_s if site.uplink_mbit_s in SLOW_UPLINKS_MBIT_S else "fast"
        samples["age"].append(event["step"] - 1 - start["step"])
        for name, duration_s in {
            f"ancestor to start, link {link}": start["t"] - step_times.get(start["step"], 0),
            "visit overrun": result_at - start["t"] - scenario.get_visit_s(site),
            "result waits for the token": now - result_at,
            "token's path": turn["t"] - turn["wait_s"] - previous["t"],
            "token waits for the result": max(0, result_at - turn["t"]),
            "token waits for staging or commits": now - max(result_at, turn["t"]),
        }.items():
            samples[name].append(1000 * duration_s)
    return samples


def print_times(output_directory, scenario_file, from_s):
    report = json.loads((output_directory / "report.json").read_text())
    scenario = load_scenario(scenario_file, report["duration_s"])
    with (output_directory / "events.jsonl").open() as lines:
        events = list(map(json.loads, lines))
    samples = collect_samples(events, scenario, from_s)
    for name, values in sorted(samples.items()):
        print(f"{name}: {mean(values):.0f}, {median(values):.0f} ({len(values)})")
    summary = json.dumps({key: report.get(key) for key in REPORT_KEYS})
    print(json.loads(summary, parse_float=lambda text: round(float(text), 3)))
    warnings = (item for item in events if item["level"] != "info" and item["t"] > 0)
    names = Counter(f"{item['event']} {item.get('cause', '')[:30]}".strip() for item in warnings)
    print(dict(names.most_common(5)))
    counts = Counter(item["t"] // INTERVAL_S for item in events if item["event"] == "saved")
    rates = [counts[index] / INTERVAL_S for index in range(int(scenario.duration_s // INTERVAL_S))]
    print(f"saves a second in each {INTERVAL_S} s:", *(f"{rate:.0f}" for rate in rates))
    rate = len(samples["slot with update"]) / (scenario.duration_s - from_s)
    print(f"turnaround {(mean(samples['age']) + 1) / rate:.3f} s, {rate:.2f} updates/s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--from-s", type=float, default=40.0)
    arguments = parser.parse_args()
    print_times(arguments.output_directory, arguments.scenario, arguments.from_s)


if __name__ == "__main__":
    main()
