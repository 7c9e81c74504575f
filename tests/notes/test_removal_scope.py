"""A removal takes every note that it names and no other, and reports a request without a match."""

import shutil

import pytest

from parallax_walk.notes.changes import ImportRefusedError
from tests.notes.note_files import (
    build_document,
    encode_json_lines,
    read_all_notes,
    run_data_command,
    run_prepare,
    run_remove,
    run_unanswered,
)
from tests.notes.note_rows import (
    NO_HELD_OUT,
    OTHER,
    SAME,
    TWO_PATIENTS,
    VOID,
    prepare_rows,
    store_rows,
)


def remove_records(tmp_path, *records):
    (tmp_path / "removal.jsonl").write_bytes(encode_json_lines(records))
    return run_remove(tmp_path, "--notes", tmp_path / "removal.jsonl")


@pytest.mark.parametrize(("patient_id", "uses_file"), [(1, False), (1, True), ("", False)])
def test_removing_a_double_entry_keeps_the_original(tmp_path, patient_id, uses_file):
    rows = [(patient_id, number, "a") for number in (1, 2)]
    prepare_rows(tmp_path, *rows)
    for _ in range(2):
        if uses_file:
            remove_records(tmp_path, {"mrn": 1, "note_id": 2, "text": "a"})
        else:
            run_remove(tmp_path, "--note-id=2")
    for _ in range(2):
        assert prepare_rows(tmp_path, *rows)["withdrawn_count"] == 1
        assert read_all_notes(tmp_path) == ["a"]
        shutil.rmtree(tmp_path / "out")


@pytest.mark.parametrize("patient_id", [1, 9])
def test_full_export_keeps_a_partial_restoration(tmp_path, patient_id):
    prepare_rows(tmp_path, *TWO_PATIENTS[:2])
    run_remove(tmp_path, "--patient=1")
    prepare_rows(tmp_path, (1, 5, "skipped"))
    prepare_rows(tmp_path, (1, 1, "a"), options=["--restore-withdrawn"])
    rows = [(patient_id, 5, "skipped"), (patient_id, 2, "b"), (patient_id, 1, "a")]
    assert prepare_rows(tmp_path, *rows)["withdrawn_count"] == 1
    assert read_all_notes(tmp_path) == ["a", "skipped"]


@pytest.mark.parametrize(
    ("rows", "expected_notes"),
    [
        ([(1, "c"), (1, "d")], []),
        ([(1, "c")], []),
        ([(9, "a"), (9, "new")], ["c", "d"]),
        ([(9, "skipped"), (9, "new")], ["c", "d"]),
    ],
)
def test_removal_follows_a_changed_number_without_note_identifiers(tmp_path, rows, expected_notes):
    prepare_rows(tmp_path, *((number, "", text) for number, _, text in TWO_PATIENTS))
    run_remove(tmp_path, "--patient=1")
    prepare_rows(tmp_path, (1, "", "skipped"))
    rows = [(number, "", text) for number, text in rows]
    assert "--same-text" in prepare_rows(tmp_path, *rows)["error"]
    prepare_rows(tmp_path, *rows, options=["--same-text=same-patient"])
    assert read_all_notes(tmp_path) == expected_notes


def test_removed_and_retracted_texts_stay_out_under_a_new_number(tmp_path):
    store_rows(tmp_path, *((1, "", text) for text in "abcd"))
    remove_records(tmp_path, {"mrn": 1, "text": "c"})
    store_rows(tmp_path, (1, "", "d", VOID))
    for options in (SAME, []):
        store_rows(tmp_path, *((9, "", text) for text in "abcde"), options=options)
        assert read_all_notes(tmp_path) == ["a", "b", "e"]


@pytest.mark.parametrize(
    "record",
    [
        {"mrn": 1, "note_id": 1, "text": ""},
        {"mrn": None, "note_id": 1, "text": None},
        {"mrn": 1, "note_id": 1, "text": "amended"},
        build_document("a", "application/pdf", id="1"),
        build_document("a", id="1", docStatus="preliminary"),
    ],
)
def test_row_of_a_removal_matches_by_its_identifier(tmp_path, record):
    prepare_rows(tmp_path, *TWO_PATIENTS)
    assert remove_records(tmp_path, record)["error"] is None
    assert read_all_notes(tmp_path) == ["b", "c", "d"]


