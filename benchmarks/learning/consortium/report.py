"""Compares groups of runs that differ only in their seed.

    python -m benchmarks.learning.consortium.report OUTPUT... --baseline "tag=0.3.0 order=planner"

Each case is a model, corpus, task, skew and topology. Its baseline is the group with the given
fields and no settings. `visits`, `time` and `budget` are what a group needs to reach the baseline's
final quality, as multiples of what the baseline needs; `budget` is that of the smallest sites.
`visits_all` is the geometric mean of that ratio over the baseline's quality at LEVEL_SHARES of its
run. Curves are means over seeds, smoothed and fitted to be monotonic. `worse` counts the sites
whose own mix of topics ends with a higher loss than under the base model, in the worst seed.
"""

import argparse
import json
import math
from collections import defaultdict
from pathlib import Path

import numpy as np
from scipy.optimize import isotonic_regression

from benchmarks.learning.consortium.run import Run, parse_arm

CASE_FIELDS = ("model", "corpus", "task", "skew", "main_share", "topology")
LEVEL_SHARES = (0.03, 0.05, 0.08, 0.13, 0.2, 0.3, 0.5)
# The standard deviation of the smoothing kernel, in the logarithm of the visits.
SMOOTHING_WIDTH = 0.2
PRINTED_VISITS = (140, 420, 1000, 3000)
COSTS = {
    "visits": lambda line: line["visits"],
    "time": lambda line: line["modeled_s"],
    "budget": lambda line: line["spent_share"][0],
}


def smooth_curve(visit_counts, values):
    """Fit a line around each checkpoint but the first, which has no bias at the end of a run."""
    logs = np.log(visit_counts[1:])
    lines = (
        np.polyfit(
            logs - log,
            values[1:],
            min(1, len(logs) - 1),
            w=np.exp(-(((logs - log) / SMOOTHING_WIDTH) ** 2) / 4),
        )
        for log in logs
    )
    return np.array([values[0], *(line[-1] for line in lines)])


class Group:
    """`results` are lists of a file's lines. They are cut to the shortest."""

    def __init__(self, results, metric):
        self.results = results
        checkpoints = list(zip(*(lines[1:] for lines in results), strict=False))
        self.last_lines = checkpoints[-1]
        self.costs = {
            name: np.array([np.mean([*map(get_cost, lines)]) for lines in checkpoints])
            for name, get_cost in COSTS.items()
        }
        self.metric = metric if metric in checkpoints[0][0] else "loss"
        self._sign = 1 if self.metric == "accuracy" else -1
        means = [np.mean([line[self.metric] for line in lines]) for lines in checkpoints]
        self.qualities = isotonic_regression(
            self._sign * smooth_curve(self.costs["visits"], means)
        ).x

    def get_quality(self, visit_count):
        return np.interp(visit_count, self.costs["visits"], self.qualities, right=math.nan)

    def find_cost(self, name, quality):
        """Return the cost at which the curve first has `quality`, or infinity."""
        index = np.searchsorted(self.qualities, quality)
        if index == len(self.qualities):
            return math.inf
        span = slice(max(0, index - 1), index + 1)
        return np.interp(quality, self.qualities[span], self.costs[name][span])

    def compute_ratio(self, baseline, name, run_share):
        quality = baseline.get_quality(run_share * baseline.costs["visits"][-1])
        cost = baseline.find_cost(name, quality)
        return self.find_cost(name, quality) / cost if cost else math.nan

    def count_worse_sites(self):
        return max(
            sum(
                count
                for shares, count in lines[0]["topic_mixes"]
                if np.dot(shares, np.subtract(last["loss"], lines[1]["loss"])) > 0
            )
            for lines, last in zip(self.results, self.last_lines, strict=True)
        )

    def describe_results(self, baseline):
        qualities = (f"{self._sign * self.get_quality(count):.3f}" for count in PRINTED_VISITS)
        fields = {
            "seeds": len(self.results),
            self.metric: "/".join(qualities),
            "ms": f"{1000 * self.costs['time'][-1] / self.costs['visits'][-1]:.0f}",
            "worse": self.count_worse_sites(),
        }
        if baseline is not None:
            ratios = [self.compute_ratio(baseline, "visits", share) for share in LEVEL_SHARES]
            fields["visits_all"] = f"{np.exp(np.nanmean(np.log(ratios))):.2f}"
            fields |= {name: f"{self.compute_ratio(baseline, name, 1):.2f}" for name in COSTS}
        return " ".join(f"{name}={value}" for name, value in fields.items())


def load_results(directories):
    """Return the lines of each file with a checkpoint after the first, by run without its seed."""
    results = defaultdict(list)
    for path in sorted(path for directory in directories for path in directory.rglob("*.jsonl")):
        lines = [json.loads(line) for line in path.read_text().splitlines()]
        if len(lines) > 2:
            run = Run(**lines[0]["run"])
            results[run._replace(seed=0, settings=tuple(run.settings))].append(lines)
    return results


def describe_run(run, names):
    values = [getattr(run, name) for name in names]
    return " ".join(
        " ".join(value) if name == "settings" else f"{name}={value}"
        for name, value in zip(names, values, strict=True)
        if value != Run._field_defaults[name]
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--baseline", default="order=shuffled")
    parser.add_argument("--metric", choices=("accuracy", "loss"), default="accuracy")
    arguments = parser.parse_args()
    [reference], cases = parse_arm(arguments.baseline), defaultdict(dict)
    for run, results in load_results(arguments.directories).items():
        case = tuple(getattr(run, name) for name in CASE_FIELDS)
        cases[case][run] = Group(results, arguments.metric)
    other_names = [name for name in Run._fields if name not in CASE_FIELDS]
    print("Quality is given after", *PRINTED_VISITS, "visits.")
    for case, groups in sorted(cases.items()):
        print(*case)
        baseline = groups.get(reference._replace(**dict(zip(CASE_FIELDS, case, strict=True))))
        for run, group in sorted(groups.items()):
            print(f"  {describe_run(run, other_names):48}", group.describe_results(baseline))


if __name__ == "__main__":
    main()
