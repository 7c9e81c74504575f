"""A removal outlives a move and a restore, and only a real doubt stops the node."""

import contextlib
import filecmp
import os
import shutil
from pathlib import Path

import pytest

from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.store import markers, writer
from parallax_walk.notes.store.database import NotesDatabase
from parallax_walk.notes.withdrawals import restores
from tests.notes.note_files import run_data_command, run_prepare, run_remove
from tests.notes.test_backups import NIGHT, prepare_export
from tests.notes.test_withdrawals import open_site_notes, read_training_notes
from tests.simulator.known_violations import check_known_bug, expect_failure

OTHER_USER_ID = 12345


@pytest.fixture
def site(tmp_path):
    (site := tmp_path / "site").mkdir()
    prepare_export(site)
    open_site_notes(site, "out")
    shutil.copytree(site, tmp_path / "backup", symlinks=True)
    return site


def restore_site(site):
    shutil.rmtree(site, ignore_errors=True)
    shutil.copytree(site.with_name("backup"), site, symlinks=True)


def read_notes(site):
    return read_training_notes(open_site_notes(site, "out"))


@pytest.mark.parametrize("change", ["move", "new key"])
def test_copy_that_has_missed_a_removal_confirms_no_restore(site, change):
    if change == "move":
        run_remove(site.rename(site.with_name("moved")), "--patient=eAbC3")
    else:
        run_prepare(site, "a.csv", None, "--no-previous", output="new")
        run_data_command("remove", site / "new", "--patient=eAbC3")
    restore_site(site)
    with pytest.raises(ConfigurationError, match="--confirm-restore"):
        read_notes(site)
    run_remove(site, "--patient=eAbC3")
    run_data_command("erase", site / "out", "--confirm-restore")
    assert read_notes(site) == ["<kept>"]


def test_removal_at_another_site_of_the_user_questions_no_restore(site):
    (other_site := site.with_name("other")).mkdir()
    prepare_export(other_site, NIGHT)
    open_site_notes(other_site, "out")
    run_remove(other_site, "--patient=3")
    restore_site(site)
    assert len(read_notes(site)) == 2


def remove_in_another_container(site, monkeypatch):
    with monkeypatch.context() as container:
        container.setattr(restores, "find_copies", lambda store, list_path: [])
        container.setenv("XDG_STATE_HOME", str(site.with_name("container")))
        run_remove(site, "--patient=eAbC3")
    shutil.rmtree(site.with_name("container"))


@pytest.mark.parametrize(
    "has_visit",
    [
        True,
        pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="no file has the removal")),
    ],
)
def test_removal_in_another_container_outlives_a_restore(site, monkeypatch, has_visit):
    remove_in_another_container(site, monkeypatch)
    if has_visit:
        read_notes(site)
    restore_site(site)
    assert read_notes(site) == ["<kept>"]


