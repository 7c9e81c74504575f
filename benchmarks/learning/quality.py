"""Compares held-out loss of the walk's optimizer and grid with single-process float32 AdamW.

An arm is OPTIMIZER:ORDER:LEARNING_RATES[:GRID_RATIOS], with comma-separated lists. Optimizers
are adamw, gram (float32) and grid (gram, rounded as in a real visit). Orders are sweep, from the
real policy, sweep=N with at most N consecutive visits in a region, and shuffled, which permutes
the same visits. One JSON line is printed per run, and then a table of means over the seeds.

    python -m benchmarks.learning.quality --seeds 3 adamw:shuffled:1e-3,2e-3 grid:sweep:2e-3:1.5,2.5
"""

import argparse
import itertools
import json
import multiprocessing
import random
import re
import statistics
from typing import NamedTuple

import msgspec
import torch

from benchmarks.handoff.topologies import generate_view
from parallax_walk.adapter.codec import encode_weights
from parallax_walk.adapter.update import apply_update
from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.spec import create_model_spec, create_tiny_model_spec
from parallax_walk.notes.dataset import open_notes
from parallax_walk.training.batches import create_held_out_batches, create_step_batches
from parallax_walk.training.optimizer import GramOptimizer
from parallax_walk.training.visit import VisitState, compute_gradients, compute_mean_loss
from parallax_walk.walk.policies import advance_walk, repair_walk
from parallax_walk.walk.region_skew import MAX_RUN_LENGTH
from parallax_walk.walk.state import WalkState

REGION_COUNT = 6
# The float32 arms start from the same distribution, on a grid too fine to matter.
FINE_GRID_RATIO = 0.01


class Run(NamedTuple):
    optimizer: str
    order: str
    learning_rate: float
    grid_ratio: float
    seed: int


def create_visit_order(view, run, visit_count):
    limits = dict.fromkeys(view.regions, int(run.order.partition("=")[2] or MAX_RUN_LENGTH))
    seed, diff_bytes = str(run.seed).encode(), 500_000
    state = repair_walk(WalkState(), view, 0, "sweep", diff_bytes, seed, False, run_limits=limits)
    sites = []
    while len(sites) < visit_count:
        sites.append(state.route[0])
        state = advance_walk(state, view, sites[-1], "sweep", diff_bytes, seed, run_limits=limits)
    if run.order == "shuffled":
        random.Random(run.seed).shuffle(sites)
    return sites


def open_site_notes(view, run, has_regional_topics):
    return [
        open_notes(
            NotesConfig(
                synthetic=SyntheticNotesConfig(
                    seed=run.seed * 100_000 + site,
                    note_count=20_000,
                    topic_region=f"{region}-{run.seed}" if has_regional_topics else None,
                )
            )
        )
        for site, region in enumerate(view.regions)
    ]


class Learner:
    """Applies visits with the optimizer of `run`."""

    def __init__(self, model, settings, run):
        self.model, self.settings, self.run = model, settings, run
        self.weights = create_initial_weights(model.spec, settings)
        self.diff_bits = []
        model.load_values(self.weights.values, self.weights.grid_step)
        self.adamw = torch.optim.AdamW(model.factors, weight_decay=0.01)

    def apply_visit(self, step, step_batches):
        if self.run.optimizer == "grid":
            parent = self.weights
            state = VisitState(self.model, parent.values, parent.grid_step, self.settings, step)
            for batches in step_batches:
                state.run_step(batches)
            self.weights = apply_update(parent, state.create_update())
            self.diff_bits.append(
                8 * len(encode_weights(self.weights, parent)) / parent.values.size
            )
            self.model.load_values(self.weights.values, self.weights.grid_step)
            return
        learning_rate = self.settings.learning_rate * self.settings.get_schedule_factor(step)
        self.adamw.param_groups[0]["lr"] = learning_rate
        gram = GramOptimizer(self.model, learning_rate)
        for batches in step_batches:
            compute_gradients(self.model, batches)
            if self.run.optimizer == "adamw":
                torch.nn.utils.clip_grad_norm_(self.model.factors, 1.0)
                self.adamw.step()
            else:
                gram.apply_gradients()


