"""Losses, accuracy and their errors, on the built-in model."""

import numpy as np
import pytest
import torch

from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.evaluation.scoring import Scorer
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.spec import create_tiny_model_spec
from parallax_walk.notes.note import PromptCompletion


@pytest.fixture(scope="module")
def scorer():
    return Scorer(AdapterModel(create_tiny_model_spec(0.5), WorkerConfig()), lambda _: None)


def run_steps(steps):
    while True:
        try:
            next(steps)
        except StopIteration as end:
            return end.value


def test_loss_is_the_mean_per_token_that_transformers_gives(scorer):
    sample = scorer.encode_units([["Chest pain since noon. " * n] for n in (9, 1, 4, 2, 7)], 256)
    scores = run_steps(scorer.score_sample(None, sample))
    rows = [torch.tensor([row.tokens]) for row in sample.rows]
    losses = [scorer.model.module(input_ids=row, labels=row).loss.item() for row in rows]
    expected = np.average(losses, weights=[row.numel() - 1 for row in rows])
    assert sample.estimate_loss(scores.losses).value == pytest.approx(expected, abs=1e-3)
    assert sample.estimate_accuracy(scores.matches) is None


def test_accuracy_counts_examples_whose_every_answer_token_is_predicted(scorer, monkeypatch):
    def predict_labels(weights_hash, batch):
        labels = batch.labels.clamp(min=0)
        labels[labels == scorer.model.tokenizer.encode_text("x")[0]] = 1
        return torch.nn.functional.one_hot(labels, 512).float()

    monkeypatch.setattr(scorer, "compute_logits", predict_labels)
    answers = ["J45", "J4x", "E11", "I10"]
    sample = scorer.encode_units([[PromptCompletion("x:", a)] for a in answers] + [["x"]], 32)
    assert sample.estimate_accuracy(run_steps(scorer.score_sample(None, sample)).matches)[0] == 0.75


def test_notes_of_one_unit_do_not_shrink_the_error(scorer):
    single, repeated = (scorer.encode_units([["a"] * n] * 4, 8) for n in (1, 9))
    errors = [item.estimate_loss(item.unit_indices * 1.0).error for item in (single, repeated)]
    assert errors == [pytest.approx(np.std(range(4), ddof=1) / 2, abs=1e-4)] * 2
