"""A misfiled note neither merges two patients nor withdraws the wrong one."""

import shutil

import pytest

from tests.notes.note_files import (
    encode_rows,
    list_units,
    read_all_notes,
    run_data_command,
    run_remove,
    run_unanswered,
)
from tests.notes.test_nightly_exports import HEADER, prepare_rows
from tests.notes.test_uncertain_identity import NO_HELD_OUT, TWO_PATIENTS


@pytest.mark.parametrize(
    "row", [(1, 7, "x", "unsigned"), (1, 7, "", "entered-in-error"), (1, 7, "", "final")]
)
def test_any_row_shows_that_the_old_number_is_in_use(tmp_path, row):
    header, options = (*HEADER, "state"), ["--status-column=state", "--draft-status=unsigned"]
    prepare_rows(tmp_path, *TWO_PATIENTS, options=NO_HELD_OUT)
    prepare_rows(tmp_path, (9, 1, "a", "final"), row, header=header, options=options + NO_HELD_OUT)
    assert list_units(tmp_path) == [["a"], ["b"], ["c", "d"]]


def test_answer_about_one_move_does_not_decide_the_next(tmp_path):
    prepare_rows(tmp_path, *TWO_PATIENTS, options=NO_HELD_OUT)
    prepare_rows(tmp_path, (8, 1, "a"), options=["--moved-notes=same-patient"])
    assert "--moved-notes" in prepare_rows(tmp_path, (9, 3, "c"))["error"]
    prepare_rows(tmp_path, (9, 3, "c"), options=["--moved-notes=other-patient"])
    assert list_units(tmp_path) == [["a", "b"], ["c"], ["d"]]


@pytest.mark.parametrize(
    ("target", "removed_patient", "expected_notes"),
    [(2, 2, ["b"]), (9, 9, ["b", "c", "d"]), (2, 1, ["a", "c", "d"]), (9, 1, ["a", "c", "d"])],
)
def test_backup_with_a_misfiled_note_loses_only_the_removed_patient(
    tmp_path, target, removed_patient, expected_notes
):
    prepare_rows(tmp_path, *TWO_PATIENTS, options=NO_HELD_OUT)
    shutil.copytree(tmp_path / "out", tmp_path / "backup")
    rows = [(target, 1, "a"), *TWO_PATIENTS[1:]]
    prepare_rows(tmp_path, *rows)
    run_remove(tmp_path, f"--patient={removed_patient}")
    shutil.rmtree(tmp_path / "out")
    shutil.move(tmp_path / "backup", tmp_path / "out")
    for export in (TWO_PATIENTS, rows):
        assert prepare_rows(tmp_path, *export)["error"] is None
    assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize(
    ("answer", "expected_notes"), [("same-patient", []), ("other-patient", ["x", "y"])]
)
def test_patient_who_may_be_a_removed_one_is_unused_until_an_import_asks(
    tmp_path, answer, expected_notes
):
    elsewhere = tmp_path / "elsewhere"
    elsewhere.mkdir()
    prepare_rows(elsewhere, (9, 1, "a"), (9, 8, "x"))
    prepare_rows(tmp_path, *TWO_PATIENTS)
    run_remove(tmp_path, "--patient=1")
    assert run_data_command("erase", elsewhere / "out")["withheld_note_count"] == 1
    assert prepare_rows(elsewhere, (2, 3, "c"))["error"] is None
    assert "--moved-notes" in prepare_rows(elsewhere, (9, 9, "y"))["error"]
    assert read_all_notes(elsewhere) == ["c"]
    prepare_rows(elsewhere, (9, 9, "y"), options=[f"--moved-notes={answer}"])
    assert prepare_rows(elsewhere, (9, 9, "y"), (9, 1, "a"))["error"] is None
    assert read_all_notes(elsewhere) == ["c", *expected_notes]


