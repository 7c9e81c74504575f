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
from tests.notes.test_fhir_histories import prepare_hosted_document
from tests.notes.test_nightly_exports import prepare_resources
from tests.notes.test_retractions import DELETION, wrap_entries
from tests.notes.test_uncertain_identity import NO_HELD_OUT


def build_note(text, patient_id="p", **fields):
    fields.setdefault("id", text)
    return build_document(text, subject={"reference": f"Patient/{patient_id}"}, **fields)


def build_linked_patient(value, system="other"):
    link = {"type": "seealso", "other": {"identifier": {"system": system, "value": value}}}
    identifiers = [{"system": "own", "value": "5"}]
    return {"resourceType": "Patient", "id": "5", "identifier": identifiers, "link": [link]}


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("options", [[], ["--moved-notes=same-patient"]])
def test_link_to_an_identifier_of_another_system_is_refused(tmp_path, options, is_removed):
    prepare_resources(tmp_path, build_note("a", 5))
    if is_removed:
        run_remove(tmp_path, "--patient=5")
    resources = [build_linked_patient("123"), build_note("b", 123)]
    assert "--patient-system" in prepare_resources(tmp_path, *resources, options=options)["error"]
    assert read_all_notes(tmp_path) == ([] if is_removed else ["a"])


def test_linked_identifier_names_a_later_id_in_the_system_of_ids(tmp_path):
    for resources in (
        [build_linked_patient("123", "own"), build_note("a", 5)],
        [build_note("b", 123)],
    ):
        assert prepare_resources(tmp_path, *resources, options=NO_HELD_OUT)["error"] is None
    assert list_units(tmp_path) == [["a", "b"]]


def write_export(tmp_path, prefix, number, documents, **fields):
    identifiers = [{"system": "own", "value": number}]
    patient = {"resourceType": "Patient", "id": "p", "identifier": identifiers, **fields}
    for name, resources in (("DocumentReference", documents), ("Patient", [patient])):
        path = tmp_path / f"exports/{prefix}{name}.ndjson"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(encode_json_lines(resources))


@pytest.mark.parametrize("is_dated", [False, True])
@pytest.mark.parametrize("separator", ["/", "-"])
def test_documents_take_the_latest_record_number_of_any_directory(tmp_path, separator, is_dated):
    documents = list(map(build_note, "abc"))
    for day, number in ((1, "100"), (2, "200")):
        meta = {"lastUpdated": f"2026-01-0{day}"} if is_dated else {}
        write_export(tmp_path, f"{day}{separator}", number, documents * (day - 1), meta=meta)
    error = run_unanswered(tmp_path, "exports", None, "--patient-system=own")["error"]
    assert error is None if is_dated else "meta.lastUpdated" in error
    assert run_remove(tmp_path, "--patient=200")["removed_count"] == 3 * is_dated


def build_successor(identifier, **fields):
    target = {"reference": "DocumentReference/881", "identifier": identifier}
    return build_note("b", relatesTo=[{"code": "replaces", "target": target}], **fields)


@pytest.mark.parametrize(
    ("fields", "step"),
    [
        ({"id": "882"}, 1),
        *(
            ({"id": None, "masterIdentifier": {"system": "s", "value": "2"}}, step)
            for step in (1, -1)
        ),
    ],
)
def test_replacement_finds_a_document_without_an_id(tmp_path, fields, step):
    identifier = {"system": "s", "value": "1"}
    documents = [
        build_note("a", id=None, masterIdentifier=identifier),
        build_successor(identifier, **fields),
    ]
    options = ["--unique-ids"] if fields["id"] else []
    for document in documents[::step] * 2:
        assert prepare_resources(tmp_path, document, options=options)["error"] is None
    assert read_all_notes(tmp_path) == ["b"]


def test_identifier_of_a_replaced_document_names_no_equal_id(tmp_path):
    successor = build_successor({"system": "s", "value": "1"}, id="882")
    assert prepare_resources(tmp_path, build_note("a", id="1"), successor)["error"] is None
    assert read_all_notes(tmp_path) == ["a", "b"]


