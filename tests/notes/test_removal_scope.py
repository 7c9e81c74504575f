"""A removal takes every note that it names and no other, and reports a request without a match."""

import shutil

import pytest

from parallax_walk.notes.answers import UncertainSourcesError
from tests.notes.note_files import (
    build_document,
    encode_json_lines,
    read_all_notes,
    run_data_command,
    run_remove,
    run_unanswered,
)
from tests.notes.test_nightly_exports import HEADER, prepare_rows
from tests.notes.test_uncertain_identity import NO_HELD_OUT, TWO_PATIENTS


def remove_records(tmp_path, *records):
    (tmp_path / "removal.jsonl").write_bytes(encode_json_lines(records))
    return run_remove(tmp_path, "--notes", tmp_path / "removal.jsonl")


@pytest.mark.parametrize(("first_column", "uses_file"), [(0, False), (0, True), (1, False)])
def test_removing_a_double_entry_keeps_the_original(tmp_path, first_column, uses_file):
    rows, header = [(1, number, "a")[first_column:] for number in (1, 2)], HEADER[first_column:]
    prepare_rows(tmp_path, *rows, header=header)
    for _ in range(2):
        if uses_file:
            remove_records(tmp_path, {"mrn": 1, "note_id": 2, "text": "a"})
        else:
            run_remove(tmp_path, "--note-id=2")
    for _ in range(2):
        assert prepare_rows(tmp_path, *rows, header=header)["withdrawn_count"] == 1
        assert read_all_notes(tmp_path) == ["a"]
        shutil.rmtree(tmp_path / "out")


@pytest.mark.parametrize("patient_id", [1, 9])
def test_full_export_keeps_a_partial_restoration(tmp_path, patient_id):
    prepare_rows(tmp_path, *TWO_PATIENTS[:2])
    run_remove(tmp_path, "--patient=1")
    prepare_rows(tmp_path, (1, 5, "skipped"))
    prepare_rows(tmp_path, (1, 1, "a"), options=["--restore-withdrawn"])
    rows = [(patient_id, 5, "skipped"), (patient_id, 2, "b"), (patient_id, 1, "a")]
    assert prepare_rows(tmp_path, *rows)["withdrawn_count"] == 2
    assert read_all_notes(tmp_path) == ["a"]


@pytest.mark.parametrize(
    ("rows", "is_certain", "expected_notes"),
    [
        ([(1, "c"), (1, "d")], True, []),
        ([(1, "c")], False, []),
        ([(9, "a"), (9, "new")], False, ["c", "d"]),
        ([(9, "skipped"), (9, "new")], False, ["c", "d"]),
    ],
)
def test_removal_follows_a_changed_number_without_note_identifiers(
    tmp_path, rows, is_certain, expected_notes
):
    header = ("mrn", "text")
    prepare_rows(tmp_path, *(row[::2] for row in TWO_PATIENTS), header=header)
    run_remove(tmp_path, "--patient=1")
    prepare_rows(tmp_path, (1, "skipped"), header=header)
    assert (prepare_rows(tmp_path, *rows, header=header)["error"] is None) == is_certain
    prepare_rows(tmp_path, *rows, header=header, options=["--same-text=same-patient"])
    assert read_all_notes(tmp_path) == expected_notes


def test_removed_and_retracted_texts_stay_out_under_a_new_number(tmp_path):
    def prepare_texts(patient_id, texts, status="final"):
        rows, options = [(patient_id, text, status) for text in texts], ["--status-column=state"]
        prepare_rows(
            tmp_path, *rows, header=("mrn", "text", "state"), options=options + NO_HELD_OUT
        )

    prepare_texts(1, "abcd")
    remove_records(tmp_path, {"mrn": 1, "text": "c"})
    prepare_texts(1, "d", "entered-in-error")
    prepare_texts(9, "abcde")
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
    with pytest.raises(UncertainSourcesError, match="--note-id-prefix"):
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
        options = ["--status-column=state", *options]
        return prepare_rows(tmp_path, *rows, header=(*HEADER, "state"), options=options)

    assert prepare_patient(1)["error"] is None
    assert "--moved-notes" in prepare_patient(9)["error"]
    for options in ([f"--moved-notes={answer}"], []):
        assert prepare_patient(9, *options)["error"] is None
    assert read_all_notes(tmp_path) == expected_notes


