"""A state directory tells a restart, a reboot and a restore apart, wherever they differ."""

import os
import shutil
import sqlite3
import subprocess
import time
from contextlib import closing, contextmanager

import msgspec
import pytest

from parallax_walk.errors import StorageError
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.storage import mounts
from parallax_walk.storage.marker_files import COUNT_MARKER_PREFIX, MARKER_NAME, get_birth_time_ns
from parallax_walk.storage.state_directory import WRITE_COUNT_NAME, StateDirectory, ensure_store_id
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
METADATA_COMMANDS = ("tar --atime-preserve", "cp -al", "chmod", "chown", "touch")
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


def run_once(path, *last_run_paths):
    with closing(StateDirectory(path, last_run_paths=last_run_paths)) as store:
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
        *(
            (f"rm -r run && {command}", Continuity.REBOOTED)
            for command in ORDINARY_OPERATIONS
            if not command.startswith(METADATA_COMMANDS)
        ),
        # These leave the same times as an overwrite in place.
        *(
            (f"rm -r run && {command}", Continuity.RESTORED)
            for command in ORDINARY_OPERATIONS
            if command.startswith(METADATA_COMMANDS)
        ),
        *(
            (f"rm -r run && cp -a state copy && {command}", Continuity.RESTORED)
            for command in (
                "rm state/weights/old && cp -a copy/. state",
                "touch state/weights/new && cp -a copy/. state",
                "cp -a copy/. state",
                "cp -r copy/. state",
                "rm -r state && cp -a copy state",
            )
        ),
    ],
)
def test_markers_of_release_0_3_0_keep_their_meaning(state, command, expected):
    with closing(StateDirectory(state)) as store:
        store.write_blob("old", b"weights")
        run_id = msgspec.msgpack.decode(store.read_value("marker"))[0]
        marker, count = os.stat(state / MARKER_NAME), os.stat(state / WRITE_COUNT_NAME)
        fingerprint = [marker.st_ino, marker.st_ctime_ns, count.st_ino]
        store.write_batch({"marker": msgspec.msgpack.encode((run_id, fingerprint))}, ())
    run_shell(state, f"rm state/{COUNT_MARKER_PREFIX}* && {command}")
    assert [run_once(state), run_once(state)] == [expected, Continuity.CONTINUOUS]


def remove_fingerprint(state):
    """Leave what a release before 0.3.0 stored, a second after it created the directory."""
    with closing(sqlite3.connect(state / "state.db")) as database, database:
        database.execute("DELETE FROM state WHERE key = 'marker'")
    for path in state.glob(f"{MARKER_NAME}*"):
        path.unlink()
    time.sleep(1)
    (state / WRITE_COUNT_NAME).touch()


@pytest.mark.parametrize("has_fingerprint", [True, False])
def test_copies_of_a_directory_without_a_run_are_restores(tmp_path, has_fingerprint):
    state = tmp_path / "state"
    if has_fingerprint:
        ensure_store_id(state)
    else:
        StateDirectory(state).close()
        remove_fingerprint(state)
    run_shell(state, "cp -a state with_times && cp -r state without_times && chmod -R g+r state")
    for name in ("with_times", "without_times"):
        # A repeated `site init` must not turn the copy into an original.
        ensure_store_id(tmp_path / name)
        assert get_continuity(tmp_path / name) is Continuity.RESTORED
    if get_birth_time_ns(state):
        expected = Continuity.CONTINUOUS if has_fingerprint else Continuity.REBOOTED
        assert get_continuity(state) is expected


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize(
    ("command", "last_run_name"),
    [("cp -a state moved", "last-run"), ("cp -a state moved", "other"), ("true", "last-run")],
)
def test_return_to_a_directory_that_the_site_left_is_a_restore(
    state, command, last_run_name, is_rebooted
):
    last_run_path = state.parent / "last-run"
    assert [run_once(state, last_run_path) for _ in range(2)] == [Continuity.CONTINUOUS] * 2
    run_shell(state, command)
    run_once(state.parent / "moved", state.parent / last_run_name)
    if is_rebooted:
        reboot_machine(state)
    assert run_once(state, last_run_path) is Continuity.RESTORED
    assert run_once(state, last_run_path) is Continuity.CONTINUOUS


