"""With `--patient-system`, a removal finds the notes under every number of a FHIR Patient."""

import contextlib
import sqlite3

import pytest

from tests.notes.note_files import (
    encode_json_lines,
    list_units,
    read_all_notes,
    run_data_command,
    run_remove,
    run_unanswered,
)
from tests.notes.test_fhir_references import build_note
from tests.notes.test_retractions import wrap_entries
from tests.notes.test_uncertain_identity import NO_HELD_OUT

ANSWERS = pytest.mark.parametrize("answer", ["same-patient", "other-patient"])


def build_patient(patient_id, day, number=None, old_number=None, **links):
    values = ((number, "usual"), (old_number, "old"))
    return {
        "resourceType": "Patient",
        "id": patient_id,
        "meta": {"lastUpdated": f"2026-01-0{day}"},
        "identifier": [
            {"system": "own", "value": value, "use": use} for value, use in values if value
        ],
        "link": [
            {"type": name.replace("_", "-"), "other": {"reference": f"Patient/{other_id}"}}
            for name, other_id in links.items()
        ],
    }


def build_page(*resources, host=None, has_next=False, bundle_type="history"):
    entries = [
        {
            "resource": item,
            "fullUrl": host and f"https://{host}/{item['resourceType']}/{item['id']}",
        }
        for item in resources
    ]
    return wrap_entries(*entries, type=bundle_type, link=[{"relation": "next"}] if has_next else [])


def build_pages(is_paged, *resources, **fields):
    if not is_paged:
        return [build_page(*resources, **fields)]
    return [build_page(item, has_next=item is not resources[-1], **fields) for item in resources]


def prepare_files(tmp_path, *resources, options=()):
    """Import a new directory with a file for each resource, and return the error."""
    directory = tmp_path / f"export{len(list(tmp_path.glob('export*')))}"
    directory.mkdir()
    for index, resource in enumerate(resources):
        (directory / f"{index}.ndjson").write_bytes(encode_json_lines([resource]))
    options = ["--patient-system=own", *NO_HELD_OUT, *options]
    return run_unanswered(tmp_path, directory.name, None, *options)["error"] or ""


def answer_once(tmp_path, answer, *resources):
    assert "--moved-notes" in prepare_files(tmp_path, *resources)
    assert not prepare_files(tmp_path, *resources, options=[f"--moved-notes={answer}"])
    assert not prepare_files(tmp_path, *resources)


def store_note(tmp_path, text, number):
    subject = {"identifier": {"system": "own", "value": number}}
    assert not prepare_files(tmp_path, build_note(text) | {"subject": subject})


@pytest.mark.parametrize("layout", ["page", "pages", "histories"])
def test_old_number_of_an_earlier_version_asks(tmp_path, layout):
    store_note(tmp_path, "a", "100")
    resources = [build_note("b"), build_patient("p", 3, "200"), build_patient("p", 2, "200", "100")]
    pages = build_pages(layout == "pages", *resources)
    answer_once(
        tmp_path, "same-patient", *(map(build_page, resources) if layout == "histories" else pages)
    )
    assert run_remove(tmp_path, "--patient=200")["removed_count"] == 2


def test_old_number_of_an_undone_merge_merges_nothing(tmp_path):
    page = build_page(
        build_note("a"),
        build_note("b", "q"),
        build_patient("p", 3, "100"),
        build_patient("q", 3, "200"),
        build_patient("p", 2, replaced_by="q"),
        build_patient("q", 2, "200", "100", replaces="p"),
    )
    answer_once(tmp_path, "other-patient", page)
    assert list_units(tmp_path) == [["a"], ["b"]]


@ANSWERS
def test_dropped_old_number_of_another_patient_asks(tmp_path, answer):
    versions = [build_patient("q", 3, "200"), build_patient("q", 2, "200", "100")]
    page = build_page(
        build_note("a"), build_note("b", "q"), *versions, build_patient("p", 1, "100")
    )
    answer_once(tmp_path, answer, page)
    assert len(list_units(tmp_path)) == (1 if answer == "same-patient" else 2)


@ANSWERS
@pytest.mark.parametrize("is_paged", [False, True])
@pytest.mark.parametrize(("number", "other_text"), [("100", "b"), ("200", "a")])
def test_removed_number_of_one_version_asks(tmp_path, answer, is_paged, number, other_text):
    store_note(tmp_path, "a", "100")
    run_remove(tmp_path, f"--patient={number}")
    resources = [build_note("b"), build_patient("p", 2, "200"), build_patient("p", 1, "100")]
    answer_once(tmp_path, answer, *build_pages(is_paged, *resources))
    assert read_all_notes(tmp_path) == ([] if answer == "same-patient" else [other_text])


