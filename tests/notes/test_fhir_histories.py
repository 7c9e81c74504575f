"""Only versions order the entries of a FHIR history, and never their position or their page."""

import pytest

from tests.notes.note_files import (
    encode_json_lines,
    list_units,
    read_all_notes,
    run_remove,
    run_unanswered,
)
from tests.notes.test_nightly_exports import prepare_resources
from tests.notes.test_retractions import DELETION, REPLACEMENT, build_version, wrap_entries
from tests.notes.test_uncertain_identity import NO_HELD_OUT

LINK = {"link": [{"type": "replaced-by", "other": {"reference": "Patient/2"}}]}
OTHER_SUBJECT = {"subject": {"reference": "Patient/2"}}


def build_history(*resources, **fields):
    return wrap_entries(*({"resource": item} for item in resources), type="history", **fields)


def build_patient(day, **fields):
    meta = {"lastUpdated": f"2026-01-0{day}"} if day else {}
    return {"resourceType": "Patient", "id": "1", "meta": meta, **fields}


@pytest.mark.parametrize(
    ("pages", "unit_count"),
    [
        ([[build_patient(3), build_patient(2, **LINK)]], 2),
        ([[build_patient(2, **LINK)], [build_patient(3)]], 2),
        ([[build_patient(3, **LINK)], [build_patient(2)]], 1),
    ],
)
def test_only_the_latest_version_of_a_patient_links(tmp_path, pages, unit_count):
    documents = [build_version("a", 1), build_version("b", 1, id="2", **OTHER_SUBJECT)]
    prepare_resources(tmp_path, *documents, options=NO_HELD_OUT)
    assert prepare_resources(tmp_path, *(build_history(*page) for page in pages))["error"] is None
    assert len(list_units(tmp_path)) == unit_count


@pytest.mark.parametrize("fields", [{"timestamp": "2026-01-05"}, {"link": [{"relation": "next"}]}])
@pytest.mark.parametrize(("answer", "expected_notes"), [("keep", ["b"]), ("erase", [])])
def test_undated_deletion_on_a_further_page_asks(tmp_path, fields, answer, expected_notes):
    pages = [
        build_history(build_version("b", 3), **fields),
        wrap_entries(DELETION, type="history", timestamp="2026-01-05"),
    ]
    assert "--deleted-notes" in (prepare_resources(tmp_path, *pages)["error"] or "")
    assert not prepare_resources(tmp_path, *pages, options=[f"--deleted-notes={answer}"])["error"]
    assert read_all_notes(tmp_path) == expected_notes


def build_counted_entry(version_id):
    meta = {"lastUpdated": "2026-01-01", "versionId": version_id}
    return {"resource": build_version("b", 1, meta=meta)}


@pytest.mark.parametrize(
    ("status", "expected_notes"), [("entered-in-error", ["a"]), ("current", ["b"])]
)
def test_version_after_its_replacement_asks(tmp_path, status, expected_notes):
    history = build_history(
        build_version("a", 3),
        build_version("b", 3, id="2", status=status, **REPLACEMENT),
        build_version("b", 2, id="2", **REPLACEMENT),
    )
    option = f"--deleted-notes={'erase' if status == 'current' else 'keep'}"
    for resource, is_new in ((history, True), (history, False)):
        error = prepare_resources(tmp_path, resource)["error"]
        assert "--deleted-notes" in error if is_new else error is None
        assert prepare_resources(tmp_path, resource, options=[option])["error"] is None
        assert read_all_notes(tmp_path) == expected_notes
    prepare_resources(tmp_path, build_version("a", 4))
    assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize("order", [(0, 1, 2), (2, 1, 0), (1, 2, 0)])
