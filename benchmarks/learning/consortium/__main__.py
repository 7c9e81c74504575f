"""Quality against visits, epsilon and modeled time, for 600 sites with real text.

    python -m benchmarks.learning.consortium CORPORA OUTPUT "task=text,label seed=0,1,2" \\
        "order=shuffled" "walk.policy=sweep training.privacy.expected_batch_size=256,1024"
    python -m benchmarks.learning.consortium.report OUTPUT

"system=fedadam" and "system=fedbuff" select the other systems, whose module describes how their
time is modeled. `benchmarks.learning.cohorts` measures lookahead.

An arm assigns comma-separated values to fields of `run.Run` or to settings, and each combination
writes one file of JSON lines: the run, then its checkpoints. With PYTHONPATH set to the `src` of
an earlier release, the same runs use its visits and its route planner.

The visits, the budget and the route planner are the shipped ones, and stock PEFT scores the
exports. These differ from the defaults, so that a run fits one core: rows have 32 tokens, the
vocabulary has 6,144, distilgpt2 is in bfloat16, and a step reads 8 or 16 of every 256 patients and
scales their sum to the whole. Time is modeled: a visit takes 500 ms per 256 full rows that the
whole batch would compute, padding included, plus 6% for preconditioning. A handoff takes the links'
time plus 23 ms.
"""

import argparse
import multiprocessing
from pathlib import Path

from benchmarks.learning.consortium.measurement import measure_run
from benchmarks.learning.consortium.run import parse_arm


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("corpora_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("arms", nargs="+")
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--threads", type=int, default=1, help="of each process")
    parser.add_argument("--shard", default="0/1", metavar="INDEX/COUNT", help="of the runs")
    arguments = parser.parse_args()
    index, count = map(int, arguments.shard.split("/"))
    jobs = [(run, arguments) for arm in arguments.arms for run in parse_arm(arm)][index::count]
    with multiprocessing.get_context("spawn").Pool(arguments.processes, maxtasksperchild=1) as pool:
        for path in pool.imap_unordered(measure_run, jobs):
            print(path, flush=True)


if __name__ == "__main__":
    main()
