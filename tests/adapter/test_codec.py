import contextlib
import tracemalloc

import msgspec
import numpy as np
import pytest

from parallax_walk.adapter.chunk_codec import CHUNK_LENGTH
from parallax_walk.adapter.codec import (
    create_snapshot,
    decode_weights,
    encode_weights,
    round_weights,
)
from parallax_walk.adapter.update import Update, apply_update, count_block_values, count_blocks
from parallax_walk.adapter.update_codec import UpdateDecoder, encode_update
from parallax_walk.adapter.weights import Weights
from parallax_walk.adapter.weights_hash import PAGE_LENGTH
from parallax_walk.errors import CorruptDataError


def verify_snapshot(blob, weights_hash):
    assert create_snapshot(blob, None, weights_hash) == blob


def create_versions(size, deviation, seed=0):
    random = np.random.default_rng(seed)
    base = random.integers(-300, 300, size)
    difference = np.rint(random.normal(0, deviation, size)).astype(np.int64)
    return Weights(base, 0.01), Weights(base + difference, 0.01), difference


@pytest.mark.parametrize("size", [1, 16, 63, 64, 65, 321, 5003, 1_000_003])
def test_round_trip_is_lossless_at_every_magnitude(size):
    for deviation in (0, 0.1, 0.3, 0.6, 1, 3, 30, 3000, 1e7):
        base, target, _ = create_versions(size, deviation)
        for reference in (base, None):
            decoded = decode_weights(encode_weights(target, reference), reference)
            assert np.array_equal(decoded.values, target.values)
            assert decoded.weights_hash == target.weights_hash


def test_round_trip_survives_extreme_values_and_other_grids():
    random = np.random.default_rng(1)
    extremes = [[-(2**15), 2**15 - 1, 0], [-(2**31), 2**31 - 1, 0], [0, 0, 1]]
    for _ in range(200):
        base, target = (
            Weights(
                random.choice(extremes[random.integers(3)], 700, p=[0.003, 0.003, 0.994]),
                random.choice([1e-300, 0.01, 0.01, 0.013, 1e300]),
            )
            for _ in range(2)
        )
        assert decode_weights(encode_weights(target, base), base) == target


@pytest.mark.parametrize("deviation", [0.2, 0.25, 0.3, 0.4, 0.6, 1, 3, 20])
def test_diff_size_is_close_to_the_entropy(deviation):
    base, target, difference = create_versions(500_000, deviation)
    shares = np.unique(difference, return_counts=True)[1] / difference.size
    bits = 8 * len(encode_weights(target, base)) / difference.size
    assert bits < -(shares * np.log2(shares)).sum() + 0.15


def test_refining_the_grid_adds_no_bits():
    base, _, _ = create_versions(100_000, 0)
    refined = Weights(base.values * 2, base.grid_step / 2)
    assert len(encode_weights(refined, base)) < 200


def test_wrong_base_is_refused():
    base, target, _ = create_versions(1000, 1)
    blob = encode_weights(target, base)
    for wrong_base in (None, target, Weights([1, 2, 3])):
        with pytest.raises(CorruptDataError):
            decode_weights(blob, wrong_base)


@pytest.mark.parametrize("deviation", [0.35, 1, 3000])
def test_damaged_blob_never_decodes_to_other_weights(deviation):
    base, target, _ = create_versions(2000, deviation)
    blob = encode_weights(target, base)
    for length in range(len(blob)):
        with pytest.raises(CorruptDataError):
            decode_weights(blob[:length], base)
    random = np.random.default_rng(2)
    for _ in range(2000):
        damaged = bytearray(blob)
        damaged[random.integers(random.choice([60, len(blob)]))] = random.integers(256)
        with contextlib.suppress(CorruptDataError):
            assert decode_weights(bytes(damaged), base) == target


