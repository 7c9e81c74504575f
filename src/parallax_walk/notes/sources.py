"""Finds source files and reads each with the reader for its format."""

import gzip
import os
import zlib
from collections.abc import Callable, Iterator, Sequence
from enum import StrEnum
from pathlib import Path
from typing import IO, cast

from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.formats.delimited import read_delimited
from parallax_walk.notes.formats.json_document import read_json_document
from parallax_walk.notes.formats.json_lines import read_json_lines
from parallax_walk.notes.formats.rows import (
    MAX_NOTE_CHARACTERS,
    Note,
    ReadOptions,
    Row,
    SourceFileError,
    decode_stream,
)


class SourceFormat(StrEnum):
    JSONL = "jsonl"
    JSON = "json"
    CSV = "csv"
    PARQUET = "parquet"
    TEXT = "text"


SUFFIX_FORMATS = {
    **dict.fromkeys((".jsonl", ".ndjson"), SourceFormat.JSONL),
    ".json": SourceFormat.JSON,
    **dict.fromkeys((".csv", ".tsv", ".psv"), SourceFormat.CSV),
    **dict.fromkeys((".parquet", ".pq"), SourceFormat.PARQUET),
    **dict.fromkeys((".txt", ".text", ".md"), SourceFormat.TEXT),
}


def find_source_files(sources: Sequence[Path], output_directory: Path) -> Iterator[Path]:
    """Expand directories in sorted order, without hidden entries and `output_directory`."""
    excluded = output_directory.resolve()
    for source in sources:
        if source.is_file():
            yield source
            continue
        if not source.is_dir():
            raise ConfigurationError(f"source {source} is not a regular file or a directory")
        if source.resolve() == excluded:
            raise ConfigurationError(f"--output must differ from the source directory {source}")
        for parent, directories, files in os.walk(source, onerror=raise_error, followlinks=True):
            directories[:] = sorted(
                name
                for name in directories
                if not name.startswith(".") and Path(parent, name).resolve() != excluded
            )
            yield from (Path(parent, name) for name in sorted(files) if not name.startswith("."))


def raise_error(error: OSError) -> None:
    raise error


def read_source(
    path: Path, file: IO[bytes], source_format: SourceFormat | None, options: ReadOptions
) -> Iterator[Row]:
    """Read `file`, opened from `path`. A `source_format` of None is taken from the suffix."""
    name = path.name.lower()
    source_format = source_format or SUFFIX_FORMATS.get(Path(name.removesuffix(".gz")).suffix)
    if source_format is None:
        raise SourceFileError(
            f"the suffix is not one of {', '.join(SUFFIX_FORMATS)}; name the format with --format"
        )
    stream = cast(IO[bytes], gzip.GzipFile(fileobj=file)) if name.endswith(".gz") else file
    try:
        if stream is not file:
            # The gzip checksum is at the end. Verify it before any corrupt note can be stored.
            stream.seek(0, os.SEEK_END)
            stream.seek(0)
        yield from get_reader(source_format)(stream, options)
    # The messages of these exceptions can quote the file, so they are replaced.
    except (gzip.BadGzipFile, EOFError, zlib.error):
        raise SourceFileError("the gzip data is truncated or corrupt") from None
    except UnicodeError:
        raise SourceFileError(f"not valid {options.encoding}; check --encoding") from None


def get_reader(source_format: SourceFormat) -> Callable[[IO[bytes], ReadOptions], Iterator[Row]]:
    match source_format:
        case SourceFormat.JSONL:
            return read_json_lines
        case SourceFormat.JSON:
            return read_json_document
        case SourceFormat.CSV:
            return read_delimited
        case SourceFormat.TEXT:
            return read_text_file
        case SourceFormat.PARQUET:
            # Importing pyarrow costs time and memory that the other formats do not need.
            from parallax_walk.notes.formats.parquet import read_parquet

            return read_parquet


def read_text_file(stream: IO[bytes], options: ReadOptions) -> Iterator[Row]:
    text_stream = decode_stream(stream, options.encoding)
    yield Note("line 1", text_stream.read(MAX_NOTE_CHARACTERS + 1))
