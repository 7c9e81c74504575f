"""Finds source files and reads each with the reader for its format."""

import codecs
import dataclasses
import gzip
import os
import re
import zlib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import IO, cast
from urllib.parse import unquote

from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.changes import FILE_NAME_TYPE
from parallax_walk.notes.contract import SourceFormat, SourceKind
from parallax_walk.notes.readers.delimited import read_delimited
from parallax_walk.notes.readers.file_options import (
    add_stored_options,
    check_quoting,
    extract_file_options,
)
from parallax_walk.notes.readers.json_document import read_json_document
from parallax_walk.notes.readers.json_lines import JsonRow, read_json_lines
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.readers.rows import SourceFileError
from parallax_walk.notes.readers.sources import RunSources, SourceFile
from parallax_walk.notes.readers.text_file import has_rows, read_text_file

CHUNK_BYTES = 1024 * 1024
_MAX_SUFFIX_LENGTH = 9
# Hidden entries, and what file managers, Office and Spark leave beside the data.
IGNORED_NAME = re.compile(
    r"\..*|~\$.*|(eh)?thumbs\.db|desktop\.ini|__macosx|@eadir|.*:zone\.identifier"
    r"|_temporary|_success(\.crc)?|_(common_)?metadata|_(started|committed)_\w+",
    re.IGNORECASE,
)
# How Spark, Hive and Arrow write a column by which a table is partitioned.
_PARTITION = re.compile(r"([^=]+)=(?:__HIVE_DEFAULT_PARTITION__)?(.*)")
# Where Delta, Hudi, Iceberg and Paimon tables log which of their rows and files are current.
_TABLE_LOG_PATTERNS = (
    "_delta_log",
    ".hoodie",
    "metadata/*.metadata.json*",
    "manifest/manifest-list-*",
)
SUFFIX_FORMATS = {
    **dict.fromkeys((".jsonl", ".ndjson"), SourceFormat.JSONL),
    ".json": SourceFormat.JSON,
    **dict.fromkeys((".csv", ".tsv", ".psv"), SourceFormat.CSV),
    **dict.fromkeys((".parquet", ".pq"), SourceFormat.PARQUET),
    **dict.fromkeys((".txt", ".text", ".md"), SourceFormat.TEXT),
}


def find_source_files(
    sources: Sequence[Path], output_directory: Path
) -> Iterator[tuple[Path, bytes]]:
    """Yield each file that is not ignored or in `output_directory`, and its name as a version."""
    excluded = output_directory.resolve()
    for source in sources:
        if source.is_file():
            _check_table_log(source.parent, source)
            yield source, _encode_file_name(source.name)
            continue
        if not source.is_dir():
            raise ConfigurationError(f"source {source} is not a regular file or a directory")
        if source.resolve() == excluded:
            raise ConfigurationError(f"--output must differ from the source directory {source}")
        for path in _list_directory(source, excluded):
            yield path, _encode_file_name(str(path.relative_to(source)))


def _encode_file_name(name: str) -> bytes:
    """Digits compare as numbers, so that night10 follows night9."""
    return FILE_NAME_TYPE + os.fsencode(re.sub(r"[0-9]+", lambda match: match[0].zfill(20), name))


def _list_directory(directory: Path, excluded: Path) -> Iterator[Path]:
    _check_table_log(directory, directory)
    for path in sorted(directory.iterdir()):
        if IGNORED_NAME.fullmatch(path.name):
            continue
        if not path.is_dir():
            yield path
        elif path.resolve() != excluded:
            yield from _list_directory(path, excluded)


def _check_table_log(directory: Path, source: Path) -> None:
    """Raise ConfigurationError if `directory` is, or holds data of, a table that has a log."""
    if source.is_file() and SUFFIX_FORMATS.get(source.suffix) != SourceFormat.PARQUET:
        return
    for table in (directory.resolve(), *directory.resolve().parents):
        if any(any(table.glob(pattern)) for pattern in _TABLE_LOG_PATTERNS):
            raise ConfigurationError(
                f"source {source} is in an Iceberg, Paimon, Delta or Hudi table, whose files "
                "include deleted and uncommitted rows; export the table's current rows as plain "
                "Parquet or CSV files, outside its directory"
            )


