"""A row that no earlier export had is not dropped by a presumed order or an earlier answer."""

import sqlite3
from contextlib import closing

import pytest

from tests.notes.feed_model import FeedRow, VersionType
from tests.notes.feed_runs import FeedStore
from tests.simulator.known_violations import check_known_bug, expect_failure

KEEP, ERASE = "--deleted-notes=keep", "--deleted-notes=erase"
KEEP_STORED, USE_NEW = "--conflicts=keep-stored", "--conflicts=use-new"
FUTURE_DAYS = {"future": "2190-01-01", "later": "2190-01-02"}


def parse_rows(log):
    """In `a -a@3 b@future`, a is retracted on day 3, and the first row has no version."""
    rows = []
    for text, _, day in (item.partition("@") for item in log.split()):
        version = FUTURE_DAYS.get(day, day and f"2025-06-0{day}")
        rows.append(FeedRow(1, text.lstrip("-"), text.startswith("-"), version))
    return rows


def import_log(store, log, *answers):
    """Each answer must be asked for, in this order. Return the text in use."""
    for index, answer in enumerate(answers):
        assert answer.replace("=", " ") in (
            store.import_rows(parse_rows(log), answers[:index]) or ""
        )
    assert store.import_rows(parse_rows(log), answers) is None
    return store.read_text()


@pytest.fixture
def unversioned(tmp_path):
    import_log(store := FeedStore(tmp_path, VersionType.NONE), "a")
    return store


@pytest.fixture
def dated(tmp_path):
    import_log(store := FeedStore(tmp_path, VersionType.DATE), "a@1")
    return store


@pytest.mark.parametrize("logs", [["a"], ["a -a b a"], ["b", "b a"]])
def test_return_to_an_earlier_text_after_keep_asks(unversioned, logs):
    assert import_log(unversioned, "a -a b", KEEP) == "b"
    for log in ("a -a b", *logs[:-1]):
        assert import_log(unversioned, log) == "b"
    assert import_log(unversioned, logs[-1], USE_NEW) == "a"
    assert import_log(unversioned, logs[-1]) == "a"


def test_log_that_has_a_retracted_text_once_more_asks(unversioned):
    assert import_log(unversioned, "a -a") is None
    assert import_log(unversioned, "a -a a", KEEP) == "a"


def test_older_export_is_asked_about_once(unversioned):
    import_log(unversioned, "a b", USE_NEW)
    import_log(unversioned, "a", KEEP_STORED)
    for log in ("b", "a", "b", "a b"):
        assert import_log(unversioned, log) == "b"


def test_overlapping_files_are_no_return_to_an_earlier_text(unversioned):
    import_log(unversioned, "a b", USE_NEW)
    assert import_log(unversioned, "a b a b") == "b"


def test_rows_that_an_earlier_release_has_discarded_are_not_unseen(unversioned, tmp_path):
    import_log(unversioned, log := "a a -a b", KEEP)
    with closing(sqlite3.connect(tmp_path / "out/notes.sqlite")) as connection, connection:
        connection.execute("DELETE FROM marks")
    for _ in range(2):
        assert import_log(unversioned, log) == "b"


@pytest.mark.parametrize("logs", [["b -"], ["b", "b -a"], ["-a b c -"]])
def test_retraction_that_the_previous_export_lacked_asks_again(unversioned, logs):
    import_log(unversioned, "-a b", KEEP)
    for log in logs[:-1]:
        import_log(unversioned, log)
    assert import_log(unversioned, logs[-1], ERASE) is None


def test_retraction_without_a_text_may_be_of_the_new_row(unversioned):
    import_log(unversioned, "- b", KEEP)
    assert import_log(unversioned, "b c -", ERASE) is None


@pytest.mark.parametrize("version_type", [VersionType.NONE, VersionType.DATE])
def test_new_text_after_the_retraction_of_an_unknown_note_asks(tmp_path, version_type):
    import_log(store := FeedStore(tmp_path, version_type), "-@1")
    assert import_log(store, "b", KEEP) == "b"


@pytest.mark.parametrize("log", ["a@1 b", "b@2 -@3 c"])
def test_text_without_a_version_is_not_the_first_of_a_stored_note(dated, log):
    assert import_log(dated, log, KEEP if "-" in log else USE_NEW) == log[-1]
    assert import_log(dated, log) == log[-1]


def test_return_to_an_earlier_text_without_a_version_asks(dated):
    import_log(dated, "b@2")
    assert import_log(dated, "a", USE_NEW) == "a"


@pytest.mark.parametrize("log", ["-b@future b@later", "a@1 b -b@future b@later"])
def test_keep_and_use_new_take_a_reinserted_amendment_with_a_future_date(dated, log):
    assert import_log(dated, log, KEEP, USE_NEW) == "b"


@pytest.mark.parametrize(("log", "expected"), [("b@2 c@future", "c"), ("b c@2", "c")])
def test_use_new_accepts_the_presumed_order_of_new_texts(dated, log, expected):
    assert import_log(dated, log, USE_NEW) == expected
    assert import_log(dated, log) == expected


def test_log_does_not_replace_the_latest_row_that_was_imported_ahead_of_it(dated):
    import_log(dated, "c@2")
    assert import_log(dated, "b@2 -@2 c@2", KEEP, KEEP_STORED) == "c"


@pytest.mark.parametrize(
    "logs",
    [["a", "a b@2", "a b@2 c@3", "a"], ["a b@2", "b@2 c@3"], ["c@future", "c@future"], ["a c@3"]],
)
def test_first_row_without_a_version_asks_nothing(tmp_path, logs):
    store = FeedStore(tmp_path, VersionType.DATE)
    assert [import_log(store, log) for log in logs][-1] == "c"


def test_log_that_a_merge_of_patients_has_rewritten_asks_nothing(tmp_path):
    import_log(store := FeedStore(tmp_path, VersionType.DATE), "a b@2")
    assert store.import_rows(parse_rows("a b@2 c@3"), [], patient_id=2) is None
    assert store.read_text() == "c"


@expect_failure("the file equals a log whose first row has no version")
def test_amendment_without_a_version_in_the_first_export_of_its_note_is_not_dropped(tmp_path):
    store = FeedStore(tmp_path, VersionType.DATE)
    check_known_bug(store.import_rows(parse_rows("a@1 b"), []) or store.read_text() == "b")


@expect_failure("the file equals a repetition of the previous export")
def test_return_to_an_earlier_text_in_an_overlapping_export_asks(unversioned):
    import_log(unversioned, "a b", USE_NEW)
    check_known_bug(unversioned.import_rows(parse_rows("b a"), []))


@expect_failure("the file equals one in which the future date precedes the retraction")
def test_keep_does_not_drop_a_future_amendment_of_the_correction(dated):
    log = "-@2 b@3 c@future"
    check_known_bug(dated.import_rows(parse_rows(log), [KEEP]) or dated.read_text() == "c")
