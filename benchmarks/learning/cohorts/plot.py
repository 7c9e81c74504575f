"""Modeled time against measured visits, to the sequential walk's text loss after 3,000 visits.

    python -m benchmarks.learning.cohorts.plot OUTPUT.png

The curves are pythia-14m's in results.jsonl. The times assume that a model with 20 s visits and
an adapter of 21 million weights learns as much per visit, which is not measured.
"""

import argparse
from pathlib import Path

from matplotlib import pyplot

from benchmarks.learning.cohorts import report
from benchmarks.learning.cohorts.arm import Arm

# Measured on real nodes with visits of 20 s: see journal/lookahead-momentum.md.
TURNAROUND_S = 22.4
# The visit, plus a commit of 0.3 s, a download of 1 s and an upload of 0.2 s.
FEDADAM_TURNAROUND_S = 21.5
WEIGHT_COUNT = 21e6
# The server's Gb/s, and its bits for each weight. Uploads overlap the downloads, so they are free.
SERVERS = {"1 Gb/s": (1, 8), "1 Gb/s, 4 bits": (1, 4), "10 Gb/s": (10, 8)}


def estimate_time_s(crossing, token_rate, send_s=0.0):
    """A round of FedAdam ends one turnaround after its last download has left the server."""
    if send_s:
        return crossing.turnarounds * FEDADAM_TURNAROUND_S + crossing.visits * send_s
    return max(crossing.turnarounds * TURNAROUND_S, crossing.visits / token_rate)


def get_site_count(arm):
    return arm.depth + 1 if arm.depth else arm.min_depth


def list_points(token_rate):
    """Return the visits, the minutes and the depth of each run that reaches the loss, by series."""
    means, series = report.average_seeds(report.load_runs()), {}
    target = report.find_targets(means)[report.get_case(Arm())]["loss"]
    for arm, (_, curves) in sorted(means.items(), key=lambda item: get_site_count(item[0])):
        crossing = report.find_crossing(curves, "loss", target)
        if report.get_case(arm) != report.get_case(Arm()) or crossing is None:
            continue
        send_times_s = {}
        if arm == Arm(system="auto", rows=16):
            send_times_s = {"auto": 0.0}
        elif arm.depth:
            send_times_s = {"Fixed depth": 0.0}
        elif arm.system == "prototype" and arm.min_depth == arm.max_depth:
            send_times_s = {"Prototype: exact checkpoints, no control loop": 0.0}
        elif arm.system == "fedadam":
            send_times_s = {
                f"FedAdam, {name}": WEIGHT_COUNT * bit_count / (gbit_s * 1e9)
                for name, (gbit_s, bit_count) in SERVERS.items()
            }
        for name, send_s in send_times_s.items():
            minutes = estimate_time_s(crossing, token_rate, send_s) / 60
            series.setdefault(name, []).append((crossing.visits, minutes, get_site_count(arm)))
    return series


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--token-rate", type=float, default=18.5, help="updates a second")
    arguments = parser.parse_args()
    figure, axes = pyplot.subplots(figsize=(7, 4.5), layout="constrained")
    for name, points in list_points(arguments.token_rate).items():
        print(name, *(f"{depth}: {t:.1f} min, {visits:.0f} visits;" for visits, t, depth in points))
        axes.plot(*list(zip(*points, strict=True))[:2], marker="o", label=name)
        for visits, minutes, depth in points:
            text = str(depth) if depth > 1 else ""
            axes.annotate(text, (visits, minutes), xytext=(4, 4), textcoords="offset points")
    axes.set(xlabel="Visits (measured)", ylabel="Minutes with 20 s visits (modeled)")
    axes.set(xlim=0, ylim=0, title="To the text loss of 3,000 sequential visits, by depth")
    axes.legend()
    figure.savefig(arguments.output_path, dpi=90)


if __name__ == "__main__":
    main()
