"""Checks the benchmark: trains its `small` topology on real nodes, with full batches.

    python -m benchmarks.learning.consortium.real_cluster CORPORA OUTPUT "task=label seed=0"
    python -m benchmarks.learning.consortium CORPORA OUTPUT "topology=small task=label visits=300"

The production commands create the sites from the same model, notes and learning rate. Published
versions are exported and scored, and written in the format that `report` reads, as `system=nodes`.
"""

import argparse
import json
import statistics
import tempfile
from itertools import pairwise
from pathlib import Path

import torch

from benchmarks.learning.consortium.environment import Environment
from benchmarks.learning.consortium.measurement import create_result_path, describe_environment
from benchmarks.learning.consortium.run import parse_arm
from benchmarks.learning.consortium.sites import PATIENT_COUNTS
from benchmarks.learning.corpora import Topic
from benchmarks.learning.default_consortium import create_consortium, export_versions, read_visits
from parallax_walk.adapter.weights import create_initial_weights

# `parallax data prepare` keeps the other patients for evaluation.
TRAINING_SHARE = 0.9


def generate_rows(corpus):
    for patient in range(round(corpus.patient_count / TRAINING_SHARE)):
        for index in corpus.get_note_indices("training", patient):
            note = corpus.read_note("training", index)
            fields = (
                {"text": note}
                if isinstance(note, str)
                else {"prompt": note.prompt, "completion": note.completion}
            )
            yield {"patient_id": f"p{patient}", **fields}


def generate_checkpoints(environment, directory, arguments):
    run, training, regions = (
        environment.run,
        environment.settings.training,
        environment.network.view.regions,
    )
    sites = [Topic(f"s{i}", generate_rows(s.corpus), []) for i, s in enumerate(environment.sites)]
    arguments.model, arguments.visits = str(environment.model_directory), run.visits
    arguments.set = [
        f"training.sequence_length={run.tokens}",
        f"training.learning_rate={training.learning_rate}",
        *run.settings,
    ]
    create_consortium(directory, sites, arguments, regions)
    exports, visits = export_versions(directory, sites, arguments), read_visits(directory)
    for step, export in sorted(exports.items()):
        events = [visits[key] for key in sorted(visits) if key <= step]
        authors = [int(event["author"][1:]) for event in events]
        epsilons = dict(zip(authors, (event.get("epsilon", 0) for event in events), strict=True))
        yield {
            "visits": step,
            "modeled_s": events[-1]["time"] - events[0]["time"] if events else 0,
            **(
                environment.scorer.score_adapter(export)
                if export
                else environment.score_weights(
                    create_initial_weights(environment.model.spec, training)
                )
            ),
            "epsilon": [
                statistics.mean(
                    epsilons.get(index, 0)
                    for index, site in enumerate(environment.sites)
                    if site.corpus.patient_count == count
                )
                for count in PATIENT_COUNTS
            ],
            "spent_share": [0],
            "region_changes": sum(regions[a] != regions[b] for a, b in pairwise(authors)),
        }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpora_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("arm")
    for name, default in {"seconds": 1200, "threads": 2, "first-port": 7400}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    torch.set_num_threads(arguments.threads)
    for run in parse_arm(f"visits=300 {arguments.arm} topology=small system=nodes"):
        with tempfile.TemporaryDirectory() as name:
            environment = Environment(run, arguments.corpora_directory, Path(name))
            lines = [describe_environment(environment)]
            lines += generate_checkpoints(environment, Path(name), arguments)
        path = create_result_path(arguments.output_directory, run)
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))


if __name__ == "__main__":
    main()
