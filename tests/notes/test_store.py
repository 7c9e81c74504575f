"""Splits are stable, a patient is one unit, and a withdrawn note is gone."""

import hashlib
import random
import shutil
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from parallax_walk.errors import ConfigurationError, StorageError
from parallax_walk.notes.prepare import StoreOptions, prepare_notes
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.removal import remove_notes
from tests.notes.note_files import (
    encode_csv,
    encode_rows,
    open_prepared,
    read_all_notes,
    read_directory_bytes,
    read_splits,
    read_units,
    run_prepare,
    run_remove,
)

HEADER = ("mrn", "note_id", "text")
ROWS = [
    (f"MRN-{i % 100:03}", f"NOTE-{i:03}", f"<{i:03}> " * (1 + i % 7 * 400) + ".")
    for i in range(300)
]


@pytest.fixture
def version_1_splits(tmp_path):
    """Extract a store that release 0.2.0 wrote to `out`, and return the split of each note."""
    with tarfile.open(Path(__file__).parents[1] / "releases/release_0_2_0.tar.xz") as archive:
        member = next(member for member in archive if member.name.endswith("/notes.sqlite"))
        (tmp_path / "out").mkdir()
        (tmp_path / "out/notes.sqlite").write_bytes(archive.extractfile(member).read())
    splits = read_splits(tmp_path)
    assert list(splits.values()).count("held_out") == 6 and len(splits) == 300
    return splits


@pytest.mark.parametrize("first_column", [0, 1])
def test_split_is_the_same_for_any_subset_order_and_directory(tmp_path, first_column):
    rows = [row[first_column:] for row in ROWS]
    run_prepare(tmp_path, "a.csv", encode_rows(HEADER[first_column:], *rows))
    splits = read_splits(tmp_path)
    assert 15 <= list(splits.values()).count("held_out") <= 50
    subset = encode_rows(HEADER[first_column:], *random.Random(0).sample(rows, 200))
    run_prepare(tmp_path, "b.csv", subset, output="elsewhere/notes")
    new_splits = read_splits(tmp_path, "elsewhere/notes")
    assert len(new_splits) == 200 and new_splits.items() <= splits.items()


def test_patient_is_one_unit_across_imports_and_is_stored_as_a_keyed_digest(tmp_path):
    run_prepare(tmp_path, "a.csv", encode_rows(HEADER, *ROWS[:150]))
    run_prepare(tmp_path, "b.csv", encode_rows(HEADER, *ROWS[100:]), "--held-out-fraction=0.5")
    units = read_units(tmp_path)
    expected = {frozenset(row[2] for row in ROWS[index::100]) for index in range(100)}
    assert {*units["training"], *units["held_out"]} == expected and len(units["held_out"]) < 20
    data = read_directory_bytes(tmp_path / "out").lower()
    assert b"mrn-0" not in data and b"note-0" not in data
    assert hashlib.sha256(b"MRN-001").digest()[:16].lower() not in data
    (tmp_path / "out/digest.key").unlink()
    with pytest.raises(StorageError, match=r"digest\.key is missing"):
        run_prepare(tmp_path, "a.csv", None)


def test_identical_text_of_two_patients_is_independent(tmp_path):
    content = b"mrn,text\n1,No show\n2,No show\n2,No show\n2,Cough\n"
    report = run_prepare(tmp_path, "a.csv", content, "--held-out-fraction=0")
    assert (report["added_count"], report["duplicate_count"]) == (3, 1)
    run_remove(tmp_path, "--patient=1")
    run_prepare(tmp_path, "b.csv", b"mrn,text\n3,No show\n", "--held-out-fraction=0")
    assert read_units(tmp_path)["training"] == [{"No show", "Cough"}, {"No show"}]


def test_list_without_patients_succeeds_only_with_a_header(tmp_path):
    run_prepare(tmp_path, "a.csv", encode_rows(HEADER, *ROWS[:20]))
    splits, path = read_splits(tmp_path), tmp_path / "patients.txt"
    path.write_text('"MRN"\r\n\r\n')
    report = run_remove(tmp_path, "--patients-file", path)
    assert (report["removed_count"], report["error"]) == (0, None)
    for content in ("", " \r\n"):
        path.write_text(content)
        with pytest.raises(ConfigurationError, match=r"patients\.txt is empty.*header line"):
            run_remove(tmp_path, "--patients-file", path)
    assert read_splits(tmp_path) == splits


