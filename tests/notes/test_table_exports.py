"""Nested and sparse JSON, and irregular CSV, are read correctly or refused with a remedy."""

import json

import pyarrow.parquet
import pytest

from parallax_walk.notes.changes import ImportRefusedError
from tests.notes.note_files import (
    encode_json_lines,
    list_units,
    read_all_notes,
    read_units,
    run_data_command,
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
    options = ["--status-column=status", "--note-id-column=id", "--current-status=ok"]
    assert prepare_resources(tmp_path, export, options=options)["added_count"] == 1
    report = prepare_resources(tmp_path, export | {"status": "entered-in-error"})
    assert "--status-column" in (report["error"] or "")


@pytest.mark.parametrize("nightly_options", [[], STATUS_OPTIONS])
@pytest.mark.parametrize("step", [1, -1])
def test_current_object_may_omit_a_null_status(tmp_path, step, nightly_options):
    (tmp_path / "parts").mkdir()
    for index, record in enumerate([build_record(1), build_record(2, deleted="Y")][::step]):
        (tmp_path / f"parts/{index}.json").write_bytes(encode_json_lines([record]))
    assert "omitted" in run_unanswered(tmp_path, "parts", None, *STATUS_OPTIONS[::2])["error"]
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
    options = ["--status-column=removed", "--replace-answers"]
    prepare_resources(tmp_path, *night, options=options)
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
        assert "column" in run_unanswered(tmp_path, "a.csv", content)["error"]
        run_prepare(tmp_path, "a.csv", content, "--replace-answers")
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
    for last_rows in (rows[2:], [rows[2] | defect, build_record(7, line=1)]):
        lines = [
            ",".join(str(row.get(name, "x")) for name in header.split(","))
            for row in rows[:2] + last_rows
        ]
        run_prepare(tmp_path, "a.csv", "\n".join([header, *lines]).encode(), "--skip-bad-rows")
    assert read_all_notes(tmp_path) == ["a\nb\nc", "n7"]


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
    assert "no valid note" in (report["error"] or "")
    assert run_remove(tmp_path, "--notes", tmp_path / "b.jsonl")["removed_count"] == 1


@pytest.mark.parametrize(("versions", "step"), [((1, 2), 1), ((1, 2), -1), ((None, None), 1)])
def test_older_export_does_not_undo_a_retraction_without_an_identifier(tmp_path, versions, step):
    note = {"mrn": 1, "text": "n1", "deleted": None, "changed": versions[0]}
    retraction = note | {"deleted": "Y", "changed": versions[1]}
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
    with pytest.raises(ImportRefusedError, match="another --note-id-prefix"):
        run_remove(tmp_path, "--note-id=17", "--note-id-prefix=R")
    assert read_all_notes(tmp_path) == ["n1"]
    record, options = build_record(1, note_id=17, text="new"), ["--note-id-prefix=R"]
    assert "--note-id-prefix" in prepare_resources(tmp_path, record, options=options)["error"]
    assert read_all_notes(tmp_path) == ["n1"]


def test_undeclared_status_of_a_wrapper_is_asked_about(tmp_path):
    export = {"status": "deleted", "notes": [build_record(1, status="final")]}
    error = prepare_resources(tmp_path, export, options=["--status-column=status"])["error"]
    assert "enclosing object" in error and "--retracted-status" in error
    assert read_all_notes(tmp_path) == []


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
        assert run_unanswered(tmp_path, "a.csv", content + b"\n")["error"] is None
    assert "line break" in (run_unanswered(tmp_path, "a.csv", content[:-2])["error"] or "")
    report = run_unanswered(tmp_path, "a.csv", content[:-2] + b"\r\n")
    assert report["amended_count"] + report["moved_count"] == 1


@pytest.mark.parametrize("row", [b"1,1,Other", b'1,1,"No"', b"2,1,No evidence"])
def test_missing_final_line_break_is_declared_once(tmp_path, row):
    prepare_rows(tmp_path, (1, 1, "No evidence"))
    report = run_unanswered(tmp_path, "a.csv", b"mrn,note_id,text\n" + row)
    assert "--replace-answers" in report["error"]
    report = run_unanswered(tmp_path, "a.csv", None, "--replace-answers")
    assert report["amended_count"] + report["moved_count"] == 1
    assert run_unanswered(tmp_path, "a.csv", None)["error"] is None


def test_truncated_csv_file_stores_no_partial_new_note(tmp_path):
    prepare_rows(tmp_path, (2, 2, "a"))
    report = run_unanswered(tmp_path, "a.csv", b"mrn,note_id,text\n1,1,No evi", "--skip-bad-rows")
    assert "truncated" in report["error"]
    assert read_all_notes(tmp_path) == ["a"]


@pytest.mark.parametrize("options", [[], ["--deleted-notes=erase"], ["--deleted-notes=keep"]])
@pytest.mark.parametrize("versions", [(1, 2), ("", "")])
@pytest.mark.parametrize(("stored_count", "index"), [(0, 0), (0, 1), (0, 2), (1, 1), (2, 0)])
def test_retraction_without_the_identifier_of_its_source_is_refused(
    tmp_path, stored_count, index, versions, options
):
    header = ("mrn", "deleted", "note_id", "text", "changed")
    options = [*STATUS_OPTIONS, "--version-column=changed", *options]
    rows = [(1, "", note_id, "a", versions[0]) for note_id in (1, 2)]
    prepare_rows(tmp_path, *rows[:stored_count], header=header, options=options)
    for note_id, expected_count in (("", stored_count), (1, 1)):
        night = rows[stored_count:]
        night.insert(index, (1, "Y", note_id, "a", versions[1]))
        error = prepare_rows(tmp_path, *night, header=header, options=options)["error"]
        assert error is None if note_id else "note identifier is missing" in error
        assert read_all_notes(tmp_path) == ["a"] * expected_count


@pytest.mark.parametrize("note_count", [1, 2])
def test_export_without_its_status_field_asks_before_it_retracts(tmp_path, note_count):
    options = ["--status-column=active", "--current-status=Y", "--retracted-status="]
    records = [build_record(number, active="Y") for number in range(3)]
    prepare_resources(tmp_path, *records, options=options)
    assert prepare_resources(tmp_path, build_record(2), records[0])["retracted_count"] == 1
    night = [build_record(number) for number in range(note_count)]
    for options in ([], ["--deleted-notes=erase"]):
        error = prepare_resources(tmp_path, *night, options=options)["error"]
        assert "--allow-omitted-status" in (error or "")
    report = prepare_resources(tmp_path, *night, options=["--allow-omitted-status"])
    assert report["retracted_count"] == note_count
    report = prepare_resources(tmp_path, build_record(7), options=["--source=other"])
    assert report["added_count"] == 1


@pytest.mark.parametrize("status", [{"removed": "Y"}, {"deleted": {"flag": "Y"}}])
def test_older_file_does_not_hide_a_renamed_status_field(tmp_path, status):
    (tmp_path / "parts").mkdir()
    for index, fields in enumerate([{"deleted": None}, status]):
        records = [build_record(number, **fields) for number in (1, 2)]
        (tmp_path / f"parts/{index}.jsonl").write_bytes(encode_json_lines(records))
        error = run_prepare(tmp_path, "parts", None, *STATUS_OPTIONS)["error"]
        assert ("--status-column" in (error or "")) == bool(index)


@pytest.mark.parametrize(
    "content",
    [
        b"mrn,deleted,text,note_id\n1,,New visit,12",
        b"mrn,deleted,text,note_id\n1,Y,,12",
        b'mrn,deleted,note_id,text\n1,,12,"Says "',
    ],
)
def test_truncated_identifier_or_escaped_quote_changes_no_note(tmp_path, content):
    prepare_rows(tmp_path, (1, 12, 'Says "no pain"'))
    report = run_unanswered(tmp_path, "a.csv", content, *STATUS_OPTIONS)
    assert "line break" in (report["error"] or "")
    assert run_unanswered(tmp_path, "a.csv", content + b"\n", *STATUS_OPTIONS)["error"] is None


@pytest.mark.parametrize(
    "contents",
    [
        ("mrn,note_id,text\n1,1,Seen.", "mrn,note_id,text\n1,1,Seen. Addendum."),
        ("note_id,text,mrn\n1,a,100\n2,b,100", "note_id,text,mrn\n1,a,987\n2,b,987"),
    ],
)
def test_source_may_never_have_a_final_line_break(tmp_path, contents):
    (tmp_path / "parts").mkdir()
    for index, content in enumerate(contents):
        (tmp_path / f"parts/{index}.csv").write_text(content)
        for _ in range(2):
            assert run_unanswered(tmp_path, "parts", None, "--order=file-name")["error"] is None


def test_name_nan_is_an_answer_of_an_example(tmp_path):
    assert prepare_rows(tmp_path, (1, "Carer?", "Nan"), header=EXAMPLE_HEADER)["error"] is None


def test_remembered_trust_does_not_confirm_a_prefix_collision(tmp_path):
    prepare_resources(tmp_path, {"note_id": "R17", "text": "a"})
    options = ["--note-id-prefix=R", "--trust-note-ids"]
    prepare_resources(tmp_path, {"note_id": 1, "text": "b"}, options=options)
    for nightly_options in (options[:1], options):
        report = prepare_resources(tmp_path, {"note_id": 17, "text": "c"}, options=nightly_options)
        assert "another --note-id-prefix" in (report["error"] or "")


def test_draft_item_of_a_retracted_wrapper_is_refused(tmp_path):
    options = ["--status-column=status", "--draft-status=draft", "--current-status=ok"]
    prepare_resources(tmp_path, build_record(1, status="final"), options=options)
    for status in ("ok", "draft", "entered-in-error"):
        export = {"status": status, "notes": [build_record(1, status="draft")]}
        assert bool(prepare_resources(tmp_path, export)["error"]) == (status == "entered-in-error")


@pytest.mark.parametrize("value", ["Y", "yes"])
@pytest.mark.parametrize("status", [None, "Y"])
def test_status_field_renamed_within_one_file_is_asked_about(tmp_path, status, value):
    records = [build_record(1, deleted=status), build_record(2, removed=value), build_record(3)]
    error = run_prepare(tmp_path, "a.jsonl", encode_json_lines(records), *STATUS_OPTIONS)["error"]
    assert "line 2, field 4" in error and "--status-column" in error
    assert read_all_notes(tmp_path) == []


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("status", ["", "N"])
def test_status_field_renamed_beside_a_current_status_is_asked_about(tmp_path, status, step):
    options = [*STATUS_OPTIONS, "--current-status=N"]
    records = [build_record(1, deleted=status), build_record(2, removed="Y")]
    report = run_prepare(tmp_path, "a.jsonl", encode_json_lines(records[::step]), *options)
    assert "--status-column" in (report["error"] or "")
    records[1]["deleted"] = None
    assert run_prepare(tmp_path, "a.jsonl", encode_json_lines(records), *options)["error"] is None


def test_known_flag_is_not_taken_for_a_renamed_status(tmp_path):
    first = [build_record(1, signed="Y", deleted=None), build_record(2, signed="Y", ward="a")]
    options = [*STATUS_OPTIONS, "--ignore-column=ward", "--ignore-column=room"]
    for records in (first, [build_record(3, signed="Y", room=1), build_record(1, deleted="Y")]):
        report = run_prepare(tmp_path, "a.jsonl", encode_json_lines(records), *options)
        assert report["error"] is None


def test_status_field_that_holds_an_object_is_not_null(tmp_path):
    records = [build_record(1, deleted={"flag": "Y"}), build_record(2, deleted=None)]
    report = run_prepare(tmp_path, "a.jsonl", encode_json_lines(records), *STATUS_OPTIONS)
    assert "--status-column" in (report["error"] or "")
    run_prepare(tmp_path, "a.jsonl", None, "--status-column=deleted.flag", *STATUS_OPTIONS[1:])
    assert read_all_notes(tmp_path) == ["n2"]


def test_older_single_note_file_does_not_hide_a_lost_status_field(tmp_path):
    (tmp_path / "parts").mkdir()
    options = ["--status-column=active", "--current-status=Y", "--retracted-status="]
    for index, fields in enumerate([{"active": "Y"}, {}]):
        (tmp_path / f"parts/{index}.json").write_text(json.dumps(build_record(1, **fields)))
        error = run_unanswered(tmp_path, "parts", None, *options)["error"]
        assert ("--allow-omitted-status" in (error or "")) == bool(index)
    assert read_all_notes(tmp_path) == ["n1"]


def test_sparse_json_is_accepted_beside_a_file_of_deletions(tmp_path):
    (tmp_path / "parts").mkdir()
    records = [build_record(1, ward="a"), build_record(2, ward="a")]
    (tmp_path / "parts/1.jsonl").write_bytes(encode_json_lines(records))
    (tmp_path / "parts/2.jsonl").write_text(json.dumps({"mrn": 1, "note_id": 1, "deleted": "Y"}))
    assert "--ignore-column" in run_prepare(tmp_path, "parts", None, *STATUS_OPTIONS)["error"]
    for options in ([*STATUS_OPTIONS, "--ignore-column=ward"], []):
        assert run_unanswered(tmp_path, "parts", None, *options)["error"] is None
    assert read_all_notes(tmp_path) == ["n2"]


@pytest.mark.parametrize("other_field_count", [0, 6])
@pytest.mark.parametrize(
    ("option", "fields"),
    [
        ("--text-column=redacted", {"redacted": "n1"}),
        ("--messages-column=chat", {"chat": [{"role": "assistant", "content": "a"}]}),
        ("--patient-column=mrn", {"patient_id": 7}),
        ("--note-id-column=note_id", {"document_id": 1}),
    ],
)
def test_ignored_field_does_not_replace_a_named_one(tmp_path, option, fields, other_field_count):
    first = build_record(1, **fields) | {f"other{index}": 1 for index in range(other_field_count)}
    report = prepare_resources(tmp_path, first, options=[option, "--ignore-other-columns"])
    assert report["added_count"] == 1
    second = build_record(2, **fields)
    del second[option.partition("=")[2]]
    report = prepare_resources(tmp_path, first, second)
    assert (report["bad_row_count"], len(read_all_notes(tmp_path))) == (1, 1)
    assert bool(report["error"]) == option.startswith(("--patient", "--note-id"))


def test_ignored_column_replaces_a_named_one_after_an_answer(tmp_path):
    run_prepare(tmp_path, "a.csv", b"mrn,text,redacted\n1,raw,a\n", "--text-column=redacted")
    assert "--text-column" in (run_unanswered(tmp_path, "a.csv", b"mrn,text\n2,b\n")["error"] or "")
    for options in (["--text-column=text", "--replace-answers"], []):
        assert run_unanswered(tmp_path, "a.csv", None, *options)["error"] is None
    assert read_all_notes(tmp_path) == ["a", "b"]


def test_retraction_may_omit_a_named_text_beside_an_ignored_one(tmp_path):
    options = ["--text-column=redacted", *STATUS_OPTIONS]
    prepare_resources(tmp_path, build_record(1, redacted="a", deleted=None), options=options)
    assert prepare_resources(tmp_path, build_record(1, deleted="Y"))["retracted_count"] == 1


@pytest.mark.parametrize("row", [("1E+11", 1, "a"), (1, "2E+15", "a")])
def test_identifier_that_is_rounded_to_one_digit_is_refused(tmp_path, row):
    assert "rounded" in (prepare_rows(tmp_path, row)["error"] or "")


def test_sparse_json_evicts_no_answer_of_another_source(tmp_path):
    options = ["--text-column=redacted", "--status-column=state", "--retracted-status=amended"]
    header = b"mrn,note_id,state,text,redacted\n"
    run_prepare(tmp_path, "a.csv", header + b"99,99,final,raw,a\n", *options)
    records = [build_record(number, **{f"other{number}": 1}) for number in range(9)]
    report = run_prepare(tmp_path, "b.jsonl", encode_json_lines(records), "--note-id-prefix=b:")
    assert report["added_count"] == 9
    report = run_unanswered(tmp_path, "a.csv", header + b"99,99,amended,raw,a\n")
    assert report["retracted_count"] == 1


def test_example_with_text_parts_keeps_its_split_in_a_replaced_directory(tmp_path):
    splits = []
    # Release 0.4.0 read the parts like the string.
    parts = [{"type": "text", "text": text} for text in "ab"]
    for output, content in (("old", "ab"), ("out", parts)):
        prompt = {"role": "user", "content": content}
        records = [
            {"messages": [prompt, {"role": "assistant", "content": f"n{number}"}]}
            for number in range(200)
        ]
        report = run_unanswered(tmp_path, "a.jsonl", encode_json_lines(records), output=output)
        assert report["added_count"] == 200
        splits.append(
            {
                split: {note.messages[-1].content for unit in units for note in unit}
                for split, units in read_units(tmp_path, output).items()
            }
        )
    assert splits[0] == splits[1]


@pytest.mark.parametrize("patient", [{}, {"mrn": 1}])
def test_removed_example_with_text_parts_is_erased_in_an_earlier_backup(tmp_path, patient):
    parts = [{"type": "text", "text": text} for text in "ab"]
    for output, content in (("old", "ab"), ("out", parts)):
        record = patient | {"messages": [{"role": "assistant", "content": content}]}
        run_unanswered(tmp_path, "a.jsonl", encode_json_lines([record]), output=output)
    assert run_remove(tmp_path, "--notes", tmp_path / "a.jsonl")["removed_count"] == 1
    (tmp_path / "out").rename(tmp_path / "new")
    (tmp_path / "old").rename(tmp_path / "out")
    run_data_command("erase", tmp_path / "out")
    assert read_all_notes(tmp_path) == []
    for options, key in ((["--restore-withdrawn"], "added_count"), ([], "duplicate_count")):
        assert run_unanswered(tmp_path, "a.jsonl", None, *options, output="new")[key] == 1


def test_patient_column_with_another_default_name_asks_once(tmp_path):
    prepare_rows(tmp_path, (1, 1, "a"))
    report = run_unanswered(tmp_path, "a.csv", b"patient_id,note_id,text\n7,2,b\n")
    assert "--patient-column" in (report["error"] or "")
    for options in (["--patient-column=patient_id", "--replace-answers"], []):
        assert run_unanswered(tmp_path, "a.csv", None, *options)["error"] is None
    assert "--patient-column" in prepare_rows(tmp_path, (1, 3, "c"))["error"]


@pytest.mark.parametrize(("number", "form"), [(12345670, "1.234567E7"), (10**8, "1.0E8")])
def test_record_number_in_java_notation_stays_withdrawn(tmp_path, number, form):
    prepare_rows(tmp_path, (number, 1, "a"))
    run_remove(tmp_path, f"--patient={number}")
    assert prepare_rows(tmp_path, (form, 2, "b"))["withdrawn_count"] == 1


@pytest.mark.parametrize(
    "fields", [{"label": ""}, {"chat_template_kwargs": {"thinking": False, "effort": None}}]
)
def test_blank_label_or_partly_null_template_options_are_refused(tmp_path, fields):
    record = {"mrn": 1, "prompt": "Code?", "completion": "J45"} | fields
    assert prepare_resources(tmp_path, record, options=["--ignore-other-columns"])["error"]
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist([record]), tmp_path / "b.parquet")
    assert next(iter(fields)) in (run_prepare(tmp_path, "b.parquet", None)["error"] or "")


