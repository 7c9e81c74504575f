import numpy as np
import pytest

from parallax_walk.adapter import codec
from parallax_walk.adapter.chunk_codec import CHUNK_LENGTH
from parallax_walk.adapter.codec import encode_weights
from parallax_walk.adapter.linear_hash import refine_hash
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


def test_batch_follows_finer_grids_and_replaced_weights():
    generator = np.random.default_rng(1)
    parent = expected = Weights(generator.integers(-50, 50, 1000), 0.5)
    diffs = []
    for grid_step in (0.5, 0.5, 0.25, 0.25, None, 0.5, 0.5):
        if grid_step is None:
            diffs.append(encode_weights(parent, expected))
            expected = parent
        else:
            update = Update(generator.integers(-2, 3, 1000, np.int8), grid_step)
            diffs.append(encode_detached_update(update, 1000))
            expected = apply_update(expected, update)
    assert apply_encoded_updates(parent, diffs) == expected


def test_truncated_update_is_refused():
    diff = encode_detached_update(Update(np.ones(1000, np.int8), 0.5), 1000)
    for size in range(len(diff)):
        with pytest.raises(CorruptDataError):
            apply_encoded_updates(Weights(np.zeros(1000, np.int16), 0.5), [diff[:size]])


@pytest.mark.parametrize("ratio", [1, 2, 3, 8])
def test_hash_on_a_finer_grid_follows_from_the_name(ratio):
    values = np.random.default_rng(ratio).integers(-30_000, 30_000, PARAMETER_COUNT)
    name = Weights(values, 0.75).name_linearly().weights_hash
    expected = Weights(values * ratio, 0.75 / ratio).name_linearly().weights_hash
    assert refine_hash(name, 0.75 / ratio, PARAMETER_COUNT) == expected
    assert refine_hash(name, 1.5, PARAMETER_COUNT) is None
    assert refine_hash(Weights(values, 0.75).weights_hash, 0.75, PARAMETER_COUNT) is None


def test_snapshot_with_a_linear_name_is_verified_chunk_by_chunk(monkeypatch):
    values = np.random.default_rng(2).integers(-50, 50, CHUNK_LENGTH + 10_000)
    base, target = Weights(values), Weights(values + 1).name_linearly()
    delta, base_snapshot = encode_weights(target, base), encode_weights(base, None)
    with pytest.raises(CorruptDataError, match="does not encode"):
        codec.create_snapshot(delta, base_snapshot, base.name_linearly().weights_hash)
    monkeypatch.delattr(codec, "decode_weights")
    snapshot = codec.create_snapshot(delta, base_snapshot, target.weights_hash)
    assert snapshot == encode_weights(target, None)