def test_small_blob_cannot_claim_a_large_array():
    zeros = Weights(np.zeros(20_000_000, np.int16))
    blob = encode_weights(zeros, None)
    assert decode_weights(blob, None) == zeros
    without_padding = blob[:1] + msgspec.msgpack.encode(msgspec.msgpack.decode(blob[1:])[:-1])
    with pytest.raises(CorruptDataError, match="cannot hold 20000000 weights"):
        decode_weights(without_padding, None)


def test_temporary_memory_is_a_fraction_of_the_weights():
    base = Weights(np.zeros(30_000_000, np.int16))
    target = Weights(np.random.default_rng(3).integers(-1, 2, base.values.size, np.int16))
    tracemalloc.start()
    try:
        decode_weights(encode_weights(target, base), base)
        peak_size = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_size < 1.4 * target.nbytes


@pytest.mark.parametrize("size", [1, 5003, 1_000_003])
@pytest.mark.parametrize("deviation", [1, 1e7])
def test_verify_snapshot_accepts_only_the_snapshot_of_its_hash(size, deviation):
    base, target, _ = create_versions(size, deviation, seed=1)
    snapshot = encode_weights(target, None)
    verify_snapshot(snapshot, target.weights_hash)
    with pytest.raises(CorruptDataError):
        verify_snapshot(snapshot, target.weights_hash[:-1] + bytes([target.weights_hash[-1] ^ 1]))
    for blob in (encode_weights(target, base), snapshot[:-1], b""):
        with pytest.raises(CorruptDataError):
            verify_snapshot(blob, target.weights_hash)


def test_snapshot_that_passes_verification_decodes_to_the_same_weights():
    _, target, _ = create_versions(300, 1)
    snapshot = encode_weights(target, None)
    rejected_count = 0
    for index in range(len(snapshot)):
        damaged = bytearray(snapshot)
        damaged[index] ^= 1 << index % 8
        try:
            verify_snapshot(bytes(damaged), target.weights_hash)
        except CorruptDataError:
            rejected_count += 1
        else:
            assert decode_weights(bytes(damaged), None) == target
    assert rejected_count > 0.9 * len(snapshot)


def test_verify_snapshot_does_not_allocate_the_weights():
    _, target, _ = create_versions(8_000_000, 1)
    snapshot = encode_weights(target, None)
    tracemalloc.start()
    try:
        verify_snapshot(snapshot, target.weights_hash)
        assert tracemalloc.get_traced_memory()[1] < target.nbytes / 3
    finally:
        tracemalloc.stop()


def create_update(size, share, deviation, dtype=np.int64, grid_step=0.01):
    random = np.random.default_rng(size)
    indices = None if share is None else np.flatnonzero(random.random(count_blocks(size)) < share)
    count = size if indices is None else count_block_values(indices, size)
    return Update(np.rint(random.normal(0, deviation, count)).astype(dtype), grid_step, indices)


@pytest.mark.parametrize("size", [1, 300, 5003, 1_000_003])
@pytest.mark.parametrize("share", [None, 0, 0.2, 1])
def test_encoded_update_decodes_to_the_applied_update(size, share):
    base, _, _ = create_versions(size, 0)
    for deviation, dtype in ((0.4, np.int8), (1, np.int8), (25, np.int8), (3e4, np.int32)):
        for grid_step in (0.01, 0.013):
            update = create_update(size, share, deviation, dtype, grid_step)
            target = apply_update(base, update)
            decoded = decode_weights(encode_update(base, update)[1], base)
            assert decoded == target
            assert decoded.weights_hash == Weights(decoded.values, grid_step).weights_hash


def test_sparse_diff_size_is_proportional_to_its_blocks():
    base, _, _ = create_versions(2_000_000, 0)
    sizes = [
        len(encode_update(base, update)[1])
        for update in (create_update(base.values.size, share, 1) for share in (None, 1 / 16))
    ]
    assert sizes[1] < sizes[0] / 14


