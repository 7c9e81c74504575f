"""Reads the versions that earlier formats stored, once a source with their format names the note.

Format version 4 stored a number as it was written, or `@`, the seconds since 1970 and any offset
of a zone. Format version 3 stored either as a float.
"""

import contextlib
from collections.abc import Set
from decimal import Decimal

from parallax_walk.notes.changes import NO_VERSION, TIME_TYPE, encode_number_version
from parallax_walk.notes.merge.rule import Head, get_next_version
from parallax_walk.notes.readers.versions import encode_interval, parse_version
from parallax_walk.notes.store.sources import EARLIER_SOURCE_ID, Source

_TEXT_TYPE, _FLOAT_TYPE = b"4", b"3"
# A float in this range, the years 1973 to 2103, may be a time.
_MIN_TIMESTAMP_S, _MAX_TIMESTAMP_S = 1e8, 4.2e9
# Above the rounding error of a time such as 20270105120000.123 that was stored as a float.
_FLOAT_TOLERANCE = Decimal("0.01")


def encode_earlier_version(version: bytes | float | None) -> bytes:
    if isinstance(version, bytes):
        return _TEXT_TYPE + version
    return NO_VERSION if version is None else _FLOAT_TYPE + repr(version).encode()


def convert_heads(stored: set[Head], incoming: Set[Head], source: Source) -> set[Head]:
    """An inherited source adopts the heads. Another one adopts only those that it repeats."""
    heads = {head for head in stored if head.source_id != EARLIER_SOURCE_ID}
    for head in stored - heads:
        is_repeated = any(change.text_digest == head.text_digest for change in incoming)
        # Format version 3 stored no prefix, so a note without a patient may be any source's.
        if is_repeated or source.policy.earlier_format_version > (0 if head.patient else 3):
            head = head._replace(source_id=source.source_id)
        if head.min_version.startswith((_TEXT_TYPE, _FLOAT_TYPE)):
            version_format = source.contract.version_format if source.contract else None
            first, last = _read_interval(head.min_version, version_format, incoming)
            # The earlier formats had no precision, so a version that starts with it is the same.
            matches = (item for item in incoming if first <= item.min_version <= last)
            for change in sorted(matches, key=lambda item: (item[1] == head.text_digest, item)):
                first, last = change.min_version, change.max_version
            if head.is_undated:
                first, last = get_next_version(last), head.max_version
            head = head._replace(min_version=first, max_version=max(first, last))
        heads.add(head)
    return heads


def _read_interval(
    version: bytes, version_format: str | None, incoming: Set[Head]
) -> tuple[bytes, bytes]:
    text = version[1:].decode()
    if text.startswith("@"):
        return _encode_seconds(sum(map(float, text[1:].split())))
    candidates = [(text, text)]
    has_times = any(change.max_version.startswith(TIME_TYPE) for change in incoming)
    if version.startswith(_FLOAT_TYPE):
        # A float has lost its leading and trailing zeros, and may have been rounded up to 60 s.
        value = Decimal(text)
        text = format(value, "f").removesuffix(".0")
        lowest, highest = value - _FLOAT_TOLERANCE, value + _FLOAT_TOLERANCE
        starts, ends = (f"{lowest:f}", f"{value:.3f}"), (f"{highest:f}", f"{int(lowest)}.999")
        candidates = [(text, text), (f"0{text}", f"0{text}")]
        candidates += [(start, end) for start in starts for end in ends]
    for start, end in candidates:
        with contextlib.suppress(ValueError):
            first, last = (parse_version(item, version_format)[0] for item in (start, end))
            if first.startswith(TIME_TYPE) or not has_times:
                return first, last
    is_float_time = version.startswith(_FLOAT_TYPE) and has_times
    if is_float_time and (float(text) <= 0 or _MIN_TIMESTAMP_S <= float(text) <= _MAX_TIMESTAMP_S):
        return _encode_seconds(float(text))
    return encode_number_version(text), encode_number_version(text)


def _encode_seconds(time_s: float) -> tuple[bytes, bytes]:
    time_us = round(time_s * 10**6)
    return encode_interval(time_us, time_us)
