"""An export that leaves a note's or a patient's identity in doubt loses and leaks nothing."""

import shutil

import pytest

from tests.notes.note_files import (
    build_document,
    encode_rows,
    list_units,
    read_all_notes,
    read_splits,
    run_remove,
)
from tests.notes.note_rows import (
    NO_HELD_OUT,
    SAME,
    TWO_PATIENTS,
    prepare_resources,
    prepare_rows,
    store_rows,
)
from tests.notes.test_nightly_exports import build_bundle


def build_patient_document(text, patient_id, **fields):
    return build_document(text, id=text, subject={"reference": f"Patient/{patient_id}"}, **fields)


def build_link(patient_id, link_type, other_id):
    link = {"type": link_type, "other": {"reference": f"Patient/{other_id}"}}
    return {"resourceType": "Patient", "id": patient_id, "link": [link]}


@pytest.mark.parametrize("is_withdrawn", [False, True])
@pytest.mark.parametrize("link", [("A", "replaced-by", "B"), ("B", "replaces", "A")])
def test_linked_patients_are_one_unit_and_share_a_withdrawal(tmp_path, link, is_withdrawn):
    documents = [build_patient_document(name.lower(), name) for name in "ABC"]
    prepare_resources(tmp_path, *documents, options=NO_HELD_OUT)
    if is_withdrawn:
        run_remove(tmp_path, "--patient=A")
    assert prepare_resources(tmp_path, build_link(*link))["error"] is None
    prepare_resources(tmp_path, build_patient_document("later", "B"))
    assert list_units(tmp_path) == [["a", "b", "later"], ["c"]][is_withdrawn:]


def test_old_identifier_of_a_patient_links_its_notes(tmp_path):
    prepare_resources(tmp_path, build_bundle(0, [{"value": "M1"}]))
    prepare_resources(tmp_path, build_bundle(1, [{"value": "M1", "use": "old"}, {"value": "M2"}]))
    assert list_units(tmp_path) == [["<0>", "<1>"]]


@pytest.mark.parametrize(
    ("answer", "expected_units"),
    [("same-patient", [["a", "b", "c"]]), ("other-patient", [["a", "b"], ["a", "b", "c"]])],
)
@pytest.mark.parametrize("is_stored", [False, True])
def test_copy_under_a_new_number_in_one_run_asks(tmp_path, is_stored, answer, expected_units):
    rows = [(1, "", "a"), (1, "", "b"), (9, "", "a"), (9, "", "b"), (9, "", "c")]
    if is_stored:
        prepare_rows(tmp_path, *rows[:2])
    assert "--same-text" in prepare_rows(tmp_path, *rows)["error"]
    prepare_rows(tmp_path, *rows, options=[f"--moved-notes={answer}"])
    assert list_units(tmp_path) == expected_units


def test_templates_that_several_patients_share_need_no_answer(tmp_path):
    rows = [(patient, "", text) for patient in range(3) for text in ("No show", "Phone call")]
    assert prepare_rows(tmp_path, *rows)["added_count"] == 6


def test_reused_identifiers_without_patients_replace_no_note(tmp_path):
    store_rows(tmp_path, ("", 1, "knee pain"), ("", 2, "dry cough"))
    rows = [("", 1, "eye exam"), ("", 2, "arm rash")]
    assert "--note-id-column ''" in prepare_rows(tmp_path, *rows)["error"]
    store_rows(tmp_path, *rows, options=["--note-id-column=", "--replace-answers"])
    assert read_all_notes(tmp_path) == ["arm rash", "dry cough", "eye exam", "knee pain"]


@pytest.mark.parametrize(
    ("row", "answer", "expected_notes"),
    [
        ((2, 2, "b"), "other-patient", ["c", "d", "later"]),
        ((1, 4, "d"), "other-patient", ["c", "later"]),
        ((2, 2, "b"), "same-patient", []),
        ((1, 4, "d"), "same-patient", []),
    ],
)
def test_one_note_shared_with_a_withdrawn_patient_asks(tmp_path, row, answer, expected_notes):
    prepare_rows(tmp_path, *TWO_PATIENTS)
    run_remove(tmp_path, "--patient=1")
    row = (*row, "final", 1)
    assert "--moved-notes" in prepare_rows(tmp_path, row)["error"]
    assert read_all_notes(tmp_path) == ["c", "d"]
    prepare_rows(tmp_path, row, options=[f"--moved-notes={answer}"])
    rows = [*TWO_PATIENTS, row, (2, 5, "later")]
    store_rows(tmp_path, *rows)
    assert read_all_notes(tmp_path) == expected_notes
    shutil.rmtree(tmp_path / "out")
    store_rows(tmp_path, *rows)
    assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize("rows", [[(2, 1, "a"), (2, 2, "b")], [(1, 3, "c"), (1, 4, "d")]])
