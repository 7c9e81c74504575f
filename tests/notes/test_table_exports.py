"""Nested and sparse JSON, and irregular CSV, are read correctly or refused with a remedy."""

import contextlib
import json
import sqlite3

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
KEEP_COPIES = ["--retract-any-copy"]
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
    with pytest.raises(ImportRefusedError, match="another --note-id-prefix"):
        run_remove(tmp_path, "--note-id=17", "--note-id-prefix=R")
    assert read_all_notes(tmp_path) == ["n1"]
    options = ["--note-id-prefix=R", "--allow-prefix-change"]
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


def prepare_status_rows(tmp_path, *rows, options=()):
    """Each row is (note_id, text, version). One with an empty note_id is a retraction."""
    return prepare_rows(
        tmp_path,
        *((1, "" if row[0] else "Y", *row) for row in rows),
        header=("mrn", "deleted", "note_id", "text", "changed"),
        options=[*STATUS_OPTIONS, "--version-column=changed", *options],
    )


@pytest.mark.parametrize("retraction_count", [1, 2])
@pytest.mark.parametrize("versions", [(1, 2), ("", "")])
def test_repeated_text_retraction_erases_no_further_note(tmp_path, versions, retraction_count):
    rows = [(number, "a", versions[0]) for number in (1, 2, 3)]
    rows += [("", "a", versions[1])] * retraction_count
    for options in (KEEP_COPIES, [], []):
        assert prepare_status_rows(tmp_path, *rows, options=options)["error"] is None
        assert read_all_notes(tmp_path) == ["a"] * (3 - retraction_count)


def test_text_retraction_excludes_only_one_earlier_note(tmp_path):
    rows = [(number, "a", number) for number in (1, 2, 3)]
    for options in (KEEP_COPIES, []):
        prepare_status_rows(tmp_path, ("", "a", 9))
        assert prepare_status_rows(tmp_path, *rows, options=options)["error"] is None
        assert read_all_notes(tmp_path) == ["a", "a"]


def test_repeated_text_retraction_without_a_version_asks_about_another_note(tmp_path):
    retraction = ("", "a", "")
    prepare_status_rows(tmp_path, (1, "a", ""), retraction, (2, "a", ""))
    assert "--deleted-notes" in (prepare_status_rows(tmp_path, retraction)["error"] or "")
    for answer, expected in (("keep", ["a"]), ("erase", [])):
        report = prepare_status_rows(tmp_path, retraction, options=[f"--deleted-notes={answer}"])
        assert (report["error"], read_all_notes(tmp_path)) == (None, expected)


def test_correction_follows_a_text_retraction(tmp_path):
    for note_id, text in ((1, "wrong"), ("", "wrong"), (1, "right"), (1, "wrong")):
        if text == "right":
            answer_deletion_once(tmp_path, "keep", [(note_id, text, "")])
        assert prepare_status_rows(tmp_path, (note_id, text, ""))["error"] is None
    assert read_all_notes(tmp_path) == ["right"]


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
    report = prepare_resources(tmp_path, build_record(7), options=["--status-column="])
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
def test_other_rows_confirm_an_unterminated_row(tmp_path, contents):
    (tmp_path / "parts").mkdir()
    for index, content in enumerate(contents):
        (tmp_path / f"parts/{index}.csv").write_text(content)
        for _ in range(2):
            assert run_unanswered(tmp_path, "parts", None)["error"] is None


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
    options = ["--status-column=status", "--draft-status=draft"]
    prepare_resources(tmp_path, build_record(1, status="final"), options=options)
    for status in ("ok", "draft", "entered-in-error"):
        export = {"status": status, "notes": [build_record(1, status="draft")]}
        assert bool(prepare_resources(tmp_path, export)["error"]) == (status == "entered-in-error")