@pytest.fixture
def private_site(tmp_path, monkeypatch):
    """A site whose directory is its user's home."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "site/state"))
    monkeypatch.setenv("PARALLAX_SHARED_STATE_DIRECTORY", str(tmp_path / "shared"))
    (site := tmp_path / "site").mkdir()
    prepare_export(site)
    if not markers.has_latest_marker(NotesDatabase(site / "out")):
        pytest.skip("the file system has no birth times")
    return site


def test_recursive_change_of_mode_is_no_restore(private_site):
    run_remove(private_site, "--patient=eAbC3")
    for path in private_site.rglob("*"):
        path.chmod(path.stat().st_mode | 0o040)
    assert read_notes(private_site) == ["<kept>"]


@pytest.mark.parametrize("directory_name", ["out", "other"])
def test_restore_into_the_existing_files_is_no_change_of_mode(private_site, directory_name):
    run_prepare(private_site, "a.csv", None, output="other")
    run_remove(private_site, "--patient=eaBc3")
    backup = shutil.copytree(private_site, private_site.with_name("backup"))
    run_data_command("remove", private_site / directory_name, "--patient=eAbC3")
    read_notes(private_site)
    for path in backup.rglob("*"):
        if path.is_file() and not path.name.startswith("marker"):
            shutil.copy2(path, private_site / path.relative_to(backup))
    with pytest.raises(ConfigurationError, match="--confirm-restore"):
        read_notes(private_site)


def test_refused_import_keeps_a_change_of_mode_from_counting_as_a_restore(private_site):
    assert run_prepare(private_site, "b.csv", b"mrn,note_id,text\n1,9,a\n1,9,b\n")["error"]
    for path in private_site.rglob("*"):
        path.chmod(path.stat().st_mode | 0o040)
    assert len(read_notes(private_site)) == 2


@pytest.mark.parametrize("is_in_place", [False, True])
def test_marker_does_not_vouch_for_a_restore_after_a_removal_by_release_0_6_0(
    private_site, monkeypatch, is_in_place
):
    run_remove(private_site, "--patient=unknown")
    backup = shutil.copytree(private_site, private_site.with_name("backup"))
    with monkeypatch.context() as release:
        release.setattr(writer.StoreWriter, "create_marker", lambda self: None)
        release.setattr(writer, "preserve_marker", contextlib.nullcontext)
        run_remove(private_site, "--patient=eAbC3")
    for path in filter(Path.is_file, backup.rglob("*")):
        if not filecmp.cmp(path, target := private_site / path.relative_to(backup)):
            if not is_in_place:
                target.unlink()
            shutil.copy2(path, target)
    assert "--confirm-restore" in run_data_command("erase", private_site / "out")["error"]
    with pytest.raises(ConfigurationError, match="--confirm-restore"):
        read_notes(private_site)


@pytest.mark.parametrize("has_earlier_removal", [False, True])
@pytest.mark.parametrize("skips_unchanged_files", [False, True])
def test_restore_after_a_removal_in_another_directory_is_noticed(
    private_site, has_earlier_removal, skips_unchanged_files
):
    run_prepare(private_site, "a.csv", None, output="other")
    if has_earlier_removal:
        run_remove(private_site, "--patient=unknown")
    backup = shutil.copytree(private_site, private_site.with_name("backup"))
    run_data_command("remove", private_site / "other", "--patient=eAbC3")
    for path in filter(Path.is_file, backup.rglob("*")):
        target = private_site / path.relative_to(backup)
        if not (skips_unchanged_files and target.exists() and filecmp.cmp(path, target)):
            shutil.copy2(path, target)
    with pytest.raises(ConfigurationError, match="--confirm-restore"):
        read_notes(private_site)
    # Without an earlier removal, the backup has no list to replace the later one.
    if has_earlier_removal:
        run_remove(private_site, "--patient=other")
        with pytest.raises(ConfigurationError, match="--confirm-restore"):
            read_notes(private_site)
    assert run_data_command("erase", private_site / "out", "--confirm-restore")["error"] is None
    assert "<kept>" in read_notes(private_site)


@expect_failure("only the lists were restored, as at a site with its notes on another volume")
def test_restore_that_deletes_the_directory_of_a_removal_is_noticed(private_site):
    run_remove(private_site, "--patient=unknown")
    backup = shutil.copytree(private_site, private_site.with_name("backup"))
    run_prepare(private_site, "a.csv", None, output="other")
    run_data_command("remove", private_site / "other", "--patient=eAbC3")
    shutil.rmtree(private_site / "other")
    for path in filter(Path.is_file, backup.rglob("*")):
        if not filecmp.cmp(path, target := private_site / path.relative_to(backup)):
            shutil.copy2(path, target)
    with contextlib.suppress(ConfigurationError):
        check_known_bug(read_notes(private_site) == ["<kept>"])


@pytest.mark.parametrize("has_removal", [False, True])
def test_backup_beside_the_notes_is_no_restore(private_site, has_removal):
    shutil.copytree(private_site / "out", private_site / "out.backup")
    if has_removal:
        run_remove(private_site, "--patient=unknown")
    shutil.rmtree(private_site / "state")
    for _ in range(2):
        assert len(read_notes(private_site)) == 2


def test_change_of_mode_with_a_second_directory_is_no_restore_after_an_import(private_site):
    run_remove(private_site, "--patient=eAbC3")
    shutil.copytree(private_site / "out", private_site / "out.backup")
    for path in private_site.rglob("*"):
        path.chmod(path.stat().st_mode | 0o040)
    for _ in range(2):
        assert run_prepare(private_site, "a.csv", None)["error"] is None
        assert read_notes(private_site) == ["<kept>"]


def test_restore_of_the_lists_alone_questions_no_intact_store(private_site):
    run_remove(private_site, "--patient=eAbC3")
    for path in private_site.rglob("*.sqlite"):
        if path.parent.name != "out":
            os.utime(path, (0, 0))
    assert read_notes(private_site) == ["<kept>"]


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="no node has run since the removal, so nothing knows of it",
)
def test_rollback_of_the_whole_file_system_is_noticed(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str((site := tmp_path / "site") / "state"))
    site.mkdir()
    prepare_export(site)
    read_notes(site)
    # Like a snapshot, the renamed directory keeps every inode and time.
    shutil.copytree(snapshot := site.rename(tmp_path / "snapshot"), site)
    run_data_command("erase", site / "out", "--confirm-restore")
    run_remove(site, "--patient=eAbC3")
    shutil.rmtree(site)
    snapshot.rename(site)
    with pytest.raises(ConfigurationError):
        read_notes(site)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a link's owner")
@pytest.mark.parametrize("has_started", [False, True])
def test_unreadable_list_of_another_user_stops_no_running_site(site, has_started):
    if not has_started:
        shutil.rmtree(site / "out")
        prepare_export(site)
    (trial_list := site.with_name("trial.sqlite")).write_bytes(b"unreadable" * 100)
    (registry := Path(os.environ["PARALLAX_SHARED_STATE_DIRECTORY"])).mkdir(parents=True)
    (registry / "trial").symlink_to(trial_list)
    os.lchown(registry / "trial", OTHER_USER_ID, OTHER_USER_ID)
    prepare_export(site, NIGHT)
    if has_started:
        assert len(read_notes(site)) == 3
    else:
        with pytest.raises(ConfigurationError, match="cannot read"):
            read_notes(site)
