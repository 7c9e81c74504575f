"""Reads and compares the versions of a note."""

import contextlib
import math
import re
from datetime import UTC, datetime
from decimal import Decimal
from time import altzone, strptime, timezone
from typing import Any

# A number as it was written, or _TIME_PREFIX and seconds since 1970. Format version 3 stored
# either as a float.
Version = bytes | float
DECIMAL_FORMAT, DOTTED_FORMAT = "decimal", "dotted"
_TIME_PREFIX = "@"
# Follows a time with a local zone name, and precedes the seconds that convert it to UTC. Format
# version 3 ignored that name, so a comparison with a float ignores these seconds.
_OFFSET_SEPARATOR = " "
_NUMBER = re.compile(r"\d{1,20}(\.\d{1,20})?")
_DOTTED_NUMBER = re.compile(r"\d{1,20}(\.\d{1,20}){0,9}")
_COMPACT_TIME_FORMAT = re.compile(r"%Y%m%d(%[HMS])+")
# An HL7 time without a zone, with a precision from days to fractions of a second.
_COMPACT_TIME = re.compile(
    r"(19|20)\d\d(0[1-9]|1[0-2])[0-3]\d([0-2]\d([0-5]\d([0-5]\d(\.\d+)?)?)?)?"
)

# A float of format version 3 in this range, the years 1973 to 2103, is taken for a timestamp.
_MIN_TIMESTAMP_S, _MAX_TIMESTAMP_S = 1e8, 4.2e9
# Above the rounding error of a time such as 20270105120000.123 that was stored as a float.
_FLOAT_TOLERANCE_S = 0.01

_DAY_S = 86400
_DIRECTIVE = re.compile("%(.)")
_DIRECTIVE_RESOLUTIONS_S = {"H": 3600, "I": 3600, "M": 60, "R": 60, "f": 0.001}
_DIRECTIVE_RESOLUTIONS_S |= dict.fromkeys("STXcr", 1)
_MICROSECONDS = re.compile(r":\d\d[.,]\d{4}")
_ISO_TIME = re.compile(r"[\dW-]+(?:.(?P<H>\d\d):?(?P<M>\d\d)?:?(?P<S>\d\d)?(?P<f>[.,]\d)?)?")
_MISREAD_TIMES_REMEDY = (
    "If notes were imported with this format, their stored times may be wrong, so import only each "
    "note's latest row once with --replace-answers and --ignore-versions"
)


class HourFormatError(ValueError):
    """The version format confuses the 12-hour and the 24-hour clock."""


class TimeVersion(bytes):
    """An encoded time, with the `text` and any `time_format` from which it was parsed."""

    text = time_format = ""

    def encode_interval_end(self) -> bytes:
        """Return the exclusive end of the interval of `text`. Microseconds count as exact."""
        number, separator, offset = self.decode().partition(_OFFSET_SEPARATOR)
        start_s = float(number.removeprefix(_TIME_PREFIX))
        directives = _DIRECTIVE.findall(self.time_format)
        if not directives and (match := _ISO_TIME.match(self.text)):
            directives = [name for name, digits in match.groupdict().items() if digits]
        if "f" in directives and (start_s != round(start_s, 3) or _MICROSECONDS.search(self.text)):
            return bytes(self)
        resolutions_s = [_DIRECTIVE_RESOLUTIONS_S.get(name, _DAY_S) for name in directives]
        end_s = round(start_s + min(resolutions_s, default=_DAY_S), 6)
        return f"{_TIME_PREFIX}{end_s}{separator}{offset}".encode()


def encode_version(text: str, version_format: str | None) -> bytes:
    """A time without a zone is in UTC. Raise ValueError if `text` is no number or time."""
    time = _parse_time(text, version_format)
    if time is None and (_DOTTED_NUMBER if version_format == DOTTED_FORMAT else _NUMBER).fullmatch(
        text
    ):
        if version_format and _NUMBER.fullmatch(datetime(2000, 1, 1).strftime(version_format)):
            raise ValueError("the digits do not match version_format")
        return text.encode()
    # `fromisoformat` would take the ninth digit of 20270105201000-0500 for a separator.
    if time is None and text[:9].isdigit():
        raise ValueError("the date and the time have no separator")
    if time and version_format:
        _check_hour_format(text, version_format, time)
    version = f"{_TIME_PREFIX}{_get_timestamp(time or datetime.fromisoformat(text))}"
    if time and not time.tzinfo and version_format and "%Z" in version_format:
        version += f"{_OFFSET_SEPARATOR}{_read_zone_offset(text, version_format)}"
    encoded = TimeVersion(version.encode())
    encoded.text, encoded.time_format = text, version_format if time and version_format else ""
    return encoded


