"""The guarantee in the budget files binds a site before it uses a note in any consortium."""

import time
from unittest.mock import Mock, call

import pytest
from msgspec.structs import replace

from parallax_walk.admin import changes, doctor
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.participation import ParticipationConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import ParallaxError, WorkerError
from parallax_walk.node.budget_backup import BudgetBackup
from parallax_walk.node.consent import Consent, Enrolment, store_enrolment
from parallax_walk.node.trainer import WorkerTrainer
from parallax_walk.protocol.reservations import Guarantee
from parallax_walk.training.privacy import cohorts
from parallax_walk.training.privacy.budget import PrivacyBudget, open_budget
from tests.admin.consortia import create_consortium
from tests.node import cohort_site
from tests.node.test_consent import create_config
from tests.simulator.scripted import ScriptedSimulation

PLAIN = PrivacySettings(enabled=False)


def store_guarantee(budget, guarantee):
    with budget.files.edit_history() as history:
        history.guarantee = guarantee


class EnrolledSite:
    """A site that has enrolled under `privacy`. Its files are read only in `run_jobs`."""

    def __init__(self, directory, privacy, budget=None, **participation):
        self.simulation, self.jobs = ScriptedSimulation(3), []
        host, manifest = self.simulation.hosts[0], self.simulation.manifest
        self.manifest = replace(manifest, training=replace(manifest.training, privacy=privacy))
        host.engine.context.set_manifest(self.manifest)
        config = NodeConfig("s000", participation=ParticipationConfig(**participation))
        enrolment = Enrolment("", privacy.enabled, privacy.epsilon, privacy.delta)
        self.consent = Consent(config, enrolment)
        self.budget = budget or PrivacyBudget(directory / "budget")
        # The simulator has its own budget for this site.
        host.engine.reservations.poll_listeners.clear()
        backup = BudgetBackup(
            self.budget, host.engine, lambda *job: self.jobs.append(job), consent=self.consent
        )
        self.client, scheduler = Mock(error=None), Mock(call_later=lambda _, call: call())
        self.has_early_visit, monitor = False, Mock(has_early_visit=lambda: self.has_early_visit)
        self.trainer = WorkerTrainer(
            self.client, scheduler, self.consent, self.manifest, backup, monitor, Mock()
        )

    def run_jobs(self):
        jobs, self.jobs = self.jobs, []
        for function, callback in jobs:
            try:
                result = function()
            except ParallaxError as error:
                result = error
            callback(result)

    def start_visit(self):
        results = []
        self.trainer.start_visit(self.manifest, Mock(), 0, 0, results.append)
        return results


def test_plain_visit_waits_until_the_budget_files_are_read(tmp_path):
    site = EnrolledSite(tmp_path, PLAIN)
    assert not site.trainer.is_ready() and isinstance(site.start_visit()[0], WorkerError)
    site.client.start_visit.assert_not_called()
    site.run_jobs()
    assert site.trainer.is_ready() and site.start_visit() == []
    site.client.start_visit.assert_called_once()


@pytest.mark.parametrize(
    ("privacy", "setting"),
    [(PLAIN, "requires_privacy = false"), (PrivacySettings(epsilon=12), "max_epsilon = 12")],
)
def test_earlier_guarantee_applies_without_a_reply_of_any_member(tmp_path, privacy, setting):
    site = EnrolledSite(tmp_path, privacy)
    store_guarantee(site.budget, Guarantee(True, 8.0, 1e-7))
    site.start_visit()
    site.run_jobs()
    assert not site.trainer.is_ready() and f"to agree, set {setting}" in site.trainer.get_error()
    site.start_visit()
    site.client.start_visit.assert_not_called()


@pytest.mark.parametrize("has_agreed", [False, True])
def test_unreadable_budget_file_stops_plain_visits_unless_the_site_agreed(tmp_path, has_agreed):
    site = EnrolledSite(tmp_path, PLAIN, requires_privacy=False if has_agreed else None)
    site.budget.path.write_bytes(b"not a database" * 100)
    site.run_jobs()
    assert site.trainer.is_ready() == has_agreed
    assert has_agreed or str(site.budget.path) in site.trainer.get_error()


def test_guarantee_of_the_files_is_announced_only_with_a_confirmed_enrolment(tmp_path):
    site, guarantee = EnrolledSite(tmp_path, PrivacySettings()), Guarantee(False, 8.0, 1e-7)
    store_guarantee(site.budget, guarantee)
    announce = site.simulation.hosts[0].engine.reservations.announce_guarantee = Mock()
    for is_confirmed in (False, True):
        site.consent.enrolment = replace(site.consent.enrolment, is_confirmed=is_confirmed)
        site.simulation.loop.run_for(1.5)
        site.run_jobs()
        assert (call(guarantee) in announce.call_args_list) == is_confirmed


def test_refused_epsilon_adds_no_patient_to_a_spent_cohort(tmp_path, monkeypatch):
    monkeypatch.setattr(cohorts, "MIN_COHORT_SIZE", 3)
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path))
    hospital = cohort_site.Hospital(tmp_path)
    hospital.admit_patients(4, "--held-out-fraction", 0)
    enrolment = cohort_site.Enrolment(hospital)
    enrolment.spend_budget()
    store_guarantee(enrolment.budget, Guarantee(True, 8.0, 1e-7))
    names = hospital.admit_patients(3, "--held-out-fraction", 0)
    site = EnrolledSite(tmp_path, PrivacySettings(epsilon=20), enrolment.budget)
    for _ in range(4):
        site.run_jobs()
        site.simulation.loop.run_for(1)
    assert site.trainer.get_budget_status().cohort.waiting_count == 3
    enrolment.start_process()
    assert enrolment.spend_budget() == set(names)


def test_doctor_reports_the_guarantee_of_the_budget_file(tmp_path):
    authority = create_consortium(tmp_path, 4)
    config, first = create_config(tmp_path, authority), authority.load_manifest()
    manifest = changes.set_settings(first, ["training.privacy.enabled=false"])
    store_enrolment(config, Enrolment(first.genesis.hash.hex(), False, 8.0, 1e-7))
    assert "allows training" in doctor._check_consent(config, manifest)
    store_guarantee(open_budget(config.notes), Guarantee(True, 8.0, 1e-7))
    assert "turns privacy off" in doctor._check_consent(config, manifest).detail


def test_site_stays_ready_after_its_hours_only_for_an_early_visit(tmp_path):
    start, end = (time.strftime("%H:%M", time.gmtime(time.time() + s)) for s in (7200, 10800))
    hours = (f"{start}-{end}",)
    site = EnrolledSite(tmp_path, PrivacySettings(), training_hours=hours, time_zone="UTC")
    site.run_jobs()
    assert not site.trainer.is_ready()
    site.has_early_visit = True
    assert site.trainer.is_ready()
