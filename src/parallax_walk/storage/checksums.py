"""The checksum in the last column of every row of the state database."""

from collections.abc import Sequence

import msgspec

from parallax_walk.protocol.records import compute_hash

CHECKSUMMED_COLUMNS = {
    "identity": "store_id, ledger_end, write_count",
    "state": "key, value",
    "ledger": "slot, generation, hash, row",
}


def append_checksum(*columns: object) -> tuple[object, ...]:
    return (*columns, compute_hash(msgspec.msgpack.encode(columns))[:8])


def has_valid_checksum(row: Sequence[object]) -> bool:
    return tuple(row) == append_checksum(*row[:-1])


def get_table_query(table: str) -> str:
    return f"SELECT {CHECKSUMMED_COLUMNS[table]}, checksum FROM {table}"
