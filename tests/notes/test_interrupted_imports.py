"""An import's exit status is true after a fault, and the next command needs no second attempt."""

import sqlite3
from contextlib import closing

from parallax_walk.errors import StorageError
from parallax_walk.notes.prepare import StoreOptions, prepare_notes
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.store.database import NotesDatabase
from parallax_walk.notes.store.writer import StoreWriter
from tests.notes.note_files import read_all_notes, run_remove
from tests.notes.note_rows import TWO_PATIENTS, prepare_resources, store_rows
from tests.notes.test_retractions import build_version


def test_command_works_on_a_store_whose_first_import_ended_at_its_commit(tmp_path):
    store_rows(tmp_path, *TWO_PATIENTS)
    with closing(sqlite3.connect(tmp_path / "out/notes.sqlite")) as connection:
        connection.execute("PRAGMA journal_mode = DELETE")
    assert run_remove(tmp_path, "--patient=1")["removed_count"] == 2


def test_disk_that_fails_after_the_commit_leaves_an_incomplete_import(tmp_path, monkeypatch):
    record_command, read_integer = StoreWriter.record_command, NotesDatabase.read_integer

    def read_within_transaction(database, *arguments):
        if not database._connection.in_transaction:
            raise StorageError("disk I/O error")
        return read_integer(database, *arguments)

    (tmp_path / "a.csv").write_text("mrn,text\n1,a\n")
    with monkeypatch.context() as fault:

        def start_fault(writer):
            record_command(writer)
            fault.setattr(NotesDatabase, "read_integer", read_within_transaction)

        fault.setattr(StoreWriter, "record_command", start_fault)
        report = prepare_notes(
            [tmp_path / "a.csv"], tmp_path / "out", ReadOptions(), StoreOptions()
        )
    assert report.is_committed and "disk I/O error" in report.error
    assert read_all_notes(tmp_path) == ["a"]


def test_fhir_night_with_only_a_draft_succeeds(tmp_path):
    draft = build_version("b", 2, id="2", docStatus="preliminary")
    assert "no valid note" in prepare_resources(tmp_path, draft)["error"]
    for resource in (build_version("a", 1), draft):
        assert prepare_resources(tmp_path, resource)["error"] is None
    assert read_all_notes(tmp_path) == ["a"]


def test_existing_output_directory_becomes_private(tmp_path):
    (tmp_path / "out").mkdir()
    (tmp_path / "out").chmod(0o755)
    store_rows(tmp_path, *TWO_PATIENTS)
    assert (tmp_path / "out").stat().st_mode & 0o777 == 0o700
