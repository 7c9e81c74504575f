"""No run erases the notes of another patient or source, or the rest of a note, unasked."""

import pytest

from tests.notes.note_files import (
    encode_json_lines,
    encode_rows,
    list_units,
    read_all_notes,
    read_splits,
    run_remove,
    run_unanswered,
)
from tests.notes.note_rows import (
    NO_HELD_OUT,
    OTHER,
    SAME,
    TWO_PATIENTS,
    link_numbers,
    prepare_resources,
    prepare_rows,
    store_rows,
)
from tests.notes.test_retractions import build_version

LONG_TEXT = "The wound is healing well. " * 2000 + "End."


def build_patient(number, other=None, day=None):
    """Each ten in `day` is a further year."""
    links = [{"type": "replaced-by", "other": {"reference": f"Patient/{other}"}}] * bool(other)
    meta = {"lastUpdated": f"{2025 + day // 10}-01-0{day % 10}"} if day else {}
    return {"resourceType": "Patient", "id": str(number), "link": links, "meta": meta}


@pytest.mark.parametrize(
    ("days", "unlinked_numbers", "unit_count"),
    [
        ((None, None), (1, 2), 2),
        ((None, 2), (1, 2), 2),
        ((1, 1), (1, 2), 2),
        ((1, None), (1, 2), 1),
        ((None, None), (1,), 1),
        ((1, 2), (1,), 1),
        ((901, 2), (1, 2), 1),
    ],
)
def test_removal_after_an_undone_merge_asks(tmp_path, days, unlinked_numbers, unit_count):
    store_rows(tmp_path, *TWO_PATIENTS, options=NO_HELD_OUT)
    prepare_resources(tmp_path, build_patient(1, 2, days[0]), build_patient(2, 1, days[0]))
    patients = [build_patient(number, None, days[1]) for number in unlinked_numbers]
    assert prepare_resources(tmp_path, *patients)["error"] is None
    assert len(list_units(tmp_path)) == unit_count
    assert run_remove(tmp_path, "--patient=1")["unanswered"] and read_all_notes(tmp_path) == []
    assert run_remove(tmp_path, "--patient=1", *OTHER)["error"] is None
    assert read_all_notes(tmp_path) == ["c", "d"]


@pytest.mark.parametrize(("answer", "unit_count"), [(SAME, 1), (OTHER, 2)])
def test_dropped_link_returns_only_with_an_answer(tmp_path, answer, unit_count):
    store_rows(tmp_path, *TWO_PATIENTS, options=NO_HELD_OUT)
    for other in (2, 2, None):
        assert prepare_resources(tmp_path, build_patient(1, other))["error"] is None
    assert "--moved-notes" in prepare_resources(tmp_path, build_patient(1, 2))["error"]
    for options in (answer, []):
        assert prepare_resources(tmp_path, build_patient(1, 2), options=options)["error"] is None
    assert len(list_units(tmp_path)) == unit_count


@pytest.mark.parametrize(
    ("name", "content"),
    [("log.ndjson", b'{"event": "done"}\n'), ("manifest.json", b'{"data": []}'), ("log.csv", b"")],
)
def test_log_beside_a_snapshot_is_no_export_of_another_source(tmp_path, name, content):
    run_unanswered(tmp_path, "a.csv", b"mrn,note_id,text\n2,7,table\n")
    (tmp_path / "bulk").mkdir()
    (tmp_path / "bulk" / name).write_bytes(content)
    (tmp_path / "bulk/a.ndjson").write_bytes(encode_json_lines([build_version("fhir", 1)]))
    assert (
        run_unanswered(tmp_path, "bulk", None, "--snapshot", "--allow-erasing=1")["error"] is None
    )
    assert read_all_notes(tmp_path) == ["fhir", "table"]


