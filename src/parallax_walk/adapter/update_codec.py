"""The encoding of one visit's update, as a stream that is sent and applied while it is produced.

After its format version, the stream is a series of frames, each a 32-bit length and a MessagePack
value: a header, one segment for each range of weights, and the start of the result's hash. A
sparse segment has a bitmap of its blocks. A detached update is encoded before its parent exists,
and ends after its segments. See journal/weight-codec.md.
"""

import struct
from collections.abc import Iterator
from typing import Annotated, Literal, TypeVar

import msgspec
import numpy as np

from parallax_walk.adapter.chunk_codec import CHUNK_LENGTH, Chunk, decode_chunk, encode_chunk
from parallax_walk.adapter.update import (
    ChangedPages,
    Update,
    WeightsBuilder,
    count_block_values,
    count_blocks,
    get_delta_bound,
    select_sum_type,
    split_update,
)
from parallax_walk.adapter.weights import (
    CHECKSUM_SIZE,
    IntegerArray,
    Weights,
    check_base_size,
    check_checksum,
)
from parallax_walk.errors import CorruptDataError

T = TypeVar("T")

UPDATE_FORMAT_VERSION = 2

_LENGTH = struct.Struct("<I")
# A segment has a fixed cost, so those of a sparse update are lengthened to about this many deltas.
_SEGMENT_DELTA_COUNT = 200_000


class _Header(msgspec.Struct, array_like=True):
    parameter_count: int
    # The size of the type in which the sums are computed.
    item_size: Literal[2, 4, 8]
    grid_step: Annotated[float, msgspec.Meta(gt=0)]
    # The number of weights that one segment covers.
    segment_length: Annotated[int, msgspec.Meta(gt=0, multiple_of=CHUNK_LENGTH)] = CHUNK_LENGTH
    # Set if the update is detached. `item_size` is then that of the deltas alone.
    delta_bound: Annotated[int, msgspec.Meta(ge=0)] | None = None
    delta_scale: Annotated[int, msgspec.Meta(gt=0, lt=2**31)] = 1

    def encode_prefix(self) -> bytes:
        """Return the start of a stream. A `delta_scale` of 1 is omitted."""
        fields = msgspec.structs.astuple(self)
        frame = _encode_frame(fields[:-1] if self.delta_scale == 1 else fields)
        return bytes([UPDATE_FORMAT_VERSION]) + frame

    @property
    def dtype(self) -> np.dtype:
        return np.dtype(f"<i{self.item_size}")

    def get_segment_length(self, index: int) -> int:
        return min(self.segment_length, self.parameter_count - index * self.segment_length)


class _Segment(msgspec.Struct, array_like=True):
    block_bitmap: bytes | None
    chunk: Chunk


class UpdateEncoder:
    """Encodes and applies an update by segments. Deltas of int8 may be written meanwhile."""

    def __init__(self, parent: Weights, update: Update) -> None:
        self.delta_count = update.deltas.size
        count = parent.parameter_count
        dtype = select_sum_type(parent, update.grid_step, get_delta_bound(update))
        length = _select_segment_length(update, count)
        self._segments = list(split_update(update, count, length))
        self._builder = WeightsBuilder(parent, update.grid_step, dtype, length, update.delta_scale)
        self._encoded_count = 0
        self._parts: list[bytes] = []
        self._header = _create_header(update, count, dtype.itemsize, length, None)
        self._prefix = self._header.encode_prefix()

    def can_encode(self, ready_count: int) -> bool:
        """Return whether there is a next segment within the first `ready_count` deltas."""
        index = len(self._parts)
        if index == len(self._segments):
            return False
        return self._encoded_count + self._segments[index][0].size <= ready_count

    def can_apply(self) -> bool:
        return self._builder.segment_count < len(self._parts)

    def encode_segment(self) -> bytes:
        """Return the next part of the stream."""
        index = len(self._parts)
        deltas, block_indices = self._segments[index]
        frame = _encode_segment(self._header, index, deltas, block_indices)
        self._parts.append(frame if index else self._prefix + frame)
        self._encoded_count += deltas.size
        return self._parts[-1]

    def apply_segment(self) -> None:
        self._builder.add_segment(*self._segments[self._builder.segment_count])

    def get_result(self) -> tuple[Weights, bytes]:
        """Do what is left. Return the new weights, and the whole stream with its trailer."""
        while self.can_encode(self.delta_count):
            self.encode_segment()
        while self.can_apply():
            self.apply_segment()
        weights = self._builder.get_result()
        trailer = _encode_frame(weights.weights_hash[:CHECKSUM_SIZE])
        return weights, b"".join([*self._parts, trailer])


def encode_update(parent: Weights, update: Update) -> tuple[Weights, bytes]:
    return UpdateEncoder(parent, update).get_result()


def encode_detached_update(update: Update, parameter_count: int) -> bytes:
    """Return a stream that applies to any parent. Whoever decodes it must verify the result."""
    length, bound = _select_segment_length(update, parameter_count), get_delta_bound(update)
    item_size = max(2, update.deltas.itemsize)
    header = _create_header(update, parameter_count, item_size, length, bound)
    segments = enumerate(split_update(update, parameter_count, length))
    frames = (_encode_segment(header, index, *segment) for index, segment in segments)
    return b"".join([header.encode_prefix(), *frames])


