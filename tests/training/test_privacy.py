import asyncio
import shutil
import sqlite3

import pytest
import torch
from msgspec.structs import replace
from opacus.accountants import RDPAccountant

from parallax_walk.admin.changes import create_initial_settings
from parallax_walk.config.loading import load_node_config, write_node_config
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.notes_config import SyntheticNotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import ConfigurationError, PrivacyBudgetError, StorageError, WorkerError
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.spec import create_tiny_training_settings
from parallax_walk.notes.dataset import open_notes
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.visit import PrivateVisit
from tests.workers.worker_setup import (
    INITIAL_WEIGHTS,
    MODEL,
    NOTES,
    SETTINGS,
    TIMEOUT_S,
    start_trainer,
)

NOTE_COUNT = NOTES.synthetic.note_count
EXPECTED_BATCH_SIZE = 8
AFFORDABLE_STEP_COUNT = 10


def compute_expected_epsilon(step_count):
    accountant = RDPAccountant()
    accountant.history = [(0.8, EXPECTED_BATCH_SIZE / NOTE_COUNT, step_count)]
    return accountant.get_epsilon(1e-7)


PRIVACY = PrivacySettings(
    enabled=True,
    epsilon=compute_expected_epsilon(AFFORDABLE_STEP_COUNT + 0.5),
    delta=1e-7,
    noise_multiplier=0.8,
    expected_batch_size=EXPECTED_BATCH_SIZE,
)
PRIVATE_SETTINGS = replace(SETTINGS, privacy=PRIVACY)


def create_model(spec=MODEL):
    model = AdapterModel(spec, WorkerConfig(device="cpu"))
    model.flat_weights.normal_(std=0.1, generator=torch.Generator().manual_seed(0))
    return model


def start_visit(path, data_position, settings=PRIVATE_SETTINGS, notes=NOTES, max_batch_size=1000):
    dataset = open_notes(notes)
    return PrivateVisit(create_model(), dataset, settings, path, data_position, max_batch_size)


def test_privacy_is_on_by_default_and_off_in_the_testbed():
    assert TrainingSettings().privacy.enabled
    assert not create_tiny_training_settings(0.5, 0.1).privacy.enabled


def test_only_a_new_private_consortium_gets_the_private_defaults():
    private = create_initial_settings([]).training
    assert private.privacy == PrivacySettings()
    assert private.grid_ratio < TrainingSettings().grid_ratio
    assert private.get_schedule_factor(0) == 1
    assert private.get_schedule_factor(10_000) < 0.1
    non_private = create_initial_settings(["training.privacy.enabled=false"]).training
    assert non_private == TrainingSettings(privacy=PrivacySettings(enabled=False))


def test_assignments_override_the_private_defaults():
    assignments = ["training.grid_ratio=3", "training.decay_steps=0", "training.privacy.epsilon=2"]
    training = create_initial_settings(assignments).training
    assert (training.grid_ratio, training.decay_steps, training.privacy.epsilon) == (3, 0, 2)


def test_uncommitted_visits_spend_the_budget(tmp_path):
    step_counts = []
    for _ in range(3):
        visit = start_visit(tmp_path / "budget", data_position=0)
        step_counts.append(visit.max_step_count)
        epsilon = visit.charge_steps(visit.max_step_count)
    assert step_counts == [4, 4, 2]
    assert epsilon == pytest.approx(compute_expected_epsilon(AFFORDABLE_STEP_COUNT))
    assert (tmp_path / "budget").stat().st_mode & 0o077 == 0
    with pytest.raises(PrivacyBudgetError):
        start_visit(tmp_path / "budget", data_position=0)


def test_two_workers_cannot_both_spend_the_last_steps(tmp_path):
    first, second = (start_visit(tmp_path / "budget", data_position=8) for _ in range(2))
    first.charge_steps(2)
    with pytest.raises(PrivacyBudgetError):
        second.charge_steps(2)


