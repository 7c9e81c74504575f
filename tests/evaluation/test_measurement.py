"""One site's measurement of a version, on the built-in model."""

import numpy as np
import pytest
from msgspec.structs import replace

from parallax_walk.adapter.weights import Weights, create_initial_weights
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.engine.versions.planning import needs_own_distance
from parallax_walk.evaluation.measurement import VersionMeasurer
from parallax_walk.evaluation.repetition import measure_repetition
from parallax_walk.evaluation.scoring import Scorer
from parallax_walk.evaluation.types import (
    SITE_SAMPLE_NOTE_COUNT,
    UNKNOWN_EXAMPLE_SHARE,
    EvaluationPlan,
    MeasurementRequest,
)
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.spec import create_tiny_model_spec
from parallax_walk.notes.note import Conversation, PromptCompletion
from parallax_walk.protocol.versions import AbstentionCause
from parallax_walk.training.batches import IGNORED_LABEL
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget
from tests.admin.consortia import run_command
from tests.evaluation.test_scoring import run_steps

PRIVATE = TrainingSettings(sequence_length=32)
PLAIN = replace(PRIVATE, privacy=PrivacySettings(enabled=False))
PLAN = EvaluationPlan(7, True, True, loss_cap=12, target_noise=0.1, max_budget_share=0.1)
SHARE_PLAN = replace(PLAN, measures_loss=False, is_plain_text=True)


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
        request = MeasurementRequest(PLAN, b"initial", None, None, 0, settings, 0.0)
        measurer = VersionMeasurer(Scorer(model, activate_version), notes)
        return run_steps(measurer.measure_version(replace(request, **changes)))

    return measure_version


def test_changes_are_unclipped_paired_differences_without_privacy(measure, tmp_path):
    same = measure(PLAIN).comparison
    assert same.change == (0, 0) and same.loss == same.base_loss
    noisy = measure(PLAIN, version_hash=b"noise").comparison
    assert noisy.change.value == pytest.approx(noisy.loss.value - same.loss.value, abs=2e-4)
    assert measure(PLAIN, baseline_hash=b"noise").comparison.change.value == -noisy.change.value
    assert noisy.change.value != 0 and not (tmp_path / "budget").exists()


def test_private_report_is_noisy_and_charged_to_the_held_out_split(measure, tmp_path):
    comparisons = [measure(PRIVATE).comparison for _ in range(3)]
    assert len({item.change.value for item in comparisons}) > 1
    for value, error in (estimate for c in comparisons for estimate in (c.change, c.example_share)):
        assert abs(value) < 6 * error
    budget = PrivacyBudget(tmp_path / "budget")
    assert budget.get_spent_cost("held_out", PRIVATE.privacy) > 0
    assert budget.get_spent_cost("training", PRIVATE.privacy) == 0


def test_report_on_training_units_is_charged_to_their_split(measure, tmp_path):
    budget = PrivacyBudget(tmp_path / "budget")
    budget.charge_release(Mechanism("held_out", 0.77, 1.0), PRIVATE.privacy)
    spent_cost = budget.get_spent_cost("held_out", PRIVATE.privacy)
    assert measure(PRIVATE).comparison is not None
    assert budget.get_spent_cost("held_out", PRIVATE.privacy) == spent_cost
    assert budget.get_spent_cost("training", PRIVATE.privacy) > 0


def test_private_passes_have_the_same_shapes_for_any_notes(measure, monkeypatch):
    shapes, compute_logits = [], Scorer.compute_logits

    def record_shape(self, weights_hash, batch):
        shapes[-1].append(batch.input_ids.shape)
        return compute_logits(self, weights_hash, batch)

    monkeypatch.setattr(Scorer, "compute_logits", record_shape)
    for seed in range(2):
        shapes.append([])
        measure(replace(PRIVATE, sequence_length=128), seed=seed)
    assert shapes[0] == shapes[1] and shapes[0][-1] == (2, 128)


def test_private_site_sample_scores_only_its_notes(measure, monkeypatch):
    row_counts, compute_logits = [], Scorer.compute_logits

    def count_rows(self, weights_hash, batch):
        row_counts.append(len(batch.input_ids))
        return compute_logits(self, weights_hash, batch)

    monkeypatch.setattr(Scorer, "compute_logits", count_rows)
    plan = replace(PLAN, is_site_sample=True, target_noise=1.0)
    assert measure(PRIVATE, note_count=2_000_000, plan=plan, target_duration_s=1e6).comparison
    assert sum(row_counts) == 2 * SITE_SAMPLE_NOTE_COUNT


