"""The notes, answers, merges, retractions and withdrawals that release 0.4.0 stored."""

import json
import tarfile
from pathlib import Path

import pytest

from tests.notes.note_files import (
    read_all_notes,
    read_units,
    run_data_command,
    run_remove,
    run_unanswered,
)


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


def test_old_export_undoes_no_amendment_retraction_or_withdrawal(sites):
    site = sites["nightly"]
    content = (site / "history.csv").read_text().replace("e\u0300", "\u00e8").encode()
    report = run_unanswered(site, "a.csv", content)
    assert (report["error"], report["outdated_count"], report["withdrawn_count"]) == (None, 5, 6)
    assert read_units(site) == read_expected_units(site)
    content = b"PAT,DOC,STATE,EDITED,WARD,BODY\n101,1,signed,01052027,x,<January>\n"
    assert run_unanswered(site, "a.csv", content)["amended_count"] == 1


EARLIER_FORMS = [("decimal", "a.csv", ""), ("binary", "a.parquet", ""), ("prefix", "a.csv", "lab")]


@pytest.mark.parametrize(("name", "source", "prefix"), EARLIER_FORMS)
@pytest.mark.parametrize(("output", "added_count"), [("out", 0), ("new", 5), ("other/notes", 5)])
def test_unchanged_export_matches_identifiers_in_their_earlier_forms(
    sites, name, source, prefix, output, added_count
):
    options = [f"--note-id-prefix={prefix}", "--status-column=status"]
    report = run_unanswered(sites[name], source, None, *options, output=output)
    assert (report["error"], report["added_count"], report["withdrawn_count"]) == (
        None,
        added_count,
        2,
    )
    assert report["moved_count"] == 0


@pytest.mark.parametrize(("name", "source", "prefix"), EARLIER_FORMS)
def test_plain_numbers_match_identifiers_in_their_earlier_forms(sites, name, source, prefix):
    site, option = sites[name], f"--note-id-prefix={prefix}"
    rows = [
        "48210,70000,final,new",
        "48211,1,final,b",
        "48212,70002,final,c",
        "48213,70003,final,d",
    ]
    content = "\n".join(["mrn,note_id,status,text", *rows]).encode()
    assert run_unanswered(site, "b.csv", content, option)["error"] is None
    assert run_remove(site, "--patient=48214", "--note-id=70005", option)["error"] is None
    assert read_all_notes(site) == ["<note 6>", "<note 7>", "new"]


@pytest.mark.xfail(strict=True, reason="release 0.4.0 stored the binary identifier 12 as 3132")
def test_removal_of_a_short_binary_identifier_keeps_out_no_other_patient(sites):
    report = run_unanswered(sites["short_binary"], "b.csv", b"mrn,text\n3132,b\n")
    assert report["added_count"] == 1
