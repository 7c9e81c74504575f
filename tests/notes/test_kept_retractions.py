"""Neither a doubtful version nor the answer `keep` leaves a retracted text in the store."""

from functools import partial

import pytest

from tests.notes.note_files import encode_rows, read_all_notes, run_unanswered
from tests.notes.note_rows import HEADER, NO_HELD_OUT, VOID, prepare_rows, store_rows

KEEP, ERASE = ["--deleted-notes=keep"], ["--deleted-notes=erase"]
FUTURE = "2190-01-01"


def build_row(text, day, status="final"):
    return 1, 1, text, status, f"2025-06-{day:02}" if isinstance(day, int) else day


def build_retraction(day, text=""):
    return build_row(text, day, VOID)


@pytest.fixture
def directory(tmp_path):
    store_rows(tmp_path, build_row("first", 1), options=NO_HELD_OUT)
    return tmp_path


def answer_question(directory, rows, answers):
    assert "--deleted-notes" in prepare_rows(directory, *rows)["error"]
    assert read_all_notes(directory) == []
    return prepare_rows(directory, *rows, options=answers)["error"]


def test_full_export_does_not_bring_back_an_erased_text_with_a_future_date(directory):
    log = [build_row("wrong", FUTURE), build_retraction(3)]
    assert answer_question(directory, log, ERASE) is None
    for day in (5, 7):
        store_rows(directory, *log, row := build_row(f"day {day}", day))
        log.append(row)
        assert read_all_notes(directory) == [f"day {day}"]


def test_keep_prefers_the_text_that_certainly_follows_the_retraction(directory):
    log = [build_row("wrong", FUTURE), build_retraction(3), build_row("corrected", 5)]
    assert answer_question(directory, log, KEEP) is None
    assert read_all_notes(directory) == ["corrected"]
    store_rows(directory, *log, build_row("amended", 7))
    assert read_all_notes(directory) == ["amended"]


def test_misdated_text_that_arrives_after_its_retraction_is_not_kept(directory):
    store_rows(directory, retraction := build_retraction(3, "wrong"))
    log = [build_row("wrong", FUTURE), retraction, build_row("corrected", 5)]
    assert answer_question(directory, log, KEEP) is None
    assert read_all_notes(directory) == ["corrected"]


def test_unseen_misdated_text_beside_a_later_one_is_not_kept(directory):
    store_rows(directory, retraction := build_retraction(3))
    log = [build_row("wrong", FUTURE), retraction, build_row("corrected", 5)]
    assert answer_question(directory, log, KEEP) is None
    assert read_all_notes(directory) == ["corrected"]


def test_misdated_text_that_was_erased_without_a_question_stays_out(directory):
    store_rows(directory, wrong := build_row("wrong", FUTURE))
    store_rows(directory, build_retraction(""))
    store_rows(directory, build_row("corrected", 5), options=KEEP)
    store_rows(directory, wrong, build_row("amended", 7))
    assert read_all_notes(directory) == ["amended"]


@pytest.mark.parametrize("is_correction_alone", [False, True])
def test_log_without_versions_does_not_offer_an_erased_text_again(tmp_path, is_correction_alone):
    def import_rows(*rows, options=()):
        content = encode_rows(HEADER[:4], *(row[:4] for row in rows))
        options = ("--status-column=state", *NO_HELD_OUT, *options)
        assert run_unanswered(tmp_path, "a.csv", content, *options)["error"] is None

    log = [build_row("wrong", ""), build_retraction(""), build_row("corrected", "")]
    import_rows(log[0])
    import_rows(log[1])
    if is_correction_alone:
        import_rows(log[2], options=KEEP)
    import_rows(*log, options=[] if is_correction_alone else KEEP)
    assert read_all_notes(tmp_path) == ["corrected"]


@pytest.mark.parametrize("options", [[], ["--conflicts=keep-stored"]])
def test_keep_does_not_offer_the_stored_text_that_the_retraction_quotes(tmp_path, options):
    store_rows(tmp_path, build_row("wrong", ""), options=NO_HELD_OUT)
    rows = build_retraction("", "wrong"), build_row("corrected", 3)
    store_rows(tmp_path, *rows, options=[*KEEP, *options])
    assert read_all_notes(tmp_path) == ["corrected"]


