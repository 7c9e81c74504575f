import numpy as np
import pytest

from parallax_walk.adapter.update import Update, apply_update, count_block_values, count_blocks
from parallax_walk.adapter.update_batch import apply_encoded_updates
from parallax_walk.adapter.update_codec import encode_detached_update
from parallax_walk.adapter.weights import Weights
from parallax_walk.errors import CorruptDataError

PARAMETER_COUNT = 40_000 + 17


@pytest.mark.parametrize("block_share", [0.03, 0.5, 1.0])
@pytest.mark.parametrize("max_delta", [2, 30_000, 2**20])
def test_batch_equals_its_updates_in_sequence(block_share, max_delta):
    generator = np.random.default_rng(max_delta)
    parent = expected = Weights(generator.integers(-32_000, 32_000, PARAMETER_COUNT), 0.5)
    streams = []
    for _ in range(6):
        indices = np.flatnonzero(generator.random(count_blocks(PARAMETER_COUNT)) < block_share)
        deltas = generator.integers(-1, max_delta, count_block_values(indices, PARAMETER_COUNT))
        update = Update(deltas.astype(np.min_scalar_type(-max_delta)), 0.5, indices)
        streams.append(encode_detached_update(update, PARAMETER_COUNT))
        expected = apply_update(expected, update)
    assert apply_encoded_updates(parent, streams).weights_hash == expected.weights_hash


def test_update_on_another_grid_is_refused():
    stream = encode_detached_update(Update(np.ones(1000, np.int8), 0.25), 1000)
    with pytest.raises(CorruptDataError, match="grid"):
        apply_encoded_updates(Weights(np.zeros(1000, np.int16), 0.5), [stream])
