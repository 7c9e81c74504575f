"""A state directory tells a restart, a reboot and a restore apart, wherever they differ."""

import shutil
import time
from contextlib import closing

import pytest

from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.storage.continuity import MARKER_NAME
from parallax_walk.storage.state_directory import StateDirectory


@pytest.fixture
def state(tmp_path, monkeypatch):
    """Return a state directory that has run once more since its copy in `backup`."""
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    run_once(tmp_path / "state")
    shutil.copytree(tmp_path / "state", tmp_path / "backup")
    run_once(tmp_path / "state")
    # File times advance with the kernel's tick.
    time.sleep(0.02)
    return tmp_path / "state"


def run_once(path, write_count=1):
    with closing(StateDirectory(path)) as store:
        store.mark_continuous()
        for _ in range(write_count):
            store.write_batch({"key": b"value"}, ())
        return store.continuity


def get_continuity(path):
    with closing(StateDirectory(path)) as store:
        return store.continuity


def reboot_machine(state):
    shutil.rmtree(state.parent / "run")


def replace_directory(backup, state):
    shutil.rmtree(state)
    shutil.copytree(backup, state)


def overwrite_files(backup, state):
    shutil.copytree(backup, state, dirs_exist_ok=True, copy_function=shutil.copyfile)


def replace_changed_files(backup, state):
    for source in backup.glob("state.db*"):
        shutil.copy2(source, state / "temporary").replace(state / source.name)


def overwrite_changed_files(backup, state):
    for source in backup.glob("state.db*"):
        shutil.copy2(source, state / source.name)


def test_restart_is_continuous_and_a_reboot_is_not(state):
    assert [get_continuity(state), run_once(state)] == [Continuity.CONTINUOUS] * 2
    reboot_machine(state)
    assert [get_continuity(state), run_once(state)] == [Continuity.REBOOTED] * 2
    assert get_continuity(state) is Continuity.CONTINUOUS


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize(
    "restore", [replace_directory, overwrite_files, replace_changed_files, overwrite_changed_files]
)
def test_file_copy_is_detected_until_a_node_has_acted_on_it(state, restore, is_rebooted):
    restore(state.parent / "backup", state)
    if is_rebooted:
        reboot_machine(state)
    assert get_continuity(state) is Continuity.RESTORED
    shutil.rmtree(state.parent / "run", ignore_errors=True)
    assert [run_once(state), run_once(state)] == [Continuity.RESTORED, Continuity.CONTINUOUS]


def test_backup_of_an_abandoned_run_is_detected_at_an_equal_write_count(state):
    shutil.copytree(state, state.parent / "abandoned")
    replace_directory(state.parent / "backup", state)
    run_once(state)
    replace_directory(state.parent / "abandoned", state)
    assert get_continuity(state) is Continuity.RESTORED


def test_kill_between_a_commit_and_its_count_stays_continuous(state):
    with closing(StateDirectory(state)) as store:
        (counter_path,) = (state.parent / "run").iterdir()
        counter = counter_path.read_bytes()
        store.write_batch({"key": b"other"}, ())
    counter_path.write_bytes(counter)
    assert get_continuity(state) is Continuity.CONTINUOUS


def test_changed_permissions_are_no_restore_while_the_machine_runs(state):
    (state / MARKER_NAME).chmod(0o400)
    (state / MARKER_NAME).chmod(0o600)
    assert run_once(state) is Continuity.CONTINUOUS
    reboot_machine(state)
    assert get_continuity(state) is Continuity.REBOOTED
