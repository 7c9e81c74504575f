"""How far the times of a source may be from the true order of its changes."""

import functools
import time
import zoneinfo
from datetime import date, datetime, timedelta
from typing import NamedTuple

from parallax_walk.notes.changes import TIME_TYPE, decode_time_version, encode_time_version
from parallax_walk.notes.contract import ZONE_PROPERTY, Contract, SourceKind, Zones

_HOUR_US = 3600 * 10**6
# A time without a zone is read as UTC, and so is a local time with a wrong `Z`.
MAX_ZONE_OFFSET_US = 14 * _HOUR_US
_MAX_REPEATED_US = 2 * _HOUR_US
_YEAR_US = 366 * 24 * _HOUR_US
_NAIVE_EPOCH = datetime(1970, 1, 1)


class Clock(NamedTuple):
    """`max_error_us` is how far a faulty export can misplace a time unnoticed."""

    zones: str = Zones.STATED
    max_error_us: int = MAX_ZONE_OFFSET_US

    def is_confusable(self, earlier: tuple[bytes, bytes], later: tuple[bytes, bytes]) -> bool:
        """Whether a correct export may have these two intervals in the wrong order."""
        if not is_within(end := earlier[1], start := later[0], MAX_ZONE_OFFSET_US):
            return False
        if self.zones == Zones.STATED:
            # A date has no zone.
            return is_date(*earlier) != is_date(*later)
        return self.zones == Zones.MIXED or (
            is_within(end, start, _MAX_REPEATED_US)
            and _is_repeated_hour(_decode_local_time(end), _decode_local_time(start))
        )


def create_clock(contract: Contract | None) -> Clock:
    if contract is None:
        return Clock()
    # A spreadsheet with another locale exchanges the day and the month.
    time_format = contract.version_format or ""
    is_swappable = "%m" in time_format and "%d" in time_format and time_format[:2] != "%Y"
    zones = contract.properties.get(ZONE_PROPERTY, Zones.ABSENT)
    if contract.kind == SourceKind.FHIR and zones == Zones.STATED:
        return Clock(zones, 0)
    return Clock(zones, _YEAR_US if is_swappable else MAX_ZONE_OFFSET_US)


def read_present_versions() -> tuple[bytes, bytes]:
    """Return the time now, and the latest one that a clock in any zone shows."""
    time_us = time.time_ns() // 1000
    return encode_time_version(time_us), encode_time_version(time_us + MAX_ZONE_OFFSET_US)


def is_within(earlier: bytes, later: bytes, max_gap_us: int) -> bool:
    return (
        earlier[:1] == later[:1] == TIME_TYPE
        and decode_time_version(later) - decode_time_version(earlier) <= max_gap_us
    )


def is_date(first: bytes, last: bytes) -> bool:
    return first.startswith(TIME_TYPE) and not is_within(first, last, _HOUR_US)


def _decode_local_time(version: bytes) -> datetime:
    return _NAIVE_EPOCH + timedelta(microseconds=decode_time_version(version))


def _is_repeated_hour(earlier: datetime, later: datetime) -> bool:
    """The export's zone is unknown, so every zone counts. Without the zone database, any hour."""
    return not _load_zones() or any(
        all(
            zone.utcoffset(item) != zone.utcoffset(item.replace(fold=1))
            for item in (earlier, later)
        )
        for zone in _list_zones_with_repeated_hour(earlier.date())
    )


@functools.lru_cache(maxsize=1 << 14)
def _list_zones_with_repeated_hour(day: date) -> list[zoneinfo.ZoneInfo]:
    start, end = (
        datetime.combine(day, item) for item in (datetime.min.time(), datetime.max.time())
    )
    end = end.replace(fold=1)
    return [
        zone
        for zone in _load_zones()
        if (zone.utcoffset(start) or timedelta()) > (zone.utcoffset(end) or timedelta())
    ]


@functools.cache
def _load_zones() -> list[zoneinfo.ZoneInfo]:
    return list(map(zoneinfo.ZoneInfo, zoneinfo.available_timezones()))
