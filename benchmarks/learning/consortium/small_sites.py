"""Whether small sites gain in a consortium of six sites that share no topic.

    python -m benchmarks.learning.consortium.small_sites CORPORA "model=pythia seed=0 visits=300"

The arm is that of the main benchmark, whose reduced visits and scorer this one uses. The smallest
sites have the text that is least like the largest site's. Each line has the change of every site's
loss on its own topic, against the base model.
"""

import argparse
import json
import random
import tempfile
from pathlib import Path

import numpy as np
import torch
import transformers

from benchmarks.learning.consortium.base_model import MODELS, write_small_model
from benchmarks.learning.consortium.run import parse_arm
from benchmarks.learning.consortium.scoring import Scorer
from benchmarks.learning.consortium.sites import SiteCorpus
from benchmarks.learning.consortium.visits import Site
from benchmarks.learning.corpora import TEST_TEXT_COUNT, Topic, load_topics
from parallax_walk.adapter.export import write_peft_adapter
from parallax_walk.adapter.update import apply_update
from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.admin.changes import create_initial_settings
from parallax_walk.config.notes_config import SyntheticNotesConfig
from parallax_walk.model.pinning import pin_model
from parallax_walk.notes.synthetic import SyntheticCorpus
from parallax_walk.training.calibration import measure_noise_tolerance

PATIENT_COUNTS = (440, 1_000, 2_000, 6_300, 20_000, 200_000)
CHECKPOINT_COUNT = 5


def load_site_topics(corpora_directory):
    """Return two topics of kernel documentation, three of ontologies, and synthetic notes."""
    kernel, ontologies = (
        load_topics(corpora_directory / name) for name in ("kernel", "ontologies")
    )
    corpus = SyntheticCorpus(SyntheticNotesConfig(seed=1, note_count=6000))
    texts = [corpus.read_note("training", index) for index in range(5000)]
    rows = [{"text": text} for text in texts[TEST_TEXT_COUNT:]]
    return [*kernel[:2], *ontologies[:3], Topic("synthetic", rows, texts[:TEST_TEXT_COUNT])]


def measure_run(run, topics, directory):
    base, model_directory = MODELS[run.model], directory / "model"
    notes = [[row["text"] for row in topic.training_rows] for topic in topics]
    write_small_model(base.name, [text for texts in notes for text in texts], "", model_directory)
    assignments = [f"training.sequence_length={run.tokens}", *run.settings]
    tolerance = measure_noise_tolerance(pin_model(base.name, run.rank))
    settings = create_initial_settings(assignments, tolerance)
    model = pin_model(str(model_directory), run.rank, dtype=base.dtype, seed=run.seed)
    scorer = Scorer(run._replace(task="text"), model_directory, base.dtype, topics)
    sites = [
        Site(
            model, SiteCorpus([texts], [1], count, 0), directory / str(count), base.patient_count, 0
        )
        for texts, count in zip(notes, PATIENT_COUNTS, strict=True)
    ]
    weights = create_initial_weights(model.spec, settings.training)

    def measure_losses():
        write_peft_adapter(directory / "export", weights, model.spec)
        return np.array(scorer.score_adapter(directory / "export")["loss"])

    base_losses, order = measure_losses(), random.Random(run.seed).sample(sites, len(sites))
    for step in range(run.visits):
        update, _ = order[step % len(order)].run_visit(settings, weights, step)
        weights = apply_update(weights, update)
        if (step + 1) % (run.visits // CHECKPOINT_COUNT) == 0:
            changes = (measure_losses() - base_losses).round(2).tolist()
            yield {"visits": step + 1, "loss_changes": changes}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpora_directory", type=Path)
    parser.add_argument("arm")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    transformers.logging.disable_progress_bar()
    topics = load_site_topics(arguments.corpora_directory)
    for run in parse_arm(arguments.arm):
        with tempfile.TemporaryDirectory() as directory:
            for line in measure_run(run, topics, Path(directory)):
                fields = {name: getattr(run, name) for name in ("tag", "model", "seed", "settings")}
                print(json.dumps(fields | line), flush=True)


if __name__ == "__main__":
    main()
