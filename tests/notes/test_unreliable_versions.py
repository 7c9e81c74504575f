"""A version that may be wrong never lets a note outlive its retraction without a question."""

import sqlite3
import time
from contextlib import closing
from datetime import UTC, datetime, timedelta

import pytest

from tests.notes.note_files import read_all_notes, read_directory_bytes, run_data_command
from tests.notes.note_rows import VOID, prepare_rows, store_rows

KEEP, ERASE = ["--deleted-notes=keep"], ["--deleted-notes=erase"]
OTHER_ROW = (9, 9, "other")
DAY_FIRST = ["--version-format=%d/%m/%Y"]


def format_time(hours, suffix=""):
    """Return the time in `hours` from now, by default without a zone."""
    return f"{datetime.now(UTC) + timedelta(hours=hours):%Y-%m-%dT%H:%M:%S}{suffix}"


# The version of a note, and the lower one of its later retraction.
REVERSED_VERSIONS = {
    "repeated hour in New York": ("2025-11-02 01:50:00", "2025-11-02 01:10:00", []),
    "repeated hour in Sydney": ("2025-04-06 02:50", "2025-04-06 02:10", []),
    "local time and UTC": ("2025-06-01T18:00:00", "2025-06-01T09:00:00Z", []),
    "date and time with a zone": ("2025-06-01T21:00:00-05:00", "2025-06-01", []),
    "future": ("2099-06-01", "2025-06-01", []),
    "both in the future": ("2099-06-01", "2098-06-01", []),
}
LATER_RUN_VERSIONS = {
    "server moved to UTC": ("2025-06-01 18:00:00", "2025-06-01 09:00:00", []),
    "missing time": ("2025-06-01 18:00:00", "1900-01-01 00:00:00", []),
    "month first": ("20/09/2025", "10/01/2025", DAY_FIRST),
}


def check_question(directory, *rows, options=()):
    assert "--deleted-notes" in (prepare_rows(directory, *rows, options=options)["error"] or "")


@pytest.mark.parametrize(("answer", "expected"), [(KEEP, ["<a>", "other"]), (ERASE, ["other"])])
@pytest.mark.parametrize("case", [*REVERSED_VERSIONS, *LATER_RUN_VERSIONS])
def test_later_retraction_with_a_doubtful_version_withholds_and_asks_once(
    tmp_path, case, answer, expected
):
    version, retraction_version, options = (REVERSED_VERSIONS | LATER_RUN_VERSIONS)[case]
    note, retraction = (1, 1, "<a>", "final", version), (1, 1, "", VOID, retraction_version)
    store_rows(tmp_path, note, OTHER_ROW, options=options)
    for rows in ([retraction], [note, retraction]):
        check_question(tmp_path, *rows)
    assert store_rows(tmp_path, note)["disputed_note_count"] == 1
    assert read_all_notes(tmp_path) == ["other"]
    assert store_rows(tmp_path, retraction, options=answer)["disputed_note_count"] == 0
    for rows in ([note], [retraction], [note, retraction]):
        store_rows(tmp_path, *rows)
        assert read_all_notes(tmp_path) == expected
    assert (b"<a>" in read_directory_bytes(tmp_path / "out")) == (answer == KEEP)


@pytest.mark.parametrize("case", REVERSED_VERSIONS)
def test_doubtful_versions_within_one_export_ask(tmp_path, case):
    version, retraction_version, _ = REVERSED_VERSIONS[case]
    check_question(tmp_path, (1, 1, "a", "final", version), (1, 1, "a", VOID, retraction_version))


@pytest.mark.parametrize("suffix", ["", "Z"])
@pytest.mark.parametrize("hours", [1, 13])
def test_local_time_east_of_utc_does_not_follow_an_undated_retraction(tmp_path, hours, suffix):
    note, retraction = (1, 1, "a", "final", format_time(hours, suffix)), (1, 1, "", VOID)
    check_question(tmp_path, note, retraction)
    store_rows(tmp_path, retraction, OTHER_ROW)
    check_question(tmp_path, note)


def test_version_that_was_in_the_future_stays_doubtful(tmp_path, monkeypatch):
    store_rows(tmp_path, (1, 1, "a", "final", format_time(72)))
    later_ns = time.time_ns() + 10 * 86400 * 10**9
    monkeypatch.setattr(time, "time_ns", lambda: later_ns)
    check_question(tmp_path, (1, 1, "", VOID, format_time(24)))


