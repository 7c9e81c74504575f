"""Record format 1, which releases 0.1.0 and 0.2.0 wrote: one flat array of 25 fields.

Its layout is frozen. A record keeps these bytes for ever, because its hash covers them.
"""

from typing import Any

import msgspec

_Committee = tuple[tuple[int, int], ...]
_Version = tuple[int, bytes, int, float | None]
_Visit = tuple[int, int, int, float, float | None, float | None]
# fmt: off
_Fields = tuple[
    int, int, int, int, str, bytes, int, int, tuple[int, int, int],
    _Committee, _Committee | None, tuple[int, int] | None, bytes, int, bytes, int,
    int, _Version, _Version, _Visit | None, int, int, float | None, int, int,
]
# fmt: on
_FIELD_COUNT = 25
_KIND_INDEX, _DIFF_SIZE_INDEX, _WALK_TIME_INDEX = 4, 13, 16

# The MessagePack header of the array.
PREFIX = b"\xdc" + _FIELD_COUNT.to_bytes(2)


def split_record(data: bytes) -> tuple[int, list[Any], list[Any]]:
    """Return the format version, the header fields and the payload fields of `data`."""
    fields = list(msgspec.msgpack.decode(data, type=_Fields))
    header, payload = fields[:_WALK_TIME_INDEX], fields[_WALK_TIME_INDEX:]
    diff_size = header.pop(_DIFF_SIZE_INDEX)
    return 1, header, [diff_size, *payload]


def wrap_records(value: Any) -> Any:
    """Return `value`, decoded without types, with each flat record as a `Record` encodes it."""
    if not isinstance(value, list):
        return value
    if len(value) == _FIELD_COUNT and isinstance(value[_KIND_INDEX], str):
        return [msgspec.msgpack.encode(msgspec.convert(value, _Fields))]
    return [wrap_records(item) for item in value]
