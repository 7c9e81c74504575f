"""A note has an identity: it is amended, retracted or moved, and never stored twice."""

import json

import pytest
from typer.testing import CliRunner

from benchmarks.learning.nightly_exports import ANSWERS, Hospital, hash_stored_units
from parallax_walk.cli.data import data_app
from tests.notes.note_files import (
    SECRET,
    build_document,
    encode_json_lines,
    encode_rows,
    list_units,
    open_prepared,
    read_all_notes,
    read_directory_bytes,
    read_splits,
    run_data_command,
    run_prepare,
    run_remove,
    run_unanswered,
)

HEADER = ("mrn", "note_id", "text")


def prepare_rows(tmp_path, *rows, options=(), header=HEADER):
    return run_unanswered(tmp_path, "a.csv", encode_rows(header, *rows), *options)


def prepare_resources(tmp_path, *resources, options=()):
    return run_unanswered(tmp_path, "a.ndjson", encode_json_lines(resources), *options)


def test_year_of_exports_equals_one_clean_export(tmp_path):
    hospital, splits = Hospital(seed=1, note_bytes=1000), {}
    hospital.write_history(tmp_path / "a.csv", 100)
    run_unanswered(tmp_path, "a.csv", None, *ANSWERS)
    running_node, totals = open_prepared(tmp_path), {"moved_count": 0}
    totals |= {"amended_count": 0, "retracted_count": 0, "withdrawn_count": 0}
    for night in range(365):
        hospital.write_night(tmp_path / "a.csv", 6)
        report = run_unanswered(tmp_path, "a.csv", None)
        assert report["error"] is None and report["unerased_note_count"] == 0
        totals = {name: count + report[name] for name, count in totals.items()}
        if night % 73 == 72:
            run_remove(tmp_path, "--patient", hospital.withdraw_patient())
            for text, split in read_splits(tmp_path).items():
                assert splits.setdefault(text.partition(" ")[0], split) == split
    assert min(totals.values()) > 5
    hospital.write_clean_export(tmp_path / "a.csv")
    run_unanswered(tmp_path, "a.csv", None, *ANSWERS, output="clean/notes")
    assert hash_stored_units(tmp_path / "out") == hash_stored_units(tmp_path / "clean/notes")
    expected, used = read_splits(tmp_path, "clean/notes"), read_splits(tmp_path)
    status = run_data_command("status", tmp_path / "out")
    assert used.keys() <= expected.keys()
    assert len(used) + status["withheld_note_count"] == len(expected)
    assert read_all_notes(tmp_path) == sorted(used)
    with running_node.hold_snapshot():
        assert running_node.training_note_count == list(used.values()).count("training")
    # A text that spans two pages is not found, so the search can only count too few.
    stored_count = read_directory_bytes(tmp_path / "out").count(b" revision ")
    assert 0.99 * len(expected) <= stored_count <= len(expected)


@pytest.mark.parametrize("first_column", [0, 1])
def test_amendment_replaces_the_note_in_its_unit_and_split(tmp_path, first_column):
    splits = []
    for dose in ("50 mg", "5 mg"):
        rows = [(index, index, f"{index}: {dose}")[first_column:] for index in range(100)]
        options = ["--trust-note-ids"] * first_column
        report = prepare_rows(tmp_path, *rows, header=HEADER[first_column:], options=options)
        splits.append({text.split(":")[0]: split for text, split in read_splits(tmp_path).items()})
    assert (report["amended_count"], report["added_count"]) == (100, 0) and splits[0] == splits[1]
    assert list_units(tmp_path) == sorted([f"{index}: 5 mg"] for index in range(100))
    assert b"50 mg" not in read_directory_bytes(tmp_path / "out")


