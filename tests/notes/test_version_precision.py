"""A time that is too coarse to order a row asks, and times of one precision never do."""

import pytest

from tests.notes.note_files import read_all_notes, run_remove
from tests.notes.test_nightly_exports import prepare_rows

RETRACTED = "entered-in-error"
DATE, TIME = "2027-01-05", "2027-01-05 10:20:30.500250"
COARSE_TIMES = [
    (DATE, []),
    ("2027-01-05T10", []),
    ("2027-01-05 10:20", []),
    ("2027-01-05 10:20:30", []),
    ("2027-01-05 10:20:30.500", []),
    ("2027-01-05T05:20-05:00", []),
    ("1/5/2027", ["--version-format=%m/%d/%Y"]),
    ("1/5/2027 10:20 AM UTC", ["--version-format=%m/%d/%Y %I:%M %p %Z"]),
]


def prepare_note(tmp_path, version, status, *options, text="a", note_id=1, patient_id=1):
    """Return the error, or an empty string. The export has a second note, `z`."""
    rows = [(patient_id, note_id, text, status, version), (2, 2, "z", "final", "")]
    header = ("mrn", "note_id", "text", "state", "changed")
    options = ["--status-column=state", "--version-column=changed", *options]
    options += [] if note_id else ["--note-id-column="]
    return prepare_rows(tmp_path, *rows, header=header, options=options)["error"] or ""


@pytest.mark.parametrize("note_id", [1, ""])
@pytest.mark.parametrize(("version", "options"), COARSE_TIMES)
def test_retraction_with_a_coarser_time_asks(tmp_path, version, options, note_id):
    assert not prepare_note(tmp_path, TIME, "final", *options, note_id=note_id)
    arguments = [tmp_path, version, RETRACTED, *options]
    assert "--deleted-notes" in prepare_note(*arguments, note_id=note_id)
    assert not prepare_note(*arguments, "--deleted-notes=keep", note_id=note_id)
    assert read_all_notes(tmp_path) == ["a", "z"]
    assert not prepare_note(
        *arguments, "--deleted-notes=erase", "--replace-answers", note_id=note_id
    )
    assert not prepare_note(tmp_path, TIME, "final", note_id=note_id)
    assert read_all_notes(tmp_path) == ["z"]
    assert not prepare_note(*arguments, note_id=note_id)


@pytest.mark.parametrize("note_id", [1, ""])
@pytest.mark.parametrize(("answer", "expected"), [("keep", ["a", "z"]), ("erase", ["z"])])
def test_version_within_the_time_of_a_retraction_asks(tmp_path, answer, expected, note_id):
    assert not prepare_note(tmp_path, DATE, RETRACTED, note_id=note_id)
    assert "--deleted-notes" in prepare_note(tmp_path, TIME, "final", note_id=note_id)
    for options in ([f"--deleted-notes={answer}"], []):
        assert not prepare_note(tmp_path, TIME, "final", *options, note_id=note_id)
        assert read_all_notes(tmp_path) == expected


def test_amendment_with_a_coarser_time_asks(tmp_path):
    assert not prepare_note(tmp_path, TIME, "final")
    assert not prepare_note(tmp_path, DATE, "final")
    assert "--conflicts" in prepare_note(tmp_path, DATE, "final", text="b")
    for option, expected in (("--conflicts=keep-stored", "a"), ("--conflicts=use-new", "b")):
        assert not prepare_note(tmp_path, DATE, "final", option, "--replace-answers", text="b")
        assert read_all_notes(tmp_path) == [expected, "z"]


def test_move_with_a_coarser_time_asks(tmp_path):
    assert not prepare_note(tmp_path, TIME, "final")
    assert not prepare_note(tmp_path, TIME, "final", text="b", note_id=3)
    assert "--conflicts" in prepare_note(tmp_path, DATE, "final", patient_id=2)
    assert not prepare_note(
        tmp_path, DATE, "final", "--conflicts=use-new", "--moved-notes=other-patient", patient_id=2
    )
    run_remove(tmp_path, "--patient=2")
    assert read_all_notes(tmp_path) == ["b"]


