"""Walks over sites of uneven size and speed in one process, on a corpus from corpora.py.

    python -m benchmarks.learning.uneven_sites CORPORA/ontologies --device cuda

Each region has one topic, and the order is that of the sweep. Sizes are log-uniform, and a site
repeats its topic's texts to reach its size. A slow site has time for 2% to 25% of a full batch.
One JSON line is printed per report.
"""

import argparse
import functools
import json
import math
import random
import tempfile
import time
from pathlib import Path

from transformers import AutoTokenizer

from benchmarks.handoff.walk_routes import generate_view
from benchmarks.learning.corpora import load_topics
from benchmarks.learning.peft_scoring import compute_topic_losses, summarize_losses
from benchmarks.learning.process_walk import ProcessWalk, create_training_settings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.spec import create_model_spec
from parallax_walk.notes.corpus import Corpus
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.training.privacy.step import PrivateSteps
from parallax_walk.walk.policies import advance_walk, repair_walk
from parallax_walk.walk.state import WalkState

SLOW_BATCH_SHARES = (0.02, 0.25)
DIFF_BYTES = 100_000


class RepeatedCorpus(Corpus):
    def __init__(self, rows, note_count, offset):
        self._rows, self._note_count, self._offset = rows, note_count, offset

    def count_notes(self, split):
        return self._note_count if split == "training" else 0

    def read_note(self, split, index):
        return self._rows[(self._offset + index) % len(self._rows)]["text"]


def draw_log_uniform(generator, low, high):
    return low * (high / low) ** generator.random()


def generate_route(view, seed):
    state = repair_walk(WalkState(), view, 0, "sweep", DIFF_BYTES, seed, False)
    while True:
        yield state.route[0]
        state = advance_walk(state, view, state.route[0], "sweep", DIFF_BYTES, seed)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("--model", default="EleutherAI/pythia-14m")
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--set", action="append", default=[], metavar="training.NAME=VALUE")
    parser.add_argument("--slow-share", type=float, default=0.25)
    counts = {
        "sites": 600,
        "rounds": 10,
        "min-notes": 20_000,
        "max-notes": 2_000_000,
        "rank": 8,
        "reports": 10,
        "threads": 1,
        "seed": 0,
    }
    for name, default in counts.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    generator, topics = random.Random(arguments.seed), load_topics(arguments.corpus_directory)
    spec = create_model_spec(arguments.model, arguments.rank, seed=arguments.seed)
    worker = WorkerConfig(device=arguments.device, thread_count=arguments.threads)
    model, tokenizer = AdapterModel(spec, worker), AutoTokenizer.from_pretrained(arguments.model)
    model.tokenizer.encode_text = functools.cache(model.tokenizer.encode_text)
    settings = create_training_settings(model, arguments.set)
    print(json.dumps({"learning_rate": settings.learning_rate}))
    region_sizes = [len(range(index, arguments.sites, len(topics))) for index in range(len(topics))]
    view = generate_view(region_sizes, 0.3)
    region_topics = dict(zip(dict.fromkeys(view.regions), topics, strict=True))
    datasets = []
    for region in view.regions:
        note_count = round(draw_log_uniform(generator, arguments.min_notes, arguments.max_notes))
        rows = region_topics[region].training_rows
        datasets.append(NoteDataset(RepeatedCorpus(rows, note_count, generator.getrandbits(32))))
    steps = PrivateSteps(model, datasets[0], None)
    length = settings.sequence_length
    unit_s = length * min(steps.measure_token_s(length) for _ in range(5))
    limits_s = [math.inf] * len(datasets)
    for index in generator.sample(range(len(datasets)), int(arguments.slow_share * len(datasets))):
        share = draw_log_uniform(generator, *SLOW_BATCH_SHARES)
        limits_s[index] = share * settings.privacy.expected_batch_size * unit_s
    route, start = generate_route(view, str(arguments.seed).encode()), time.monotonic()
    with tempfile.TemporaryDirectory() as directory:
        walk = ProcessWalk(model, settings, datasets, Path(directory))
        for report in range(arguments.reports + 1):
            while walk.step < arguments.sites * arguments.rounds * report // arguments.reports:
                walk.visit_site(site := next(route), limits_s[site])
            walk.load_weights()
            result = {
                "step": walk.step,
                "notes_read": round(walk.notes_read),
                "max_epsilon": round(walk.max_epsilon, 2),
                "seconds": round(time.monotonic() - start),
                **summarize_losses(compute_topic_losses(model.module, tokenizer, topics)),
            }
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
