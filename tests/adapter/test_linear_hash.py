"""The linear hash, and updates that are encoded before their parent exists."""

import numpy as np
import pytest

from parallax_walk.adapter.codec import create_snapshot, decode_weights, encode_weights
from parallax_walk.adapter.linear_hash import add_hashes, hash_deltas, is_linear_hash
from parallax_walk.adapter.update import (
    Update,
    apply_update,
    count_block_values,
    count_blocks,
)
from parallax_walk.adapter.update_codec import encode_detached_update
from parallax_walk.adapter.weights import Weights
from parallax_walk.adapter.weights_hash import PAGE_LENGTH
from parallax_walk.engine.weights.cache import decode_and_verify
from parallax_walk.errors import CorruptDataError

COUNTS = (1, 300, PAGE_LENGTH, 70_001)


def draw_weights(count, magnitude=1000):
    values = np.random.default_rng(count).integers(-magnitude, magnitude, count, endpoint=True)
    return Weights(values, 0.5).name_linearly()


def draw_update(count, seed, is_sparse=True, grid_step=0.5):
    random, indices, size = np.random.default_rng(seed), None, count
    if is_sparse:
        indices = np.flatnonzero(random.random(count_blocks(count)) < 0.05)
        size = count_block_values(indices, count)
    return Update(random.integers(-3, 4, size, np.int8), grid_step, indices)


def hash_update(update, count):
    return hash_deltas(update.deltas, update.block_indices, update.grid_step, count)


@pytest.mark.parametrize("count", COUNTS)
@pytest.mark.parametrize("magnitude", [1000, 2**15 - 1, 2**31 - 100])
def test_hash_of_a_result_follows_from_the_hashes_alone(count, magnitude):
    weights = draw_weights(count, magnitude)
    for seed in range(6):
        update = draw_update(count, seed, is_sparse=seed % 3 > 0)
        expected_hash = add_hashes(weights.weights_hash, hash_update(update, count))
        diff = encode_detached_update(update, count)
        result = decode_and_verify(diff, weights, expected_hash).weights
        assert result == apply_update(weights, update)
        assert Weights(result.values, 0.5).name_linearly().weights_hash == expected_hash
        weights = result


def test_hash_does_not_follow_from_another_grid_or_kind():
    weights, update = draw_weights(300), draw_update(300, 0, is_sparse=False)
    finer = draw_update(300, 0, is_sparse=False, grid_step=0.25)
    assert add_hashes(weights.weights_hash, hash_update(finer, 300)) is None
    assert add_hashes(weights.paged_hash, hash_update(update, 300)) is None
    assert not is_linear_hash(weights.paged_hash)


def flip_bit(values):
    values[40_000] ^= 1


def swap_pages(values):
    pages = values[: 2 * PAGE_LENGTH].reshape(2, -1)
    pages[:] = pages[::-1].copy()


def move_unit_to_neighbor(values):
    values[-2:] += np.array([1, -1], values.dtype)


@pytest.mark.parametrize("damage", [flip_bit, swap_pages, move_unit_to_neighbor])
def test_wrong_weight_is_detected_in_a_base_and_in_a_snapshot(damage):
    count = COUNTS[-1]
    weights, update = draw_weights(count), draw_update(count, 0)
    values = weights.values.copy()
    damage(values)
    damaged = Weights(values, 0.5).name_linearly()
    expected_hash = add_hashes(weights.weights_hash, hash_update(update, count))
    with pytest.raises(CorruptDataError, match="do not match"):
        decode_and_verify(encode_detached_update(update, count), damaged, expected_hash)
    with pytest.raises(CorruptDataError, match="do not match"):
        decode_and_verify(encode_weights(damaged, None), None, weights.weights_hash)
    with pytest.raises(CorruptDataError, match="does not encode"):
        create_snapshot(encode_weights(damaged, None), None, weights.weights_hash)


def test_snapshot_carries_the_whole_cryptographic_hash():
    weights = draw_weights(300)
    blob = encode_weights(weights, None)
    assert create_snapshot(blob, None, weights.weights_hash) == blob
    changed_hash = weights.paged_hash[:-1] + bytes([weights.paged_hash[-1] ^ 1])
    with pytest.raises(CorruptDataError, match="checksum"):
        decode_weights(blob.replace(weights.paged_hash, changed_hash), None)


def test_truncated_detached_update_is_refused():
    weights, diff = draw_weights(300), encode_detached_update(draw_update(300, 0, False), 300)
    for size in range(1, len(diff)):
        with pytest.raises(CorruptDataError):
            decode_weights(diff[:size], weights)


def test_hash_of_many_narrow_and_wide_pages_keeps_its_stored_value():
    values = np.arange(70 * PAGE_LENGTH + 300) ** 2 % 2001 - 1000
    values[:: 11 * PAGE_LENGTH] = 2**31 - 1
    expected = "96e393710738e7afd2fa03e0e2e5d27218b09faf4a3e11942413a55e6c696e65"
    assert Weights(values, 0.5).name_linearly().weights_hash.hex() == expected
    assert hash_deltas(values, None, 0.5, values.size).hex() == expected


@pytest.mark.parametrize("magnitude", [7, 8, 9, 17, 127])
@pytest.mark.parametrize("sign", [1, -1])
def test_hash_of_small_deltas_is_exact(magnitude, sign):
    """Equal signs give the largest sums, which float32 holds only up to a magnitude of 8."""
    deltas = sign * np.random.default_rng(0).integers(magnitude - 1, magnitude + 1, 20_000, np.int8)
    assert hash_deltas(deltas, None, 1.0, 20_000) == Weights(deltas).name_linearly().weights_hash