@pytest.mark.parametrize("options", [[], ["--skip-bad-rows"]])
def test_replacement_of_a_url_holds_across_linked_patients(tmp_path, order, options):
    relation = {
        "code": "replaces",
        "target": {"reference": "https://a.example/DocumentReference/1"},
    }
    successor = build_version("b", 2, id="2", relatesTo=[relation], **OTHER_SUBJECT)
    resources = [build_patient(2, **LINK), successor, build_version("a", 1)]
    assert "--server-alias" in prepare_resources(tmp_path, *resources)["error"]
    for aliases in (["--server-alias=a.example"], []):
        report = prepare_resources(
            tmp_path,
            *(resources[index] for index in order),
            options=[*options, *aliases, *NO_HELD_OUT],
        )
        assert (report["error"], read_all_notes(tmp_path)) == (None, ["b"])


def build_timed_entry(text, time):
    return {"resource": build_version(text, 1, meta={"lastUpdated": f"2026-01-01T{time}Z"})}


def build_timed_deletion(time):
    return DELETION | {"response": {"lastModified": f"2026-01-01T{time}Z"}}


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(("entry_count", "expected_notes"), [(2, []), (3, ["b"])])
def test_timed_deletion_holds_in_either_order(tmp_path, step, entry_count, expected_notes):
    entries = [
        build_timed_entry("a", "09:00:00"),
        build_timed_deletion("12:00:00"),
        build_timed_entry("b", "13:00:00"),
    ]
    history = wrap_entries(*entries[:entry_count][::step], type="history")
    for _ in range(2):
        assert prepare_resources(tmp_path, history)["error"] is None
        assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize("time", ["09:00:00", "09:00:00.200", "08:59:59"])
def test_deletion_in_whole_seconds_covers_its_second(tmp_path, time):
    for entry in (build_timed_entry("a", "09:00:00.500"), build_timed_deletion(time)):
        error = prepare_resources(tmp_path, wrap_entries(entry, type="history"))["error"]
    assert "--deleted-notes" in error if time == "09:00:00" else error is None
    assert read_all_notes(tmp_path) == ([] if error else ["a"])


def test_document_created_after_an_undated_deletion_in_a_history_is_stored(tmp_path):
    prepare_resources(tmp_path, build_version("a", 1))
    history = wrap_entries(DELETION, {"resource": build_version("b", 2)}, type="history")
    assert "--deleted-notes" in prepare_resources(tmp_path, history)["error"]
    for options in (["--deleted-notes=erase"], []):
        assert prepare_resources(tmp_path, history, options=options)["error"] is None
        assert read_all_notes(tmp_path) == []
    prepare_resources(tmp_path, build_version("c", 1, meta={"lastUpdated": "2100-01-01"}))
    assert read_all_notes(tmp_path) == ["c"]


@pytest.mark.parametrize(("answer", "expected_notes"), [("keep", ["b"]), ("erase", [])])
def test_undated_deletion_above_another_history_asks(tmp_path, answer, expected_notes):
    prepare_resources(tmp_path, build_version("a", 1))
    pages = [wrap_entries(DELETION, type="history"), build_history(build_version("b", 2))]
    assert "--deleted-notes" in (prepare_resources(tmp_path, *pages)["error"] or "")
    assert not prepare_resources(tmp_path, *pages, options=[f"--deleted-notes={answer}"])["error"]
    assert read_all_notes(tmp_path) == expected_notes


def test_version_below_an_undated_deletion_stays_out_of_other_exports(tmp_path):
    prepare_resources(tmp_path, build_version("a", 1))
    entries = [{"resource": build_version("b", 2)}, {"resource": build_version("a", 1)}]
    history = wrap_entries(DELETION, *entries, type="history")
    assert "--deleted-notes" in prepare_resources(tmp_path, history)["error"]
    prepare_resources(tmp_path, history, options=["--deleted-notes=erase"])
    for pages in ([history], []):
        assert prepare_resources(tmp_path, *pages, build_version("b", 2))["error"] is None
        assert read_all_notes(tmp_path) == []


