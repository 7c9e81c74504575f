"""Compares the sum of clipped row gradients with one backward pass of PEFT per note."""

import math

import numpy as np
import pytest
import torch

from parallax_walk.adapter.update import count_blocks, gather_blocks
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.adapter_model import AdapterModel, get_max_shared_length
from parallax_walk.model.pinning import pin_model
from parallax_walk.training import memory
from parallax_walk.training.batches import IGNORED_LABEL, Batch, create_batch, encode_note
from parallax_walk.training.privacy import loss, products
from parallax_walk.training.privacy.clipping import FULL_ERROR, ROW_NORM, RowClipper
from parallax_walk.training.privacy.packing import pack_rows
from parallax_walk.training.visit import compute_loss_sum
from tests.model.checkpoints import ARCHITECTURES, save_model
from tests.workers.worker_setup import MODEL

TEXTS = ["cough", "the patient presents with pain", "fever for 3 days", "no acute findings", "ok"]
# OPT flattens rows and tokens, Phi's output layer has a bias, and Granite scales its logits.
OPTIONS = {"opt": {"ffn_dim": 32, "word_embed_proj_dim": 32}, "granite": {"logits_scaling": 4.0}}


EXPERT_ARCHITECTURES = {"qwen2_moe", "qwen3_next", "deepseek_v3", "glm4_moe", "phimoe", "llama4"}
# These carry state from one note of a row to the next.
STATEFUL_ARCHITECTURES = {"bloom", "mamba", "qwen3_next", "qwen3_5"}


def create_model(spec=MODEL):
    model = AdapterModel(spec, WorkerConfig(device="cpu"))
    model.flat_weights.normal_(std=0.1, generator=torch.Generator().manual_seed(0))
    if (bias := model.module.get_output_embeddings().bias) is not None:
        bias.data.normal_(generator=torch.Generator().manual_seed(0))
    return model


def create_spec(directory, architecture, **options):
    path = save_model(directory, architecture, **OPTIONS.get(architecture, {}))
    return pin_model(path, **options).spec


def encode_texts(model, texts):
    length = min(48, get_max_shared_length(model))
    return create_batch(model, [text[:length] for text in texts], length, 0)


def compute_clipped_sum(clipper, model, texts=TEXTS, block_indices=None):
    return clipper.compute_clipped_sum([encode_texts(model, texts)], block_indices)


def compute_gradient(model, batch):
    loss_sum = compute_loss_sum(model, batch)
    parts = torch.autograd.grad(loss_sum, model.factors, materialize_grads=True)
    return torch.cat([part.flatten() for part in parts])


def clip_gradient(clipper, gradient, block_indices=None):
    """Return the contribution of a row with a large error, at the weights of the last sum."""
    clipper.precondition_step(gradient)
    if block_indices is not None:
        gradient = torch.from_numpy(gather_blocks(gradient.numpy(), block_indices))
    return gradient * ROW_NORM / gradient.norm()


def compute_expected_sum(clipper, model, block_indices=None):
    gradients = (compute_gradient(model, encode_texts(model, [text])) for text in TEXTS)
    return sum(clip_gradient(clipper, gradient, block_indices) for gradient in gradients)


def assert_matches_peft(clipper, model, block_indices=None):
    actual = compute_clipped_sum(clipper, model, block_indices=block_indices)
    expected = compute_expected_sum(clipper, model, block_indices)
    torch.testing.assert_close(actual, expected, atol=1e-5, rtol=1e-3)


def assert_packed_row_matches_peft(clipper, model):
    """The notes of one row give the sum of their separate gradients, clipped once."""
    rows = [encode_note(model.tokenizer, text, 10, 0) for text in TEXTS[:3]]
    batch = pack_rows({1: rows}, np.ones((2, 33), np.int64), 10)
    gradient = sum(
        compute_gradient(model, create_batch(model, [text], 10, 0)) for text in TEXTS[:3]
    )
    expected = clip_gradient(clipper, gradient)
    torch.testing.assert_close(clipper.compute_clipped_sum([batch]), expected, atol=1e-5, rtol=1e-3)


@pytest.mark.parametrize("architecture", [*ARCHITECTURES, "opt", "phi", "granite"])
def test_gradients_are_clipped_per_note(tmp_path, monkeypatch, architecture):
    monkeypatch.setitem(loss._VOCABULARY_SLICE_LENGTHS, False, 100)
    model = create_model(create_spec(tmp_path, architecture))
    clipper = RowClipper(model)
    assert clipper.is_vectorized == (architecture not in EXPERT_ARCHITECTURES)
    assert clipper.backpropagator.is_closed_form == (architecture != "granite")
    assert_matches_peft(clipper, model)
    # OPT's attention ignores restarting positions in transformers 5.0, and heeds them later.
    if architecture == "opt" and not clipper.isolates_notes:
        with pytest.raises(AssertionError, match="not close"):
            assert_packed_row_matches_peft(clipper, model)
    else:
        assert clipper.isolates_notes == (architecture not in STATEFUL_ARCHITECTURES)
    if clipper.isolates_notes:
        assert_packed_row_matches_peft(clipper, model)
    monkeypatch.setattr(memory, "get_free_size", lambda _: 0)
    assert_matches_peft(clipper, model)


