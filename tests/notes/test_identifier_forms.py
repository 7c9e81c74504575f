"""An identifier or a text is the same in every form in which exports write it."""

import unicodedata
from decimal import Decimal

import pytest

from tests.notes.note_files import (
    build_document,
    encode_json_lines,
    list_units,
    read_all_notes,
    run_remove,
    run_unanswered,
)
from tests.notes.test_ambiguous_sources import encode_table
from tests.notes.test_nightly_exports import prepare_resources, prepare_rows
from tests.notes.test_removal_scope import remove_records
from tests.notes.test_uncertain_identity import NO_HELD_OUT, build_patient_document


def build_patient(patient_id, number):
    return {
        "resourceType": "Patient",
        "id": patient_id,
        "identifier": [{"system": "urn:mrn", "value": number}],
    }


@pytest.mark.parametrize("prefix", ["", "lab", "2"])
@pytest.mark.parametrize(
    "convert",
    [
        "{}.00".format,
        "00{}".format,
        "{},00".format,
        str.encode,
        lambda text: Decimal(f"{text}.0000"),
    ],
)
def test_column_type_does_not_change_an_identifier(tmp_path, convert, prefix):
    option = f"--note-id-prefix={prefix}"
    prepare_rows(tmp_path, (1, 1, "old"), (2, 2, "b"), (31, 31, "c"), options=[option])
    run_remove(tmp_path, "--patient=2", "--patient=31")
    records = [
        {"mrn": convert(patient_id), "note_id": convert(note_id), "text": text}
        for patient_id, note_id, text in (("1", "1", "new"), ("2", "3", "later"))
    ]
    assert run_unanswered(tmp_path, "a.parquet", encode_table(records), option)["error"] is None
    assert read_all_notes(tmp_path) == ["new"]
    assert run_remove(tmp_path, "--note-id=01", option)["removed_count"] == 1


def test_numeric_prefix_separates_identifiers(tmp_path):
    prepare_rows(tmp_path, (1, 123, "a"))
    prepare_rows(tmp_path, (1, 23, "b"), options=["--note-id-prefix=1"])
    assert read_all_notes(tmp_path) == ["a", "b"]


def test_subject_that_changes_from_id_to_identifier_asks_and_keeps_its_unit(tmp_path):
    stored = [build_patient_document(name, name) for name in "ab"]
    prepare_resources(tmp_path, *stored, options=NO_HELD_OUT)
    run_remove(tmp_path, "--patient=b")
    patients = [build_patient("a", "1"), build_patient("b", "2")]
    documents = [
        build_document(
            f"later {patient['id']}",
            id=patient["id"] * 2,
            subject={"identifier": patient["identifier"][0]},
        )
        for patient in patients
    ]
    assert "--patient-system" in prepare_resources(tmp_path, *documents)["error"]
    resources, options = (
        [*stored, *documents, *patients],
        ["--patient-system=urn:mrn", *NO_HELD_OUT],
    )
    for option in ("--replace-answers", "--moved-notes=same-patient"):
        error = prepare_resources(tmp_path, *resources, options=options)["error"]
        assert option.partition("=")[0] in error
        options.append(option)
    assert prepare_resources(tmp_path, *resources, options=options)["error"] is None
    assert list_units(tmp_path) == [["a", "later a"]]


def test_bulk_export_finds_its_patients_in_a_later_file(tmp_path):
    (tmp_path / "DocumentReference.ndjson").write_bytes(
        encode_json_lines([build_patient_document("a", "p")])
    )
    (tmp_path / "Patient.ndjson").write_bytes(encode_json_lines([build_patient("p", "48213")]))
    assert run_unanswered(tmp_path, ".", None, "--patient-system=urn:mrn")["error"] is None
    assert run_remove(tmp_path, "--patient=48213")["removed_count"] == 1


@pytest.mark.parametrize("forms", [("NFC", "NFD"), ("NFD", "NFC")])
def test_encoding_of_accents_does_not_make_another_text(tmp_path, forms):
    first, second = (unicodedata.normalize(form, "Fièvre") for form in forms)
    prepare_rows(tmp_path, (1, "", first), options=["--note-id-column="])
    assert prepare_rows(tmp_path, (1, "", second))["duplicate_count"] == 1
    assert read_all_notes(tmp_path) == [first]
    assert remove_records(tmp_path, {"mrn": 1, "text": second})["removed_count"] == 1
    assert prepare_rows(tmp_path, (1, "", first), (1, "", second))["withdrawn_count"] == 2


