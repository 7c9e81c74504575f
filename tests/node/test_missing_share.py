"""A disk image that is restored while the share with the site's `last-run.*` copy is missing."""

import os
import shutil
import tempfile
from contextlib import closing

import pytest

from parallax_walk.errors import StorageError
from parallax_walk.node.last_run_copies import (
    check_last_run_copies,
    list_last_run_paths,
    update_last_run_copies,
)
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.storage.marker_files import MARKER_NAME
from parallax_walk.storage.state_directory import StateDirectory
from parallax_walk.testbed.faults.snapshots import restore_image
from tests.node.test_last_run_copies import create_config


@pytest.fixture
def machine(tmp_path, monkeypatch):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    for name in ("machine", "share"):
        (tmp_path / name).mkdir()
    return tmp_path / "machine"


def start_node(machine, has_copy=True):
    config = create_config(machine, has_copy)
    paths = list_last_run_paths(config, b"genesis")
    with closing(StateDirectory(machine / "state", last_run_paths=paths)) as store:
        check_last_run_copies(config, b"genesis", store)
        store.mark_continuous()
        store.write_batch({"key": b"value"}, ())
        return store.continuity


@pytest.mark.parametrize("has_mount_point", [False, True])
@pytest.mark.parametrize("expected", [Continuity.REBOOTED, Continuity.RESTORED])
def test_start_after_a_reboot_waits_for_the_share(machine, tmp_path, expected, has_mount_point):
    share = tmp_path / "share"
    start_node(machine)
    shutil.copytree(machine / "state", tmp_path / "image")
    start_node(machine)
    if expected is Continuity.RESTORED:
        restore_image(machine / "state", tmp_path / "image")
    shutil.rmtree(tmp_path / "run")
    share.rename(tmp_path / "unmounted")
    if has_mount_point:
        share.mkdir()
    for _ in range(2):
        with pytest.raises(StorageError, match="mount the disk"):
            start_node(machine)
    (tmp_path / "unmounted").rename(share)
    assert start_node(machine) is expected


def test_lost_share_is_needed_neither_without_a_reboot_nor_for_a_restore(machine, tmp_path):
    start_node(machine)
    shutil.rmtree(tmp_path / "share")
    assert start_node(machine) is Continuity.CONTINUOUS
    shutil.rmtree(tmp_path / "run")
    with pytest.raises(StorageError):
        start_node(machine)
    (machine / "state" / MARKER_NAME).unlink()
    assert start_node(machine) is Continuity.RESTORED


def test_share_can_be_added_at_a_reboot(machine, tmp_path):
    start_node(machine, has_copy=False)
    shutil.rmtree(tmp_path / "run")
    assert start_node(machine) is Continuity.REBOOTED


def test_restart_without_the_share_leaves_no_copy_in_the_mount_point(machine, tmp_path):
    share = tmp_path / "share"
    start_node(machine)
    share.rename(tmp_path / "unmounted")
    share.mkdir()
    for _ in range(2):
        assert start_node(machine) is Continuity.CONTINUOUS
        with update_last_run_copies(create_config(machine), b"genesis"):
            pass
    assert not list(share.iterdir())
    shutil.rmtree(tmp_path / "run")
    with pytest.raises(StorageError, match="mount the disk"):
        start_node(machine)
    (tmp_path / "unmounted").rename(share)
    assert start_node(machine) is Continuity.REBOOTED


def test_share_that_is_mounted_after_the_first_start_gets_a_copy(machine, tmp_path):
    share = tmp_path / "share"
    start_node(machine)
    shutil.rmtree(share)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        if os.stat(directory).st_dev == machine.stat().st_dev:
            pytest.skip("needs a second file system")
        share.symlink_to(directory)
        with update_last_run_copies(create_config(machine), b"genesis"):
            pass
        shutil.rmtree(tmp_path / "run")
        assert start_node(machine) is Continuity.REBOOTED
