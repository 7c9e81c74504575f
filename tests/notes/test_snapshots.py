"""A full export deletes the notes that it lacks, and an unusual loss is confirmed first."""

import pytest

from tests.notes.note_files import (
    encode_rows,
    read_all_notes,
    read_directory_bytes,
    run_data_command,
    run_remove,
    run_unanswered,
)
from tests.notes.note_rows import VOID, prepare_resources, prepare_rows, store_rows
from tests.notes.test_retractions import build_version

SNAPSHOT = ["--snapshot"]
ROWS = [
    (i % 10, i, f"<{i}> " + "The finding is stable. " * (12 + i % 5) + "End.") for i in range(200)
]


def get_texts(rows):
    return sorted(row[2] for row in rows)


@pytest.mark.parametrize("omitted_indices", [(), (0,), (1,), (0, 1)])
def test_snapshot_erases_the_absent_notes_of_its_source_alone(tmp_path, omitted_indices):
    rows = [["" if i in omitted_indices else cell for i, cell in enumerate(row)] for row in ROWS]
    other_rows = [(1, 500, "other")]
    store_rows(tmp_path, *rows)
    store_rows(tmp_path, *other_rows, options=["--source=other"])
    assert store_rows(tmp_path, *rows[2:])["absent_count"] == 0
    for absent_count in (2, 0):
        assert store_rows(tmp_path, *rows[2:], options=SNAPSHOT)["absent_count"] == absent_count
    assert read_all_notes(tmp_path) == get_texts(rows[2:] + other_rows)
    stored_bytes = read_directory_bytes(tmp_path / "out")
    # Three bytes alone occur by chance in the store's random digests.
    assert b"<1> The" not in stored_bytes and b"<2> The" in stored_bytes


@pytest.mark.parametrize("version", ["", 1])
def test_older_snapshot_brings_no_note_back_unasked(tmp_path, version):
    rows = [(*row, "final", version) for row in ROWS]
    for export in (rows, rows[2:]):
        store_rows(tmp_path, *export, options=SNAPSHOT)
    assert "--deleted-notes" in prepare_rows(tmp_path, *rows, options=SNAPSHOT)["error"]
    assert store_rows(tmp_path, rows[0], options=["--deleted-notes=keep"])["added_count"] == 1
    assert not version or store_rows(tmp_path, (*ROWS[1], "final", 2))["added_count"] == 1


def test_snapshot_skips_no_bad_row(tmp_path):
    store_rows(tmp_path, *ROWS)
    rows, options = [(1, "", "no identifier"), *ROWS[1:]], [*SNAPSHOT, "--skip-bad-rows"]
    assert "--snapshot would erase" in prepare_rows(tmp_path, *rows, options=options)["error"]


@pytest.mark.parametrize(
    ("rows", "options", "count"),
    [
        ([(*row[:2], row[2][:256]) for row in ROWS], [], 200),
        ([(*row[:2], row[2][:253] + "...") for row in ROWS[:12]], [], 12),
        ([(*row[:2], "See the chart") for row in ROWS[:21]], [], 21),
        ([(*row[:2], "", VOID) for row in ROWS[:21]], [], 21),
        ([("removed", *row[1:]) for row in ROWS if row[0] < 2], [], 40),
        (ROWS[21:], SNAPSHOT, 21),
        ([], SNAPSHOT, 200),
    ],
    ids=["truncated", "truncated night", "replaced", "retracted", "moved", "absent", "empty"],
)
def test_unusual_loss_is_confirmed_with_its_count(tmp_path, rows, options, count):
    store_rows(tmp_path, *ROWS)
    run_remove(tmp_path, "--patient=removed")
    for limit in (0, count - 1):
        report = prepare_rows(tmp_path, *rows, options=[*options, f"--allow-erasing={limit}"])
        assert report["error"].endswith(f"--allow-erasing {count}")
    assert read_all_notes(tmp_path) == get_texts(ROWS)
    store_rows(tmp_path, *rows, options=[*options, f"--allow-erasing={count}"])
    assert len(set(get_texts(ROWS)) - set(read_all_notes(tmp_path))) == count


def test_usual_corrections_need_no_confirmation(tmp_path):
    store_rows(tmp_path, *ROWS)
    rows = [(*row[:2], "", VOID) for row in ROWS[:10]] + [
        (*row[:2], row[2][:99]) for row in ROWS[10:15]
    ]
    report = store_rows(tmp_path, *rows, *((*row[:2], row[2] + " More.") for row in ROWS[15:]))
    assert (report["retracted_count"], report["shortened_count"]) == (10, 5)


def test_sources_show_their_contracts_and_policies(tmp_path):
    store_rows(tmp_path, *ROWS, options=["--source=ward", "--moved-notes=refile", *SNAPSHOT])
    [source] = run_data_command("sources", tmp_path / "out")["sources"]
    assert (source["name"], source["columns"]["patient"]) == ("ward", "mrn")
    assert (source["moved_notes"], source["has_snapshot"]) == ("refile", True)


def test_snapshot_keeps_a_note_that_has_become_a_draft(tmp_path):
    store_rows(tmp_path, (1, 7, "a"), options=["--draft-status=unsigned"])
    store_rows(tmp_path, (1, 7, "edited", "unsigned"), options=SNAPSHOT)
    for status in ("final", "preliminary"):
        documents = (build_version("b", 1, docStatus=status), build_version("c", 1, id="2"))
        assert prepare_resources(tmp_path, *documents, options=SNAPSHOT)["error"] is None
    assert read_all_notes(tmp_path) == ["a", "b", "c"]


def test_large_source_does_not_hide_the_loss_of_a_small_one(tmp_path):
    (tmp_path / "a.csv").write_bytes(encode_rows(("mrn", "note_id", "text"), *ROWS))
    for name in ("letter.txt", "README.txt"):
        report = run_unanswered(tmp_path, name, name.encode(), tmp_path / "a.csv", *SNAPSHOT)
    assert "--allow-erasing 1" in report["error"]