class UpdateDecoder:
    """Applies a stream to `parent` as its bytes arrive. The methods raise CorruptDataError."""

    def __init__(self, parent: Weights) -> None:
        # The number of further bytes without which `feed_bytes` cannot decode anything.
        self.missing_size = 0
        self._parent = parent
        self._pending = memoryview(b"")
        self._has_version = False
        self._header: _Header | None = None
        self._builder: WeightsBuilder | None = None
        self._checksum: bytes | None = None

    def feed_bytes(self, data: bytes) -> None:
        pending = memoryview(b"".join((self._pending, data)) if self._pending else data)
        if pending and not self._has_version:
            if pending[0] != UPDATE_FORMAT_VERSION:
                raise CorruptDataError(f"an update has the unknown format version {pending[0]}")
            pending, self._has_version = pending[1:], True
        while True:
            end = _LENGTH.size
            if len(pending) >= end:
                end += _LENGTH.unpack_from(pending)[0]
            if len(pending) < end:
                self._pending, self.missing_size = pending, end - len(pending)
                return
            self._decode_frame(pending[_LENGTH.size : end])
            pending = pending[end:]

    def take_changed_pages(self) -> ChangedPages | None:
        """Return the pages that were decoded since the last call, or None before the header."""
        return self._builder.take_changed_pages() if self._builder else None

    def get_result(self) -> Weights:
        header, builder = self._header, self._builder
        if header is not None and builder is not None and not self._pending:
            if self._checksum is not None:
                return check_checksum(builder.get_result(), self._checksum)
            is_complete = header.get_segment_length(builder.segment_count) <= 0
            if is_complete and header.delta_bound is not None:
                return builder.get_result()
        raise CorruptDataError("the encoded update does not end with its trailer")

    def _decode_frame(self, frame: memoryview) -> None:
        header, builder, parent = self._header, self._builder, self._parent
        if header is None or builder is None:
            header = self._header = _decode_value(frame, _Header)
            check_base_size(parent.parameter_count, header.parameter_count)
            dtype = header.dtype
            if header.delta_bound is not None:
                dtype = select_sum_type(parent, header.grid_step, header.delta_bound)
            self._builder = WeightsBuilder(
                parent, header.grid_step, dtype, header.segment_length, header.delta_scale
            )
        elif (length := header.get_segment_length(builder.segment_count)) > 0:
            builder.add_segment(*_decode_segment(frame, length, header.dtype))
        else:
            self._checksum = _decode_value(frame, bytes)


def read_parameter_count(stream: bytes) -> int:
    """Return the size of the weights that an encoded update applies to."""
    return _decode_value(next(_split_frames(memoryview(stream)[1:])), _Header).parameter_count


def decode_deltas(stream: bytes, max_delta_count: int) -> Update | None:
    """Return the update in a verified diff, up to the segment that reaches `max_delta_count`.

    None means that the diff has another encoding. No weights are needed.
    """
    if stream[:1] != bytes([UPDATE_FORMAT_VERSION]):
        return None
    frames = _split_frames(memoryview(stream)[1:])
    header = _decode_value(next(frames), _Header)
    parts, indices = [], []
    for index, start in enumerate(range(0, header.parameter_count, header.segment_length)):
        length = header.get_segment_length(index)
        deltas, block_indices = _decode_segment(next(frames), length, header.dtype)
        if block_indices is None:
            block_indices = np.arange(count_blocks(length))
        parts.append(deltas)
        indices.append(block_indices + count_blocks(start))
        if (max_delta_count := max_delta_count - deltas.size) <= 0:
            break
    return Update(
        np.concatenate(parts), header.grid_step, np.concatenate(indices), header.delta_scale
    )


def _create_header(
    update: Update, count: int, item_size: int, length: int, bound: int | None
) -> _Header:
    return _Header(count, item_size, update.grid_step, length, bound, update.delta_scale)  # type: ignore[arg-type]


def _select_segment_length(update: Update, parameter_count: int) -> int:
    length = _SEGMENT_DELTA_COUNT * parameter_count // max(1, update.deltas.size)
    return CHUNK_LENGTH * max(1, length // CHUNK_LENGTH)


def _encode_segment(
    header: _Header, index: int, deltas: IntegerArray, block_indices: IntegerArray | None
) -> bytes:
    bitmap = None
    if block_indices is not None:
        is_changed = np.zeros(count_blocks(header.get_segment_length(index)), bool)
        is_changed[block_indices] = True
        bitmap = np.packbits(is_changed).tobytes()
    return _encode_frame(_Segment(bitmap, encode_chunk(deltas, header.dtype)))


def _split_frames(data: memoryview) -> Iterator[memoryview]:
    while len(data) >= _LENGTH.size:
        end = _LENGTH.size + _LENGTH.unpack_from(data)[0]
        yield data[_LENGTH.size : end]
        data = data[end:]
    raise CorruptDataError("the encoded update ends before its last segment")


def _decode_segment(
    frame: memoryview, length: int, dtype: np.dtype
) -> tuple[IntegerArray, IntegerArray | None]:
    """Return the deltas and the relative block indexes of a segment of `length` weights."""
    segment, block_indices = _decode_value(frame, _Segment), None
    if segment.block_bitmap is not None:
        bitmap = np.frombuffer(segment.block_bitmap, np.uint8)
        block_indices = np.flatnonzero(np.unpackbits(bitmap, count=count_blocks(length)).view(bool))
        length = count_block_values(block_indices, length)
    return decode_chunk(segment.chunk, length, dtype), block_indices


def _encode_frame(value: object) -> bytes:
    body = msgspec.msgpack.encode(value)
    return _LENGTH.pack(len(body)) + body


def _decode_value(frame: memoryview, value_type: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(frame, type=value_type)
    except (msgspec.DecodeError, RecursionError) as error:
        raise CorruptDataError(f"the encoded update is malformed: {error}") from error