def test_removed_notes_leave_the_file_and_are_not_imported_again(tmp_path):
    run_prepare(tmp_path, "a.csv", encode_rows(HEADER, *ROWS))
    splits, running_node = read_splits(tmp_path), open_prepared(tmp_path)
    (tmp_path / "patients.txt").write_text("MRN\r\nMRN-001\r\n")
    (tmp_path / "b.csv").write_bytes(encode_csv([ROWS[3][2]]))
    requests = ["--patient=MRN-000", "--note-id=NOTE-002", "--notes", tmp_path / "b.csv"]
    report = run_remove(tmp_path, *requests, "--patients-file", tmp_path / "patients.txt")
    assert (report["removed_count"], report["error"]) == (8, None)
    removed_indices = [0, 100, 200, 1, 101, 201, 2, 3]
    remaining = dict(splits)
    data = read_directory_bytes(tmp_path / "out")
    for index in removed_indices:
        assert b"<%03d>" % index not in data
        del remaining[ROWS[index][2]]
    assert b"<004>" in data and read_splits(tmp_path) == remaining
    with running_node.hold_snapshot():
        assert running_node.training_note_count + running_node.held_out_note_count == 292
    assert run_remove(tmp_path, *requests)["error"] is None

    for output in ("out", "new"):
        for content in (encode_rows(HEADER, *ROWS), encode_csv([row[2] for row in ROWS])):
            source = "--source=table" if content.startswith(b"mrn") else "--source=texts"
            report = run_prepare(tmp_path, "c.csv", content, source, output=output)
            assert report["withdrawn_count"] == 8
            assert read_splits(tmp_path, output) == remaining
    assert (
        run_prepare(tmp_path, "d.csv", b"mrn,text\nMRN-000,later\n", "--source=d")[
            "withdrawn_count"
        ]
        == 1
    )
    run_prepare(tmp_path, "a.csv", None, "--restore-withdrawn", "--source=table")
    assert read_splits(tmp_path) == splits


def test_request_without_a_match_fails_and_applies_once_the_patient_is_known(tmp_path):
    run_prepare(tmp_path, "a.csv", encode_csv(["first note", "second note"]))
    assert run_remove(tmp_path, "--patient=1")["unmatched"] == ["patient 1"]
    run_prepare(tmp_path, "b.csv", b"mrn,text\n1,first note\n2,second note\n", "--replace-answers")
    assert read_all_notes(tmp_path) == ["second note"]
    assert b"first note" not in read_directory_bytes(tmp_path / "out")


def test_visit_keeps_its_snapshot_during_an_import_and_a_removal(tmp_path):
    run_prepare(tmp_path, "a.csv", encode_rows(HEADER, *ROWS[:200]))
    dataset, patient_ids = open_prepared(tmp_path), [row[0] for row in ROWS[:50]]
    (tmp_path / "b.csv").write_bytes(encode_rows(HEADER, *ROWS))

    def start_command(expected_count, *arguments):
        future = executor.submit(*arguments)
        while not future.done() and len(read_splits(tmp_path)) != expected_count:
            time.sleep(0.01)
        return future

    with ThreadPoolExecutor() as executor, dataset.hold_snapshot():
        notes = list(map(dataset.get_training_note, range(dataset.training_note_count)))
        sources, directory = [tmp_path / "b.csv"], tmp_path / "out"
        addition = start_command(
            300, prepare_notes, sources, directory, ReadOptions(), StoreOptions()
        )
        removal = start_command(150, remove_notes, directory, patient_ids, (), ())
        dataset.refresh_counts()
        assert list(map(dataset.get_training_note, range(dataset.training_note_count))) == notes
    assert (addition.result().error, removal.result().removed_count) == (None, 150)
    assert b"<001>" not in read_directory_bytes(tmp_path / "out")


def test_migration_keeps_every_split_and_position(tmp_path, version_1_splits):
    dataset = open_prepared(tmp_path)
    order = list(map(dataset.get_training_note, range(600)))
    assert run_prepare(tmp_path, "a.csv", b'id,text\n1,"a\n')["error"]
    assert run_prepare(tmp_path, "a.csv", encode_csv(version_1_splits))["duplicate_count"] == 300
    assert list(map(dataset.get_training_note, range(600))) == order
    assert read_splits(tmp_path) == version_1_splits
    (tmp_path / "b.csv").write_bytes(encode_csv(order[:1]))
    assert run_remove(tmp_path, "--notes", tmp_path / "b.csv")["removed_count"] == 1
    assert run_prepare(tmp_path, "a.csv", None)["withdrawn_count"] == 1
    del version_1_splits[order[0]]
    assert read_splits(tmp_path) == version_1_splits


