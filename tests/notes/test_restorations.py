"""Restoring a patient or a note affects no other, and holds in later exports."""

import pytest

from tests.notes.note_files import read_all_notes, read_splits, run_remove
from tests.notes.note_rows import (
    NO_HELD_OUT,
    SAME,
    VOID,
    link_numbers,
    prepare_resources,
    prepare_rows,
    store_rows,
)
from tests.notes.test_retractions import REPLACEMENT, build_version

RESTORE = "--restore-withdrawn"


def prepare_versions(directory, rows, *options):
    return prepare_rows(directory, *rows, options=[*NO_HELD_OUT, *options])


def test_templates_of_a_restored_patient_readmit_nobody(tmp_path):
    store_rows(tmp_path, (1, 1, "a"), (1, 2, "b"))
    run_remove(tmp_path, "--patient=1", "--patient=2", "--patient=3")
    rows = [(2, 3, "a"), (2, 4, "a"), (3, 5, "a"), (3, 6, "b")]
    for options in ([], [RESTORE]):
        assert store_rows(tmp_path, *rows, options=options)["merged_patient_count"] == 0
    assert store_rows(tmp_path, (1, 1, "a"), (1, 7, "new"))["withdrawn_count"] == 2
    assert read_all_notes(tmp_path) == list("aaab")


def test_restored_patient_takes_a_skipped_amendment_and_a_new_number(tmp_path):
    rows = [(1, 1, "a", "final", 1), (1, 2, "b", "final", 1)]
    changes = [(1, "new", "final", 2), (2, "", VOID, 2)]
    prepare_versions(tmp_path, rows)
    run_remove(tmp_path, "--patient=1")
    prepare_versions(tmp_path, [(1, *change) for change in changes])
    prepare_versions(tmp_path, rows[:1], RESTORE)
    for number in (1, 9):
        assert not prepare_versions(tmp_path, [(number, *change) for change in changes])["error"]
        assert read_all_notes(tmp_path) == ["new"]


def test_restoration_revives_no_replaced_document(tmp_path):
    resources = [build_version("a", 3), build_version("b", 2, id="2", **REPLACEMENT)]
    prepare_resources(tmp_path, *resources, options=["--deleted-notes=erase"])
    assert "--deleted-notes" in prepare_resources(tmp_path, *resources, options=[RESTORE])["error"]
    assert read_all_notes(tmp_path) == ["b"]


def test_repeated_retraction_without_a_version_asks_unless_the_kept_row_follows(tmp_path):
    rows = [(1, 1, "a", "final", 1), (1, 1, "", VOID, ""), (1, 1, "b", "final", 3)]
    assert "--deleted-notes" in prepare_versions(tmp_path, rows)["error"]
    for options in (["--deleted-notes=keep"], []):
        store_rows(tmp_path, *rows, options=options)
    assert "--deleted-notes" in prepare_versions(tmp_path, rows[:2])["error"]
    assert read_all_notes(tmp_path) == []
    store_rows(tmp_path, *rows)
    assert read_all_notes(tmp_path) == ["b"]


def test_retracted_note_hides_no_merge_in_a_new_directory(tmp_path):
    rows = [(1, 1, "a", "final", 1), (1, 2, "b", "final", 1), (2, 3, "c", "final", 1)]
    prepare_versions(tmp_path, [*rows, (1, 4, "d", "final", 1)])
    (tmp_path / "out").rename(tmp_path / "old")
    prepare_versions(tmp_path, [*((2, *row[1:]) for row in rows), (2, 4, "", VOID, 2)])
    assert run_remove(tmp_path, "--patient=1")["suspended_note_count"] == 3
    assert run_remove(tmp_path, "--patient=1", *SAME)["removed_count"] == 3


def test_restoration_under_a_new_number_readmits_no_patient_with_its_templates(tmp_path):
    rows = [(1, 1, "a"), (1, 2, "b"), (1, 3, "own")]
    prepare_rows(tmp_path, *rows, (2, 4, "a"), (2, 5, "b"), (2, 6, "other"))
    run_remove(tmp_path, "--patient=1", "--patient=2")
    rows = [(7, *row[1:]) for row in rows]
    assert "--moved-notes" in prepare_rows(tmp_path, *rows, options=[RESTORE])["error"]
    prepare_rows(tmp_path, *rows, options=[RESTORE, "--moved-notes=same-patient"])
    prepare_rows(tmp_path, (1, 7, "new"), (2, 8, "withdrawn"))
    assert read_all_notes(tmp_path) == ["a", "b", "new", "own"]