@pytest.mark.parametrize(
    ("changes", "expected_count"),
    [({}, 7), ({"measures_loss": False}, 48), ({"max_free_distance": 0.01}, 48)],
)
def test_few_sites_measure_a_distance_that_is_only_a_fallback(changes, expected_count):
    plan = replace(PLAN, measures_distance=True, **changes)
    assert sum(needs_own_distance(plan, rank) for rank in range(48)) == expected_count


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"note_count": 0}, AbstentionCause.UNREADABLE),
        ({"abstention_cause": AbstentionCause.NO_CONSENT}, AbstentionCause.NO_CONSENT),
        ({"plan": replace(PLAN, max_budget_share=1e-12)}, AbstentionCause.TOO_FEW_UNITS),
    ],
)
def test_site_that_cannot_use_its_notes_says_why(measure, options, expected):
    result = measure(PRIVATE, **options)
    assert (result.comparison, result.abstention_cause) == (None, expected)


def test_version_within_the_free_distance_costs_no_budget(measure, tmp_path):
    plan = replace(PLAN, measures_distance=True, max_free_distance=1e-4)
    near = measure(PRIVATE, plan=plan, version_hash=b"noise", verified_hash=b"noise")
    assert (near.distance, near.comparison, near.abstention_cause) == (0, None, None)
    assert not (tmp_path / "budget").exists()
    far = measure(PRIVATE, plan=plan, version_hash=b"noise", generated_texts=("No fever.", ""))
    assert far.distance > 1e-4 and far.comparison is not None


def test_example_share_is_released_once_after_each_data_command(model, tmp_path):
    directory, source, budget_path = (
        tmp_path / "notes",
        tmp_path / "rows.jsonl",
        tmp_path / "budget",
    )
    config = NotesConfig(directory=str(directory), privacy_budget_file=str(budget_path))
    measurer = VersionMeasurer(Scorer(model, lambda _: None), config)
    plan = replace(PLAN, measures_loss=False, is_plain_text=True, target_noise=0.05)

    def prepare_rows(template):
        source.write_text("".join(template % index + "\n" for index in range(2000)))
        run_command("data", "prepare", source, "--output", directory, "--held-out-fraction", 0.3)

    def measure_share():
        request = MeasurementRequest(plan, b"initial", None, None, 0, PRIVATE, 0.0)
        result = run_steps(measurer.measure_version(request))
        assert result.comparison is None
        return result, PrivacyBudget(budget_path).get_spent_cost("held_out", PRIVATE.privacy)

    prepare_rows('{"text": "note %d"}')
    first, first_cost = measure_share()
    assert first_cost > 0 and abs(first.example_share.value) < 6 * first.example_share.error
    assert measure_share() == (first, first_cost)
    # This command changes no note, which the site must not reveal.
    prepare_rows('{"text": "note %d"}')
    assert measure_share()[1] > first_cost
    for prefix in "abc":
        prepare_rows(f'{{"prompt": "{prefix} %d", "completion": "yes"}}')
    assert measure_share()[0].example_share.value > 0.3


def count_charges(tmp_path):
    return sum(PrivacyBudget(tmp_path / "budget").files.read_history().charges.values())


@pytest.mark.parametrize("plan", [PLAN, SHARE_PLAN])
def test_restart_repeats_the_example_share_at_no_cost(measure, tmp_path, plan):
    """Each call of `measure` creates a new measurer, as a restart does."""
    expected = measure(PRIVATE, plan=plan).example_share
    assert measure(PRIVATE, plan=SHARE_PLAN).example_share == expected
    assert count_charges(tmp_path) == 1


def test_limit_on_example_share_releases_holds_across_restarts(measure, tmp_path):
    shares = [measure(PRIVATE, seed=seed, plan=SHARE_PLAN).example_share for seed in range(7)]
    assert count_charges(tmp_path) == 6 == shares.index(UNKNOWN_EXAMPLE_SHARE)
    assert measure(PRIVATE).comparison
    assert measure(PRIVATE, seed=1, plan=SHARE_PLAN).example_share != UNKNOWN_EXAMPLE_SHARE
    assert count_charges(tmp_path) == 8


def test_stored_example_share_is_withheld_if_a_lost_cost_exceeds_the_limit(measure, tmp_path):
    stored = measure(PRIVATE, plan=SHARE_PLAN).example_share
    with PrivacyBudget(tmp_path / "budget").files.edit_history() as history:
        [(_, mechanism)] = history.charges
        history.charges[1, Mechanism(mechanism.split, 0.5, 1.0)] = 1
    assert measure(PRIVATE, plan=SHARE_PLAN).example_share != stored


def test_pinned_texts_and_examples_are_exact_and_cost_no_budget(measure, tmp_path):
    texts = ("Chest pain since noon.", "No fever.", PromptCompletion("Asthma:", "J45"), "Cough.")
    options = {"pinned_texts": texts, "version_hash": b"noise", "repeated_string": "No fever."}
    first, second = (measure(PRIVATE, **options).comparison for _ in range(2))
    assert first == second and first.accuracy.value == 0
    assert first.pinned_repetitive_share.value == 0.5
    assert not (tmp_path / "budget").exists()


