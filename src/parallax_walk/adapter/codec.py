"""The encoding of weights: complete, or as the difference from any other version.

A blob holds its integers in independent chunks. See journal/weight-codec.md.
"""

from collections.abc import Iterator
from typing import Annotated, Literal

import msgspec
import numpy as np

from parallax_walk.adapter import linear_hash
from parallax_walk.adapter.chunk_codec import CHUNK_LENGTH, Chunk, decode_chunk, encode_chunk
from parallax_walk.adapter.update import select_sum_type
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
MAX_GRID_MULTIPLE = 2**15 - 1

# A blob without a base is padded to this density, which bounds the decoder's allocation.
_MAX_PARAMETERS_PER_BYTE = 64

# The weights to which a diff applies. A snapshot of them is decoded a chunk at a time.
Base = Weights | bytes | None


class _Blob(msgspec.Struct, array_like=True):
    has_base: bool
    parameter_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_PARAMETER_COUNT)]
    item_size: Literal[2, 4]
    grid_step: Annotated[float, msgspec.Meta(gt=0)]
    checksum: bytes
    chunks: list[Chunk]
    padding: bytes = b""
    # The chunks count in this many grid steps, from the base's nearest multiples of it.
    grid_multiple: Annotated[int, msgspec.Meta(ge=1, le=MAX_GRID_MULTIPLE)] = 1

    @property
    def dtype(self) -> np.dtype:
        return np.dtype(f"<i{self.item_size}")

    def decode_chunks(self, base: Base) -> Iterator[IntegerArray]:
        """Yield the values of each chunk. `base` is ignored unless the blob has one."""
        count, dtype, multiple = self.parameter_count, self.dtype, self.grid_multiple
        if self.has_base and base is None:
            raise CorruptDataError("the encoded weights are a diff, but base is None")
        old_chunks = self.iterate_base(base if self.has_base else None)
        for start, chunk in zip(range(0, count, CHUNK_LENGTH), self.chunks, strict=True):
            values = decode_chunk(chunk, min(CHUNK_LENGTH, count - start), dtype)
            values = values.astype(dtype, copy=False)
            if self.has_base:
                values += next(old_chunks)
            if multiple > 1:
                values *= multiple
            yield values

    def iterate_base(self, base: Base) -> Iterator[IntegerArray]:
        """Yield the chunks of `base` in this blob's units and type, which may wrap around."""
        if base is None:
            return
        source = _parse_blob(base) if isinstance(base, bytes) else base
        check_base_size(source.parameter_count, self.parameter_count)
        for values in (
            source.decode_chunks(None) if isinstance(source, _Blob) else _split_chunks(source)
        ):
            values = change_grid(values, source.grid_step, self.grid_step)
            yield _divide_values(values.astype(self.dtype, copy=False), self.grid_multiple)


_blob_decoder = msgspec.msgpack.Decoder(_Blob)


def round_weights(weights: Weights, grid_multiple: int) -> Weights:
    """Return the nearest multiples of `grid_multiple` grid steps, the same on every platform."""
    if grid_multiple == 1:
        return weights
    dtype = select_sum_type(weights, weights.grid_step, grid_multiple)

    def round_chunk(values: IntegerArray) -> IntegerArray:
        quotients = _divide_values(values.astype(dtype, copy=False), grid_multiple)
        quotients *= grid_multiple
        return quotients

    chunks = map(round_chunk, _split_chunks(weights))
    return _join_chunks(chunks, weights.parameter_count, dtype, weights.grid_step)


def encode_weights(target: Weights, base: Weights | None, grid_multiple: int = 1) -> bytes:
    """Return `target` as a diff from `base`, or in full if that is None or of another size.

    `target` must be a result of `round_weights` with `grid_multiple`, and `base` need not be.
    """
    count, dtype, grid_step = target.parameter_count, target.dtype, target.grid_step
    if base is not None and base.parameter_count != count:
        base = None
    blob = _Blob(base is not None, count, dtype.itemsize, grid_step, target.checksum, [])  # type: ignore[arg-type]
    blob.grid_multiple = grid_multiple
    old_chunks = blob.iterate_base(base)
    for values in _split_chunks(target):
        difference = values.astype(dtype, copy=False)
        if grid_multiple > 1:
            difference = difference // grid_multiple
        if base is not None:
            # The subtraction may wrap around, and the decoder's addition then wraps back.
            difference = difference - next(old_chunks)
        blob.chunks.append(encode_chunk(difference, dtype))
    return _serialize_blob(blob)


