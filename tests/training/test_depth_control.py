"""The control loop of the automatic depth."""

import math
import random

import pytest

from parallax_walk.training.depth_control import MIN_LEVEL, DepthControl, add_overshoot

AGE = 39


def run_turnarounds(control, overshoot, count):
    for _ in range(count * (AGE + 1)):
        control = add_overshoot(control, overshoot, AGE)
    return control


def test_noisy_reports_of_a_stable_walk_keep_the_full_depth():
    generator, control = random.Random(0), DepthControl()
    for _ in range(20_000):
        control = add_overshoot(control, generator.gauss(0.3, 2), AGE)
        assert control.depth_level > -0.05


def test_oscillation_halves_the_depth_within_two_turnarounds():
    assert run_turnarounds(DepthControl(), 4.0, 2).depth_level <= -1


def test_level_is_bounded_and_returns_to_zero_more_slowly_than_it_fell():
    control = run_turnarounds(DepthControl(), 4.0, 12)
    assert control.depth_level == MIN_LEVEL
    assert MIN_LEVEL < run_turnarounds(control, 0.0, 12).depth_level < -6
    assert run_turnarounds(control, 0.0, 90).depth_level == 0


def test_level_stays_while_the_mean_is_between_the_thresholds():
    assert run_turnarounds(DepthControl(1.0, -2.0), 1.0, 10).depth_level == -2


@pytest.mark.parametrize("overshoot", [math.nan, math.inf, -math.inf, 1e300])
@pytest.mark.parametrize("age", [0, AGE])
def test_one_extreme_report_does_not_change_the_depth(overshoot, age):
    control = add_overshoot(DepthControl(), overshoot, age)
    assert abs(control.mean_overshoot) <= 1 and control.depth_level == 0