def test_row_of_a_removal_with_the_identifier_of_an_unrelated_note_asks(tmp_path):
    prepare_rows(tmp_path, *TWO_PATIENTS)
    with pytest.raises(ImportRefusedError, match="--note-id-prefix"):
        remove_records(tmp_path, {"mrn": 2, "note_id": 1, "text": "c"})
    assert len(read_all_notes(tmp_path)) == 4


@pytest.mark.parametrize("request_option", ["--patient=9", "--note-id=9", "--notes={}/b.csv"])
def test_repeated_request_fails_until_it_has_matched_a_note(tmp_path, request_option):
    prepare_rows(tmp_path, *TWO_PATIENTS)
    (tmp_path / "b.csv").write_text("mrn,note_id,text\n9,9,x\n")
    for _ in range(2):
        assert (
            "matched no stored note"
            in run_remove(tmp_path, request_option.format(tmp_path))["error"]
        )
    assert prepare_rows(tmp_path, (9, 9, "x"))["withdrawn_count"] == 1
    assert run_remove(tmp_path, request_option.format(tmp_path))["error"] is None


def test_removed_identifier_erases_a_copy_that_was_stored_without_one(tmp_path):
    prepare_rows(tmp_path, (1, "", "a"), (1, "", "b"))
    run_remove(tmp_path, "--note-id=1")
    prepare_rows(tmp_path, *TWO_PATIENTS[:2])
    assert read_all_notes(tmp_path) == ["b"]


@pytest.mark.parametrize(
    ("text", "status"), [("b", "entered-in-error"), ("", "entered-in-error"), ("b", "final")]
)
@pytest.mark.parametrize(
    ("answer", "expected_notes"), [("same-patient", []), ("other-patient", ["<9>"])]
)
def test_new_number_with_a_retracted_or_removed_note_of_a_removed_patient_asks(
    tmp_path, text, status, answer, expected_notes
):
    prepare_rows(tmp_path, *TWO_PATIENTS[:2])
    if status == "final":
        run_remove(tmp_path, "--note-id=2")
    run_remove(tmp_path, "--patient=1")

    def prepare_patient(patient_id, *options):
        rows = [
            (patient_id, 2, text, status),
            (patient_id, 10 + patient_id, f"<{patient_id}>", "final"),
        ]
        options = [*options]
        return prepare_rows(tmp_path, *rows, options=options)

    assert prepare_patient(1)["error"] is None
    assert "--moved-notes" in prepare_patient(9)["error"]
    for options in ([f"--moved-notes={answer}"], []):
        assert prepare_patient(9, *options)["error"] is None
    assert read_all_notes(tmp_path) == expected_notes


def test_removal_with_fewer_columns_does_not_ignore_the_patient(tmp_path):
    content = b"P,N,text,ward,author\n1,1,a,0,0\n2,2,a,0,0\n"
    run_prepare(tmp_path, "a.csv", content, "--patient-column=P", "--note-id-column=N")
    assert remove_records(tmp_path, {"P": 1, "text": "a"})["removed_count"] == 1


def test_row_with_an_unknown_identifier_removes_no_note_with_another(tmp_path):
    rows = [(1, note_id, "a") for note_id in (1, 2, 3)]
    prepare_rows(tmp_path, *rows[:2])
    assert remove_records(tmp_path, {"mrn": 1, "note_id": 3, "text": "a"})["unmatched"]
    assert prepare_rows(tmp_path, *rows)["withdrawn_count"] == 1
    assert read_all_notes(tmp_path) == ["a", "a"]


def test_retraction_under_a_new_number_erases_the_text_under_the_old_one(tmp_path):
    store_rows(tmp_path, *((1, "", text) for text in "abc"))
    store_rows(tmp_path, (9, "", "a"), (9, "", "b"), (9, "", "c", VOID), options=SAME)
    assert read_all_notes(tmp_path) == ["a", "b"]


