"""The notes, answers, merges, retractions and withdrawals that release 0.4.0 stored."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest

from parallax_walk.errors import StorageError
from parallax_walk.notes.changes import ImportRefusedError
from tests.notes.note_files import (
    build_document,
    encode_json_lines,
    list_units,
    read_all_notes,
    read_splits,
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


def test_every_unit_keeps_its_split_and_index(sites, tmp_path):
    # The sites share notes, and a removal at one must not concern the others.
    tmp_path.chmod(0o1700)
    for site in sites.values():
        assert read_units(site) == read_expected_units(site)
        assert run_data_command("erase", site / "out")["error"] is None
        assert read_units(site) == read_expected_units(site)


def test_answers_and_merges_are_kept(sites):
    site = sites["nightly"]
    report = run_unanswered(site, "night.csv", None)
    assert (report["error"], report["duplicate_count"], report["draft_count"]) == (None, 4, 1)
    assert read_units(site) == read_expected_units(site)
    assert run_remove(site, "--patient=103")["suspended_note_count"] == 3
    assert run_remove(site, "--patient=103", "--moved-notes=same-patient")["removed_count"] == 3


def test_statuses_that_two_systems_shared_are_asked_for_once(sites):
    site = sites["two_systems"]
    assert "--source" in run_unanswered(site, "ward.csv", None)["error"]
    sources = run_data_command("sources", site / "out")["sources"]
    [name] = [item["name"] for item in sources if "ACTIVE" in item.get("columns", {}).values()]
    assert "--current-status" in run_unanswered(site, "ward.csv", None, "--source", name)["error"]
    for options in (["--current-status=Y"], []):
        assert run_unanswered(site, "ward.csv", None, "--source", name, *options)["error"] is None
    assert read_units(site) == read_expected_units(site)


@pytest.mark.parametrize("output", ["out", "new"])
def test_first_export_after_the_upgrade_cannot_lose_its_patient_column(sites, output):
    report = run_unanswered(sites["defaults"], "b.csv", b"note_id,text\n2,b\n", output=output)
    assert "--patient-column" in report["error"]


@pytest.mark.parametrize(("output", "field"), [("out", "duplicate_count"), ("new", "added_count")])
def test_original_of_a_removed_double_entry_is_kept(sites, output, field):
    content = b"PAT,DOC,STATE,EDITED,WARD,BODY\n105,5,signed,12282026,x,<note 5>\n"
    assert run_unanswered(sites["nightly"], "a.csv", content, output=output)[field] == 1


def test_old_export_undoes_no_amendment_retraction_or_withdrawal(sites):
    site = sites["nightly"]
    content = (site / "history.csv").read_text().replace("e\u0300", "\u00e8").encode()
    assert "identifier is missing" in run_unanswered(site, "a.csv", content)["error"]
    report = run_unanswered(site, "a.csv", content, "--skip-bad-rows")
    assert (report["error"], report["outdated_count"], report["withdrawn_count"]) == (None, 2, 5)
    content = "mrn,text\n150,<fi\u00e8vre>\n151,<oed\u00e8me>\n".encode()
    report = run_unanswered(site, "a.csv", content, "--source=texts")
    assert (report["duplicate_count"], report["withdrawn_count"]) == (1, 1)
    assert read_units(site) == read_expected_units(site)
    content = b"PAT,DOC,STATE,EDITED,WARD,BODY\n101,1,signed,01052027,x,<January>\n"
    assert run_unanswered(site, "a.csv", content, "--source=table")["amended_count"] == 1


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
    assert run_unanswered(site, "b.csv", content, option, "--status-column=status")["error"] is None
    assert run_remove(site, "--patient=48214", "--note-id=70005", option)["error"] is None
    assert read_all_notes(site) == ["<note 6>", "<note 7>", "new"]


@pytest.mark.parametrize("prefix", ["clinic1", "lab"])
def test_prefix_takes_no_note_of_a_prefix_with_a_further_zero(sites, prefix):
    site = sites["similar_prefixes"]
    expected_notes = [*read_all_notes(site), "new 3", "new 4"]
    content = (site / f"{prefix}.csv").read_bytes() + b"\n3,new 3\n4,new 4"
    run_unanswered(site, "a.csv", content, f"--note-id-prefix={prefix}", "--trust-note-ids")
    assert read_all_notes(site) == expected_notes


def test_new_prefix_inherits_no_answer(sites):
    site = sites["nightly"]
    report = run_unanswered(site, "night.csv", None, "--note-id-prefix=radiology")
    assert "--text-column" in report["error"]
    assert run_unanswered(site, "night.csv", None)["error"] is None


def test_times_that_were_stored_as_floats_keep_their_order(sites):
    site = sites["hl7_times"]
    content = (site / "a.csv").read_bytes()
    for hour, field in ((b"11", "outdated_count"), (b"13", "amended_count")):
        changed = content.replace(b"120059", hour + b"0059").replace(b"old", b"new")
        assert run_unanswered(site, "b.csv", changed)[field] == 4


def test_rounded_time_equals_its_exact_form(sites):
    assert run_unanswered(sites["hl7_times"], "a.csv", None)["duplicate_count"] == 4


def test_iso_time_after_a_stored_digit_date_asks(sites):
    site, content = sites["digit_dates"], b"mrn,note_id,changed,text\n1,1,2027-01-06,new\n"
    assert "--conflicts" in run_unanswered(site, "b.csv", content)["error"]
    run_unanswered(site, "b.csv", None, "--version-format=%Y%m%d%H%M%S")
    assert read_all_notes(site) == ["new"]


@pytest.mark.parametrize(("output", "field"), [("out", "duplicate_count"), ("new", "added_count")])
def test_short_binary_identifiers_stay_distinct(sites, output, field):
    site = sites["short_binary_range"]
    assert "--earlier-id-type" in run_unanswered(site, "a.parquet", None)["error"]
    for options in (["--earlier-id-type=binary"], []):
        assert run_unanswered(site, "a.parquet", None, *options)["error"] is None
    assert read_units(site) == read_expected_units(site)
    assert run_remove(site, "--patient=31", "--note-id=33", "--patient=4")["removed_count"] == 3
    indices = set(range(1, 41)) - {2, 4, 31, 33}
    assert set(read_all_notes(site)) == {f"<note {index}>" for index in indices}
    assert run_unanswered(site, "a.parquet", None, output=output)[field] == len(indices)


@pytest.mark.parametrize(("answer", "expected_note"), [("binary", "long"), ("other", "short")])
def test_removal_of_a_short_binary_identifier_keeps_out_no_other_patient(
    sites, answer, expected_note
):
    site, content = sites["short_binary"], b"mrn,text\n3132,long\n12,short\n"
    assert "--earlier-id-type" in run_unanswered(site, "b.csv", content)["error"]
    for options in ([f"--earlier-id-type={answer}"], []):
        assert run_unanswered(site, "b.csv", content, *options)["error"] is None
    assert read_all_notes(site) == [expected_note]


def test_removal_before_any_import_asks_about_short_binary_identifiers(sites):
    site, requests = sites["short_binary_range"], ["--patient=31", "--note-id=33", "--patient=4"]
    with pytest.raises(ImportRefusedError, match="--earlier-id-type"):
        run_remove(site, *requests)
    notes = set(read_all_notes(site))
    run_remove(site, *requests, "--earlier-id-type=binary")
    assert notes - set(read_all_notes(site)) == {"<note 31>", "<note 33>", "<note 4>"}


def test_removal_asks_about_many_binary_identifiers_beside_a_text_column(sites):
    with pytest.raises(ImportRefusedError, match="--earlier-id-type"):
        run_remove(sites["mixed_type_ranges"], "--patient=313030")
    notes = set(read_all_notes(sites["mixed_type_ranges"]))
    run_remove(sites["mixed_type_ranges"], "--patient=101", "--earlier-id-type=binary")
    assert notes - set(read_all_notes(sites["mixed_type_ranges"])) == {"<binary 101>"}


def test_list_alone_with_many_binary_identifiers_asks(sites):
    site, content = sites["removed_binary_range"], b"mrn,text\n3132,long\n12,short\n"
    arguments = (site, "b.csv", content, "--no-previous")
    assert "--earlier-id-type" in (run_unanswered(*arguments, output="new")["error"] or "")
    run_unanswered(*arguments, "--earlier-id-type=binary", output="new")
    assert list(read_splits(site, "new")) == ["long"]


def test_removal_in_a_store_of_both_column_types_erases_no_binary_identifier(sites):
    with pytest.raises(ImportRefusedError, match="--earlier-id-type"):
        run_remove(sites["mixed_types"], "--patient=3132")
    assert read_all_notes(sites["mixed_types"]) == ["<binary>", "<text>"]


def test_list_alone_with_a_binary_identifier_keeps_out_no_other_patient(sites):
    site, content = sites["short_binary"], b"mrn,text\n3132,long\n"
    report = run_unanswered(site, "b.csv", content, "--no-previous", output="new")
    assert "--earlier-id-type" in report["error"]


def test_numbers_that_equal_encoded_forms_need_an_answer_only_in_a_removal(sites):
    site = sites["short_numbers"]
    assert (
        run_remove(site, "--patient=31", "--note-id=34", "--earlier-id-type=other")["removed_count"]
        == 2
    )
    report = run_unanswered(site, "a.csv", None)
    assert (report["error"], report["duplicate_count"], report["withdrawn_count"]) == (None, 7, 4)


def test_absence_of_patients_stays_with_its_prefix(sites):
    site = sites["guidelines"]
    assert run_unanswered(site, "b.csv", b"mrn,note_id,text\n1,1,a\n")["error"] is None
    assert run_unanswered(site, "a.csv", None, "--note-id-prefix=guide")["error"] is None
    assert "--patient-column" in run_unanswered(site, "b.csv", b"note_id,text\n2,b\n")["error"]


def test_nul_padded_identifier_matches_its_earlier_form(sites):
    site = sites["nul_padding"]
    assert run_unanswered(site, "a.parquet", None)["duplicate_count"] == 1
    assert run_remove(site, "--patient=48210")["removed_count"] == 1


@pytest.mark.parametrize(
    ("name", "patient_id", "answer", "expected_notes"),
    [
        ("one_note_merge", 1, "other-patient", ["<kept>", "<misfiled>"]),
        ("one_note_merge", 2, "other-patient", ["new"]),
        ("one_note_merge", 1, "same-patient", []),
        ("merge_into_older", 1, "other-patient", ["<note 0>", "<note 1>", "<note 2>"]),
        ("merge_into_older", 2, "other-patient", ["new"]),
    ],
)
def test_removal_asks_about_an_earlier_merge_that_rests_on_one_note(
    sites, name, patient_id, answer, expected_notes
):
    site, request = sites[name], f"--patient={patient_id}"
    report = run_remove(site, request)
    assert (report["unanswered"], report["removed_count"]) == (["patient 1"], 0)
    assert run_unanswered(site, "c.csv", b"mrn,note_id,text\n1,9,new\n")["error"] is None
    assert run_remove(site, request, f"--moved-notes={answer}")["error"] is None
    assert read_all_notes(site) == expected_notes


@pytest.mark.parametrize("output", ["out", "new"])
@pytest.mark.parametrize("name", ["changed_number", "two_note_merge"])
def test_removal_asks_about_an_earlier_merge_of_several_notes(sites, name, output):
    content = b"mrn,note_id,text\n2,0,<note 0>\n2,1,<note 1>\n2,2,<note 2>\n"
    assert run_unanswered(sites[name], "c.csv", content, output=output)["error"] is None
    arguments = ("remove", sites[name] / output, "--patient=1")
    assert run_data_command(*arguments)["suspended_note_count"] == 3
    assert run_data_command(*arguments, "--moved-notes=same-patient")["removed_count"] == 3


def test_answer_removes_an_earlier_merge_beside_another_removal(sites):
    report = run_remove(sites["merge_beside_removal"], "--patient=1", "--moved-notes=same-patient")
    assert (report["removed_count"], report["error"]) == (3, None)


def test_row_under_the_former_number_makes_an_earlier_merge_ambiguous(sites):
    site = sites["partial_move"]
    shutil.copytree(site / "out", site / "backup/out")
    content = b"mrn,note_id,text\n2,0,<note 0>\n1,1,<note 1>\n1,2,<note 2>\n"
    assert run_unanswered(site, "c.csv", content)["error"] is None
    assert run_remove(site, "--patient=1")["unanswered"]
    run_remove(site, "--patient=1", "--moved-notes=other-patient")
    for directory in (site, site / "backup"):
        assert run_unanswered(directory, "c.csv", content)["error"] is None
        assert read_all_notes(directory) == ["<note 0>"]


def test_removal_asks_about_an_earlier_misfiled_note_under_a_new_number(sites):
    assert run_remove(sites["partial_move"], "--patient=1")["unanswered"]


@pytest.mark.parametrize(("answer", "added_count"), [("keep", 1), ("erase", 0)])
def test_list_alone_asks_about_the_original_of_a_removed_double_entry(sites, answer, added_count):
    content = b"mrn,note_id,text\n105,5,<note 5>\n105,200,<note 5>\n108,8,<note 8>\n"
    arguments = (sites["nightly"], "a.csv", content, "--no-previous")
    assert "--deleted-notes" in run_unanswered(*arguments, output="new")["error"]
    for output, options in (("new", [f"--deleted-notes={answer}"]), ("newer", [])):
        report = run_unanswered(*arguments, *options, output=output)
        assert (report["error"], report["added_count"]) == (None, added_count)
        assert len(read_splits(sites["nightly"], output)) == added_count


def test_removal_takes_no_note_of_a_prefix_with_a_further_zero(sites):
    report = run_remove(sites["similar_prefixes"], "--note-id=4", "--note-id-prefix=lab")
    assert report["removed_count"] == 0 and report["unmatched"] and report["hints"]


def test_padded_note_id_is_removed_as_exported_or_after_an_import(sites):
    site, option = sites["prefix"], "--note-id-prefix=lab"
    assert run_remove(site, "--note-id=0070004", option)["removed_count"] == 1
    content = b"mrn,note_id,status,text\n1,0080000,final,new\n"
    assert run_unanswered(site, "b.csv", content, option, "--status-column=status")["error"] is None
    assert run_remove(site, "--note-id=70005", option)["removed_count"] == 1


def prepare_subjects(site, subject_form, indices, *options):
    """Import a Patient resource and a new document for each index."""
    resources = []
    for index in indices:
        identifier = {"system": "urn:mrn", "value": f"4821{index}"}
        value = identifier if subject_form == "identifier" else f"Patient/{index}"
        resources += [
            build_document(f"new {index}", id=f"n{index}", subject={subject_form: value}),
            {"resourceType": "Patient", "id": str(index), "identifier": [identifier]},
        ]
    content = encode_json_lines(resources)
    return run_unanswered(site, "b.ndjson", content, "--held-out-fraction=0", *options)["error"]


@pytest.mark.parametrize(
    ("name", "subject_form", "options"),
    [
        ("fhir_ids", "identifier", []),
        ("fhir_ids", "reference", ["--patient-system=urn:mrn"]),
        ("fhir_identifiers", "reference", []),
    ],
)
def test_changed_subject_form_needs_a_snapshot(sites, name, subject_form, options):
    arguments = (sites[name], subject_form, [1, 2, 3, 4], *options)
    error = prepare_subjects(*arguments)
    assert "--snapshot" in error and "data link" in error
    run_data_command("link", sites[name] / "out", 3, 48213)
    assert "--allow-erasing 2" in prepare_subjects(*arguments, "--snapshot")
    assert prepare_subjects(*arguments, "--snapshot", "--allow-erasing=2") is None
    assert list_units(sites[name]) == [["new 1"], ["new 2"], ["new 4"]]


def test_unchanged_subject_form_is_declared_once(sites):
    site = sites["fhir_ids"]
    assert "--trust-note-ids" in prepare_subjects(site, "reference", [4])
    assert prepare_subjects(site, "reference", [4], "--trust-note-ids") is None
    assert prepare_subjects(site, "reference", [1, 3]) is None
    subject = {"reference": "Patient/5", "identifier": {"value": "2"}}
    content = encode_json_lines([build_document("b", id="b", subject=subject)])
    assert run_unanswered(site, "b.ndjson", content)["error"] is None
    assert list_units(site) == [["a"], ["a", "new 1"], ["b"], ["new 4"]]


def test_first_export_with_another_subject_form_splits_no_patient(sites):
    document = build_document("b", subject={"identifier": {"value": "48210"}})
    report = run_unanswered(sites["fhir"], "b.ndjson", encode_json_lines([document]))
    assert "--snapshot" in report["error"] and len(list_units(sites["fhir"])) == 1


def test_repeated_request_whose_match_is_unknown_is_reported(sites):
    assert run_remove(sites["unmatched_note_id"], "--note-id=404")["unmatched"] == ["note id 1"]
    assert run_remove(sites["short_numbers"], "--note-id=33", "--earlier-id-type=other")[
        "unmatched"
    ]


def test_repeated_request_that_never_matched_is_reported_beside_other_removals(sites):
    assert run_remove(sites["short_numbers"], "--note-id=404")["unmatched"] == ["note id 1"]


def test_earlier_request_has_matched_once_it_keeps_out_a_note(sites):
    site = sites["short_numbers"]
    assert run_unanswered(site, "b.csv", b"mrn,note_id,text\n1,404,late\n")["withdrawn_count"] == 1
    assert run_remove(site, "--note-id=404")["error"] is None


def test_unmatched_request_of_a_command_with_other_matches_is_reported(sites):
    assert run_remove(sites["partly_matched_note_ids"], "--note-id=404")["unmatched"]


def test_remaining_log_is_applied_to_its_own_database(sites):
    site = sites["remaining_log"]
    assert run_data_command("erase", site / "stopped/out")["error"] is None
    assert read_units(site / "stopped") == read_expected_units(site)


@pytest.mark.parametrize("backup_name", ["before_b", "before_c"])
def test_backup_beside_the_remaining_log_is_refused(sites, backup_name):
    backup, site = (sites["remaining_log"] / name for name in (backup_name, "stopped"))
    shutil.copytree(backup, site, dirs_exist_ok=True)
    with pytest.raises(StorageError, match="empty directory"):
        run_data_command("erase", site / "out")
    (site / "out/notes.sqlite-wal").unlink()
    assert read_units(site) == read_units(backup)


def test_number_matches_its_earlier_form_with_an_exponent(sites):
    assert run_remove(sites["exponent"], "--patient=100001")["removed_count"] == 0
    assert run_remove(sites["exponent"], "--patient=100000")["removed_count"] == 1


def test_one_colliding_record_number_hides_no_changed_subject_form(sites):
    subjects = [("1", "48211"), ("2", "48212"), ("9", "3")]
    resources = []
    for resource_id, value in subjects:
        identifier = {"system": "urn:mrn", "value": value}
        resources += [
            build_document(f"new {value}", id=f"n{value}", subject={"identifier": identifier}),
            {"resourceType": "Patient", "id": resource_id, "identifier": [identifier]},
        ]
    report = run_unanswered(sites["fhir_ids"], "b.ndjson", encode_json_lines(resources))
    assert "--snapshot" in (report["error"] or "")


def test_remedy_for_a_target_stored_by_identifier_keeps_a_successor_with_its_text(sites):
    site = sites["fhir_master_identifier"]
    (text,) = read_all_notes(site)
    target = {"reference": "DocumentReference/77", "identifier": {"system": "s", "value": "m1"}}
    relation = {"code": "replaces", "target": target}
    successor = build_document(
        text, id="78", subject={"reference": "Patient/1"}, relatesTo=[relation]
    )
    report = run_unanswered(site, "b.ndjson", encode_json_lines([successor]))
    assert "--snapshot" in report["error"]
    for options in (["--snapshot", "--allow-erasing=1"], []):
        report = run_unanswered(site, "b.ndjson", None, *options)
        assert (report["error"], read_all_notes(site)) == (None, [text])


def test_successor_with_an_id_asks_about_a_document_stored_by_identifier(sites):
    site = sites["fhir_master_identifier"]
    target = {"reference": "DocumentReference/77", "identifier": {"system": "s", "value": "m1"}}
    relation = {"code": "replaces", "target": target}
    successor = build_document(
        "b", id="78", subject={"reference": "Patient/1"}, relatesTo=[relation]
    )
    report = run_unanswered(site, "b.ndjson", encode_json_lines([successor]))
    assert "--snapshot" in (report["error"] or "")
    assert run_remove(site, "--note-id=m1")["removed_count"] == 1
    report = run_unanswered(site, "b.ndjson", None)
    assert (report["error"], read_all_notes(site)) == (None, ["b"])


def test_successor_without_a_target_identifier_asks_about_an_earlier_document(sites):
    relation = {"code": "replaces", "target": {"reference": "DocumentReference/77"}}
    successor = build_document(
        "b", id="78", subject={"reference": "Patient/1"}, relatesTo=[relation]
    )
    content = encode_json_lines([successor])
    assert (
        "--snapshot"
        in run_unanswered(sites["fhir_master_identifier"], "b.ndjson", content)["error"]
    )


def test_retraction_under_another_prefix_erases_no_earlier_note(sites):
    site, content = sites["guidelines"], b"note_id,state,text\nguide1,entered-in-error,\n"
    report = run_unanswered(site, "b.csv", content, "--status-column=state", "--patient-column=")
    assert "--note-id-prefix" in report["error"] and read_all_notes(site) == ["<guideline>"]
