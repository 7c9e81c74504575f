"""Held-out loss by update, with delayed gradients or federated averaging, in one process.

    python -m benchmarks.learning.lookahead_loss CORPORA/ontologies "age=0,4 seed=0,1" \
        "clients=8 steps=1,4"

An arm assigns comma-separated values to the fields of `Run`, and every combination is run and
printed as one JSON line, with its progress on standard error.
 The 600 sites have log-uniform sizes, a topic for each region, and the
batch and noise that their budget gives them. Unless `notes` is 0, a step reads only that many
notes, with the noise scaled to keep the ratio of batch to noise.
"""

import argparse
import collections
import functools
import itertools
import json
import math
import multiprocessing
import random
import statistics
import sys
import time
from pathlib import Path
from typing import NamedTuple

import torch
from msgspec.structs import replace

from benchmarks.handoff.walk_routes import generate_view
from benchmarks.learning.corpora import load_topics
from benchmarks.learning.process_walk import create_training_settings
from benchmarks.learning.uneven_sites import RepeatedCorpus, draw_log_uniform, generate_route
from parallax_walk.adapter.delay_correction import STRENGTH, correct_update
from parallax_walk.adapter.update import apply_update
from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.spec import create_model_spec
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.training.batches import create_batch
from parallax_walk.training.privacy import step_size
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.layout import StepPlan
from parallax_walk.training.privacy.plan import plan_step
from parallax_walk.training.privacy.step import PrivateSteps
from parallax_walk.training.privacy.visit import _MAX_ENTRY_DEVIATIONS, create_update
from parallax_walk.training.visit import compute_mean_loss
from parallax_walk.walk import sweep

MODELS = {"pythia": "EleutherAI/pythia-14m", "distilgpt2": "distilbert/distilgpt2"}
SITE_COUNT, NOTE_COUNTS, SEQUENCE_LENGTH = 600, (20_000, 2_000_000), 48
TEST_BATCH_SIZE, TEST_TEXT_COUNT = 8, 32


class Run(NamedTuple):
    model: str = "pythia"
    seed: int = 0
    rank: int = 8
    # Updates of the walk, or rounds of averaging, and how many of them lie between two reports.
    updates: int = 600
    interval: int = 30
    batch: int = 256
    notes: int = 16
    threads: int = 1
    # A factor on the default learning rate.
    scale: float = 1.0
    age: int = 0
    # An upper limit on the schedule. 0 selects the shipped rule for `age`.
    limit: float = 0.0
    # The share of the batch that is read on the token's own weights, as a second step.
    fresh: float = 0.0
    # The strength of the correction for the updates since the ancestor.
    strength: float = STRENGTH
    # The most consecutive visits in one region.
    region_run: int = sweep.MAX_REGION_RUN_LENGTH
    # Clients per round, and their local steps. 0 clients selects the walk.
    clients: int = 0
    steps: int = 1
    # "adamw" on the clients with a plain mean, or "fedadam": SGD on them and Adam on the server.
    optimizer: str = "adamw"


class Consortium:
    def __init__(self, run, corpus_directory):
        self.run, self.random = run, random.Random(run.seed)
        dtype = "bfloat16" if run.model == "distilgpt2" else "float32"
        spec = create_model_spec(MODELS[run.model], run.rank, seed=run.seed, dtype=dtype)
        self.model = model = AdapterModel(
            spec, WorkerConfig(device="cpu", thread_count=run.threads)
        )
        model.tokenizer.encode_text = functools.cache(model.tokenizer.encode_text)
        settings = create_training_settings(model, [])
        self.settings = replace(settings, learning_rate=settings.learning_rate * run.scale)
        topics = load_topics(corpus_directory)
        sizes = [len(range(index, SITE_COUNT, len(topics))) for index in range(len(topics))]
        view = generate_view(sizes, 0.3)
        sweep.MAX_REGION_RUN_LENGTH = run.region_run
        self.route = generate_route(view, str(run.seed).encode())
        region_topics = dict(zip(dict.fromkeys(view.regions), topics, strict=True))
        self._counts = [round(draw_log_uniform(self.random, *NOTE_COUNTS)) for _ in view.regions]
        self._steps = [
            PrivateSteps(model, NoteDataset(RepeatedCorpus(rows, count, count)), None)
            for region, count in zip(view.regions, self._counts, strict=True)
            for rows in [region_topics[region].training_rows]
        ]
        self._spent = [0.0] * SITE_COUNT
        self._test_batches = [
            [
                create_batch(model, list(texts), SEQUENCE_LENGTH, 0)
                for start in range(0, TEST_TEXT_COUNT, TEST_BATCH_SIZE)
                for texts in [topic.test_texts[start : start + TEST_BATCH_SIZE]]
            ]
            for topic in topics
        ]

    def compute_gradient(self, site, batch_share=1.0, steps_per_visit=1, block_indices=None):
        """Return a noisy sum at the model's weights, in deviations of its noise, and its signal."""
        privacy = replace(
            self.settings.privacy, expected_batch_size=round(self.run.batch * batch_share)
        )
        settings = replace(self.settings, steps_per_visit=steps_per_visit, privacy=privacy)
        accountant = create_filter(privacy.epsilon, privacy.delta)
        plan = plan_step(settings, self._counts[site], self._spent[site])
        self._spent[site] += accountant.compute_cost(plan.sample_rate, plan.noise_multiplier)
        share = self.run.notes / plan.expected_batch_size or 1.0
        noise = plan.noise_multiplier * share
        step = StepPlan(plan.sample_rate * share, noise, SEQUENCE_LENGTH)
        return self._steps[site].compute_noisy_sum(step, block_indices) / noise, plan.signal

    def measure_loss(self):
        losses = [compute_mean_loss(self.model, batches) for batches in self._test_batches]
        return round(statistics.mean(loss or math.inf for loss in losses), 4)