def test_removed_number_in_the_history_of_an_earlier_run_asks(tmp_path):
    store_note(tmp_path, "a", "100")
    run_remove(tmp_path, "--patient=100")
    assert not prepare_files(tmp_path, build_page(build_patient("p", 1, "100")))
    answer_once(tmp_path, "same-patient", build_page(build_note("b"), build_patient("p", 2, "200")))
    assert read_all_notes(tmp_path) == []


@pytest.mark.parametrize("bundle_type", [None, "searchset", "history"])
def test_merged_patient_without_a_number_takes_that_of_the_survivor(tmp_path, bundle_type):
    resources = [
        build_note("a"),
        build_note("b", "r"),
        build_patient("p", 1, replaced_by="q"),
        build_patient("q", 1, replaces="p", replaced_by="r"),
        build_patient("r", 1, "200", replaces="q"),
        build_patient("s", 1, replaced_by="t"),
        build_patient("t", 1, replaced_by="s"),
    ]
    files = [build_page(*resources, bundle_type=bundle_type)] if bundle_type else resources
    assert not prepare_files(tmp_path, *files)
    assert run_remove(tmp_path, "--patient=200")["removed_count"] == 2


@ANSWERS
@pytest.mark.parametrize("links", [{}, {"replaced_by": "q"}])
def test_merged_patient_whose_number_only_the_store_has_asks(tmp_path, answer, links):
    prepare_files(tmp_path, build_note("a"), build_patient("p", 1, "100"))
    patients = [build_patient("p", 2, **links), build_patient("q", 2, "200", replaces="p")]
    answer_once(tmp_path, answer, build_note("b", "q"), *patients)
    assert len(list_units(tmp_path)) == (1 if answer == "same-patient" else 2)


@pytest.mark.parametrize("step", [1, -1])
def test_merged_patient_whose_lost_number_is_removed_asks(tmp_path, step):
    store_note(tmp_path, "a", "100")
    run_remove(tmp_path, "--patient=100")
    versions = [build_patient("p", 1, "100"), build_patient("p", 2, replaced_by="q")][::step]
    assert not prepare_files(tmp_path, build_note("b"), *versions, build_patient("q", 2, "200"))
    assert read_all_notes(tmp_path) == []


@pytest.mark.parametrize("is_paged", [False, True])
def test_version_without_a_number_keeps_the_last_one(tmp_path, is_paged):
    versions = [build_patient("p", 3), build_patient("p", 2, "200"), build_patient("p", 1, "100")]
    pages = build_pages(is_paged, build_note("a"), *versions)
    assert not prepare_files(tmp_path, *pages)
    assert run_remove(tmp_path, "--patient=200")["removed_count"] == 1


def build_server_pages(hosts, bundle_type="history"):
    return [
        page
        for day, (host, number) in enumerate(zip(hosts, ("100", "200"), strict=True), 1)
        for page in build_pages(
            True,
            build_note(number, id=number),
            build_patient("p", day, number),
            host=host,
            bundle_type=bundle_type,
        )
    ]


@pytest.mark.parametrize("hosts", [("a.test", "b.test"), (None, None)])
@pytest.mark.parametrize("bundle_type", ["history", "searchset"])
def test_document_takes_the_patient_of_its_own_server(tmp_path, bundle_type, hosts):
    pages = build_server_pages(hosts, bundle_type)
    if any(hosts):
        assert "its own --source" in prepare_files(tmp_path, *pages, options=["--skip-bad-rows"])
    for name, export in (("a", pages[:2]), ("b", pages[2:])):
        assert not prepare_files(tmp_path, *export, options=[f"--source={name}"])
    assert run_remove(tmp_path, "--patient=100")["error"] is None
    assert read_all_notes(tmp_path) == ["200"]


def test_subject_may_be_the_urn_of_an_earlier_version(tmp_path):
    entries = [
        {"fullUrl": f"urn:uuid:{day}", "resource": build_patient("p", day, "100")} for day in (2, 1)
    ]
    document = build_note("a") | {"subject": {"reference": "urn:uuid:1"}}
    assert not prepare_files(
        tmp_path, wrap_entries(*entries, {"resource": document}, type="history")
    )
    assert run_remove(tmp_path, "--patient=100")["removed_count"] == 1


