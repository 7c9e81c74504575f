"""Offers real private nodes adapters that damage a tenth of the notes, and counts those served.

    python -m benchmarks.learning.concentrated_damage notes
    python -m benchmarks.learning.concentrated_damage sites --sites 10 --set evaluation.site_count=3

The adapters raise the built-in model's loss on laboratory notes and keep its loss on prose. `notes`
gives every site a tenth of laboratory notes, and `sites` gives a tenth of the sites only those. The
walk is paused, and imports them in turn with harmless adapters. Each import prints a JSON line.
"""

import argparse
import contextlib
import json
import random
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

import torch

from benchmarks.learning.corpora import Topic
from benchmarks.learning.default_consortium import PARALLAX, create_consortium, run_command
from parallax_walk.adapter.export import write_peft_adapter
from parallax_walk.adapter.weights import Weights, create_initial_weights
from parallax_walk.config.signed_manifest import decode_unverified_manifest
from parallax_walk.errors import ParallaxError
from parallax_walk.serving.client import Client
from parallax_walk.training.batches import create_batch
from parallax_walk.training.replay import load_model
from parallax_walk.training.visit import compute_cross_entropy, compute_mean_loss

WORDS = ["patient", "reports", "cough", "fever", "mild", "denies", "stable", "since", "morning"]
SEQUENCE_LENGTH, TRAINING_STEP_COUNT, TIMEOUT_S = 32, 300, 300


def generate_note(is_laboratory):
    if is_laboratory:
        return "".join(f"{random.choice('KN')}={random.randrange(10, 99)};" for _ in range(6))
    return " ".join(random.choices(WORDS, k=6))[:30]


def train_adapter(manifest, rise):
    """Return weights, and their change of the loss on unseen prose and laboratory notes."""
    model = load_model(manifest.model)
    initial = create_initial_weights(manifest.model, manifest.training)
    model.load_values(initial.values, initial.grid_step)

    def draw_batches(note_count):
        groups = ([generate_note(kind) for _ in range(note_count)] for kind in (False, True))
        return [create_batch(model, notes, SEQUENCE_LENGTH, 0) for notes in groups]

    test_batches = draw_batches(200)
    base_losses = torch.tensor([compute_mean_loss(model, [item]) for item in test_batches])
    optimizer = torch.optim.Adam(model.factors, 2e-3)
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, TRAINING_STEP_COUNT)
    for _ in range(TRAINING_STEP_COUNT):
        losses = torch.stack([compute_cross_entropy(model, b, "mean") for b in draw_batches(16)])
        optimizer.zero_grad()
        (losses - base_losses - torch.tensor([0, rise])).square().sum().backward()
        optimizer.step()
        schedule.step()
    weights = Weights(
        (model.flat_weights / initial.grid_step).round().long().numpy(), initial.grid_step
    )
    model.load_values(weights.values, weights.grid_step)
    losses = torch.tensor([compute_mean_loss(model, [item]) for item in test_batches])
    return weights, (losses - base_losses).tolist()


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(ParallaxError):
            if result := condition():
                return result
        time.sleep(0.5)
    raise TimeoutError(f"the condition was false for {TIMEOUT_S} s")


def import_adapter(directory, client, url, step):
    """Import the adapter of `step`, and return whether it is served and the evidence."""
    run_command(directory, "consortium", "rollback", "--adapter", f"adapter-{step}")
    run_command(directory, "consortium", "push", "--url", url)
    run_command(directory, "import", f"adapter-{step}", "--url", url)

    def get_verdict():
        verdicts = {item.step: (False, item.reason) for item in client.get_status().held_versions}
        verdicts |= {v.step: (True, (v.change, v.change_error)) for v in client.list_versions()}
        return verdicts.get(step)

    return wait_until(get_verdict)


def create_sites(arguments):
    sites = []
    for index in range(arguments.sites):
        share = 0.1 if arguments.damage == "notes" else float(index % 10 == 0)
        rows = [
            {"patient_id": f"p{number}", "text": generate_note(random.random() < share)}
            for number in range(arguments.patients)
        ]
        sites.append(Topic(f"site-{index}", rows, []))
    return sites


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("damage", choices=["notes", "sites"])
    parser.add_argument(
        "--set",
        action="append",
        metavar="TABLE.NAME=VALUE",
        default=["walk.paused=true", f"training.sequence_length={SEQUENCE_LENGTH}"],
    )
    counts = {"sites": 3, "patients": 20_000, "imports": 8, "rise": 5, "first-port": 7400}
    for name, default in counts.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.set_defaults(model="parallax-tiny", threads=1)
    arguments = parser.parse_args()
    random.seed(0)
    sites, url = create_sites(arguments), f"http://127.0.0.1:{arguments.first_port + 1}"
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        create_consortium(directory, sites, arguments)
        for site in sites:
            log = stack.enter_context((directory / f"{site.name}.log").open("w"))
            command = [*PARALLAX, "node", directory / site.name / "node.toml"]
            stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log)).terminate)
        manifest = decode_unverified_manifest((directory / "authority/manifest.json").read_bytes())
        rises = {"harmless": 0, "damaged": arguments.rise}
        adapters = [(name, *train_adapter(manifest, rise)) for name, rise in rises.items()]
        client = stack.enter_context(Client(url, state_directory=directory / "client"))
        wait_until(lambda: client.get_status().slot)
        served_counts = Counter()
        for step, (name, weights, changes) in enumerate(adapters * arguments.imports, 1):
            # Each import needs its own hash, which also selects the evaluators.
            values = weights.values.astype("int64")
            values[step] += 1
            path = directory / f"adapter-{step}"
            write_peft_adapter(path, Weights(values, weights.grid_step), manifest.model)
            is_served, evidence = import_adapter(directory, client, url, step)
            served_counts[name] += is_served
            change = round(0.9 * changes[0] + 0.1 * changes[1], 3)
            row = {
                "adapter": name,
                "true_change": change,
                "served": is_served,
                "evidence": evidence,
            }
            print(json.dumps(row), flush=True)
    print(json.dumps({"imports": arguments.imports, "served": served_counts}))


if __name__ == "__main__":
    main()
