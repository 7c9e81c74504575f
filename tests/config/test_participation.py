from datetime import datetime

import pytest

from parallax_walk.config.participation import ParticipationConfig
from parallax_walk.errors import ConfigurationError


@pytest.mark.parametrize(
    ("window", "local_time", "expected"),
    [
        ("Mon-Fri 19:00-07:00", "2027-01-08T19:00", True),
        ("Mon-Fri 19:00-07:00", "2027-01-09T06:59", True),
        ("Mon-Fri 19:00-07:00", "2027-01-09T07:00", False),
        ("Mon-Fri 19:00-07:00", "2027-01-09T19:00", False),
        ("Mon-Fri 19:00-07:00", "2027-01-11T03:00", False),
        ("sun 22:00 - 2:00", "2027-01-11T01:59", True),
        ("Fri-Mon 00:00-24:00", "2027-01-11T23:59", True),
        ("Fri-Mon 00:00-24:00", "2027-01-12T00:00", False),
        ("09:00-17:00", "2027-01-10T09:00", True),
    ],
)
def test_training_hours_follow_the_time_zone(window, local_time, expected):
    config = ParticipationConfig(training_hours=(window,), time_zone="Asia/Tokyo")
    assert (
        config.is_training_time(datetime.fromisoformat(f"{local_time}+09").timestamp()) == expected
    )


@pytest.mark.parametrize("window", ["7pm-7am", "19:00", "Mon", "25:00-07:00", "07:00-07:00"])
def test_invalid_window_is_named(window):
    with pytest.raises(ConfigurationError, match=window):
        ParticipationConfig(training_hours=(window,))


def test_unknown_time_zone_is_named():
    with pytest.raises(ConfigurationError, match="Eastern"):
        ParticipationConfig(time_zone="Eastern")
