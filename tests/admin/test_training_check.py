"""The checks of `doctor` that read the privacy budget's files."""

import os
from unittest.mock import Mock

import pytest

from parallax_walk.admin import training_check
from parallax_walk.config.model import TrainingSettings
from parallax_walk.errors import ConfigurationError, UntrainableNotesError
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.training.privacy.budget import PrivacyBudget
from tests.training.test_private_step import PLAN, ListCorpus, create_steps


@pytest.fixture
def config(tmp_path, monkeypatch):
    budget = PrivacyBudget(tmp_path / "budget")
    monkeypatch.setattr(training_check, "open_site_budget", lambda *_: budget)
    copy_paths = [tmp_path / "copy"]
    return Mock(notes=Mock(privacy_budget_file=budget.path, privacy_budget_copies=copy_paths))


def test_copy_that_answers_stat_but_no_read_is_named(config, tmp_path, monkeypatch):
    monkeypatch.setattr(training_check, "FILE_TIMEOUT_S", 2.0)
    os.mkfifo(tmp_path / "copy")
    with (
        open(tmp_path / "copy", "r+b", buffering=0),
        pytest.raises(ConfigurationError, match="copy has not responded"),
    ):
        training_check.check_budget_files(config, Mock(training=TrainingSettings()))


def test_failed_survey_that_blocks_training_is_reported(config, tmp_path, monkeypatch):
    corpus = ListCorpus([None] * 5000)
    steps = create_steps(corpus, path=tmp_path / "budget.lengths.json")
    with pytest.raises(UntrainableNotesError):
        steps.plan_layout(PLAN)
    monkeypatch.setattr(training_check, "open_notes", lambda _: NoteDataset(corpus))
    manifest = Mock(training=TrainingSettings(sequence_length=32))
    with pytest.raises(UntrainableNotesError, match=r"delete .*budget\.lengths\.json"):
        training_check.predict_contribution(config, manifest)
