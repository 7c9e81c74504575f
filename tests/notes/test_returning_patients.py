"""A removed patient does not return under another spelling, or with new identifiers."""

import pytest

from tests.notes.note_files import read_all_notes, run_remove
from tests.notes.note_rows import NO_HELD_OUT, OTHER, SAME, VOID, prepare_rows, store_rows

SPELLINGS = [
    *("1,234,567", "1.234.567", "1 234 567", "1\u202f234\u202f567", "1'234'567"),
    *("12,34,567", "1,234,567.00", '="1234567"', '="001234567"', "'1234567"),
]
TEXTS = [f"summary {index}" for index in range(4)]


@pytest.mark.parametrize("spelling", SPELLINGS)
@pytest.mark.parametrize("step", [1, -1])
def test_source_keeps_its_number_format(tmp_path, spelling, step):
    first, second = ("1234567", spelling)[::step]
    store_rows(tmp_path, (first, first, "a"))
    for row in ((second, first, "a"), (first, second, "", VOID)):
        assert "number format" in prepare_rows(tmp_path, row)["error"]
    store_rows(tmp_path, (first, first, "", VOID))


@pytest.mark.parametrize("is_removed", [False, True])
def test_punctuated_spelling_of_a_known_number_asks(tmp_path, is_removed):
    store_rows(tmp_path, (1234567, 1, "a"))
    rows = [("123-45-67", 2, "b")]
    if is_removed:
        run_remove(tmp_path, "--patient=1234567")
        rows += [("765-43-21", 3, "c"), ("765-43-22", 4, "d")]
    assert "format" in prepare_rows(tmp_path, *rows)["error"]


def test_signs_suffixes_and_fractions_are_no_new_formats(tmp_path):
    store_rows(tmp_path, (48730756, "312.99", "a"), (-48730756, "312.98", "b"))
    store_rows(tmp_path, ("48730756-1", "312.100", "c"))


@pytest.mark.parametrize("plain", ["0048213", "48213"])
@pytest.mark.parametrize("is_stored", [False, True])
def test_formula_with_leading_zeros_is_a_spelling_of_the_number(tmp_path, plain, is_stored):
    store_rows(tmp_path, ('="0048213"' if is_stored else '="7"', 1, "a"))
    if not is_stored:
        run_remove(tmp_path, "--patient", '="0048213"')
    assert "format" in prepare_rows(tmp_path, (plain, 2, "b"), options=["--source=lab"])["error"]


def test_one_format_covers_short_and_long_numbers(tmp_path):
    for number in ("7", "1,234", "999", "1,234,567"):
        store_rows(tmp_path, (number, number, number))


@pytest.mark.parametrize("spelling", ["1,234,567", "1.234.567", '="1234567"'])
@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("option", ["--source=lab", "--replace-answers"])
@pytest.mark.parametrize(("answer", "expected"), [(SAME, []), (OTHER, ["new"])])
def test_removed_number_in_another_format_asks(tmp_path, spelling, step, option, answer, expected):
    first, second = ("1234567", spelling)[::step]
    store_rows(tmp_path, (first, 1, "a"))
    run_remove(tmp_path, f"--patient={first}")
    assert "format" in prepare_rows(tmp_path, (second, 2, "new"), options=[option])["error"]
    store_rows(tmp_path, (second, 2, "new"), options=[option, *answer])
    assert read_all_notes(tmp_path) == expected


def test_removal_in_another_format_withholds_the_patient(tmp_path):
    store_rows(tmp_path, ("1,234,567", 1, "a"))
    assert run_remove(tmp_path, "--patient=1234567")["suspended_note_count"] == 1
    assert run_remove(tmp_path, "--patient=1234567", *SAME)["removed_count"] == 1


def build_rows(number, texts=TEXTS):
    return [(number, f"{number}-{text}", text) for text in texts]


@pytest.mark.parametrize("is_stored", [False, True])
@pytest.mark.parametrize(
    ("removed_texts", "returning_texts", "other_texts"),
    [(TEXTS, TEXTS, "xyz"), (TEXTS, TEXTS[:1], ""), (TEXTS[:1], TEXTS[:1], "xyz")],
)
def test_texts_of_a_removed_patient_with_new_identifiers_ask(
    tmp_path, is_stored, removed_texts, returning_texts, other_texts
):
    store_rows(tmp_path, (9, "9-a", "other"), *build_rows(1, removed_texts) * is_stored)
    run_remove(tmp_path, "--patient=1")
    store_rows(tmp_path, *build_rows(1, removed_texts), *build_rows(2, other_texts))
    rows = build_rows(2, returning_texts)
    assert "--same-text" in prepare_rows(tmp_path, *rows)["error"]
    store_rows(tmp_path, *rows, options=["--same-text=same-patient", "--allow-erasing=3"])
    assert read_all_notes(tmp_path) == ["other"]