def test_removal_with_fewer_columns_does_not_ignore_the_patient(tmp_path):
    rows, options = (
        [(1, 1, "a", 0, 0), (2, 2, "a", 0, 0)],
        ["--patient-column=P", "--note-id-column=N"],
    )
    header = ("P", "N", "text", "ward", "author")
    prepare_rows(tmp_path, *rows, header=header, options=[*options, "--ignore-other-columns"])
    with pytest.raises(UncertainSourcesError, match="--patient-column"):
        remove_records(tmp_path, {"P": 1, "text": "a"})
    report = run_remove(tmp_path, "--notes", tmp_path / "removal.jsonl", options[0])
    assert report["removed_count"] == 1


def test_row_with_an_unknown_identifier_removes_no_note_with_another(tmp_path):
    rows = [(1, note_id, "a") for note_id in (1, 2, 3)]
    prepare_rows(tmp_path, *rows[:2])
    assert remove_records(tmp_path, {"mrn": 1, "note_id": 3, "text": "a"})["unmatched"]
    assert prepare_rows(tmp_path, *rows)["withdrawn_count"] == 1
    assert read_all_notes(tmp_path) == ["a", "a"]


def test_retraction_under_a_new_number_erases_the_text_under_the_old_one(tmp_path):
    settings = {
        "header": ("mrn", "text", "state"),
        "options": ["--status-column=state", *NO_HELD_OUT],
    }
    prepare_rows(tmp_path, *((1, text, "final") for text in "abc"), **settings)
    settings["options"].append("--same-text=same-patient")
    rows = [(9, "a", "final"), (9, "b", "final"), (9, "c", "entered-in-error")]
    prepare_rows(tmp_path, *rows, **settings)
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
    prepare_rows(tmp_path, (1, 1, "amended"), options=["--restore-withdrawn"])
    assert prepare_rows(tmp_path, (1, 1, "earlier"))["withdrawn_count"] == 1
    assert read_all_notes(tmp_path) == ["amended"]


@pytest.mark.parametrize("note_count", [1, 2])
def test_restoration_merges_a_number_that_changed_during_the_removal(tmp_path, note_count):
    prepare_rows(tmp_path, *TWO_PATIENTS)
    run_remove(tmp_path, "--patient=1")
    rows, options = [(9, 1, "a"), (9, 2, "b")][:note_count], ["--restore-withdrawn"]
    prepare_rows(tmp_path, *rows)
    if note_count == 1:
        assert "--moved-notes" in prepare_rows(tmp_path, *rows, options=options)["error"]
        options.append("--moved-notes=same-patient")
    prepare_rows(tmp_path, *rows, options=options)
    assert run_remove(tmp_path, "--patient=1")["removed_count"] == note_count


@pytest.mark.parametrize("has_note_ids", [False, True])
@pytest.mark.parametrize(("answer", "added_count"), [("same-patient", 1), ("other-patient", 0)])
def test_restoration_of_equal_texts_readmits_nobody_unasked(
    tmp_path, has_note_ids, answer, added_count
):
    rows = [(number, f"{number}{text}" * has_note_ids, text) for number in (1, 2) for text in "ab"]
    prepare_rows(tmp_path, *rows, options=["--same-text=other-patient"])
    run_remove(tmp_path, "--patient=1", "--patient=2")
    options = ["--restore-withdrawn"]
    assert "--moved-notes" in prepare_rows(tmp_path, *rows[2:], options=options)["error"]
    prepare_rows(
        tmp_path,
        *rows[2:],
        options=[*options, f"--moved-notes={answer}", "--same-text=other-patient"],
    )
    assert read_all_notes(tmp_path) == ["a", "b"]
    assert prepare_rows(tmp_path, (1, 9, "new"))["added_count"] == added_count


def test_row_that_matches_by_text_also_withdraws_its_identifier(tmp_path):
    prepare_rows(tmp_path, (1, "", "a"))
    for _ in range(2):
        assert remove_records(tmp_path, {"mrn": 1, "note_id": 1, "text": "a"})["error"] is None
    assert prepare_rows(tmp_path, (1, 1, "amended"))["withdrawn_count"] == 1


