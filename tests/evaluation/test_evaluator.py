"""What the node asks of its inference worker."""

import asyncio
import itertools
import math
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.participation import ParticipationConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.engine.versions.explanations import explain_abstention
from parallax_walk.engine.versions.publisher import RETRIED_CAUSES
from parallax_walk.errors import WorkerError
from parallax_walk.evaluation.types import EvaluationPlan, EvaluationTask
from parallax_walk.inference.types import GenerationChunk
from parallax_walk.node.consent import Consent, Enrolment
from parallax_walk.node.evaluator import WorkerEvaluator
from parallax_walk.node.scheduler import Scheduler
from parallax_walk.protocol.versions import (
    MAX_LOSS,
    AbstentionCause,
    Comparison,
    Estimate,
    Measurement,
)
from parallax_walk.testbed.simulator.schedule import draw_schedule
from parallax_walk.testbed.simulator.simulation import Simulation

PLAIN, PLAN = PrivacySettings(enabled=False), EvaluationPlan(7)


class RecordingClient:
    """Generates `text`, or fails if it is None. The base model generates `base_text`."""

    def __init__(self, text="", base_text="", loss=5.0):
        self.model = None
        self.texts, self.loss = {True: text, False: base_text}, loss

    async def generate(self, weights, request):
        text = self.texts[bool(weights.values.any())]
        if text is None:
            raise WorkerError("sampling failed")
        yield GenerationChunk(text or str(request.seed), "length", 1, 1)

    async def measure_version(self, versions, request):
        self.request = request
        comparison = Comparison(Estimate(self.loss, 0.0), Estimate(0.0, 0.0))
        return Measurement(comparison, repetition=request.repetition)


def evaluate_version(client, *arguments, plan=PLAN, **options):
    return evaluate_plans(client, [plan], *arguments, **options)[0]


def evaluate_plans(
    client,
    plans,
    privacy=PLAIN,
    trains=True,
    budget_error=None,
    budget_refusal=None,
    steps=None,
    backup=None,
    consent=None,
    storage_error=None,
    changed_privacy=None,
):
    manifest = Simulation(draw_schedule(0, 7)).manifest
    training = replace(manifest.training, privacy=privacy)
    config = NodeConfig("s000", participation=ParticipationConfig(trains=trains))

    async def run_evaluation():
        default_consent = Consent(config, Enrolment("", True, 8.0, 1e-7))
        default_backup = SimpleNamespace(
            restore_count=0,
            announce_spending=lambda restore_count, callback: callback(budget_error),
            get_refusal=lambda: budget_refusal,
            storage_error=storage_error,
            is_awaiting_replies=False,
        )
        evaluator = WorkerEvaluator(
            client, Scheduler(), consent or default_consent, backup or default_backup
        )
        current_training = replace(training, privacy=changed_privacy or privacy)
        (backup or default_backup).manifest = replace(manifest, training=current_training)
        results = []
        for plan, step in zip(plans, steps or range(len(plans)), strict=True):
            result = asyncio.get_running_loop().create_future()
            evaluator.start_evaluation(
                replace(manifest, training=training),
                EvaluationTask(plan, Weights([1, 2]), None, None, 0, step=step),
                result.set_result,
            )
            results.append(await result)
        return results

    return asyncio.run(run_evaluation())


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"privacy": PrivacySettings()}, None),
        (
            {"privacy": PrivacySettings(), "budget_refusal": "restored"},
            AbstentionCause.SPENDING_UNKNOWN,
        ),
        (
            {"privacy": PrivacySettings(), "budget_refusal": "corrupt", "storage_error": "corrupt"},
            AbstentionCause.UNREADABLE,
        ),
        ({"trains": False}, AbstentionCause.NO_NOTES),
        ({"privacy": PrivacySettings(enabled=False)}, AbstentionCause.NO_CONSENT),
        ({"privacy": PrivacySettings(epsilon=9.0)}, AbstentionCause.NO_CONSENT),
    ],
)
def test_notes_are_read_only_on_the_terms_that_the_site_agreed_to(options, expected):
    client = RecordingClient()
    evaluate_version(client, **options)
    assert client.request.abstention_cause is expected


def create_unconfirmed_consent():
    return Consent(NodeConfig("s000"), Enrolment("", True, 8.0, 1e-7, is_confirmed=False))


def test_lost_enrolment_is_not_reported_as_an_objection():
    client, consent = RecordingClient(), create_unconfirmed_consent()
    consent.is_enrolment_lost = True
    evaluate_version(client, PrivacySettings(), consent=consent)
    cause = client.request.abstention_cause
    assert "has no record" in explain_abstention("s000", cause) and cause in RETRIED_CAUSES


class RestoredBackup:
    """Refuses releases during the first `poll_count` reads of `is_awaiting_replies`."""

    restore_count, storage_error = 0, None

    def __init__(self, poll_count):
        self.poll_count = poll_count

    @property
    def is_awaiting_replies(self):
        self.poll_count -= 1
        return self.poll_count > 0

    def get_refusal(self):
        return "restored" if self.poll_count > 0 else None

    def announce_spending(self, restore_count, callback):
        callback(WorkerError("restored") if self.get_refusal() else None)


def test_restored_site_waits_for_replies_instead_of_abstaining():
    client = RecordingClient()
    evaluate_version(client, PrivacySettings(), backup=RestoredBackup(5))
    assert client.request.abstention_cause is None


