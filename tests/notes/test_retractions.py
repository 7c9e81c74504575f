"""Every form of a retraction takes effect, or fails the run."""

import pytest

from tests.notes.note_files import build_document, encode_rows, read_all_notes, run_unanswered
from tests.notes.note_rows import (
    NO_HELD_OUT,
    SAME,
    VOID,
    prepare_resources,
    prepare_rows,
    store_rows,
)

RESTRICTED = {"securityLabel": [{"coding": [{"code": "R"}]}]}
REPLACEMENT = {"relatesTo": [{"code": "replaces", "target": {"reference": "DocumentReference/1"}}]}
DELETION = {"request": {"method": "DELETE", "url": "DocumentReference/1"}}


def build_version(text, day, **fields):
    meta, subject = {"lastUpdated": f"2026-01-0{day}"}, {"reference": "Patient/1"}
    return build_document(text, id="1", meta=meta, subject=subject) | fields


def build_url_successor():
    target = {"reference": "https://a.example/DocumentReference/1"}
    return build_version("b", 2, id="2", relatesTo=[{"code": "replaces", "target": target}])


def wrap_entries(*entries, **fields):
    return {"resourceType": "Bundle", "entry": entries, **fields}


@pytest.mark.parametrize("names", [("note_id", "mrn", "text"), ("DOC", "PAT", "BODY")])
@pytest.mark.parametrize("omitted_indices", [[1], [2], [1, 2]])
def test_json_retraction_may_omit_its_null_fields(tmp_path, names, omitted_indices):
    record = dict(zip(names, (1, 1, "a"), strict=True)) | {"state": "final"}
    roles = ("note-id", "patient", "text", "status")
    options = [f"--{role}-column={name}" for role, name in zip(roles, record, strict=True)]
    prepare_resources(tmp_path, record, options=options)
    for index in omitted_indices:
        del record[names[index]]
    assert prepare_resources(tmp_path, record)["error"]
    report = prepare_resources(tmp_path, record | {"state": "entered-in-error"})
    assert (report["error"], report["retracted_count"]) == (None, 1)


@pytest.mark.parametrize(
    "document",
    [
        build_document("b", "application/pdf", id="2", **REPLACEMENT),
        build_document("b", id="2", **RESTRICTED, **REPLACEMENT),
        build_document("b", id="2", status="superseded", **REPLACEMENT),
        build_document("VOID a", id="1", status="superseded"),
    ],
)
def test_replacement_does_not_depend_on_a_usable_successor(tmp_path, document):
    prepare_resources(tmp_path, build_document("a", id="1"))
    prepare_resources(tmp_path, document, build_document("other", id="3"))
    assert read_all_notes(tmp_path) == ["other"]


@pytest.mark.parametrize("fields", [{"status": "entered-in-error"}, {"docStatus": "preliminary"}])
def test_draft_or_erroneous_successor_replaces_nothing(tmp_path, fields):
    prepare_resources(
        tmp_path, build_version("a", 1), build_version("b", 2, id="2", **REPLACEMENT, **fields)
    )
    assert read_all_notes(tmp_path) == ["a"]


def test_superseded_text_that_shares_only_an_identifier_asks(tmp_path):
    fields = {"identifier": [{"value": "1"}], "subject": {"reference": "Patient/1"}}
    prepare_resources(tmp_path, build_document("a", **fields))
    superseded = build_document("VOID a", status="superseded", **fields)
    assert "successor" in prepare_resources(tmp_path, superseded)["error"]
    successor = build_document("b", **fields)
    assert "export it with its id" in prepare_resources(tmp_path, superseded, successor)["error"]
    prepare_resources(tmp_path, superseded, successor, options=["--skip-bad-rows"])
    assert read_all_notes(tmp_path) == ["b"]


@pytest.mark.parametrize(
    "retraction",
    [
        build_version("a", 2, status="entered-in-error"),
        build_version("a", 2, securityLabel=[{"coding": [{"code": "V"}]}]),
        build_version("b", 2, id="2", **REPLACEMENT),
        wrap_entries(DELETION),
    ],
)
def test_allowed_label_undoes_no_other_retraction(tmp_path, retraction):
    original = build_version("a", 1, **RESTRICTED)
    for resource in (original, retraction, original):
        report = prepare_resources(tmp_path, resource, options=["--allow-security-label=R"])
    assert report["outdated_count"] == 1 and "a" not in read_all_notes(tmp_path)