@pytest.mark.parametrize("row", [(2, 1, "a"), (1, 3, "c")])
def test_only_note_of_a_patient_does_not_withdraw_a_known_patient_unasked(tmp_path, row):
    prepare_rows(tmp_path, (1, 1, "a"), (2, 3, "c"))
    run_remove(tmp_path, "--patient=1")
    assert "--moved-notes" in prepare_rows(tmp_path, row)["error"]


@pytest.mark.parametrize(
    ("answer", "expected_units"),
    [("same-patient", [["a", "b", "c"]]), ("other-patient", [["a", "c"], ["b"]])],
)
def test_new_note_reopens_a_merge_that_rests_on_one_note(tmp_path, answer, expected_units):
    prepare_rows(tmp_path, (1, 1, "a"), (2, 3, "c"), options=NO_HELD_OUT)
    prepare_rows(tmp_path, (2, 1, "a"))
    assert "--moved-notes" in prepare_rows(tmp_path, (1, 2, "b"))["error"]
    prepare_rows(tmp_path, (1, 2, "b"), options=[f"--moved-notes={answer}"])
    assert list_units(tmp_path) == expected_units


def refile_only_note(directory):
    prepare_rows(directory, (1, 1, "a"), (2, 3, "c"), (3, 4, "d"), options=NO_HELD_OUT)
    assert prepare_rows(directory, (2, 1, "a"))["merged_patient_count"] == 1


@pytest.mark.parametrize(
    ("patient_id", "answer", "expected_notes"),
    [(1, "other-patient", ["a", "c"]), (2, "other-patient", ["b"]), (1, "same-patient", [])],
)
def test_removal_asks_about_a_merge_that_rests_on_one_note(
    tmp_path, patient_id, answer, expected_notes
):
    refile_only_note(tmp_path)
    shutil.copytree(tmp_path / "out", tmp_path / "backup/out")
    requests = (f"--patient={patient_id}", "--patient=3")
    report = run_remove(tmp_path, *requests)
    assert report["unanswered"] == ["patient 1"] and "--moved-notes" in report["error"]
    assert read_all_notes(tmp_path) == ["a", "c"]
    for options in ([f"--moved-notes={answer}"], []):
        assert run_remove(tmp_path, *requests, *options)["error"] is None
    for directory in (tmp_path, tmp_path / "backup"):
        assert prepare_rows(directory, (2, 1, "a"), (1, 2, "b"))["error"] is None
        assert read_all_notes(directory) == expected_notes


def test_new_directory_keeps_a_merge_unconfirmed(tmp_path):
    refile_only_note(tmp_path)
    run_unanswered(tmp_path, "a.csv", None, output="new")
    assert run_data_command("remove", tmp_path / "new", "--patient=1")["unanswered"]


def test_answer_about_a_move_merges_no_patients_with_a_template(tmp_path):
    prepare_rows(tmp_path, *TWO_PATIENTS, (3, 5, "template"), options=NO_HELD_OUT)
    rows, options = [(9, 1, "a"), (4, 6, "template")], ["--moved-notes=same-patient", *NO_HELD_OUT]
    assert "--same-text" in prepare_rows(tmp_path, *rows, options=options)["error"]
    prepare_rows(tmp_path, *rows, options=[*options, "--same-text=other-patient"])
    assert list_units(tmp_path) == [["a", "b"], ["c", "d"], ["template"], ["template"]]


def test_answer_about_templates_decides_no_move(tmp_path):
    options = ["--same-text=other-patient", *NO_HELD_OUT]
    prepare_rows(tmp_path, *TWO_PATIENTS, (3, 5, "e"), (4, "", "x"), (4, "", "y"), options=options)
    assert prepare_rows(tmp_path, (7, 5, "e"), options=options)["merged_patient_count"] == 1
    for rows in ([(8, 1, "a")], [(9, "", "x"), (9, "", "y")]):
        assert "--moved-notes" in prepare_rows(tmp_path, *rows, options=options)["error"]


def test_question_names_every_move_that_its_answer_decides(tmp_path):
    prepare_rows(tmp_path, *TWO_PATIENTS, (3, 5, "e"))
    error = prepare_rows(tmp_path, (7, 1, "a"), (8, 3, "c"), (9, 5, "e"))["error"]
    assert all(f"line {number}" in error for number in (2, 3, 4))


