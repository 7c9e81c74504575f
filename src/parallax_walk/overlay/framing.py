"""The framing of one connection: frames are cut into fragments that interleave by channel.

A fragment is a 32-bit big-endian header and a payload. The header holds the channel in its top
7 bits, a flag on the last fragment of a frame, and the payload size in its low 24 bits. Channels
0 to 31 are the frame priorities, so an urgent frame overtakes a partly sent bulk frame.
"""

import struct
from collections.abc import Callable

from parallax_walk.errors import InvalidMessageError

CONTROL_PRIORITY = 0
PRIORITY_COUNT = 32
# Carries the link layer's own messages, each in a single fragment.
LINK_CHANNEL = PRIORITY_COUNT

MAX_FRAME_SIZE = 16 * 2**20
MAX_LINK_MESSAGE_SIZE = 1024
MAX_REASSEMBLY_SIZE = 4 * MAX_FRAME_SIZE

_HEADER = struct.Struct("!I")
_CHANNEL_SHIFT = 25
_FINAL_FLAG = 1 << 24
_SIZE_MASK = _FINAL_FLAG - 1

# A fragment of this size fills four TLS records exactly.
MAX_FRAGMENT_SIZE = 2**16 - _HEADER.size


def encode_fragment(channel: int, payload: bytes | memoryview, is_final: bool = True) -> bytes:
    return _HEADER.pack(channel << _CHANNEL_SHIFT | is_final * _FINAL_FLAG | len(payload)) + payload


class FrameDecoder:
    """Reassembles frames from a byte stream, and calls `on_frame(channel, frame)` for each."""

    def __init__(self, on_frame: Callable[[int, bytes], None]) -> None:
        self._on_frame = on_frame
        self._partial_header = b""
        self._partial_frames: dict[int, bytearray] = {}
        self._reassembly_size = 0
        self._channel = 0
        self._is_final = False
        self._missing_size = 0

    def feed_bytes(self, data: bytes) -> None:
        """Consume `data`. After an InvalidMessageError the stream cannot be resumed."""
        if self._partial_header:
            data, self._partial_header = self._partial_header + data, b""
        offset, size = 0, len(data)
        while offset < size:
            if not self._missing_size:
                if size - offset < _HEADER.size:
                    self._partial_header = data[offset:]
                    return
                self._start_fragment(_HEADER.unpack_from(data, offset)[0])
                offset += _HEADER.size
            end = min(size, offset + self._missing_size)
            self._append_payload(data[offset:end])
            offset = end

    def _start_fragment(self, header: int) -> None:
        channel, size = header >> _CHANNEL_SHIFT, header & _SIZE_MASK
        is_final = bool(header & _FINAL_FLAG)
        if channel > LINK_CHANNEL:
            raise InvalidMessageError(f"fragment channel {channel} exceeds {LINK_CHANNEL}")
        if channel == LINK_CHANNEL and (size > MAX_LINK_MESSAGE_SIZE or not is_final):
            raise InvalidMessageError(
                f"link message is fragmented or exceeds {MAX_LINK_MESSAGE_SIZE} bytes"
            )
        if size > MAX_FRAGMENT_SIZE:
            raise InvalidMessageError(f"fragment size {size} exceeds {MAX_FRAGMENT_SIZE} bytes")
        if self._partial_frames:
            if len(self._partial_frames.get(channel, b"")) + size > MAX_FRAME_SIZE:
                raise InvalidMessageError(f"frame size exceeds {MAX_FRAME_SIZE} bytes")
            if self._reassembly_size + size > MAX_REASSEMBLY_SIZE:
                raise InvalidMessageError(f"incomplete frames exceed {MAX_REASSEMBLY_SIZE} bytes")
        self._channel, self._is_final, self._missing_size = channel, is_final, size

    def _append_payload(self, payload: bytes) -> None:
        self._missing_size -= len(payload)
        is_complete = self._is_final and not self._missing_size
        partial_frame = self._partial_frames.get(self._channel)
        if partial_frame is None:
            if is_complete:
                self._on_frame(self._channel, payload)
                return
            partial_frame = self._partial_frames[self._channel] = bytearray()
        partial_frame += payload
        self._reassembly_size += len(payload)
        if is_complete:
            del self._partial_frames[self._channel]
            self._reassembly_size -= len(partial_frame)
            self._on_frame(self._channel, bytes(partial_frame))