def test_table_that_loses_its_default_identifier_column_asks(tmp_path):
    prepare_rows(tmp_path, (1, 1, "a"))
    report = prepare_rows(tmp_path, (1, "amended"), header=("mrn", "text"))
    assert report["error"] or read_all_notes(tmp_path) == ["amended"]


@pytest.mark.parametrize("step", [1, -1])
def test_optional_flag_of_a_sparse_export_is_not_a_status(tmp_path, step):
    records = [build_record(1, deleted="Y"), build_record(2, cosigned="Y"), build_record(3)]
    report = run_prepare(tmp_path, "a.jsonl", encode_json_lines(records[::step]), *STATUS_OPTIONS)
    assert "--ignore-column" in report["error"]
    for options in ([*STATUS_OPTIONS, "--ignore-column=cosigned"], []):
        assert run_unanswered(tmp_path, "a.jsonl", None, *options)["error"] is None
    assert sorted(read_all_notes(tmp_path)) == ["n2", "n3"]


@pytest.mark.parametrize("options", [[], ["--ignore-other-columns"], ["--text-column=text"]])
@pytest.mark.parametrize("content", [b"patient_id,note_id,text\n2,2,b\n", b"mrn,text\n2,b\n"])
def test_similar_sources_alternate_under_their_names(tmp_path, content, options):
    first = b"mrn,note_id,text\n1,1,a%d\n"
    run_unanswered(tmp_path, "a.csv", first % 0, *options)
    for extra_options in ([], ["--skip-bad-rows"]):
        report = run_unanswered(tmp_path, "b.csv", content, *options, *extra_options)
        assert "--source NAME" in report["error"]
    for number in (1, 2):
        for name, data in (("lab", content), ("table", first % number)):
            assert not run_unanswered(tmp_path, "a.csv", data, f"--source={name}", *options)[
                "error"
            ]
            assert "one of lab, table" in run_unanswered(tmp_path, "a.csv", data)["error"]
        assert read_all_notes(tmp_path) == [f"a{number}", "b"]