@pytest.mark.parametrize(
    ("method", "url"),
    [("PATCH", "DocumentReference/1"), ("PATCH", "Patient/1"), ("DELETE", "Patient/1")],
)
def test_request_that_may_retract_notes_fails_the_run(tmp_path, method, url):
    bundle = wrap_entries({"request": {"method": method, "url": url}})
    assert "--skip-bad-rows" in prepare_resources(tmp_path, build_document("a"), bundle)["error"]


@pytest.mark.parametrize(
    "bundle",
    [
        wrap_entries(DELETION | {"response": {"lastModified": "2026-01-02"}}, type="history"),
        wrap_entries(DELETION, type="history", timestamp="2026-01-02"),
        wrap_entries(DELETION, type="transaction"),
    ],
)
def test_only_a_later_version_follows_a_deletion(tmp_path, bundle):
    for resource in (build_version("a", 1), bundle, bundle, build_version("a", 1)):
        prepare_resources(tmp_path, resource)
    assert read_all_notes(tmp_path) == []
    report = prepare_resources(tmp_path, build_version("b", 3))
    if bundle["type"] == "transaction":
        assert "--deleted-notes" in report["error"]
        prepare_resources(tmp_path, build_version("b", 3), options=["--deleted-notes=keep"])
    assert read_all_notes(tmp_path) == ["b"]


def test_position_of_an_undated_deletion_in_a_history_orders_nothing(tmp_path):
    entries = [{"resource": build_version("b", 3)}, DELETION, {"resource": build_version("a", 1)}]
    history = wrap_entries(*entries, type="history")
    assert "--deleted-notes" in prepare_resources(tmp_path, history)["error"]
    prepare_resources(tmp_path, history, options=["--deleted-notes=keep"])
    assert read_all_notes(tmp_path) == ["b"]


def test_late_export_from_before_a_deletion_without_a_time_is_skipped(tmp_path):
    for resource in (build_version("a", 1), wrap_entries(DELETION), build_version("b", 2)):
        report = prepare_resources(tmp_path, resource)
    assert "--deleted-notes" in report["error"]
    for options in (["--deleted-notes=erase"], []):
        assert prepare_resources(tmp_path, resource, options=options)["outdated_count"] == 1
    assert read_all_notes(tmp_path) == []


def test_version_from_after_the_import_of_a_deletion_needs_no_answer(tmp_path):
    recreated = build_version("b", 2, meta={"lastUpdated": "2100-01-01"})
    for resource in (build_version("a", 1), wrap_entries(DELETION), recreated):
        prepare_resources(tmp_path, resource)
    assert read_all_notes(tmp_path) == ["b"]


@pytest.mark.parametrize(("answer", "expected_notes"), [("keep", ["b"]), ("erase", [])])
def test_repeated_deletion_keeps_a_recreated_document(tmp_path, answer, expected_notes):
    resources = [build_version("a", 1), wrap_entries(DELETION), build_version("b", 3)]
    assert "--deleted-notes" in prepare_resources(tmp_path, *resources)["error"]
    prepare_resources(tmp_path, *resources, options=["--deleted-notes=keep"])
    for start_index in (0, 1):
        assert prepare_resources(tmp_path, *resources[start_index:])["error"] is None
        assert read_all_notes(tmp_path) == ["b"]
    assert "--deleted-notes" in prepare_resources(tmp_path, resources[1])["error"]
    options = [f"--deleted-notes={answer}"]
    assert prepare_resources(tmp_path, resources[1], options=options)["error"] is None
    assert read_all_notes(tmp_path) == expected_notes


def test_json_retraction_with_a_new_field_is_not_skipped(tmp_path):
    record = {"id": 1, "mrn": 1, "text": "a", "state": "final"}
    prepare_resources(tmp_path, record, options=["--note-id-column=id", "--status-column=state"])
    wrapper = {"id": 7, "state": "ok", "data": []}
    assert "--current-status" in prepare_resources(tmp_path, wrapper)["error"]
    night = [record | {"id": 2, "text": "b"}, {"id": 1, "state": "entered-in-error", "reason": "x"}]
    assert "--ignore-column" in prepare_resources(tmp_path, *night)["error"]
    prepare_resources(tmp_path, *night, options=["--ignore-column=reason"])
    assert read_all_notes(tmp_path) == ["b"]


