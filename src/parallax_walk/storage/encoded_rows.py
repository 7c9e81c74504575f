"""Ledger rows as bytes. Every site copies and links every row, and decoding one takes 30 us."""

from typing import NamedTuple

import msgspec

from parallax_walk.protocol.records import LedgerRow, compute_hash, read_parent_hash

# The bytes of the record, and the certificate.
_DECODER = msgspec.msgpack.Decoder(tuple[tuple[bytes], msgspec.Raw])


class EncodedRow(NamedTuple):
    slot: int
    hash: bytes
    parent_hash: bytes
    # Decodes as a `LedgerRow`.
    data: bytes


def encode_row(row: LedgerRow) -> EncodedRow:
    record = row.record
    return EncodedRow(record.slot, record.hash, record.parent_hash, msgspec.msgpack.encode(row))


def parse_row(slot: int, record_hash: bytes, data: bytes) -> EncodedRow | None:
    """Return None if `data` needs a full decoding: it is damaged, or of record format 1."""
    try:
        (record_data,), _ = _DECODER.decode(data)
        parent_hash = read_parent_hash(record_data)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
    is_intact = compute_hash(record_data) == record_hash
    return EncodedRow(slot, record_hash, parent_hash, data) if is_intact else None