def test_version_in_the_future_hides_no_later_change(tmp_path):
    store_rows(tmp_path, (1, 1, "a", "final", "2099-01-01"), (1, 2, "b", VOID, "2099-01-01"))
    assert "--conflicts" in prepare_rows(tmp_path, (1, 1, "c", "final", "2025-01-01"))["error"]
    check_question(tmp_path, (1, 2, "d", "final", "2025-01-01"))


def test_new_version_in_the_future_hides_no_amendment_in_its_export(tmp_path):
    rows = (1, 1, "misdated", "final", "2099-01-01"), (1, 1, "amended", "final", "2025-01-02")
    assert "import only the latest" in prepare_rows(tmp_path, *rows)["error"]
    store_rows(tmp_path, rows[1])
    assert "--conflicts keep-stored" in prepare_rows(tmp_path, *rows)["error"]
    for options in (["--conflicts=keep-stored"], []):
        store_rows(tmp_path, *rows, options=options)
        assert read_all_notes(tmp_path) == ["amended"]


@pytest.mark.parametrize("note_id", [1, ""])
def test_counter_of_another_source_outdates_no_retraction(tmp_path, note_id):
    archive, feed = ["--source=archive"], ["--source=feed", "--trust-note-ids"]
    store_rows(tmp_path, (1, note_id, "a", "final", 7), options=archive)
    store_rows(tmp_path, (1, note_id, "a", "final", 1), options=feed)
    check_question(tmp_path, (1, note_id, "a", VOID, 2), options=feed)
    assert read_all_notes(tmp_path) == []
    store_rows(tmp_path, (1, note_id, "a", VOID, 2), options=[*feed, *ERASE])
    store_rows(tmp_path, (1, note_id, "a", "final", 7), options=archive)
    check_question(tmp_path, (1, note_id, "a", "final", 8), options=archive)


def test_snapshot_keeps_a_note_that_another_source_has_with_a_lower_counter(tmp_path):
    for source, version in (("archive", 1), ("feed", 7)):
        store_rows(tmp_path, (1, 1, "a", "final", version), options=[f"--source={source}"])
    store_rows(tmp_path, OTHER_ROW, options=["--source=feed", "--snapshot", "--allow-erasing=1"])
    assert read_all_notes(tmp_path) == ["a", "other"]


@pytest.mark.parametrize("version", ["2025-06-05", ""])
@pytest.mark.parametrize("quoted_text", ["a", ""])
@pytest.mark.parametrize("is_one_run", [False, True])
def test_correction_with_the_version_of_a_retraction_asks(
    tmp_path, version, quoted_text, is_one_run
):
    store_rows(tmp_path, (1, 1, "a", "final", version and "2025-06-01"))
    rows = [(1, 1, quoted_text, VOID, version), (1, 1, "b", "final", version)]
    if not is_one_run:
        store_rows(tmp_path, rows[0])
    check_question(tmp_path, *rows[not is_one_run :])
    for options in (KEEP, []):
        store_rows(tmp_path, *rows, options=options)
        assert read_all_notes(tmp_path) == ["b"]
    store_rows(tmp_path, (1, 1, "b", VOID, version), options=ERASE * (not version))
    assert read_all_notes(tmp_path) == []


def test_deletion_and_insertion_of_an_unchanged_text_ask(tmp_path):
    store_rows(tmp_path, (1, 1, "a", "final", "2025-06-01"))
    check_question(tmp_path, *((1, 1, "a", status, "2025-06-05") for status in (VOID, "final")))


@pytest.mark.parametrize(
    ("nights", "expected"),
    [
        ([[("a", "final", "01")], [("", VOID, "01")], [("a", "final", "01")]], []),
        ([[("a", "final", "01"), ("", VOID, "01")]], []),
        ([[("a", "final", "01")], [("b", "final", "02"), ("b", VOID, "02")]], []),
        ([[("a", VOID, "01 01:10"), ("b", "final", "01 01:11")]] * 2, ["b"]),
        (
            [[("a", VOID, "01 09:00")], [("a", "final", "01 10:00")], [("a", VOID, "01 09:00")]],
            ["a"],
        ),
        ([[("a", "final", "01"), ("[Entered in error]", VOID, "01")]], []),
        ([[("b", "final", "09")], [("a", VOID, "02")]], ["b"]),
    ],
    ids=[
        "one day",
        "one export",
        "amended",
        "feed",
        "repeated export",
        "placeholder",
        "late export",
    ],
)
def test_ordinary_local_times_ask_nothing(tmp_path, nights, expected):
    for rows in nights:
        store_rows(tmp_path, *((1, 1, *row[:2], f"2025-06-{row[2]}") for row in rows))
    assert read_all_notes(tmp_path) == expected