@pytest.mark.parametrize("document_id", [{"id": "7"}, {}])
@pytest.mark.parametrize(
    "fields",
    [
        {"status": "entered-in-error"},
        {"docStatus": "entered-in-error"},
        {"status": "superseded"},
        {"securityLabel": [{"coding": [{"code": "R"}]}]},
    ],
)
def test_retraction_erases_the_stored_copy_and_an_old_export_does_not_undo_it(
    tmp_path, fields, document_id
):
    document = build_document("<wrong>", subject={"reference": "Patient/1"}, **document_id)
    other = build_document("other", **dict.fromkeys(document_id, "8"))
    prepare_resources(tmp_path, document, other, options=["--patient-column="])
    report = prepare_resources(tmp_path, document | fields)
    assert (report["retracted_count"], report["error"]) == (1, None)
    assert prepare_resources(tmp_path, document)["outdated_count"] == 1
    assert read_all_notes(tmp_path) == ["other"]
    assert b"<wrong>" not in read_directory_bytes(tmp_path / "out")


def test_deleted_and_replaced_documents_are_retracted(tmp_path):
    prepare_resources(tmp_path, *(build_document(name, id=name) for name in "abc"))
    relation = {"code": "replaces", "target": {"reference": "DocumentReference/a"}}
    deletion = {"request": {"method": "DELETE", "url": "DocumentReference/b"}}
    bundle = {"resourceType": "Bundle", "entry": [deletion]}
    prepare_resources(tmp_path, build_document("d", id="d", relatesTo=[relation]), bundle)
    assert read_all_notes(tmp_path) == ["c", "d"]


def test_version_orders_amendments_and_retractions(tmp_path):
    header = (*HEADER, "state", "changed")
    options = ["--status-column=state", "--version-column=changed"]
    rows = [(1, 7, "b", "final", "2026-02-01"), (1, 7, "a", "final", "2026-01-01")]
    prepare_rows(tmp_path, *rows, header=header, options=options)
    assert read_all_notes(tmp_path) == ["b"]
    prepare_rows(tmp_path, ("", 7, "", "entered-in-error", "2026-03-01"), *rows, header=header)
    assert read_all_notes(tmp_path) == []
    prepare_rows(tmp_path, (1, 7, "c", "amended", "2026-04-01 10:00"), header=header)
    assert read_all_notes(tmp_path) == ["c"]
    report = prepare_rows(tmp_path, (1, 7, "c", SECRET, "2026-05-01"), header=header)
    assert "--retracted-status" in report["error"]


@pytest.mark.parametrize(
    "options", [["--moved-notes=merge"], ["--note-id-column=", "--same-text=same-patient"]]
)
def test_new_record_numbers_create_no_unit_and_change_no_split(tmp_path, options):
    def prepare_numbers(offset):
        rows = [(index % 100 + offset, index, f"<{index}>") for index in range(1000)]
        return prepare_rows(tmp_path, *rows, options=options)

    prepare_numbers(0)
    splits, units = read_splits(tmp_path), list_units(tmp_path)
    for offset in (5000, 0, 5000):
        assert prepare_numbers(offset)["error"] is None
        assert (read_splits(tmp_path), list_units(tmp_path)) == (splits, units)
    assert run_remove(tmp_path, "--patient=5001", "--patient=2")["removed_count"] == 20
    for offset in (0, 5000, 9000):
        assert prepare_numbers(offset)["error"] is None
        assert len(read_all_notes(tmp_path)) == 980
    assert b"<101>" not in read_directory_bytes(tmp_path / "out")


def test_rebuilt_directory_keeps_the_splits_of_new_record_numbers_and_merges(tmp_path):
    prepare_rows(tmp_path, *((index % 100, index, f"<{index}>") for index in range(300)))
    merged = [(index % 50, index, f"<{index}>") for index in range(300)]
    assert prepare_rows(tmp_path, *merged)["withheld_count"] > 0
    splits = read_splits(tmp_path)
    run_unanswered(tmp_path, "a.csv", None, output="rebuilt")
    assert read_splits(tmp_path, "rebuilt") == splits
    content = encode_rows(HEADER, *((patient + 5000, *rest) for patient, *rest in merged))
    run_unanswered(tmp_path, "a.csv", content, f"--previous={tmp_path / 'out'}", output="new")
    assert read_splits(tmp_path, "new") == splits


