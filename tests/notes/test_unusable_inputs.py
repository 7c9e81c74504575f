"""An input that an import cannot use is never taken as absent or current."""

import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pyarrow.parquet
import pytest

from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.migrations.formats import open_tables
from parallax_walk.notes.store import database, writer
from tests.notes.note_files import encode_parquet, read_all_notes, run_data_command, run_unanswered
from tests.notes.test_nightly_exports import prepare_resources, prepare_rows


def test_unknown_list_beside_an_empty_wrapper_is_asked_about_once(tmp_path):
    note = {"data": [{"note_id": 1, "mrn": 1, "text": "a"}]}
    prepare_resources(tmp_path, note | {"links": [1]}, options=["--ignore-other-columns"])
    assert prepare_resources(tmp_path, {"data": [], "links": [1], "deleted": []})["error"] is None
    export = {"data": [], "deleted": [1]}
    assert "--ignore-other-columns" in (prepare_resources(tmp_path, export)["error"] or "")
    for options in (["--ignore-other-columns", "--replace-answers"], []):
        assert prepare_resources(tmp_path, export, options=options)["error"] is None
    assert prepare_resources(tmp_path, note)["error"] is None
    assert prepare_resources(tmp_path, {"data": [], "deleted": note["data"]})["error"]


@pytest.mark.parametrize(
    "log_name",
    ["_delta_log/0.json", ".hoodie/a", "metadata/v1.gz.metadata.json", "manifest/manifest-list-0"],
)
@pytest.mark.parametrize(
    "source", [".", "table", "table/data", "table/data/year=2026", "table/data/year=2026/a.parquet"]
)
def test_table_with_a_transaction_log_is_refused(tmp_path, log_name, source):
    for name in (log_name, "data/year=2026/a.parquet"):
        (path := tmp_path / "table" / name).parent.mkdir(parents=True)
        path.write_bytes(encode_parquet(["a"]))
    with pytest.raises(ConfigurationError, match="export the table's current rows"):
        run_unanswered(tmp_path, source, None, "--ignore-other-columns")


def test_copied_data_file_of_an_iceberg_table_is_refused(tmp_path):
    table = pyarrow.table({"text": ["a"]}, metadata={"iceberg.schema": "{}"})
    pyarrow.parquet.write_table(table, tmp_path / "a.parquet")
    assert "Iceberg" in run_unanswered(tmp_path, "a.parquet", None)["error"]


@pytest.mark.parametrize("command", ["status", "erase", "prepare"])
def test_command_waits_for_a_first_import(tmp_path, monkeypatch, command):
    monkeypatch.setattr(database, "BUSY_TIMEOUT_S", 0.01)
    directory, is_locked = tmp_path / "out", threading.Event()
    (tmp_path / "a.txt").write_text("a")
    writer.create_database_file(directory)

    def run_first_import():
        with closing(writer.StoreWriter(directory)) as importer, importer.open_transaction():
            open_tables(importer)
            # A transaction that exceeds the cache takes SQLite's exclusive lock.
            importer.execute("PRAGMA cache_size = 1")
            importer.write_setting("padding", bytes(1 << 20))
            is_locked.set()
            time.sleep(0.5)
            monkeypatch.setattr(database, "BUSY_TIMEOUT_S", 60)

    with ThreadPoolExecutor() as executor:
        first_import = executor.submit(run_first_import)
        assert is_locked.wait(60)
        arguments = [tmp_path / "a.txt", "--output"] if command == "prepare" else []
        assert run_data_command(command, *arguments, directory).get("error") is None
        first_import.result()


def test_unreadable_previous_directory_is_not_taken_as_absent(tmp_path):
    prepare_rows(tmp_path, (1, 1, "a"))
    with open(tmp_path / "out/notes.sqlite", "r+b") as file:
        file.write(bytes(100))
    with pytest.raises(ConfigurationError, match="--no-previous"):
        run_unanswered(tmp_path, "a.csv", None, output="new")
    assert run_unanswered(tmp_path, "a.csv", None, "--no-previous", output="new")["error"] is None


def test_lists_of_an_empty_export_replace_no_column_roles(tmp_path):
    def build_row(number, state="final", **fields):
        return {"mrn": number, "id": number, "text": f"n{number}", "state": state, **fields}

    roles = ["--status-column=state", "--note-id-column=id", "--version-column=changed"]
    lists = {"links": ["self"], "warnings": ["w"]}
    for export, options in (
        ({"data": [build_row(1, changed=1)]}, roles),
        ({"data": []} | lists, ["--replace-answers"]),
        ({"data": [build_row(2, changed=1)]} | lists, []),
        (
            {
                "data": [
                    build_row(3, changed=1),
                    build_row(1, "entered-in-error"),
                    build_row(4, "entered-in-error"),
                ]
            }
            | lists,
            [],
        ),
    ):
        report = prepare_resources(tmp_path, export, options=[*options, "--ignore-other-columns"])
        assert report["error"] is None
    assert read_all_notes(tmp_path) == ["n2", "n3"]


def test_unreadable_directory_beside_the_previous_one_is_refused(tmp_path):
    prepare_rows(tmp_path, (1, 1, "a"))
    shutil.copytree(tmp_path / "out", tmp_path / "damaged")
    with open(tmp_path / "damaged/notes.sqlite", "r+b") as file:
        file.write(bytes(100))
    with pytest.raises(ConfigurationError, match="with --previous"):
        run_unanswered(tmp_path, "a.csv", None, output="new")
    report = run_unanswered(tmp_path, "a.csv", None, "--previous", tmp_path / "out", output="new")
    assert (report["error"], report["added_count"]) == (None, 1)
