import numpy as np
import pytest

from parallax_walk.adapter.agreement import compute_agreement
from parallax_walk.adapter.chunk_codec import CHUNK_LENGTH
from parallax_walk.adapter.codec import encode_weights
from parallax_walk.adapter.update import BLOCK_LENGTH, Update, count_blocks, gather_blocks
from parallax_walk.adapter.update_codec import decode_deltas, encode_update
from parallax_walk.adapter.weights import Weights


def create_update(generator, signal, sparsity):
    deltas = np.rint(signal + generator.standard_normal(signal.size)).astype(np.int8)
    if sparsity == 1:
        return Update(deltas, 1.0)
    is_selected = generator.random(count_blocks(signal.size)) < 1 / sparsity
    is_selected[-1] = True
    indices = np.flatnonzero(is_selected)
    return Update(gather_blocks(deltas, indices), 1.0, indices)


@pytest.mark.parametrize("sparsities", [(1, 1), (1, 7), (4, 4)])
def test_agreement_is_in_deviations_of_noise(sparsities):
    generator = np.random.default_rng(0)
    signal = 0.3 * generator.standard_normal(100_001)

    def measure_agreement(*factors):
        pairs = zip(factors, sparsities, strict=True)
        return compute_agreement(*(create_update(generator, f * signal, s) for f, s in pairs))

    unrelated = [measure_agreement(0, 0) for _ in range(60)]
    assert abs(np.mean(unrelated)) < 0.4
    assert np.std(unrelated) == pytest.approx(1, abs=0.25)
    assert measure_agreement(1, 1) > 3
    assert measure_agreement(1, -1) < -3


def test_updates_without_a_common_change_have_no_agreement():
    ones = np.ones(BLOCK_LENGTH, np.int8)
    first, second = (Update(ones, 1.0, np.array([index])) for index in (0, 1))
    assert compute_agreement(first, second) is None
    assert compute_agreement(first, Update(0 * ones, 1.0)) is None
    assert compute_agreement(Update(ones[:10], 1.0), Update(ones[:10], 1.0)) is None


@pytest.mark.parametrize("sparsity", [1, 5])
def test_deltas_are_decoded_without_weights(sparsity):
    count = 2 * CHUNK_LENGTH + 300
    update = create_update(np.random.default_rng(0), np.zeros(count), sparsity)
    parent = Weights(np.ones(count, np.int16))
    weights, diff = encode_update(parent, update)
    decoded = decode_deltas(diff, count)
    assert np.array_equal(decoded.deltas, update.deltas)
    assert np.array_equal(gather_blocks(weights.values - 1, decoded.block_indices), update.deltas)
    prefix = decode_deltas(diff, 1)
    assert prefix.deltas.size < update.deltas.size
    assert np.array_equal(prefix.deltas, update.deltas[: prefix.deltas.size])
    assert decode_deltas(encode_weights(weights, parent), count) is None