def measure_run(job):
    run, spec, arguments = job
    spec = msgspec.structs.replace(spec, seed=run.seed)
    model = AdapterModel(spec, WorkerConfig(device=arguments.device, thread_count=1))
    settings = TrainingSettings(
        steps_per_visit=arguments.steps,
        batch_size=arguments.rows,
        sequence_length=arguments.tokens,
        learning_rate=run.learning_rate,
        grid_ratio=run.grid_ratio,
        decay_steps=arguments.visits if arguments.decay else 0,
        privacy=PrivacySettings(enabled=False),
    )
    view = generate_view([arguments.sites // REGION_COUNT] * REGION_COUNT, 0.3)
    notes = open_site_notes(view, run, arguments.regional_topics)
    held_out_settings = msgspec.structs.replace(settings, batch_size=arguments.held_out_notes)
    held_out = [
        create_held_out_batches(model, site_notes, held_out_settings, 1)
        for site_notes in notes[:: max(1, len(notes) // arguments.held_out_sites)]
    ]
    # At a constant learning rate the loss fluctuates, so it is averaged over late checkpoints.
    spacing = max(1, arguments.visits // 30)
    checkpoints = {arguments.visits - 1 - index * spacing for index in range(arguments.checkpoints)}
    learner, positions, means, worst_means = Learner(model, settings, run), [0] * len(notes), [], []
    for step, site in enumerate(create_visit_order(view, run, arguments.visits)):
        visit_positions = range(positions[site], positions[site] + arguments.steps)
        positions[site] = visit_positions.stop
        learner.apply_visit(
            step, [create_step_batches(model, notes[site], settings, p) for p in visit_positions]
        )
        if step in checkpoints:
            losses = sorted(compute_mean_loss(model, batches) for batches in held_out)
            means.append(statistics.mean(losses))
            worst_means.append(statistics.mean(losses[-max(1, len(losses) // 10) :]))
    return run, {
        "loss": statistics.mean(means),
        "worst_decile_loss": statistics.mean(worst_means),
        "bits_per_parameter": statistics.mean(learner.diff_bits or [32]),
    }


def parse_arm(arm, seeds):
    optimizer, order, rates, ratios = [*arm.split(":"), str(FINE_GRID_RATIO)][:4]
    if not re.fullmatch(r"(adamw|gram|grid):(shuffled|sweep(=\d+)?)", f"{optimizer}:{order}"):
        raise SystemExit(f"arm {arm} has an unknown optimizer or order")
    return [
        Run(optimizer, order, float(rate), float(ratio), seed)
        for rate, ratio, seed in itertools.product(rates.split(","), ratios.split(","), seeds)
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("arms", nargs="+")
    parser.add_argument("--model", help="a Hugging Face model instead of the built-in one")
    parser.add_argument("--dtype", default="float32", help="type of the frozen base model")
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--adapter-mb", type=float, default=0.5)
    parser.add_argument("--regional-topics", action="store_true")
    parser.add_argument("--decay", action="store_true", help="cosine decay over the run")
    for name, default in {
        "rank": 8,
        "sites": 150,
        "visits": 600,
        "steps": 4,
        "rows": 1,
        "tokens": 128,
        "held-out-sites": 50,
        "held-out-notes": 8,
        "checkpoints": 3,
        "first-seed": 0,
        "seeds": 1,
        "processes": 4,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    if arguments.model:
        spec = create_model_spec(arguments.model, arguments.rank, dtype=arguments.dtype)
    else:
        spec = create_tiny_model_spec(arguments.adapter_mb)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    jobs = [(run, spec, arguments) for arm in arguments.arms for run in parse_arm(arm, seeds)]
    results = {}
    with multiprocessing.get_context("spawn").Pool(arguments.processes) as pool:
        for run, result in pool.imap(measure_run, jobs):
            print(json.dumps(run._asdict() | result), flush=True)
            results.setdefault(run[:-1], []).append(list(result.values()))
    print("optimizer, order, learning rate, grid ratio: loss, worst decile, bits per parameter")
    for arm, rows in results.items():
        print(*arm, *(f"{statistics.mean(column):.4f}" for column in zip(*rows, strict=True)))


if __name__ == "__main__":
    main()