@pytest.mark.parametrize(
    "line",
    [
        json.dumps(build_document("a", id="7", status="Entered-In-Error")),
        json.dumps(build_document("a", id="7", status="entered-in-error"))[:-1],
        json.dumps(build_document("a", id=7, status="entered-in-error")),
    ],
)
def test_unreadable_row_that_may_be_a_retraction_fails_the_import(tmp_path, line):
    content = encode_json_lines([build_document("b", id="8")]) + line.encode()
    assert "--skip-bad-rows" in run_unanswered(tmp_path, "a.ndjson", content)["error"]


def test_one_note_under_a_new_number_moves_the_patient_and_a_misfiled_note_only_itself(tmp_path):
    rows = [(1, 1, "a"), (1, 2, "b"), (2, 3, "c"), (2, 4, "d")]
    prepare_rows(tmp_path, *rows, options=["--held-out-fraction=0"])
    assert "--moved-notes" in prepare_rows(tmp_path, (9, 5, "e"), (9, 1, "a"))["error"]
    options = ["--held-out-fraction=0.5", "--moved-notes=same-patient"]
    prepare_rows(tmp_path, (9, 5, "e"), (9, 1, "a"), options=options)
    assert list_units(tmp_path) == [["a", "b", "e"], ["c", "d"]]
    assert "--moved-notes" in prepare_rows(tmp_path, (9, 3, "c"))["error"]
    prepare_rows(tmp_path, (9, 3, "c"), options=["--moved-notes=other-patient"])
    assert list_units(tmp_path) == [["a", "b", "c", "e"], ["d"]]


@pytest.mark.parametrize(
    ("row", "option", "expected_units"),
    [
        ((2, 7, "b"), "--trust-note-ids", [["b"]]),
        ((2, 7, "b"), "--note-id-prefix=letters", [["a"], ["b"]]),
    ],
)
def test_uncertain_patient_stores_nothing_and_asks(tmp_path, row, option, expected_units):
    prepare_rows(tmp_path, (1, 7, "a"))
    assert option.partition("=")[0] in prepare_rows(tmp_path, row)["error"]
    assert list_units(tmp_path) == [["a"]]
    assert prepare_rows(tmp_path, row, options=[option])["error"] is None
    assert list_units(tmp_path) == expected_units


def test_retracting_one_of_two_notes_with_the_same_text_keeps_the_other(tmp_path):
    header, options = (*HEADER, "state"), ["--status-column=state"]
    prepare_rows(
        tmp_path, (1, 1, "a", "final"), (1, 2, "a", "final"), header=header, options=options
    )
    prepare_rows(tmp_path, (1, 1, "a", "entered-in-error"), header=header)
    assert read_all_notes(tmp_path) == ["a"]


def build_bundle(index, identifiers):
    patient = {"resourceType": "Patient", "identifier": identifiers}
    document = build_document(f"<{index}>", subject={"reference": f"urn:uuid:{index}"})
    entries = [{"fullUrl": f"urn:uuid:{index}", "resource": patient}, {"resource": document}]
    return {"resourceType": "Bundle", "type": "transaction", "entry": entries}


def test_bundles_name_their_patient_by_identifier(tmp_path):
    bundles = [build_bundle(index, [{"value": f"M{index % 10}"}]) for index in range(500)]
    assert prepare_resources(tmp_path, *bundles)["first_problems"] == []
    assert list(map(len, list_units(tmp_path))) == [50] * 10
    assert run_remove(tmp_path, "--patient=M3")["removed_count"] == 50