def test_stored_text_with_a_future_date_is_withheld_and_stays_replaced(directory):
    store_rows(directory, wrong := build_row("wrong", FUTURE))
    log = [build_retraction(3), build_row("corrected", 5)]
    assert answer_question(directory, log, [*KEEP, "--conflicts=use-new"]) is None
    store_rows(directory, wrong, *log, build_row("amended", 7))
    assert read_all_notes(directory) == ["amended"]


def test_keep_prefers_the_text_that_the_retraction_does_not_quote(directory):
    store_rows(directory, build_row("wrong", ""), options=["--conflicts=use-new"])
    log = [build_row("wrong", 3), build_retraction(3, "wrong"), build_row("corrected", "")]
    assert answer_question(directory, log, KEEP) is None
    assert read_all_notes(directory) == ["corrected"]


def test_keep_does_not_choose_between_texts_that_nothing_orders(directory):
    log = [build_row("wrong", 3), build_retraction(""), build_row("corrected", "")]
    assert "no version orders them" in answer_question(directory, log, KEEP)
    assert read_all_notes(directory) == []


@pytest.mark.parametrize("other_rows", [[], [build_retraction(FUTURE)]])
def test_further_undated_retraction_in_a_full_export_asks_again(directory, other_rows):
    log = [build_retraction(""), *other_rows, build_row("second", 3)]
    assert answer_question(directory, log, KEEP) is None
    store_rows(directory, *log)
    log.append(build_retraction(""))
    assert answer_question(directory, log, KEEP) is None
    store_rows(directory, *log)
    assert read_all_notes(directory) == ["second"]


def test_further_retraction_of_the_same_day_in_a_full_export_asks_again(directory):
    log = [build_retraction(3), build_row("second", 3)]
    assert answer_question(directory, log, KEEP) is None
    store_rows(directory, *log)
    assert answer_question(directory, [*log, build_retraction(3)], ERASE) is None
    assert read_all_notes(directory) == []


def build_other_rows(start, end):
    return [(2, index, f"other {index}", "final", "2025-06-02") for index in range(start, end)]


@pytest.mark.parametrize("day", ["", 3])
def test_retraction_beside_the_kept_row_asks_again_in_an_export_of_other_notes(directory, day):
    rows = [build_retraction(day), build_row("second", 3)]
    store_rows(directory, *rows, *build_other_rows(10, 30), options=KEEP)
    assert "--deleted-notes" in prepare_rows(directory, *rows, *build_other_rows(25, 45))["error"]
    assert "second" not in read_all_notes(directory)
    store_rows(directory, *rows, *build_other_rows(25, 45), options=ERASE)
    assert "second" not in read_all_notes(directory)


def test_further_retraction_asks_if_the_kept_row_arrived_after_the_first(directory):
    store_rows(directory, retraction := build_retraction(""))
    store_rows(directory, kept := build_row("second", 3), *build_other_rows(10, 20), options=KEEP)
    assert prepare_rows(directory, kept, retraction, *build_other_rows(20, 30))["error"]
    assert "second" not in read_all_notes(directory)


@pytest.mark.parametrize(("days", "expected"), [((FUTURE, 6, 8), ["first"]), ((4, "", ""), [])])
def test_keep_sees_a_correction_that_restores_an_earlier_text(directory, days, expected):
    store_rows(directory, build_row("second", 2))
    log = [build_row("wrong", days[0]), build_retraction(days[1]), build_row("first", days[2])]
    answer_question(directory, log, KEEP)
    assert read_all_notes(directory) == expected


@pytest.mark.parametrize("step", [0, 5])
def test_full_or_overlapping_exports_ask_about_a_kept_retraction_once(directory, step):
    rows = [build_retraction(""), build_row("second", 3)]
    store_rows(directory, *rows, *build_other_rows(10, 30), options=KEEP)
    for night in range(1, 6):
        store_rows(directory, *rows, *build_other_rows(10 + step * night, 30 + 5 * night))
    assert "second" in read_all_notes(directory)


@pytest.mark.xfail(strict=True, reason="the file equals a repetition of the earlier export")
def test_further_undated_retraction_beside_the_kept_row_asks_again(directory):
    rows = [build_retraction(""), build_row("second", 3)]
    answer_question(directory, rows, KEEP)
    # The hospital now retracts "second", and its export repeats the note's last row.
    assert prepare_rows(directory, *rows)["error"]


