"""A name for weights that follows from the parent's name and an update, without the weights.

It lets the token move ahead of its diffs. It is a function of the values, so it detects a fault
like any checksum, except with probability 2 ** -78, but it does not resist forgery.
See journal/token-pipeline.md.
"""

import struct
from collections.abc import Iterable
from functools import lru_cache

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from parallax_walk.adapter.weights_hash import PAGE_LENGTH

# LANE_COUNT residues in the last axis.
Sums = NDArray[np.uint64]

LANE_COUNT = 6
MAX_GRID_RATIO = 64
_ROW_LENGTH = 256
_ROWS_PER_PAGE = PAGE_LENGTH // _ROW_LENGTH
_MODULUS = 2**32 - 5
# With coefficients of 13 bits, the sum over a row of int32 values is exact in float64.
_COEFFICIENT_MASK = 2**13 - 1
# Up to this magnitude of the values, that sum is exact in float32, which is twice as fast.
_MAX_FLOAT32_MAGNITUDE = 2**24 // (_ROW_LENGTH * (_COEFFICIENT_MASK + 1))
# BLAS multiplies by this many columns faster than by LANE_COUNT.
_COLUMN_COUNT = 8
# Pages converted at a time. Each NumPy call releases the interpreter lock, and a busy node takes
# longer to get it back than to hash a page. See journal/separate-machines.md.
_BATCH_PAGE_COUNT = 32
_SUMS_SIZE = 4 * LANE_COUNT
# The token waits for the arithmetic on these six numbers, for which NumPy's calls cost more.
_RESIDUES = struct.Struct(f"<{LANE_COUNT}I")
_MARKER = b"line"


def is_linear_hash(name: bytes) -> bool:
    return len(name) == 32 and name.endswith(_MARKER)


def remove_grid(name: bytes) -> bytes:
    """Return the part of a linear hash that depends only on the integers. Others stay whole."""
    return name[:_SUMS_SIZE] if is_linear_hash(name) else name


def compute_page_sums(
    pages: list[NDArray[np.signedinteger]], page_indices: NDArray[np.intp], parameter_count: int
) -> Sums:
    """Return the sums of each of `pages`, which are those at the ascending `page_indices`."""
    rows = (page_indices[:, None] * _ROWS_PER_PAGE + np.arange(_ROWS_PER_PAGE)).reshape(-1)
    starts = range(0, len(pages), _BATCH_PAGE_COUNT)
    batches = (pages[start : start + _BATCH_PAGE_COUNT] for start in starts)
    row_sums = _compute_row_sums(batches, rows, parameter_count)
    sums: Sums = row_sums.reshape(-1, _ROWS_PER_PAGE, LANE_COUNT).sum(axis=1) % _MODULUS
    return sums


def hash_sums(sums: Sums, grid_step: float, parameter_count: int) -> bytes:
    residues = (sums.sum(axis=0) % _MODULUS).astype("<u4").tobytes()
    return residues + _create_suffix(grid_step, parameter_count)


def has_grid(name: bytes, grid_step: float, parameter_count: int) -> bool:
    return name[_SUMS_SIZE:] == _create_suffix(grid_step, parameter_count)


