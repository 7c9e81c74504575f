"""Schedules follow the number of updates, and not the range that a recovery gave to the steps."""

import pytest

from parallax_walk.config.model import TrainingSettings
from parallax_walk.engine.versions.planning import compute_next_measurement_step
from parallax_walk.engine.versions.retention import select_retained_versions
from parallax_walk.protocol.steps import renumber_step
from parallax_walk.protocol.versions import Version
from parallax_walk.training.privacy.step_size import get_damping_threshold

SETTINGS = TrainingSettings(warmup_steps=10, decay_steps=5000, lookahead_depth="auto")


@pytest.mark.parametrize("step", [0, 5, 300, 4000])
def test_rates_depth_and_measurements_ignore_the_range(step):
    renumbered = renumber_step(step, 2)
    for function in (
        SETTINGS.get_schedule_factor,
        SETTINGS.get_private_schedule_factor,
        SETTINGS.get_lookahead_depth,
        get_damping_threshold,
    ):
        assert function(renumbered) == function(step)
    expected_step = renumber_step(compute_next_measurement_step(step, 0.1), 2)
    assert compute_next_measurement_step(renumbered, 0.1) == expected_step


def test_checkpoints_span_the_ranges():
    steps = [renumber_step(step, step // 400) for step in range(0, 1000, 8)]
    retained = select_retained_versions([Version(step, b"", 0) for step in steps], 1, ())
    assert [item.step for item in retained] == [*steps[::16], steps[-1]]
