"""Parquet, streamed in small batches whatever the size of its row groups."""

from collections.abc import Iterable, Iterator, Sequence
from typing import IO, Any

import pyarrow
import pyarrow.parquet

from parallax_walk.notes.contract import SourceKind
from parallax_walk.notes.identifiers import (
    INTEGER_BYTE_COUNTS,
    Identifier,
    decode_identifier,
    may_be_integer,
)
from parallax_walk.notes.readers.columns import (
    describe_note_columns,
    find_partition_columns,
    find_table_layout,
    has_note_column,
)
from parallax_walk.notes.readers.options import BinaryIds
from parallax_walk.notes.readers.rows import BadRow, Row, SourceFileError
from parallax_walk.notes.readers.sources import Source, SourceFile
from parallax_walk.notes.readers.values import read_values

BATCH_ROW_COUNT = 256
BUFFER_BYTES = 1024 * 1024
# From these magnitudes on, consecutive integers have the same value in the type.
_ROUNDING_LIMITS = {pyarrow.float16(): 2**11, pyarrow.float32(): 2**24, pyarrow.float64(): 2**53}
_ICEBERG_REASON = (
    "this is a data file of an Iceberg table, which logs its deleted rows elsewhere; export the "
    "table's current rows as plain Parquet or CSV files"
)
_ROUNDING_REASON = "an identifier is rounded by its floating-point column; export it as a string"


def read_parquet(stream: IO[bytes], source_file: SourceFile) -> Iterator[Row]:
    """Parquet text is UTF-8, whatever `options.encoding` is."""
    row_number, source = 0, source_file.sources.open_source(SourceKind.TABLE)
    try:
        file = pyarrow.parquet.ParquetFile(
            stream, buffer_size=BUFFER_BYTES, pre_buffer=False, page_checksum_verification=True
        )
        if b"iceberg.schema" in (file.metadata.metadata or ()):
            raise SourceFileError(_ICEBERG_REASON)
        schema = file.schema_arrow.empty_table().flatten()
        if not has_note_column(schema.column_names, source.contract):
            raise SourceFileError(f"no column named {describe_note_columns(source.contract)}")
        partitions = find_partition_columns(schema.column_names, source_file)
        names, column_count = [*schema.column_names, *partitions], schema.num_columns
        layout = find_table_layout(names, source)
        if file.metadata.num_rows and layout.text in range(column_count):
            _check_text_column(schema.column(layout.text))
        indices = [i for i in range(column_count) if i in (*layout, *dict(layout.example_fields))]
        limits, padded_indices = {}, set()
        for role, index in (("patient", layout.patient), ("note_id", layout.note_id)):
            if index is None or index >= column_count:
                continue
            if pyarrow.types.is_floating(schema.column(index).type):
                limits[index] = _ROUNDING_LIMITS[schema.column(index).type]
            elif _has_padded_text(_read_binary_values(file, names[index]), role, source):
                padded_indices.add(index)
        selected_names = [names[index] for index in indices]
        for batch in file.iter_batches(BATCH_ROW_COUNT, columns=selected_names, use_threads=False):
            table = pyarrow.Table.from_batches([batch]).flatten()
            columns: list[Sequence[Any]] = [[partitions.get(name)] * len(table) for name in names]
            for index in indices:
                columns[index] = _list_values(table.column(names[index]))
            for index in padded_indices:
                columns[index] = [
                    decode_identifier(value, True) if isinstance(value, bytes) else value
                    for value in columns[index]
                ]
            for values in zip(*columns, strict=True):
                row_number += 1
                if limits and any(abs(values[i] or 0) >= limit for i, limit in limits.items()):
                    yield BadRow(f"row {row_number}", _ROUNDING_REASON, is_uncertain=True)
                else:
                    yield read_values(f"row {row_number}", values, layout, source)
    except (pyarrow.ArrowException, OSError, OverflowError, ValueError):
        raise SourceFileError(f"not valid Parquet after row {row_number}") from None


def _has_padded_text(values: Iterable[bytes | None], role: str, source: Source) -> bool:
    """Whether binary identifiers are NUL-padded text, and not little-endian integers."""
    key, properties = f"binary {role}", source.contract.properties
    if key in properties and source.options.binary_ids is None:
        return properties[key] == BinaryIds.TEXT
    has_text, has_ambiguous_value, has_only_digits = False, False, True
    for value in values:
        if value is None or not any(value):
            continue
        if not isinstance(decode_identifier(value, is_padded_text=True), Identifier):
            if len(value) in INTEGER_BYTE_COUNTS:
                properties[key] = BinaryIds.INTEGER
                return False
        elif may_be_integer(value):
            has_ambiguous_value = True
            # As text, 01 would be the same identifier as 1.
            has_only_digits &= value.rstrip(b"\0").isdigit() and not value.startswith(b"0")
        else:
            has_text |= len(value) > 2
    if source.options.binary_ids or has_text or (has_ambiguous_value and has_only_digits):
        properties[key] = source.options.binary_ids or BinaryIds.TEXT
    elif has_ambiguous_value:
        raise SourceFileError(
            "short binary identifiers may be NUL-padded text or integers; pass --binary-ids text "
            "or --binary-ids integer"
        )
    return properties.get(key) == BinaryIds.TEXT


def _read_binary_values(file: pyarrow.parquet.ParquetFile, name: str) -> Iterator[bytes | None]:
    """Yield no bytes if the column has another type."""
    for batch in file.iter_batches(BATCH_ROW_COUNT, columns=[name], use_threads=False):
        for value in _list_values(pyarrow.Table.from_batches([batch]).flatten().column(name)):
            if not isinstance(value, bytes | None):
                return
            yield value


def _list_values(column: pyarrow.ChunkedArray) -> list[object]:
    """A time becomes whole microseconds in UTC, which is all that `datetime` holds."""
    if pyarrow.types.is_timestamp(column.type):
        has_zone, column = column.type.tz, column.cast(pyarrow.timestamp("us"), safe=False)
        if has_zone:
            return [time and f"{time}Z" for time in column.to_pylist()]
    return column.to_pylist()


def _check_text_column(column: pyarrow.ChunkedArray) -> None:
    try:
        column.cast(pyarrow.large_binary())
    except pyarrow.ArrowNotImplementedError:
        raise SourceFileError("the text is not a string column; check --text-column") from None
