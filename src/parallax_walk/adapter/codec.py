"""A lossless entropy codec for the difference between any two versions of the weights.

Differences are small integers. Each chunk packs several of them into one byte as digits, and
zstd's Huffman stage codes the bytes, which comes close to the entropy at memory speed. The rare
values beyond the digits' radius are listed separately. See journal/weight-codec.md.
"""

import threading
from collections.abc import Iterator
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from parallax_walk.adapter.weights import IntegerArray, Weights, change_grid, compute_weights_hash
from parallax_walk.errors import CorruptDataError

FORMAT_VERSION = 1
MAX_PARAMETER_COUNT = 1 << 31

_CHUNK_LENGTH = 480 * 1024
# A digit of radius r has 2r + 1 values, and (2r + 1) ** digit_count must fit in a byte.
_DIGITS_PER_BYTE = {1: 5, 2: 3, 7: 2, 127: 1}
# Outliers cost few extra bits but much more time than digits.
_MAX_OUTLIER_SHARE = 1 / 64
# The radius of a chunk that is stored as byte planes instead of digits.
_NO_RADIUS = 0
_NO_DIGITS = memoryview(b"")
_MIN_PACKED_LENGTH = 64
_MIN_COMPRESSED_SIZE = 64
_SAMPLE_STRIDE = 61
# A blob without a base is padded to this density, which bounds the decoder's allocation.
_MAX_PARAMETERS_PER_BYTE = 64
_CHECKSUM_SIZE = 8
_GAP_TYPE = np.dtype("<u4")

# The smallest hash table and the largest skip make the match finder give up at once: matches in
# noise cost more bits than the literals that they replace.
_ZSTD_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, hash_log=6, min_match=7, window_log=17, target_length=0
)


class _Chunk(msgspec.Struct, array_like=True):
    """The buffers are decoded as views of the blob, without a copy."""

    radius: int
    digits: memoryview
    outlier_count: Annotated[int, msgspec.Meta(ge=0, le=_CHUNK_LENGTH)] = 0
    outlier_gaps: list[memoryview] = []
    values: list[memoryview] = []


class _Blob(msgspec.Struct, array_like=True):
    has_base: bool
    parameter_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_PARAMETER_COUNT)]
    item_size: Literal[2, 4]
    grid_step: Annotated[float, msgspec.Meta(gt=0)]
    checksum: bytes
    chunks: list[_Chunk]
    padding: bytes = b""


