"""Runs the consortium benchmark on a few sites, so that a change of the visit cannot break it."""

import json
import math
import random

import pytest
import transformers
from tokenizers import ByteLevelBPETokenizer

from benchmarks.learning.cohorts import arm, error_feedback, measurement, problem
from benchmarks.learning.consortium import base_model, report
from benchmarks.learning.consortium.environment import TOPIC_COUNT, Environment
from benchmarks.learning.consortium.measurement import generate_lines
from benchmarks.learning.consortium.run import parse_arm
from benchmarks.learning.consortium.sites import LABELS, QUESTION
from parallax_walk.training.privacy.sampling import UnitSampler
from tests.model.checkpoints import save_model

WORDS = ["cough", "fever", "pain", "rash", "nausea", "fracture"]
VISIT_COUNT = 24


@pytest.fixture
def corpora_directory(tmp_path, monkeypatch):
    """Write one topic for each word, and register a small random model for them as "test"."""
    generator, directory = random.Random(0), tmp_path / "corpora" / "ontologies"
    directory.mkdir(parents=True)
    for word in WORDS:
        texts = [" ".join(generator.choices([word, "the", "patient"], k=8)) for _ in range(200)]
        lines = [json.dumps({"text": text, "document": index}) for index, text in enumerate(texts)]
        (directory / f"{word}.jsonl").write_text("\n".join(lines))
    trained, text = ByteLevelBPETokenizer(), " ".join(["", *WORDS, "the patient"])
    trained.train_from_iterator(
        [text + QUESTION + "".join(LABELS)] * 9, special_tokens=["<end>"], show_progress=False
    )
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=trained._tokenizer, bos_token="<end>", eos_token="<end>"
    )
    path = save_model(tmp_path / "base", "gpt_neox", tokenizer=tokenizer)
    monkeypatch.setitem(base_model.MODELS, "test", base_model.BaseModel(path, "float32", 8))
    # The benchmark replaces this method for the rest of its process.
    monkeypatch.setattr(UnitSampler, "sample_lengths", UnitSampler.sample_lengths)
    return directory.parent


@pytest.mark.parametrize("task", ["text", "label"])
def test_short_walk_is_scored_charged_and_reported(corpora_directory, tmp_path, task):
    [run] = parse_arm(f"model=test task={task} topology=small tokens=16 visits={VISIT_COUNT}")
    lines = list(generate_lines(Environment(run, corpora_directory, tmp_path)))
    _, first, last = lines
    assert (first["visits"], last["visits"]) == (0, VISIT_COUNT)
    assert len(last["loss"]) == TOPIC_COUNT and all(map(math.isfinite, last["loss"]))
    assert last["loss"] != first["loss"] and ("accuracy" in last) == (task == "label")
    assert all(0 < epsilon < 8 for epsilon in last["epsilon"])
    assert last["modeled_s"] > last["handoff_s"] > 0
    group = report.Group([lines], "loss")
    assert group.describe_results(None).startswith("seeds=1 loss=")
    if task == "text":
        assert sum(last["loss"]) < sum(first["loss"])


@pytest.mark.parametrize(
    "options",
    [
        "sites=16",
        "depth=15 screen=1 run_share=1 rounding_share=1",
        "sites=16 error_feedback=1 grid_ratio=0.5 sparsity=2",
    ],
)
def test_cohorts_learn_with_the_shipped_rule(corpora_directory, monkeypatch, options):
    monkeypatch.setattr(problem, "NOISE_POOL_SIZE", 1 << 16)
    monkeypatch.setattr(measurement, "SCORE_INTERVALS", (4, 4))
    monkeypatch.setattr(error_feedback, "SEGMENT_LENGTH", 8)
    [run] = arm.parse_arms(f"system=auto model=test visits=40 rows=2 {options}")
    first, *_, last = measurement.generate_lines(run, corpora_directory)
    assert last["turnarounds"] < last["visits"] / 4
    assert sum(last["loss"]) < sum(first["loss"])