def test_error_of_few_examples_allows_for_a_wrong_answer_that_they_missed(measure):
    comparison = measure(PLAIN, pinned_texts=(PromptCompletion("Asthma:", "J45"),) * 10).comparison
    assert (comparison.loss.error, comparison.change.error) == (0.3, 0)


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


@pytest.mark.parametrize("held_out_fraction", [0, 0.15])
def test_report_reads_no_training_unit_that_was_added_without_held_out_ones(
    model, tmp_path, monkeypatch, held_out_fraction
):
    directory, texts = tmp_path / "notes", []
    for prefix, count, fraction in [("old", 120, held_out_fraction), ("new", 300, 0)]:
        source = tmp_path / f"{prefix}.jsonl"
        source.write_text("".join(f'{{"text": "{prefix} note {i}"}}\n' for i in range(count)))
        options = ["--output", directory, "--held-out-fraction", fraction]
        run_command("data", "prepare", source, *options)
    scorer = Scorer(model, lambda _: None)
    score_batches = scorer.score_batches

    def record_texts(weights_hash, batches):
        rows = (row[1:4].tolist() for batch in batches for row in batch.input_ids)
        texts.extend(map(model.tokenizer.decode_tokens, rows))
        return score_batches(weights_hash, batches)

    monkeypatch.setattr(scorer, "score_batches", record_texts)
    config = NotesConfig(directory=str(directory), privacy_budget_file=str(tmp_path / "budget"))
    request = MeasurementRequest(PLAN, b"initial", None, None, 0, PRIVATE, 0.0)
    PrivacyBudget(tmp_path / "budget").charge_release(
        Mechanism("held_out", 0.77, 1.0), PRIVATE.privacy
    )
    assert run_steps(VersionMeasurer(scorer, config).measure_version(request)).comparison
    assert set(texts) == {"old"}


def test_every_pinned_token_and_answer_is_scored_once(model, measure, monkeypatch):
    labels, score_sample = [], Scorer.score_sample

    def record_labels(self, weights_hash, sample):
        labels[:] = [item for row in sample.rows for item in row.labels if item != IGNORED_LABEL]
        return score_sample(self, weights_hash, sample)

    monkeypatch.setattr(Scorer, "score_sample", record_labels)
    text, answers = "".join(f"K={index}; " for index in range(300)), ["yes", "no", "daily"]
    turns = [(ChatMessage("user", "And then?"), ChatMessage("assistant", a)) for a in answers]
    measure(PLAIN, pinned_texts=(text, Conversation(sum(turns, ()))))
    expected = model.tokenizer.encode_text(text) + model.tokenizer.end_tokens
    # With its whole history, the last answer exceeds the row.
    for answer in answers[:-1]:
        expected += model.tokenizer.encode_answer(answer, "And then?", "\n")
    assert sorted(labels) == sorted(expected)


@pytest.mark.parametrize(
    ("pinned_texts", "held_out_fraction"), [((), 0.5), (("Cough.",), 0.5), (("Cough.",), 0)]
)
def test_header_is_found_in_long_notes(model, tmp_path, pinned_texts, held_out_fraction):
    source, directory = tmp_path / "notes.jsonl", tmp_path / "notes"
    texts = ("DISCHARGE SUMMARY. " + f"day {index} " * 200 for index in range(60))
    source.write_text("".join(f'{{"text": "{text}"}}\n' for text in texts))
    options = ["--output", directory, "--held-out-fraction", held_out_fraction]
    run_command("data", "prepare", source, *options)
    measurer = VersionMeasurer(Scorer(model, lambda _: None), NotesConfig(directory=str(directory)))
    request = MeasurementRequest(PLAN, b"initial", None, None, 0, PLAIN, 0.0, pinned_texts)

    def measure_share(string, **changes):
        steps = measurer.measure_version(replace(request, repeated_string=string, **changes))
        return run_steps(steps).comparison.repetitive_share

    assert measure_share("DISCHARGE SUMMAR").value == 1
    assert measure_share("Patient declined").value == 0
    if pinned_texts:
        assert measure_share("DISCHARGE SUMMAR", settings=PRIVATE) is None
        cause = AbstentionCause.NO_CONSENT
        assert measure_share("DISCHARGE SUMMAR", abstention_cause=cause) is None


@pytest.mark.parametrize("settings", [PLAIN, PRIVATE])
def test_change_from_the_best_version_is_measured_on_request(measure, settings):
    expected = measure(PLAIN, baseline_hash=b"noise").comparison.change.value
    plan = replace(PLAN, measures_best_change=True)
    value, error = measure(settings, plan=plan, best_hash=b"noise").comparison.best_change
    assert value == pytest.approx(expected, abs=6 * error if settings.privacy.enabled else 0)
