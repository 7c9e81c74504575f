"""The notes, answers, merges, retractions and withdrawals that release 0.4.0 stored."""

import json
import tarfile
from pathlib import Path

import pytest

from tests.notes.note_files import read_units, run_data_command, run_remove, run_unanswered


@pytest.fixture
def sites(tmp_path):
    with tarfile.open(Path(__file__).with_name("notes_0_4_0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return {path.name: path for path in tmp_path.iterdir()}


def read_expected_units(site):
    expected = json.loads((site / "expected.json").read_text())
    return {split: list(map(frozenset, units)) for split, units in expected.items()}


def test_every_unit_keeps_its_split_and_index(sites):
    for site in sites.values():
        assert read_units(site) == read_expected_units(site)
        assert run_data_command("erase", site / "out")["error"] is None
        assert read_units(site) == read_expected_units(site)


def test_answers_and_merges_are_kept(sites):
    site = sites["nightly"]
    report = run_unanswered(site, "night.csv", None)
    assert (report["error"], report["duplicate_count"], report["draft_count"]) == (None, 4, 1)
    assert read_units(site) == read_expected_units(site)
    assert run_remove(site, "--patient=103")["removed_count"] == 3


def test_statuses_that_two_systems_shared_are_asked_for_once(sites):
    site = sites["two_systems"]
    assert "--current-status" in run_unanswered(site, "ward.csv", None)["error"]
    for options in (["--current-status=Y"], []):
        assert run_unanswered(site, "ward.csv", None, *options)["error"] is None
    assert read_units(site) == read_expected_units(site)


@pytest.mark.parametrize("output", ["out", "new"])
def test_first_export_after_the_upgrade_cannot_lose_its_patient_column(sites, output):
    report = run_unanswered(sites["defaults"], "b.csv", b"note_id,text\n2,b\n", output=output)
    assert "--patient-column" in report["error"]


def test_original_of_a_removed_double_entry_is_kept(sites):
    content = b"PAT,DOC,STATE,EDITED,WARD,BODY\n105,5,signed,12282026,x,<note 5>\n"
    assert run_unanswered(sites["nightly"], "a.csv", content)["duplicate_count"] == 1