def test_site_list_recognizes_the_texts_in_an_unrelated_directory(tmp_path):
    store_rows(tmp_path, *build_rows(1))
    run_remove(tmp_path, "--patient=1")
    report = prepare_rows(tmp_path, *build_rows(2), options=["--no-previous"], output="new")
    assert "--same-text" in report["error"]


@pytest.mark.parametrize("moved_count", [3, 4])
@pytest.mark.parametrize("is_snapshot", [False, True])
def test_removal_finds_reissued_notes_whose_old_copies_are_deleted(
    tmp_path, moved_count, is_snapshot
):
    store_rows(tmp_path, *(rows := build_rows(1)))
    new_rows = build_rows(2, TEXTS[:moved_count])
    if is_snapshot:
        options = ["--snapshot", "--allow-erasing=4"]
        store_rows(tmp_path, *rows[moved_count:], *new_rows, options=options)
    else:
        store_rows(tmp_path, *((*row, VOID) for row in rows[:moved_count]), *new_rows)
    assert run_remove(tmp_path, "--patient=1")["unanswered"] and read_all_notes(tmp_path) == []
    assert run_remove(tmp_path, "--patient=1", *SAME)["error"] is None


@pytest.mark.parametrize("requests", [[[1, 2]], [[1], [2]]])
@pytest.mark.parametrize("is_imported_last", [False, True])
def test_texts_of_two_removed_numbers_are_no_template(tmp_path, requests, is_imported_last):
    store_rows(tmp_path, *(rows := build_rows(1)))
    store_rows(tmp_path, *((*row, VOID) for row in rows), *build_rows(2))
    if not is_imported_last:
        store_rows(tmp_path, *build_rows(3))
    for numbers in requests:
        report = run_remove(
            tmp_path, *(f"--patient={number}" for number in numbers), *(OTHER * is_imported_last)
        )
    if is_imported_last:
        assert "--moved-notes" in prepare_rows(tmp_path, *build_rows(3))["error"]
        store_rows(tmp_path, *build_rows(3), options=SAME)
    else:
        assert report["unanswered"] and read_all_notes(tmp_path) == []
        assert run_remove(tmp_path, "--patient=2", *SAME)["error"] is None
    assert read_all_notes(tmp_path) == []


def test_templates_of_many_removed_patients_ask_nothing(tmp_path):
    store_rows(tmp_path, *(row for number in range(1, 6) for row in build_rows(number)))
    assert not run_remove(tmp_path, *(f"--patient={item}" for item in range(1, 5)))["unanswered"]


def test_templates_of_a_removed_patient_ask_nothing(tmp_path):
    store_rows(tmp_path, *build_rows(1), *build_rows(2, "xyz"), *build_rows(3, TEXTS[1:2]))
    assert run_remove(tmp_path, "--patient=1")["error"] is None
    store_rows(tmp_path, *build_rows(2, TEXTS[:1]), *build_rows(4, TEXTS[1:2]))


@pytest.mark.parametrize(("answer", "expected"), [(SAME, []), (OTHER, TEXTS)])
def test_removal_asks_about_a_number_that_already_has_the_texts(tmp_path, answer, expected):
    store_rows(tmp_path, *build_rows(1), *build_rows(2), options=NO_HELD_OUT)
    assert run_remove(tmp_path, "--patient=1")["unanswered"] and read_all_notes(tmp_path) == []
    assert run_remove(tmp_path, "--patient=1", *answer)["error"] is None
    assert read_all_notes(tmp_path) == expected


@pytest.mark.parametrize(("answer", "expected"), [(SAME, []), (OTHER, ["a"])])
def test_removal_finds_an_only_note_that_was_reissued_before_it(tmp_path, answer, expected):
    store_rows(tmp_path, *build_rows(1, "a"), *build_rows(2, "a"), options=NO_HELD_OUT)
    assert run_remove(tmp_path, "--patient=1")["unanswered"] and read_all_notes(tmp_path) == []
    assert run_remove(tmp_path, "--patient=1", *answer)["error"] is None
    assert read_all_notes(tmp_path) == expected


@pytest.mark.xfail(strict=True, reason="the store equals one with a template of two patients")
def test_removal_finds_an_only_note_that_was_reissued_beside_other_notes(tmp_path):
    store_rows(tmp_path, *build_rows(1, "a"), *build_rows(2, "ab"))
    run_remove(tmp_path, "--patient=1")
    assert "a" not in read_all_notes(tmp_path)