@pytest.mark.parametrize("note_id", [2, 4])
@pytest.mark.parametrize(
    ("answer", "expected_notes"), [("same-patient", []), ("other-patient", ["a", "new"])]
)
def test_restored_patient_with_a_retraction_of_another_removed_patient_asks(
    tmp_path, note_id, answer, expected_notes
):
    rows = [(1, 1, "a", "final", 1), (2, 2, "b", "final", 1)]
    prepare_versions(tmp_path, rows)
    run_remove(tmp_path, "--patient=1", "--patient=2")
    prepare_versions(tmp_path, rows[:1], RESTORE)
    prepare_versions(tmp_path, [(2, 4, "skipped", "final", 1)])
    rows = [(1, note_id, "", VOID, 2), (1, 3, "new", "final", 1)]
    assert "--moved-notes" in (prepare_versions(tmp_path, rows)["error"] or "")
    for options in ([f"--moved-notes={answer}"], []):
        assert prepare_versions(tmp_path, rows, *options)["error"] is None
        assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize("is_removed", [True, False])
def test_restored_note_of_a_merged_patient_keeps_its_split(tmp_path, is_removed):
    rows = [(index, index, str(index), "final", 1) for index in range(10)]
    prepare_versions(tmp_path, rows, "--held-out-fraction=0.5")
    texts = {split: text for text, split in read_splits(tmp_path).items()}
    patient_id, text = texts["training"], texts["held_out"]
    prepare_versions(tmp_path, [(patient_id, text, text, "final", 2)], "--moved-notes=same-patient")
    if is_removed:
        run_remove(tmp_path, f"--patient={patient_id}")
    else:
        prepare_versions(tmp_path, [(patient_id, text, "", VOID, 3)])
    report = prepare_versions(tmp_path, [(patient_id, text, text, "final", 4)], RESTORE)
    assert (report["added_count"], report["withheld_note_count"]) == (1, 1)


def test_removed_template_sets_no_split_of_other_patients(tmp_path):
    prepare_rows(tmp_path, *((number, "", f"own {number}") for number in range(1, 41)))
    numbers = {split: text.split()[1] for text, split in read_splits(tmp_path).items()}
    former, survivor = numbers["held_out"], numbers["training"]
    prepare_rows(tmp_path, (former, "", "template"))
    store_rows(tmp_path, (survivor, "", "template"), (survivor, "", f"own {former}"), options=SAME)
    run_remove(tmp_path, f"--patient={survivor}")
    rows = [(mrn, "", text) for mrn in range(1000, 1100) for text in (f"new {mrn}", "template")]
    store_rows(tmp_path, *rows)
    splits = {split for text, split in read_splits(tmp_path).items() if text.startswith("new")}
    assert splits == {"training", "held_out"}


@pytest.mark.parametrize("split", ["training", "held_out"])
def test_restored_note_without_an_identifier_keeps_its_split(tmp_path, split):
    rows = [(number, "", f"{kind} {number}") for number in range(1, 41) for kind in "ab"]
    prepare_rows(tmp_path, *rows)
    numbers = {split: text.split()[1] for text, split in read_splits(tmp_path).items()}
    former, survivor = numbers["held_out"], numbers["training"]
    store_rows(tmp_path, (survivor, "", "third"))
    rows = [(survivor, "", f"{kind} {former}") for kind in "ab"]
    assert prepare_rows(tmp_path, *rows, options=SAME)["withheld_note_count"] == 2
    run_remove(tmp_path, f"--patient={survivor}")
    rows = [(numbers[split], "", text) for *_, text in rows]
    report = prepare_rows(tmp_path, *rows, options=[RESTORE])
    assert (report["added_count"], report["withheld_note_count"]) == (2, 2)


def test_outdated_row_of_a_restored_note_readmits_no_other_patient(tmp_path):
    misfiled, refiled = (77, 1, "a", "final", 1), (78, 1, "a", "final", 2)
    store_rows(tmp_path, misfiled, (77, 2, "b", "final", 1), (78, 3, "c", "final", 1))
    store_rows(tmp_path, refiled, options=["--moved-notes=other-patient"])
    for request in ("--patient=77", "--note-id=1"):
        assert run_remove(tmp_path, request)["error"] is None
    store_rows(tmp_path, misfiled, refiled, options=[RESTORE])
    store_rows(tmp_path, (77, 4, "d", "final", 3))
    assert read_all_notes(tmp_path) == ["a", "c"]


@pytest.mark.parametrize("numbers", [(1, 2), (2, 1)])
def test_note_without_an_identifier_keeps_its_split_through_a_retraction_and_a_link(
    tmp_path, numbers
):
    rows = [(index, "", f"{name} {index}", "final", 1) for index in range(20) for name in "ab"]
    store_rows(tmp_path, *rows, options=["--held-out-fraction=0.5"])
    splits = read_splits(tmp_path)
    pair = [
        next(index for index in range(20) if splits[f"a {index}"] == split)
        for split in ("training", "held_out")
    ]
    store_rows(tmp_path, *((index, "", f"a {index}", VOID, 2) for index in pair))
    link_numbers(tmp_path, *pair)
    signed = zip(numbers, pair, strict=True)
    store_rows(tmp_path, *((pair[n - 1], "", f"a {index}", "final", 3) for n, index in signed))
    assert read_splits(tmp_path).items() < splits.items()
    assert len(read_splits(tmp_path)) == len(splits) - 2
