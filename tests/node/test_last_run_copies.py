"""A file on another disk reveals that an image of the machine was restored."""

import os
import shutil
from contextlib import closing

import pytest
from msgspec.structs import replace

from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.node.last_run_copies import list_last_run_paths, update_last_run_copies
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.storage.state_directory import StateDirectory
from parallax_walk.testbed.faults.snapshots import restore_image
from tests.storage.test_continuity import run_once


@pytest.fixture
def machine(tmp_path, monkeypatch):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    for name in ("machine", "share"):
        (tmp_path / name).mkdir()
    return tmp_path / "machine"


def create_config(machine, has_copy=True):
    copies = (str(machine.parent / "share" / "budget"),) if has_copy else ()
    notes = NotesConfig(privacy_budget_file=str(machine / "budget"), privacy_budget_copies=copies)
    return NodeConfig("s0", notes, str(machine / "state"))


def run_node(machine, has_copy=True):
    paths = list_last_run_paths(create_config(machine, has_copy), b"genesis")
    return run_once(machine / "state", *paths)


def test_state_directory_gets_no_copy(machine):
    config = create_config(machine, has_copy=False)
    copies = (f"{config.state_directory}/budget.db",)
    config = replace(config, notes=replace(config.notes, privacy_budget_copies=copies))
    os.makedirs(config.state_directory, exist_ok=True)
    assert len(list_last_run_paths(config, b"genesis")) == 2


def test_image_of_the_last_run_is_detected_by_the_copy(machine, tmp_path):
    config = create_config(machine)
    paths = list_last_run_paths(config, b"genesis")
    with closing(StateDirectory(machine / "state", last_run_paths=paths)) as store:
        store.mark_continuous()
        shutil.copytree(machine / "state", tmp_path / "image")
        with update_last_run_copies(config, b"genesis"):
            store.write_batch({"vote": b"1"}, ())
    shutil.rmtree(tmp_path / "run")
    with closing(StateDirectory(machine / "state", last_run_paths=paths)) as store:
        assert store.continuity is Continuity.REBOOTED
    restore_image(machine / "state", tmp_path / "image")
    assert run_node(machine) is Continuity.RESTORED


@pytest.mark.parametrize(
    ("has_copy", "expected"), [(False, Continuity.REBOOTED), (True, Continuity.RESTORED)]
)
def test_image_of_an_earlier_run_is_detected_by_the_copy(machine, tmp_path, has_copy, expected):
    run_node(machine, has_copy)
    shutil.copytree(machine / "state", tmp_path / "image")
    run_node(machine, has_copy)
    restore_image(machine / "state", tmp_path / "image")
    shutil.rmtree(tmp_path / "run")
    assert run_node(machine, has_copy) is expected


@pytest.mark.parametrize("is_hung", [False, True])
def test_unavailable_share_does_not_prevent_a_start(machine, tmp_path, monkeypatch, is_hung):
    run_node(machine)
    monkeypatch.setattr("parallax_walk.storage.last_run.READ_TIMEOUT_S", 0.1)
    (path,) = (tmp_path / "share").iterdir()
    path.unlink()
    if is_hung:
        os.mkfifo(path)
    else:
        path.parent.rmdir()
    assert run_node(machine) is Continuity.CONTINUOUS
    assert path.parent.exists() == is_hung