@pytest.mark.parametrize(
    "record", [{"patient_id": 7, "document_id": 2, "text": "b"}, {"mrn": 1, "text": "amended"}]
)
def test_other_changes_of_default_columns_ask(tmp_path, record):
    run_unanswered(tmp_path, "a.jsonl", encode_json_lines([build_record(1)]))
    assert "--source" in run_unanswered(tmp_path, "a.jsonl", encode_json_lines([record]))["error"]
    assert read_all_notes(tmp_path) == ["n1"]


def test_patient_column_that_takes_the_name_of_another_source_asks(tmp_path):
    prepare_rows(tmp_path, (1, 1, "a"))
    run_unanswered(tmp_path, "b.csv", b"patient_id,document_id,text\n2,2,b\n", "--source=b")
    for options, remedy in (([], "--source"), (["--source=table"], "--patient-column")):
        report = run_unanswered(tmp_path, "a.csv", b"patient_id,note_id,text\n7,3,c\n", *options)
        assert remedy in report["error"]
    assert read_all_notes(tmp_path) == ["a", "b"]


@pytest.mark.parametrize("has_second_source", [False, True])
def test_lost_identifier_column_asks_despite_a_new_column_or_source(tmp_path, has_second_source):
    run_prepare(tmp_path, "a.csv", b"mrn,note_id,text\n1,1,a\n")
    content = b"mrn,ward,text\n1,x,amended\n"
    if has_second_source:
        run_prepare(tmp_path, "b.csv", b"mrn,text\n2,b\n", "--source=b")
        content = b"mrn,text\n1,amended\n"
    report = run_prepare(tmp_path, "a.csv", content)
    assert ("--source" if has_second_source else "--note-id-column") in report["error"]
    assert read_all_notes(tmp_path) == ["a", "b"][: 1 + has_second_source]


