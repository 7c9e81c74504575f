"""An older or partial export never replaces a newer note without a question."""

import os
import subprocess
import sys

import pyarrow
import pyarrow.parquet
import pytest

from tests.notes.note_files import encode_rows, list_units, read_all_notes, run_unanswered
from tests.notes.test_nightly_exports import HEADER, prepare_rows
from tests.notes.test_uncertain_identity import NO_HELD_OUT

LINE_HEADER = ("mrn", "note_id", "line", "text")


def prepare_version(tmp_path, text, version, *options):
    header, options = (*HEADER, "changed"), ["--version-column=changed", *options]
    return prepare_rows(tmp_path, (1, 1, text, version), header=header, options=options)["error"]


def prepare_nights(tmp_path, *nights, options=()):
    for index, rows in enumerate(nights):
        header = LINE_HEADER if len(rows[0]) == 4 else HEADER
        (tmp_path / f"{index}.csv").write_bytes(encode_rows(header, *rows))
    return run_unanswered(tmp_path, ".", None, "--order=file-name", *NO_HELD_OUT, *options)["error"]


@pytest.mark.parametrize(
    ("old", "new", "version_format", "remedy"),
    [
        ("12282026", "01052027", "%m%d%Y", None),
        ("2026-12-01", "2026-02-03", "%Y-%d-%m", None),
        ("1.9", "1.10", "dotted", "--conflicts"),
        ("1.25", "1.5", "decimal", "--conflicts"),
        ("20261228083000", "2027-01-05", "%Y%m%d%H%M%S", "--version-format"),
    ],
)
def test_format_orders_versions(tmp_path, old, new, version_format, remedy):
    if remedy:
        prepare_version(tmp_path, "old", old)
        assert remedy in prepare_version(tmp_path, "new", new)
    prepare_version(tmp_path, "old", old, f"--version-format={version_format}")
    assert prepare_version(tmp_path, "new", new) is None
    assert prepare_version(tmp_path, "old", old) is None
    assert read_all_notes(tmp_path) == ["new"]


def test_date_without_its_leading_zero_is_refused(tmp_path):
    assert "--version-format" in prepare_version(tmp_path, "a", 1052027, "--version-format=%m%d%Y")


@pytest.mark.parametrize(
    ("answer", "expected"), [("keep-stored", "second"), ("use-new", "unknown")]
)
def test_row_without_a_version_does_not_replace_a_note_with_one(tmp_path, answer, expected):
    for text, version in (("first", ""), ("second", 2), ("first", "")):
        assert prepare_version(tmp_path, text, version) is None
    assert "--conflicts" in prepare_version(tmp_path, "unknown", "")
    report = prepare_rows(tmp_path, (1, 1, "unknown"), options=["--version-column="])
    assert "--replace-answers" in report["error"]
    assert read_all_notes(tmp_path) == ["second"]
    for options in ([f"--conflicts={answer}"], []):
        assert prepare_version(tmp_path, "unknown", "", *options) is None
        assert read_all_notes(tmp_path) == [expected]


def test_nanosecond_times_are_versions(tmp_path):
    times = pyarrow.array([15 * 10**17 + 700, 10**18 + 700], pyarrow.timestamp("ns", "UTC"))
    table = pyarrow.table(
        {"mrn": [1, 1], "note_id": [1, 1], "changed": times, "text": ["new", "old"]}
    )
    pyarrow.parquet.write_table(table, tmp_path / "a.parquet")
    run_unanswered(tmp_path, "a.parquet", None, "--version-column=changed")
    assert read_all_notes(tmp_path) == ["new"]


@pytest.mark.parametrize("names", [("2026/12-31", "2027-01-01"), ("night9", "night10")])
def test_file_names_order_exports_once_declared(tmp_path, names):
    (tmp_path / "2026").mkdir()
    for name, text in zip(names, ("old", "new"), strict=True):
        (tmp_path / f"{name}.csv").write_bytes(encode_rows(HEADER, (1, 1, text)))
    assert "--order file-name" in run_unanswered(tmp_path, ".", None)["error"]
    for source, options in ((".", ["--order=file-name"]), (".", []), (f"{names[0]}.csv", [])):
        assert run_unanswered(tmp_path, source, None, *options)["error"] is None
        assert read_all_notes(tmp_path) == ["new"]


def test_export_of_only_changed_first_lines_asks(tmp_path):
    texts = {1: "a", 2: "second line"}
    rows = [(note_id, note_id, *line) for note_id in range(1, 11) for line in texts.items()]
    prepare_rows(tmp_path, *rows, header=LINE_HEADER)
    rows = [(note_id, note_id, 1, "A") for note_id in range(1, 11)]
    assert "--allow-erasing" in prepare_rows(tmp_path, *rows, header=LINE_HEADER)["error"]
    assert read_all_notes(tmp_path) == ["a\nsecond line"] * 10


