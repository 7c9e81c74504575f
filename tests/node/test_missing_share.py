"""A disk image that is restored while the share with the site's `last-run.*` copy is missing."""

import errno
import os
import shutil
import tempfile
from contextlib import closing

import pytest

from parallax_walk.errors import StorageError
from parallax_walk.node.last_run_copies import (
    check_last_run_copies,
    list_last_run_paths,
    list_read_only_copies,
    update_last_run_copies,
)
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.storage import last_run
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
    read_only_paths = list_read_only_copies(config, b"genesis")
    with closing(StateDirectory(machine / "state", None, paths, read_only_paths)) as store:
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


def set_read_only(monkeypatch, share):
    """Permissions do not bind root."""
    access, write_file = os.access, last_run.write_file

    def write_outside_share(path, *arguments, **options):
        if path.parent == share:
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))
        write_file(path, *arguments, **options)

    monkeypatch.setattr(os, "access", lambda path, mode: path != share and access(path, mode))
    monkeypatch.setattr(last_run, "write_file", write_outside_share)


def test_read_only_share_allows_every_reboot_and_still_shows_an_image(
    machine, tmp_path, monkeypatch
):
    start_node(machine)
    with monkeypatch.context() as patches:
        set_read_only(patches, tmp_path / "share")
        for _ in range(3):
            shutil.rmtree(tmp_path / "run")
            assert start_node(machine) is Continuity.REBOOTED
        assert start_node(machine) is Continuity.CONTINUOUS
    shutil.copytree(machine, tmp_path / "image")
    start_node(machine)
    set_read_only(monkeypatch, tmp_path / "share")
    restore_image(machine / "state", tmp_path / "image" / "state")
    for path in (tmp_path / "image").glob("last-run.*"):
        shutil.copy(path, machine)
    shutil.rmtree(tmp_path / "run")
    assert start_node(machine) is Continuity.RESTORED


def test_read_only_mount_point_is_no_share(machine, tmp_path, monkeypatch):
    start_node(machine)
    shutil.rmtree(tmp_path / "share")
    (tmp_path / "share").mkdir()
    set_read_only(monkeypatch, tmp_path / "share")
    assert start_node(machine) is Continuity.CONTINUOUS
    shutil.rmtree(tmp_path / "run")
    with pytest.raises(StorageError, match="mount the disk"):
        start_node(machine)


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
