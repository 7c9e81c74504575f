"""Rows of thousands of tokens fit the memory and the deadline."""

import pytest
import torch
from msgspec.structs import replace

from parallax_walk.admin.changes import create_initial_settings, set_settings
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import ConfigurationError, UntrainableNotesError
from parallax_walk.inference import cache_allocator
from parallax_walk.inference.scheduler import Scheduler
from parallax_walk.model import attention
from parallax_walk.model.adapter_model import select_device
from parallax_walk.model.pinning import pin_model
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.note import PromptCompletion
from parallax_walk.training import memory
from parallax_walk.training.batches import Batch
from parallax_walk.training.privacy import step
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.clipping import RowClipper
from parallax_walk.training.privacy.visit import PrivateTrainer
from parallax_walk.training.replay import load_model
from parallax_walk.workers import main
from parallax_walk.workers.messages import Hello
from tests.inference.test_scheduler import add_completions, run_step
from tests.model.checkpoints import save_model
from tests.training.test_clipping import create_model, create_spec
from tests.training.test_private_step import ListCorpus
from tests.training.test_private_visit import NOTES, SETTINGS, with_privacy
from tests.workers.worker_setup import MODEL


@pytest.mark.parametrize(
    ("architecture", "options", "is_packed"),
    [
        ("bloom", {}, False),
        ("llama", {}, False),
        ("llama", {}, True),
        ("mistral", {"sliding_window": 256}, False),
    ],
)
def test_long_row_saves_no_more_than_its_estimate(tmp_path, architecture, options, is_packed):
    model = pin_model(save_model(tmp_path, architecture, max_position_embeddings=4096, **options))
    clipper, sizes = RowClipper(model), {}

    def record_size(tensor):
        sizes[tensor.untyped_storage().data_ptr()] = tensor.untyped_storage().nbytes()
        return tensor.detach()

    tokens = torch.arange(2048)[None] % 100
    with torch.autograd.graph.saved_tensors_hooks(record_size, lambda tensor: tensor):
        clipper.compute_clipped_sum([Batch(tokens, tokens, 0, tokens if is_packed else None)])
    fit = clipper._memory_fit
    activation_size = fit._get_row_size(2048, False) - 2048 * clipper.backpropagator.logit_size
    assert sum(sizes.values()) <= 1.1 * activation_size


def test_unfused_attention_of_a_long_row_is_recomputed(tmp_path, monkeypatch):
    model = pin_model(save_model(tmp_path, "bloom"))
    clipper, calls = RowClipper(model), []
    model.module.transformer.h[0].mlp.register_forward_pre_hook(lambda *_: calls.append(1))
    monkeypatch.setattr(memory, "get_free_size", lambda _: 100 << 20)
    tokens = torch.arange(2048)[None] % 100
    clipper.compute_clipped_sum([Batch(tokens, tokens, 0)])
    assert len(calls) == 2


@pytest.mark.parametrize("architecture", ["llama", "gpt2", "gpt_neox", "mistral"])
@pytest.mark.parametrize("free_size", [0, 1 << 40])
def test_packed_row_has_the_same_gradient_in_blocks(tmp_path, monkeypatch, architecture, free_size):
    model = create_model(create_spec(tmp_path, architecture))
    clipper, tokens = RowClipper(model), torch.arange(90).view(2, 45)
    batch = Batch(tokens, tokens + 1, 90, torch.stack([tokens[0] % 19, tokens[0] % 7]))
    expected = clipper.compute_clipped_sum([batch])
    monkeypatch.setattr(memory, "get_free_size", lambda _: free_size)
    monkeypatch.setattr(attention, "_QUERY_BLOCK_LENGTH", 8)
    monkeypatch.setattr(attention, "sdpa_attention_forward", None)
    torch.testing.assert_close(clipper.compute_clipped_sum([batch]), expected, atol=1e-5, rtol=1e-3)


def test_further_notes_do_not_widen_a_row_beyond_the_limit(tmp_path, monkeypatch):
    corpus = ListCorpus(["cough and fever"] * 40_000)
    corpus.notes_per_unit = 8
    steps = step.PrivateSteps(load_model(MODEL), NoteDataset(corpus), None)
    plan = step.StepPlan(0.05, 0.8, 32, note_count=8)
    assert steps.plan_layout(plan).packed_length > 48
    monkeypatch.setattr(step, "_MAX_PACKED_WIDTH", 48)
    assert steps.plan_layout(plan).packed_length == 48


