"""Quality against visits and turnarounds, with many concurrent visits in sliding cohorts.

    python -m benchmarks.learning.corpora CORPORA
    python -m benchmarks.learning.cohorts CORPORA OUTPUT --processes 4 \\
        "task=text,label rows=16 visits=3300" "system=auto task=text,label rows=16"
    python -m benchmarks.learning.cohorts.report OUTPUT

An arm assigns comma-separated values to fields of `arm.Arm`. Each combination writes one file of
JSON lines: the arm, then its scores. Such a run takes about ten minutes on one core.

A turnaround is one download, visit and commit. Learning is measured, with the shipped clipper,
preconditioner, privacy plans and rounding, and stock PEFT scores the exports. The order of the
visits is modeled, and no node runs. The models, sites and notes are those of
`benchmarks.learning.consortium`, with one note for each patient.

The visits that start from one checkpoint share a sample of `rows` rows each, which gives a mean
clipped gradient for each topic. A visit mixes those by its site's topics, scales them to its batch,
and gets its own noise, blocks and rounding. A sequential visit has only its own rows, whose
sampling noise the clamp and the normalization turn into a lower rate. With fewer than 16 rows,
that favors the cohorts.
"""

import argparse
import multiprocessing
from pathlib import Path

from benchmarks.learning.cohorts.arm import parse_arms
from benchmarks.learning.cohorts.measurement import measure_arm


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("corpora_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("arms", nargs="+")
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    jobs = [(arm, arguments) for text in arguments.arms for arm in parse_arms(text)]
    if len(jobs) == 1:
        measure_arm(jobs[0])
        return
    with multiprocessing.get_context("spawn").Pool(arguments.processes, maxtasksperchild=1) as pool:
        list(pool.imap_unordered(measure_arm, jobs))


if __name__ == "__main__":
    main()