def test_fhir_subject_without_one_stable_identifier_asks(tmp_path):
    identifiers = [{"system": "urn:mrn", "value": "M1"}, {"system": "urn:visit", "value": "V1"}]
    dangling = build_document("a", subject={"reference": "urn:uuid:1"})
    posted = build_bundle(0, identifiers[:1])
    posted["entry"][0]["request"], posted["entry"][0]["resource"]["id"] = {"method": "POST"}, "x"
    for resource in (build_bundle(0, identifiers), build_bundle(0, []), dangling, posted):
        assert "--patient-system" in prepare_resources(tmp_path, resource)["error"]
    prepare_resources(tmp_path, build_bundle(0, identifiers), options=["--patient-system=urn:mrn"])
    conditional = build_document("b", subject={"reference": "Patient?identifier=urn:mrn|M1"})
    prepare_resources(tmp_path, build_bundle(1, identifiers), conditional)
    assert list_units(tmp_path) == [["<0>", "<1>", "b"]]


@pytest.mark.parametrize("suffix", ["csv", "jsonl"])
@pytest.mark.parametrize("column", ["EMPI_ID", "UHID", "BENE_ID"])
def test_unexplained_column_is_asked_about_once(tmp_path, column, suffix):
    def prepare_record(record, *options):
        content = (
            encode_rows(record, record.values()) if suffix == "csv" else json.dumps(record).encode()
        )
        return run_unanswered(tmp_path, f"a.{suffix}", content, *options)["error"]

    record = {column: 1, "ward": "x", "body": "a"}
    assert "column 1, 2 is not known" in prepare_record(record, "--text-column=body")
    options = ["--text-column=body", f"--patient-column={column}"]
    assert "column 2 is not known" in prepare_record(record, *options)
    assert prepare_record(record, *options, "--ignore-other-columns") is None
    assert prepare_record(record | {"body": "b"}) is None
    assert prepare_record({"body": "c", column: 1}) is None
    assert "column 4 is not known" in prepare_record(record | {"deleted": "Y"})
    assert list_units(tmp_path) == [["a", "b", "c"]]


EXPORT_HEADER = ("PAT", "CSN", "STATE", "EDITED", "BODY")
EXPORT_ANSWERS = (
    *("--patient-column=PAT", "--note-id-column=CSN", "--text-column=BODY"),
    *("--status-column=STATE", "--draft-status=unsigned"),
    *("--version-column=EDITED", "--version-format=%d/%m/%Y"),
)


@pytest.fixture
def prepare_night(tmp_path):
    def prepare_export(*rows, header=EXPORT_HEADER, options=()):
        return prepare_rows(tmp_path, *rows, header=header, options=options)

    assert not prepare_export((1, 7, "final", "02/01/2026", "a"), options=EXPORT_ANSWERS)["error"]
    return prepare_export


def test_changed_table_keeps_the_roles_of_its_columns(tmp_path, prepare_night):
    rows = [(1, 7, "entered-in-error", "03/01/2026", "a", "x"), (1, 8, "final", "", "b", "x")]
    header, options = (*EXPORT_HEADER, "AUTHOR"), ["--text-column=BODY", "--ignore-other-columns"]
    assert "--replace-answers" in prepare_night(*rows, header=header, options=options)["error"]
    options.append("--replace-answers")
    assert not prepare_night(*rows, header=header, options=options)["error"]
    header = [name.lower() for name in reversed(EXPORT_HEADER)]
    assert not prepare_night(("c", "", "final", 9, 1), header=header)["error"]
    header, row = ("PATIENT_KEY", *EXPORT_HEADER[1:]), (1, 10, "final", "", "d")
    assert "has the column 'PAT'" in prepare_night(row, header=header, options=options)["error"]
    options = ["--patient-column=PATIENT_KEY", "--replace-answers"]
    assert not prepare_night(row, header=header, options=options)["error"]
    prepare_night((1, 10, "final", "", "e"), header=header)
    assert list_units(tmp_path) == [["b", "c", "e"]]