def test_damaged_sparse_diff_never_decodes_to_other_weights():
    base, _, _ = create_versions(3000, 0)
    update = create_update(3000, 0.3, 1)
    target = apply_update(base, update)
    blob = encode_update(base, update)[1]
    for index in range(8 * len(blob)):
        damaged = bytearray(blob)
        damaged[index // 8] ^= 1 << index % 8
        with contextlib.suppress(CorruptDataError):
            assert decode_weights(bytes(damaged), base) == target


@pytest.mark.parametrize("deviation", [3, 1e6])
@pytest.mark.parametrize("grid_step", [0.01, 0.007])
def test_a_diff_and_the_snapshot_of_its_base_give_the_snapshot(deviation, grid_step):
    base, target, _ = create_versions(1_000_003, deviation)
    target = Weights(target.values, grid_step)
    for old, new in ((base, target), (target, base)):
        diff, snapshot = encode_weights(new, old), encode_weights(new, None)
        assert create_snapshot(diff, encode_weights(old, None), new.weights_hash) == snapshot
        for wrong_base in (None, snapshot, diff, encode_weights(Weights([1]), None)):
            with pytest.raises(CorruptDataError):
                create_snapshot(diff, wrong_base, new.weights_hash)


@pytest.mark.parametrize("share", [None, 0.2])
@pytest.mark.parametrize("piece_size", [3, 4096])
def test_update_decodes_from_pieces_of_any_size(share, piece_size):
    base, _, _ = create_versions(500_000, 0)
    update = create_update(base.values.size, share, 0.2, np.int8)
    blob, decoder = encode_update(base, update)[1], UpdateDecoder(base)
    for start in range(0, len(blob), piece_size):
        with pytest.raises(CorruptDataError, match="trailer"):
            decoder.get_result()
        assert decoder.missing_size <= len(blob) - start
        decoder.feed_bytes(blob[start : start + piece_size])
    assert decoder.get_result() == apply_update(base, update)


@pytest.mark.parametrize("magnitude", [40, 2**15 - 1, 2**20])
@pytest.mark.parametrize("base_multiple", [1, 5, 9])
def test_rounded_weights_decode_from_any_base_or_its_snapshot(magnitude, base_multiple):
    generator = np.random.default_rng(magnitude)
    values = generator.integers(-magnitude, magnitude + 1, CHUNK_LENGTH + 77)
    base = round_weights(Weights(values // 2, 2.0), base_multiple)
    exact = Weights(values + generator.integers(-12, 1, values.size) * np.sign(values))
    rounded = round_weights(exact, 9)
    assert not (rounded.values % 9).any()
    assert np.abs(rounded.values.astype(int) - exact.values).max() == 4
    delta = encode_weights(rounded, base, 9)
    assert len(delta) < 0.7 * len(encode_weights(exact, base))
    for source in (base, encode_weights(base, None, base_multiple)):
        assert decode_weights(delta, source) == rounded
    assert decode_weights(encode_weights(rounded, None, 9), None) == rounded
    with pytest.raises(CorruptDataError, match="checksum"):
        decode_weights(delta, Weights(values // 2 + 9, 2.0))


@pytest.mark.parametrize("edge", [-(2**15) - 1, -(2**15), 2**15 - 1, 2**15])
def test_wide_weights_have_the_same_pages_whole_and_by_chunks(edge):
    values = np.zeros(CHUNK_LENGTH + 2 * PAGE_LENGTH + 5, np.int32)
    values[[0, PAGE_LENGTH, -1]] = 2**20, edge, edge
    weights, item_size = Weights(values), 2 if -(2**15) <= edge < 2**15 else 4
    decoded = decode_weights(encode_weights(weights, None), None)
    for result in (weights, decoded):
        sizes = [page.itemsize for page in result.pages]
        assert sizes == [4, item_size, *[2] * (len(sizes) - 3), item_size]
        assert np.array_equal(result.values, values) and result.magnitude_bound == 2**20
    assert decoded.weights_hash == weights.weights_hash
