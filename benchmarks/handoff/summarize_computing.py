"""Prints how many sites computed in a finished run, from the events of any release since 0.6.0.

    python -m benchmarks.handoff.summarize_computing SCENARIO OUTPUT_DIRECTORY

The first line covers all but the first quarter of the run. A site counts as computing for the
scenario's visit time of each saved update. The times are means, and need one clock for all sites.
"""

import argparse
import json
from pathlib import Path

from benchmarks.handoff.turn_meter import TurnMeter
from parallax_walk.testbed.scenario import load_scenario


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--duration-s", type=float)
    parser.add_argument("--window-count", type=int, default=0)
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario_file, arguments.duration_s)
    meter, indexes = TurnMeter(scenario), {x.id: index for index, x in enumerate(scenario.sites)}
    with (arguments.output_directory / "events.jsonl").open() as file:
        events = [event for event in map(json.loads, file) if event.get("site") in indexes]
    for event in sorted(events, key=lambda event: event["t"]):
        meter.record_event(event["t"], indexes[event["site"]], event["event"], event)
    print(meter.describe_run())
    for index in range(count := arguments.window_count):
        print(meter.describe_window(*(scenario.duration_s * x / count for x in (index, index + 1))))


if __name__ == "__main__":
    main()
