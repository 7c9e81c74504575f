"""An answer applies only to its source, and a lost column raises a question."""

import pytest

from tests.notes.note_files import (
    build_document,
    encode_json_lines,
    encode_parquet,
    encode_rows,
    read_all_notes,
    run_remove,
    run_unanswered,
)
from tests.notes.test_nightly_exports import HEADER, prepare_resources, prepare_rows

WARD_STATUSES = ["--current-status=Y", "--retracted-status=N"]
INVERTED_STATUSES = ["--current-status=N", "--retracted-status=Y"]


def prepare_ward(tmp_path, *options):
    header, options = (*HEADER, "FLAG"), ["--status-column=FLAG", *options]
    return prepare_rows(tmp_path, (1, 1, "ward", "Y"), header=header, options=options)["error"]


@pytest.mark.parametrize("option", ["--source=radiology", "--note-id-prefix=radiology"])
@pytest.mark.parametrize("columns", [["DELETED"], ["FLAG", "MODALITY"], ["FLAG"]])
def test_second_system_does_not_invert_the_statuses_of_the_first(tmp_path, columns, option):
    prepare_ward(tmp_path, *WARD_STATUSES)
    options = [f"--status-column={columns[0]}", *INVERTED_STATUSES, "--ignore-other-columns"]
    row, header = (2, 2, "film", *"N" * len(columns)), (*HEADER, *columns)
    assert "--source NAME" in prepare_rows(tmp_path, row, header=header, options=options)["error"]
    assert not prepare_rows(tmp_path, row, header=header, options=[*options, option])["error"]
    assert (prepare_ward(tmp_path) is None) == ("prefix" in option)
    assert prepare_ward(tmp_path, "--source=table") is None
    assert read_all_notes(tmp_path) == ["film", "ward"]


def test_answer_in_a_run_of_two_systems_changes_no_remembered_one(tmp_path):
    content = b"mrn,note_id,text,DELETED\n2,2,film,final\n"
    run_unanswered(tmp_path, "b.csv", content, "--status-column=DELETED", "--source=film")
    prepare_ward(tmp_path, *WARD_STATUSES, "--source=ward")
    report = run_unanswered(tmp_path, "b.csv", None, tmp_path / "a.csv", *INVERTED_STATUSES)
    assert "--source" in report["error"]
    assert read_all_notes(tmp_path) == ["film", "ward"]


def test_version_format_belongs_to_its_table(tmp_path):
    def prepare_version(column, row, *options):
        options = [f"--version-column={column}", f"--source={column}", *options]
        assert not prepare_rows(tmp_path, row, header=(*HEADER, column), options=options)["error"]

    prepare_version("EDITED", (1, 1, "old", "02/01/2026"), "--version-format=%d/%m/%Y")
    prepare_version("SIGNED", (2, 2, "film", "02/01/2026"), "--version-format=%m/%d/%Y")
    prepare_version("EDITED", (1, 1, "new", "01/03/2026"))
    prepare_version("EDITED", (1, 1, "old", "02/01/2026"))
    assert read_all_notes(tmp_path) == ["film", "new"]


def test_answer_about_identity_belongs_to_its_table(tmp_path):
    prepare_rows(tmp_path, (1, 1, "a"), options=["--trust-note-ids"])
    assert (
        "--trust-note-ids" in prepare_rows(tmp_path, (2, 1, "b"), options=["--source=b"])["error"]
    )
    assert prepare_rows(tmp_path, (2, 1, "b"), options=["--source=table"])["error"] is None


def test_fhir_source_remembers_that_its_identifiers_have_no_meaning(tmp_path):
    for text, options in (("a", ["--note-id-column="]), ("b", []), ("c", [])):
        document = build_document(text, id="1", subject={"reference": "Patient/1"})
        prepare_resources(tmp_path, document, options=options)
    assert read_all_notes(tmp_path) == ["a", "b", "c"]


def test_similar_text_without_a_patient_is_not_taken_for_an_amendment(tmp_path):
    prepare_rows(tmp_path, (1, "Seen today for a cough"), header=HEADER[1:])
    report = prepare_rows(tmp_path, (1, "Seen today for a rash"), header=HEADER[1:])
    assert "--trust-note-ids" in report["error"]
    assert read_all_notes(tmp_path) == ["Seen today for a cough"]


@pytest.mark.parametrize("options", [[], ["--patient-column=mrn"]])
@pytest.mark.parametrize("content", [b"note_id,text\n2,b\n", b"text\nb\n"])
def test_lost_patient_column_asks_until_it_is_answered(tmp_path, options, content):
    prepare_rows(tmp_path, (1, 1, "a"), options=options)
    assert "--patient-column" in run_unanswered(tmp_path, "b.csv", content)["error"]
    assert read_all_notes(tmp_path) == ["a"]
    for answer in (["--source=b", "--patient-column="], ["--source=b"]):
        assert run_unanswered(tmp_path, "b.csv", None, *answer)["error"] is None
    assert run_remove(tmp_path, "--notes", tmp_path / "b.csv", *answer)["removed_count"] == 1