def test_draft_is_skipped_until_it_is_final_and_an_empty_night_is_no_error(tmp_path, prepare_night):
    drafts = [(1, 7, "Unsigned", "", "x"), (1, 8, "Unsigned", "", "b")]
    report = prepare_night(*drafts)
    assert (report["draft_count"], report["error"], prepare_night()["error"]) == (2, None, None)
    assert "no valid note" in prepare_night((1, 9, "final", "", ""))["error"]
    prepare_night((1, 8, "final", "", "b"))
    assert read_all_notes(tmp_path) == ["a", "b"]
    (tmp_path / "drafts.csv").write_bytes(encode_rows(EXPORT_HEADER, drafts[1]))
    assert run_remove(tmp_path, "--notes", tmp_path / "drafts.csv")["removed_count"] == 1


def test_version_format_orders_times_that_are_not_iso_8601(tmp_path, prepare_night):
    prepare_night((1, 7, "final", "01/02/2026", "b"), (1, 7, "final", "31/01/2026", "c"))
    assert read_all_notes(tmp_path) == ["b"]
    assert "--version-format" in prepare_night((1, 7, "final", "12/31/2026", "d"))["error"]


def test_cause_of_a_failed_import_is_printed_once(tmp_path):
    (tmp_path / "a.csv").write_text("mrn,ward,text\n1,x,a\n")
    arguments = ["prepare", str(tmp_path / "a.csv"), "--output", str(tmp_path / "out")]
    result = CliRunner().invoke(data_app, arguments)
    assert result.exit_code == 1
    assert "column 2 is not known" in result.stderr
    assert "column 2" not in result.stdout


def test_table_that_loses_its_patient_column_is_asked_about_again(tmp_path):
    run_prepare(tmp_path, "a.csv", b"mrn,ward,text\n1,x,a\n")
    assert "--patient-column" in run_unanswered(tmp_path, "a.csv", b"ward,text\nx,b\n")["error"]


def test_title_that_names_the_text_column_stores_no_names(tmp_path):
    content = f"Format,Text,Rows\nAccount,Name,Narrative\n1,{SECRET},a\n".encode()
    assert "--header-line" in run_unanswered(tmp_path, "a.csv", content)["error"]
    run_prepare(tmp_path, "a.csv", None, "--text-column=Narrative", "--patient-column=Account")
    assert read_all_notes(tmp_path) == ["a"]


def test_stray_quotes_in_one_column_swallow_no_rows(tmp_path):
    notes = [f"note {index}" for index in range(50)]
    notes[10], notes[30] = '"The room spins', "Height 5' 10\""
    assert (
        "--quoting"
        in run_unanswered(tmp_path, "a.csv", "\n".join(["text", *notes]).encode())["error"]
    )
    run_unanswered(tmp_path, "a.csv", None, "--quoting=none")
    assert read_all_notes(tmp_path) == sorted(notes)


def test_parts_of_a_note_are_asked_about_and_a_gap_is_refused(tmp_path):
    header, rows = ("EVENT_ID", "BLOB_SEQ_NUM", "text"), [(7, 1, "a"), (7, 3, "c")]
    options = ["--note-id-column=EVENT_ID", "--line-column=BLOB_SEQ_NUM"]
    assert "--line-column" in prepare_rows(tmp_path, *rows, header=header)["error"]
    assert "is missing" in prepare_rows(tmp_path, *rows, header=header, options=options)["error"]
    prepare_rows(tmp_path, *rows, (7, 2, "b"), header=header, options=options)
    assert "is missing" in prepare_rows(tmp_path, (7, 2, "B"), header=header)["error"]
    assert read_all_notes(tmp_path) == ["a\nb\nc"]


