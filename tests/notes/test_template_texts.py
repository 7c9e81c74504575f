"""A text that several patients have changes no note's split, and hides no changed number."""

import sqlite3
from contextlib import closing

import pytest

from tests.notes.note_files import (
    encode_rows,
    list_units,
    read_splits,
    run_unanswered,
)
from tests.notes.test_nightly_exports import HEADER, prepare_rows
from tests.notes.test_uncertain_identity import NO_HELD_OUT


def prepare_both_splits(tmp_path):
    """Return a training patient and a held-out one. Patient N has the note N with the text N."""
    rows = [(number, number, str(number)) for number in range(1, 20)]
    prepare_rows(tmp_path, *rows, options=["--held-out-fraction=0.5"])
    patients = {split: int(text) for text, split in read_splits(tmp_path).items()}
    return patients["training"], patients["held_out"]


def replace_directory(tmp_path, *rows):
    (tmp_path / "out").rename(tmp_path / "old")
    return run_unanswered(tmp_path, "a.csv", encode_rows(HEADER, *rows))


def test_returning_note_keeps_its_split_despite_an_inherited_text(tmp_path):
    patient, other = prepare_both_splits(tmp_path)
    replace_directory(tmp_path, (patient, patient, patient), (other, other, other))
    header = (*HEADER, "state", "changed")
    options = ["--status-column=state", "--version-column=changed", "--same-text=other-patient"]
    for version, status in enumerate(["final", "entered-in-error", "final"], 1):
        row = (patient, patient, other, status, version)
        report = prepare_rows(tmp_path, row, header=header, options=options)
    assert (report["training_note_count"], report["withheld_note_count"]) == (1, 0)


def test_withheld_template_stays_withheld_in_a_replaced_directory(tmp_path):
    patient, other = prepare_both_splits(tmp_path)
    prepare_rows(tmp_path, (other, 100, "template"), (other, 101, "template"))
    rows = [(patient, patient, patient), (patient, 100, "template"), (other, 101, "template")]
    assert prepare_rows(tmp_path, *rows)["withheld_note_count"] == 1
    assert replace_directory(tmp_path, *rows)["withheld_note_count"] == 1


@pytest.mark.parametrize(
    "texts",
    [
        ["a", "template"],
        pytest.param(
            ["form", "template"],
            marks=pytest.mark.xfail(strict=True, reason="a new patient has the same rows"),
        ),
    ],
)
def test_changed_number_with_template_texts_asks(tmp_path, texts):
    def prepare_texts(*rows, options=()):
        return prepare_rows(
            tmp_path, *rows, header=("mrn", "text"), options=[*NO_HELD_OUT, *options]
        )

    prepare_texts((9, "form"), (9, "template"), (9, "z"), *((1, text) for text in texts))
    rows = [(2, text) for text in texts]
    assert "--same-text" in (prepare_texts(*rows)["error"] or "")
    assert prepare_texts(*rows, options=["--same-text=same-patient"])["error"] is None
    assert len(list_units(tmp_path)) == 2


@pytest.mark.parametrize(
    "lists_former_notes",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, reason="release 0.4.0 listed no former notes"),
        ),
    ],
)
def test_inherited_text_sets_no_split_of_new_patients(tmp_path, lists_former_notes):
    _, other = prepare_both_splits(tmp_path)
    replace_directory(tmp_path, (other, other, other))
    if not lists_former_notes:
        with closing(sqlite3.connect(tmp_path / "out" / "notes.sqlite")) as connection:
            connection.execute("DROP TABLE former_notes")
    rows = [(number, number, other) for number in range(100, 120)]
    report = prepare_rows(tmp_path, *rows, options=[*NO_HELD_OUT, "--same-text=other-patient"])
    assert (report["training_unit_count"], report["held_out_unit_count"]) == (20, 1)
