"""A budget file of release 0.3.0 must open whole. Never regenerate the fixture."""

import json
import math
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import PrivacyBudgetError
from parallax_walk.notes.dataset import open_notes
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.visit import PrivateTrainer
from parallax_walk.training.replay import load_model
from tests.training.test_private_visit import MODEL, SETTINGS


def test_charges_and_position_survive_the_migration(tmp_path):
    for path in Path(__file__).parent.glob("budget_0_3_0.*"):
        shutil.copy(path, tmp_path)
    budget = PrivacyBudget(tmp_path / "budget_0_3_0.sqlite", [tmp_path / "copy"])
    expected = json.loads(budget.path.with_suffix(".json").read_text())
    # From the old file, and then from the copy that its migration wrote.
    for _ in range(2):
        for epsilon, costs in expected.items():
            privacy = PrivacySettings(epsilon=float(epsilon))
            limit = create_filter(privacy.epsilon, privacy.delta).limit
            assert budget.read_status(privacy).spent_share * limit == pytest.approx(
                costs["training"]
            )
            assert {s: budget.get_spent_cost(s, privacy) for s in costs} == pytest.approx(costs)
        budget.path.unlink()
    notes = open_notes(NotesConfig(synthetic=SyntheticNotesConfig(seed=1, note_count=2000)))
    trainer = PrivateTrainer(load_model(MODEL), notes, budget, hides_timing=False)
    trainer.prepare_visit(replace(SETTINGS, sequence_length=16), 6, math.inf)
    with pytest.raises(PrivacyBudgetError, match="lack 1 of"):
        trainer.prepare_visit(SETTINGS, 7, math.inf)