def test_question_about_a_snapshot_names_the_source(tmp_path):
    store_rows(tmp_path, *TWO_PATIENTS, options=["--source=ward"])
    report = prepare_rows(tmp_path, TWO_PATIENTS[0], options=["--source=ward", "--snapshot"])
    assert "lacks 3 of source 'ward'" in report["error"]


@pytest.mark.parametrize("note_ids", [("", ""), (5, ""), ("", 5)])
@pytest.mark.parametrize("fraction", [0, 0.5])
def test_undone_link_gives_each_patient_their_copy_of_a_text(tmp_path, note_ids, fraction):
    pairs = [(number, number + 1) for number in range(1, 9, 2)]
    for pair in pairs:
        for number, note_id in zip(pair, note_ids, strict=True):
            row = (number, note_id and number, f"template {pair}")
            store_rows(tmp_path, row, options=[f"--held-out-fraction={fraction}"])
    counts = store_rows(tmp_path, (99, 99, "other"))
    for pair in pairs:
        link_numbers(tmp_path, *pair)
        report = link_numbers(tmp_path, *pair, "--different")
    for name in ("training_note_count", "held_out_note_count", "withheld_note_count"):
        assert report[name] == counts[name]
    run_remove(tmp_path, "--patient=1")
    assert read_all_notes(tmp_path).count("template (1, 2)") == 1


def test_undone_link_restores_no_removed_text(tmp_path):
    store_rows(tmp_path, (1, "", "a"), (2, "", "a"), (2, "", "b"), options=NO_HELD_OUT)
    link_numbers(tmp_path, 1, 2)
    (tmp_path / "removal.csv").write_text("mrn,text\n2,a\n")
    run_remove(tmp_path, "--notes", tmp_path / "removal.csv", "--source=mrn")
    link_numbers(tmp_path, 1, 2, "--different")
    assert read_all_notes(tmp_path) == ["b"]


@pytest.mark.parametrize("is_retracted", [False, True])
def test_snapshot_keeps_a_note_that_another_source_has_without_an_identifier(
    tmp_path, is_retracted
):
    snapshot = ["--snapshot", "--allow-erasing=1"]
    store_rows(tmp_path, (1, "", "a"))
    splits = read_splits(tmp_path)
    for row in ((1, 1, "a"), (2, 2, "b")):
        store_rows(tmp_path, row, options=snapshot)
    assert read_splits(tmp_path).items() > splits.items()
    if is_retracted:
        store_rows(tmp_path, (1, 1, "", "entered-in-error"))
    else:
        for row in ((2, "", "b"), (2, 2, "b")):
            store_rows(tmp_path, row, options=snapshot)
    assert read_all_notes(tmp_path) == ["b"]


@pytest.mark.parametrize(
    "text",
    [
        *(LONG_TEXT[:size] for size in (255, 1000, 32_767)),
        LONG_TEXT[:997] + "...",
        ("Corrected. " + LONG_TEXT)[:32_767],
    ],
    ids=["255", "1000", "32767", "ellipsis", "amended"],
)
def test_single_cut_text_asks(tmp_path, text):
    store_rows(tmp_path, (1, 1, LONG_TEXT, "final", 1))
    error = prepare_rows(tmp_path, (1, 1, text, "final", 2))["error"]
    assert "line 2" in error and error.endswith("--allow-erasing 1")
    store_rows(tmp_path, (1, 1, text, "final", 2), options=["--allow-erasing=1"])


def test_deleted_last_sentence_asks_nothing(tmp_path):
    for text in (LONG_TEXT, LONG_TEXT.removesuffix(" End.")):
        store_rows(tmp_path, (1, 1, text))


@pytest.mark.parametrize("first_text", ["a", "a\nb"])
def test_export_of_only_the_first_row_of_one_note_asks(tmp_path, first_text):
    rows = [("mrn", "note_id", "line", "text"), (1, 1, 1, first_text), (1, 1, 2, "c")]
    run_unanswered(tmp_path, "a.csv", encode_rows(*rows))
    assert "--allow-erasing" in run_unanswered(tmp_path, "a.csv", encode_rows(*rows[:2]))["error"]


