"""Random histories of imports, removals, backups and restores agree with a simple model."""

import re
import shutil
import sqlite3
from contextlib import closing

import pytest

from tests.notes.hospital_model import HospitalModel
from tests.notes.irregular_hospital_model import IrregularHospitalModel
from tests.notes.note_files import (
    read_directory_bytes,
    read_splits,
    run_data_command,
    run_remove,
    run_unanswered,
)
from tests.notes.sharded_hospital_model import ShardedHospitalModel
from tests.notes.test_backups import copy_backup_files

SEED_COUNT, EVENT_COUNT = 20, 30
# A note leaves a patient whose number has changed, or who was removed, since the backup.
REGRESSION_SEEDS = (59, 120, 121, 195, 261, 1319, 3148, 5137)
CHANGES = ("add_notes", "amend_note", "retract_note", "merge_patients", "refile_note")
EVENTS = (*CHANGES * 2, "remove_patient", "remove_note", "backup", "restore")
IRREGULAR_SEED_COUNT = 10
# A merge gives a note to a patient whose note with the same text was removed, or a restore
# repeats a changed number beside a note that moves to a patient who has since been removed.
IRREGULAR_REGRESSION_SEEDS = (764, 780, 957, 1049, 1051)
IRREGULAR_CHANGES = (
    "retract_without_version",
    "change_number_and_refile_note",
    "retract_under_new_number",
    "add_template",
)
SHARDED_SEED_COUNT = 3
SHARDED_CHANGES = ("draft_addendum", "revoke_link", "revoke_replacement", "recreate_document")


def write_export(path, content):
    if isinstance(content, bytes):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
        return
    shutil.rmtree(path, ignore_errors=True)
    for name, file_content in content.items():
        write_export(path / name, file_content)


def import_export(directory, export):
    write_export(directory / export.name, export.content)
    report = run_unanswered(directory, export.name, None, *export.options)
    options = list(export.options)
    answers = [*export.answers, "--moved-notes=other-patient"]
    for answer in answers * 2:
        if answer not in options and answer.partition("=")[0] in (report["error"] or ""):
            options.append(answer)
            report = run_unanswered(directory, export.name, None, *options)
    assert report["error"] is None


def read_stored_units(directory):
    """Include the notes that a merge across the splits has left unused."""
    with closing(sqlite3.connect(directory / "notes.sqlite")) as connection:
        query = "SELECT group_concat(text) FROM notes JOIN texts USING (note_id) GROUP BY unit_id"
        return sorted(sorted(texts.split(",")) for (texts,) in connection.execute(query))


def restore_backup(directory, later_exports):
    shutil.rmtree(directory / "out")
    copy_backup_files(directory / "backup", directory / "out")
    for export in later_exports:
        import_export(directory, export)
    assert run_data_command("erase", directory / "out")["error"] is None


@pytest.mark.parametrize("seed", [*range(SEED_COUNT), *REGRESSION_SEEDS])
def test_store_agrees_with_the_model_after_every_event(tmp_path, seed):
    check_history(tmp_path, HospitalModel(seed), EVENTS)


@pytest.mark.parametrize("seed", [*range(IRREGULAR_SEED_COUNT), *IRREGULAR_REGRESSION_SEEDS])
def test_store_agrees_with_a_model_of_irregular_exports(tmp_path, seed):
    check_history(tmp_path, IrregularHospitalModel(seed), (*EVENTS, *IRREGULAR_CHANGES * 2))


@pytest.mark.parametrize("seed", range(SHARDED_SEED_COUNT))
def test_store_agrees_with_a_model_of_sharded_exports(tmp_path, seed):
    # Repeating a restoration after a backup would undo a later removal.
    events = ["restore_patient" if event in ("backup", "restore") else event for event in EVENTS]
    check_history(tmp_path, ShardedHospitalModel(seed), (*events, *SHARDED_CHANGES))


def check_history(tmp_path, model, events):
    later_exports, splits = [], {}
    for event in ("create_history", "backup", *model.generator.choices(events, k=EVENT_COUNT)):
        if model.notes and not model.list_stored_notes():
            break
        if event == "backup":
            copy_backup_files(tmp_path / "out", tmp_path / "backup")
            later_exports = []
        elif event == "restore":
            restore_backup(tmp_path, later_exports)
        elif event.startswith("remove"):
            report = run_remove(tmp_path, *(arguments := getattr(model, event)()))
            if report["unanswered"] and "revoke_link" in events:
                report = run_remove(tmp_path, *arguments, "--moved-notes=other-patient")
            assert report["error"] is None
        else:
            numbers, exports = set(model.survivors.values()), getattr(model, event)()
            # The hospital states each merge, so any other move is of a misfiled note.
            for number in numbers.difference(model.survivors.values()):
                run_data_command("link", tmp_path / "out", number, model.survivors[number])
            for export in exports:
                import_export(tmp_path, export)
                later_exports.append(export)
        assert read_stored_units(tmp_path / "out") == model.list_expected_units(), event
        texts = re.findall(rb"<(?:ward|lab|fhir) [\d ]+>", read_directory_bytes(tmp_path / "out"))
        assert set(texts) == {note.text.encode() for note in model.list_stored_notes()}, event
        for text, split in read_splits(tmp_path).items():
            # The patients who share a template may be in different splits.
            assert splits.setdefault(text, split) == split or text in model.templates, event