def test_lost_column_that_was_named_by_its_default_name_asks(tmp_path):
    prepare_rows(tmp_path, (1, 1, "a"), options=["--note-id-column=note_id"])
    assert "--note-id-column" in run_unanswered(tmp_path, "b.csv", b"mrn,text\n1,b\n")["error"]


@pytest.mark.parametrize("suffix", ["csv", "jsonl", "parquet"])
def test_partition_directories_are_columns(tmp_path, suffix):
    for text, status in (("a", "final"), ("b", "entered-in-error")):
        (directory := tmp_path / f"export/mrn=7/state={status}").mkdir(parents=True)
        contents = {
            "csv": encode_rows(["text"], [text]),
            "jsonl": encode_json_lines([{"text": text}]),
            "parquet": encode_parquet([text]),
        }
        (directory / f"a.{suffix}").write_bytes(contents[suffix])
    assert "column 3 is not known" in run_unanswered(tmp_path, "export", None)["error"]
    run_unanswered(tmp_path, "export", None, "--status-column=state")
    assert read_all_notes(tmp_path) == ["a"]
    assert run_remove(tmp_path, "--patient=7")["removed_count"] == 1


@pytest.mark.parametrize("first_options", [[], ["--status-column=state", "--current-status=x"]])
def test_corrected_answer_leaves_no_stale_one_for_other_json_fields(tmp_path, first_options):
    record = {"mrn": 1, "note_id": 1, "state": "x", "text": "a"}
    other = record | {"note_id": 2, "cosigner": "b"}
    prepare_resources(tmp_path, record, other, options=["--ignore-other-columns", *first_options])
    options = ["--status-column=state", "--retracted-status=x", "--replace-answers"]
    prepare_resources(tmp_path, record, options=options)
    assert prepare_resources(tmp_path, other)["retracted_count"] == 1
    assert prepare_resources(tmp_path, record, other)["error"] is None
    assert read_all_notes(tmp_path) == []


@pytest.mark.parametrize("columns", [["MODALITY"], ["AUTHOR", "MODALITY"], []])
def test_table_with_similar_columns_inherits_no_status(tmp_path, columns):
    options = ["--status-column=FLAG", "--ignore-other-columns"]
    header = (*HEADER, "FLAG")
    row = (1, 1, "ward", "Y", "x")
    prepare_rows(tmp_path, row, header=(*header, "AUTHOR"), options=options + WARD_STATUSES)
    row, header = (2, 2, "film", "N", *columns), (*header, *columns)
    assert "--source NAME" in prepare_rows(tmp_path, row, header=header, options=options)["error"]
    options += [*INVERTED_STATUSES, "--source=film"]
    prepare_rows(tmp_path, row, header=header, options=options)
    assert read_all_notes(tmp_path) == ["film", "ward"]


@pytest.mark.parametrize("runs", [["a", "b"], ["ab"], ["ba"]])
def test_fhir_document_without_a_subject_asks_once(tmp_path, runs):
    documents = {
        "a": build_document("a", subject={"reference": "Patient/1"}),
        "b": build_document("b"),
    }
    for texts in runs:
        report = prepare_resources(tmp_path, *map(documents.get, texts))
    assert "--patient-column ''" in report["error"]
    for options in (["--patient-column="], []):
        assert not prepare_resources(tmp_path, *documents.values(), options=options)["error"]
    assert read_all_notes(tmp_path) == ["a", "b"]


@pytest.mark.parametrize("prefix", ["guide", ""])
def test_absence_of_patients_belongs_to_its_source(tmp_path, prefix):
    def prepare_guideline(*options):
        options = ["--source=guide", f"--note-id-prefix={prefix}", *options]
        return prepare_rows(tmp_path, (9, "guide"), header=HEADER[1:], options=options)

    prepare_guideline("--patient-column=")
    assert prepare_rows(tmp_path, (1, 1, "a"), options=["--ignore-other-columns"])["error"]
    options = ["--source=ward"]
    assert prepare_rows(tmp_path, (1, 1, "a"), options=options)["error"] is None
    report = prepare_rows(tmp_path, (2, "b"), header=HEADER[1:], options=options)
    assert "--patient-column" in report["error"]
    assert prepare_guideline()["error"] is None


