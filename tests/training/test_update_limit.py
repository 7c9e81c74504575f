"""Every healthy update is within its public limit, and a faulty machine releases nothing."""

import math
import random

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from parallax_walk.adapter.update import Update, apply_update
from parallax_walk.adapter.weights import Weights, create_initial_weights
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import MachineFaultError, NonFiniteGradientError
from parallax_walk.notes.dataset import open_notes
from parallax_walk.training.padding import PassTimer
from parallax_walk.training.plain_trainer import PlainTrainer
from parallax_walk.training.privacy import step_size, visit
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.visit import PrivateTrainer
from parallax_walk.training.replay import load_model
from parallax_walk.training.trainer import VisitRequest
from parallax_walk.training.update_limit import check_update, compute_norm_limit, measure_distance
from parallax_walk.walk.bounds import get_max_start_age
from tests.training.test_private_visit import NOTES, SETTINGS, run_visit
from tests.workers.worker_setup import MODEL


def draw_settings(generator, is_private):
    return TrainingSettings(
        steps_per_visit=generator.choice([1, 2, 5]),
        batch_size=2,
        sequence_length=8,
        learning_rate=generator.choice([3e-4, 1e-3, 0.02]),
        grid_ratio=generator.choice([0.01, 0.3, 1, 3, 10]),
        warmup_steps=generator.choice([0, 10]),
        decay_steps=generator.choice([0, 100]),
        reference_note_count=generator.choice([None, 1000]),
        lookahead_depth=generator.choice([0, 4, "auto" if is_private else 1]),
        privacy=PrivacySettings(
            enabled=is_private,
            expected_batch_size=generator.choice([4, 16]),
            sparsity=generator.choice([1, 3, 16]),
        ),
    )


@pytest.mark.parametrize("is_private", [False, True])
@pytest.mark.parametrize("seed", range(8))
def test_healthy_update_is_within_the_limit(tmp_path, seed, is_private):
    generator, model = random.Random(seed), load_model(MODEL)
    settings = draw_settings(generator, is_private)
    synthetic = SyntheticNotesConfig(seed, note_count=generator.choice([50, 2000]))
    notes, budget = open_notes(NotesConfig(synthetic=synthetic)), PrivacyBudget(tmp_path / "budget")
    trainer = (
        PrivateTrainer(model, notes, budget, False) if is_private else PlainTrainer(model, notes)
    )
    weights = create_initial_weights(MODEL, settings)
    for step in (0, 7, 60, 20_000):
        age = generator.randint(0, get_max_start_age(settings.get_lookahead_depth(step)))
        request = VisitRequest(
            weights.values, weights.grid_step, settings, step, 0, math.inf, age=age
        )
        update, details, _ = trainer.run_visit(request, PassTimer())
        limit = compute_norm_limit(settings, MODEL.parameter_count, step, details.step_count, age)
        check_update(update, limit)
        weights = apply_update(weights, update)


@pytest.mark.parametrize("parameter_count", [1000, 98_304, 3_000_001])
def test_no_draw_of_blocks_exceeds_the_counted_weights(parameter_count):
    total_count, max_count = math.ceil(parameter_count / 256), 0
    for block_count in range(1, total_count, 1 + total_count // 500):
        indices = step_size.draw_block_indices(parameter_count, block_count)
        max_count = max(max_count, min(parameter_count, 256 * indices.size))
        assert max_count <= step_size.count_max_weights(parameter_count, block_count)


@pytest.mark.parametrize("grid_step", [0.5, 0.125])
def test_distance_of_the_weights_equals_the_norm_of_the_update(grid_step):
    generator = np.random.default_rng(0)
    parent = Weights(generator.integers(-(2**20), 2**20, 30_000), 0.5)
    deltas = generator.integers(-100, 100, 512).astype(np.int8)
    update = Update(deltas, grid_step, np.array([3, 70]), delta_scale=3)
    expected = np.linalg.norm(deltas.astype(float)) * 3 * grid_step
    assert measure_distance(parent, apply_update(parent, update)) == pytest.approx(expected)
    check_update(update, 1.001 * expected)
    with pytest.raises(MachineFaultError):
        check_update(update, 0.999 * expected)


def test_default_private_update_of_three_times_its_norm_is_refused(tmp_path, monkeypatch):
    budget, round_change = PrivacyBudget(tmp_path / "budget"), visit.round_change
    monkeypatch.setattr(
        visit, "round_change", lambda change, *rest: round_change(3 * change, *rest)
    )
    with pytest.raises(MachineFaultError, match="the update is refused"):
        run_visit(PrivateTrainer(load_model(MODEL), open_notes(NOTES), budget, False))


@pytest.mark.parametrize("value", [math.nan, math.inf, 0.0])
def test_site_that_loses_its_gradients_fails_before_it_reads_or_pays(tmp_path, monkeypatch, value):
    model, notes, budget = load_model(MODEL), open_notes(NOTES), PrivacyBudget(tmp_path / "budget")
    trainer, backward = PrivateTrainer(model, notes, budget, False), torch.Tensor.backward
    run_visit(trainer)
    status = budget.read_status(SETTINGS.privacy)

    def run_faulty_backward(tensor, gradient=None, **options):
        backward(tensor, torch.full_like(tensor, value), **options)

    monkeypatch.setattr(torch.Tensor, "backward", run_faulty_backward)
    monkeypatch.setattr(notes, "iterate_unit_notes", lambda *_: pytest.fail("a note was read"))
    with pytest.raises(MachineFaultError, match="public text"):
        run_visit(trainer)
    assert budget.read_status(SETTINGS.privacy) == status


@pytest.mark.parametrize("is_faulty", [False, True])
def test_plain_visit_tells_a_faulty_machine_from_diverged_weights(is_faulty):
    model, settings = load_model(MODEL), TrainingSettings(batch_size=2, sequence_length=8)
    weights = create_initial_weights(MODEL, settings)
    if not is_faulty:
        weights, settings = Weights(weights.values + 1, 1e30), replace(settings, learning_rate=1e30)
    notes = open_notes(NotesConfig(synthetic=SyntheticNotesConfig(0, note_count=2000)))
    request = VisitRequest(weights.values, weights.grid_step, settings, 0, 0, math.inf)
    expected = MachineFaultError if is_faulty else NonFiniteGradientError
    factor = math.nan if is_faulty else 1
    with (
        model.factors[0].register_hook(lambda gradient: gradient * factor),
        pytest.raises(expected),
    ):
        PlainTrainer(model, notes).run_visit(request, PassTimer())