def open_source_file(path: Path) -> IO[bytes]:
    if not path.is_file():
        raise SourceFileError("not a regular file")
    try:
        return path.open("rb")
    except OSError as error:
        raise SourceFileError(f"cannot open: {error.strerror}") from None


def read_source(path: Path, file: IO[bytes], sources: RunSources) -> Iterator[JsonRow]:
    """Read `file`, which was opened from `path`."""
    name = path.name.lower()
    # The contract has the suffix, whose digits may be a date or an identifier.
    suffix = re.sub(r"\d+", "#", Path(name.removesuffix(".gz")).suffix)
    suffix = suffix.encode(errors="replace").decode()[:_MAX_SUFFIX_LENGTH]
    matches = filter(None, map(_PARTITION.fullmatch, path.parent.parts))
    partitions = {unquote(match[1]): unquote(match[2]) for match in matches}
    stream = cast(IO[bytes], gzip.GzipFile(fileobj=file)) if name.endswith(".gz") else file
    options = add_stored_options(sources.options, suffix, sources.list_candidates())
    try:
        options, source_format = _select_options(stream, suffix, options, sources)
        yield from get_reader(source_format)(stream, SourceFile(sources, options, partitions))
    # The messages of these exceptions can quote the file, so they are replaced.
    except (gzip.BadGzipFile, EOFError, zlib.error):
        raise SourceFileError("the gzip data is truncated or corrupt") from None
    except UnicodeError:
        raise SourceFileError(f"not valid {options.codec}; check --encoding") from None


def _select_options(
    stream: IO[bytes], suffix: str, options: ReadOptions, sources: RunSources
) -> tuple[ReadOptions, SourceFormat]:
    """`options` include the stored ones, which apply to no letter and garble no UTF-8 file."""
    given, suffix_format = sources.options, SUFFIX_FORMATS.get(suffix)
    tables = [item for item in sources.list_candidates() if item.kind == SourceKind.TABLE]
    is_format_stored = options.source_format and not given.source_format
    if (
        is_format_stored
        and suffix_format == SourceFormat.TEXT
        and not has_rows(stream, options, tables)
    ):
        options = given
    if (source_format := options.source_format or suffix_format) is None:
        raise SourceFileError(
            f"the suffix is not one of {', '.join(SUFFIX_FORMATS)}; name the format with --format"
        )
    for contract in tables if source_format == SourceFormat.CSV else ():
        check_quoting(options, suffix, contract)
    # Every file can be read as a text, so that answer must not cover a later one.
    stored_format = None if source_format in (suffix_format, SourceFormat.TEXT) else source_format
    sources.current_file = (suffix, extract_file_options(options, stored_format))
    if source_format != SourceFormat.PARQUET and _is_garbled(stream, options.codec):
        if given.encoding:
            raise SourceFileError(
                f"the file is UTF-8, not {given.encoding}; import it in a separate run without "
                "--encoding"
            )
        options = dataclasses.replace(options, encoding=None)
    return options, source_format


def _is_garbled(stream: IO[bytes], encoding: str) -> bool:
    """Whether `encoding`, which is meant for other files, would garble a UTF-8 file."""
    if codecs.lookup(encoding).name.startswith("utf-8"):
        return False
    chunks = iter(lambda: stream.read(CHUNK_BYTES), b"")
    try:
        is_utf8 = sum(not text.isascii() for text in codecs.iterdecode(chunks, "utf-8")) > 0
    except UnicodeDecodeError:
        is_utf8 = False
    stream.seek(0)
    return is_utf8


def get_reader(source_format: SourceFormat) -> Callable[[IO[bytes], SourceFile], Iterator[JsonRow]]:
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
            from parallax_walk.notes.readers.parquet import read_parquet

            return read_parquet