def test_later_text_retraction_erases_a_further_note(tmp_path):
    prepare_status_rows(tmp_path, (1, "a", 1), (2, "a", 1))
    prepare_status_rows(tmp_path, ("", "a", 2), options=KEEP_COPIES)
    for version, expected in ((2, ["a"]), (3, [])):
        assert prepare_status_rows(tmp_path, ("", "a", version))["error"] is None
        assert read_all_notes(tmp_path) == expected


@pytest.mark.parametrize(
    "value",
    [
        "Y",
        pytest.param(
            "yes",
            marks=pytest.mark.xfail(
                strict=True, reason="objects with a null status may have an optional field"
            ),
        ),
    ],
)
def test_status_field_renamed_within_one_file_is_asked_about(tmp_path, value):
    records = [build_record(1, deleted=None), build_record(2, removed=value)]
    assert run_prepare(tmp_path, "a.jsonl", encode_json_lines(records), *STATUS_OPTIONS)["error"]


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
    for records in (first, [build_record(3, signed="Y", room=1), build_record(1, deleted="Y")]):
        report = run_prepare(tmp_path, "a.jsonl", encode_json_lines(records), *STATUS_OPTIONS)
        assert report["error"] is None


def test_status_field_that_holds_an_object_is_not_null(tmp_path):
    records = [build_record(1, deleted={"flag": "Y"}), build_record(2, deleted=None)]
    report = run_prepare(tmp_path, "a.jsonl", encode_json_lines(records), *STATUS_OPTIONS)
    assert "--status-column" in (report["error"] or "")
    run_prepare(tmp_path, "a.jsonl", None, "--status-column=deleted.flag", *STATUS_OPTIONS[1:])
    assert read_all_notes(tmp_path) == ["n2"]


def downgrade_text_retraction(tmp_path):
    """Leave what format version 3 stored for a retraction of a text at version 2."""
    with contextlib.closing(sqlite3.connect(tmp_path / "out/notes.sqlite")) as database, database:
        database.execute("DELETE FROM retractions WHERE length(digest) != 32")
        database.execute("UPDATE retractions SET version = 2.0")


def test_text_retraction_of_format_version_3_erases_no_further_note(tmp_path):
    rows = [(1, "a", 1), (2, "a", 1), ("", "a", 2)]
    prepare_status_rows(tmp_path, *rows, options=KEEP_COPIES)
    downgrade_text_retraction(tmp_path)
    for _ in range(2):
        assert prepare_status_rows(tmp_path, *rows)["error"] is None
        assert read_all_notes(tmp_path) == ["a"]


def prepare_status_files(tmp_path, *files, options=()):
    """Import one directory. Each file is a list of rows, as in `prepare_status_rows`."""
    (tmp_path / "parts").mkdir(exist_ok=True)
    for index, rows in enumerate(files):
        lines = [f"1,{'' if row[0] else 'Y'},{','.join(map(str, row))}\n" for row in rows]
        content = "mrn,deleted,note_id,text,changed\n" + "".join(lines)
        (tmp_path / f"parts/{index}.csv").write_text(content)
    options = [*STATUS_OPTIONS, "--version-column=changed", *options]
    return run_unanswered(tmp_path, "parts", None, *options)["error"] or ""


def answer_deletion_once(tmp_path, answer, *files, options=()):
    assert "--deleted-notes" in prepare_status_files(tmp_path, *files)
    assert not prepare_status_files(
        tmp_path, *files, options=[f"--deleted-notes={answer}", *options]
    )
    assert not prepare_status_files(tmp_path, *files)


def test_repeated_directory_restores_no_earlier_text_of_a_retracted_note(tmp_path):
    files = [[(1, "original", "")], [(1, "amended", "")], [("", "amended", "")]]
    assert not prepare_status_files(tmp_path, *files)
    answer_deletion_once(tmp_path, "erase", *files)
    assert read_all_notes(tmp_path) == []
    answer_deletion_once(tmp_path, "keep", *files, [(1, "corrected", "")])
    assert read_all_notes(tmp_path) == ["corrected"]