def test_backup_keeps_a_note_that_was_misfiled_repeatedly(tmp_path):
    prepare_rows(tmp_path, *TWO_PATIENTS, (3, 5, "e"), (4, 6, "f"), options=NO_HELD_OUT)
    shutil.copytree(tmp_path / "out", tmp_path / "backup/out")
    for directory in (tmp_path, tmp_path / "backup"):
        for patient_id in (2, 3, 4):
            assert prepare_rows(directory, (patient_id, 1, "a"))["error"] is None
        run_remove(directory, "--patient=3")
        assert read_all_notes(directory) == ["a", "b", "c", "d", "f"]


def test_templates_under_other_identifiers_merge_no_patients_unasked(tmp_path):
    prepare_rows(tmp_path, *TWO_PATIENTS)
    rows = [(2, 5, "a"), (2, 6, "b")]
    assert "--same-text" in prepare_rows(tmp_path, *rows)["error"]
    prepare_rows(tmp_path, *rows, options=["--same-text=other-patient"])
    assert list_units(tmp_path) == [["a", "b"], ["a", "b", "c", "d"]]


def test_texts_of_removed_notes_withdraw_no_other_patient(tmp_path):
    prepare_rows(tmp_path, *TWO_PATIENTS)
    run_remove(tmp_path, "--note-id=1", "--note-id=3")
    prepare_rows(tmp_path, (9, 5, "a"), (9, 6, "c"))
    assert list_units(tmp_path) == [["a", "c"], ["b"], ["d"]]
    run_remove(tmp_path, "--patient=1", "--patient=2")
    assert "--same-text" in prepare_rows(tmp_path, (8, "", "b"), (8, "", "d"))["error"]


@pytest.mark.parametrize(
    ("answer", "expected_notes"), [("other-patient", ["b"]), ("same-patient", [])]
)
def test_number_that_only_a_merge_withdrew_is_asked_about(tmp_path, answer, expected_notes):
    refile_only_note(tmp_path)
    run_remove(tmp_path, "--patient=3")
    assert prepare_rows(tmp_path, (3, 1, "a"), (3, 3, "c"))["removed_count"] == 2
    assert "--moved-notes" in prepare_rows(tmp_path, (1, 2, "b"))["error"]
    prepare_rows(tmp_path, (1, 2, "b"), options=[f"--moved-notes={answer}"])
    assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize(
    ("rows", "removed_patient", "expected_notes"),
    [
        ([(1, 1, "a")], 1, ["c", "d"]),
        ([(1, 1, "a")], 2, ["a", "d"]),
        ([(1, 3, "c")], 1, ["a", "d"]),
        ([(1, 1, "a"), (2, 1, "a")], 1, ["a", "c", "d"]),
    ],
)
def test_undone_merge_gives_each_note_its_latest_number(
    tmp_path, rows, removed_patient, expected_notes
):
    refile_only_note(tmp_path)
    shutil.copytree(tmp_path / "out", tmp_path / "backup/out")
    for row in rows:
        assert prepare_rows(tmp_path, row)["error"] is None
    run_remove(tmp_path, f"--patient={removed_patient}", "--moved-notes=other-patient")
    run_data_command("erase", tmp_path / "backup/out")
    assert read_all_notes(tmp_path) == read_all_notes(tmp_path / "backup") == expected_notes


@pytest.mark.parametrize(
    ("answer", "expected_notes"), [("same-patient", ["d"]), ("other-patient", ["c", "d"])]
)
def test_removal_in_another_directory_confirms_no_merge(tmp_path, answer, expected_notes):
    refile_only_note(tmp_path)
    run_unanswered(tmp_path, "b.csv", b"mrn,note_id,text\n1,1,a\n", "--no-previous", output="other")
    run_data_command("remove", tmp_path / "other", "--patient=1")
    assert read_all_notes(tmp_path) == ["d"]
    assert "--moved-notes" in prepare_rows(tmp_path, (2, 3, "c"))["error"]
    prepare_rows(tmp_path, (2, 3, "c"), options=[f"--moved-notes={answer}"])
    assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize("is_removed", [False, True])
