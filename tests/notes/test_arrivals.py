"""Only new patients give an import an id, and a patient stays old in a successor directory."""

import shutil
from contextlib import closing

import pytest

from parallax_walk.notes.store import NoteStore
from parallax_walk.notes.store.arrivals import PositionRange, count_training_units, read_imports
from tests.notes.note_files import run_data_command, run_remove
from tests.notes.note_rows import NO_HELD_OUT, TWO_PATIENTS, VOID, prepare_resources, store_rows
from tests.notes.test_backups import copy_backup_files
from tests.notes.test_wrong_erasures import build_patient


def read_import_ends(directory):
    with closing(NoteStore(directory)) as store:
        return list(read_imports(store).values())


def count_new_patients(directory, position):
    with closing(NoteStore(directory)) as store:
        return count_training_units(store, PositionRange(position, 2**62))


def test_changes_of_known_patients_add_no_import_id(tmp_path):
    store_rows(tmp_path, *TWO_PATIENTS, options=NO_HELD_OUT)
    for row in ((1, 1, "", VOID), (7, 9, "", VOID), ("", 5, "no patient"), (2, 6, "new")):
        store_rows(tmp_path, row, options=NO_HELD_OUT)
    run_remove(tmp_path, "--note-id=3")
    [end] = read_import_ends(tmp_path / "out")
    store_rows(tmp_path, (7, 7, "first note"), options=NO_HELD_OUT)
    assert len(read_import_ends(tmp_path / "out")) == 2
    assert count_new_patients(tmp_path / "out", end) == 1


@pytest.mark.parametrize("outputs", [["out"], ["out", "second"], ["out", "second", "third"]])
def test_number_with_the_replaced_texts_of_a_patient_is_old(tmp_path, outputs):
    store_rows(tmp_path, *((1, text, text) for text in "abc"), options=NO_HELD_OUT)
    for previous, output in zip(["out", *outputs], outputs, strict=False):
        rows = [(1, text, f"{text} amended") for text in "abc"]
        store_rows(tmp_path, *rows, options=[f"--previous={tmp_path / previous}"], output=output)
    end = read_import_ends(tmp_path / output)[-1]
    rows = [(2, f"archive {text}", text) for text in "abc"]
    store_rows(tmp_path, *rows, (3, 9, "new"), options=NO_HELD_OUT, output=output)
    assert count_new_patients(tmp_path / output, end) == 1


@pytest.mark.parametrize("is_stored", [False, True])
def test_linked_number_stays_old_after_a_restore_that_loses_the_link(tmp_path, is_stored):
    store_rows(tmp_path, (1, 1, "a"), options=NO_HELD_OUT)
    [end] = read_import_ends(tmp_path / "out")
    store_rows(tmp_path, (3, 3, "c"), *[(2, 2, "b")] * is_stored, options=NO_HELD_OUT)
    copy_backup_files(tmp_path / "out", tmp_path / "backup")
    prepare_resources(tmp_path, build_patient(1, 2))
    shutil.rmtree(tmp_path / "out")
    copy_backup_files(tmp_path / "backup", tmp_path / "out")
    run_data_command("erase", tmp_path / "out")
    store_rows(tmp_path, (2, 2, "b"), options=NO_HELD_OUT)
    assert count_new_patients(tmp_path / "out", end) == 1


@pytest.mark.xfail(strict=True, reason="the rows equal those of a new patient")
def test_patient_who_returns_with_a_new_number_and_new_notes_is_old(tmp_path):
    store_rows(tmp_path, (1, 1, "first stay"), options=NO_HELD_OUT)
    [end] = read_import_ends(tmp_path / "out")
    store_rows(tmp_path, (2, 2, "second stay"), options=NO_HELD_OUT)
    assert count_new_patients(tmp_path / "out", end) == 0