@pytest.mark.parametrize(("answer", "expected"), [("keep", ["a"]), ("erase", [])])
@pytest.mark.parametrize(
    ("stored_rows", "files"),
    [
        ([(1, "a", ""), ("", "a", "")], [[(2, "a", ""), ("", "a", "")]]),
        ([(1, "a", ""), ("", "a", ""), (2, "a", "")], [[(2, "a", ""), ("", "a", "")]]),
        ([(1, "a", 1), (2, "a", 2)], [[("", "a", 5)], [("", "a", 5)]]),
    ],
)
def test_second_text_retraction_asks_once(tmp_path, stored_rows, files, answer, expected):
    prepare_status_rows(tmp_path, *stored_rows)
    answer_deletion_once(tmp_path, answer, *files, options=KEEP_COPIES if len(files) > 1 else [])
    assert read_all_notes(tmp_path) == expected


@pytest.mark.parametrize(("answer", "expected"), [("keep", ["a"]), ("erase", [])])
def test_second_text_retraction_in_descending_order_asks(tmp_path, answer, expected):
    rows = [("", "a", 4), (2, "a", 3), ("", "a", 2), (1, "a", 1)]
    assert "--deleted-notes" in prepare_status_files(tmp_path, rows)
    assert not prepare_status_files(
        tmp_path, rows, options=[f"--deleted-notes={answer}", *KEEP_COPIES]
    )
    assert read_all_notes(tmp_path) == expected


@pytest.mark.parametrize("retraction_count", [0, 1])
@pytest.mark.parametrize("is_version_3", [False, True])
@pytest.mark.parametrize(
    ("note_ids", "answer", "expected"),
    [([2], None, "ab"), ([1, 2], None, "ab"), ([1], "keep", "ab"), ([1], "erase", "b")],
)
def test_replaced_directory_keeps_either_note_after_a_text_retraction(
    tmp_path, note_ids, answer, expected, is_version_3, retraction_count
):
    prepare_status_rows(tmp_path, ("", "a", 2), (1, "a", 1), (2, "a", 1), options=KEEP_COPIES)
    if is_version_3:
        downgrade_text_retraction(tmp_path)
    (tmp_path / "out").rename(tmp_path / "old")
    rows = [(note_id, "a", 1) for note_id in note_ids] + [(3, "b", 1)]
    rows += [("", "a", 2)] * retraction_count
    # Format version 3 does not show whether its retraction matched any note.
    if answer or (is_version_3 and note_ids == [2]):
        answer_deletion_once(tmp_path, answer or "keep", rows)
    for _ in range(2):
        assert not prepare_status_files(tmp_path, rows)
        assert sorted(read_all_notes(tmp_path)) == list(expected)


@pytest.mark.parametrize("options", [[], ["--deleted-notes=erase", "--double-entries=keep"]])
@pytest.mark.parametrize(
    ("versions", "index"), [((1, 2), 0), ((1, 2), 1), ((1, 2), 2), (("", ""), 2)]
)
def test_text_retraction_that_matches_two_notes_is_refused(tmp_path, versions, index, options):
    rows = [(1, "a", versions[0]), (2, "a", versions[0])]
    rows.insert(index, ("", "a", versions[1]))
    assert "--retract-any-copy" in prepare_status_files(tmp_path, rows, options=options)


@pytest.mark.parametrize("versions", [(1, 2), ("", "")])
def test_text_retractions_of_all_their_matches_do_not_ask(tmp_path, versions):
    rows = [(1, "a", versions[0]), (2, "a", versions[0]), *[("", "a", versions[1])] * 2]
    assert not prepare_status_files(tmp_path, rows)
    assert read_all_notes(tmp_path) == []


def test_text_retraction_erases_the_earlier_of_two_notes(tmp_path):
    texts = [f"t{number:02}" for number in range(40)]
    rows = [(f"{text}-{version}", text, version) for text in texts for version in (3, 1)]
    assert not prepare_status_files(tmp_path, rows, [("", text, 2) for text in texts])
    assert sorted(read_all_notes(tmp_path)) == texts