def test_same_patient_answer_decides_no_later_template(tmp_path, is_removed):
    rows = [(1, "", "a"), (2, "", "template"), (3, "", "c")]
    prepare_rows(tmp_path, *rows, options=NO_HELD_OUT)
    prepare_rows(tmp_path, (9, "", "a"), options=["--same-text=same-patient"])
    if is_removed:
        run_remove(tmp_path, "--patient=2")
    assert "--same-text" in prepare_rows(tmp_path, (3, "", "template"))["error"]
    prepare_rows(tmp_path, (3, "", "template"), options=["--same-text=other-patient"])
    assert prepare_rows(tmp_path, (3, "", "a"))["error"] is None
    assert ["a", "c", "template"] in list_units(tmp_path)


def test_question_names_every_equal_text_that_its_answer_decides(tmp_path):
    prepare_rows(tmp_path, (1, "", "a"), (2, "", "b"))
    error = prepare_rows(tmp_path, (8, "", "a"), (9, "", "b"))["error"]
    assert "line 2" in error and "line 3" in error


def test_few_texts_of_a_removed_patient_withdraw_nobody_unasked(tmp_path):
    prepare_rows(tmp_path, *((1, "", text) for text in "abcde"))
    run_remove(tmp_path, "--patient=1")
    assert "--same-text" in prepare_rows(tmp_path, (8, "", "a"), (8, "", "b"))["error"]
    assert prepare_rows(tmp_path, *((9, "", text) for text in "abcde"))["error"] is None
    assert read_all_notes(tmp_path) == []


@pytest.mark.parametrize("moved_count", [1, 2])
def test_changed_number_beside_a_misfiled_note_asks(tmp_path, moved_count):
    prepare_rows(tmp_path, *TWO_PATIENTS, (1, 5, "misfiled"), options=NO_HELD_OUT)
    rows = [(2, 5, "misfiled"), *[(9, 1, "a"), (9, 2, "b")][:moved_count]]
    error = prepare_rows(tmp_path, *rows)["error"]
    assert "line 3" in error and "1 move(s)" in error
    prepare_rows(tmp_path, *rows, options=["--moved-notes=same-patient"])
    assert list_units(tmp_path) == [["a", "b"], ["c", "d", "misfiled"]]
    assert run_remove(tmp_path, "--patient=1")["removed_count"] == 2


def test_merge_keeps_equal_texts_with_different_identifiers(tmp_path):
    prepare_rows(tmp_path, *TWO_PATIENTS[:2], options=NO_HELD_OUT)
    prepare_rows(tmp_path, (9, 1, "a"), (9, 7, "b"), options=["--moved-notes=same-patient"])
    assert read_all_notes(tmp_path) == ["a", "b", "b"]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_earlier_versions_of_removed_notes_withdraw_nobody(tmp_path, is_replaced):
    rows = [(2, 1, "a", 2), (2, 2, "b", 2), (1, 1, "a", 1), (1, 2, "b", 1), (1, 3, "c", 1)]
    settings = {"header": (*HEADER, "changed"), "options": ["--version-column=changed"]}
    prepare_rows(tmp_path, *rows, **settings)
    run_remove(tmp_path, "--patient=2")
    if is_replaced:
        shutil.rmtree(tmp_path / "out")
    assert prepare_rows(tmp_path, *rows[0 if is_replaced else 2 :], **settings)["error"] is None
    assert read_all_notes(tmp_path) == ["c"]