def run_walk(consortium):
    """Yield after each update, with the newest weights in the model."""
    run, model, settings = consortium.run, consortium.model, consortium.settings
    count = model.spec.parameter_count
    if run.age and not run.limit:
        settings = replace(settings, lookahead_depth=run.age)
    history = collections.deque([create_initial_weights(model.spec, settings)], run.age + 1)
    parts = [(0, 1 - run.fresh), (-1, run.fresh)] if run.fresh else [(0, 1.0)]
    for step in itertools.count():
        model.load_values(history[-1].values, history[-1].grid_step)
        yield
        site, total, signals = next(consortium.route), 0, []
        block_count = step_size.select_step_size(settings, count, math.inf).block_count
        indices = step_size.draw_block_indices(count, block_count)
        for index, share in parts:
            model.load_values(history[index].values, history[index].grid_step)
            gradient, signal = consortium.compute_gradient(site, share, len(parts), indices)
            total = total + gradient.clamp(-_MAX_ENTRY_DEVIATIONS, _MAX_ENTRY_DEVIATIONS)
            signals.append(signal)
        signal = math.hypot(*signals)
        factor = step_size.get_rate_factor(
            settings, count, step, signal, 0 if run.limit else min(step, run.age)
        )
        grid_step = step_size.get_grid_step(settings, count, step)
        if run.limit and factor > run.limit:
            factor = run.limit
            grid_step = settings.peak_grid_step * 2.0 ** round(math.log2(factor))
            grid_step *= math.sqrt(step_size.get_sparsity(settings, count))
        rate = step_size.select_step_size(settings, count, signal).rate * factor
        change = total * (-rate / total.square().mean().sqrt())
        update = create_update(change, grid_step, indices)
        if run.strength:
            update = correct_update(update, history[0], history[-1], run.strength)
        history.append(apply_update(history[-1], update))


def run_averaging(consortium):
    """Yield after each round of DP-SGD on random clients, with the mean in the model."""
    run, model = consortium.run, consortium.model
    initial = create_initial_weights(model.spec, replace(consortium.settings, grid_ratio=0.01))
    model.load_values(initial.values, initial.grid_step)
    server = torch.nn.Parameter(model.flat_weights.detach().clone())
    server_optimizer = torch.optim.Adam([server], betas=(0.9, 0.99))
    for index in itertools.count():
        model.flat_weights.copy_(server.detach())
        yield
        rate = consortium.settings.learning_rate / math.sqrt(1 + index * run.steps / 80)
        total = torch.zeros_like(server)
        for site in consortium.random.sample(range(SITE_COUNT), run.clients):
            local = torch.nn.Parameter(server.detach().clone())
            optimizer = (
                torch.optim.AdamW([local], rate)
                if run.optimizer == "adamw"
                else torch.optim.SGD([local], rate / run.scale)
            )
            for _ in range(run.steps):
                model.flat_weights.copy_(local.detach())
                local.grad, _ = consortium.compute_gradient(site, steps_per_visit=run.steps)
                optimizer.step()
            total += server.detach() - local.detach()
        if run.optimizer == "adamw":
            server.data -= total / run.clients
        else:
            server.grad, server_optimizer.param_groups[0]["lr"] = total / run.clients, rate
            server_optimizer.step()


def measure_run(job):
    run, corpus_directory = job
    start, consortium = time.monotonic(), Consortium(run, corpus_directory)
    updates = (run_averaging if run.clients else run_walk)(consortium)
    losses = []
    for _ in itertools.islice(updates, 0, run.updates + 1, run.interval):
        losses.append(consortium.measure_loss())
        print(json.dumps(run._asdict() | {"losses": losses}), file=sys.stderr, flush=True)
        if losses[-1] > losses[0] + 1:
            break
    return run._asdict() | {"losses": losses, "seconds": round(time.monotonic() - start)}


def parse_arm(arm):
    fields = dict(assignment.split("=") for assignment in arm.split())
    choices = [map(Run.__annotations__[name], text.split(",")) for name, text in fields.items()]
    return [Run(**dict(zip(fields, values, strict=True))) for values in itertools.product(*choices)]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("arms", nargs="+")
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    jobs = [(run, arguments.corpus_directory) for arm in arguments.arms for run in parse_arm(arm)]
    with multiprocessing.get_context("spawn").Pool(arguments.processes, maxtasksperchild=1) as pool:
        for result in pool.imap_unordered(measure_run, jobs):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
