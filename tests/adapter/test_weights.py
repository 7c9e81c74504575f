import tracemalloc

import msgspec
import numpy as np
import pytest

from parallax_walk.adapter.weights import Weights, create_initial_weights, split_tensors
from parallax_walk.adapter.weights_hash import PAGE_LENGTH
from parallax_walk.config.model import TrainingSettings
from parallax_walk.errors import ConfigurationError, CorruptDataError
from parallax_walk.model.spec import create_tiny_model_spec


def test_hash_depends_on_values_and_grid_but_not_on_input_type():
    weights = Weights([1, -2, 3], 0.5)
    assert Weights(np.array([1, -2, 3], ">i4"), 0.5).weights_hash == weights.weights_hash
    assert Weights([1, -2, 3], 0.25).weights_hash != weights.weights_hash
    assert Weights([1, -2, 4], 0.5).weights_hash != weights.weights_hash


def test_values_are_read_only_and_widen_instead_of_overflowing():
    assert Weights([32767, -32768]).nbytes == 4
    wide = Weights([32768, 0])
    assert wide.values.tolist() == [32768, 0]
    with pytest.raises(ValueError, match="read-only"):
        wide.values[0] = 1


@pytest.mark.parametrize(
    ("values", "grid_step"),
    [([], 1), ([0.5], 1), ([[1]], 1), ([2**31], 1), ([1], 0), ([1], float("nan"))],
)
def test_invalid_weights_are_refused(values, grid_step):
    with pytest.raises(CorruptDataError):
        Weights(values, grid_step)


def test_initial_weights_are_pinned_across_releases():
    model = create_tiny_model_spec(0.05)
    settings = TrainingSettings(steps_per_visit=4, learning_rate=1e-3, grid_ratio=2.0)
    weights = create_initial_weights(model, settings)
    assert weights.weights_hash.hex()[:16] == "35bff83ab917e5c5"
    flat_hash_prefix = bytes.fromhex("939a015772344a47")
    assert weights.match_hash(flat_hash_prefix).weights_hash.startswith(flat_hash_prefix)
    assert weights.match_hash(bytes(8)) is None
    assert create_initial_weights(msgspec.structs.replace(model, seed=1), settings) != weights


def test_initial_down_projections_are_nonzero_on_a_coarse_grid():
    model = create_tiny_model_spec(0.05)
    weights = create_initial_weights(model, TrainingSettings(learning_rate=1.0))
    for tensor, view in split_tensors(weights.values, model):
        assert view.any() == tensor.is_down_projection


def test_tiny_adapter_size_is_within_a_tenth():
    for adapter_mb in np.geomspace(0.02, 2048, 300).clip(0.02, 2048):
        model = create_tiny_model_spec(adapter_mb)
        assert model.parameter_count * 4e-6 == pytest.approx(adapter_mb, rel=0.1)


def test_schedule_warms_up_and_decays_in_few_levels():
    settings = TrainingSettings(warmup_steps=100, decay_steps=10_000)
    factors = [settings.get_schedule_factor(step) for step in range(12_000)]
    assert factors[:100] == sorted(factors[:100])
    assert factors[100:] == sorted(factors[100:], reverse=True)
    assert (factors[100], factors[-1]) == (1, pytest.approx(0.1, rel=0.1))
    assert len(set(factors)) < 30


def test_site_weight_is_capped():
    settings = TrainingSettings(steps_per_visit=8, reference_note_count=1000, max_site_weight=2)
    step_counts = [settings.get_planned_step_count(count) for count in (1, 1000, 1500, 10**6)]
    assert step_counts == [4, 8, 12, 16]
    assert TrainingSettings(steps_per_visit=8).get_planned_step_count(10**6) == 8


@pytest.mark.parametrize("value", [0, -1, float("nan"), float("inf")])
def test_invalid_learning_rate_is_named(value):
    with pytest.raises(ConfigurationError, match=r"training\.learning_rate"):
        TrainingSettings(learning_rate=value)


def test_few_wide_pages_do_not_keep_an_int32_copy_of_the_others():
    tracemalloc.start()
    try:
        values = np.ones(100 * PAGE_LENGTH, np.int32)
        values[3 * PAGE_LENGTH] = -40_000
        weights = Weights(values)
        del values
        size, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert size < 2.2 * weights.parameter_count
    assert weights.dtype == np.int32 and weights.magnitude_bound == 40_000
    assert weights.values.sum() == weights.parameter_count - 40_001
    assert not any(page.flags.writeable for page in weights.pages)
