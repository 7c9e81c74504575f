"""Nested and sparse JSON, and irregular CSV, are read correctly or refused with a remedy."""

import json

import pytest

from parallax_walk.notes.answers import UncertainSourcesError
from tests.notes.note_files import (
    encode_json_lines,
    list_units,
    read_all_notes,
    run_prepare,
    run_remove,
    run_unanswered,
)
from tests.notes.test_nightly_exports import prepare_resources, prepare_rows

STATUS_OPTIONS = ["--status-column=deleted", "--current-status=", "--retracted-status=Y"]
EXAMPLE_HEADER = ("mrn", "prompt", "completion")


def build_record(number, **fields):
    return {"mrn": number, "note_id": number, "text": f"n{number}", **fields}


@pytest.mark.parametrize(
    ("column", "export"),
    [
        ("id", {"id": 1, "notes": [{"id": 2, "text": "a"}]}),
        ("id", {"id": 1, "records": [{"id": 2, "notes": [{"text": "a"}]}]}),
        ("meta.id", {"meta": {"id": 1}, "notes": [{"meta": {"id": 2}, "text": "a"}]}),
    ],
)
def test_item_and_wrapper_with_different_patients_are_refused(tmp_path, column, export):
    options = [f"--patient-column={column}", "--ignore-other-columns", "--skip-bad-rows"]
    assert "rename" in (prepare_resources(tmp_path, export, options=options)["error"] or "")
    renamed = {"patient": 1, "notes": [{"id": 2, "text": "a"}, {"id": 3, "text": "b"}]}
    prepare_resources(tmp_path, renamed, options=["--patient-column=patient", options[1]])
    assert list_units(tmp_path) == [["a", "b"]]


def test_current_item_of_a_retracted_wrapper_is_refused(tmp_path):
    item = {"id": 1, "mrn": 7, "status": "final", "text": "a"}
    export = {"id": "page1", "mrn": "007", "status": "ok", "data": [item]}
    options = ["--status-column=status", "--note-id-column=id"]
    assert prepare_resources(tmp_path, export, options=options)["added_count"] == 1
    report = prepare_resources(tmp_path, export | {"status": "entered-in-error"})
    assert "--status-column" in (report["error"] or "")


@pytest.mark.parametrize("nightly_options", [[], STATUS_OPTIONS])
@pytest.mark.parametrize("step", [1, -1])
def test_current_object_may_omit_a_null_status(tmp_path, step, nightly_options):
    (tmp_path / "parts").mkdir()
    for index, record in enumerate([build_record(1), build_record(2, deleted="Y")][::step]):
        (tmp_path / f"parts/{index}.json").write_bytes(encode_json_lines([record]))
    assert "no column" in run_unanswered(tmp_path, "parts", None, *STATUS_OPTIONS[::2])["error"]
    assert run_unanswered(tmp_path, "parts", None, *STATUS_OPTIONS)["error"] is None
    for night in ([build_record(3)], [build_record(4), build_record(1, deleted="Y")][::step]):
        assert prepare_resources(tmp_path, *night, options=nightly_options)["error"] is None
    assert read_all_notes(tmp_path) == ["n3", "n4"]


def test_current_object_may_omit_a_null_version(tmp_path):
    records = [build_record(1), build_record(2, changed=2)]
    assert not prepare_resources(tmp_path, *records, options=["--version-column=changed"])["error"]
    prepare_resources(tmp_path, build_record(3), build_record(2, changed=1, text="old"))
    assert read_all_notes(tmp_path) == ["n1", "n2", "n3"]


@pytest.mark.parametrize("options", [[], STATUS_OPTIONS])
def test_renamed_status_field_is_not_taken_as_null(tmp_path, options):
    prepare_resources(tmp_path, build_record(1, deleted=None), options=STATUS_OPTIONS)
    night = [build_record(2), build_record(1, removed="Y")]
    report = prepare_resources(tmp_path, *night, options=[*options, "--ignore-other-columns"])
    assert "--status-column" in report["error"]
    prepare_resources(tmp_path, *night, options=["--status-column=removed", *STATUS_OPTIONS[1:]])
    assert prepare_resources(tmp_path, *night)["error"] is None
    assert read_all_notes(tmp_path) == ["n2"]


@pytest.mark.parametrize("option", ["--status-column", "--version-column"])
def test_field_that_no_object_has_is_refused(tmp_path, option):
    options = [f"{option}=misspelled", "--current-status=", "--skip-bad-rows"]
    assert option in prepare_resources(tmp_path, build_record(1), options=options)["error"]