@pytest.mark.parametrize("is_removed", [False, True])
def test_answer_about_a_template_decides_no_copy_of_several_texts(tmp_path, is_removed):
    texts, options = ("a", "b", "template"), ["--same-text=other-patient", *NO_HELD_OUT]
    prepare_rows(tmp_path, (2, "", "template"), *((1, "", text) for text in texts), options=options)
    if is_removed:
        run_remove(tmp_path, "--patient=1")
    rows = [(9, "", text) for text in texts]
    assert "--same-text" in prepare_rows(tmp_path, *rows)["error"]
    assert "--moved-notes" in prepare_rows(tmp_path, *rows, options=options)["error"]
    prepare_rows(tmp_path, *rows, options=["--same-text=same-patient"])
    run_remove(tmp_path, "--patient=1")
    assert read_all_notes(tmp_path) == ["template"]


@pytest.mark.parametrize("has_note_ids", [False, True])
@pytest.mark.parametrize(("numbers", "expected_notes"), [("992", ["c"]), ("912", ["a", "c"])])
def test_new_directory_follows_a_changed_number(tmp_path, has_note_ids, numbers, expected_notes):
    for output, patient_ids in (("old", "112"), ("out", numbers)):
        pairs = zip(patient_ids, "abc", strict=True)
        rows = [(patient_id, text * has_note_ids, text) for patient_id, text in pairs]
        content = encode_rows(HEADER, *rows)
        assert not run_unanswered(tmp_path, "a.csv", content, *NO_HELD_OUT, output=output)["error"]
    assert run_remove(tmp_path, "--patient=1")["error"] is None
    assert read_all_notes(tmp_path) == expected_notes


def test_repeated_exports_keep_notes_that_were_misfiled_under_a_removed_patient(tmp_path):
    (tmp_path / "exports").mkdir()
    nights = [[(1, 1, "a"), (1, 2, "b"), (1, 3, "c"), (2, 4, "d")], [(2, 2, "b"), (2, 3, "c")]]
    for index, rows in enumerate(nights):
        run_unanswered(tmp_path, f"exports/{index}.csv", encode_rows(HEADER, *rows), *NO_HELD_OUT)
    run_remove(tmp_path, "--patient=1")
    assert run_unanswered(tmp_path, "exports", None)["error"] is None
    assert "--moved-notes" in run_unanswered(tmp_path, "exports/0.csv", None)["error"]
    assert read_all_notes(tmp_path) == ["b", "c", "d"]


def test_two_changes_of_a_number_in_one_run_need_no_note_identifiers(tmp_path):
    (tmp_path / "exports").mkdir()
    prepare_rows(tmp_path, (1, "", "a"), (1, "", "b"))
    for number in (8, 9):
        content = encode_rows(HEADER, (number, "", "a"), (number, "", "b"))
        (tmp_path / f"exports/{number}.csv").write_bytes(content)
    assert run_unanswered(tmp_path, "exports", None)["merged_patient_count"] == 2
    assert list_units(tmp_path) == [["a", "b"]]


@pytest.mark.parametrize("step", [1, -1])
def test_removed_note_under_another_patients_new_number_erases_nobody_unasked(tmp_path, step):
    prepare_rows(tmp_path, *TWO_PATIENTS)
    run_remove(tmp_path, "--patient=1")
    rows = [(9, 1, "a"), (9, 3, "c"), (9, 4, "d")][::step]
    assert "--moved-notes" in prepare_rows(tmp_path, *rows)["error"]
    assert (
        prepare_rows(tmp_path, *rows, options=["--moved-notes=same-patient"])["removed_count"] == 2
    )


def test_former_note_of_a_removed_patient_erases_nobody_unasked(tmp_path):
    prepare_rows(tmp_path, *TWO_PATIENTS)
    (tmp_path / "out").rename(tmp_path / "old")
    prepare_rows(tmp_path, *TWO_PATIENTS[1:])
    run_remove(tmp_path, "--patient=1")
    assert "--moved-notes" in prepare_rows(tmp_path, (2, 1, "a"))["error"]


def test_later_number_does_not_cancel_a_merge_into_a_removed_one(tmp_path):
    (tmp_path / "exports").mkdir()
    prepare_rows(tmp_path, *TWO_PATIENTS)
    run_remove(tmp_path, "--patient=8")
    for number in (8, 9):
        content = encode_rows(HEADER, (number, 1, "a"), (number, 2, "b"))
        (tmp_path / f"exports/{number}.csv").write_bytes(content)
    assert run_unanswered(tmp_path, "exports", None)["error"] is None
    assert read_all_notes(tmp_path) == ["c", "d"]


