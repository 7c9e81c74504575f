"""Changes that no version orders are asked about once, and links can be undone."""

import shutil

import pytest

from parallax_walk.errors import ConfigurationError
from tests.notes.note_files import (
    list_units,
    read_all_notes,
    read_directory_bytes,
    run_remove,
    run_unanswered,
)
from tests.notes.note_rows import (
    NO_HELD_OUT,
    TWO_PATIENTS,
    link_numbers,
    prepare_resources,
    prepare_rows,
    store_rows,
)
from tests.notes.test_retractions import RESTRICTED, build_version
from tests.notes.test_uncertain_identity import build_link


@pytest.mark.parametrize(
    ("answer", "expected_text"), [("keep-stored", "5 mg"), ("use-new", "50 mg")]
)
def test_return_of_a_replaced_text_asks_once(tmp_path, answer, expected_text):
    for text in ("50 mg", "5 mg"):
        store_rows(tmp_path, (1, 1, text))
    assert "older export" in prepare_rows(tmp_path, (1, 1, "50 mg"))["error"]
    assert b"50 mg" not in read_directory_bytes(tmp_path / "out")
    for options in ([f"--conflicts={answer}"], []):
        store_rows(tmp_path, (1, 1, "50 mg"), options=options)
        assert read_all_notes(tmp_path) == [expected_text]


def test_stored_answer_changes_only_on_request(tmp_path):
    first, second = ((1, 1, text, "final", "2027-01-05") for text in "ab")
    store_rows(tmp_path, first)
    store_rows(tmp_path, second, options=["--conflicts=keep-stored"])
    [notice] = store_rows(tmp_path, second, options=["--conflicts=use-new"])["notices"]
    assert "--replace-answers" in notice and read_all_notes(tmp_path) == ["a"]
    store_rows(tmp_path, second, options=["--conflicts=use-new", "--replace-answers"])
    assert read_all_notes(tmp_path) == ["b"]


def test_no_answer_selects_one_of_two_new_texts(tmp_path):
    store_rows(tmp_path, (1, 1, "a"))
    report = prepare_rows(tmp_path, (1, 1, "b"), (1, 1, "c"), options=["--conflicts=use-new"])
    assert "--version-column" in report["error"] and read_all_notes(tmp_path) == ["a"]


def test_constant_identifier_is_refused_without_comparing_all_rows(tmp_path):
    rows = [(index, 1, f"text {index}") for index in range(30_000)]
    assert "--note-id-column" in prepare_rows(tmp_path, *rows)["error"]


def test_operator_undoes_the_link_of_a_source(tmp_path):
    store_rows(tmp_path, *TWO_PATIENTS, options=NO_HELD_OUT)
    prepare_resources(tmp_path, link := build_link("1", "replaced-by", "2"))
    assert list_units(tmp_path) == [list("abcd")]
    link_numbers(tmp_path, 2, 1, "--different")
    assert prepare_resources(tmp_path, link)["error"] is None
    assert list_units(tmp_path) == [list("ab"), list("cd")]
    assert run_remove(tmp_path, "--patient=1")["removed_count"] == 2
    assert link_numbers(tmp_path, 1, 2)["removed_count"] == 2


@pytest.mark.parametrize(
    ("arguments", "message"),
    [((1, "01"), "same record number"), ((7, 8), "either"), ((1, 2, "--different"), "third")],
)
def test_link_that_can_have_no_effect_is_refused(tmp_path, arguments, message):
    store_rows(tmp_path, *TWO_PATIENTS)
    for number in (1, 2):
        link_numbers(tmp_path, number, 3)
    with pytest.raises(ConfigurationError, match=message):
        link_numbers(tmp_path, *arguments)


def test_declared_order_of_runs_amends_an_equal_version(tmp_path):
    rows = [(1, 1, text, "final", "2027-01-05") for text in "abc"]
    store_rows(tmp_path, rows[0])
    assert "later-run" in prepare_rows(tmp_path, rows[1])["error"]
    store_rows(tmp_path, rows[1], options=["--conflicts=later-run"])
    store_rows(tmp_path, rows[2])
    assert "older export" in prepare_rows(tmp_path, rows[0])["error"]
    assert read_all_notes(tmp_path) == ["c"]


@pytest.mark.parametrize(
    ("row", "option"), [("b,final", "--conflicts"), ("a,entered-in-error", "--deleted-notes")]
)
def test_file_name_of_a_later_run_outdates_no_unknown_change(tmp_path, row, option):
    options = ("--order=file-name", "--status-column=state")
    for name, cells in (("31.csv", "a,final"), ("01.csv", row)):
        report = run_unanswered(
            tmp_path, name, f"mrn,note_id,text,state\n1,1,{cells}\n".encode(), *options
        )
    assert option in report["error"]
    run_unanswered(tmp_path, "01.csv", None, "--conflicts=use-new", "--deleted-notes=erase")
    assert run_unanswered(tmp_path, "31.csv", None)["outdated_count"] == 1
    assert "a" not in read_all_notes(tmp_path)


