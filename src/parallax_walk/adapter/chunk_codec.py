"""A lossless entropy codec for one chunk of small integers.

A chunk packs several of them into one byte as digits, and
zstd's Huffman stage codes the bytes, which comes close to the entropy at memory speed. The rare
values beyond the digits' radius are listed separately. See journal/weight-codec.md.
"""

import threading
from typing import Annotated, Any

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from parallax_walk.adapter.weights import IntegerArray
from parallax_walk.errors import CorruptDataError

CHUNK_LENGTH = 480 * 1024
# A digit of radius r has 2r + 1 values, and (2r + 1) ** digit_count must fit in a byte.
_DIGITS_PER_BYTE = {1: 5, 2: 3, 7: 2, 127: 1}
# Outliers cost few extra bits but much more time than digits.
_MAX_OUTLIER_SHARE = 1 / 512
# The radius of a chunk that is stored as byte planes instead of digits.
_NO_RADIUS = 0
_NO_DIGITS = memoryview(b"")
_MIN_PACKED_LENGTH = 64
_MIN_COMPRESSED_SIZE = 64
_SAMPLE_STRIDE = 61
_GAP_TYPE = np.dtype("<u4")

# The smallest hash table and the largest skip make the match finder give up at once: matches in
# noise cost more bits than the literals that they replace.
_ZSTD_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, hash_log=6, min_match=7, window_log=17, target_length=0
)


class Chunk(msgspec.Struct, array_like=True):
    """The buffers are decoded as views of the blob, without a copy."""

    radius: int
    digits: memoryview
    outlier_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    outlier_gaps: list[memoryview] = []
    values: list[memoryview] = []


class _Contexts(threading.local):
    """zstd contexts are expensive to create and not thread-safe."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(compression_params=_ZSTD_PARAMETERS)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def _select_radius(difference: IntegerArray) -> int:
    if difference.size >= _MIN_PACKED_LENGTH:
        magnitudes = np.abs(difference[::_SAMPLE_STRIDE], dtype=np.int64)
        for radius in _DIGITS_PER_BYTE:
            if np.count_nonzero(magnitudes > radius) <= magnitudes.size * _MAX_OUTLIER_SHARE:
                return radius
    return _NO_RADIUS


def encode_chunk(difference: IntegerArray, dtype: np.dtype) -> Chunk:
    """`dtype` is the type of the decoder's output, to which `difference` is wrapped."""
    radius = _select_radius(difference)
    if radius == _NO_RADIUS:
        return Chunk(
            radius, _NO_DIGITS, values=_compress_planes(difference.astype(dtype, copy=False))
        )
    digit_count = _DIGITS_PER_BYTE[radius]
    digits = np.empty(-(-difference.size // digit_count) * digit_count, np.int8)
    digits[: difference.size] = difference
    digits[difference.size :] = 0
    chunk = Chunk(radius, _NO_DIGITS)
    if difference.min() < -radius or difference.max() > radius:
        indices = np.flatnonzero(
            (difference + radius).view(f"<u{difference.itemsize}") > 2 * radius
        )
        digits[indices] = 0
        chunk.outlier_count = indices.size
        chunk.outlier_gaps = _compress_planes(np.diff(indices, prepend=0).astype(_GAP_TYPE))
        chunk.values = _compress_planes(difference[indices].astype(dtype))
    # A byte takes one digit from each row, so that every operation is on contiguous memory.
    rows = digits.view(np.uint8).reshape(digit_count, -1)
    rows += radius
    packed = rows[0]
    for row in rows[1:]:
        packed *= 2 * radius + 1
        packed += row
    chunk.digits = _compress_bytes(packed)
    return chunk


def decode_chunk(chunk: Chunk, length: int, dtype: np.dtype) -> IntegerArray:
    """Return a new array of `length` values, whose type is `dtype` or int8."""
    if chunk.radius == _NO_RADIUS:
        return _decompress_planes(chunk.values, length, dtype)
    if chunk.radius not in _DIGITS_PER_BYTE:
        raise CorruptDataError(f"a chunk of weights has the unknown radius {chunk.radius}")
    digit_count, radix = _DIGITS_PER_BYTE[chunk.radius], 2 * chunk.radius + 1
    rows = np.empty((digit_count, -(-length // digit_count)), np.uint8)
    rows[-1] = _decompress_bytes(chunk.digits, rows.shape[1])
    for index in range(digit_count - 1, 0, -1):
        np.floor_divide(rows[index], radix, out=rows[index - 1])
    rows[1:] -= rows[:-1] * np.uint8(radix)
    rows -= chunk.radius
    values: IntegerArray = rows.reshape(-1).view(np.int8)[:length]
    if chunk.outlier_count > length:
        raise CorruptDataError(f"a chunk of {length} weights has {chunk.outlier_count} outliers")
    if chunk.outlier_count:
        gaps = _decompress_planes(chunk.outlier_gaps, chunk.outlier_count, _GAP_TYPE)
        indices = np.cumsum(gaps, dtype=np.int64)
        if indices[-1] >= length:
            raise CorruptDataError(f"outlier index {indices[-1]} is outside its chunk of weights")
        values = values.astype(dtype)
        values[indices] = _decompress_planes(chunk.values, chunk.outlier_count, dtype)
    return values


def _compress_planes(array: NDArray[Any]) -> list[memoryview]:
    """Compress each byte position by itself. The offset keeps small values in the first plane."""
    # Shifts and conversions are vectorized, and several times faster than a transposition.
    values = array + 128
    planes = [_compress_bytes(values.astype(np.uint8))]
    for _ in range(1, array.itemsize):
        values >>= 8
        planes.append(_compress_bytes(values.astype(np.uint8)))
    return planes


def _decompress_planes(planes: list[memoryview], length: int, dtype: np.dtype) -> NDArray[Any]:
    if len(planes) != dtype.itemsize:
        raise CorruptDataError(f"expected {dtype.itemsize} byte planes, got {len(planes)}")
    values = _decompress_bytes(planes[-1], length).astype(dtype)
    for plane in reversed(planes[:-1]):
        values *= 256
        values += _decompress_bytes(plane, length)
    values -= 128
    return values


def _compress_bytes(array: NDArray[np.uint8]) -> memoryview:
    if array.size < _MIN_COMPRESSED_SIZE:
        return memoryview(array.tobytes())
    return memoryview(_contexts.compressor.compress(array.data))


def _decompress_bytes(data: bytes | memoryview, size: int) -> NDArray[np.uint8]:
    if size >= _MIN_COMPRESSED_SIZE:
        try:
            if zstandard.frame_content_size(data) != size:
                raise CorruptDataError(f"a frame of weights does not declare {size} bytes")
            data = _contexts.decompressor.decompress(data)
        except zstandard.ZstdError as error:
            raise CorruptDataError(f"a frame of weights is damaged: {error}") from error
    if len(data) != size:
        raise CorruptDataError(f"expected {size} bytes of weights, got {len(data)}")
    return np.frombuffer(data, np.uint8)