@pytest.mark.parametrize(
    "nights",
    [
        [(7, "ab"), (8, "ab"), (9, "ab")],
        [(1, "ab"), (8, "ab"), (9, "ab")],
        [(8, "ab"), (2, "abcd")],
        [(2, "ab"), (9, "abcd")],
    ],
)
def test_further_change_of_a_number_without_note_identifiers_asks(tmp_path, nights):
    (tmp_path / "exports").mkdir()
    prepare_rows(tmp_path, (2, "", "c"), (2, "", "d"), (1, "", "a"), (1, "", "b"))
    for index, (number, texts) in enumerate(nights):
        content = encode_rows(HEADER, *((number, "", text) for text in texts))
        (tmp_path / f"exports/{index}.csv").write_bytes(content)
    assert "--same-text" in run_unanswered(tmp_path, "exports", None)["error"]
    run_unanswered(tmp_path, "exports", None, "--same-text=same-patient")
    assert read_all_notes(tmp_path) == list("abcd")
    run_remove(tmp_path, f"--patient={number}")
    assert read_all_notes(tmp_path) == sorted(set("abcd") - set(texts))


@pytest.mark.parametrize("old_name", ["1.csv", "3.csv"])
@pytest.mark.parametrize(
    ("answer", "expected_units"), [("same-patient", ["abcde"]), ("other-patient", ["ab", "abcde"])]
)
def test_old_export_under_an_unknown_former_number_adds_no_unit(
    tmp_path, old_name, answer, expected_units
):
    (tmp_path / "exports").mkdir()
    prepare_rows(tmp_path, *((9, "", text) for text in "abcd"))
    (tmp_path / "exports" / old_name).write_bytes(encode_rows(HEADER, (5, "", "a"), (5, "", "b")))
    (tmp_path / "exports/2.csv").write_bytes(encode_rows(HEADER, (9, "", "e")))
    assert "--same-text" in (run_unanswered(tmp_path, "exports", None)["error"] or "")
    for options in ([f"--same-text={answer}"], []):
        assert run_unanswered(tmp_path, "exports", None, *options)["error"] is None
        assert list_units(tmp_path) == list(map(list, expected_units))


def test_templates_of_two_patients_in_one_of_several_files_ask_nothing(tmp_path):
    (tmp_path / "exports").mkdir()
    prepare_rows(tmp_path, *((9, "", text) for text in "abc"))
    rows = [(5, "", "a"), (5, "", "b"), (9, "", "d")]
    (tmp_path / "exports/1.csv").write_bytes(encode_rows(HEADER, *rows))
    (tmp_path / "exports/2.csv").write_bytes(encode_rows(HEADER, (9, "", "e")))
    assert run_unanswered(tmp_path, "exports", None)["error"] is None
    assert list_units(tmp_path) == [list("ab"), list("abcde")]


@pytest.mark.parametrize("note_count", [1, 2])
@pytest.mark.parametrize("patient_count", [2, 3])
def test_move_of_three_patients_to_one_number_asks(tmp_path, patient_count, note_count):
    rows = [
        (1 + index // note_count, index, f"text {index}")
        for index in range(patient_count * note_count)
    ]
    prepare_rows(tmp_path, *rows, options=NO_HELD_OUT)
    moved_rows = [(999, *row[1:]) for row in rows]
    if patient_count == 3:
        assert "placeholder" in (prepare_rows(tmp_path, *moved_rows)["error"] or "")
        assert len(list_units(tmp_path)) == 3
        prepare_rows(tmp_path, *moved_rows, options=["--moved-notes=same-patient", *NO_HELD_OUT])
    assert prepare_rows(tmp_path, *moved_rows, options=NO_HELD_OUT)["error"] is None
    assert len(list_units(tmp_path)) == 1