@pytest.mark.parametrize("status", ["final", "entered-in-error"])
def test_identifier_of_another_source_is_trusted_only_on_request(tmp_path, status):
    store_rows(tmp_path, (1, 1, "a", status, 1), (1, 2, "b", status, 1))
    lab = ["--source=lab"]
    store_rows(tmp_path, (2, 5, "lab"), options=[*lab, "--trust-note-ids"])
    assert "another source" in prepare_rows(tmp_path, (2, 1, "c", "final", 2), options=lab)["error"]
    lab += ["--deleted-notes=keep"] * (status != "final")
    store_rows(tmp_path, (1, 1, "c", "final", 2), options=[*lab, "--trust-note-ids"])
    store_rows(tmp_path, (1, 2, "d", "final", 2), options=lab)
    assert read_all_notes(tmp_path) == ["c", "d", "lab"]


def test_removal_of_an_identifier_that_two_sources_have_names_one(tmp_path):
    store_rows(tmp_path, (1, 17, "ward"))
    store_rows(tmp_path, (2, 17, "lab"), options=["--source=lab", "--note-id-prefix=lab:"])
    with pytest.raises(ConfigurationError, match="--source"):
        run_remove(tmp_path, "--note-id=17")
    run_remove(tmp_path, "--note-id=17", "--source=lab")
    assert read_all_notes(tmp_path) == ["ward"]


def test_question_of_a_removal_outlives_the_directory(tmp_path):
    for number in (7, 70):
        store_rows(tmp_path, (number, 1, "a"))
    assert run_remove(tmp_path, "--patient=7")["unanswered"]
    shutil.rmtree(tmp_path / "out")
    assert "--moved-notes" in prepare_rows(tmp_path, (70, 1, "a"))["error"]


def test_mistaken_link_to_a_removed_patient_names_its_remedy(tmp_path):
    store_rows(tmp_path, *TWO_PATIENTS)
    run_remove(tmp_path, "--patient=1")
    for options in ([], ["--different"]):
        assert "--restore-withdrawn" in link_numbers(tmp_path, 1, 2, *options)["hints"][0]
    store_rows(tmp_path, *TWO_PATIENTS[2:], options=["--restore-withdrawn"])
    store_rows(tmp_path, *TWO_PATIENTS)
    assert read_all_notes(tmp_path) == ["c", "d"]


def test_new_source_ignores_no_patient_column_of_another_unasked(tmp_path):
    run_unanswered(tmp_path, "a.csv", b"EMPI,text\n7,a\n", "--patient-column=EMPI")
    arguments = (tmp_path, "a.csv", None, "--source=lab", "--ignore-other-columns")
    assert "--patient-column" in run_unanswered(*arguments)["error"]
    assert run_unanswered(*arguments, "--patient-column=")["error"] is None


def test_export_with_one_number_for_all_patients_is_refused_under_any_policy(tmp_path):
    store_rows(tmp_path, *((i, i, str(i)) for i in range(1, 11)), options=["--moved-notes=merge"])
    assert "placeholder" in prepare_rows(tmp_path, *((0, i, str(i)) for i in range(1, 11)))["error"]


def test_removal_asks_about_a_link_that_its_source_has_dropped(tmp_path):
    store_rows(tmp_path, *TWO_PATIENTS, options=NO_HELD_OUT)
    for year, fields in ((2025, {}), (2026, {"link": []})):
        meta = {"meta": {"lastUpdated": f"{year}-01-01"}}
        prepare_resources(tmp_path, build_link("2", "replaces", "1") | meta | fields)
    assert store_rows(tmp_path, *TWO_PATIENTS)["training_unit_count"] == 2
    report = run_remove(tmp_path, "--patient=2")
    assert report["unanswered"] and report["suspended_note_count"] == 2


def test_cut_file_shortens_no_note_of_a_source_without_final_line_breaks(tmp_path):
    content = b"mrn,note_id,text\n1,1,No evidence of malignancy"
    assert run_unanswered(tmp_path, "a.csv", content)["error"] is None
    assert "line break" in run_unanswered(tmp_path, "a.csv", content[:-19])["error"]
    assert run_unanswered(tmp_path, "a.csv", content[:-14] + b"\n")["amended_count"] == 1


def test_replacing_other_answers_keeps_the_allowed_labels(tmp_path):
    for option in ("--allow-security-label=R", "--replace-answers"):
        prepare_resources(tmp_path, build_version("a", 1, **RESTRICTED), options=[option])
        assert read_all_notes(tmp_path) == ["a"]