def test_text_retraction_under_a_changed_number_erases_no_further_note(tmp_path):
    rows = [("", 1, "a", 1), ("", 2, "a", 1), ("", 3, "b", 1), ("Y", "", "a", 2)]
    for number, options in ((1, KEEP_COPIES), (7, []), (7, [])):
        report = prepare_rows(
            tmp_path,
            *((number, *row) for row in rows),
            header=("mrn", "deleted", "note_id", "text", "changed"),
            options=[*STATUS_OPTIONS, "--version-column=changed", *options],
        )
        assert (report["error"], sorted(read_all_notes(tmp_path))) == (None, ["a", "b"])


def test_older_single_note_file_does_not_hide_a_lost_status_field(tmp_path):
    (tmp_path / "parts").mkdir()
    options = ["--status-column=active", "--current-status=Y", "--retracted-status="]
    for index, fields in enumerate([{"active": "Y"}, {}]):
        (tmp_path / f"parts/{index}.json").write_text(json.dumps(build_record(1, **fields)))
        error = run_unanswered(tmp_path, "parts", None, *options)["error"]
        assert ("--allow-omitted-status" in (error or "")) == bool(index)
    assert read_all_notes(tmp_path) == ["n1"]


@pytest.mark.xfail(strict=True, reason="a repetition of the first retraction is the same")
def test_equal_text_retraction_of_a_later_run_erases_the_second_note(tmp_path):
    prepare_status_rows(tmp_path, (1, "a", 1), (2, "a", 1), ("", "a", 5), options=KEEP_COPIES)
    assert prepare_status_rows(tmp_path, ("", "a", 5))["error"] or not read_all_notes(tmp_path)


@pytest.mark.xfail(strict=True, reason="a new retraction of the kept note is the same")
def test_answer_about_a_text_retraction_without_a_version_is_remembered(tmp_path):
    prepare_status_rows(tmp_path, (1, "a", ""), ("", "a", ""), (2, "a", ""))
    answer_deletion_once(tmp_path, "keep", [("", "a", ""), (2, "a", "")])


@pytest.mark.xfail(strict=True, reason="the other field may be the renamed status")
def test_sparse_json_is_accepted_beside_a_file_of_deletions(tmp_path):
    (tmp_path / "parts").mkdir()
    records = [build_record(1, ward="a"), build_record(2, ward="a")]
    (tmp_path / "parts/1.jsonl").write_bytes(encode_json_lines(records))
    (tmp_path / "parts/2.jsonl").write_text(json.dumps({"mrn": 1, "note_id": 1, "deleted": "Y"}))
    assert run_prepare(tmp_path, "parts", None, *STATUS_OPTIONS)["error"] is None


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
    assert "ignored column" in (prepare_resources(tmp_path, first, second)["error"] or "")


def test_ignored_column_replaces_a_named_one_after_an_answer(tmp_path):
    run_prepare(tmp_path, "a.csv", b"mrn,text,redacted\n1,raw,a\n", "--text-column=redacted")
    assert "--text-column" in (run_unanswered(tmp_path, "a.csv", b"mrn,text\n2,b\n")["error"] or "")
    for options in (["--text-column=text"], []):
        assert run_unanswered(tmp_path, "a.csv", None, *options)["error"] is None
    assert read_all_notes(tmp_path) == ["a", "b"]


def test_retraction_may_omit_a_named_text_beside_an_ignored_one(tmp_path):
    options = ["--text-column=redacted", *STATUS_OPTIONS]
    prepare_resources(tmp_path, build_record(1, redacted="a", deleted=None), options=options)
    assert prepare_resources(tmp_path, build_record(1, deleted="Y"))["retracted_count"] == 1


@pytest.mark.parametrize("row", [("1E+11", 1, "a"), (1, "2E+15", "a")])
def test_identifier_that_is_rounded_to_one_digit_is_refused(tmp_path, row):
    assert "rounded" in (prepare_rows(tmp_path, row)["error"] or "")


