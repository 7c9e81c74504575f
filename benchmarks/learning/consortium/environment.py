"""Builds what every system of a run shares: the model, the settings, the sites and the scorer."""

import functools

from transformers import AutoTokenizer

from benchmarks.learning.consortium.base_model import MODELS, write_small_model
from benchmarks.learning.consortium.network import Network
from benchmarks.learning.consortium.scoring import Scorer
from benchmarks.learning.consortium.sites import (
    LABELS,
    QUESTION,
    create_site_corpora,
    create_topic_notes,
)
from benchmarks.learning.consortium.visits import Site, share_length_samples
from benchmarks.learning.corpora import load_topics
from parallax_walk.adapter.export import write_peft_adapter
from parallax_walk.admin.changes import create_initial_settings
from parallax_walk.model.pinning import pin_model
from parallax_walk.training.calibration import measure_noise_tolerance

# One for each region of the scenario.
TOPIC_COUNT = 6


class Environment:
    """`directory` receives the small model, the budget files and the exports."""

    def __init__(self, run, corpora_directory, directory):
        self.run, self.network, base = run, Network(run), MODELS[run.model]
        topics = load_topics(corpora_directory / run.corpus)
        topics = sorted(topics, key=lambda topic: -len(topic.training_rows))[:TOPIC_COUNT]
        texts = [row["text"] for topic in topics for row in topic.training_rows]
        self.model_directory, self._export_directory = directory / "model", directory / "export"
        write_small_model(base.name, texts, QUESTION + "".join(LABELS), self.model_directory)
        # The rate is that of the original model, as `parallax consortium init` measures it.
        tolerance = measure_noise_tolerance(pin_model(base.name, run.rank))
        assignments = [f"training.sequence_length={run.tokens}", *run.settings]
        self.settings = create_initial_settings(assignments, tolerance)
        self.model = pin_model(str(self.model_directory), run.rank, dtype=base.dtype, seed=run.seed)
        self.model.tokenizer.encode_text = functools.cache(self.model.tokenizer.encode_text)
        self.scorer = Scorer(run, self.model_directory, base.dtype, topics)
        notes = create_topic_notes(run, topics, AutoTokenizer.from_pretrained(self.model_directory))
        corpora = create_site_corpora(run, self.network.view, notes)
        patient_count = run.patients or base.patient_count
        share_length_samples()
        self.sites = [
            Site(self.model, corpus, directory / f"budget-{index}", patient_count, token_s)
            for index, (corpus, token_s) in enumerate(
                zip(corpora, self.network.token_times_s, strict=True)
            )
        ]

    def score_weights(self, weights):
        write_peft_adapter(self._export_directory, weights, self.model.spec)
        return self.scorer.score_adapter(self._export_directory)
