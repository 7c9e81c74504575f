"""The rate share, the momentum and the overshoot of an early visit under `auto`."""

import math

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from parallax_walk.adapter.update import apply_update, count_blocks, gather_blocks
from parallax_walk.adapter.weights import Weights, create_initial_weights
from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.notes.dataset import open_notes
from parallax_walk.training import momentum
from parallax_walk.training.defaults import create_default_training
from parallax_walk.training.depth_control import Origin
from parallax_walk.training.padding import PassTimer
from parallax_walk.training.privacy import step_size
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.visit import PrivateTrainer
from parallax_walk.training.replay import load_model
from parallax_walk.training.trainer import VisitRequest
from parallax_walk.training.update_limit import check_update, compute_norm_limit
from tests.workers.worker_setup import MODEL

SETTINGS = replace(create_default_training(True, 0.05), sequence_length=8)
COUNT = MODEL.parameter_count
INITIAL = create_initial_weights(MODEL, SETTINGS)
SHIFT = np.random.default_rng(0).integers(-9, 10, COUNT)
MOVED = Weights(INITIAL.values + SHIFT, INITIAL.grid_step)
ORIGIN, AGE = Origin(0, 0, 0.0), 5


def create_request(weights, update_count, settings=SETTINGS, origin=ORIGIN, data_position=1):
    arguments = weights.values, weights.grid_step, settings, update_count + AGE, data_position
    return VisitRequest(*arguments, math.inf, age=AGE, origin=origin)


def plan_rule(lap_length=600, block_indices=None, **fields):
    previous = momentum.create_checkpoint(create_request(INITIAL, 1000))
    request = create_request(MOVED, 1000 + lap_length, **fields)
    return momentum.plan_rule(MODEL, request, previous, block_indices, 256)


def with_sparsity(sparsity):
    return replace(SETTINGS, privacy=replace(SETTINGS.privacy, sparsity=sparsity))


@pytest.mark.parametrize("sparsity", [1, 4])
def test_a_lap_of_visits_repeats_the_momentum_share_of_the_displacement(sparsity):
    indices = np.arange(0, count_blocks(COUNT), sparsity)
    rule = plan_rule(block_indices=indices, settings=with_sparsity(sparsity))
    own_step = torch.ones(rule.displacement.size)
    change = own_step.clone()
    rule.finish_change(change)
    expected = momentum.MOMENTUM * gather_blocks(SHIFT, indices) * INITIAL.grid_step
    assert rule.rate_share == 0.5
    assert (change - own_step).numpy() * 600 / sparsity == pytest.approx(expected, abs=1e-4)


def test_control_level_lowers_the_momentum():
    assert plan_rule(origin=Origin(0, 0, -2.0)).repeated_share == plan_rule().repeated_share / 4


@pytest.mark.parametrize(
    "fields",
    [
        {"origin": replace(ORIGIN, generation=1)},
        {"origin": replace(ORIGIN, rollback_serial=1)},
        {"origin": replace(ORIGIN, genesis_hash=b"other consortium")},
        {"origin": replace(ORIGIN, run_id=7)},
        {"lap_length": -100},
    ],
)
def test_checkpoint_of_another_history_or_a_later_step_is_not_repeated(fields):
    rule, change = plan_rule(**fields), torch.ones(COUNT)
    assert rule.finish_change(change) == 0 and change.eq(1).all()


def test_few_sites_take_the_full_rate_without_momentum():
    rule = plan_rule(lap_length=12)
    assert (rule.rate_share, rule.repeated_share) == (1, 0)


@pytest.mark.parametrize(
    "fields",
    [{"origin": None}, {"settings": replace(SETTINGS, lookahead_depth=8, delay_tolerance=None)}],
)
def test_sequential_visit_and_uncalibrated_fixed_depth_keep_their_step(fields):
    assert plan_rule(**fields) == momentum.VisitRule(step_size.MIN_DAMPING_THRESHOLD, AGE)