def test_sparse_json_evicts_no_answer_of_another_source(tmp_path, monkeypatch):
    monkeypatch.setattr("parallax_walk.notes.answers.MAX_TABLE_COUNT", 4)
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
    for options in (["--patient-column=patient_id"], []):
        assert run_unanswered(tmp_path, "a.csv", None, *options)["error"] is None
    assert prepare_rows(tmp_path, (1, 3, "c"))["added_count"] == 1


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


@pytest.mark.parametrize(("note_ids", "expected"), [([2], []), ([2, 1], ["a"])])
def test_replaced_directory_applies_an_unmatched_text_retraction(tmp_path, note_ids, expected):
    prepare_status_rows(tmp_path, ("", "a", 2), (1, "a", 1), (2, "a", 1), options=KEEP_COPIES)
    downgrade_text_retraction(tmp_path)
    (tmp_path / "out").rename(tmp_path / "old")
    rows = [("", "a", 2), *((note_id, "a", 1) for note_id in note_ids)]
    assert prepare_status_files(tmp_path, rows)
    for options in (KEEP_COPIES if expected else ["--deleted-notes=erase"], []):
        assert not prepare_status_files(tmp_path, rows, options=options)
        assert read_all_notes(tmp_path) == expected


def test_table_that_loses_its_default_identifier_column_asks(tmp_path):
    prepare_rows(tmp_path, (1, 1, "a"))
    report = prepare_rows(tmp_path, (1, "amended"), header=("mrn", "text"))
    assert report["error"] or read_all_notes(tmp_path) == ["amended"]


def test_replaced_directory_does_not_ask_if_the_remaining_copy_is_retracted(tmp_path):
    rows = [(1, "a", 1), (2, "a", 1), ("", "a", 2)]
    prepare_status_rows(tmp_path, *rows, options=KEEP_COPIES)
    (tmp_path / "out").rename(tmp_path / "old")
    for _ in range(2):
        assert not prepare_status_files(tmp_path, [*rows, ("", "a", 3)])
        assert read_all_notes(tmp_path) == []


@pytest.mark.parametrize("step", [1, -1])
def test_optional_flag_of_a_sparse_export_is_not_a_status(tmp_path, step):
    records = [build_record(1, deleted="Y"), build_record(2, cosigned="Y"), build_record(3)]
    report = run_prepare(tmp_path, "a.jsonl", encode_json_lines(records[::step]), *STATUS_OPTIONS)
    assert report["error"] is None
    assert sorted(read_all_notes(tmp_path)) == ["n2", "n3"]


@pytest.mark.xfail(strict=True, reason="a sparse export with an optional flag has the same objects")
def test_status_field_renamed_within_one_sparse_file_is_asked_about(tmp_path):
    records = [build_record(1, deleted="Y"), build_record(2, removed="Y"), build_record(3)]
    assert run_prepare(tmp_path, "a.jsonl", encode_json_lines(records), *STATUS_OPTIONS)["error"]


@pytest.mark.parametrize("options", [[], ["--ignore-other-columns"], ["--text-column=text"]])
@pytest.mark.parametrize(
    ("content", "option", "column"),
    [
        (b"patient_id,note_id,text\n2,2,b\n", "--patient-column", "patient_id"),
        (b"mrn,text\n2,b\n", "--note-id-column", ""),
    ],
)
def test_similar_sources_alternate_after_one_answer(tmp_path, content, option, column, options):
    (tmp_path / "parts").mkdir()
    first = b"mrn,note_id,text\n1,1,a%d\n"
    run_unanswered(tmp_path, "parts/a.csv", first % 0, *options)
    for extra_options in ([], ["--skip-bad-rows"]):
        report = run_unanswered(tmp_path, "parts/b.csv", content, *options, *extra_options)
        assert option in (report["error"] or "")
    assert not run_unanswered(tmp_path, "parts/b.csv", None, f"{option}={column}", *options)[
        "error"
    ]
    for number, paths in enumerate([["parts/a.csv", "parts/b.csv"]] * 2 + [["parts"]], 1):
        (tmp_path / "parts/a.csv").write_bytes(first % number)
        for path in paths:
            assert run_unanswered(tmp_path, path, None, *options)["error"] is None
        assert sorted(read_all_notes(tmp_path)) == [f"a{number}", "b"]