def test_deletion_with_a_remembered_identifier_and_a_new_field_asks(tmp_path):
    first, second = ({"mrn": number, "event": number, "text": f"n{number}"} for number in (1, 2))
    prepare_resources(tmp_path, first, options=["--note-id-column=event"])
    assert prepare_resources(tmp_path, second, {"mrn": 1, "event": 1, "body": "new"})["error"]
    night = [second, {"mrn": 1, "event": 1, "deleted": "Y"}]
    assert "--status-column" in prepare_resources(tmp_path, *night)["error"]
    for options in (STATUS_OPTIONS, []):
        assert prepare_resources(tmp_path, *night, options=options)["error"] is None
        assert read_all_notes(tmp_path) == ["n2"]


def test_unnamed_columns_are_remembered_by_their_count(tmp_path):
    exports = [b",mrn,text\n0,1,a\n", b",,mrn,text\n0,0,1,a\n"]
    for content in exports:
        assert "is not known" in run_unanswered(tmp_path, "a.csv", content)["error"]
        run_prepare(tmp_path, "a.csv", content)
    for content in (b"mrn,text\n1,a\n", exports[-1]):
        assert run_unanswered(tmp_path, "a.csv", content)["error"] is None


@pytest.mark.parametrize("defect", [{"text": "c, d"}, {"author": "Lee, Ann"}, {"author": "A\nB"}])
@pytest.mark.parametrize(
    "header",
    [
        "mrn,note_id,line,author,text",
        "text,author,mrn,note_id,line",
        "note_id,text,line,author,mrn",
    ],
)
def test_malformed_last_line_truncates_no_note(tmp_path, header, defect):
    rows = [build_record(1, line=line, text=text) for line, text in enumerate("abc", 1)]
    for last_rows in (rows[2:], [rows[2] | defect, build_record(3, line=1)]):
        lines = [
            ",".join(str(row.get(name, "x")) for name in header.split(","))
            for row in rows[:2] + last_rows
        ]
        run_prepare(tmp_path, "a.csv", "\n".join([header, *lines]).encode(), "--skip-bad-rows")
    assert read_all_notes(tmp_path) == ["a\nb\nc", "n3"]


@pytest.mark.parametrize("last_row", [(1, 1, 2, "b", 1), (1, 1, 2, "b", 3), (9, 1, 2, "b", 2)])
def test_last_line_with_another_version_or_patient_truncates_no_note(tmp_path, last_row):
    header = ("mrn", "note_id", "line", "text", "changed")
    options = ["--version-column=changed", "--skip-bad-rows"]
    prepare_rows(tmp_path, (1, 1, 1, "a", 1), (1, 1, 2, "b", 1), header=header, options=options)
    rows = [(1, 1, 1, "a", 2), last_row, (2, 2, 1, "c", 1)]
    prepare_rows(tmp_path, *rows, header=header, options=options)
    assert read_all_notes(tmp_path) == ["a\nb", "c"]


@pytest.mark.parametrize(
    "pair",
    [
        (json.dumps([{"role": "user", "content": "Code?"}]), "J45"),
        ("Code?", str([{"content": "J45", "role": "assistant"}])),
        ("<p>Wheezing</p>", "J45"),
        ("Summary?", "{\\rtf1 Asthma}"),
    ],
)
def test_example_with_serialized_messages_or_markup_is_refused(tmp_path, pair):
    report = prepare_rows(tmp_path, (1, *pair), header=EXAMPLE_HEADER)
    assert "--allow-markup" in (report["error"] or "")
    assert run_unanswered(tmp_path, "a.csv", None, "--allow-markup")["added_count"] == 1
    assert run_remove(tmp_path, "--notes", tmp_path / "a.csv")["removed_count"] == 1


def test_exporter_marker_is_no_answer_of_an_example(tmp_path):
    answers = ["None", "N/A", "<answer>J45</answer>", '[{"role": "nurse"}]']
    rows = [(1, "Code?", answer) for answer in (*answers, "#REF!", "nan")]
    assert prepare_rows(tmp_path, *rows, header=EXAMPLE_HEADER)["bad_row_count"] == 2
    assert {note.completion for note in read_all_notes(tmp_path)} == set(answers)


@pytest.mark.parametrize("patient", [{"mrn": 1}, {}])
@pytest.mark.parametrize("line", [{"line": 1}, {}])
def test_retraction_may_have_an_empty_list_of_rows(tmp_path, line, patient):
    note = {"mrn": 1, "event": 1, "deleted": None, "rows": [line | {"text": "a"}]}
    prepare_resources(tmp_path, note, options=["--note-id-column=event", *STATUS_OPTIONS])
    retraction = patient | {"event": 1, "deleted": "Y", "rows": []}
    assert prepare_resources(tmp_path, retraction)["retracted_count"] == 1