def test_restoration_admits_a_later_version_of_a_retracted_note(tmp_path):
    def prepare_versions(status, version, *options):
        rows = [(1, 1, "a", status, version), (1, 2, "b", "final", 1)]
        options = ["--status-column=state", "--version-column=changed", *options]
        prepare_rows(tmp_path, *rows, header=(*HEADER, "state", "changed"), options=options)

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
    assert "--double-entries" in prepare_rows(tmp_path, (1, 2, "a"))["error"]
    for options in ([f"--double-entries={answer}"], []):
        assert prepare_rows(tmp_path, (1, 2, "a"), options=options)["error"] is None
    assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize(("answer", "expected_notes"), [("keep", ["other"]), ("erase", [])])
def test_identifier_of_a_removal_by_text_asks_for_another_patient(tmp_path, answer, expected_notes):
    prepare_rows(tmp_path, (1, "", "a"))
    remove_records(tmp_path, {"mrn": 1, "note_id": 57, "text": "a"})
    assert "--double-entries" in prepare_rows(tmp_path, (3, 57, "other"))["error"]
    for options in ([f"--double-entries={answer}"], []):
        assert prepare_rows(tmp_path, (3, 57, "other"), options=options)["error"] is None
        assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize("patient_id", [2, ""])
@pytest.mark.parametrize(("answer", "expected_notes"), [("same", []), ("other", ["b"])])
def test_retraction_hides_no_move_to_a_removed_patient(
    tmp_path, patient_id, answer, expected_notes
):
    prepare_rows(tmp_path, (1, 1, "a"), (1, 2, "b"), (2, 3, "c"))
    run_remove(tmp_path, "--patient=2")
    rows = [(2, 1, "a", "final"), (patient_id, 1, "", "entered-in-error")]
    header, options = (*HEADER, "state"), ["--status-column=state"]
    assert "--moved-notes" in prepare_rows(tmp_path, *rows, header=header, options=options)["error"]
    options.append(f"--moved-notes={answer}-patient")
    assert prepare_rows(tmp_path, *rows, header=header, options=options)["error"] is None
    assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize(("answer", "expected_notes"), [("keep", ["b", "c"]), ("erase", ["c"])])
def test_amended_copy_of_a_removed_text_asks_after_a_restore(tmp_path, answer, expected_notes):
    prepare_rows(tmp_path, (1, 1, "a"), (1, 2, "a"), (1, 3, "c"))
    shutil.copytree(tmp_path / "out", tmp_path / ".backups/out")
    prepare_rows(tmp_path, (1, 2, "b"))
    run_remove(tmp_path, "--note-id=1")
    shutil.rmtree(tmp_path / "out")
    shutil.move(tmp_path / ".backups/out", tmp_path)
    assert run_data_command("erase", tmp_path / "out")["error"] is None
    assert read_all_notes(tmp_path) == ["c"]
    assert "--double-entries" in (prepare_rows(tmp_path, (1, 2, "b"))["error"] or "")
    for options in ([f"--double-entries={answer}"], []):
        assert prepare_rows(tmp_path, (1, 1, "a"), (1, 2, "b"), options=options)["error"] is None
        assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize("patient_id", [1, 2])
def test_removed_double_entry_is_no_note_of_another_removed_patient(tmp_path, patient_id):
    notes = [(1, "template"), (2, "template"), (3, "a")]
    prepare_rows(tmp_path, *((1, *note) for note in notes), (3, 8, "template"), (3, 9, "c"))
    run_remove(tmp_path, "--note-id=2", "--patient=3")
    assert prepare_rows(tmp_path, *((patient_id, *note) for note in notes))["error"] is None
    assert read_all_notes(tmp_path) == ["a", "template"]


def test_row_with_the_identifier_of_one_note_and_the_text_of_another_asks(tmp_path):
    prepare_rows(tmp_path, (1, 5, "ward"))
    prepare_rows(tmp_path, (1, 5, "lab"), options=["--note-id-prefix=lab"])
    with pytest.raises(UncertainSourcesError, match="--note-id-prefix"):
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
