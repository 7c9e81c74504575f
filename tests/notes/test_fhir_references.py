"""A FHIR reference names only the resource that its export means."""

import pytest

from tests.notes.note_files import (
    build_document,
    encode_json_lines,
    list_units,
    read_all_notes,
    run_remove,
    run_unanswered,
)
from tests.notes.test_fhir_histories import prepare_hosted_document, prepare_with_answer
from tests.notes.test_nightly_exports import prepare_resources
from tests.notes.test_retractions import DELETION, wrap_entries
from tests.notes.test_uncertain_identity import NO_HELD_OUT


def build_note(text, patient_id="p", **fields):
    return build_document(text, subject={"reference": f"Patient/{patient_id}"}, **fields)


def build_linked_patient(value, system="other"):
    link = {"type": "seealso", "other": {"identifier": {"system": system, "value": value}}}
    identifiers = [{"system": "own", "value": "5"}]
    return {"resourceType": "Patient", "id": "5", "identifier": identifiers, "link": [link]}


@pytest.mark.parametrize(("answer", "unit_count"), [("other-patient", 2), ("same-patient", 1)])
def test_linked_identifier_that_equals_an_id_is_asked_about_once(tmp_path, answer, unit_count):
    resources = [build_linked_patient("123"), build_note("a", 5), build_note("b", 123)]
    assert "--moved-notes" in (prepare_resources(tmp_path, *resources)["error"] or "")
    for options in ([f"--moved-notes={answer}", *NO_HELD_OUT], []):
        assert prepare_resources(tmp_path, *resources, options=options)["error"] is None
        assert len(list_units(tmp_path)) == unit_count


@pytest.mark.parametrize(
    ("system", "options", "unit_count"),
    [
        ("other", ["--moved-notes=other-patient"], 2),
        ("other", ["--moved-notes=same-patient"], 1),
        ("own", [], 1),
    ],
)
def test_linked_identifier_names_a_later_id_only_in_the_system_of_ids(
    tmp_path, system, options, unit_count
):
    resources = [build_linked_patient("123", system), build_note("a", 5)]
    for run_options in ([*options, *NO_HELD_OUT], []):
        assert prepare_resources(tmp_path, *resources, options=run_options)["error"] is None
    assert prepare_resources(tmp_path, build_note("b", 123), options=NO_HELD_OUT)["error"] is None
    assert len(list_units(tmp_path)) == unit_count


def write_export(tmp_path, prefix, number, documents, **fields):
    identifiers = [{"system": "own", "value": number}]
    patient = {"resourceType": "Patient", "id": "p", "identifier": identifiers, **fields}
    for name, resources in (("DocumentReference", documents), ("Patient", [patient])):
        path = tmp_path / f"exports/{prefix}{name}.ndjson"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(encode_json_lines(resources))


@pytest.mark.parametrize(("separator", "is_dated"), [("/", False), ("-", True), ("-", False)])
def test_documents_take_the_record_number_of_their_own_export(tmp_path, separator, is_dated):
    documents = [build_note(text, id=text) for text in "abc"]
    for day, number in ((1, "100"), (2, "200")):
        meta = {"lastUpdated": f"2026-01-0{day}"} if is_dated else {}
        write_export(tmp_path, f"{day}{separator}", number, documents * (day - 1), meta=meta)
    error = run_unanswered(tmp_path, "exports", None, "--patient-system=own")["error"]
    if separator == "-":
        assert "its own directory" in (error or "")
    if is_dated:
        prepare_with_answer(tmp_path, "exports", "same-patient")
    if separator == "/" or is_dated:
        assert run_remove(tmp_path, "--patient=200")["removed_count"] == 3


def build_successor(identifier, **fields):
    target = {"reference": "DocumentReference/881", "identifier": identifier}
    return build_note("b", relatesTo=[{"code": "replaces", "target": target}], **fields)


@pytest.mark.parametrize(
    ("fields", "step"),
    [
        ({"id": "882"}, 1),
        *(({"masterIdentifier": {"system": "s", "value": "2"}}, step) for step in (1, -1)),
    ],
)
def test_replacement_finds_a_document_without_an_id(tmp_path, fields, step):
    identifier = {"system": "s", "value": "1"}
    documents = [
        build_note("a", masterIdentifier=identifier),
        build_successor(identifier, **fields),
    ]
    for document in documents[::step] * 2:
        assert prepare_resources(tmp_path, document)["error"] is None
    assert read_all_notes(tmp_path) == ["b"]