@pytest.mark.xfail(strict=True, reason="a second source or a sparse export has the same rows")
@pytest.mark.parametrize(
    "record", [{"patient_id": 7, "document_id": 2, "text": "b"}, {"mrn": 1, "text": "amended"}]
)
def test_other_changes_of_default_columns_ask(tmp_path, record):
    run_unanswered(tmp_path, "a.jsonl", encode_json_lines([build_record(1)]))
    assert run_unanswered(tmp_path, "a.jsonl", encode_json_lines([record]))["error"]


@pytest.mark.xfail(strict=True, reason="a name that any source of the prefix has is accepted")
def test_patient_column_that_takes_the_name_of_another_source_asks(tmp_path):
    prepare_rows(tmp_path, (1, 1, "a"))
    run_unanswered(tmp_path, "b.csv", b"patient_id,document_id,text\n2,2,b\n")
    report = prepare_rows(tmp_path, (7, 3, "c"), header=("patient_id", "note_id", "text"))
    assert "--patient-column" in (report["error"] or "")


@pytest.mark.xfail(strict=True, reason="a second source without identifiers has the same rows")
@pytest.mark.parametrize("has_second_source", [False, True])
def test_lost_identifier_column_asks_despite_a_new_column_or_source(tmp_path, has_second_source):
    run_prepare(tmp_path, "a.csv", b"mrn,note_id,text\n1,1,a\n")
    content = b"mrn,ward,text\n1,x,amended\n"
    if has_second_source:
        run_prepare(tmp_path, "b.csv", b"mrn,text\n2,b\n", "--note-id-column=")
        content = b"mrn,text\n1,amended\n"
    report = run_prepare(tmp_path, "a.csv", content)
    assert "--note-id-column" in (report["error"] or "")


def test_json_file_with_two_patient_names_has_a_remedy(tmp_path):
    records = [build_record(1), {"patient_id": 2, "note_id": 2, "text": "n2"}]
    run_unanswered(tmp_path, "a.jsonl", encode_json_lines(records[:1]))
    report = run_unanswered(tmp_path, "a.jsonl", encode_json_lines(records))
    assert "only the objects that have 'patient_id'" in report["error"]
    content = encode_json_lines(records[1:])
    assert not run_unanswered(tmp_path, "b.jsonl", content, "--patient-column=patient_id")["error"]
    assert run_unanswered(tmp_path, "a.jsonl", None)["error"] is None
    assert sorted(read_all_notes(tmp_path)) == ["n1", "n2"]


@pytest.mark.parametrize("fields", [{"mrn": 1}, {"Patient_ID": 1}, {"patient": {"id": 1}}])
def test_object_with_only_an_identifier_does_not_rename_the_patient_column(tmp_path, fields):
    record = fields | {"note_id": 1, "text": "a"}
    for records in ([record], [record, {"note_id": 2}], [{"note_id": 2}, record]):
        assert run_unanswered(tmp_path, "a.jsonl", encode_json_lines(records))["error"] is None
        assert read_all_notes(tmp_path) == ["a"]


def prepare_status_lines(tmp_path, *lines, options=()):
    content = "\n".join(["mrn,deleted,note_id,text,changed", *lines, ""]).encode()
    options = [*STATUS_OPTIONS, "--version-column=changed", *options]
    return run_unanswered(tmp_path, "a.csv", content, *options)["error"]


