"""The encoding of weights: complete, or as the difference from any other version.

A blob holds its integers in independent chunks. See journal/weight-codec.md.
"""

from typing import Annotated, Literal

import msgspec
import numpy as np

from parallax_walk.adapter import linear_hash
from parallax_walk.adapter.chunk_codec import CHUNK_LENGTH, Chunk, decode_chunk, encode_chunk
from parallax_walk.adapter.update import WeightsBuilder
from parallax_walk.adapter.update_codec import UPDATE_FORMAT_VERSION, UpdateDecoder
from parallax_walk.adapter.weights import (
    CHECKSUM_SIZE,
    IntegerArray,
    Weights,
    change_grid,
    check_base_size,
    check_checksum,
    split_pages,
)
from parallax_walk.adapter.weights_hash import PAGE_LENGTH, compute_page_digests, compute_paged_hash
from parallax_walk.errors import CorruptDataError

FORMAT_VERSION = 1
MAX_PARAMETER_COUNT = 1 << 31

# A blob without a base is padded to this density, which bounds the decoder's allocation.
_MAX_PARAMETERS_PER_BYTE = 64


class _Blob(msgspec.Struct, array_like=True):
    has_base: bool
    parameter_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_PARAMETER_COUNT)]
    item_size: Literal[2, 4]
    grid_step: Annotated[float, msgspec.Meta(gt=0)]
    checksum: bytes
    chunks: list[Chunk]
    padding: bytes = b""

    @property
    def dtype(self) -> np.dtype:
        return np.dtype(f"<i{self.item_size}")

    def decode_values(self, index: int) -> IntegerArray:
        length = min(CHUNK_LENGTH, self.parameter_count - index * CHUNK_LENGTH)
        return decode_chunk(self.chunks[index], length, self.dtype)


_blob_decoder = msgspec.msgpack.Decoder(_Blob)


def encode_weights(target: Weights, base: Weights | None) -> bytes:
    """Return `target` as a diff from `base`, or in full if that is None or of another size."""
    count, dtype, grid_step = target.parameter_count, target.dtype, target.grid_step
    if base is not None and base.parameter_count != count:
        base = None
    chunks = []
    for start in range(0, count, CHUNK_LENGTH):
        difference = target.get_range(start, CHUNK_LENGTH).astype(dtype, copy=False)
        if base is not None:
            old = change_grid(base.get_range(start, CHUNK_LENGTH), base.grid_step, grid_step)
            # The subtraction may wrap around, and the decoder's addition then wraps back.
            difference = difference - old.astype(dtype, copy=False)
        chunks.append(encode_chunk(difference, dtype))
    return _serialize_blob(
        _Blob(base is not None, count, dtype.itemsize, grid_step, target.checksum, chunks)  # type: ignore[arg-type]
    )


def decode_weights(blob: bytes, base: Weights | None) -> Weights:
    """Decode a blob or an encoded update. Raise CorruptDataError for damage or a wrong `base`."""
    if base is not None and is_encoded_update(blob):
        decoder = UpdateDecoder(base)
        decoder.feed_bytes(blob)
        return decoder.get_result()
    parsed = _parse_blob(blob)
    if not parsed.has_base:
        values = np.empty(parsed.parameter_count, parsed.dtype)
        for index, start in enumerate(range(0, values.size, CHUNK_LENGTH)):
            values[start : start + CHUNK_LENGTH] = parsed.decode_values(index)
        return check_checksum(Weights(values, parsed.grid_step), parsed.checksum)
    if base is None:
        raise CorruptDataError("the encoded weights are a diff, but base is None")
    check_base_size(base.parameter_count, parsed.parameter_count)
    builder = WeightsBuilder(base, parsed.grid_step, parsed.dtype)
    for index in range(len(parsed.chunks)):
        builder.add_segment(parsed.decode_values(index), None)
    return check_checksum(builder.get_result(), parsed.checksum)


def is_encoded_update(start: bytes | memoryview) -> bool:
    """Return whether the bytes at the `start` of an encoding are those of a visit's update."""
    return bytes(start[:1]) == bytes([UPDATE_FORMAT_VERSION])


def create_snapshot(blob: bytes, base_snapshot: bytes | None, weights_hash: bytes) -> bytes:
    """Return the complete encoding of `weights_hash`, from a blob of `encode_weights`.

    Raises CorruptDataError if `blob` encodes other weights. One chunk is decoded at a time, so
    memory use follows the encoded size and not the weights.
    """
    parsed, base = _parse_blob(blob), None
    if parsed.has_base:
        base = _parse_blob(base_snapshot) if base_snapshot else None
        if base is None or base.has_base:
            raise CorruptDataError("the encoded weights are a diff, but no snapshot is their base")
        check_base_size(base.parameter_count, parsed.parameter_count)
    count, is_linear = parsed.parameter_count, linear_hash.is_linear_hash(weights_hash)
    digests, sums, chunks = [], [], []
    for index in range(len(parsed.chunks)):
        values = parsed.decode_values(index).astype(parsed.dtype, copy=False)
        if base is not None:
            old = change_grid(base.decode_values(index), base.grid_step, parsed.grid_step)
            np.add(values, old, out=values, casting="unsafe")
            chunks.append(encode_chunk(values, parsed.dtype))
        pages = split_pages(values)
        digests.append(compute_page_digests(pages))
        if is_linear:
            indices = index * CHUNK_LENGTH // PAGE_LENGTH + np.arange(len(pages))
            sums.append(linear_hash.compute_page_sums(pages, indices, count))
    if base is not None:
        blob = _serialize_blob(msgspec.structs.replace(parsed, has_base=False, chunks=chunks))
    name = paged_hash = compute_paged_hash(np.concatenate(digests), parsed.grid_step, count)
    if is_linear:
        name = linear_hash.hash_sums(np.concatenate(sums), parsed.grid_step, count)
    is_valid = name == weights_hash and parsed.checksum in (paged_hash, paged_hash[:CHECKSUM_SIZE])
    # Only weights with a flat hash are decoded whole.
    if not is_valid and decode_weights(blob, None).match_hash(weights_hash) is None:
        raise CorruptDataError(f"the blob does not encode weights {weights_hash.hex()[:16]}")
    return blob


def _serialize_blob(blob: _Blob) -> bytes:
    if not blob.has_base:
        size = sum(len(chunk.digits) + sum(map(len, chunk.values)) for chunk in blob.chunks)
        blob.padding = bytes(max(0, blob.parameter_count // _MAX_PARAMETERS_PER_BYTE - size))
    return bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(blob)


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
    if len(parsed.chunks) != -(-count // CHUNK_LENGTH) or (
        not parsed.has_base and count // _MAX_PARAMETERS_PER_BYTE > len(blob)
    ):
        raise CorruptDataError(
            f"{len(parsed.chunks)} chunks in {len(blob)} bytes cannot hold {count} weights"
        )
    return parsed