def test_identifier_of_a_replaced_document_names_no_equal_id(tmp_path):
    successor = build_successor({"system": "s", "value": "1"}, id="882")
    assert prepare_resources(tmp_path, build_note("a", id="1"), successor)["error"] is None
    assert read_all_notes(tmp_path) == ["a", "b"]


def test_replacement_of_an_unknown_id_asks_if_documents_have_none(tmp_path):
    prepare_resources(tmp_path, build_note("a"))
    assert "not stored" in (prepare_resources(tmp_path, build_successor(None))["error"] or "")
    for options in (["--skip-bad-rows"], []):
        assert prepare_resources(tmp_path, build_successor(None), options=options)["error"] is None


def prepare_posted_document(tmp_path, text, *options, **fields):
    entry = {"resource": build_note(text, id="1", **fields), "request": {"method": "POST"}}
    return prepare_resources(tmp_path, wrap_entries(entry), options=options)["error"]


def test_posted_id_with_two_texts_is_asked_about_once(tmp_path):
    assert [prepare_posted_document(tmp_path, "a") for _ in range(2)] == [None, None]
    assert "--trust-note-ids" in (prepare_posted_document(tmp_path, "b") or "")
    assert prepare_posted_document(tmp_path, "b", "--trust-note-ids") is None
    assert (prepare_posted_document(tmp_path, "c"), read_all_notes(tmp_path)) == (None, ["c"])


def test_posted_id_with_two_texts_and_versions_asks(tmp_path):
    prepare_posted_document(tmp_path, "a", meta={"lastUpdated": "2026-01-01"})
    assert prepare_posted_document(tmp_path, "b", meta={"lastUpdated": "2026-01-02"})


@pytest.mark.parametrize(
    ("server", "alias"),
    [("a.example/y", "a.example/x=a.example/y"), ("b.example/y", "a.example=b.example")],
)
def test_second_base_path_is_asked_about_once(tmp_path, server, alias):
    prepare_hosted_document(tmp_path, "a.example/x", "1")
    assert "another server" in (prepare_hosted_document(tmp_path, server, "2") or "")
    assert prepare_hosted_document(tmp_path, server, "2", f"--server-alias={alias}") is None
    assert prepare_hosted_document(tmp_path, server, "3") is None


@pytest.mark.parametrize(
    "entry",
    [
        None,
        {"request": "PUT"},
        {"resource": {"resourceType": "Patient", "id": "p", "identifier": "5"}},
        {"resource": {"resourceType": "Patient", "id": "q", "meta": {"lastUpdated": "soon"}}},
        DELETION | {"response": {"lastModified": "soon"}},
    ],
)
def test_invalid_entry_hides_no_other_entry(tmp_path, entry):
    prepare_resources(tmp_path, build_note("a", id="1"))
    bundle = wrap_entries(entry, DELETION, {"resource": build_note("b", id="2")}, type="history")
    assert "entry 1" in prepare_resources(tmp_path, bundle)["error"]
    assert prepare_resources(tmp_path, bundle, options=["--skip-bad-rows"])["bad_row_count"] == 1
    assert read_all_notes(tmp_path) == ["b"]


@pytest.mark.parametrize("fields", [{}, {"masterIdentifier": {"system": "s", "value": "1"}}])
def test_successor_with_an_id_asks_about_a_target_without_one(tmp_path, fields):
    document, successor = build_note("a", **fields), build_successor(None, id="882")
    assert "not stored" in (prepare_resources(tmp_path, successor, document)["error"] or "")
    prepare_resources(tmp_path, document)
    assert "not stored" in (prepare_resources(tmp_path, successor)["error"] or "")
    for options in (["--skip-bad-rows"], []):
        assert prepare_resources(tmp_path, successor, options=options)["error"] is None


def test_unknown_target_that_no_stored_note_can_be_asks_nothing(tmp_path):
    run_unanswered(tmp_path, "a.csv", b"mrn,text\np,table\n")
    documents = [
        build_note("with id", id="1"),
        build_note("other patient", "q"),
        build_note("other value", masterIdentifier={"system": "s", "value": "2"}),
        build_successor({"system": "s", "value": "3"}, id="882"),
    ]
    assert prepare_resources(tmp_path, *documents)["error"] is None
    assert len(read_all_notes(tmp_path)) == 5