def test_merge_with_a_withdrawn_patient_withdraws_both(tmp_path, rows):
    prepare_rows(tmp_path, *TWO_PATIENTS)
    run_remove(tmp_path, "--patient=1")
    assert "--moved-notes" in prepare_rows(tmp_path, *rows, (2, 5, "later"))["error"]
    store_rows(tmp_path, *rows, (2, 5, "later"), options=SAME)
    assert read_all_notes(tmp_path) == []


def test_only_text_of_a_withdrawn_patient_under_a_new_number_asks(tmp_path):
    prepare_rows(tmp_path, (1, "", "a"))
    run_remove(tmp_path, "--patient=1")
    rows = [(9, "", "a"), (9, "", "b")]
    assert "--same-text" in prepare_rows(tmp_path, *rows)["error"]
    assert prepare_rows(tmp_path, *rows, options=["--same-text=same-patient"])["error"] is None
    assert read_all_notes(tmp_path) == []


def test_new_record_numbers_keep_their_splits_without_the_old_directory(tmp_path):
    for offset in (0, 5000):
        rows = [(index + offset, index, f"<{index}>") for index in range(200)]
        store_rows(tmp_path, *rows)
    splits = read_splits(tmp_path)
    shutil.rmtree(tmp_path / "out")
    store_rows(tmp_path, *rows)
    assert read_splits(tmp_path) == splits


def test_later_fhir_forms_of_a_replacement_retract_the_note(tmp_path):
    old, new = ({"meta": {"lastUpdated": f"{year}-01-01"}} for year in (2026, 2027))
    prepare_resources(tmp_path, build_document("a", id="a"), build_document("b", id="b", **old))
    relation = {
        "code": {"coding": [{"code": "replaces"}]},
        "target": {"reference": "DocumentReference/a"},
    }
    superseded = build_document("b (void)", id="b", status="superseded", **new)
    prepare_resources(tmp_path, build_document("c", id="c", relatesTo=[relation]), superseded)
    assert read_all_notes(tmp_path) == ["c"]


def test_amendment_without_a_usable_text_fails_the_import(tmp_path):
    prepare_rows(tmp_path, (1, 1, "50 mg"), (2, 2, ""))
    rows = [(1, 1, "NULL"), (2, 2, ""), (3, 3, "c")]
    assert "no usable text" in prepare_rows(tmp_path, *rows)["error"]
    pdf = build_document("5 mg", "application/pdf", id="1")
    assert (
        "no usable text" in prepare_resources(tmp_path, pdf, build_document("c", id="c"))["error"]
    )
    assert prepare_rows(tmp_path, *rows, options=["--skip-bad-rows"])["added_count"] == 1
    (tmp_path / "b.csv").write_bytes(encode_rows(("mrn", "note_id", "text"), *rows))
    assert run_remove(tmp_path, "--notes", tmp_path / "b.csv")["removed_count"] == 2
    assert prepare_rows(tmp_path, *rows)["error"] is None


@pytest.mark.parametrize("step", [1, -1])
def test_object_that_omits_its_patient_is_no_unit_of_its_own(tmp_path, step):
    records = [{"mrn": 1, "note_id": 1, "text": "a"}, {"note_id": 2, "text": "b"}][::step]
    assert "patient identifier is missing" in prepare_resources(tmp_path, *records)["error"]


@pytest.mark.parametrize(
    ("name", "harmless_value", "value"),
    [
        ("label", True, False),
        ("tools", [], [{"name": "lookup"}]),
        ("chat_template_kwargs", None, {"enable_thinking": False}),
    ],
)
def test_field_that_changes_an_example_cannot_be_ignored(tmp_path, name, harmless_value, value):
    records = [
        {"prompt": "Dose?", "completion": completion, name: item}
        for completion, item in (("5 mg", harmless_value), ("50 mg", value))
    ]
    options = ["--ignore-other-columns"]
    assert repr(name) in prepare_resources(tmp_path, *records, options=options)["error"]
    prepare_resources(tmp_path, *records, options=[*options, "--skip-bad-rows"])
    assert [note.completion for note in read_all_notes(tmp_path)] == ["5 mg"]
