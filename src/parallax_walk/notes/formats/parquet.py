"""Parquet, streamed in small batches whatever the size of its row groups."""

from collections.abc import Iterator, Sequence
from typing import IO, Any

import pyarrow
import pyarrow.parquet

from parallax_walk.notes.formats.binary_columns import has_padded_text
from parallax_walk.notes.formats.columns import (
    EXAMPLE_FIELDS,
    Layout,
    describe_note_columns,
    find_layout,
    find_partition_columns,
    get_field_name,
    has_note_column,
    open_table_source,
)
from parallax_walk.notes.formats.rows import BadRow, ReadOptions, Row, SourceFileError
from parallax_walk.notes.formats.values import merge_subfields, read_values
from parallax_walk.notes.identifiers import decode_identifier

BATCH_ROW_COUNT = 256
BUFFER_BYTES = 1024 * 1024
# From these magnitudes on, consecutive integers have the same value in the type.
_ROUNDING_LIMITS = {pyarrow.float16(): 2**11, pyarrow.float32(): 2**24, pyarrow.float64(): 2**53}
_ROUNDING_REASON = "an identifier is rounded by its floating-point column; export it as a string"


def read_parquet(stream: IO[bytes], options: ReadOptions) -> Iterator[Row]:
    """Parquet text is UTF-8, whatever `options.encoding` is."""
    row_number = 0
    try:
        file = pyarrow.parquet.ParquetFile(
            stream, buffer_size=BUFFER_BYTES, pre_buffer=False, page_checksum_verification=True
        )
        empty_table = file.schema_arrow.empty_table().flatten()
        names = empty_table.column_names
        if not has_note_column(names, options):
            raise SourceFileError(
                f"no column named {describe_note_columns(options)}; check --text-column"
            )
        partitions = find_partition_columns(names, options)
        names = [*names, *partitions]
        layout = find_layout(names, options)
        answers = open_table_source(names, layout, options)
        if (
            file.metadata.num_rows
            and layout.text is not None
            and names[layout.text] not in partitions
        ):
            check_text_column(empty_table.column(layout.text))
        fields = [field for field in EXAMPLE_FIELDS if getattr(layout, field) is not None]
        selected_names = [
            name
            for index, name in enumerate(names)
            if index in layout or get_field_name(name) in fields
        ]
        layout = Layout(
            *(None if index is None else selected_names.index(names[index]) for index in layout)
        )
        file_names = [name for name in selected_names if name not in partitions]
        limits = {
            index: _ROUNDING_LIMITS[column_type]
            for index in (layout.patient, layout.note_id)
            if index is not None
            and selected_names[index] in file_names
            and pyarrow.types.is_floating(column_type := empty_table[selected_names[index]].type)
        }
        padded_indices = [
            index
            for role, index in (("patient", layout.patient), ("note_id", layout.note_id))
            if index is not None
            and selected_names[index] in file_names
            and has_padded_text(_read_binary_values(file, selected_names[index]), role, answers)
        ]
        for batch in file.iter_batches(BATCH_ROW_COUNT, columns=file_names, use_threads=False):
            table = pyarrow.Table.from_batches([batch]).flatten()
            columns: list[Sequence[Any]] = [
                [partitions[name]] * len(table)
                if name in partitions
                else _list_values(table.column(name))
                for name in selected_names
            ]
            for index in set(padded_indices):
                columns[index] = [
                    decode_identifier(value, True) if isinstance(value, bytes) else value
                    for value in columns[index]
                ]
            for values in zip(*columns, strict=True):
                row_number += 1
                position = f"row {row_number}"
                if any(abs(values[index] or 0) >= limit for index, limit in limits.items()):
                    yield BadRow(position, _ROUNDING_REASON, is_uncertain=True)
                else:
                    yield read_values(
                        position,
                        merge_subfields(selected_names, values, layout),
                        layout,
                        options,
                        answers,
                    )
    except (pyarrow.ArrowException, OSError, OverflowError, ValueError):
        raise SourceFileError(f"not valid Parquet after row {row_number}") from None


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
        column = column.cast(pyarrow.timestamp("us"), safe=False)
    return column.to_pylist()


def check_text_column(column: pyarrow.ChunkedArray) -> None:
    try:
        column.cast(pyarrow.large_binary())
    except pyarrow.ArrowNotImplementedError:
        raise SourceFileError("the text is not a string column; check --text-column") from None
