"""A `.json` file: an array of records, one object, or JSON Lines."""

import json
import re
from collections.abc import Iterator
from typing import IO, Any

from parallax_walk.notes.readers.json_lines import JsonRow, RecordParser, read_json_lines
from parallax_walk.notes.readers.rows import (
    MAX_NOTE_CHARACTERS,
    SourceFileError,
    decode_stream,
)
from parallax_walk.notes.readers.sources import SourceFile

CHUNK_CHARACTERS = 1024 * 1024

_DECODER = json.JSONDecoder(strict=False)
_ARRAY_START = re.compile(r"\ufeff?\s*\[")
# A first line that ends within the object that it opens.
_MULTILINE_OBJECT_START = re.compile(r"\ufeff?\s*(?=\{(?:[^\n]*[\[{,:])?[ \t]*\n)")
_NON_WHITESPACE = re.compile(r"\S")
_ITEM_END = re.compile(r"\s*(?:,|(?=\]))")


def read_json_document(stream: IO[bytes], file: SourceFile) -> Iterator[JsonRow]:
    text_stream = decode_stream(stream, file.options.codec)
    buffer = text_stream.read(CHUNK_CHARACTERS)
    parser = RecordParser(file)
    if start := _ARRAY_START.match(buffer):
        for number, item in enumerate(read_array_items(text_stream, buffer[start.end() :]), 1):
            yield from parser.parse_record(f"item {number}", item)
    elif start := _MULTILINE_OBJECT_START.match(buffer):
        record = read_object(text_stream, buffer[start.end() :])
        yield from parser.parse_record("line 1", record)
    else:
        stream.seek(0)
        yield from read_json_lines(stream, file)
    parser.check_file()


def read_object(text_stream: IO[str], buffer: str) -> Any:
    buffer += text_stream.read(MAX_NOTE_CHARACTERS + 1 - len(buffer))
    try:
        if len(buffer) <= MAX_NOTE_CHARACTERS:
            return _DECODER.decode(buffer)
    except (ValueError, RecursionError):
        pass
    raise SourceFileError(
        f"not a single JSON object of at most {MAX_NOTE_CHARACTERS} characters; "
        "convert it to JSON Lines, for example with `jq -c .` or `jq -c '.data[]'`"
    )


def read_array_items(text_stream: IO[str], buffer: str) -> Iterator[Any]:
    """Decode one item at a time. `buffer` holds the text after the opening bracket."""
    offset = 0
    while True:
        offset = skip_whitespace(buffer, offset)
        if buffer.startswith("]", offset):
            break
        try:
            item, item_end = _DECODER.raw_decode(buffer, offset)
            delimiter = _ITEM_END.match(buffer, item_end)
        except (ValueError, RecursionError):
            delimiter = None
        if delimiter:
            offset = delimiter.end()
            yield item
            continue
        # The item is incomplete or invalid. Doubling the buffer keeps the retries linear in time.
        buffer, offset = buffer[offset:], 0
        read_size = min(max(CHUNK_CHARACTERS, len(buffer)), MAX_NOTE_CHARACTERS + 1 - len(buffer))
        if not (chunk := text_stream.read(read_size)):
            raise SourceFileError(
                "the JSON array is truncated, or its next item is invalid or longer than "
                f"{MAX_NOTE_CHARACTERS} characters"
            )
        buffer += chunk
    remaining_chunks = iter(lambda: text_stream.read(CHUNK_CHARACTERS), "")
    if buffer[offset + 1 :].strip() or any(chunk.strip() for chunk in remaining_chunks):
        raise SourceFileError(
            "text follows the end of the JSON array; for JSON Lines, pass --format jsonl"
        )


def skip_whitespace(text: str, offset: int) -> int:
    match = _NON_WHITESPACE.search(text, offset)
    return match.start() if match else len(text)