def hash_deltas(
    deltas: NDArray[np.signedinteger],
    block_indices: NDArray[np.signedinteger] | None,
    grid_step: float,
    parameter_count: int,
) -> bytes:
    """Return the hash of weights that are `deltas` in the given blocks, and 0 elsewhere."""
    rows = np.arange(-(-parameter_count // _ROW_LENGTH)) if block_indices is None else block_indices
    length = _BATCH_PAGE_COUNT * PAGE_LENGTH
    batches = ([deltas[start : start + length]] for start in range(0, deltas.size, length))
    limit = _MAX_FLOAT32_MAGNITUDE
    is_small = -limit <= deltas.min(initial=0) and deltas.max(initial=0) <= limit
    sums = _compute_row_sums(batches, rows, parameter_count, np.float32 if is_small else np.float64)
    return hash_sums(sums, grid_step, parameter_count)


def has_same_grid(first: bytes, second: bytes) -> bool:
    """Return whether both hashes are linear, and name weights on one grid."""
    return is_linear_hash(first) and first[_SUMS_SIZE:] == second[_SUMS_SIZE:]


def add_hashes(first: bytes, second: bytes) -> bytes | None:
    """Return the hash of the sum, or None unless both hashes are linear and share a grid."""
    if not has_same_grid(first, second):
        return None
    pairs = zip(_RESIDUES.unpack_from(first), _RESIDUES.unpack_from(second), strict=True)
    return _RESIDUES.pack(*[(a + b) % _MODULUS for a, b in pairs]) + first[_SUMS_SIZE:]


def refine_hash(name: bytes, grid_step: float, parameter_count: int) -> bytes | None:
    """Return the hash of the same weights on the grid of `grid_step`.

    None means that `name` is not linear, or that its grid is no small multiple of `grid_step`.
    """
    for ratio in range(1, MAX_GRID_RATIO + 1):
        old_step = grid_step * ratio
        if old_step / grid_step == ratio and has_grid(name, old_step, parameter_count):
            residues = [residue * ratio % _MODULUS for residue in _RESIDUES.unpack_from(name)]
            return _RESIDUES.pack(*residues) + _create_suffix(grid_step, parameter_count)
    return None


@lru_cache(maxsize=2 * MAX_GRID_RATIO)
def _create_suffix(grid_step: float, parameter_count: int) -> bytes:
    return blake3(struct.pack("<dQ", grid_step, parameter_count)).digest(4) + _MARKER


def _compute_row_sums(
    batches: Iterable[list[NDArray[np.signedinteger]]],
    rows: NDArray[np.signedinteger],
    parameter_count: int,
    dtype: type[np.floating] = np.float64,
) -> Sums:
    """`batches` hold the values of `rows`. Only the last may be short, and is padded with 0."""
    coefficients, multipliers = _create_constants(parameter_count)
    page_count = -(-len(rows) // _ROWS_PER_PAGE)
    coefficients = coefficients.astype(dtype, copy=False)
    products = np.empty((page_count, _ROWS_PER_PAGE, _COLUMN_COUNT), dtype)
    converted = np.empty((min(page_count, _BATCH_PAGE_COUNT), _ROWS_PER_PAGE, _ROW_LENGTH), dtype)
    for start, batch in zip(range(0, page_count, _BATCH_PAGE_COUNT), batches, strict=True):
        output, size = products[start : start + _BATCH_PAGE_COUNT], sum(map(len, batch))
        np.concatenate(batch, out=converted.reshape(-1)[:size])
        converted.reshape(-1)[size : len(output) * PAGE_LENGTH] = 0
        # Each page is a product of its own, which is so small that BLAS uses the calling thread.
        np.matmul(converted[: len(output)], coefficients, out=output)
    integers = products.reshape(-1, _COLUMN_COUNT)[: len(rows), :LANE_COUNT].astype(np.int64)
    sums: Sums = (integers % _MODULUS).view(np.uint64) * multipliers[rows] % _MODULUS
    return sums


@lru_cache(maxsize=2)
def _create_constants(parameter_count: int) -> tuple[NDArray[np.float64], NDArray[np.uint32]]:
    """Return the coefficients of a row's values, and each row's multipliers. None is 0."""
    row_count = -(-parameter_count // PAGE_LENGTH) * _ROWS_PER_PAGE
    stream = blake3(b"linear weights hash 1").digest(_SUMS_SIZE * (_ROW_LENGTH + row_count))
    numbers = np.frombuffer(stream, "<u4").reshape(-1, LANE_COUNT)
    coefficients = np.zeros((_ROW_LENGTH, _COLUMN_COUNT))
    coefficients[:, :LANE_COUNT] = (numbers[:_ROW_LENGTH] & _COEFFICIENT_MASK) + 1
    return coefficients, numbers[_ROW_LENGTH:] % (_MODULUS - 1) + 1
