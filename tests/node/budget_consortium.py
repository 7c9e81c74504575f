"""Simulated engines, of which site 0 has real budget files and the node's budget code."""

import shutil
from contextlib import suppress
from functools import partial
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.errors import ParallaxError, PrivacyBudgetError, StorageError
from parallax_walk.node.budget_backup import BudgetBackup
from parallax_walk.notes.corpus import SPLITS
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget
from tests.simulator.scripted import ScriptedSimulation

SITE_COUNT = 7
STEP, REPORT = Mechanism("training", 2.0, 0.25), Mechanism("held_out", 5.0, 1.0)


class BudgetConsortium(ScriptedSimulation):
    def __init__(self, directory, monkeypatch, has_share=False):
        self.directory, self.backup_count, self.hung_jobs = directory, 0, None
        # Every release that left site 0, which is the true spending.
        self.releases = []
        # Results that were charged, and never left it.
        self.withheld_results = []
        names = ["site", *["share"] * has_share, "runtime"]
        for name in names:
            (directory / name).mkdir()
        monkeypatch.setenv("RUNTIME_DIRECTORY", str(directory / "runtime"))
        clock = Mock(time=lambda: self.hosts[0].get_unix_time())
        monkeypatch.setattr("parallax_walk.training.privacy.budget.time", clock)
        copy_paths = [directory / name / "copy" for name in (*names[1:], "site")]
        self.budget = PrivacyBudget(directory / "site" / "budget", copy_paths)
        super().__init__(SITE_COUNT, walk=WalkSettings())

    def start(self):
        self.budgets.open_budget = partial(self.open_budget, self.budgets.open_budget)
        super().start()

    @property
    def settings(self):
        return self.manifest.training.privacy

    def open_budget(self, open_simulated_budget, host):
        """Site 0 releases only what a test tells it to."""
        if host.site:
            return open_simulated_budget(host)
        host.trainer.is_ready = lambda: False
        host.evaluator.start_evaluation = lambda *_: None
        self.host = host
        self.backup = BudgetBackup(self.budget, host.engine, self.run_job)
        return self.budget, self.backup

    def start_node(self, duration_s=4):
        self.start_site(0)
        self.loop.run_for(duration_s)

    def run_job(self, function, callback):
        if self.hung_jobs is not None:
            self.hung_jobs.append((function, callback))
            return
        try:
            result = function()
        except ParallaxError as error:
            result = error
        self.host.call_later(0.001, lambda: callback(result))

    def release_result(self, mechanism, end_position=None):
        """Return whether the site released it, as the trainer and the evaluator decide."""
        if self.backup.get_refusal():
            return False
        restore_count, errors = self.backup.restore_count, []
        try:
            self.budget.charge_release(mechanism, self.settings, end_position)
        except (PrivacyBudgetError, StorageError):
            return False
        self.backup.announce_spending(restore_count, errors.append)
        self.loop.run_for(0.2)
        self.loop.run_until(lambda: errors, 10)
        assert errors == [None], errors
        self.releases.append(mechanism)
        return True

    def charge_in_partition(self, mechanism, neighbor):
        """Charge a result while site 0 reaches only `neighbor`, and then stop both sites."""
        errors = []
        self.set_isolated([0, neighbor], True)
        with suppress(PrivacyBudgetError):
            self.budget.charge_release(mechanism, self.settings)
            self.withheld_results.append(mechanism)
            self.backup.announce_spending(self.backup.restore_count, errors.append)
        self.loop.run_for(3)
        assert not errors
        self.stop_sites([0, neighbor])
        self.set_isolated([0, neighbor], False)

    def set_privacy(self, **fields):
        training = replace(self.manifest.training, privacy=replace(self.settings, **fields))
        serial = self.manifest.serial + 1
        self.sign_manifest(replace(self.manifest, serial=serial, training=training))
        self.install_newest_manifest(0)
        self.loop.run_for(2)

    def back_up_machine(self):
        self.backup_count += 1
        path = self.directory / f"backup-{self.backup_count}"
        return shutil.copytree(self.directory / "site", path), self.create_backups()

    def reboot_machine(self):
        self.stop_sites([0])
        self.machines[0].reboot()
        (self.directory / "runtime" / "copy").unlink(missing_ok=True)

    def restore_machine(self, backup, method="file_copy_and_reboot"):
        self.reboot_machine()
        if method == "empty_state":
            self.machines[0].wipe_disk(self.create_disk(), self.loop.now)
        else:
            self.restore_sites([0], backup[1], method)
        shutil.rmtree(self.directory / "site")
        shutil.copytree(backup[0], self.directory / "site")

    def run_node_without_budget_files(self, fault):
        """Start and stop a process of site 0 that completes no write of its budget files."""
        self.hung_jobs = [] if fault == "hung" else None
        self.set_share_mounted(fault != "unmounted")
        self.start_node()
        self.stop_sites([0])
        self.hung_jobs = None
        self.set_share_mounted(True)

    def get_reservation(self, site=1):
        """Return the reservation that `site` stores for site 0."""
        return self.hosts[site].engine.reservations.stored.table.entries["s000"].reservation

    def set_share_mounted(self, is_mounted):
        names = ("unmounted", "share") if is_mounted else ("share", "unmounted")
        if (self.directory / names[0]).exists():
            (self.directory / names[0]).rename(self.directory / names[1])

    def compute_true_shares(self, other_charges=()):
        accountant = create_filter(self.settings.epsilon, self.settings.delta)
        costs = dict.fromkeys(SPLITS, 0.0)
        for split, noise_multiplier, sample_rate in (*self.releases, *other_charges):
            costs[split] += accountant.compute_cost(sample_rate, noise_multiplier)
        return {split: cost / accountant.limit for split, cost in costs.items()}

    def check_recorded_spending(self):
        expected = tuple(self.compute_true_shares(self.withheld_results).values())
        for status in (self.backup.get_status(), self.budget.read_status(self.settings)):
            assert status.error is None, status.error
            assert (status.spent_share, status.held_out_spent_share) == pytest.approx(expected)
