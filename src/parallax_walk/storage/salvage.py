"""The state that survives a damaged database, such as one that was copied during a write.

The values of one source are taken together or not at all, because a record may depend on the
manifest that was stored with it. The result is equivalent to a backup.
"""

import sqlite3
from collections.abc import Iterator, Mapping
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from parallax_walk.storage.checksums import append_checksum, get_table_query, has_valid_checksum
from parallax_walk.storage.files import write_file
from parallax_walk.storage.layout import MANIFEST_HISTORY_PREFIX
from parallax_walk.storage.write_ahead_log import has_foreign_log

# A copy of the database's values. It is replaced atomically, so that any backup has it whole.
VALUES_COPY_NAME = "values-copy"


class SalvagedState(NamedTuple):
    write_count: int
    values: dict[str, bytes]
    # A database whose ledger is no newer than `values`, if one can be read.
    database_uri: str | None


def write_values_copy(directory: Path, write_count: int, values: Mapping[str, bytes]) -> None:
    data = msgspec.msgpack.encode(append_checksum(write_count, values))
    write_file(directory / VALUES_COPY_NAME, data, mode=0o600)


def salvage_state(directory: Path, damaged_path: Path | None) -> SalvagedState | None:
    """Return the newest intact values in `directory` or in the database at `damaged_path`."""
    states, copy = [], _read_values_copy(directory)
    if damaged_path is not None:
        # `immutable` ignores the write-ahead log. Before release 0.5.0 there was no `copy`, and a
        # log that a backup copied later than the database may be all that names its weights.
        is_log_ignored = copy is not None and has_foreign_log(damaged_path)
        options = ["immutable=1"] if is_log_ignored else ["mode=ro", "immutable=1"]
        uri = damaged_path.resolve().as_uri()
        states += [_read_database(f"{uri}?{option}") for option in options]
    newest = max(filter(None, states), key=lambda state: state.write_count, default=None)
    if copy and newest and copy.write_count > newest.write_count:
        manifests = {
            key: value
            for key, value in newest.values.items()
            if key.startswith(MANIFEST_HISTORY_PREFIX)
        }
        return SalvagedState(copy.write_count, manifests | copy.values, newest.database_uri)
    return newest or copy


def salvage_ledger_rows(state: SalvagedState) -> Iterator[tuple[object, ...]]:
    """Yield the intact rows of the ledger of `state`, up to a damaged page."""
    if state.database_uri is not None:
        with (
            suppress(sqlite3.DatabaseError, UnicodeDecodeError),
            closing(sqlite3.connect(state.database_uri, uri=True)) as database,
        ):
            yield from filter(has_valid_checksum, database.execute(get_table_query("ledger")))


def _read_database(uri: str) -> SalvagedState | None:
    with (
        suppress(sqlite3.DatabaseError, UnicodeDecodeError),
        closing(sqlite3.connect(uri, uri=True)) as database,
    ):
        identity = database.execute(get_table_query("identity")).fetchone()
        rows = database.execute(get_table_query("state")).fetchall()
        # This query reads the index, which shows a row that the table has lost.
        keys = {key for (key,) in database.execute("SELECT key FROM state ORDER BY key")}
        values = {key: value for key, value, _ in rows}
        if identity and all(map(has_valid_checksum, (identity, *rows))) and keys <= values.keys():
            return SalvagedState(identity[2], values, uri)
    return None


def _read_values_copy(directory: Path) -> SalvagedState | None:
    with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        data = (directory / VALUES_COPY_NAME).read_bytes()
        row = msgspec.msgpack.decode(data, type=tuple[int, dict[str, bytes], bytes])
        if has_valid_checksum(row):
            return SalvagedState(row[0], row[1], None)
    return None
