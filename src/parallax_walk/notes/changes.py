"""What the readers yield and the merge consumes. The order of these records has no meaning.

A version is a byte string that sorts like the value it encodes, and whose first byte is its type.
Versions of two types are not ordered. A record has the closed interval of its possible versions: a
date covers its day. Both bounds are NO_VERSION if the source states none.
"""

from enum import IntEnum

import msgspec

from parallax_walk.errors import ParallaxError

NO_VERSION = b""
# Follows every version of every type. A deletion with it is permanent.
FINAL_VERSION = b"\xff"
TIME_TYPE, NUMBER_TYPE, FILE_NAME_TYPE = b"T", b"N", b"F"


class ImportRefusedError(ParallaxError):
    """The run stores nothing. The message names the cause and the remedy, and quotes no source."""

    def __init__(self, location: str | None, reason: str) -> None:
        super().__init__(
            f"nothing was changed, because of {location}: {reason}" if location else reason
        )


class Action(IntEnum):
    """Of two changes of one note with equal intervals, the greater action prevails."""

    # It changes nothing, but shows a snapshot that the note still exists.
    DRAFT = -1
    # The note is current, but the source has no usable text for it.
    UNREADABLE = 0
    UPSERT = 1
    # A deletion by a security label, and an upsert with a label that the contract allows.
    RESTRICT = 2
    ADMIT = 3
    DELETE = 4


class Change(msgspec.Struct, gc=False):
    """`source` is the name of a contract, and `text` is from `encode_note`.

    `key` is the note's identifier with the source's prefix. If it is None, `patient` and `text`
    identify the note, so a deletion has them too. `patient` is spelled as in the source.
    `file` and `position` appear only in messages.
    """

    source: str
    action: Action
    key: str | None
    patient: str | None
    text: bytes
    min_version: bytes = NO_VERSION
    max_version: bytes = NO_VERSION
    file: str = ""
    position: str = ""
    # As release 0.4.0 stored `text`, if that differs.
    earlier_text: bytes | None = None
    # As releases up to 0.5.0 stored an instruction row. Several rows may have had this one form.
    text_without_input: bytes | None = None
    # Whether a delimited file ends in this row, without a line break.
    is_unterminated: bool = False
    # Of a note that was joined from rows: how many lines of `text` each row completes.
    line_ends: tuple[int, ...] = ()
    # Of such a note's last row, or of a draft row.
    line_number: int | None = None


class Link(msgspec.Struct, gc=False):
    """States that the numbers in `same_patients`, which may be empty, belong to `patient`.

    `key` identifies the record that states it, such as a FHIR Patient. A later version of that key,
    or else a later run, replaces the statement. Without a key it is permanent.
    """

    source: str
    key: str | None
    patient: str
    same_patients: tuple[str, ...] = ()
    min_version: bytes = NO_VERSION
    max_version: bytes = NO_VERSION
    file: str = ""
    position: str = ""
    # Whether the record has no link but these.
    is_complete: bool = True
    # The systems of the record's identifiers, if `patient` is only its id on one server.
    systems: frozenset[str] = frozenset()


def encode_time_version(time_us: int, sequence_number: int = 0) -> bytes:
    """`time_us` counts from 1970 in UTC. `sequence_number` orders versions with one time."""
    return TIME_TYPE + (time_us + 2**63).to_bytes(8) + sequence_number.to_bytes(8)


def decode_time_version(version: bytes) -> int:
    return int.from_bytes(version[1:9]) - 2**63


def decode_sequence_number(version: bytes) -> int:
    return int.from_bytes(version[9:17])


def encode_number_version(text: str, is_dotted: bool = False) -> bytes:
    """`text` has digits and dots. With `is_dotted`, 1.10 follows 1.9; otherwise it equals 1.1."""
    integer, *fractions = text.split(".")
    if not is_dotted:
        return NUMBER_TYPE + _encode_digits(integer) + "".join(fractions).rstrip("0").encode()
    suffix = b"".join(map(_encode_digits, fractions)).rstrip(b"\0")
    return NUMBER_TYPE + _encode_digits(integer) + suffix


def _encode_digits(digits: str) -> bytes:
    significant_digits = digits.lstrip("0").encode()
    return bytes([len(significant_digits)]) + significant_digits
