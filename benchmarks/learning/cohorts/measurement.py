"""Runs one arm, and writes its scores."""

import hashlib
import json
import time

import torch
import transformers

from benchmarks.learning.cohorts.arm import describe_arm
from benchmarks.learning.cohorts.problem import Problem
from benchmarks.learning.cohorts.prototypes import run_fedadam, run_prototype
from benchmarks.learning.cohorts.schedule import Schedule, create_sites
from benchmarks.learning.cohorts.shipped import run_auto
from parallax_walk.workers.allocator import configure_allocator

SYSTEMS = {
    "sequential": run_prototype,
    "auto": run_auto,
    "prototype": run_prototype,
    "fedadam": run_fedadam,
}
# The visits between scores before and after DENSE_SCORE_STEP, and their least share of all visits.
SCORE_INTERVALS, DENSE_SCORE_STEP, SCORE_GROWTH = (390, 230), 2500, 0.05


def generate_lines(arm, corpora_directory):
    problem, schedule = Problem(arm, corpora_directory), Schedule(arm, create_sites(arm))
    next_step = SCORE_INTERVALS[0]
    for values, details in SYSTEMS[arm.system](arm, problem, schedule):
        if (step := schedule.step) >= min(next_step, arm.visits):
            next_step = step + max(SCORE_INTERVALS[step > DENSE_SCORE_STEP], SCORE_GROWTH * step)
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