def test_each_prefix_has_its_own_column_roles(tmp_path):
    def prepare_table(prefix, *options):
        header, options = ("A", "B", "note_id", "text"), [f"--note-id-prefix={prefix}", *options]
        return prepare_rows(tmp_path, (1, 2, 1, prefix), header=header, options=options)

    prepare_table("A", "--patient-column=A", "--ignore-other-columns")
    assert "--patient-column" in prepare_table("B")["error"]
    prepare_table("B", "--patient-column=B", "--ignore-other-columns")
    assert [prepare_table(prefix)["error"] for prefix in "AB"] == [None, None]
    run_remove(tmp_path, "--patient=1")
    assert read_all_notes(tmp_path) == ["B"]


def test_json_export_with_fewer_fields_inherits_no_status(tmp_path):
    film = {"mrn": 2, "note_id": 2, "text": "film", "flag": "N"}
    ward = {"mrn": 1, "note_id": 1, "text": "ward", "flag": "Y", "author": "x"}
    options = ["--status-column=flag", "--ignore-other-columns", *WARD_STATUSES]
    prepare_resources(tmp_path, ward, options=options)
    assert prepare_resources(tmp_path, film | {"flag": "final"})["error"] is None
    assert (
        "--current-status"
        in prepare_resources(tmp_path, film, options=["--source=b", options[0]])["error"]
    )
    for record, name, statuses in (
        (film, "b", INVERTED_STATUSES),
        (film, "b", []),
        (ward, "table", []),
    ):
        options = [f"--source={name}", "--status-column=flag", *statuses]
        assert prepare_resources(tmp_path, record, options=options)["error"] is None
    assert read_all_notes(tmp_path) == ["film", "ward"]


@pytest.mark.parametrize("file_count", [1, 2])
def test_json_object_may_omit_a_field_that_its_export_has(tmp_path, file_count):
    short = {"mrn": 2, "note_id": 2, "text": "b", "flag": "Y"}
    full = {"mrn": 1, "note_id": 1, "text": "a", "flag": "Y", "author": "x"}
    options = ["--status-column=flag", "--ignore-other-columns", *WARD_STATUSES]
    prepare_resources(tmp_path, full, options=options)
    (tmp_path / "night").mkdir()
    for index in range(file_count):
        content = encode_json_lines([short, full][index::file_count])
        (tmp_path / f"night/{index}.json").write_bytes(content)
    assert run_unanswered(tmp_path, "night", None)["added_count"] == 1
    assert prepare_resources(tmp_path, short)["error"] is None


@pytest.mark.parametrize("step", [1, -1])
def test_content_columns_of_one_table_do_not_apply_to_another(tmp_path, step):
    tables = [
        (b"mrn,text\n1,note\n", "--text-column=text"),
        (b"mrn,text,completion\n1,prompt,answer\n", "--prompt-column=text"),
    ][::step]
    run_unanswered(tmp_path, "a.csv", *tables[0])
    assert run_unanswered(tmp_path, "a.csv", tables[1][0])["error"]
    assert run_unanswered(tmp_path, "a.csv", *tables[1], "--source=b")["added_count"] == 1
    for (content, _), name in zip(tables, ("table", "b"), strict=True):
        assert (
            run_unanswered(tmp_path, "a.csv", content, f"--source={name}")["duplicate_count"] == 1
        )


def test_ignored_note_identifier_of_one_table_does_not_apply_to_another(tmp_path):
    options = ["--note-id-column=", "--ignore-other-columns"]
    run_unanswered(tmp_path, "b.csv", b"mrn,note_id,text,ward\n1,1,a,x\n", *options)
    assert "--source NAME" in prepare_rows(tmp_path, (2, 7, "old"))["error"]
    prepare_rows(tmp_path, (2, 7, "old"), options=["--source=b"])
    prepare_rows(tmp_path, (2, 7, "new"), options=["--source=b"])
    assert run_unanswered(tmp_path, "b.csv", None, "--source=table")["error"] is None
    assert read_all_notes(tmp_path) == ["a", "new"]


def test_ignored_note_identifier_does_not_apply_to_json_with_fewer_fields(tmp_path):
    options = ["--note-id-column=", "--ignore-other-columns"]
    prepare_resources(tmp_path, {"mrn": 1, "note_id": 1, "text": "a", "ward": "x"}, options=options)
    record = {"mrn": 2, "note_id": 7, "text": "old"}
    prepare_resources(tmp_path, record, options=["--source=b"])
    assert (
        prepare_resources(tmp_path, record | {"text": "new"}, options=["--source=b"])[
            "amended_count"
        ]
        == 1
    )
    assert read_all_notes(tmp_path) == ["a", "new"]


def test_ignored_note_identifier_applies_to_objects_that_omit_a_null_field(tmp_path):
    record = {"mrn": 1, "note_id": 1, "text": "a", "ward": "x"}
    prepare_resources(tmp_path, record, options=["--note-id-column=", "--ignore-other-columns"])
    prepare_resources(tmp_path, {"mrn": 1, "note_id": 1, "text": "b"}, record | {"text": "c"})
    assert read_all_notes(tmp_path) == ["a", "b", "c"]
