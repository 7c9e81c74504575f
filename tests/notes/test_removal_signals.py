"""The node learns the time of every removal from the signal files, and tells its neighbors."""

import os

import pytest

from parallax_walk.notes import removal
from parallax_walk.notes.early_results import list_signal_paths
from parallax_walk.notes.store.writer import hold_directory_lock
from parallax_walk.notes.withdrawals.removal_times import RemovalTimeReader, read_signaled_time_ms
from parallax_walk.notes.withdrawals.site_files import find_site
from tests.notes.note_files import run_data_command, run_remove
from tests.notes.test_backups import prepare_export
from tests.notes.test_withdrawals import open_site_notes

NODE_USER_ID = 12345


@pytest.fixture
def paths(tmp_path):
    """Return the notes directory and the path of its list of withdrawals."""
    prepare_export(tmp_path)
    open_site_notes(tmp_path, "out")
    return tmp_path / "out", find_site(tmp_path / "out", None).withdrawals_path


@pytest.mark.parametrize("has_earlier_removal", [False, True])
@pytest.mark.parametrize("command", ["erase", "prepare"])
def test_next_command_signals_an_interrupted_removal_once(
    tmp_path, paths, monkeypatch, command, has_earlier_removal
):
    def run_next_command():
        if command == "erase":
            run_data_command("erase", tmp_path / "out")
        else:
            prepare_export(tmp_path)

    def read_inodes():
        return [path.stat().st_ino for path in list_signal_paths(*paths, is_removal=True)]

    if has_earlier_removal:
        run_remove(tmp_path, "--patient=unknown")
    earlier_ms = read_signaled_time_ms(*paths)
    with monkeypatch.context() as patch:
        patch.setattr(removal, "complete_command", lambda *arguments: None)
        run_remove(tmp_path, "--patient=eAbC3")
    assert read_signaled_time_ms(*paths) == earlier_ms
    run_next_command()
    assert read_signaled_time_ms(*paths) > earlier_ms
    # Each further signal would drop a result.
    inodes = read_inodes()
    run_next_command()
    assert read_inodes() == inodes


def test_reader_finds_an_unsignaled_removal_in_the_log_once_no_command_runs(
    tmp_path, paths, monkeypatch
):
    reader, notes = RemovalTimeReader(*paths), open_site_notes(tmp_path, "out")
    assert notes.training_note_count and reader.read_time_ms() == 0
    monkeypatch.setattr(removal, "complete_command", lambda *arguments: None)
    run_remove(tmp_path, "--patient=eAbC3")
    assert (paths[0] / "notes.sqlite-wal").stat().st_size
    with hold_directory_lock(paths[0], timeout_s=0):
        assert reader.read_time_ms() == 0
    assert reader.read_time_ms() > read_signaled_time_ms(*paths)


def test_erasure_without_a_removal_signals_none(paths):
    for options in ([], ["--confirm-restore"], []):
        run_data_command("erase", paths[0], *options)
    assert not any(path.exists() for path in list_signal_paths(*paths, is_removal=True))


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the owner of a file")
def test_signals_of_root_belong_to_the_owner_of_the_notes(tmp_path, paths):
    for path in (tmp_path, *tmp_path.rglob("*")):
        os.chown(path, NODE_USER_ID, NODE_USER_ID)
    run_remove(tmp_path, "--patient=eAbC3")
    for path in list_signal_paths(*paths, is_removal=True):
        assert (path.stat().st_uid, path.stat().st_mode & 0o777) == (NODE_USER_ID, 0o600)
