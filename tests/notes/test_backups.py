"""A notes directory is copied, restored and replaced while a node has it open."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import pytest
from typer.testing import CliRunner

from parallax_walk.cli.data import data_app
from parallax_walk.errors import ConfigurationError, StorageError
from parallax_walk.notes import site_store
from parallax_walk.notes.removal import remove_notes
from parallax_walk.notes.store import writer
from tests.notes.note_files import (
    open_prepared,
    read_all_notes,
    read_directory_bytes,
    run_data_command,
    run_prepare,
    run_remove,
)
from tests.notes.test_withdrawals import EXPORT, open_site_notes, read_training_notes

NIGHT = b"mrn,note_id,text\n3,3,<new>\n"


def prepare_export(directory, content=EXPORT):
    assert run_prepare(directory, "a.csv", content, "--held-out-fraction=0")["error"] is None


def copy_backup_files(source_directory, target_directory):
    target_directory.mkdir(parents=True, exist_ok=True)
    for name in ("notes.sqlite", "digest.key"):
        # Closing a file in this process would release SQLite's locks on it.
        subprocess.run(["cp", source_directory / name, target_directory], check=True)


@pytest.fixture
def running_node(tmp_path):
    prepare_export(tmp_path)
    return open_site_notes(tmp_path, "out")


def test_database_file_has_every_confirmed_change(tmp_path, running_node):
    prepare_export(tmp_path, NIGHT)
    copy_backup_files(tmp_path / "out", tmp_path / "backup/out")
    run_data_command("erase", tmp_path / "backup/out", "--confirm-restore")
    assert read_all_notes(tmp_path / "backup") == ["<kept>", "<new>", "<withdrawn>"]
    run_remove(tmp_path, "--patient=eAbC3")
    assert (tmp_path / "out/notes.sqlite-wal").stat().st_size == 0


def test_node_leaves_no_log_for_a_restored_file_after_applying_the_list(tmp_path, running_node):
    run_prepare(tmp_path, "a.csv", None, output="other")
    run_data_command("remove", tmp_path / "other", "--patient=eAbC3")
    assert read_training_notes(running_node) == ["<kept>"]
    assert (tmp_path / "out/notes.sqlite-wal").stat().st_size == 0


def test_import_that_cannot_empty_the_log_exits_3(tmp_path, running_node, monkeypatch):
    monkeypatch.setattr(writer, "CHECKPOINT_ATTEMPT_COUNT", 1)
    (tmp_path / "a.csv").write_bytes(NIGHT)
    with running_node.hold_snapshot():
        result = CliRunner().invoke(
            data_app, ["prepare", f"{tmp_path}/a.csv", "-o", f"{tmp_path}/out"]
        )
    assert result.exit_code == 3 and "data erase" in result.stderr
    assert "<new>" in read_training_notes(running_node)


def test_node_follows_a_directory_that_is_rebuilt_at_its_path(tmp_path, running_node):
    revision = running_node.revision
    shutil.rmtree(tmp_path / "out")
    with pytest.raises(ConfigurationError, match="no prepared notes"):
        read_training_notes(running_node)
    prepare_export(tmp_path)
    run_remove(tmp_path, "--patient=eAbC3")
    assert read_training_notes(running_node) == ["<kept>"]
    assert running_node.revision != revision


@pytest.mark.parametrize("reader", ["node", "node with a symbolic link", "command"])
def test_list_beside_the_notes_holds_after_a_restore(tmp_path, reader):
    site, volume = tmp_path / "site", tmp_path / "volume"
    site.mkdir()
    volume.mkdir()
    prepare_export(volume)
    open_site_notes(site, volume / "out")
    copy_backup_files(volume / "out", tmp_path / "backup")
    run_remove(volume, "--patient=eAbC3")
    shutil.rmtree(volume / "out")
    copy_backup_files(tmp_path / "backup", volume / "out")
    (site / "link").symlink_to(volume / "out")
    if reader == "command":
        assert not run_data_command("erase", volume / "out", "--config", site / "node.toml")[
            "error"
        ]
    else:
        open_site_notes(site, volume / "out" if reader == "node" else "link")
    # `read_all_notes` would itself apply the list beside the notes.
    assert run_data_command("status", volume / "out")["training_note_count"] == 1


def test_concurrent_removals_wait_for_each_other_and_for_a_visit(tmp_path, running_node):
    with ThreadPoolExecutor() as executor, running_node.hold_snapshot():
        futures = [
            executor.submit(remove_notes, tmp_path / "out", [patient_id], (), ())
            for patient_id in ("eAbC3", "eaBc3") * 2
        ]
        for _ in range(3000):
            if not read_training_notes(open_prepared(tmp_path)):
                break
            wait(futures, 0.01)
        assert read_all_notes(tmp_path) == []
    assert [future.result().error for future in futures] == [None] * 4


def test_node_does_not_wait_for_a_long_import(tmp_path, running_node, monkeypatch):
    monkeypatch.setattr(site_store, "NODE_LOCK_TIMEOUT_S", 0)
    run_prepare(tmp_path, "a.csv", None, output="other")
    run_remove(tmp_path, "--patient=eAbC3")
    (tmp_path / "privacy-budget.withdrawals.sqlite").unlink()
    with closing(writer.StoreWriter(tmp_path / "out")) as importer, importer.open_transaction():
        assert read_training_notes(running_node) == ["<kept>"]
        run_data_command("remove", tmp_path / "other", "--patient=eaBc3")
        with pytest.raises(StorageError, match="another command"):
            read_training_notes(running_node)
    assert read_training_notes(running_node) == []


@pytest.mark.parametrize("revisions_state", ["current", "restored", "absent"])
def test_backup_is_restored_beside_the_log_of_an_interrupted_import(
    tmp_path, running_node, monkeypatch, revisions_state
):
    backup_revisions = (tmp_path / "out/notes.sqlite-revisions").read_bytes()
    copy_backup_files(tmp_path / "out", tmp_path / "backup/out")
    prepare_export(tmp_path, b"mrn,note_id,text\n4,4," + b"long " * 20_000 + b"\n")
    monkeypatch.setattr(writer.StoreWriter, "checkpoint_database", lambda _: None)
    prepare_export(tmp_path, NIGHT)
    subprocess.run(["cp", "-r", tmp_path / "out", tmp_path / "interrupted"], check=True)
    directory = shutil.copytree(tmp_path / "interrupted", tmp_path / "restored/out")
    assert run_data_command("status", tmp_path / "interrupted")["training_note_count"] == 4
    copy_backup_files(tmp_path / "backup/out", directory)
    if revisions_state == "restored":
        (directory / "notes.sqlite-revisions").write_bytes(backup_revisions)
    elif revisions_state == "absent":
        (directory / "notes.sqlite-revisions").unlink()
    with pytest.raises(StorageError, match="empty directory"):
        read_all_notes(tmp_path / "restored")
    (directory / "notes.sqlite-wal").unlink()
    run_data_command("erase", directory, "--confirm-restore")
    assert read_all_notes(tmp_path / "restored") == ["<kept>", "<withdrawn>"]


@pytest.fixture
def volumes(tmp_path):
    """Return a site's directory, a volume with its notes, and an empty volume."""
    paths = [tmp_path / name for name in ("site", "old", "new")]
    for path in paths:
        path.mkdir()
    prepare_export(tmp_path / "old")
    return paths


