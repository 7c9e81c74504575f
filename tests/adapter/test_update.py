import numpy as np
import pytest

from parallax_walk.adapter.update import (
    BLOCK_LENGTH,
    Update,
    apply_update,
    count_block_values,
    count_blocks,
)
from parallax_walk.adapter.weights import Weights
from parallax_walk.adapter.weights_hash import PAGE_LENGTH
from parallax_walk.errors import CorruptDataError


@pytest.mark.parametrize("size", [1, 255, 256, 257, 1000, 4096])
@pytest.mark.parametrize("share", [0, 0.4, 1])
def test_a_sparse_update_changes_only_its_blocks(size, share):
    random = np.random.default_rng(size)
    parent = Weights(random.integers(-100, 100, size), 0.5)
    is_selected = random.random(count_blocks(size)) < share
    indices = np.flatnonzero(is_selected)
    deltas = random.integers(-3, 4, count_block_values(indices, size), dtype=np.int8)
    expected = parent.values.copy()
    expected[is_selected.repeat(BLOCK_LENGTH)[:size]] += deltas
    assert apply_update(parent, Update(deltas, 0.5, indices)) == Weights(expected, 0.5)


@pytest.mark.parametrize("indices", [None, np.array([0])])
def test_a_sum_beyond_int16_widens_the_weights(indices):
    update = Update(np.array([1, -1], np.int8), 1.0, indices)
    assert apply_update(Weights([32767, -32768]), update) == Weights([32768, -32769])


def test_the_parent_moves_to_the_grid_of_the_update():
    update = Update(np.array([1, 0], np.int8), 0.5)
    assert apply_update(Weights([3, -4], 1.0), update) == Weights([7, -8], 0.5)


@pytest.mark.parametrize(
    "update", [Update(np.ones(3, int), 1.0), Update(np.ones(2, int), 1.0, np.array([1]))]
)
def test_an_update_of_another_size_is_refused(update):
    with pytest.raises(CorruptDataError):
        apply_update(Weights([1, 2]), update)


def test_a_chain_of_sparse_updates_has_the_hash_of_its_values():
    random = np.random.default_rng(0)
    size = 70 * PAGE_LENGTH + 300
    expected = random.integers(-100, 100, size)
    weights = Weights(expected, 0.5)
    for magnitude in (2, 40_000, 2):
        is_selected = random.random(count_blocks(size)) < 0.02
        is_selected[-1] = True
        indices = np.flatnonzero(is_selected)
        deltas = random.integers(-magnitude, magnitude, count_block_values(indices, size))
        # The second update undoes the first, so that widened pages become narrow again.
        for sign in (1, -1, 1 if magnitude == 2 else 0):
            weights = apply_update(weights, Update(sign * deltas, 0.5, indices))
            expected[is_selected.repeat(BLOCK_LENGTH)[:size]] += sign * deltas
            reference = Weights(expected, 0.5)
            assert weights.weights_hash == reference.weights_hash
            assert weights.dtype == weights.values.dtype == reference.values.dtype
            assert np.array_equal(weights.values, expected)


def test_a_sparse_update_shares_the_other_pages_with_its_parent():
    parent = Weights(np.zeros(4 * PAGE_LENGTH, np.int16))
    update = Update(np.ones(BLOCK_LENGTH, np.int8), 1.0, np.array([PAGE_LENGTH // BLOCK_LENGTH]))
    child = apply_update(parent, update)
    is_shared = [new is old for new, old in zip(child.pages, parent.pages, strict=True)]
    assert is_shared == [True, False, True, True]
    assert child.changed_share == 1 / 4
    assert not parent.values.any()
