"""What a private visit does to the weights, and what it charges."""

import math
import time

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from parallax_walk.adapter.update import apply_update, count_blocks, gather_blocks
from parallax_walk.adapter.weights import change_grid, create_initial_weights
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import StorageError, WorkerError
from parallax_walk.notes.dataset import NoteDataset, open_notes
from parallax_walk.training.calibration import measure_noise_tolerance
from parallax_walk.training.defaults import create_default_training
from parallax_walk.training.padding import PassTimer
from parallax_walk.training.privacy import step_size
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.step import PrivateSteps
from parallax_walk.training.privacy.visit import PrivateTrainer
from parallax_walk.training.replay import evaluate_loss, load_model
from parallax_walk.training.rounding import round_change
from parallax_walk.training.trainer import VisitRequest, count_planned_steps
from tests.training.test_private_step import ListCorpus
from tests.workers.worker_setup import MODEL

NOTES = NotesConfig(synthetic=SyntheticNotesConfig(seed=1, note_count=20_000))
SETTINGS = replace(create_default_training(True, 0.05), sequence_length=8)
WEIGHTS = create_initial_weights(MODEL, SETTINGS)
# The private defaults that release 0.2.0 signed into its manifests.
RELEASED_SETTINGS = TrainingSettings(
    sequence_length=8,
    grid_ratio=1.0,
    decay_steps=1000,
    final_learning_rate_ratio=0.05,
    privacy=PrivacySettings(noise_multiplier=0.8, expected_batch_size=64, max_sample_rate=0.01),
)


@pytest.fixture
def budget(tmp_path):
    return PrivacyBudget(tmp_path / "budget")


@pytest.fixture
def trainer(budget):
    return PrivateTrainer(load_model(MODEL), open_notes(NOTES), budget, hides_timing=False)


def run_visit(trainer, settings=SETTINGS, weights=WEIGHTS, step=0, limit_s=math.inf):
    deadline = time.monotonic() + limit_s
    request = VisitRequest(weights.values, weights.grid_step, settings, step, 0, deadline)
    return trainer.run_visit(request, PassTimer())


def get_change_size(update):
    """Return the root mean square over all weights of the adapter."""
    return np.linalg.norm(update.deltas) * update.grid_step / math.sqrt(MODEL.parameter_count)


def with_privacy(settings, **fields):
    return replace(settings, privacy=replace(settings.privacy, **fields))


@pytest.mark.parametrize(("depth", "tolerance"), [(3, None), (39, SETTINGS.delay_tolerance)])
def test_step_shrinks_with_its_age_and_survives_rounding(trainer, depth, tolerance):
    settings = replace(SETTINGS, lookahead_depth=depth, delay_tolerance=tolerance)
    settings, sizes = with_privacy(settings, expected_batch_size=256), []
    for age in (0, depth, 12 * depth):
        request = VisitRequest(WEIGHTS.values, WEIGHTS.grid_step, settings, 0, 0, math.inf, age=age)
        sizes.append(get_change_size(trainer.run_visit(request, PassTimer()).update))
    assert 0.2 * sizes[0] < sizes[1] < 0.35 * sizes[0]
    assert 0.3 * sizes[1] < sizes[2] < 0.7 * sizes[1]


@pytest.mark.parametrize("sparsity", [1, 4])
def test_calibrated_defaults_lower_the_loss(trainer, sparsity):
    tolerance = measure_noise_tolerance(load_model(MODEL))
    settings = replace(create_default_training(True, tolerance), sequence_length=8)
    settings = with_privacy(settings, sparsity=sparsity)
    weights = initial = create_initial_weights(MODEL, settings)
    for step in range(12):
        weights = apply_update(weights, run_visit(trainer, settings, weights, step).update)
    initial_loss, loss = (evaluate_loss(w, MODEL, settings, NOTES, 64) for w in (initial, weights))
    assert loss < 0.95 * initial_loss


@pytest.mark.parametrize("steps_per_visit", [1, 3])
def test_sparse_visit_changes_only_its_blocks_by_the_learning_rate(trainer, steps_per_visit):
    settings = with_privacy(replace(SETTINGS, steps_per_visit=steps_per_visit), sparsity=8)
    update = run_visit(trainer, settings, step=1200).update
    assert len(update.block_indices) == round(count_blocks(MODEL.parameter_count) / 8)
    parent = change_grid(WEIGHTS.values, WEIGHTS.grid_step, update.grid_step)
    difference = apply_update(WEIGHTS, update).values - parent
    changed_count = np.count_nonzero(gather_blocks(difference, update.block_indices))
    assert np.count_nonzero(difference) == changed_count
    size = get_change_size(update) / (settings.learning_rate / 4)
    assert 0.75 * steps_per_visit**0.5 < size < 1.25 * steps_per_visit


def test_slow_site_takes_a_smaller_batch_and_step(trainer, monkeypatch):
    monkeypatch.setattr(PrivateSteps, "measure_token_s", lambda _, length, count: 100 / length)
    update, _, contribution = run_visit(trainer, limit_s=3000)
    assert contribution.is_limited_by_speed and "too slow" in contribution.describe_steps()
    assert 9 < contribution.expected_batch_size <= 18
    assert contribution.step_scale < 0.3
    expected = contribution.step_scale * SETTINGS.learning_rate
    assert get_change_size(update) == pytest.approx(expected, rel=0.2)