def test_target_below_its_successor_asks_nothing(tmp_path):
    documents = [build_successor(None, id="882"), build_note("a", id="881"), build_note("other")]
    assert prepare_resources(tmp_path, *documents)["error"] is None
    assert read_all_notes(tmp_path) == ["b", "other"]


def test_link_of_a_removed_patient_to_an_unknown_identifier_asks(tmp_path):
    prepare_resources(tmp_path, build_note("a", 5), build_note("other", 6))
    run_remove(tmp_path, "--patient=5")
    patient = build_linked_patient("123")
    assert "--moved-notes" in (prepare_resources(tmp_path, patient)["error"] or "")
    for options in (["--moved-notes=same-patient"], []):
        assert prepare_resources(tmp_path, patient, options=options)["error"] is None
    assert prepare_resources(tmp_path, build_note("b", 123))["error"] is None
    assert read_all_notes(tmp_path) == ["other"]


def test_document_without_a_patient_beside_it_takes_the_new_record_number(tmp_path):
    identifiers = [
        {"system": "own", "value": "200"},
        {"system": "own", "value": "100", "use": "old"},
    ]
    write_export(tmp_path, "1/", "100", [build_note("a", id="a")])
    write_export(tmp_path, "2/", "200", [build_note("b", id="b")], identifier=identifiers)
    (tmp_path / "exports/3").mkdir()
    (tmp_path / "exports/3/a.ndjson").write_bytes(encode_json_lines([build_note("c", id="c")]))
    assert run_unanswered(tmp_path, "exports", None, "--patient-system=own")["error"] is None
    assert run_remove(tmp_path, "--patient=200")["removed_count"] == 3


def test_new_record_number_in_a_later_export_splits_no_patient(tmp_path):
    for day, (number, text) in enumerate([("100", "a"), ("200", "b")], 1):
        meta = {"lastUpdated": f"2026-01-0{day}"}
        write_export(tmp_path, f"{day}/", number, [build_note(text, id=text)], meta=meta)
    prepare_with_answer(tmp_path, "exports", "same-patient")
    assert list_units(tmp_path) == [["a", "b"]]


@pytest.mark.parametrize(
    ("target_id", "expected_notes"), [("881", ["b", "other"]), ("1", ["a", "other"])]
)
def test_replacement_of_a_removed_id_asks_only_if_the_removal_missed(
    tmp_path, target_id, expected_notes
):
    prepare_resources(tmp_path, build_note("a", id=target_id), build_note("other", id="2"))
    run_remove(tmp_path, "--note-id=881")
    error = prepare_resources(tmp_path, build_successor(None))["error"]
    assert (error is None, read_all_notes(tmp_path)) == (target_id == "881", expected_notes)


@pytest.mark.parametrize(("options", "unit_count"), [([], 2), (["--replace-answers"], 1)])
def test_denied_link_prevails_unless_answers_are_replaced(tmp_path, options, unit_count):
    resources = [build_linked_patient("123"), build_note("a", 5), build_note("b", 123)]
    denial = ["--moved-notes=other-patient", *NO_HELD_OUT]
    for run_options in (denial, ["--moved-notes=same-patient", *options]):
        assert prepare_resources(tmp_path, *resources, options=run_options)["error"] is None
    assert len(list_units(tmp_path)) == unit_count


@pytest.mark.parametrize("documents", [[], [build_note("b")]])
@pytest.mark.parametrize("severity", ["fatal", "error", "warning"])
def test_error_response_fails_the_run(tmp_path, severity, documents):
    prepare_resources(tmp_path, build_note("a"))
    outcome = {"resourceType": "OperationOutcome", "issue": [{"severity": severity}]}
    error = prepare_resources(tmp_path, *documents, outcome)["error"]
    assert error is None if severity == "warning" else "incomplete" in (error or "")


@pytest.mark.parametrize(
    "entry",
    [
        DELETION | {"fullUrl": "https://b.example/DocumentReference/1"},
        {"request": {"method": "DELETE", "url": "https://b.example/DocumentReference/1"}},
        {
            "fullUrl": "https://b.example/DocumentReference/1",
            "resource": build_document("b", id="1", status="entered-in-error"),
        },
    ],
)
@pytest.mark.parametrize(
    ("option", "expected_notes"),
    [("--server-alias=a.example=b.example", []), ("--note-id-prefix=b", ["text 1"])],
)
def test_retraction_by_another_server_asks(tmp_path, entry, option, expected_notes):
    prepare_hosted_document(tmp_path, "a.example", "1")
    assert "another server" in (prepare_resources(tmp_path, wrap_entries(entry))["error"] or "")
    assert prepare_resources(tmp_path, wrap_entries(entry), options=[option])["error"] is None
    assert read_all_notes(tmp_path) == expected_notes