def test_second_night_of_a_run_deletes_a_last_line(tmp_path):
    first = [(1, 1, 1, "a"), (1, 1, 2, "b"), (1, 1, 3, "c")]
    assert "--line-column" in prepare_nights(tmp_path, first, [(1, 1, "a\nb")])
    assert not prepare_nights(tmp_path, first, [(1, 1, 1, "a"), (1, "01", 2, "b")])
    assert read_all_notes(tmp_path) == ["a\nb"]


@pytest.mark.parametrize("line", [(), (1,)])
def test_second_night_of_a_run_changes_a_record_number(tmp_path, line):
    nights = [(9, 1, *line, "a"), (9, 2, *line, "b")], [(5, 1, *line, "a")]
    assert "--moved-notes" in prepare_nights(tmp_path, *nights)
    prepare_nights(tmp_path, *nights, options=["--moved-notes=same-patient"])
    assert list_units(tmp_path) == [["a", "b"]]


def test_second_text_of_a_repeated_note_asks(tmp_path):
    prepare_rows(tmp_path, (1, 1, "a"))
    assert "no version" in prepare_rows(tmp_path, (1, 1, "a"), (1, 1, "addendum"))["error"]
    assert read_all_notes(tmp_path) == ["a"]


def test_note_without_a_text_in_the_second_night_of_a_run_asks(tmp_path):
    assert "no usable text" in prepare_nights(tmp_path, [(1, 1, "a")], [(1, 1, "NULL")])


def test_lines_of_a_csv_file_are_unchanged(tmp_path):
    run_unanswered(tmp_path, "a.csv", b"text,note_id,line\nUrine,1,1\n  protein,1,2\n+++,1,3\n")
    assert read_all_notes(tmp_path) == ["Urine\n  protein\n+++"]


def test_lines_from_zero_with_separate_versions_are_not_stored_in_part(tmp_path):
    rows, header = [(1, 1, 0, "a", 7), (1, 1, 1, "b", 8)], (*LINE_HEADER, "changed")
    report = prepare_rows(tmp_path, *rows, header=header, options=["--version-column=changed"])
    assert "--version-column" in report["error"]
    prepare_rows(tmp_path, *rows, header=header, options=["--ignore-other-columns"])
    assert read_all_notes(tmp_path) == ["a\nb"]


@pytest.mark.parametrize("separator", ["/", "-"])
@pytest.mark.parametrize(
    "nights", [[["a", "bc"], ["bc", "a"]], [["ab"], ["c", "ab"]], [["b", "a"], ["c", "a", "b"]]]
)
def test_sharded_exports_of_one_run_keep_every_line(tmp_path, nights, separator):
    for night_index, shards in enumerate(nights):
        for shard_index, texts in enumerate(shards):
            path = tmp_path / f"{night_index}{separator}{shard_index}.csv"
            path.parent.mkdir(exist_ok=True)
            rows = [(1, 1, 1 + "abc".index(text), text) for text in texts]
            path.write_bytes(encode_rows(LINE_HEADER, *rows))
    report = run_unanswered(tmp_path, ".", None)
    error = report["error"]
    if nights[1][0] == "c":
        # The same files result if the first export has line c, and the second one deletes it.
        assert "its own run" in error
        assert report["training_note_count"] == report["held_out_note_count"] == 0
    else:
        assert error is None and read_all_notes(tmp_path) == ["a\nb\nc"]


def test_restoration_keeps_the_retraction_of_a_note_with_lines(tmp_path):
    rows = [(1, 1, 1, "a", "final"), (1, 2, 1, "b", "final"), (1, 1, 1, "", "entered-in-error")]
    header, options = (*LINE_HEADER, "state"), ["--status-column=state", "--restore-withdrawn"]
    for row_count, expected_notes in ((3, ["b"]), (2, ["a", "b"])):
        prepare_rows(tmp_path, *rows[:row_count], header=header, options=options)
        assert read_all_notes(tmp_path) == expected_notes


def test_skipped_last_line_truncates_no_stored_note(tmp_path):
    header = (*LINE_HEADER, "state")
    options = ["--status-column=state", "--draft-status=draft", "--skip-bad-rows"]
    rows = [(2, 2, 1, "c", "final"), (1, 1, 1, "a", "final")]
    for row in ((1, 1, 2, "b", "final"), ("", 1, 2, "b", "final")):
        assert prepare_rows(tmp_path, *rows, row, header=header, options=options)["error"] is None
        assert read_all_notes(tmp_path) == ["a\nb", "c"]
    drafts = [(1, 1, number, "unsigned", "draft") for number in (1, 2)]
    prepare_rows(tmp_path, *drafts, *rows, header=header)
    assert read_all_notes(tmp_path) == ["a\nb", "c"]