@pytest.mark.parametrize("privacy", [PrivacySettings(), PLAIN])
@pytest.mark.parametrize(("epsilon", "cause"), [(4.0, None), (9.0, AbstentionCause.NO_CONSENT)])
def test_privacy_settings_that_changed_before_the_charge_apply_to_it(privacy, epsilon, cause):
    client, expected = RecordingClient(), PrivacySettings(epsilon=epsilon)
    evaluate_version(client, privacy, backup=RestoredBackup(3), changed_privacy=expected)
    assert (client.request.settings.privacy, client.request.abstention_cause) == (expected, cause)


def test_new_site_waits_for_its_enrolment_instead_of_abstaining(monkeypatch):
    client, consent = RecordingClient(), create_unconfirmed_consent()

    async def confirm_enrolment(condition, timeout_s):
        assert not condition()
        consent.enrolment = replace(consent.enrolment, is_confirmed=True)
        assert condition()

    monkeypatch.setattr("parallax_walk.node.evaluator.wait_until", confirm_enrolment)
    evaluate_version(client, PrivacySettings(), consent=consent)
    assert client.request.abstention_cause is None


def test_absent_member_delays_only_one_evaluation(monkeypatch):
    client, wait_until = RecordingClient(), AsyncMock(side_effect=TimeoutError)
    monkeypatch.setattr("parallax_walk.node.evaluator.wait_until", wait_until)
    evaluate_plans(client, [PLAN] * 3, PrivacySettings(), backup=RestoredBackup(math.inf))
    cause = client.request.abstention_cause
    assert "spent privacy budget" in explain_abstention("s000", cause) and cause in RETRIED_CAUSES
    assert wait_until.await_count == 1


def test_private_report_is_dropped_if_its_cost_cannot_be_announced():
    error = WorkerError("unreadable")
    backup = create_failing_backup([None, error])
    assert evaluate_version(RecordingClient(), PrivacySettings(), backup=backup) is error
    assert evaluate_version(RecordingClient(), budget_error=error).comparison


def create_failing_backup(errors):
    """Each announcement fails with the next of `errors`, and all later ones succeed."""
    errors = iter(errors)
    return SimpleNamespace(
        restore_count=0,
        announce_spending=lambda _, callback: callback(next(errors, None)),
        get_refusal=lambda: None,
        is_awaiting_replies=False,
    )


def test_example_share_leaves_only_once_its_cost_is_confirmed():
    expected, error = Measurement(example_share=Estimate(0.01, 0.1)), WorkerError("no quorum")

    async def measure_version(versions, request):
        return expected

    client = SimpleNamespace(measure_version=measure_version)
    backup = create_failing_backup([None, error] * 2)
    results = evaluate_plans(client, [PLAN] * 3, PrivacySettings(), backup=backup)
    assert results == [error, error, expected]


def test_restarts_without_a_quorum_charge_no_report():
    client, error = create_counting_client(), WorkerError("no quorum")
    for _ in range(3):
        assert evaluate_version(client, PrivacySettings(), budget_error=error) is error
    assert evaluate_version(client, PrivacySettings()).comparison.loss.value == 1


def create_counting_client():
    """The loss of each comparison is the number of comparisons so far."""
    losses = itertools.count(1.0)

    async def measure_version(versions, request):
        return Measurement(Comparison(Estimate(next(losses), 0.1), Estimate(0.0, 0.1)))

    return SimpleNamespace(measure_version=measure_version)


def test_retry_repeats_the_report_that_the_site_has_paid_for():
    results = evaluate_plans(
        create_counting_client(), [PLAN] * 3, PrivacySettings(), steps=[2, 2, 3]
    )
    assert [item.comparison.loss.value for item in results] == [1.0, 1.0, 2.0]


@pytest.mark.parametrize(("restore_count", "expected_loss"), [(0, 1.0), (1, 2.0)])
def test_unconfirmed_report_is_kept_unless_its_budget_was_outdated(restore_count, expected_loss):
    error = WorkerError("no quorum")
    errors = iter([None, error, error])

    def announce_spending(_, callback):
        if result := next(errors, None):
            backup.restore_count = restore_count
        callback(result)

    backup = SimpleNamespace(
        restore_count=0,
        announce_spending=announce_spending,
        get_refusal=lambda: None,
        is_awaiting_replies=False,
    )
    results = evaluate_plans(
        create_counting_client(), [PLAN] * 3, PrivacySettings(), steps=[2] * 3, backup=backup
    )
    assert results[:2] == [error, error] and results[2].comparison.loss.value == expected_loss


def test_repetition_counts_only_beyond_that_of_the_base_model():
    assert evaluate_version(RecordingClient("No complaints.")).repetition == 1
    assert evaluate_version(RecordingClient("No complaints.", "No complaints.")).repetition == 0


def test_failed_sampling_gives_a_report_only_if_the_loss_explains_it():
    assert isinstance(evaluate_version(RecordingClient(None)), WorkerError)
    client = RecordingClient(None, loss=MAX_LOSS)
    assert evaluate_version(client).comparison.loss.value == MAX_LOSS


def test_distance_is_measured_on_samples_of_the_verified_version():
    client = RecordingClient("staged", "verified")
    evaluate_version(client, PrivacySettings(), plan=replace(PLAN, measures_distance=True))
    assert set(client.request.generated_texts) == {"verified"}
