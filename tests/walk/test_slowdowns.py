from random import Random
from statistics import fmean

import pytest

from parallax_walk.walk.slowdowns import (
    get_slowdown,
    get_start_distance,
    record_missed_turn,
    record_turnaround,
)
from parallax_walk.walk.state import WalkState

SLOWDOWNS = [8] * 10 + [2] * 60 + [1] * 530


def measure_rounds(round_count=3, jitter=0.1):
    random, state = Random(0), WalkState()
    for index in range(round_count * 600):
        site = index * 7 % 600
        turnaround_ms = round(1000 * SLOWDOWNS[site] * random.uniform(1 - jitter, 1 + jitter))
        state = record_turnaround(state, site, turnaround_ms, index)
    return state


def test_typical_turnaround_is_the_median_although_the_first_site_is_slow():
    state = measure_rounds()
    assert state.typical_turnaround_ms == pytest.approx(1000, rel=0.12)
    measured = [get_slowdown(state, site) for site in range(600)]
    assert sum(b <= a <= 1.2 * b for a, b in zip(measured, SLOWDOWNS, strict=True)) > 580


@pytest.mark.parametrize("depth", [8, 32, 64])
def test_mean_start_distance_is_the_depth_and_slow_sites_start_earlier(depth):
    state = measure_rounds(jitter=0)
    distances = [get_start_distance(state, site, depth, 600) for site in range(600)]
    assert fmean(distances) == pytest.approx(depth + 0.4, abs=0.7)
    assert distances[10] + 1 == pytest.approx(2 * (distances[-1] + 1), abs=1)
    assert max(distances) <= 599


@pytest.mark.parametrize(
    ("depth", "site_count", "expected"), [(0, 600, 0), (1, 600, 1), (9, 5, 4), (3, 1, 0)]
)
def test_start_distance_is_at_least_one_and_below_the_site_count(depth, site_count, expected):
    state = WalkState(slowdown_levels=bytes([0, 8, 8]))
    assert get_start_distance(state, 0, depth, site_count) == expected


@pytest.mark.parametrize("turnaround_ms", range(1250, 9000, 450))
def test_slow_site_is_given_at_least_its_turnaround(turnaround_ms):
    state = record_missed_turn(WalkState(typical_turnaround_ms=1000), 0, turnaround_ms)
    assert turnaround_ms <= 1000 * get_slowdown(state, 0) < 1.2 * turnaround_ms


def test_level_rises_at_once_and_falls_by_half_an_octave_with_each_update():
    state = record_missed_turn(WalkState(typical_turnaround_ms=1000), 3, 3500)
    assert get_slowdown(state, 3) == 4
    assert get_slowdown(record_missed_turn(state, 3, 100), 3) == 4
    assert get_slowdown(record_missed_turn(state, 3, 0), 3) == pytest.approx(4 * 2**0.5)
    for expected in (2**1.5, 2, 2**0.5, 1, 1):
        state = record_turnaround(state, 3, 1000, 99)
        assert get_slowdown(state, 3) == pytest.approx(expected)
    assert state.slowdown_levels == b""