class _Contexts(threading.local):
    """zstd contexts are expensive to create and not thread-safe."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(compression_params=_ZSTD_PARAMETERS)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()
_blob_decoder = msgspec.msgpack.Decoder(_Blob)


def encode_weights(target: Weights, base: Weights | None) -> bytes:
    """Return `target` as a diff from `base`, or in full if `base` is None."""
    values = target.values
    _check_base_size(base, values.size)
    chunks = []
    for start in range(0, values.size, _CHUNK_LENGTH):
        difference = values[start : start + _CHUNK_LENGTH]
        if base is not None:
            # The subtraction may wrap around, and the decoder's addition then wraps back.
            difference = difference - _predict_chunk(base, start, target.grid_step, values.dtype)
        chunks.append(_encode_chunk(difference))
    checksum = target.weights_hash[:_CHECKSUM_SIZE]
    blob = _Blob(base is not None, values.size, values.itemsize, target.grid_step, checksum, chunks)  # type: ignore[arg-type]
    if base is None:
        size = sum(len(chunk.digits) + sum(map(len, chunk.values)) for chunk in chunks)
        blob.padding = bytes(max(0, values.size // _MAX_PARAMETERS_PER_BYTE - size))
    return bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(blob)


def decode_weights(blob: bytes, base: Weights | None) -> Weights:
    """Invert `encode_weights`. Raise CorruptDataError if `blob` is damaged or `base` is wrong."""
    parsed = _parse_blob(blob)
    if not parsed.has_base:
        base = None
    elif base is None:
        raise CorruptDataError("the encoded weights are a diff, but base is None")
    _check_base_size(base, parsed.parameter_count)
    values = np.empty(parsed.parameter_count, f"<i{parsed.item_size}")
    for index, chunk in enumerate(parsed.chunks):
        start = index * _CHUNK_LENGTH
        output = values[start : start + _CHUNK_LENGTH]
        _decode_chunk(chunk, output)
        if base is not None:
            output += _predict_chunk(base, start, parsed.grid_step, values.dtype)
    weights = Weights(values, parsed.grid_step)
    if weights.weights_hash[:_CHECKSUM_SIZE] != parsed.checksum:
        raise CorruptDataError(
            "the decoded weights fail their checksum: wrong base or damaged data"
        )
    return weights


def verify_snapshot(blob: bytes, weights_hash: bytes) -> None:
    """Raise CorruptDataError unless `blob` is a complete encoding of `weights_hash`.

    All chunks are decoded into one buffer, so memory use does not grow with the weights.
    """
    parsed = _parse_blob(blob)
    buffer = np.empty(min(parsed.parameter_count, _CHUNK_LENGTH), f"<i{parsed.item_size}")

    def decode_chunks() -> Iterator[IntegerArray]:
        for index, chunk in enumerate(parsed.chunks):
            output = buffer[: parsed.parameter_count - index * _CHUNK_LENGTH]
            _decode_chunk(chunk, output)
            yield output

    if (
        parsed.has_base
        or parsed.checksum != weights_hash[:_CHECKSUM_SIZE]
        or compute_weights_hash(decode_chunks(), parsed.grid_step) != weights_hash
    ):
        raise CorruptDataError(f"the blob is not a snapshot of weights {weights_hash.hex()[:16]}")


def _parse_blob(blob: bytes) -> _Blob:
    if not blob or blob[0] != FORMAT_VERSION:
        raise CorruptDataError(
            f"expected weights of format version {FORMAT_VERSION}, got {list(blob[:1])}"
        )
    try:
        parsed = _blob_decoder.decode(memoryview(blob)[1:])
    except (msgspec.DecodeError, RecursionError) as error:
        raise CorruptDataError(f"the encoded weights are malformed: {error}") from error
    count = parsed.parameter_count
    if len(parsed.chunks) != -(-count // _CHUNK_LENGTH) or (
        not parsed.has_base and count // _MAX_PARAMETERS_PER_BYTE > len(blob)
    ):
        raise CorruptDataError(
            f"{len(parsed.chunks)} chunks in {len(blob)} bytes cannot hold {count} weights"
        )
    return parsed


def _check_base_size(base: Weights | None, parameter_count: int) -> None:
    if base is not None and base.values.size != parameter_count:
        raise CorruptDataError(
            f"base has {base.values.size} weights, but the target has {parameter_count}"
        )


def _predict_chunk(base: Weights, start: int, grid_step: float, dtype: np.dtype) -> IntegerArray:
    values = base.values[start : start + _CHUNK_LENGTH]
    return change_grid(values, base.grid_step, grid_step).astype(dtype, copy=False)


def _select_radius(difference: IntegerArray) -> int:
    if difference.size >= _MIN_PACKED_LENGTH:
        magnitudes = np.abs(difference[::_SAMPLE_STRIDE], dtype=np.int64)
        for radius in _DIGITS_PER_BYTE:
            if np.count_nonzero(magnitudes > radius) <= magnitudes.size * _MAX_OUTLIER_SHARE:
                return radius
    return _NO_RADIUS


def _encode_chunk(difference: IntegerArray) -> _Chunk:
    radius = _select_radius(difference)
    if radius == _NO_RADIUS:
        return _Chunk(radius, _NO_DIGITS, values=_compress_planes(difference))
    digit_count = _DIGITS_PER_BYTE[radius]
    digits = np.empty(-(-difference.size // digit_count) * digit_count, np.int8)
    digits[: difference.size] = difference
    digits[difference.size :] = 0
    chunk = _Chunk(radius, _NO_DIGITS)
    if difference.min() < -radius or difference.max() > radius:
        indices = np.flatnonzero(
            (difference + radius).view(f"<u{difference.itemsize}") > 2 * radius
        )
        digits[indices] = 0
        chunk.outlier_count = indices.size
        chunk.outlier_gaps = _compress_planes(np.diff(indices, prepend=0).astype(_GAP_TYPE))
        chunk.values = _compress_planes(difference[indices])
    # A byte takes one digit from each row, so that every operation is on contiguous memory.
    rows = digits.view(np.uint8).reshape(digit_count, -1)
    rows += radius
    packed = rows[0]
    for row in rows[1:]:
        packed *= 2 * radius + 1
        packed += row
    chunk.digits = _compress_bytes(packed)
    return chunk


def _decode_chunk(chunk: _Chunk, output: IntegerArray) -> None:
    if chunk.radius == _NO_RADIUS:
        output[:] = _decompress_planes(chunk.values, output.size, output.dtype)
        return
    if chunk.radius not in _DIGITS_PER_BYTE:
        raise CorruptDataError(f"a chunk of weights has the unknown radius {chunk.radius}")
    digit_count, radix = _DIGITS_PER_BYTE[chunk.radius], 2 * chunk.radius + 1
    rows = np.empty((digit_count, -(-output.size // digit_count)), np.uint8)
    rows[-1] = _decompress_bytes(chunk.digits, rows.shape[1])
    for index in range(digit_count - 1, 0, -1):
        np.floor_divide(rows[index], radix, out=rows[index - 1])
    rows[1:] -= rows[:-1] * np.uint8(radix)
    rows -= chunk.radius
    output[:] = rows.reshape(-1).view(np.int8)[: output.size]
    if chunk.outlier_count:
        gaps = _decompress_planes(chunk.outlier_gaps, chunk.outlier_count, _GAP_TYPE)
        indices = np.cumsum(gaps, dtype=np.int64)
        if indices[-1] >= output.size:
            raise CorruptDataError(f"outlier index {indices[-1]} is outside its chunk of weights")
        output[indices] = _decompress_planes(chunk.values, chunk.outlier_count, output.dtype)


def _compress_planes(array: NDArray[Any]) -> list[memoryview]:
    """Compress each byte position by itself. The offset keeps small values in the first plane."""
    planes = (array + 128).view(np.uint8).reshape(-1, array.itemsize).T.copy()
    return [_compress_bytes(plane) for plane in planes]


def _decompress_planes(planes: list[memoryview], length: int, dtype: np.dtype) -> NDArray[Any]:
    if len(planes) != dtype.itemsize:
        raise CorruptDataError(f"expected {dtype.itemsize} byte planes, got {len(planes)}")
    interleaved = np.empty((length, dtype.itemsize), np.uint8)
    for index, plane in enumerate(planes):
        interleaved[:, index] = _decompress_bytes(plane, length)
    return interleaved.reshape(-1).view(dtype) - 128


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
