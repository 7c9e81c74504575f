"""An import of an export is recognized as its original, under each kind of hash."""

import numpy as np
import pytest

from parallax_walk.adapter.export import BASE_MODEL_FILE_NAME, write_peft_adapter
from parallax_walk.adapter.identity import compute_values_hash, list_original_hashes
from parallax_walk.adapter.linear_hash import remove_grid
from parallax_walk.adapter.peft_import import read_peft_adapter
from parallax_walk.adapter.weights import Weights
from parallax_walk.adapter.weights_hash import compute_flat_hash
from parallax_walk.model.spec import create_tiny_model_spec

MODEL = create_tiny_model_spec(0.05)


@pytest.mark.parametrize("magnitude", [60, 2**17])
@pytest.mark.parametrize("grid_step", [0.003, 2**-10])
def test_import_names_its_original_and_no_other_weights(tmp_path, magnitude, grid_step):
    values = np.random.default_rng(0).integers(-magnitude, magnitude, MODEL.parameter_count)
    values[0] = 1
    original = Weights(values, grid_step)
    write_peft_adapter(tmp_path, original, MODEL)
    (tmp_path / BASE_MODEL_FILE_NAME).unlink()
    imported = read_peft_adapter(tmp_path, MODEL)
    assert compute_values_hash(original) == imported.weights_hash
    hashes = set(list_original_hashes(imported, [0.001, grid_step]))
    values[-1] += 1
    for weights, is_original in ((original, True), (Weights(values, grid_step), False)):
        names = {
            weights.paged_hash,
            remove_grid(weights.name_linearly().weights_hash),
            compute_flat_hash(weights.values, grid_step),
        }
        assert hashes & names == (names if is_original else set())
