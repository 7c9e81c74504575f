"""The notes, contracts, links and withdrawals that release 0.6.0 stored."""

import json
import tarfile
from pathlib import Path

import pytest

from tests.notes.note_files import (
    list_units,
    read_all_notes,
    read_units,
    run_data_command,
    run_remove,
    run_unanswered,
)
from tests.notes.note_rows import OTHER, link_numbers
from tests.releases.test_notes_0_4_0 import read_expected_units
from tests.releases.test_notes_0_5_0 import import_file

HEADER = b"mrn,note_id,text,state,changed\n"


@pytest.fixture
def sites(tmp_path):
    with tarfile.open(Path(__file__).with_name("notes_0_6_0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    sites = {path.name: path for path in tmp_path.iterdir()}
    # Extracting the archive is a restore.
    for site in sites.values():
        assert run_data_command("status", site / "out")["disputed_note_count"] == 0
        assert run_data_command("erase", site / "out", "--confirm-restore")["error"] is None
    return sites


def test_nightly_job_changes_nothing_when_repeated(sites):
    for name, site in sites.items():
        assert read_units(site) == read_expected_units(site), name
        export = max(path.name for path in site.glob("[ab].*"))
        import_file(site, export, *["--quoting=none"] * (name == "unquoted"))
        assert read_units(site) == read_expected_units(site), name


def test_reading_option_of_the_first_run_after_the_upgrade_is_remembered(sites):
    for options in (["--quoting=none"], []):
        assert import_file(sites["unquoted"], "a.csv", *options)["added_count"] == 0


@pytest.mark.parametrize(("name", "template"), [("plain", "{:,}"), ("grouped", "{}")])
@pytest.mark.parametrize(
    ("patient_id", "note_id", "status"),
    [(1234560, 7654321, "final"), (7654321, 1234561, "entered-in-error")],
)
def test_other_number_format_is_refused(sites, name, template, patient_id, note_id, status):
    row = f'"{template.format(patient_id)}","{template.format(note_id)}",<new>,{status},2\n'
    report = run_unanswered(sites[f"{name}_numbers"], "b.csv", HEADER + row.encode())
    assert "format" in report["error"]


def test_stored_version_in_the_future_outlives_no_retraction(sites):
    site, content = sites["local_times"], HEADER + b"1,1,,entered-in-error,2026-02-01 08:00:00\n"
    assert "--deleted-notes" in run_unanswered(site, "b.csv", content)["error"]
    assert read_all_notes(site) == ["<past>"]


def test_stored_link_without_a_version_is_dropped(sites):
    site, content = sites["unversioned_link"], json.dumps({"resourceType": "Patient", "id": "1"})
    import_file(site, "b.ndjson", content=content.encode())
    assert run_remove(site, "--patient=1", *OTHER)["removed_count"] == 1


def test_undone_link_restores_the_copy_that_the_release_deleted(sites):
    link_numbers(sites["linked_copies"], 1, 2, "--different")
    assert list_units(sites["linked_copies"]) == [["<template>"]] * 2