def test_adapted_output_layer_uses_autograd(tmp_path):
    model = create_model(create_spec(tmp_path, "phi", target_modules=["q_proj", "lm_head"]))
    clipper = RowClipper(model)
    assert not clipper.backpropagator.is_closed_form
    assert_matches_peft(clipper, model)


@pytest.mark.parametrize("routing", ["reordered", "selected"])
def test_layer_that_receives_routed_tokens_takes_one_pass_per_note(routing):
    model = create_model()
    mlp = model.module.model.layers[0].mlp

    def run_expert(hidden):
        tokens = hidden.flatten(0, 1)
        indices = tokens[:, 0].argsort()
        if routing == "selected":
            indices = indices[tokens[indices, 0] > 0]
        output = type(mlp).forward(mlp, tokens[indices])
        return torch.zeros_like(tokens).index_add(0, indices, output).view(hidden.shape)

    mlp.forward = run_expert
    clipper = RowClipper(model)
    assert not clipper.is_vectorized
    assert_matches_peft(clipper, model)


@pytest.mark.parametrize("selection", ["first", "last", "spread"])
def test_clipping_applies_to_the_selected_blocks(tmp_path, selection):
    model = create_model(create_spec(tmp_path, "llama", rank=3))
    assert model.spec.parameter_count % 256
    blocks = np.arange(count_blocks(model.spec.parameter_count), dtype=np.int32)
    selections = {"first": blocks[:1], "last": blocks[-1:], "spread": blocks[1::3]}
    assert_matches_peft(RowClipper(model), model, selections[selection])


@pytest.mark.parametrize(("architecture", "dtype"), [("gpt2", "bfloat16"), ("llama", "nf4")])
def test_low_precision_gradients_match_peft(tmp_path, monkeypatch, architecture, dtype):
    if dtype == "nf4":
        pytest.importorskip("bitsandbytes")
    options = {"hidden_size": 64, "intermediate_size": 64, "head_dim": 16} if dtype == "nf4" else {}
    model = create_model(pin_model(save_model(tmp_path, architecture, **options), dtype=dtype).spec)
    clipper = RowClipper(model)
    expected = compute_expected_sum(clipper, model)
    assert clipper.is_vectorized
    assert (compute_clipped_sum(clipper, model) - expected).norm() < 0.05 * expected.norm()
    monkeypatch.setattr(memory, "get_free_size", lambda _: 0)
    assert (compute_clipped_sum(clipper, model) - expected).norm() < 0.05 * expected.norm()


def test_base_layer_of_another_type_runs_its_own_forward_pass():
    class DoubledLinear(torch.nn.Linear):
        def forward(self, inputs):
            return 2 * super().forward(inputs)

    model = create_model()
    for module in model.module.modules():
        if hasattr(module, "base_layer"):
            module.base_layer.__class__ = DoubledLinear
    assert_matches_peft(RowClipper(model), model)


def test_one_note_changes_the_sum_by_the_clipping_norm():
    model = create_model()
    clipper = RowClipper(model)
    clipped_sum = compute_clipped_sum(clipper, model)
    for index in range(len(TEXTS)):
        neighbor = compute_clipped_sum(clipper, model, TEXTS[:index] + TEXTS[index + 1 :])
        assert (clipped_sum - neighbor).norm() == pytest.approx(ROW_NORM, rel=1e-4)


@pytest.mark.parametrize("target_modules", [["q_proj"], ["q_proj", "lm_head"]])
@pytest.mark.parametrize("error", [0.9, 0.25, 0.001])
def test_length_of_a_row_follows_its_error(tmp_path, target_modules, error):
    model = create_model(create_spec(tmp_path, "phi", target_modules=target_modules))
    batch = Batch(torch.tensor([[5, 6, 7]]), torch.tensor([[IGNORED_LABEL, 7, IGNORED_LABEL]]), 1)
    loss_sum = compute_loss_sum(model, batch).item()
    model.module.get_output_embeddings().bias.data[7] += math.log(
        math.expm1(loss_sum) * (1 - error) / error
    )
    length = RowClipper(model).compute_clipped_sum([batch]).norm().item()
    assert length == pytest.approx(ROW_NORM * min(1, error / FULL_ERROR), rel=0.01)


def test_note_without_labels_contributes_nothing(tmp_path):
    model = create_model(create_spec(tmp_path, "gpt2"))
    clipper = RowClipper(model)
    assert not compute_clipped_sum(clipper, model, [""]).any()
    expected = compute_clipped_sum(clipper, model)
    torch.testing.assert_close(compute_clipped_sum(clipper, model, ["", *TEXTS]), expected)


def test_non_finite_gradients_contribute_nothing():
    model = create_model()
    clipper = RowClipper(model)
    model.flat_weights.fill_(float("nan"))
    assert not compute_clipped_sum(clipper, model).any()


@pytest.mark.skipif(not products._HAS_ONEDNN, reason="this build of torch has no oneDNN")
def test_both_matrix_libraries_give_the_same_sum(monkeypatch):
    model, sums = create_model(), []
    clipper = RowClipper(model)
    for uses_onednn in (False, True):
        monkeypatch.setattr(products, "_USES_ONEDNN", uses_onednn)
        sums.append(compute_clipped_sum(clipper, model))
    torch.testing.assert_close(*sums)