def test_default_deadline_follows_the_length_unless_it_was_set():
    def get_deadline_s(initial, *changes):
        settings = create_initial_settings(initial, 0.05)
        manifest = Manifest("", 1, None, (), (), MODEL, settings.training, settings.walk)
        for change in changes:
            manifest = set_settings(manifest, [change])
        return manifest.walk.visit_deadline_s

    long, short = "training.sequence_length=4096", "training.sequence_length=256"
    sequential, auto = "training.lookahead_depth=0", "training.lookahead_depth=auto"
    assert get_deadline_s([sequential]) == get_deadline_s([sequential, long], short) == 30
    assert get_deadline_s([auto]) == get_deadline_s([sequential], auto) == 131
    assert get_deadline_s([long]) == get_deadline_s([], long) == 2097
    assert get_deadline_s([long, "walk.visit_deadline_s=45"], short) == 45
    assert get_deadline_s([long], "walk.visit_deadline_s=45", "walk.paused=true") == 45
    assert get_deadline_s([long, "training.privacy.enabled=false"]) == 131


@pytest.mark.parametrize(
    ("assignment", "min_step_s"),
    [("training.sequence_length=1024", 240), ("training.lookahead_depth=auto", 60)],
)
def test_long_visit_keeps_its_batch_under_the_default_deadline(
    tmp_path, monkeypatch, assignment, min_step_s
):
    settings = create_initial_settings([assignment], 0.05)
    monkeypatch.setattr(step.PrivateSteps, "measure_token_s", lambda *_: 1 / 1100)
    notes = NoteDataset(ListCorpus(["cough " * 4000] * 20_000))
    trainer = PrivateTrainer(load_model(MODEL), notes, PrivacyBudget(tmp_path / "budget"), False)
    trainer._settings = settings.training
    site, is_slow, step_s = trainer._fit_to_machine(
        settings.training, 0.0, settings.walk.visit_deadline_s
    )
    assert (site.expected_batch_size, is_slow) == (pytest.approx(256, abs=1), False)
    assert step_s > min_step_s


@pytest.mark.parametrize("batch_size", [1, 4])
@pytest.mark.parametrize("is_too_long", [False, True])
def test_survey_of_a_tiny_batch_finds_examples_that_are_too_long(tmp_path, batch_size, is_too_long):
    settings = with_privacy(replace(SETTINGS, sequence_length=64), expected_batch_size=batch_size)
    example = PromptCompletion("cough", "fever " * (40 if is_too_long else 1))
    notes, budget = NoteDataset(ListCorpus([example] * 20_000)), PrivacyBudget(tmp_path / "budget")
    trainer = PrivateTrainer(load_model(MODEL), notes, budget, hides_timing=False)
    if is_too_long:
        with pytest.raises(UntrainableNotesError, match="sequence_length = 64"):
            trainer.prepare_visit(settings, 0, 30)
    else:
        trainer.prepare_visit(settings, 0, 30)
    # The first visit's allowance is 1.24%.
    assert 0 < budget.read_status(settings.privacy).spent_share < 0.0125


def test_key_value_cache_fits_the_free_memory(monkeypatch):
    model = load_model(MODEL)
    cache = model.module(torch.arange(4)[None], use_cache=True).past_key_values
    token_size = sum(layer.keys.nbytes + layer.values.nbytes for layer in cache.layers) // 4
    monkeypatch.setattr(cache_allocator, "get_free_size", lambda _: 3 * 8192 * token_size)
    scheduler = Scheduler(model, 64)
    for client_id in range(4):
        add_completions(scheduler, client_id, 64, 4, 500)
    batches = {run_step(scheduler) for _ in range(20)}
    assert 4096 < sum(len(item.completions) * item.max_width for item in batches) <= 8192


def test_inference_worker_has_its_own_device():
    config = WorkerConfig(device="cpu", inference_device="cuda:99")
    assert main._get_model(Hello("trainer", MODEL, config, NOTES), None).device.type == "cpu"
    with pytest.raises(ConfigurationError, match="cuda:99"):
        main._get_model(Hello("inference", MODEL, config, NOTES), None)


def test_device_type_without_a_private_step_is_refused(monkeypatch):
    monkeypatch.setattr(torch.xpu, "is_available", lambda: True)
    with pytest.raises(ConfigurationError, match="not auto, cpu or cuda"):
        select_device("xpu")
