"""Trains a consortium that the production commands made, and scores its exports with stock PEFT.

Each topic of a corpus from corpora.py is one site. No training setting is given, unless with
`--set`. One JSON line is printed per exported version; step 0 is the base model.

    python -m benchmarks.learning.default_consortium CORPORA/ontologies \
        --model EleutherAI/pythia-14m

`--source` runs the commands from the `src` directory of another release.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import torch

from benchmarks.learning.corpora import load_topics
from benchmarks.learning.peft_scoring import score_adapter

PARALLAX = [sys.executable, "-c", "from parallax_walk.cli.app import main; main()"]
# Versions are published more often than by default, to give the curve more points.
PUBLISH_INTERVAL_S = 30


def run_command(directory, *arguments, check=True):
    command = [*PARALLAX, *map(str, arguments)]
    return subprocess.run(command, cwd=directory, check=check, stdout=subprocess.PIPE, text=True)


def create_consortium(directory, topics, arguments, regions=None):
    (directory / "requests").mkdir()
    lines = ["site_id,region,address"]
    for index, (name, rows, _) in enumerate(topics):
        address = f"127.0.0.1:{arguments.first_port + 2 * index}"
        api_address = f"127.0.0.1:{arguments.first_port + 2 * index + 1}"
        options = ["--directory", name, "--listen", address, "--api-listen", api_address]
        run_command(directory, "site", "init", name, *options)
        notes_file = directory / f"{name}.jsonl"
        notes = ({key: row[key] for key in row if key != "document"} for row in rows)
        notes_file.write_text("".join(json.dumps(note) + "\n" for note in notes))
        run_command(directory, "data", "prepare", notes_file, "--output", f"{name}/notes")
        shutil.copy(directory / name / f"{name}.csr", directory / "requests")
        config = directory / name / "node.toml"
        worker_table = f"\n[worker]\nthread_count = {arguments.threads}\n"
        config.write_text(config.read_text().replace("\n[worker]\n", worker_table))
        lines.append(f"{name},{regions[index] if regions else f'region-{index % 4}'},{address}")
    (directory / "sites.csv").write_text("\n".join(lines) + "\n")
    assignments = [f"walk.publish_interval_s={PUBLISH_INTERVAL_S}", *arguments.set]
    options = ["--requests", "requests", "--model", arguments.model]
    options += [f"--set={assignment}" for assignment in assignments]
    print(run_command(directory, "consortium", "init", "sites.csv", *options).stdout, flush=True)
    for topic in topics:
        for name in ("ca.crt", "manifest.json"):
            shutil.copy(directory / "authority" / name, directory / topic.name)
        certificate = directory / "authority" / "certificates" / f"{topic.name}.crt"
        shutil.copy(certificate, directory / topic.name / "site.crt")


def export_versions(directory, topics, arguments):
    """Run the nodes until a limit is reached. Return the exported directories by step."""
    exports = {0: None}
    with contextlib.ExitStack() as stack:
        for topic in topics:
            log = stack.enter_context((directory / f"{topic.name}.log").open("w"))
            command = [*PARALLAX, "node", directory / topic.name / "node.toml"]
            stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log)).terminate)
        deadline = time.monotonic() + arguments.seconds
        url = f"http://127.0.0.1:{arguments.first_port + 1}"
        while max(exports) < arguments.visits and time.monotonic() < deadline:
            time.sleep(PUBLISH_INTERVAL_S)
            output = tempfile.mkdtemp(dir=directory)
            options = ["--json", "--url", url, "--output", output]
            result = json.loads(run_command(directory, "export", *options, check=False).stdout)
            if "step" in result:
                exports.setdefault(result["step"], result["directory"])
    return exports


def read_visits(directory):
    """Return the `saved` events by step, each with the fields of its `privacy_charged` event."""
    lines = [line for path in directory.glob("*.log") for line in path.read_text().splitlines()]
    events = [json.loads(line) for line in lines if line.startswith("{")]
    charges, visits = {}, {}
    for event in sorted(events, key=lambda event: event["time"]):
        if event["event"] == "privacy_charged":
            charges.setdefault(event["site"], []).append(event)
        elif event["event"] == "saved" and event["step"] not in visits:
            pending = charges.get(event["author"]) or [{}]
            visits[event["step"]] = pending.pop(0) | event
    return visits


def summarize_visits(visits):
    return {
        "notes_read": round(sum(v.get("expected_batch_size", 0) * v["step_count"] for v in visits)),
        "max_epsilon": round(max((v.get("epsilon", 0) for v in visits), default=0), 2),
        "train_s": round(sum(v["train_s"] for v in visits)),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("--model", default="EleutherAI/pythia-14m")
    parser.add_argument("--source", type=Path)
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.NAME=VALUE")
    parser.add_argument("--directory", type=Path, help="a new directory that keeps the sites")
    counts = {"visits": 120, "seconds": 3600, "threads": 4, "first-port": 7400, "scores": 12}
    for name, default in counts.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    if arguments.source:
        os.environ["PYTHONPATH"] = str(arguments.source.resolve())
    topics = load_topics(arguments.corpus_directory)
    with tempfile.TemporaryDirectory() as name:
        directory = (arguments.directory or Path(name)).resolve()
        directory.mkdir(exist_ok=True)
        create_consortium(directory, topics, arguments)
        exports = export_versions(directory, topics, arguments)
        visits, steps = read_visits(directory), sorted(exports)
        torch.set_num_threads(arguments.threads)
        # The scored versions are denser at the start, where the loss changes fastest.
        positions = [(index / arguments.scores) ** 2 for index in range(arguments.scores + 1)]
        for step in sorted({steps[round(position * (len(steps) - 1))] for position in positions}):
            summary = summarize_visits([visit for key, visit in visits.items() if key <= step])
            score = score_adapter(arguments.model, exports[step], topics)
            print(json.dumps({"step": step, **summary, **score}), flush=True)


if __name__ == "__main__":
    main()
