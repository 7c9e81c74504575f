"""Changes that no version orders are asked about once, and links can be undone."""

import pytest

from parallax_walk.errors import ConfigurationError
from tests.notes.note_files import list_units, read_all_notes, read_directory_bytes, run_remove
from tests.notes.note_rows import (
    NO_HELD_OUT,
    TWO_PATIENTS,
    link_numbers,
    prepare_resources,
    prepare_rows,
    store_rows,
)
from tests.notes.test_uncertain_identity import build_link


@pytest.mark.parametrize(
    ("answer", "expected_text"), [("keep-stored", "5 mg"), ("use-new", "50 mg")]
)
def test_return_of_a_replaced_text_asks_once(tmp_path, answer, expected_text):
    for text in ("50 mg", "5 mg"):
        store_rows(tmp_path, (1, 1, text))
    assert "older export" in prepare_rows(tmp_path, (1, 1, "50 mg"))["error"]
    assert b"50 mg" not in read_directory_bytes(tmp_path / "out")
    for options in ([f"--conflicts={answer}"], []):
        store_rows(tmp_path, (1, 1, "50 mg"), options=options)
        assert read_all_notes(tmp_path) == [expected_text]


def test_stored_answer_changes_only_on_request(tmp_path):
    first, second = ((1, 1, text, "final", "2027-01-05") for text in "ab")
    store_rows(tmp_path, first)
    store_rows(tmp_path, second, options=["--conflicts=keep-stored"])
    [notice] = store_rows(tmp_path, second, options=["--conflicts=use-new"])["notices"]
    assert "--replace-answers" in notice and read_all_notes(tmp_path) == ["a"]
    store_rows(tmp_path, second, options=["--conflicts=use-new", "--replace-answers"])
    assert read_all_notes(tmp_path) == ["b"]


def test_no_answer_selects_one_of_two_new_texts(tmp_path):
    store_rows(tmp_path, (1, 1, "a"))
    report = prepare_rows(tmp_path, (1, 1, "b"), (1, 1, "c"), options=["--conflicts=use-new"])
    assert "--version-column" in report["error"] and read_all_notes(tmp_path) == ["a"]


def test_constant_identifier_is_refused_without_comparing_all_rows(tmp_path):
    rows = [(index, 1, f"text {index}") for index in range(30_000)]
    assert "--note-id-column" in prepare_rows(tmp_path, *rows)["error"]


def test_operator_undoes_the_link_of_a_source(tmp_path):
    store_rows(tmp_path, *TWO_PATIENTS, options=NO_HELD_OUT)
    prepare_resources(tmp_path, link := build_link("1", "replaced-by", "2"))
    assert list_units(tmp_path) == [list("abcd")]
    link_numbers(tmp_path, 2, 1, "--different")
    assert prepare_resources(tmp_path, link)["error"] is None
    assert list_units(tmp_path) == [list("ab"), list("cd")]
    assert run_remove(tmp_path, "--patient=1")["removed_count"] == 2
    assert link_numbers(tmp_path, 1, 2)["removed_count"] == 2


@pytest.mark.parametrize(
    ("arguments", "message"),
    [((1, "01"), "same record number"), ((7, 8), "either"), ((1, 2, "--different"), "third")],
)
def test_link_that_can_have_no_effect_is_refused(tmp_path, arguments, message):
    store_rows(tmp_path, *TWO_PATIENTS)
    for number in (1, 2):
        link_numbers(tmp_path, number, 3)
    with pytest.raises(ConfigurationError, match=message):
        link_numbers(tmp_path, *arguments)