def test_pages_of_two_hosts_with_two_numbers_are_refused(tmp_path):
    pages = [
        build_page(build_patient("p", 2, "200"), host="b.test", has_next=True),
        build_page(build_note("a", id="a"), build_patient("p", 1, "100"), host="a.test"),
    ]
    assert "--server-alias" in prepare_files(tmp_path, *pages)
    assert not prepare_files(tmp_path, *pages, options=["--server-alias=a.test=b.test"])
    assert run_remove(tmp_path, "--patient=200")["removed_count"] == 1


def build_bulk_exports():
    return [page["entry"][0]["resource"] for page in build_server_pages((None, None))]


def test_removal_by_the_former_number_of_a_bulk_export_asks(tmp_path):
    assert not prepare_files(tmp_path, *build_bulk_exports())
    assert "--moved-notes" in run_remove(tmp_path, "--patient=100")["error"]
    assert run_remove(tmp_path, "--patient=100", "--moved-notes=same-patient")["removed_count"] == 2
    assert (prepare_files(tmp_path, *build_bulk_exports()), read_all_notes(tmp_path)) == ("", [])


def test_number_that_was_removed_before_its_first_export_asks_when_it_changes(tmp_path):
    store_note(tmp_path, "a", "100")
    run_remove(tmp_path, "--patient=100")
    assert not prepare_files(tmp_path, *build_bulk_exports()[:2])
    answer_once(tmp_path, "same-patient", *build_bulk_exports()[2:])
    assert read_all_notes(tmp_path) == []


def build_numbered_export(day, host, bundle_type="searchset"):
    resources = build_note(f"{day}00", id=f"{day}00"), build_patient("p", day, f"{day}00")
    return build_page(*resources, host=host, bundle_type=bundle_type)


@ANSWERS
@pytest.mark.parametrize("bundle_type", ["searchset", "history"])
@pytest.mark.parametrize("first_host", [None, "a.test"])
@pytest.mark.parametrize("second_host", [None, "a.test"])
def test_changed_number_asks_once(tmp_path, answer, bundle_type, first_host, second_host):
    assert not prepare_files(
        tmp_path, build_numbered_export(1, first_host), options=["--server-alias=a.test"]
    )
    answer_once(tmp_path, answer, build_numbered_export(2, second_host, bundle_type))
    assert len(list_units(tmp_path)) == (1 if answer == "same-patient" else 2)


def test_stored_number_of_an_earlier_version_asks(tmp_path):
    store_note(tmp_path, "a", "100")
    page = build_page(build_note("b"), build_patient("p", 2, "200"), build_patient("p", 1, "100"))
    answer_once(tmp_path, "same-patient", page)
    assert list_units(tmp_path) == [["a", "b"]]


def test_former_number_without_notes_or_of_another_patient_asks_nothing(tmp_path):
    store_note(tmp_path, "a", "200")
    for day in (1, 2):
        assert not prepare_files(tmp_path, build_patient("p", day, f"{day}00"))
    assert not prepare_files(tmp_path, build_patient("p", 3, "300"), build_patient("q", 3, "200"))


def test_document_takes_the_latest_number_of_its_server_without_a_merge(tmp_path):
    resources = [build_note("a", id="a"), *(build_patient("p", day, f"{day}00") for day in (1, 2))]
    pages = build_pages(True, *resources, host="a.test", bundle_type="searchset")
    assert not prepare_files(tmp_path, *pages)
    for number, removed_count in (("100", 0), ("200", 1)):
        assert run_remove(tmp_path, f"--patient={number}")["removed_count"] == removed_count


def test_full_export_after_the_upgrade_reveals_a_changed_number(tmp_path):
    prepare_files(tmp_path, build_numbered_export(1, "a.test"))
    with contextlib.closing(sqlite3.connect(tmp_path / "out/notes.sqlite")) as database, database:
        database.execute("DELETE FROM links")
    assert not prepare_files(tmp_path, build_numbered_export(2, "a.test"), build_note("100"))
    assert list_units(tmp_path) == [["100", "200"]]


def build_renumbered_history(*numbers, host=None):
    versions = [build_patient("p", day, number) for day, number in enumerate(numbers, 1)]
    return build_page(build_note("b", id="b"), *reversed(versions), host=host)


