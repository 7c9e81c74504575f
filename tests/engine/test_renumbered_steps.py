"""Schedules follow the number of updates, and not the offset that a recovery gave to the steps."""

import pytest

from parallax_walk.admin.changes import order_rollback
from parallax_walk.config.model import TrainingSettings
from parallax_walk.engine.versions.planning import compute_next_measurement_step
from parallax_walk.engine.versions.retention import select_retained_versions
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.steps import EPOCH_UNIX_TIME, MAX_UPDATE_COUNT, compute_step_offset
from parallax_walk.protocol.versions import Version
from parallax_walk.testbed.simulator.trainer import SimulatedTrainer
from tests.simulator.scripted import ScriptedSimulation

UNIX_TIME = EPOCH_UNIX_TIME + 70_123_456
STEP_OFFSET = compute_step_offset(UNIX_TIME, 0)


def create_version(update_count, step_offset):
    return Version(step_offset + update_count, b"", 0, step_offset=step_offset)


@pytest.mark.parametrize("depth", [0, 2])
def test_rates_and_depth_ignore_the_offset(monkeypatch, depth):
    simulation, steps = ScriptedSimulation(5), set()
    simulation.authority.set_lookahead_depth(depth)
    simulation.wait_for_saves(10)
    simulation.restore_sites(simulation.sites, simulation.create_backups(), "file_copy")
    simulation.start_sites(simulation.sites)
    record = simulation.run_recover().entry.record

    def record_argument(owner, name, index):
        function = getattr(owner, name)

        def call_function(*arguments, **options):
            steps.add(arguments[index])
            return function(*arguments, **options)

        monkeypatch.setattr(owner, name, call_function)

    record_argument(TrainingSettings, "get_lookahead_depth", 1)
    record_argument(TrainingSettings, "get_schedule_factor", 1)
    record_argument(SimulatedTrainer, "start_visit", 3)
    simulation.wait_for_saves(30)
    manifest = simulation.manifest
    simulation.authority._push_manifest(order_rollback(manifest, manifest.genesis.published))
    simulation.wait_for_saves(30)
    assert any(item.kind == "rollback" for item in simulation.checker.chosen)
    newest = simulation.checker.chosen[-1]
    assert newest.published.step > record.step > record.step_offset > 0
    assert record.recovery.source_step <= min(steps) < max(steps) < newest.update_count + 100
    assert newest.update_count == record.recovery.source_step + newest.step - record.step


@pytest.mark.parametrize("update_count", [0, 5, 300, 4000])
def test_measurements_ignore_the_offset(update_count):
    steps = [
        compute_next_measurement_step(create_version(update_count, offset), 0.1)
        for offset in (0, STEP_OFFSET)
    ]
    assert steps[1] == STEP_OFFSET + steps[0]


def test_checkpoints_span_the_ranges():
    versions = [create_version(count, count // 400 * STEP_OFFSET) for count in range(0, 1000, 8)]
    assert select_retained_versions(versions, 1, ()) == [*versions[::16], versions[-1]]


@pytest.mark.parametrize("unix_time", [0, UNIX_TIME - 86_400, UNIX_TIME])
def test_offset_passes_a_known_recovery_although_the_clock_went_back(unix_time):
    offset = compute_step_offset(unix_time, STEP_OFFSET + 48)
    assert offset >= STEP_OFFSET + MAX_UPDATE_COUNT
    assert offset < compute_step_offset(unix_time + 1, STEP_OFFSET + 10**7)


def test_offset_beyond_the_range_of_exact_doubles_is_refused():
    with pytest.raises(ConfigurationError, match="correct its clock"):
        compute_step_offset(UNIX_TIME + 300 * 365 * 86_400, 0)
