"""A misfiled note neither merges two patients nor withdraws the wrong one."""

import shutil

import pytest

from tests.notes.note_files import (
    list_units,
    read_all_notes,
    run_data_command,
    run_remove,
    run_unanswered,
)
from tests.notes.note_rows import (
    NO_HELD_OUT,
    OTHER,
    SAME,
    TWO_PATIENTS,
    VOID,
    link_numbers,
    prepare_rows,
    store_rows,
)


@pytest.mark.parametrize("target", [2, 9])
@pytest.mark.parametrize("row", [(1, 7, "x", "unsigned"), (1, 7, "", VOID), (1, 7, "", "final")])
def test_partial_move_asks_whatever_else_the_run_has(tmp_path, row, target):
    options = ["--draft-status=unsigned", *NO_HELD_OUT]
    store_rows(tmp_path, *TWO_PATIENTS, options=options)
    assert "--moved-notes" in prepare_rows(tmp_path, (target, 1, "a"), row)["error"]
    assert list_units(tmp_path) == [["a", "b"], ["c", "d"]]
    store_rows(tmp_path, (target, 1, "a"), row, options=OTHER)
    expected_units = ["acd", "b"] if target == 2 else ["a", "b", "cd"]
    assert list_units(tmp_path) == list(map(list, expected_units))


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
    store_rows(tmp_path, *rows, options=OTHER)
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


def test_only_note_of_a_patient_does_not_withdraw_a_known_patient_unasked(tmp_path):
    store_rows(tmp_path, (1, 1, "a"), (2, 3, "c"))
    run_remove(tmp_path, "--patient=1")
    assert "--moved-notes" in prepare_rows(tmp_path, (2, 1, "a"))["error"]
    assert store_rows(tmp_path, (1, 3, "c"))["removed_count"] == 1
    assert "--moved-notes" in prepare_rows(tmp_path, (2, 4, "d"))["error"]
    store_rows(tmp_path, (2, 4, "d"), options=OTHER)
    assert read_all_notes(tmp_path) == ["d"]


@pytest.mark.parametrize(
    ("answer", "expected_units"),
    [("same-patient", [["a", "b", "c"]]), ("other-patient", [["a", "c"], ["b"]])],
)
def test_new_note_under_a_number_whose_notes_have_moved_asks(tmp_path, answer, expected_units):
    prepare_rows(tmp_path, (1, 1, "a"), (2, 3, "c"), options=NO_HELD_OUT)
    prepare_rows(tmp_path, (2, 1, "a"))
    assert "--moved-notes" in prepare_rows(tmp_path, (1, 2, "b"))["error"]
    prepare_rows(tmp_path, (1, 2, "b"), options=[f"--moved-notes={answer}"])
    assert list_units(tmp_path) == expected_units


def refile_only_note(directory):
    prepare_rows(directory, (1, 1, "a"), (2, 3, "c"), (3, 4, "d"), options=NO_HELD_OUT)
    assert store_rows(directory, (2, 1, "a"))["merged_patient_count"] == 0


@pytest.mark.parametrize(
    ("patient_id", "answer", "expected_notes"),
    [(1, "other-patient", ["a", "c"]), (1, "same-patient", [])],
)
def test_removal_withholds_the_number_that_has_a_former_note(
    tmp_path, patient_id, answer, expected_notes
):
    refile_only_note(tmp_path)
    shutil.copytree(tmp_path / "out", tmp_path / "backup/out")
    requests = (f"--patient={patient_id}", "--patient=3")
    report = run_remove(tmp_path, *requests)
    assert report["unanswered"] == ["patient 1"] and "--moved-notes" in report["error"]
    assert (read_all_notes(tmp_path), report["suspended_note_count"]) == ([], 2)
    for options in ([f"--moved-notes={answer}"], []):
        assert run_remove(tmp_path, *requests, *options)["error"] is None
    for directory in (tmp_path, tmp_path / "backup"):
        assert prepare_rows(directory, (2, 1, "a"), (1, 2, "b"))["error"] is None
        assert read_all_notes(directory) == expected_notes


def test_new_directory_keeps_a_move_in_doubt(tmp_path):
    refile_only_note(tmp_path)
    store_rows(tmp_path, (2, 1, "a"), output="new")
    assert run_data_command("remove", tmp_path / "new", "--patient=1")["unanswered"]


