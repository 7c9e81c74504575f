"""The encoding of weights: complete, as a diff from any other version, or as a sparse update.

A blob holds its integers in independent chunks. Format version 2 adds a bitmap of the blocks that
a diff changes, and its chunks hold only those blocks. See journal/weight-codec.md.
"""

from collections.abc import Iterator
from typing import Annotated, Any, Literal

import msgspec
import numpy as np

from parallax_walk.adapter.chunk_codec import CHUNK_LENGTH, Chunk, decode_chunk, encode_chunk
from parallax_walk.adapter.update import (
    Update,
    count_block_values,
    count_blocks,
    gather_blocks,
    get_origin,
    scatter_blocks,
)
from parallax_walk.adapter.weights import IntegerArray, Weights, change_grid, compute_weights_hash
from parallax_walk.errors import CorruptDataError

DENSE_FORMAT_VERSION, SPARSE_FORMAT_VERSION = 1, 2
MAX_PARAMETER_COUNT = 1 << 31

# A blob without a base is padded to this density, which bounds the decoder's allocation.
_MAX_PARAMETERS_PER_BYTE = 64
_CHECKSUM_SIZE = 8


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


class _SparseBlob(_Blob, array_like=True):
    block_bitmap: bytes = b""


_DECODERS: dict[int, msgspec.msgpack.Decoder[Any]] = {
    DENSE_FORMAT_VERSION: msgspec.msgpack.Decoder(_Blob),
    SPARSE_FORMAT_VERSION: msgspec.msgpack.Decoder(_SparseBlob),
}


def encode_weights(target: Weights, base: Weights | None) -> bytes:
    """Return `target` as a diff from `base`, or in full if `base` is None."""
    values = target.values
    _check_base_size(None if base is None else base.values.size, values.size)
    chunks = []
    for index, difference in enumerate(_split_chunks(values)):
        if base is not None:
            # The subtraction may wrap around, and the decoder's addition then wraps back.
            difference = difference - _predict_chunk(base, index, target.grid_step, values.dtype)
        chunks.append(encode_chunk(difference, values.dtype))
    return _serialize_blob(_create_blob(target, base is not None, chunks))


def encode_update(update: Update, target: Weights) -> bytes:
    """Return the diff to `target` from the parent to which `update` was applied."""
    chunks = [encode_chunk(part, target.values.dtype) for part in _split_chunks(update.deltas)]
    blob = _create_blob(target, True, chunks)
    if update.block_indices is not None:
        is_changed = np.zeros(count_blocks(blob.parameter_count), bool)
        is_changed[update.block_indices] = True
        blob = _SparseBlob(*msgspec.structs.astuple(blob))
        blob.block_bitmap = np.packbits(is_changed).tobytes()
    return _serialize_blob(blob)


def decode_weights(blob: bytes, base: Weights | None) -> Weights:
    """Decode any blob. Raise CorruptDataError if it is damaged or `base` is wrong."""
    parsed, block_indices = _parse_blob(blob)
    origin = None
    if not parsed.has_base:
        values = np.empty(parsed.parameter_count, parsed.dtype)
        for chunk, output in zip(parsed.chunks, _split_chunks(values), strict=True):
            decode_chunk(chunk, output)
    elif base is None:
        raise CorruptDataError("the encoded weights are a diff, but base is None")
    else:
        _check_base_size(base.values.size, parsed.parameter_count)
        origin = get_origin(base, parsed.grid_step, block_indices)
        values = _decode_diff(parsed, block_indices, base)
    weights = Weights(values, parsed.grid_step, origin)
    if weights.weights_hash[:_CHECKSUM_SIZE] != parsed.checksum:
        raise CorruptDataError(
            "the decoded weights fail their checksum: wrong base or damaged data"
        )
    return weights


def create_snapshot(blob: bytes, base_snapshot: bytes | None, weights_hash: bytes) -> bytes:
    """Return the complete encoding of `weights_hash`, from a snapshot or a dense diff.

    Raises CorruptDataError if `blob` encodes other weights. One chunk is decoded at a time, so
    memory use follows the encoded size and not the weights.
    """
    parsed, block_indices = _parse_blob(blob)
    error = CorruptDataError(f"the blob does not encode weights {weights_hash.hex()[:16]}")
    base = _parse_blob(base_snapshot)[0] if base_snapshot and parsed.has_base else None
    if parsed.has_base and (base is None or base.has_base or block_indices is not None):
        raise error
    _check_base_size(None if base is None else base.parameter_count, parsed.parameter_count)
    snapshot = msgspec.structs.replace(parsed, has_base=False, chunks=[])

    def decode_chunks() -> Iterator[IntegerArray]:
        for index, chunk in enumerate(parsed.chunks):
            length = min(CHUNK_LENGTH, parsed.parameter_count - index * CHUNK_LENGTH)
            values = np.empty(length, (base or parsed).dtype)
            if base is None:
                decode_chunk(chunk, values)
            else:
                decode_chunk(base.chunks[index], values)
                values = change_grid(values, base.grid_step, parsed.grid_step)
                values = values.astype(parsed.dtype, copy=False)
                decode_chunk(chunk, values, values)
                snapshot.chunks.append(encode_chunk(values, parsed.dtype))
            yield values

    if (
        parsed.checksum != weights_hash[:_CHECKSUM_SIZE]
        or compute_weights_hash(decode_chunks(), parsed.grid_step) != weights_hash
    ):
        raise error
    return blob if base is None else _serialize_blob(snapshot)


