import numpy as np
import pytest
import torch
from msgspec.structs import replace

from parallax_walk.adapter.weights import Weights, split_tensors
from parallax_walk.errors import WorkerError
from parallax_walk.model.tokenizer import ByteTokenizer
from parallax_walk.notes.dataset import open_notes
from parallax_walk.training.batches import create_batch, create_step_batches, select_window
from parallax_walk.training.optimizer import GramOptimizer
from parallax_walk.training.replay import load_model, replay_visit
from parallax_walk.training.rounding import round_update
from parallax_walk.training.visit import VisitState, compute_gradients, compute_loss_sum
from parallax_walk.workers.channel import describe_exception
from tests.workers.worker_setup import INITIAL_WEIGHTS, MODEL, NOTES, SETTINGS


def test_every_factor_is_updated():
    weights = replay_visit(INITIAL_WEIGHTS, MODEL, SETTINGS, NOTES, 0, 0, 4)
    for tensor, view in split_tensors(weights.values - INITIAL_WEIGHTS.values, MODEL):
        assert view.any(), tensor.name


def test_small_learning_rate_refines_the_grid_beyond_int16():
    parent = replay_visit(INITIAL_WEIGHTS, MODEL, SETTINGS, NOTES, 0, 0, 4)
    settings = replace(SETTINGS, learning_rate=SETTINGS.learning_rate / 8192)
    weights = replay_visit(parent, MODEL, settings, NOTES, 1, 4, 4)
    difference = weights.values - parent.values.astype(np.int32) * 8192
    assert weights.values.dtype == np.int32
    assert np.count_nonzero(difference) / difference.size > 0.05 and np.abs(difference).max() < 20
    child = replay_visit(weights, MODEL, SETTINGS, NOTES, 2, 8, 4)
    assert child.grid_step == weights.grid_step
    assert not ((child.values - weights.values) % 8192).any()


def test_gram_step_is_the_whitened_gradient_with_normalized_columns():
    model = load_model(MODEL)
    model.flat_weights.zero_()
    torch.manual_seed(0)
    for index, factor in enumerate(model.factors):
        factor.grad = torch.randn_like(factor) * 10.0 ** (index % 9 - 6)
    gradients = [factor.grad.clone() for factor in model.factors]
    GramOptimizer(model, 0.1).apply_gradients()
    for tensor, factor, gradient in zip(MODEL.tensors, model.factors, gradients, strict=True):
        left, _, right = torch.linalg.svd(gradient, full_matrices=False)
        direction = torch.nn.functional.normalize(left @ right, dim=1 - tensor.is_down_projection)
        expected = -0.1 * MODEL.rank**0.5 * direction
        torch.testing.assert_close(factor.data, expected, atol=1e-3, rtol=2e-2)


@pytest.mark.parametrize("deviation", [0.1, 0.4, 3.0])
def test_rounding_keeps_the_length_of_small_and_large_updates(deviation):
    torch.manual_seed(0)
    parent = torch.randint(-500, 500, (300_000,), dtype=torch.int16)
    update = torch.randn(len(parent)) * deviation
    rounded = torch.from_numpy(round_update(parent + update, 1.0, parent.numpy(), 10)).float()
    assert rounded.dot(update) / update.dot(update) == pytest.approx(1, abs=0.15)
    assert (rounded - update).abs().quantile(0.999) < 1


def test_rounding_leaves_unchanged_weights_alone():
    parent = torch.arange(-5000, 5000, dtype=torch.int16)
    assert not round_update(parent * 0.003, 0.003, parent.numpy(), 1).any()


def test_gradient_accumulation_equals_a_larger_batch():
    model, notes = load_model(MODEL), open_notes(NOTES)
    model.load_values(INITIAL_WEIGHTS.values + 1, INITIAL_WEIGHTS.grid_step)
    gradients = []
    for batch_size, count in ((6, 1), (2, 3)):
        settings = replace(
            SETTINGS, batch_size=batch_size, gradient_accumulation_steps=count, sequence_length=200
        )
        compute_gradients(model, create_step_batches(model, notes, settings, 5))
        gradients.append(torch.cat([factor.grad.flatten() for factor in model.factors]))
    torch.testing.assert_close(*gradients)


def test_padding_does_not_change_the_loss():
    model = load_model(MODEL)
    model.load_values(INITIAL_WEIGHTS.values + 1, INITIAL_WEIGHTS.grid_step)
    texts = ["", "x", "A much longer note."]
    losses = [compute_loss_sum(model, create_batch(model, [text], 48, 0)) for text in texts]
    torch.testing.assert_close(
        compute_loss_sum(model, create_batch(model, texts, 48, 0)), sum(losses)
    )


def test_windows_cover_every_part_of_a_long_note():
    tokenizer = ByteTokenizer()
    words = [f"w{index:03}" for index in range(600)]
    windows = [select_window(tokenizer, " ".join(words), 40, position) for position in range(3000)]
    assert {len(window) for window in windows} == {41}
    text = "|".join(map(tokenizer.decode_tokens, windows))
    assert all(word[:2] in text and (word[:3] in text or word[2:] in text) for word in words)
    assert sum(word in text for word in words) > 590
    assert {256, 257} <= {token for window in windows for token in window}


@pytest.mark.parametrize("change", [1.0, float("nan"), float("inf")])
def test_oversized_or_non_finite_update_is_refused(change):
    model, weights = load_model(MODEL), Weights(INITIAL_WEIGHTS.values, INITIAL_WEIGHTS.grid_step)
    state = VisitState(model, weights.values, weights.grid_step, SETTINGS, 0)
    state.run_step(create_step_batches(model, open_notes(NOTES), SETTINGS, 0))
    model.flat_weights[:100] += change
    with pytest.raises(WorkerError, match="refused"):
        state.create_update()


def test_library_errors_are_reported_without_their_text():
    with pytest.raises(ValueError) as raised:
        int("patient MARKER")
    description = describe_exception(raised.value)
    assert "ValueError" in description and "MARKER" not in description
    with pytest.raises(RuntimeError) as raised:
        torch.empty(2**60, dtype=torch.uint8)
    assert "out of memory" in describe_exception(raised.value)