def test_answer_about_a_removed_number_keeps_the_holder_of_a_mistyped_one(tmp_path):
    store_note(tmp_path, "a", "100")
    run_remove(tmp_path, "--patient=200")
    resources = [build_renumbered_history("100", "200", "300"), build_patient("q", 1, "100")]
    assert "data link" in prepare_files(tmp_path, *resources)
    run_data_command("link", tmp_path / "out", 200, 300)
    answer_once(tmp_path, "other-patient", *resources)
    assert read_all_notes(tmp_path) == ["a"]


def prepare_competing_numbers(tmp_path):
    """Return a history whose former number and the stored one of its id both have notes."""
    assert not prepare_files(tmp_path, build_numbered_export(1, None, "history"))
    store_note(tmp_path, "a", "200")
    history = build_renumbered_history("200", "300")
    assert "in 2 case(s)" in prepare_files(tmp_path, history)
    return history


def test_changed_number_can_be_confirmed_beside_an_unnamed_server(tmp_path):
    options = ["--note-id-prefix=b", "--moved-notes=same-patient"]
    assert not prepare_files(tmp_path, prepare_competing_numbers(tmp_path), options=options)
    assert list_units(tmp_path) == [["100"], ["a", "b"]]


@ANSWERS
def test_link_decides_one_of_two_former_numbers(tmp_path, answer):
    history = prepare_competing_numbers(tmp_path)
    run_data_command("link", tmp_path / "out", 200, 300)
    answer_once(tmp_path, answer, history)
    expected_units = [["100", "a", "b"]] if answer == "same-patient" else [["100"], ["a", "b"]]
    assert list_units(tmp_path) == expected_units


def test_one_answer_decides_all_former_numbers_of_one_history(tmp_path):
    prepare_competing_numbers(tmp_path)
    answer_once(tmp_path, "same-patient", build_renumbered_history("100", "200", "300"))
    assert list_units(tmp_path) == [["100", "a", "b"]]


def test_removal_of_a_former_number_without_notes_finds_the_patient(tmp_path):
    assert not prepare_files(tmp_path, build_renumbered_history("100", "200"))
    run_remove(tmp_path, "--patient=100", "--moved-notes=same-patient")
    assert read_all_notes(tmp_path) == []


def build_merged_export():
    patients = [build_patient("p", 2, replaced_by="q"), build_patient("q", 2, "100", replaces="p")]
    return [build_note("a", "q"), *patients]


def test_link_of_the_survivor_holds_for_the_latest_number_of_the_other_patient(tmp_path):
    store_note(tmp_path, "b", "200")
    assert not prepare_files(tmp_path, *build_merged_export(), build_patient("p", 3, "200"))
    assert list_units(tmp_path) == [["a", "b"]]
    assert not prepare_files(tmp_path, build_patient("q", 3, "100"))
    assert list_units(tmp_path) == [["a"], ["b"]]


def build_undated_bundles(bundle_type):
    bundles = [build_numbered_export(day, "a.test", bundle_type) for day in (1, 2)]
    for bundle in bundles:
        del bundle["entry"][1]["resource"]["meta"]
        if bundle_type == "transaction":
            bundle["entry"][1]["request"] = {"method": "PUT", "url": "Patient/p"}
    return bundles


def test_undated_collections_may_reuse_a_url(tmp_path):
    assert not any(
        prepare_files(tmp_path, item, options=["--moved-notes=refile"])
        for item in build_undated_bundles("collection")
    )
    assert list_units(tmp_path) == [["100"], ["200"]]


@ANSWERS
@pytest.mark.parametrize("bundle_type", ["searchset", "transaction"])
def test_changed_number_of_an_undated_patient_with_a_url_asks_once(tmp_path, answer, bundle_type):
    first, second = build_undated_bundles(bundle_type)
    assert not prepare_files(tmp_path, first)
    answer_once(tmp_path, answer, second)
    assert len(list_units(tmp_path)) == (1 if answer == "same-patient" else 2)


def prepare_undated_exports(tmp_path, *options):
    return [
        prepare_files(
            tmp_path,
            build_note(number),
            build_patient("p", 1, number) | {"meta": {}},
            options=options,
        )
        for number in ("100", "200")
    ]


def test_undated_exports_may_reuse_an_id(tmp_path):
    assert not any(prepare_undated_exports(tmp_path, "--moved-notes=refile"))
    assert list_units(tmp_path) == [["100"], ["200"]]


def test_changed_number_of_an_undated_patient_splits_no_patient(tmp_path):
    assert "--moved-notes" in prepare_undated_exports(tmp_path)[1]
    assert list_units(tmp_path) == [["100"]]
