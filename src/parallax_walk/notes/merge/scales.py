"""Converts the stored versions of a source whose version column or format has changed."""

import contextlib
from datetime import datetime

from parallax_walk.notes.changes import FINAL_VERSION, NO_VERSION, NUMBER_TYPE
from parallax_walk.notes.contract import Contract
from parallax_walk.notes.merge.rule import UNKNOWN_VERSION
from parallax_walk.notes.readers.rows import Interval
from parallax_walk.notes.readers.versions import DOTTED_FORMAT, parse_iso_time, parse_version
from parallax_walk.notes.store.tables import NoteTables

_UNKNOWN_INTERVAL = (UNKNOWN_VERSION, UNKNOWN_VERSION)
# The fraction of the greatest version that a number such as 1.10 may stand for.
_OPEN_FRACTION = b"9" * 21


def convert_versions(tables: NoteTables, source_id: int, stored: Contract, new: Contract) -> None:
    """A first format keeps the versions. After another change, they order nothing any more."""
    if new.version_scale != stored.version_scale + (new.version_format or "") or _changes_iso_times(
        new.version_format or ""
    ):
        tables.execute(
            """UPDATE OR REPLACE heads SET min_version = ?1, max_version = ?1, is_undated = 0
            WHERE source_id = ?2 AND min_version NOT IN (x'', ?3)""",
            (UNKNOWN_VERSION if new.version_scale else NO_VERSION, source_id, FINAL_VERSION),
        )
        return
    condition = "source_id = ? AND substr(min_version, 1, 1) = ?"
    query = f"CREATE TEMPORARY TABLE numbered AS SELECT * FROM heads WHERE {condition}"
    for statement in (query, f"DELETE FROM heads WHERE {condition}"):
        tables.execute(statement, (source_id, NUMBER_TYPE))
    rows = (
        (*row[:4], *_convert_interval(row[4], row[5], new.version_format or ""), *row[6:])
        for row in tables.execute("SELECT * FROM numbered")
    )
    tables.writer.execute_many(f"INSERT OR IGNORE INTO heads VALUES (?{', ?' * 7})", rows)
    tables.execute("DROP TABLE numbered")


def _changes_iso_times(version_format: str) -> bool:
    """Whether the format, as %Y-%d-%m does, gives an ISO 8601 time another meaning."""
    with contextlib.suppress(ValueError):
        text = datetime(2001, 2, 3, 4, 5, 6).strftime(version_format)
        parse_iso_time(text)
        return not text.isdigit() and parse_version(text) != parse_version(text, version_format)
    return False


def _convert_interval(first: bytes, last: bytes, version_format: str) -> Interval:
    is_open = last.endswith(_OPEN_FRACTION)
    try:
        start, end, suffix = _convert_number(first, version_format, is_open)
        if is_open:
            return start, end
        start = end + suffix if suffix else start
        if not last.startswith(NUMBER_TYPE):
            return start, last
        _, end, suffix = _convert_number(last, version_format, False)
    except ValueError:
        return _UNKNOWN_INTERVAL
    return start, end + suffix


def _convert_number(version: bytes, version_format: str, is_open: bool) -> tuple[bytes, ...]:
    """Return the interval, and what `get_next_version` has appended to `version`."""
    integer, rest = version[2 : 2 + version[1]].decode() or "0", version[2 + version[1] :]
    fraction = rest.rstrip(b"\0")
    digits, suffix = fraction[: len(_OPEN_FRACTION) - 1].decode(), rest[len(fraction) :]
    text = f"{integer}.{digits}".rstrip(".")
    # The stored number has lost its leading zero, and the zeros at the end of its fraction.
    if version_format == DOTTED_FORMAT and is_open:
        first, last = (parse_version(item, version_format)[0] for item in (text, f"{text}00"))
        return first, last, suffix
    with contextlib.suppress(ValueError):
        return *parse_version(text, version_format), suffix
    return *parse_version(f"0{text}", version_format), suffix
