"""The visits and modeled seconds that each system needs for the sequential walk's final quality.

    python -m benchmarks.learning.consortium.time_to_quality OUTPUT...

Quality is the held-out loss, also for labels, whose accuracy levels off within its noise. The loss
falls slowly near the end, so the target and each curve come from a fit: a line in the logarithm of
the visits, through the last two thirds of the checkpoints' range. A value with ~ is extrapolated.
A run that passes the target before that range gives its first checkpoint that stays within it.
"""

import argparse
from pathlib import Path

import numpy as np

from benchmarks.learning.consortium.report import CASE_FIELDS, Group, describe_run, load_results
from benchmarks.learning.consortium.run import Run

TARGET_VISITS = 3000
FIT_START_SHARE = 1 / 3
# The fit is not followed beyond this multiple of a run's visits.
MAX_EXTRAPOLATION = 2


def fit_loss(group):
    """Return the loss as a line in the logarithm of the visits."""
    visits = group.costs["visits"]
    is_fitted = visits >= FIT_START_SHARE * visits[-1]
    return np.polynomial.Polynomial.fit(np.log(visits[is_fitted]), -group.qualities[is_fitted], 1)


def find_visits(group, loss):
    fit, visits = fit_loss(group), group.costs["visits"]
    last = visits[-1]
    is_within = np.maximum.accumulate(-group.qualities[::-1])[::-1] <= loss
    if is_within[visits < FIT_START_SHARE * last].any():
        return visits[is_within][0]
    if not fit(np.log(MAX_EXTRAPOLATION * last)) <= min(loss, fit(np.log(last))):
        return np.inf
    [root] = (fit - loss).roots()
    return np.exp(root)


def find_seconds(group, visit_count):
    visits, seconds = group.costs["visits"], group.costs["time"]
    last_s = (seconds[-1] - seconds[-3]) / (visits[-1] - visits[-3])
    return np.interp(visit_count, visits, seconds) + max(0, visit_count - visits[-1]) * last_s


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directories", type=Path, nargs="+")
    cases = {}
    for run, results in sorted(load_results(parser.parse_args().directories).items()):
        case = tuple(getattr(run, name) for name in CASE_FIELDS)
        cases.setdefault(case, {})[run] = Group(results, "loss")
    names = [name for name in Run._fields if name not in CASE_FIELDS]
    for case, groups in sorted(cases.items()):
        walks = [g for r, g in groups.items() if (r.system, r.visits) == ("walk", TARGET_VISITS)]
        if not walks:
            continue
        target = fit_loss(walks[0])(np.log(TARGET_VISITS))
        print(*case, f"loss {target:.3f}")
        for run, group in groups.items():
            visit_count = find_visits(group, target)
            mark = "~" if visit_count > group.costs["visits"][-1] else ""
            print(
                f"  {describe_run(run, names):100} seeds={len(group.results)}",
                f"last={group.costs['visits'][-1]:.0f}",
                f"loss={fit_loss(group)(np.log(TARGET_VISITS)):.3f}",
                f"visits={mark}{visit_count:.0f} s={mark}{find_seconds(group, visit_count):.0f}",
            )


if __name__ == "__main__":
    main()