def test_removal_of_a_bundle_ignores_its_other_resources(tmp_path):
    resources = (build_version("a", 1), {"resourceType": "Encounter"})
    prepare_resources(tmp_path, wrap_entries(*({"resource": item} for item in resources)))
    report = run_remove(tmp_path, "--notes", tmp_path / "a.ndjson")
    assert (report["error"], report["removed_count"]) == (None, 1)


def prepare_hosted_document(tmp_path, server, document_id, *options):
    entry = {
        "fullUrl": f"https://{server}/DocumentReference/{document_id}",
        "resource": build_version(f"text {document_id}", 1, id=document_id),
    }
    return prepare_resources(tmp_path, wrap_entries(entry), options=options)["error"]


def test_server_has_several_aliases(tmp_path):
    prepare_hosted_document(tmp_path, "a.example", "1")
    for host in ("b.example", "c.example"):
        option = f"--server-alias=a.example={host}"
        assert prepare_hosted_document(tmp_path, host, "2", option) is None
    for host in ("b.example", "c.example"):
        assert prepare_hosted_document(tmp_path, host, "3") is None


@pytest.mark.parametrize("step", [1, -1])
def test_entry_times_order_documents_without_a_version(tmp_path, step):
    for index, (text, day) in enumerate([("b", 2), ("a", 1)][::step]):
        response = {"lastModified": f"2026-01-0{day}T09:00:00Z"}
        entry = {"resource": build_version(text, day, meta={}), "response": response}
        (tmp_path / f"{index}.json").write_bytes(
            encode_json_lines([wrap_entries(entry, type="history")])
        )
    assert run_unanswered(tmp_path, ".", None)["error"] is None
    assert read_all_notes(tmp_path) == ["b"]


def test_posted_id_in_a_history_is_no_placeholder(tmp_path):
    for day, text in enumerate("ab", 1):
        document = build_version(text, day, masterIdentifier={"value": text})
        entry = {"resource": document, "request": {"method": "POST"}}
        assert prepare_resources(tmp_path, wrap_entries(entry, type="history"))["error"] is None
    assert read_all_notes(tmp_path) == ["b"]


def test_document_created_again_within_the_second_of_a_deleting_bundle(tmp_path):
    prepare_resources(tmp_path, wrap_entries(DELETION, timestamp="2026-01-01T12:00:00Z"))
    document = build_timed_entry("b", "12:00:00.400")["resource"]
    assert "--deleted-notes" in prepare_resources(tmp_path, document)["error"]
    report = prepare_resources(tmp_path, document, options=["--deleted-notes=keep"])
    assert (report["error"], read_all_notes(tmp_path)) == (None, ["b"])


@pytest.mark.parametrize("latest_fields", [{"docStatus": "preliminary"}, {"content": []}])
@pytest.mark.parametrize(
    ("status", "expected_notes"), [("entered-in-error", ["other"]), ("current", ["b", "other"])]
)
def test_skipped_entry_hides_no_earlier_entry(tmp_path, latest_fields, status, expected_notes):
    prepare_resources(tmp_path, build_version("a", 1, meta={}))
    versions = [("c", 3, latest_fields), ("b", 2, {"status": status}), ("a", 1, {})]
    entries = [
        {
            "resource": build_version(text, day, meta={}, **fields),
            "response": {"lastModified": f"2026-01-0{day}T09:00:00Z"},
        }
        for text, day, fields in versions
    ]
    other = {"resource": build_version("other", 1, id="2")}
    history = wrap_entries(*entries, other, type="history")
    assert prepare_resources(tmp_path, history, options=["--skip-bad-rows"])["error"] is None
    assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize("step", [1, -1])
def test_documents_take_the_latest_patient_of_all_histories(tmp_path, step):
    for index, (text, day) in enumerate([("a", 1), ("b", 2)][::step]):
        patient = build_patient(day, identifier=[{"system": "own", "value": f"{day}00"}])
        history = build_history(build_version(text, day, id=text), patient)
        (tmp_path / f"{index}.json").write_bytes(encode_json_lines([history]))
    assert run_unanswered(tmp_path, ".", None, "--patient-system=own")["error"] is None
    assert run_remove(tmp_path, "--patient=200")["removed_count"] == 2


