"""The correction of an update for what the weights have moved since its ancestor."""

import numpy as np
import pytest

from parallax_walk.adapter.delay_correction import correct_update
from parallax_walk.adapter.update import BLOCK_LENGTH, Update, apply_update, count_block_values
from parallax_walk.adapter.weights import Weights

PARAMETER_COUNT = 40 * BLOCK_LENGTH + 100


def draw_update(seed, block_indices=None, grid_step=0.5):
    count = PARAMETER_COUNT
    if block_indices is not None:
        count = count_block_values(block_indices, PARAMETER_COUNT)
    deltas = np.random.default_rng(seed).integers(-1, 2, count, np.int8)
    return Update(deltas, grid_step, block_indices)


ANCESTOR = Weights(draw_update(0).deltas * 50, 0.5)


@pytest.mark.parametrize("block_indices", [None, np.array([1, 7, 40])])
@pytest.mark.parametrize("grid_step", [0.5, 0.25])
def test_repeated_update_is_cancelled(block_indices, grid_step):
    update = draw_update(1, block_indices, grid_step)
    parent = apply_update(ANCESTOR, update)
    assert not correct_update(update, ANCESTOR, parent, strength=1).deltas.any()


def test_unmoved_blocks_and_opposite_updates_are_unchanged():
    update = draw_update(1)
    parent = apply_update(ANCESTOR, Update(-update.deltas[:BLOCK_LENGTH], 0.5, np.array([0])))
    assert np.array_equal(correct_update(update, ANCESTOR, parent).deltas, update.deltas)


def test_independent_update_keeps_its_direction():
    update = draw_update(1)
    corrected = correct_update(update, ANCESTOR, apply_update(ANCESTOR, draw_update(2)))
    assert corrected.deltas.dtype == np.int8
    assert np.corrcoef(corrected.deltas, update.deltas)[0, 1] > 0.95