@pytest.mark.parametrize(("answer", "expected"), [("keep", ["b", "z"]), ("erase", ["z"])])
def test_new_text_with_a_coarser_time_than_its_retraction_asks_once(tmp_path, answer, expected):
    assert not prepare_note(tmp_path, TIME, RETRACTED)
    assert "--deleted-notes" in prepare_note(tmp_path, DATE, "final", text="b")
    for options in ([f"--deleted-notes={answer}"], []):
        assert not prepare_note(tmp_path, DATE, "final", *options, text="b")
        assert not prepare_note(tmp_path, TIME, RETRACTED)
        assert read_all_notes(tmp_path) == expected
    assert bool(prepare_note(tmp_path, f"{DATE} 11:00", RETRACTED)) == (answer == "keep")
    for version, status in ((f"{DATE} 11:00", RETRACTED), (DATE, "final")):
        assert not prepare_note(tmp_path, version, status, "--deleted-notes=erase", text="b")
    assert read_all_notes(tmp_path) == ["z"]


def test_coarse_correction_with_another_patients_retracted_text_asks(tmp_path):
    assert not prepare_note(tmp_path, "2027-01-01", "final")
    for version, status in (("2027-01-01", "final"), ("2027-01-02", RETRACTED)):
        assert not prepare_note(tmp_path, version, status, text="b", note_id=3, patient_id=3)
    assert not prepare_note(tmp_path, TIME, RETRACTED)
    assert "--deleted-notes" in prepare_note(tmp_path, DATE, "final", text="b")
    assert not prepare_note(tmp_path, DATE, "final", "--deleted-notes=keep", text="b")
    assert read_all_notes(tmp_path) == ["b", "z"]


def test_remedy_for_a_wrong_hour_format_corrects_a_retraction(tmp_path):
    prepare_note(tmp_path, "5 12:30 AM", RETRACTED, "--version-format=%d %H:%M AM")
    options = ["--version-format=%d %I:%M %p", "--replace-answers"]
    arguments = [tmp_path, "5 9:00 AM", "final", *options]
    assert "--deleted-notes" in prepare_note(*arguments, text="b")
    assert not prepare_note(*arguments, "--deleted-notes=keep", text="b")
    assert read_all_notes(tmp_path) == ["b", "z"]


def test_remedy_for_a_wrong_hour_format_corrects_stored_times(tmp_path):
    assert not prepare_note(tmp_path, "5 12:30 AM", "final", "--version-format=%d %H:%M AM")
    arguments = [tmp_path, "5 12:30 AM", "final", "--replace-answers"]
    assert "with %I" in prepare_note(*arguments, "--version-format=%d %H:%M %p")
    assert not prepare_note(*arguments, "--version-format=%d %I:%M %p")
    assert not prepare_note(tmp_path, "5 9:00 AM", RETRACTED)
    assert read_all_notes(tmp_path) == ["z"]


def test_version_number_is_not_compared_with_the_time_of_a_retraction(tmp_path):
    assert not prepare_note(tmp_path, 3, "final")
    assert "--version-format" in prepare_note(tmp_path, DATE, RETRACTED)
    assert not prepare_note(
        tmp_path, DATE, RETRACTED, "--version-format=%Y-%m-%d", "--deleted-notes=erase"
    )
    assert read_all_notes(tmp_path) == ["z"]


@pytest.mark.parametrize(
    ("template", "options"),
    [
        ("2027-01-1{}", []),
        ("2027-01-05 00:0{}", []),
        ("2027-01-05T00:00:0{}Z", []),
        ("2027-01-05 00:00:00.00{}", []),
        ("2027-01-05 00:00:00.00000{}", []),
        ("5.1.2027 00:00:0{}", ["--version-format=%d.%m.%Y %H:%M:%S"]),
        ("5.1.2027 00:00:00.00000{}", ["--version-format=%d.%m.%Y %H:%M:%S.%f"]),
    ],
)
def test_adjacent_times_of_one_precision_do_not_ask(tmp_path, template, options):
    for index, status in ((0, RETRACTED), (1, "final"), (0, RETRACTED), (2, "final"), (1, "final")):
        assert not prepare_note(tmp_path, template.format(index), status, *options, text=index)
    assert read_all_notes(tmp_path) == ["2", "z"]


def test_joined_amendment_with_a_coarser_time_asks(tmp_path):
    header = ("mrn", "note_id", "line", "text", "changed")
    options = ["--line-column=line", "--version-column=changed"]
    assert not prepare_rows(tmp_path, (1, 1, 1, "a", TIME), header=header, options=options)["error"]
    report = prepare_rows(tmp_path, (1, 1, 1, "b", DATE), header=header)
    assert "--conflicts" in (report["error"] or "")


def test_version_within_the_time_of_a_stored_note_asks(tmp_path):
    prepare_note(tmp_path, DATE, "final", text="b")
    assert "--conflicts" in prepare_note(tmp_path, TIME, "final")
    assert read_all_notes(tmp_path) == ["b", "z"]