def decode_weights(blob: bytes, base: Base) -> Weights:
    """Decode a blob or an encoded update. Raise CorruptDataError for damage or a wrong `base`."""
    if base is not None and is_encoded_update(blob):
        decoder = UpdateDecoder(decode_weights(base, None) if isinstance(base, bytes) else base)
        decoder.feed_bytes(blob)
        return decoder.get_result()
    parsed = _parse_blob(blob)
    chunks, count = parsed.decode_chunks(base), parsed.parameter_count
    return check_checksum(
        _join_chunks(chunks, count, parsed.dtype, parsed.grid_step), parsed.checksum
    )


def is_encoded_update(start: bytes | memoryview) -> bool:
    """Return whether the bytes at the `start` of an encoding are those of a visit's update."""
    return bytes(start[:1]) == bytes([UPDATE_FORMAT_VERSION])


def create_snapshot(blob: bytes, base_snapshot: bytes | None, weights_hash: bytes) -> bytes:
    """Return the complete encoding of `weights_hash`, from a blob of `encode_weights`.

    Raises CorruptDataError if `blob` encodes other weights. One chunk is decoded at a time, so
    memory use follows the encoded size and not the weights.
    """
    parsed = _parse_blob(blob)
    count, is_linear = parsed.parameter_count, linear_hash.is_linear_hash(weights_hash)
    digests, sums, chunks = [], [], []
    for index, values in enumerate(parsed.decode_chunks(base_snapshot)):
        if parsed.has_base:
            chunks.append(encode_chunk(values, parsed.dtype))
        pages = split_pages(values)
        digests.append(compute_page_digests(pages))
        if is_linear:
            indices = index * CHUNK_LENGTH // PAGE_LENGTH + np.arange(len(pages))
            sums.append(linear_hash.compute_page_sums(pages, indices, count))
    if parsed.has_base:
        fields = {"has_base": False, "chunks": chunks, "grid_multiple": 1}
        blob = _serialize_blob(msgspec.structs.replace(parsed, **fields))
    name = paged_hash = compute_paged_hash(np.concatenate(digests), parsed.grid_step, count)
    if is_linear:
        name = linear_hash.hash_sums(np.concatenate(sums), parsed.grid_step, count)
    is_valid = name == weights_hash and parsed.checksum in (paged_hash, paged_hash[:CHECKSUM_SIZE])
    # Only weights with a flat hash are decoded whole.
    if not is_valid and decode_weights(blob, None).match_hash(weights_hash) is None:
        raise CorruptDataError(f"the blob does not encode weights {weights_hash.hex()[:16]}")
    return blob


def _split_chunks(weights: Weights) -> Iterator[IntegerArray]:
    starts = range(0, weights.parameter_count, CHUNK_LENGTH)
    return (weights.get_range(start, CHUNK_LENGTH) for start in starts)


def _join_chunks(
    chunks: Iterator[IntegerArray], count: int, dtype: np.dtype, grid_step: float
) -> Weights:
    """Allocate after the first chunk, which shows that a diff's base has `count` weights."""
    if dtype.itemsize > 2:
        # Narrow pages are copies, so one array of all values would be discarded.
        return Weights.join_chunks(chunks, grid_step)
    values, start = np.empty(0, dtype), 0
    for chunk in chunks:
        values = values if start else np.empty(count, dtype)
        values[start : start + chunk.size] = chunk
        start += chunk.size
    return Weights(values, grid_step)


def _divide_values(values: IntegerArray, divisor: int) -> IntegerArray:
    """Round to the nearest integer."""
    if divisor == 1:
        return values
    quotients: IntegerArray = values + divisor // 2
    quotients //= divisor
    return quotients


def _serialize_blob(blob: _Blob) -> bytes:
    if not blob.has_base:
        size = sum(len(chunk.digits) + sum(map(len, chunk.values)) for chunk in blob.chunks)
        blob.padding = bytes(max(0, blob.parameter_count // _MAX_PARAMETERS_PER_BYTE - size))
    # Only checkpoints have a `grid_multiple`, so stored files keep their format.
    fields = msgspec.structs.astuple(blob)[: -1 if blob.grid_multiple == 1 else None]
    return bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(fields)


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