def test_repeated_undated_deletion_keeps_a_later_document(tmp_path):
    deletion = wrap_entries(DELETION, type="history")
    recreation = build_history(build_version("b", 1, meta={"lastUpdated": "2100-01-01"}))
    for resource in (build_version("a", 1), deletion, recreation):
        assert prepare_resources(tmp_path, resource)["error"] is None
    # The version is in the future, so it does not show that the deletion is the earlier one.
    assert "--deleted-notes" in prepare_resources(tmp_path, deletion, recreation)["error"]
    for options in (["--deleted-notes=keep"], []):
        assert prepare_resources(tmp_path, deletion, recreation, options=options)["error"] is None
    assert read_all_notes(tmp_path) == ["b"]


@pytest.mark.parametrize(("answer", "expected_notes"), [("keep", ["b"]), ("erase", [])])
def test_undated_deletion_above_another_history_asks_once(tmp_path, answer, expected_notes):
    prepare_resources(tmp_path, build_version("a", 1))
    pages = [wrap_entries(DELETION, type="history"), build_history(build_version("b", 2))]
    for options in ([f"--deleted-notes={answer}"], []):
        report = prepare_resources(tmp_path, *pages, options=options)
        assert (report["error"], read_all_notes(tmp_path)) == (None, expected_notes)


def build_unversioned_entry(text, time=None, **fields):
    response = {"lastModified": f"2026-01-01T{time}Z"} if time else {}
    return {"resource": build_version(text, 1, meta={}, **fields), "response": response}


def prepare_pages(tmp_path, *pages, options=()):
    """Import one history with a file for each page, and return the error."""
    (tmp_path / "pages").mkdir(exist_ok=True)
    for number, entries in enumerate(pages, 1):
        link = [{"relation": "next"}] if number < len(pages) else []
        page = wrap_entries(*entries, type="history", link=link)
        (tmp_path / f"pages/{number}.json").write_bytes(encode_json_lines([page]))
    return run_unanswered(tmp_path, "pages", None, *options)["error"]


def prepare_first_version(tmp_path):
    assert prepare_pages(tmp_path, [build_unversioned_entry("first")]) is None


@pytest.mark.parametrize(("answer", "expected_notes"), [("keep", ["b"]), ("erase", [])])
@pytest.mark.parametrize(("step", "is_paged"), [(1, False), (-1, False), (1, True), (-1, True)])
@pytest.mark.parametrize(
    "entries",
    [
        [build_timed_entry("b", "09:00:00"), DELETION],
        [build_timed_entry("a", "09:00:00"), build_timed_entry("b", "10:00:00"), DELETION],
        [build_timed_entry("a", "09:00:00"), DELETION, build_timed_entry("b", "10:00:00")],
        [build_timed_entry("b", "12:00:00.400"), build_timed_deletion("12:00:00")],
        [build_timed_entry("b", "12:00:00"), build_timed_deletion("12:00:00")],
        [build_unversioned_entry("b", "09:00:00.500"), build_timed_deletion("09:00:00")],
        [build_unversioned_entry("b"), build_unversioned_entry("c", status="entered-in-error")],
        [build_counted_entry("1"), DELETION],
        [build_counted_entry("4"), DELETION | {"response": {"etag": 'W/"5"'}}],
    ],
)
def test_deletion_that_no_version_orders_asks_once(
    tmp_path, entries, step, is_paged, answer, expected_notes
):
    pages = [[entry] for entry in entries[::step]] if is_paged else [entries[::step]]
    assert "--deleted-notes" in prepare_pages(tmp_path, *pages, options=["--skip-bad-rows"])
    assert read_all_notes(tmp_path) == []
    for options in ([f"--deleted-notes={answer}"], []):
        assert prepare_pages(tmp_path, *pages, options=options) is None
        assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(("time", "expected_notes"), [("09:00:00", []), ("11:00:00", ["a"])])