@pytest.mark.parametrize("successor_id", [None, "882"])
@pytest.mark.parametrize("fields", [{}, {"masterIdentifier": {"system": "s", "value": "1"}}])
def test_replacement_of_an_id_is_refused_if_documents_have_none(tmp_path, fields, successor_id):
    document, successor = build_note("a", id=None, **fields), build_successor(None, id=successor_id)
    assert "--source" in prepare_resources(tmp_path, successor, document)["error"]
    prepare_resources(tmp_path, document)
    assert "all have an id" in prepare_resources(tmp_path, successor)["error"]
    assert read_all_notes(tmp_path) == ["a"]


def prepare_posted_document(tmp_path, text, *options, **fields):
    entry = {"resource": build_note(text, id="1", **fields), "request": {"method": "POST"}}
    return prepare_resources(tmp_path, wrap_entries(entry), options=options)["error"]


@pytest.mark.parametrize("fields", [{}, {"masterIdentifier": {"value": "urn:1"}}])
@pytest.mark.parametrize(
    ("option", "expected_notes"), [("--unique-ids", ["b"]), ("--note-id-column=", ["a", "b"])]
)
def test_posted_id_is_declared_once(tmp_path, option, expected_notes, fields):
    assert option.rstrip("=") in prepare_posted_document(tmp_path, "a", **fields)
    assert prepare_posted_document(tmp_path, "a", option, **fields) is None
    assert prepare_posted_document(tmp_path, "b", meta={"lastUpdated": "2026-01-02"}) is None
    assert read_all_notes(tmp_path) == expected_notes


def test_posted_id_that_is_the_uuid_of_its_entry_asks_nothing(tmp_path):
    entry = {"fullUrl": "urn:uuid:a", "resource": build_note("a"), "request": {"method": "POST"}}
    assert prepare_resources(tmp_path, wrap_entries(entry))["added_count"] == 1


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
    assert run_unanswered(tmp_path, "exports", None, "--patient-system=own")["error"] is None
    assert list_units(tmp_path) == [["a", "b"]]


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


def test_deletion_of_a_document_without_a_stored_server_asks(tmp_path):
    prepare_resources(tmp_path, build_note("a", id="1"))
    deletion = DELETION | {"fullUrl": "https://b.example/DocumentReference/1"}
    assert "--server-alias" in prepare_resources(tmp_path, wrap_entries(deletion))["error"]
    assert read_all_notes(tmp_path) == ["a"]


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
@pytest.mark.parametrize("option", ["--server-alias=a.test=b.test", "--note-id-prefix=b"])
def test_change_without_both_servers_asks_if_the_source_has_two(tmp_path, entry, hosts, option):
    stored = wrap_hosted_entry({"resource": build_note("a", id="1")}, hosts[0])
    prepare_resources(tmp_path, stored, options=["--server-alias=a.test"])
    bundles = [
        wrap_hosted_entry(entry, hosts[1]),
        wrap_hosted_entry({"resource": build_note("c", "q", id="3")}, "b.test", "3"),
    ]
    report = prepare_resources(tmp_path, *bundles, options=["--trust-note-ids"])
    assert "another server" in report["error"]
    assert prepare_resources(tmp_path, *bundles, options=[option])["error"] is None
    assert ("a" in read_all_notes(tmp_path)) == (option == "--note-id-prefix=b")


@CHANGES
@pytest.mark.parametrize("hosts", [(None, "a.test"), ("a.test", None)])
def test_change_without_both_servers_applies_if_the_source_has_one(tmp_path, entry, hosts):
    prepare_resources(tmp_path, wrap_hosted_entry({"resource": build_note("a", id="1")}, hosts[0]))
    prepare_hosted_document(tmp_path, "a.test", "2", "--server-alias=a.test")
    other = wrap_hosted_entry({"resource": build_note("c", "q", id="3")}, "b.test", "3")
    assert prepare_resources(tmp_path, other, options=["--note-id-prefix=b"])["error"] is None
    assert prepare_resources(tmp_path, wrap_hosted_entry(entry, hosts[1]))["error"] is None
    assert "a" not in read_all_notes(tmp_path)