def test_corrected_export_ends_the_withholding(tmp_path):
    store_rows(tmp_path, *((1, index, str(index), "final", "2025-06-09 12:00") for index in (1, 2)))
    check_question(tmp_path, *((1, index, "", VOID, "2025-06-09 11:00") for index in (1, 2)))
    assert run_data_command("status", tmp_path / "out")["disputed_note_count"] == 2
    store_rows(tmp_path, (1, 1, "", VOID, "2025-06-02"), (1, 2, "", VOID, "2025-06-10"))
    assert read_all_notes(tmp_path) == ["1"]


def test_older_retraction_that_quotes_the_stored_text_asks(tmp_path):
    store_rows(tmp_path, (1, 1, "a", "final", "2026-01-02"))
    check_question(tmp_path, (1, 1, "a", VOID, "2025-01-03"))


@pytest.mark.parametrize("output", ["out", "successor"])
def test_withholding_outlasts_an_amendment_and_its_directory(tmp_path, output):
    store_rows(tmp_path, (1, 1, "a", "final", "2025-06-09 12:00"))
    check_question(tmp_path, (1, 1, "", VOID, "2025-06-09 11:00"))
    amended = (1, 1, "b", "final", "2025-06-09 12:01")
    assert store_rows(tmp_path, amended, output=output)["withheld_note_count"] == 1
    assert store_rows(tmp_path, amended, options=KEEP, output=output)["withheld_note_count"] == 0


def test_answer_to_keep_a_note_covers_no_retraction_of_its_new_text(tmp_path):
    store_rows(tmp_path, (1, 1, "a"))
    store_rows(tmp_path, (1, 1, "a", VOID), (1, 1, "b"), options=KEEP)
    check_question(tmp_path, (1, 1, "b"), (1, 1, "b", VOID))


def test_erased_note_does_not_outlive_a_second_retraction(tmp_path):
    note = (1, 1, "a", "final", "2025-06-09 12:00")
    store_rows(tmp_path, note)
    for time_text, options in (("03:00", ERASE), ("04:00", [])):
        store_rows(tmp_path, (1, 1, "", VOID, f"2025-06-09 {time_text}"), options=options)
    check_question(tmp_path, note)


def test_import_withholds_a_disputed_note_that_an_earlier_release_has_used_again(tmp_path):
    store_rows(tmp_path, (1, 1, "a"))
    with closing(sqlite3.connect(tmp_path / "out/notes.sqlite")) as connection, connection:
        connection.execute("INSERT INTO disputes SELECT id_digest, id_digest FROM notes")
    store_rows(tmp_path, OTHER_ROW)
    assert read_all_notes(tmp_path) == ["other"]


@pytest.mark.parametrize("has_dispute", [False, True])
def test_replacing_directory_asks_about_a_doubtful_retraction(tmp_path, has_dispute):
    rows = (1, 1, "a", "final", "2025-06-09 12:00"), (1, 1, "a", VOID, "2025-06-09 09:00")
    store_rows(tmp_path, rows[0], OTHER_ROW)
    if has_dispute:
        check_question(tmp_path, *rows)
    assert "--deleted-notes" in prepare_rows(tmp_path, *rows, OTHER_ROW, output="new")["error"]
    report = store_rows(tmp_path, *rows, OTHER_ROW, options=ERASE, output="new")
    assert report["training_note_count"] + report["held_out_note_count"] == 1


def test_replacing_directory_does_not_ask_about_an_outdated_retraction(tmp_path):
    rows = (1, 1, "a", VOID, "2025-06-09 09:00"), (1, 1, "a", "final", "2025-06-09 12:00")
    store_rows(tmp_path, *rows)
    with closing(sqlite3.connect(tmp_path / "out/notes.sqlite")) as connection, connection:
        # Release 0.6.0 wrote no marks.
        connection.execute("DELETE FROM marks")
    store_rows(tmp_path, *rows, output="new")
