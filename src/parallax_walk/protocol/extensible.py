"""Values in a record to which a later release may append fields.

Decoding ignores such fields. A holder copies them from the parent record into its child, so a
walk through sites of mixed releases loses none.
"""

from collections.abc import Hashable, Iterator, Mapping
from typing import Any

import msgspec


class Extensible(msgspec.Struct, frozen=True, array_like=True):
    """To extend one, append a field whose default describes the values written without it."""

    def get_identity(self) -> Hashable:
        """A value in a child keeps the unknown fields of the parent's value with this identity."""
        return self


def find_unknown_fields(value: Any, untyped: Any) -> Iterator[tuple[Hashable, list[Any]]]:
    """Yield identities within `value`, each with the further fields that `untyped` has for it.

    `untyped` is the encoding of `value`, decoded without a type.
    """
    if isinstance(value, Extensible):
        if unknown_fields := untyped[len(value.__struct_fields__) :]:
            yield value.get_identity(), unknown_fields
        value = msgspec.structs.astuple(value)
    if isinstance(value, tuple):
        for item, untyped_item in zip(value, untyped, strict=False):
            yield from find_unknown_fields(item, untyped_item)


def append_unknown_fields(value: Any, unknown_fields: Mapping[Hashable, list[Any]]) -> Any:
    """Return `value` for encoding, with `unknown_fields` appended by identity."""
    if isinstance(value, Extensible):
        known_fields = append_unknown_fields(msgspec.structs.astuple(value), unknown_fields)
        return [*known_fields, *unknown_fields.get(value.get_identity(), ())]
    if isinstance(value, tuple):
        return [append_unknown_fields(item, unknown_fields) for item in value]
    return value