def remove_and_relocate(old, new):
    run_remove(old, "--patient=eAbC3")
    prepare_export(new)


def test_removal_from_a_directory_that_the_site_has_used_holds_under_another_parent(volumes):
    site, old, new = volumes
    open_site_notes(site, old / "out")
    remove_and_relocate(old, new)
    shutil.rmtree(old / "out")
    assert read_training_notes(open_site_notes(site, new / "out")) == ["<kept>"]


def test_removal_holds_after_the_volume_that_the_site_has_used_is_gone(volumes):
    site, old, new = volumes
    open_site_notes(site, old / "out")
    remove_and_relocate(old, new)
    shutil.rmtree(old)
    assert read_training_notes(open_site_notes(site, new / "out")) == ["<kept>"]


def test_removal_from_a_copy_of_the_directory_does_not_reach_the_site(volumes):
    site, old, new = volumes
    open_site_notes(site, old / "out")
    shutil.copytree(old / "out", new / "out")
    run_remove(new, "--patient=eAbC3")
    assert "<withdrawn>" in read_training_notes(open_site_notes(site, old / "out"))


@pytest.mark.parametrize("answer", ["erase", "move", "unlink"])
def test_removal_from_a_directory_that_the_site_has_never_used_asks(volumes, monkeypatch, answer):
    site, old, new = volumes
    remove_and_relocate(old, new)
    monkeypatch.setenv("XDG_STATE_HOME", str(site / "state"))
    for _ in range(2):
        with pytest.raises(ConfigurationError, match="data erase") as error:
            open_site_notes(site, new / "out")
    if answer == "erase":
        run_data_command("erase", old / "out", "--config", site / "node.toml")
    elif answer == "move":
        for path in old.glob("privacy-budget.withdrawals.*"):
            shutil.move(path, new)
    else:
        for link in str(error.value).rpartition("the links ")[2].split():
            os.unlink(link)
    notes = read_training_notes(open_site_notes(site, new / "out"))
    assert "<kept>" in notes and (len(notes) > 1) == (answer == "unlink")


