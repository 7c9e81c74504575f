"""Quality against visits and turnarounds, with many concurrent visits."""

import argparse
import hashlib
import json
import multiprocessing
import statistics
import time
from pathlib import Path

import torch
import transformers

from benchmarks.learning.cohorts.arm import describe_arm, parse_arms
from benchmarks.learning.cohorts.problem import Problem
from benchmarks.learning.cohorts.schedule import Schedule, create_sites
from benchmarks.learning.cohorts.systems import SYSTEMS
from parallax_walk.workers.allocator import configure_allocator

# Scores are this share of the visits apart, and at least MIN_SCORE_INTERVAL visits.
SCORE_GROWTH, MIN_SCORE_INTERVAL = 0.05, 230


def generate_lines(arm, corpora_directory):
    problem, schedule = Problem(arm, corpora_directory), Schedule(arm, create_sites(arm))
    next_step = 390
    for values, details, start in SYSTEMS[arm.system](arm, problem, schedule):
        if (step := schedule.step) >= min(next_step, arm.visits):
            next_step = step + max(MIN_SCORE_INTERVAL, SCORE_GROWTH * step) * (1 if step > 2500 else 1.7)
            if arm.lag:
                details["start_loss"] = round(statistics.mean(problem.score_weights(start)["loss"]), 4)
            yield {
                "visits": step,
                "turnarounds": round(schedule.time, 1),
                "age": round(schedule.age_sum / step, 1),
                **problem.score_weights(values),
                **details,
                "cpu_s": round(time.process_time()),
            }
        if step >= arm.visits:
            return


def measure_arm(job):
    arm, arguments = job
    torch.set_num_threads(1)
    transformers.logging.disable_progress_bar()
    configure_allocator(1 << 30)
    digest = hashlib.sha256(describe_arm(arm).encode()).hexdigest()[:10]
    with (arguments.output_directory / f"{digest}.jsonl").open("w") as file:
        print(json.dumps(describe_arm(arm)), file=file, flush=True)
        for line in generate_lines(arm, arguments.corpora_directory):
            print(json.dumps(line), file=file, flush=True)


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
