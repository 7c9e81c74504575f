"""Reads the public texts that `pin-texts` signs into the manifest.

Every site receives the manifest, so a file is accepted only if all of its field names are on an
allowlist. A patient export has further fields, whatever its system calls them.
"""

import csv
import io
import re
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from parallax_walk.config.evaluation import MAX_TOTAL_TEXT_BYTES, validate_evaluation_texts
from parallax_walk.errors import ConfigurationError
from parallax_walk.model.chat import normalize_line_endings
from parallax_walk.notes.note import encode_note
from parallax_walk.notes.readers.examples import read_example

# JSON escapes and indentation make a file several times as large as its texts.
MAX_FILE_BYTES = 16 * MAX_TOTAL_TEXT_BYTES
_SUFFIXES = (".jsonl", ".ndjson", ".json", ".csv", ".tsv")
_EXAMPLE_FIELDS = ("prompt", "completion", "messages")


def read_evaluation_texts(paths: Sequence[Path], text_column: str = "text") -> tuple[str, ...]:
    """Return the texts and examples of `paths`. No error quotes a value or a field name."""
    texts: list[str] = []
    for path in paths:
        first_index = len(texts)
        try:
            for row in _read_rows(path):
                texts.append(_encode_row(row, text_column.strip().lower()))
                validate_evaluation_texts(texts)
        except OSError as error:
            raise ConfigurationError(f"cannot read {path}: {error.strerror}") from None
        except UnicodeError:
            raise ConfigurationError(f"{path} is not UTF-8 text; save it as UTF-8") from None
        except (ValueError, RecursionError, csv.Error, msgspec.DecodeError) as error:
            row_number = len(texts) - first_index + 1
            raise ConfigurationError(f"{path}, row {row_number}: {error}") from None
        if len(texts) == first_index:
            raise ConfigurationError(f"{path} contains no valid note or example")
    return tuple(texts)


def _read_rows(path: Path) -> Iterator[Mapping[str, Any]]:
    suffix = path.suffix.lower()
    if suffix not in _SUFFIXES:
        raise ConfigurationError(f"{path} must be a file that ends in {', '.join(_SUFFIXES)}")
    if path.stat().st_size > MAX_FILE_BYTES:
        raise ConfigurationError(
            f"{path} exceeds {MAX_FILE_BYTES} bytes; at most {MAX_TOTAL_TEXT_BYTES} bytes of "
            "evaluation texts can be pinned"
        )
    content = path.read_text(encoding="utf-8-sig")
    if suffix == ".json":
        yield from msgspec.json.decode(content, type=list[dict[str, Any]])
    elif suffix in (".csv", ".tsv"):
        yield from _read_table(content, "\t" if suffix == ".tsv" else ",")
    else:
        for line in filter(str.strip, content.split("\n")):
            yield msgspec.json.decode(line, type=dict[str, Any])


def _read_table(content: str, default_delimiter: str) -> Iterator[Mapping[str, str]]:
    match = re.search("[,;\t]", content.partition("\n")[0])
    delimiter = match[0] if match else default_delimiter
    rows = filter(any, csv.reader(io.StringIO(content), delimiter=delimiter, strict=True))
    header: list[str] = next(rows, [])
    if len(set(header)) < len(header):
        raise ValueError("the header repeats a column name")
    for cells in rows:
        if len(cells) != len(header):
            raise ValueError(f"it has {len(cells)} cells, and the header has {len(header)}")
        yield dict(zip(header, cells, strict=True))


def _encode_row(row: Mapping[str, Any], text_column: str) -> str:
    fields = {name.strip().lower(): value for name, value in row.items()}
    allowed_names = (text_column, *_EXAMPLE_FIELDS, "id")
    if len(fields) < len(row) or not fields.keys() <= set(allowed_names):
        raise ValueError(
            f"it has fields other than {', '.join(allowed_names)}, so it may be a patient export. "
            "Nothing was signed. Every site receives the pinned texts, so never pin patient "
            "notes. If the texts are public, save them without the other fields"
        )
    text = fields.get(text_column)
    example_values = [fields.get(name) or None for name in _EXAMPLE_FIELDS]
    if any(example_values) and text_column not in _EXAMPLE_FIELDS:
        if text:
            raise ValueError(f"it has both {text_column} and an example")
        return encode_note(read_example(*example_values)).decode()
    if not isinstance(text, str) or not text.strip() or "\0" in text:
        raise ValueError(f"{text_column} must be a non-empty string without NUL characters")
    return normalize_line_endings(text.strip())