def test_retraction_with_another_patient_and_text_asks(tmp_path):
    store_rows(tmp_path, (1, 1, "a"))
    retraction = (2, 1, "of another system", "entered-in-error")
    assert "--note-id-prefix" in prepare_rows(tmp_path, retraction)["error"]
    assert store_rows(tmp_path, retraction, options=["--trust-note-ids"])["retracted_count"] == 1


def test_later_document_with_a_lower_version_id_asks(tmp_path):
    for text, day, version_id in (("a", 1, "4"), ("b", 2, "4"), ("c", 3, "5"), ("d", 4, "1")):
        meta = {"lastUpdated": f"2025-01-0{day}T08:00:00Z", "versionId": version_id}
        error = prepare_resources(tmp_path, build_version(text, day, meta=meta))["error"]
    assert "--note-id-prefix" in error and read_all_notes(tmp_path) == ["c"]


@pytest.mark.parametrize("options", [[], ["--source=clinic", "--note-id-prefix=clinic:"]])
def test_patient_id_with_identifiers_of_another_system_asks(tmp_path, options):
    def prepare_patient(systems, options=()):
        identifiers = [{"system": f"urn:{system}", "value": "7"} for system in systems]
        resources = [build_patient(1) | {"identifier": identifiers}, build_version("a", 1)]
        return prepare_resources(tmp_path, *resources, options=options)["error"]

    for systems in ("a", "ab", "b", ""):
        assert prepare_patient(systems) is None
    assert "another server" in prepare_patient("c", options)
    assert prepare_patient("c", [*options, "--unique-ids"]) is None


@pytest.mark.xfail(strict=True, reason="the file equals an export after a deletion")
def test_snapshot_that_is_cut_between_two_rows_erases_nothing(tmp_path):
    rows = [(index, index, f"note {index}") for index in range(30)]
    store_rows(tmp_path, *rows)
    prepare_rows(tmp_path, *rows[:-1], options=["--snapshot"])
    assert len(read_all_notes(tmp_path)) == len(rows)


@pytest.mark.parametrize(
    ("final_version", "draft_version", "draft_numbers", "expected_text"),
    [(2, 2, [3], "a\nb\nc"), (1, 3, [3], "a\nb\nc"), (2, 3, [3], "a\nb"), (2, 2, [1, 2], "a\nb")],
)
def test_only_a_draft_of_the_next_row_keeps_a_stored_one(
    tmp_path, final_version, draft_version, draft_numbers, expected_text
):
    def prepare_lines(*rows):
        content = encode_rows(
            ("mrn", "note_id", "line", "text", "state", "changed"), *((1, *row) for row in rows)
        )
        options = ("--status-column=state", "--draft-status=draft", "--version-column=changed")
        assert run_unanswered(tmp_path, "a.csv", content, *options)["error"] is None

    prepare_lines(*((1, number, text, "final", 1) for number, text in enumerate("abc", 1)))
    drafts = [(1, number, "x", "draft", draft_version) for number in draft_numbers]
    prepare_lines((1, 1, "a", "final", final_version), (1, 2, "b", "final", final_version), *drafts)
    assert read_all_notes(tmp_path) == [expected_text]


@pytest.mark.parametrize(("version_id", "is_refused"), [("3", False), (None, False), ("1", True)])
def test_next_version_of_a_patient_may_replace_all_identifiers(tmp_path, version_id, is_refused):
    for day, system, counter in ((1, "urn:alias", "2"), (2, "urn:mrn", version_id)):
        patient = build_patient(1, None, day) | {"identifier": [{"system": system, "value": "7"}]}
        patient["meta"]["versionId"] = counter
        error = prepare_resources(tmp_path, patient, build_version("a", 1))["error"]
    assert bool(error) == is_refused