@pytest.mark.parametrize(("answer", "expected_notes"), [("keep", ["b"]), ("erase", [])])
def test_recreation_without_versions_asks(tmp_path, answer, expected_notes):
    first, second = (build_version(text, 1, meta={}) for text in "ab")
    prepare_resources(tmp_path, first)
    resources = [wrap_entries(DELETION), second]
    assert "--deleted-notes" in prepare_resources(tmp_path, *resources)["error"]
    for _ in range(2):
        report = prepare_resources(tmp_path, *resources, options=[f"--deleted-notes={answer}"])
        assert report["error"] is None and read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(
    "retraction",
    [
        build_version("a", 2, status="entered-in-error"),
        build_version("b", 2, id="2", **REPLACEMENT),
    ],
)
def test_restoration_keeps_a_retraction_of_its_own_export(tmp_path, retraction, step):
    resources = [retraction, build_version("a", 1)][::step]
    report = prepare_resources(tmp_path, *resources, options=["--restore-withdrawn"])
    assert report["error"] is None and "a" not in read_all_notes(tmp_path)


@pytest.mark.parametrize("is_stored", [False, True])
@pytest.mark.parametrize(("answer", "expected_notes"), [("keep", ["<3>"]), ("erase", [])])
def test_version_after_a_retracted_row_without_one_asks(
    tmp_path, is_stored, answer, expected_notes
):
    def prepare_versions(versions, *options):
        rows = [
            (1, 1, f"<{item}>", "final" if item else "entered-in-error", item) for item in versions
        ]
        options = [*options]
        return prepare_rows(tmp_path, *rows, options=options)

    if not is_stored:
        assert "--deleted-notes" in prepare_versions([1, 2, ""])["error"]
        prepare_versions([1, 2, ""], "--deleted-notes=erase")
    for versions in ([1, 2], [""], [1, 2]):
        assert prepare_versions(versions)["error"] is None
    assert "--deleted-notes" in prepare_versions([3])["error"]
    for options in ([f"--deleted-notes={answer}"], []):
        assert prepare_versions([3], *options)["error"] is None
    assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize("has_label", [False, True])
def test_label_that_a_bundle_has_from_one_entry_retracts_no_other(tmp_path, has_label):
    document = build_version("a", 1, securityLabel=[{"coding": [{"code": "N"}]}] * has_label)
    entries = [
        {"resource": item} for item in (document, build_version("b", 1, id="2", **RESTRICTED))
    ]
    meta = {"security": [{"code": "R"}]}
    prepare_resources(tmp_path, document)
    bundle = wrap_entries(*entries, meta=meta)
    assert (prepare_resources(tmp_path, bundle)["error"] is None) == has_label
    assert prepare_resources(tmp_path, bundle, options=["--skip-bad-rows"])["error"] is None
    assert read_all_notes(tmp_path) == ["a"]
    prepare_resources(tmp_path, wrap_entries(entries[0], meta=meta))
    assert read_all_notes(tmp_path) == []


def test_repeated_replacement_keeps_a_reinstated_document(tmp_path):
    resources = [
        build_version("a", 2, status="superseded"),
        build_version("b", 2, id="2", **REPLACEMENT),
        build_version("a", 3),
        build_version("b", 3, id="2", status="entered-in-error", **REPLACEMENT),
    ]
    assert "--deleted-notes" in prepare_resources(tmp_path, *resources)["error"]
    for options in (["--deleted-notes=keep"], []):
        assert prepare_resources(tmp_path, *resources, options=options)["error"] is None
        assert read_all_notes(tmp_path) == ["a"]
    prepare_resources(tmp_path, build_version("c", 4, id="3", **REPLACEMENT))
    assert read_all_notes(tmp_path) == ["c"]


