"""A visit adds its update to its parent's weights, and rounds none of them."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from parallax_walk.adapter.codec import decode_weights
from parallax_walk.adapter.export import write_peft_adapter
from parallax_walk.adapter.peft_import import read_peft_adapter
from parallax_walk.adapter.update import Update, apply_update
from parallax_walk.adapter.update_batch import apply_encoded_updates
from parallax_walk.adapter.update_codec import encode_update
from parallax_walk.adapter.weights import Weights, split_tensors
from parallax_walk.engine.visits.early_update import encode_early_update
from parallax_walk.errors import WorkerError
from parallax_walk.notes.dataset import open_notes
from parallax_walk.protocol.records import Visit, Voter, create_genesis_record
from parallax_walk.training.batches import create_step_batches
from parallax_walk.training.defaults import create_default_training
from parallax_walk.training.padding import PassTimer
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.visit import PrivateTrainer
from parallax_walk.training.replay import load_model
from parallax_walk.training.trainer import VisitRequest
from parallax_walk.training.visit import VisitState
from tests.workers.worker_setup import INITIAL_WEIGHTS, MODEL, NOTES, SETTINGS

PRIVATE_SETTINGS = replace(create_default_training(True, 0.05), sequence_length=8)
VISIT = Visit(0, 1, 1, 0.0, None, None)


def compute_update(parent, settings, directory):
    model, notes = load_model(MODEL), open_notes(NOTES)
    if settings.privacy.enabled:
        budget = PrivacyBudget(directory / "budget")
        request = VisitRequest(parent.values, parent.grid_step, settings, 1, 0, math.inf)
        trainer = PrivateTrainer(model, notes, budget, hides_timing=False)
        return trainer.run_visit(request, PassTimer()).update
    state = VisitState(model, parent.values, parent.grid_step, settings, 1)
    for position in range(settings.steps_per_visit):
        state.run_step(create_step_batches(model, notes, settings, position))
    return state.create_update()


def create_parent(grid_step, magnitude):
    generator = np.random.default_rng(0)
    return Weights(generator.integers(-magnitude, magnitude + 1, MODEL.parameter_count), grid_step)


@pytest.mark.parametrize("settings", [SETTINGS, PRIVATE_SETTINGS], ids=["plain", "private"])
@pytest.mark.parametrize(("ratio", "magnitude"), [(0.0013, 300), (0.5, 1), (1.4, 1)])
def test_visit_changes_the_weights_only_by_its_deltas(settings, ratio, magnitude, tmp_path):
    parent = create_parent(settings.peak_grid_step * ratio, magnitude)
    update = compute_update(parent, settings, tmp_path)
    child, diff = encode_update(parent, update)
    change = child.values * child.grid_step - parent.values * parent.grid_step
    assert np.count_nonzero(change) == np.count_nonzero(update.deltas) > 0
    reference = compute_update(INITIAL_WEIGHTS, settings, tmp_path)
    assert np.abs(change[change != 0]).min() == pytest.approx(reference.grid_step, rel=0.051)
    assert len(diff) * 8 < 3 * MODEL.parameter_count
    assert decode_weights(diff, parent) == child


def test_high_rate_keeps_the_random_factor_of_a_new_adapter(tmp_path):
    settings = replace(SETTINGS, learning_rate=0.2, steps_per_visit=1)
    child = apply_update(INITIAL_WEIGHTS, compute_update(INITIAL_WEIGHTS, settings, tmp_path))
    for tensor, view in split_tensors(child.values, MODEL):
        assert view.any() or not tensor.is_down_projection


def test_private_visit_refuses_a_grid_that_cannot_hold_the_weights(tmp_path):
    settings = replace(PRIVATE_SETTINGS, learning_rate=1e-8, grid_ratio=0.01)
    with pytest.raises(WorkerError, match=r"raise training\.learning_rate"):
        compute_update(create_parent(0.01, 100), settings, tmp_path)


@pytest.mark.parametrize("block_indices", [None, np.array([1])])
def test_late_update_keeps_any_finer_grid_of_its_parent(block_indices):
    parent = Weights(np.arange(-256, 256), 2**-16).name_linearly()
    deltas = np.ones(512 if block_indices is None else 256, np.int8)
    early = encode_early_update(Update(deltas, 1.0, block_indices), VISIT, 512)
    early = early.refine_to_grid(parent.grid_step)
    expected = parent.values.astype(int)
    expected[-deltas.size :] += 2**16
    child = early.apply_to_weights(parent)
    assert child.weights == Weights(expected, parent.grid_step)
    assert apply_encoded_updates(parent, [early.diff]) == child.weights
    record = create_genesis_record(b"", parent.weights_hash, (Voter(0, 0),))
    assert early.attach_to_record(record).weights_hash == child.weights_hash


def test_export_of_a_fine_grid_is_imported_exactly(tmp_path):
    values = create_parent(1.0, 3_000_000).values
    write_peft_adapter(tmp_path, Weights(np.where(abs(values) == 1, 2, values), 3e-8), MODEL)
    assert np.array_equal(
        read_peft_adapter(tmp_path, MODEL).values, np.where(abs(values) == 1, 2, values)
    )