def test_removal_at_another_site_with_other_notes_asks_nothing(volumes):
    site, old, new = volumes
    run_remove(old, "--patient=eAbC3")
    prepare_export(new, b"mrn,note_id,text\neAbC3,1,<other site>\n")
    assert read_training_notes(open_site_notes(site, new / "out")) == ["<other site>"]


def test_other_user_creates_no_list_that_the_node_cannot_open(volumes, monkeypatch):
    site, old, _ = volumes
    monkeypatch.setattr(os, "geteuid", lambda: old.stat().st_uid + 1)
    open_site_notes(site, old / "out")
    assert [path.name for path in site.iterdir()] == ["node.toml"]


def test_removal_by_another_user_exits_3_until_it_reaches_the_site(volumes, monkeypatch):
    site, old, new = volumes
    with monkeypatch.context() as other_user:
        other_user.setattr(os, "geteuid", lambda: old.stat().st_uid + 1)
        other_user.setenv("XDG_STATE_HOME", str(old / "state"))
        result = CliRunner().invoke(data_app, ["remove", f"{old}/out", "--patient=eAbC3"])
        assert result.exit_code == 3 and "--config" in result.stderr
        assert b"<withdrawn>" not in read_directory_bytes(old / "out")
        (site / "node.toml").write_text(f'site_id = "a"\n[notes]\ndirectory = "{old}/out"\n')
        assert run_remove(old, "--patient=eAbC3", "--config", site / "node.toml")["error"] is None
    prepare_export(new)
    assert read_training_notes(open_site_notes(site, new / "out")) == ["<kept>"]


@pytest.mark.parametrize("parent_index", [0, 2], ids=["site directory", "other volume"])
def test_removal_without_a_site_stops_the_notes_that_another_user_prepares(
    volumes, monkeypatch, parent_index
):
    site, old, new = volumes[0], volumes[1], volumes[parent_index]
    assert "--config" in run_remove(old, "--patient=eAbC3")["hints"][0]
    monkeypatch.setenv("XDG_STATE_HOME", str(site / "state"))
    prepare_export(new)
    with pytest.raises(ConfigurationError, match="has notes that"):
        open_site_notes(site, new / "out")
    run_data_command("erase", old / "out", "--config", site / "node.toml")
    assert read_training_notes(open_site_notes(site, new / "out")) == ["<kept>"]


@pytest.mark.parametrize("reader", ["node", "command"])
def test_list_that_a_site_has_taken_over_stops_no_other_site(volumes, reader):
    site, old, other_site = volumes
    remove_and_relocate(old, other_site)
    (site / "node.toml").write_text(f'site_id = "a"\n[notes]\ndirectory = "{old}/out"\n')
    if reader == "node":
        open_site_notes(site, old / "out")
    else:
        run_data_command("erase", old / "out", "--config", site / "node.toml")
    assert "<withdrawn>" in read_training_notes(open_site_notes(other_site, "out"))


def test_unreadable_list_of_another_user_stops_new_notes(volumes):
    site, old, new = volumes
    remove_and_relocate(old, new)
    (old / "privacy-budget.withdrawals.sqlite").write_bytes(b"unreadable" * 100)
    with pytest.raises(ConfigurationError, match="cannot read"):
        open_site_notes(site, new / "out")


def test_removal_that_finds_no_site_and_no_registry_exits_3(volumes, monkeypatch):
    monkeypatch.setenv("PARALLAX_SHARED_STATE_DIRECTORY", str(volumes[0] / "absent/registry"))
    result = CliRunner().invoke(data_app, ["remove", f"{volumes[1]}/out", "--patient=eAbC3"])
    assert result.exit_code == 3 and "--config" in result.stderr


def restore_changed_files(backup, site):
    """As `rsync --archive --delete` does."""
    for path in [path for path in site.rglob("*") if path.is_file()]:
        if not (source := backup / path.relative_to(site)).exists():
            path.unlink()
        elif source.stat().st_mtime_ns != path.stat().st_mtime_ns:
            shutil.copy2(source, path)