def test_refiled_notes_merge_no_patients(tmp_path):
    store_rows(tmp_path, *TWO_PATIENTS, options=NO_HELD_OUT)
    store_rows(tmp_path, (2, 1, "a"), (2, 2, "b"))
    store_rows(tmp_path, (1, 5, "own"), options=OTHER)
    assert run_remove(tmp_path, "--patient=1")["error"] is None
    assert read_all_notes(tmp_path) == list("abcd")


def test_removal_follows_a_chain_of_numbers_without_notes(tmp_path):
    store_rows(tmp_path, (1, 1, "a"), (4, 4, "other"))
    for rows in ([(2, 1, "a"), (2, 2, "b")], [(2, 1, "", VOID)], [(3, 2, "b")]):
        store_rows(tmp_path, *rows)
    assert run_remove(tmp_path, "--patient=1")["suspended_note_count"] == 1
    assert run_remove(tmp_path, "--patient=1", *SAME)["removed_count"] == 1
    assert read_all_notes(tmp_path) == ["other"]


def test_answer_about_a_move_merges_no_patients_with_a_template(tmp_path):
    prepare_rows(tmp_path, *TWO_PATIENTS, (3, 5, "template"), options=NO_HELD_OUT)
    rows, options = [(9, 1, "a"), (4, 6, "template")], ["--moved-notes=same-patient", *NO_HELD_OUT]
    store_rows(tmp_path, *rows, options=options)
    assert list_units(tmp_path) == [["a", "b"], ["c", "d"], ["template"], ["template"]]


def test_answer_about_templates_decides_no_move(tmp_path):
    options = ["--same-text=other-patient", *NO_HELD_OUT]
    store_rows(tmp_path, *TWO_PATIENTS, options=options)
    store_rows(tmp_path, (4, "", "x"), (4, "", "y"), options=options)
    for rows in ([(8, 1, "a")], [(9, "", "x"), (9, "", "y")]):
        assert "--moved-notes" in prepare_rows(tmp_path, *rows, options=options)["error"]


def test_question_names_every_move_that_its_answer_decides(tmp_path):
    store_rows(tmp_path, *TWO_PATIENTS, (3, 5, "e"))
    rows = [(7, 1, "a"), (8, 3, "c"), (9, 5, "e")]
    error = prepare_rows(tmp_path, *rows)["error"]
    assert [f"line {number}" in error for number in (2, 3, 4)] == [True, True, False]
    assert store_rows(tmp_path, *rows, options=SAME)["merged_patient_count"] == 2
    assert run_remove(tmp_path, "--patient=3")["removed_count"] == 0


def test_backup_keeps_a_note_that_was_misfiled_repeatedly(tmp_path):
    prepare_rows(tmp_path, *TWO_PATIENTS, (3, 5, "e"), (4, 6, "f"), options=NO_HELD_OUT)
    shutil.copytree(tmp_path / "out", tmp_path / "backup/out")
    for directory in (tmp_path, tmp_path / "backup"):
        for patient_id in (2, 3, 4):
            store_rows(directory, (patient_id, 1, "a"), options=OTHER * (directory == tmp_path))
        run_remove(directory, "--patient=3")
        assert read_all_notes(directory) == ["a", "b", "c", "d", "f"]


def test_templates_under_other_identifiers_merge_no_patients(tmp_path):
    prepare_rows(tmp_path, *TWO_PATIENTS)
    rows = [(2, 5, "a"), (2, 6, "b")]
    store_rows(tmp_path, *rows)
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
def test_number_whose_note_has_reached_a_removed_patient_is_asked_about(
    tmp_path, answer, expected_notes
):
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
    link_numbers(tmp_path, 1, 2)
    for version, row in enumerate(rows, 1):
        assert prepare_rows(tmp_path, (*row, "final", version))["error"] is None
    shutil.copytree(tmp_path / "out", tmp_path / "backup/out")
    link_numbers(tmp_path, 1, 2, "--different")
    run_remove(tmp_path, f"--patient={removed_patient}")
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