def _check_hour_format(text: str, time_format: str, time: datetime) -> None:
    """strptime ignores `%p` with `%H`, and reads 12 as midnight with `%I` alone."""
    if "%I" in time_format and "%p" not in time_format:
        raise HourFormatError(
            "--version-format has %I without %p; pass it with %H for a 24-hour clock, or export "
            f"AM and PM and add %p. {_MISREAD_TIMES_REMEDY}"
        )
    if "%H" in time_format and "%p" in time_format:
        twelve_hour_time = _parse_time(text, time_format.replace("%H", "%I"))
        if twelve_hour_time not in (None, time):
            raise HourFormatError(
                "--version-format has %H, which ignores AM and PM; pass it with %I instead. "
                f"{_MISREAD_TIMES_REMEDY}"
            )


def compare_versions(version: Version, other: Version, version_format: str | None) -> int:
    """Return 1 if `version` is later and -1 if earlier. Raise ValueError if that is in doubt."""
    texts = [_decode_version(item, version_format) for item in (version, other)]
    numbers = [text.removeprefix(_TIME_PREFIX) for text in texts]
    time_count = sum(text.startswith(_TIME_PREFIX) for text in texts)
    has_float = isinstance(version, float) or isinstance(other, float)
    has_timestamp = any(
        isinstance(item, float)
        and not text.startswith(_TIME_PREFIX)
        and (item <= 0 or _MIN_TIMESTAMP_S <= item <= _MAX_TIMESTAMP_S)
        for item, text in zip((version, other), texts, strict=True)
    )
    if time_count == 1 and not has_timestamp and version_format != DECIMAL_FORMAT:
        raise ValueError(
            "one version of this note is a time and another a number; pass the number's format, as "
            "in --version-format %Y%m%d, or --version-format decimal to compare it with "
            "seconds since 1970"
        )
    if time_count:
        first, second = (
            float(seconds) + (0 if has_float else int(offset or 0))
            for seconds, _, offset in (number.partition(_OFFSET_SEPARATOR) for number in numbers)
        )
        is_rounded = has_float and not has_timestamp
        if is_rounded and abs(first - second) < _FLOAT_TOLERANCE_S:
            return 0
        return _compare_values(first, second)
    parts = [re.sub(r"(\.0+)+$", "", number).split(".") for number in numbers]
    dotted_order = _compare_values(*(list(map(int, items)) for items in parts))
    if version_format == DOTTED_FORMAT or any(number.count(".") > 1 for number in numbers):
        return dotted_order
    order = _compare_values(*map(float if has_float else Decimal, numbers))
    if (
        version_format != DECIMAL_FORMAT
        and len(parts[0][0]) != len(parts[1][0])
        and all(map(_COMPACT_TIME.fullmatch, numbers))
        and order == -_compare_values(*(Decimal(number.ljust(14, "0")) for number in numbers))
    ):
        raise ValueError(
            "this note's versions may be times of different precision; export each as "
            "YYYYMMDDHHMMSS, or pass --version-format decimal if they are numbers"
        )
    if order != dotted_order and version_format != DECIMAL_FORMAT and (order or not has_float):
        raise ValueError(
            "the order of this note's versions is in doubt; pass --version-format dotted if 1.10 "
            "follows 1.9, or --version-format decimal if it precedes it"
        )
    return order


def _decode_version(version: Version, version_format: str | None) -> str:
    """A stored number may be a time whose format was given later, or was ignored."""
    if isinstance(version, bytes):
        text = version.decode()
        time = _parse_time(text, version_format)
    else:
        text = format(Decimal(repr(version)), "f").removesuffix(".0")
        time = _parse_float_time(version, version_format or "")
    return text if time is None else f"{_TIME_PREFIX}{_get_timestamp(time)}"


def _parse_float_time(version: float, time_format: str) -> datetime | None:
    """A float has lost its leading and trailing zeros, and may have been rounded up to 60 s."""
    for value in (version, math.nextafter(version, 0)):
        integer, _, fraction = format(Decimal(repr(value)), "f").partition(".")
        for digits in (integer, f"0{integer}"):
            for text in (f"{digits}.{fraction}", *([digits] if value.is_integer() else ())):
                time = _parse_time(text, time_format)
                # strptime accepts fields without padding, and so would accept a timestamp.
                if time and digits.startswith(time.strftime(re.split(r"\.|%f", time_format)[0])):
                    return time
    return None


def _parse_time(text: str, time_format: str | None) -> datetime | None:
    if time_format and "%" in time_format:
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


def _read_zone_offset(text: str, time_format: str) -> int:
    """Return the seconds west of UTC. `%Z` accepts only UTC, GMT and the local zone's names."""
    fields = strptime(text, time_format)
    if fields.tm_zone.upper() in ("UTC", "GMT"):
        return 0
    return altzone if fields.tm_isdst == 1 else timezone


def _get_timestamp(time: datetime) -> float:
    return time.replace(tzinfo=time.tzinfo or UTC).timestamp()


def _compare_values(first: Any, second: Any) -> int:
    return (first > second) - (first < second)