@pytest.mark.parametrize("fields", [{}, {"mrn": 1}])
def test_example_matches_its_text_parts_as_release_0_4_0_joined_them(tmp_path, fields):
    def build_example(*texts):
        parts = [{"type": "text", "text": text} for text in texts]
        return fields | {"messages": [{"role": "assistant", "content": parts}]}

    texts = ("ab", "cd", "ef")
    run_unanswered(tmp_path, "a.jsonl", encode_json_lines(map(build_example, texts)))
    assert remove_records(tmp_path, build_example("ab"), build_example("c", "d"))["error"] is None
    (tmp_path / "out").rename(tmp_path / "old")
    run_unanswered(tmp_path, "a.jsonl", encode_json_lines(build_example(*text) for text in texts))
    assert [note.messages[0].content for note in read_all_notes(tmp_path)] == ["e\nf"]


def test_earlier_text_does_not_erase_a_restored_note(tmp_path):
    prepare_rows(tmp_path, (1, 1, "amended"))
    run_remove(tmp_path, "--patient=1")
    prepare_rows(tmp_path, (1, 1, "earlier"))
    prepare_rows(
        tmp_path, (1, 1, "amended"), options=["--restore-withdrawn", "--conflicts=use-new"]
    )
    assert "--conflicts" in prepare_rows(tmp_path, (1, 1, "earlier"))["error"]
    assert read_all_notes(tmp_path) == ["amended"]


@pytest.mark.parametrize("note_count", [1, 2])
def test_restoration_asks_about_a_number_that_changed_during_the_removal(tmp_path, note_count):
    prepare_rows(tmp_path, *TWO_PATIENTS)
    run_remove(tmp_path, "--patient=1")
    rows, options = [(9, 1, "a"), (9, 2, "b")][:note_count], ["--restore-withdrawn"]
    prepare_rows(tmp_path, *rows)
    assert "--moved-notes" in prepare_rows(tmp_path, *rows, options=options)["error"]
    options.append("--moved-notes=same-patient")
    prepare_rows(tmp_path, *rows, options=options)
    assert run_remove(tmp_path, "--patient=1")["removed_count"] == note_count


@pytest.mark.parametrize("has_note_ids", [False, True])
def test_restoration_of_equal_texts_readmits_nobody(tmp_path, has_note_ids):
    rows = [(number, f"{number}{text}" * has_note_ids, text) for number in (1, 2) for text in "ab"]
    store_rows(tmp_path, *rows, options=OTHER)
    run_remove(tmp_path, "--patient=1", "--patient=2")
    store_rows(tmp_path, *rows[2:], options=["--restore-withdrawn"])
    assert read_all_notes(tmp_path) == ["a", "b"]
    assert store_rows(tmp_path, (1, 9, "new"))["added_count"] == 0


def test_row_that_matches_by_text_also_withdraws_its_identifier(tmp_path):
    prepare_rows(tmp_path, (1, "", "a"))
    for _ in range(2):
        assert remove_records(tmp_path, {"mrn": 1, "note_id": 1, "text": "a"})["error"] is None
    assert prepare_rows(tmp_path, (1, 1, "amended"))["withdrawn_count"] == 1


def test_restoration_admits_a_later_version_of_a_retracted_note(tmp_path):
    def prepare_versions(status, version, *options):
        rows = [(1, 1, "a", status, version), (1, 2, "b", "final", 1)]
        options = [*options]
        prepare_rows(tmp_path, *rows, options=options)

    prepare_versions("final", 1)
    run_remove(tmp_path, "--patient=1")
    prepare_versions("entered-in-error", 2, "--restore-withdrawn")
    prepare_versions("final", 3)
    assert read_all_notes(tmp_path) == ["a", "b"]


@pytest.mark.parametrize("row", [(1, 2, "b"), (2, 2, "a")])
@pytest.mark.parametrize(("answer", "expected_notes"), [("keep", ["a"]), ("erase", [])])
def test_removed_text_erases_no_other_stored_note_unasked(tmp_path, row, answer, expected_notes):
    prepare_rows(tmp_path, (1, 1, "a"), row, options=NO_HELD_OUT)
    run_remove(tmp_path, "--note-id=1")
    assert "--deleted-notes" in prepare_rows(tmp_path, (1, 2, "a"))["error"]
    for options in ([f"--deleted-notes={answer}"], []):
        assert prepare_rows(tmp_path, (1, 2, "a"), options=options)["error"] is None
    assert read_all_notes(tmp_path) == expected_notes


