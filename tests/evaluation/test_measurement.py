"""One site's measurement of a version, on the built-in model."""

import numpy as np
import pytest
from msgspec.structs import replace

from parallax_walk.adapter.weights import Weights, create_initial_weights
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.evaluation import measurement
from parallax_walk.evaluation.comparison import release_comparison, select_statistics
from parallax_walk.evaluation.release_plan import plan_release
from parallax_walk.evaluation.repetition import measure_repetition
from parallax_walk.evaluation.types import MeasurementRequest
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.spec import create_tiny_model_spec
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import PrivacyBudget

PRIVATE = TrainingSettings(sequence_length=32)
PLAIN = replace(PRIVATE, privacy=PrivacySettings(enabled=False))


@pytest.fixture(scope="module")
def model():
    return AdapterModel(create_tiny_model_spec(0.5), WorkerConfig())


@pytest.fixture
def measure(model, tmp_path):
    """Measures the initial weights, or with `version_hash=b"noise"` weights of pure noise."""
    noise = np.random.default_rng(0).integers(-100, 100, model.spec.parameter_count)
    versions = {
        b"initial": create_initial_weights(model.spec, PLAIN),
        b"noise": Weights(noise, 0.01),
    }

    def activate_version(weights_hash):
        weights = versions.get(weights_hash, Weights(noise * 0))
        model.load_values(weights.values, weights.grid_step)

    def measure_version(settings, note_count=20_000, seed=0, **changes):
        synthetic = SyntheticNotesConfig(seed, note_count) if note_count else None
        notes = NotesConfig(synthetic=synthetic, privacy_budget_file=str(tmp_path / "budget"))
        request = MeasurementRequest(b"initial", None, None, 0, settings, (), True, 0.0, 0.0, None)
        measurer = measurement.VersionMeasurer(model, notes, activate_version)
        steps = measurer.measure_version(replace(request, **changes))
        while True:
            try:
                next(steps)
            except StopIteration as end:
                return end.value

    return measure_version


def test_changes_are_paired_differences_without_privacy(measure, tmp_path):
    same = measure(PLAIN)
    assert same.reference_loss == same.base_reference_loss
    assert same.comparison.baseline_change.value == same.comparison.base_change.value == 0
    noisy = measure(PLAIN, version_hash=b"noise").comparison
    reverse = measure(PLAIN, baseline_hash=b"noise").comparison
    assert reverse.baseline_change.value == -noisy.baseline_change.value != 0
    assert not (tmp_path / "budget").exists()


def test_private_report_is_noisy_and_charged_to_the_held_out_split(measure, tmp_path):
    changes = [measure(PRIVATE).comparison.baseline_change for _ in range(4)]
    assert len({item.value for item in changes}) > 1
    assert all(abs(item.value) < 6 * item.error for item in changes)
    budget = PrivacyBudget(tmp_path / "budget")
    assert budget.get_spent_cost("held_out", PRIVATE.privacy) > 0
    assert budget.get_spent_cost("training", PRIVATE.privacy) == 0


def test_private_passes_have_the_same_shapes_for_any_notes(measure, monkeypatch):
    shapes, compute_row_losses = [], measurement.compute_row_losses

    def record_shape(model, batch):
        shapes[-1].append(batch.input_ids.shape)
        return compute_row_losses(model, batch)

    monkeypatch.setattr(measurement, "compute_row_losses", record_shape)
    for seed in range(2):
        shapes.append([])
        measure(replace(PRIVATE, sequence_length=512), seed=seed)
    assert shapes[0] == shapes[1] and shapes[0][-1] == (4, 64)


@pytest.mark.parametrize(
    "options",
    [{"note_count": 0}, {"may_read_notes": False}, {"data_position": 9}],
)
def test_site_that_cannot_use_its_notes_reports_on_public_text(measure, options):
    result = measure(PRIVATE, **options)
    assert result.comparison is None and result.reference_loss > 0


def test_pinned_texts_are_exact_and_cost_no_budget(measure, tmp_path):
    texts = ("Chest pain since noon, worse on exertion.", "No fever.")
    options = {"pinned_texts": texts, "version_hash": b"noise", "repeated_string": "No fever."}
    first, second = (measure(PRIVATE, **options).comparison for _ in range(2))
    assert first == second and first.base_change.error == 0
    assert first.string_share.value == 0.5
    assert not (tmp_path / "budget").exists()


def test_one_unit_moves_the_scaled_release_by_at_most_the_charged_sensitivity():
    statistics, multiplier = select_statistics(None, 4.0, has_string=True), 3.0

    def release(value, noise):
        columns = [np.array([value] + [np.nan] * 9)] * 4
        comparison = release_comparison(statistics, columns, multiplier, np.full(4, noise))
        return np.array([item.value for item in comparison])

    deviations = release(np.nan, 1.0) - release(np.nan, 0.0)
    for value in (-1e9, 1e9, np.inf):
        shift = (release(value, 0.0) - release(np.nan, 0.0)) / deviations
        assert np.linalg.norm(shift) == pytest.approx(1 / multiplier, rel=1e-3)


@pytest.mark.parametrize(("unit_count", "report_count"), [(50, 100), (500, 500), (200_000, 2000)])
def test_held_out_budget_lasts(unit_count, report_count):
    accountant, spent_cost = create_filter(8.0, 1e-7), 0.0
    statistics = select_statistics(-1.0, 4.0, has_string=False)
    for _ in range(report_count):
        plan = plan_release(accountant, spent_cost, statistics, unit_count, 64)
        _, noise_multiplier, sample_rate = plan.mechanism
        assert sample_rate >= plan.sample_size / unit_count
        assert plan.noise_multiplier == noise_multiplier * (1 if unit_count == 50 else 2)
        spent_cost += accountant.compute_cost(sample_rate, noise_multiplier)
    assert spent_cost < accountant.limit


@pytest.mark.parametrize("string", ["Patient declined to answer the questions.", "N/A", ""])
def test_collapse_onto_one_string_is_detected_unless_the_base_model_has_it(string):
    varied = [f"{index} " * 20 for index in range(100, 116)]
    assert measure_repetition(varied) == (0.0, None)
    repetition, shingle = measure_repetition([string] * 12 + varied[:4])
    assert repetition == 0.75 and shingle in string
    assert measure_repetition([string] * 16, [string]) == (0.0, None)


def test_common_opening_is_no_collapse():
    samples = ["Any process that " + f"{index} " * 30 for index in range(100, 116)]
    assert measure_repetition(samples)[0] < 0.2


@pytest.mark.parametrize(("unit_count", "spent_share"), [(0, 0), (3, 0), (500, 1)])
def test_no_report_is_planned_without_units_or_budget(unit_count, spent_share):
    accountant, statistics = create_filter(8.0, 1e-7), select_statistics(-1.0, 4.0, False)
    spent_cost = spent_share * accountant.limit
    assert plan_release(accountant, spent_cost, statistics, unit_count, 64) is None