@pytest.mark.parametrize("fault", ["none", "deleted", "restored"])
def test_token_position_restores_a_lost_budget_file(tmp_path, fault):
    path = tmp_path / "budget"
    start_visit(path, 0).charge_steps(4)
    shutil.copy(path, tmp_path / "backup")
    start_visit(path, 4).charge_steps(4)
    if fault == "deleted":
        path.unlink()
    elif fault == "restored":
        shutil.copy(tmp_path / "backup", path)
    assert start_visit(path, 8).max_step_count == 2


def test_unusable_budget_file_stops_training(tmp_path):
    (tmp_path / "corrupt").write_bytes(b"corrupt" * 100)
    sqlite3.connect(tmp_path / "newer").execute("PRAGMA user_version = 2")
    for name in ("corrupt", "newer", "missing/budget"):
        with pytest.raises(StorageError, match="privacy_budget_file"):
            start_visit(tmp_path / name, 0)


def test_budget_file_inside_the_state_directory_is_refused(tmp_path):
    notes = replace(NOTES, privacy_budget_file="state/budget")
    write_node_config(tmp_path / "node.toml", NodeConfig("site", notes))
    with pytest.raises(ConfigurationError, match="outside state_directory"):
        load_node_config(tmp_path / "node.toml")


def test_slow_site_is_charged_for_its_lower_sample_rate(tmp_path):
    epsilon = start_visit(tmp_path / "budget", 0, max_batch_size=3).charge_steps(4)
    assert 0 < epsilon < compute_expected_epsilon(1)


def test_held_out_loss_is_noisy_and_charged_to_its_own_split(tmp_path):
    path = tmp_path / "budget"
    settings = replace(SETTINGS, privacy=PrivacySettings(enabled=True, epsilon=100))
    visit = start_visit(path, 0, settings)
    assert visit.release_held_out_loss(lambda: True) is None
    assert PrivacyBudget(path).get_epsilon("held_out", 1e-7) == 0
    assert len({visit.release_held_out_loss(lambda: False) for _ in range(6)}) > 1
    assert PrivacyBudget(path).get_epsilon("held_out", 1e-7) > 0
    assert PrivacyBudget(path).get_epsilon("training", 1e-7) == 0


def test_no_loss_is_reported_from_few_notes_or_after_the_budget_is_spent(tmp_path):
    settings = replace(SETTINGS, steps_per_visit=20, privacy=PrivacySettings(enabled=True))
    large = replace(NOTES, synthetic=SyntheticNotesConfig(1, 20_000))
    for visit in (
        start_visit(tmp_path / "few", 0, settings),
        start_visit(tmp_path / "spent", 300, settings, large),
    ):
        assert visit.release_held_out_loss(lambda: False) is None


def test_worker_is_not_ready_from_a_spent_budget_until_the_limit_is_raised(fork_server, tmp_path):
    notes = replace(NOTES, privacy_budget_file=str(tmp_path / "budget"))
    config = replace(fork_server.create_config(), notes=notes)

    async def train_once(trainer, settings=PRIVATE_SETTINGS):
        trainer.prepare(settings, 0)
        return await trainer.train(INITIAL_WEIGHTS, settings, 0, 0, TIMEOUT_S)

    async def run():
        async with start_trainer(config) as trainer:
            first, second = await train_once(trainer), await train_once(trainer)
        assert first.weights != second.weights
        assert (first.visit.loss, first.visit.held_out_loss) == (None, None)
        async with start_trainer(config) as trainer:
            assert (await train_once(trainer)).visit.step_count == 2
            with pytest.raises(WorkerError, match="budget is spent"):
                await train_once(trainer)
            trainer.update_settings(replace(PRIVATE_SETTINGS, learning_rate=0.1))
            assert not trainer.is_ready
            assert "budget is spent" in trainer.error
            raised = replace(SETTINGS, privacy=replace(PRIVACY, epsilon=8))
            trainer.update_settings(raised)
            assert (trainer.is_ready, trainer.error) == (True, None)
            with pytest.raises(WorkerError, match="budget is spent"):
                await train_once(trainer)
            assert trainer.is_ready
            assert (await train_once(trainer, raised)).visit.step_count == 4

    asyncio.run(run())