def restore_site_after_a_removal(site, has_earlier_removal, is_incremental=False):
    prepare_export(site, EXPORT + b"3,3,<third>\n" * has_earlier_removal)
    if has_earlier_removal:
        run_remove(site, "--patient=3")
    backup = shutil.copytree(site, site.with_name("backup"), symlinks=True)
    run_remove(site, "--patient=eAbC3")
    if is_incremental:
        restore_changed_files(backup, site)
    else:
        shutil.rmtree(site)
        shutil.copytree(backup, site, symlinks=True)


@pytest.mark.parametrize("has_earlier_removal", [False, True])
@pytest.mark.parametrize("reader", ["node", "command"])
def test_removal_holds_after_the_whole_site_is_restored(
    volumes, monkeypatch, has_earlier_removal, reader
):
    restore_site_after_a_removal(site := volumes[0], has_earlier_removal)
    if reader == "node":
        monkeypatch.setenv("XDG_STATE_HOME", str(site / "state"))
        assert read_training_notes(open_site_notes(site, "out")) == ["<kept>"]
    assert run_data_command("erase", site / "out")["error"] is None
    assert b"<withdrawn>" not in read_directory_bytes(site / "out")


@pytest.mark.parametrize("has_earlier_removal", [False, True])
@pytest.mark.parametrize("is_incremental", [False, True])
def test_notes_that_are_restored_with_every_list_are_refused_until_it_is_confirmed(
    volumes, monkeypatch, has_earlier_removal, is_incremental
):
    # The service's home directory is the site's directory.
    monkeypatch.setenv("XDG_STATE_HOME", str((site := volumes[0]) / "state"))
    restore_site_after_a_removal(site, has_earlier_removal, is_incremental)
    with pytest.raises(ConfigurationError, match="--confirm-restore"):
        open_site_notes(site, "out")
    assert "--confirm-restore" in run_prepare(site, "a.csv", NIGHT)["notices"][0]
    run_remove(site, "--patient=eAbC3")
    assert "--confirm-restore" in run_data_command("erase", site / "out")["error"]
    with pytest.raises(ConfigurationError, match="--confirm-restore"):
        open_site_notes(site, "out")
    for options in (["--confirm-restore"], []):
        assert run_data_command("erase", site / "out", *options)["error"] is None
    notes = read_training_notes(open_site_notes(site, "out"))
    assert "<kept>" in notes and "<withdrawn>" not in notes


def test_node_resets_no_log_while_a_command_has_the_directory(tmp_path, running_node, monkeypatch):
    monkeypatch.setattr(writer.StoreWriter, "checkpoint_database", lambda _: None)
    prepare_export(tmp_path, NIGHT)
    with writer.hold_directory_lock(tmp_path / "out", timeout_s=0):
        assert "<new>" in read_training_notes(running_node)
        assert (tmp_path / "out/notes.sqlite-wal").stat().st_size > 0
    read_training_notes(running_node)
    assert (tmp_path / "out/notes.sqlite-wal").stat().st_size == 0


@pytest.mark.parametrize("earlier_command_count", [0, 1])
def test_removal_with_another_home_directory_holds_after_a_restore(
    volumes, monkeypatch, earlier_command_count
):
    prepare_export(site := volumes[0])
    backup = shutil.copytree(site, site.with_name("backup"), symlinks=True)
    with monkeypatch.context() as other_environment:
        other_environment.setenv("XDG_STATE_HOME", str(volumes[1] / "state"))
        for _ in range(earlier_command_count):
            run_data_command("erase", site / "out")
        run_remove(site, "--patient=eAbC3")
    shutil.rmtree(site)
    shutil.copytree(backup, site, symlinks=True)
    assert read_training_notes(open_site_notes(site, "out")) == ["<kept>"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a file's owner")
def test_copy_that_the_owner_of_the_notes_cannot_update_confirms_no_restore(volumes, monkeypatch):
    site, other_home = volumes[0], volumes[1] / "state"
    monkeypatch.setenv("XDG_STATE_HOME", str(other_home))
    prepare_export(site)
    for path in other_home.rglob("*.*"):
        os.chown(path, 12345, 12345)
        os.utime(path)
    run_data_command("erase", site / "out")
    backup = shutil.copytree(site, site.with_name("backup"), symlinks=True)
    shutil.rmtree(site)
    shutil.copytree(backup, site, symlinks=True)
    with pytest.raises(ConfigurationError, match="--confirm-restore"):
        open_site_notes(site, "out")