@pytest.mark.parametrize("option", ["--source", "--patient-system"])
def test_equal_values_of_two_fhir_systems_ask(tmp_path, option):
    for system in ("north", "south"):
        identifier = {"system": system, "value": "1"}
        fields = {"subject": {"identifier": identifier}}
        if option == "--source":
            fields = {"identifier": [identifier], "subject": {"reference": "Patient/1"}}
        report = prepare_resources(tmp_path, build_document(system, **fields))
    assert option in report["error"] and read_all_notes(tmp_path) == ["north"]


def test_old_identifier_of_a_contained_patient_carries_a_withdrawal(tmp_path):
    prepare_rows(tmp_path, (1, 1, "a"))
    run_remove(tmp_path, "--patient=1")
    patient = {"id": "p", "identifier": [{"value": "2"}, {"value": "1", "use": "old"}]}
    document = build_document("b", contained=[patient], subject={"reference": "#p"})
    assert prepare_resources(tmp_path, document)["error"] is None
    assert read_all_notes(tmp_path) == []


def build_migrated_document(number, legacy_number):
    identifiers = [
        {"system": "urn:mrn", "value": number},
        {"system": "urn:legacy", "value": legacy_number, "use": "old"},
    ]
    patient = {"id": "p", "identifier": identifiers}
    return build_document(f"<{number}>", contained=[patient], subject={"reference": "#p"})


@pytest.mark.parametrize("step", [1, -1])
def test_old_identifier_of_another_system_merges_no_current_number(tmp_path, step):
    documents = [build_migrated_document(*numbers) for numbers in ("12", "23", "44")][::step]
    assert "--patient-system" in prepare_resources(tmp_path, *documents)["error"]
    prepare_resources(tmp_path, *documents, options=["--patient-system=urn:mrn"])
    assert list_units(tmp_path) == [["<1>"], ["<2>"], ["<4>"]]


def test_old_identifier_that_equals_a_number_without_a_system_asks(tmp_path):
    prepare_rows(tmp_path, (2, 1, "a"))
    document = build_migrated_document("1", "2")
    for options in ([], ["--moved-notes=same-patient"]):
        assert "--patient-system" in prepare_resources(tmp_path, document, options=options)["error"]
    for options in (["--patient-system=urn:mrn"], []):
        assert prepare_resources(tmp_path, document, options=options)["error"] is None
    assert len(list_units(tmp_path)) == 2


@pytest.mark.parametrize(
    ("link_type", "reference", "options"),
    [
        ("seealso", "https://other.example/Patient/2", []),
        ("replaces", "Patient/2", ["--patient-system=urn:mrn"]),
    ],
)
def test_link_to_an_unknown_patient_fails_the_run(tmp_path, link_type, reference, options):
    prepare_rows(tmp_path, (1, 1, "a"), (2, 2, "b"))
    link = {"type": link_type, "other": {"reference": reference}}
    resources = [build_patient("1", "1") | {"link": [link]}, build_patient_document("c", "1")]
    assert "link" in prepare_resources(tmp_path, *resources, options=options)["error"]
    prepare_resources(tmp_path, *resources, options=[*options, "--skip-bad-rows"])
    assert list_units(tmp_path) == [["a", "c"], ["b"]]


def test_round_number_that_r_writes_with_an_exponent_is_that_number(tmp_path):
    prepare_rows(tmp_path, ("1e+05", 1, "a"), ("1e05", 2, "b"))
    assert run_remove(tmp_path, "--patient=100000")["removed_count"] == 1


@pytest.mark.parametrize(("answer", "expected_notes"), [("same", []), ("other", ["b", "c"])])
def test_removed_patient_resource_with_a_new_number_asks(tmp_path, answer, expected_notes):
    def prepare_patient(number, text, *options):
        identifiers = [{"system": "urn:mrn", "value": number}]
        patient = {"resourceType": "Patient", "id": "p", "identifier": identifiers}
        document = build_document(text, id=text, subject={"reference": "Patient/p"})
        content = encode_json_lines([document, patient])
        return run_unanswered(tmp_path, "a.ndjson", content, *options)["error"]

    prepare_patient("1", "a", "--patient-system=urn:mrn")
    run_remove(tmp_path, "--patient=1")
    assert "--moved-notes" in prepare_patient("9", "b")
    assert prepare_patient("9", "b", f"--moved-notes={answer}-patient") is None
    assert prepare_patient("9", "c") is None
    assert read_all_notes(tmp_path) == expected_notes
