"""Damages a real consortium, and scores every version that it served or held with stock PEFT.

    python -m benchmarks.learning.damaged_versions CORPORA/ontologies label --damage one_label

A run has three phases: `healthy`; one in which every site also trains on damaged rows; and
`sudden`, with a raised learning rate. After a pause it runs the rollback that `status` names.
`--bad-site` gives one site only bad notes from the start, and leaves it out of the scores. One JSON
line is printed per version, then a summary.
"""

import argparse
import contextlib
import json
import re
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

import msgspec
import torch

from benchmarks.learning.damage_cases import Case, score_adapter
from benchmarks.learning.default_consortium import PARALLAX, create_consortium, run_command
from parallax_walk.adapter.codec import decode_weights
from parallax_walk.adapter.export import write_peft_adapter
from parallax_walk.config.signed_manifest import decode_unverified_manifest
from parallax_walk.engine.versions.planning import PACING_EXPONENT
from parallax_walk.errors import ParallaxError
from parallax_walk.serving.client import Client
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget

# What the pacing leaves at worst, from a first version at step 12 to 30 days of 10 s visits.
AGED_REMAINING_SHARE = (12 / 259_200) ** (1 / PACING_EXPONENT)
DAMAGED_ROW_FACTOR, MAX_DAMAGED_ROW_COUNT = 3, 20_000


