"""The notes, answers, merges, retractions and withdrawals that release 0.5.0 stored."""

import shutil
import tarfile
from pathlib import Path

import pytest

from parallax_walk.notes.store import NoteStore
from tests.notes.note_files import (
    list_units,
    read_all_notes,
    read_directory_bytes,
    read_splits,
    read_units,
    run_data_command,
    run_remove,
    run_unanswered,
)
from tests.notes.note_rows import OTHER, SAME, link_numbers
from tests.notes.test_withdrawals import has_unkeyed_hash
from tests.releases.test_notes_0_4_0 import read_expected_units

# The latest export of each site that has one source.
LATEST_EXPORTS = {
    **dict.fromkeys(("changed_number", "one_note_merge", "misfiled", "merged_splits"), "b.csv"),
    "unversioned": "b.csv",
    "keyless": "b.csv",
    "wrong_merge": "c.csv",
    "fhir": "b.ndjson",
    "nightly": "night.csv",
    "upgraded_nightly": "january.csv",
    "upgraded_decimal": "a.csv",
    "renamed_column": "b.csv",
    "upgraded_short_binary_range": "a.parquet",
}


@pytest.fixture
def sites(tmp_path):
    with tarfile.open(Path(__file__).with_name("notes_0_5_0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return {path.name: path for path in tmp_path.iterdir()}


def import_file(site, name, *options, content=None, output="out"):
    report = run_unanswered(site, name, content, *options, output=output)
    assert report["error"] is None, (site.name, report["error"])
    return report


def test_every_unit_keeps_its_split_and_index(sites, tmp_path):
    # The sites share notes, and a removal at one must not concern the others.
    tmp_path.chmod(0o1700)

    def read_texts(site):
        splits = read_units(site).items()
        return {split: [frozenset(map(str, unit)) for unit in units] for split, units in splits}

    for site in sites.values():
        status = run_data_command("status", site / "out")
        assert run_data_command("sources", site / "out")["sources"]
        assert NoteStore(site / "out").read_format_version() == 4
        assert read_texts(site) == read_expected_units(site)
        assert run_data_command("erase", site / "out") == status | {"error": None}
        assert read_texts(site) == read_expected_units(site)


def test_nightly_job_needs_no_option_and_changes_nothing_when_repeated(sites):
    for name, export in LATEST_EXPORTS.items():
        import_file(sites[name], export)
        assert read_units(sites[name]) == read_expected_units(sites[name]), name


@pytest.mark.parametrize(
    ("name", "export", "outdated_count", "withdrawn_count"),
    [
        ("nightly", "history.csv", 2, 5),
        ("upgraded_nightly", "history.csv", 2, 8),
        ("keyless", "a.csv", 1, 4),
        ("misfiled", "a.csv", 1, 0),
        ("fhir", "a.ndjson", 4, 1),
    ],
)
def test_old_export_undoes_nothing(sites, name, export, outdated_count, withdrawn_count):
    report = import_file(sites[name], export, "--skip-bad-rows")
    assert (report["outdated_count"], report["withdrawn_count"]) == (
        outdated_count,
        withdrawn_count,
    )
    assert read_units(sites[name]) == read_expected_units(sites[name])
    shutil.rmtree(sites[name] / "out")
    if name in ("keyless", "fhir"):
        options = ("--status-column=state", "--patient-system=urn:mrn")
        assert import_file(sites[name], export, *options)["withdrawn_count"] == withdrawn_count


@pytest.mark.parametrize(
    ("name", "exports"),
    [
        ("nightly", ["night.csv", "history.csv"]),
        ("merged_splits", ["b.csv"]),
        ("keyless", ["a.csv"]),
        ("fhir", ["b.ndjson", "a.ndjson"]),
    ],
)
def test_new_directory_takes_over_splits_deletions_and_answers(sites, name, exports):
    for export in exports:
        import_file(sites[name], export, "--skip-bad-rows", output="new")
    if name == "nightly":
        content = "mrn,text\n150,<fie\u0300vre>\n".encode()
        import_file(sites[name], "c.csv", "--source=texts", content=content, output="new")
    assert read_splits(sites[name], "new") == read_splits(sites[name])


def test_retraction_without_a_version_holds(sites):
    content = b"mrn,note_id,text,state\n1,1,<note 1>,final\n1,2,<new>,final\n"
    import_file(sites["unversioned"], "c.csv", content=content)
    assert read_all_notes(sites["unversioned"]) == ["<amended>", "<new>"]


@pytest.mark.parametrize("reader", ["node", "command"])
def test_list_is_encrypted_at_its_first_use(sites, reader):
    site = sites["nightly"]
    assert has_unkeyed_hash(path := site / "privacy-budget.withdrawals.sqlite", "107")
    assert read_units(site) if reader == "node" else run_data_command("erase", site / "out")
    assert not has_unkeyed_hash(path, "107")
    shutil.rmtree(site / "out")
    assert import_file(site, "a.csv", content=b"mrn,text\n107,a\n1,b\n")["withdrawn_count"] == 1


@pytest.mark.parametrize(
    ("patient_id", "expected_notes"),
    [(1, ["<misfiled 1>", "<misfiled 2>", "<of 2>"]), (2, ["<of 1>"])],
)
def test_removal_erases_no_patient_whom_the_release_merged_by_mistake(
    sites, patient_id, expected_notes
):
    site, request = sites["wrong_merge"], f"--patient={patient_id}"
    report = run_remove(site, request)
    assert (report["removed_count"], report["suspended_note_count"]) == (0, 4) and report["error"]
    import_file(site, "c.csv")
    assert run_remove(site, request, *OTHER)["error"] is None
    assert read_all_notes(site) == expected_notes
    assert b"<of %d>" % patient_id not in read_directory_bytes(site / "out")


def test_link_confirms_an_earlier_merge(sites):
    link_numbers(sites["changed_number"], 1, 2)
    assert run_remove(sites["changed_number"], "--patient=1")["removed_count"] == 3


def test_link_holds_after_a_backup_of_the_release_is_restored(sites):
    site = sites["misfiled"]
    shutil.copytree(site / "out", site / "backup/out")
    link_numbers(site, 1, 2)
    assert run_data_command("erase", site / "backup/out")["training_unit_count"] == 1


def test_repeated_fhir_link_confirms_an_earlier_merge(sites):
    import_file(sites["fhir"], "b.ndjson")
    assert run_remove(sites["fhir"], "--patient=M6")["removed_count"] == 2


def test_changed_number_of_a_stored_fhir_patient_asks(sites):
    lines = (sites["fhir"] / "a.ndjson").read_bytes().splitlines(keepends=True)
    content = lines[5].replace(b"M5", b"M9") + lines[13].replace(b'"d5"', b'"d9"')
    assert "--moved-notes" in run_unanswered(sites["fhir"], "c.ndjson", content)["error"]


@pytest.mark.parametrize(("answer", "expected_units"), [(SAME, []), (OTHER, [["<x>", "y"]])])
def test_suspended_patient_stays_unused_until_an_answer(sites, answer, expected_units):
    site, content = sites["suspended"], b"mrn,note_id,text\n9,9,y\n"
    assert "--moved-notes" in run_unanswered(site, "c.csv", content)["error"]
    import_file(site, "c.csv", *answer)
    assert list_units(site) == [["<c>"], *expected_units]


@pytest.mark.parametrize("output", ["out", "new"])
def test_examples_get_their_input_and_stay_removed(sites, output):
    site = sites["instructions"]
    (site / "b.csv").write_text("mrn,instruction,input,output\n1,Code?,<1>,J45\n")
    assert run_remove(site, "--notes", site / "b.csv")["removed_count"] == 1
    content = (site / "a.csv").read_bytes() + b"\n1,Code?,<other>,J45\n"
    assert import_file(site, "a.csv", content=content, output=output)["withdrawn_count"] == 2
    prompts = sorted(example.prompt for example in read_splits(site, output))
    assert prompts == ["Code?\n\n<2>", "Code?\n\n<other>"]


def test_later_export_still_amends_an_equal_version(sites):
    content = b"mrn,note_id,text,changed\n2,3,<new>,1\n"
    assert import_file(sites["misfiled"], "c.csv", content=content)["amended_count"] == 1


def test_requests_keep_their_results(sites):
    report = run_remove(sites["partly_matched_note_ids"], "--note-id=1", "--note-id=404")
    assert report["unmatched"] == ["note id 2"]