def test_identifier_of_a_removal_by_text_is_withdrawn_until_it_is_restored(tmp_path):
    store_rows(tmp_path, (1, "", "a"))
    remove_records(tmp_path, {"mrn": 1, "note_id": 57, "text": "a"})
    assert store_rows(tmp_path, (3, 57, "other"), (3, 58, "b"))["withdrawn_count"] == 1
    store_rows(tmp_path, (3, 57, "other"), options=["--restore-withdrawn"])
    store_rows(tmp_path, (1, "", "a"))
    assert read_all_notes(tmp_path) == ["b", "other"]


@pytest.mark.parametrize("patient_id", [2, ""])
@pytest.mark.parametrize(("answer", "expected_notes"), [("same", []), ("other", ["b"])])
def test_retraction_hides_no_move_to_a_removed_patient(
    tmp_path, patient_id, answer, expected_notes
):
    prepare_rows(tmp_path, (1, 1, "a"), (1, 2, "b"), (2, 3, "c"))
    run_remove(tmp_path, "--patient=2")
    rows = [(2, 1, "a", "final"), (patient_id, 1, "", "entered-in-error")]
    options = ["--status-column=state", "--deleted-notes=erase"]
    assert "--moved-notes" in prepare_rows(tmp_path, *rows, options=options)["error"]
    options.append(f"--moved-notes={answer}-patient")
    assert prepare_rows(tmp_path, *rows, options=options)["error"] is None
    assert read_all_notes(tmp_path) == expected_notes


def test_amended_copy_of_a_removed_text_returns_after_a_restore(tmp_path):
    prepare_rows(tmp_path, (1, 1, "a"), (1, 2, "a"), (1, 3, "c"))
    shutil.copytree(tmp_path / "out", tmp_path / ".backups/out")
    prepare_rows(tmp_path, (1, 2, "b"))
    run_remove(tmp_path, "--note-id=1")
    shutil.rmtree(tmp_path / "out")
    shutil.move(tmp_path / ".backups/out", tmp_path)
    assert run_data_command("erase", tmp_path / "out")["error"] is None
    assert read_all_notes(tmp_path) == ["c"]
    store_rows(tmp_path, (1, 1, "a"), (1, 2, "b"))
    assert read_all_notes(tmp_path) == ["b", "c"]


@pytest.mark.parametrize("patient_id", [1, 2])
def test_removed_double_entry_is_no_note_of_another_removed_patient(tmp_path, patient_id):
    notes = [(1, "template"), (2, "template"), (3, "a")]
    prepare_rows(tmp_path, *((1, *note) for note in notes), (3, 8, "template"), (3, 9, "c"))
    run_remove(tmp_path, "--note-id=2", "--patient=3")
    assert prepare_rows(tmp_path, *((patient_id, *note) for note in notes))["error"] is None
    assert read_all_notes(tmp_path) == ["a", "template"]


def test_row_with_the_identifier_of_one_note_and_the_text_of_another_asks(tmp_path):
    prepare_rows(tmp_path, (1, 5, "ward"))
    run_unanswered(tmp_path, "b.csv", b"mrn,note_id,text\n1,5,lab\n", "--note-id-prefix=lab")
    with pytest.raises(ImportRefusedError, match="--note-id-prefix"):
        remove_records(tmp_path, {"mrn": 1, "note_id": 5, "text": "lab"})
    assert read_all_notes(tmp_path) == ["lab", "ward"]


@pytest.mark.parametrize("record", [{"mrn": 2, "body": "b"}, {"mrn": 2, "text": None}])
def test_row_that_names_no_note_is_reported_after_the_other_requests(tmp_path, record):
    prepare_rows(tmp_path, (1, 1, "a"), (2, 2, "b"))
    report = remove_records(tmp_path, {"mrn": 1, "text": "a"}, record)
    assert "removed nothing" in (report["error"] or "") and read_all_notes(tmp_path) == ["b"]
    arguments = ("--notes", tmp_path / "removal.jsonl", "--skip-bad-rows")
    assert run_remove(tmp_path, *arguments)["error"] is None


def test_old_row_of_an_amended_template_is_removed_with_its_copy(tmp_path):
    prepare_rows(tmp_path, (1, 1, "filled"), (1, 2, "template"), (1, 3, "a"))
    records = [{"mrn": 1, "note_id": number, "text": "template"} for number in (1, 2)]
    assert remove_records(tmp_path, *records)["error"] is None
    assert read_all_notes(tmp_path) == ["a"]