def _decode_diff(parsed: _Blob, block_indices: IntegerArray | None, base: Weights) -> IntegerArray:
    values = np.empty(parsed.parameter_count, parsed.dtype)
    for index, output in enumerate(_split_chunks(values)):
        prediction = _predict_chunk(base, index, parsed.grid_step, values.dtype)
        if block_indices is None:
            decode_chunk(parsed.chunks[index], output, prediction)
        else:
            output[:] = prediction
    if block_indices is not None:
        changed = gather_blocks(values, block_indices)
        for chunk, output in zip(parsed.chunks, _split_chunks(changed), strict=True):
            decode_chunk(chunk, output, output)
        scatter_blocks(values, block_indices, changed)
    return values


def _create_blob(target: Weights, has_base: bool, chunks: list[Chunk]) -> _Blob:
    values, checksum = target.values, target.weights_hash[:_CHECKSUM_SIZE]
    return _Blob(has_base, values.size, values.itemsize, target.grid_step, checksum, chunks)  # type: ignore[arg-type]


def _serialize_blob(blob: _Blob) -> bytes:
    if not blob.has_base:
        size = sum(len(chunk.digits) + sum(map(len, chunk.values)) for chunk in blob.chunks)
        blob.padding = bytes(max(0, blob.parameter_count // _MAX_PARAMETERS_PER_BYTE - size))
    version = SPARSE_FORMAT_VERSION if isinstance(blob, _SparseBlob) else DENSE_FORMAT_VERSION
    return bytes([version]) + msgspec.msgpack.encode(blob)


def _parse_blob(blob: bytes) -> tuple[_Blob, IntegerArray | None]:
    """Return the blob, and the indexes of the blocks that it changes if it is sparse."""
    if not blob or blob[0] not in _DECODERS:
        raise CorruptDataError(
            f"expected weights of a format version in {list(_DECODERS)}, got {list(blob[:1])}"
        )
    try:
        parsed: _Blob = _DECODERS[blob[0]].decode(memoryview(blob)[1:])
    except (msgspec.DecodeError, RecursionError) as error:
        raise CorruptDataError(f"the encoded weights are malformed: {error}") from error
    count, block_indices = parsed.parameter_count, None
    if isinstance(parsed, _SparseBlob):
        bitmap, block_count = np.frombuffer(parsed.block_bitmap, np.uint8), count_blocks(count)
        if not parsed.has_base or bitmap.size != -(-block_count // 8):
            raise CorruptDataError(
                f"a sparse diff needs a base and a bitmap of {block_count} blocks"
            )
        block_indices = np.flatnonzero(np.unpackbits(bitmap, count=block_count).view(bool))
        count = count_block_values(block_indices, count)
    if len(parsed.chunks) != -(-count // CHUNK_LENGTH) or (
        not parsed.has_base and count // _MAX_PARAMETERS_PER_BYTE > len(blob)
    ):
        raise CorruptDataError(
            f"{len(parsed.chunks)} chunks in {len(blob)} bytes cannot hold {count} weights"
        )
    return parsed, block_indices


def _check_base_size(base_count: int | None, parameter_count: int) -> None:
    if base_count not in (None, parameter_count):
        raise CorruptDataError(
            f"base has {base_count} weights, but the target has {parameter_count}"
        )


def _split_chunks(values: IntegerArray) -> list[IntegerArray]:
    return [values[start : start + CHUNK_LENGTH] for start in range(0, values.size, CHUNK_LENGTH)]


def _predict_chunk(base: Weights, index: int, grid_step: float, dtype: np.dtype) -> IntegerArray:
    values = base.values[index * CHUNK_LENGTH : (index + 1) * CHUNK_LENGTH]
    return change_grid(values, base.grid_step, grid_step).astype(dtype, copy=False)