def test_keep_after_a_misdated_retraction_takes_no_retracted_text(directory):
    store_rows(directory, build_retraction(FUTURE, "first"))
    log = [build_row("wrong", 6), build_retraction(6), build_row("corrected", "")]
    prepare_rows(directory, *log, options=KEEP)
    assert "wrong" not in read_all_notes(directory)


def test_repeated_export_does_not_undo_use_new_after_keep(directory):
    store_rows(directory, first := build_row("first", 1), retraction := build_retraction(""))
    log = [first, retraction, build_row("second", 5)]
    store_rows(directory, *log, options=KEEP)
    log.append(build_row("third", ""))
    store_rows(directory, *log, options=["--conflicts=use-new"])
    assert read_all_notes(directory) == ["third"]
    store_rows(directory, *log)
    assert read_all_notes(directory) == ["third"]


def test_replaced_row_of_an_earlier_export_does_not_undo_use_new(directory):
    store_rows(directory, build_row("second", 2))
    store_rows(directory, third := build_row("third", ""), options=["--conflicts=use-new"])
    assert "--conflicts" in prepare_rows(directory, build_row("first", 1), third)["error"]


def test_keep_does_not_presume_that_a_text_without_a_version_is_the_first(tmp_path):
    log = [build_row("wrong", 3), build_retraction(""), build_row("corrected", "")]
    assert "no version orders them" in answer_question(tmp_path, log, KEEP)


def test_correction_behind_a_retracted_text_with_a_future_date_asks(directory):
    store_rows(directory, wrong := build_row("wrong", FUTURE))
    log = [wrong, build_retraction(""), build_row("corrected", 5)]
    assert answer_question(directory, log, [*KEEP, "--conflicts=use-new"]) is None
    assert read_all_notes(directory) == ["corrected"]


def test_repeated_text_with_a_future_date_hides_no_amendment(directory):
    store_rows(directory, misdated := build_row("misdated", FUTURE))
    log = [misdated, build_row("amended", 5)]
    assert "--conflicts" in prepare_rows(directory, *log)["error"]
    store_rows(directory, *log, options=["--conflicts=use-new"])
    store_rows(directory, *log, build_row("amended again", 7))
    assert read_all_notes(directory) == ["amended again"]


def test_correction_without_a_version_beside_the_retracted_row_is_not_dropped(directory):
    log = [build_row("first", 1), build_retraction(3), build_row("corrected", "")]
    assert prepare_rows(directory, *log)["error"] or read_all_notes(directory) == ["corrected"]


def import_without_versions(directory, *rows, options=()):
    content = encode_rows(HEADER[:4], *(row[:4] for row in rows))
    run_unanswered(directory, "a.csv", content, "--status-column=state", *NO_HELD_OUT, *options)


def test_use_new_does_not_answer_a_retraction_without_a_text(tmp_path):
    import_rows = partial(import_without_versions, tmp_path)
    first, kept, wrong = (build_row(text, "") for text in ("first", "kept", "wrong"))
    retraction = build_retraction("", "")
    import_rows(first, retraction)
    import_rows(first, retraction, kept, options=KEEP)
    import_rows(kept, wrong, retraction, options=["--conflicts=use-new"])
    import_rows(wrong, retraction)
    assert "wrong" not in read_all_notes(tmp_path)


def test_correction_beside_a_repeated_stored_text_can_be_imported(tmp_path):
    first, wrong, right = (build_row(text, "") for text in ("first", "wrong", "right"))
    import_without_versions(tmp_path, first)
    rows, options = (first, wrong, build_retraction("", "wrong"), right), "--conflicts=use-new"
    import_without_versions(tmp_path, *rows, options=(*KEEP, options))
    assert read_all_notes(tmp_path) == ["right"]


def test_use_new_takes_no_text_that_a_further_retraction_quotes(tmp_path):
    import_rows = partial(import_without_versions, tmp_path)
    first, kept, wrong = (build_row(text, "") for text in ("first", "kept", "wrong"))
    import_rows(first, build_retraction("", "first"))
    import_rows(first, build_retraction("", "first"), kept, options=KEEP)
    import_rows(kept, first, wrong, build_retraction("", "wrong"), options=["--conflicts=use-new"])
    assert "wrong" not in read_all_notes(tmp_path)
