"""The neighbors remember a removal that a rollback of the site's file system has undone."""

import shutil
from types import SimpleNamespace

import pytest

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.node.removal_backup import start_removal_backup
from parallax_walk.notes import removal
from tests.notes.note_files import run_data_command, run_remove
from tests.notes.test_backups import prepare_export
from tests.notes.test_site_restores import read_notes
from tests.simulator.scripted import ScriptedSimulation


class Consortium(ScriptedSimulation):
    """Site 0 has real notes in `directory`, and each node runs the real exchange."""

    def __init__(self, directory):
        self.directory = directory
        super().__init__(5)

    def start_site(self, site):
        super().start_site(site)
        host = self.hosts[site]
        scheduler = SimpleNamespace(
            call_later=host.call_later, start_daemon_job=lambda job, callback: callback(job())
        )
        config = NotesConfig(directory=str(self.directory / "out") if site == 0 else None)
        start_removal_backup(config, host.engine, scheduler)

    def restart_sites(self, sites):
        self.stop_sites(sites)
        self.start_sites(sites)
        self.loop.run_for(5)


@pytest.fixture(params=["completed", "killed after its commit"])
def consortium(tmp_path, monkeypatch, request):
    monkeypatch.setenv("XDG_STATE_HOME", str((site := tmp_path / "site") / "state"))
    site.mkdir()
    prepare_export(site)
    read_notes(site)
    # Like a snapshot, the renamed directory keeps every inode and time.
    shutil.copytree(site.rename(tmp_path / "snapshot"), site)
    run_data_command("erase", site / "out", "--confirm-restore")
    consortium = Consortium(site)
    with monkeypatch.context() as patch:
        if request.param != "completed":
            patch.setattr(removal, "complete_command", lambda *arguments: None)
        run_remove(site, "--patient=eAbC3")
    consortium.loop.run_for(5)
    return consortium


@pytest.mark.parametrize("has_later_removal", [False, True])
def test_rolled_back_notes_are_refused_until_the_restore_is_confirmed(
    consortium, has_later_removal
):
    site = consortium.directory
    consortium.stop_sites([0])
    shutil.rmtree(site)
    site.with_name("snapshot").rename(site)
    consortium.restart_sites([1, 2, 3, 4])
    if has_later_removal:
        run_remove(site, "--patient=other")
    assert len(read_notes(site)) == 2
    for _ in range(2):
        consortium.restart_sites([0])
        with pytest.raises(ConfigurationError, match="--confirm-restore"):
            read_notes(site)
    run_remove(site, "--patient=eAbC3")
    assert "--confirm-restore" in run_data_command("erase", site / "out")["error"]
    assert run_data_command("erase", site / "out", "--confirm-restore")["error"] is None
    consortium.restart_sites([0])
    assert read_notes(site) == ["<kept>"]


def test_restart_after_a_removal_asks_nothing(consortium):
    consortium.restart_sites(consortium.sites)
    assert list(consortium.directory.glob("*.reported-removals"))
    assert read_notes(consortium.directory) == ["<kept>"]