def compute_fixed_depth_rule(update_count, lap_length=600, depth_level=0.0):
    """Return the sum of 256 visits' rates in delay tolerances, and the momentum."""
    settings = replace(SETTINGS, lookahead_depth=255)
    previous = momentum.create_checkpoint(create_request(INITIAL, update_count, settings))
    request = create_request(MOVED, update_count + lap_length, settings, Origin(0, 0, depth_level))
    rule = momentum.plan_rule(MODEL, request, previous, None, 256)
    factor = step_size.get_rate_factor(settings, COUNT, request.step, 256, rule.rate_age)
    rate = settings.learning_rate * factor * rule.rate_share
    return 256 * rate / settings.delay_tolerance, rule.repeated_share * lap_length


def test_fixed_depth_divides_the_delay_tolerance_and_adds_momentum_for_its_lower_rate():
    assert compute_fixed_depth_rule(6000) == pytest.approx((1, 0.8))
    assert compute_fixed_depth_rule(0)[0] < 0.45
    # The schedule's rate is then the lower one, as under "auto".
    rate_sum, repeated_share = compute_fixed_depth_rule(200_000)
    assert rate_sum < 0.6 and repeated_share == pytest.approx(momentum.MOMENTUM)


def test_control_loop_does_not_raise_the_rate_of_a_fixed_depth():
    assert compute_fixed_depth_rule(6000, depth_level=-2.0) == pytest.approx((1, 0.2))


def test_oscillation_at_a_high_rate_counts_less():
    def get_unit(update_count):
        request = create_request(MOVED, update_count, data_position=0)
        return momentum.plan_rule(MODEL, request, None, None, 256).overshoot_unit

    assert get_unit(0) / get_unit(10**6) == pytest.approx(3.8, abs=0.1)


def test_first_visit_measures_from_the_initial_weights_and_repeats_nothing():
    rule = momentum.plan_rule(MODEL, create_request(MOVED, 50, data_position=0), None, None, 256)
    assert rule.repeated_share == 0
    assert rule.displacement == pytest.approx(SHIFT * INITIAL.grid_step, abs=1e-6)
    assert (
        momentum.plan_rule(MODEL, create_request(MOVED, 50), None, None, 256).displacement is None
    )


def test_step_against_the_displacement_is_a_positive_overshoot_at_any_rate():
    rule = plan_rule()
    against, smaller, along = (
        rule.finish_change(torch.from_numpy(SHIFT * factor).float()) for factor in (-1, -0.01, 1)
    )
    assert against > 0 and against == pytest.approx(smaller, rel=1e-4) == -along


@pytest.mark.parametrize("sparsity", [1, 4])
def test_restarted_trainer_repeats_the_last_displacement_within_the_norm_limit(tmp_path, sparsity):
    notes = open_notes(NotesConfig(synthetic=SyntheticNotesConfig(seed=1, note_count=20_000)))
    trainer = PrivateTrainer(load_model(MODEL), notes, PrivacyBudget(tmp_path / "budget"), False)
    settings, buffer = with_sparsity(sparsity), INITIAL.values.copy()
    request = create_request(INITIAL, 1000, settings, data_position=0)._replace(values=buffer)
    first = trainer.run_visit(request, PassTimer())
    trainer = PrivateTrainer(load_model(MODEL), notes, PrivacyBudget(tmp_path / "budget"), False)
    # The worker's shared memory is overwritten for each visit.
    buffer[:] = MOVED.values
    request = request._replace(step=request.step + 25, data_position=1)
    second = trainer.run_visit(request, PassTimer())
    # The momentum term is at its limit of half the step, which gives a cosine of 0.45.
    first_cosine, second_cosine = (measure_cosine(result.update) for result in (first, second))
    assert abs(first_cosine) < 0.1 and 0.3 < second_cosine < 0.55
    assert first.visit.overshoot == 0 != second.visit.overshoot
    grid_step = step_size.get_grid_step(settings, COUNT, request.step)
    assert second.update.grid_step * second.update.delta_scale == pytest.approx(grid_step / 2)
    check_update(second.update, compute_norm_limit(settings, COUNT, request.step, 1, AGE))


def measure_cosine(update):
    zeros = Weights(np.zeros(COUNT, np.int16), update.grid_step)
    change = apply_update(zeros, update).values.astype(np.float64)
    indices = update.block_indices
    shift = SHIFT if indices is None else gather_blocks(SHIFT, indices)
    return change @ SHIFT / np.linalg.norm(change) / np.linalg.norm(shift)