def test_deletion_in_a_transaction_of_another_server_asks(tmp_path):
    prepare_hosted_document(tmp_path, "a.example", "1")
    for host, expected_notes in (("b.example", ["text 1"]), ("a.example", ["b"])):
        entry = {
            "fullUrl": f"https://{host}/DocumentReference/2",
            "resource": build_note("b", id="2"),
            "request": {"method": "PUT", "url": "DocumentReference/2"},
        }
        report = prepare_resources(tmp_path, wrap_entries(entry, DELETION, type="transaction"))
        assert ("another server" in (report["error"] or "")) == (host == "b.example")
        assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.xfail(strict=True, reason="a deletion by the document's own server is the same")
def test_deletion_of_a_document_without_a_stored_server_asks(tmp_path):
    prepare_resources(tmp_path, build_note("a", id="1"))
    deletion = DELETION | {"fullUrl": "https://b.example/DocumentReference/1"}
    assert prepare_resources(tmp_path, wrap_entries(deletion))["error"]


@pytest.mark.parametrize("resource_type", ["Patient", "Encounter"])
def test_deletion_beside_only_other_resources_of_another_server_asks(tmp_path, resource_type):
    prepare_hosted_document(tmp_path, "a.example/r4", "1")
    for host, expected_notes in (("b.example", ["text 1"]), ("a.example", [])):
        entry = {
            "fullUrl": f"https://{host}/r4/{resource_type}/z",
            "resource": {"resourceType": resource_type, "id": "z"},
            "request": {"method": "PUT", "url": f"{resource_type}/z"},
        }
        report = prepare_resources(tmp_path, wrap_entries(entry, DELETION, type="transaction"))
        assert ("another server" in (report["error"] or "")) == (host == "b.example")
        assert read_all_notes(tmp_path) == expected_notes


def wrap_hosted_entry(entry, host, document_id="1"):
    url = host and f"https://{host}/DocumentReference/{document_id}"
    return wrap_entries(entry | {"fullUrl": url})


CHANGES = pytest.mark.parametrize("entry", [DELETION, {"resource": build_note("b", id="1")}])


@CHANGES
@pytest.mark.parametrize("hosts", [(None, "b.test"), ("a.test", None), (None, None)])
@pytest.mark.parametrize(
    "option", ["--server-alias=a.test=b.test", "--trust-note-ids", "--note-id-prefix=b"]
)
def test_change_without_both_servers_asks_if_the_source_has_two(tmp_path, entry, hosts, option):
    prepare_resources(tmp_path, wrap_hosted_entry({"resource": build_note("a", id="1")}, hosts[0]))
    prepare_hosted_document(tmp_path, "a.test", "2")
    bundles = [
        wrap_hosted_entry(entry, hosts[1]),
        wrap_hosted_entry({"resource": build_note("c", "q", id="3")}, "b.test", "3"),
    ]
    assert "several FHIR" in (prepare_resources(tmp_path, *bundles)["error"] or "")
    assert prepare_resources(tmp_path, *bundles, options=[option])["error"] is None
    assert ("a" in read_all_notes(tmp_path)) == (option == "--note-id-prefix=b")


@CHANGES
@pytest.mark.parametrize("hosts", [(None, "a.test"), ("a.test", None)])
def test_change_without_both_servers_applies_if_the_source_has_one(tmp_path, entry, hosts):
    prepare_resources(tmp_path, wrap_hosted_entry({"resource": build_note("a", id="1")}, hosts[0]))
    prepare_hosted_document(tmp_path, "a.test", "2")
    other = wrap_hosted_entry({"resource": build_note("c", "q", id="3")}, "b.test", "3")
    assert prepare_resources(tmp_path, other, options=["--note-id-prefix=b"])["error"] is None
    assert prepare_resources(tmp_path, wrap_hosted_entry(entry, hosts[1]))["error"] is None
    assert "a" not in read_all_notes(tmp_path)
