"""The gradient of fused attention where all keys share a large component, as in pythia-14m."""

import copy

import pytest
import torch
from transformers import GPTNeoXConfig, GPTNeoXForCausalLM

from parallax_walk.model.attention import scale_queries_first


def compute_gradient(model, positions):
    """Return the gradient of the query projection."""
    tokens = torch.arange(positions.shape[1])[None] % 50
    model(tokens, position_ids=positions, labels=tokens, use_cache=False).loss.backward()
    return model.gpt_neox.layers[0].attention.query_key_value.weight.grad[:32].double()


@pytest.mark.parametrize("note_count", [1, 2])
def test_gradient_with_large_scores_matches_double_precision(note_count):
    torch.manual_seed(0)
    config = GPTNeoXConfig(
        vocab_size=50,
        hidden_size=32,
        intermediate_size=32,
        num_hidden_layers=1,
        num_attention_heads=1,
        initializer_range=0.2,
    )
    model = GPTNeoXForCausalLM(config).eval()
    projection = model.gpt_neox.layers[0].attention.query_key_value
    with torch.no_grad():
        # The last dimension of the query and of the key, which is not rotated.
        projection.weight[[31, 63]], projection.bias[[31, 63]] = 0.0, 500.0
    positions = torch.arange(128 // note_count).repeat(note_count)[None]
    expected = compute_gradient(copy.deepcopy(model).double(), positions)
    scale_queries_first(model)
    assert (compute_gradient(model, positions) - expected).norm() < 0.01 * expected.norm()
