"""Parquet, streamed in small batches whatever the size of its row groups."""

from collections.abc import Iterator
from typing import IO

import pyarrow
import pyarrow.parquet

from parallax_walk.notes.formats.rows import (
    Note,
    ReadOptions,
    Row,
    SourceFileError,
    find_text_column,
)

BATCH_ROW_COUNT = 256
BUFFER_BYTES = 1024 * 1024


def read_parquet(stream: IO[bytes], options: ReadOptions) -> Iterator[Row]:
    row_number = 0
    try:
        file = pyarrow.parquet.ParquetFile(stream, buffer_size=BUFFER_BYTES, pre_buffer=False)
        names = file.schema_arrow.names
        name = names[find_text_column(names, options.text_column)]
        for batch in file.iter_batches(BATCH_ROW_COUNT, columns=[name], use_threads=False):
            for value in batch.column(0).cast(pyarrow.large_binary()).to_pylist():
                row_number += 1
                text = (value or b"").decode(options.encoding, errors="surrogateescape")
                yield Note(f"row {row_number}", text)
    except pyarrow.ArrowNotImplementedError:
        raise SourceFileError(
            f"column {options.text_column!r} is not a string column; check --text-column"
        ) from None
    except (pyarrow.ArrowException, OSError):
        raise SourceFileError(f"not valid Parquet after row {row_number}") from None
