"""What release 0.5.0 has spent, it has spent on the patients that it stored."""

import tarfile
from pathlib import Path

import pytest

from parallax_walk.training.privacy import cohorts
from tests.node.cohort_site import Enrolment, Hospital
from tests.notes.note_files import run_unanswered
from tests.releases.test_budget_file import open_history_of_0_5_0


@pytest.mark.parametrize("output", ["out", "successor"])
@pytest.mark.parametrize("starts_before_import", [False, True])
def test_stored_patients_keep_their_spending(tmp_path, monkeypatch, output, starts_before_import):
    monkeypatch.setattr(cohorts, "MIN_COHORT_SIZE", 3)
    with tarfile.open(Path(__file__).with_name("notes_0_5_0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    directory, hospital = tmp_path / "changed_number", Hospital(tmp_path)
    open_history_of_0_5_0(tmp_path / "a", "intact")[0].path.rename(tmp_path / "a" / "budget")
    hospital.notes = directory / "out"
    if starts_before_import:
        assert Enrolment(hospital).get_cohort_status().is_complete
    assert not run_unanswered(directory, "b.csv", None, output=output)["error"]
    hospital.notes = directory / output
    site = Enrolment(hospital)
    spent_share = site.exchange_spending().status.spent_share
    assert spent_share > 0
    assert site.release_result(share=0.9999 - spent_share) == {"<note"}
    names = hospital.admit_patients(3, "--held-out-fraction", 0)
    assert site.spend_budget() == set(names)
    assert site.get_cohort_status().retired_count > 0
