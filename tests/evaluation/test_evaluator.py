"""What the node asks of its inference worker."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.participation import ParticipationConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import WorkerError
from parallax_walk.evaluation.types import UNKNOWN_EXAMPLE_SHARE, EvaluationPlan, EvaluationTask
from parallax_walk.inference.types import GenerationChunk
from parallax_walk.node.consent import Consent, Enrolment
from parallax_walk.node.evaluator import MAX_EXAMPLE_RELEASE_COUNT, WorkerEvaluator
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
):
    manifest = Simulation(draw_schedule(0, 7)).manifest
    training = replace(manifest.training, privacy=privacy)
    config = NodeConfig("s000", participation=ParticipationConfig(trains=trains))

    async def run_evaluation():
        consent = Consent(config, Enrolment("", True, 8.0, 1e-7))
        default_backup = SimpleNamespace(
            restore_count=0,
            announce_spending=lambda restore_count, callback: callback(budget_error),
            get_refusal=lambda: budget_refusal,
        )
        evaluator = WorkerEvaluator(client, Scheduler(), consent, backup or default_backup)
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
        ({"privacy": PrivacySettings(), "budget_refusal": "restored"}, AbstentionCause.UNREADABLE),
        ({"trains": False}, AbstentionCause.NO_NOTES),
        ({"privacy": PrivacySettings(enabled=False)}, AbstentionCause.NO_CONSENT),
        ({"privacy": PrivacySettings(epsilon=9.0)}, AbstentionCause.NO_CONSENT),
    ],
)
def test_notes_are_read_only_on_the_terms_that_the_site_agreed_to(options, expected):
    client = RecordingClient()
    evaluate_version(client, **options)
    assert client.request.abstention_cause is expected


def test_private_report_is_dropped_if_its_cost_cannot_be_announced():
    error = WorkerError("unreadable")
    assert evaluate_version(RecordingClient(), PrivacySettings(), budget_error=error) is error
    assert evaluate_version(RecordingClient(), budget_error=error).comparison


def test_example_shares_are_announced_remembered_and_limited_between_comparisons():
    requests, share = [], Estimate(0.01, 0.1)

    async def measure_version(versions, request):
        requests.append(request)
        comparison = Comparison(share, share) if request.plan.measures_loss else None
        return Measurement(comparison, example_share=share, command_id=len(requests))

    client, error = SimpleNamespace(measure_version=measure_version), WorkerError("no quorum")
    plan, count = replace(PLAN, measures_loss=False), MAX_EXAMPLE_RELEASE_COUNT
    results = evaluate_plans(client, [plan] * count + [PLAN, plan], PrivacySettings())
    assert {(item.example_share, item.command_id) for item in results} == {(share, 0)}
    assert [item.command_id for item in requests] == list(range(count + 2))
    assert [item.may_release_example_share for item in requests] == [True] * count + [False, True]
    assert evaluate_version(client, PrivacySettings(), plan=plan, budget_error=error) is error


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
    errors = iter([None, error, error, *[error] * restore_count])

    def announce_spending(_, callback):
        if result := next(errors, None):
            backup.restore_count = restore_count
        callback(result)

    backup = SimpleNamespace(
        restore_count=0, announce_spending=announce_spending, get_refusal=lambda: None
    )
    results = evaluate_plans(
        create_counting_client(), [PLAN] * 3, PrivacySettings(), steps=[2] * 3, backup=backup
    )
    assert results[:2] == [error, error] and results[2].comparison.loss.value == expected_loss


def create_share_client(charged_shares):
    """Append each charged release to `charged_shares`. The notes' `command_id` is always 1."""

    async def measure_version(versions, request):
        if request.command_id == 1:
            return Measurement(example_share=request.example_share, command_id=1)
        if not request.may_release_example_share:
            return Measurement(example_share=UNKNOWN_EXAMPLE_SHARE)
        charged_shares.append(Estimate(len(charged_shares) / 100, 0.1))
        return Measurement(example_share=charged_shares[-1], command_id=1)

    return SimpleNamespace(measure_version=measure_version)


@pytest.mark.parametrize("restore_count", [0, 1])
def test_unconfirmed_example_share_is_kept_unless_its_budget_was_outdated(restore_count):
    error, charged_shares = WorkerError("no quorum"), []
    errors = iter([None, *[error] * 15])

    def announce_spending(_, callback):
        if result := next(errors, None):
            backup.restore_count = restore_count
        callback(result)

    backup = SimpleNamespace(
        restore_count=0, announce_spending=announce_spending, get_refusal=lambda: None
    )
    client, plans = create_share_client(charged_shares), [replace(PLAN, measures_loss=False)] * 10
    results = evaluate_plans(client, plans, PrivacySettings(), steps=[2] * 10, backup=backup)
    assert len(charged_shares) == 1 + restore_count
    assert results == [error] * 8 + [Measurement(example_share=charged_shares[-1])] * 2


@pytest.mark.xfail(strict=True, reason="a restart resets the count of example share releases")
def test_limit_on_example_share_releases_holds_across_restarts():
    charged_shares, plan = [], replace(PLAN, measures_loss=False)
    for _ in range(MAX_EXAMPLE_RELEASE_COUNT + 1):
        evaluate_version(create_share_client(charged_shares), PrivacySettings(), plan=plan)
    assert len(charged_shares) <= MAX_EXAMPLE_RELEASE_COUNT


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
