"""Reboots all running sites of a scenario on real nodes, and times each phase until the next save.

    python benchmarks/faults/fleet_reboot.py output/reboot --scenario scenarios/fleet-outages.json

The scenario's own faults are replaced. The file imports no other benchmark, so the interpreter of
an earlier release can run it. `--summarize` prints the phases of an earlier run.
"""

import argparse
import json
import math
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from parallax_walk.cli.bench import parse_lookahead_depth
from parallax_walk.testbed.bench import run_bench
from parallax_walk.testbed.cluster.local import ClusterOptions
from parallax_walk.testbed.scenario import Fault, Scenario, load_scenario

# Every twentieth site is down from the start, and the others stay down for OUTAGE_S.
DOWN_SITE_STRIDE, OUTAGE_S = 20, 10.0
# A version is then being evaluated when the sites stop.
PUBLISH_INTERVAL_S = 30.0
REQUIRED_MEMBER_SHARE = 0.6
PHASE_EVENTS = (
    *("node_started", "link_up", "caught_up", "replacement_started", "committee_replaced"),
    *("election_started", "rejoined", "checkpoint_sent", "early_visit_started"),
    *("training_started", "privacy_charged", "version_evaluated", "saved"),
)


def create_reboot_scenario(scenario: Scenario, reboot_at_s: float, duration_s: float) -> Scenario:
    site_ids = [site.id for site in scenario.sites]
    down_ids = site_ids[DOWN_SITE_STRIDE - 1 :: DOWN_SITE_STRIDE]
    running_ids = [item for item in site_ids if item not in down_ids]
    faults = (
        Fault(at_s=1.0, kind="power_loss", targets=tuple(down_ids)),
        Fault(at_s=reboot_at_s, kind="reboot", targets=tuple(running_ids), duration_s=OUTAGE_S),
    )
    return replace(
        scenario, faults=faults, duration_s=duration_s, publish_interval_s=PUBLISH_INTERVAL_S
    )


def summarize_reboot(output_directory: Path, member_count: int) -> Iterator[str]:
    """Times count from the moment at which REQUIRED_MEMBER_SHARE of the members run again."""
    lines = (output_directory / "events.jsonl").read_bytes().splitlines()
    events = sorted(map(json.loads, lines), key=lambda event: event["time"])
    stopped_at = next(event["time"] for event in events if event["event"] == "node_stopped")
    start_times = [
        event["time"]
        for event in events
        if event["event"] == "node_started" and event["time"] > stopped_at
    ]
    origin = start_times[math.ceil(REQUIRED_MEMBER_SHARE * member_count) - 1]
    events = [event for event in events if event["time"] >= start_times[0]]
    yield "event, count: seconds of the first, the median and the last"
    for name in PHASE_EVENTS:
        if times := [event["time"] - origin for event in events if event["event"] == name]:
            spread = " ".join(f"{value:.1f}" for value in np.percentile(times, [0, 50, 100]))
            yield f"{name} {len(times)}: {spread}"
    proposals = [event for event in events if event["event"] == "proposed"]
    yield "records: " + " ".join(f"{e['kind'][0]}{e['time'] - origin:.1f}" for e in proposals[:16])
    names = (e["event"][:30] for e in events if e.get("level") != "info" or "down" in e["event"])
    yield f"warnings: {dict(Counter(names).most_common(6))}"
    if (path := output_directory / "report.json").exists():
        report = json.loads(path.read_bytes())
        yield f"violations: {len(report['violations'])} {str(report['violations'][:1])[:150]}"
    save_times = [event["time"] - origin for event in events if event["event"] == "saved"]
    yield f"saves within 30 s: {sum(time <= 30 for time in save_times)}"
    yield f"first_save_s {min(save_times, default=math.inf):.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scenario", type=Path, default=Path("scenarios/fleet-outages.json"))
    parser.add_argument("--reboot-at-s", type=float, default=38.0)
    parser.add_argument("--duration-s", type=float, default=105.0)
    parser.add_argument("--lookahead-depth", help="As for `parallax bench`, with the same default.")
    parser.add_argument("--node-entry-point", default=ClusterOptions.node_entry_point)
    parser.add_argument("--summarize", action="store_true")
    arguments = parser.parse_args()
    scenario = create_reboot_scenario(
        load_scenario(arguments.scenario), arguments.reboot_at_s, arguments.duration_s
    )
    options = ClusterOptions(
        lookahead_depth=parse_lookahead_depth(arguments.lookahead_depth, scenario.private),
        node_entry_point=arguments.node_entry_point,
    )
    if not arguments.summarize:
        uvloop.run(run_bench(scenario, arguments.output_directory, options))
    for line in summarize_reboot(arguments.output_directory, len(scenario.sites)):
        print(line)


if __name__ == "__main__":
    main()