@pytest.mark.parametrize("host", [None, "a.example", "a.example:443", "b.example"])
def test_replacement_of_a_url_erases_only_a_document_of_the_declared_server(tmp_path, host):
    prepare_resources(tmp_path, build_version("a", 1))
    url = host and f"https://{host}/DocumentReference/2"
    bundle = wrap_entries({"resource": build_url_successor(), "fullUrl": url})
    assert "--server-alias" in prepare_resources(tmp_path, bundle)["error"]
    prepare_resources(tmp_path, bundle, options=["--server-alias=a.example"])
    assert read_all_notes(tmp_path) == ["a" if host == "b.example" else "b"]


@pytest.mark.parametrize(
    ("answer", "expected_notes"),
    [("--server-alias=a.example", ["b"]), ("--skip-bad-rows", ["a", "b"])],
)
def test_replacement_of_a_url_keeps_out_no_later_document_unasked(tmp_path, answer, expected_notes):
    assert answer.partition("=")[0] in prepare_resources(tmp_path, build_url_successor())["error"]
    prepare_resources(tmp_path, build_url_successor(), options=[answer])
    assert prepare_resources(tmp_path, build_version("a", 1))["error"] is None
    assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize(("answer", "expected_notes"), [("keep", ["signed"]), ("erase", [])])
def test_first_version_after_a_retraction_of_an_unknown_note_asks(tmp_path, answer, expected_notes):
    store_rows(tmp_path, (1, 1, "", VOID))
    assert "--deleted-notes" in prepare_rows(tmp_path, (1, 1, "signed", "final", 3))["error"]
    for options in ([f"--deleted-notes={answer}"], []):
        store_rows(tmp_path, (1, 1, "signed", "final", 3), options=options)
        assert read_all_notes(tmp_path) == expected_notes


def test_earlier_retraction_without_an_identifier_keeps_a_later_version(tmp_path):
    for row in ((1, "", "a", "final", 3), (1, "", "a", VOID, 2)):
        store_rows(tmp_path, row)
    assert read_all_notes(tmp_path) == ["a"]


def test_retraction_without_an_identifier_of_a_note_with_one_is_refused(tmp_path):
    store_rows(tmp_path, (1, 1, "a"))
    assert "data remove" in prepare_rows(tmp_path, (1, "", "a", VOID))["error"]


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(("answer", "count"), [("--note-id-prefix=x", 2), ("--trust-note-ids", 1)])
def test_example_with_the_identifier_of_its_note_asks(tmp_path, step, answer, count):
    contents = [{"text": "a"}, {"prompt": "Code?", "completion": "J45"}][::step]
    first, second = ({"mrn": 1, "note_id": 1} | content for content in contents)
    prepare_resources(tmp_path, first)
    assert "supervised example" in prepare_resources(tmp_path, second)["error"]
    assert prepare_resources(tmp_path, second, options=[answer])["error"] is None
    assert len(read_all_notes(tmp_path)) == count


@pytest.mark.parametrize(("answer", "added_count"), [("keep", 1), ("erase", 0)])
def test_text_that_was_retracted_by_identifier_asks_without_one(tmp_path, answer, added_count):
    for row in ((1, 1, "a"), (1, 1, "", VOID)):
        store_rows(tmp_path, row)
    assert store_rows(tmp_path, (2, "", "a"), (2, "", "b"))["added_count"] == 2
    assert "--deleted-notes" in prepare_rows(tmp_path, (1, "", "a"))["error"]
    report = store_rows(tmp_path, (1, "", "a"), options=[f"--deleted-notes={answer}"])
    assert report["added_count"] == added_count
    assert store_rows(tmp_path, (1, "", "a"))["added_count"] == 0


def test_equal_subject_ids_of_two_servers_ask_once(tmp_path):
    def prepare_subject(reference, *options):
        document = build_version(reference, 1, id=None, subject={"reference": reference})
        bundle = wrap_entries({"resource": document, "fullUrl": "https://a.example/Document/1"})
        return prepare_resources(tmp_path, bundle, options=options)["error"]

    for reference in ("https://a.example/Patient/1", "Patient/1"):
        assert prepare_subject(reference) is None
    assert "another server" in (prepare_subject("https://b.example/Patient/1") or "")
    for options in (["--server-alias=b.example"], []):
        assert prepare_subject("https://b.example/Patient/1", *options) is None


