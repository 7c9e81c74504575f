"""If each question gets its true answer, faulty exports leave exactly the hospital's notes.

`PARALLAX_HISTORY_COUNT=500 pytest tests/notes/test_faulty_histories.py` checks more seeds.
"""

import os
import time

import pytest

from tests.notes.faulty_hospital_model import FaultyHospitalModel
from tests.notes.note_files import read_all_notes, run_remove
from tests.notes.note_rows import NO_HELD_OUT, OTHER, prepare_resources, prepare_rows

SEED_COUNT, EVENT_COUNT = int(os.environ.get("PARALLAX_HISTORY_COUNT", 12)), 14
# A correction meets a future or an undated retraction, or a retraction repeats within its day.
REGRESSION_SEEDS = (35, 63, 92, 114, 139, 154, 338)
NOTE_EVENTS = ("amend_note", "retract_note", "amend_and_retract_note", "correct_note")
EVENTS = (*NOTE_EVENTS * 2, "reformat_numbers", "undo_merge", "reissue_notes", "remove_patient")


def import_export(directory, export, answers=()):
    if export.source == "fhir":
        return prepare_resources(directory, *export.records, options=answers)["error"]
    options = [f"--source={export.source}", "--trust-note-ids", *NO_HELD_OUT, *answers]
    return prepare_rows(directory, *export.records, options=options)["error"]


def deliver_export(directory, export):
    """Give only the answers for which the runs ask."""
    answers = []
    while error := import_export(directory, export, answers):
        if export.correction:
            assert "number format" in error
            export = export.correction
            continue
        asked = [item for item in export.answers if item.partition("=")[0] in error]
        assert set(asked) - set(answers), error
        answers += asked


@pytest.mark.parametrize("seed", sorted({*range(SEED_COUNT), *REGRESSION_SEEDS}))
def test_store_has_the_true_notes_after_every_event(tmp_path, monkeypatch, seed):
    model = FaultyHospitalModel(seed)
    monkeypatch.setattr(time, "time_ns", lambda: int(model.time.timestamp() + 30) * 10**9)
    for event in ("create_history", *model.generator.choices(EVENTS, k=EVENT_COUNT)):
        if model.notes and not model.list_expected_texts():
            break
        if event == "remove_patient":
            request = f"--patient={model.remove_patient()}"
            if run_remove(tmp_path, request)["unanswered"]:
                assert run_remove(tmp_path, request, *OTHER)["error"] is None
        else:
            for export in getattr(model, event)():
                deliver_export(tmp_path, export)
        assert read_all_notes(tmp_path) == model.list_expected_texts(), event
