"""Costs of generated notes do not count for patients, and costs of patients always do."""

import shutil
import time

import pytest
from msgspec.structs import replace

from parallax_walk.config.notes_config import SyntheticNotesConfig
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget
from tests.node.cohort_site import FILTER, RELEASE_SHARE, SETTINGS, Enrolment, Hospital

MECHANISM = Mechanism("training", (FILTER.order / (2 * RELEASE_SHARE * FILTER.limit)) ** 0.5, 1.0)


@pytest.fixture
def hospital(tmp_path, monkeypatch):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    hospital = Hospital(tmp_path)
    hospital.admit_patients(30)
    return hospital


def select_notes(site, is_synthetic):
    site.config = replace(
        site.config,
        directory=None if is_synthetic else str(site.hospital.notes),
        synthetic=SyntheticNotesConfig(1, 100) if is_synthetic else None,
    )
    site.start_process()


def run_trial(site, release_count=2):
    select_notes(site, is_synthetic=True)
    site.renew_reservation()
    for _ in range(release_count):
        site.budget.charge_release(MECHANISM, SETTINGS)
    return site.renew_reservation().spent_share


def count_releases(site):
    return sum(bool(site.release_result()) for _ in range(4))


@pytest.mark.parametrize("is_file_lost", [False, True])
def test_patients_get_a_whole_budget_after_a_trial(hospital, is_file_lost):
    site = Enrolment(hospital)
    assert run_trial(site) == pytest.approx(2 * RELEASE_SHARE)
    if is_file_lost:
        site.budget.path.unlink()
    select_notes(site, is_synthetic=False)
    assert count_releases(site) == 3
    assert site.get_cohort_status().is_complete


@pytest.mark.parametrize("repeats_trial", [False, True])
def test_file_of_the_trial_does_not_refund_the_patients(hospital, tmp_path, repeats_trial):
    run_trial(site := Enrolment(hospital), 1)
    shutil.copy(site.budget.path, tmp_path / "backup")
    select_notes(site, is_synthetic=False)
    assert site.release_result() and site.release_result()
    shutil.copy(tmp_path / "backup", site.budget.path)
    if repeats_trial:
        run_trial(site, 0)
    select_notes(site, is_synthetic=False)
    assert count_releases(site) == 1


def test_trial_does_not_refund_what_another_enrolment_has_spent(hospital):
    first, second = Enrolment(hospital), Enrolment(hospital, "b")
    assert first.release_result() and first.release_result()
    run_trial(second)
    select_notes(second, is_synthetic=False)
    for site in (second, first) * 2:
        site.renew_reservation()
    assert count_releases(second) + count_releases(first) == 1


def test_declaration_during_a_trial_counts_for_the_patients(hospital):
    run_trial(site := Enrolment(hospital))
    site.budget.declare_spending({"training": 0.5, "held_out": 0.0}, SETTINGS)
    select_notes(site, is_synthetic=False)
    assert site.exchange_spending().status.spent_share >= 0.5


def test_late_file_without_a_cohort_counts_for_the_patients(hospital, tmp_path):
    """Releases before 0.6.0 stored no cohort."""
    earlier = PrivacyBudget(tmp_path / "earlier")
    with earlier.files.edit_history() as history:
        history.verified_run_id = history.start_run(time.time())
    earlier.charge_release(MECHANISM, SETTINGS)
    run_trial(site := Enrolment(hospital), 0)
    shutil.copy(earlier.path, site.budget.path)
    site.renew_reservation()
    select_notes(site, is_synthetic=False)
    assert site.exchange_spending().status.spent_share >= 0.99 * RELEASE_SHARE
