"""Runs the shipped step with and without one unit's notes, on equal random draws."""

import random

import pytest
import scipy.stats
import torch

from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.pinning import pin_model
from parallax_walk.training.batches import IGNORED_LABEL
from parallax_walk.training.privacy import sampling, step, survey
from parallax_walk.training.privacy.clipping import CLIPPING_NORM, ROW_NORM
from parallax_walk.training.privacy.layout import Layout, Shape, StepPlan
from tests.model.checkpoints import save_model
from tests.training.test_private_step import SIGNIFICANCE, ListCorpus, create_steps

DEVICES = ["cpu", *["cuda"] * torch.cuda.is_available()]
UNIT_COUNT, NOTES_PER_UNIT = 12, 3
WORDS = ["cough", "fever", "no", "acute", "pain", "the", "patient", "has"]
SHAPES = (Shape(UNIT_COUNT + 1, 16), Shape(UNIT_COUNT + 1, 40), Shape(UNIT_COUNT + 1, 64))


def create_sensitive_model(directory, architecture, dtype, attention, device):
    """Exaggerate what rounding may depend on, whatever this machine's kernels do.

    That is the batch's shape and the row's index, and with experts also the other rows' tokens.
    """
    options = {"hidden_size": 64, "intermediate_size": 64, "head_dim": 16} if dtype == "nf4" else {}
    spec = pin_model(save_model(directory, architecture, **options), dtype=dtype).spec
    model = AdapterModel(spec, WorkerConfig(device=device))
    model.module.set_attn_implementation(attention)
    generator = torch.Generator().manual_seed(0)
    model.flat_weights.copy_(torch.randn(spec.parameter_count, generator=generator))

    def perturb_embeddings(_, inputs, embeddings):
        [tokens] = inputs
        phases = torch.arange(len(tokens), device=device) + tokens.numel() + tokens.shape[1]
        if architecture == "qwen2_moe":
            phases += tokens.sum()
        return embeddings + 0.01 * phases.sin()[:, None, None].to(embeddings.dtype) * pattern

    embedding = model.module.get_input_embeddings()
    pattern = embedding.weight[1].sign()
    embedding.register_forward_hook(perturb_embeddings)
    return model


def compute_sum(monkeypatch, steps, plan, unit_indices, seed):
    """Return the step's sum without noise. Each shape's units take its row indices in order."""
    monkeypatch.setattr(sampling, "SECRET_RANDOM", random.Random(seed))
    monkeypatch.setattr(sampling, "sample_poisson_indices", lambda *_: unit_indices)
    monkeypatch.setattr(step, "sample_gaussian_noise", lambda n, d: torch.zeros(n, device=d))
    return steps.compute_noisy_sum(plan)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("packed_length", [None, 40])
@pytest.mark.parametrize(
    ("architecture", "dtype", "attention"),
    [
        ("gpt_neox", "float32", "sdpa"),
        ("gpt_neox", "float32", "eager"),
        ("gpt2", "bfloat16", "sdpa"),
        ("llama", "bfloat16", "eager"),
        ("llama", "nf4", "sdpa"),
        ("qwen2_moe", "bfloat16", "sdpa"),
    ],
)
def test_one_unit_changes_the_sum_by_its_own_clipped_gradient(
    tmp_path, monkeypatch, architecture, dtype, attention, packed_length, device
):
    if dtype == "nf4":
        pytest.importorskip("bitsandbytes")
    generator, plan = random.Random(0), StepPlan(0.5, 1.0, 64)
    texts = [
        " ".join(generator.choices(WORDS, k=generator.choice((1, 2, 5, 9, 40))))
        for _ in range(UNIT_COUNT * NOTES_PER_UNIT)
    ]
    corpus = ListCorpus(list(texts), notes_per_unit=NOTES_PER_UNIT)
    # A draw that overruns its reserved time is repeated, with other random numbers.
    monkeypatch.setattr(sampling, "time", corpus.clock)
    model = create_sensitive_model(tmp_path, architecture, dtype, attention, device)
    steps = create_steps(corpus, model)
    monkeypatch.setattr(step, "plan_layout", lambda *_: Layout(SHAPES, 1e9, packed_length))
    # A further survey would take random draws from one of the compared steps.
    monkeypatch.setattr(survey, "_REPEAT_STEP_COUNT", 10**9)
    steps.compute_noisy_sum(plan)
    for unit in range(3):
        indices = [*(index for index in range(UNIT_COUNT) if index != unit), unit]
        corpus.notes = list(texts)
        with_unit = compute_sum(monkeypatch, steps, plan, indices, seed=unit)
        unsampled = compute_sum(monkeypatch, steps, plan, indices[:-1], seed=unit)
        corpus.notes[unit * NOTES_PER_UNIT : (unit + 1) * NOTES_PER_UNIT] = [None] * NOTES_PER_UNIT
        zeroed = compute_sum(monkeypatch, steps, plan, indices, seed=unit)
        assert torch.equal(zeroed, unsampled)
        change = (with_unit - zeroed).norm().item()
        assert change == pytest.approx(ROW_NORM, abs=1e-5) and change <= CLIPPING_NORM


def test_full_packed_row_restarts_its_positions():
    """Otherwise the other rows would decide which attention kernel computes it."""
    steps = create_steps(ListCorpus(["a long note " * 9] * 2, notes_per_unit=2))
    steps.plan_layout(StepPlan(1.0, 1.0, 16))
    [batch] = steps._sampler.sample_batches(1.0, Layout((Shape(1, 16),), None, packed_length=16))
    assert batch.position_ids.tolist() == [[*range(16), 0]]


def test_row_index_of_a_unit_is_uniform():
    corpus, layout = ListCorpus(["a", "a longer note"]), Layout((Shape(4, 16),), None)
    steps = create_steps(corpus)
    steps.plan_layout(StepPlan(1.0, 1.0, 16))
    counts = torch.zeros(4, 4)
    for _ in range(600):
        [batch] = steps._sampler.sample_batches(1.0, layout)
        counts[tuple((batch.labels != IGNORED_LABEL).sum(1).topk(2).indices)] += 1
    pair_counts = counts[~torch.eye(4, dtype=torch.bool)]
    assert scipy.stats.chisquare(pair_counts).pvalue > SIGNIFICANCE