@pytest.mark.parametrize("step", [1, -1])
def test_latest_version_without_a_text_asks_within_one_file(tmp_path, step):
    header, options = (*HEADER, "changed"), ["--version-column=changed"]
    rows = [(1, 1, "old", 1), (1, 1, "", 2), (1, 1, "new", 3)]
    report = prepare_rows(tmp_path, *rows[:2][::step], header=header, options=options)
    assert "no usable text" in (report["error"] or "")
    prepare_rows(tmp_path, *rows[::step], header=header, options=options)
    assert read_all_notes(tmp_path) == ["new"]


def test_hl7_time_with_an_offset_needs_its_format(tmp_path):
    assert "--version-format" in (prepare_version(tmp_path, "a", "20270105201000-0500") or "")
    option = "--version-format=%Y%m%d%H%M%S%z"
    assert prepare_version(tmp_path, "a", "20270105201000-0500", option) is None


def test_zone_name_orders_the_repeated_hour(tmp_path):
    rows = [(1, 1, "new", "2026-11-01 01:10 EST"), (1, 1, "old", "2026-11-01 01:50 EDT")]
    (tmp_path / "a.csv").write_bytes(encode_rows((*HEADER, "changed"), *rows))
    command = [sys.executable, "-m", "parallax_walk", "data", "prepare", "a.csv", "--output=out"]
    options = ["--version-column=changed", "--version-format=%Y-%m-%d %H:%M %Z"]
    environment = os.environ | {"TZ": "EST5EDT,M3.2.0,M11.1.0"}
    subprocess.run([*command, *options], cwd=tmp_path, env=environment, check=True)
    assert read_all_notes(tmp_path) == ["new"]


def test_utc_version_is_independent_of_the_local_zone(tmp_path):
    command = [sys.executable, "-m", "parallax_walk", "data", "prepare", "a.csv", "--output=out"]
    options = ["--version-column=changed", "--version-format=%Y-%m-%d %H:%M %Z"]
    for text, minute, zone in [("old", 10, "EST5EDT,M3.2.0,M11.1.0"), ("new", 30, "UTC")]:
        row = (1, 1, text, f"2027-01-05 10:{minute} UTC")
        (tmp_path / "a.csv").write_bytes(encode_rows((*HEADER, "changed"), row))
        environment = os.environ | {"TZ": zone}
        subprocess.run([*command, *options], cwd=tmp_path, env=environment, check=True)
    assert read_all_notes(tmp_path) == ["new"]


@pytest.mark.parametrize(("other", "is_later"), [("15:00 UTC", True), ("15:20 GMT", False)])
def test_zone_name_counts(other, is_later):
    code = f"""
from parallax_walk.notes.readers.versions import parse_version
time_format = "%Y-%m-%d %H:%M %Z"
version, other = (parse_version("2027-01-05 " + t, time_format) for t in {"10:10 EST", other})
assert (version > other) == {is_later}"""
    environment = os.environ | {"TZ": "EST5EDT,M3.2.0,M11.1.0"}
    subprocess.run([sys.executable, "-c", code], env=environment, check=True)


def test_hl7_time_without_seconds_is_not_read_with_them(tmp_path):
    option = "--version-format=%Y%m%d%H%M%S%z"
    assert prepare_version(tmp_path, "a", "20270105200500-0500", option) is None
    assert "--version-format" in (prepare_version(tmp_path, "b", "202701052010-0500") or "")


def test_hl7_times_of_different_precision_are_refused(tmp_path):
    assert prepare_version(tmp_path, "b", "20270105200500") is None
    assert "precision" in prepare_version(tmp_path, "c", "202701052010")
    assert prepare_version(tmp_path, "c", "20270105201000") is None
    assert read_all_notes(tmp_path) == ["c"]


@pytest.mark.parametrize(("first", "second"), [("11:00 AM", "1:00 PM"), ("1:00 AM", "12:30 AM")])
def test_format_that_ignores_the_meridiem_is_refused(tmp_path, first, second):
    assert prepare_version(tmp_path, first, f"5 {first}", "--version-format=%d %H:%M %p") is None
    assert "with %I" in (prepare_version(tmp_path, second, f"5 {second}") or "")
    options = ["--version-format=%d %I:%M %p", "--replace-answers"]
    assert prepare_version(tmp_path, first, f"5 {first}", *options) is None
    assert prepare_version(tmp_path, second, f"5 {second}") is None
    assert prepare_version(tmp_path, first, f"5 {first}") is None
    assert read_all_notes(tmp_path) == [second if "PM" in second else first]


def test_24_hour_time_may_have_a_redundant_meridiem(tmp_path):
    for time in ("00:30 AM", "11:00 AM", "12:30 PM", "13:00 PM"):
        assert prepare_version(tmp_path, time, f"5 {time}", "--version-format=%d %H:%M %p") is None
        assert read_all_notes(tmp_path) == [time]


def test_12_hour_format_without_a_meridiem_is_refused(tmp_path):
    error = prepare_version(tmp_path, "a", "5 12:30", "--version-format=%d %I:%M")
    assert "with %H" in (error or "")
    assert prepare_version(tmp_path, "a", "5 12:30", "--version-format=%d %H:%M") is None