def test_json_file_with_two_patient_names_has_a_remedy(tmp_path):
    records = [build_record(1), {"patient_id": 2, "note_id": 2, "text": "n2"}]
    run_unanswered(tmp_path, "a.jsonl", encode_json_lines(records[:1]))
    report = run_unanswered(tmp_path, "a.jsonl", encode_json_lines(records))
    assert "--source NAME" in report["error"]
    content = encode_json_lines(records[1:])
    assert not run_unanswered(tmp_path, "b.jsonl", content, "--source=b")["error"]
    assert sorted(read_all_notes(tmp_path)) == ["n1", "n2"]


@pytest.mark.parametrize("fields", [{"mrn": 1}, {"Patient_ID": 1}, {"patient": {"id": 1}}])
def test_object_with_only_an_identifier_does_not_rename_the_patient_column(tmp_path, fields):
    record = fields | {"note_id": 1, "text": "a"}
    for records in ([record], [record, {"note_id": 2}], [{"note_id": 2}, record]):
        assert run_unanswered(tmp_path, "a.jsonl", encode_json_lines(records))["error"] is None
        assert read_all_notes(tmp_path) == ["a"]


def test_renamed_status_that_first_holds_a_current_value_is_asked_about(tmp_path):
    options, errors = [*STATUS_OPTIONS, "--current-status=N"], []
    for fields in ({"deleted": "N"}, {"removed": "N"}, {"removed": "Y"}):
        content = encode_json_lines([build_record(1, deleted="N"), build_record(2, **fields)])
        errors.append(run_prepare(tmp_path, "a.jsonl", content, *options)["error"])
    assert errors[0] is None and all("--status-column" in error for error in errors[1:])


def test_patient_column_change_asks_after_an_object_with_only_an_identifier(tmp_path):
    records = [{"patient_id": 2, "note_id": 2, "text": "n2"}, {"note_id": 3}]
    run_unanswered(tmp_path, "a.jsonl", encode_json_lines(records))
    assert "--patient-column" in prepare_resources(tmp_path, build_record(902))["error"]
    assert read_all_notes(tmp_path) == ["n2"]


def test_deletions_without_a_patient_field_cause_no_question_about_the_patient(tmp_path):
    notes = encode_json_lines([{"patient_id": 2, "note_id": 2, "text": "n2"}])
    run_unanswered(tmp_path, "a.jsonl", notes)
    deletions = encode_json_lines([{"note_id": 2, "text": "n2", "deleted": "Y"}])
    run_unanswered(
        tmp_path, "b.jsonl", deletions, "--status-column=deleted", "--retracted-status=Y"
    )
    assert "--current-status" in run_unanswered(tmp_path, "a.jsonl", notes)["error"]
    for options in (["--current-status="], []):
        assert run_unanswered(tmp_path, "a.jsonl", notes, *options)["error"] is None
    assert read_all_notes(tmp_path) == []
