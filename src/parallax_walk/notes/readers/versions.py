"""Reads a version as the interval of the values that it may stand for."""

import contextlib
import re
from datetime import UTC, datetime, timedelta, timezone
from time import altzone, strptime
from time import timezone as standard_offset_s

from parallax_walk.notes.changes import encode_number_version, encode_time_version
from parallax_walk.notes.readers.rows import Interval

DOTTED_FORMAT = "dotted"
MAX_SEQUENCE_NUMBER = 2**63
_EPOCH, _NAIVE_EPOCH = datetime(1970, 1, 1, tzinfo=UTC), datetime(1970, 1, 1)
_NUMBER = re.compile(r"[0-9]{1,20}(\.[0-9]{1,20})?")
_DOTTED_NUMBER = re.compile(r"[0-9]{1,20}(\.[0-9]{1,20}){0,9}")
# As a decimal, 1.10 precedes 1.9. A longer integer part is a time in days or seconds.
_AMBIGUOUS_NUMBER = re.compile(r"(\d{1,4})\.(?!0+$)\d{2,}")
_COMPACT_TIME_FORMAT = re.compile(r"%Y%m%d(%[HMS])+")
# An HL7 time without a zone, with a precision from days to fractions of a second.
COMPACT_TIME = re.compile(
    r"((?:19|20)\d\d(?:0[1-9]|1[0-2])[0-3]\d(?:[0-2]\d(?:[0-5]\d){0,2})?)(?:\.\d+)?"
)
_DAY_US = 86400 * 10**6
_RESOLUTIONS_US = {
    **dict.fromkeys("HI", 3600 * 10**6),
    **dict.fromkeys("MR", 60 * 10**6),
    **dict.fromkeys("STXcr", 10**6),
    "f": 1000,
}
_DIRECTIVE = re.compile("%(.)")
_MICROSECONDS = re.compile(r":\d\d[.,]\d{4}")
_OFFSET = re.compile(r"[+-]\d\d(?::?\d\d)?$")
_ISO_TIME = re.compile(r"[\dW-]+(?:.(?P<H>\d\d):?(?P<M>\d\d)?:?(?P<S>\d\d)?(?P<f>[.,]\d)?)?")


class HourFormatError(ValueError):
    """The version format confuses the 12-hour and the 24-hour clock."""


def parse_version(text: str, version_format: str | None = None) -> Interval:
    """A time without a zone is in UTC. Raise ValueError if `text` is no number or time."""
    if version_format and (time := _parse_time(text, version_format)):
        _check_hour_format(text, version_format, time)
        if "%Z" in version_format and not time.tzinfo:
            time = time.replace(tzinfo=_read_zone(text, version_format))
        names = _DIRECTIVE.findall(version_format)
        resolution_us = min(_RESOLUTIONS_US.get(name, _DAY_US) for name in names)
        return encode_interval(*_get_bounds(text, time, resolution_us))
    is_dotted = version_format == DOTTED_FORMAT
    if "-" in text or not (_DOTTED_NUMBER if is_dotted else _NUMBER).fullmatch(text):
        return encode_interval(*parse_iso_time(text))
    if version_format and _NUMBER.fullmatch(_EPOCH.strftime(version_format)):
        raise ValueError("the digits do not match version_format")
    version = encode_number_version(text, is_dotted)
    if not version_format and (match := _AMBIGUOUS_NUMBER.fullmatch(text)):
        return version, encode_number_version(f"{match[1]}.{'9' * 21}")
    return version, version


def parse_iso_time(text: str) -> tuple[int, int]:
    """Return the first and the last microsecond of `text`, counted from 1970."""
    # `fromisoformat` would take the ninth digit of 20270105201000-0500 for a separator.
    if text[:9].isdigit() or not (match := _ISO_TIME.match(text)):
        raise ValueError("the text is no ISO 8601 time")
    resolution_us = _RESOLUTIONS_US.get(match.lastgroup or "", _DAY_US)
    return _get_bounds(text, datetime.fromisoformat(text), resolution_us)


def has_time_zone(text: str, version_format: str | None = None) -> bool:
    """`text` is a time that `parse_version` accepts."""
    if version_format and "%z" in version_format.lower() and _parse_time(text, version_format):
        return True
    return text[-1] == "Z" or _OFFSET.search(text, 12) is not None


def encode_interval(first_us: int, last_us: int) -> Interval:
    return encode_time_version(first_us), encode_time_version(last_us, MAX_SEQUENCE_NUMBER)


def _get_bounds(text: str, time: datetime, resolution_us: int) -> tuple[int, int]:
    delta = time - (_EPOCH if time.tzinfo else _NAIVE_EPOCH)
    first_us = delta.days * _DAY_US + delta.seconds * 10**6 + delta.microseconds
    if resolution_us == _RESOLUTIONS_US["f"] and (first_us % 1000 or _MICROSECONDS.search(text)):
        return first_us, first_us
    return first_us, first_us + resolution_us - 1


def _check_hour_format(text: str, time_format: str, time: datetime) -> None:
    """strptime ignores `%p` with `%H`, and reads 12 as midnight with `%I` alone."""
    if "%I" in time_format and "%p" not in time_format:
        raise HourFormatError(
            "--version-format has %I without %p; pass it with %H for a 24-hour clock, or export "
            "AM and PM and add %p. To change a stored format, add --replace-answers"
        )
    if "%H" in time_format and "%p" in time_format:
        twelve_hour_time = _parse_time(text, time_format.replace("%H", "%I"))
        if twelve_hour_time not in (None, time):
            raise HourFormatError(
                "--version-format has %H, which ignores AM and PM; pass it with %I instead. To "
                "change a stored format, add --replace-answers"
            )


def _parse_time(text: str, time_format: str) -> datetime | None:
    if "%" in time_format:
        with contextlib.suppress(ValueError, re.error):
            time = datetime.strptime(text, time_format)
            # HL7 may omit the seconds, and strptime would read 201000 from 2010 as 20:01:00.
            match = _COMPACT_TIME_FORMAT.match(time_format)
            if match and not text.startswith(time.strftime(match[0])):
                return None
            # Without its leading zero, 01052027 would be read as 10/5/2027.
            if not text.isdigit() or "%f" in time_format or time.strftime(time_format) == text:
                return time
    return None


def _read_zone(text: str, time_format: str) -> timezone:
    """`%Z` accepts only UTC, GMT and the local zone's names."""
    fields = strptime(text, time_format)
    if fields.tm_zone.upper() in ("UTC", "GMT"):
        return UTC
    return timezone(timedelta(seconds=-(altzone if fields.tm_isdst == 1 else standard_offset_s)))
