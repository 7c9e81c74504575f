"""Runs one system, and writes its scores at checkpoints."""

import hashlib
import json
import statistics
import tempfile
import time
from collections import Counter
from pathlib import Path

import torch
import transformers

from benchmarks.learning.consortium.environment import Environment
from benchmarks.learning.consortium.sites import PATIENT_COUNTS
from benchmarks.learning.consortium.systems import SYSTEMS
from parallax_walk.workers.allocator import configure_allocator

FIRST_CHECKPOINT = 40
# Checkpoints are this share of the visits apart, within a limit.
CHECKPOINT_GROWTH, MAX_CHECKPOINT_INTERVAL = 0.15, 197


def summarize_spending(sites):
    """Return the mean epsilon and share of the budget for each of PATIENT_COUNTS."""
    groups = [[s for s in sites if s.corpus.patient_count == count] for count in PATIENT_COUNTS]
    return {
        name: [round(statistics.mean(getattr(site, name) for site in group), 5) for group in groups]
        for name in ("epsilon", "spent_share")
    }


def describe_environment(environment):
    mixes = Counter(tuple(site.corpus.topic_shares) for site in environment.sites)
    return {"run": environment.run._asdict(), "topic_mixes": list(mixes.items())}


def generate_lines(environment):
    run, sites, checkpoint = environment.run, environment.sites, 0
    yield describe_environment(environment)
    for progress in SYSTEMS[run.system](environment):
        count = progress.visit_count
        if count >= min(checkpoint, run.visits):
            interval = min(MAX_CHECKPOINT_INTERVAL, round(CHECKPOINT_GROWTH * count))
            checkpoint = max(FIRST_CHECKPOINT, count + interval)
            yield {
                "visits": count,
                "modeled_s": round(progress.modeled_s, 2),
                **environment.score_weights(progress.weights),
                **summarize_spending(sites),
                "tokens": sum(site.token_count for site in sites),
                **progress.details,
                "cpu_s": round(time.process_time()),
            }
        if count >= run.visits:
            return


def create_result_path(output_directory, run):
    output_directory.mkdir(parents=True, exist_ok=True)
    digest = hashlib.sha256(repr(run).encode()).hexdigest()[:8]
    name = "-".join(map(str, [run.tag, run.model, run.task, run.skew, run.order, run.seed, digest]))
    return output_directory / f"{name.lstrip('-')}.jsonl"


def measure_run(job):
    run, arguments = job
    torch.set_num_threads(arguments.threads)
    transformers.logging.disable_progress_bar()
    configure_allocator(1 << 30)
    path = create_result_path(arguments.output_directory, run)
    with tempfile.TemporaryDirectory() as directory, path.open("w") as file:
        environment = Environment(run, arguments.corpora_directory, Path(directory))
        for line in generate_lines(environment):
            print(json.dumps(line), file=file, flush=True)
    return path
