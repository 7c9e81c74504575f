"""Finds source files and reads each with the reader for its format."""

import codecs
import gzip
import os
import re
import zlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from typing import IO, cast
from urllib.parse import unquote

from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.formats.delimited import read_delimited
from parallax_walk.notes.formats.json_document import read_json_document
from parallax_walk.notes.formats.json_lines import read_json_lines
from parallax_walk.notes.formats.rows import ReadOptions, Row, SourceFileError, SourceFormat
from parallax_walk.notes.formats.text_file import read_text_file

CHUNK_BYTES = 1024 * 1024
# Hidden entries, and what file managers, Office and Spark leave beside the data.
IGNORED_NAME = re.compile(
    r"\..*|~\$.*|(eh)?thumbs\.db|desktop\.ini|__macosx|@eadir|.*:zone\.identifier"
    r"|_temporary|_success(\.crc)?|_(common_)?metadata|_(started|committed)_\w+",
    re.IGNORECASE,
)
# How Spark, Hive and Arrow write a column by which a table is partitioned.
_PARTITION = re.compile(r"([^=]+)=(?:__HIVE_DEFAULT_PARTITION__)?(.*)")
_TABLE_LOG_NAMES = ("_delta_log", ".hoodie")
SUFFIX_FORMATS = {
    **dict.fromkeys((".jsonl", ".ndjson"), SourceFormat.JSONL),
    ".json": SourceFormat.JSON,
    **dict.fromkeys((".csv", ".tsv", ".psv"), SourceFormat.CSV),
    **dict.fromkeys((".parquet", ".pq"), SourceFormat.PARQUET),
    **dict.fromkeys((".txt", ".text", ".md"), SourceFormat.TEXT),
}


def find_source_files(sources: Sequence[Path], output_directory: Path) -> Iterator[Path]:
    """Expand directories in sorted order, without ignored names and `output_directory`."""
    excluded = output_directory.resolve()
    for source in sources:
        if source.is_file():
            yield source
            continue
        if not source.is_dir():
            raise ConfigurationError(f"source {source} is not a regular file or a directory")
        if source.resolve() == excluded:
            raise ConfigurationError(f"--output must differ from the source directory {source}")
        yield from _list_directory(source, excluded)


def _list_directory(directory: Path, excluded: Path) -> Iterator[Path]:
    _check_table_log(directory)
    for path in sorted(directory.iterdir()):
        if IGNORED_NAME.fullmatch(path.name):
            continue
        if not path.is_dir():
            yield path
        elif path.resolve() != excluded:
            yield from _list_directory(path, excluded)


def _check_table_log(directory: Path) -> None:
    """Raise ConfigurationError for a Delta or Hudi table, or one of its partitions."""
    table = directory.resolve()
    while _PARTITION.fullmatch(table.name) and not _has_table_log(table):
        table = table.parent
    if _has_table_log(table):
        raise ConfigurationError(
            f"source {directory} is in a Delta or Hudi table, whose files include deleted and "
            "uncommitted rows; export the table's current rows as plain Parquet or CSV files"
        )


def _has_table_log(directory: Path) -> bool:
    return any(os.path.isdir(directory / name) for name in _TABLE_LOG_NAMES)


def get_source_format(path: Path, options: ReadOptions) -> SourceFormat | None:
    suffix = Path(path.name.lower().removesuffix(".gz")).suffix
    return options.source_format or SUFFIX_FORMATS.get(suffix)


def open_source_file(path: Path) -> IO[bytes]:
    if not path.is_file():
        raise SourceFileError("not a regular file")
    try:
        return path.open("rb")
    except OSError as error:
        raise SourceFileError(f"cannot open: {error.strerror}") from None


def read_source(path: Path, file: IO[bytes], options: ReadOptions) -> Iterator[Row]:
    """Read `file`, which was opened from `path`."""
    name = path.name.lower()
    source_format = get_source_format(path, options)
    if source_format is None:
        raise SourceFileError(
            f"the suffix is not one of {', '.join(SUFFIX_FORMATS)}; name the format with --format"
        )
    options.fhir_patients.start_file(path)
    matches = filter(None, map(_PARTITION.fullmatch, path.parent.parts))
    options = replace(
        options, partition_values={unquote(match[1]): unquote(match[2]) for match in matches}
    )
    stream = cast(IO[bytes], gzip.GzipFile(fileobj=file)) if name.endswith(".gz") else file
    try:
        if source_format != SourceFormat.PARQUET:
            check_encoding(stream, options.encoding)
        yield from get_reader(source_format)(stream, options)
    # The messages of these exceptions can quote the file, so they are replaced.
    except (gzip.BadGzipFile, EOFError, zlib.error):
        raise SourceFileError("the gzip data is truncated or corrupt") from None
    except UnicodeError:
        raise SourceFileError(f"not valid {options.encoding}; check --encoding") from None


def check_encoding(stream: IO[bytes], encoding: str) -> None:
    """Refuse a UTF-8 file that `encoding`, meant for other files of the run, would garble."""
    if codecs.lookup(encoding).name.startswith("utf-8"):
        return
    chunks = iter(lambda: stream.read(CHUNK_BYTES), b"")
    try:
        is_utf8 = sum(not text.isascii() for text in codecs.iterdecode(chunks, "utf-8")) > 0
    except UnicodeDecodeError:
        is_utf8 = False
    if is_utf8:
        raise SourceFileError(
            f"the file is UTF-8, not {encoding}; import it in a separate run without --encoding"
        )
    stream.seek(0)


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