def test_entry_time_orders_a_document_and_its_deletion(tmp_path, time, expected_notes, step):
    prepare_first_version(tmp_path)
    entries = [build_unversioned_entry("a", time), build_timed_deletion("10:00:00")]
    assert prepare_pages(tmp_path, entries[::step]) is None
    assert read_all_notes(tmp_path) == expected_notes


@pytest.mark.parametrize("is_one_run", [False, True])
def test_undated_deletion_follows_only_a_stored_version(tmp_path, is_one_run):
    first = build_history(build_version("b", 3), timestamp="2026-01-04")
    second = wrap_entries(DELETION, type="history", timestamp="2026-01-05")
    for pages in [[first, second]] if is_one_run else [[first], [second]]:
        report = prepare_resources(tmp_path, *pages)
    assert "--deleted-notes" in report["error"] if is_one_run else report["retracted_count"] == 1


@pytest.mark.parametrize("options", [[], ["--skip-bad-rows"]])
def test_undated_texts_on_two_pages_are_refused(tmp_path, options):
    prepare_first_version(tmp_path)
    pages = [[build_unversioned_entry(text)] for text in "ba"]
    assert "no version orders" in (prepare_pages(tmp_path, *pages, options=options) or "")
    assert read_all_notes(tmp_path) == ["first"]


@pytest.mark.parametrize(
    ("latest_entry", "texts", "expected_notes"),
    [
        (build_unversioned_entry("a"), "a", ["a"]),
        (build_timed_deletion("09:00:00"), "ba", []),
    ],
)
def test_undated_pages_with_one_outcome_are_imported(tmp_path, latest_entry, texts, expected_notes):
    pages = [[latest_entry], *([build_unversioned_entry(text)] for text in texts)]
    assert (prepare_pages(tmp_path, *pages), read_all_notes(tmp_path)) == (None, expected_notes)


@pytest.mark.parametrize(
    "retraction",
    [
        build_timed_deletion("09:00:00"),
        build_unversioned_entry("first", "09:00:00", status="entered-in-error"),
    ],
)
def test_unversioned_document_follows_the_retraction_of_an_earlier_run(tmp_path, retraction):
    prepare_first_version(tmp_path)
    prepare_pages(tmp_path, [retraction])
    error = prepare_pages(tmp_path, [build_unversioned_entry("b", "10:00:00"), retraction])
    assert error is None and read_all_notes(tmp_path) == ["b"]


def test_unpadded_page_numbers_join_no_histories(tmp_path):
    pages = {
        "night1-page9": wrap_entries(DELETION, type="history", link=[{"relation": "next"}]),
        "night1-page10": build_history(build_version("a", 1)),
        "night2-page1": build_history(build_version("b", 2)),
    }
    for name, page in pages.items():
        (tmp_path / f"{name}.json").write_bytes(encode_json_lines([page]))
    assert "--deleted-notes" in run_unanswered(tmp_path, ".", None)["error"]
    assert read_all_notes(tmp_path) == []


@pytest.mark.parametrize("has_versions", [True, False])
@pytest.mark.parametrize(
    ("text", "fields"), [("b", {"docStatus": "preliminary"}), ("b", {"content": []}), (" ", {})]
)
def test_skipped_entry_undoes_no_deletion(tmp_path, has_versions, text, fields):
    entries = [
        build_unversioned_entry(text, "11:00:00", **fields),
        build_unversioned_entry("deleted", "09:00:00"),
        build_unversioned_entry("other", "08:00:00", id="2"),
    ]
    for entry in entries if has_versions else ():
        entry["resource"]["meta"] = {"lastUpdated": entry["response"]["lastModified"]}
    entries.insert(1, build_timed_deletion("10:00:00"))
    for _ in range(2):
        assert (prepare_pages(tmp_path, entries), read_all_notes(tmp_path)) == (None, ["other"])


