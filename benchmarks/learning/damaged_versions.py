"""Runs a real consortium with one kind of damage, and scores every version that a node served.

    python -m benchmarks.learning.damaged_versions CORPORA/ontologies garbage

The cases are `healthy`; `rate`, a learning rate that is raised during the run, and then repaired
with the commands that `status` names; `garbage`, a site of random characters; and `repeated`, a
site of one string, numbered so that the store keeps every copy. Versions are scored with stock
PEFT on the healthy sites' test texts. One JSON line is printed per version, then a summary.
"""

import argparse
import contextlib
import json
import random
import re
import string
import subprocess
import tempfile
import time
from pathlib import Path

import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.learning.corpora import load_topics
from benchmarks.learning.default_consortium import PARALLAX, create_consortium, run_command
from benchmarks.learning.peft_scoring import compute_topic_losses
from parallax_walk.errors import ParallaxError
from parallax_walk.serving.client import Client

REPEATED_STRING = "Patient declined to answer the questionnaire."
DAMAGED_SITE_INDEX, DAMAGED_ROW_COUNT = 3, 5000
# The rate is raised once this many versions have been served.
HEALTHY_VERSION_COUNT = 4
SAMPLE_COUNT = 32
TEST_TEXT_COUNT = 48


def create_damaged_rows(case):
    generator, characters = (
        random.Random(0),
        string.ascii_letters + string.digits + "#$%*+-=?@_     ",
    )
    return [
        {"text": f"{REPEATED_STRING} {index}"}
        if case == "repeated"
        else {"text": "".join(generator.choices(characters, k=200))}
        for index in range(DAMAGED_ROW_COUNT)
    ]


def change_manifest(directory, url, *commands):
    for command in commands:
        run_command(directory, "consortium", *command)
    run_command(directory, "consortium", "push", "authority/manifest.json", "--url", url)


def observe_versions(directory, client, url, arguments):
    """Export each version that the node lists, and return them with the node's alarms."""
    manifest = json.loads((directory / "authority" / "manifest.json").read_text())["manifest"]
    rate = manifest["training"]["learning_rate"]
    versions, held, pauses, raised_step, best_step = {}, {}, [], None, None
    deadline = time.monotonic() + arguments.seconds
    while time.monotonic() < deadline:
        time.sleep(0.5)
        with contextlib.suppress(ParallaxError):
            status = client.get_status()
            for item in client.list_versions():
                if item.step not in versions:
                    client.export_version(directory / "exports", item.step)
                versions[item.step] = item.held_out_loss
                best_step = item.step if item.is_best else best_step
            held |= {item.step: item.reason for item in status.held_versions}
            is_due = arguments.case == "rate" and len(versions) > HEALTHY_VERSION_COUNT
            if is_due and raised_step is None:
                raised_step = status.step
                assignment = f"training.learning_rate={rate * arguments.rate_factor}"
                change_manifest(directory, url, ["set", assignment])
            target = re.search(r"consortium rollback (\d+)", status.pause_reason or "")
            if target and status.step not in pauses:
                pauses.append(status.step)
                print(json.dumps({"step": status.step, "pause_reason": status.pause_reason}))
                commands = (
                    ["set", f"training.learning_rate={rate}"],
                    ["rollback", target[1], "--url", url],
                )
                change_manifest(directory, url, *commands)
    return versions, {
        "held": held,
        "pauses": pauses,
        "raised_step": raised_step,
        "best_step": best_step,
    }


def score_version(model_name, adapter_directory, topics):
    """Return the mean loss, and the number of samples that contain the repeated string."""
    tokenizer = AutoTokenizer.from_pretrained(model_name)
    module = AutoModelForCausalLM.from_pretrained(model_name, dtype=torch.float32)
    module = PeftModel.from_pretrained(module, adapter_directory).eval()
    torch.manual_seed(0)
    prompts = torch.full((SAMPLE_COUNT, 1), tokenizer.bos_token_id)
    samples = module.generate(
        input_ids=prompts,
        attention_mask=torch.ones_like(prompts),
        do_sample=True,
        top_k=0,
        max_new_tokens=24,
        pad_token_id=tokenizer.eos_token_id,
    )
    losses = compute_topic_losses(module, tokenizer, topics)
    texts = tokenizer.batch_decode(samples)
    return sum(losses) / len(losses), sum(REPEATED_STRING[8:26] in text for text in texts)


def print_scores(directory, versions, summary, topics, model_name):
    losses, rows = {}, []
    for step, reported_loss in sorted(versions.items()):
        [path] = (
            p for p in (directory / "exports").iterdir() if int(p.name.split("-")[-1]) == step
        )
        losses[step], string_count = score_version(model_name, path, topics)
        rows.append(
            {
                "step": step,
                "loss": round(losses[step], 3),
                "reported_loss": reported_loss,
                "above_base": round(losses[step] - losses[0], 3),
                "above_best": round(losses[step] - min(losses.values()), 3),
                "string_count": string_count,
            }
        )
        print(json.dumps(rows[-1]), flush=True)
    for name in ("above_base", "above_best", "string_count"):
        summary[f"max_{name}"] = max(row[name] for row in rows)
    if summary["best_step"] is not None:
        summary["best_regret"] = round(losses[summary["best_step"]] - min(losses.values()), 3)
    print(json.dumps({"served_count": len(rows), **summary}))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("case", choices=["healthy", "rate", "garbage", "repeated"])
    parser.add_argument("--model", default="EleutherAI/pythia-14m")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.NAME=VALUE")
    parser.add_argument("--directory", type=Path, help="a new directory that keeps the sites")
    counts = {
        "seconds": 600,
        "threads": 1,
        "score-threads": 3,
        "first-port": 7400,
        "rate-factor": 30,
    }
    for name, default in counts.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    topics = load_topics(arguments.corpus_directory)
    sites = list(topics)
    if arguments.case in ("garbage", "repeated"):
        rows = create_damaged_rows(arguments.case)
        sites[DAMAGED_SITE_INDEX] = topics.pop(DAMAGED_SITE_INDEX)._replace(training_rows=rows)
    with tempfile.TemporaryDirectory() as name:
        directory = (arguments.directory or Path(name)).resolve()
        directory.mkdir(exist_ok=True)
        create_consortium(directory, sites, arguments)
        url = f"http://127.0.0.1:{arguments.first_port + 1}"
        with contextlib.ExitStack() as stack:
            for site in sites:
                log = stack.enter_context((directory / f"{site.name}.log").open("w"))
                command = [*PARALLAX, "node", directory / site.name / "node.toml"]
                stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log)).terminate)
            client = stack.enter_context(Client(url, state_directory=directory / "client"))
            versions, summary = observe_versions(directory, client, url, arguments)
        torch.set_num_threads(arguments.score_threads)
        topics = [item._replace(test_texts=item.test_texts[:TEST_TEXT_COUNT]) for item in topics]
        print_scores(directory, versions, summary, topics, arguments.model)


if __name__ == "__main__":
    main()