@pytest.mark.parametrize(
    "guard",
    [
        "deleted_marker",
        "shared_copy",
        pytest.param(
            "none",
            marks=pytest.mark.xfail(strict=True, reason="the old machine has no evidence"),
        ),
    ],
)
def test_return_from_another_machine_is_a_restore(state, monkeypatch, guard):
    old_machine, new_machine = state.parent, state.parent / "new-machine"
    shared_paths = [old_machine / "share"] if guard == "shared_copy" else []
    assert run_once(state, old_machine / "last-run", *shared_paths) is Continuity.CONTINUOUS
    run_shell(state, "mkdir new-machine && cp -a state last-run new-machine")
    if guard == "deleted_marker":
        (state / MARKER_NAME).unlink()
    with monkeypatch.context() as patch:
        patch.setenv("RUNTIME_DIRECTORY", str(new_machine / "run"))
        # The new machine cannot reach the old one's last-run file, which its database names.
        (old_machine / "last-run").rename(old_machine / "unreachable")
        run_once(new_machine / "state", new_machine / "last-run", *shared_paths)
        (old_machine / "unreachable").replace(old_machine / "last-run")
    assert run_once(state, old_machine / "last-run", *shared_paths) is Continuity.RESTORED


@pytest.mark.parametrize("command", ["rm last-run", "cp older last-run", "echo x > last-run"])
def test_lost_or_older_record_of_the_last_run_is_no_restore(state, command):
    run_once(state, state.parent / "last-run")
    run_shell(state, "cp last-run older")
    run_once(state, state.parent / "last-run")
    run_shell(state, command)
    assert run_once(state, state.parent / "last-run") is Continuity.CONTINUOUS


def deny_last_run_writes(monkeypatch):
    def raise_permission_error(path, *arguments, **options):
        raise PermissionError(13, "Permission denied", str(path))

    monkeypatch.setattr("parallax_walk.storage.last_run.write_file", raise_permission_error)


def test_run_that_cannot_be_recorded_is_followed_by_a_reboot(state, monkeypatch):
    path = state.parent / "last-run"
    run_once(state, path)
    with monkeypatch.context() as patch:
        deny_last_run_writes(patch)
        assert run_once(state, path) is Continuity.CONTINUOUS
        assert run_once(state, path) is Continuity.REBOOTED
    assert run_once(state, path) is Continuity.REBOOTED
    assert run_once(state, path) is Continuity.CONTINUOUS


def test_copy_does_not_vote_while_the_last_run_file_names_the_original(state, monkeypatch):
    path = state.parent / "last-run"
    run_once(state, path)
    run_shell(state, "cp -a state moved")
    deny_last_run_writes(monkeypatch)
    for _ in range(2):
        with pytest.raises(StorageError, match=r"notes\.privacy_budget_file"):
            run_once(state.parent / "moved", path)


def get_device_number(path):
    return f"{os.major(path.stat().st_dev)}:{os.minor(path.stat().st_dev)}"


def test_rollback_of_a_run_in_a_container_ends_the_voter_id(state, monkeypatch):
    monkeypatch.setattr(mounts, "SYSFS_PATH", state.parent / "sys")
    run_shell(state, "mkdir -p sys/dev/block sys/fs/ext4/sda")
    (state.parent / "sys/dev/block" / get_device_number(state)).symlink_to("../../block/sda")
    run_once(state)
    assert run_once(state) is Continuity.CONTINUOUS
    run_shell(state, "cp -a state image")
    with enter_container(state):
        run_once(state)
    restore_image(state, state.parent / "image")
    # Mounting the device again creates a new directory in sysfs.
    run_shell(state, "mv sys/fs/ext4/sda unmounted && mkdir sys/fs/ext4/sda")
    assert get_continuity(state) is Continuity.REBOOTED


def test_file_system_that_rolls_back_while_mounted_is_never_continuous(state, monkeypatch):
    table_path = state.parent / "mountinfo"
    table_path.write_text(f"40 1 {get_device_number(state)} / /var/lib rw - zfs pool/lib rw\n")
    monkeypatch.setattr(mounts, "MOUNT_TABLE_PATH", table_path)
    assert [run_once(state), run_once(state)] == [Continuity.REBOOTED] * 2


def test_marker_name_is_synced_before_a_vote_is_reported_as_stored(state, monkeypatch):
    synced_names = []
    with closing(StateDirectory(state)) as store:
        monkeypatch.setattr(os, "fsync", lambda item: synced_names.extend(os.listdir(item)))
        store.write_batch({"acceptor": b"vote"}, ())
    (marker_path,) = state.glob(f"{COUNT_MARKER_PREFIX}*")
    assert marker_path.name in synced_names
