import asyncio
import shutil
import sqlite3

import pytest
import scipy.stats
import torch
import transformers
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
from parallax_walk.model.spec import create_model_spec, create_tiny_training_settings
from parallax_walk.notes.dataset import open_notes
from parallax_walk.training.batches import create_batch
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.gradients import CLIPPING_NORM, PrivateGradients
from parallax_walk.training.privacy.randomness import sample_gaussian_noise, sample_poisson_indices
from parallax_walk.training.privacy.visit import PrivateVisit
from parallax_walk.training.visit import compute_loss_sum
from tests.model.test_pretrained_model import save_model
from tests.workers.worker_setup import (
    INITIAL_WEIGHTS,
    MODEL,
    NOTES,
    SETTINGS,
    TIMEOUT_S,
    start_trainer,
)

# Secret randomness cannot be seeded, so each statistical check fails with at most this probability.
SIGNIFICANCE = 1e-9
CPU = torch.device("cpu")
NOTE_COUNT = NOTES.synthetic.note_count
EXPECTED_BATCH_SIZE = 8
AFFORDABLE_STEP_COUNT = 10
TEXTS = ["cough", "the patient presents with pain", "fever for 3 days", "no acute findings", "ok"]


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


def flatten_gradients(model):
    return torch.cat([factor.grad.flatten() for factor in model.factors])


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


def test_noise_is_standard_normal_and_independent_of_the_torch_seed():
    samples = []
    for _ in range(2):
        torch.manual_seed(0)
        samples.append(sample_gaussian_noise(100_000, CPU).numpy())
    assert scipy.stats.kstest(samples[0], "norm").pvalue > SIGNIFICANCE
    assert scipy.stats.pearsonr(*samples).pvalue > SIGNIFICANCE


def test_every_note_is_sampled_at_the_sample_rate():
    samples = [sample_poisson_indices(5, 0.2) for _ in range(10_000)]
    for index in range(5):
        count = sum(index in sample for sample in samples)
        assert scipy.stats.binomtest(count, len(samples), 0.2).pvalue > SIGNIFICANCE
    assert scipy.stats.binomtest(samples.count([]), len(samples), 0.8**5).pvalue > SIGNIFICANCE
    assert sample_poisson_indices(3, 1.0) == [0, 1, 2]


# Model types with their own options. Phi's output layer has a bias, and Granite scales its logits.
ARCHITECTURE_OPTIONS = {
    "opt": {"ffn_dim": 32},
    "phi": {"intermediate_size": 32},
    "granite": {"intermediate_size": 32, "logits_scaling": 4.0},
}


def create_spec(directory, architecture, **options):
    if architecture == "tiny":
        return MODEL
    save_model(directory, "gpt2")
    if architecture in ARCHITECTURE_OPTIONS:
        config = transformers.AutoConfig.for_model(
            architecture,
            vocab_size=transformers.AutoConfig.from_pretrained(directory).vocab_size,
            hidden_size=24,
            num_hidden_layers=1,
            num_attention_heads=2,
            **ARCHITECTURE_OPTIONS[architecture],
        )
        torch.manual_seed(0)
        base_model = transformers.AutoModelForCausalLM.from_config(config)
        if (bias := base_model.get_output_embeddings().bias) is not None:
            torch.nn.init.normal_(bias)
        base_model.save_pretrained(directory)
    return create_model_spec(str(directory), **options)


def compute_expected_clipped_sum(model):
    expected = 0
    for text in TEXTS:
        model.clear_gradients()
        compute_loss_sum(model, create_batch(model, [text], SETTINGS.sequence_length, 0)).backward()
        gradient = flatten_gradients(model)
        expected += gradient * min(1, CLIPPING_NORM / gradient.norm())
    return expected


@pytest.mark.parametrize(
    ("architecture", "target_modules", "is_closed_form"),
    [
        ("tiny", None, True),
        ("gpt2", None, True),
        ("opt", None, True),
        ("phi", None, True),
        ("phi", ["q_proj", "lm_head"], False),
        ("granite", None, False),
    ],
)
def test_gradients_are_clipped_per_note(tmp_path, architecture, target_modules, is_closed_form):
    model = create_model(create_spec(tmp_path, architecture, target_modules=target_modules))
    expected = compute_expected_clipped_sum(model)
    gradients = PrivateGradients(model)
    assert gradients.is_vectorized == (architecture != "opt")
    assert gradients.backpropagator.is_closed_form == is_closed_form
    for batch_size in (1, 4):
        gradients.compute_clipped_sum(TEXTS, replace(SETTINGS, batch_size=batch_size))
        torch.testing.assert_close(flatten_gradients(model), expected, atol=1e-5, rtol=1e-3)


def test_bfloat16_gradients_match_autograd(tmp_path):
    model = create_model(create_spec(tmp_path, "gpt2", dtype="bfloat16"))
    expected = compute_expected_clipped_sum(model)
    actual = PrivateGradients(model).compute_clipped_sum(TEXTS, SETTINGS)
    assert (actual - expected).norm() < 0.05 * expected.norm()


def test_one_note_changes_the_sum_by_at_most_the_clipping_norm():
    gradients = PrivateGradients(create_model())
    clipped_sum = gradients.compute_clipped_sum(TEXTS, SETTINGS)
    for index in range(len(TEXTS)):
        neighbor = gradients.compute_clipped_sum(TEXTS[:index] + TEXTS[index + 1 :], SETTINGS)
        assert (clipped_sum - neighbor).norm() == pytest.approx(CLIPPING_NORM, rel=1e-4)


def test_note_without_labels_contributes_nothing(tmp_path):
    gradients = PrivateGradients(create_model(create_spec(tmp_path, "gpt2")))
    assert not gradients.compute_clipped_sum([""], SETTINGS).any()
    expected = gradients.compute_clipped_sum(TEXTS, SETTINGS)
    torch.testing.assert_close(gradients.compute_clipped_sum(["", *TEXTS], SETTINGS), expected)


def test_non_finite_gradients_contribute_nothing():
    model = create_model()
    gradients = PrivateGradients(model)
    model.flat_weights.fill_(float("nan"))
    gradients.compute_clipped_sum(TEXTS, SETTINGS)
    assert not flatten_gradients(model).any()


def test_empty_sample_gives_noise_of_the_configured_size():
    model = create_model()
    PrivateGradients(model).compute_noisy_gradients(open_notes(NOTES), PRIVATE_SETTINGS, 1e-18)
    noise = flatten_gradients(model).numpy() / (PRIVACY.noise_multiplier * CLIPPING_NORM)
    assert scipy.stats.kstest(noise, "norm").pvalue > SIGNIFICANCE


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