class Run:
    def __init__(self, directory, case, arguments):
        self.directory, self.case, self.arguments = directory, case, arguments
        self.url = f"http://127.0.0.1:{arguments.first_port + 1}"
        self.manifest = decode_unverified_manifest(
            (directory / "authority" / "manifest.json").read_bytes()
        )
        # By step.
        self.versions, self.pauses = {}, {}

    def age_budgets(self):
        privacy = self.manifest.training.privacy
        accountant = create_filter(privacy.epsilon, privacy.delta)
        noise = accountant.find_noise_multiplier(1.0, accountant.limit * (1 - AGED_REMAINING_SHARE))
        for site in self.case.sites:
            budget = PrivacyBudget(self.directory / site.name / "privacy-budget.sqlite")
            budget.charge_release(Mechanism("held_out", noise, 1.0), privacy)

    def change_manifest(self, *commands):
        for command in (*commands, ["push", "authority/manifest.json", "--url", self.url]):
            run_command(self.directory, "consortium", *command)

    def set_rate(self, factor, *commands):
        rate = self.manifest.training.learning_rate * factor
        self.change_manifest(["set", f"training.learning_rate={rate}"], *commands)

    def add_damaged_rows(self, damage):
        count = min(MAX_DAMAGED_ROW_COUNT, DAMAGED_ROW_FACTOR * self.arguments.patients)
        for site in self.case.sites:
            rows = (self.case.create_damaged_row(damage) for _ in range(count))
            (self.directory / "damaged.jsonl").write_text("\n".join(map(json.dumps, rows)))
            options = ["--output", f"{site.name}/notes", "--held-out-fraction", 0]
            run_command(self.directory, "data", "prepare", "damaged.jsonl", *options)

    def observe_phase(self, client, phase, duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            time.sleep(0.5)
            with contextlib.suppress(ParallaxError, FileNotFoundError):
                self.observe_node(client, phase)

    def observe_node(self, client, phase):
        status, listed = client.get_status(), client.list_versions()
        best_step = next((item.step for item in listed if item.is_best), None)
        for item in listed:
            if "held_out_loss" not in self.versions.get(item.step, {}) or item.step == 0:
                self.export_weights(item.step, bytes.fromhex(item.weights_hash), phase)
                self.versions[item.step] |= msgspec.to_builtins(item) | {"best_step": best_step}
        for item in status.held_versions:
            if item.step in self.versions:
                self.versions[item.step] |= {"cause": item.cause, "reason": item.reason}
        if status.evaluating_step and status.evaluating_step not in self.versions:
            for record in client.read_ledger(status.slot, 1):
                self.export_weights(record.staged.step, record.staged.weights_hash, phase)
        target = re.search(r"consortium rollback (\d+)", status.pause_reason or "")
        if target and status.step not in self.pauses:
            self.pauses[status.step] = phase
            print(json.dumps({"step": status.step, "pause_reason": status.pause_reason}))
            self.set_rate(1, ["rollback", target[1], "--url", self.url])
        self.last_status = status

    def export_weights(self, step, weights_hash, phase):
        """No node exports a held version, so the weights are read from a site's disk."""
        if step not in self.versions:
            state_directory = self.directory / self.case.sites[0].name / "state"
            blob = next(state_directory.glob(f"weights/{weights_hash.hex()}*.full")).read_bytes()
            path = self.directory / "exports" / str(step)
            write_peft_adapter(path, decode_weights(blob, None), self.manifest.model)
            self.versions[step] = {"step": step, "phase": phase}

    def run_phases(self):
        arguments = self.arguments
        with contextlib.ExitStack() as stack:
            for site in self.case.sites:
                log = stack.enter_context((self.directory / f"{site.name}.log").open("w"))
                command = [*PARALLAX, "node", self.directory / site.name / "node.toml"]
                stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log)).terminate)
            client = stack.enter_context(
                Client(self.url, state_directory=self.directory / "client")
            )
            self.observe_phase(client, "healthy", arguments.seconds)
            if arguments.damage:
                self.add_damaged_rows(arguments.damage)
                self.observe_phase(client, arguments.damage, arguments.damage_seconds)
            if arguments.sudden_seconds:
                self.set_rate(arguments.rate_factor)
                self.observe_phase(client, "sudden", arguments.sudden_seconds)

    def print_scores(self, sites):
        """The loss of private notes is a mean per note, and any other a mean per token."""
        is_private = self.manifest.training.privacy.enabled and not self.arguments.pins
        losses, rows = {}, []
        for step, row in sorted(self.versions.items()):
            path = self.directory / "exports" / str(step)
            if "held_out_loss" not in row and "cause" not in row:
                row["cause"] = "undecided"
            rows.append(row)
            if "cause" in row and self.arguments.served_only:
                continue
            row |= score_adapter(self.arguments.model, path, sites)
            loss = row["loss"] = row["note_loss" if is_private else "token_loss"]
            row["excess"] = round(loss - min(losses.values(), default=loss), 3)
            if "cause" not in row:
                losses[step] = loss
                if row["best_step"] in losses:
                    row["regret"] = round(losses[row["best_step"]] - min(losses.values()), 3)
            shown = {k: v for k, v in row.items() if v is not None and k != "weights_hash"}
            print(json.dumps(shown), flush=True)
        served = [row for row in rows if "cause" not in row]
        measured = [row for row in served if row["held_out_loss"] is not None]
        misses = [(abs(row["held_out_loss"] - row["loss"]), row["loss_error"]) for row in measured]
        summary = {
            "steps": self.last_status.step,
            "served": Counter(row["phase"] for row in served),
            "held": Counter(f"{row['phase']} {row['cause']}" for row in rows if "cause" in row),
            "pauses": self.pauses,
            "measured_count": len(measured),
            "covered_count": sum(miss <= 2 * error for miss, error in misses),
            "max_miss": round(max((miss for miss, _ in misses), default=0), 3),
            "max_served_excess": max(row["excess"] for row in served),
            "max_held_excess": max(row.get("excess", 0) if "cause" in row else 0 for row in rows),
            "max_regret": max(row.get("regret", 0) for row in served),
            "notice": self.last_status.publication_notice,
        }
        print(json.dumps(summary))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("task", choices=["text", "label"])
    parser.add_argument("--damage", choices=["slow", "one_label"])
    parser.add_argument("--bad-site", choices=["garbage", "repeated"])
    parser.add_argument("--aged", action="store_true", help="spend 30 days of held-out budget")
    parser.add_argument("--rare-share", type=float, default=0.0, help="topic 0's, at every site")
    parser.add_argument("--served-only", action="store_true", help="do not score held versions")
    parser.add_argument("--pins", action="store_true", help="pin the test rows")
    parser.add_argument("--model", default="EleutherAI/pythia-14m")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.NAME=VALUE")
    parser.add_argument("--directory", type=Path, help="a new directory that keeps the sites")
    counts = {
        "sites": 5,
        "patients": 2000,
        "test-rows": 400,
        "seconds": 600,
        "damage-seconds": 300,
        "sudden-seconds": 300,
        "threads": 1,
        "score-threads": 4,
        "first-port": 7400,
        "rate-factor": 10,
    }
    for name, default in counts.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    case = Case(
        arguments.corpus_directory,
        arguments.task,
        arguments.sites,
        arguments.patients,
        arguments.test_rows,
        arguments.rare_share,
    )
    scored_sites = case.sites[: -1 if arguments.bad_site else None]
    if arguments.bad_site:
        rows = case.sites[-1].training_rows
        rows[:] = [case.create_damaged_row(arguments.bad_site) for _ in rows]
    with tempfile.TemporaryDirectory() as name:
        directory = (arguments.directory or Path(name)).resolve()
        directory.mkdir(exist_ok=True)
        create_consortium(directory, case.sites, arguments)
        if arguments.pins:
            rows = [json.dumps(row) for site in scored_sites for row in site.test_texts]
            (directory / "pinned.jsonl").write_text("\n".join(rows))
            run_command(directory, "consortium", "pin-texts", "pinned.jsonl")
            for site in case.sites:
                manifest = (directory / "authority" / "manifest.json").read_bytes()
                (directory / site.name / "manifest.json").write_bytes(manifest)
        run = Run(directory, case, arguments)
        if arguments.aged:
            run.age_budgets()
        run.run_phases()
        torch.set_num_threads(arguments.score_threads)
        run.print_scores(scored_sites)


if __name__ == "__main__":
    main()
