import os

import numpy as np

from parallax_walk.adapter.update import Update, apply_update, count_block_values
from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.spec import create_tiny_model_spec
from parallax_walk.training.loading import load_pages
from parallax_walk.training.privacy.step_size import draw_block_indices
from parallax_walk.workers.weight_buffer import WeightBuffer, decode_indices


def test_loading_the_changed_pages_equals_loading_all_weights():
    spec = create_tiny_model_spec(1.1)
    model, count = AdapterModel(spec, WorkerConfig(device="cpu")), spec.parameter_count
    weights = create_initial_weights(spec, TrainingSettings())
    with os.fdopen(os.memfd_create("weights")) as file:
        buffer = WeightBuffer(file.fileno(), count)
    assert buffer.write_weights(weights).changed_pages is None
    model.load_values(buffer.get_values(2), weights.grid_step)
    for indices in (np.array([0, 70]), np.array([71, (count - 1) // 256])):
        deltas = np.full(count_block_values(indices, count), 3, np.int8)
        weights = apply_update(weights, Update(deltas, weights.grid_step, indices))
    shared = buffer.copy_pages(weights, buffer.find_changed_pages(weights))
    assert buffer.find_changed_pages(weights).size == 0
    page_indices = decode_indices(shared.changed_pages)
    assert page_indices.tolist() == [0, 2, len(weights.pages) - 1]
    load_pages(model, buffer.get_values(2), weights.grid_step, page_indices)
    actual = model.flat_weights.clone()
    model.load_values(weights.values, weights.grid_step)
    assert actual.equal(model.flat_weights)


def test_a_large_sparse_visit_changes_whole_pages():
    indices = draw_block_indices(42_000_000, 10_240)
    assert indices.size > 10_200
    assert np.unique(indices // 32).size == 320