def write_history(tmp_path, name, *entries):
    history = wrap_entries(*entries, type="history")
    (tmp_path / f"{name}.json").write_bytes(encode_json_lines([history]))


def build_numbered_patient(day, number):
    return build_patient(day, identifier=[{"system": "own", "value": number}] if number else [])


def test_later_history_without_a_record_number_fails_no_run(tmp_path):
    patient = build_numbered_patient(1, "100")
    write_history(tmp_path, "1", {"resource": build_version("a", 1)}, {"resource": patient})
    write_history(tmp_path, "2", {"resource": build_numbered_patient(2, None)})
    assert run_unanswered(tmp_path, ".", None, "--patient-system=own")["error"] is None
    assert read_all_notes(tmp_path) == ["a"]


@pytest.mark.parametrize("is_one_server", [False, True])
def test_patient_of_another_server_outdates_no_link(tmp_path, is_one_server):
    documents = [build_version("a", 1), build_version("b", 1, id="2", **OTHER_SUBJECT)]
    prepare_resources(tmp_path, *documents, options=NO_HELD_OUT)
    histories = [
        wrap_entries({"fullUrl": f"https://{host}/Patient/1", "resource": patient}, type="history")
        for host, patient in (("a.test", build_patient(2, **LINK)), ("b.test", build_patient(3)))
    ]
    assert "--server-alias" in (prepare_resources(tmp_path, *histories)["error"] or "")
    for history, name in zip(histories, ("fhir", "fhir" if is_one_server else "b"), strict=True):
        options = ["--server-alias=a.test=b.test", f"--source={name}"]
        assert prepare_resources(tmp_path, history, options=options)["error"] is None
    assert len(list_units(tmp_path)) == (2 if is_one_server else 1)


def test_patient_of_an_unnamed_server_outdates_no_link(tmp_path):
    documents = [build_version("a", 1), build_version("b", 1, id="2", **OTHER_SUBJECT)]
    prepare_resources(tmp_path, *documents, options=NO_HELD_OUT)
    histories = [build_history(build_patient(2, **LINK)), build_history(build_patient(3))]
    for history, name in zip(histories, ("fhir", "b"), strict=True):
        assert prepare_resources(tmp_path, history, options=[f"--source={name}"])["error"] is None
    assert len(list_units(tmp_path)) == 1


def test_document_of_another_server_outdates_no_retraction(tmp_path):
    entries = {
        "a.test": build_unversioned_entry("a", "10:00:00"),
        "b.test": build_unversioned_entry("b", "09:00:00", status="entered-in-error"),
    }
    for host, entry in entries.items():
        write_history(tmp_path, host, entry | {"fullUrl": f"https://{host}/DocumentReference/1"})
    assert "--server-alias" in (run_unanswered(tmp_path, ".", None)["error"] or "")
    assert run_unanswered(tmp_path, ".", None, "--server-alias=a.test=b.test")["error"] is None
    assert read_all_notes(tmp_path) == ["a"]


@pytest.mark.parametrize(
    ("base", "is_one_page"), [("https://b.test/", True), ("urn:uuid:", True), ("urn:uuid:", False)]
)
def test_versions_with_other_full_urls_are_one_resource(tmp_path, base, is_one_page):
    other = {"resource": build_version("other", 1, id="2", **OTHER_SUBJECT)}
    latest = [
        {"fullUrl": f"{base}Patient/1", "resource": build_patient(3)},
        build_unversioned_entry("b", "10:00:00") | {"fullUrl": f"{base}DocumentReference/1"},
    ]
    earlier = [
        {"fullUrl": "https://a.test/Patient/1", "resource": build_patient(2, **LINK)},
        build_unversioned_entry("a", "09:00:00")
        | {"fullUrl": "https://a.test/DocumentReference/1"},
    ]
    for name, entries in enumerate([earlier + latest] if is_one_page else [latest, earlier]):
        write_history(tmp_path, name, *entries[::-1], other)
    assert (
        run_unanswered(tmp_path, ".", None, "--server-alias=a.test=b.test", *NO_HELD_OUT)["error"]
        is None
    )
    assert list_units(tmp_path) == [["b"], ["other"]]


