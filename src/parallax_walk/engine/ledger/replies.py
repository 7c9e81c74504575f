"""Compressing a reply with many rows. Consecutive records repeat about 70% of their bytes."""

import msgspec
import zstandard

from parallax_walk.engine.messages import LedgerRows
from parallax_walk.errors import InvalidMessageError
from parallax_walk.overlay.framing import MAX_FRAME_SIZE
from parallax_walk.protocol.records import LedgerRow
from parallax_walk.storage.encoded_rows import EncodedRow

# Fewer rows save too few bytes for the time that a compressor takes to start.
MIN_COMPRESSED_ROW_COUNT = 16

_DECODER = msgspec.msgpack.Decoder(list[LedgerRow])


def encode_reply(rows: list[EncodedRow]) -> LedgerRows:
    data = msgspec.msgpack.encode([msgspec.Raw(row.data) for row in rows])
    if len(rows) < MIN_COMPRESSED_ROW_COUNT:
        return LedgerRows(_DECODER.decode(data))
    return LedgerRows([], zstandard.compress(data, level=1))


def decode_reply(reply: LedgerRows) -> list[LedgerRow]:
    """Raise InvalidMessageError if `reply.compressed_rows` are damaged, or exceed a frame."""
    if not (data := reply.compressed_rows):
        return reply.rows
    try:
        if not 0 <= (size := zstandard.frame_content_size(data)) <= MAX_FRAME_SIZE:
            raise InvalidMessageError(f"compressed ledger rows declare {size} bytes")
        return _DECODER.decode(zstandard.decompress(data))
    except (zstandard.ZstdError, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidMessageError(f"compressed ledger rows do not decode: {error}") from error
