"""The `[participation]` table of `node.toml`: whether, when and on what terms a site trains."""

import re
from datetime import datetime
from typing import Annotated, NamedTuple
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import msgspec

from parallax_walk.errors import ConfigurationError

_DAYS = ("mon", "tue", "wed", "thu", "fri", "sat", "sun")
_DAY, _TIME = "|".join(_DAYS), r"(?:[01]?\d|2[0-3]):[0-5]\d"
_WINDOW_PATTERN = re.compile(
    rf"(?:({_DAY})(?:-({_DAY}))? +)?({_TIME}) *- *({_TIME}|24:00)", re.ASCII | re.IGNORECASE
)
_MINUTES_PER_DAY = 24 * 60


class _Window(NamedTuple):
    """Opens on each of `weekdays`, where 0 is Monday, and may extend into the next day."""

    weekdays: list[int]
    start_minute: int
    minute_count: int


class ParticipationConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # False makes a site that only relays, votes and serves. It needs no notes.
    trains: bool = True
    # Windows such as "Mon-Fri 19:00-07:00". Empty means at any time.
    training_hours: tuple[str, ...] = ()
    # An IANA name. None selects the machine's time zone.
    time_zone: str | None = None
    # The weakest guarantee to train under. None selects that of the enrolment manifest.
    max_epsilon: Annotated[float, msgspec.Meta(gt=0)] | None = None
    max_delta: Annotated[float, msgspec.Meta(gt=0)] | None = None
    requires_privacy: bool | None = None

    def __post_init__(self) -> None:
        for text in self.training_hours:
            _parse_window(text)
        self._get_zone()

    def is_training_time(self, unix_time: float) -> bool:
        if not self.training_hours:
            return True
        now = datetime.fromtimestamp(unix_time, self._get_zone())
        minute = now.hour * 60 + now.minute
        return any(
            ((now.weekday() - weekday) * _MINUTES_PER_DAY + minute - window.start_minute)
            % (7 * _MINUTES_PER_DAY)
            < window.minute_count
            for window in map(_parse_window, self.training_hours)
            for weekday in window.weekdays
        )

    def _get_zone(self) -> ZoneInfo | None:
        try:
            return None if self.time_zone is None else ZoneInfo(self.time_zone)
        except (ZoneInfoNotFoundError, ValueError, OSError):
            raise ConfigurationError(
                f"participation.time_zone {self.time_zone!r} is not a name such as Europe/Madrid"
            ) from None


def _parse_window(text: str) -> _Window:
    match = _WINDOW_PATTERN.fullmatch(text.strip())
    start, end = map(_parse_minute, match.group(3, 4)) if match else (0, 0)
    if match is None or start == end:
        raise ConfigurationError(
            f'participation.training_hours entry {text!r} must have the form "19:00-07:00", '
            '"Mon-Fri 19:00-07:00" or "Sun 00:00-24:00"'
        )
    first = _DAYS.index((match[1] or "mon").lower())
    last = _DAYS.index((match[2] or match[1] or "sun").lower())
    weekdays = [(first + offset) % 7 for offset in range((last - first) % 7 + 1)]
    return _Window(weekdays, start, (end - start) % _MINUTES_PER_DAY or _MINUTES_PER_DAY)


def _parse_minute(text: str) -> int:
    hours, minutes = text.split(":")
    return int(hours) * 60 + int(minutes)