@pytest.mark.parametrize("output", ["out", "new"])
@pytest.mark.parametrize("patient_count", [300, 60, 5])
def test_no_version_1_note_changes_split_when_it_gets_a_patient(
    tmp_path, version_1_splits, patient_count, output
):
    patients = {text: index % patient_count for index, text in enumerate(version_1_splits)}
    content = encode_rows(("mrn", "text"), *((patients[text], text) for text in patients))
    report = run_prepare(tmp_path, "a.csv", content, output=output)
    # The older export without patients adds nothing.
    older_report = run_prepare(tmp_path, "b.csv", encode_csv(patients), "--source=b", output=output)
    assert older_report["duplicate_count"] == 300
    splits, units = read_splits(tmp_path, output), read_units(tmp_path, output)
    assert splits.items() <= version_1_splits.items()
    assert len(splits) + report["withheld_count"] == 300
    assert (report["withheld_count"] == 0) == (patient_count == 300)
    owners = [{patients[text] for text in unit} for unit in units["training"] + units["held_out"]]
    assert sorted(map(list, owners)) == [[index] for index in range(patient_count)]


@pytest.mark.parametrize(("patient_count", "expected_count"), [(5, 1), (23, 6), (47, 6)])
def test_version_1_store_keeps_held_out_patients(
    tmp_path, version_1_splits, patient_count, expected_count
):
    rows = [(index % patient_count, text) for index, text in enumerate(version_1_splits)]
    report = run_prepare(tmp_path, "a.csv", encode_rows(("mrn", "text"), *rows))
    assert report["held_out_unit_count"] == expected_count
    assert report["training_note_count"] >= 0.7 * 300


def test_new_directory_follows_the_one_in_node_toml_or_the_option(tmp_path, version_1_splits):
    shutil.move(tmp_path / "out", tmp_path / "old")
    content = encode_csv(list(version_1_splits)[1:])
    run_prepare(tmp_path, "a.csv", content, "--no-previous", output="unrelated")
    assert not read_splits(tmp_path, "unrelated").items() <= version_1_splits.items()
    assert "--previous" in run_prepare(tmp_path, "a.csv", None, output="third")["notices"][0]
    run_prepare(tmp_path, "a.csv", None, f"--previous={tmp_path / 'old'}", output="named")
    (tmp_path / "node.toml").write_text('site_id = "a"\n[notes]\ndirectory = "old"\n')
    run_prepare(tmp_path, "a.csv", None, output="configured")
    for output in ("named", "configured"):
        assert read_splits(tmp_path, output) == dict(list(version_1_splits.items())[1:])


@pytest.mark.parametrize("order", ["ab", "ba"])
@pytest.mark.parametrize(("content", "removed_count"), [("mrn\nMRN-002", 2), ("mrn\n", 1), ("", 1)])
def test_every_patients_file_is_applied(tmp_path, order, content, removed_count):
    run_prepare(tmp_path, "a.csv", encode_rows(HEADER, *ROWS[:20]))
    (tmp_path / "a.txt").write_text("mrn\nMRN-001")
    (tmp_path / "b.txt").write_text(content)
    report = run_remove(tmp_path, *(f"--patients-file={tmp_path / name}.txt" for name in order))
    assert report["removed_count"] == removed_count
    assert b"<001>" not in read_directory_bytes(tmp_path / "out")
    if content:
        assert report["error"] is None
    else:
        assert "b.txt is empty" in report["error"]


@pytest.mark.parametrize("option", ["--note-id-prefix", "--note-id-column", "--config"])
def test_removal_refuses_conflicting_option_values(tmp_path, option):
    run_prepare(tmp_path, "a.csv", encode_rows(HEADER, *ROWS[:20]), "--note-id-prefix=B")
    splits = read_splits(tmp_path)
    with pytest.raises(ConfigurationError, match=f"{option} has several values"):
        run_remove(tmp_path, option, "A", "--note-id=NOTE-001", f"{option}=B", "--note-id=NOTE-002")
    assert read_splits(tmp_path) == splits
    prefix = "--note-id-prefix=B"
    report = run_remove(tmp_path, prefix, "--note-id=NOTE-001", prefix, "--note-id=NOTE-002")
    assert (report["removed_count"], report["error"]) == (2, None)
