"""The next process uses a stored result only if nothing has happened to the notes."""

import asyncio
import subprocess
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from parallax_walk.adapter.update import Update
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.node.removal_monitor import RemovalMonitor
from parallax_walk.node.scheduler import Scheduler
from parallax_walk.node.trainer import WorkerTrainer
from parallax_walk.node.visit_file import FILE_NAME, VisitFile
from parallax_walk.notes.dataset import open_notes
from parallax_walk.notes.withdrawals.removal_times import store_reported_time
from parallax_walk.notes.withdrawals.site_files import get_withdrawals_path
from parallax_walk.protocol.records import Visit
from parallax_walk.training.stored_visit import StoredVisit
from parallax_walk.training.update import TrainedUpdate
from tests.admin.consortia import run_command
from tests.node.test_removal_monitor import start_import
from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation

ROWS = [(f"p{index}", f"n{index}", f"cough {index}", "final") for index in range(3)]
UPDATE = Update(np.arange(-128, 128, dtype=np.int8).repeat(2), 0.25, np.array([1, 4]), 3)
RESULT = TrainedUpdate(UPDATE, Visit(7, 1, 1, 0.5, None, None))


@pytest.fixture(scope="module")
def manifest():
    return ScriptedSimulation(1).manifest


class Site:
    """Each call of a public method is one process of the node."""

    def __init__(self, directory, manifest):
        assert start_import(directory, *ROWS[:2]).wait(120) == 0
        self.directory, self.manifest = directory, manifest
        self.config = NotesConfig(directory=str(directory / "notes"))
        self.stored = StoredVisit(manifest.genesis, 2, TrainingSettings(), 7, 30, 1, 0.5)
        self.genesis_hash, self.objection = b"genesis", None
        self.monitor, self.spent_share = None, 0.999

    def store_visit(self):
        async def store_and_stop():
            trainer = await self._start_trainer()
            self.monitor.start_monitoring(0)
            trainer.store_visit(self.stored, RESULT)
            await trainer.close()

        asyncio.run(store_and_stop())
        # When it closes the lock file, this process loses the locks of all monitors.
        with self.monitor._file_lock:
            pass

    def resume_visit(self):
        async def start_and_resume():
            trainer, results = await self._start_trainer(), asyncio.Queue()
            if (stored := trainer.get_stored_visit()) is None:
                return None
            assert stored == self.stored
            trainer.resume_visit(results.put_nowait)
            assert trainer.get_stored_visit() is None
            return await asyncio.wait_for(results.get(), 30)

        return asyncio.run(start_and_resume())

    async def _start_trainer(self):
        open_notes(self.config)
        self.monitor, scheduler = RemovalMonitor(self.config, lambda: True), Scheduler()
        client = Mock(start=AsyncMock(), close=AsyncMock(), error=None)
        backup = Mock(get_refusal=lambda: None, request_exchange=lambda callback: callback())
        backup.get_status = lambda: Mock(spent_share=self.spent_share)
        backup.call_when_chargeable = lambda position, callback: callback()
        consent = Mock(get_privacy_objection=lambda manifest: self.objection)
        visit_file = VisitFile(self.directory, self.genesis_hash, scheduler)
        trainer = WorkerTrainer(
            client, scheduler, consent, self.manifest, backup, self.monitor, visit_file
        )
        await trainer.start()
        return trainer


@pytest.fixture
def site(tmp_path, manifest):
    site = Site(tmp_path, manifest)
    site.store_visit()
    yield site
    site.monitor.start_monitoring(0)


def remove_patient(site, patient):
    (path := site.directory / "patients.txt").write_text(f"{patient}\n")
    arguments = "data", "remove", site.config.directory, "--patients-file", path
    run_command(*arguments, exit_code=int(patient == "unknown"))


def test_erasure_waits_for_a_resumed_result(site):
    update, visit = site.resume_visit()
    assert (visit, update.grid_step, update.delta_scale) == (RESULT.visit, 0.25, 3)
    assert update.deltas.dtype == np.int8 and np.array_equal(update.deltas, UPDATE.deltas)
    assert np.array_equal(update.block_indices, UPDATE.block_indices)
    retraction = start_import(site.directory, (*ROWS[0][:3], "entered-in-error"))
    while not (site.directory / "notes" / "last-erasure").exists():
        assert retraction.poll() is None
    with pytest.raises(subprocess.TimeoutExpired):
        retraction.wait(1)
    site.monitor.has_early_visit = lambda: False
    assert retraction.wait(120) == 0


@pytest.mark.parametrize("row", [ROWS[0], ROWS[2], (*ROWS[0][:3], "entered-in-error")])
def test_any_import_during_the_stop_drops_the_result_whatever_it_changes(site, row):
    assert start_import(site.directory, row).wait(120) == 0
    assert site.resume_visit() is None


@expect_failure("a drop that depended on the notes would show the members which imports erase any")
def test_import_that_erases_nothing_costs_no_charged_visit(site):
    assert start_import(site.directory, ROWS[2]).wait(120) == 0
    check_known_bug(site.resume_visit() is not None)


@pytest.mark.parametrize("patient", ["p0", "unknown"])
def test_any_removal_during_the_stop_drops_the_result(site, patient):
    remove_patient(site, patient)
    assert site.resume_visit() is None


def test_only_a_removal_that_the_disk_lacks_drops_it_when_a_neighbor_reports_it(site, monkeypatch):
    remove_patient(site, "p0")
    site.store_visit()
    time_ms = int((site.directory / "notes" / "last-removal").read_bytes())
    store_reported_time(get_withdrawals_path(site.config), time_ms)
    assert site.resume_visit() is not None
    monkeypatch.setattr(f"{__name__}.open_notes", Mock())
    store_reported_time(get_withdrawals_path(site.config), time_ms + 1)
    assert site.resume_visit() is None


@pytest.mark.parametrize("cause", ["objection", "budget", "consortium", "torn file", "flipped bit"])
def test_result_needs_consent_and_an_intact_file_of_its_consortium(site, cause):
    data = (path := site.directory / FILE_NAME).read_bytes()
    if cause == "objection":
        site.objection = "node.toml has a lower max_epsilon"
    elif cause == "budget":
        site.spent_share = 1.0
    elif cause == "consortium":
        site.genesis_hash = b"other"
    else:
        path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]) * (cause == "flipped bit"))
    assert site.resume_visit() is None