@pytest.mark.parametrize("is_paged", [False, True])
@pytest.mark.parametrize("status", ["current", "entered-in-error"])
def test_version_ids_order_the_versions_of_one_second(tmp_path, is_paged, status):
    pages = []
    for version_id, text, fields, link in [
        ("10", "b", {}, {}),
        ("9", "a", {"status": status}, LINK),
    ]:
        meta = {"lastUpdated": "2026-01-01T09:00:00Z", "versionId": version_id}
        resources = [build_version(text, 1, **fields), build_patient(1, **link)]
        pages.append([{"resource": item | {"meta": meta}} for item in resources])
    pages[1].append({"resource": build_version("other", 1, id="2", **OTHER_SUBJECT)})
    pages = pages if is_paged else [pages[0] + pages[1]]
    for _ in range(2):
        assert prepare_pages(tmp_path, *pages, options=NO_HELD_OUT) is None
        assert list_units(tmp_path) == [["b"], ["other"]]


@pytest.mark.parametrize("options", [[], ["--skip-bad-rows"]])
def test_entry_times_apply_if_the_patient_file_is_last(tmp_path, options):
    retraction = build_unversioned_entry("a", "09:00:00", status="entered-in-error")
    write_history(tmp_path, "1", retraction)
    write_history(tmp_path, "2", build_unversioned_entry("a", "10:00:00"))
    (tmp_path / "3.ndjson").write_bytes(encode_json_lines([build_numbered_patient(1, "100")]))
    assert run_unanswered(tmp_path, ".", None, "--patient-system=own", *options)["error"] is None
    assert read_all_notes(tmp_path) == ["a"]


def test_text_below_an_entry_without_a_text_is_not_stored(tmp_path):
    entries = [
        build_unversioned_entry("b", "11:00:00", content=[]),
        build_unversioned_entry("outdated", "09:00:00"),
    ]
    assert prepare_pages(tmp_path, entries) or read_all_notes(tmp_path) == []


@pytest.mark.parametrize("status", ["current", "entered-in-error"])
def test_history_with_an_entry_without_a_text_can_be_repeated(tmp_path, status):
    entries = [
        build_unversioned_entry("c", "11:00:00", content=[]),
        build_unversioned_entry("b", "10:00:00", status=status),
        build_unversioned_entry("a", "09:00:00"),
        build_unversioned_entry("other", "08:00:00", id="2"),
    ]
    for page in (entries, entries if status == "current" else entries[2:]):
        error = prepare_pages(tmp_path, page)
        assert "no usable text" in error if status == "current" else error is None
        assert read_all_notes(tmp_path) == ([] if error else ["other"])


@pytest.mark.parametrize("build_entry", [build_timed_entry, build_unversioned_entry])
def test_latest_texts_with_one_time_and_no_version_id_are_refused(tmp_path, build_entry):
    pages = [[build_entry(text, "09:00:00")] for text in "ba"]
    assert "no version orders" in (prepare_pages(tmp_path, *pages) or "")
    assert prepare_pages(tmp_path, [build_entry("c", "10:00:00")], *pages) is None
    assert read_all_notes(tmp_path) == ["c"]


def build_patient_pages(*patients):
    documents = [build_version("a", 1), build_version("b", 1, id="2", **OTHER_SUBJECT)]
    return [[{"resource": item}] for item in (*documents, *patients)]


@pytest.mark.parametrize("day", [None, 2])
@pytest.mark.parametrize("step", [1, -1])
def test_link_that_an_unordered_version_lacks_is_refused(tmp_path, day, step):
    pages = build_patient_pages(build_patient(day), build_patient(day, **LINK))
    assert "meta.lastUpdated" in prepare_pages(tmp_path, *pages[::step])
    assert read_all_notes(tmp_path) == []
