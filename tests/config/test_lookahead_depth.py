"""The depth of lookahead for a step, and its effect on the rate and the grid."""

import pytest
from msgspec.structs import replace

from parallax_walk.admin.changes import create_initial_settings
from parallax_walk.config.model import TrainingSettings
from parallax_walk.errors import ConfigurationError
from parallax_walk.training.privacy.step_size import get_grid_step, get_rate_factor

AUTO = TrainingSettings(
    steps_per_visit=1, learning_rate=0.002, delay_tolerance=0.006, lookahead_depth="auto"
)
STEPS = range(0, 20_000, 7)


@pytest.mark.parametrize("schedule", [{}, {"warmup_steps": 200}, {"decay_steps": 300}])
def test_depth_only_rises_and_keeps_the_rates_within_the_tolerance(schedule):
    settings = replace(AUTO, **schedule)
    depths = [settings.get_lookahead_depth(step) for step in STEPS]
    assert depths == sorted(depths)
    assert (depths[0], depths[-1]) == (0, 46)
    for step, depth in zip(STEPS, depths, strict=True):
        rate = settings.learning_rate * get_rate_factor(settings, 1000, step, 256, depth)
        assert (depth + 1) * rate <= settings.delay_tolerance * 1.000001


def test_default_depth_adds_one_site_in_40_steps_until_the_tolerance_limits_it():
    settings = create_initial_settings(["training.lookahead_depth=auto"], 0.05).training
    steps = (0, 39, 40, 200, 320, 600, 1200, 3100)
    assert [settings.get_lookahead_depth(step) for step in steps] == [0, 0, 1, 5, 7, 10, 15, 24]


def test_given_rate_keeps_the_default_tolerance():
    default = create_initial_settings([], 0.05).training
    given = create_initial_settings(["training.learning_rate=0.02"], 0.05).training
    assert given.delay_tolerance == default.delay_tolerance


def test_rate_above_the_tolerance_starts_sequentially():
    settings = replace(AUTO, learning_rate=0.01)
    assert settings.get_lookahead_depth(300) == 0
    assert settings.get_lookahead_depth(10_000) > 0


def test_more_steps_and_larger_batches_lower_the_depth_and_smaller_batches_do_not_raise_it():
    def get_depth(step_count, batch_size):
        privacy = replace(AUTO.privacy, expected_batch_size=batch_size)
        return replace(AUTO, steps_per_visit=step_count, privacy=privacy).get_lookahead_depth(1300)

    assert get_depth(1, 512) == get_depth(1, 1) == 11
    assert get_depth(4, 512) == get_depth(1, 2048) == 2


def test_automatic_depth_keeps_the_grid_of_the_sequential_walk():
    sequential = replace(AUTO, lookahead_depth=0)
    for step in STEPS:
        assert get_grid_step(AUTO, 1000, step) == get_grid_step(sequential, 1000, step)


@pytest.mark.parametrize(("text", "expected"), [("auto", "auto"), ('"auto"', "auto"), ("8", 8)])
def test_assignment_accepts_auto_and_integers(text, expected):
    settings = create_initial_settings([f"training.lookahead_depth={text}"])
    assert settings.training.lookahead_depth == expected


@pytest.mark.parametrize("text", ["automatic", "-1", "5000", "1.5"])
def test_other_depths_are_refused(text):
    with pytest.raises(ConfigurationError, match="lookahead_depth"):
        create_initial_settings([f"training.lookahead_depth={text}"])


def test_automatic_depth_needs_privacy():
    with pytest.raises(ConfigurationError, match=r"needs training\.privacy\.enabled"):
        create_initial_settings(["training.lookahead_depth=auto", "training.privacy.enabled=false"])