def test_note_with_an_empty_list_of_lines_is_no_empty_export(tmp_path):
    note = {"mrn": 1, "event": 1, "rows": [{"line": 1, "text": "a"}]}
    prepare_resources(tmp_path, note, options=["--note-id-column=event"])
    assert prepare_resources(tmp_path, note, note | {"event": 2, "rows": []})["error"] is None
    report = run_unanswered(tmp_path, "b.jsonl", encode_json_lines([note | {"rows": []}]))
    assert "--skip-bad-rows" in (report["error"] or "")
    assert run_remove(tmp_path, "--notes", tmp_path / "b.jsonl")["removed_count"] == 1


@pytest.mark.parametrize(("versions", "step"), [((1, 2), 1), ((1, 2), -1), ((None, None), 1)])
def test_older_export_does_not_undo_a_retraction_without_an_identifier(tmp_path, versions, step):
    note = build_record(1, deleted=None, changed=versions[0])
    retraction = note | {"note_id": None, "deleted": "Y", "changed": versions[1]}
    options = [*STATUS_OPTIONS, "--version-column=changed"]
    for record in (*[note, retraction][::step], note):
        assert prepare_resources(tmp_path, record, options=options)["error"] is None
    assert read_all_notes(tmp_path) == []
    options = [] if versions[0] else ["--restore-withdrawn"]
    prepare_resources(tmp_path, note | {"changed": 3}, options=options)
    assert read_all_notes(tmp_path) == ["n1"]


def test_prefixed_identifier_does_not_erase_the_note_of_another_system(tmp_path):
    prepare_resources(tmp_path, build_record(1, note_id="R17"))
    retraction = {"mrn": None, "note_id": 17, "deleted": "Y", "text": None}
    for prefix, is_refused in (("R", True), ("R:", False)):
        options = [*STATUS_OPTIONS, f"--note-id-prefix={prefix}"]
        report = prepare_resources(tmp_path, retraction, options=options)
        assert ("--note-id-prefix" in (report["error"] or "")) == is_refused
    with pytest.raises(UncertainSourcesError, match="another --note-id-prefix"):
        run_remove(tmp_path, "--note-id=17", "--note-id-prefix=R")
    assert read_all_notes(tmp_path) == ["n1"]
    options = ["--note-id-prefix=R", "--trust-note-ids"]
    prepare_resources(tmp_path, build_record(1, note_id=17, text="new"), options=options)
    assert read_all_notes(tmp_path) == ["new"]


@pytest.mark.xfail(strict=True, reason="a response's own status, such as ok, is undeclared too")
def test_undeclared_status_of_a_wrapper_is_asked_about(tmp_path):
    export = {"status": "deleted", "notes": [build_record(1, status="final")]}
    assert prepare_resources(tmp_path, export, options=["--status-column=status"])["error"]


@pytest.mark.parametrize(
    "content",
    [
        b"mrn,note_id,text\n1,1,No evidence",
        b"mrn,note_id,prompt,completion\n1,1,Code?,J45.9",
        b"mrn,note_id,line,text\n1,1,1,Seen\n1,1,2,No evidence",
        b"note_id,text,mrn\n1,Seen,1234",
    ],
)
def test_truncated_csv_file_changes_no_stored_note(tmp_path, content):
    for _ in range(2):
        assert run_unanswered(tmp_path, "a.csv", content)["error"] is None
    assert "line break" in (run_unanswered(tmp_path, "a.csv", content[:-2])["error"] or "")
    report = run_unanswered(tmp_path, "a.csv", content[:-2] + b"\r\n")
    assert report["amended_count"] + report["moved_count"] == 1


@pytest.mark.parametrize("row", [b"1,1,Other", b'1,1,"No"', b"2,1,No evidence"])
def test_complete_last_row_needs_no_line_break(tmp_path, row):
    prepare_rows(tmp_path, (1, 1, "No evidence"))
    report = run_unanswered(tmp_path, "a.csv", b"mrn,note_id,text\n" + row)
    assert report["amended_count"] + report["moved_count"] == 1


@pytest.mark.xfail(strict=True, reason="a complete CSV file may lack its last line break too")
def test_truncated_csv_file_stores_no_partial_new_note(tmp_path):
    assert run_unanswered(tmp_path, "a.csv", b"mrn,note_id,text\n1,1,No evi")["error"]
