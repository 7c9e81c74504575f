"""The depth of lookahead for a step, and its effect on the rate and the grid."""

import pytest
from msgspec.structs import replace

from parallax_walk.admin.changes import create_initial_settings, set_settings
from parallax_walk.cli.bench import parse_lookahead_depth
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.model import LOOKAHEAD_RATE_SHARE, TrainingSettings
from parallax_walk.errors import ConfigurationError
from parallax_walk.training.privacy.step_size import get_grid_step, get_rate_factor
from tests.workers.worker_setup import MODEL

AUTO = TrainingSettings(
    steps_per_visit=1, learning_rate=0.002, delay_tolerance=0.006, lookahead_depth="auto"
)
STEPS = range(0, 20_000, 7)


@pytest.mark.parametrize("schedule", [{}, {"warmup_steps": 200}, {"decay_steps": 300}])
def test_depth_only_rises_and_keeps_the_rates_within_the_tolerance(schedule):
    settings = replace(AUTO, **schedule)
    depths = [settings.get_lookahead_depth(step) for step in STEPS]
    assert depths == sorted(depths)
    assert depths[0] < 4 and depths[-1] in (93, 94)
    for step, depth in zip(STEPS, depths, strict=True):
        rate = settings.learning_rate * get_rate_factor(settings, 1000, step, 256, depth)
        assert (depth + 1) * LOOKAHEAD_RATE_SHARE * rate <= settings.delay_tolerance * 1.000001


def test_default_starts_with_six_visits_and_follows_the_rate():
    settings = create_initial_settings([], 0.05).training
    counts = [settings.get_tolerated_visit_count(step) for step in (0, 240, 1200, 3920, 49_920)]
    assert counts == pytest.approx([6, 20, 40, 70.7, 250], rel=0.001)
    assert settings.get_lookahead_depth(250) == 19


def test_control_level_lowers_only_a_calibrated_depth_and_never_to_zero():
    assert [AUTO.get_lookahead_depth(1250, level) for level in (0, -1, -2, -8)] == [23, 11, 5, 1]
    assert replace(AUTO, learning_rate=0.02).get_lookahead_depth(0, -8) == 0
    fixed = replace(AUTO, lookahead_depth=15)
    assert [fixed.get_lookahead_depth(1250, level) for level in (0, -2, -8)] == [15, 3, 1]
    assert replace(fixed, delay_tolerance=None).get_lookahead_depth(1250, -2) == 15


def test_given_rate_keeps_the_default_tolerance():
    default = create_initial_settings([], 0.05).training
    given = create_initial_settings(["training.learning_rate=0.02"], 0.05).training
    assert given.delay_tolerance == default.delay_tolerance


def test_rate_above_the_tolerance_starts_sequentially():
    settings = replace(AUTO, learning_rate=0.02)
    assert settings.get_lookahead_depth(300) == 0
    assert settings.get_lookahead_depth(10_000) > 0


def test_more_steps_and_larger_batches_lower_the_depth_and_smaller_batches_do_not_raise_it():
    def get_depth(step_count, batch_size):
        privacy = replace(AUTO.privacy, expected_batch_size=batch_size)
        return replace(AUTO, steps_per_visit=step_count, privacy=privacy).get_lookahead_depth(1250)

    assert get_depth(1, 512) == get_depth(1, 1) == 23
    assert get_depth(4, 512) == get_depth(1, 2048) == 5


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


@pytest.mark.parametrize(
    ("initial", "change", "expected"),
    [
        ("training.privacy.enabled=true", "walk.paused=true", "auto"),
        ("training.privacy.enabled=false", "walk.paused=true", 0),
        ("training.lookahead_depth=0", "training.privacy.epsilon=4", 0),
        ("training.privacy.enabled=false", "training.privacy.enabled=true", 0),
        ("training.privacy.epsilon=4", "training.privacy.enabled=false", 0),
        ("training.lookahead_depth=8", "training.privacy.enabled=false", 8),
    ],
)
def test_only_a_new_private_consortium_gets_the_automatic_depth(initial, change, expected):
    settings = create_initial_settings([initial], 0.05)
    manifest = Manifest("", 1, None, (), (), MODEL, settings.training, settings.walk)
    assert set_settings(manifest, [change]).training.lookahead_depth == expected


def test_manifest_without_a_depth_stays_sequential():
    assert TrainingSettings().lookahead_depth == 0


def test_benchmark_has_the_default_of_its_privacy_mode():
    assert [parse_lookahead_depth(None, mode) for mode in (True, False)] == ["auto", 0]
    assert parse_lookahead_depth("0", is_private=True) == 0