def test_same_patient_answer_decides_no_later_template(tmp_path):
    store_rows(tmp_path, (1, "", "a"), (1, "", "b"), (2, "", "template"), (3, "", "c"))
    store_rows(tmp_path, (9, "", "a"), (9, "", "b"), options=["--same-text=same-patient"])
    run_remove(tmp_path, "--patient=2")
    assert "--same-text" in prepare_rows(tmp_path, (3, "", "template"))["error"]
    store_rows(tmp_path, (3, "", "template"), options=["--same-text=other-patient"])
    store_rows(tmp_path, (3, "", "a"))
    assert list_units(tmp_path) == [["a", "b"], ["a", "c", "template"]]


def test_question_names_every_pair_of_equal_texts_whichever_runs_have_them(tmp_path):
    store_rows(tmp_path, *((number, "", text) for number, _, text in TWO_PATIENTS))
    store_rows(tmp_path, (8, "", "a"), (9, "", "c"))
    error = prepare_rows(tmp_path, (8, "", "b"), (9, "", "d"))["error"]
    assert "line 2" in error and "line 3" in error


def test_few_texts_of_a_removed_patient_withdraw_nobody_unasked(tmp_path):
    prepare_rows(tmp_path, *((1, "", text) for text in "abcde"))
    run_remove(tmp_path, "--patient=1")
    assert "--same-text" in prepare_rows(tmp_path, (8, "", "a"), (8, "", "b"))["error"]
    assert "--same-text" in prepare_rows(tmp_path, *((9, "", text) for text in "abcde"))["error"]
    assert read_all_notes(tmp_path) == []


@pytest.mark.parametrize("moved_count", [1, 2])
def test_changed_number_beside_a_misfiled_note_asks(tmp_path, moved_count):
    prepare_rows(tmp_path, *TWO_PATIENTS, (1, 5, "misfiled"), options=NO_HELD_OUT)
    rows = [(2, 5, "misfiled"), *[(9, 1, "a"), (9, 2, "b")][:moved_count]]
    error = prepare_rows(tmp_path, *rows)["error"]
    assert "line 2" in error and "2 case(s)" in error and "data link" in error
    link_numbers(tmp_path, 1, 2, "--different")
    prepare_rows(tmp_path, *rows, options=["--moved-notes=same-patient"])
    assert list_units(tmp_path) == [["a", "b"], ["c", "d", "misfiled"]]
    assert run_remove(tmp_path, "--patient=1", *SAME)["removed_count"] == 2


def test_merge_keeps_equal_texts_with_different_identifiers(tmp_path):
    prepare_rows(tmp_path, *TWO_PATIENTS[:2], options=NO_HELD_OUT)
    prepare_rows(tmp_path, (9, 1, "a"), (9, 7, "b"), options=["--moved-notes=same-patient"])
    assert read_all_notes(tmp_path) == ["a", "b", "b"]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_earlier_versions_of_removed_notes_withdraw_nobody(tmp_path, is_replaced):
    rows = [(number, text, text, "final", number) for number in (2, 1) for text in "ab"]
    rows.append((1, "c", "c", "final", 1))
    store_rows(tmp_path, *rows, options=OTHER)
    run_remove(tmp_path, "--patient=2")
    if is_replaced:
        shutil.rmtree(tmp_path / "out")
    store_rows(tmp_path, *rows[0 if is_replaced else 2 :])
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
@pytest.mark.parametrize(
    ("numbers", "answer", "expected_notes"), [("992", SAME, ["c"]), ("912", OTHER, ["a", "c"])]
)
def test_new_directory_follows_a_changed_number(
    tmp_path, has_note_ids, numbers, answer, expected_notes
):
    for output, patient_ids in (("old", "112"), ("out", numbers)):
        pairs = zip(patient_ids, "abc", strict=True)
        rows = [(patient_id, text * has_note_ids, text) for patient_id, text in pairs]
        store_rows(tmp_path, *rows, options=NO_HELD_OUT + answer, output=output)
    assert run_remove(tmp_path, "--patient=1", *answer)["error"] is None
    assert read_all_notes(tmp_path) == expected_notes


def test_repeated_exports_keep_notes_that_were_misfiled_under_a_removed_patient(tmp_path):
    nights = [[(1, 1, "a"), (1, 2, "b"), (1, 3, "c"), (2, 4, "d")], [(2, 2, "b"), (2, 3, "c")]]
    for rows in nights:
        store_rows(tmp_path, *rows, options=NO_HELD_OUT + OTHER)
    run_remove(tmp_path, "--patient=1")
    for rows in (nights[0] + nights[1], nights[0]):
        assert "--conflicts" in prepare_rows(tmp_path, *rows)["error"]
    for options in (["--conflicts=keep-stored"], []):
        store_rows(tmp_path, *nights[0], options=options)
    assert read_all_notes(tmp_path) == ["b", "c", "d"]