@pytest.mark.parametrize("note_id", [1, 2])
@pytest.mark.parametrize(
    ("copy_count", "version", "expected_count"), [(2, 3, 0), (3, 3, 1), (2, 1, 1)]
)
def test_retractions_by_text_and_identifier_erase_two_copies(
    tmp_path, note_id, copy_count, version, expected_count
):
    prepare_status_rows(tmp_path, *((number + 1, "a", 2) for number in range(copy_count)))
    lines = ["1,Y,,a,4", f"1,Y,{note_id},a,{version}"]
    for options in (KEEP_COPIES, KEEP_COPIES, []):
        assert not prepare_status_lines(tmp_path, *lines, options=options)
        assert read_all_notes(tmp_path) == ["a"] * expected_count


@pytest.mark.xfail(strict=True, reason="the identifier may only repeat the retraction by text")
def test_retractions_by_text_and_identifier_in_separate_runs_erase_two_copies(tmp_path):
    # Separate runs make each note's row number in the database equal to its identifier.
    for note_id in (1, 2):
        prepare_status_lines(tmp_path, f"1,,{note_id},a,1")
    prepare_status_lines(tmp_path, "1,Y,,a,2", options=KEEP_COPIES)
    with contextlib.closing(sqlite3.connect(tmp_path / "out/notes.sqlite")) as database:
        [(remaining_id,)] = database.execute("SELECT note_id FROM notes")
    (erased_id,) = {1, 2} - {remaining_id}
    error = prepare_status_lines(tmp_path, f"1,Y,{erased_id},a,3")
    assert error or read_all_notes(tmp_path) == []


def test_replaced_directory_does_not_ask_if_a_retraction_names_the_remaining_copy(tmp_path):
    lines = ["1,Y,,a,2", "1,,1,a,1", "1,,2,a,1", "1,,3,b,1"]
    assert not prepare_status_lines(tmp_path, *lines, options=KEEP_COPIES)
    (tmp_path / "out").rename(tmp_path / "old")
    for options in ([], ["--deleted-notes=keep"]):
        assert not prepare_status_lines(tmp_path, *lines, "1,Y,2,a,3", options=options)
        assert read_all_notes(tmp_path) == ["b"]


@pytest.mark.xfail(strict=True, reason="only the latest retraction of a text is stored")
def test_replaced_directory_applies_two_text_retractions_above_their_notes(tmp_path):
    rows = [("", "a", 3), (2, "a", 2), (1, "a", 1), (3, "b", 1)]
    prepare_status_rows(tmp_path, *rows, options=KEEP_COPIES)
    (tmp_path / "out").rename(tmp_path / "old")
    assert not prepare_status_files(tmp_path, [("", "a", 4), *rows])
    assert read_all_notes(tmp_path) == ["b"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the field counts as a known flag")
def test_renamed_status_that_first_holds_a_current_value_is_asked_about(tmp_path):
    options, errors = [*STATUS_OPTIONS, "--current-status=N"], []
    for fields in ({"deleted": "N"}, {"removed": "N"}, {"removed": "Y"}):
        content = encode_json_lines([build_record(1, deleted="N"), build_record(2, **fields)])
        errors.append(run_prepare(tmp_path, "a.jsonl", content, *options)["error"])
    assert any(errors[1:])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first run stores an implied mrn")
def test_patient_column_change_asks_after_an_object_with_only_an_identifier(tmp_path):
    records = [{"patient_id": 2, "note_id": 2, "text": "n2"}, {"note_id": 3}]
    run_unanswered(tmp_path, "a.jsonl", encode_json_lines(records))
    assert run_unanswered(tmp_path, "a.jsonl", encode_json_lines([build_record(902)]))["error"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the two files count as one table")
def test_deletions_without_a_patient_field_cause_no_question_about_the_notes(tmp_path):
    notes = encode_json_lines([{"patient_id": 2, "note_id": 2, "text": "n2"}])
    run_unanswered(tmp_path, "a.jsonl", notes)
    deletions = encode_json_lines([{"note_id": 2, "text": "n2", "deleted": "Y"}])
    run_unanswered(
        tmp_path, "b.jsonl", deletions, "--status-column=deleted", "--retracted-status=Y"
    )
    assert run_unanswered(tmp_path, "a.jsonl", notes)["error"] is None