def test_repeated_retraction_erases_no_kept_copy_without_an_identifier(tmp_path):
    rows = [(1, 1, "a"), (1, 1, "a", VOID)]
    store_rows(tmp_path, *rows)
    store_rows(tmp_path, (1, "", "a"), options=["--deleted-notes=keep"])
    store_rows(tmp_path, *rows)
    assert read_all_notes(tmp_path) == ["a"]


def test_answer_to_erase_a_note_covers_no_later_version(tmp_path):
    rows = [(1, 1, "b", VOID), (1, 1, "a", "final", 1), (1, 1, "b", "final", 2)]
    assert "--deleted-notes" in prepare_rows(tmp_path, *rows)["error"]
    for options in (["--deleted-notes=erase"], []):
        store_rows(tmp_path, *rows, options=options)
    assert read_all_notes(tmp_path) == []
    assert "--deleted-notes" in prepare_rows(tmp_path, *rows, (1, 1, "b", "final", 3))["error"]


def test_changed_number_in_a_replaced_directory_stores_each_text_once(tmp_path):
    for output, patient_id in (("old", 1), ("out", 1), ("out", 2)):
        content = encode_rows(("mrn", "text"), *((patient_id, text) for text in "abc"))
        report = run_unanswered(tmp_path, "a.csv", content, *SAME, output=output)
    assert (report["merged_patient_count"], read_all_notes(tmp_path)) == (1, ["a", "b", "c"])


def test_retraction_of_a_text_erases_its_copy_from_each_merged_number(tmp_path):
    store_rows(
        tmp_path, (1, "", "a"), (1, "", "b"), (2, "", "a"), (2, "", "c"), options=NO_HELD_OUT
    )
    link = {"type": "replaced-by", "other": {"reference": "Patient/2"}}
    prepare_resources(tmp_path, {"resourceType": "Patient", "id": "1", "link": [link]})
    store_rows(tmp_path, (2, "", "a", VOID))
    store_rows(tmp_path, (1, "", "a"))
    assert read_all_notes(tmp_path) == ["b", "c"]


@pytest.mark.parametrize("has_replacement", [False, True])
def test_second_host_of_a_server_is_asked_about_once(tmp_path, has_replacement):
    def prepare_document(number, host, *options, **fields):
        subject = {"reference": f"Patient/{number % 10}"}
        document = build_document(str(number), id=str(number), subject=subject, **fields)
        entry = {"resource": document, "fullUrl": f"https://{host}/DocumentReference/{number}"}
        return prepare_resources(tmp_path, wrap_entries(entry), options=options)["error"]

    for number, options in ((1, ["--server-alias=Proxy.example:443=a.example"]), (2, [])):
        assert prepare_document(number, "a.example") is None
        target = {"reference": f"https://a.example/DocumentReference/{number}"}
        fields = {"relatesTo": [{"code": "replaces", "target": target}] * has_replacement}
        if options:
            assert "--server-alias" in prepare_document(10 + number, "proxy.example", **fields)
        assert prepare_document(10 + number, "proxy.example", *options, **fields) is None
    assert read_all_notes(tmp_path) == (["11", "12"] if has_replacement else ["1", "11", "12", "2"])
    assert "another server" in prepare_document(21, "b.example")


def test_answer_to_keep_a_note_prevails_over_a_retraction_with_its_text(tmp_path):
    for _ in range(2):
        rows = [(1, 1, "b", VOID), (1, 1, "b", "final", 2)]
        store_rows(tmp_path, *rows, options=["--deleted-notes=keep"])
        assert read_all_notes(tmp_path) == ["b"]


def test_answer_to_keep_a_note_stores_no_note_that_the_question_omits(tmp_path):
    rows = [(1, 1, "", VOID), (1, 1, "a", "final", 2), (1, 2, "b", VOID), (1, 2, "b", "final", 1)]
    assert "line 5" in prepare_rows(tmp_path, *rows)["error"]
    store_rows(tmp_path, *rows[2:], options=["--deleted-notes=erase"])
    assert "line 5" not in prepare_rows(tmp_path, *rows)["error"]
    store_rows(tmp_path, *rows, options=["--deleted-notes=keep"])
    assert read_all_notes(tmp_path) == ["a"]