def test_two_changes_of_a_number_in_one_run_without_note_identifiers_need_links(tmp_path):
    store_rows(tmp_path, (1, "", "a"), (1, "", "b"))
    link_numbers(tmp_path, 1, 8)
    rows = [(number, "", text) for number in (8, 9) for text in "ab"]
    assert "--same-text" in prepare_rows(tmp_path, *rows)["error"]
    link_numbers(tmp_path, 8, 9)
    assert store_rows(tmp_path, *rows)["added_count"] == 0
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


def test_later_number_does_not_hide_a_move_to_a_removed_one(tmp_path):
    store_rows(tmp_path, *TWO_PATIENTS)
    run_remove(tmp_path, "--patient=8")
    rows = [(number, *row[1:], "final", number) for number in (8, 9) for row in TWO_PATIENTS[:2]]
    assert "--moved-notes" in prepare_rows(tmp_path, *rows)["error"]
    store_rows(tmp_path, *rows, options=SAME)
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
    prepare_rows(tmp_path, (2, "", "c"), (2, "", "d"), (1, "", "a"), (1, "", "b"))
    for number, texts in nights:
        rows = [(number, "", text) for text in texts]
        assert number == 1 or "--same-text" in prepare_rows(tmp_path, *rows)["error"]
        store_rows(tmp_path, *rows, options=["--same-text=same-patient"])
    assert read_all_notes(tmp_path) == list("abcd")
    run_remove(tmp_path, f"--patient={number}")
    assert read_all_notes(tmp_path) == sorted(set("abcd") - set(texts))


@pytest.mark.parametrize(
    ("answer", "expected_units"), [(SAME, ["abcde"]), (OTHER, ["ab", "abcde"])]
)
def test_old_export_under_an_unknown_former_number_adds_no_unit(tmp_path, answer, expected_units):
    store_rows(tmp_path, *((9, "", text) for text in "abcd"))
    rows = [(5, "", "a"), (5, "", "b"), (9, "", "e")]
    assert "--same-text" in prepare_rows(tmp_path, *rows)["error"]
    for options in (answer, []):
        store_rows(tmp_path, *rows, options=options)
        assert list_units(tmp_path) == list(map(list, expected_units))


def test_two_texts_of_only_two_patients_ask_although_the_run_has_both(tmp_path):
    store_rows(tmp_path, *((9, "", text) for text in "abc"))
    rows = [(5, "", "a"), (5, "", "b"), (9, "", "d")]
    assert "--moved-notes" in prepare_rows(tmp_path, *rows)["error"]
    store_rows(tmp_path, *rows, options=OTHER)
    assert list_units(tmp_path) == [list("ab"), list("abcd")]


def test_move_of_several_patients_to_a_placeholder_merges_none(tmp_path):
    rows = [(1 + index // 2, index, f"text {index}") for index in range(6)]
    store_rows(tmp_path, *rows, options=NO_HELD_OUT)
    units = list_units(tmp_path)
    store_rows(tmp_path, *((999, *row[1:], "final", 1) for row in rows))
    assert "--moved-notes" in prepare_rows(tmp_path, (1, 7, "new"))["error"]
    assert run_remove(tmp_path, "--patient=1")["removed_count"] == 0
    store_rows(tmp_path, *((*row, "final", 2) for row in rows), options=OTHER)
    assert list_units(tmp_path) == units[1:]


@pytest.mark.parametrize(
    ("policy", "expected_notes"), [("merge", ["c", "d"]), ("refile", list("acd"))]
)
def test_policy_decides_every_later_move_of_its_source(tmp_path, policy, expected_notes):
    store_rows(tmp_path, *TWO_PATIENTS, options=[f"--moved-notes={policy}"])
    store_rows(tmp_path, (9, 1, "a"))
    assert run_remove(tmp_path, "--patient=1")["error"] is None
    assert read_all_notes(tmp_path) == expected_notes
    assert prepare_rows(tmp_path, (8, 3, "c"), options=["--moved-notes=ask"])["error"]
