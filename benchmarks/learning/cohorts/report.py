"""The visits and turnarounds that each arm needs for the quality of 3,000 sequential visits.

    python -m benchmarks.learning.cohorts.report [OUTPUT] [--save]

It reads results.jsonl, which has one line for each stored run, and the files in OUTPUT. `--save`
adds those to results.jsonl. The seeds' curves are averaged and made monotonic. The target is the
mean of the sequential scores near 3,000 visits, from the runs with the most `rows`.
"""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
from scipy.optimize import isotonic_regression

from benchmarks.learning.cohorts.arm import Arm, describe_arm, parse_arms
from benchmarks.learning.cohorts.schedule import create_sites

RESULTS_PATH = Path(__file__).with_name("results.jsonl")
TARGET_RANGE = (2650, 3350)
CASE_FIELDS = ("model", "corpus", "task", "skew", "sites", "sparsity")
LOSS_NAMES = ("loss", "worst_tenth")


class Crossing(NamedTuple):
    visits: float
    turnarounds: float


def load_runs(output_directory=None):
    """Return each run's columns, by the text of its arm."""
    runs = dict(map(json.loads, RESULTS_PATH.read_text().splitlines()))
    for path in output_directory.glob("*.jsonl") if output_directory else ():
        text, *lines = map(json.loads, path.read_text().splitlines())
        if lines:
            runs[text] = {name: [line[name] for line in lines] for name in lines[0]}
    return runs


def save_runs(runs):
    lines = (json.dumps(item, separators=(",", ":")) + "\n" for item in sorted(runs.items()))
    RESULTS_PATH.write_text("".join(lines))


def summarize_run(arm, columns):
    """Return the curves of the mean over topics, and of the tenth of the sites with most loss."""
    site_losses = (
        np.array(columns["loss"]) @ np.array([s.topic_shares for s in create_sites(arm)]).T
    )
    curves = {
        "visits": np.array(columns["visits"]),
        "turnarounds": np.array(columns["turnarounds"]),
        "loss": np.mean(columns["loss"], 1),
        "worst_tenth": np.sort(site_losses)[:, -max(1, arm.sites // 10) :].mean(1),
    }
    if "accuracy" in columns:
        curves["accuracy"] = np.mean(columns["accuracy"], 1)
    return curves


def average_seeds(runs):
    """Return the seed count and the mean curves of each arm, at the visits of its shortest run."""
    groups, means = defaultdict(list), {}
    for text, columns in runs.items():
        [arm] = parse_arms(text)
        groups[arm._replace(seed=0, visits=Arm().visits)].append(summarize_run(arm, columns))
    for arm, group in groups.items():
        visits = min((curves["visits"] for curves in group), key=max)
        means[arm] = (
            len(group),
            {
                name: np.mean([np.interp(visits, run["visits"], run[name]) for run in group], 0)
                for name in group[0]
            },
        )
    return means


def get_case(arm):
    return tuple(getattr(arm, name) for name in CASE_FIELDS)


def find_targets(means):
    """Return the sequential walk's scores for each case."""
    targets = {}
    for arm, (_, curves) in sorted(means.items(), key=lambda item: item[0].rows):
        is_near = (TARGET_RANGE[0] <= curves["visits"]) & (curves["visits"] <= TARGET_RANGE[1])
        if (arm.system, arm.rate) == ("sequential", 1) and is_near.any():
            targets[get_case(arm)] = {name: curve[is_near].mean() for name, curve in curves.items()}
    return targets


def find_crossing(curves, name, target):
    """Return None if the run ends above `target`."""
    losses = isotonic_regression(curves[name], increasing=False).x
    if not losses[-1] <= target:
        return None
    index = np.argmax(losses <= target)
    pair = slice(max(0, index - 1), index + 1)
    return Crossing(*(np.interp(-target, -losses[pair], curves[x][pair]) for x in Crossing._fields))


def describe_scores(scores):
    names = [name for name in (*LOSS_NAMES, "accuracy") if name in scores]
    return " ".join(f"{name}={scores[name]:.3f}" for name in names)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output_directory", type=Path, nargs="?")
    parser.add_argument("--save", action="store_true")
    arguments = parser.parse_args()
    runs = load_runs(arguments.output_directory)
    if arguments.save:
        save_runs(runs)
    means, last_case = average_seeds(runs), None
    targets = find_targets(means)
    for arm in sorted(means, key=lambda arm: (get_case(arm), arm)):
        (seed_count, curves), case = means[arm], get_case(arm)
        if case != last_case:
            print(*case, "target:", describe_scores(targets.get(case, {})))
        last_case, parts = case, []
        for name in LOSS_NAMES if case in targets else ():
            crossing = find_crossing(curves, name, targets[case][name])
            parts.append("{:.0f}/{:.0f}".format(*crossing) if crossing else "never")
        print(
            f"  {describe_arm(arm._replace(**{n: Arm._field_defaults[n] for n in CASE_FIELDS}))}:",
            f"seeds={seed_count} visits/turnarounds to the targets: {', '.join(parts)};",
            f"at {curves['visits'][-1]:.0f}/{curves['turnarounds'][-1]:.0f}:",
            describe_scores({name: curve[-3:].mean() for name, curve in curves.items()}),
        )


if __name__ == "__main__":
    main()
