"""A withdrawal holds in every directory of a site, and an incomplete one says so."""

import json
import resource
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest
from blake3 import blake3

from parallax_walk.config.loading import load_node_config
from parallax_walk.errors import ConfigurationError, StorageError
from parallax_walk.notes.dataset import open_notes
from parallax_walk.notes.digests import hash_folded_patient_id
from parallax_walk.notes.store import NoteStore, database, writer
from tests.notes.note_files import (
    encode_rows,
    list_units,
    open_prepared,
    read_all_notes,
    read_directory_bytes,
    read_splits,
    run_data_command,
    run_prepare,
    run_remove,
)

EXPORT = b"mrn,note_id,text\neAbC3,1,<withdrawn>\neaBc3,2,<kept>\n"


def open_site_notes(site_directory, notes_directory):
    config_file = site_directory / "node.toml"
    config_file.write_text(f'site_id = "a"\n[notes]\ndirectory = "{notes_directory}"\n')
    return open_notes(load_node_config(config_file).notes)


def has_unkeyed_hash(path, patient_id):
    hashes = blake3(f"patient {patient_id}".encode()).digest(16), hash_folded_patient_id(patient_id)
    return any(value in path.read_bytes() for value in hashes)


def read_training_notes(dataset):
    with dataset.hold_snapshot():
        return list(map(dataset.get_training_note, range(dataset.training_note_count)))


@pytest.mark.parametrize("output", ["out", "2027/notes"])
def test_withdrawal_is_case_sensitive_and_outlives_the_directory(tmp_path, output):
    run_prepare(tmp_path, "a.csv", EXPORT)
    assert run_remove(tmp_path, "--patient=eAbC3")["removed_count"] == 1
    shutil.rmtree(tmp_path / "out")
    run_prepare(tmp_path, "a.csv", EXPORT + b"eAbC3,3,<later>\n", output=output)
    assert list(read_splits(tmp_path, output)) == ["<kept>"]


@pytest.mark.parametrize(
    "export",
    [EXPORT, EXPORT.replace(b"eAbC3", b"new") + b"new,3,<later>\n", b"text\n<withdrawn>\n<kept>\n"],
)
def test_node_applies_the_list_to_a_directory_that_was_prepared_elsewhere(tmp_path, export):
    site, elsewhere = tmp_path / "site", tmp_path / "elsewhere"
    for directory, content in ((site, EXPORT), (elsewhere, export)):
        directory.mkdir()
        run_prepare(directory, "a.csv", content, "--held-out-fraction=0")
    running_node = open_site_notes(site, elsewhere / "out")
    assert "<withdrawn>" in read_training_notes(running_node)
    run_remove(site, "--patient=eAbC3")
    assert read_training_notes(running_node) == ["<kept>"]
    assert run_data_command("status", elsewhere / "out")["unerased_note_count"] > 0
    assert run_data_command("erase", elsewhere / "out")["unerased_note_count"] == 0
    assert b"<withdrawn>" not in read_directory_bytes(elsewhere / "out")


def test_node_copies_a_removal_into_the_list_of_its_site(tmp_path):
    site, elsewhere = tmp_path / "site", tmp_path / "elsewhere"
    for directory in (site, elsewhere):
        directory.mkdir()
        run_prepare(directory, "a.csv", EXPORT, "--held-out-fraction=0")
    run_remove(elsewhere, "--patient=eAbC3")
    open_site_notes(site, elsewhere / "out")
    shutil.rmtree(elsewhere)
    assert read_training_notes(open_site_notes(site, "out")) == ["<kept>"]


def test_list_alone_allows_no_test_of_a_record_number(tmp_path, monkeypatch):
    run_prepare(tmp_path, "a.csv", EXPORT)
    run_remove(tmp_path, "--patient=eAbC3")
    list_path = tmp_path / "privacy-budget.withdrawals.sqlite"
    assert not has_unkeyed_hash(list_path, "eAbC3")
    list_path.with_suffix(".key").unlink()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with pytest.raises(StorageError, match=r"withdrawals\.key is missing"):
        run_prepare(tmp_path, "a.csv", None, "--no-previous", output="new")
    shutil.copy(tmp_path / "out/digest.key", list_path.with_suffix(".key"))
    assert run_prepare(tmp_path, "a.csv", None, "--no-previous", output="new")["added_count"] == 1


def test_restored_text_with_accents_stays_restored(tmp_path):
    content = "mrn,note_id,text\n1,1,fi\u00e8vre\n".encode()
    run_prepare(tmp_path, "a.csv", content)
    run_remove(tmp_path, "--patient=1")
    for options in (["--restore-withdrawn"], []):
        assert run_prepare(tmp_path, "a.csv", None, *options)["error"] is None
        assert read_all_notes(tmp_path) == ["fi\u00e8vre"]