def test_equal_subject_ids_in_bundles_of_two_servers_ask(tmp_path):
    for name in "ab":
        url = f"https://{name}.example"
        document = build_document(name, id=name, subject={"reference": f"{url}/Patient/7"})
        entry = {"fullUrl": f"{url}/DocumentReference/{name}", "resource": document}
        report = prepare_resources(tmp_path, {"resourceType": "Bundle", "entry": [entry]})
    assert "another server" in (report["error"] or "")


def test_later_file_shortens_a_sharded_note(tmp_path):
    (tmp_path / "exports").mkdir()
    rows = [(1, 1, text, number) for number, text in enumerate("abc", 1)]
    for index, shard in enumerate([rows[:2], rows[2:], rows[:2]]):
        (tmp_path / f"exports/{index}.csv").write_bytes(encode_rows((*HEADER, "line"), *shard))
    report = run_unanswered(tmp_path, "exports", None)
    assert "its own run" in (report["error"] or "")
    assert report["training_note_count"] == report["held_out_note_count"] == 0


def test_draft_addendum_does_not_skip_an_amendment(tmp_path):
    header, options = (*HEADER, "line", "state"), ["--status-column=state", "--draft-status=draft"]
    first_row = (1, 1, "a", 1, "final")
    prepare_rows(tmp_path, first_row, (1, 1, "b\nx", 2, "final"), header=header, options=options)
    rows = [first_row, (1, 1, "b", 2, "final"), (1, 1, "c", 3, "draft")]
    error = prepare_rows(tmp_path, *rows, header=header)["error"]
    assert (error, read_all_notes(tmp_path)) == (None, ["a\nb"])


@pytest.mark.parametrize(
    ("second_text", "expected_text"),
    [("b\nxy", "a\nb\nxy"), ("b\nx", "a\nb\nx"), ("B", "a\nB"), ("b", "a\nb")],
)
def test_draft_line_keeps_the_stored_one_until_it_is_final(tmp_path, second_text, expected_text):
    header, options = (*HEADER, "line", "state"), ["--status-column=state", "--draft-status=draft"]
    rows = [(1, 1, text, number, "final") for number, text in enumerate(["a", "b\nxy", "c"], 1)]
    prepare_rows(tmp_path, *rows, header=header, options=options)
    rows[1:] = [(1, 1, second_text, 2, "final"), (1, 1, "C", 3, "draft")]
    for _ in range(2):
        assert prepare_rows(tmp_path, *rows, header=header)["error"] is None
        assert read_all_notes(tmp_path) == [f"{expected_text}\nc"]
    prepare_rows(tmp_path, *rows[:2], (1, 1, "C", 3, "final"), header=header)
    assert read_all_notes(tmp_path) == [f"{expected_text}\nC"]


def test_sharded_export_with_a_repeated_first_line_is_refused(tmp_path):
    (tmp_path / "export").mkdir()
    for index, row in enumerate([(1, 1, "a", 1), (1, 1, "b", 2), (1, 1, "a", 1)]):
        (tmp_path / f"export/{index}.csv").write_bytes(encode_rows((*HEADER, "line"), row))
    assert "only some of the exports" in run_unanswered(tmp_path, "export", None)["error"]
    assert read_all_notes(tmp_path) == []


def test_new_line_column_is_not_ignored_beside_a_declared_one(tmp_path):
    prepare_rows(tmp_path, (1, 1, "a\nb"))
    header, options = (*HEADER, "line", "state"), ["--status-column=state", "--draft-status=draft"]
    rows = [(1, 1, "", 1, "final"), (1, 1, "a", 2, "final"), (1, 1, "b", 3, "draft")]
    assert "--line-column" in prepare_rows(tmp_path, *rows, header=header, options=options)["error"]
    assert read_all_notes(tmp_path) == ["a\nb"]


def test_equal_texts_with_their_own_identifiers_are_two_notes(tmp_path):
    for row in ((1, 7, "a"), (2, 8, "a")):
        assert prepare_rows(tmp_path, row)["error"] is None
    assert list_units(tmp_path) == [["a"], ["a"]]
