"""A text that several patients have changes no note's split, and hides no changed number."""

import sqlite3
from contextlib import closing

import pytest

from tests.notes.note_files import (
    list_units,
    read_splits,
)
from tests.notes.note_rows import (
    NO_HELD_OUT,
    OTHER,
    link_numbers,
    prepare_rows,
    store_rows,
)


def prepare_both_splits(tmp_path):
    """Return a training patient and a held-out one. Patient N has the note N with the text N."""
    rows = [(number, number, str(number)) for number in range(1, 20)]
    prepare_rows(tmp_path, *rows, options=["--held-out-fraction=0.5"])
    patients = {split: int(text) for text, split in read_splits(tmp_path).items()}
    return patients["training"], patients["held_out"]


def replace_directory(tmp_path, *rows):
    (tmp_path / "out").rename(tmp_path / "old")
    return store_rows(tmp_path, *rows)


def test_returning_note_keeps_its_split_despite_an_inherited_text(tmp_path):
    patient, other = prepare_both_splits(tmp_path)
    replace_directory(tmp_path, (patient, patient, patient), (other, other, other))
    for version, status in enumerate(["final", "entered-in-error", "final"], 1):
        row = (patient, patient, other, status, version)
        report = prepare_rows(tmp_path, row)
    assert (report["training_note_count"], report["withheld_note_count"]) == (1, 0)


def test_withheld_template_stays_withheld_in_a_replaced_directory(tmp_path):
    patient, other = prepare_both_splits(tmp_path)
    prepare_rows(tmp_path, (other, 100, "template"), (other, 101, "template"))
    rows = [(patient, patient, patient), (patient, 100, "template"), (other, 101, "template")]
    assert prepare_rows(tmp_path, *rows, options=OTHER)["withheld_note_count"] == 1
    assert replace_directory(tmp_path, *rows)["withheld_note_count"] == 1


@pytest.mark.parametrize("texts", [["a", "template"], ["form", "template"]])
@pytest.mark.parametrize("is_linked", [False, True])
def test_changed_number_with_template_texts_needs_a_link_or_a_snapshot(tmp_path, texts, is_linked):
    """Without note identifiers, a new patient would have the same rows."""
    other_rows = [(9, "", text) for text in ("form", "template", *range(20))]
    other_rows += [(8, "", "form"), (7, "", "template")]
    store_rows(tmp_path, *other_rows, *((1, "", text) for text in texts), options=NO_HELD_OUT)
    if is_linked:
        link_numbers(tmp_path, 1, 2)
    options = NO_HELD_OUT if is_linked else [*NO_HELD_OUT, "--snapshot"]
    store_rows(tmp_path, *other_rows, *((2, "", text) for text in texts), options=options)
    assert len(list_units(tmp_path)) == 4 and texts in list_units(tmp_path)


def test_inherited_text_sets_no_split_of_new_patients(tmp_path):
    _, other = prepare_both_splits(tmp_path)
    replace_directory(tmp_path, (other, other, other))
    # Release 0.4.0 kept nothing but the text's split.
    with closing(sqlite3.connect(tmp_path / "out" / "notes.sqlite")) as connection, connection:
        connection.execute("DELETE FROM history")
    rows = [(number, number, other) for number in range(100, 120)]
    report = store_rows(tmp_path, *rows, options=NO_HELD_OUT)
    assert (report["training_unit_count"], report["held_out_unit_count"]) == (20, 1)
