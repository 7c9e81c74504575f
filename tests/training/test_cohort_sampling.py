"""Steps, surveys and reports read the units of the current cohort, and no others."""

import itertools
import math

import pytest

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.errors import PrivacyBudgetError
from parallax_walk.evaluation.private_comparison import compare_privately
from parallax_walk.evaluation.scoring import Scorer
from parallax_walk.evaluation.types import MeasurementRequest
from parallax_walk.notes.dataset import open_notes
from parallax_walk.notes.store import NoteStore
from parallax_walk.training.padding import PassTimer
from parallax_walk.training.privacy.budget import open_budget
from parallax_walk.training.privacy.visit import PrivateTrainer
from parallax_walk.training.replay import load_model
from parallax_walk.training.trainer import VisitRequest
from tests.evaluation.test_long_rows import PLAN
from tests.notes.note_files import encode_rows, run_prepare
from tests.training.test_private_visit import MODEL, SETTINGS, WEIGHTS, with_privacy


def test_only_the_current_cohort_is_read(tmp_path, monkeypatch):
    def import_patients(name):
        rows = [(f"{name}{index}", f"{name} cough {index}") for index in range(400)]
        content = encode_rows(("mrn", "text"), *rows)
        run_prepare(tmp_path, "notes.csv", content, "--held-out-fraction", 0.5)

    def record_read(store, *arguments):
        text = read_note_start(store, *arguments)
        names.add(text.split()[0])
        return text

    def run_steps(count):
        names.clear()
        for _ in range(count):
            with notes.hold_snapshot():
                request = VisitRequest(
                    WEIGHTS.values, WEIGHTS.grid_step, settings, 0, next(positions), math.inf
                )
                trainer.run_visit(request, PassTimer())
        return set(names)

    def compare_weights():
        names.clear()
        request = MeasurementRequest(PLAN, None, None, None, 0, settings, 0)
        list(compare_privately(Scorer(model, lambda _: None), config, notes, request, 0))
        return set(names)

    positions = itertools.count()
    names, read_note_start = set(), NoteStore.read_note_start
    monkeypatch.setattr(NoteStore, "read_note_start", record_read)
    import_patients("old")
    config = NotesConfig(str(tmp_path / "out"), privacy_budget_file=str(tmp_path / "budget"))
    settings = with_privacy(SETTINGS, planned_visit_count=3, max_sample_rate=1.0)
    model, notes, budget = load_model(MODEL), open_notes(config), open_budget(config)
    trainer = PrivateTrainer(model, notes, budget, hides_timing=False)
    while budget.read_status(settings.privacy).spent_share < 0.5:
        assert run_steps(1) == {"old"}
    import_patients("new")
    assert compare_weights() == run_steps(1) == {"old"}
    with pytest.raises(PrivacyBudgetError):
        run_steps(20)
    assert names >= {"new"}
    import_patients("last")
    assert compare_weights() == run_steps(2) == {"last"}