@pytest.mark.parametrize(
    ("row_s", "min_size", "max_size"), [(0.001, 510, 512), (0.011, 350, 455), (0.04, 255, 256)]
)
def test_batch_above_the_base_fits_the_target_time(trainer, monkeypatch, row_s, min_size, max_size):
    monkeypatch.setattr(PrivateSteps, "measure_token_s", lambda _, length, count: row_s / length)
    contribution = run_visit(trainer, limit_s=30).contribution
    assert min_size <= contribution.expected_batch_size <= max_size
    assert contribution.step_scale == 1 and not contribution.is_limited_by_speed
    step_s = contribution.token_count * row_s / SETTINGS.sequence_length
    assert step_s <= SETTINGS.privacy.target_step_s or max_size == 256


@pytest.mark.parametrize(("max_note_count", "expected"), [(1, 1), (8, 1.5)])
def test_small_site_fills_its_step_with_further_notes(budget, max_note_count, expected):
    notes = NoteDataset(ListCorpus(["cough and fever"] * 6000, notes_per_unit=6))
    trainer = PrivateTrainer(load_model(MODEL), notes, budget, hides_timing=False)
    settings = with_privacy(
        replace(SETTINGS, sequence_length=32), max_notes_per_unit=max_note_count
    )
    contribution = run_visit(trainer, settings).contribution
    assert contribution.expected_batch_size < 200
    assert contribution.note_count == pytest.approx(expected, rel=0.25)
    signal = contribution.expected_batch_size / contribution.noise_multiplier
    scale = step_size.get_step_scale(settings, signal * contribution.note_count**0.5)
    assert contribution.step_scale == pytest.approx(scale)


def test_released_settings_take_smaller_steps_with_their_own_noise(trainer):
    update, visit, contribution = run_visit(trainer, RELEASED_SETTINGS)
    assert (visit.step_count, contribution.noise_multiplier) == (4, 0.8)
    assert contribution.step_scale <= 0.5
    assert get_change_size(update) < 2 * RELEASED_SETTINGS.learning_rate


def test_every_step_is_charged_before_the_visit_returns(trainer, budget):
    settings = replace(SETTINGS, steps_per_visit=3)
    trainer.prepare_visit(settings, 0, math.inf)
    survey_cost = budget.get_spent_cost("training", settings.privacy)
    contribution = run_visit(trainer, settings).contribution
    accountant = create_filter(settings.privacy.epsilon, settings.privacy.delta)
    sample_rate = contribution.expected_batch_size / NOTES.synthetic.note_count
    expected = survey_cost + 3 * accountant.compute_cost(sample_rate, contribution.noise_multiplier)
    assert budget.get_spent_cost("training", settings.privacy) == pytest.approx(expected)
    assert contribution.spent_share == pytest.approx(expected / accountant.limit)


def test_step_that_would_be_killed_is_not_charged(trainer, budget, monkeypatch):
    monkeypatch.setattr(PrivateSteps, "measure_token_s", lambda _, length, count: 100 / length)
    trainer.prepare_visit(SETTINGS, 0, 30)
    expected = budget.get_spent_cost("training", SETTINGS.privacy)
    with pytest.raises(WorkerError, match="visit_deadline_s"):
        run_visit(trainer, limit_s=30)
    assert budget.get_spent_cost("training", SETTINGS.privacy) == expected


def test_ledger_shows_two_digits_of_the_unit_count_and_no_note_count():
    settings = replace(SETTINGS, steps_per_visit=4000, reference_note_count=4000)
    for unit_count, notes_per_patient in ((4312, 1), (4399, 3)):
        corpus = ListCorpus(["a"] * unit_count * notes_per_patient, None, notes_per_patient)
        assert count_planned_steps(settings, NoteDataset(corpus)) == 4300


def test_failed_charge_releases_no_update(trainer, tmp_path):
    trainer.prepare_visit(SETTINGS, 0, math.inf)
    (tmp_path / "budget").write_text("not a database")
    with pytest.raises(StorageError):
        run_visit(trainer)


@pytest.mark.parametrize("grid_step", [0.5, 1.0, 5.0])
def test_rounding_keeps_the_step_on_fine_and_coarse_grids(grid_step):
    torch.manual_seed(0)
    change = torch.randn(100_000).clamp_(-1.5, 1.5)
    rounded = torch.from_numpy(round_change(change.clone(), grid_step, None).deltas) * grid_step
    assert rounded.dot(change) / change.dot(change) == pytest.approx(1, abs=0.2)


def test_grid_changes_rarely_and_only_by_halving():
    grids = [step_size.get_grid_step(SETTINGS, 10**5, int(1.1**power)) for power in range(153)]
    distinct = sorted(set(grids), reverse=True)
    assert grids == sorted(grids, reverse=True)
    assert distinct == [distinct[0] / 2**index for index in range(8)]


@pytest.mark.parametrize(
    ("parameter_count", "expected"), [(98_304, 1), (4 * 10**6, 7), (10**9, 16)]
)
def test_sparsity_follows_the_adapter_size(parameter_count, expected):
    assert step_size.get_sparsity(SETTINGS, parameter_count) == expected
