"""A state directory tells a restart, a reboot and a restore apart, wherever they differ."""

import os
import shutil
import subprocess
import time
from contextlib import closing, contextmanager

import msgspec
import pytest

from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.storage.marker_files import COUNT_MARKER_PREFIX, MARKER_NAME, get_birth_time_ns
from parallax_walk.storage.state_directory import WRITE_COUNT_NAME, StateDirectory
from parallax_walk.testbed.faults.snapshots import restore_image

# Shell commands, run beside `state`, its older copy `backup` and the archive `backup.tar`.
ORDINARY_OPERATIONS = [
    "tar -cf new.tar state",
    "tar --atime-preserve -cf new.tar state",
    "rsync -aH state/ copy",
    "cp -a state copy",
    "cp -al state copy && cat copy/state.db* > content && rm -r copy",
    "chmod -R g+r state",
    "chown -R $(id -u):$(id -g) state",
    "touch state/*",
    "mv state moved && mv moved state",
]
RESTORES = [
    "rm -r state && cp -a backup state",
    "rm -r state/* && cp -r backup/. state",
    "cp -a backup/. state",
    "cp -r backup/. state",
    "cp backup/state.db* state",
    "cp -p backup/state.db* state",
    "tar -xf backup.tar",
    "tar --overwrite -xf backup.tar",
    "rm -r state && tar -xf backup.tar",
    "rsync -aI backup/ state",
    "rsync -aI --delete backup/ state",
    "rsync -ac --inplace backup/ state",
    "rsync -ac --inplace --delete backup/ state",
    f"rm state/{MARKER_NAME}",
]


@pytest.fixture
def state(tmp_path, monkeypatch):
    """Return a state directory that has run once more since its copy in `backup`."""
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    state = tmp_path / "state"
    run_once(state)
    run_shell(state, "cp -a state backup && tar -cf backup.tar state")
    run_once(state)
    return state


def run_shell(state, command):
    if "rsync" in command and not shutil.which("rsync"):
        pytest.skip("rsync is not installed")
    # File times advance with the kernel's tick.
    time.sleep(0.02)
    subprocess.run(command, shell=True, check=True, cwd=state.parent)


def run_once(path):
    with closing(StateDirectory(path)) as store:
        store.mark_continuous()
        store.write_batch({"key": b"value"}, ())
        return store.continuity


def get_continuity(path):
    with closing(StateDirectory(path)) as store:
        return store.continuity


def reboot_machine(state):
    shutil.rmtree(state.parent / "run", ignore_errors=True)


@contextmanager
def enter_container(state):
    """Hide the runtime directory behind an empty one at the same path."""
    (state.parent / "run").rename(state.parent / "host")
    yield
    reboot_machine(state)
    (state.parent / "host").rename(state.parent / "run")


def test_restart_is_continuous_and_a_reboot_is_not(state):
    assert [get_continuity(state), run_once(state)] == [Continuity.CONTINUOUS] * 2
    reboot_machine(state)
    assert [get_continuity(state), run_once(state)] == [Continuity.REBOOTED] * 2
    assert get_continuity(state) is Continuity.CONTINUOUS


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("command", ORDINARY_OPERATIONS)
def test_ordinary_operation_is_no_restore(state, command, is_rebooted):
    if not get_birth_time_ns(state):
        pytest.skip("the file system stores no creation times")
    run_shell(state, command)
    if is_rebooted:
        reboot_machine(state)
    assert run_once(state) is (Continuity.REBOOTED if is_rebooted else Continuity.CONTINUOUS)


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("command", RESTORES)
def test_file_copy_is_detected_until_a_node_has_acted_on_it(state, command, is_rebooted):
    run_shell(state, command)
    if is_rebooted:
        reboot_machine(state)
    assert get_continuity(state) is Continuity.RESTORED
    reboot_machine(state)
    assert [run_once(state), run_once(state)] == [Continuity.RESTORED, Continuity.CONTINUOUS]


def test_snapshot_rollback_is_detected_while_the_machine_runs(state):
    restore_image(state, state.parent / "backup")
    assert get_continuity(state) is Continuity.RESTORED


def test_backup_of_an_abandoned_run_is_detected_at_an_equal_write_count(state):
    run_shell(state, "cp -a state abandoned && rm -r state && cp -a backup state")
    run_once(state)
    run_shell(state, "rm -r state && cp -a abandoned state")
    assert get_continuity(state) is Continuity.RESTORED


def test_kill_between_a_commit_and_its_counts_stays_continuous(state):
    (counter_path,) = (state.parent / "run").iterdir()
    with closing(StateDirectory(state)) as store:
        counter, (marker,) = counter_path.read_bytes(), state.glob(f"{COUNT_MARKER_PREFIX}*")
        store.write_batch({"key": b"other"}, ())
    counter_path.write_bytes(counter)
    next(state.glob(f"{COUNT_MARKER_PREFIX}*")).rename(marker)
    assert get_continuity(state) is Continuity.CONTINUOUS


def test_starts_from_a_shell_and_from_the_service_continue_each_other(state, monkeypatch):
    for name in ("shell", "run", "shell", "other", "run"):
        monkeypatch.setenv("RUNTIME_DIRECTORY", str(state.parent / name))
        assert run_once(state) is Continuity.CONTINUOUS


@pytest.mark.parametrize("is_file_copy", [False, True])
def test_restore_after_a_run_with_another_runtime_directory_is_detected(
    state, monkeypatch, is_file_copy
):
    run_shell(state, "cp -a state before")
    with monkeypatch.context() as patch:
        patch.setenv("RUNTIME_DIRECTORY", str(state.parent / "shell"))
        run_once(state)
    if is_file_copy:
        run_shell(state, "cp -a before/. state")
    else:
        restore_image(state, state.parent / "before")
    assert get_continuity(state) is Continuity.RESTORED


def test_runs_in_containers_are_reboots_also_for_the_next_run_on_the_host(state):
    for _ in range(2):
        with enter_container(state):
            assert run_once(state) is Continuity.REBOOTED
    assert [run_once(state), run_once(state)] == [Continuity.REBOOTED, Continuity.CONTINUOUS]


def test_file_copy_after_a_run_in_a_container_is_detected_despite_a_matching_counter(state):
    run_shell(state, "cp -a state before")
    with enter_container(state):
        run_once(state)
    run_shell(state, "cp -a before/. state")
    assert get_continuity(state) is Continuity.RESTORED


def test_other_mount_point_is_no_restore(state):
    assert run_once(state.rename(state.parent / "volume")) is Continuity.REBOOTED


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("true", Continuity.CONTINUOUS),
        ("rm -r run", Continuity.REBOOTED),
        ("rm -r run && cp -a state copy && cp -a copy/. state", Continuity.RESTORED),
    ],
)
def test_markers_of_release_0_3_0_keep_their_meaning(state, command, expected):
    with closing(StateDirectory(state)) as store:
        run_id = msgspec.msgpack.decode(store.read_value("marker"))[0]
        marker, count = os.stat(state / MARKER_NAME), os.stat(state / WRITE_COUNT_NAME)
        fingerprint = [marker.st_ino, marker.st_ctime_ns, count.st_ino]
        store.write_batch({"marker": msgspec.msgpack.encode((run_id, fingerprint))}, ())
    run_shell(state, f"rm state/{COUNT_MARKER_PREFIX}* && {command}")
    assert [run_once(state), run_once(state)] == [expected, Continuity.CONTINUOUS]