def test_list_in_a_shared_directory_does_not_apply_to_the_sites_below_it(tmp_path):
    tmp_path.chmod(0o1777)
    run_prepare(tmp_path, "a.csv", EXPORT)
    run_remove(tmp_path, "--patient=eAbC3")
    assert run_prepare(tmp_path, "a.csv", None, output="other-site/notes")["added_count"] == 2


def test_removal_that_cannot_erase_reports_it_until_it_is_finished(tmp_path, monkeypatch):
    run_prepare(tmp_path, "a.csv", EXPORT)
    monkeypatch.setattr(database, "BUSY_TIMEOUT_S", 0.01)
    monkeypatch.setattr(writer, "CHECKPOINT_ATTEMPT_COUNT", 1)
    with open_prepared(tmp_path).hold_snapshot():
        assert "data erase" in run_remove(tmp_path, "--patient=eAbC3")["error"]
        assert b"<withdrawn>" in read_directory_bytes(tmp_path / "out")
        assert run_data_command("status", tmp_path / "out")["unerased_note_count"] == 1
    assert read_all_notes(tmp_path) == ["<kept>"]
    assert run_data_command("erase", tmp_path / "out")["unerased_note_count"] == 0
    assert b"<withdrawn>" not in read_directory_bytes(tmp_path / "out")


@pytest.mark.parametrize("limit_kib", [64, 512])
def test_full_disk_in_an_import_changes_nothing(tmp_path, limit_kib):
    header = ("mrn", "note_id", "text")
    run_prepare(tmp_path, "a.csv", encode_rows(header, *((i, i, f"old {i}") for i in range(50))))
    splits = read_splits(tmp_path)
    content = encode_rows(header, *((i, i, f"new {i}" + " x" * 2000) for i in range(500)))
    (tmp_path / "a.csv").write_bytes(content)
    process = subprocess.run(
        [sys.executable, "-m", "parallax_walk", "data", "prepare", "a.csv", "--output", "out"],
        cwd=tmp_path,
        capture_output=True,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (limit_kib * 1024,) * 2),
    )
    assert process.returncode == 1 and b"notes.sqlite: disk" in process.stderr
    assert read_splits(tmp_path) == splits
    assert run_prepare(tmp_path, "a.csv", None)["amended_count"] == 50


@pytest.fixture
def version_2_units(tmp_path):
    """Extract the store that release 0.3.0 wrote, and return the units that it read."""
    with tarfile.open(Path(__file__).parents[1] / "releases/notes_0_3_0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    return json.loads((tmp_path / "expected.json").read_text())


def test_version_2_store_keeps_every_unit_and_index(tmp_path, version_2_units):
    def read_indexed_units():
        store = NoteStore(tmp_path / "out")
        return {
            split: [
                [store.read_note(split, index) for index in store.get_note_indices(split, unit)]
                for unit in range(store.count_units(split))
            ]
            for split in version_2_units
        }

    status = run_data_command("status", tmp_path / "out")
    assert read_indexed_units() == version_2_units and status["withheld_note_count"] > 0
    assert run_data_command("erase", tmp_path / "out") == status | {"error": None}
    assert read_indexed_units() == version_2_units


def test_import_into_a_version_2_store_keeps_removals_and_repairs_it(tmp_path, version_2_units):
    splits = read_splits(tmp_path)
    assert {"<upper>", "<lower>"} in [*map(set, list_units(tmp_path))]
    content = (tmp_path / "export.csv").read_bytes().replace(b"<note 1>", b"<amended>")
    report = run_prepare(tmp_path, "a.csv", content)
    assert (report["added_count"], report["withdrawn_count"], report["error"]) == (0, 6, None)
    del splits["<note 1>"]
    assert read_splits(tmp_path) == splits
    assert run_remove(tmp_path, "--patient=eAbC3", "--note-id=N-102")["removed_count"] == 2
    data = read_directory_bytes(tmp_path / "out")
    assert b"<lower>" in data and not any(text in data for text in (b"<upper>", b"<note 1>"))


def test_version_2_notes_of_two_patients_with_one_identifier_are_asked_about(
    tmp_path, version_2_units
):
    splits = read_splits(tmp_path)
    assert "--note-id-prefix" in run_prepare(tmp_path, "radiology.csv", None)["error"]
    assert read_splits(tmp_path) == splits


def test_removals_of_a_version_2_store_reach_the_list_of_the_site(
    tmp_path_factory, tmp_path, version_2_units
):
    elsewhere = tmp_path_factory.mktemp("elsewhere")
    content = (tmp_path / "export.csv").read_bytes()
    run_prepare(elsewhere, "a.csv", content)
    open_site_notes(tmp_path, "out")
    with pytest.raises(ConfigurationError, match="--config"):
        open_site_notes(tmp_path, elsewhere / "out")
    for directory in (tmp_path, elsewhere):
        shutil.rmtree(directory / "out")
    report = run_prepare(elsewhere, "a.csv", None, f"--config={tmp_path / 'node.toml'}")
    assert report["withdrawn_count"] == 6
    assert "<note 7>" not in read_training_notes(open_site_notes(tmp_path, elsewhere / "out"))
